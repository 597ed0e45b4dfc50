//! Which entries a leader selects, at what cost, and which evidence it keeps.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use wildgate_beacon::{
    AttestationPool, BeaconLedger, FAILED_CHECK_PAUSE, HintedEntries, MAX_ATTESTATIONS_PER_OPERATOR,
    verify_entries,
};
use wildgate_types::{
    AggregateClaim, BeaconAttestation, BeaconEntry, BeaconHint, Block, BlsSignature, Committee, Digest,
    Ed25519Signature, GenesisKeys, Misconduct, OperatorIndex, ProducerId, Round, SignatureScheme,
};

use crate::fixture::{build_attestation, build_block, build_entry, create_committee, sign_round};

struct CountingScheme {
    keys: GenesisKeys,
    pairing_count: Arc<AtomicUsize>,
}

impl SignatureScheme for CountingScheme {
    fn aggregate_shares(&self, shares: &[BlsSignature]) -> Option<BlsSignature> {
        self.keys.aggregate_shares(shares)
    }

    fn verify_claims(&self, claims: &[AggregateClaim]) -> bool {
        self.keys.verify_claims(claims)
    }

    fn verify_writer(&self, producer: ProducerId, message: &Digest, signature: &Ed25519Signature) -> bool {
        self.keys.verify_writer(producer, message, signature)
    }

    fn verify_operator(
        &self,
        operator: OperatorIndex,
        message: &Digest,
        signature: &Ed25519Signature,
    ) -> bool {
        self.keys.verify_operator(operator, message, signature)
    }

    fn verify_beacon_rounds(&self, claims: &[(Round, BlsSignature)], hint: &[u8]) -> bool {
        self.pairing_count.fetch_add(1, Ordering::Relaxed);
        self.keys.verify_beacon_rounds(claims, hint)
    }

    fn build_beacon_hint(&self, claims: &[(Round, BlsSignature)]) -> BeaconHint {
        self.keys.build_beacon_hint(claims)
    }
}

struct Leader {
    committee: Arc<Committee>,
    pool: AttestationPool,
    now: Duration,
    pairing_count: Arc<AtomicUsize>,
}

impl Leader {
    fn new() -> Self {
        let (committee, pairing_count) = (create_committee(), Arc::<AtomicUsize>::default());
        let keys = GenesisKeys::new(committee.get_genesis()).unwrap();
        let scheme = Box::new(CountingScheme { keys, pairing_count: pairing_count.clone() });
        let counting_committee = Committee::with_scheme(committee.get_genesis().clone(), scheme).unwrap();
        Self {
            committee,
            now: Duration::ZERO,
            pool: AttestationPool::new(Arc::new(counting_committee)),
            pairing_count,
        }
    }

    /// The value is false unless `signed_round` equals `round`.
    fn receive_attestation(&mut self, operator: u8, round: u64, signed_round: u64) -> BeaconAttestation {
        let attestation = build_attestation(&self.committee, operator, round, sign_round(signed_round));
        self.pool.insert(attestation);
        attestation
    }

    fn receive_round(&mut self, round: u64) {
        (0..2).for_each(|operator| _ = self.receive_attestation(operator, round, round));
    }

    fn select_round(&mut self, current_round: u64, chain_rounds: &[u64]) -> Option<u64> {
        let mut ledger = BeaconLedger::new(&self.committee);
        let beacon_entries = chain_rounds.iter().map(|&round| self.create_entry(round, round)).collect();
        ledger.append_block(&Block { beacon_entries, ..build_block(&ledger, &[], Vec::new()) });
        let round = self.pool.find_newest_round(&ledger, Round(current_round))?;
        self.pool.verify_rounds(self.now, &[round]);
        let entry = self.pool.build_entry(round)?;
        verify_entries(&self.committee, &[entry]).unwrap();
        Some(entry.round.0)
    }

    fn create_entry(&self, round: u64, signed_round: u64) -> BeaconEntry {
        build_entry(&self.committee, [0, 1], round, sign_round(signed_round))
    }

    fn count_pairings(&self) -> usize {
        self.pairing_count.load(Ordering::Relaxed)
    }
}

