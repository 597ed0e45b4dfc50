//! Sealed segments and checkpoints on real processes: resumes, joins, the scrub, and the readers of a directory.

use std::fs;
use std::path::PathBuf;

use serde_json::json;
use wildgate_storage::{LogReader, list_segment_files};
use wildgate_types::Height;

use crate::harness::{TestNetwork, wait_until};
use crate::load::{Load, Receipts, check_network, check_receipts, create_records};

/// A segment has about eight blocks of `Load`.
const SMALL_SEGMENTS: &str = "[tuning]\nsegment_size = \"64KiB\"";
const VALIDATOR_COUNT: usize = 7;

fn get_directory(network: &TestNetwork, node: &str) -> PathBuf {
    network.get_data_dir().join(node)
}

pub fn open_log(network: &TestNetwork, node: &str) -> LogReader {
    LogReader::open(&get_directory(network, node), network.read_descriptor().network_id).unwrap()
}

fn list_nodes() -> impl Iterator<Item = String> {
    (0..VALIDATOR_COUNT).map(|index| format!("validators/{index}")).chain(["gateways/0".to_owned()])
}

/// Returns once every node has sealed several segments with records.
fn start_network() -> (TestNetwork, Load) {
    let network = TestNetwork::start_scenario(&format!(
        "validators = {VALIDATOR_COUNT}\nepoch_length = 8\ndata_shards = 2\nbeacon_period = \"1s\"\n{SMALL_SEGMENTS}"
    ));
    let load = Load::start(&network);
    for node in list_nodes() {
        wait_until("the node has sealed segments", || open_log(&network, &node).list_segments().len() >= 4);
    }
    (network, load)
}

fn has_joined(network: &TestNetwork, log_name: &str) -> bool {
    fs::read_to_string(network.get_data_dir().join("logs").join(log_name))
        .unwrap()
        .contains("joined from a checkpoint")
}

fn has_whole_history(network: &TestNetwork, node: &str, last_height: Height) -> bool {
    let log = open_log(network, node);
    let missing_heights = log.list_missing_heights(Height(1), 1);
    log.has_all_blocks()
        && log.get_committed_height() >= last_height
        && missing_heights.iter().all(|&height| height > last_height)
}

#[track_caller]
fn check_retries(network: &TestNetwork, receipts: &Receipts) {
    for (key, receipt) in receipts.iter().step_by(receipts.len() / 16) {
        assert_eq!(network.submit_records(key, create_records(key)), *receipt);
    }
}

#[test]
fn a_segmented_network_resumes_and_restores_from_a_snapshot_and_from_its_directory() {
    let (network, load) = start_network();
    for _ in 0..3 {
        network.start_fault(json!({"type": "crash", "validators": "all", "duration": "200ms"}));
        load.wait_for_progress();
    }
    let (receipts, directory) = (load.stop_writers(), tempfile::tempdir().unwrap());
    let [snapshot, export] =
        ["snapshot", "export"].map(|name| directory.path().join(name).display().to_string());
    network.run_successfully(&["snapshot", &snapshot]);
    network.run_successfully(&["down"]);
    network.run_successfully(&["export", &export]);
    network.run_successfully(&["audit", &export]);
    for source in [&snapshot, network.get_data_dir().to_str().unwrap()] {
        let restored = TestNetwork::with_permit(None);
        restored.run_successfully(&["up", "--detach", "--from", source]);
        wait_until("the restored log is sealed", || {
            open_log(&restored, "validators/0").list_segments().len() >= 4
        });
        check_network(&restored, &receipts);
    }
    network.run_successfully(&["up", "--detach"]);
    check_retries(&network, &receipts);
    check_network(&network, &receipts);
}

#[test]
fn wiped_nodes_join_despite_forged_checkpoints_and_restore_their_history() {
    let (network, load) = start_network();
    let earlier_receipts = load.get_receipts();
    network.start_fault(json!({"type": "hostile", "validators": [5], "behaviors": ["forge_checkpoints"]}));
    // Afterwards the first records are only in shards that were repaired into restored segments.
    for index in [0, 1, 2, 3, 4, 6] {
        let height = network.get_state().gateways[0].report.committed_height;
        network
            .end_fault(network.start_fault(json!({"type": "crash", "validators": [index], "disk": "wipe"})));
        wait_until("the validator has joined", || has_joined(&network, &format!("validator-{index}.log")));
        network.wait_until_settled();
        assert!(has_whole_history(&network, &format!("validators/{index}"), height));
    }
    network.start_fault(json!({"type": "hostile", "validators": [5, 6], "behaviors": ["forge_checkpoints"]}));
    network.end_fault(network.start_fault(json!({"type": "gateway_crash", "gateways": [0], "disk": "wipe"})));
    load.wait_for_progress();
    assert!(has_joined(&network, "gateway-0.log"));
    wait_until("the behavior has fired", || {
        network.get_state().validators[5].report.counters.contains_key("behavior.forge_checkpoints")
    });
    check_retries(&network, &earlier_receipts);
    check_network(&network, &load.stop_writers());
}

