//! Which validators connect to each other, in a network that is too large for a mesh.

use wildgate_control::NetworkState;

use crate::harness::{TestNetwork, wait_until};

const VALIDATOR_COUNT: usize = 201;

/// For each validator that has a descriptor for every peer, whether it has led a view.
fn list_connected_validators(state: &NetworkState) -> Vec<bool> {
    let count_descriptors = |pid| std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count();
    let connected =
        state.validators.iter().filter(|node| count_descriptors(node.pid.unwrap()) > VALIDATOR_COUNT);
    connected.map(|node| node.report.counters["blocks_proposed"] > 0).collect()
}

#[test]
fn only_leaders_and_their_successors_connect_to_all() {
    let network = TestNetwork::start(&["--validators", &VALIDATOR_COUNT.to_string()]);
    network.submit_bet("first");
    wait_until("a leader and a validator that has not led are connected to all", || {
        let connected = list_connected_validators(&network.get_state());
        assert!(connected.len() < VALIDATOR_COUNT / 2, "{} validators are connected to all", connected.len());
        connected.contains(&true) && connected.contains(&false)
    });
}
