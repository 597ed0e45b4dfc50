//! The body of a gateway's `GET /activity`, from which the supervisor builds its timeline.
//!
//! It is internal to one release. Times are in milliseconds since the gateway process started.

use std::collections::{BTreeMap, BTreeSet};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use wildgate_types::{ValidatorIndex, View};

pub const ACTIVITY_PATH: &str = "/activity";
/// The length of a fault's `selected_requests`.
pub const MAX_SELECTED_REQUEST_COUNT: usize = 100;
/// Of the keys in a [`SelectionEvent`], with the size of their `String`.
pub const MAX_OTHER_KEY_BYTES: usize = 1_024;

/// An index into the events of one gateway process. Another process answers from its first event.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ActivityCursor {
    pub process_id: u64,
    pub event_index: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ActivityPage {
    pub next: ActivityCursor,
    pub now_ms: u64,
    /// The gateway's wall clock, on which the times of the selected requests are.
    pub unix_ms: u64,
    pub events: Vec<ActivityEvent>,
    /// The count of writes that have no answer yet, by send time.
    pub pending_counts: BTreeMap<u64, u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ActivityEvent {
    WritesEnded(WriteGroup),
    ViewEntered {
        time_ms: u64,
        view: View,
        leader: ValidatorIndex,
    },
    /// A request that is saved later has a second event, with its position.
    RequestSelected(Box<SelectionEvent>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SelectionEvent {
    /// Unique among the selections of all gateway processes.
    pub id: u64,
    pub fault_id: u64,
    pub request: SelectedRequest,
    /// The distinct keys of the write's other records, within [`MAX_OTHER_KEY_BYTES`].
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub other_keys: BTreeSet<String>,
}

/// A request that a fault has selected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SelectedRequest {
    pub time_unix_ms: u64,
    /// The key of the write's first selected record, or of the read's filter.
    pub key: Option<String>,
    pub kind: Option<String>,
    pub idempotency_key: Option<String>,
    /// The position of that record, if this attempt saved it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<u64>,
    /// The name of the test that sent the request, if only one can have.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub test: Option<String>,
}

/// The outcomes of write requests that were sent at nearly the same time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteGroup {
    /// The send time of the write that waited longest.
    pub send_ms: u64,
    /// The longest wait, whatever its outcome.
    pub max_latency_ms: u64,
    /// The count of receipts by latency in milliseconds, which is rounded down by at most 3%.
    pub latency_counts: BTreeMap<u64, u64>,
    /// The count of the other outcomes, by HTTP status code or `disconnected`.
    pub failure_counts: BTreeMap<String, u64>,
}
