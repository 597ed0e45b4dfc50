//! The beacon entries that a producer submits in its headers, where its deadline protects them.
//!
//! A block whose entries no voter has verified takes several times as long as another. So the producer first
//! sends the validators a *preview* of up to a header's entries, and submits them once the validators have verified them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use wildgate_beacon::{AttestationPool, BeaconLedger, RoundPolicy, add_catch_up_rounds};
use wildgate_consensus::Now;
use wildgate_types::limits::MAX_BATCH_BEACON_ENTRY_COUNT;
use wildgate_types::{BatchHeader, BeaconEntry, Committee, Height, Message, ProducerId, Round};

use crate::preview::PreviewPacer;

/// A producer holds an entry for this many polls per producer from the first running one to itself, and counts only the
/// polls after a commit. Otherwise each of 60 gateways would submit the same one.
const HELD_POLL_COUNT_PER_PRODUCER: u32 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Other producers have `poll_count` further polls to submit it.
    Held {
        poll_count: u32,
        needs_preview: bool,
    },
    Previewed,
    Ready,
    /// It is in a header, which the stream retransmits.
    Submitted,
}

const AWAITING_PREVIEW: Stage = Stage::Held { poll_count: 0, needs_preview: true };

pub(crate) struct EntryQueue {
    policy: RoundPolicy,
    pub pool: AttestationPool,
    /// The verified entries of uncommitted rounds.
    entries: BTreeMap<Round, (Stage, BeaconEntry)>,
    producer: ProducerId,
    /// The round that each producer's last committed header states as the time.
    stated_rounds: BTreeMap<ProducerId, Round>,
    polled_height: Height,
    /// The `overdue_round` of the last poll.
    polled_round: Round,
    /// On demand: the entries of a backlog that may skip their preview.
    catch_up_count: usize,
    pub previews: PreviewPacer,
}

impl EntryQueue {
    pub fn new(committee: Arc<Committee>, producer: ProducerId) -> Self {
        Self {
            policy: RoundPolicy::new(&committee),
            pool: AttestationPool::new(committee.clone()),
            entries: BTreeMap::new(),
            producer,
            stated_rounds: BTreeMap::new(),
            polled_height: Height(0),
            polled_round: Round(0),
            catch_up_count: 0,
            previews: PreviewPacer::new(committee),
        }
    }

    /// Takes each committed header.
    pub fn record_header(&mut self, header: &BatchHeader) {
        if let Some(round) = header.clock.and_then(|clock| self.policy.get_stated_round(clock)) {
            self.stated_rounds.insert(header.producer, round);
        }
    }

    /// The running producer with the lowest index states each round first, so those below it get no polls. If they are
    /// only idle, they still differ from each other.
    fn count_held_polls(&self, ledger: &BeaconLedger) -> u32 {
        let is_current = |round: &Round| round.0.abs_diff(ledger.get_clock_round().0) <= 1;
        let first_producer = self.stated_rounds.range(..=self.producer).find(|(_, round)| is_current(round));
        HELD_POLL_COUNT_PER_PRODUCER
            * u32::from(self.producer.0 - first_producer.map_or(0, |(first, _)| first.0))
    }

    pub fn contains_round(&self, round: Round) -> bool {
        self.entries.contains_key(&round)
    }

    /// The old rounds to request per `interval`: those that fill the next preview, at the pace of the validators' checks,
    /// or those that may skip it.
    pub fn count_needed_rounds(&self, interval: Duration) -> usize {
        let free_count = MAX_BATCH_BEACON_ENTRY_COUNT.saturating_sub(self.count_held_entries());
        free_count.min(self.previews.count_verified_entries(interval)).max(self.catch_up_count)
    }

    fn count_held_entries(&self) -> usize {
        self.entries.values().filter(|(stage, _)| matches!(stage, Stage::Held { .. })).count()
    }

    pub fn remove_committed(&mut self, entry: &BeaconEntry) {
        self.pool.remove_committed(entry);
        self.entries.remove(&entry.round);
    }

    pub fn has_ready_entry(&self) -> bool {
        self.has_stage(Stage::Ready)
    }

