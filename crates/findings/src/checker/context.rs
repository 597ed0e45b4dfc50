//! What the trace says apart from requests: gaps, faults, tests, the wall clock and the app's exit.

use std::collections::BTreeMap;
use std::ops::Range;

use wildgate_trace::{Event, FaultEffect, FaultId, GapCause, Node, TestRun, attribute_request};

use super::SECOND_US;
use super::exchange::{Bounds, Exchange};
use crate::FindingSettings;

/// The app's backoff after attempts that a gap has hidden is at most this.
pub(super) const GAP_BACKOFF_US: u64 = 30 * SECOND_US;
/// Bounds the number of revoked gaps.
const REVOKED_MERGE_DISTANCE_US: u64 = SECOND_US;
const OPEN_END_US: u64 = u64::MAX;

pub(super) struct Gap {
    pub node: Node,
    pub cause: GapCause,
    pub times_us: Range<u64>,
    /// The `GapStart` entries without a `GapEnd`.
    depth: u32,
    /// The `GapStart` entries without a `GapRevocation`.
    unrevoked_count: u64,
}

impl Gap {
    pub fn is_open(&self) -> bool {
        self.depth > 0
    }

    /// Whether the trace has all requests that arrived during it, although some were recorded late.
    pub fn is_revoked(&self) -> bool {
        self.unrevoked_count == 0
    }
}

struct Fault {
    description: String,
    effect: Option<FaultEffect>,
    times_us: Range<u64>,
}

pub(super) struct Context {
    pub settings: FindingSettings,
    pub fault_limit: u16,
    pub gaps: Vec<Gap>,
    pub exit_us: Option<u64>,
    /// The indexes in `gaps` of the crashes after which their node has recorded no request.
    crash_indexes: BTreeMap<Node, usize>,
    /// The start of each node's pause, until that node records a request.
    silence_starts_us: BTreeMap<Node, u64>,
    /// The earliest start of a gateway's pause that has not ended.
    pub pause_start_us: Option<u64>,
    faults: BTreeMap<FaultId, Fault>,
    tests: Vec<TestRun>,
    /// The times of each `Clock` entry that changes the offset between the two clocks.
    clock_readings: Vec<(u64, u64)>,
}

impl Context {
    pub fn new(settings: FindingSettings, fault_limit: u16) -> Self {
        let (gaps, exit_us, crash_indexes, pause_start_us, faults, tests, clock_readings) =
            Default::default();
        Self {
            settings,
            fault_limit,
            gaps,
            exit_us,
            crash_indexes,
            silence_starts_us: BTreeMap::new(),
            pause_start_us,
            faults,
            tests,
            clock_readings,
        }
    }

    pub fn apply_event(&mut self, node: Node, time: Bounds, event: Event) {
        let (time_us, is_gap) =
            (time.latest_us, matches!(event, Event::GapStart { .. } | Event::GapEnd { .. }));
        match event {
            Event::Header(header) if header.is_truncated => self.add_gap(node, GapCause::LostEntries, time),
            Event::Clock { unix_ms }
                if self.convert_time(time_us).is_none_or(|ms| ms.abs_diff(unix_ms) > 1) =>
            {
                self.clock_readings.push((time_us, unix_ms));
            }
            Event::GapStart { cause, age_us } => {
                let mut start_us = time.earliest_us.saturating_sub(age_us);
                match cause {
                    GapCause::Pause => _ = self.silence_starts_us.insert(node, start_us),
                    // A lost machine is at first only silent, and its successor cannot date the loss.
                    GapCause::LostEntries => {
                        start_us = start_us.min(self.silence_starts_us.remove(&node).unwrap_or(u64::MAX));
                    }
                    GapCause::Crash | GapCause::UnreadBytes => {}
                }
                self.start_gap(node, cause, start_us)
            }
            Event::GapEnd { cause } => self.end_gap(node, cause, time_us),
            Event::GapRevocation { age_us } => self.revoke_gap(node, time_us.saturating_sub(age_us)),
            Event::FaultStart { fault, description, effect } => {
                self.faults.insert(fault, Fault { description, effect, times_us: time_us..OPEN_END_US });
            }
            Event::FaultEnd { fault } => {
                _ = self.faults.entry(fault).and_modify(|fault| fault.times_us.end = time_us)
            }
            Event::Test { .. } => self.tests.extend(TestRun::parse_event(&event, time_us)),
            Event::AppExit => _ = self.exit_us.get_or_insert(time_us),
            _ => {}
        }
        if is_gap {
            self.pause_start_us = self.find_pause_start();
        }
    }

