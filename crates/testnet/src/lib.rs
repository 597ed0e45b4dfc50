//! Starts, faults and stops the processes of a Wildgate network. It takes no part in ordering.
//!
//! [`Network::start`] spawns a supervisor, which binds every port, spawns one process per node and
//! serves the control API. [`ControlClient`] calls that API.

mod addresses;
mod calibration;
mod control_client;
mod data_dir;
mod descriptor;
mod fault;
mod heap;
mod history;
mod init;
mod input;
mod launcher;
mod lock;
mod network_options;
mod node_process;
mod placement;
mod plan;
mod process_limits;
mod report_state;
mod role;
mod scenario;
mod seeded;
mod settings;
mod signals;
mod state;
mod supervisor;

pub use control_client::ControlClient;
pub use data_dir::{DataDir, KeyFile};
pub use descriptor::{MachineDescriptor, NetworkDescriptor, NodeDescriptor};
pub use fault::{Disk, Fault, FaultId, FaultRecord, FaultType, Selector, UnfiredFault};
pub use init::{InitOptions, InitSummary, init_network};
pub use input::{FieldError, TimeSpan, parse_duration};
pub use launcher::{LaunchOptions, Network, SUPERVISOR_COMMAND};
pub use lock::{StopScope, stop_network};
pub use network_options::NetworkOptions;
pub use node_process::{NODE_COMMAND, run_node};
pub use process_limits::{pin_to_cores, raise_descriptor_limit, reserve_descriptor_table};
pub use report_state::create_report_state;
pub use role::Role;
pub use scenario::{Scenario, TuningOverrides, generate_scenario_schema};
pub use signals::{StopSignals, signal_process_and_group};
pub use state::{NetworkState, NodeState, ProcessState, Timeline};
pub use supervisor::run_supervisor;
