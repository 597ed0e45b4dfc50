//! Saved: whatever a node holds as committed has a commit proof of a quorum.

use wildgate_types::{CommitProof, CommittedSegment, Committee, QuorumCertificate, Rank};

use super::{CheckResult, require_condition};
use crate::scheme::is_aggregate_valid;

pub(super) fn is_signature_valid(committee: &Committee, certificate: &QuorumCertificate) -> bool {
    let QuorumCertificate { vote, aggregate } = certificate;
    is_aggregate_valid(&vote.hash_message(committee), &aggregate.signers, &aggregate.signature)
}

pub(super) fn check_proof(committee: &Committee, segment: &CommittedSegment) -> CheckResult {
    let validator_count = committee.get_validator_count();
    let CommitProof { child, certificate } = &segment.proof;
    let (parent_rank, signer_count) =
        (child.parent_certificate.vote.rank, certificate.aggregate.signers.count_signers());
    require_condition(signer_count >= validator_count - (validator_count - 1) / 3, || {
        format!("the commit proof of rank {} has {signer_count} signers of {validator_count}", child.rank)
    })?;
    require_condition(child.rank == Rank { step: parent_rank.step + 1, ..parent_rank }, || {
        format!("a certificate of rank {} committed a block of rank {parent_rank}", child.rank)
    })?;
    let is_signed = [&child.parent_certificate, certificate]
        .iter()
        .all(|certificate| is_signature_valid(committee, certificate));
    require_condition(is_signed, || {
        format!("the commit proof of rank {} has a forged certificate", child.rank)
    })?;
    let is_linked = segment.blocks.last().map(|block| block.rank) == Some(parent_rank)
        && certificate.vote.rank == child.rank;
    require_condition(is_linked, || format!("the commit proof of rank {} is for another block", child.rank))
}