    pub fn note_request(&mut self, exchange: &Exchange) {
        self.exit_us.take_if(|exit_us| exchange.arrival.earliest_us > *exit_us);
        self.silence_starts_us.remove(&exchange.node);
        // A restarted gateway refuses requests, and so records them, long before it has read its log.
        if let Some(index) = self.crash_indexes.remove(&exchange.node) {
            self.gaps[index].times_us.end = self.gaps[index].times_us.end.min(exchange.time_us);
        }
    }

    pub fn add_gap(&mut self, node: Node, cause: GapCause, time: Bounds) {
        self.start_gap(node, cause, time.earliest_us);
        self.end_gap(node, cause, time.latest_us);
    }

    fn start_gap(&mut self, node: Node, cause: GapCause, mut start_us: u64) {
        if cause == GapCause::Crash {
            // The requests that were waiting in the process's sockets are lost with it.
            let open_gaps = self.gaps.iter_mut().filter(|gap| gap.node == node && gap.is_open());
            for gap in open_gaps.filter(|gap| matches!(gap.cause, GapCause::Pause | GapCause::UnreadBytes)) {
                (gap.depth, gap.times_us.end) = (0, start_us);
                start_us = start_us.min(gap.times_us.start);
            }
        }
        let is_nested = cause == GapCause::UnreadBytes;
        let last_index = self.gaps.iter().rposition(|gap| (gap.node, gap.cause) == (node, cause));
        let is_continued = |gap: &Gap| {
            let merge_distance_us = match is_nested {
                true if gap.is_revoked() => REVOKED_MERGE_DISTANCE_US,
                // No rule can tell gaps that are this close from one.
                true => GAP_BACKOFF_US,
                false => 0,
            };
            gap.is_open() || start_us < gap.times_us.end.saturating_add(merge_distance_us)
        };
        let index = last_index.filter(|index| is_continued(&self.gaps[*index])).unwrap_or_else(|| {
            self.gaps.push(Gap {
                node,
                cause,
                times_us: start_us..OPEN_END_US,
                depth: 0,
                unrevoked_count: 0,
            });
            self.gaps.len() - 1
        });
        let gap = &mut self.gaps[index];
        gap.times_us = gap.times_us.start.min(start_us)..OPEN_END_US;
        gap.depth = if is_nested { gap.depth + 1 } else { 1 };
        gap.unrevoked_count += 1;
        self.crash_indexes.extend((cause == GapCause::Crash).then_some((node, index)));
    }

    fn end_gap(&mut self, node: Node, cause: GapCause, end_us: u64) {
        if let Some(gap) =
            self.gaps.iter_mut().rfind(|gap| (gap.node, gap.cause) == (node, cause) && gap.is_open())
        {
            gap.depth -= 1;
            gap.times_us.end = if gap.is_open() { OPEN_END_US } else { gap.times_us.end.min(end_us) };
        }
    }

    fn revoke_gap(&mut self, node: Node, time_us: u64) {
        let mut gaps =
            self.gaps.iter_mut().filter(|gap| (gap.node, gap.cause) == (node, GapCause::UnreadBytes));
        if let Some(gap) = gaps.rfind(|gap| gap.times_us.start <= time_us) {
            gap.unrevoked_count = gap.unrevoked_count.saturating_sub(1);
        }
    }

