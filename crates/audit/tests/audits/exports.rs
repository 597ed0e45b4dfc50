//! Every alteration of an export is refused and named, and no input makes the audit panic.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use proptest::prelude::*;
use proptest::sample::Index;
use serde_json::{Value, json};
use wildgate_audit::{AuditReport, Promise, Verdict, audit_export};
use wildgate_types::merkle::hash_leaf;
use wildgate_types::{Digest, Genesis};

use crate::fixture::{TestChain, expect_violation};

static EXPORT: LazyLock<String> = LazyLock::new(|| TestChain::create_sample().build_export());
/// The header and the commit proof come first, so height `h` is at index `h + 1`.
const FIRST_RECORD_INDEX: usize = 16;

fn parse_lines() -> Vec<Value> {
    EXPORT.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn audit_lines(lines: &[Value]) -> anyhow::Result<AuditReport> {
    audit_export(lines.iter().map(|line| format!("{line}\n")).collect::<String>().as_bytes(), None)
}

fn audit_edited(edit_lines: impl FnOnce(&mut Vec<Value>)) -> AuditReport {
    let mut lines = parse_lines();
    edit_lines(&mut lines);
    audit_lines(&lines).unwrap()
}

/// The JSON pointers of all scalars in `value`.
fn list_scalar_pointers(value: &Value) -> Vec<String> {
    let children: Vec<(String, &Value)> = match value {
        Value::Object(fields) => fields.iter().map(|(name, child)| (name.clone(), child)).collect(),
        Value::Array(items) => {
            items.iter().enumerate().map(|(index, child)| (index.to_string(), child)).collect()
        }
        _ => return vec![String::new()],
    };
    let prefix_pointers = |(name, child): (String, _)| {
        list_scalar_pointers(child).into_iter().map(move |rest| format!("/{name}{rest}"))
    };
    children.into_iter().flat_map(prefix_pointers).collect()
}

/// A different value of the same type; hex stays hex.
fn alter_scalar(value: &mut Value) {
    *value = match value.take() {
        Value::Bool(flag) => json!(!flag),
        Value::Number(number) => json!(number.as_i64().unwrap() ^ 1),
        Value::String(mut text) => {
            let replacement = if text.pop() == Some('0') { '1' } else { '0' };
            json!(format!("{text}{replacement}"))
        }
        _ => json!(1),
    };
}

/// The texts of which a message about the line at `index` must contain one.
fn list_expected_names(index: usize) -> Vec<String> {
    match index {
        0 => vec!["genesis".to_owned(), "the header".to_owned()],
        1 => vec!["commit proof".to_owned()],
        // A block carries the certificate of the height before it.
        2..FIRST_RECORD_INDEX => {
            vec![format!("height {}", index - 1), format!("certificate of height {}", index - 2)]
        }
        _ => vec![format!("position {}", index - FIRST_RECORD_INDEX)],
    }
}

#[track_caller]
fn expect_named_line(report: &AuditReport, index: usize, change: &str) {
    let detail = report.find_problem().map_or("", |result| &result.detail);
    let is_named = list_expected_names(index).iter().any(|name| detail.contains(name));
    assert!(report.verdict == Verdict::Failed && is_named, "line index {index}, {change}:\n{report}");
}

#[test]
fn an_export_gives_the_same_totals_and_outcomes_as_its_directory() {
    let (expected, actual) =
        (TestChain::create_sample().run_audit(), audit_export(EXPORT.as_bytes(), None).unwrap());
    assert_eq!((actual.verdict, actual.committed_height), (Verdict::Passed, expected.committed_height));
    assert_eq!((actual.record_count, actual.draws), (expected.record_count, expected.draws));
}

#[test]
fn a_byte_order_mark_crlf_blank_lines_and_reordered_fields_change_nothing() {
    let text = format!("\u{feff}{}", EXPORT.replace('\n', "\r\n\r\n"));
    let expected = audit_export(EXPORT.as_bytes(), None).unwrap();
    assert_eq!(audit_export(text.as_bytes(), None).unwrap(), expected);
    assert_eq!(audit_export(EXPORT.trim_end().as_bytes(), None).unwrap(), expected);
    assert_eq!(audit_edited(|_| {}), expected);
}

#[test]
fn every_altered_value_is_refused_and_named() {
    // These lines cover each kind: a batch, a beacon entry, a view change, the last height, and records.
    for index in [0, 1, 2, 3, 6, 7].into_iter().chain(FIRST_RECORD_INDEX - 1..parse_lines().len()) {
        for pointer in list_scalar_pointers(&parse_lines()[index]) {
            let mut lines = parse_lines();
            alter_scalar(lines[index].pointer_mut(&pointer).unwrap());
            match audit_lines(&lines) {
                Ok(report) => expect_named_line(&report, index, &pointer),
                Err(_) => assert!(index == 0 && ["/type", "/format_version"].contains(&pointer.as_str())),
            }
        }
    }
}

#[test]
fn an_invented_or_removed_field_in_any_object_is_refused_and_named() {
    for (index, line) in parse_lines().iter().enumerate() {
        let fields = list_scalar_pointers(line);
        let split_pointer = |pointer: &'_ str| {
            pointer.rsplit_once('/').map(|(parent, name)| (parent.to_owned(), name.to_owned()))
        };
        let fields: BTreeMap<_, _> = fields.iter().filter_map(|pointer| split_pointer(pointer)).collect();
        for (parent, name) in fields.iter().filter(|(parent, _)| line.pointer(parent).unwrap().is_object()) {
            if index > 3 && parent.starts_with("/block") {
                continue;
            }
            let report =
                audit_edited(|lines| lines[index].pointer_mut(parent).unwrap()["invented"] = json!(7));
            expect_named_line(&report, index, &format!("{parent}/invented"));
            if !parent.is_empty() {
                let remove_field = |object: &mut Value| object.as_object_mut().unwrap().remove(name);
                let report =
                    audit_edited(|lines| _ = remove_field(lines[index].pointer_mut(parent).unwrap()));
                expect_named_line(&report, index, &format!("{parent} without {name}"));
            }
        }
    }
}

