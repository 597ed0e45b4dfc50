//! Disables the rules for speed by dropping their messages, so that the slow path alone changes views.

use wildgate_consensus::{Envelope, Event, Output};
use wildgate_types::{Message, Peer};

/// Keeps sync info and timeouts only in a retransmission, and only for validators.
pub(super) fn drop_validator_messages(output: &mut Output) {
    let is_retransmission = output.events.contains(&Event::Retransmitted);
    for envelopes in [&mut output.messages, &mut output.durable_messages] {
        envelopes.retain(|Envelope { recipients, message }| {
            !matches!(message, Message::SyncInfo(_) | Message::Timeout(_))
                || (is_retransmission && recipients.iter().all(|peer| matches!(peer, Peer::Validator(_))))
        });
    }
}

pub(super) fn drop_producer_messages(envelopes: &mut Vec<Envelope>) {
    envelopes.retain(|envelope| !matches!(envelope.message, Message::Probe(_) | Message::SyncInfo(_)));
}
