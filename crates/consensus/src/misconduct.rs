//! Turns two votes at one rank into a proof of misconduct. One proof per validator and kind is enough.

use std::collections::{BTreeMap, BTreeSet};

use wildgate_types::{Committee, Misconduct, ValidatorIndex, Vote, verify_votes};

use crate::effects::Effects;
use crate::interface::Violation;

#[derive(Default)]
pub(crate) struct MisconductReporter {
    /// The validators whose misconduct has been reported, by kind.
    reported: BTreeSet<(ValidatorIndex, &'static str)>,
    /// Conflicting votes whose signatures are not yet checked.
    double_votes: BTreeMap<ValidatorIndex, [Vote; 2]>,
}

impl MisconductReporter {
    pub fn report_double_proposal(
        &mut self,
        committee: &Committee,
        validator: ValidatorIndex,
        votes: [Vote; 2],
        effects: &mut Effects,
    ) {
        let misconduct = Misconduct::DoubleProposal { validator, votes };
        self.report_conflict(committee, misconduct, validator, &votes, effects);
    }

    pub fn insert_double_vote(&mut self, validator: ValidatorIndex, votes: [Vote; 2]) {
        self.double_votes.insert(validator, votes);
    }

    /// Takes up to two pairing checks, so a leader calls it only between blocks.
    pub fn report_double_vote(&mut self, committee: &Committee, effects: &mut Effects) {
        while let Some((validator, votes)) = self.double_votes.pop_first() {
            let misconduct = Misconduct::DoubleVote { validator, votes };
            if self.report_conflict(committee, misconduct, validator, &votes, effects) {
                return;
            }
        }
    }

    /// Returns whether it checked the signatures of `votes`.
    fn report_conflict(
        &mut self,
        committee: &Committee,
        misconduct: Misconduct,
        validator: ValidatorIndex,
        votes: &[Vote; 2],
        effects: &mut Effects,
    ) -> bool {
        let key = (validator, (&misconduct).into());
        if self.reported.contains(&key) {
            return false;
        }
        if verify_votes(committee, validator, votes) {
            self.reported.insert(key);
            effects.report_misconduct(misconduct);
        } else {
            effects.report_violation(validator, Violation::Share);
        }
        true
    }
}
