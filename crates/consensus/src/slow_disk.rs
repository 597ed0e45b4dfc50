//! Keeps probes from blocking the voting thread while fsyncs are slow.
//!
//! A probe's reply follows an fsync, so that the producer measures what a vote takes. On a slow disk each proposal would
//! wait behind such fsyncs, and on a saturated one they take the votes' share. There the reply waits on a timer instead,
//! for as long as the latest fsyncs took.

use std::collections::BTreeSet;
use std::time::Duration;

use wildgate_types::ProducerId;
use wildgate_types::limits::MAX_WRITER_COUNT;

use crate::context::Context;
use crate::timers::{Timer, Timers};

/// An fsync is slow if it takes the configured block interval, within these bounds: the disk then limits the chain.
/// A faster one blocks too briefly to matter, and measuring it again detects a stall of the disk.
const SLOW_FSYNC_TIME_BOUNDS: (Duration, Duration) = (Duration::from_millis(25), Duration::from_millis(100));
/// A measurement is valid for this multiple of its duration or of the upper bound, whichever is longer.
/// So probes block the thread for at most a fifth of the time.
const LIFETIME_FACTOR: u32 = 4;
/// Further probes are answered after an fsync.
const MAX_DELAYED_PROBE_COUNT: usize = 4 * MAX_WRITER_COUNT;

#[derive(Default)]
pub(crate) struct SlowDisk {
    /// Of the latest two fsyncs. Only the shorter one counts, since a single one may have spanned a pause of the process.
    fsync_times: [Duration; 2],
    fsync_end_time: Duration,
    /// The time of the reply, the sender and the id of each probe.
    delayed_probes: BTreeSet<(Duration, ProducerId, u64)>,
}

impl SlowDisk {
    pub fn record_fsync(&mut self, end_time: Duration, duration: Duration) {
        (self.fsync_times, self.fsync_end_time) = ([duration, self.fsync_times[0]], end_time);
    }

    pub fn get_fsync_time(&self) -> Duration {
        self.fsync_times[0].min(self.fsync_times[1])
    }

    /// Returns `false` if the probe is to be answered now, after an fsync.
    pub fn delay_probe(&mut self, context: &Context, producer: ProducerId, probe_id: u64) -> bool {
        let (now, fsync_time) = (context.now, self.get_fsync_time());
        let (min_time, max_time) = SLOW_FSYNC_TIME_BOUNDS;
        let is_delayed = fsync_time >= context.timing.get_min_block_interval().clamp(min_time, max_time)
            && now < self.fsync_end_time + fsync_time.max(max_time) * LIFETIME_FACTOR
            && self.delayed_probes.len() < MAX_DELAYED_PROBE_COUNT;
        if is_delayed {
            self.delayed_probes.insert((now + fsync_time, producer, probe_id));
        }
        is_delayed
    }

    pub fn take_due_probe(&mut self, timers: &mut Timers) -> Option<(ProducerId, u64)> {
        let &(time, producer, probe_id) = self.delayed_probes.first()?;
        timers.poll_timer(Timer::ProbeReply, time).then(|| {
            self.delayed_probes.pop_first();
            (producer, probe_id)
        })
    }
}
