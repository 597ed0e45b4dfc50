//! `withhold_certificate`: shows certificates to colluders at once, to a few others late, and to the
//! rest never. As a leader it certifies two blocks, and then hides the certificate that commits.

use std::collections::VecDeque;
use std::time::Duration;

use wildgate_consensus::Envelope;
use wildgate_types::{Message, SyncInfo};

use crate::attack::{Attack, AttackContext};

/// Long enough for the honest validators to have left the view, in block intervals.
const DELAY_INTERVAL_COUNT: u32 = 5;
/// One in this many of the other recipients receives a withheld message.
const REVEAL_DIVISOR: usize = 4;
const MAX_HELD_COUNT: usize = 512;

#[derive(Default)]
pub(super) struct WithholdCertificate {
    held: VecDeque<(Duration, Envelope)>,
}

fn reveals_certificate(message: &Message) -> bool {
    match message {
        Message::Proposal(proposal) => proposal.block.rank.step > 2,
        Message::SyncInfo(_)
        | Message::DeferredCertificate(..)
        | Message::Status { .. }
        | Message::SyncResponse(_)
        | Message::Progress(_) => true,
        _ => false,
    }
}

impl Attack for WithholdCertificate {
    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, mut envelope: Envelope) {
        if let Message::Timeout(timeout) = &mut envelope.message {
            timeout.sync_info = SyncInfo::create_genesis(context.get_committee());
        }
        // Producers must learn of a new leader, or it would have no batches whose receipts it can hide.
        let is_view_notice = context.is_leader()
            && matches!(&envelope.message, Message::Progress(progress) if progress.committed.is_none());
        if context.is_resignation(&envelope) {
            return;
        }
        if !reveals_certificate(&envelope.message) || is_view_notice {
            return context.send_envelope(envelope);
        }
        let Envelope { recipients, message } = envelope;
        let (colluders, mut others): (Vec<_>, Vec<_>) =
            recipients.into_iter().partition(|&peer| context.is_colluder(peer));
        if !others.is_empty() {
            context.record_action();
        }
        others.retain(|_| context.choose_index(REVEAL_DIVISOR) == 0);
        if !others.is_empty() && self.held.len() < MAX_HELD_COUNT {
            let release_time = context.now + context.block_interval * DELAY_INTERVAL_COUNT;
            self.held.push_back((release_time, Envelope { recipients: others, message: message.clone() }));
        }
        context.send_envelope(Envelope { recipients: colluders, message });
    }

    fn advance_state(&mut self, context: &mut AttackContext<'_>) {
        while let Some((_, envelope)) = self.held.pop_front_if(|(time, _)| context.poll_timer(*time)) {
            context.send_envelope(envelope);
        }
    }
}
