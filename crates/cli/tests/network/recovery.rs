//! Validators that crash, pause, lose their links or lose their disks under load.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use wildgate_control::{DataDir, NodeState, ProcessState};
use wildgate_types::ValidatorIndex;
use wildgate_types::limits::SEGMENT_BLOCK_COUNT;

use crate::harness::{TIMEOUT, TestNetwork, create_http_client, wait_until};
use crate::load::{Load, WRITER_COUNT, check_network, check_receipts, create_records};

/// Seven validators tolerate two faults. Short epochs make the faults span changes of leader.
fn start_network() -> TestNetwork {
    TestNetwork::start_scenario("validators = 7\nepoch_length = 8\ndata_shards = 2")
}

fn get_validator(network: &TestNetwork, index: usize) -> NodeState {
    network.get_state().validators.swap_remove(index)
}

fn get_counter(network: &TestNetwork, index: usize, name: &str) -> u64 {
    get_validator(network, index).report.counters.get(name).copied().unwrap_or(0)
}

fn get_log_path(network: &TestNetwork, index: usize) -> PathBuf {
    network.read_descriptor().validators[index].data_dir.clone().unwrap().join("chain.log")
}

fn edit_file(path: &Path, edit_bytes: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    edit_bytes(&mut bytes);
    fs::write(path, bytes).unwrap();
}

/// The offset of the last frame with `follows_fsync`, in the format of crates/storage/README.md. Damage after it looks torn.
fn find_durable_offset(log: &[u8]) -> usize {
    let (mut offset, mut durable_offset) = (52, 0);
    while let Some(&[1..=u8::MAX, follows_fsync, ref body_size @ ..]) = log.get(offset..offset + 6) {
        if follows_fsync == 1 {
            durable_offset = offset;
        }
        offset += 14 + u32::from_le_bytes(body_size.try_into().unwrap()) as usize;
    }
    durable_offset
}

fn convert_pid(pid: u32) -> Pid {
    Pid::from_raw(pid as i32).unwrap()
}

/// Commits must continue during `fault`, and afterwards every validator must have the whole log.
fn check_fault_under_load(fault: Value) {
    let network = start_network();
    let load = Load::start(&network);
    network.start_fault(fault);
    load.wait_for_progress();
    network.run_successfully(&["heal"]);
    load.wait_for_progress();
    check_network(&network, &load.stop_writers());
}

/// Restarts validator 0 on `disk` after `edit_log`, and shows that it catches up before it answers
/// and then votes again. Returns the network, for its counters.
fn check_restart(disk: &str, edit_log: impl FnOnce(&Path)) -> TestNetwork {
    let network = start_network();
    let load = Load::start(&network);
    // A quorum does not need validator 0, which may lag.
    wait_until("validator 0 has several durable votes", || {
        find_durable_offset(&fs::read(get_log_path(&network, 0)).unwrap()) > 8_000
    });
    network.start_fault(json!({"type": "crash", "validators": [0], "disk": disk}));
    edit_log(&get_log_path(&network, 0));
    load.wait_for_progress();
    // The gateway can learn of a commit before most validators do, so the latest receipts do not count.
    let earlier_receipts = load.get_receipts();
    load.wait_for_progress();
    network.run_successfully(&["heal"]);
    let (client, url) = (create_http_client(), get_validator(&network, 0).url);
    let read_first_record = || client.get(format!("{url}/v1/records?limit=1")).send();
    wait_until("validator 0 answers", || read_first_record().is_ok_and(|response| response.status() == 200));
    check_receipts(&url, &earlier_receipts);

    wait_until("validator 0 may vote", || {
        let report = get_validator(&network, 0).report;
        report.is_ready && report.pending.is_none()
    });
    // Now no quorum forms without its vote.
    network.start_fault(json!({"type": "crash", "validators": [1, 2]}));
    load.wait_for_progress();
    check_network(&network, &load.stop_writers());
    network
}

#[test]
fn commits_continue_when_the_leader_crashes() {
    check_fault_under_load(json!({"type": "crash", "validators": "leader"}));
}

#[test]
fn commits_continue_when_the_leader_pauses() {
    check_fault_under_load(json!({"type": "pause", "validators": "leader"}));
}

