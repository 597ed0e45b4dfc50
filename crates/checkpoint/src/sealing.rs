//! Seals the complete segments of an active file, and decides when to do so.
//!
//! The checkpoint is computed from the previous one and the sealed blocks, so the voting thread does no work for it.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::ensure;
use wildgate_directory::disk_space::read_free_bytes;
use wildgate_storage::{LogReader, Rotation, SharedLog};
use wildgate_types::{Height, History, OFFERED_CHECKPOINT_COUNT, Peer};

use crate::boundaries::SegmentLimits;
use crate::restore::RestoredChain;

/// All validators reach a segment's end in the same block. They seal it one after the other, at most this far apart.
const STAGGER_INTERVAL: Duration = Duration::from_millis(400);
/// Larger networks share the time of this many validators.
const MAX_STAGGERED_COUNT: usize = 100;
/// The share of the next segment over which the turns are spread, at the rate at which the last one grew. A seal also
/// copies that excess, so a higher share lowers the rate of the work and raises its total.
const SPREAD_FILL: f64 = 0.75;
/// The share of the next segment by which the last validator has sealed, even if the log grows faster than before.
const MAX_EXCESS_FILL: f64 = 1.0;
/// The same for the first validator.
const MIN_EXCESS_FILL: f64 = 0.25;

/// The turns follow the time and not the fill. Validators defer their commits, and then all see the fill rise at once,
/// at a change of the leader.
pub struct SealSchedule {
    /// This node's turn, from 0 to 1.
    turn: f64,
    /// The longest time over which the turns are spread.
    max_spread: Duration,
    start_time: Instant,
    /// The time and the fill of the first poll since the last attempt.
    first_poll: Option<(Instant, f64)>,
    /// This node's turn for the segment that is complete.
    seal_time: Option<Instant>,
    /// The committed height at the last attempt.
    attempted_height: Height,
}

impl SealSchedule {
    pub fn new(owner: Peer, validator_count: usize, now: Instant) -> Self {
        let turn = match owner {
            Peer::Validator(index) => index.to_usize() as f64 / validator_count as f64,
            _ => 0.5,
        };
        let max_spread = STAGGER_INTERVAL * validator_count.min(MAX_STAGGERED_COUNT) as u32;
        Self {
            turn,
            max_spread,
            start_time: now,
            first_poll: None,
            seal_time: None,
            attempted_height: Height(0),
        }
    }

    /// Whether to seal now. `fill` is from [`SegmentLimits::compute_fill`].
    pub fn poll_turn(&mut self, now: Instant, fill: f64, committed_height: Height) -> bool {
        let (first_time, first_fill) = *self.first_poll.get_or_insert((now, fill));
        let compute_seal_time = || {
            let spread_s = SPREAD_FILL * (now - first_time).as_secs_f64() / (fill - first_fill);
            let spread = Duration::try_from_secs_f64(spread_s)
                .map_or(self.max_spread, |spread| spread.min(self.max_spread));
            now + spread.mul_f64(self.turn)
        };
        self.seal_time = (fill >= 1.0).then(|| self.seal_time.unwrap_or_else(compute_seal_time));
        let Some(seal_time) = self.seal_time else { return false };
        // After a launch on long logs, all nodes have the excess at once.
        let is_overfull = fill >= 1.0 + MIN_EXCESS_FILL + self.turn * (MAX_EXCESS_FILL - MIN_EXCESS_FILL)
            && now >= self.start_time + self.max_spread.mul_f64(self.turn);
        let is_due = (now >= seal_time || is_overfull) && committed_height > self.attempted_height;
        if is_due {
            (self.first_poll, self.seal_time, self.attempted_height) = (None, None, committed_height);
        }
        is_due
    }
}

/// Sealing copies the active file. A node that filled the disk with that would stop the validators that share it.
pub fn check_free_space(directory: &Path, limits: &SegmentLimits, reader: &LogReader) -> anyhow::Result<()> {
    let (free_bytes, required_bytes) =
        (read_free_bytes(directory).unwrap_or(u64::MAX), limits.estimate_bytes(reader.measure_unsealed()));
    ensure!(
        free_bytes >= required_bytes,
        "the disk has {free_bytes} free bytes, and the nodes' copies may take {required_bytes}"
    );
    Ok(())
}

/// Blocks on the disk.
pub fn seal_segments(
    log: &impl SharedLog,
    owner: Peer,
    directory: &Path,
    limits: &SegmentLimits,
) -> anyhow::Result<()> {
    let mut rotation = log.with_log(|log| Rotation::new(log, owner))?;
    let reader = rotation.get_reader().clone();
    let (mut chain, sealed_height) =
        (RestoredChain::new(directory, &limits.committee), reader.get_sealed_height());
    if let Some(bytes) = reader.read_checkpoint()? {
        chain.load_checkpoint(directory, &bytes)?;
    }
    let heights = (sealed_height.0 + 1..rotation.get_committed_height().0).map(Height);
    let mut blocks = heights.map_while(|height| reader.read_block(height));
    while let (segment, true) = limits.take_segment(&mut blocks) {
        rotation.seal_blocks(&segment)?;
        segment.iter().for_each(|block| chain.state.append_block(block));
        // If segments end quickly, each validator's rotations end at other ones.
        let remaining_count = rotation.get_committed_height().0 - chain.state.chain.get_height().0;
        if remaining_count <= (OFFERED_CHECKPOINT_COUNT * segment.len()) as u64 {
            rotation.record_checkpoint(&chain.state.encode_state());
        }
    }
    if chain.state.chain.get_height() > sealed_height {
        rotation.finish(&chain.state.encode_state(), log)?;
        tracing::debug!(height = %reader.get_sealed_height(), "sealed the log");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use wildgate_types::ValidatorIndex;

    use super::*;

    /// The poll at which each of 100 validators seals, of ten a second. The segment ends at poll 0, 100 s after the launch.
    fn list_seal_polls(get_fill: impl Fn(i32) -> f64) -> Vec<i32> {
        let (launch_time, interval) = (Instant::now(), Duration::from_millis(100));
        let find_poll = |index| {
            let mut schedule = SealSchedule::new(Peer::Validator(ValidatorIndex(index)), 100, launch_time);
            let is_turn = |&poll: &i32| {
                schedule.poll_turn(launch_time + interval * (1_000 + poll) as u32, get_fill(poll), Height(1))
            };
            (-1_000..).filter(|&poll| get_fill(poll) >= 0.0).find(is_turn).unwrap()
        };
        (0..100).map(find_poll).collect()
    }

    #[test]
    fn validators_seal_in_turn_on_a_stalled_chain_and_before_the_next_segment_ends_on_a_fast_one() {
        let stalled = list_seal_polls(|poll| if poll < 0 { 0.5 } else { 1.0 });
        let steady = list_seal_polls(|poll| 1.0 + f64::from(poll) / 200.0);
        let accelerated = list_seal_polls(|poll| 1.0 + f64::from(poll) / if poll < 0 { 1e6 } else { 200.0 });
        for (polls, max_poll) in [(stalled, 400), (steady, 150), (accelerated, 200)] {
            assert!(polls.is_sorted_by(|first, second| first < second) && polls[99] <= max_poll, "{polls:?}");
        }
    }

    #[test]
    fn commits_in_bursts_cause_no_burst_of_seals() {
        let polls = list_seal_polls(|poll| 1.0 + f64::from(poll.div_euclid(50)) / 8.0);
        assert!(polls.windows(5).all(|polls| polls[4] - polls[0] >= 10), "{polls:?}");
    }
}
