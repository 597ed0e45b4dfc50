//! States and timelines for the tests of this crate.

use std::ops::Range;

use wildgate_api::activity::SelectedRequest;
use wildgate_control::timeline::Sample;
use wildgate_control::{NetworkState, NodeState, ProcessState, Role, Timeline};
use wildgate_directives::RequestAction;
use wildgate_node::NodeReport;
use wildgate_scenario::{Effect, Fault, FaultRecord, Selector};
use wildgate_types::Tuning;

fn create_nodes(role: Role, count: u16) -> Vec<NodeState> {
    let create_node = |index| NodeState {
        role,
        index,
        url: String::new(),
        pid: Some(1),
        process: ProcessState::Running,
        failure: None,
        behaviors: Vec::new(),
        past_behaviors: Vec::new(),
        report: NodeReport { is_ready: true, ..Default::default() },
    };
    (0..count).map(create_node).collect()
}

/// A healthy network.
pub(crate) fn create_state(validator_count: u16) -> NetworkState {
    NetworkState {
        healed_hostility: Vec::new(),
        lost_validators: Default::default(),
        confirmed_block: None,
        retention: None,
        disk: None,
        network_id: Default::default(),
        seed: 7,
        scenario: Default::default(),
        tuning: Tuning::new(validator_count.into(), 4),
        gateway_url: String::new(),
        is_ready: true,
        pending: Vec::new(),
        committed_height: Default::default(),
        view: Default::default(),
        leader: None,
        validators: create_nodes(Role::Validator, validator_count),
        gateways: create_nodes(Role::Gateway, 1),
        operators: create_nodes(Role::Operator, 3),
        faults: Vec::new(),
    }
}

pub(crate) fn create_fault(effect: Effect, targets: Range<u16>, start_unix_ms: u64) -> FaultRecord {
    FaultRecord {
        id: 1,
        fault: Fault::new(effect, Selector::All),
        targets: targets.collect(),
        scheduled_ms: None,
        start_unix_ms,
        end_unix_ms: None,
        request_count: None,
        selected_requests: Vec::new(),
        is_from_scenario: true,
        is_disk_change_deferred: false,
    }
}

/// In force from the start, with a selected request at each of `times_unix_ms`.
pub(crate) fn create_request_fault(action: RequestAction, times_unix_ms: &[u64]) -> FaultRecord {
    let create_request = |&time_unix_ms| SelectedRequest { time_unix_ms, ..Default::default() };
    FaultRecord {
        request_count: Some(times_unix_ms.len() as u64),
        selected_requests: times_unix_ms.iter().map(create_request).collect(),
        ..create_fault(Effect::Request { action, filter: Default::default(), is_optional: true }, 0..1, 0)
    }
}

/// Empty samples of a network that became ready at Unix time 0.
pub(crate) fn create_timeline(sample_count: u64) -> Timeline {
    let create_sample =
        |index| Sample { start_ms: index * 1000, end_ms: index * 1000 + 1000, ..Default::default() };
    Timeline {
        ready_unix_ms: Some(0),
        samples: (0..sample_count).map(create_sample).collect(),
        ..Default::default()
    }
}
