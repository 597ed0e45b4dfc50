//! What a supervisor tells a running node: the addresses of its peers, and the faults in force.
//!
//! The transport and the simulator take these values without a process's runtime.

mod addresses;
mod host_resolver;
mod node_faults;
mod request_fault;
pub mod shared_counters;

pub use addresses::{AddressBook, NodeAddresses};
pub use host_resolver::resolve_host;
pub use node_faults::{
    BeaconEquivocation, BeaconFaults, BeaconStall, ClockDrift, Delay, LinkFaults, NodeFaults,
};
pub use request_fault::{
    APP_COUNTER_PREFIX, BEACON_USE_COUNTER, DrawCommit, ExpiryMode, FaultId, LossMode, MAX_LOOP_DURATION,
    ProvisionalSelection, RECEIPT_TIMEOUT, ROUND_SELECTION_PATH, RequestAction, RequestFault, RequestFilter,
    RequestLimit, RoundSelection, TruncationTarget, format_request_counter,
};
