//! Tracks the rounds that anyone can request, because this operator and one peer both drift ahead.
//!
//! A round that was requested is also an early round, so an omission here leaves no draw on a known value timely.

use std::collections::VecDeque;

use wildgate_types::{EarlyRound, Round};

/// Bounds the replies. A draw usually has its cutoff before the next step.
const MAX_STEP_COUNT: usize = 16;
/// Two drifting operators compute a new round in every period, so after this many without one the peer has stopped.
const TIMEOUT_ROUND_COUNT: u64 = 2;

#[derive(Default)]
pub(crate) struct DriftSteps {
    /// Each starts at round 1. Their last rounds ascend, and each has the `saved_height` at which the drift reached it.
    steps: VecDeque<EarlyRound>,
    /// The last due round at which `steps` hold.
    expiry_round: Round,
}

impl DriftSteps {
    /// Both clocks have reached the last round of `early`, which is above `due_round`.
    pub fn record_round(&mut self, early: EarlyRound, due_round: Round) {
        if due_round > self.expiry_round {
            self.steps.clear();
        }
        self.expiry_round = Round(due_round.0 + TIMEOUT_ROUND_COUNT);
        if self.steps.back().is_some_and(|last| last.published.round >= early.published.round) {
            return;
        }
        self.steps.pop_back_if(|last| last.saved_height >= early.saved_height);
        if self.steps.len() == MAX_STEP_COUNT {
            self.steps.pop_front();
        }
        self.steps.push_back(EarlyRound { first_round: Round(1), ..early });
    }

    pub fn list_steps(&self, due_round: Round) -> impl Iterator<Item = EarlyRound> {
        self.steps.iter().copied().filter(move |_| due_round <= self.expiry_round)
    }
}
