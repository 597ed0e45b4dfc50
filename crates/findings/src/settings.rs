//! The `[findings]` table of a scenario.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use wildgate_payload::RecordFields;
use wildgate_trace::{FORMAT_VERSION, Header, RecordSummary};

use crate::FindingName;

const DEFAULT_TRACE_LIMIT: ByteSize = ByteSize::mib(64);

fn is_default_limit(limit: &ByteSize) -> bool {
    *limit == DEFAULT_TRACE_LIMIT
}

/// Adapts the findings to an app's records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FindingSettings {
    /// The findings that are not reported
    pub ignore: Vec<FindingName>,
    /// The record kinds that give no finding, such as heartbeats
    pub ignore_kinds: Vec<String>,
    /// The record kinds that `bet_after_draw` applies to [default: ["bet"]]
    pub bet_kinds: Vec<String>,
    /// One or more JSON pointers into `data`, such as "/hand_id". Records with one key belong together only if they have the same value at the first pointer that each has
    ///
    /// Set it if one key has several draws. Without it, and with over 8,192 draws in flight, a key whose
    /// hands overlap gets one suspected finding and no later ones.
    #[serde(deserialize_with = "deserialize_pointers")]
    #[schemars(with = "Pointers")]
    pub scope: Vec<String>,
    /// How much of the trace of the app's requests is kept; findings do not depend on it [default: "64MiB"]
    #[schemars(with = "String")]
    #[serde(skip_serializing_if = "is_default_limit")]
    pub trace_limit: ByteSize,
}

/// A JSON pointer, or a list of them.
#[derive(Deserialize, JsonSchema)]
#[serde(untagged, expecting = "expected a JSON pointer, or a list of them")]
enum Pointers {
    Single(Option<String>),
    List(Vec<String>),
}

fn deserialize_pointers<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    Ok(match Pointers::deserialize(deserializer)? {
        Pointers::Single(pointer) => Vec::from_iter(pointer),
        Pointers::List(pointers) => pointers,
    })
}

impl Default for FindingSettings {
    fn default() -> Self {
        Self {
            ignore: Vec::new(),
            ignore_kinds: Vec::new(),
            bet_kinds: vec!["bet".to_owned()],
            scope: Vec::new(),
            trace_limit: DEFAULT_TRACE_LIMIT,
        }
    }
}

impl FindingSettings {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn is_ignored_kind(&self, kind: &str) -> bool {
        self.ignore_kinds.iter().any(|ignored| ignored == kind)
    }

    pub(crate) fn is_bet(&self, record: &RecordSummary) -> bool {
        self.bet_kinds.iter().any(|kind| *kind == record.kind) && !self.is_ignored_kind(&record.kind)
    }

    /// The first entry of a trace with these settings.
    pub fn create_header(&self, fault_limit: u16) -> Header {
        Header {
            format_version: FORMAT_VERSION,
            fault_limit,
            ignore: self.ignore.iter().map(ToString::to_string).collect(),
            ignore_kinds: self.ignore_kinds.clone(),
            bet_kinds: self.bet_kinds.clone(),
            scope: self.scope.clone(),
            is_truncated: false,
        }
    }

    /// A hash of the value at the first pointer of `scope` that the record has.
    pub(crate) fn hash_scope_value(&self, fields: &RecordFields) -> Option<u64> {
        let text = self.scope.iter().find_map(|pointer| resolve_pointer(fields.data.get(), pointer))?;
        let normalized = serde_json::from_str::<serde_json::Value>(text).map(|value| value.to_string());
        Some(xxhash_rust::xxh3::xxh3_64(normalized.as_deref().unwrap_or(text).as_bytes()))
    }
}

/// `Value::pointer` for any JSON text. `Value` rejects some, such as `1e999` or an object with a key that it reserves.
fn resolve_pointer<'a>(text: &'a str, pointer: &str) -> Option<&'a str> {
    pointer.split('/').skip(1).try_fold(text, |text, token| {
        let value = match serde_json::from_str::<Vec<&RawValue>>(text) {
            Ok(elements) => *elements.get(token.parse::<usize>().ok()?)?,
            Err(_) => {
                let mut members: BTreeMap<String, &RawValue> = serde_json::from_str(text).ok()?;
                members.remove(&token.replace("~1", "/").replace("~0", "~"))?
            }
        };
        Some(value.get())
    })
}
