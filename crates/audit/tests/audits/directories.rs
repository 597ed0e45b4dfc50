//! Which states of a data directory break a promise, and which do not.

use std::fs;
use std::path::Path;

use wildgate_audit::{LateDraw, Promise, Verdict, audit_data_dir, audit_export};
use wildgate_control::DataDir;
use wildgate_control::history::MachineHistory;
use wildgate_directory::receipt_file::{ReceiptFile, record_boot};
use wildgate_payload::seal_batch;
use wildgate_storage::{LOG_FILE_NAME, Log};
use wildgate_types::{
    Digest, Height, LogRecord, Peer, Position, ProducerId, Round, SignerSet, ValidatorIndex, VotingState,
    build_lease_nonce,
};

use crate::fixture::{
    TestChain, VALIDATOR_COUNT, build_request, edit_descriptor, expect_violation, get_validator,
};

const BET: &str = r#"{"kind":"bet","data":0}"#;

fn wipe_validator(data_dir: &Path, index: u16) {
    fs::remove_dir_all(data_dir.join(format!("validators/{index}"))).unwrap();
}

/// Applies `extend_chain` at height 16 of the sample, commits it, and expects the audit to fail.
#[track_caller]
fn expect_broken_chain(extend_chain: impl FnOnce(&mut TestChain), promise: Promise, expected_text: &str) {
    let mut chain = TestChain::create_sample();
    extend_chain(&mut chain);
    chain.append_empty_blocks(3);
    expect_violation(&chain.run_audit(), promise, expected_text);
}

#[test]
fn summary_has_singular_nouns_for_counts_of_one() {
    let mut chain = TestChain::new();
    let draw =
        r#"{"kind":"roll","data":{},"draw":{"id":"a","round":99,"type":"shuffle","size":3,"count":3}}"#;
    chain.append_records(&[build_request("a", &[draw])]);
    chain.append_empty_blocks(2);
    let text = chain.run_audit().to_string();
    for expected in
        ["1 epoch,", "1 turn,", "1 draw: 1 pending", "1 record in 1 batch\n", "1 idempotency key,"]
    {
        assert!(text.contains(expected), "{expected:?} is not in {text}");
    }
}

#[test]
fn a_valid_network_passes_without_operators_or_a_gateway() {
    let report = TestChain::create_sample().run_audit();
    assert_eq!((report.get_exit_code(), report.promises.len()), (0, 8), "{report}");
    assert_eq!((report.committed_height, report.record_count, report.batch_count), (Height(14), 8, 7));
    assert_eq!((report.beacon_round_count, report.missing_height_count), (2, 7));
    assert_eq!((report.draws.count, report.draws.pending_count, report.draws.forced_count), (4, 1, 1));
    assert_eq!(report.draws.late, [LateDraw { position: Position(6), round: Round(1) }]);
    let leaders = report.leaders;
    assert_eq!((leaders.epoch_count, leaders.rotation_epoch_count, leaders.turn_count), (4, 2, 5));
}

#[test]
fn a_network_without_commits_passes() {
    let chain = TestChain::new();
    assert_eq!(chain.run_audit().get_exit_code(), 0);
    assert_eq!(audit_export(chain.build_export().as_bytes(), None).unwrap().get_exit_code(), 0);
}

#[test]
fn a_chain_of_several_windows_is_verified_to_its_end() {
    let mut chain = TestChain::new();
    (0..600).for_each(|index| chain.append_records(&[build_request(&index.to_string(), &[BET])]));
    chain.append_empty_blocks(2);
    let report = audit_export(chain.build_export().as_bytes(), None).unwrap();
    assert_eq!((report.verdict, report.record_count), (Verdict::Passed, 600));
}

#[test]
fn wiped_lagging_and_corrupt_validators_break_no_promise() {
    let chain = TestChain::create_sample();
    let directory = chain.write_data_dir();
    let expected_draws = audit_data_dir(directory.path()).unwrap().draws;
    wipe_validator(directory.path(), 0);
    chain.write_log(directory.path(), get_validator(2), 10);
    let path = directory.path().join("validators/1").join(LOG_FILE_NAME);
    let original = fs::read(&path).unwrap();
    for offset in (16..6_000).step_by(397) {
        let mut bytes = original.clone();
        bytes[offset] ^= 1;
        fs::write(&path, bytes).unwrap();
        let report = audit_data_dir(directory.path()).unwrap();
        assert_eq!((report.verdict, &report.draws), (Verdict::Passed, &expected_draws), "{offset}: {report}");
        assert!(report.notes.contains(&"validator 0 has no log".to_owned()));
    }
}

#[test]
fn too_few_shards_break_durability() {
    let directory = TestChain::create_sample().write_data_dir();
    [0, 2, 3].into_iter().for_each(|index| wipe_validator(directory.path(), index));
    expect_violation(&audit_data_dir(directory.path()).unwrap(), Promise::Durable, "at height 1 is lost");
}