#[test]
fn only_the_newest_due_round_is_selected() {
    let mut leader = Leader::new();
    [1, 3, 2, 9].into_iter().for_each(|round| leader.receive_round(round));
    assert_eq!(leader.select_round(8, &[]), Some(3));
    assert_eq!(leader.select_round(8, &[2]), Some(3));
    assert_eq!(leader.select_round(8, &[3]), None, "older rounds are left to the producers");
    assert_eq!(leader.select_round(9, &[1, 2, 3]), Some(9));
}

#[test]
fn one_operator_alone_makes_no_entry() {
    let mut leader = Leader::new();
    let mut attestation = leader.receive_attestation(0, 1, 1);
    leader.pool.insert(attestation);
    for operator in [1, 200] {
        attestation.signer.operator = OperatorIndex(operator);
        leader.pool.insert(attestation);
    }
    assert_eq!((leader.select_round(1, &[]), leader.count_pairings()), (None, 0));
    assert_eq!(leader.pool.take_misconduct(), []);
    leader.receive_attestation(2, 1, 1);
    assert_eq!(leader.select_round(1, &[]), Some(1));
}

#[test]
fn a_round_costs_one_pairing_check_and_only_when_it_is_selected() {
    let mut leader = Leader::new();
    (1..=2).for_each(|operator| _ = leader.receive_attestation(operator, 1, 1));
    assert_eq!(leader.count_pairings(), 0);
    for _ in 0..3 {
        assert_eq!(leader.select_round(1, &[]), Some(1));
        leader.receive_round(1);
    }
    assert_eq!(leader.count_pairings(), 1);
}

#[test]
fn a_commit_turns_a_contradicting_attestation_into_evidence_without_a_pairing_check() {
    let mut leader = Leader::new();
    leader.receive_round(1);
    let false_attestation = leader.receive_attestation(2, 1, 7);
    leader.pool.remove_committed(&build_entry(&leader.committee, [0, 1], 1, sign_round(1)));
    assert_eq!(leader.pool.take_misconduct(), [Misconduct::FalseBeaconValue(false_attestation)]);
    assert_eq!((leader.pool.count_attestations(), leader.count_pairings()), (0, 0));
}

#[test]
fn colluders_are_checked_once_leave_evidence_and_can_correct_themselves() {
    let mut leader = Leader::new();
    leader.receive_attestation(2, 1, 1);
    let mut expected = Vec::new();
    for _ in 0..3 {
        expected = (0..2)
            .map(|operator| Misconduct::FalseBeaconValue(leader.receive_attestation(operator, 1, 7)))
            .collect();
        assert_eq!(leader.select_round(1, &[]), None);
    }
    assert_eq!((leader.pool.take_misconduct(), leader.count_pairings()), (expected, 1));
    leader.receive_attestation(0, 1, 1);
    leader.now += FAILED_CHECK_PAUSE;
    assert_eq!(leader.select_round(1, &[]), Some(1));
}

#[test]
fn a_flood_of_false_values_causes_one_pairing_check_per_pause() {
    let mut leader = Leader::new();
    for signed_round in 100..140 {
        (0..2).for_each(|operator| _ = leader.receive_attestation(operator, 20, signed_round));
        assert_eq!(leader.select_round(20, &[]), None);
        leader.now += FAILED_CHECK_PAUSE / 20;
    }
    assert_eq!(leader.count_pairings(), 2);
}

#[test]
fn one_operator_with_invalid_signatures_pauses_no_check() {
    let mut leader = Leader::new();
    let mut attestation = leader.receive_attestation(1, 1, 1);
    attestation.signer.operator = OperatorIndex(0);
    leader.pool.insert(attestation);
    assert_eq!((leader.select_round(1, &[]), leader.count_pairings()), (None, 0));
    leader.receive_attestation(2, 1, 1);
    assert_eq!(leader.select_round(1, &[]), Some(1));
}

#[test]
fn a_list_of_rounds_costs_one_pairing_check_and_a_false_one_is_singled_out() {
    let mut producer = Leader::new();
    (1..=6).for_each(|round| producer.receive_round(round));
    (0..2).for_each(|operator| _ = producer.receive_attestation(operator, 5, 50));
    producer.pool.verify_rounds(producer.now, &[1, 2, 3].map(Round));
    assert_eq!(producer.count_pairings(), 1);
    producer.pool.verify_rounds(producer.now, &[4, 5, 6].map(Round));
    producer.pool.verify_rounds(producer.now + FAILED_CHECK_PAUSE, &[5, 6].map(Round));
    let rounds: Vec<_> = (1..=6).filter(|&round| producer.pool.build_entry(Round(round)).is_some()).collect();
    assert_eq!((rounds, producer.pool.take_misconduct().len()), (vec![1, 2, 3, 4, 6], 2));
}

