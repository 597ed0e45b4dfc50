//! Logs that an operator has removed, exchanged or copied at different moments.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::json;

use crate::harness::{TestNetwork, expect_failure, expect_success, wait_until};

const SCENARIO: &str = "validators = 4\ndata_shards = 2\nepoch_length = 8\n";

fn copy_files(source: &Path, target: &Path) {
    expect_success(Command::new("cp").arg("-RT").args([source, target]).output().unwrap());
}

#[test]
fn a_running_validator_recovers_from_the_removal_of_its_log() {
    let network = TestNetwork::start_scenario(SCENARIO);
    let remove_functions: [fn(&Path) -> std::io::Result<()>; 3] = [
        |directory| fs::remove_file(directory.join("chain.log")),
        |directory| fs::remove_dir_all(directory),
        |directory| fs::rename(directory, directory.with_extension("old")),
    ];
    for (index, remove_log) in remove_functions.into_iter().enumerate() {
        network.submit_bet(&index.to_string());
        let pid = network.get_state().validators[index].pid;
        remove_log(&network.get_data_dir().join(format!("validators/{index}"))).unwrap();
        wait_until("the validator restarts", || {
            ![None, pid].contains(&network.get_state().validators[index].pid)
        });
        network.wait_until_settled();
    }
    network.run_successfully(&["down"]);
    network.run_successfully(&["up", "--detach"]);
    assert_eq!(network.submit_bet("last")["first_position"], 3);
}

#[test]
fn logs_from_different_moments_are_restored_with_every_record_that_they_can_restore() {
    let network = TestNetwork::start_scenario(SCENARIO);
    network.submit_bet("early");
    let cases = [(&["validators/3"][..], 1), (&["validators/2", "validators/3"], 1), (&["gateways/0"], 2)];
    let copies = cases.map(|_| TestNetwork::with_permit(None));
    // Without a quorum the logs do not change.
    let fault_id = network.start_fault(json!({"type": "pause", "validators": "all"}));
    copies.iter().for_each(|copy| copy_files(network.get_data_dir(), copy.get_data_dir()));
    network.end_fault(fault_id);
    network.submit_bet("late");
    network.run_successfully(&["down"]);
    for ((late_directories, min_record_count), copy) in cases.into_iter().zip(copies) {
        for name in late_directories {
            copy_files(&network.get_data_dir().join(name), &copy.get_data_dir().join(name));
        }
        expect_failure(copy.run_command(&["up", "--detach"]), "cannot be proven complete");
        let (source, copy) = (copy, TestNetwork::with_permit(None));
        copy.run_successfully(&["up", "--detach", "--from", source.get_data_dir().to_str().unwrap()]);
        assert_eq!(copy.submit_bet("early")["first_position"], 0);
        assert!(copy.submit_bet("new")["first_position"].as_u64() >= Some(min_record_count));
        copy.wait_until_settled();
        copy.run_successfully(&["audit"]);
    }
}

#[test]
fn exchanged_validator_directories_are_refused_and_resume_once_restored() {
    let network = TestNetwork::start_scenario(SCENARIO);
    (0..20).for_each(|index| _ = network.submit_bet(&index.to_string()));
    network.run_successfully(&["down"]);
    let exchange_directories = || {
        let directory = network.get_data_dir().join("validators");
        for (source, target) in [("0", "old"), ("1", "0"), ("old", "1")] {
            fs::rename(directory.join(source), directory.join(target)).unwrap();
        }
    };
    exchange_directories();
    expect_failure(network.run_command(&["up", "--detach"]), "is that of validator");
    exchange_directories();
    network.run_successfully(&["up", "--detach"]);
    assert_eq!(network.submit_bet("last")["first_position"], 20);
}

#[test]
fn a_gateway_replaces_the_shards_in_a_log_from_a_validator() {
    let network = TestNetwork::start_scenario(SCENARIO);
    let receipts = Vec::from_iter((0..20).map(|index| network.submit_bet(&index.to_string())));
    network.run_successfully(&["down"]);
    let [source, target] =
        ["validators", "gateways"].map(|role| network.get_data_dir().join(role).join("0/chain.log"));
    copy_files(&source, &target);
    network.run_successfully(&["up", "--detach"]);
    assert_eq!(network.submit_bet("0"), receipts[0]);
}
