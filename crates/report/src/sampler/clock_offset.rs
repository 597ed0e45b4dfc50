//! Converts a time from the wall clock of another machine.

use std::ops::RangeInclusive;

/// Covers the truncation of both times to milliseconds, or the drift between two samples.
const TOLERANCE_MS: i64 = 1;

/// The bounds of a remote wall clock minus the local one.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ClockOffset {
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

    pub fn convert_to_local(self, remote_unix_ms: u64) -> u64 {
        remote_unix_ms.saturating_add_signed(-self.estimate_offset_ms())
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