    fn has_stage(&self, expected: Stage) -> bool {
        self.entries.values().any(|(stage, _)| *stage == expected)
    }

    pub fn take_ready_entries(&mut self) -> Vec<BeaconEntry> {
        self.advance_entries(Stage::Ready, Stage::Submitted)
    }

    /// The headers in flight will never be committed.
    pub fn resubmit_entries(&mut self) {
        while !self.advance_entries(Stage::Submitted, Stage::Ready).is_empty() {}
    }

    /// Moves up to a header's entries to `next_stage`: the newest, which heights may show, and then the oldest.
    fn advance_entries(&mut self, current_stage: Stage, next_stage: Stage) -> Vec<BeaconEntry> {
        let mut entries = self.entries.values_mut().filter(|(stage, _)| *stage == current_stage);
        let advance_entry = |(stage, entry): &mut (Stage, BeaconEntry)| {
            *stage = next_stage;
            *entry
        };
        entries
            .next_back()
            .into_iter()
            .chain(entries)
            .take(MAX_BATCH_BEACON_ENTRY_COUNT)
            .map(advance_entry)
            .collect()
    }

    /// Returns whether a preview's window has ended.
    pub fn end_preview(&mut self, now: Duration) -> bool {
        let has_ended = self.previews.end_preview(now);
        if has_ended {
            self.advance_entries(Stage::Previewed, Stage::Ready);
        }
        has_ended
    }

    /// Builds the entries of `draw_rounds` and of the newest round, up to `overdue_round`. Returns a new preview.
    pub fn poll_entries(
        &mut self,
        now: Now,
        ledger: &BeaconLedger,
        draw_rounds: &BTreeSet<Round>,
        overdue_round: Round,
    ) -> Option<Message> {
        let has_commit =
            std::mem::replace(&mut self.polled_height, ledger.get_height()) < ledger.get_height();
        // Without a quorum no block can carry an entry, so the other validators are spared its check.
        self.previews.is_unanswered &= !has_commit;
        let has_new_entry = self.build_entries(now, ledger, draw_rounds, overdue_round, has_commit);
        if self.policy.is_draw_urgent() {
            self.release_catch_up_entries(draw_rounds, overdue_round);
        }
        // The operators' answers arrive one by one, and one window for all of them is shorter than two.
        let is_collecting = has_new_entry
            && self.count_held_entries() < MAX_BATCH_BEACON_ENTRY_COUNT
            && draw_rounds.range(..overdue_round).any(|round| !self.contains_round(*round));
        // While no header leaves, further entries would all fall into one block.
        if is_collecting
            || self.previews.get_end_time().is_some()
            || self.previews.is_unanswered
            || self.count_ready_entries() > MAX_BATCH_BEACON_ENTRY_COUNT
        {
            return None;
        }
        let entries = self.advance_entries(AWAITING_PREVIEW, Stage::Previewed);
        self.previews.start_preview(now.elapsed, entries)
    }

    /// Previews are slower than closures. So each newly closed round of `draw_rounds` makes the oldest entries ready.
    fn release_catch_up_entries(&mut self, draw_rounds: &BTreeSet<Round>, overdue_round: Round) {
        let polled_round = std::mem::replace(&mut self.polled_round, overdue_round);
        let closed_rounds =
            draw_rounds.range(..=overdue_round).rev().take_while(|round| **round > polled_round);
        self.catch_up_count = add_catch_up_rounds(self.catch_up_count, closed_rounds.count() as u64);
        let is_waiting = |stage: &&mut Stage| **stage == AWAITING_PREVIEW || **stage == Stage::Previewed;
        for stage in
            self.entries.values_mut().map(|(stage, _)| stage).filter(is_waiting).take(self.catch_up_count)
        {
            *stage = Stage::Ready;
            self.catch_up_count -= 1;
        }
    }

    fn count_ready_entries(&self) -> usize {
        self.entries.values().filter(|(stage, _)| *stage == Stage::Ready).count()
    }

