//! The contract between a supervisor and the processes that it starts.
//!
//! Each role exposes `fn run_<role>(context: NodeContext) -> RoleFuture`, whose future ends only on a fatal error.

pub mod allocator;
mod app_recorder;
pub mod directive_barrier;
pub mod durable_vote;
pub mod heap;
mod housekeeping;
mod http_client;
pub mod node_process;
mod priority;
pub mod process_limits;
pub mod progress;
pub mod timing_log;
pub mod trace_buffer;
pub mod tracer;
mod wall_clock;

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use wildgate_directives::{APP_COUNTER_PREFIX, AddressBook, NodeFaults};
use wildgate_directory::ConfirmedBlock;
use wildgate_directory::confirmation_file::ConfirmationFile;
use wildgate_types::{Committee, Height, NodeKeys, Peer, Rank, Tuning, ValidatorIndex, View};

pub use housekeeping::{HOUSEKEEPING_INTERVAL, wait_for_housekeeping};
pub use http_client::build_http_client;
pub use node_process::{NODE_COMMAND, run_node};
pub use priority::{
    ThreadPriority, lower_thread_priority, run_at_low_priority, run_at_priority, use_idle_time_only,
};
pub use process_limits::{
    BLOCKING_THREAD_KEEP_ALIVE, CLIENT_DESCRIPTOR_COUNT, pin_to_cores, raise_descriptor_limit,
    reserve_descriptor_table, start_blocking_thread,
};

pub use crate::app_recorder::AppRecorder;
pub use crate::wall_clock::{get_confirmed_time_ms, get_unix_time_ms};

/// An `async fn` is compiled in the crate that polls it, which would be the binary's, after all others. A boxed one is
/// compiled in the crate that boxes it, provided that the boxing function is not inlined.
pub type RoleFuture = std::pin::Pin<Box<dyn Future<Output = anyhow::Result<()>> + Send>>;

pub struct NodeContext {
    pub config: NodeConfig,
    pub committee: Arc<Committee>,
    /// The network's data directory, for a gateway. The path follows a rename.
    pub network_dir: Option<wildgate_directory::data_dir::DataDir>,
    /// Bound by the supervisor. Gateways accept no peer connections and ignore theirs.
    pub peer_listener: TcpListener,
    pub http_listener: TcpListener,
    /// The faults in force; the initial value applies from the first message.
    pub faults: watch::Receiver<NodeFaults>,
    /// The node updates this when `is_ready` changes, and within a second of a new height.
    pub report: watch::Sender<NodeReport>,
    pub recorder: AppRecorder,
    pub trace_config: tracer::TraceConfig,
    /// A gateway updates this with each commit that has records.
    pub confirmed: watch::Sender<ConfirmedBlock>,
    /// Only for a gateway.
    pub confirmation_file: Option<ConfirmationFile>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct NodeConfig {
    pub identity: Peer,
    pub keys: NodeKeys,
    /// See `wildgate_types::get_share_index`.
    pub has_duplicate_share: bool,
    pub share_tenure: ShareTenure,
    /// Set in a restored network until it has been ready. See `wildgate_beacon::RoundJump`.
    pub round_jump_seed: Option<u64>,
    pub data_dir: PathBuf,
    pub addresses: AddressBook,
    pub tuning: Tuning,
    /// This node has never run: it creates its initial state.
    pub is_first_start: bool,
    /// A validator has voted at this rank or a later one, so a log without that vote is an older one.
    pub min_vote: Rank,
    /// The network has been ready, so even a first start has confirmed records to catch up on.
    pub was_network_ready: bool,
    /// The network has been ready since its latest launch, so the app may have sent requests before this process started.
    pub is_launch_complete: bool,
    pub http_access: HttpAccess,
    /// Makes a gateway believe this validator without verifying anything.
    pub trusted_validator: Option<ValidatorIndex>,
    pub gateway_count: u16,
}

/// A period in which no other directory signs with an operator's share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareTenure {
    pub id: u64,
    /// The tenure that this one continues, if nothing else can have signed in between.
    pub previous_id: Option<u64>,
    /// No operator has run since all their files were taken from one snapshot, or written by an earlier release.
    pub has_common_origin: bool,
    /// Another directory has run as this machine, so a process of an earlier tenure may have written after that one signed.
    pub has_other_directory: bool,
}

/// Names the instance that a client expects. A server of another instance answers 421. Each response names its own.
pub const INSTANCE_HEADER: &str = "wildgate-instance";

/// Who may use a node's HTTP port.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HttpAccess {
    /// The value that `INSTANCE_HEADER` must have, if a request sends it.
    pub instance_id: String,
    /// Further accepted values. The machines of a restored network keep `instance_id`, so these name the launches that
    /// its log has been through. Responses have the last one.
    pub launch_instance_ids: Vec<String>,
    /// The bearer token that writes require; set when the port is not on loopback, or by the user.
    pub write_token: Option<String>,
    /// The token that a gateway requires for the requests that the control API passes on.
    pub control_token: Option<String>,
    /// Accepted `Host` names, besides `localhost` and IP literals.
    pub allowed_hosts: Vec<String>,
    /// Web origins that may call the node, besides its own.
    pub allowed_origins: Vec<String>,
    /// Further connections are refused, so that the node keeps descriptors for its peers and files.
    pub max_connection_count: usize,
}

impl Default for HttpAccess {
    fn default() -> Self {
        Self {
            instance_id: String::new(),
            launch_instance_ids: Vec::new(),
            write_token: None,
            control_token: None,
            allowed_hosts: Vec::new(),
            allowed_origins: Vec::new(),
            max_connection_count: 25_000,
        }
    }
}

/// A node's truthful account of itself for the supervisor; hostile behaviors do not alter it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    pub is_ready: bool,
    /// What the node is waiting for, such as `syncing` or `recovering voting state`.
    pub pending: Option<String>,
    pub committed_height: Height,
    pub view: View,
    pub leader: Option<ValidatorIndex>,
    /// Totals since the process started, such as `timeout_certificates` or `behavior.censor`.
    pub counters: BTreeMap<String, u64>,
    /// Whether a validator's log has no voting state that it trusts. The supervisor passes it on to nobody.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_voting_state: bool,
}

/// Counts the times that a validator has found its voting state missing or old.
pub const STATE_LOSS_COUNTER: &str = "voting_state_losses";

/// Counts the gateway processes that another one with the same key has superseded.
pub const SUPERSESSION_COUNTER: &str = "supersessions";

impl NodeReport {
    /// For a validator: it has the whole chain and its shards, and votes.
    pub fn is_settled(&self) -> bool {
        self.is_ready && self.pending.is_none()
    }

    pub fn list_app_counters(&self) -> impl Iterator<Item = (&String, &u64)> {
        let counters = self.counters.range(APP_COUNTER_PREFIX.to_owned()..);
        counters.take_while(|(name, _)| name.starts_with(APP_COUNTER_PREFIX))
    }
}
