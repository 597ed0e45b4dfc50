//! Keeps a fault that a command has ended from returning with the plan of another side of a partition.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{ActiveFault, FaultPlan, MAX_ACTIVE_FAULT_COUNT};
use crate::fault::{FaultId, FaultRecord};

/// Bounds the number of concurrent heals whose repeats are recognized.
const MAX_HEAL_REQUEST_COUNT: usize = 64;

/// One start of a scenario's fault. Each side of a partition gives it another id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct ScheduledStart {
    /// The schedule starts again in each term.
    term: u64,
    schedule_index: usize,
    scheduled_ms: Option<u64>,
}

impl ActiveFault {
    /// `None` for a fault from the control API, and in term 0, which identifies no launch.
    fn get_scheduled_start(&self, term: u64) -> Option<ScheduledStart> {
        let schedule_index = self.schedule_index.filter(|_| term > 0)?;
        Some(ScheduledStart { term, schedule_index, scheduled_ms: self.record.scheduled_ms })
    }
}

/// The later of two ends of one id is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct FaultEnd {
    sequence: u64,
    /// Distinguishes the fault from one with the same id: a replacement can issue an id that its predecessor issued
    /// in a minority. `None` if the fault was not in force where it was ended.
    start_unix_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    scheduled_start: Option<ScheduledStart>,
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

    pub(super) fn record_ends<'a>(&mut self, faults: impl Iterator<Item = &'a ActiveFault>, term: u64) {
        let sequence = self.compute_next_sequence();
        self.insert_ends(faults.map(|active| {
            let (start_unix_ms, scheduled_start) =
                (Some(active.record.start_unix_ms), active.get_scheduled_start(term));
            (active.record.id, FaultEnd { sequence, start_unix_ms, scheduled_start })
        }));
    }

    /// As `record_ends`, without the fault's record. An earlier end of `id` changes only its `sequence`.
    pub(super) fn record_id_end(&mut self, id: FaultId) {
        let (start_unix_ms, scheduled_start) =
            self.0.get(&id).map_or((None, None), |end| (end.start_unix_ms, end.scheduled_start));
        self.insert_ends([(
            id,
            FaultEnd { sequence: self.compute_next_sequence(), start_unix_ms, scheduled_start },
        )]);
    }

    fn has_end_of(&self, record: &FaultRecord) -> bool {
        self.0.get(&record.id).is_some_and(|end| end.matches_record(record))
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
        // This side may have ended the other side's id of a scheduled fault.
        let ended_faults = discarded.active.iter().filter(|active| {
            active.record.id > discarded.last_launch_id && self.ends.has_end_of(&active.record)
        });
        self.end_scheduled_starts(
            ended_faults.filter_map(|active| active.get_scheduled_start(discarded.version.term)).collect(),
        );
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

    fn end_scheduled_starts(&mut self, starts: BTreeSet<ScheduledStart>) {
        let term = self.version.term;
        self.end_early(|active| {
            active.get_scheduled_start(term).is_some_and(|start| starts.contains(&start))
        });
    }

    fn apply_ends(&mut self, discarded: LaunchEnds) {
        // Each launch numbers its initial faults from 1, and starts them again. All later ids are unique.
        let has_same_launch_faults = self.last_launch_id == discarded.last_launch_id
            && [0, self.version.term].contains(&discarded.term);
        let last_launch_id = self.last_launch_id.max(discarded.last_launch_id);
        let mut ends = discarded.ends;
        ends.0.retain(|id, _| has_same_launch_faults || *id > last_launch_id);
        self.ends.insert_ends(ends.0.clone());
        // This renews the sequence numbers, so an end is not evicted before it reaches the other copies of this plan.
        self.end_early(|active| ends.has_end_of(&active.record));
        self.end_scheduled_starts(ends.0.values().filter_map(|end| end.scheduled_start).collect());
        if has_same_launch_faults && discarded.heal_count > self.heal_count {
            self.heal_count = discarded.heal_count;
            self.heal_request_ids = discarded.heal_request_ids;
            self.end_early(|active| active.record.is_from_scenario);
            self.cancel_schedule();
        }
    }
}