#[test]
fn commits_continue_when_the_leader_is_cut_off_one_way() {
    check_fault_under_load(json!({"type": "partition", "validators": "leader", "one_way": true}));
}

#[test]
fn commits_continue_when_a_minority_is_cut_off() {
    check_fault_under_load(json!({"type": "partition", "validators": [2, 5]}));
}

#[test]
fn commits_continue_when_all_links_are_slow() {
    check_fault_under_load(json!({"type": "delay", "validators": "all", "delay": "60ms", "jitter": "40ms"}));
}

#[test]
fn a_torn_log_tail_is_dropped_without_abstention() {
    let network = check_restart("keep", |path| edit_file(path, |log| log.extend_from_within(100..137)));
    assert_eq!(get_counter(&network, 0, "voting_state_losses"), 0);
    assert!(get_counter(&network, 0, "heights_repaired") > 0);
}

#[test]
fn a_corrupt_log_is_detected_and_rebuilt() {
    let corrupt_log = |log: &mut Vec<u8>| {
        let offset = find_durable_offset(log) / 2;
        // Longer than any frame of this load, so that it cannot hit shard data alone.
        log[offset..offset + 1_500].iter_mut().for_each(|byte| *byte ^= 0xff);
    };
    let network = check_restart("keep", |path| edit_file(path, corrupt_log));
    assert!(get_counter(&network, 0, "voting_state_losses") > 0);
}

#[test]
fn a_wiped_validator_catches_up_before_it_answers_or_votes() {
    let network = check_restart("wipe", |_| {});
    assert!(get_counter(&network, 0, "voting_state_losses") > 0);
}

#[test]
fn a_rolled_back_validator_catches_up_before_it_answers_or_votes() {
    let network = check_restart("rollback", |_| {});
    assert!(get_counter(&network, 0, "heights_repaired") > 0);
}

#[test]
fn a_long_chain_is_synced_and_replayed_on_a_thread_of_low_priority() {
    let network = TestNetwork::start_scenario("validators = 4\n[tuning]\nblock_interval = \"2ms\"");
    let load = Load::start(&network);
    while get_validator(&network, 0).report.committed_height.0 < SEGMENT_BLOCK_COUNT + 100 {
        load.wait_for_progress();
    }
    network.start_fault(json!({"type": "crash", "validators": [0], "disk": "wipe"}));
    network.start_fault(json!({"type": "crash", "validators": [1]}));
    // A log may end with any number of zeros, and its size selects the thread.
    edit_file(&get_log_path(&network, 1), |log| log.resize(log.len() + (8 << 20), 0));
    network.run_successfully(&["heal"]);
    load.wait_for_progress();
    check_network(&network, &load.stop_writers());
    assert_eq!(get_counter(&network, 1, "voting_state_losses"), 0);
}

#[test]
fn all_validators_restart_together_while_two_stay_silent() {
    let network = start_network();
    let load = Load::start(&network);
    network.start_fault(json!({"type": "hostile", "validators": [1, 4], "behaviors": ["silent"]}));
    for _ in 0..3 {
        network.start_fault(json!({"type": "crash", "validators": "all", "duration": "300ms"}));
        load.wait_for_progress();
    }
    check_network(&network, &load.stop_writers());
}

#[test]
fn a_bare_quorum_commits_without_the_beacon_and_one_fewer_does_not() {
    let network = start_network();
    let load = Load::start(&network);
    network.start_fault(json!({"type": "beacon_stall", "operators": [0, 1, 2]}));
    network.start_fault(json!({"type": "crash", "validators": [0, 1]}));
    load.wait_for_progress();
    let fault_id = network.start_fault(json!({"type": "crash", "validators": [2]}));
    // Votes that were in flight can still complete a commit, and each writer's next request can be in it.
    let max_receipt_count = load.count_receipts() + 2 * WRITER_COUNT;
    std::thread::sleep(Duration::from_secs(5));
    assert!(load.count_receipts() <= max_receipt_count);
    network.end_fault(fault_id);
    load.wait_for_progress();
    check_network(&network, &load.stop_writers());
}

/// Of all processes of the validator `index`.
fn count_gateway_connections(network: &TestNetwork, index: usize) -> usize {
    let data_dir = DataDir::new(network.get_data_dir()).unwrap();
    let path = data_dir.get_log_path(ValidatorIndex(index as u16).into());
    fs::read_to_string(path).unwrap().matches("producer 0 has connected").count()
}

