//! Parses the body of `POST /v1/records` in one pass, into one buffer that its records share.

use std::fmt;

use bytes::Bytes;
use serde::Deserializer;
use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor};
use wildgate_types::Round;
use wildgate_types::limits::MAX_REQUEST_BYTES;
use wildgate_types::merkle::hash_uneven_leaves;

use crate::record::{BorrowedString, build_excerpt, check_record_size, decode_text};
use crate::scanner::scan_body;
use crate::{Record, RecordError, RecordFields};

/// Bounds the temporary memory for hashing, which is about 56 bytes per record.
const HASHED_CHUNK_RECORD_COUNT: usize = 1_024;

const TYPICAL_RECORD_BYTES: usize = 200;

/// Validates `{"records": [RECORD, ...]}`, which must have at least one record.
pub fn parse_request_body(body: &[u8]) -> Result<Vec<Record>, RecordError> {
    if body.len() > MAX_REQUEST_BYTES {
        let name = "the request body".to_owned();
        return Err(RecordError::TooLarge { name, byte_count: body.len(), limit: MAX_REQUEST_BYTES });
    }
    let json = decode_text(body)?;
    let sink = scan_records(json).ok_or_else(|| {
        let error = deserialize_records(json).err();
        error.unwrap_or(RecordError::Malformed("request body: the text is not valid JSON".to_owned()))
    })?;
    // Without spare capacity, the text of a single record needs no allocation for a reference count.
    let (mut text, mut start) = (Bytes::from(sink.text.into_boxed_slice()), 0);
    let mut records = Vec::with_capacity(sink.ends.len());
    for ends in sink.ends.chunks(HASHED_CHUNK_RECORD_COUNT) {
        let (mut texts, mut rest) = (Vec::with_capacity(ends.len()), &text[..]);
        let mut offset = start;
        for &(end, _) in ends {
            let byte_count = end - std::mem::replace(&mut offset, end);
            check_record_size(byte_count, || name_record(records.len() + texts.len()))?;
            texts.push(&rest[..byte_count]);
            rest = &rest[byte_count..];
        }
        for (&(end, draw_round), leaf_hash) in ends.iter().zip(hash_uneven_leaves(&texts)) {
            let text = text.split_to(end - std::mem::replace(&mut start, end));
            records.push(Record { text, draw_round, leaf_hash });
        }
    }
    Ok(records)
}

fn scan_records(json: &str) -> Option<RecordSink> {
    let mut sink = RecordSink::new(json);
    scan_body(json, &mut sink.text, |end, draw_round| sink.ends.push((end, draw_round)))?;
    Some(sink)
}

fn deserialize_records(json: &str) -> Result<RecordSink, RecordError> {
    let (mut sink, mut deserializer) = (RecordSink::new(json), serde_json::Deserializer::from_str(json));
    let Err(error) = deserializer.deserialize_map(BodyVisitor(&mut sink)).and_then(|()| deserializer.end())
    else {
        return Ok(sink);
    };
    let location = if sink.is_in_array { name_record(sink.ends.len()) } else { "request body".to_owned() };
    Err(RecordError::Malformed(format!("{location}: {error}")))
}

fn name_record(index: usize) -> String {
    format!("records[{index}]")
}

/// Receives the elements of the `records` array.
#[derive(Debug, PartialEq)]
struct RecordSink {
    text: Vec<u8>,
    /// Each record's end offset in `text`, and its draw round.
    ends: Vec<(usize, Option<Round>)>,
    /// Whether a parse error belongs to the record at index `ends.len()`.
    is_in_array: bool,
}

impl RecordSink {
    /// The capacity is exact for one record in canonical text.
    fn new(json: &str) -> Self {
        let text = Vec::with_capacity(json.len().saturating_sub(r#"{"records":[]}"#.len()));
        Self { text, ends: Vec::with_capacity(json.len() / TYPICAL_RECORD_BYTES + 1), is_in_array: false }
    }
}

impl<'de> Visitor<'de> for &mut RecordSink {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of records in field `records`")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        self.is_in_array = true;
        while let Some(fields) = elements.next_element::<RecordFields<'de>>()? {
            fields.check_kind().map_err(de::Error::custom)?;
            fields.write_text(&mut self.text);
            self.ends.push((self.text.len(), fields.draw.map(|draw| draw.round)));
        }
        self.is_in_array = false;
        if self.ends.is_empty() {
            return Err(de::Error::custom("field `records` is []; expected at least one record"));
        }
        Ok(())
    }
}

