//! One record: its validation and its canonical text.
//!
//! The canonical text is `{"kind":K,"key":K,"data":D,"draw":R}` with no whitespace outside `D` and
//! without absent fields. `D` is the user's JSON text, byte for byte.

use std::borrow::Cow;
use std::fmt;

use bytes::Bytes;
use memchr::memrchr_iter;
use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use wildgate_beacon::DrawRequest;
use wildgate_types::limits::MAX_RECORD_BYTES;
use wildgate_types::merkle::hash_leaf;
use wildgate_types::{Digest, Height, Position, Round};

use crate::JsonText;
use crate::draw_text::{parse_plain_draw, write_draw};
use crate::scanner::{decode_string, needs_escapes, scan_canonical_draw, scan_single_record};

pub const MAX_KIND_BYTES: usize = 64;
pub const MAX_KEY_BYTES: usize = 1_024;
/// Common JSON parsers stop at 128 levels, and a page of records adds three.
pub const MAX_DATA_DEPTH: usize = 100;
/// The kind of `PLACEHOLDER_RECORD`.
pub(crate) const RESERVED_KIND: &str = "wildgate.undecodable";
const MAX_EXCERPT_BYTES: usize = 80;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    /// HTTP status 400.
    #[error("{0}")]
    Malformed(String),
    /// HTTP status 413.
    #[error("{name} has {byte_count} bytes; the limit is {limit}")]
    TooLarge { name: String, byte_count: usize, limit: usize },
}

/// A valid record in canonical text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub(crate) text: Bytes,
    pub(crate) draw_round: Option<Round>,
    pub(crate) leaf_hash: Digest,
}

impl Record {
    /// Validates one `RECORD` object of the HTTP API.
    pub fn parse_json(json: &[u8]) -> Result<Self, RecordError> {
        let fields = RecordFields::parse_json(json)?;
        fields.check_kind().map_err(RecordError::Malformed)?;
        let mut text = Vec::with_capacity(json.len());
        fields.write_text(&mut text);
        check_record_size(text.len(), || "the record".to_owned())?;
        Ok(Self {
            leaf_hash: hash_leaf(&text),
            text: text.into(),
            draw_round: fields.draw.map(|draw| draw.round),
        })
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.text
    }

    /// The record's leaf in its batch's Merkle tree.
    pub fn get_leaf_hash(&self) -> Digest {
        self.leaf_hash
    }

    /// The beacon round that the record names, if it is a draw.
    pub fn get_draw_round(&self) -> Option<Round> {
        self.draw_round
    }
}

