//! Refuses new writes before they are parsed, while they arrive faster than this gateway or the validators take them.
//!
//! The *backlog* is the bytes of the admitted writes that are not committed. An overload limits it to what the network
//! commits in little more than its latency without a backlog. An outage is no overload, and neither is the backlog that
//! it leaves. See `journal/load-shedding.md`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use wildgate_client::{ClientStatus, SharedReceipt};
use wildgate_types::{Height, TokenBucket, View};

use crate::refused_keys::RefusedKeys;

/// An overload starts with a backlog of this size,
const MIN_OVERLOAD_BYTES: u64 = 12 << 20;
/// whose oldest write has waited this long, and for twice the base latency,
const MIN_OVERLOAD_AGE: Duration = Duration::from_millis(600);
/// unless it shrinks within this time, as it does after a stall.
const TREND_INTERVAL: Duration = Duration::from_millis(400);
/// The lowest limit. The *base latency* is the lowest one of a write that was admitted below it.
const MIN_LIMIT_BYTES: u64 = 2 << 20;
/// The limit is what is committed in this multiple of the base latency, and `TARGET_DELAY`.
const BASE_LATENCY_FACTOR: f64 = 1.5;
const TARGET_DELAY: Duration = Duration::from_millis(200);
/// The commit rate is measured over at least this time.
const RATE_INTERVAL: Duration = Duration::from_secs(1);
/// An overload ends after this time within its limit,
const RECOVERY_DURATION: Duration = Duration::from_secs(1);
/// or after this time without a new height or view, which shows that there is no quorum.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(3);
/// The backlog of an outage is exempt. So is that of a gap of at least this, up to the rate that fills the write queue in 30 s.
const MIN_EXEMPT_DURATION: Duration = Duration::from_secs(1);
const EXEMPT_BYTES_PER_SECOND: f64 = wildgate_client::MAX_QUEUED_BYTES as f64 / 30.0;
/// Writes are admitted at 2 MB/s in any overload, so that refusals cannot take all of the CPU time.
const RESERVED_TIME_PER_BYTE: Duration = Duration::from_nanos(500);
const RESERVED_BURST: Duration = Duration::from_millis(250);
/// A request costs about as much CPU time as this many bytes of records.
const REQUEST_COST_BYTES: usize = 1_000;
/// The writes that are admitted within this time share one `WriteGroup`.
const GROUP_DURATION: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Overload {
    #[error("the gateway is overloaded: requests arrive faster than it parses them")]
    Intake,
    #[error(
        "the network is overloaded: {backlog_bytes} bytes of writes wait for their commit; the limit is now {limit_bytes}"
    )]
    Backlog { backlog_bytes: u64, limit_bytes: u64 },
}

/// Consecutive writes, which are committed in their order.
struct WriteGroup {
    start_time: Duration,
    byte_count: u64,
    last_receipt: SharedReceipt,
    has_base_latency: bool,
}

#[derive(Default)]
struct ShedderState {
    groups: VecDeque<WriteGroup>,
    backlog_bytes: u64,
    /// The part of `backlog_bytes` that is due to an outage.
    exempt_bytes: u64,
    /// The latest height and view, and when they were first seen.
    progress: Option<((Height, View), Duration)>,
    /// Since the start of the last overload.
    base_latency: Option<Duration>,
    /// The start of the current `RATE_INTERVAL`, and the bytes that were committed in it.
    rate_sample: (Duration, u64),
    bytes_per_second: f64,
    /// The time and the size of a backlog that may start an overload.
    trend_start: Option<(Duration, u64)>,
    /// During an overload: when the backlog last exceeded its limit.
    excess_time: Option<Duration>,
    reserve: TokenBucket,
    refused_keys: RefusedKeys,
}