#[test]
fn a_repeated_key_in_any_object_is_refused() {
    let export = include_str!("../../../../docs/vectors/export-v2.jsonl");
    // The quotes of a record's text are escaped, so these are the export's own objects.
    for (start, _) in export.match_indices("{\"") {
        let value_start = start + export[start..].find(':').unwrap() + 1;
        let value_text = &export[value_start..];
        let value =
            <Value as serde::Deserialize>::deserialize(&mut serde_json::Deserializer::from_str(value_text))
                .unwrap();
        let edited = format!("{}{value},{}", &export[..value_start], &export[start + 1..]);
        let verdict = audit_export(edited.as_bytes(), None).map(|report| report.verdict);
        assert!(!matches!(verdict, Ok(Verdict::Passed)), "{}", &export[start..value_start]);
    }
}

#[test]
fn a_genesis_with_an_invalid_beacon_key_is_refused() {
    let identity = json!(format!("c0{}", "00".repeat(95)));
    let other_key = parse_lines()[0]["genesis"]["validators"][0]["voting_key"].clone();
    for pointer in ["/beacon_public_key", "/operators/2/public_share"] {
        for key in [&identity, &other_key] {
            let report = audit_edited(|lines| {
                *lines[0]["genesis"].pointer_mut(pointer).unwrap() = key.clone();
                let genesis: Genesis = serde_json::from_value(lines[0]["genesis"].clone()).unwrap();
                lines[0]["network_id"] = json!(genesis.compute_network_id());
            });
            expect_violation(&report, Promise::Saved, "the genesis is invalid");
        }
    }
}

#[test]
fn every_removed_line_and_every_truncation_is_refused_and_named() {
    for index in 1..parse_lines().len() {
        expect_named_line(&audit_edited(|lines| _ = lines.remove(index)), index, "removed");
        expect_named_line(&audit_edited(|lines| lines.truncate(index)), index, "truncated");
    }
}

