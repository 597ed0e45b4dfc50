//! Decides which JSON text is a record, for admission and for decoding alike, so that no library's version changes
//! whether a committed batch is valid. It reports no errors: `serde_json` describes what it refuses.
//!
//! See `journal/gateway-per-record.md`.

mod canonical;

use std::borrow::Cow;

use wildgate_types::Round;

pub(crate) use self::canonical::{scan_canonical_draw, scan_canonical_record};
use crate::record::RawFields;
use crate::{JsonText, MAX_DATA_DEPTH};

/// Every method returns `None` for input that it does not accept.
struct Scanner<'a> {
    json: &'a str,
    offset: usize,
}

/// Appends the canonical text of each record of `body` to `text`, and then calls `end_record` with the length of
/// `text` and the record's draw round. After `None`, the output is to be discarded.
pub(crate) fn scan_body(
    body: &str,
    text: &mut Vec<u8>,
    mut end_record: impl FnMut(usize, Option<Round>),
) -> Option<()> {
    let mut scanner = Scanner { json: body, offset: 0 };
    scanner.expect_byte(b'{')?;
    (scanner.read_name()? == "records").then_some(())?;
    scanner.expect_byte(b'[')?;
    scanner.scan_elements(b']', |scanner| {
        let draw_round = scanner.scan_record(text)?;
        end_record(text.len(), draw_round);
        Some(())
    })?;
    scanner.expect_byte(b'}')?;
    scanner.peek_token().is_none().then_some(())
}

pub(crate) fn scan_single_record(json: &str) -> Option<RawFields<'_>> {
    let mut scanner = Scanner { json, offset: 0 };
    scanner.scan_fields().filter(|_| scanner.peek_token().is_none())
}

/// Calls `visit` with the name and the value's text of each member of the object `json`, which must have one.
#[inline(always)]
pub(crate) fn scan_members<'a>(json: &'a str, visit: impl FnMut(&str, &'a str) -> Option<()>) -> Option<()> {
    let mut scanner = Scanner { json, offset: 0 };
    scanner.scan_members(visit).filter(|()| scanner.peek_token().is_none())
}

/// `None` unless the JSON value `value` is a string.
#[inline(always)]
pub(crate) fn decode_string(value: &str) -> Option<Cow<'_, str>> {
    match get_plain_content(value) {
        Some(content) => Some(content.into()),
        None => decode_escapes(value),
    }
}

#[cold]
fn decode_escapes(value: &str) -> Option<Cow<'static, str>> {
    serde_json::from_str(value).ok()
}

/// The content of the JSON value `value`, if it is a string that is in canonical form as it stands.
#[inline(always)]
pub(crate) fn get_plain_content(value: &str) -> Option<&str> {
    value.strip_prefix('"')?.strip_suffix('"').filter(|content| !needs_escapes(content))
}

#[inline(always)]
pub(crate) fn needs_escapes(text: &str) -> bool {
    text.bytes().fold(false, |is_found, byte| is_found | (byte < 0x20) | (byte == b'"') | (byte == b'\\'))
}

impl<'a> Scanner<'a> {
    #[inline(always)]
    fn scan_members(&mut self, mut visit: impl FnMut(&str, &'a str) -> Option<()>) -> Option<()> {
        self.expect_byte(b'{')?;
        self.scan_elements(b'}', |scanner| {
            let name = scanner.read_name()?;
            scanner.peek_token()?;
            let value_start = scanner.offset;
            scanner.skip_value(MAX_DATA_DEPTH)?;
            visit(&name, &scanner.json[value_start..scanner.offset])
        })
    }

    #[inline(always)]
    fn scan_fields(&mut self) -> Option<RawFields<'a>> {
        let mut fields = RawFields::default();
        self.scan_members(|name, value| {
            fields.find_field(name)?.replace(JsonText(value)).is_none().then_some(())
        })?;
        Some(fields)
    }

    /// Returns the record's draw round.
    fn scan_record(&mut self, text: &mut Vec<u8>) -> Option<Option<Round>> {
        self.peek_token()?;
        let start = self.offset;
        if let Some(draw_round) = self.skip_canonical_record() {
            text.extend_from_slice(&self.json.as_bytes()[start..self.offset]);
            return Some(draw_round);
        }
        self.offset = start;
        let fields = self.scan_fields()?.validate_fields().ok()?;
        fields.check_kind().ok()?;
        fields.write_text(text);
        Some(fields.draw.map(|draw| draw.round))
    }

    /// One or more elements with commas between them, and then `closer`.
    #[inline(always)]
    fn scan_elements(
        &mut self,
        closer: u8,
        mut scan_element: impl FnMut(&mut Self) -> Option<()>,
    ) -> Option<()> {
        loop {
            scan_element(self)?;
            match self.take_token()? {
                b',' => {}
                byte => return (byte == closer).then_some(()),
            }
        }
    }

