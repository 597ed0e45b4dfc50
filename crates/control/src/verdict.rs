//! The results that an audit and a run's report share.

use serde::{Deserialize, Serialize};
use wildgate_types::{Position, Round};

/// Ordered by severity: an audit or a run has the highest verdict of its checks.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Verdict {
    Passed,
    #[default]
    Inconclusive,
    Failed,
}

/// A draw whose value may have been public before it was saved. It breaks no promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateDraw {
    pub position: Position,
    pub round: Round,
}
