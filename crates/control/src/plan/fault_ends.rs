//! Keeps a fault that a command has ended from returning with the plan of another side of a partition.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{FaultPlan, MAX_ACTIVE_FAULT_COUNT};
use crate::fault::FaultId;

/// The faults that commands have ended most recently, each with the sequence number of its end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FaultEnds(BTreeMap<FaultId, u64>);

impl FaultEnds {
    pub(super) fn record_ends(&mut self, ids: impl IntoIterator<Item = FaultId>) {
        let sequence = self.0.values().max().map_or(0, |sequence| sequence + 1);
        self.insert_ends(ids.into_iter().map(|id| (id, sequence)));
    }

    /// Evicts the oldest ends beyond the number that one `heal` can cause.
    fn insert_ends(&mut self, ends: impl IntoIterator<Item = (FaultId, u64)>) {
        for (id, sequence) in ends {
            let entry = self.0.entry(id).or_default();
            *entry = sequence.max(*entry);
        }
        if self.0.len() > MAX_ACTIVE_FAULT_COUNT {
            let mut ends = Vec::from_iter(std::mem::take(&mut self.0));
            ends.sort_by_key(|&(id, sequence)| (sequence, id));
            self.0.extend(ends.into_iter().rev().take(MAX_ACTIVE_FAULT_COUNT));
        }
    }
}

impl FaultPlan {
    /// Ends the faults that commands have ended in `discarded`, and after a `heal` there the schedule. The version
    /// stays, because every machine does the same.
    pub(super) fn merge_ends(&mut self, discarded: Self) {
        // Each launch numbers its initial faults from 1, and starts them again. All later ids are unique.
        let has_same_launch_faults = self.last_launch_id == discarded.last_launch_id
            && [0, self.version.term].contains(&discarded.version.term);
        let last_launch_id = self.last_launch_id.max(discarded.last_launch_id);
        let FaultEnds(mut ends) = discarded.ends;
        ends.retain(|id, _| has_same_launch_faults || *id > last_launch_id);
        self.ends.insert_ends(ends.clone());
        // This renews the sequence numbers, so an end is not evicted before it reaches the other copies of this plan.
        self.end_early(|record| ends.contains_key(&record.id));
        if has_same_launch_faults && discarded.heal_count > self.heal_count {
            self.heal_count = discarded.heal_count;
            self.end_early(|record| record.is_from_scenario);
            self.cancel_schedule();
        }
    }
}