#[test]
fn the_audit_and_a_restore_read_old_blocks_from_any_log_that_has_them() {
    let (network, load) = start_network();
    let receipts = load.stop_writers();
    network.run_successfully(&["down"]);
    // No log is whole, and each segment is in half of them.
    for (index, node) in list_nodes().enumerate() {
        let entries =
            fs::read_dir(get_directory(&network, &node)).unwrap().map(|entry| entry.unwrap().path());
        let mut paths: Vec<_> =
            entries.filter(|path| path.extension().is_some_and(|name| name == "blocks")).collect();
        paths.sort();
        fs::remove_file(&paths[index % 2]).unwrap();
    }
    network.run_successfully(&["audit"]);
    let restored = TestNetwork::with_permit(None);
    restored.run_successfully(&["up", "--detach", "--from", network.get_data_dir().to_str().unwrap()]);
    check_receipts(&restored.read_descriptor().gateway_url, &receipts);
}

#[test]
fn the_scrub_finds_damaged_and_deleted_files_and_the_node_restores_them() {
    let (network, load) = start_network();
    let receipts = load.stop_writers();
    for node in ["validators/0", "gateways/0"] {
        let segments = list_segment_files(&get_directory(&network, node)).unwrap();
        let build_path = |index: usize, extension| {
            let (first, last) = (segments[index].first_height.0, segments[index].last_height.0);
            get_directory(&network, node).join(format!("{first:010}-{last:010}.{extension}"))
        };
        for path in [build_path(0, "blocks"), build_path(1, "data")] {
            let mut bytes = fs::read(&path).unwrap();
            *bytes.last_mut().unwrap() ^= 1;
            fs::write(path, bytes).unwrap();
        }
        [build_path(2, "blocks"), build_path(3, "data")]
            .iter()
            .for_each(|path| fs::remove_file(path).unwrap());
        // This process reads the files, and the node does not.
        wait_until("the node has restored its segments", || {
            let log = open_log(&network, node);
            segments[..4].iter().all(|segment| log.scrub_segment(segment.first_height).is_ok())
                && has_whole_history(&network, node, segments[3].last_height)
        });
    }
    assert!(!network.get_state().validators[0].report.counters.contains_key("voting_state_losses"));
    check_network(&network, &receipts);
}

#[test]
fn a_validator_that_is_rolled_back_after_a_checkpoint_recovers() {
    let (network, load) = start_network();
    network.start_fault(json!({"type": "crash", "validators": [0], "disk": "rollback"}));
    assert!(open_log(&network, "validators/0").list_segments().len() >= 4);
    load.wait_for_progress();
    check_network(&network, &load.stop_writers());
}

#[test]
fn a_backup_that_is_restored_over_later_segments_brings_none_back() {
    let (network, load) = start_network();
    let (receipts, backup) = (load.stop_writers(), tempfile::tempdir().unwrap());
    network.run_successfully(&["down"]);
    let sealed_height = open_log(&network, "gateways/0").get_sealed_height();
    network.run_script(&format!("cp -a . {}", backup.path().display()));
    network.run_successfully(&["up", "--detach"]);
    let mut request_indexes = 0..;
    wait_until("later records are sealed", || {
        network.submit_bet(&request_indexes.next().unwrap().to_string());
        open_log(&network, "gateways/0").get_sealed_height().0 > sealed_height.0 + 100
    });
    network.run_successfully(&["down"]);
    network.run_script(&format!("cp -a {}/. .", backup.path().display()));
    network.run_successfully(&["up", "--detach"]);
    check_network(&network, &receipts);
}

#[test]
fn the_segmented_directory_of_another_validator_is_refused() {
    let (network, load) = start_network();
    load.stop_writers();
    network.run_successfully(&["down"]);
    network.run_script("rm -r validators/0 && cp -a validators/1 validators/0");
    crate::harness::expect_failure(network.run_command(&["up", "--detach"]), "is that of validator 1");
}
