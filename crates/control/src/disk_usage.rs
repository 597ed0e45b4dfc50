//! The size of a data directory, and when its disk will be full.

use std::time::Duration;

use bytesize::ByteSize;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const SECONDS_PER_MINUTE: u64 = 60;
const SECONDS_PER_HOUR: u64 = 60 * SECONDS_PER_MINUTE;
const SECONDS_PER_DAY: u64 = 24 * SECONDS_PER_HOUR;

/// Of the machine that answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DiskUsage {
    /// The files of the data directory.
    pub used_bytes: u64,
    pub free_bytes: u64,
    /// Over the last minute. In the first seconds it is that of an idle network.
    pub growth_bytes_per_s: u64,
    /// The time until the disk is full at that rate; null if the directory does not grow, or if `retain` stops it before.
    pub full_in_s: Option<u64>,
}

impl DiskUsage {
    pub fn new(used_bytes: u64, free_bytes: u64, growth_bytes_per_s: u64) -> Self {
        Self {
            used_bytes,
            free_bytes,
            growth_bytes_per_s,
            full_in_s: free_bytes.checked_div(growth_bytes_per_s),
        }
    }

    pub fn is_full_within(&self, duration: Duration) -> bool {
        self.full_in_s.is_some_and(|seconds| seconds < duration.as_secs())
    }

    /// Such as `26 minutes`.
    pub fn describe_remaining_time(&self) -> Option<String> {
        let seconds = self.full_in_s?;
        let units = [(SECONDS_PER_DAY, "days"), (SECONDS_PER_HOUR, "hours"), (SECONDS_PER_MINUTE, "minutes")];
        let unit = units.into_iter().find(|(unit_seconds, _)| seconds >= 2 * unit_seconds);
        Some(unit.map_or(format!("{seconds} s"), |(unit_seconds, name)| {
            format!("{} {name}", seconds / unit_seconds)
        }))
    }
}

impl std::fmt::Display for DiskUsage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [used, free, growth] = [self.used_bytes, self.free_bytes, self.growth_bytes_per_s]
            .map(|bytes| ByteSize(bytes).display().si());
        write!(formatter, "{used} used, {free} free")?;
        self.describe_remaining_time()
            .map_or(Ok(()), |time| write!(formatter, "; full in {time} at {growth}/s"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn states_the_remaining_time_in_its_largest_unit() {
        for (growth_bytes_per_s, expected) in [
            (0, ""),
            (40_000, "; full in 4 days at 40.0 kB/s"),
            (9_000_000, "; full in 25 minutes at 9.0 MB/s"),
            (200_000_000, "; full in 70 s at 200.0 MB/s"),
        ] {
            let usage = DiskUsage::new(1_500_000, 14_000_000_000, growth_bytes_per_s);
            assert_eq!(usage.to_string(), format!("1.5 MB used, 14.0 GB free{expected}"));
        }
    }
}
