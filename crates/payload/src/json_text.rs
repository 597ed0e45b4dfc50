//! JSON text that Serde passes on unchanged.
//!
//! `serde_json` refuses to build a `RawValue` in which an object's first key starts with that type's marker, and a
//! record's `data` may have any key. Its serializer and deserializer have no such limit, so [`JsonText`] uses the marker
//! with them directly.

use std::fmt;
use std::marker::PhantomData;
use std::ops::Deref;

use serde::de::{self, MapAccess, Visitor};
use serde::ser::SerializeStruct as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;

const RAW_VALUE_MARKER: &str = "$serde_json::private::RawValue";

/// Any one JSON value, byte for byte. `serde_json::from_str` creates it from text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JsonText<Text = Box<str>>(pub(crate) Text);

impl JsonText {
    pub fn from_value(value: &(impl Serialize + ?Sized)) -> serde_json::Result<Self> {
        serde_json::to_string(value).map(|text| Self(text.into()))
    }
}

impl<Text: Deref<Target = str>> JsonText<Text> {
    pub fn get(&self) -> &str {
        &self.0
    }
}

impl From<Box<RawValue>> for JsonText {
    fn from(value: Box<RawValue>) -> Self {
        Self(value.into())
    }
}

impl fmt::Display for JsonText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.get())
    }
}

impl Serialize for JsonText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = serializer.serialize_struct(RAW_VALUE_MARKER, 1)?;
        fields.serialize_field(RAW_VALUE_MARKER, self.get())?;
        fields.end()
    }
}

struct TextVisitor<Text>(PhantomData<Text>);

impl<'de, Text: Deserialize<'de>> Visitor<'de> for TextVisitor<Text> {
    type Value = JsonText<Text>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("any JSON value")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        match map.next_entry()? {
            Some((RAW_VALUE_MARKER, text)) => Ok(JsonText(text)),
            _ => Err(de::Error::invalid_type(de::Unexpected::Map, &self)),
        }
    }
}

impl<'de, Text: Deserialize<'de>> Deserialize<'de> for JsonText<Text> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_newtype_struct(RAW_VALUE_MARKER, TextVisitor(PhantomData))
    }
}
