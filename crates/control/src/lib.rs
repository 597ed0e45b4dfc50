//! Launches and controls a Wildgate network: its settings, its descriptor and lock, and the control API's client and types.
//!
//! [`LaunchedNetwork::start`] spawns a supervisor, which binds every port, spawns one process per node and
//! serves the control API. [`ControlClient`] calls that API.
//!
#![doc = include_str!("../README.md")]

pub mod access;
pub mod addresses;
pub mod attribution;
pub mod audit_lease;
pub mod control_client;
pub mod descriptor;
pub mod directory_marker;
pub mod disk_usage;
pub mod hard_links;
pub mod history;
mod init;
pub mod key_repair;
pub mod launcher;
pub mod launcher_pipe;
mod lease;
mod legacy_liveness;
pub mod lock;
mod machine_dir;
mod network_options;
pub mod open_file;
pub mod placement;
pub mod rendezvous;
pub mod retention;
pub mod settings;
pub mod signals;
pub mod snapshot;
pub mod spread_network;
pub mod state;
pub mod supervisor_process;
pub mod temporary_dir;
pub mod timeline;
mod verdict;

use wildgate_directory::role;

pub use access::AccessOptions;
pub use control_client::ControlClient;
pub use descriptor::{MachineDescriptor, NetworkDescriptor, NodeDescriptor};
pub use disk_usage::DiskUsage;
pub use init::{InitOptions, InitSummary, init_network, init_restored_network};
pub use launcher::{LaunchOptions, LaunchedNetwork, NetworkSnapshot, SUPERVISOR_COMMAND};
pub use lock::{StopScope, stop_network};
pub use machine_dir::find_local_machine;
pub use network_options::{NetworkOptions, format_preset};
pub use signals::{StopSignal, StopSignals, signal_process_and_group};
pub use state::{NetworkState, NodeState, ProcessState};
pub use timeline::{Sample, Timeline};
pub use verdict::{LateDraw, Verdict};
pub use wildgate_directory::ConfirmedBlock;
pub use wildgate_directory::data_dir::{DataDir, KeyFile};
pub use wildgate_directory::role::Role;
pub use wildgate_scenario::{Fault, FaultId, FaultRecord, Scenario};
