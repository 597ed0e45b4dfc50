//! Decides which of the current leader's certificates may stay unverified.
//!
//! A vote for a child of the validator's last vote, or of an ancestor that it voted for, is safe whether or not
//! the certificate in between is valid, provided that a valid one binds it like a lock. `Safety` enforces that.
//! The limits here bound the later checks, which `commit_checks` schedules.

use wildgate_types::limits::MAX_BUNDLE_PROPOSAL_COUNT;
use wildgate_types::{QuorumCertificate, TokenBucket};

use crate::certificates::Certificates;
use crate::context::Context;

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
