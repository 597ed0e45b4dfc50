//! What a machine and the rendezvous send each other, in the order of the types' declarations.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::share::Share;

/// How long the first controller of a new network waits for the other machines to start.
pub(crate) const CONTROLLER_START_TIMEOUT: Duration = Duration::from_secs(15);

/// Machines must have the same release as their rendezvous.
pub(crate) fn format_version() -> String {
    format!("{} (wire version {})", env!("CARGO_PKG_VERSION"), wildgate_transport::WIRE_VERSION)
}

/// A machine's first message. Its encoding must stay the same in all releases.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Hello {
    pub version: String,
    pub host: String,
}

/// A machine's part in a network that exists already.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Assignment {
    pub instance_id: String,
    pub base_port: u16,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum RendezvousMessage {
    /// The machine may not join, for this reason. Its encoding must stay the same in all releases.
    Refusal(String),
    /// Answers `Hello`. The machine reserves `port_count` ports. `launch_id` is random for each rendezvous process.
    Offer { port_count: u16, launch_id: u64, assignment: Option<Assignment> },
    /// Only for a machine that `needs_share`, and once all have joined.
    Share(Share),
    /// Follows `Share` in a network from `--from`. `path` is relative to the data directory, and `bytes` are appended.
    FileChunk { path: String, bytes: Vec<u8> },
    /// With `awaits_controller`, the machine that becomes the controller starts within `CONTROLLER_START_TIMEOUT`.
    /// With `is_replacement`, the share takes the place of a directory that may have run.
    /// With `outlives_rendezvous`, the machine has no default for `--orphan-timeout`.
    Start { awaits_controller: bool, is_replacement: bool, outlives_rendezvous: bool },
    /// Possible at any time. The machine closes the connection once its processes have exited.
    Stop { failure: Option<String> },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum MachineMessage {
    /// Answers `Offer`.
    Join {
        base_port: u16,
        core_count: u16,
        needs_share: bool,
    },
    Started,
    /// `wildgate down` has stopped the machine's supervisor. Without `--local`, it was for the whole network.
    Stopped {
        is_whole_network: bool,
    },
    /// Possible at any time. The machine then exits.
    Failed(String),
}
