//! Withholds each early round until two operators have stored it, so that any two replies to a writer list it.

use std::collections::{BTreeMap, BTreeSet};

use wildgate_types::limits::{MAX_EARLY_ROUND_COUNT, OPERATOR_COUNT};
use wildgate_types::{EarlyRound, OperatorIndex, Round};

use crate::Recipient;

pub(crate) struct UnreleasedRound {
    pub early: EarlyRound,
    pub recipients: BTreeSet<Recipient>,
    /// The first operator that has acknowledged the round.
    first_operator: Option<OperatorIndex>,
}

#[derive(Default)]
pub(crate) struct EarlyRelease {
    pub rounds: BTreeMap<Round, UnreleasedRound>,
    /// By requester: the revision that must be stored before each round is acknowledged.
    ack_requests: [BTreeMap<Round, u64>; OPERATOR_COUNT],
    /// Counts the changes to the content of the early rounds' file.
    pub revision: u64,
    /// `None` for an operator without a file, as in the simulator.
    pub stored_revision: Option<u64>,
}

impl EarlyRelease {
    pub fn withhold_round(&mut self, early: EarlyRound) {
        let unreleased = UnreleasedRound { early, recipients: BTreeSet::new(), first_operator: None };
        self.rounds.entry(early.published.round).or_insert(unreleased);
    }

    /// A request beyond `MAX_EARLY_ROUND_COUNT` is dropped, and `requester` repeats it.
    pub fn request_ack(&mut self, requester: OperatorIndex, round: Round) {
        let requests = &mut self.ack_requests[requester.to_usize()];
        if requests.len() < MAX_EARLY_ROUND_COUNT {
            requests.entry(round).or_insert(self.revision);
        }
    }

    /// The stored rounds for which `requester` awaits an acknowledgement.
    pub fn take_stored_rounds(&mut self, requester: OperatorIndex) -> Vec<Round> {
        let stored_revision = self.stored_revision.unwrap_or(self.revision);
        let requests = &mut self.ack_requests[requester.to_usize()];
        requests.extract_if(.., |_, revision| *revision <= stored_revision).map(|(round, _)| round).collect()
    }

    /// Returns the recipients of `round` if `operator` is the second one that has stored it.
    pub fn record_ack(&mut self, operator: OperatorIndex, round: Round) -> Option<BTreeSet<Recipient>> {
        if *self.rounds.get_mut(&round)?.first_operator.get_or_insert(operator) == operator {
            return None;
        }
        self.rounds.remove(&round).map(|unreleased| unreleased.recipients)
    }
}
