//! `silent`: keeps its connections open, so that it is not skipped as disconnected, and sends nothing.

use wildgate_consensus::Envelope;

use crate::attack::{Attack, AttackContext};

pub(super) struct Silent;

impl Attack for Silent {
    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, _envelope: Envelope) {
        context.record_action();
    }

    fn intercept_forwarding(&mut self, context: &mut AttackContext<'_>, _envelope: Envelope) {
        context.record_action();
    }
}
