//! No accepted command destroys a network, and a run that lost records or tested nothing does not pass.

use std::fs;
use std::process::Output;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::*;

const SUBMIT: &str = r#"echo '{"kind": "bet", "data": 1}' | "$0" submit"#;

fn run_script(network: &TestNetwork, options: &[&str], script: &str) -> Output {
    network.run_command(
        &[&["run", "--fail-on-inconclusive"], options, &["--", "sh", "-c", script, get_binary_path()]]
            .concat(),
    )
}

#[test]
fn wipe_beyond_the_limit_is_refused_until_earlier_ones_have_recovered() {
    let network = TestNetwork::start(&["--validators", "7"]);
    let receipt = network.submit_bet("first");
    let crash_validators =
        |indexes, disk| network.run_command(&["fault", "crash", "--validators", indexes, "--disk", disk]);
    expect_failure(crash_validators("0-2", "wipe"), "would leave 3 validators without their state");
    expect_failure(crash_validators("all", "rollback"), "would leave 7 validators without their state");

    // Without a quorum, the wiped validators run again but cannot recover.
    let pause_id = network.start_fault(json!({"type": "pause", "validators": [4, 5, 6]}));
    network.end_fault(network.start_fault(json!({"type": "crash", "validators": [0, 1], "disk": "wipe"})));
    expect_failure(crash_validators("2", "rollback"), "Not yet recovered: [0, 1]");
    network.end_fault(pause_id);
    wait_until("the wiped validators have recovered", || network.get_state().lost_validators.is_empty());
    expect_success(crash_validators("2,3", "wipe"));
    network.run_successfully(&["heal"]);
    assert_eq!(network.submit_bet("first"), receipt);
    assert_eq!(network.submit_bet("second")["first_position"], 1);
}

#[test]
fn scheduled_wipe_waits_for_the_recovery_from_the_previous_one() {
    let create_wipe = |index| {
        format!("{{type = 'crash', disk = 'wipe', validators = [{index}], at = '0s', duration = '100ms'}}")
    };
    let network = TestNetwork::start_scenario(&format!(
        "validators = 4\nepoch_length = 4\nfaults = [{}]",
        [0, 1, 2].map(create_wipe).join(",")
    ));
    let load = crate::load::Load::start(&network);
    wait_until("the last wipe is over", || {
        let state = network.get_state();
        assert!(state.lost_validators.len() <= 1, "{:?}", state.lost_validators);
        state.validators[2].report.counters.contains_key("voting_state_losses")
            && state.lost_validators.is_empty()
    });
    crate::load::check_network(&network, &load.stop_writers());
}

#[test]
fn up_says_at_once_why_a_directory_cannot_recover() {
    let network = TestNetwork::start(&["--validators", "4"]);
    network.submit_bet("first");
    network.run_successfully(&["down"]);
    let get_path = |name: &str| network.get_data_dir().join(name);
    fs::rename(get_path("validators"), get_path("moved")).unwrap();
    expect_failure(network.run_command(&["up", "--detach"]), "cannot recover: 4 validators have no data");
    fs::rename(get_path("moved"), get_path("validators")).unwrap();
    network.run_successfully(&["up", "--detach"]);
    network.run_successfully(&["down"]);

    for index in [0, 1] {
        fs::write(get_path(&format!("validators/{index}/chain.log")), "").unwrap();
    }
    // The second launch finds the logs that the first has created.
    for _ in 0..2 {
        expect_failure(network.run_command(&["up", "--detach"]), "2 validators have lost their voting state");
    }
}

#[test]
fn run_and_audit_fail_if_confirmed_records_are_lost() {
    let network = TestNetwork::new();
    let restore_disks = r#"cd "$WILDGATE_DATA_DIR"
        "$0" fault crash --validators all && cp -a validators backup && "$0" heal
        SUBMIT && sleep 0.5
        "$0" fault crash --validators all && "$0" fault gateway_crash --gateways all --disk wipe
        rm -r validators && mv backup validators"#;
    let output = run_script(&network, &["--validators", "4"], &restore_disks.replace("SUBMIT", SUBMIT));
    assert_eq!(output.status.code(), Some(1));
    expect_failure(output, "confirmed records are lost: a gateway verified 1 record up to");

    // No launch gives the positions to other records.
    expect_failure(network.run_command(&["up", "--detach"]), "1 record was confirmed");
    let output = network.run_command(&["audit"]);
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("confirmed records are lost"));
}

