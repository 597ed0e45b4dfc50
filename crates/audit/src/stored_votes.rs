//! Builds a commit proof from the votes in the validators' logs, as a leader would have done before a power loss.

use wildgate_storage::LogReader;
use wildgate_types::{
    AggregateSignature, Block, CommitProof, Committee, QuorumCertificate, SignerSet, ValidatorIndex,
};

/// The highest proof for which a quorum of `logs` has the signature as its last vote.
pub fn aggregate_stored_votes(
    committee: &Committee,
    logs: &[(ValidatorIndex, &LogReader)],
) -> Option<CommitProof> {
    let find_voted_block = |&(_, log): &(_, &LogReader)| {
        let rank = log.get_voting_state()?.last_voted;
        Some(log.list_uncommitted_blocks().into_iter().filter(move |block| block.rank == rank))
    };
    let mut blocks = Vec::from_iter(logs.iter().filter_map(find_voted_block).flatten());
    blocks.sort_by_cached_key(|block| (block.rank, block.compute_hash()));
    blocks.dedup();
    blocks.into_iter().rev().find_map(|child| build_proof(committee, logs, child))
}

fn build_proof(
    committee: &Committee,
    logs: &[(ValidatorIndex, &LogReader)],
    child: Block,
) -> Option<CommitProof> {
    let (vote, scheme) = (child.build_vote_data(), committee.get_scheme());
    let (message, validator_count) = (vote.hash_message(committee), committee.get_validator_count());
    let read_share = |&(signer, log): &(ValidatorIndex, &LogReader)| {
        let share = log.get_voting_state().filter(|state| state.last_voted == vote.rank)?.vote_signature?;
        let is_valid = scheme.verify_aggregate(&message, &SignerSet::new(validator_count, [signer]), &share);
        // A vote counts only once it is durable, and a killed validator may have left it in the page cache.
        (is_valid && log.fsync_active_file().is_ok()).then_some((signer, share))
    };
    let (signers, shares): (Vec<_>, Vec<_>) =
        logs.iter().filter_map(read_share).take(committee.get_quorum()).unzip();
    let aggregate = AggregateSignature {
        signers: SignerSet::new(validator_count, signers),
        signature: scheme.aggregate_shares(&shares)?,
    };
    let proof = CommitProof { child, certificate: QuorumCertificate { vote, aggregate } };
    proof.verify_commit(committee).is_ok().then_some(proof)
}