    /// Returns whether there is a new one.
    fn build_entries(
        &mut self,
        now: Now,
        ledger: &BeaconLedger,
        draw_rounds: &BTreeSet<Round>,
        overdue_round: Round,
        has_commit: bool,
    ) -> bool {
        let held_poll_count = self.count_held_polls(ledger);
        for (stage, _) in self.entries.values_mut() {
            if let Stage::Held { poll_count, .. } = stage {
                *poll_count = poll_count.saturating_sub(has_commit.into()).min(held_poll_count);
            }
        }
        let newest_round = self.pool.find_newest_round(ledger, overdue_round);
        let is_needed = |round: &Round| {
            (draw_rounds.contains(round) || Some(*round) == newest_round) && !self.contains_round(*round)
        };
        let rounds: Vec<_> = self
            .pool
            .list_rounds(overdue_round)
            .filter(is_needed)
            .take(MAX_BATCH_BEACON_ENTRY_COUNT)
            .collect();
        self.pool.verify_rounds(now.elapsed, &rounds);
        let previous_count = self.entries.len();
        // Parallel tests close rounds faster than one is committed, and a preview would make each wait for seconds.
        let fits_one_header = self.policy.is_draw_urgent()
            && draw_rounds.range(..=overdue_round).nth(MAX_BATCH_BEACON_ENTRY_COUNT).is_none();
        for entry in rounds.into_iter().filter_map(|round| self.pool.build_entry(round)) {
            let needs_preview =
                !fits_one_header && !self.policy.is_round_on_time(entry.round, now.unix_ms, ledger);
            let is_urgent = self.policy.is_draw_urgent() && draw_rounds.contains(&entry.round);
            let poll_count = if is_urgent { 0 } else { held_poll_count };
            self.entries.insert(entry.round, (Stage::Held { poll_count, needs_preview }, entry));
        }
        self.advance_entries(Stage::Held { poll_count: 0, needs_preview: false }, Stage::Ready);
        self.entries.len() > previous_count
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{
        BeaconMode, Digest, OperatorIndex, OperatorSignature, Parameters, generate_genesis,
    };

    use super::*;

    /// Starts with a backlog of 100 rounds, and then closes one round per poll. No preview ends. The operators answer
    /// each request by the next poll. Returns the submitted rounds.
    fn submit_backlog(beacon_mode: BeaconMode, poll_count: u64) -> Vec<u64> {
        let parameters = Parameters { beacon_mode, ..Parameters::new(100, 0) };
        let genesis = generate_genesis(1, Digest::default(), parameters, 100, 1);
        let committee = Arc::new(Committee::new(genesis).unwrap());
        let (ledger, mut queue) = (BeaconLedger::new(&committee), EntryQueue::new(committee, ProducerId(0)));
        let mut draw_rounds = BTreeSet::from_iter((1..=100).map(Round));
        let (mut unrequested_rounds, mut submitted_rounds) = ((1..).map(Round), Vec::new());
        for overdue_round in (101..101 + poll_count).map(Round) {
            draw_rounds.insert(overdue_round);
            queue.poll_entries(
                Now { elapsed: Duration::ZERO, unix_ms: 0 },
                &ledger,
                &draw_rounds,
                overdue_round,
            );
            for entry in queue.take_ready_entries() {
                queue.remove_committed(&entry);
                draw_rounds.remove(&entry.round);
                submitted_rounds.push(entry.round.0);
            }
            for round in unrequested_rounds.by_ref().take(queue.count_needed_rounds(Duration::from_millis(1)))
            {
                let signers =
                    [OperatorSignature { operator: OperatorIndex(0), signature: Default::default() }; 2];
                let entry = BeaconEntry { round, group_signature: Default::default(), signers };
                queue.entries.insert(round, (AWAITING_PREVIEW, entry));
            }
        }
        submitted_rounds.sort_unstable();
        submitted_rounds
    }

    #[test]
    fn an_on_demand_backlog_drains_twice_as_fast_as_rounds_close() {
        // Poll 1 requests a header's 16 entries, and poll 2 submits them. Poll 3 is the first that requests 2.
        assert_eq!(submit_backlog(BeaconMode::OnDemand, 51), Vec::from_iter(1..=16 + 2 * 48));
    }

    #[test]
    fn a_periodic_backlog_waits_for_its_preview() {
        assert_eq!(submit_backlog(BeaconMode::Periodic, 51), [0; 0]);
    }
}
