//! Aggregates signature shares over one message, with one pairing check if all are valid.

use std::collections::BTreeSet;
use std::time::Duration;

use wildgate_types::{AggregateSignature, BlsSignature, Committee, Digest, SignerSet, ValidatorIndex};

type Share = (ValidatorIndex, BlsSignature);

/// Takes one share per validator, so all searches together cost fewer than `2n` pairing checks.
pub struct ShareCollector {
    message: Digest,
    senders: BTreeSet<ValidatorIndex>,
    unverified: Vec<Share>,
    /// Shares that are likelier to be invalid, and so are used only if the others do not suffice.
    reserve: Vec<Share>,
    /// Set once a quorum is within reach, but only with the reserve.
    reserve_time: Option<Duration>,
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
            reserve_time: None,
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
    pub fn offer_share(&mut self, signer: ValidatorIndex, signature: BlsSignature, is_proven: bool) {
        if is_proven {
            self.insert_share(signer, signature);
        } else if self.senders.insert(signer) {
            self.reserve.push((signer, signature));
        }
    }

    /// Like `build_aggregate`, but uses the reserve once the other signers have had `delay` to supply a quorum.
    pub fn build_aggregate_with_reserve(
        &mut self,
        committee: &Committee,
        now: Duration,
        delay: Duration,
    ) -> Option<AggregateSignature> {
        loop {
            if let Some(aggregate) = self.build_aggregate(committee) {
                return Some(aggregate);
            }
            let missing_count = committee.get_quorum().saturating_sub(self.count_shares()).max(1);
            if missing_count > self.reserve.len() || *self.reserve_time.get_or_insert(now + delay) > now {
                return None;
            }
            // Only what a quorum needs, since a search among 333 shares would outlast a block.
            self.unverified.extend(self.reserve.drain(..missing_count));
        }
    }

    /// When `build_aggregate_with_reserve` starts to use the reserve, if it has needed that.
    pub fn get_reserve_time(&self) -> Option<Duration> {
        self.reserve_time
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

    /// A verified aggregate of all valid shares, if they are a quorum.
    pub fn build_aggregate(&mut self, committee: &Committee) -> Option<AggregateSignature> {
        if self.count_shares() < committee.get_quorum() {
            return None;
        }
        let shares = std::mem::take(&mut self.unverified);
        if !shares.is_empty() && !self.accept_group(committee, &shares) {
            self.bisect_invalid_group(committee, &shares);
        }
        if self.verified_signers.len() < committee.get_quorum() {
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
        let (left, mut right) = shares.split_at(shares.len() / 2);
        if !self.accept_group(committee, left) {
            self.bisect_invalid_group(committee, left);
            // Invalid shares need no fsync, so they arrive in runs, in which a bisection takes two checks per share.
            if matches!(left, [.., (first, _), (second, _)] if self.invalid_signers.ends_with(&[*first, *second]))
            {
                right = self.search_invalid_prefix(committee, right);
            }
            if right.is_empty() || self.accept_group(committee, right) {
                return;
            }
        }
        self.bisect_invalid_group(committee, right);
    }

    /// Checks `shares` one by one up to the first valid one, and returns the rest.
    fn search_invalid_prefix<'a>(&mut self, committee: &Committee, shares: &'a [Share]) -> &'a [Share] {
        for (index, &share) in shares.iter().enumerate() {
            if self.accept_group(committee, &[share]) {
                return &shares[index + 1..];
            }
            self.invalid_signers.push(share.0);
        }
        &[]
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
        let delay = Duration::from_millis(5);
        assert_eq!(collector.build_aggregate_with_reserve(&committee, Duration::ZERO, delay), None);
        assert_eq!(collector.get_reserve_time(), Some(delay));
        assert!(collector.build_aggregate_with_reserve(&committee, delay, delay).is_some());
        assert_eq!(collector.take_invalid_signers(), [ValidatorIndex(0)]);
    }
}
