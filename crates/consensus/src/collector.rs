//! Aggregates signature shares over one message, with one pairing check if all are valid.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wildgate_types::{AggregateSignature, BlsSignature, Committee, Digest, SignerSet, ValidatorIndex};

use crate::context::Context;
use crate::timers::{Timer, Timers};
use crate::timing::SHARE_RESERVE_FACTOR;

type Share = (ValidatorIndex, BlsSignature);

/// Takes one share per validator, so all searches together cost fewer than `2n` pairing checks.
pub struct ShareCollector {
    message: Digest,
    senders: BTreeSet<ValidatorIndex>,
    unverified: Vec<Share>,
    /// Shares that are likelier to be invalid, and so are used only if the others do not suffice.
    reserve: Vec<Share>,
    /// By required count: a relay needs both `f + 1` shares and a quorum.
    reserve_needed_since: BTreeMap<usize, Duration>,
    verified_signers: Vec<ValidatorIndex>,
    /// One aggregate per verified group. Groups stay whole, since their shares may be valid only in sum.
    verified_aggregates: Vec<BlsSignature>,
    invalid_signers: Vec<ValidatorIndex>,
}

impl ShareCollector {
    pub fn new(message: Digest) -> Self {
        Self {
            message,
            senders: BTreeSet::new(),
            unverified: Vec::new(),
            reserve: Vec::new(),
            reserve_needed_since: BTreeMap::new(),
            verified_signers: Vec::new(),
            verified_aggregates: Vec::new(),
            invalid_signers: Vec::new(),
        }
    }

    /// `signer` must be a member of the committee.
    pub fn insert_share(&mut self, signer: ValidatorIndex, signature: BlsSignature) {
        if self.senders.insert(signer) {
            self.unverified.push((signer, signature));
        }
    }

    /// Holds the share in reserve unless its signer `is_proven`.
    pub(crate) fn offer_share(&mut self, signer: ValidatorIndex, signature: BlsSignature, is_proven: bool) {
        if is_proven {
            self.insert_share(signer, signature);
        } else if self.senders.insert(signer) {
            self.reserve.push((signer, signature));
        }
    }

    /// Uses the reserve once the proven validators have had time to supply `required_count`.
    pub(crate) fn advance_reserve(&mut self, context: &Context, required_count: usize, timers: &mut Timers) {
        let Some(need_time) = self.poll_reserve_need(context.now, required_count) else { return };
        let delay = context.timing.scale_base_timeout(SHARE_RESERVE_FACTOR);
        if timers.poll_timer(Timer::ShareReserve, need_time + delay) {
            self.admit_reserve(required_count);
            // If some of those shares prove invalid, the next step admits more.
            timers.set_timer(Timer::ShareReserve, context.now);
        }
    }

    /// Since when `required_count` has been within reach, but only with the reserve.
    fn poll_reserve_need(&mut self, now: Duration, required_count: usize) -> Option<Duration> {
        let share_count = self.count_shares();
        let is_needed = share_count < required_count && share_count + self.reserve.len() >= required_count;
        is_needed.then(|| *self.reserve_needed_since.entry(required_count).or_insert(now))
    }

    /// Takes only what `required_count` needs, since a search among 333 shares would outlast a round.
    fn admit_reserve(&mut self, required_count: usize) {
        let missing_count = required_count.saturating_sub(self.count_shares());
        self.unverified.extend(self.reserve.drain(..missing_count.min(self.reserve.len())));
    }

    /// Verifies one reserve share by itself, so that its signer can prove itself. `false` if there is none.
    pub(crate) fn probe_reserve(&mut self, committee: &Committee) -> bool {
        let Some(share) = self.reserve.pop() else { return false };
        if !self.accept_group(committee, &[share]) {
            self.invalid_signers.push(share.0);
        }
        true
    }

    pub fn has_share(&self, signer: ValidatorIndex) -> bool {
        self.senders.contains(&signer)
    }

    pub(crate) fn count_senders(&self) -> usize {
        self.senders.len()
    }

