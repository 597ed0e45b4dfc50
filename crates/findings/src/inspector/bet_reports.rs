//! Keeps the further reports of a bet while one is probed. The bet then ends one deferral, and gives one finding.

use std::collections::{BTreeMap, VecDeque};

use wildgate_types::{Height, Peer, Position};

use crate::{BetProbe, Observation};

const MAX_QUEUED_REPORT_COUNT: usize = 1 << 18;

/// The gateway, an `Observation::BetAfterDraw`, and its time.
type BetReport = (Peer, Observation, u64);

#[derive(Default)]
pub(super) struct BetReports {
    /// It has an entry for each bet with a `LateBet`.
    queues: BTreeMap<Position, VecDeque<BetReport>>,
    queued_count: usize,
    probe_count: u64,
}

impl BetReports {
    pub fn has_probe(&self, position: Position) -> bool {
        self.queues.contains_key(&position)
    }

    /// Returns `probe` with its `report_index`.
    pub fn start_probe(&mut self, probe: BetProbe) -> BetProbe {
        self.queues.entry(probe.position).or_default();
        self.probe_count += 1;
        BetProbe { report_index: self.probe_count, ..probe }
    }

    /// Returns false if there is no memory for `report`.
    pub fn queue_report(&mut self, position: Position, report: BetReport) -> bool {
        let has_space = self.queued_count < MAX_QUEUED_REPORT_COUNT;
        self.queues.entry(position).or_default().extend(has_space.then_some(report));
        self.queued_count += usize::from(has_space);
        has_space
    }

    /// Removes the bet's queue, and returns its reports on draws below `end_height`.
    pub fn end_probe(&mut self, position: Position, end_height: Height) -> VecDeque<BetReport> {
        let mut reports = self.queues.remove(&position).unwrap_or_default();
        self.queued_count -= reports.len();
        reports.retain(|(_, report, _)| matches!(report, Observation::BetAfterDraw { draw, .. } if draw.height < end_height));
        reports
    }
}
