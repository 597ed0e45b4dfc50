//! One network on several machines, each played by its own loopback address.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU8, Ordering};

use rustix::process::Signal;
use serde_json::json;
use wildgate_control::{NetworkDescriptor, NetworkState, ProcessState};

use crate::harness::*;
use crate::request_faults::{attempt_write, create_bet};

const MACHINE_COUNT: usize = 4;

/// The output of `init`, and each machine's own copy of its directory.
pub struct Cluster {
    hosts: Vec<String>,
    pub machines: Vec<TestNetwork>,
    root: TestNetwork,
}

impl Cluster {
    /// Ports are fixed, so each cluster has addresses that no other test process or test uses.
    pub fn initialize(scenario: &str) -> Self {
        Self::initialize_with_gateway_hosts(scenario, 0)
    }

    /// The gateway hosts follow the `MACHINE_COUNT` others.
    fn initialize_with_gateway_hosts(scenario: &str, gateway_host_count: usize) -> Self {
        static NEXT_ADDRESS: AtomicU8 = AtomicU8::new(1);
        let [_, _, high, low] = std::process::id().to_be_bytes();
        let create_host =
            |_| format!("127.{}.{low}.{}", high.max(1), NEXT_ADDRESS.fetch_add(1, Ordering::Relaxed));
        let hosts: Vec<_> = (0..MACHINE_COUNT + gateway_host_count).map(create_host).collect();
        let (root, file) = (TestNetwork::new(), tempfile::NamedTempFile::new().unwrap());
        std::fs::write(&file, scenario).unwrap();
        root.run_successfully(&[
            "init",
            "--hosts",
            &hosts.join(","),
            "--gateway-hosts",
            &hosts[MACHINE_COUNT..].join(","),
            "--scenario",
            file.path().to_str().unwrap(),
        ]);
        let mut cluster = Self { hosts, machines: Vec::new(), root };
        cluster.machines = (0..cluster.hosts.len()).map(|index| cluster.copy_directory(index)).collect();
        cluster
    }

    fn get_original_dir(&self, index: usize) -> PathBuf {
        self.root.get_data_dir().join(&self.hosts[index])
    }

    fn copy_directory(&self, index: usize) -> TestNetwork {
        let (machine, source) = (TestNetwork::with_permit(None), self.get_original_dir(index).join("."));
        expect_success(
            std::process::Command::new("cp")
                .arg("-a")
                .arg(source)
                .arg(machine.get_data_dir())
                .output()
                .unwrap(),
        );
        machine
    }

    pub fn start_machine(&self, index: usize) {
        self.machines[index].run_successfully(&["up", "--detach", "--host", &self.hosts[index]]);
    }

    pub fn start_all(&self) -> NetworkState {
        (0..self.hosts.len()).rev().for_each(|index| self.start_machine(index));
        serde_json::from_str(&self.root.run_successfully(&["status", "--wait", "60s", "--json"])).unwrap()
    }

    pub fn kill_machine(&self, index: usize) {
        let pids = self.machines[index].read_descriptor().list_pids();
        send_signal(pids[0], Signal::KILL);
        wait_for_exit(&pids);
    }

    fn has_first_start(&self, index: usize) -> bool {
        let log =
            std::fs::read_to_string(self.machines[index].get_data_dir().join("logs/supervisor.log")).unwrap();
        assert!(log.contains("is_first_start="), "{log}");
        log.contains("is_first_start=true")
    }
}

#[test]
fn machines_start_in_any_order_and_are_controlled_from_any_one() {
    let cluster = Cluster::initialize(
        "validators = 4\nfaults = [{type = 'delay', at = '1s', validators = 'leader', delay = '1ms'}]",
    );
    expect_failure(
        cluster.machines[0].run_command(&["up", "--host", &cluster.hosts[1]]),
        "belongs to machine",
    );
    let state = cluster.start_all();
    assert!(state.list_nodes().all(|node| node.pid.is_some()));
    assert!((0..MACHINE_COUNT).all(|index| cluster.has_first_start(index)));
    assert_eq!(cluster.root.submit_bet("first")["first_position"], 0);
    wait_until("the scheduled fault has fired", || cluster.machines[2].get_state().faults.len() == 1);

    cluster.machines[1].run_successfully(&["fault", "crash", "--validators", "3"]);
    assert_eq!(cluster.machines[3].read_descriptor().validators[3].pid, None);
    assert_eq!(cluster.machines[2].get_state().validators[3].process, ProcessState::Crashed);
    cluster.machines[2].run_successfully(&["heal"]);
    assert!(cluster.machines[3].read_descriptor().validators[3].pid.is_some());

    let pids: Vec<_> = cluster
        .machines
        .iter()
        .map(TestNetwork::read_descriptor)
        .flat_map(|descriptor| NetworkDescriptor::list_pids(&descriptor))
        .collect();
    cluster.machines[1].run_successfully(&["down"]);
    wait_for_exit(&pids);
    cluster.start_all();
    assert_eq!(cluster.root.submit_bet("second")["first_position"], 1);
}

