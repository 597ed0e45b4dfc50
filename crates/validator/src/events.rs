//! Turns the state machine's events into log lines, counters and stored proofs.

use wildgate_consensus::{Event, Replica};
use wildgate_node::STATE_LOSS_COUNTER;
use wildgate_types::View;

use crate::Validator;

/// Hostile peers can cause rejections without end, and must not fill the disk with log lines.
const MAX_LOGGED_REJECTION_COUNT: u32 = 100;

pub(crate) struct EventRecorder {
    view: View,
    logged_rejection_count: u32,
}

impl EventRecorder {
    pub fn new(validator: &Validator, replica: &Replica) -> Self {
        validator.chain_index.set_view(replica.get_view(), replica.get_leader());
        for name in
            ["blocks_committed", "blocks_proposed", "timeout_certificates", "views_entered", "views_led"]
        {
            validator.counters.set_count(name, "", 0);
        }
        Self { view: replica.get_view(), logged_rejection_count: 0 }
    }

    #[inline(never)]
    pub fn record_event(&mut self, validator: &Validator, event: Event) -> anyhow::Result<()> {
        let Validator { counters, chain_index, index, .. } = validator;
        match event {
            Event::EnteredView { view, leader } => {
                tracing::debug!("entered view {view} of leader {leader}");
                chain_index.set_view(view, leader);
                let previous = std::mem::replace(&mut self.view, view);
                counters.add_count("views_entered", "", 1);
                counters.add_count("views_led", "", (leader == *index).into());
                // Each attempt after the first is started by one certificate.
                let seen_attempt = if previous.epoch == view.epoch { previous.attempt } else { 0 };
                counters.add_count(
                    "timeout_certificates",
                    "",
                    view.attempt.saturating_sub(seen_attempt).into(),
                );
            }
            Event::TimedOut { view, cause } => {
                tracing::debug!("timed out in view {view}: {cause:?}");
                counters.add_count("timeouts", cause.into(), 1);
            }
            Event::Retransmitted => counters.add_count("retransmissions", "", 1),
            Event::RefusedVote(refusal) => counters.add_count("votes_refused", refusal.into(), 1),
            Event::Proposed { rank } => {
                tracing::debug!("proposed in view {} at step {}", rank.view, rank.step);
                counters.add_count("blocks_proposed", "", 1);
            }
            Event::LostVotingState => {
                tracing::warn!("the voting state is missing or old; abstaining until a later view");
                counters.add_count(STATE_LOSS_COUNTER, "", 1);
            }
            Event::Misconduct(misconduct) => {
                counters.add_count("misconduct", (&*misconduct).into(), 1);
                validator.misconduct.lock().insert_misconduct(*misconduct)?;
            }
            Event::Rejected { peer, violation } => {
                counters.add_count("messages_rejected", (&violation).into(), 1);
                if self.logged_rejection_count < MAX_LOGGED_REJECTION_COUNT {
                    self.logged_rejection_count += 1;
                    tracing::warn!("rejected a message from {peer}: {violation}");
                }
            }
        }
        Ok(())
    }
}
