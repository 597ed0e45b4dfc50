//! `raise_deadlines`: makes the producers' probes slow during a colluder's view, which raises the base timeout, and uses
//! the later deadlines as `slow_leader` does.
//!
//! The leader repeats its proposals. The others answer no probe, and follow each with work for every honest validator:
//! a message that is ignored, or a forged certificate. They also tell each leader that they are recovering.

use std::time::Duration;

use wildgate_consensus::{Envelope, Input};
use wildgate_types::{Message, View};

use super::slow_leader::SlowLeader;
use crate::attack::{Attack, AttackContext};

/// With the proposal itself, as many messages per block as the transport admits.
const COPY_COUNT: usize = 3;
/// A validator checks a sender's certificates again this long after an invalid one.
const FORGERY_INTERVAL: Duration = Duration::from_secs(61);
/// About one in this many colluders follows a probe with its forgery, so that the forgeries last for several views.
const FORGERY_DIVISOR: usize = 16;

#[derive(Default)]
pub(super) struct RaiseDeadlines {
    slow_leader: SlowLeader,
    /// The last view whose leader was told that this validator is recovering.
    claimed_view: Option<View>,
    next_forgery_time: Duration,
}

impl RaiseDeadlines {
    fn send_work(&mut self, context: &mut AttackContext<'_>, view: View) {
        let may_forge = !context.is_leader() && self.next_forgery_time <= context.now;
        let message = if may_forge && context.choose_index(FORGERY_DIVISOR) == 0 {
            self.next_forgery_time = context.now + FORGERY_INTERVAL;
            context.build_timeout_message(context.forge_timeout_certificate())
        } else {
            Message::Recovering { view }
        };
        context.record_action();
        context.send_message(context.partition_validators().1, message);
    }
}

impl Attack for RaiseDeadlines {
    fn intercept_input(&mut self, context: &mut AttackContext<'_>, input: Input) -> Option<Input> {
        let view = context.replica.get_view();
        match &input {
            Input::Message(_, Message::Probe(_)) if context.has_colluding_leader() => {
                self.send_work(context, view);
            }
            Input::Message(_, Message::Proposal(_)) if context.poll_view_change(&mut self.claimed_view) => {
                context.record_action();
                context.send_message([context.replica.get_leader()], Message::Recovering { view });
            }
            _ => {}
        }
        self.slow_leader.intercept_input(context, input)
    }

    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, envelope: Envelope) {
        self.slow_leader.intercept_envelope(context, envelope);
    }

    fn advance_state(&mut self, context: &mut AttackContext<'_>) {
        self.slow_leader.advance_state(context);
        let is_proposal = |envelope: &&Envelope| matches!(envelope.message, Message::Proposal(_));
        let proposals: Vec<_> = context.effects.envelopes.iter().filter(is_proposal).cloned().collect();
        for _ in 0..COPY_COUNT {
            proposals.iter().for_each(|envelope| context.send_envelope(envelope.clone()));
        }
    }
}