    /// The gaps in the gateways' requests that overlap `times_us`, in the order of their entries.
    pub fn list_gaps(&self, times_us: Range<u64>) -> impl Iterator<Item = &Gap> {
        self.gaps.iter().filter(move |gap| {
            matches!(gap.node, Node::Gateway(_) | Node::Supervisor)
                && gap.times_us.start < times_us.end
                && times_us.start < gap.times_us.end
        })
    }

    /// A gateway that is still paused may be on a machine whose entries have not arrived.
    pub fn may_lack_entries(&self, times_us: Range<u64>) -> bool {
        self.list_gaps(times_us)
            .any(|gap| gap.cause == GapCause::LostEntries || (gap.cause == GapCause::Pause && gap.is_open()))
    }

    fn find_pause_start(&self) -> Option<u64> {
        let open_gaps = self.list_gaps(0..OPEN_END_US).filter(|gap| gap.is_open());
        open_gaps.filter(|gap| gap.cause == GapCause::Pause).map(|gap| gap.times_us.start).min()
    }

    /// The time until which an app that sends to `node` may be pausing since `start_us`, if it pauses for up to
    /// `pause_us`. An outage or a gateway's pause may hide its requests, and triple its backoff.
    pub fn compute_pause_end(&self, node: Node, start_us: u64, pause_us: u64) -> u64 {
        let hides_requests =
            |gap: &&Gap| gap.cause == GapCause::Pause || (gap.cause == GapCause::Crash && gap.node == node);
        let gaps = self.list_gaps(start_us..OPEN_END_US).filter(hides_requests);
        gaps.fold(start_us.saturating_add(pause_us), |end_us, gap| {
            let backoff_us =
                (gap.times_us.end - start_us).saturating_mul(3).min(GAP_BACKOFF_US).max(pause_us);
            if gap.times_us.start < end_us {
                end_us.max(gap.times_us.end.saturating_add(backoff_us))
            } else {
                end_us
            }
        })
    }

    pub fn is_fault_active(&self, id: FaultId) -> bool {
        self.faults.get(&id).is_some_and(|fault| fault.times_us.end == OPEN_END_US)
    }

    pub fn describe_fault(&self, id: FaultId) -> Option<String> {
        self.faults.get(&id).map(|fault| fault.description.clone())
    }

    /// The latest fault with `effect` that was in force during `times_us`: a crash at any time, and a delay for at least half.
    pub fn find_fault(&self, effect: FaultEffect, times_us: Range<u64>) -> Option<String> {
        let duration_us = times_us.end.saturating_sub(times_us.start);
        let is_cause = |fault: &&Fault| {
            let overlap_us =
                times_us.end.min(fault.times_us.end).checked_sub(times_us.start.max(fault.times_us.start));
            fault.effect == Some(effect)
                && overlap_us.is_some_and(|us| effect == FaultEffect::CrashesGateway || us >= duration_us / 2)
        };
        self.faults.values().rev().find(is_cause).map(|fault| fault.description.clone())
    }

    /// The Unix time in milliseconds.
    pub fn convert_time(&self, time_us: u64) -> Option<u64> {
        let index = self.clock_readings.partition_point(|(reading_us, _)| *reading_us <= time_us);
        let (reading_us, unix_ms) = self.clock_readings.get(index.saturating_sub(1))?;
        Some(unix_ms.saturating_add_signed(time_us.wrapping_sub(*reading_us).cast_signed() / 1_000))
    }

    /// Whether a test that may have sent a request on `keys` at `time_us` has ended with a failure within `end_times_us`.
    pub fn has_failed_test(&self, keys: &[&str], time_us: u64, end_times_us: Range<u64>) -> bool {
        let mut tests =
            self.tests.iter().filter(|test| test.is_failed && end_times_us.contains(&test.end_us));
        tests.any(|test| attribute_request(&self.tests, keys, time_us, self.exit_us.is_some()).has_test(test))
    }

    /// The test that sent a request on `keys` at `time_us`. All tests are known once the app has exited.
    pub fn find_test(&self, keys: &[&str], time_us: u64) -> Option<String> {
        attribute_request(&self.tests, keys, time_us, self.exit_us.is_some()).get_name().map(Into::into)
    }
}
