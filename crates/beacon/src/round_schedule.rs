//! When rounds fall due for an operator: by its clock, or on demand when it has verified their closure.

use std::collections::VecDeque;

use wildgate_types::{Block, CommittedSegment, Round};

use crate::{RoundPolicy, get_due_time_ms};

/// An older round counts as due from the earliest closure that is kept.
const MAX_CLOSURE_COUNT: usize = 4_096;

pub struct RoundSchedule {
    policy: RoundPolicy,
    /// Each verified closure's highest round and Unix time, in ascending order of round.
    closures: VecDeque<(Round, u64)>,
}

impl RoundSchedule {
    pub fn new(policy: RoundPolicy) -> Self {
        Self { policy, closures: VecDeque::new() }
    }

    pub fn get_closed_round(&self) -> Round {
        self.closures.back().map_or(Round(0), |(round, _)| *round)
    }

    /// The round that `segment` would close, if that is news. The caller has to verify the segment.
    pub fn find_new_closure(&self, segment: &CommittedSegment) -> Option<Round> {
        let clocks = segment.blocks.iter().flat_map(Block::list_headers).filter_map(|header| header.clock);
        let round = clocks.filter_map(|clock| self.policy.get_closed_round(clock)).max()?;
        (round > self.get_closed_round()).then_some(round)
    }

    /// `round` must be above `get_closed_round`.
    pub fn close_round(&mut self, round: Round, unix_ms: u64) {
        if self.closures.len() == MAX_CLOSURE_COUNT {
            self.closures.pop_front();
        }
        self.closures.push_back((round, unix_ms));
    }

    /// The highest round that is due at `clock_ms`. An early clock cannot anticipate a closure.
    pub fn get_due_round(&self, clock_ms: u64) -> Round {
        if let Some(round) = self.policy.get_clock_round(clock_ms) {
            return round;
        }
        self.closures.iter().rfind(|(_, time_ms)| *time_ms <= clock_ms).map_or(Round(0), |(round, _)| *round)
    }

    /// `u64::MAX` for an on-demand round that is not closed.
    pub fn get_due_time_ms(&self, round: Round) -> u64 {
        if let Some(parameters) = self.policy.get_time_parameters() {
            return get_due_time_ms(parameters, round);
        }
        let index = self.closures.partition_point(|(closed_round, _)| *closed_round < round);
        self.closures.get(index).map_or(u64::MAX, |(_, time_ms)| *time_ms)
    }
}
