//! Converts times between the wall clocks of machines. A stored time stays on the clock of the node that took it, so
//! that comparisons within one machine are exact.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use wildgate_types::Peer;

/// Covers the truncation of both times to milliseconds, or the drift between two samples.
const TOLERANCE_MS: i64 = 1;

/// The bounds of a remote wall clock minus the local one.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClockOffset {
    bounds_ms: Option<(i64, i64)>,
}

impl ClockOffset {
    /// The remote clock read `remote_unix_ms` during `round_trip`, which is on the local clock.
    pub fn add_sample(&mut self, remote_unix_ms: u64, round_trip: RangeInclusive<u64>) {
        // The local clock has stepped back.
        if round_trip.is_empty() {
            return;
        }
        let compute_offset = |local_ms: &u64| remote_unix_ms.wrapping_sub(*local_ms).cast_signed();
        let min_ms = compute_offset(round_trip.end()) - TOLERANCE_MS;
        let max_ms = compute_offset(round_trip.start()) + TOLERANCE_MS;
        let intersection = (self.bounds_ms)
            .map(|(min, max)| (min_ms.max(min - TOLERANCE_MS), max_ms.min(max + TOLERANCE_MS)));
        // It is empty after a step of either clock.
        self.bounds_ms = intersection.filter(|(min, max)| min <= max).or(Some((min_ms, max_ms)));
    }

    /// 0 unless the samples prove that the clocks differ.
    fn estimate_offset_ms(self) -> i64 {
        let bounds = self.bounds_ms.filter(|(min, max)| !(*min..=*max).contains(&0));
        bounds.map_or(0, |(min, max)| min.midpoint(max))
    }

    pub(crate) fn convert_to_remote(self, local_unix_ms: u64) -> u64 {
        local_unix_ms.saturating_add_signed(self.estimate_offset_ms())
    }

    pub fn convert_to_local(self, remote_unix_ms: u64) -> u64 {
        remote_unix_ms.saturating_add_signed(-self.estimate_offset_ms())
    }
}

/// The offset of each node's machine from the coordinator.
#[derive(Default)]
pub struct NodeClocks {
    machine_indexes: BTreeMap<Peer, usize>,
    offsets: BTreeMap<usize, ClockOffset>,
}

impl NodeClocks {
    /// The last two parameters are those of `ClockOffset::add_sample`.
    pub fn add_sample(
        &mut self,
        node: Peer,
        machine_index: usize,
        unix_ms: u64,
        round_trip: RangeInclusive<u64>,
    ) {
        self.machine_indexes.insert(node, machine_index);
        self.offsets.entry(machine_index).or_default().add_sample(unix_ms, round_trip);
    }

    pub(crate) fn get_offset(&self, node: Peer) -> ClockOffset {
        self.machine_indexes.get(&node).map(|index| self.offsets[index]).unwrap_or_default()
    }

    /// The estimated time on the clock of `target` at which that of `source` read `unix_ms`.
    pub(crate) fn convert_time(&self, unix_ms: u64, source: Peer, target: Peer) -> u64 {
        let [source_ms, target_ms] = [source, target].map(|node| self.get_offset(node).estimate_offset_ms());
        unix_ms.saturating_add_signed(target_ms - source_ms)
    }

    /// The most by which `compute_latest_time` exceeds the true time.
    pub(crate) fn compute_error_ms(&self, source: Peer, target: Peer) -> u64 {
        if self.machine_indexes.get(&source) == self.machine_indexes.get(&target) {
            return 0;
        }
        let get_width_ms =
            |node| self.get_offset(node).bounds_ms.map_or(u64::MAX, |(min, max)| max.abs_diff(min));
        get_width_ms(source).saturating_add(get_width_ms(target))
    }

    /// The lower bound of `convert_time`.
    pub(crate) fn compute_earliest_time(&self, unix_ms: u64, source: Peer, target: Peer) -> u64 {
        self.compute_latest_time(unix_ms, source, target)
            .saturating_sub(self.compute_error_ms(source, target))
    }

    /// The upper bound of `convert_time`.
    pub(crate) fn compute_latest_time(&self, unix_ms: u64, source: Peer, target: Peer) -> u64 {
        if self.machine_indexes.get(&source) == self.machine_indexes.get(&target) {
            return unix_ms;
        }
        let [(source_min_ms, _), (_, target_max_ms)] =
            [source, target].map(|node| self.get_offset(node).bounds_ms.unwrap_or_default());
        unix_ms.saturating_add_signed(target_max_ms - source_min_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_ignores_slow_responses_and_follows_steps() {
        let mut offset = ClockOffset::default();
        for (remote_ms, start_ms, end_ms, expected_ms) in [
            (1_400, 1_000, 1_900, 0),
            (2_401, 2_000, 2_002, 400),
            (3_400, 2_990, 7_000, 400),
            (9_000, 8_000, 5_000, 400),
            (4_001, 9_000, 9_002, -5_000),
        ] {
            offset.add_sample(remote_ms, start_ms..=end_ms);
            assert_eq!(offset.estimate_offset_ms(), expected_ms, "remote_ms={remote_ms}");
        }
    }
}