#[test]
fn a_directory_without_logs_or_without_a_network_cannot_be_checked() {
    let directory = TestChain::create_sample().write_data_dir();
    (0..VALIDATOR_COUNT).for_each(|index| wipe_validator(directory.path(), index));
    assert!(audit_data_dir(directory.path()).unwrap_err().to_string().contains("no honest validator"));
    assert!(
        audit_data_dir(&directory.path().join("validators")).unwrap_err().to_string().contains("no network")
    );
}

#[test]
fn a_commit_that_only_the_gateway_learned_of_is_audited() {
    let mut chain = TestChain::new();
    chain.append_records(&[build_request("a", &[BET])]);
    chain.append_empty_blocks(1);
    let directory = chain.write_data_dir();
    (0..VALIDATOR_COUNT).for_each(|index| chain.write_log(directory.path(), get_validator(index), 1));
    assert_eq!(audit_data_dir(directory.path()).unwrap().record_count, 0);
    chain.write_log(directory.path(), Peer::Producer(ProducerId(0)), 2);
    let report = audit_data_dir(directory.path()).unwrap();
    assert_eq!((report.verdict, report.record_count), (Verdict::Passed, 1));
}

#[test]
fn commits_that_no_validator_has_marked_in_its_log_are_audited() {
    let mut chain = TestChain::create_sample();
    chain.append_empty_blocks(1);
    chain.defers_commits = true;
    let report = chain.run_audit();
    assert_eq!(
        (report.verdict, report.committed_height, report.record_count),
        (Verdict::Passed, Height(14), 8)
    );
}

#[test]
fn a_fork_between_honest_validators_breaks_agreement() {
    let directory = TestChain::create_sample().write_data_dir();
    let mut fork = TestChain::new();
    fork.append_empty_blocks(3);
    fork.write_log(directory.path(), get_validator(1), usize::MAX);
    expect_violation(&audit_data_dir(directory.path()).unwrap(), Promise::Agreement, "validator 1 committed");
}

#[test]
fn a_hostile_validator_with_an_uncertified_fork_breaks_nothing() {
    let directory = TestChain::create_sample().write_data_dir();
    let mut fork = TestChain::new();
    (0..20).for_each(|_| fork.certify_block(fork.propose_block(), Vec::new(), 1));
    fork.write_log(directory.path(), get_validator(3), usize::MAX);
    let report = audit_data_dir(directory.path()).unwrap();
    assert_eq!((report.verdict, report.committed_height), (Verdict::Passed, Height(14)));
}

#[test]
fn a_certificate_below_the_quorum_is_named() {
    let certify = |chain: &mut TestChain| chain.certify_block(chain.propose_block(), Vec::new(), 2);
    expect_broken_chain(
        certify,
        Promise::Saved,
        "certificate of height 16 is invalid: the certificate has 2 signers",
    );
}

#[test]
fn a_committed_invalid_signature_is_accepted_at_every_height_of_an_epoch() {
    for block_count in 0..4 {
        let mut chain = TestChain::create_sample();
        chain.append_empty_blocks(block_count);
        chain.append_block(|block| block.parent_certificate.aggregate.signature = Default::default());
        chain.append_empty_blocks(3);
        let report = chain.run_audit();
        assert!(
            report.verdict == Verdict::Passed && report.to_string().contains("1 of them only"),
            "{report}"
        );
    }
}

