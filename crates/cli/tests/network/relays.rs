//! Networks of real processes with `[tuning] relays = true`.

use serde_json::json;

use crate::harness::TestNetwork;
use crate::receipts::{assert_receipts_match_the_log, submit_until};

const VALIDATOR_COUNT: usize = 16;

fn start_network() -> TestNetwork {
    TestNetwork::start_scenario(&format!(
        "seed = 1\nvalidators = {VALIDATOR_COUNT}\nepoch_length = 8\n[tuning]\nrelays = true\nblock_interval = \"50ms\""
    ))
}

/// The total of the validators.
fn sum_counter(network: &TestNetwork, name: &str) -> u64 {
    network.get_state().validators.iter().filter_map(|node| node.report.counters.get(name)).sum()
}

#[test]
fn proposals_and_votes_go_through_relays() {
    let (network, mut receipts) = (start_network(), Vec::new());
    submit_until(&network, &mut receipts, "the validators report 100 blocks' messages", || {
        sum_counter(&network, "messages_sent.relay") > 100 * 2 * VALIDATOR_COUNT as u64
    });
    let direct_count =
        sum_counter(&network, "messages_sent.proposal") + sum_counter(&network, "messages_sent.vote");
    assert!(direct_count < 10 * 2 * VALIDATOR_COUNT as u64, "{direct_count} direct proposals and votes");
    assert_eq!(sum_counter(&network, "messages_rejected.unexpected_message"), 0);
    assert_receipts_match_the_log(&network, &receipts);
}

#[test]
fn a_bare_quorum_commits_and_replaces_leaders_while_a_third_of_the_relays_fail() {
    let (network, mut receipts) = (start_network(), Vec::new());
    let validators = [0, 3, 6, 9, 12];
    for fault in [
        json!({"type": "hostile", "validators": validators, "behaviors": ["silent"]}),
        json!({"type": "hostile", "validators": validators, "behaviors": ["faulty_relay", "stall_leader"]}),
        json!({"type": "crash", "validators": validators}),
    ] {
        let (id, description) =
            (network.start_fault(fault.clone()), format!("two leaders have failed with {fault}"));
        let count_certificates = || network.get_state().validators[1].report.counters["timeout_certificates"];
        let certificate_count = count_certificates();
        submit_until(&network, &mut receipts, &description, || count_certificates() >= certificate_count + 2);
        network.end_fault(id);
    }
    network.wait_until_settled();
    assert!(sum_counter(&network, "messages_sent.relay") > 0);
    assert_receipts_match_the_log(&network, &receipts);
}