#[test]
fn lost_machine_is_replaced_and_its_gateway_moves() {
    let mut cluster = Cluster::initialize("validators = 4\nepoch_length = 8");
    cluster.start_all();
    let receipt = cluster.root.submit_bet("first");
    cluster.kill_machine(0);

    let (survivor, key_path) =
        (&cluster.machines[2], cluster.get_original_dir(0).join("keys/gateway-0.json"));
    survivor.run_successfully(&["adopt-gateway", key_path.to_str().unwrap()]);
    survivor.start_fault(json!({"type": "delay", "validators": "all", "delay": "1ms"}));
    wait_until("the moved gateway is ready", || survivor.get_state().gateways[0].report.is_ready);
    assert!(survivor.read_descriptor().gateway_url.contains(&cluster.hosts[2]));
    assert_eq!(survivor.submit_bet("first"), receipt);

    // Dropping the lost machine's directory would stop the whole network.
    let replacement = cluster.copy_directory(0);
    let _lost_machine = std::mem::replace(&mut cluster.machines[0], replacement);
    cluster.start_machine(0);
    assert!(!cluster.has_first_start(0));
    let replacement = &cluster.machines[0];
    wait_until("the replacement has the plan", || replacement.get_state().faults.len() == 1);
    wait_until("the old gateway is stopped", || replacement.read_descriptor().gateways[0].pid.is_none());
    replacement.wait_until_settled();
    assert_eq!(replacement.submit_bet("second")["first_position"], 1);
}

#[test]
fn bench_audit_and_export_work_from_the_init_directory() {
    let cluster = Cluster::initialize("validators = 4");
    cluster.start_all();
    let summary = cluster.root.run_successfully(&["bench", "--rate", "200", "--duration", "1s"]);
    assert!(summary.contains("result=pass"), "{summary}");
    cluster.machines[1].run_successfully(&["audit"]);
    let export_path = cluster.root.get_data_dir().join("log.jsonl");
    cluster.root.run_successfully(&["export", export_path.to_str().unwrap()]);
    cluster.root.run_successfully(&["audit", export_path.to_str().unwrap()]);
}

#[test]
fn control_api_and_bench_work_when_writes_need_a_token() {
    // The resolver maps this short form to 127.0.0.1, but placement takes it for a remote host's name.
    const HOST: &str = "127.1";
    let base_port = (10_000 + std::process::id() % 200 * 100).to_string();
    let (root, machine) = (TestNetwork::new(), TestNetwork::with_permit(None));
    root.run_successfully(&["init", "--hosts", HOST, "--validators", "4", "--base-port", &base_port]);
    std::fs::rename(root.get_data_dir().join(HOST), machine.get_data_dir()).unwrap();
    machine.run_successfully(&["up", "--detach", "--host", HOST]);
    root.run_successfully(&["status", "--wait", "60s"]);
    assert!(root.read_descriptor().write_token.is_some());
    root.run_successfully(&["heal"]);
    root.run_successfully(&["bench", "--rate", "100", "--duration", "1s"]);
}

#[test]
fn machines_that_never_meet_cannot_exceed_the_hostile_limit_together() {
    let cluster = Cluster::initialize("validators = 4");
    cluster.start_all();
    let make_hostile = |machine: usize, index: &str| {
        cluster.machines[machine].run_command(&[
            "fault",
            "hostile",
            "--validators",
            index,
            "--behaviors",
            "censor",
        ])
    };
    cluster.kill_machine(3);
    cluster.kill_machine(2);
    expect_failure(make_hostile(0, "1"), "at most half of the validators");
    let wipe = ["fault", "crash", "--validators", "1", "--disk", "wipe"];
    expect_failure(cluster.machines[0].run_command(&wipe), "at most half of the validators");
    cluster.start_machine(2);
    expect_success(make_hostile(0, "0"));

    // Machine 3 has not heard of that fault.
    (0..3).for_each(|index| cluster.kill_machine(index));
    cluster.start_machine(3);
    expect_failure(make_hostile(3, "3"), "at most half of the validators");
    cluster.start_machine(2);
    expect_failure(make_hostile(3, "3"), "at most half of the validators");
    cluster.start_machine(1);
    expect_failure(make_hostile(3, "3"), "2 distinct validators hostile");
}

