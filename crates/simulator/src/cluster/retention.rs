//! Removes old blocks as a supervisor with `retain` does. A validator that lacks them must join from a checkpoint.

use wildgate_consensus::LogExtent;
use wildgate_types::Height;

use super::Cluster;
use crate::{DiskFault, ProcessIndex};

impl Cluster {
    /// Removes the blocks that a quorum has sealed, and restarts each validator whose log ends below the rest.
    /// Simulated producers have no checkpoints, so their next blocks stay, and none may start afterwards.
    pub fn remove_history(&mut self) {
        let endpoints = 0..self.config.validator_count;
        let get_sealed_height = |endpoint| self.list_checkpoint_heights(endpoint).pop().unwrap_or_default();
        let mut sealed_heights: Vec<_> = endpoints.clone().map(get_sealed_height).collect();
        sealed_heights.sort();
        let quorum_height = sealed_heights[self.committee.get_fault_limit()];
        let removed_height = (0..self.producers.len())
            .map(|index| self.get_saved_height(index))
            .fold(quorum_height, Height::min);
        self.removed_height = self.removed_height.max(removed_height);
        for endpoint in endpoints {
            let has_sealed = self.list_checkpoint_heights(endpoint).pop() >= Some(self.removed_height);
            let disk = &mut self.validators[endpoint].disk;
            disk.removed_height = self.removed_height;
            // A seal fsyncs the log.
            if has_sealed {
                disk.sync_records();
            }
            if self.get_participant(endpoint).is_some() && self.measure_extent(endpoint).is_below_retention()
            {
                self.crash_validator(endpoint, DiskFault::Keep);
                self.restart_validator(endpoint);
            }
        }
    }

    pub fn measure_extent(&self, endpoint: ProcessIndex) -> LogExtent {
        let disk = &self.validators[endpoint].disk;
        LogExtent {
            committed_height: disk.get_committed_height(),
            stored_height: disk.get_stored_height(),
            first_retained_height: self.removed_height.get_next(),
        }
    }
}