fn create_preview(entries: &[BeaconEntry]) -> HintedEntries {
    let claims: Vec<_> = entries.iter().map(|entry| (entry.round, entry.group_signature)).collect();
    HintedEntries {
        entries: entries.to_vec(),
        hint: create_committee().get_scheme().build_beacon_hint(&claims),
    }
}

#[test]
fn a_preview_keeps_its_hint_unless_more_than_two_entries_are_verified() {
    let entries: Vec<_> = (1..=5).map(|round| Leader::new().create_entry(round, round)).collect();
    let preview = create_preview(&entries);
    let selections =
        [2, 3, 5].map(|last_round| preview.select_entries(|entry| entry.round > Round(last_round)));
    let remainder = HintedEntries { entries: entries[3..].to_vec(), hint: BeaconHint::default() };
    assert_eq!(selections, [Some(preview), Some(remainder), None]);
}

#[test]
fn a_check_gets_only_the_hint_of_its_value() {
    let mut voter = Leader::new();
    for (operator, signed_round) in [(0, 9), (1, 1), (2, 1)] {
        let attestation = voter.receive_attestation(operator, 1, signed_round);
        voter.pool.insert_hint(&attestation, BeaconHint(vec![operator]));
    }
    voter.receive_round(2);
    let hints = [1, 2].map(|round| voter.pool.build_unverified_entry(Round(round)).unwrap().hint.0);
    assert_eq!(hints, [vec![1], vec![]]);
}

#[test]
fn a_preview_spares_the_checks_of_its_entries_only_if_all_are_valid() {
    let mut voter = Leader::new();
    let entries: Vec<_> = (1..=16).map(|round| voter.create_entry(round, round)).collect();
    voter.pool.verify_preview(voter.now, &create_preview(&entries));
    assert_eq!((voter.pool.verify_entries(&entries), voter.count_pairings()), (Ok(()), 1));

    // The sums of the two signatures and of the two hashes match, which an unweighted check would accept.
    let swapped = [voter.create_entry(20, 21), voter.create_entry(21, 20)];
    voter.pool.verify_preview(voter.now, &create_preview(&swapped));
    for invalid in [&swapped[..], &swapped[1..], &[entries[0], voter.create_entry(2, 3)]] {
        assert!(voter.pool.verify_entries(invalid).is_err());
    }
}

#[test]
fn far_future_rounds_are_bounded_and_do_not_displace_other_operators_or_later_arrivals() {
    let mut leader = Leader::new();
    let mut attestation = leader.receive_attestation(2, 1, 1);
    for (operator, offset) in (0..50_000).flat_map(|offset| [(0, offset), (1, offset)]) {
        (attestation.signer.operator, attestation.round) =
            (OperatorIndex(operator), Round((1 << 40) + offset));
        leader.pool.insert(attestation);
    }
    assert_eq!(leader.pool.count_attestations(), 2 * MAX_ATTESTATIONS_PER_OPERATOR + 1);
    leader.receive_attestation(0, 1, 1);
    assert_eq!(leader.select_round(1, &[]), Some(1));
}

#[test]
fn a_verified_round_spares_only_the_checks_that_were_made() {
    let mut voter = Leader::new();
    voter.receive_round(1);
    voter.pool.verify_rounds(voter.now, &[Round(1)]);
    let create_entry = |operators, round, signed_round| {
        build_entry(&voter.committee, operators, round, sign_round(signed_round))
    };
    for operators in [[0, 1], [1, 2]] {
        assert_eq!(voter.pool.verify_entries(&[create_entry(operators, 1, 1)]), Ok(()));
    }
    assert_eq!(voter.count_pairings(), 1);
    let mut forged = create_entry([0, 1], 1, 1);
    forged.signers[1].signature = forged.signers[0].signature;
    for entry in [forged, create_entry([0, 0], 1, 1), create_entry([0, 1], 1, 2), create_entry([0, 1], 2, 1)]
    {
        let error = verify_entries(&voter.committee, &[entry]).unwrap_err();
        assert_eq!(voter.pool.verify_entries(&[entry]), Err(error));
    }
}
