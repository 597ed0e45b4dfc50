//! Lists signature shares over one message, with one batch check if all are valid.
//!
//! A share whose nonce has a small-order component can pass in one batch and fail in another. So a
//! certificate is either exactly a list that passed, or consists of shares that each passed alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wildgate_types::{
    AggregateSignature, Committee, Digest, SignatureList, SignerSet, ValidatorIndex, VoteSignature,
};

type Share = (ValidatorIndex, VoteSignature);

/// Takes one share per validator, and verifies each alone at most once.
pub struct ShareCollector {
    message: Digest,
    senders: BTreeSet<ValidatorIndex>,
    unverified: Vec<Share>,
    /// Shares that are likelier to be invalid, and so are used only if the others do not suffice.
    reserve: Vec<Share>,
    /// By required count: a relay needs both `f + 1` shares and a quorum.
    reserve_needed_since: BTreeMap<usize, Duration>,
    /// The shares that passed alone.
    verified: Vec<Share>,
    /// The last list that passed as a batch.
    valid_batch: Option<AggregateSignature>,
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
            verified: Vec::new(),
            valid_batch: None,
            invalid_signers: Vec::new(),
        }
    }

    /// `signer` must be a member of the committee.
    pub fn insert_share(&mut self, signer: ValidatorIndex, signature: VoteSignature) {
        if self.senders.insert(signer) {
            self.unverified.push((signer, signature));
        }
    }

    /// Holds the share in reserve unless its signer `is_proven`.
    pub(crate) fn offer_share(&mut self, signer: ValidatorIndex, signature: VoteSignature, is_proven: bool) {
        if is_proven {
            self.insert_share(signer, signature);
        } else if self.senders.insert(signer) {
            self.reserve.push((signer, signature));
        }
    }

    /// Since when `required_count` has been within reach, but only with the reserve.
    pub(crate) fn poll_reserve_need(&mut self, now: Duration, required_count: usize) -> Option<Duration> {
        let share_count = self.count_shares();
        let is_needed = share_count < required_count && share_count + self.reserve.len() >= required_count;
        is_needed.then(|| *self.reserve_needed_since.entry(required_count).or_insert(now))
    }

    /// Takes only what `required_count` needs, since a search among 333 shares would outlast a round.
    pub(crate) fn admit_reserve(&mut self, required_count: usize) {
        let missing_count = required_count.saturating_sub(self.count_shares());
        self.unverified.extend(self.reserve.drain(..missing_count.min(self.reserve.len())));
    }

    /// Verifies one reserve share by itself, so that its signer can prove itself. `false` if there is none.
    pub(crate) fn probe_reserve(&mut self, committee: &Committee) -> bool {
        let Some(share) = self.reserve.pop() else { return false };
        self.verify_single_share(committee, share);
        true
    }

    pub fn has_share(&self, signer: ValidatorIndex) -> bool {
        self.senders.contains(&signer)
    }

    /// The shares that are neither in reserve nor known to be invalid.
    pub fn count_shares(&self) -> usize {
        self.verified.len() + self.unverified.len()
    }

    /// The senders of the invalid shares found since the last call.
    pub fn take_invalid_signers(&mut self) -> Vec<ValidatorIndex> {
        std::mem::take(&mut self.invalid_signers)
    }

    /// Checks all shares as one batch. `false` means that some are invalid, and takes no search.
    pub fn verify_shares(&mut self, committee: &Committee) -> bool {
        if self.unverified.is_empty() {
            return true;
        }
        let list = self.list_shares(committee);
        let is_valid = list == self.valid_batch
            || list.as_ref().is_some_and(|list| {
                committee.get_scheme().verify_aggregate(&self.message, &list.signers, &list.signature)
            });
        if is_valid {
            self.valid_batch = list;
        }
        is_valid
    }

    /// A verified list of all valid shares, if there are at least `required_count`.
    pub fn build_aggregate(
        &mut self,
        committee: &Committee,
        required_count: usize,
    ) -> Option<AggregateSignature> {
        if self.count_shares() < required_count {
            return None;
        }
        // After a search only a few shares are new, and a batch would check the others again.
        let is_batch_cheaper = 2 * self.unverified.len() > self.verified.len();
        if !(is_batch_cheaper && self.verify_shares(committee)) {
            for share in std::mem::take(&mut self.unverified) {
                self.verify_single_share(committee, share);
            }
        }
        (self.count_shares() >= required_count).then(|| self.list_shares(committee))?
    }

    fn list_shares(&self, committee: &Committee) -> Option<AggregateSignature> {
        let mut shares = [&self.verified[..], &self.unverified].concat();
        shares.sort_unstable_by_key(|share| share.0);
        let (signers, signatures): (Vec<_>, Vec<_>) = shares.into_iter().unzip();
        Some(AggregateSignature {
            signers: SignerSet::new(committee.get_validator_count(), signers),
            signature: committee.get_scheme().aggregate_shares(&signatures)?,
        })
    }

    fn verify_single_share(&mut self, committee: &Committee, (signer, signature): Share) {
        let signers = SignerSet::new(committee.get_validator_count(), [signer]);
        if committee.get_scheme().verify_aggregate(&self.message, &signers, &SignatureList::new(&[signature]))
        {
            self.verified.push((signer, signature));
        } else {
            self.invalid_signers.push(signer);
        }
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{ByteArray, NodeKeys, Parameters, Peer, ShareSigner, VoteSigner, generate_genesis};

    use super::*;

    #[test]
    fn searches_the_reserve_only_as_far_as_a_quorum_needs() {
        let genesis = generate_genesis(7, Digest::default(), Parameters::new(10, 0), 10, 1);
        let (committee, message) = (Committee::new(genesis).unwrap(), ByteArray([1; 32]));
        let mut collector = ShareCollector::new(message);
        for signer in committee.list_validators() {
            let key = VoteSigner::new(&NodeKeys::derive_from_seed(7, Peer::Validator(signer)).bls).unwrap();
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
