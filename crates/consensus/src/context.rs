//! What every part of a replica may read. Only the replica changes it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use wildgate_types::{Committee, ValidatorIndex, View, WriterMacKey};

use crate::schedule::Schedule;
use crate::timing::Timing;

pub(crate) struct Context {
    pub committee: Arc<Committee>,
    pub index: ValidatorIndex,
    /// By writer.
    pub mac_keys: Vec<WriterMacKey>,
    /// See `Now::elapsed`.
    pub now: Duration,
    /// See `Now::unix_ms`.
    pub unix_ms: u64,
    pub timing: Timing,
    /// The slow path's interval, in multiples of `RETRANSMISSION_INTERVAL`. The validators take turns within it.
    pub slow_path_factor: u32,
    pub view: View,
    pub leader: ValidatorIndex,
    /// The leaders of the current epoch.
    pub schedule: Schedule,
    /// The validators that are known to be unreachable.
    pub disconnected: BTreeSet<ValidatorIndex>,
    /// See `Replica::allow_learners`.
    pub allows_learners: bool,
    /// The fewest validators among which a leader selects learners.
    pub min_learner_network_size: usize,
}

impl Context {
    pub fn is_leader(&self) -> bool {
        self.leader == self.index
    }

    /// Whether this validator is among the one in `slow_path_factor²` that apply a rule for speed toward `recipient`.
    /// All validators may have the same reason to, and one message suffices.
    pub fn is_sampled_for(&self, recipient: ValidatorIndex) -> bool {
        let offset = u64::from(recipient.0) + self.view.epoch.0 + u64::from(self.view.attempt);
        (u64::from(self.index.0) + offset).is_multiple_of(self.slow_path_factor.pow(2).into())
    }

    pub fn is_current_or_next_leader(&self, validator: ValidatorIndex) -> bool {
        validator == self.leader
            || validator == self.schedule.get_leader(self.view.get_next_attempt().attempt)
    }

    /// All validators, starting with the leader of the next attempt.
    pub fn list_successors(&self) -> Vec<ValidatorIndex> {
        self.schedule.list_successors(self.view.attempt)
    }
}
