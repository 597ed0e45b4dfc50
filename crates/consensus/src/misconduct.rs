//! Turns two votes at one rank into a proof of misconduct. One proof per validator and kind is enough.

use std::collections::{BTreeMap, BTreeSet};

use wildgate_types::{Committee, Misconduct, ValidatorIndex, Vote, verify_votes};

use crate::context::Context;
use crate::effects::Effects;
use crate::interface::Violation;
use crate::postponed_checks::compute_check_time;
use crate::timers::{Timer, Timers};

#[derive(Default)]
pub(crate) struct MisconductReporter {
    /// The validators whose misconduct has been reported, by kind.
    reported: BTreeSet<(ValidatorIndex, &'static str)>,
    /// Conflicting votes whose signatures are not yet checked.
    double_votes: BTreeMap<ValidatorIndex, [Vote; 2]>,
    /// The same for proposals, until `Timer::MisconductCheck`.
    double_proposals: BTreeMap<ValidatorIndex, [Vote; 2]>,
}

impl MisconductReporter {
    /// Many voters get a double proposal at once, and their timeouts must not wait for its two pairing checks.
    pub fn insert_double_proposal(
        &mut self,
        context: &Context,
        validator: ValidatorIndex,
        votes: [Vote; 2],
        timers: &mut Timers,
    ) {
        if self.double_proposals.is_empty() {
            timers.set_timer(Timer::MisconductCheck, compute_check_time(context));
        }
        self.double_proposals.entry(validator).or_insert(votes);
    }

    pub fn report_due_double_proposals(&mut self, committee: &Committee, effects: &mut Effects) {
        while effects.timers.has_expired(Timer::MisconductCheck)
            && let Some((validator, votes)) = self.double_proposals.pop_first()
        {
            let misconduct = Misconduct::DoubleProposal { validator, votes };
            self.report_conflict(committee, misconduct, validator, &votes, effects);
        }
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