/// Wipes every validator in turn, so that the earlier records exist only as repaired shards.
/// Returns how many heights they then repaired from a gateway. One that lagged before may have repaired others.
fn wipe_validators_in_turn(network: &TestNetwork, is_gateway_running: bool) -> u64 {
    let wipe_validator = |index| {
        let loss_count = get_counter(network, index, "voting_state_losses");
        let fault_id = network.start_fault(json!({"type": "crash", "validators": [index], "disk": "wipe"}));
        let earlier_count = get_counter(network, index, "heights_repaired_from_gateway");
        let partition_id = network.start_fault(json!({"type": "partition", "validators": [index]}));
        let connection_count = count_gateway_connections(network, index);
        network.end_fault(fault_id);
        // A repair asks only a connected gateway, and a short log is repaired faster than a gateway redials.
        wait_until("the gateway has connected to the wiped validator", || {
            !is_gateway_running || count_gateway_connections(network, index) > connection_count
        });
        network.end_fault(partition_id);
        wait_until("the wiped validator has recovered", || {
            let report = get_validator(network, index).report;
            report.counters.get("voting_state_losses") > Some(&loss_count) && report.pending.is_none()
        });
        get_counter(network, index, "heights_repaired_from_gateway") - earlier_count
    };
    (0..7).map(wipe_validator).sum()
}

#[test]
fn shards_repaired_from_a_gateway_restore_the_log_after_other_disks_are_lost() {
    let network = start_network();
    let load = Load::start(&network);
    assert!(wipe_validators_in_turn(&network, true) > 0);
    let receipts = load.stop_writers();
    network.start_fault(json!({"type": "gateway_crash", "gateways": [0], "disk": "wipe"}));
    check_network(&network, &receipts);
}

#[test]
fn shards_repaired_without_a_gateway_restore_the_log_and_the_rebuilt_gateway_repairs_again() {
    let network = start_network();
    let load = Load::start(&network);
    let receipts = load.stop_writers();
    network.start_fault(json!({"type": "gateway_crash", "gateways": [0], "disk": "wipe"}));
    assert_eq!(wipe_validators_in_turn(&network, false), 0);
    check_network(&network, &receipts);
    // Now every payload of the gateway is one that it has fetched.
    assert!(wipe_validators_in_turn(&network, true) > 0);
}

#[test]
fn the_log_is_readable_with_f_withholders_and_wiped_disks_and_no_gateway_copy() {
    // A certificate has at least 5 honest signers, so 2 data shards leave slack for 3 lost disks.
    let network = TestNetwork::start_scenario("validators = 13\nepoch_length = 8\ndata_shards = 2");
    network
        .start_fault(json!({"type": "hostile", "validators": [0, 1, 2, 3], "behaviors": ["withhold_data"]}));
    let load = Load::start(&network);
    wait_until("a withholder has led", || {
        (0..4).any(|index| get_counter(&network, index, "blocks_proposed") > 2)
    });
    load.wait_for_progress();
    let receipts = load.stop_writers();
    network.start_fault(json!({"type": "crash", "validators": [4, 5, 6], "disk": "wipe"}));
    let fault_id = network.start_fault(json!({"type": "gateway_crash", "gateways": [0], "disk": "wipe"}));
    network.end_fault(fault_id);
    wait_until("the gateway is ready", || network.get_state().gateways[0].report.is_ready);
    check_receipts(&network.read_descriptor().gateway_url, &receipts);
    check_network(&network, &receipts);
}

#[test]
fn killing_every_process_and_deleting_the_gateway_directory_loses_nothing() {
    let network = start_network();
    let load = Load::start(&network);
    let descriptor = network.read_descriptor();
    for pid in descriptor.list_pids() {
        // The nodes also exit by themselves once the supervisor is dead.
        let _ = kill_process(convert_pid(pid), Signal::KILL);
    }
    let receipts = load.abort_writers();
    fs::remove_dir_all(descriptor.gateways[0].data_dir.as_ref().unwrap()).unwrap();
    network.run_successfully(&["up", "--detach"]);
    check_receipts(&network.read_descriptor().gateway_url, &receipts);
    for (key, receipt) in receipts.iter().step_by(5) {
        assert_eq!(network.submit_records(key, create_records(key)), *receipt);
    }
    network.submit_bet("after-restart");
    network.run_successfully(&["audit"]);
}

