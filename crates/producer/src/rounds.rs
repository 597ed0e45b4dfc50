//! Finds the beacon rounds that leaders have left out, and builds their entries.
//!
//! The producer submits such an entry in a batch header, which the work deadline then protects. While
//! leaders are honest, every round is committed before it is overdue and nothing is requested.
//! On demand, it also holds the proof on which the operators release a round.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use wildgate_beacon::{AttestationPool, BeaconLedger, get_current_round};
use wildgate_types::{
    BeaconAttestation, BeaconEntry, Block, CommittedSegment, Committee, Height, ProducerId, Round,
};

/// The time between calls of `RoundTracker::poll_rounds`. Attestations wait this long before they are
/// submitted, so that an honest leader that has just received them too goes first.
pub(crate) const ROUND_POLL_INTERVAL: Duration = Duration::from_millis(250);
const OVERDUE_AGE_MS: u64 = 600;
const REQUEST_INTERVAL_MS: u64 = 1_000;
/// The draws' rounds that are requested at once, oldest first.
const MAX_REQUESTED_ROUND_COUNT: usize = 32;
/// Beyond this, the rounds that are farthest in the future are forgotten.
const MAX_DRAW_ROUND_COUNT: usize = 1 << 16;
/// Bounds the pairing checks of one poll.
const MAX_ENTRIES_PER_POLL: usize = 4;
/// A writer holds an entry for this many polls per writer of a lower index, and counts only the polls after
/// a commit. A block takes one entry, so 60 gateways that submit the same one would need 60 blocks.
const HELD_POLL_COUNT_PER_WRITER: u32 = 2;

#[derive(Default)]
pub(crate) struct RoundActions {
    /// To be requested from every operator.
    pub requests: Vec<Round>,
    /// To be submitted.
    pub entries: Vec<BeaconEntry>,
}

pub(crate) struct RoundTracker {
    committee: Arc<Committee>,
    pool: AttestationPool,
    /// The uncommitted rounds that draws name.
    draw_rounds: BTreeSet<Round>,
    /// The round of a draw that was committed last.
    last_draw_round: Option<Round>,
    /// The uncommitted rounds whose entries are held or were returned. The stream retransmits them.
    submitted_rounds: BTreeSet<Round>,
    /// The entries that other writers get the time to submit, each with its remaining polls.
    held_entries: BTreeMap<Round, (u32, BeaconEntry)>,
    held_poll_count: u32,
    polled_height: Height,
    /// The Unix time of the last request, and the latest overdue round at that time.
    last_request: (u64, Round),
    /// On demand: the highest closed round, and a commit of a header that closes it.
    closure: Option<(Round, CommittedSegment)>,
}

impl RoundTracker {
    pub fn new(committee: Arc<Committee>, producer: ProducerId) -> Self {
        Self {
            pool: AttestationPool::new(committee.clone()),
            committee,
            draw_rounds: BTreeSet::new(),
            last_draw_round: None,
            submitted_rounds: BTreeSet::new(),
            held_entries: BTreeMap::new(),
            held_poll_count: HELD_POLL_COUNT_PER_WRITER * u32::from(producer.0),
            polled_height: Height(0),
            last_request: (0, Round(0)),
            closure: None,
        }
    }

    /// `round` must not be committed.
    pub fn insert_draw_round(&mut self, round: Round) {
        self.draw_rounds.insert(round);
        if self.draw_rounds.len() > MAX_DRAW_ROUND_COUNT {
            self.draw_rounds.pop_last();
        }
    }

    /// Returns whether to poll at once, because a draw waits for the round on demand.
    pub fn insert_attestation(&mut self, attestation: BeaconAttestation) -> bool {
        self.pool.insert(attestation);
        self.is_awaited_on_demand(attestation.round)
    }

    fn is_awaited_on_demand(&self, round: Round) -> bool {
        self.closure.is_some() && self.draw_rounds.contains(&round)
    }

    /// Takes each verified segment. Returns whether to poll at once, because `producer` has closed a round.
    pub fn record_closure(&mut self, segment: &CommittedSegment, producer: ProducerId) -> bool {
        if !self.committee.get_parameters().is_on_demand() {
            return false;
        }
        let (round, previous_round) = (segment.find_closed_round(), self.get_closed_round());
        if round <= previous_round {
            return false;
        }
        let index = segment.blocks.iter().rposition(|block| block.find_closed_round() == round);
        let blocks = segment.blocks[index.unwrap_or(0)..].to_vec();
        self.closure = Some((round, CommittedSegment { blocks, proof: segment.proof.clone() }));
        let mut headers = segment.blocks.iter().flat_map(Block::list_headers);
        headers.any(|header| {
            header.producer == producer && header.clock.is_some_and(|clock| clock.round > previous_round)
        })
    }

