//! `stall_leader`: votes, but never proposes, and neither sends nor collects timeouts against a colluding leader.

use wildgate_consensus::{Envelope, Input};
use wildgate_types::{Message, Probe, Timeout};

use crate::attack::{Attack, AttackContext};

pub(super) struct StallLeader;

impl Attack for StallLeader {
    fn intercept_input(&mut self, context: &mut AttackContext<'_>, input: Input) -> Option<Input> {
        if let Input::Message(_, Message::Timeout(Timeout { view, .. }) | Message::Probe(Probe { view, .. })) =
            &input
            && *view == context.replica.get_view()
            && context.has_colluding_leader()
        {
            context.record_action();
            return None;
        }
        Some(input)
    }

    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, envelope: Envelope) {
        if matches!(envelope.message, Message::Proposal(_)) || context.is_resignation(&envelope) {
            return context.record_action();
        }
        context.send_envelope(envelope);
    }
}
