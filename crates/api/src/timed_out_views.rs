//! The body of `GET /timed-out-views`, from which `wildgate bench` attributes timeout certificates to leaders.
//!
//! It is internal to one release.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use wildgate_types::Epoch;

pub const TIMED_OUT_VIEWS_PATH: &str = "/timed-out-views";

/// Consecutive views whose timeout certificates a node learned of at the same time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimedOutViews {
    pub epoch: Epoch,
    pub attempts: Range<u32>,
    /// From the node's previous view change to the one that ended these views.
    pub span_unix_ms: Range<u64>,
}
