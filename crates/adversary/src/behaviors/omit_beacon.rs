//! `omit_beacon`: proposes no beacon entry, neither its own nor one that a producer submits in a batch.

use wildgate_consensus::Input;
use wildgate_types::Message;

use crate::attack::{Attack, AttackContext};

pub(super) struct OmitBeacon;

impl Attack for OmitBeacon {
    fn intercept_input(&mut self, context: &mut AttackContext<'_>, input: Input) -> Option<Input> {
        match &input {
            Input::Message(_, Message::Attestation(..)) => {}
            Input::Message(_, Message::Batch(batch) | Message::ForwardedBatch(batch))
                if !batch.signed_header.header.beacon_entries.is_empty() => {}
            _ => return Some(input),
        }
        context.record_action();
        None
    }
}