impl AsRef<[u8]> for Record {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

pub(crate) fn check_record_size(byte_count: usize, get_name: impl Fn() -> String) -> Result<(), RecordError> {
    if byte_count > MAX_RECORD_BYTES {
        return Err(RecordError::TooLarge { name: get_name(), byte_count, limit: MAX_RECORD_BYTES });
    }
    Ok(())
}

/// Appends the canonical text `record` to `output`, with `position` and `height` as its first fields.
pub fn write_positioned_record(output: &mut Vec<u8>, position: Position, height: Height, record: &[u8]) {
    write_integer(output, r#"{"position":"#, position.0);
    write_integer(output, r#","height":"#, height.0);
    output.push(b',');
    output.extend_from_slice(record.get(1..).unwrap_or_default());
}

/// Splits the canonical text `record` before the value of its field `draw`, which is its last. If it has none, the
/// result is `None`, or its second part is not one JSON value.
pub fn split_draw(record: &[u8]) -> Option<(&[u8], &[u8])> {
    let fields = record.strip_suffix(b"}")?;
    // The quotes in an id are escaped, so this text does not occur within a draw.
    memrchr_iter(b'{', fields).find_map(|index| {
        let (start, draw) = fields.split_at(index);
        Some((start.strip_suffix(br#","draw":"#)?, draw)).filter(|_| draw.starts_with(br#"{"id":"#))
    })
}

/// The draw of the canonical text `record`, without parsing its `data`.
pub fn read_draw(record: &[u8]) -> Option<DrawRequest> {
    decode_draw(str::from_utf8(split_draw(record)?.1).ok()?).ok()
}

fn decode_draw(json: &str) -> serde_json::Result<DrawRequest> {
    scan_canonical_draw(json)
        .or_else(|| parse_plain_draw(json))
        .map_or_else(|| serde_json::from_str(json), Ok)
}

/// The validated fields of a record, borrowed from its JSON text.
#[derive(Clone, Debug)]
pub struct RecordFields<'a> {
    pub kind: Cow<'a, str>,
    pub key: Option<Cow<'a, str>>,
    pub data: JsonText<&'a str>,
    pub draw: Option<DrawRequest>,
}

impl<'a> RecordFields<'a> {
    pub fn parse_json(json: &'a [u8]) -> Result<Self, RecordError> {
        let json = decode_text(json)?;
        let describe_error = || match serde_json::from_str::<Self>(json) {
            Err(error) => error.to_string(),
            Ok(_) => "the record is not valid JSON".to_owned(),
        };
        let fields = scan_single_record(json).and_then(|fields| fields.validate_fields().ok());
        fields.ok_or_else(|| RecordError::Malformed(describe_error()))
    }

    /// For new records only: a log may hold older ones with the reserved kind.
    pub(crate) fn check_kind(&self) -> Result<(), String> {
        if self.kind == RESERVED_KIND {
            return Err(format!(
                "field `kind` is {RESERVED_KIND:?}, which is reserved for batches that do not decode"
            ));
        }
        Ok(())
    }

    pub(crate) fn write_text(&self, output: &mut Vec<u8>) {
        write_string(output, r#"{"kind":"#, &self.kind);
        if let Some(key) = &self.key {
            write_string(output, r#","key":"#, key);
        }
        output.extend_from_slice(br#","data":"#);
        output.extend_from_slice(self.data.get().as_bytes());
        if let Some(draw) = &self.draw {
            output.extend_from_slice(br#","draw":"#);
            write_draw(output, draw);
        }
        output.push(b'}');
    }
}

/// Appends `prefix`, and `text` as a JSON string.
#[inline(always)]
pub(crate) fn write_string(output: &mut Vec<u8>, prefix: &str, text: &str) {
    output.extend_from_slice(prefix.as_bytes());
    if needs_escapes(text) {
        return serde_json::to_writer(output, text).expect("a Vec accepts every write");
    }
    output.push(b'"');
    output.extend_from_slice(text.as_bytes());
    output.push(b'"');
}

pub(crate) fn write_integer(output: &mut Vec<u8>, prefix: &str, value: impl itoa::Integer) {
    output.extend_from_slice(prefix.as_bytes());
    output.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
}

/// `json` as text, without a byte order mark.
pub(crate) fn decode_text(json: &[u8]) -> Result<&str, RecordError> {
    let text = simdutf8::compat::from_utf8(json)
        .map_err(|error| RecordError::Malformed(format!("the JSON text is not UTF-8: {error}")))?;
    Ok(text.strip_prefix('\u{feff}').unwrap_or(text))
}

/// A JSON string that is copied only if it has an escape sequence.
#[derive(Deserialize)]
pub(crate) struct BorrowedString<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// Bounds the user text that an error message repeats.
pub(crate) fn build_excerpt(text: &str) -> String {
    let end = text.floor_char_boundary(MAX_EXCERPT_BYTES);
    format!("{}{}", &text[..end], if end < text.len() { "..." } else { "" })
}

fn describe_value(field: &str, value: JsonText<&str>, problem: impl fmt::Display) -> String {
    format!("field `{field}` is {}; {problem}", build_excerpt(value.get()))
}

fn parse_string<'a>(
    field: &str,
    value: JsonText<&'a str>,
    minimum: usize,
    maximum: usize,
) -> Result<Cow<'a, str>, String> {
    match decode_string(value.0) {
        Some(text) if (minimum..=maximum).contains(&text.len()) => Ok(text),
        _ => Err(describe_value(field, value, format!("expected a string of {minimum} to {maximum} bytes"))),
    }
}

fn parse_draw(value: JsonText<&str>) -> Result<DrawRequest, String> {
    let describe = |problem: &dyn fmt::Display| describe_value("draw", value, problem);
    if !value.get().starts_with('{') {
        return Err(describe(&"expected an object"));
    }
    let draw = decode_draw(value.get()).map_err(|error| {
        // The line and column would be relative to `value`, not to the user's input.
        let message = error.to_string();
        describe(&message.rsplit_once(" at line ").map_or(message.as_str(), |(cause, _)| cause))
    })?;
    draw.validate().map_err(|error| describe(&error))?;
    Ok(draw)
}

/// Whether the valid JSON text `json` nests more than `MAX_DATA_DEPTH` arrays and objects.
fn exceeds_depth_limit(json: &[u8]) -> bool {
    // The count vectorizes, and rules out nearly every record. `[` and `{` differ in bit 5 only.
    let count_openers = |chunk: &[u8]| chunk.iter().map(|byte| u8::from(byte | 0x20 == b'{')).sum::<u8>();
    if json.chunks(128).map(|chunk| usize::from(count_openers(chunk))).sum::<usize>() <= MAX_DATA_DEPTH {
        return false;
    }
    let (mut depth, mut is_in_string, mut bytes) = (0, false, json.iter());
    while let Some(byte) = bytes.next().filter(|_| depth <= MAX_DATA_DEPTH) {
        match byte {
            b'\\' => _ = bytes.next(),
            b'"' => is_in_string = !is_in_string,
            b'[' | b'{' if !is_in_string => depth += 1,
            b']' | b'}' if !is_in_string => depth -= 1,
            _ => {}
        }
    }
    depth > MAX_DATA_DEPTH
}

/// The unvalidated fields of a record.
#[derive(Default)]
pub(crate) struct RawFields<'a> {
    pub kind: Option<JsonText<&'a str>>,
    pub key: Option<JsonText<&'a str>>,
    pub data: Option<JsonText<&'a str>>,
    pub draw: Option<JsonText<&'a str>>,
}

impl<'a> RawFields<'a> {
    pub fn find_field(&mut self, name: &str) -> Option<&mut Option<JsonText<&'a str>>> {
        match name {
            "kind" => Some(&mut self.kind),
            "key" => Some(&mut self.key),
            "data" => Some(&mut self.data),
            "draw" => Some(&mut self.draw),
            _ => None,
        }
    }

    fn set_field(&mut self, name: &str, value: JsonText<&'a str>) -> Result<(), String> {
        let field = self.find_field(name).ok_or_else(|| {
            let problem = "the field is unknown; expected `kind`, `key`, `data` or `draw`";
            describe_value(&build_excerpt(name), value, problem)
        })?;
        field.replace(value).map_or(Ok(()), |_| Err(describe_value(name, value, "the field is repeated")))
    }

    pub fn validate_fields(self) -> Result<RecordFields<'a>, String> {
        let is_present = |value: &JsonText<&str>| value.get() != "null";
        let kind = parse_string("kind", self.kind.ok_or("field `kind` is missing")?, 1, MAX_KIND_BYTES)?;
        let key = self.key.filter(is_present).map(|key| parse_string("key", key, 0, MAX_KEY_BYTES));
        let data = self.data.ok_or("field `data` is missing")?;
        let draw = self.draw.filter(is_present).map(parse_draw);
        Ok(RecordFields { kind, key: key.transpose()?, data, draw: draw.transpose()? })
    }
}

struct RecordVisitor;

impl<'de> Visitor<'de> for RecordVisitor {
    type Value = RecordFields<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a record object with the fields `kind` and `data`")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut fields = RawFields::default();
        while let Some((BorrowedString(name), value)) = map.next_entry()? {
            fields.set_field(&name, value).map_err(de::Error::custom)?;
        }
        // The scanner has this limit built in.
        if let Some(data) = fields.data.filter(|data| exceeds_depth_limit(data.get().as_bytes())) {
            let problem = format!("expected at most {MAX_DATA_DEPTH} levels");
            return Err(de::Error::custom(describe_value("data", data, problem)));
        }
        fields.validate_fields().map_err(de::Error::custom)
    }
}

impl<'de> Deserialize<'de> for RecordFields<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(RecordVisitor)
    }
}
