//! How a fault names its targets.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::json;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Selector {
    Indexes(Vec<u16>),
    /// A seeded choice; for validators, among those that were never hostile.
    Count(u16),
    /// The leader at the time when the fault starts.
    Leader,
    All,
}

/// Parses `leader`, `all`, `count=N`, or indexes and inclusive ranges such as `0,3,10-19`.
impl FromStr for Selector {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_number = |number: &str| {
            number.trim().parse::<u16>().map_err(|_| {
                format!("invalid selector {text:?}; expected `leader`, `all`, `count=N` or indexes such as `0,3,10-19`")
            })
        };
        let normalized = text.trim().to_lowercase();
        match normalized.split_once('=') {
            None if normalized == "leader" => return Ok(Self::Leader),
            None if normalized == "all" => return Ok(Self::All),
            Some((key, count)) if key.trim() == "count" => return parse_number(count).map(Self::Count),
            _ => {}
        }
        let mut indexes = Vec::new();
        for item in normalized.split(',') {
            let (first, last) = item.split_once('-').unwrap_or((item, item));
            let range = parse_number(first)?..=parse_number(last)?;
            if range.is_empty() || indexes.len() + range.len() > usize::from(u16::MAX) {
                return Err(format!("index range {item:?} is reversed or too large"));
            }
            indexes.extend(range);
        }
        Ok(Self::Indexes(indexes))
    }
}

impl Serialize for Selector {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Indexes(indexes) => indexes.serialize(serializer),
            Self::Count(count) => json!({"count": count}).serialize(serializer),
            Self::Leader => serializer.serialize_str("leader"),
            Self::All => serializer.serialize_str("all"),
        }
    }
}

struct SelectorVisitor;

impl<'de> de::Visitor<'de> for SelectorVisitor {
    type Value = Selector;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a list of indexes, a table with `count`, \"leader\" or \"all\"")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Selector, E> {
        // A lone number could be an index or a count.
        if text.trim().parse::<u16>().is_ok() {
            return Err(E::invalid_value(de::Unexpected::Str(text), &self));
        }
        text.parse().map_err(E::custom)
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, sequence: A) -> Result<Selector, A::Error> {
        Vec::deserialize(de::value::SeqAccessDeserializer::new(sequence)).map(Selector::Indexes)
    }

    fn visit_map<A: de::MapAccess<'de>>(self, map: A) -> Result<Selector, A::Error> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Choice {
            count: u16,
        }
        Choice::deserialize(de::value::MapAccessDeserializer::new(map))
            .map(|choice| Selector::Count(choice.count))
    }
}

impl<'de> Deserialize<'de> for Selector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(SelectorVisitor)
    }
}

impl JsonSchema for Selector {
    fn schema_name() -> Cow<'static, str> {
        "Selector".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        let description = "The nodes that a fault applies to.\n\n\
            - `[0, 3, 4, 5]`, or `0,3-5` on the command line: those indexes.\n\
            - `{ count = 10 }`, or `count=10`: a seeded choice among the nodes that were never hostile. \
              It prefers those without a fault.\n\
            - `\"leader\"`: the leader when the fault starts. In a scenario file it needs `at`.\n\
            - `\"all\"`: every node of that kind.";
        json_schema!({"description": description, "oneOf": [
            {"type": "array", "items": {"type": "integer", "minimum": 0}, "minItems": 1},
            {
                "type": "object",
                "properties": {"count": {"type": "integer", "minimum": 1}},
                "required": ["count"],
                "additionalProperties": false
            },
            {"type": "string", "examples": ["leader", "all", "0,3,10-19"]}
        ]})
    }
}
