//! Selects what a leader's next block would hold.

use wildgate_beacon::AttestationPool;
use wildgate_types::{BeaconEntry, CommittedSegment, Position};

use crate::batch_pool::{BatchPool, PooledBatch};
use crate::certificates::Certificates;
use crate::chain::ChainState;
use crate::context::Context;
use crate::round_checks::RoundChecks;

/// Each proposal appends its shards to its voters' logs again. So after this many failed views whose batches it has stored, a
/// leader first proposes an empty block, whose certificate shows that it reaches a quorum.
pub const MAX_UNCERTIFIED_COPY_COUNT: u32 = 4;

/// What producers and operators have sent for the next blocks.
pub(crate) struct Pools {
    pub batches: BatchPool,
    pub attestations: AttestationPool,
    pub round_checks: RoundChecks,
}

pub(crate) struct Draft<'a> {
    pub first_position: Position,
    pub beacon_entry: Option<BeaconEntry>,
    pub batches: Vec<&'a PooledBatch>,
    /// Whether an ancestor has input that needs more blocks to commit, or batches wait for this block's certificate.
    pub has_uncommitted_input: bool,
}

impl Pools {
    /// `chain` includes `segment`.
    pub fn remove_committed(&mut self, chain: &ChainState, segment: &CommittedSegment) {
        for entry in segment.blocks.iter().flat_map(|block| chain.get_ledger().list_first_entries(block)) {
            self.attestations.remove_committed(entry);
        }
        self.batches.prune_batches(chain);
    }

    /// A child of the highest certified block; `None` while that is missing.
    pub fn create_draft(&mut self, context: &Context, certificates: &Certificates) -> Option<Draft<'_>> {
        let chain = certificates.get_chain();
        let ancestors = certificates.find_path(certificates.get_highest().vote.block)?;
        let mut branch = chain.create_branch(&ancestors);
        let has_failed_copies = context.view.attempt >= MAX_UNCERTIFIED_COPY_COUNT
            && certificates.get_highest().vote.rank.view < context.view
            && certificates.count_uncertified_copies() >= MAX_UNCERTIFIED_COPY_COUNT as usize;
        let batches = if has_failed_copies {
            Vec::new()
        } else {
            self.batches.select_batches(&context.committee, &mut branch, chain.get_height().to_usize())
        };
        let has_batch_entry =
            batches.iter().any(|batch| !batch.signed_header.header.beacon_entries.is_empty());
        let height = certificates.get_highest().vote.height.get_next();
        let is_admitted = |round| branch.admits_leader_entry(round, height);
        let select_entry = || {
            self.round_checks.select_entry(context, chain.get_ledger(), &mut self.attestations, is_admitted)
        };
        let beacon_entry = (!has_batch_entry).then(select_entry).flatten();
        Some(Draft {
            first_position: branch.get_next_position(),
            beacon_entry,
            batches,
            has_uncommitted_input: has_failed_copies
                || ancestors
                    .iter()
                    .any(|block| !block.batches.is_empty() || !block.beacon_entries.is_empty()),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use wildgate_beacon::sign_attestation;
    use wildgate_types::*;

    use super::*;

    #[test]
    fn only_the_first_entry_of_a_round_is_evidence_against_an_operator() {
        let genesis = generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 1);
        let committee = Arc::new(Committee::new(genesis).unwrap());
        let (round, operator, group_signature) = (Round(1), OperatorIndex(0), ByteArray([1; 48]));
        let signer = Ed25519Signer::new(&NodeKeys::derive_from_seed(1, Peer::Operator(operator)).ed25519);
        let attestation = sign_attestation(
            &committee,
            operator,
            |statement| signer.sign_digest(statement),
            round,
            group_signature,
        );
        let mut chain = ChainState::new(committee.clone());
        let attestations = AttestationPool::new(committee.clone());
        let mut pools =
            Pools { batches: BatchPool::default(), attestations, round_checks: RoundChecks::default() };
        let mut parent_certificate = QuorumCertificate::create_genesis(&committee).into_inner();
        for group_signature in [group_signature, ByteArray([2; 48])] {
            let beacon_entries =
                vec![BeaconEntry { round, group_signature, signers: [attestation.signer; 2] }];
            let header = BatchHeader { beacon_entries, ..BatchHeader::default() };
            let block = Block {
                rank: Rank::default(),
                proposer: ValidatorIndex(0),
                proposer_time_ms: 0,
                first_position: Position(0),
                parent_certificate: parent_certificate.clone(),
                beacon_entries: Vec::new(),
                batches: vec![SignedBatchHeader { header, signature: Default::default() }],
            };
            parent_certificate.vote = block.build_vote_data();
            chain.append_block(&block);
            pools.attestations.insert(attestation);
            let proof = CommitProof { child: block.clone(), certificate: parent_certificate.clone() };
            pools.remove_committed(&chain, &CommittedSegment { blocks: vec![block], proof });
        }
        assert_eq!(pools.attestations.take_misconduct(), []);
    }
}
