//! What the trace keeps of a write's records.

use std::hash::{Hash, Hasher};

use wildgate_payload::{Record, RecordFields, read_labels};
use wildgate_trace::{Draw, Fingerprint, RecordSummary, RoundTiming, SmolStr};
use wildgate_types::{Digest, Round};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::FindingSettings;
use crate::finding::{MAX_RECORD_COUNT, cut_record};

/// The records of one write that have their text: the first `MAX_RECORD_COUNT` of each kind, up to this many.
const MAX_TEXT_COUNT: usize = 16;

/// The `RecordSummary::hash` of the record with `leaf_hash`.
pub fn convert_leaf_hash(leaf_hash: Digest) -> Fingerprint {
    Fingerprint(std::array::from_fn(|index| leaf_hash.0[index]))
}

/// It is equal on the machines of a network.
pub(crate) fn hash_value(value: impl Hash) -> u64 {
    let mut hasher = Xxh3Default::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// `label` is a member of canonical text, such as `"kind":"bet"`.
fn decode_label(label: &[u8]) -> SmolStr {
    let value = label.splitn(2, |byte| *byte == b':').nth(1).unwrap_or_default();
    serde_json::from_slice(value).unwrap_or_default()
}

/// `get_timing` is called for the round of each draw.
pub fn summarize_records(
    records: &[Record],
    settings: &FindingSettings,
    includes_text: bool,
    get_timing: impl Fn(Round) -> RoundTiming,
) -> Vec<RecordSummary> {
    let mut summaries = Vec::<RecordSummary>::with_capacity(records.len());
    let mut text_kinds = Vec::new();
    for record in records {
        let [kind, key] = read_labels(record.as_bytes()).map(|label| label.map(decode_label));
        let kind = kind.unwrap_or_default();
        let needs_fields = record.get_draw_round().is_some() || !settings.scope.is_empty();
        let fields = needs_fields.then(|| RecordFields::parse_json(record.as_bytes()).ok()).flatten();
        let has_text = includes_text
            && text_kinds.len() < MAX_TEXT_COUNT
            && text_kinds.iter().filter(|other| **other == kind).count() < MAX_RECORD_COUNT;
        text_kinds.extend((has_text && records.len() > MAX_RECORD_COUNT).then(|| kind.clone()));
        let summarize_draw = |fields: &RecordFields| {
            let request = fields.draw.as_ref()?;
            Some(Box::new(Draw {
                id: request.id.as_str().into(),
                round: request.round.0,
                parameter_hash: hash_value((&request.kind, request.count)).into(),
                data_hash: xxh3_64(fields.data.get().as_bytes()).into(),
                timing: get_timing(request.round),
            }))
        };
        summaries.push(RecordSummary {
            kind,
            key,
            hash: convert_leaf_hash(record.get_leaf_hash()),
            scope_hash: fields.as_ref().and_then(|fields| settings.hash_scope_value(fields)).map(Into::into),
            text: has_text.then(|| cut_record(record.as_bytes())),
            draw: fields.as_ref().and_then(summarize_draw),
        });
    }
    summaries
}
