//! A leader's block with the shards of all validators.

use wildgate_types::{Blob, Block, Proposal, ShardSet, TimeoutCertificate, ValidatorIndex, Vote};

use crate::effects::Volatile;

pub(crate) struct SignedProposal {
    pub block: Block,
    pub shards: Vec<ShardSet>,
    pub timeout_certificate: Option<TimeoutCertificate>,
    pub own_vote: Volatile<Vote>,
    pub signing_hint: Blob,
}

impl SignedProposal {
    /// Without the hint, which only a voter needs.
    pub fn build_proposal(&self, recipient: ValidatorIndex) -> Volatile<Proposal> {
        self.own_vote.map(|vote| Proposal {
            block: self.block.clone(),
            shards: self.shards.iter().map(|set| set.build_shard(recipient)).collect(),
            signature: vote.signature,
            timeout_certificate: self.timeout_certificate.clone(),
            signing_hint: Blob::default(),
        })
    }
}