/// A file size limit makes the log's writes fail as on a full disk.
#[cfg(target_os = "linux")]
#[test]
fn a_full_disk_stops_the_validators_with_the_cause_and_keeps_the_history() {
    use rustix::process::{Resource, Rlimit, prlimit};

    let network = start_network();
    let load = Load::start(&network);
    for index in 0..3 {
        // Inside the next frames, so that the last write is also torn.
        let limit = Some(fs::metadata(get_log_path(&network, index)).unwrap().len() + 2_000);
        let pid = convert_pid(get_validator(&network, index).pid.unwrap());
        prlimit(Some(pid), Resource::Fsize, Rlimit { current: limit, maximum: limit }).unwrap();
        wait_until("the validator stops", || get_validator(&network, index).process == ProcessState::Failed);
        let failure = get_validator(&network, index).failure.unwrap();
        assert!(failure.contains("chain.log") && failure.contains("File too large"), "{failure}");
    }
    check_receipts(&network.read_descriptor().gateway_url, &load.get_receipts());
    network.run_successfully(&["heal"]);
    load.wait_for_progress();
    check_network(&network, &load.stop_writers());
}

/// The `record_count` of the first status that `validator` serves.
fn read_first_record_count(validator: &NodeState) -> u64 {
    let (client, deadline) = (create_http_client(), Instant::now() + TIMEOUT);
    loop {
        let response = client.get(format!("{}/v1/status", validator.url)).send();
        if let Ok(status) = response.and_then(|response| response.error_for_status()?.json::<Value>()) {
            return status["record_count"].as_u64().unwrap();
        }
        assert!(Instant::now() < deadline, "validator {} does not answer", validator.index);
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// Heals `network` while each of `validators` is polled, and expects `record_count` in its first answer.
fn check_first_answers(network: &TestNetwork, validators: &[NodeState], record_count: u64) {
    std::thread::scope(|scope| {
        for validator in validators {
            scope.spawn(move || assert_eq!(read_first_record_count(validator), record_count));
        }
        network.run_successfully(&["heal"]);
    });
}

#[test]
fn no_validator_answers_without_a_confirmed_record_after_a_restart_of_all() {
    let network = TestNetwork::start(&["--validators", "7"]);
    let validators = network.get_state().validators;
    for record_count in 1..=8 {
        network.submit_bet(&record_count.to_string());
        network.start_fault(json!({"type": "crash", "validators": "all"}));
        check_first_answers(&network, &validators, record_count);
    }
}

#[test]
fn a_first_start_in_a_ready_network_catches_up_before_it_answers() {
    let network =
        TestNetwork::start_scenario("validators = 4\nfaults = [{type = 'crash', validators = [0]}]");
    network.submit_bet("first");
    check_first_answers(&network, &[get_validator(&network, 0)], 1);
    assert_eq!(get_counter(&network, 0, "voting_state_losses"), 0);
}

#[test]
fn a_validator_answers_during_a_long_repair_and_is_pending_until_its_end() {
    const BATCH_COUNT: u64 = 24;
    let network = TestNetwork::start_scenario("validators = 4\ndata_shards = 1");
    let crash_id = network.start_fault(json!({"type": "crash", "validators": [0]}));
    // Each batch needs a request of its own, and each request is delayed.
    let create_record = |_| {
        let data: String = (0..2_000).map(|_| format!("{:016x}", rand::random::<u64>())).collect();
        json!({"kind": "result", "data": data})
    };
    for index in 0..BATCH_COUNT {
        network.submit_records(&index.to_string(), (0..10).map(create_record).collect());
    }
    let delay_id = network.start_fault(json!({"type": "delay", "validators": [0], "delay": "1s"}));
    network.end_fault(crash_id);
    wait_until("validator 0 is ready", || get_validator(&network, 0).report.is_ready);
    let validator = get_validator(&network, 0);
    assert_eq!(validator.report.pending.as_deref(), Some("repairing shards"));
    assert_eq!(read_first_record_count(&validator), 10 * BATCH_COUNT);
    network.end_fault(delay_id);
    network.wait_until_settled();
    assert!(get_counter(&network, 0, "heights_repaired") >= BATCH_COUNT);
}