impl<'de> DeserializeSeed<'de> for &mut RecordSink {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_seq(self)
    }
}

struct BodyVisitor<'a>(&'a mut RecordSink);

impl<'de> Visitor<'de> for BodyVisitor<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object with the field `records`")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        while let Some(BorrowedString(name)) = map.next_key()? {
            if name != "records" {
                return Err(de::Error::unknown_field(&build_excerpt(&name), &["records"]));
            }
            if !self.0.ends.is_empty() {
                return Err(de::Error::duplicate_field("records"));
            }
            map.next_value_seed(&mut *self.0)?;
        }
        if self.0.ends.is_empty() { Err(de::Error::missing_field("records")) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::{Index, select};

    use super::*;
    use crate::{MAX_DATA_DEPTH, MAX_KEY_BYTES, MAX_KIND_BYTES};

    const BODY: &str = r#" { "records" : [{"kind":"bet","key":"tisch/é","data":{"a":[0,-1.50e+3,1234567890123,2E-7,true,
        false,null,{ },[ ]],"long name of a field":"\"\\\/\b\f\n\r\t\u00e9\ud800 é"}}, {"data": 10, "key": null,
        "draw": null, "kind": "b"},{"\u006bind":"\u0062","key":"\/","data":""},{"kind":"draw","data":[],
        "draw":{"id":"a","round":9,"type":"shuffle","size":52,"count":5}} ] } "#;

    /// Returns whether `json` is valid.
    fn compare_parsers(json: &str) -> bool {
        let (scanned, expected) = (scan_records(json), deserialize_records(json).ok());
        assert_eq!(scanned, expected, "the body is {json:?}");
        expected.is_some()
    }

    #[test]
    fn parsers_agree_on_every_change_of_one_character() {
        assert!(compare_parsers(BODY));
        for (index, original) in BODY.char_indices() {
            let (before, after) = (&BODY[..index], &BODY[index + original.len_utf8()..]);
            assert!(compare_parsers(before) == (index == BODY.len() - 1));
            compare_parsers(&format!("{before}{after}"));
            for character in ('\0'..='\u{80}').chain(['é', '\u{feff}']) {
                compare_parsers(&format!("{before}{character}{after}"));
                compare_parsers(&format!("{before}{character}{original}{after}"));
            }
        }
    }

    #[test]
    fn parsers_agree_at_each_limit() {
        let is_valid = |fields: String| compare_parsers(&format!(r#"{{"records":[{{{fields}}}]}}"#));
        for (excess, expected) in [(0, true), (1, false)] {
            let [kind, key] = [MAX_KIND_BYTES, MAX_KEY_BYTES].map(|limit| "a".repeat(limit + excess));
            let [openers, closers] = ["[", "]"].map(|bracket| bracket.repeat(MAX_DATA_DEPTH + excess));
            assert_eq!(is_valid(format!(r#""kind":"{kind}","data":0"#)), expected);
            assert_eq!(is_valid(format!(r#""kind":"a","key":"{key}","data":0"#)), expected);
            assert_eq!(is_valid(format!(r#""kind":"a","data":{openers}{closers}"#)), expected);
        }
        for fields in [
            r#""kind":"wildgate.undecodable","data":0"#,
            r#""kind":"a","data":0,"data":0"#,
            r#""kind":"a","key":1,"data":0"#,
            r#""kind":"a""#,
            r#""data":0"#,
            "",
        ] {
            assert!(!is_valid(fields.to_owned()), "the fields are {fields}");
        }
        assert!(!compare_parsers(r#"{"records":[]}"#));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5_000))]
        #[test]
        fn parsers_agree_on_several_insertions(
            insertions in prop::collection::vec(
                (any::<Index>(), select(&["{", "}", "[", "]", ",", ":", "\"", "\\", " ", "0", "7", "-", ".", "e"][..])),
                2..5,
            ),
        ) {
            let mut json = BODY.to_owned();
            for (index, text) in insertions {
                json.insert_str(json.floor_char_boundary(index.index(json.len())), text);
            }
            compare_parsers(&json);
        }
    }
}
