//! Holds operators' attestations until two of them make an entry, and keeps evidence of false values.
//!
//! Nothing is verified on arrival: every validator receives every attestation at the same moment, so the
//! caller chooses the time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{BeaconAttestation, BeaconEntry, Committee, Misconduct, Round};

use crate::entry::verify_entry_given;
use crate::{EntryError, get_current_round, verify_attestation_signature};

/// Beyond this, an operator's earliest arrival is dropped. Eviction by arrival, and per operator,
/// keeps far-future rounds from displacing current ones.
pub const MAX_ATTESTATIONS_PER_OPERATOR: usize = 256;
/// Bounds the time that two colluding operators can add to one proposal.
pub const MAX_CHECKS_PER_SELECTION: usize = 2;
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

pub struct AttestationPool {
    committee: Arc<Committee>,
    rounds: BTreeMap<Round, Box<Slots>>,
    /// Each operator's rounds in order of arrival.
    arrivals: [VecDeque<Round>; OPERATOR_COUNT],
    /// The rounds for which `find_pair` succeeds.
    candidates: BTreeSet<Round>,
    misconduct: Vec<Misconduct>,
}

impl AttestationPool {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self {
            committee,
            rounds: BTreeMap::new(),
            arrivals: Default::default(),
            candidates: BTreeSet::new(),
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

    /// The due rounds for which two operators agree, in ascending order.
    fn list_due_rounds(&self, now_unix_ms: u64) -> impl DoubleEndedIterator<Item = Round> {
        let parameters = self.committee.get_parameters();
        // On demand, the operators may have verified a round's closure before the caller has.
        let current_round = if parameters.is_on_demand() {
            Round(u64::MAX)
        } else {
            get_current_round(parameters, now_unix_ms)
        };
        self.candidates.range(..=current_round).copied()
    }

    /// The newest due round that is not in the chain and whose entry would take a pairing check.
    pub fn find_unverified_round(
        &self,
        now_unix_ms: u64,
        is_in_chain: impl Fn(Round) -> bool,
    ) -> Option<Round> {
        self.list_due_rounds(now_unix_ms)
            .rfind(|&round| self.build_entry(round).is_none() && !is_in_chain(round))
    }

    /// The newest due entry that is not excluded and needs no further check.
    pub fn find_verified_entry(
        &self,
        now_unix_ms: u64,
        is_excluded: impl Fn(Round) -> bool,
    ) -> Option<BeaconEntry> {
        self.list_due_rounds(now_unix_ms)
            .rev()
            .filter(|&round| !is_excluded(round))
            .find_map(|round| self.build_entry(round))
    }

    /// `None` unless two attestations for `round` are verified.
    fn build_entry(&self, round: Round) -> Option<BeaconEntry> {
        let pair = find_pair(self.rounds.get(&round)?).filter(is_valid_pair)?;
        let (group_signature, signers) =
            (pair[0].attestation.group_signature, pair.map(|slot| slot.attestation.signer));
        Some(BeaconEntry { round, group_signature, signers })
    }

    /// Checks the value that two operators claim for `round`, with at most one pairing check.
    pub fn verify_round(&mut self, round: Round) {
        if let Some([slot, _]) = self.rounds.get(&round).and_then(|slots| find_pair(slots)) {
            self.check_value(&slot.attestation);
        }
    }

    /// The result of [`crate::verify_entry`], without the checks that the pool has already made.
    pub fn verify_entry(&self, entry: &BeaconEntry) -> Result<(), EntryError> {
        let slots = self.rounds.get(&entry.round).into_iter().flat_map(|slots| slots.iter().flatten());
        let valid: Vec<_> =
            slots.filter(|slot| slot.status == ShareStatus::Valid).map(|slot| slot.attestation).collect();
        verify_entry_given(&self.committee, entry, &valid)
    }

    /// A verified entry for the newest round that is due and not in the chain.
    pub fn select_entry(
        &mut self,
        now_unix_ms: u64,
        is_in_chain: impl Fn(Round) -> bool,
    ) -> Option<BeaconEntry> {
        let mut check_count = 0;
        loop {
            let round = self.list_due_rounds(now_unix_ms).rfind(|round| !is_in_chain(*round))?;
            let entry = self.build_entry(round);
            if entry.is_some() || check_count == MAX_CHECKS_PER_SELECTION {
                return entry;
            }
            check_count += 1;
            self.verify_round(round);
        }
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

    /// Advances the verdicts of all attestations with the round and the value of `claim`.
    fn check_value(&mut self, claim: &BeaconAttestation) {
        let slots = self.rounds.entry(claim.round).or_default().iter_mut().flatten();
        let mut slots: Vec<_> =
            slots.filter(|slot| slot.attestation.group_signature == claim.group_signature).collect();
        for slot in slots.iter_mut().filter(|slot| slot.status == ShareStatus::Unchecked) {
            let is_signed = verify_attestation_signature(&self.committee, &slot.attestation);
            slot.status = if is_signed { ShareStatus::Signed } else { ShareStatus::Invalid };
        }
        slots.retain(|slot| slot.status != ShareStatus::Invalid);
        if slots.len() >= 2 {
            let is_true = slots.iter().any(|slot| slot.status == ShareStatus::Valid)
                || self.committee.get_scheme().verify_beacon_round(claim.round, &claim.group_signature);
            for slot in slots {
                slot.status = if is_true { ShareStatus::Valid } else { ShareStatus::Invalid };
                if !is_true {
                    record_false_value(&mut self.misconduct, slot.attestation);
                }
            }
        }
        self.update_round(claim.round);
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