impl ShedderState {
    fn record_admission(&mut self, now: Duration, byte_count: usize, receipt: SharedReceipt) {
        let byte_count = (byte_count + REQUEST_COST_BYTES) as u64;
        match self.groups.back_mut().filter(|group| now < group.start_time + GROUP_DURATION) {
            Some(group) => (group.byte_count, group.last_receipt) = (group.byte_count + byte_count, receipt),
            None => self.groups.push_back(WriteGroup {
                start_time: now,
                byte_count,
                last_receipt: receipt,
                has_base_latency: self.backlog_bytes <= MIN_LIMIT_BYTES,
            }),
        }
        self.backlog_bytes += byte_count;
    }

    fn remove_committed_groups(&mut self, now: Duration) {
        while let Some(group) = self.groups.pop_front_if(|group| group.last_receipt.get_result().is_some()) {
            self.backlog_bytes -= group.byte_count;
            self.rate_sample.1 += group.byte_count;
            if group.has_base_latency {
                let latency = now.saturating_sub(group.start_time);
                self.base_latency = Some(self.base_latency.map_or(latency, |base| base.min(latency)));
            }
            // Otherwise an overload that follows an outage would keep its backlog.
            let repaid_bytes = if self.excess_time.is_some() { group.byte_count / 2 } else { 0 };
            self.exempt_bytes = self.exempt_bytes.saturating_sub(repaid_bytes).min(self.backlog_bytes);
        }
    }

    /// There is a new height or view, for the first time in `gap`.
    fn record_progress(&mut self, now: Duration, gap: Duration) {
        if gap >= MIN_OUTAGE_DURATION {
            self.exempt_bytes = self.backlog_bytes;
        } else if gap >= MIN_EXEMPT_DURATION {
            let byte_count = (gap.as_secs_f64() * EXEMPT_BYTES_PER_SECOND) as u64;
            self.exempt_bytes = self.backlog_bytes.min(self.exempt_bytes + byte_count);
        }
        let (start_time, byte_count) = self.rate_sample;
        if now >= start_time + RATE_INTERVAL {
            self.bytes_per_second = byte_count as f64 / (now - start_time).as_secs_f64();
            self.rate_sample = (now, 0);
        }
        let min_age = MIN_OVERLOAD_AGE.max(2 * self.base_latency.unwrap_or_default());
        // A single late report can also arrive during an outage.
        let is_excessive = self.excess_time.is_none()
            && gap < MIN_EXEMPT_DURATION
            && self.backlog_bytes - self.exempt_bytes >= MIN_OVERLOAD_BYTES
            && self.groups.front().is_some_and(|group| now >= group.start_time + min_age);
        if !is_excessive {
            self.trend_start = None;
            return;
        }
        let (start_time, start_bytes) = *self.trend_start.get_or_insert((now, self.backlog_bytes));
        if now < start_time + TREND_INTERVAL {
            return;
        }
        self.trend_start = Some((now, self.backlog_bytes));
        if self.backlog_bytes >= start_bytes {
            // The network may only have become slower, so its base latency is measured again.
            (self.excess_time, self.base_latency) = (Some(now), None);
            self.groups.iter_mut().for_each(|group| group.has_base_latency = false);
        }
    }

    fn compute_limit(&self) -> u64 {
        let latency = self.base_latency.unwrap_or_default().mul_f64(BASE_LATENCY_FACTOR) + TARGET_DELAY;
        self.exempt_bytes + MIN_LIMIT_BYTES.max((self.bytes_per_second * latency.as_secs_f64()) as u64)
    }

    fn check_backlog(&mut self, now: Duration, progress: (Height, View)) -> Result<(), Overload> {
        self.remove_committed_groups(now);
        let (last_progress, progress_time) = *self.progress.get_or_insert((progress, now));
        let gap = now.saturating_sub(progress_time);
        self.excess_time.take_if(|time| now > *time + RECOVERY_DURATION || gap >= MIN_OUTAGE_DURATION);
        if progress > last_progress {
            self.progress = Some((progress, now));
            self.record_progress(now, gap);
        }
        if self.excess_time.is_none() || self.backlog_bytes <= self.compute_limit() {
            return Ok(());
        }
        self.excess_time = Some(now);
        Err(Overload::Backlog { backlog_bytes: self.backlog_bytes, limit_bytes: self.compute_limit() })
    }

