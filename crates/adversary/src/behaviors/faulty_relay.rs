//! `faulty_relay`: as a relay, drops, corrupts and replays the messages of honest members.
//!
//! It forwards those of its colluders, so it is not replaced. It votes late in a view, so that the next leader draws it
//! as a relay, and withholds its other replies, so that every honest member is needed.

use std::collections::{BTreeMap, VecDeque};

use wildgate_consensus::Envelope;
use wildgate_types::{Blob, Message, MessageId, Peer, RelayMessage};

use crate::attack::{Attack, AttackContext};

/// Half of the relays forward up to this many broadcasts of an origin correctly, so that each causes a retry of its own.
const MAX_CORRECT_BROADCAST_COUNT: usize = 32;
/// The entries that are held before the oldest is sent, twice.
const HELD_ENTRY_COUNT: usize = 100;

#[derive(Default)]
pub(super) struct FaultyRelay {
    /// By origin: the first broadcast of its process that fails.
    first_failures: BTreeMap<Peer, MessageId>,
    held_entries: VecDeque<Envelope>,
}

fn corrupt_bytes(bytes: &mut Blob) {
    *bytes = bytes.iter().map(|byte| byte ^ 1).collect::<Vec<u8>>().into();
}

impl FaultyRelay {
    fn is_failing(&mut self, context: &mut AttackContext<'_>, origin: Peer, id: MessageId) -> bool {
        if self.first_failures.get(&origin).is_none_or(|first| first.session != id.session) {
            let offset = context.choose_index(2) * context.choose_index(MAX_CORRECT_BROADCAST_COUNT);
            self.first_failures
                .insert(origin, MessageId { sequence: id.sequence.saturating_add(offset as u64), ..id });
        }
        !context.is_colluder(origin) && id.sequence >= self.first_failures[&origin].sequence
    }
}

impl Attack for FaultyRelay {
    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, envelope: Envelope) {
        let is_withheld = match &envelope.message {
            Message::Vote(vote) => {
                !context.has_colluding_leader()
                    && vote.data.rank.step <= context.get_committee().get_parameters().epoch_length / 2
            }
            message => matches!(message, Message::ProbeReply { .. }),
        };
        if is_withheld { context.record_action() } else { context.send_envelope(envelope) }
    }

    fn intercept_forwarding(&mut self, context: &mut AttackContext<'_>, mut envelope: Envelope) {
        let recipient = envelope.recipients[0];
        match &mut envelope.message {
            Message::Relay(RelayMessage::Entry { origin, id, suffix, .. })
                if !context.is_colluder(recipient) && self.is_failing(context, *origin, *id) =>
            {
                context.record_action();
                match context.choose_index(4) {
                    0 => return,
                    1 => corrupt_bytes(suffix),
                    2 => {
                        self.held_entries.push_back(envelope);
                        if self.held_entries.len() <= HELD_ENTRY_COUNT {
                            return;
                        }
                        envelope = self.held_entries.pop_front().expect("an entry was just added");
                        context.send_envelope(envelope.clone());
                    }
                    // The member's reply is corrupted instead.
                    _ => {}
                }
            }
            Message::Relay(RelayMessage::ReplyList { id, replies })
                if self.is_failing(context, recipient, *id) =>
            {
                context.record_action();
                let honest_replies =
                    replies.iter_mut().filter(|(member, _)| !context.is_colluder((*member).into()));
                honest_replies.for_each(|(_, reply)| corrupt_bytes(&mut reply.ciphertext));
            }
            _ => {}
        }
        context.send_envelope(envelope);
    }
}
