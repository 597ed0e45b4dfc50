//! When rounds fall due: by the clock, or on demand when the operator has verified their closure.

use std::collections::VecDeque;

use wildgate_beacon::{get_current_round, get_due_time_ms};
use wildgate_types::{Parameters, Round};

/// An older round counts as due from the earliest closure that is kept.
const MAX_CLOSURE_COUNT: usize = 4_096;

pub struct Timetable {
    parameters: Parameters,
    /// Each verified closure's highest round and Unix time, in ascending order of round.
    closures: VecDeque<(Round, u64)>,
}

impl Timetable {
    pub fn new(parameters: Parameters) -> Self {
        Self { parameters, closures: VecDeque::new() }
    }

    pub fn get_closed_round(&self) -> Round {
        self.closures.back().map_or(Round(0), |(round, _)| *round)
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
        if !self.parameters.is_on_demand() {
            return get_current_round(&self.parameters, clock_ms);
        }
        self.closures.iter().rfind(|(_, time_ms)| *time_ms <= clock_ms).map_or(Round(0), |(round, _)| *round)
    }

    /// `u64::MAX` for an on-demand round that is not closed.
    pub fn get_due_time_ms(&self, round: Round) -> u64 {
        if !self.parameters.is_on_demand() {
            return get_due_time_ms(&self.parameters, round);
        }
        let index = self.closures.partition_point(|(closed_round, _)| *closed_round < round);
        self.closures.get(index).map_or(u64::MAX, |(_, time_ms)| *time_ms)
    }
}