    fn reserve_bytes(&mut self, now: Duration, byte_count: usize) -> bool {
        let cost = RESERVED_TIME_PER_BYTE * (byte_count + REQUEST_COST_BYTES) as u32;
        self.reserve.reserve_cost(now, cost, RESERVED_BURST)
    }
}

pub(crate) struct LoadShedder {
    start_time: Instant,
    state: Mutex<ShedderState>,
}

impl LoadShedder {
    pub fn new() -> Self {
        Self { start_time: Instant::now(), state: Mutex::default() }
    }

    /// Call it on the HTTP thread of a write with `byte_count` bytes.
    pub fn check_write(
        &self,
        status: &ClientStatus,
        key: Option<&str>,
        byte_count: usize,
    ) -> Result<(), Overload> {
        let (now, mut state) = (self.start_time.elapsed(), self.state.lock());
        let mut result = state.check_backlog(now, (status.committed_height, status.view));
        if result.is_ok()
            && wildgate_http::is_thread_overloaded()
            && !state.refused_keys.waive_refusal(now, key)
        {
            result = Err(Overload::Intake);
        }
        if result.is_ok() || state.reserve_bytes(now, byte_count) {
            return Ok(());
        }
        key.into_iter().for_each(|key| state.refused_keys.insert_key(key));
        result
    }

    /// Call it in the order of the write queue.
    pub fn record_admission(&self, byte_count: usize, receipt: &SharedReceipt) {
        self.state.lock().record_admission(self.start_time.elapsed(), byte_count, receipt.clone());
    }
}

#[cfg(test)]
mod tests {
    use wildgate_client::ReceiptSender;

    use super::*;

    const WRITE_BYTES: usize = 4_000;
    const BLOCK_INTERVAL_MS: usize = 50;
    /// In writes per millisecond: 20 MB/s.
    const CAPACITY: usize = 4;

    #[derive(Clone, Copy)]
    struct Phase {
        duration_s: usize,
        writes_per_ms: usize,
        /// `None` without a quorum.
        base_latency_ms: Option<usize>,
    }

    const NORMAL: Phase = Phase { duration_s: 3, writes_per_ms: CAPACITY / 2, base_latency_ms: Some(100) };
    const OVERLOAD: Phase = Phase { duration_s: 10, writes_per_ms: 5 * CAPACITY, ..NORMAL };

    #[derive(Clone, Copy, Debug, Default)]
    struct SecondTotals {
        committed_count: usize,
        refused_count: usize,
        max_latency_ms: usize,
    }

    #[derive(Default)]
    struct NetworkModel {
        state: ShedderState,
        time_ms: usize,
        stall_end_ms: usize,
        height: Height,
        /// With their admission times.
        writes: VecDeque<(usize, ReceiptSender)>,
    }

    impl NetworkModel {
        fn commit_block(&mut self, base_latency_ms: usize, totals: &mut SecondTotals) {
            self.height = self.height.get_next();
            for _ in 0..CAPACITY * BLOCK_INTERVAL_MS {
                let is_due = |(time_ms, _): &mut (usize, _)| *time_ms + base_latency_ms <= self.time_ms;
                let Some((time_ms, _)) = self.writes.pop_front_if(is_due) else { return };
                totals.committed_count += 1;
                totals.max_latency_ms = totals.max_latency_ms.max(self.time_ms - time_ms);
            }
        }

        fn simulate_second(&mut self, phase: Phase) -> SecondTotals {
            let mut totals = SecondTotals::default();
            for _ in 0..1_000 {
                self.time_ms += 1;
                if let Some(latency_ms) = phase.base_latency_ms.filter(|_| {
                    self.time_ms.is_multiple_of(BLOCK_INTERVAL_MS) && self.time_ms >= self.stall_end_ms
                }) {
                    self.commit_block(latency_ms, &mut totals);
                }
                let now = Duration::from_millis(self.time_ms as u64);
                for _ in 0..phase.writes_per_ms {
                    if self.state.check_backlog(now, (self.height, View::default())).is_ok() {
                        let (sender, receipt) = SharedReceipt::create_channel();
                        self.state.record_admission(now, WRITE_BYTES, receipt);
                        self.writes.push_back((self.time_ms, sender));
                    } else {
                        totals.refused_count += 1;
                    }
                }
            }
            totals
        }
    }

