//! Passes the lead from one view to the next.
//!
//! The commit that ends an epoch costs every validator two pairing checks. The outgoing leader finishes its
//! turn a few blocks later, so those checks fall between its blocks and the change of leader needs none.

use std::time::Duration;

use wildgate_types::{Message, ValidatorIndex, View, VoteData};

use super::Replica;
use crate::schedule::get_epoch_start;

/// The new leader's head start, in units.
pub(super) const HEAD_START_UNITS: f64 = 0.35;

/// The blocks of a turn above its epoch's last height. The checks of that height's commit delay the first two,
/// the third catches up with the producers, and the fourth commits the third.
const TRAILING_BLOCK_COUNT: u64 = 4;

impl Replica {
    /// The blocks that the leader of `vote` may still add to that block in its turn.
    pub(super) fn count_remaining_blocks(&self, vote: &VoteData) -> u64 {
        let epoch_end = get_epoch_start(self.committee.get_parameters(), vote.rank.view.epoch.get_next());
        epoch_end.0.saturating_add(TRAILING_BLOCK_COUNT).saturating_sub(vote.height.0)
    }

    /// Whether the validator stays in its view although it has the evidence for the next epoch.
    pub(super) fn is_finishing_turn(&self) -> bool {
        let (view, highest) = (self.current.view, &self.safety.get_highest_certificate().vote);
        self.get_proven_view() == View::new(view.epoch.get_next(), 0)
            && highest.rank.view == view
            && self.count_remaining_blocks(highest) > 0
            && !self.current.is_turn_over
            && !self.is_view_overdue()
    }

    /// The next epoch's first leader, while the current one is finishing its turn.
    fn find_incoming_leader(&self) -> Option<ValidatorIndex> {
        self.is_finishing_turn().then(|| self.chain.compute_leader(self.get_proven_view()))?
    }
    pub(super) fn is_incoming_leader(&self) -> bool {
        !self.is_leader() && self.find_incoming_leader() == Some(self.index)
    }

    /// Enters the proven view after a proposal for `view`. The incoming leader's proposal ends the current turn.
    pub(super) fn follow_proposer(&mut self, proposer: ValidatorIndex, view: View) {
        self.current.is_turn_over |=
            view > self.current.view && self.find_incoming_leader() == Some(proposer);
        self.enter_proven_view();
    }

    /// Tells the new leader now, and all other validators after `delay` unless it has proposed by then: its
    /// proposal carries the evidence too.
    pub(super) fn hand_over_view(&mut self, delay: Duration) {
        // Durable, because a timeout certificate can contain a share that was signed for this same input.
        self.send_durable_message([self.current.leader], Message::Evidence(self.build_evidence()));
        self.current.broadcast_time = Some(self.now.elapsed + delay);
    }

    pub(super) fn advance_handover(&mut self) {
        let Some(time) = self.current.broadcast_time.filter(|_| !self.pacemaker.has_proposal()) else {
            return;
        };
        if self.poll_timer(time) {
            self.current.broadcast_time = None;
            self.send_durable_message(self.list_followers(), Message::Evidence(self.build_evidence()));
        }
    }
}
