//! Decides which of the current leader's certificates may stay unverified.
//!
//! A vote for a child of the validator's last vote, or of a sibling or ancestor of it that it voted for, is safe whether
//! or not the certificate in between is valid, provided that a valid one binds it like a lock. `Safety` enforces that.
//! The limits here bound the later checks, which `commit_checks` schedules.

use std::collections::BTreeSet;

use wildgate_types::limits::MAX_BUNDLE_PROPOSAL_COUNT;
use wildgate_types::{Block, QuorumCertificate, TokenBucket, ValidatorIndex};

use crate::certificates::Certificates;
use crate::context::Context;
use crate::effects::Effects;

/// Bounds the uncommitted chain if `epoch_length` does not.
pub(crate) const MAX_DEFERRED_HEIGHT_COUNT: u64 = 80;
/// Each invalid certificate costs a pairing check later, so a leader that runs this many blocks
/// ahead of the block interval is checked. With rounds on demand, an honest one is checked about once per draw.
const MAX_BURST_BLOCK_COUNT: u32 = 5;

/// The state of one view.
#[derive(Default)]
pub(crate) struct Deferral {
    /// Of the certificates since the last verified one.
    pace: TokenBucket,
    /// The leader has sent a bundle, whose blocks arrive at once.
    pub has_bundle: bool,
}

impl Deferral {
    /// Returns `false` if the current leader's `certificate` must be verified now.
    pub fn defer_certificate(
        &mut self,
        context: &Context,
        certificates: &mut Certificates,
        certificate: &QuorumCertificate,
    ) -> bool {
        if certificates.get_safety().get_highest_deferred() == Some(certificate) {
            return true;
        }
        if certificates.get_safety().get_highest_deferred().is_none() {
            self.pace = TokenBucket::default();
        }
        let (committee, interval) = (&context.committee, context.timing.get_min_block_interval());
        let burst_count =
            MAX_BURST_BLOCK_COUNT + if self.has_bundle { MAX_BUNDLE_PROPOSAL_COUNT as u32 } else { 0 };
        let is_deferred = certificate.vote.height.0
            <= certificates.get_chain().get_height().0 + MAX_DEFERRED_HEIGHT_COUNT
            && certificate.aggregate.check_signers(committee, committee.get_quorum()).is_ok()
            && self.pace.get_ready_time(interval * burst_count) <= context.now
            && certificates.defer_certificate(context.leader, certificate);
        if is_deferred {
            self.pace.charge_cost(context.now, interval);
        }
        is_deferred
    }
}

/// The deferred certificates that voters have shown this leader in one view. One check here replaces one by each voter.
#[derive(Default)]
pub(crate) struct ShownCertificates {
    senders: BTreeSet<ValidatorIndex>,
    /// One per sender that was left to verify its own.
    unchecked: Vec<QuorumCertificate>,
    invalid: Vec<QuorumCertificate>,
}

impl ShownCertificates {
    /// Returns `false` if `sender` has shown a certificate before.
    pub fn insert_sender(&mut self, sender: ValidatorIndex) -> bool {
        self.senders.insert(sender)
    }

    /// Verifies and applies `certificate` if it is the highest, and its block is stored or among `blocks`. The sender of
    /// an invalid one is not to blame. So each doubles the senders that a check needs, which bounds them by `log2(n) + 1`.
    pub fn check_certificate(
        &mut self,
        certificate: QuorumCertificate,
        blocks: &[Block],
        certificates: &mut Certificates,
        effects: &mut Effects,
    ) {
        if certificate.vote.rank <= certificates.get_highest().vote.rank
            || self.invalid.contains(&certificate)
        {
            return;
        }
        let sender_count = 1 + self.unchecked.iter().filter(|&other| *other == certificate).count();
        if sender_count < 1 << self.invalid.len() {
            return self.unchecked.push(certificate);
        }
        let result = if certificates.contains_block(&certificate.vote.block) {
            certificates.accept_certificate(&certificate, effects)
        } else {
            certificates.accept_branch(blocks, &certificate, effects)
        };
        self.invalid.extend(result.is_err().then_some(certificate));
    }
}
