//! Converts the control API's responses into the input of the dashboard and the run report.

use wildgate_control::fault::UnfiredFault;
use wildgate_control::state::{NetworkState, NodeState, Timeline};

pub fn create_report_state(state: &NetworkState, timeline: &Timeline) -> wildgate_report::NetworkState {
    let convert_node = |node: &NodeState| {
        let faults = state.faults.iter().filter(|record| record.has_target(node.role, node.index));
        wildgate_report::NodeState {
            index: node.index.into(),
            pid: node.pid,
            behaviors: node.past_behaviors.clone(),
            active_faults: faults.map(|record| record.fault.get_type().to_string()).collect(),
            report: node.report.clone(),
        }
    };
    let to_elapsed_ms = |unix_ms: u64| unix_ms.saturating_sub(timeline.ready_unix_ms.unwrap_or(u64::MAX));
    let fired = timeline.faults.iter().map(|record| wildgate_report::FaultRecord {
        id: record.id,
        fault_type: record.fault.get_type().to_string(),
        description: record.to_string(),
        scheduled_ms: record.scheduled_ms,
        start_ms: Some(to_elapsed_ms(record.start_unix_ms)),
        end_ms: record.end_unix_ms.map(to_elapsed_ms),
        unfired_reason: None,
        is_cancelled: false,
    });
    let unfired = timeline.unfired_faults.iter().map(|UnfiredFault { fault, reason, is_cancelled }| {
        wildgate_report::FaultRecord {
            fault_type: fault.get_type().to_string(),
            description: fault.describe_on(&fault.selector),
            scheduled_ms: Some(fault.at.unwrap_or_default().to_duration().as_millis() as u64),
            unfired_reason: Some(reason.clone()),
            is_cancelled: *is_cancelled,
            ..Default::default()
        }
    });
    wildgate_report::NetworkState {
        network_id: state.network_id.to_string(),
        seed: state.seed,
        validators: state.validators.iter().map(convert_node).collect(),
        operators: state.operators.iter().map(convert_node).collect(),
        gateways: state.gateways.iter().map(convert_node).collect(),
        faults: fired.chain(unfired).collect(),
    }
}
