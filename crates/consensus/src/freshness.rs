//! Proves that a restarted validator has committed every block that was confirmed before its start.
//!
//! A quorum voted for the child of each confirmed block. So in any quorum that reports its last votes after the
//! start, one honest validator names at least that child's rank. A commit proof at or above every rank of such a
//! quorum therefore commits that block. A rank that is too high only keeps its sender out of the quorum.

use std::collections::BTreeMap;

use wildgate_types::{Rank, ValidatorIndex};

use crate::certificates::Certificates;
use crate::context::Context;
use crate::effects::Effects;

#[derive(Default)]
pub(crate) struct FreshnessProof {
    /// The first report of each validator since the start.
    last_votes: BTreeMap<ValidatorIndex, Rank>,
}

impl FreshnessProof {
    pub fn record_last_vote(&mut self, validator: ValidatorIndex, rank: Rank) {
        self.last_votes.entry(validator).or_insert(rank);
    }

    pub fn has_report(&self, validator: ValidatorIndex) -> bool {
        self.last_votes.contains_key(&validator)
    }

    /// Verifies the latest commit if that can complete the proof. Returns whether the proof is complete.
    pub fn advance_proof(
        &mut self,
        context: &Context,
        certificates: &mut Certificates,
        effects: &mut Effects,
    ) -> bool {
        if certificates.get_safety().is_recovering() {
            self.last_votes.remove(&context.index);
        } else {
            self.record_last_vote(context.index, certificates.get_voting_state().last_voted);
        }
        let covers_quorum = |rank: Rank| {
            self.last_votes.values().filter(|&&last_vote| last_vote <= rank).count()
                >= context.committee.get_quorum()
        };
        if !covers_quorum(certificates.get_highest_vote().rank) {
            return false;
        }
        certificates.verify_commit(effects);
        covers_quorum(certificates.get_commit_rank())
    }
}
