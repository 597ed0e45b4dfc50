//! Applies the pages of one gateway's activity to the samples and the leader turns.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use wildgate_api::activity::{ActivityCursor, ActivityEvent, ActivityPage, WriteGroup};
use wildgate_control::attribution::AttributionLog;
use wildgate_control::timeline::{LeaderTurn, SlowWrite};
use wildgate_node::get_unix_time_ms;
use wildgate_types::View;

use super::clock_offset::ClockOffset;
use super::series::SampleSeries;

/// More than an hour, even with short epochs.
const MAX_TURN_COUNT: usize = 20_000;

/// How far one gateway process has been read.
#[derive(Default)]
pub(super) struct ActivityReader {
    pub cursor: ActivityCursor,
    /// The timeline's time minus the gateway's. A slow response can only raise it, so the lowest is kept.
    offset_ms: Option<i64>,
    clock_offset: ClockOffset,
    view: Option<View>,
    /// The pending writes that the samples count as unanswered, by the timeline's time.
    pending_counts: BTreeMap<u64, u64>,
}

impl ActivityReader {
    pub fn get_oldest_pending_ms(&self) -> Option<u64> {
        self.pending_counts.keys().next().copied()
    }

    /// Call before `apply_page`. `round_trip` is that of the page's request, on the local wall clock.
    pub fn sample_clock(&mut self, page: &ActivityPage, round_trip: RangeInclusive<u64>) {
        self.clock_offset.add_sample(page.unix_ms, round_trip);
    }

    pub fn apply_page(
        &mut self,
        page: ActivityPage,
        now_ms: u64,
        series: &mut SampleSeries,
        turns: &mut VecDeque<LeaderTurn>,
        attribution: &mut AttributionLog,
    ) {
        // The pending writes of a process that has ended stay unanswered.
        if page.next.process_id != self.cursor.process_id {
            *self = Self { clock_offset: self.clock_offset, ..Self::default() };
        }
        let measured_ms = now_ms.cast_signed() - page.now_ms.cast_signed();
        let offset_ms = self.offset_ms.unwrap_or(measured_ms).min(measured_ms);
        (self.cursor, self.offset_ms) = (page.next, Some(offset_ms));
        let convert_time = |time_ms: u64| time_ms.saturating_add_signed(offset_ms);
        for event in page.events {
            match event {
                ActivityEvent::WritesEnded(group) => {
                    series.add_writes(WriteGroup { send_ms: convert_time(group.send_ms), ..group });
                }
                ActivityEvent::ViewEntered { time_ms, view, leader } => {
                    self.start_turn(turns, convert_time(time_ms), view, leader.0);
                }
                ActivityEvent::RequestSelected(mut event) => {
                    event.request.time_unix_ms =
                        self.clock_offset.convert_to_local(event.request.time_unix_ms);
                    if event.request.position.is_none() {
                        let age_ms = get_unix_time_ms().saturating_sub(event.request.time_unix_ms);
                        let sample = series.find_sample(now_ms.saturating_sub(age_ms));
                        *sample.selection_counts.entry(event.fault_id).or_default() += 1;
                    }
                    attribution.add_selection(*event);
                }
            }
        }
        if let Some(turn) = self.find_current_turn(turns) {
            turn.end_ms = now_ms;
        }
        let pending = page.pending_counts.into_iter().map(|(send_ms, count)| (convert_time(send_ms), count));
        self.replace_pending(pending, now_ms, series);
    }

    /// A turn is extended only while a gateway observes it.
    fn find_current_turn<'a>(&self, turns: &'a mut VecDeque<LeaderTurn>) -> Option<&'a mut LeaderTurn> {
        turns.back_mut().filter(|turn| Some(turn.view) == self.view)
    }

    /// Of several gateways, the first to be read reports a turn.
    fn start_turn(&mut self, turns: &mut VecDeque<LeaderTurn>, start_ms: u64, view: View, leader: u16) {
        if let Some(turn) = self.find_current_turn(turns).filter(|turn| turn.view < view) {
            (turn.end_ms, turn.is_timed_out) = (start_ms.max(turn.start_ms), turn.view.epoch == view.epoch);
        }
        self.view = Some(view);
        if turns.back().is_none_or(|turn| turn.view < view) {
            // A turn that ended before the network was ready is not part of the timeline.
            turns.pop_back_if(|_| start_ms == 0);
            turns.push_back(LeaderTurn { start_ms, end_ms: start_ms, view, leader, is_timed_out: false });
            turns.drain(..turns.len().saturating_sub(MAX_TURN_COUNT));
        }
    }

    fn replace_pending(
        &mut self,
        pending: impl Iterator<Item = (u64, u64)>,
        now_ms: u64,
        series: &mut SampleSeries,
    ) {
        for (send_ms, count) in std::mem::take(&mut self.pending_counts) {
            series.find_sample(send_ms).unanswered_write_count -= count;
        }
        for (send_ms, count) in pending {
            // A time after the end would select another sample once the series has grown.
            let send_ms = send_ms.min(series.get_end_ms().saturating_sub(1));
            *self.pending_counts.entry(send_ms).or_default() += count;
            let sample = series.find_sample(send_ms);
            sample.unanswered_write_count += count;
            let latency_ms = now_ms.saturating_sub(send_ms);
            // The send time of a pending write is approximate, so only a long wait is worth showing.
            if latency_ms >= super::series::SAMPLE_INTERVAL_MS {
                sample.slowest_write = sample.slowest_write.max(Some(SlowWrite { latency_ms, send_ms }));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{Epoch, ValidatorIndex};

    use super::*;

    fn create_page(
        process_id: u64,
        now_ms: u64,
        views: &[(u64, u64, u32)],
        pending: &[(u64, u64)],
    ) -> ActivityPage {
        let create_event = |&(time_ms, epoch, attempt)| ActivityEvent::ViewEntered {
            time_ms,
            view: View::new(Epoch(epoch), attempt),
            leader: ValidatorIndex(3),
        };
        ActivityPage {
            next: ActivityCursor { process_id, event_index: 0 },
            now_ms,
            unix_ms: 0,
            events: views.iter().map(create_event).collect(),
            pending_counts: pending.iter().copied().collect(),
        }
    }

    #[test]
    fn restarted_gateway_leaves_a_gap_in_the_turns_and_its_pending_writes_unanswered() {
        let (mut reader, mut series, mut turns) = <(ActivityReader, SampleSeries, VecDeque<_>)>::default();
        for (now_ms, page) in [
            (1_000, create_page(1, 6_000, &[(10, 0, 0), (4_000, 1, 0), (5_400, 1, 1)], &[(5_900, 4)])),
            (2_000, create_page(1, 7_000, &[(6_500, 2, 0)], &[(5_900, 1), (6_900, 2)])),
            (9_000, create_page(2, 500, &[(300, 2, 4)], &[])),
        ] {
            series.extend_to(now_ms);
            reader.apply_page(page, now_ms, &mut series, &mut turns, &mut AttributionLog::default());
        }
        let spans: Vec<_> =
            turns.iter().map(|turn| (turn.start_ms, turn.end_ms, turn.is_timed_out)).collect();
        assert_eq!(
            spans,
            [(0, 400, true), (400, 1_500, false), (1_500, 2_000, false), (8_800, 9_000, false)]
        );
        let counts: Vec<_> = series.samples[..3].iter().map(|sample| sample.unanswered_write_count).collect();
        assert_eq!((counts, reader.get_oldest_pending_ms()), (vec![1, 2, 0], None));
        assert_eq!(series.samples[0].slowest_write, Some(SlowWrite { latency_ms: 1_100, send_ms: 900 }));
    }
}