#[test]
fn an_altered_or_removed_beacon_entry_is_named() {
    let report =
        audit_edited(|lines| alter_scalar(&mut lines[3]["block"]["beacon_entries"][0]["group_signature"]));
    expect_violation(&report, Promise::Beacon, "height 2: the beacon entry of round 1");
    let report = audit_edited(|lines| lines[3]["block"]["beacon_entries"] = json!([]));
    expect_violation(
        &report,
        Promise::Agreement,
        "height 2: the block is not the one that its certificate names",
    );
}

#[test]
fn an_altered_record_with_a_matching_checksum_is_caught_by_the_root() {
    let report = audit_edited(|lines| {
        let record = r#"{"kind":"bet","data":3}"#;
        lines[FIRST_RECORD_INDEX + 4]["record"] = json!(record);
        lines[FIRST_RECORD_INDEX + 4]["checksum"] = json!(hash_leaf(record.as_bytes()).to_string()[..8]);
    });
    expect_violation(&report, Promise::Integrity, "positions 3 to 5");
}

#[test]
fn a_hidden_draw_or_an_added_record_is_refused() {
    let report =
        audit_edited(|lines| _ = lines[FIRST_RECORD_INDEX + 1].as_object_mut().unwrap().remove("draw"));
    expect_violation(&report, Promise::Draws, "position 1");
    let report = audit_edited(|lines| lines.push(lines[FIRST_RECORD_INDEX].clone()));
    expect_violation(&report, Promise::Integrity, "line 25 follows the last committed record");
}

#[test]
fn an_export_of_another_network_is_refused_when_the_network_is_pinned() {
    let network_id = TestChain::new().committee.get_network_id();
    assert_eq!(audit_export(EXPORT.as_bytes(), Some(network_id)).unwrap().verdict, Verdict::Passed);
    let report = audit_export(EXPORT.as_bytes(), Some(Digest::default())).unwrap();
    expect_violation(&report, Promise::Saved, &network_id.to_string());
}

#[test]
fn other_files_newer_versions_and_overlong_lines_cannot_be_checked() {
    for (text, expected) in [
        (String::new(), "not the header"),
        (r#"{"kind":"bet","data":1}"#.to_owned(), "not the header"),
        (r#"{"type":"header","format_version":3,"new":[]}"#.to_owned(), "format_version is 3"),
        ("[".repeat(9 << 20), "line 1 is longer than"),
        (EXPORT.clone() + &"[".repeat(9 << 20), "is longer than 8388608 bytes"),
    ] {
        let message = audit_export(text.as_bytes(), None).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 128, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default()
    })]

    #[test]
    fn spliced_bytes_never_panic_and_never_pass_with_other_results(
        start: Index,
        removed_count in 0..40_usize,
        inserted in prop_oneof![
            prop::collection::vec(any::<u8>(), 0..8),
            "[0-9]{1,21}|[\\[\\]{}\",:\n-]{1,4}".prop_map(String::into_bytes),
        ],
    ) {
        let mut bytes = EXPORT.as_bytes().to_vec();
        let start = start.index(bytes.len());
        bytes.splice(start..bytes.len().min(start + removed_count), inserted);
        if let Ok(report @ AuditReport { verdict: Verdict::Passed, .. }) = audit_export(&bytes[..], None) {
            prop_assert_eq!(report, audit_export(EXPORT.as_bytes(), None).unwrap());
        }
    }

    #[test]
    fn extreme_integers_never_panic(
        index: Index, pointer: Index, integer in prop::sample::select(vec![0, 255, 65_535, u32::MAX.into(), u64::MAX]),
    ) {
        let mut lines = parse_lines();
        let line = index.get_mut(&mut lines[1..]);
        let mut pointers = list_scalar_pointers(line);
        pointers.retain(|pointer| line.pointer(pointer).unwrap().as_u64().is_some_and(|old| old != integer));
        *line.pointer_mut(pointer.get::<String>(&pointers)).unwrap() = json!(integer);
        prop_assert_eq!(audit_lines(&lines).unwrap().verdict, Verdict::Failed);
    }
}

#[test]
fn a_record_line_in_another_form_is_named() {
    for (name, value) in [("type", json!({"record": null})), ("draw", Value::Null)] {
        let report = audit_edited(|lines| lines[FIRST_RECORD_INDEX][name] = value);
        expect_named_line(&report, FIRST_RECORD_INDEX, name);
    }
}