    fn simulate_phases(phases: &[Phase]) -> Vec<SecondTotals> {
        let mut model = NetworkModel::default();
        let seconds = phases.iter().flat_map(|&phase| std::iter::repeat_n(phase, phase.duration_s));
        seconds.map(|phase| model.simulate_second(phase)).collect()
    }

    fn count_refusals(seconds: &[SecondTotals]) -> usize {
        seconds.iter().map(|totals| totals.refused_count).sum()
    }

    fn check_steady_overload(seconds: &[SecondTotals]) {
        for totals in seconds {
            assert!(totals.committed_count == 1_000 * CAPACITY && totals.max_latency_ms <= 500, "{totals:?}");
        }
    }

    #[test]
    fn overload_keeps_the_full_commit_rate_at_a_low_latency_and_ends_with_its_load() {
        let seconds = simulate_phases(&[NORMAL, OVERLOAD, NORMAL]);
        assert!(seconds[4].refused_count > 0);
        check_steady_overload(&seconds[11..13]);
        assert_eq!(count_refusals(&seconds[14..]), 0);
        assert!(seconds[15].max_latency_ms <= 100 + BLOCK_INTERVAL_MS);
    }

    #[test]
    fn outage_and_its_backlog_cause_no_refusal() {
        for duration_s in [1, 2, 30] {
            let outage = Phase { duration_s, base_latency_ms: None, ..NORMAL };
            let seconds = simulate_phases(&[NORMAL, outage, Phase { duration_s: duration_s + 2, ..NORMAL }]);
            assert_eq!(count_refusals(&seconds), 0, "duration_s={duration_s}");
            assert!(seconds[seconds.len() - 1].max_latency_ms <= 100 + BLOCK_INTERVAL_MS);
        }
    }

    #[test]
    fn outage_ends_an_overload_and_a_later_one_drains_its_backlog() {
        let outage = Phase { duration_s: 6, base_latency_ms: None, ..OVERLOAD };
        let seconds = simulate_phases(&[OVERLOAD, outage, Phase { duration_s: 45, ..OVERLOAD }]);
        assert!(seconds[9].refused_count > 0);
        assert_eq!(count_refusals(&seconds[13..16]), 0);
        check_steady_overload(&seconds[57..]);
    }

    #[test]
    fn backlog_of_a_short_stall_causes_no_refusal() {
        let (mut model, peak) = (NetworkModel::default(), Phase { writes_per_ms: CAPACITY - 1, ..NORMAL });
        model.simulate_second(peak);
        model.stall_end_ms = model.time_ms + 900;
        let seconds = [(); 4].map(|()| model.simulate_second(peak));
        assert!(seconds[0].max_latency_ms >= 900);
        assert_eq!(count_refusals(&seconds), 0);
    }

    #[test]
    fn late_report_during_an_outage_causes_no_refusal() {
        for duration_s in [1, 2, 4] {
            let (mut model, outage) = (NetworkModel::default(), Phase { base_latency_ms: None, ..OVERLOAD });
            (0..duration_s).for_each(|_| _ = model.simulate_second(outage));
            model.height = model.height.get_next();
            assert_eq!(model.simulate_second(outage).refused_count, 0, "duration_s={duration_s}");
        }
    }

    #[test]
    fn network_that_has_become_slow_regains_its_rate() {
        let slow = Phase { duration_s: 30, base_latency_ms: Some(2_000), ..NORMAL };
        assert_eq!(count_refusals(&simulate_phases(&[NORMAL, slow])[18..]), 0);
    }

    #[test]
    fn reserve_admits_two_megabytes_per_second() {
        let mut state = ShedderState::default();
        let is_admitted = |&time_us: &u64| state.reserve_bytes(Duration::from_micros(time_us), 9_000);
        assert_eq!((0..10_000_000).step_by(100).filter(is_admitted).count(), 2_050);
    }
}
