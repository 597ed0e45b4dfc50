//! Holds operators' attestations until two of them make an entry, and keeps evidence of false values.
//!
//! Nothing is verified on arrival: every validator receives every attestation at the same moment, so the
//! caller chooses the time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{
    BeaconAttestation, BeaconEntry, BeaconHint, BlsSignature, Committee, Misconduct, Round,
};

use crate::entry::{find_false_claim, verify_entries_given};
use crate::{BeaconLedger, EntryError, HintedEntries, verify_attestation_signature};

/// Beyond this, an operator's earliest arrival is dropped. Eviction by arrival, and per operator,
/// keeps far-future rounds from displacing current ones.
pub const MAX_ATTESTATIONS_PER_OPERATOR: usize = 256;
/// After a failed pairing check the pool makes none for this long. Only two colluding operators can cause one, and
/// they could withhold the rounds as well.
pub const FAILED_CHECK_PAUSE: Duration = Duration::from_millis(500);
/// Beyond this, the earliest verified entry is dropped.
const MAX_VERIFIED_ENTRY_COUNT: usize = 256;
/// The evidence that is kept between calls of `take_misconduct`.
pub const MAX_MISCONDUCT_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ShareStatus {
    Unchecked,
    /// The operator's signature is valid; the group signature is unchecked.
    Signed,
    Valid,
    Invalid,
}

#[derive(Clone, Copy, Debug)]
struct ShareSlot {
    attestation: BeaconAttestation,
    status: ShareStatus,
}

/// One round's attestations, by operator index.
type Slots = [Option<ShareSlot>; OPERATOR_COUNT];

/// The first two slots, in ascending operator order, that agree and are not known to be invalid.
fn find_pair(slots: &Slots) -> Option<[ShareSlot; 2]> {
    let get_usable = |index: usize| slots[index].filter(|slot| slot.status != ShareStatus::Invalid);
    [(0, 1), (0, 2), (1, 2)]
        .into_iter()
        .filter_map(|(first, second)| Some([get_usable(first)?, get_usable(second)?]))
        .filter(|[first, second]| first.attestation.group_signature == second.attestation.group_signature)
        .min_by_key(|pair| !is_valid_pair(pair))
}

fn is_valid_pair(pair: &[ShareSlot; 2]) -> bool {
    pair.iter().all(|slot| slot.status == ShareStatus::Valid)
}

fn join_pair(pair: [ShareSlot; 2]) -> BeaconEntry {
    let BeaconAttestation { round, group_signature, .. } = pair[0].attestation;
    BeaconEntry { round, group_signature, signers: pair.map(|slot| slot.attestation.signer) }
}

pub struct AttestationPool {
    committee: Arc<Committee>,
    rounds: BTreeMap<Round, Box<Slots>>,
    /// Each operator's rounds in order of arrival.
    arrivals: [VecDeque<Round>; OPERATOR_COUNT],
    /// The rounds for which `find_pair` succeeds.
    candidates: BTreeSet<Round>,
    /// Those of producers' previews and of the caller's own checks, in order of arrival.
    verified_entries: VecDeque<BeaconEntry>,
    /// The last hint of each operator, and its claim.
    hints: [Option<((Round, BlsSignature), BeaconHint)>; OPERATOR_COUNT],
    next_check_time: Duration,
    misconduct: Vec<Misconduct>,
}