    fn get_closed_round(&self) -> Round {
        self.closure.as_ref().map_or(Round(0), |(round, _)| *round)
    }

    pub fn get_closure(&self) -> Option<&CommittedSegment> {
        self.closure.as_ref().map(|(_, segment)| segment)
    }

    pub fn record_committed_entry(&mut self, entry: &BeaconEntry) {
        self.pool.remove_committed(entry);
        self.last_draw_round = self.draw_rounds.take(&entry.round).or(self.last_draw_round);
        self.submitted_rounds.remove(&entry.round);
        self.held_entries.remove(&entry.round);
    }

    /// Whether a draw lacks only the `beacon_lag` blocks above its round's entry.
    pub fn is_draw_waiting_for_lag(&self, ledger: &BeaconLedger) -> bool {
        self.last_draw_round.is_some_and(|round| ledger.get_published_round(round).is_none())
    }

    fn take_due_entries(
        &mut self,
        unix_ms: u64,
        height: Height,
        is_committed: impl Fn(Round) -> bool,
    ) -> Vec<BeaconEntry> {
        if std::mem::replace(&mut self.polled_height, height) < height {
            self.held_entries.values_mut().for_each(|(poll_count, _)| *poll_count -= 1);
        }
        for _ in 0..MAX_ENTRIES_PER_POLL {
            let is_excluded = |round| is_committed(round) || self.submitted_rounds.contains(&round);
            let Some(entry) = self.pool.select_entry(unix_ms, is_excluded) else { break };
            let poll_count = if self.is_awaited_on_demand(entry.round) { 0 } else { self.held_poll_count };
            self.submitted_rounds.insert(entry.round);
            self.held_entries.insert(entry.round, (poll_count, entry));
        }
        let due = self.held_entries.extract_if(.., |_, (poll_count, _)| *poll_count == 0);
        due.map(|(_, (_, entry))| entry).collect()
    }

    /// `height` is the committed height.
    pub fn poll_rounds(
        &mut self,
        unix_ms: u64,
        height: Height,
        is_committed: impl Fn(Round) -> bool,
    ) -> RoundActions {
        let entries = self.take_due_entries(unix_ms, height, &is_committed);
        let mut actions = RoundActions { entries, requests: Vec::new() };
        let parameters = self.committee.get_parameters();
        let latest = match parameters.is_on_demand() {
            true => self.get_closed_round(),
            false => get_current_round(parameters, unix_ms.saturating_sub(OVERDUE_AGE_MS)),
        };
        let (last_request_ms, last_round) = self.last_request;
        if latest != last_round || unix_ms.abs_diff(last_request_ms) >= REQUEST_INTERVAL_MS {
            self.last_request = (unix_ms, latest);
            let is_absent = |round: &Round| {
                round.0 > 0 && !is_committed(*round) && !self.submitted_rounds.contains(round)
            };
            let draw_rounds = self.draw_rounds.range(..latest).copied().filter(is_absent);
            actions.requests =
                draw_rounds.take(MAX_REQUESTED_ROUND_COUNT).chain(Some(latest).filter(is_absent)).collect();
        }
        actions
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{Digest, Parameters, generate_genesis};

    use super::*;

    /// Round `r` is due at `3_000 * (r - 1)` ms.
    fn create_tracker() -> RoundTracker {
        let genesis = generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 1);
        RoundTracker::new(Arc::new(Committee::new(genesis).unwrap()), ProducerId(0))
    }

    #[test]
    fn requests_a_round_only_once_it_is_overdue_and_then_once_a_second() {
        let mut tracker = create_tracker();
        let requests = [3_500, 3_750, 4_000, 4_750]
            .map(|unix_ms| tracker.poll_rounds(unix_ms, Height(0), |round| round == Round(1)).requests);
        assert_eq!(requests, [vec![], vec![Round(2)], vec![], vec![Round(2)]]);
    }

    #[test]
    fn requests_old_rounds_only_for_draws() {
        let mut tracker = create_tracker();
        [5, 7, 5_000].map(Round).into_iter().for_each(|round| tracker.insert_draw_round(round));
        assert_eq!(
            tracker.poll_rounds(3_001_000, Height(0), |round| round == Round(7)).requests,
            [Round(5), Round(1_001)]
        );
    }
}
