//! Aggregates signature shares over one message, with one pairing check if all are valid.

use std::collections::BTreeSet;
use std::time::Duration;

use wildgate_types::{AggregateSignature, BlsSignature, Committee, Digest, SignerSet, ValidatorIndex};

type Share = (ValidatorIndex, BlsSignature);

/// Arriving shares postpone a search of the reserve by at most this time, which is about that of a search among 33.
/// Hostile validators can space their shares, so a limit that grew with the base timeout would exceed every deadline.
const MAX_SEARCH_POSTPONEMENT: Duration = Duration::from_millis(50);

/// Takes one share per validator, so all searches together cost fewer than `2n` pairing checks.
pub struct ShareCollector {
    message: Digest,
    senders: BTreeSet<ValidatorIndex>,
    unverified: Vec<Share>,
    /// Shares that are likelier to be invalid, and so are used only if the others do not suffice.
    reserve: Vec<Share>,
    /// Set once a quorum is within reach, but only with the reserve.
    reserve_time: Option<Duration>,
    /// The first `reserve_time` plus `MAX_SEARCH_POSTPONEMENT`.
    max_search_time: Option<Duration>,
    /// A share outside the reserve has arrived since the last call of `build_aggregate_with_reserve`.
    has_new_share: bool,
    /// Of the last call that found such a share.
    last_share_time: Duration,
    /// A quorum with shares of the reserve has proved invalid.
    has_invalid_reserve: bool,
    /// See `with_recent_signers`.
    recent_signers: Option<SignerSet>,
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
            max_search_time: None,
            has_new_share: false,
            last_share_time: Duration::ZERO,
            has_invalid_reserve: false,
            recent_signers: None,
            verified_signers: Vec::new(),
            verified_aggregates: Vec::new(),
            invalid_signers: Vec::new(),
        }
    }

    /// `signers` are those of the latest certificate. If an aggregate is invalid but their part of it is valid, the other
    /// shares join the reserve. So a leader does not repeat the search that the certificate's builder has made.
    pub(crate) fn with_recent_signers(self, signers: SignerSet) -> Self {
        Self { recent_signers: Some(signers), ..self }
    }

    /// `signer` must be a member of the committee.
    pub fn insert_share(&mut self, signer: ValidatorIndex, signature: BlsSignature) {
        if self.senders.insert(signer) {
            self.unverified.push((signer, signature));
            self.has_new_share = true;
        }
    }

    /// Holds the share in reserve unless its signer `is_proven`. After an invalid quorum, the recent signers count instead.
    pub fn offer_share(&mut self, signer: ValidatorIndex, signature: BlsSignature, is_proven: bool) {
        let recent_signers = self.recent_signers.as_ref().filter(|_| self.has_invalid_reserve);
        if recent_signers.map_or(is_proven, |signers| signers.contains(signer)) {
            self.insert_share(signer, signature);
        } else if self.senders.insert(signer) {
            self.reserve.push((signer, signature));
        }
    }

    /// Like `build_aggregate`, but uses the reserve once the other signers have had `delay` to supply a quorum.
    /// If that gives an invalid aggregate, the search waits until no other share has arrived for `delay`: it takes a
    /// pairing check per invalid share, during which the remaining signers would usually complete the quorum.
    pub fn build_aggregate_with_reserve(
        &mut self,
        committee: &Committee,
        now: Duration,
        delay: Duration,
    ) -> Option<AggregateSignature> {
        if std::mem::take(&mut self.has_new_share) {
            self.last_share_time = now;
        }
        let invalid_count = self.invalid_signers.len();
        let mut aggregate = self.build_aggregate(committee);
        // The shares that have arrived during a search are still unread.
        self.has_new_share = self.invalid_signers.len() > invalid_count;
        while aggregate.is_none() {
            let missing_count = committee.get_quorum().saturating_sub(self.count_shares()).max(1);
            if missing_count > self.reserve.len() {
                return None;
            }
            let reserve_time = *self.reserve_time.get_or_insert(now + delay);
            let max_search_time = *self.max_search_time.get_or_insert(reserve_time + MAX_SEARCH_POSTPONEMENT);
            if reserve_time > now {
                return None;
            }
            let search_time = max_search_time.min(self.last_share_time + delay);
            if search_time <= now {
                // Only what a quorum needs, since a search among 333 shares would outlast a block.
                self.unverified.extend(self.reserve.drain(..missing_count));
            } else if self.has_invalid_reserve || !self.accept_with_reserve(committee, missing_count) {
                (self.has_invalid_reserve, self.reserve_time) = (true, Some(search_time));
                return None;
            }
            aggregate = self.build_aggregate(committee);
        }
        aggregate
    }

    /// Verifies the unverified shares and `reserve_count` of the reserve in one check, without a search.
    fn accept_with_reserve(&mut self, committee: &Committee, reserve_count: usize) -> bool {
        let is_valid =
            self.accept_group(committee, &[&self.unverified, &self.reserve[..reserve_count]].concat());
        if is_valid {
            self.unverified.clear();
            self.reserve.drain(..reserve_count);
        }
        is_valid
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

    /// The senders of the shares that have stayed in a reserve with an invalid one.
    pub(crate) fn list_suspects(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.reserve.iter().filter(|_| self.has_invalid_reserve).map(|share| share.0)
    }

    /// A verified aggregate of all valid shares, if they are a quorum.
    pub fn build_aggregate(&mut self, committee: &Committee) -> Option<AggregateSignature> {
        while !self.unverified.is_empty() && self.count_shares() >= committee.get_quorum() {
            let shares = std::mem::take(&mut self.unverified);
            if !self.accept_group(committee, &shares) && !self.accept_recent_part(committee, &shares) {
                self.bisect_invalid_group(committee, &shares);
            }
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

    /// Returns whether the recent signers' part of the invalid group `shares` is valid, and moves the rest to the reserve if so.
    fn accept_recent_part(&mut self, committee: &Committee, shares: &[Share]) -> bool {
        let Some(signers) = self.recent_signers.clone().filter(|_| !self.has_invalid_reserve) else {
            return false;
        };
        let is_recent = |share: &Share| signers.contains(share.0);
        let (recent, others): (Vec<_>, Vec<_>) = shares.iter().copied().partition(is_recent);
        if others.is_empty() || !self.accept_group(committee, &recent) {
            self.recent_signers = None;
            return false;
        }
        self.unverified.extend(self.reserve.extract_if(.., |share| is_recent(share)));
        self.reserve.extend(others);
        self.has_invalid_reserve = true;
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

    const DELAY: Duration = Duration::from_millis(5);
    const MESSAGE: Digest = ByteArray([1; 32]);

    fn create_committee() -> Committee {
        Committee::new(generate_genesis(7, Digest::default(), Parameters::new(10, 0), 10, 1)).unwrap()
    }

    fn offer_share(collector: &mut ShareCollector, index: u16, is_valid: bool, is_proven: bool) {
        let keys = NodeKeys::derive_from_seed(7, Peer::Validator(ValidatorIndex(index)));
        let key = VoteSigner::new(FormatVersion::V2, &keys.bls).unwrap();
        let signed = if is_valid { MESSAGE } else { Digest::default() };
        collector.offer_share(ValidatorIndex(index), key.sign_share(&signed), is_proven);
    }

    #[test]
    fn searches_the_reserve_only_as_far_as_a_quorum_needs() {
        let (committee, mut collector) = (create_committee(), ShareCollector::new(MESSAGE));
        (0..10).for_each(|index| offer_share(&mut collector, index, ![0, 3].contains(&index), index >= 4));
        assert_eq!(collector.build_aggregate_with_reserve(&committee, Duration::ZERO, DELAY), None);
        assert_eq!(collector.get_reserve_time(), Some(DELAY));
        assert!(collector.build_aggregate_with_reserve(&committee, DELAY, DELAY).is_some());
        assert_eq!(collector.take_invalid_signers(), [ValidatorIndex(0)]);
    }

    #[test]
    fn uses_a_valid_reserve_but_searches_no_invalid_one_while_other_shares_arrive() {
        for is_reserve_valid in [true, false] {
            let (committee, mut collector) = (create_committee(), ShareCollector::new(MESSAGE));
            (0..3).for_each(|index| offer_share(&mut collector, index, is_reserve_valid, false));
            (3..6).for_each(|index| offer_share(&mut collector, index, true, true));
            let last_index = (6..10).find(|&index| {
                offer_share(&mut collector, index, true, true);
                let now = DELAY * u32::from(index) * 3 / 4;
                collector.build_aggregate_with_reserve(&committee, now, DELAY).is_some()
            });
            assert_eq!(last_index, Some(if is_reserve_valid { 8 } else { 9 }));
            assert_eq!(collector.take_invalid_signers(), []);
        }
    }

    #[test]
    fn invalid_shares_outside_the_recent_signers_are_searched_only_if_those_supply_no_quorum() {
        for (recent_indexes, last_index) in [(3..10, 9), (3..9, 8), (0..7, 9)] {
            let recent_signers = SignerSet::new(10, recent_indexes.clone().map(ValidatorIndex));
            let mut collector = ShareCollector::new(MESSAGE).with_recent_signers(recent_signers);
            let (committee, mut aggregate) = (create_committee(), None);
            for index in 0..=last_index {
                offer_share(&mut collector, index, index >= 2, true);
                aggregate = collector.build_aggregate_with_reserve(&committee, Duration::ZERO, DELAY);
            }
            let has_search = recent_indexes != (3..10);
            assert_eq!(aggregate.is_some(), recent_indexes != (3..9));
            assert!(collector.build_aggregate_with_reserve(&committee, DELAY, DELAY).is_some());
            assert_eq!(collector.take_invalid_signers().len(), if has_search { 2 } else { 0 });
        }
    }

    #[test]
    fn spaced_invalid_shares_postpone_a_search_by_a_time_that_does_not_grow_with_the_delay() {
        let (committee, delay) = (create_committee(), Duration::from_secs(1));
        let recent_signers = SignerSet::new(10, (1..8).map(ValidatorIndex));
        let mut collector = ShareCollector::new(MESSAGE).with_recent_signers(recent_signers);
        // Validators 0 to 2 are hostile. The first one's share moves those of 8 and 9 to the reserve.
        (3..10).chain([0]).for_each(|index| offer_share(&mut collector, index, index > 2, true));
        assert_eq!(collector.build_aggregate_with_reserve(&committee, Duration::ZERO, delay), None);
        offer_share(&mut collector, 1, false, true);
        assert_eq!(collector.build_aggregate_with_reserve(&committee, delay * 9 / 10, delay), None);
        assert_eq!(collector.build_aggregate_with_reserve(&committee, delay, delay), None);
        let search_time = collector.get_reserve_time().unwrap();
        assert!(search_time <= delay * 11 / 10, "search_time is {search_time:?}");
        assert!(collector.build_aggregate_with_reserve(&committee, search_time, delay).is_some());
    }

    #[test]
    fn time_of_a_search_does_not_count_as_time_without_shares() {
        let (committee, mut collector) = (create_committee(), ShareCollector::new(MESSAGE));
        (0..9).for_each(|index| offer_share(&mut collector, index, index > 2, index > 1));
        for (now, expected) in [(Duration::ZERO, vec![2]), (2 * DELAY, vec![]), (3 * DELAY, vec![0, 1])] {
            assert_eq!(collector.build_aggregate_with_reserve(&committee, now, DELAY), None);
            assert!(collector.take_invalid_signers().iter().map(|signer| signer.0).eq(expected), "{now:?}");
        }
    }
}
