//! The beacon entries that a writer submits in its headers, where its deadline protects them.
//!
//! A block whose entries no voter has verified takes several times as long as another. So the writer first
//! sends the validators a *preview* of up to a header's entries, and submits them once the validators have verified them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use wildgate_beacon::{AttestationPool, BeaconLedger, RoundPolicy};
use wildgate_consensus::Now;
use wildgate_types::limits::MAX_BATCH_BEACON_ENTRY_COUNT;
use wildgate_types::{BeaconEntry, Committee, Height, Message, ProducerId, Round};

use crate::preview::PreviewPacer;

/// A writer holds an entry for this many polls per writer of a lower index, and counts only the polls after
/// a commit. Otherwise each of 60 gateways would submit the same one.
const HELD_POLL_COUNT_PER_WRITER: u32 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Other writers have `poll_count` further polls to submit it.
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
    held_poll_count: u32,
    polled_height: Height,
    pub previews: PreviewPacer,
}

impl EntryQueue {
    pub fn new(committee: Arc<Committee>, producer: ProducerId) -> Self {
        Self {
            policy: RoundPolicy::new(&committee),
            pool: AttestationPool::new(committee.clone()),
            entries: BTreeMap::new(),
            held_poll_count: HELD_POLL_COUNT_PER_WRITER * u32::from(producer.0),
            polled_height: Height(0),
            previews: PreviewPacer::new(committee),
        }
    }

    pub fn contains_round(&self, round: Round) -> bool {
        self.entries.contains_key(&round)
    }

    /// The old rounds to request per `interval`: those that fill the next preview, at the pace of the validators' checks.
    pub fn count_needed_rounds(&self, interval: Duration) -> usize {
        let free_count = MAX_BATCH_BEACON_ENTRY_COUNT.saturating_sub(self.count_held_entries());
        free_count.min(self.previews.count_verified_entries(interval))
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
        let has_new_entry = self.build_entries(now, ledger, draw_rounds, overdue_round, has_commit);
        // The operators' answers arrive one by one, and one window for all of them is shorter than two.
        let is_collecting = has_new_entry
            && self.count_held_entries() < MAX_BATCH_BEACON_ENTRY_COUNT
            && draw_rounds.range(..overdue_round).any(|round| !self.contains_round(*round));
        // While no header leaves, further entries would all fall into one block.
        if is_collecting
            || self.previews.get_end_time().is_some()
            || self.count_ready_entries() > MAX_BATCH_BEACON_ENTRY_COUNT
        {
            return None;
        }
        let entries = self.advance_entries(AWAITING_PREVIEW, Stage::Previewed);
        self.previews.start_preview(now.elapsed, entries)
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
        for (stage, _) in self.entries.values_mut() {
            if let Stage::Held { poll_count, .. } = stage {
                *poll_count = poll_count.saturating_sub(has_commit.into());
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
            let poll_count = if is_urgent { 0 } else { self.held_poll_count };
            self.entries.insert(entry.round, (Stage::Held { poll_count, needs_preview }, entry));
        }
        self.advance_entries(Stage::Held { poll_count: 0, needs_preview: false }, Stage::Ready);
        self.entries.len() > previous_count
    }
}
