//! Checks beacon entries and operator signatures against genesis alone.

use wildgate_types::{
    BeaconAttestation, BeaconEntry, BeaconHint, BlsSignature, Committee, Digest, Ed25519Signature,
    OperatorIndex, OperatorSignature, Round, compute_beacon_value, hash_beacon_statement,
};

/// A hint saves at least the time that this many further entries take.
const HINT_ENTRY_COUNT: usize = 2;
/// Three operators take as long for a hint as this many validators save.
const MIN_HINT_VALIDATOR_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EntryError {
    #[error("a beacon entry names round 0; rounds start at 1")]
    RoundZero,
    #[error(
        "the beacon entry of round {round} lists operators {first} and {second}; expected two distinct operators in ascending order"
    )]
    Signers { round: Round, first: OperatorIndex, second: OperatorIndex },
    #[error("the beacon entry of round {round} has an invalid signature of operator {operator}")]
    OperatorSignature { round: Round, operator: OperatorIndex },
    #[error("the beacon entry of round {round} has an invalid group signature")]
    GroupSignature { round: Round },
}

fn hash_statement(committee: &Committee, round: Round, group_signature: &BlsSignature) -> Digest {
    hash_beacon_statement(committee, round, &compute_beacon_value(group_signature))
}

/// Signs the value of `group_signature` as that of `round`, without checking it.
pub fn sign_attestation(
    committee: &Committee,
    operator: OperatorIndex,
    sign_statement: impl FnOnce(&Digest) -> Ed25519Signature,
    round: Round,
    group_signature: BlsSignature,
) -> BeaconAttestation {
    let signature = sign_statement(&hash_statement(committee, round, &group_signature));
    BeaconAttestation { round, group_signature, signer: OperatorSignature { operator, signature } }
}

/// Whether the named operator signed `attestation`. Its value may still be false.
pub fn verify_attestation_signature(committee: &Committee, attestation: &BeaconAttestation) -> bool {
    let BeaconAttestation { round, group_signature, signer } = attestation;
    let statement = hash_statement(committee, *round, group_signature);
    committee.get_scheme().verify_operator(signer.operator, &statement, &signer.signature)
}

/// Two operator signatures accept a value, and the group signature makes it unique. The pairing
/// check comes last, so a forged entry is cheap to refuse, and one check covers all of `entries`.
pub fn verify_entries(committee: &Committee, entries: &[BeaconEntry]) -> Result<(), EntryError> {
    verify_entries_given(committee, entries, &[], &[])
}

/// Entries to verify together, with a hint for exactly their group signatures.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HintedEntries {
    pub entries: Vec<BeaconEntry>,
    pub hint: BeaconHint,
}

impl HintedEntries {
    /// The result of [`verify_entries`], whatever the hint is.
    pub fn verify_entries(&self, committee: &Committee) -> Result<(), EntryError> {
        verify_entries_given(committee, &self.entries, &[], &self.hint.0)
    }

    /// Omits the entries that fail `is_needed`, and then the hint, unless the hint saves more time than that does.
    pub fn select_entries(&self, is_needed: impl Fn(&BeaconEntry) -> bool) -> Option<Self> {
        let entries: Vec<_> = self.entries.iter().copied().filter(is_needed).collect();
        entries.first()?;
        let is_hint_faster =
            !self.hint.0.is_empty() && self.entries.len() - entries.len() <= HINT_ENTRY_COUNT;
        Some(if is_hint_faster { self.clone() } else { Self { entries, hint: BeaconHint::default() } })
    }
}

/// A hint for the check of `claims` by all validators. It is empty if they are too few to repay its computation.
pub fn build_validator_hint(committee: &Committee, claims: &[(Round, BlsSignature)]) -> BeaconHint {
    if committee.get_validator_count() < MIN_HINT_VALIDATOR_COUNT {
        return BeaconHint::default();
    }
    committee.get_scheme().build_beacon_hint(claims)
}

/// Skips the checks that `valid_attestations` have passed: each has a valid operator and group signature.
pub(crate) fn verify_entries_given(
    committee: &Committee,
    entries: &[BeaconEntry],
    valid_attestations: &[BeaconAttestation],
    hint: &[u8],
) -> Result<(), EntryError> {
    entries.iter().try_for_each(|entry| verify_signers(committee, entry, valid_attestations))?;
    let is_unknown = |claim: &(Round, BlsSignature)| {
        valid_attestations.iter().all(|valid| (valid.round, valid.group_signature) != *claim)
    };
    let claims: Vec<_> =
        entries.iter().map(|entry| (entry.round, entry.group_signature)).filter(is_unknown).collect();
    verify_claims(committee, &claims, hint)
}

/// Verifies that each signature is the group's on its round.
pub(crate) fn verify_claims(
    committee: &Committee,
    claims: &[(Round, BlsSignature)],
    hint: &[u8],
) -> Result<(), EntryError> {
    find_false_claim(committee, claims, hint)
        .map_or(Ok(()), |index| Err(EntryError::GroupSignature { round: claims[index].0 }))
}

/// The index of the first invalid group signature. One pairing check finds that there is none.
pub(crate) fn find_false_claim(
    committee: &Committee,
    claims: &[(Round, BlsSignature)],
    hint: &[u8],
) -> Option<usize> {
    let (scheme, last_index) = (committee.get_scheme(), claims.len().checked_sub(1)?);
    let is_false =
        |&(round, signature): &(Round, BlsSignature)| !scheme.verify_beacon_round(round, &signature);
    (!scheme.verify_beacon_rounds(claims, hint))
        .then(|| claims[..last_index].iter().position(is_false).unwrap_or(last_index))
}

fn verify_signers(
    committee: &Committee,
    entry: &BeaconEntry,
    valid_attestations: &[BeaconAttestation],
) -> Result<(), EntryError> {
    let &BeaconEntry { round, group_signature, signers } = entry;
    let [first, second] = signers.map(|signer| signer.operator);
    if round == Round(0) {
        return Err(EntryError::RoundZero);
    }
    if first >= second {
        return Err(EntryError::Signers { round, first, second });
    }
    for signer in signers {
        let attestation = BeaconAttestation { round, group_signature, signer };
        if !valid_attestations.contains(&attestation)
            && !verify_attestation_signature(committee, &attestation)
        {
            return Err(EntryError::OperatorSignature { round, operator: signer.operator });
        }
    }
    Ok(())
}
