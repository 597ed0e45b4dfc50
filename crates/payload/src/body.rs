//! Parses the body of `POST /v1/records` in one pass, into one buffer that its records share.

use std::fmt;

use bytes::Bytes;
use serde::Deserializer;
use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor};
use wildgate_types::Round;
use wildgate_types::limits::MAX_REQUEST_BYTES;

use crate::record::{BorrowedString, build_excerpt, check_record_size, decode_text};
use crate::{Record, RecordError, RecordFields};

/// Validates `{"records": [RECORD, ...]}`, which must have at least one record.
pub fn parse_request_body(body: &[u8]) -> Result<Vec<Record>, RecordError> {
    if body.len() > MAX_REQUEST_BYTES {
        let name = "the request body".to_owned();
        return Err(RecordError::TooLarge { name, byte_count: body.len(), limit: MAX_REQUEST_BYTES });
    }
    let mut sink = RecordSink { text: Vec::with_capacity(body.len()), ends: Vec::new(), is_in_array: false };
    let mut deserializer = serde_json::Deserializer::from_str(decode_text(body)?);
    if let Err(error) = deserializer.deserialize_map(BodyVisitor(&mut sink)).and_then(|()| deserializer.end())
    {
        let location =
            if sink.is_in_array { name_record(sink.ends.len()) } else { "request body".to_owned() };
        return Err(RecordError::Malformed(format!("{location}: {error}")));
    }
    // Without spare capacity, the text of a single record needs no allocation for a reference count.
    let mut text = Bytes::from(sink.text.into_boxed_slice());
    let mut start = 0;
    let mut records = Vec::with_capacity(sink.ends.len());
    for (index, (end, draw_round)) in sink.ends.into_iter().enumerate() {
        let byte_count = end - std::mem::replace(&mut start, end);
        check_record_size(byte_count, || name_record(index))?;
        records.push(Record::new(text.split_to(byte_count), draw_round));
    }
    Ok(records)
}

fn name_record(index: usize) -> String {
    format!("records[{index}]")
}

/// Receives the elements of the `records` array.
struct RecordSink {
    text: Vec<u8>,
    /// Each record's end offset in `text`, and its draw round.
    ends: Vec<(usize, Option<Round>)>,
    /// Whether a parse error belongs to the record at index `ends.len()`.
    is_in_array: bool,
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
