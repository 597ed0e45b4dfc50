//! Keeps a fault that a command has ended from returning with the plan of another side of a partition.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{FaultPlan, MAX_ACTIVE_FAULT_COUNT};
use crate::fault::{FaultId, FaultRecord};

/// Bounds the number of concurrent heals whose repeats are recognized.
const MAX_HEAL_REQUEST_COUNT: usize = 64;

/// The later of two ends of one id is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct FaultEnd {
    sequence: u64,
    /// Distinguishes the fault from one with the same id: a replacement can issue an id that its predecessor issued
    /// in a minority. `None` if the fault was not in force where it was ended.
    start_unix_ms: Option<u64>,
}

impl FaultEnd {
    fn matches_record(&self, record: &FaultRecord) -> bool {
        self.start_unix_ms.is_none_or(|start_unix_ms| start_unix_ms == record.start_unix_ms)
    }
}

/// The faults that commands have ended most recently.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FaultEnds(BTreeMap<FaultId, FaultEnd>);

impl FaultEnds {
    fn compute_next_sequence(&self) -> u64 {
        self.0.values().max().map_or(0, |end| end.sequence + 1)
    }

    pub(super) fn record_ends<'a>(&mut self, records: impl Iterator<Item = &'a FaultRecord>) {
        let sequence = self.compute_next_sequence();
        self.insert_ends(
            records
                .map(|record| (record.id, FaultEnd { sequence, start_unix_ms: Some(record.start_unix_ms) })),
        );
    }

    /// As `record_ends`, without the fault's record. An earlier end of `id` keeps its `start_unix_ms`.
    pub(super) fn record_id_end(&mut self, id: FaultId) {
        let start_unix_ms = self.0.get(&id).and_then(|end| end.start_unix_ms);
        self.insert_ends([(id, FaultEnd { sequence: self.compute_next_sequence(), start_unix_ms })]);
    }

    /// Evicts the oldest ends beyond the number that one `heal` can cause.
    fn insert_ends(&mut self, ends: impl IntoIterator<Item = (FaultId, FaultEnd)>) {
        for (id, end) in ends {
            let entry = self.0.entry(id).or_insert(end);
            *entry = end.max(*entry);
        }
        if self.0.len() > MAX_ACTIVE_FAULT_COUNT {
            let mut ends = Vec::from_iter(std::mem::take(&mut self.0));
            ends.sort_by_key(|&(id, end)| (end.sequence, id));
            self.0.extend(ends.into_iter().rev().take(MAX_ACTIVE_FAULT_COUNT));
        }
    }
}

/// The ends and heals of a discarded plan, with the launch to which they apply.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LaunchEnds {
    term: u64,
    last_launch_id: FaultId,
    ends: FaultEnds,
    heal_count: u64,
    heal_request_ids: Vec<u32>,
}

impl LaunchEnds {
    /// Keeps only the higher term, since a plan of the lower one cannot win again.
    fn merge_from(&mut self, mut other: Self) {
        if (other.term, other.heal_count) > (self.term, self.heal_count) {
            std::mem::swap(self, &mut other);
        }
        if other.term == self.term {
            self.ends.insert_ends(other.ends.0);
        }
    }
}

impl FaultPlan {
    /// As `heal_all`, but raises `heal_count` once per `request_id`. A client repeats a heal on every machine of another
    /// side, and a merge takes a higher count for a heal that the winning side has missed.
    pub fn heal_request(&mut self, request_id: Option<u32>) {
        let heal_count = self.heal_count;
        self.heal_all();
        match request_id {
            Some(id) if self.heal_request_ids.contains(&id) => self.heal_count = heal_count,
            Some(id) => {
                self.heal_request_ids.insert(0, id);
                self.heal_request_ids.truncate(MAX_HEAL_REQUEST_COUNT);
            }
            None => {}
        }
    }

    /// Ends the faults that commands have ended in `discarded`, and after a `heal` there the schedule. The version
    /// stays, because every machine does the same.
    pub(super) fn merge_ends(&mut self, discarded: Self) {
        let Self { version, last_launch_id, ends, heal_count, heal_request_ids, pending_ends, .. } =
            discarded;
        let latest_ends =
            LaunchEnds { term: version.term, last_launch_id, ends, heal_count, heal_request_ids };
        for launch_ends in pending_ends.into_iter().chain([latest_ends]) {
            if self.version.term == 0 && launch_ends.term > 0 {
                self.pending_ends.get_or_insert_default().merge_from(launch_ends.clone());
            }
            self.apply_ends(launch_ends);
        }
    }

    fn apply_ends(&mut self, discarded: LaunchEnds) {
        // Each launch numbers its initial faults from 1, and starts them again. All later ids are unique.
        let has_same_launch_faults = self.last_launch_id == discarded.last_launch_id
            && [0, self.version.term].contains(&discarded.term);
        let last_launch_id = self.last_launch_id.max(discarded.last_launch_id);
        let FaultEnds(mut ends) = discarded.ends;
        ends.retain(|id, _| has_same_launch_faults || *id > last_launch_id);
        self.ends.insert_ends(ends.clone());
        // This renews the sequence numbers, so an end is not evicted before it reaches the other copies of this plan.
        self.end_early(|record| ends.get(&record.id).is_some_and(|end| end.matches_record(record)));
        if has_same_launch_faults && discarded.heal_count > self.heal_count {
            self.heal_count = discarded.heal_count;
            self.heal_request_ids = discarded.heal_request_ids;
            self.end_early(|record| record.is_from_scenario);
            self.cancel_schedule();
        }
    }
}
