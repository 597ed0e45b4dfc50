//! The result of an audit.

use std::fmt;

use serde::{Deserialize, Serialize};
pub use wildgate_control::{LateDraw, Verdict};
use wildgate_findings::FindingList;
use wildgate_types::counts::format_count;
use wildgate_types::{Digest, Height};

pub const MAX_LISTED_LATE_DRAW_COUNT: usize = 1_000;

/// The promises that stored data can show to be broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Promise {
    /// Every block has a quorum's certificate, and the last has a commit proof.
    Saved,
    /// Heights and positions have no gaps, and honest validators hold the same blocks.
    Agreement,
    /// Every beacon entry is valid, so each height has one state.
    Beacon,
    /// Every block is from the leader that the schedule names.
    Leaders,
    /// Every saved batch can be restored from the validators' shards.
    Durable,
    /// Every record is from a writer, unaltered and in producer order.
    Integrity,
    /// No producer saved two requests under one idempotency key.
    Idempotency,
    /// Every outcome follows from its record and its round's value.
    Draws,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PromiseResult {
    pub promise: Promise,
    pub verdict: Verdict,
    pub detail: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrawTotals {
    pub count: u64,
    pub pending_count: u64,
    pub late_count: u64,
    /// The draws with `late_unproven`.
    #[serde(default)]
    pub late_unproven_count: u64,
    /// The draws whose outcome a test chose.
    #[serde(default)]
    pub forced_count: u64,
    /// The first `MAX_LISTED_LATE_DRAW_COUNT` late draws.
    pub late: Vec<LateDraw>,
    /// Equal in two audits if they computed the same outcomes at the same positions.
    pub outcomes_hash: Digest,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderTotals {
    pub epoch_count: u64,
    pub rotation_epoch_count: u64,
    /// The views up to each epoch's last committed block, including those that committed nothing.
    pub turn_count: u64,
    /// The turns of validators that were ever hostile; `None` for an export, which does not name them.
    pub hostile_turn_count: Option<u64>,
}

/// After a failure, the totals cover only what was checked before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditReport {
    /// The most severe verdict of `promises`.
    pub verdict: Verdict,
    pub network_id: Digest,
    pub committed_height: Height,
    pub record_count: u64,
    pub batch_count: u64,
    /// Batches whose writer signed shards that do not match the header. They read as placeholders.
    pub undecodable_batch_count: u64,
    pub beacon_round_count: u64,
    /// The heights above 0 whose beacon state is missing.
    pub missing_height_count: u64,
    pub leaders: LeaderTotals,
    pub draws: DrawTotals,
    /// The draws after the `start_height` of `audit_run`, or `None` if the audit ended before the last batch.
    #[serde(skip)]
    pub run_draws: Option<DrawTotals>,
    pub promises: Vec<PromiseResult>,
    /// Observations that break no promise, such as a validator with a damaged log.
    pub notes: Vec<String>,
    /// Defects of the app. They break no promise of the network.
    #[serde(flatten)]
    pub findings: FindingList,
}

/// Why an audit ended early.
#[derive(Debug)]
pub(crate) enum AuditError {
    Violation(Promise, String),
    /// An IO error or the like, which says nothing about the promises.
    Unchecked(anyhow::Error),
}

impl<Error: Into<anyhow::Error>> From<Error> for AuditError {
    fn from(error: Error) -> Self {
        Self::Unchecked(error.into())
    }
}

impl AuditReport {
    pub(crate) fn set_verdict(&mut self, promise: Promise, verdict: Verdict, detail: String) {
        self.promises.retain(|result| result.promise != promise);
        self.promises.push(PromiseResult { promise, verdict, detail });
    }

    /// Runs `audit`, which sets the verdicts of `promises` as it establishes them.
    pub(crate) fn collect_verdicts(
        promises: &[Promise],
        audit: impl FnOnce(&mut Self) -> Result<(), AuditError>,
    ) -> anyhow::Result<Self> {
        let mut report = Self::default();
        for &promise in promises {
            report.set_verdict(promise, Verdict::Inconclusive, "the audit stopped at the failure".to_owned());
        }
        match audit(&mut report) {
            Ok(()) => {}
            Err(AuditError::Violation(promise, detail)) => {
                report.set_verdict(promise, Verdict::Failed, detail)
            }
            Err(AuditError::Unchecked(error)) => return Err(error),
        }
        report.promises.sort_by_key(|result| result.promise);
        report.verdict = report.promises.iter().map(|result| result.verdict).max().unwrap_or_default();
        Ok(report)
    }

    /// 0: valid, 1: a promise is broken, 2: could not check.
    pub fn get_exit_code(&self) -> u8 {
        match self.verdict {
            Verdict::Passed => 0,
            Verdict::Failed => 1,
            Verdict::Inconclusive => 2,
        }
    }

    /// The first result with the report's own verdict, unless the audit passed.
    pub fn find_problem(&self) -> Option<&PromiseResult> {
        self.promises.iter().find(|result| result.verdict == self.verdict && self.verdict != Verdict::Passed)
    }
}

impl fmt::Display for AuditReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for PromiseResult { promise, verdict, detail } in &self.promises {
            writeln!(formatter, "{verdict:<12} {promise:<11} {detail}")?;
        }
        self.notes.iter().try_for_each(|note| writeln!(formatter, "note: {note}"))?;
        write!(formatter, "{}", self.findings)?;
        let Self { verdict, network_id, committed_height, record_count, .. } = self;
        match self.find_problem() {
            Some(PromiseResult { detail, .. }) => write!(formatter, "audit {verdict}: {detail}"),
            None => write!(
                formatter,
                "audit {verdict}: {} in {} of network {network_id}",
                format_count(*record_count, "record"),
                format_count(committed_height.0, "height")
            ),
        }
    }
}
