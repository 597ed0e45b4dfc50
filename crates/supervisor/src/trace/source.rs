//! The coordinator's cursor in the trace of one machine, and the conversion of that machine's times.

use std::ops::RangeInclusive;

use axum::body::Bytes;
use wildgate_trace::peek_entry;

use super::machine::TracePage;

/// Two clocks drift apart by at most one part in this many. NTP slews one by up to 500 ppm.
const DRIFT_DIVISOR: u64 = 1_000;

/// The remote clock minus the local one was within `error_us` of `offset_us` at `local_us`.
#[derive(Clone, Copy)]
struct ClockSample {
    offset_us: i64,
    error_us: u64,
    local_us: u64,
}

impl ClockSample {
    fn compute_error_us(self, local_us: u64) -> u64 {
        self.error_us + local_us.abs_diff(self.local_us) / DRIFT_DIVISOR
    }

    /// Returns the local time, and its error.
    fn convert_time(self, remote_us: u64) -> (u64, u64) {
        let local_us = remote_us.saturating_add_signed(-self.offset_us);
        (local_us, self.compute_error_us(local_us))
    }
}

#[derive(Default)]
pub(super) struct TraceSource {
    machine: usize,
    pub instance_id: u64,
    pub offset: u64,
    /// On the local clock: the machine has no further entry before it.
    pub watermark_us: u64,
    /// Of its latest entry.
    last_time_us: u64,
    /// The one with the smallest error.
    clock: Option<ClockSample>,
}

/// An entry is decoded only when the checker takes it, so that a backlog needs no allocations and stays compact.
pub(super) struct EncodedEntry {
    /// This and `clock_error_us` replace those in `bytes`.
    pub time_us: u64,
    pub clock_error_us: u32,
    /// `None` for an entry of the coordinator itself.
    pub machine: Option<usize>,
    pub bytes: Bytes,
}

impl EncodedEntry {
    /// Moves the entry to `min_time_us` if it is earlier, and adds the difference to its error.
    pub fn delay_until(&mut self, min_time_us: u64) {
        let delay_us = min_time_us.saturating_sub(self.time_us);
        self.time_us += delay_us;
        self.clock_error_us = self.clock_error_us.saturating_add(delay_us.try_into().unwrap_or(u32::MAX));
    }
}

impl TraceSource {
    pub fn new(machine: usize) -> Self {
        Self { machine, ..Self::default() }
    }

    /// Appends the entries of `page` to `output`, on the local clock. `round_trip_us` is `None` for the local machine.
    /// Returns whether entries before or in `page` are lost.
    pub fn add_page(
        &mut self,
        page: TracePage,
        round_trip_us: Option<RangeInclusive<u64>>,
        output: &mut Vec<EncodedEntry>,
    ) -> bool {
        if page.instance_id != self.instance_id {
            (self.instance_id, self.offset, self.clock) = (page.instance_id, 0, None);
        }
        let (first_index, mut bytes) = (output.len(), Bytes::from(page.bytes));
        while let Some((byte_count, time_us)) = peek_entry(&bytes) {
            let (machine, bytes) = (Some(self.machine), bytes.split_to(byte_count));
            output.push(EncodedEntry { time_us, clock_error_us: 0, machine, bytes });
        }
        let is_lost = page.offset != self.offset || !bytes.is_empty();
        self.offset = page.next_offset;
        let Some((send_us, receive_us)) = round_trip_us.map(RangeInclusive::into_inner) else {
            self.watermark_us = page.watermark_us;
            return is_lost;
        };
        let local_us = send_us.midpoint(receive_us);
        let offset_us = page.now_us.wrapping_sub(local_us).cast_signed();
        let sample = ClockSample { offset_us, error_us: receive_us - local_us, local_us };
        let clock = self.clock.filter(|clock| clock.compute_error_us(local_us) < sample.error_us);
        let clock = *self.clock.insert(clock.unwrap_or(sample));
        // A new sample must not move an entry before those of the last page.
        let min_time_us = self.last_time_us;
        for entry in &mut output[first_index..] {
            let (time_us, error_us) = clock.convert_time(entry.time_us);
            (entry.time_us, entry.clock_error_us) = (time_us, error_us.try_into().unwrap_or(u32::MAX));
            entry.delay_until(min_time_us);
            self.last_time_us = self.last_time_us.max(entry.time_us);
        }
        self.watermark_us = match page.watermark_us == page.now_us {
            true => send_us,
            false => clock.convert_time(page.watermark_us).0,
        };
        is_lost
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use wildgate_trace::{Entry, Event, Node};

    use super::*;

    /// The remote clock has any offset and drifts, and each direction of a round trip takes up to 200 ms.
    #[test]
    fn true_time_of_a_remote_entry_is_within_its_error() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let (offset_us, drift_ppm) =
                (random.random_range(0..1 << 41), random.random_range(999_100..1_000_900));
            let read_remote_clock =
                |local_us: u64| offset_us + (local_us - (1 << 40)) * drift_ppm / 1_000_000;
            let (mut source, mut now_us, mut entries) = (TraceSource::default(), 1 << 40, Vec::new());
            for offset in 0..50 {
                let [true_us, send_us, drain_us, receive_us] = [(); 4].map(|()| {
                    now_us += random.random_range(10..200_000) >> random.random_range(0..4);
                    now_us
                });
                let (time_us, now_us) = (read_remote_clock(true_us), read_remote_clock(drain_us));
                let mut page = TracePage {
                    offset,
                    next_offset: offset + 1,
                    now_us,
                    watermark_us: now_us,
                    ..TracePage::default()
                };
                Entry { time_us, clock_error_us: 0, node: Node::Gateway(0), event: Event::AppExit }
                    .encode_binary(&mut page.bytes);
                assert!(!source.add_page(page, Some(send_us..=receive_us), &mut entries), "seed={seed}");
                let entry = entries.last().unwrap();
                assert!(
                    entry.time_us.abs_diff(true_us) <= u64::from(entry.clock_error_us) + 1,
                    "seed={seed}"
                );
            }
            assert!(entries.is_sorted_by_key(|entry| entry.time_us), "seed={seed}");
        }
    }

    #[test]
    fn deleted_or_damaged_entries_are_reported_as_lost() {
        let mut source = TraceSource::default();
        for (instance_id, offset, bytes, expected) in
            [(1, 0, vec![], false), (1, 3, vec![], true), (2, 0, vec![], false), (2, 1, vec![7], true)]
        {
            let page =
                TracePage { instance_id, offset, next_offset: offset + 1, bytes, ..TracePage::default() };
            assert_eq!(source.add_page(page, None, &mut Vec::new()), expected, "offset={offset}");
        }
    }
}