#[test]
fn gateway_has_a_machine_of_its_own_and_the_least_busy_machine_coordinates() {
    let cluster = Cluster::initialize_with_gateway_hosts("validators = 7", 1);
    cluster.start_all();
    let descriptor = cluster.machines[MACHINE_COUNT].read_descriptor();
    assert_eq!(
        descriptor.list_pids(),
        [descriptor.supervisor_pid.unwrap(), descriptor.gateways[0].pid.unwrap()]
    );
    assert_eq!(cluster.root.submit_bet("first")["first_position"], 0);

    // Machine 3 has one validator, and the others two. Without it, the next in rank takes over.
    let log_path = cluster.machines[3].get_data_dir().join("logs/supervisor.log");
    wait_until("machine 3 coordinates", || {
        std::fs::read_to_string(&log_path).unwrap().contains("coordinating")
    });
    cluster.kill_machine(3);
    cluster.root.start_fault(json!({"type": "hostile", "validators": [0], "behaviors": ["silent"]}));
    assert_eq!(cluster.root.get_state().validators[3].process, ProcessState::Unreachable);
    assert_eq!(cluster.root.submit_bet("second")["first_position"], 1);
}

#[test]
fn former_coordinator_takes_no_observations_from_the_present_one() {
    const WRITE_COUNT: u64 = 12;
    let cluster = Cluster::initialize_with_gateway_hosts("validators = 7", 1);
    cluster.start_all();
    let has_coordinated = |index: usize| {
        let log = std::fs::read_to_string(cluster.machines[index].get_data_dir().join("logs/supervisor.log"));
        log.unwrap().contains("coordinating")
    };
    wait_until("machine 3 coordinates", || has_coordinated(3));
    let pid = cluster.machines[3].read_descriptor().supervisor_pid.unwrap();
    send_signal(pid, Signal::STOP);
    wait_until("another machine takes over", || (0..3).any(has_coordinated));
    send_signal(pid, Signal::CONT);

    let coordinator = &cluster.machines[3];
    coordinator.start_fault(json!({"type": "lose_response"}));
    for index in 0..WRITE_COUNT {
        assert_eq!(attempt_write(coordinator, &format!("key {index}"), &create_bet("table", index)), 0);
        // The writes span more than one period of the inspections.
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    let output = coordinator.run_command(&["findings", "--json"]);
    let list: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(list["finding_counts"], json!({"abandoned_write": WRITE_COUNT}));
    assert_eq!(list["unchecked_request_count"], 0);
}

#[test]
fn gateway_restarts_only_with_a_majority() {
    let cluster = Cluster::initialize("validators = 4");
    cluster.start_all();
    let machine = &cluster.machines[0];
    machine.start_fault(json!({"type": "gateway_crash"}));
    cluster.kill_machine(2);
    cluster.kill_machine(3);
    // The machines that do not answer may have adopted the gateway.
    expect_failure(machine.run_command(&["heal"]), "at most half of the validators");
    assert_eq!(machine.read_descriptor().gateways[0].pid, None);
    let key_path = cluster.get_original_dir(0).join("keys/gateway-0.json");
    let adoption = cluster.machines[1].run_command(&["adopt-gateway", key_path.to_str().unwrap()]);
    expect_failure(adoption, "at most half of the validators");
    cluster.start_machine(2);
    machine.run_successfully(&["heal"]);
    wait_until("the gateway is ready", || machine.get_state().gateways[0].report.is_ready);
    assert_eq!(machine.submit_bet("first")["first_position"], 0);
}

#[test]
fn adopted_gateway_takes_its_writes_back_from_a_machine_that_was_paused_during_its_fence() {
    let cluster = Cluster::initialize_with_gateway_hosts("validators = 4", 1);
    cluster.start_all();
    let (adopter, old_machine) = (&cluster.machines[0], &cluster.machines[MACHINE_COUNT]);
    adopter.start_fault(json!({"type": "crash", "validators": "all"}));
    adopter.end_fault(adopter.start_fault(json!({"type": "gateway_crash"})));
    wait_until("the old gateway is fencing", || old_machine.read_descriptor().gateways[0].pid.is_some());
    let [supervisor_pid, gateway_pid] = old_machine.read_descriptor().list_pids().try_into().unwrap();
    send_signal(supervisor_pid, Signal::STOP);
    send_signal(gateway_pid, Signal::STOP);

    let key_path = cluster.get_original_dir(MACHINE_COUNT).join("keys/gateway-0.json");
    adopter.run_successfully(&["adopt-gateway", key_path.to_str().unwrap()]);
    adopter.run_successfully(&["heal"]);
    let get_report = || adopter.get_state().gateways.swap_remove(0).report;
    wait_until("the adopted gateway is ready", || get_report().is_ready);
    send_signal(gateway_pid, Signal::CONT);
    wait_until("the adopted gateway is superseded", || get_report().counters.contains_key("supersessions"));
    send_signal(supervisor_pid, Signal::CONT);
    wait_for_exit(&[gateway_pid]);
    wait_until("the adopted gateway is ready again", || get_report().is_ready);
    assert_eq!(adopter.submit_bet("first")["first_position"], 0);
}

#[test]
fn status_has_no_process_from_before_the_restart_of_a_machine() {
    let cluster = Cluster::initialize("validators = 4");
    cluster.start_all();
    for _ in 0..3 {
        cluster.machines[0].wait_until_settled();
        let ended_pid = cluster.machines[0].read_descriptor().validators[0].pid;
        cluster.kill_machine(0);
        cluster.start_machine(0);
        assert_ne!(cluster.machines[0].get_state().validators[0].pid, ended_pid);
    }
}

#[test]
fn wipe_beside_a_missing_machine_runs_only_if_that_returns_with_its_disk() {
    let mut cluster = Cluster::initialize("validators = 4\nepoch_length = 8");
    cluster.start_all();
    let receipt = cluster.root.submit_bet("first");
    let log_path = cluster.machines[1].get_data_dir().join("validators/1/chain.log");
    let start_wipe = |cluster: &Cluster| {
        cluster.kill_machine(3);
        cluster.root.start_fault(json!({"type": "crash", "validators": [1], "disk": "wipe"}));
        assert!(log_path.exists());
    };
    start_wipe(&cluster);
    cluster.start_machine(3);
    wait_until("validator 1 is wiped", || !log_path.exists());
    cluster.root.run_successfully(&["heal"]);
    wait_until("validator 1 has recovered", || cluster.root.get_state().lost_validators.is_empty());

    start_wipe(&cluster);
    let replacement = cluster.copy_directory(3);
    let _lost_machine = std::mem::replace(&mut cluster.machines[3], replacement);
    cluster.start_machine(3);
    wait_until("the wipe has ended", || cluster.root.get_state().faults.is_empty());
    cluster.root.wait_until_settled();
    assert_eq!(cluster.root.submit_bet("first"), receipt);
    assert_eq!(cluster.root.submit_bet("second")["first_position"], 1);
}

#[tokio::test]
async fn the_rust_sdk_changes_faults_only_with_a_majority() {
    let cluster = Cluster::initialize("validators = 4");
    cluster.start_all();
    let fault = serde_json::from_value(json!({"type": "refuse_write"})).unwrap();
    cluster.kill_machine(0);
    let network = wildgate_sdk::Network::attach(cluster.root.get_data_dir()).unwrap();
    network.inject_fault(&fault).await.err().expect("machine 0 has not confirmed the fault");
    let Err(wildgate_sdk::Error::UnconfirmedFault { fault_id: Some(fault_id), unreachable_machines }) =
        network.start_fault(&fault).await
    else {
        panic!("machine 0 has not confirmed the fault")
    };
    assert_eq!(unreachable_machines, cluster.hosts[..1]);

    cluster.kill_machine(1);
    let start_error = network.start_fault(&fault).await.unwrap_err();
    for error in [start_error, network.end_fault(fault_id).await.unwrap_err()] {
        let message = format!("{:#}", anyhow::Error::from(error));
        assert!(message.contains("at most half of the validators"), "{message}");
    }

    (0..2).for_each(|index| cluster.start_machine(index));
    let ids = Vec::from_iter(cluster.root.get_state().faults.iter().map(|record| record.id));
    assert_eq!(ids, [fault_id]);
    wait_until("every machine answers", || cluster.root.get_state().pending.is_empty());
    network.end_fault(fault_id).await.unwrap();
    assert!(cluster.machines.iter().all(|machine| machine.get_state().faults.is_empty()));
}
