//! `withhold_data`: sends shards to the fewest validators that certify, and serves none or corrupt ones.

use std::collections::BTreeSet;

use rand::Rng;
use wildgate_consensus::Envelope;
use wildgate_types::{Height, Message, Peer, Rank, Shard};

use crate::attack::{Attack, AttackContext};

#[derive(Default)]
pub(super) struct WithholdData {
    rank: Rank,
    /// The validators whose first proposal of `rank` is dropped. The replica repeats a proposal only
    /// if the others did not certify it, and then these receive it too.
    excluded: BTreeSet<Peer>,
}

impl Attack for WithholdData {
    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, mut envelope: Envelope) {
        if let Message::Proposal(proposal) = &envelope.message
            && !proposal.shards.is_empty()
        {
            if std::mem::replace(&mut self.rank, proposal.block.rank) != self.rank {
                let (colluders, honest) = context.partition_validators();
                let surplus =
                    colluders.into_iter().chain(honest).skip(context.get_committee().get_quorum() - 1);
                self.excluded = surplus.map(Peer::Validator).collect();
                context.record_action();
            }
            envelope.recipients.retain(|peer| !self.excluded.remove(peer));
        }
        context.send_envelope(envelope);
    }
}

/// No response, an empty one, or shards of the right size and path with every bit inverted.
pub(crate) fn withhold_shards(
    generator: &mut impl Rng,
    mut blocks: Vec<(Height, Vec<Shard>)>,
) -> Option<Vec<(Height, Vec<Shard>)>> {
    match generator.random_range(0..3) {
        0 => return None,
        1 => blocks.clear(),
        _ => {
            for shard in blocks.iter_mut().flat_map(|(_, shards)| shards) {
                shard.data = shard.data.iter().map(|byte| !byte).collect::<Vec<u8>>().into();
            }
        }
    }
    Some(blocks)
}
