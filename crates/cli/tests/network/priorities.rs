//! Which validators vote at the launch's priority.

use crate::harness::{TestNetwork, wait_until};

/// A follower votes on a second thread, whose priority is lower.
fn has_follower_thread(pid: u32) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap();
    threads
        .filter_map(|thread| std::fs::read_to_string(thread.ok()?.path().join("comm")).ok())
        .any(|name| name.trim() == "voting")
}

#[test]
fn leader_and_three_successors_keep_the_priority() {
    let network = TestNetwork::start(&["--validators", "16"]);
    network.submit_bet("first");
    wait_until("4 validators that include the leader have no follower thread", || {
        let state = network.get_state();
        let is_promoted: Vec<_> =
            state.validators.iter().map(|node| !has_follower_thread(node.pid.unwrap())).collect();
        is_promoted.iter().filter(|&&is_promoted| is_promoted).count() == 4
            && state.leader.is_some_and(|leader| is_promoted[leader.to_usize()])
    });
}
