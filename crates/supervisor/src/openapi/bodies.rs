//! The documented fields of the control API's responses. A response may have further ones.

#![expect(dead_code, reason = "these types are never instantiated; only their derived schemas are used")]

use std::collections::BTreeMap;

use schemars::JsonSchema;
use wildgate_api::activity::SelectedRequest;
use wildgate_scenario::fault::FaultFields;

#[derive(JsonSchema)]
#[schemars(rename = "Problem")]
pub(super) struct ProblemBody {
    title: String,
    status: i32,
    /// Names the field and the value that caused the error.
    detail: String,
}

#[derive(JsonSchema)]
#[schemars(rename = "Empty")]
pub(super) struct EmptyBody {
    /// The hosts that have not confirmed the change, if any.
    unreachable_machines: Option<Vec<String>>,
}

#[derive(JsonSchema)]
#[schemars(rename = "FaultReference")]
pub(super) struct FaultReferenceBody {
    id: i64,
    /// True if a wipe or rollback has crashed its targets, and waits for a machine before it changes their disks.
    is_disk_change_deferred: Option<bool>,
    /// The hosts that have not confirmed the change, if any.
    unreachable_machines: Option<Vec<String>>,
}

#[derive(JsonSchema)]
#[schemars(rename = "FaultList")]
pub(super) struct FaultListBody {
    faults: Vec<FaultRecordBody>,
}

#[derive(JsonSchema)]
#[schemars(rename = "TestReport")]
pub(super) struct TestReportBody {
    /// Each has only the test's requests as its `selected_requests`.
    faults: Vec<FaultRecordBody>,
    /// For a failed test: the seed, its faults and its findings, as text.
    diagnostics: Option<String>,
}

#[derive(JsonSchema)]
#[schemars(rename = "FaultRecord")]
struct FaultRecordBody {
    id: i64,
    fault: FaultFields,
    /// The indexes that the fault's selector chose.
    targets: Vec<i32>,
    start_unix_ms: i64,
    /// Null while the fault is in force.
    end_unix_ms: Option<i64>,
    /// This wipe or rollback has crashed its targets, and has not changed their disks.
    is_disk_change_deferred: bool,
    /// The count of requests that the fault has selected; null for a fault on nodes.
    request_count: Option<i64>,
    /// The first 100 of them.
    selected_requests: Vec<SelectedRequest>,
}

#[derive(JsonSchema)]
#[schemars(rename = "NetworkDescriptor")]
pub(super) struct NetworkDescriptorBody {
    network_id: String,
    /// For the `Wildgate-Instance` header, which makes any other network answer 421.
    instance_id: String,
    gateway_url: String,
    /// The gateways on which a client may retry.
    gateway_urls: Vec<String>,
    /// The bearer token for writes to a gateway; null if they need none.
    write_token: Option<String>,
    dashboard_url: String,
}

#[derive(JsonSchema)]
#[schemars(rename = "NetworkState")]
pub(super) struct NetworkStateBody {
    network_id: String,
    seed: u64,
    /// Whether the network has become ready since launch. Later faults do not reset it.
    is_ready: bool,
    /// The nodes and machines that should be ready and are not, each with its reason.
    pending: Vec<String>,
    committed_height: i64,
    leader: Option<i32>,
    validators: Vec<NodeStateBody>,
    gateways: Vec<NodeStateBody>,
    operators: Vec<NodeStateBody>,
    /// The faults in force.
    faults: Vec<FaultRecordBody>,
    /// The validators that have lost their state and do not vote again yet.
    lost_validators: Vec<i32>,
    disk: Option<wildgate_control::DiskUsage>,
    /// Only with `retain`.
    retention: Option<wildgate_control::retention::RetentionState>,
}

#[derive(JsonSchema)]
#[schemars(rename = "NodeState")]
struct NodeStateBody {
    index: i32,
    url: String,
    /// `starting`, `running`, `paused`, `crashed`, `failed` or `unreachable`.
    process: String,
    /// The cause of the last exit that no fault explains.
    failure: Option<String>,
    /// The hostile behaviors in force.
    behaviors: Vec<String>,
    report: NodeReportBody,
}

#[derive(JsonSchema)]
#[schemars(rename = "NodeReport")]
struct NodeReportBody {
    is_ready: bool,
    /// What the node is waiting for.
    pending: Option<String>,
    committed_height: i64,
    /// Totals across the node's restarts.
    counters: BTreeMap<String, i64>,
}

#[derive(JsonSchema)]
#[schemars(rename = "Timeline")]
pub(super) struct TimelineBody {
    /// One a second, oldest first. Old samples are merged.
    samples: Vec<SampleBody>,
    /// The latest faults, ended or in force, in order of their start.
    faults: Vec<FaultRecordBody>,
    /// The faults of the scenario that have not started once.
    unfired_faults: Vec<UnfiredFaultBody>,
}

/// Times are milliseconds since the network became ready.
#[derive(JsonSchema)]
#[schemars(rename = "Sample")]
struct SampleBody {
    start_ms: i64,
    end_ms: i64,
    record_count: i64,
    height_count: i64,
    /// Null without receipts.
    latency_p50_ms: Option<f64>,
    latency_p99_ms: Option<f64>,
}

#[derive(JsonSchema)]
#[schemars(rename = "UnfiredFault")]
struct UnfiredFaultBody {
    fault: FaultFields,
    reason: String,
}