impl AttestationPool {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self {
            committee,
            rounds: BTreeMap::new(),
            arrivals: Default::default(),
            candidates: BTreeSet::new(),
            verified_entries: VecDeque::new(),
            hints: Default::default(),
            next_check_time: Duration::ZERO,
            misconduct: Vec::new(),
        }
    }

    /// `attestation` must have arrived on its signer's own connection; otherwise any peer could
    /// displace an operator's attestations. A different one for the same round replaces the earlier
    /// one, so that an operator can correct a false value.
    pub fn insert(&mut self, attestation: BeaconAttestation) {
        let (round, operator) = (attestation.round, attestation.signer.operator.to_usize());
        if round == Round(0) || operator >= OPERATOR_COUNT {
            return;
        }
        let slot = &mut self.rounds.entry(round).or_default()[operator];
        match slot {
            Some(old) if old.status == ShareStatus::Valid || old.attestation == attestation => return,
            Some(_) => {}
            None => self.arrivals[operator].push_back(round),
        }
        *slot = Some(ShareSlot { attestation, status: ShareStatus::Unchecked });
        self.update_round(round);
        if self.arrivals[operator].len() > MAX_ATTESTATIONS_PER_OPERATOR
            && let Some(evicted) = self.arrivals[operator].pop_front()
        {
            self.rounds.entry(evicted).or_default()[operator] = None;
            self.update_round(evicted);
        }
    }

    /// `hint` must have arrived with `attestation`.
    pub fn insert_hint(&mut self, attestation: &BeaconAttestation, hint: BeaconHint) {
        if let Some(slot) =
            self.hints.get_mut(attestation.signer.operator.to_usize()).filter(|_| !hint.0.is_empty())
        {
            *slot = Some(((attestation.round, attestation.group_signature), hint));
        }
    }

    /// Empty unless an operator has sent a hint for exactly `claims`.
    fn find_hint(&self, claims: &[(Round, BlsSignature)]) -> &[u8] {
        self.hints.iter().flatten().find(|(claim, _)| claims == [*claim]).map_or(&[], |(_, hint)| &hint.0)
    }

    /// The rounds up to `last_round` for which two operators agree, in ascending order.
    pub fn list_rounds(&self, last_round: Round) -> impl DoubleEndedIterator<Item = Round> {
        self.candidates.range(..=last_round).copied()
    }

    /// The last of those, unless `ledger` has that round or a later one up to `last_round`.
    pub fn find_newest_round(&self, ledger: &BeaconLedger, last_round: Round) -> Option<Round> {
        let round = self.list_rounds(last_round).next_back()?;
        ledger.get_latest_round(last_round).is_none_or(|latest| latest.round < round).then_some(round)
    }

    fn find_round_pair(&self, round: Round) -> Option<[ShareSlot; 2]> {
        find_pair(self.rounds.get(&round)?)
    }

    /// A verified entry of `round`.
    pub fn build_entry(&self, round: Round) -> Option<BeaconEntry> {
        let entry = self.find_round_pair(round).filter(is_valid_pair).map(join_pair);
        entry.or_else(|| self.verified_entries.iter().find(|entry| entry.round == round).copied())
    }

    /// The entry that two operators claim for `round`, unless a verified one is known.
    pub fn build_unverified_entry(&self, round: Round) -> Option<HintedEntries> {
        let entry =
            self.find_round_pair(round).filter(|_| self.build_entry(round).is_none()).map(join_pair)?;
        let hint = BeaconHint(self.find_hint(&[(round, entry.group_signature)]).to_vec());
        Some(HintedEntries { entries: vec![entry], hint })
    }

    pub fn is_entry_verified(&self, entry: &BeaconEntry) -> bool {
        self.verified_entries.contains(entry) || self.build_entry(entry.round).as_ref() == Some(entry)
    }

    /// `entries` must have passed [`crate::verify_entries`].
    pub fn insert_verified_entries(&mut self, entries: &[BeaconEntry]) {
        self.verified_entries.extend(entries);
        self.verified_entries.drain(..self.verified_entries.len().saturating_sub(MAX_VERIFIED_ENTRY_COUNT));
    }

    /// Checks the values that two operators claim for `rounds`: with one pairing check if all are true, and
    /// otherwise up to the first false one.
    pub fn verify_rounds(&mut self, now: Duration, rounds: &[Round]) {
        if now < self.next_check_time {
            return;
        }
        let claims: Vec<_> =
            rounds.iter().filter_map(|&round| Some((round, self.verify_signers(round)?))).collect();
        let false_index = find_false_claim(&self.committee, &claims, self.find_hint(&claims));
        for &(round, signature) in &claims[..false_index.unwrap_or(claims.len())] {
            self.record_verdict(round, signature, ShareStatus::Valid);
        }
        if let Some((round, signature)) = false_index.map(|index| claims[index]) {
            self.record_verdict(round, signature, ShareStatus::Invalid);
            self.next_check_time = now + FAILED_CHECK_PAUSE;
        }
    }

    /// Verifies the entries that a producer is about to submit, and keeps them if all are valid.
    pub fn verify_preview(&mut self, now: Duration, preview: &HintedEntries) {
        if now < self.next_check_time {
            return;
        }
        match preview.verify_entries(&self.committee) {
            Ok(()) => self.insert_verified_entries(&preview.entries),
            Err(EntryError::GroupSignature { .. }) => self.next_check_time = now + FAILED_CHECK_PAUSE,
            Err(_) => {}
        }
    }

    /// The result of [`crate::verify_entries`], without the checks that the pool has already made.
    pub fn verify_entries(&self, entries: &[BeaconEntry]) -> Result<(), EntryError> {
        let valid: Vec<_> =
            entries.iter().flat_map(|entry| self.list_valid_attestations(entry.round)).collect();
        let claims: Vec<_> = entries.iter().map(|entry| (entry.round, entry.group_signature)).collect();
        verify_entries_given(&self.committee, entries, &valid, self.find_hint(&claims))
    }

    fn list_valid_attestations(&self, round: Round) -> impl Iterator<Item = BeaconAttestation> {
        let slots = self.rounds.get(&round).into_iter().flat_map(|slots| slots.iter().flatten());
        let verified =
            self.verified_entries.iter().filter(move |entry| entry.round == round).flat_map(move |entry| {
                entry.signers.map(|signer| BeaconAttestation {
                    round,
                    group_signature: entry.group_signature,
                    signer,
                })
            });
        slots.filter(|slot| slot.status == ShareStatus::Valid).map(|slot| slot.attestation).chain(verified)
    }

    /// Drops the round of `entry`, which must be from `BeaconLedger::list_first_entries`. Attestations that
    /// contradict it become evidence, which takes no pairing check.
    pub fn remove_committed(&mut self, entry: &BeaconEntry) {
        for slot in self.rounds.get(&entry.round).into_iter().flat_map(|slots| slots.iter().flatten()) {
            if slot.status != ShareStatus::Invalid
                && slot.attestation.group_signature != entry.group_signature
                && verify_attestation_signature(&self.committee, &slot.attestation)
            {
                record_false_value(&mut self.misconduct, slot.attestation);
            }
        }
        let round = entry.round;
        self.verified_entries.retain(|verified| verified.round != round);
        if self.rounds.remove(&round).is_some() {
            self.candidates.remove(&round);
            self.arrivals.iter_mut().for_each(|arrivals| arrivals.retain(|other| *other != round));
        }
    }

    pub fn take_misconduct(&mut self) -> Vec<Misconduct> {
        std::mem::take(&mut self.misconduct)
    }

    pub fn count_attestations(&self) -> usize {
        self.arrivals.iter().map(VecDeque::len).sum()
    }

    /// Checks operators' signatures until two agree on a value of `round`. Returns that value if it needs a pairing check.
    fn verify_signers(&mut self, round: Round) -> Option<BlsSignature> {
        let pair = loop {
            let slots = self.rounds.get_mut(&round)?;
            let Some(pair) = find_pair(slots) else {
                self.update_round(round);
                return None;
            };
            let Some(slot) = pair.iter().find(|slot| slot.status == ShareStatus::Unchecked) else {
                break pair;
            };
            let is_signed = verify_attestation_signature(&self.committee, &slot.attestation);
            let status = if is_signed { ShareStatus::Signed } else { ShareStatus::Invalid };
            slots[slot.attestation.signer.operator.to_usize()] = Some(ShareSlot { status, ..*slot });
        };
        let signature = pair[0].attestation.group_signature;
        if self.list_valid_attestations(round).any(|valid| valid.group_signature == signature) {
            self.record_verdict(round, signature, ShareStatus::Valid);
            return None;
        }
        Some(signature)
    }

    /// Sets the status of the signed attestations of `round` with `signature`.
    fn record_verdict(&mut self, round: Round, signature: BlsSignature, status: ShareStatus) {
        for slot in self.rounds.entry(round).or_default().iter_mut().flatten() {
            if slot.status == ShareStatus::Signed && slot.attestation.group_signature == signature {
                slot.status = status;
                if status == ShareStatus::Invalid {
                    record_false_value(&mut self.misconduct, slot.attestation);
                }
            }
        }
        self.update_round(round);
    }

    fn update_round(&mut self, round: Round) {
        let Some(slots) = self.rounds.get(&round) else { return };
        if find_pair(slots).is_some() {
            self.candidates.insert(round);
        } else {
            self.candidates.remove(&round);
        }
        if slots.iter().all(Option::is_none) {
            self.rounds.remove(&round);
        }
    }
}

fn record_false_value(misconduct: &mut Vec<Misconduct>, attestation: BeaconAttestation) {
    if misconduct.len() < MAX_MISCONDUCT_COUNT {
        misconduct.push(Misconduct::FalseBeaconValue(attestation));
    }
}
