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

/// All validators reach a segment's end in the same block. They seal it one after the other, this far apart.
const STAGGER_INTERVAL: Duration = Duration::from_millis(300);
/// Larger networks share the time of this many validators.
const MAX_STAGGERED_COUNT: usize = 100;
/// The share of the next segment by which the last validator has sealed, however fast the log grows.
const MAX_EXCESS_FILL: f64 = 0.5;

pub struct SealSchedule {
    /// This node's turn, from 0 to 1.
    turn: f64,
    delay: Duration,
    start_time: Instant,
    /// When a segment was first seen complete.
    due_time: Option<Instant>,
    /// The committed height at the last attempt.
    attempted_height: Height,
}

impl SealSchedule {
    pub fn new(owner: Peer, validator_count: usize, now: Instant) -> Self {
        let turn = match owner {
            Peer::Validator(index) => index.to_usize() as f64 / validator_count as f64,
            _ => 0.5,
        };
        let delay = (STAGGER_INTERVAL * validator_count.min(MAX_STAGGERED_COUNT) as u32).mul_f64(turn);
        Self { turn, delay, start_time: now, due_time: None, attempted_height: Height(0) }
    }

    /// Whether to seal now. `fill` is from [`SegmentLimits::compute_fill`].
    pub fn poll_turn(&mut self, now: Instant, fill: f64, committed_height: Height) -> bool {
        self.due_time = (fill >= 1.0).then(|| self.due_time.unwrap_or(now));
        let Some(due_time) = self.due_time else { return false };
        // After a launch on long logs, all nodes have the excess at once.
        let wait_start = if fill >= 1.0 + self.turn * MAX_EXCESS_FILL { self.start_time } else { due_time };
        let is_due = now >= wait_start + self.delay && committed_height > self.attempted_height;
        if is_due {
            (self.due_time, self.attempted_height) = (None, committed_height);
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

    /// The poll at which each of 100 validators seals, if a segment ends at poll 0 and the next takes `poll_count` polls.
    fn list_seal_polls(poll_count: u32) -> Vec<u32> {
        let (launch_time, interval) = (Instant::now(), Duration::from_millis(100));
        let find_poll = |index| {
            let mut schedule = SealSchedule::new(Peer::Validator(ValidatorIndex(index)), 100, launch_time);
            let is_turn = |&poll: &u32| {
                let fill = 1.0 + f64::from(poll) / f64::from(poll_count);
                schedule.poll_turn(launch_time + interval * (1_000 + poll), fill, Height(1))
            };
            (0..).find(is_turn).unwrap()
        };
        (0..100).map(find_poll).collect()
    }

    #[test]
    fn validators_seal_in_turn_on_a_stalled_chain_and_within_half_a_segment_on_a_fast_one() {
        for (poll_count, max_poll) in [(u32::MAX, 300), (400, 200)] {
            let polls = list_seal_polls(poll_count);
            assert!(polls.is_sorted_by(|first, second| first < second) && polls[99] <= max_poll, "{polls:?}");
        }
    }
}
