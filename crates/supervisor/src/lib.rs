//! The supervisor process: it starts, faults and stops the nodes of one machine.
//!
//! `launch` builds the `Supervisor` and ends it, `reconcile` applies the fault plan to the local `node`
//! tasks, `controller` changes the plan and replicates it on other machines, and `control`
//! serves the API. Everything runs on the main thread.
//!
#![doc = include_str!("../README.md")]

mod app_activity;
mod attribution;
mod audit_lease;
mod common_history;
mod control;
mod controller;
mod dashboard;
mod disk_monitor;
mod failure_logs;
mod fault_commands;
mod findings;
mod gateway_files;
mod gateway_ownership;
mod launch;
mod launch_progress;
mod legacy_leaks;
mod limits;
mod log_watch;
mod metrics;
mod modification_times;
mod node;
mod openapi;
mod pair_keys;
mod recent_votes;
mod reconcile;
mod replication;
mod restored_machine;
mod resume;
mod retention;
mod sockets;
mod status;
mod test_controls;
mod trace;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use self::controller::{MachineLinks, Replica};
pub use self::launch::run_supervisor;
use self::node::{NodeEnvironment, NodeHandle};

use wildgate_control::addresses::NetworkAddresses;
use wildgate_control::descriptor::NetworkDescriptor;
use wildgate_control::history::MachineHistory;
use wildgate_control::settings::Settings;
use wildgate_directory::data_dir::DataDir;
use wildgate_plan::{FaultPlan, PersistentFaultState};
use wildgate_scenario::fault::{FaultId, FaultRecord};
use wildgate_types::{Peer, Tuning};

struct Supervisor {
    addresses: NetworkAddresses,
    tuning: Tuning,
    environment: Arc<NodeEnvironment>,
    /// The path that the user gave, for `network.json` only. It may name another directory by now.
    launch_dir: DataDir,
    instance_id: String,
    http: reqwest::Client,
    state: Mutex<State>,
    /// Notified when an election or a proposal may have advanced.
    protocol_advanced: Notify,
    /// Starts when this machine is first the controller of a ready network.
    sampler: OnceLock<wildgate_report::Sampler>,
    trace: trace::TraceCollector,
    disk_usage: Mutex<Option<wildgate_control::DiskUsage>>,
    stop_requested: Notify,
    phase: watch::Sender<LifecyclePhase>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum LifecyclePhase {
    Launching,
    /// `network.json` is kept current from here on.
    Running,
    Stopping,
    Stopped,
}

struct State {
    /// The last committed plan that this machine has, without the faults that have expired since.
    plan: FaultPlan,
    clock: NetworkClock,
    history: MachineHistory,
    nodes: BTreeMap<Peer, LocalNode>,
    replica: Replica,
    comparison: restored_machine::LogComparison,
    retention: retention::RetentionFloors,
    links: MachineLinks,
    /// The latest faults, with this machine's wall-clock times.
    fault_log: VecDeque<FaultRecord>,
    /// Whether this process has had a plan before the network became ready. Otherwise `fault_log` may lack faults.
    has_observed_launch: bool,
    /// `MachineHistory::lacks_clean_stop` before this launch.
    found_unclean_stop: bool,
    is_history_stored: bool,
    /// The contents of `network.json`, to skip writes that change nothing.
    stored_descriptor: Option<NetworkDescriptor>,
    /// The state from which `stored_descriptor` was last derived.
    described_state: PersistentFaultState,
}

struct LocalNode {
    handle: NodeHandle,
    /// The crash faults that the directive accounts for.
    crash_ids: Vec<FaultId>,
    /// The number of the last wipe or rollback that the directive accounts for.
    loss_number: u64,
    /// `NodeEffects::can_lag` of the directive.
    can_lag: bool,
    /// Only for a gateway on one of several machines.
    ownership: Option<gateway_ownership::GatewayOwnership>,
}

/// Milliseconds since launch. Machines copy it from the controller, so their wall clocks may differ.
struct NetworkClock {
    reference_ms: u64,
    reference_time: Instant,
}

impl NetworkClock {
    fn new(reference_ms: u64) -> Self {
        Self { reference_ms, reference_time: Instant::now() }
    }

    fn get_time_ms(&self) -> u64 {
        self.reference_ms + self.reference_time.elapsed().as_millis() as u64
    }
}

impl Supervisor {
    fn get_settings(&self) -> &Settings {
        &self.addresses.settings
    }

    fn is_controller(&self) -> bool {
        self.state.lock().is_controller()
    }
}
