//! Concentrates the connections on one of the serving threads while their load allows it.
//!
//! A thread that wakes for one request costs more than the request, so a light load is cheapest on one thread. Any
//! other load gets all threads: each change moves most connections, and counts in between would change with every burst.
//! See `journal/gateway-per-request.md`.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;

/// All threads become active once the active ones were this busy for `GROWTH_WINDOW`.
const MAX_BUSY_SHARE: f64 = 0.85;
const GROWTH_WINDOW: Duration = Duration::from_millis(50);
/// After each `SHRINK_WINDOW`, one thread remains active if it would have been at most this busy.
const TARGET_BUSY_SHARE: f64 = 0.55;
const SHRINK_WINDOW: Duration = Duration::from_secs(1);

/// A time, and the total busy time of all threads up to it.
#[derive(Clone, Copy)]
struct LoadSample {
    time: Instant,
    busy_time: Duration,
}

impl LoadSample {
    /// The mean number of busy threads since `earlier`.
    fn compute_load(self, earlier: Self) -> f64 {
        (self.busy_time - earlier.busy_time).div_duration_f64(self.time - earlier.time)
    }
}

/// The samples that start the current windows.
struct LoadWindows {
    growth: LoadSample,
    shrink: LoadSample,
}

impl LoadWindows {
    /// The new count of active threads. `sample` must be `GROWTH_WINDOW` after the previous one, or later.
    fn add_sample(&mut self, sample: LoadSample, active_count: usize, thread_count: usize) -> usize {
        // The load after a pause without responses is unknown, and after an outage it is a backlog.
        let has_paused = sample.time >= self.growth.time + SHRINK_WINDOW;
        let load = sample.compute_load(std::mem::replace(&mut self.growth, sample));
        if has_paused || load > MAX_BUSY_SHARE * active_count as f64 {
            self.shrink = sample;
            return thread_count;
        }
        if sample.time < self.shrink.time + SHRINK_WINDOW {
            return active_count;
        }
        let load = sample.compute_load(std::mem::replace(&mut self.shrink, sample));
        if load <= TARGET_BUSY_SHARE { 1 } else { thread_count }
    }
}

pub(crate) struct ThreadPool {
    /// Each has one thread.
    pub runtimes: Vec<Handle>,
    active_count: AtomicUsize,
    windows: Mutex<LoadWindows>,
}

impl ThreadPool {
    pub fn new(runtimes: Vec<Handle>) -> Self {
        let sample = LoadSample { time: Instant::now(), busy_time: Duration::ZERO };
        let windows = Mutex::new(LoadWindows { growth: sample, shrink: sample });
        Self { active_count: runtimes.len().into(), runtimes, windows }
    }

    /// The index of the thread on which the connection with `connection_index` should be served next.
    pub fn select_thread(&self, connection_index: usize) -> usize {
        connection_index % self.active_count.load(Ordering::Relaxed)
    }

    /// Call after responses. A timer would wake an idle gateway.
    pub fn update_active_count(&self) {
        let Some(mut windows) = self.windows.try_lock() else { return };
        let time = Instant::now();
        if time >= windows.growth.time + GROWTH_WINDOW {
            let busy_time =
                self.runtimes.iter().map(|runtime| runtime.metrics().worker_total_busy_duration(0)).sum();
            let active_count = self.active_count.load(Ordering::Relaxed);
            let active_count =
                windows.add_sample(LoadSample { time, busy_time }, active_count, self.runtimes.len());
            self.active_count.store(active_count, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grows_within_one_window_and_shrinks_only_after_a_long_one() {
        let mut sample = LoadSample { time: Instant::now(), busy_time: Duration::ZERO };
        let (mut windows, mut active_count) = (LoadWindows { growth: sample, shrink: sample }, 3);
        for (load, window_count, expected) in [
            (0.1, 19, 3),
            (0.1, 1, 1),
            (0.8, 19, 1),
            (0.9, 1, 3),
            (0.8, 19, 3),
            (0.8, 1, 3),
            (1.5, 20, 3),
            (0.0, 20, 1),
        ] {
            for _ in 0..window_count {
                sample.time += GROWTH_WINDOW;
                sample.busy_time += GROWTH_WINDOW.mul_f64(load);
                active_count = windows.add_sample(sample, active_count, 3);
            }
            assert_eq!(active_count, expected, "after {window_count} windows at a load of {load}");
        }
        sample.time += SHRINK_WINDOW;
        assert_eq!(windows.add_sample(sample, 1, 3), 3, "after a pause");
    }
}
