//! An export that starts at a checkpoint passes only with the checkpoint that its exporter signed.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use serde_json::{Value, json};
use wildgate_audit::{AuditReport, Promise, Verdict, audit_export};
use wildgate_consensus::Checkpoint;
use wildgate_types::*;

use crate::fixture::{SEED, TestChain, expect_violation};

/// Both rounds and the first draws precede it. The forced and the pending draw follow it.
const CHECKPOINT_HEIGHT: u64 = 4;
const FIRST_LATER_POSITION: u64 = 6;

static SAMPLE: LazyLock<(Arc<Committee>, Vec<Value>)> = LazyLock::new(|| {
    let chain = TestChain::create_sample();
    let lines = chain.build_export().lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    (chain.committee, lines)
});

fn encode_checkpoint(height: u64) -> Vec<u8> {
    let mut checkpoint = Checkpoint::new(SAMPLE.0.clone(), None);
    for line in &SAMPLE.1[2..][..height as usize] {
        checkpoint.append_block(&serde_json::from_value(line["block"].clone()).unwrap());
    }
    checkpoint.encode_state()
}

fn sign_checkpoint(checkpoint: &[u8]) -> Ed25519Signature {
    let keys = NodeKeys::derive_from_seed(SEED, Peer::Producer(ProducerId(0)));
    let digest = hash_value(Domain::Checkpoint, &(SAMPLE.0.get_network_id(), checkpoint));
    Ed25519Signer::new(&keys.ed25519).sign_digest(&digest)
}

/// Audits the sample with `checkpoint` in place of the heights up to `height`.
fn audit_suffix(
    height: u64,
    checkpoint: &[u8],
    version: u32,
    signature: Option<Ed25519Signature>,
) -> AuditReport {
    let mut lines = vec![SAMPLE.1[0].clone(), json!({"type": "checkpoint", "part": hex::encode(checkpoint)})];
    lines[0]["format_version"] = json!(version);
    lines.extend(signature.map(|signature| json!({"type": "checkpoint_signature", "signature": signature})));
    let is_later = |line: &&Value| {
        line["height"].as_u64().or(line["summary"]["height"].as_u64()).is_none_or(|other| other > height)
    };
    lines.extend(SAMPLE.1[1..].iter().filter(is_later).cloned());
    audit_export(lines.iter().map(|line| format!("{line}\n")).collect::<String>().as_bytes(), None).unwrap()
}

fn audit_signed_suffix(height: u64, checkpoint: &[u8]) -> AuditReport {
    audit_suffix(height, checkpoint, 101, Some(sign_checkpoint(checkpoint)))
}

/// Replaces the first occurrence of `original` in the checkpoint.
fn splice_checkpoint(original: &[u8], replacement: &[u8]) -> Vec<u8> {
    let mut bytes = encode_checkpoint(CHECKPOINT_HEIGHT);
    let start = bytes.windows(original.len()).position(|window| window == original).unwrap();
    bytes.splice(start..start + original.len(), replacement.iter().copied());
    bytes
}

#[test]
fn the_signed_checkpoint_of_each_height_passes() {
    for height in 1..14 {
        let report = audit_signed_suffix(height, &encode_checkpoint(height));
        assert_eq!(report.verdict, Verdict::Passed, "{height}: {report}");
    }
    expect_violation(&audit_signed_suffix(0, &encode_checkpoint(0)), Promise::Saved, "height 0");
}

#[test]
fn an_unsigned_checkpoint_does_not_pass() {
    let checkpoint = encode_checkpoint(CHECKPOINT_HEIGHT);
    let report = audit_suffix(CHECKPOINT_HEIGHT, &checkpoint, 100, None);
    assert_eq!((report.verdict, report.record_count, report.draws.count), (Verdict::Inconclusive, 2, 2));
    let report = audit_suffix(CHECKPOINT_HEIGHT, &checkpoint, 101, None);
    expect_violation(&report, Promise::Saved, "the checkpoint's signature is missing");
}

#[test]
fn no_altered_checkpoint_passes_or_panics() {
    let original = encode_checkpoint(CHECKPOINT_HEIGHT);
    let signature = sign_checkpoint(&original);
    for index in 0..original.len() {
        let (mut flipped, mut saturated) = (original.clone(), original.clone());
        flipped[index] ^= 1;
        saturated[index..original.len().min(index + 8)].fill(0xff);
        let report = audit_suffix(CHECKPOINT_HEIGHT, &flipped, 101, Some(signature));
        expect_violation(&report, Promise::Saved, "does not match the signature");
        for checkpoint in [flipped, saturated] {
            assert_ne!(
                audit_suffix(CHECKPOINT_HEIGHT, &checkpoint, 100, None).verdict,
                Verdict::Passed,
                "{index}"
            );
        }
    }
}

#[test]
fn a_signed_checkpoint_cannot_choose_an_outcome() {
    let chain = TestChain::new();
    let [first, second] = [1, 2].map(|round| chain.build_entry(round).group_signature.0);
    let report = audit_signed_suffix(CHECKPOINT_HEIGHT, &splice_checkpoint(&first, &second));
    expect_violation(&report, Promise::Saved, "round 1 has an invalid group signature");

    // The map of forced outcomes is empty, and follows the only pending instruction.
    let instruction =
        encode_value(&ForcedOutcome { key: "jackpot".to_owned(), outcome: vec![777], record_index: None });
    let encode_outcomes =
        |outcomes: BTreeMap<Position, Vec<i64>>| [instruction.clone(), encode_value(&outcomes)].concat();
    let outcomes = BTreeMap::from([(Position(FIRST_LATER_POSITION + 1), vec![0, 1, 2])]);
    let checkpoint = splice_checkpoint(&encode_outcomes(BTreeMap::new()), &encode_outcomes(outcomes));
    expect_violation(&audit_signed_suffix(CHECKPOINT_HEIGHT, &checkpoint), Promise::Saved, "forced outcomes");
}
