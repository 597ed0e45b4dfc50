//! The wall clock, and a *confirmed* time without its brief excursions into the future.
//!
//! A published round stays public. If the operators followed a clock that is an hour ahead for a moment, no fair draw
//! could resolve for an hour. So an operator follows a large step forward only once it has lasted. Writers admit and flag
//! draws by the wall clock itself, since an operator that starts after the step follows it at once.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering};

use rustix::time::{ClockId, clock_gettime};

/// A step of at most this is followed at once.
const MAX_IMMEDIATE_STEP_MS: i64 = 15_000;
const STEP_CONFIRMATION_MS: i64 = 60_000;

/// An *offset* is Unix time minus the time since boot.
struct StepFilter {
    /// The highest one that was followed, so the return from a step back is immediate.
    max_offset_ms: AtomicI64,
    /// The time since boot at which the unconfirmed step was first seen; `i64::MAX` without one.
    step_boot_ms: AtomicI64,
}

impl StepFilter {
    fn new((boot_ms, unix_ms): (i64, i64)) -> Self {
        Self { max_offset_ms: (unix_ms - boot_ms).into(), step_boot_ms: i64::MAX.into() }
    }

    fn filter_time(&self, (boot_ms, unix_ms): (i64, i64)) -> i64 {
        let expected_ms = boot_ms + self.max_offset_ms.load(Ordering::Relaxed);
        if unix_ms > expected_ms + MAX_IMMEDIATE_STEP_MS
            && self.step_boot_ms.fetch_min(boot_ms, Ordering::Relaxed) > boot_ms - STEP_CONFIRMATION_MS
        {
            return expected_ms;
        }
        self.max_offset_ms.fetch_max(unix_ms - boot_ms, Ordering::Relaxed);
        self.step_boot_ms.store(i64::MAX, Ordering::Relaxed);
        unix_ms
    }
}

/// The time since boot, which includes suspension, and Unix time, in milliseconds.
fn read_clocks() -> (i64, i64) {
    let boot_time = clock_gettime(ClockId::Boottime);
    (boot_time.tv_sec * 1_000 + boot_time.tv_nsec / 1_000_000, get_unix_time_ms() as i64)
}

/// The wall clock; 0 if it is set before 1970.
pub fn get_unix_time_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// The wall clock, without a large step forward that has not lasted yet. The first call in a process confirms any time.
pub fn get_confirmed_time_ms() -> u64 {
    static FILTER: LazyLock<StepFilter> = LazyLock::new(|| StepFilter::new(read_clocks()));
    FILTER.filter_time(read_clocks()).max(0) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes pairs of the time since boot and an offset, and returns the filtered offsets. All are in seconds.
    fn filter_offsets<const COUNT: usize>(samples: [(i64, i64); COUNT]) -> [i64; COUNT] {
        let filter = StepFilter::new((0, 0));
        samples.map(|(boot_s, offset_s)| {
            filter.filter_time((boot_s * 1_000, (boot_s + offset_s) * 1_000)) / 1_000 - boot_s
        })
    }

    #[test]
    fn follows_a_large_step_forward_only_once_it_has_lasted() {
        assert_eq!(filter_offsets([(1, 3_600), (50, 0), (70, 3_600), (129, 3_600)]), [0; 4]);
        assert_eq!(filter_offsets([(1, 3_600), (61, 3_600), (62, 7_200)]), [0, 3_600, 3_600]);
    }

    #[test]
    fn follows_a_small_step_a_step_back_and_its_return_at_once() {
        assert_eq!(filter_offsets([(1, 10), (2, -3_600), (3, 10)]), [10, -3_600, 10]);
    }
}
