//! What the trace keeps of a write's records.

use memchr::{memchr, memrchr_iter};
use wildgate_payload::{Record, RecordFields, read_labels, split_draw};
use wildgate_trace::{Draw, Fingerprint, RecordSummary, RoundTiming, SmolStr};
use wildgate_types::{Digest, Round};
use xxhash_rust::xxh3::xxh3_64;

use crate::FindingSettings;
use crate::finding::{MAX_RECORD_COUNT, cut_record};

/// The records of one write that have their text: the first `MAX_RECORD_COUNT` of each kind, up to this many.
pub const MAX_TEXT_COUNT: usize = 16;

/// The `RecordSummary::hash` of the record with `leaf_hash`.
pub fn convert_leaf_hash(leaf_hash: Digest) -> Fingerprint {
    Fingerprint(std::array::from_fn(|index| leaf_hash.0[index]))
}

/// `text` is a JSON string with its quotes.
fn decode_string(text: &[u8]) -> SmolStr {
    match text {
        [_, content @ .., _] if !content.contains(&b'\\') => {
            str::from_utf8(content).unwrap_or_default().into()
        }
        _ => serde_json::from_slice(text).unwrap_or_default(),
    }
}

/// `text` is canonical text from its `data` on. Parsing it again would take longer than the rest of the trace.
fn summarize_draw(text: &[u8], round: Round, timing: RoundTiming) -> Option<Box<Draw>> {
    const ID_PREFIX: &[u8] = br#"{"id":"#;
    const ROUND_PREFIX: &[u8] = br#","round":"#;
    let (data, draw) = split_draw(text)?;
    // The quotes in an id are escaped, so the prefix does not occur again.
    let round_index = memrchr_iter(b',', draw).find(|index| draw[*index..].starts_with(ROUND_PREFIX))?;
    let (id, fields) = draw.split_at(round_index);
    let parameters = &fields[1 + memchr(b',', &fields[1..])?..];
    Some(Box::new(Draw {
        id: decode_string(&id[ID_PREFIX.len()..]),
        round: round.0,
        parameter_hash: xxh3_64(parameters).into(),
        data_hash: xxh3_64(data).into(),
        timing,
    }))
}

/// `get_timing` is called once for consecutive draws on one round.
pub fn summarize_records(
    records: &[Record],
    settings: &FindingSettings,
    includes_text: bool,
    get_timing: impl Fn(Round) -> RoundTiming,
) -> Vec<RecordSummary> {
    let mut summaries = Vec::<RecordSummary>::with_capacity(records.len());
    let (mut text_kinds, mut last_timing) = (Vec::new(), None);
    for record in records {
        let (text, labels) = (record.as_bytes(), read_labels(record.as_bytes()));
        let kind = labels[0].map(|label| decode_string(&label[r#""kind":"#.len()..])).unwrap_or_default();
        let key = labels[1].map(|label| decode_string(&label[r#""key":"#.len()..]));
        let fields = (!settings.scope.is_empty()).then(|| RecordFields::parse_json(text).ok()).flatten();
        let has_text = includes_text
            && text_kinds.len() < MAX_TEXT_COUNT
            && text_kinds.iter().filter(|other| **other == kind).count() < MAX_RECORD_COUNT;
        text_kinds.extend((has_text && records.len() > MAX_RECORD_COUNT).then(|| kind.clone()));
        let draw = record.get_draw_round().and_then(|round| {
            last_timing.take_if(|(last_round, _)| *last_round != round);
            let (_, timing) = *last_timing.get_or_insert_with(|| (round, get_timing(round)));
            let data_index: usize = labels.iter().flatten().map(|label| 1 + label.len()).sum();
            summarize_draw(&text[data_index..], round, timing)
        });
        summaries.push(RecordSummary {
            kind,
            key,
            hash: convert_leaf_hash(record.get_leaf_hash()),
            scope_hash: fields.as_ref().and_then(|fields| settings.hash_scope_value(fields)).map(Into::into),
            text: has_text.then(|| cut_record(text)),
            draw,
        });
    }
    summaries
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn draw_is_found_whatever_the_other_fields_contain() {
        let id = r#"é,"draw":{"id":"x","round":1,"#;
        let summarize_record = |key: Option<&str>, round: u64, size: u64, data_id: u64| {
            let draw = json!({"id": id, "round": round, "type": "shuffle", "size": size, "count": 1});
            let data = json!({"a": 0, "draw": {"id": data_id, "round": 2}});
            let text = json!({"kind": "a\"b", "key": key, "data": data, "draw": draw}).to_string();
            let records = [Record::parse_json(text.as_bytes()).unwrap()];
            let summary =
                summarize_records(&records, &FindingSettings::default(), false, |_| Default::default());
            assert_eq!((&*summary[0].kind, summary[0].key.as_deref()), ("a\"b", key));
            let draw = summary[0].draw.clone().unwrap();
            assert_eq!((&*draw.id, draw.round), (id, round));
            [draw.parameter_hash, draw.data_hash]
        };
        let expected = summarize_record(Some("table"), 7, 52, 1);
        let compare_hashes = |hashes: [_; 2]| [0, 1].map(|index| hashes[index] == expected[index]);
        assert_eq!(compare_hashes(summarize_record(None, 1_000, 52, 1)), [true, true]);
        assert_eq!(compare_hashes(summarize_record(Some(id), 7, 6, 1)), [false, true]);
        assert_eq!(compare_hashes(summarize_record(Some("table"), 7, 52, 2)), [true, false]);
    }
}