    /// Also skips the colon after it.
    #[inline(always)]
    fn read_name(&mut self) -> Option<Cow<'a, str>> {
        self.expect_byte(b'"')?;
        let (start, has_escape) = (self.offset, self.skip_string()?);
        let end = self.offset - 1;
        self.expect_byte(b':')?;
        if has_escape {
            decode_escapes(&self.json[start - 1..=end])
        } else {
            Some(self.json[start..end].into())
        }
    }

    #[inline(always)]
    fn skip_value(&mut self, max_depth: usize) -> Option<()> {
        match self.take_token()? {
            b'"' => self.skip_string().map(drop),
            b'{' => self.skip_container(b'}', max_depth.checked_sub(1)?),
            b'[' => self.skip_container(b']', max_depth.checked_sub(1)?),
            b't' => self.skip_prefix(b"rue").then_some(()),
            b'f' => self.skip_prefix(b"alse").then_some(()),
            b'n' => self.skip_prefix(b"ull").then_some(()),
            b'-' => self.skip_unsigned_number(),
            _ => {
                self.offset -= 1;
                self.skip_unsigned_number()
            }
        }
    }

    /// Starts after the opening bracket.
    fn skip_container(&mut self, closer: u8, max_depth: usize) -> Option<()> {
        if self.peek_token()? == closer {
            return self.expect_byte(closer);
        }
        self.scan_elements(closer, |scanner| {
            if closer == b'}' {
                scanner.expect_byte(b'"')?;
                scanner.skip_string()?;
                scanner.expect_byte(b':')?;
            }
            scanner.skip_value(max_depth)
        })
    }

    /// Starts after the opening quote. Returns whether the string has an escape sequence.
    #[inline(always)]
    fn skip_string(&mut self) -> Option<bool> {
        let mut has_escape = false;
        loop {
            self.skip_until(|word| mark_below(word, 0x20) | mark_equal(word, b'"') | mark_equal(word, b'\\'));
            let byte_count = match *self.get_rest() {
                [b'"', ..] => {
                    self.offset += 1;
                    return Some(has_escape);
                }
                [b'\\', b'"' | b'\\' | b'/' | b'b' | b'f' | b'n' | b'r' | b't', ..] => 2,
                [b'\\', b'u', ref rest @ ..] if rest.get(..4)?.iter().all(u8::is_ascii_hexdigit) => 6,
                _ => return None,
            };
            (self.offset, has_escape) = (self.offset + byte_count, true);
        }
    }

    #[inline(always)]
    fn skip_unsigned_number(&mut self) -> Option<()> {
        if !self.skip_prefix(b"0") {
            self.skip_digits()?;
        }
        if self.skip_prefix(b".") {
            self.skip_digits()?;
        }
        if self.skip_prefix(b"e") || self.skip_prefix(b"E") {
            _ = self.skip_prefix(b"+") || self.skip_prefix(b"-");
            self.skip_digits()?;
        }
        Some(())
    }

    /// At least one.
    #[inline(always)]
    fn skip_digits(&mut self) -> Option<()> {
        let start = self.offset;
        self.skip_until(|word| {
            let values = word ^ repeat_byte(b'0');
            (values | values.wrapping_add(repeat_byte(0x80 - 10))) & repeat_byte(0x80)
        });
        (self.offset > start).then_some(())
    }

    /// Advances to the first byte in which `mark_bytes` sets a bit. It must mark a zero byte, which pads the input.
    #[inline(always)]
    fn skip_until(&mut self, mark_bytes: impl Fn(u64) -> u64) {
        loop {
            let rest = self.get_rest();
            let word = rest.first_chunk().copied().unwrap_or_else(|| pad_word(rest));
            let marks = mark_bytes(u64::from_le_bytes(word));
            if marks != 0 {
                return self.offset += marks.trailing_zeros() as usize / 8;
            }
            self.offset += size_of_val(&word);
        }
    }

    #[inline(always)]
    fn get_rest(&self) -> &'a [u8] {
        &self.json.as_bytes()[self.offset..]
    }

    #[inline(always)]
    fn skip_prefix(&mut self, prefix: &[u8]) -> bool {
        let is_present = self.get_rest().starts_with(prefix);
        if is_present {
            self.offset += prefix.len();
        }
        is_present
    }

    /// Skips whitespace, and returns the byte after it.
    #[inline(always)]
    fn peek_token(&mut self) -> Option<u8> {
        loop {
            match *self.json.as_bytes().get(self.offset)? {
                b' ' | b'\t' | b'\n' | b'\r' => self.offset += 1,
                byte => return Some(byte),
            }
        }
    }

    #[inline(always)]
    fn take_token(&mut self) -> Option<u8> {
        self.peek_token().inspect(|_| self.offset += 1)
    }

    #[inline(always)]
    fn expect_byte(&mut self, expected: u8) -> Option<()> {
        (self.take_token()? == expected).then_some(())
    }
}

#[cold]
fn pad_word(bytes: &[u8]) -> [u8; 8] {
    std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0))
}

const fn repeat_byte(byte: u8) -> u64 {
    u64::from_ne_bytes([byte; 8])
}

/// Sets the top bit of the lowest byte that is below `limit`, and of no lower byte. `limit` is at most 128.
fn mark_below(word: u64, limit: u8) -> u64 {
    word.wrapping_sub(repeat_byte(limit)) & !word & repeat_byte(0x80)
}

fn mark_equal(word: u64, byte: u8) -> u64 {
    mark_below(word ^ repeat_byte(byte), 1)
}
