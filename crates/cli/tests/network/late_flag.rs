//! A draw's `late` flag does not depend on whether a leader commits the last header of a gateway that is lost.

use std::fs;
use std::path::PathBuf;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::beacon::{submit_timely_draw, wait_for_draw};
use crate::draws::{
    PERIODIC_SCENARIO, audit_draws, build_draw, get_next_draw_round, post_draw, resolve_draw,
    wait_for_operator_round,
};
use crate::harness::{TestNetwork, send_signal, wait_until};

fn get_log_path(network: &TestNetwork, operator_index: usize) -> PathBuf {
    network.get_data_dir().join(format!("operators/{operator_index}/signed-rounds.jsonl"))
}

/// Saves a timely draw through `gateway_index`, and stops all validators and that gateway before the draw has a
/// cutoff in the chain. Returns once its round is public, with the answer and the ids of the validators' faults.
fn lose_covering_header(network: &TestNetwork, gateway_index: usize, disk: &str) -> ((u16, Value), [u64; 2]) {
    // The covering header then takes over a second to commit.
    let delay_id =
        network.start_fault(json!({"type": "delay", "validators": [0, 1, 2, 3], "delay": "300ms"}));
    let round = get_next_draw_round(network) + 12;
    let answer = post_draw(network, gateway_index, "", &build_draw("a", round));
    wait_until("the operators have stored the commit", || {
        let has_commit = |text: String| text.contains("block_hash");
        (0..3).all(|index| fs::read_to_string(get_log_path(network, index)).is_ok_and(has_commit))
    });
    let crash_id = network.start_fault(json!({"type": "crash", "validators": [0, 1, 2, 3]}));
    network.start_fault(json!({"type": "gateway_crash", "gateways": [gateway_index], "disk": disk}));
    wait_for_operator_round(network, round);
    (answer, [delay_id, crash_id])
}

fn expect_timely_draw(network: &TestNetwork, answer: (u16, Value)) {
    assert_eq!(resolve_draw(network, answer)["late"], false);
    assert_eq!(audit_draws(network)["late_count"], 0);
}

#[test]
fn a_timely_draw_is_not_late_although_its_covering_header_is_lost_in_a_crash_or_a_wipe() {
    for disk in ["keep", "wipe"] {
        let network = TestNetwork::start_scenario(PERIODIC_SCENARIO);
        let (answer, _) = lose_covering_header(&network, 0, disk);
        network.run_successfully(&["heal"]);
        network.wait_until_settled();
        expect_timely_draw(&network, answer);
    }
}

#[test]
fn a_timely_draw_is_not_late_although_all_processes_restart_and_the_gateway_and_an_operator_are_wiped() {
    let network = TestNetwork::start_scenario(PERIODIC_SCENARIO);
    let (answer, _) = lose_covering_header(&network, 0, "wipe");
    network.run_successfully(&["down"]);
    fs::write(get_log_path(&network, 0), "damaged").unwrap();
    network.run_successfully(&["up", "--detach"]);
    expect_timely_draw(&network, answer);
}

#[test]
fn a_timely_draw_is_not_late_although_another_gateway_takes_over() {
    let network = TestNetwork::start_scenario(&format!("{PERIODIC_SCENARIO}gateways = 2\n"));
    let (answer, fault_ids) = lose_covering_header(&network, 1, "wipe");
    fault_ids.into_iter().for_each(|fault_id| network.end_fault(fault_id));
    assert_eq!(resolve_draw(&network, answer)["late"], false);
}

#[test]
fn draws_of_several_rounds_are_not_late_although_two_operators_were_stopped() {
    let network = TestNetwork::start_scenario(PERIODIC_SCENARIO);
    let operators = network.read_descriptor().operators;
    let signal_operators =
        |signal| operators[..2].iter().for_each(|operator| send_signal(operator.pid.unwrap(), signal));
    signal_operators(Signal::STOP);
    let paths = [(); 5].map(|()| {
        let (path, round) = (submit_timely_draw(&network), get_next_draw_round(&network));
        wait_until("the next round is due", || get_next_draw_round(&network) > round);
        path
    });
    assert_eq!(network.get_json(&paths[4])["status"], "pending");
    signal_operators(Signal::CONT);
    for path in &paths {
        assert_eq!(wait_for_draw(&network, path)["late"], false, "{path}");
    }
}

#[test]
fn a_draw_is_late_while_two_drifting_operators_have_published_its_round() {
    let network = TestNetwork::start_scenario(PERIODIC_SCENARIO);
    let fault_id =
        network.start_fault(json!({"type": "beacon_drift", "operators": [0, 1], "offset": "-600s"}));
    wait_for_operator_round(&network, 500);
    let (_, receipt) = post_draw(&network, 0, "", &build_draw("a", 500));
    wait_until("the draw is late", || {
        network.get_json(&format!("/v1/draws/{}", receipt["first_position"]))["late"] == true
    });
    network.end_fault(fault_id);
    assert_eq!(wait_for_draw(&network, &submit_timely_draw(&network))["late"], false);
}

#[test]
fn operators_remember_their_highest_round_across_a_restart_with_an_earlier_clock() {
    let network = TestNetwork::start_scenario(PERIODIC_SCENARIO);
    wait_for_operator_round(&network, 2);
    network.run_successfully(&["down"]);
    // A clock at round 500 would have left this entry.
    let entry = json!({"rounds": {"range": {"first": 1, "last": 500}, "time_us": 1}});
    for path in [0, 1].map(|index| get_log_path(&network, index)) {
        fs::write(&path, format!("{}{entry}\n", fs::read_to_string(&path).unwrap())).unwrap();
    }
    network.run_successfully(&["up", "--detach"]);
    assert_eq!(wait_for_draw(&network, &submit_timely_draw(&network))["late"], true);
}