#[test]
fn run_without_a_new_record_or_with_healed_hostility_is_inconclusive() {
    let (network, options) = (TestNetwork::new(), ["--validators", "4", "--hostile", "1"]);
    expect_success(run_script(&network, &options, SUBMIT));
    for (script, expected_text) in [
        ("true".to_owned(), "saved no record"),
        (format!(r#""$0" heal && {SUBMIT}"#), "the command ended it early"),
        (format!(r#"{SUBMIT} && "$0" heal 1"#), "the command ended it early"),
    ] {
        let output = run_script(&network, &options, &script);
        assert_eq!(output.status.code(), Some(3), "{script}");
        expect_failure(output, expected_text);
    }
}

#[test]
fn resume_suspends_launch_faults_until_a_damaged_log_has_recovered() {
    for fault in ["type = 'hostile', behaviors = ['silent']", "type = 'partition'"] {
        let network =
            TestNetwork::start_scenario(&format!("validators = 4\nfaults = [{{{fault}, validators = [0]}}]"));
        let receipt = network.submit_bet("first");
        network.run_successfully(&["down"]);
        fs::write(network.get_data_dir().join("validators/1/chain.log"), "").unwrap();
        network.run_successfully(&["up", "--detach"]);
        wait_until("the fault is in force again", || network.get_state().faults.len() == 1);
        assert!(network.get_state().lost_validators.is_empty());
        assert_eq!(network.submit_bet("first"), receipt);
    }
}

#[test]
fn resume_does_not_wait_for_a_validator_that_launch_faults_cut_off() {
    for fault in
        ["type = 'partition', validators = [0, 1, 2]", "type = 'delay', delay = '1h', validators = [3]"]
    {
        let network = TestNetwork::start_scenario(&format!("validators = 4\nfaults = [{{{fault}}}]"));
        let receipt = network.submit_bet("first");
        network.run_successfully(&["down"]);
        network.run_successfully(&["up", "--detach"]);
        assert_eq!(network.submit_bet("first"), receipt);
    }
}

#[test]
fn deleted_directory_of_a_crashed_validator_counts_toward_the_limit() {
    let network = TestNetwork::start(&["--validators", "4"]);
    network.start_fault(json!({"type": "crash", "validators": [0]}));
    fs::remove_dir_all(network.get_data_dir().join("validators/0")).unwrap();
    let output = network.run_command(&["fault", "crash", "--validators", "1", "--disk", "wipe"]);
    expect_failure(output, "Not yet recovered: [0]");
}

#[test]
fn crash_of_an_unresponsive_validator_does_not_repeat_its_earlier_wipe() {
    let network = TestNetwork::start(&["--validators", "4"]);
    network.end_fault(network.start_fault(json!({"type": "crash", "validators": [0], "disk": "wipe"})));
    wait_until("validator 0 has recovered", || network.get_state().lost_validators.is_empty());
    // The stopped process cannot acknowledge the end of the delay.
    network.start_fault(json!({"type": "delay", "validators": [0], "delay": "1ms", "duration": "1s"}));
    send_signal(network.read_descriptor().validators[0].pid.unwrap(), Signal::STOP);
    wait_until("the delay has ended", || network.get_state().faults.is_empty());
    network.start_fault(json!({"type": "crash", "validators": [0], "disk": "keep"}));
    assert!(network.get_data_dir().join("validators/0/chain.log").exists());
}

#[test]
fn formerly_hostile_validator_does_not_abstain_for_its_own_signature() {
    let network = TestNetwork::start(&["--validators", "4"]);
    network.end_fault(
        network.start_fault(json!({"type": "hostile", "validators": [0], "behaviors": ["equivocate"]})),
    );
    // Every later certificate has the signature of validator 0.
    network.start_fault(json!({"type": "crash", "validators": [3]}));
    (0..10).for_each(|index| _ = network.submit_bet(&index.to_string()));
    network.end_fault(network.start_fault(json!({"type": "crash", "validators": [0], "disk": "rollback"})));
    assert_eq!(network.submit_bet("last")["first_position"], 10);
}

#[test]
fn status_waits_until_a_healed_validator_has_every_confirmed_record() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let url = format!("{}/v1/status", network.read_descriptor().validators[3].url);
    for record_count in 1..=3 {
        let fault_id = network.start_fault(json!({"type": "partition", "validators": [3]}));
        network.submit_bet(&record_count.to_string());
        network.end_fault(fault_id);
        network.run_successfully(&["status", "--wait", "60s"]);
        assert_eq!(get_json(&url)["record_count"], record_count);
    }
}
