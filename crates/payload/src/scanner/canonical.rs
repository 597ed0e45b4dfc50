//! Recognizes text that is already canonical, as that of every stored record is, so that it need not be written again.
//!
//! Text that is accepted here is valid, and is its own canonical form. `None` decides nothing: the general scanner gets that
//! text, which includes labels with escapes and weighted draws. See `journal/outside-the-votes.md`.

use std::ops::RangeInclusive;
use std::str::FromStr;

use wildgate_beacon::{DrawKind, DrawRequest};
use wildgate_types::Round;

use super::Scanner;
use crate::record::RESERVED_KIND;
use crate::{MAX_DATA_DEPTH, MAX_KEY_BYTES, MAX_KIND_BYTES};

/// Returns the record's draw round.
pub(crate) fn scan_canonical_record(record: &[u8]) -> Option<Option<Round>> {
    let mut scanner = Scanner { json: simdutf8::basic::from_utf8(record).ok()?, offset: 0 };
    scanner.skip_canonical_record().filter(|_| scanner.offset == record.len())
}

/// The result is not validated.
pub(crate) fn scan_canonical_draw(json: &str) -> Option<DrawRequest> {
    let mut scanner = Scanner { json, offset: 0 };
    scanner.read_canonical_draw().filter(|_| scanner.offset == json.len())
}

impl<'a> Scanner<'a> {
    /// Returns the record's draw round.
    pub(super) fn skip_canonical_record(&mut self) -> Option<Option<Round>> {
        self.expect_text(br#"{"kind":""#)?;
        self.read_plain_string(1..=MAX_KIND_BYTES).filter(|kind| *kind != RESERVED_KIND)?;
        if self.skip_prefix(br#","key":""#) {
            self.read_plain_string(0..=MAX_KEY_BYTES)?;
        }
        self.expect_text(br#","data":"#)?;
        self.get_rest().first().filter(|byte| !byte.is_ascii_whitespace())?;
        self.skip_value(MAX_DATA_DEPTH)?;
        let draw_round = match self.skip_prefix(br#","draw":"#) {
            true => Some(self.read_canonical_draw().filter(|draw| draw.validate().is_ok())?.round),
            false => None,
        };
        self.expect_text(b"}").map(|()| draw_round)
    }

    fn read_canonical_draw(&mut self) -> Option<DrawRequest> {
        self.expect_text(br#"{"id":""#)?;
        let id = self.read_plain_string(0..=usize::MAX)?;
        let round = Round(self.read_integer(br#","round":"#)?);
        let kind = if self.skip_prefix(br#","type":"shuffle""#) {
            DrawKind::Shuffle { size: self.read_integer(br#","size":"#)? }
        } else {
            let min = self.read_integer(br#","type":"integers","min":"#)?;
            DrawKind::Integers { min, max: self.read_integer(br#","max":"#)? }
        };
        let count = self.read_integer(br#","count":"#)?;
        self.expect_text(b"}").map(|()| DrawRequest { id: id.to_owned(), round, kind, count })
    }

    #[inline(always)]
    fn expect_text(&mut self, expected: &[u8]) -> Option<()> {
        self.skip_prefix(expected).then_some(())
    }

    /// Starts after the opening quote of a string without escapes.
    #[inline(always)]
    fn read_plain_string(&mut self, byte_counts: RangeInclusive<usize>) -> Option<&'a str> {
        let (start, has_escape) = (self.offset, self.skip_string()?);
        let content = &self.json[start..self.offset - 1];
        (!has_escape && byte_counts.contains(&content.len())).then_some(content)
    }

    /// After `prefix`. It refuses `-0` and leading zeros.
    #[inline(always)]
    fn read_integer<Integer: FromStr>(&mut self, prefix: &[u8]) -> Option<Integer> {
        self.expect_text(prefix)?;
        let start = self.offset;
        if !self.skip_prefix(b"0") {
            _ = self.skip_prefix(b"-");
            self.get_rest().first().filter(|byte| **byte != b'0')?;
            self.skip_digits()?;
        }
        self.json[start..self.offset].parse().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RecordFields;

    const RECORDS: [&str; 4] = [
        r#"{"kind":"bet","key":"tisch/é","data":{"a": [0,-1.5e3,"\n",null]}}"#,
        r#"{"kind":"b","data":10,"draw":{"id":"é","round":18446744073709551615,"type":"shuffle","size":10,"count":10}}"#,
        r#"{"kind":"b","key":"","data":"","draw":{"id":"a","round":1,"type":"integers","min":-10,"max":0,"count":1}}"#,
        r#"{"kind":"wildgate.undecodabl","data":true}"#,
    ];

    /// Returns whether `record` is accepted, after a comparison with Serde.
    fn check_record(record: &str) -> bool {
        let Some(draw_round) = scan_canonical_record(record.as_bytes()) else { return false };
        let (fields, mut text) = (serde_json::from_str::<RecordFields>(record).expect(record), Vec::new());
        fields.check_kind().expect(record);
        fields.write_text(&mut text);
        assert_eq!((str::from_utf8(&text), fields.draw.map(|draw| draw.round)), (Ok(record), draw_round));
        true
    }

    #[test]
    fn accepted_text_is_valid_and_canonical_after_every_change_of_one_character() {
        for record in RECORDS {
            assert!(check_record(record), "{record}");
            for (index, original) in record.char_indices() {
                let (before, after) = (&record[..index], &record[index + original.len_utf8()..]);
                assert!(!check_record(before));
                check_record(&format!("{before}{after}"));
                for character in ('\0'..='\u{80}').chain(['é', '\u{feff}']) {
                    check_record(&format!("{before}{character}{after}"));
                    check_record(&format!("{before}{character}{original}{after}"));
                    assert!(!check_record(&format!("{record}{character}")));
                }
            }
        }
        assert_eq!(scan_canonical_record(b"{\"kind\":\"a\",\"data\":\"\xff\"}"), None);
    }
}