#[test]
fn the_signer_count_of_a_forged_certificate_is_not_its_claim() {
    let mut chain = TestChain::new();
    (0..2).for_each(|_| chain.certify_block(chain.propose_block(), Vec::new(), 4));
    chain.append_empty_blocks(1);
    chain.append_block(|block| block.parent_certificate.aggregate.signers = SignerSet(vec![0x0f].into()));
    chain.append_empty_blocks(4);
    let export = chain.build_export();
    let counts: Vec<_> = export.split(r#""signer_count":"#).skip(1).map(|text| &text[..1]).collect();
    assert_eq!(counts[..3], ["4", "4", "3"]);
    assert_eq!(audit_export(export.as_bytes(), None).unwrap().verdict, Verdict::Passed);
}

#[test]
fn a_batch_of_many_chunks_has_the_same_outcomes_in_its_export() {
    let build_draw = |id| {
        format!(
            r#"{{"kind":"d","data":0,"draw":{{"id":"{id}","round":2,"type":"shuffle","size":4294967296,"count":10000}}}}"#
        )
    };
    let (mut chain, draws) = (TestChain::new(), Vec::from_iter((0..200).map(build_draw)));
    chain.append_records(&[build_request("a", &Vec::from_iter(draws.iter().map(String::as_str)))]);
    chain.append_round(2);
    chain.append_empty_blocks(5);
    let (expected, actual) =
        (chain.run_audit(), audit_export(chain.build_export().as_bytes(), None).unwrap());
    assert_eq!((actual.verdict, actual.draws.count, actual.draws.pending_count), (Verdict::Passed, 200, 0));
    assert_eq!(actual.draws, expected.draws);
}

#[test]
fn a_block_from_another_leader_is_named() {
    let change_leader = |chain: &mut TestChain| {
        chain.append_block(|block| block.proposer = ValidatorIndex((block.proposer.0 + 1) % VALIDATOR_COUNT));
    };
    expect_broken_chain(change_leader, Promise::Leaders, "height 16");
}

#[test]
fn a_gap_in_positions_is_named() {
    let skip_position = |chain: &mut TestChain| chain.append_block(|block| block.first_position.0 += 1);
    expect_broken_chain(skip_position, Promise::Agreement, "first_position is 9; expected 8");
}

#[test]
fn a_false_or_repeated_beacon_entry_is_named() {
    let append_false_entry = |chain: &mut TestChain| {
        let mut entry = chain.build_entry(3);
        entry.round = Round(4);
        chain.append_block(|block| block.beacon_entries.push(entry));
    };
    expect_broken_chain(append_false_entry, Promise::Beacon, "round 4");
    expect_broken_chain(|chain| chain.append_round(2), Promise::Beacon, "round 2 is already in the chain");
}

#[test]
fn a_forged_or_replayed_batch_is_named() {
    let seal_bet = |chain: &TestChain| seal_batch(&chain.committee, &[build_request("e", &[BET])]).unwrap();
    let forge = |chain: &mut TestChain| {
        chain.append_payload(seal_bet(chain), |batch| batch.header.records_root.0[0] ^= 1)
    };
    expect_broken_chain(forge, Promise::Integrity, "invalid writer signature");
    let replay = |chain: &mut TestChain| {
        chain.append_payload(seal_bet(chain), |batch| batch.header.number.sequence -= 1)
    };
    expect_broken_chain(replay, Promise::Integrity, "does not continue the stream");
    let remove_clock =
        |chain: &mut TestChain| chain.append_payload(seal_bet(chain), |batch| batch.header.clock = None);
    expect_broken_chain(remove_clock, Promise::Integrity, "lacks the clock");
}

#[test]
fn an_idempotency_key_that_was_saved_twice_is_named() {
    let repeat_key = |chain: &mut TestChain| chain.append_records(&[build_request("c", &[BET])]);
    expect_broken_chain(repeat_key, Promise::Idempotency, "positions 4 and 8");
}

#[test]
fn a_wrongly_encoded_batch_is_a_note_for_a_directory_and_inconclusive_for_an_export() {
    let mut chain = TestChain::new();
    let mut payload = seal_batch(&chain.committee, &[build_request("a", &[BET])]).unwrap();
    payload.records_root = Digest::default();
    chain.append_payload(payload, |_| {});
    chain.append_empty_blocks(1);
    let report = chain.run_audit();
    assert_eq!((report.verdict, report.undecodable_batch_count), (Verdict::Passed, 1));
    assert_eq!(audit_export(chain.build_export().as_bytes(), None).unwrap().get_exit_code(), 2);
}

#[test]
fn a_killed_network_whose_last_commit_has_votes_but_no_stored_proof_is_inconclusive() {
    let mut chain = TestChain::new();
    chain.append_records(&[build_request("a", &[BET])]);
    chain.append_empty_blocks(1);
    chain.defers_commits = true;
    let directory = chain.write_data_dir();
    assert_eq!(audit_data_dir(directory.path()).unwrap().verdict, Verdict::Passed);
    edit_descriptor(directory.path(), |descriptor| descriptor.supervisor_pid = Some(u32::MAX));
    let report = audit_data_dir(directory.path()).unwrap();
    assert!(
        report.get_exit_code() == 2 && report.to_string().contains("height 1 may have receipts"),
        "{report}"
    );
}

#[test]
fn votes_without_a_proof_are_no_receipt_only_if_proofs_were_fsynced_and_no_log_is_missing() {
    let mut chain = TestChain::new();
    chain.append_records(&[build_request("a", &[BET])]);
    chain.append_empty_blocks(1);
    chain.defers_commits = true;
    let directory = chain.write_data_dir();
    let data_dir = DataDir::new(directory.path()).unwrap();
    let store_voting_state = |index, has_votes| {
        let mut log =
            Log::open(&data_dir.get_node_dir(get_validator(index)), chain.committee.get_network_id())
                .unwrap();
        let mut state = VotingState::create_genesis(&chain.committee);
        if has_votes {
            state.last_voted =
                log.get_reader().list_uncommitted_blocks().last().unwrap().build_vote_data().rank;
        }
        log.append(&[LogRecord::VotingState(state)]).unwrap();
    };
    (0..VALIDATOR_COUNT).for_each(|index| store_voting_state(index, true));
    let run_audit = |has_durable_proofs| {
        let history = MachineHistory { has_durable_proofs, lacks_clean_stop: true, ..MachineHistory::new() };
        history.write_to(&data_dir).unwrap();
        audit_data_dir(directory.path()).unwrap().verdict
    };
    assert_eq!(run_audit(true), Verdict::Inconclusive, "the gateway has no receipt.bin");
    let gateway_dir = data_dir.get_node_dir(Peer::Producer(ProducerId(0)));
    fs::create_dir_all(&gateway_dir).unwrap();
    ReceiptFile::open(&gateway_dir).and_then(|_| record_boot(&gateway_dir)).unwrap();
    assert_eq!((run_audit(true), run_audit(false)), (Verdict::Passed, Verdict::Inconclusive));
    MachineHistory { has_durable_proofs: false, was_ready: true, ..MachineHistory::new() }
        .write_to(&data_dir)
        .unwrap();
    let verdict = audit_data_dir(directory.path()).unwrap().verdict;
    assert_eq!(verdict, Verdict::Inconclusive, "a clean stop of release 0.1.0 stores no confirmation");
    store_voting_state(0, false);
    assert_eq!(run_audit(true), Verdict::Inconclusive, "validator 0 was rolled back");
    wipe_validator(directory.path(), 0);
    assert_eq!(run_audit(true), Verdict::Inconclusive);
}

/// Writer 1 starts with `fence_nonce`, and saves a key of writer 0.
fn audit_key_on_two_gateways(fence_nonce: Digest) -> wildgate_audit::AuditReport {
    let mut chain = TestChain::with_writers(2);
    chain.append_records(&[build_request("c", &[BET])]);
    (chain.producer, chain.fence_nonce) = (ProducerId(1), fence_nonce);
    chain.append_records(&[]);
    chain.append_records(&[build_request("c", &[BET])]);
    chain.append_empty_blocks(3);
    let directory = chain.write_data_dir();
    edit_descriptor(directory.path(), |descriptor| {
        descriptor.gateways.push(descriptor.gateways[0].clone());
        descriptor.gateways[1].index = 1;
    });
    audit_data_dir(directory.path()).unwrap()
}

#[test]
fn a_key_on_two_gateways_passes_only_before_the_first_lease() {
    assert_eq!(audit_key_on_two_gateways(Digest::default()).verdict, Verdict::Passed);
    let report = audit_key_on_two_gateways(build_lease_nonce(Digest::default()));
    expect_violation(&report, Promise::Idempotency, "positions 0 and 1");
}

#[test]
fn a_batch_of_a_revoked_lease_is_named() {
    let mut chain = TestChain::with_writers(2);
    chain.fence_nonce = build_lease_nonce(Digest::default());
    chain.append_records(&[]);
    let revoked_cursor = chain.light_client.get_chain().get_cursor(ProducerId(0));
    chain.producer = ProducerId(1);
    chain.append_records(&[]);
    chain.producer = ProducerId(0);
    chain.append_payload(seal_batch(&chain.committee, &[build_request("a", &[BET])]).unwrap(), |batch| {
        (batch.header.number, batch.header.previous) = (revoked_cursor.next, revoked_cursor.last_hash);
    });
    chain.append_empty_blocks(3);
    expect_violation(
        &chain.run_audit(),
        Promise::Integrity,
        "batch 1.1 does not continue the stream of producer 0",
    );
}

#[test]
fn a_key_that_an_embedded_client_saved_twice_is_a_note() {
    let mut chain = TestChain::create_sample();
    chain.append_records(&[build_request("c", &[BET])]);
    chain.append_empty_blocks(3);
    let directory = chain.write_data_dir();
    edit_descriptor(directory.path(), |descriptor| descriptor.gateways.clear());
    let report = audit_data_dir(directory.path()).unwrap();
    assert!(
        report.verdict == Verdict::Passed && report.to_string().contains("positions 4 and 8"),
        "{report}"
    );
}

#[test]
fn too_few_shards_in_a_copy_of_a_running_network_cannot_be_checked() {
    let chain = TestChain::create_sample();
    let directory = chain.write_data_dir();
    (1..VALIDATOR_COUNT).for_each(|index| chain.write_log(directory.path(), get_validator(index), 2));
    fs::write(directory.path().join("settings.json"), "").unwrap();
    edit_descriptor(directory.path(), |descriptor| {
        (descriptor.supervisor_pid, descriptor.directory_inode) = (Some(u32::MAX), Some("0".to_owned()));
    });
    assert!(audit_data_dir(directory.path()).unwrap_err().to_string().contains("`wildgate up --from`"));
}
