//! `forge_records`: proposes invented, altered and replayed batches, each with valid shards, and
//! sends leaders invented batches in a producer's name.

use wildgate_consensus::{Envelope, Input};
use wildgate_payload::{Record, Request, seal_batch};
use wildgate_types::{
    Batch, BatchHeader, Block, Message, Peer, ProducerClock, ProducerId, ShardSet, SignedBatchHeader, View,
};

use crate::attack::{Attack, AttackContext};
use crate::conflicting_block::ConflictingBlock;

const INVENTED_RECORD: &[u8] = br#"{"kind":"tournament_result","key":"forged","data":{"winner":"forger"}}"#;
/// The largest genuine batch that is kept for a later replay.
const MAX_RETAINED_PAYLOAD_BYTES: u32 = 64 << 10;

struct Forgery {
    fork: ConflictingBlock,
    /// The shards of the last batch, which is the forged one.
    shards: ShardSet,
}

#[derive(Default)]
pub(super) struct ForgeRecords {
    genuine_batch: Option<Batch>,
    forgery: Option<Forgery>,
    last_view: Option<View>,
}

/// A batch that is valid except for its writer signature. A fence follows any uncommitted batch.
fn forge_batch(context: &AttackContext<'_>) -> Batch {
    let records = vec![Record::parse_json(INVENTED_RECORD).expect("the constant is a valid record")];
    let sealed = seal_batch(context.get_committee(), &[Request { idempotency_key: None, records }])
        .expect("one small record is within the limits");
    let cursor = context.replica.get_chain().get_cursor(ProducerId(0));
    let mut header = sealed.build_header(ProducerId(0), cursor.get_fence_number(), cursor.last_hash);
    header.clock = Some(ProducerClock::default());
    let signed_header = SignedBatchHeader { header, signature: Default::default() };
    Batch { signed_header, shards: sealed.shards, writer_macs: Vec::new() }
}

impl ForgeRecords {
    fn create_forgery(&self, context: &mut AttackContext<'_>, mut block: Block) -> Forgery {
        let mut batch = forge_batch(context);
        let chain = context.replica.get_chain();
        let is_ordered = |Batch { signed_header: signed, .. }: &&Batch| {
            signed.header.number < chain.get_cursor(signed.header.producer).next
                || block.batches.contains(signed)
        };
        let replayable = self.genuine_batch.as_ref().filter(is_ordered);
        let variant = context.choose_index(3);
        if let Some(genuine) = replayable.filter(|_| variant == 0) {
            batch = genuine.clone();
        } else if let Some(mut genuine) = block.batches.pop_if(|_| variant == 1) {
            // Keeps the number and the signature, with other records.
            let BatchHeader { producer, number, previous, .. } = genuine.header;
            genuine.header = BatchHeader { producer, number, previous, ..batch.signed_header.header };
            batch.signed_header = genuine;
        }
        block.batches.push(batch.signed_header);
        context.record_action();
        Forgery { fork: ConflictingBlock::new(context, block), shards: ShardSet::new(batch.shards) }
    }
}

impl Attack for ForgeRecords {
    fn intercept_input(&mut self, context: &mut AttackContext<'_>, input: Input) -> Option<Input> {
        self.forgery
            .take_if(|Forgery { fork, .. }| fork.collect_vote(&input) && fork.inject_certificate(context));
        if let Input::Message(_, Message::Batch(batch)) = &input
            && batch.signed_header.header.payload_size <= MAX_RETAINED_PAYLOAD_BYTES
            && !batch.shards.is_empty()
        {
            self.genuine_batch = Some(batch.clone());
        }
        Some(input)
    }

    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, mut envelope: Envelope) {
        if let Message::Proposal(proposal) = &mut envelope.message
            && let [Peer::Validator(recipient)] = envelope.recipients[..]
        {
            let forgery =
                self.forgery.take().filter(|forgery| forgery.fork.proposal.block.rank == proposal.block.rank);
            let forgery = forgery.unwrap_or_else(|| self.create_forgery(context, proposal.block.clone()));
            forgery.fork.replace_block(proposal);
            proposal.shards.truncate(proposal.block.batches.len() - 1);
            proposal.shards.push(forgery.shards.build_shard(recipient));
            self.forgery = Some(forgery);
        }
        context.send_envelope(envelope);
    }

    fn advance_state(&mut self, context: &mut AttackContext<'_>) {
        if context.poll_view_change(&mut self.last_view) && !context.is_leader() {
            context.record_action();
            context.send_message([context.replica.get_leader()], Message::Batch(forge_batch(context)));
        }
    }
}
