//! Keeps the test vectors of `docs/formats.md` true. A failure here means that a format has changed.

use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde_json::Value;
use wildgate_audit::{Verdict, audit_export};
use wildgate_beacon::ChainInfo;
use wildgate_consensus::{Checkpoint, Schedule};
use wildgate_types::merkle::{MerkleTree, hash_leaf};
use wildgate_types::*;

use crate::fixture::TestChain;

const DOCUMENT: &str = include_str!("../../../../docs/formats.md");
const EXPORT: &str = include_str!("../../../../docs/vectors/export.jsonl");
const EXPORT_V2: &str = include_str!("../../../../docs/vectors/export-v2.jsonl");

/// The value at `pointer` in each line of the export that has one.
fn list_values<T: DeserializeOwned>(export: &str, pointer: &str) -> Vec<T> {
    let lines = export.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    lines.filter_map(|line| Some(T::deserialize(line.pointer(pointer)?).unwrap())).collect()
}

fn join_values(values: impl IntoIterator<Item = impl ToString>) -> String {
    values.into_iter().map(|value| value.to_string()).collect::<Vec<_>>().join(", ")
}

#[test]
fn the_published_export_is_valid() {
    let report = audit_export(EXPORT.as_bytes(), None).unwrap();
    assert_eq!(
        (report.verdict, report.committed_height, report.record_count),
        (Verdict::Passed, Height(14), 8)
    );
}

/// Set `UPDATE_VECTORS=1` to write the file after an intended change of format version 2.
#[test]
fn the_published_export_of_version_2_is_the_sample_chain() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors/export-v2.jsonl");
    let expected = TestChain::create_sample().build_export();
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, &expected).unwrap();
    }
    assert!(std::fs::read_to_string(path).unwrap() == expected, "{path} differs from the sample's export");
}

/// Logs store checkpoints, so other bytes need a new version of their format.
#[test]
fn a_checkpoint_has_the_same_bytes_however_often_it_was_decoded() {
    for (export, expected_hash) in [(EXPORT, "a99421ccced4c7bf"), (EXPORT_V2, "c96c98984559f737")] {
        let committee = Arc::new(Committee::new(list_values(export, "/genesis").remove(0)).unwrap());
        let [mut replayed, mut decoded] = [(); 2].map(|()| Checkpoint::new(committee.clone(), None));
        for block in list_values::<Block>(export, "/block") {
            decoded = Checkpoint::decode_state(committee.clone(), None, &decoded.encode_state()).unwrap();
            decoded.append_block(&block);
            replayed.append_block(&block);
            assert_eq!(decoded.encode_state(), replayed.encode_state());
        }
        assert_eq!(hash_parts(&[&decoded.encode_state()]).to_string()[..16], *expected_hash);
    }
}

fn format_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn format_value_table(export: &str) -> String {
    let committee = Arc::new(Committee::new(list_values(export, "/genesis").remove(0)).unwrap());
    let (blocks, records) =
        (list_values::<Block>(export, "/block"), list_values::<String>(export, "/record"));
    let outcomes = list_values::<Option<Vec<i64>>>(export, "/draw/outcome").into_iter().flatten();
    let outcomes: Vec<_> = outcomes.map(join_values).collect();
    let leaves: Vec<_> = records[..3].iter().map(|record| hash_leaf(record.as_bytes())).collect();
    let vote = blocks[0].build_vote_data();
    let [first_value, second_value] =
        [1, 3].map(|index| compute_beacon_value(&blocks[index].beacon_entries[0].group_signature));
    let list_leaders = |epoch, seed| {
        let schedule = Schedule::new(&committee, Epoch(epoch), seed);
        join_values((0..4).map(|attempt| schedule.get_leader(attempt)))
    };
    let rows = [
        ("Network id", committee.get_network_id().to_string()),
        ("drand chain hash", ChainInfo::new(&committee).hash.to_string()),
        ("Block hash at height 1", blocks[0].compute_hash().to_string()),
        ("Borsh `VoteData` of height 1", format_hex(&encode_value(&vote))),
        ("Vote message of height 1", vote.hash_message(&committee).to_string()),
        (
            "Timeout message of view (1, 0)",
            TimeoutCertificate::hash_message(&committee, View::new(Epoch(1), 0)).to_string(),
        ),
        ("Borsh `BatchHeader` at height 1", format_hex(&encode_value(&blocks[0].batches[0].header))),
        ("Batch hash at height 1", blocks[0].batches[0].header.compute_hash(&committee).to_string()),
        ("Leaf hash at position 0", leaves[0].to_string()),
        ("Merkle path of position 0", join_values(MerkleTree::new(leaves).build_path(0))),
        ("Value of round 2", second_value.to_string()),
        (
            "Operator message of round 2",
            hash_beacon_statement(&committee, Round(2), &second_value).to_string(),
        ),
        ("Leaders of epoch 0 (rotation)", list_leaders(0, None)),
        ("Leaders of epoch 1 (beacon)", list_leaders(1, Some(first_value))),
        ("Draw seed at position 1", hash_value(Domain::Draw, &(second_value, &records[1])).to_string()),
        ("Outcome at position 1", outcomes[0].clone()),
        ("Outcome at position 2", outcomes[1].clone()),
        ("Outcome at position 6", outcomes[2].clone()),
    ];
    rows.iter().map(|(name, value)| format!("| {name} | `{value}` |\n")).collect()
}

#[test]
fn the_document_has_the_values_that_the_code_computes() {
    for (version, export) in [(2, EXPORT_V2), (1, EXPORT)] {
        let table = format!("| Version {version} | Value |\n|---|---|\n{}", format_value_table(export));
        assert!(DOCUMENT.contains(&table), "the table should be:\n{table}");
    }
}
