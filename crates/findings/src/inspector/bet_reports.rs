//! Keeps the further reports of a bet while one is probed. The bet then ends one deferral, and gives one finding.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use wildgate_types::{Height, Peer, Position};

use crate::inquiry::{DRAW_LIST_CAPACITY, UnseenDraw};
use crate::{BetProbe, Observation, RecentMap};

const MAX_QUEUED_REPORT_COUNT: usize = 1 << 18;

/// The gateway, an `Observation::BetAfterDraw`, and its time.
type BetReport = (Peer, Observation, u64);
/// By `BetProbe::draw_list_hash`.
type DrawLists = RecentMap<u64, Arc<[UnseenDraw]>, { 2 * DRAW_LIST_CAPACITY }>;

#[derive(Default)]
pub(super) struct BetReports {
    /// It has an entry for each bet with a `LateBet`.
    queues: BTreeMap<Position, VecDeque<BetReport>>,
    queued_count: usize,
    probe_count: u64,
    draw_lists: BTreeMap<Peer, DrawLists>,
}

impl BetReports {
    pub fn has_probe(&self, position: Position) -> bool {
        self.queues.contains_key(&position)
    }

    /// Whether the gateway that saved the bet of `probe` has itself found it late for the same draw.
    pub fn has_writer_report(&self, probe: &BetProbe) -> bool {
        self.queues.get(&probe.position).into_iter().flatten().any(|(_, report, _)| {
            matches!(report, Observation::BetAfterDraw { bet, .. }
                if !bet.is_foreign && !bet.is_provisional && bet.draw_position == probe.draw_position)
        })
    }

    /// Returns `probe` with its `report_index`.
    pub fn start_probe(&mut self, probe: BetProbe) -> BetProbe {
        self.queues.entry(probe.position).or_default();
        self.probe_count += 1;
        BetProbe { report_index: self.probe_count, ..probe }
    }

    pub fn add_draw_list(&mut self, gateway: Peer, hash: u64, draws: Vec<UnseenDraw>) {
        self.draw_lists.entry(gateway).or_default().get_or_insert(hash, || draws.into());
    }

    /// Sets the report's `draw_list`, which `draw_lists` may evict before the bet's last probe.
    fn attach_draw_list(&self, (gateway, observation, _): &mut BetReport) {
        if let Observation::BetAfterDraw { bet, draw_list: draw_list @ None, .. } = observation {
            *draw_list =
                bet.draw_list_hash.and_then(|hash| self.draw_lists.get(gateway)?.get_value(&hash).cloned());
        }
    }

    /// Queues a report on the draw that follows the one of `report` in its list. Returns false if that list is lost, or
    /// there is no memory.
    pub fn queue_next_draw(&mut self, mut report: BetReport) -> bool {
        self.attach_draw_list(&mut report);
        let (gateway, Observation::BetAfterDraw { bet, is_overdue, draw_list, .. }, unix_ms) = report else {
            return true;
        };
        let Some(draws) = &draw_list else { return bet.draw_list_hash.is_none() };
        let Some(&next) = draws.iter().find(|draw| draw.saved.position > bet.draw_position) else {
            return true;
        };
        let observation = Observation::BetAfterDraw {
            draw: next.saved,
            bet: bet.replace_draw(&next),
            is_overdue,
            draw_list,
        };
        self.queue_report(bet.position, (gateway, observation, unix_ms))
    }

    /// Returns false if there is no memory for `report`.
    pub fn queue_report(&mut self, position: Position, mut report: BetReport) -> bool {
        self.attach_draw_list(&mut report);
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
