//! When a producer verified the commits of one producer's draws that have no cutoff yet.

use std::collections::VecDeque;
use std::time::Duration;

use wildgate_types::{Digest, Height, Round};

use crate::uncovered_batches::UncoveredBatches;

/// Beyond this count, as in an outage of two operators, the commits with one `clock_round` share the last one's time.
const MAX_EXACT_TIME_COUNT: usize = 256;

/// All blocks up to `height` were committed at least `age` ago.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitTime {
    pub height: Height,
    /// That of the block at `height`. `None` if release 0.3.0 stored the entry.
    pub block_hash: Option<Digest>,
    /// The round that was due within `CLOCK_MARGIN_MS` on the producer's wall clock.
    pub clock_round: Round,
    pub age: Duration,
}

/// A `CommitTime` whose `age` refers to `reference_time` on the producer's monotonic clock.
#[derive(Clone, Copy)]
struct CommitEntry {
    commit: CommitTime,
    reference_time: Duration,
}

impl CommitEntry {
    fn compute_time(&self, now: Duration) -> CommitTime {
        CommitTime { age: self.commit.age + now.saturating_sub(self.reference_time), ..self.commit }
    }
}

/// Ascending by height.
#[derive(Default)]
pub(crate) struct CommitTimes(VecDeque<CommitEntry>);

impl CommitTimes {
    pub fn get_last_height(&self) -> Option<Height> {
        self.0.back().map(|entry| entry.commit.height)
    }

    /// `commit.height` must be above `get_last_height`.
    pub fn push_time(&mut self, now: Duration, commit: CommitTime) {
        if self.0.len() > MAX_EXACT_TIME_COUNT {
            self.0.pop_back_if(|last| last.commit.clock_round == commit.clock_round);
        }
        self.0.push_back(CommitEntry { commit, reference_time: now });
    }

    /// Prepends those of `commits` that name one of `batches`. An earlier process stored them, possibly on another chain.
    /// Their ages refer to `reference_time`.
    pub fn restore_times(
        &mut self,
        reference_time: Duration,
        mut commits: Vec<CommitTime>,
        batches: &UncoveredBatches,
    ) {
        commits.retain(|commit| batches.contains_commit(commit));
        commits.sort_by_key(|commit| commit.height);
        let Some(last_commit) = commits.last() else { return };
        self.remove_times_before(last_commit.height.get_next());
        for commit in commits.into_iter().rev() {
            self.0.push_front(CommitEntry { commit, reference_time });
        }
    }

    pub fn remove_times_before(&mut self, height: Height) {
        while self.0.pop_front_if(|entry| entry.commit.height < height).is_some() {}
    }

    /// The first entry that includes the block at `height`.
    pub fn find_time(&self, now: Duration, height: Height) -> Option<CommitTime> {
        let index = self.0.partition_point(|entry| entry.commit.height < height);
        Some(self.0.get(index)?.compute_time(now))
    }

    pub fn list_times(&self, now: Duration) -> Vec<CommitTime> {
        self.0.iter().map(|entry| entry.compute_time(now)).collect()
    }
}