    /// The shares that are neither in reserve nor known to be invalid.
    pub fn count_shares(&self) -> usize {
        self.verified_signers.len() + self.unverified.len()
    }

    /// The senders of the invalid shares found since the last call.
    pub fn take_invalid_signers(&mut self) -> Vec<ValidatorIndex> {
        std::mem::take(&mut self.invalid_signers)
    }

    /// Checks the unverified shares as one group. `false` means that some are invalid, and takes no search.
    pub fn verify_shares(&mut self, committee: &Committee) -> bool {
        let shares = std::mem::take(&mut self.unverified);
        if !shares.is_empty() && !self.accept_group(committee, &shares) {
            self.unverified = shares;
        }
        self.unverified.is_empty()
    }

    /// A verified aggregate of all valid shares, if there are at least `required_count`.
    pub fn build_aggregate(
        &mut self,
        committee: &Committee,
        required_count: usize,
    ) -> Option<AggregateSignature> {
        if self.count_shares() < required_count {
            return None;
        }
        if !self.verify_shares(committee) {
            let shares = std::mem::take(&mut self.unverified);
            self.bisect_invalid_group(committee, &shares);
        }
        if self.verified_signers.len() < required_count {
            return None;
        }
        Some(AggregateSignature {
            signers: SignerSet::new(committee.get_validator_count(), self.verified_signers.iter().copied()),
            signature: committee.get_scheme().aggregate_shares(&self.verified_aggregates)?,
        })
    }

    fn accept_group(&mut self, committee: &Committee, shares: &[Share]) -> bool {
        let (signers, signatures): (Vec<_>, Vec<_>) = shares.iter().copied().unzip();
        let signer_set = SignerSet::new(committee.get_validator_count(), signers.iter().copied());
        let scheme = committee.get_scheme();
        let aggregate = scheme.aggregate_shares(&signatures);
        let Some(aggregate) =
            aggregate.filter(|sum| scheme.verify_aggregate(&self.message, &signer_set, sum))
        else {
            return false;
        };
        self.verified_signers.extend(signers);
        self.verified_aggregates.push(aggregate);
        true
    }

    fn bisect_invalid_group(&mut self, committee: &Committee, shares: &[Share]) {
        if let [(signer, _)] = shares {
            return self.invalid_signers.push(*signer);
        }
        let (left, right) = shares.split_at(shares.len() / 2);
        if !self.accept_group(committee, left) {
            self.bisect_invalid_group(committee, left);
            if self.accept_group(committee, right) {
                return;
            }
        }
        self.bisect_invalid_group(committee, right);
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{
        ByteArray, FormatVersion, NodeKeys, Parameters, Peer, ShareSigner, VoteSigner, generate_genesis,
    };

    use super::*;

    #[test]
    fn searches_the_reserve_only_as_far_as_a_quorum_needs() {
        let genesis = generate_genesis(7, Digest::default(), Parameters::new(10, 0), 10, 1);
        let (committee, message) = (Committee::new(genesis).unwrap(), ByteArray([1; 32]));
        let mut collector = ShareCollector::new(message);
        for signer in committee.list_validators() {
            let key = VoteSigner::new(
                FormatVersion::V2,
                &NodeKeys::derive_from_seed(7, Peer::Validator(signer)).bls,
            )
            .unwrap();
            let signed = if [0, 3].contains(&signer.0) { Digest::default() } else { message };
            collector.offer_share(signer, key.sign_share(&signed), signer.0 >= 4);
        }
        for is_complete in [false, true] {
            assert_eq!(collector.poll_reserve_need(Duration::ZERO, 7), Some(Duration::ZERO));
            collector.admit_reserve(7);
            assert_eq!(collector.build_aggregate(&committee, 7).is_some(), is_complete);
        }
        assert_eq!(collector.take_invalid_signers(), [ValidatorIndex(0)]);
        assert_eq!(collector.poll_reserve_need(Duration::ZERO, 7), None);
    }
}
