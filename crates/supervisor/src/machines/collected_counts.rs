//! How many findings and undecided requests each coordinator has collected. The machines replicate these counts with
//! the fault plan, so that a later coordinator reports them as unchecked.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct VersionedCount {
    version: u64,
    count: u64,
}

/// By the id of an inspector, which alone changes its entry.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CollectedCounts(BTreeMap<u64, VersionedCount>);

impl CollectedCounts {
    /// Returns the previous count.
    pub fn replace_count(&mut self, inspector_id: u64, count: u64) -> u64 {
        let previous = self.0.get(&inspector_id).copied().unwrap_or_default();
        if count != previous.count {
            self.0.insert(inspector_id, VersionedCount { version: previous.version + 1, count });
        }
        previous.count
    }

    pub fn merge_counts(&mut self, other: Self) {
        for (inspector_id, entry) in other.0 {
            let known = self.0.entry(inspector_id).or_default();
            *known = entry.max(*known);
        }
    }

    pub fn sum_other_counts(&self, inspector_id: u64) -> u64 {
        self.0.iter().filter(|(id, _)| **id != inspector_id).map(|(_, entry)| entry.count).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stale_replica_does_not_restore_a_withdrawn_finding() {
        let mut counts = CollectedCounts::default();
        counts.replace_count(7, 2);
        let mut replica = counts.clone();
        assert_eq!([7, 8].map(|id| replica.sum_other_counts(id)), [0, 2]);
        counts.replace_count(7, 0);
        counts.merge_counts(replica.clone());
        replica.merge_counts(counts);
        assert_eq!(replica.sum_other_counts(8), 0);
    }
}
