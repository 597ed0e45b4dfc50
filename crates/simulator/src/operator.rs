//! What a simulated beacon operator publishes.

use wildgate_types::{
    BeaconAttestation, BeaconEntry, BlsSignature, Committee, OperatorIndex, OperatorSignature, Peer, Round,
    compute_beacon_value, hash_beacon_statement,
};

use crate::scheme::{sign_digest, sign_round};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, strum::VariantArray)]
pub enum OperatorMode {
    #[default]
    Honest,
    Stalled,
    /// Publishes each round three periods late.
    Late,
    /// Publishes each round three periods early.
    Early,
    /// Signs a false value for validators with an even index, in collusion with others in this mode.
    Equivocating,
}

const OFFSET_ROUND_COUNT: u64 = 3;

fn sign_value(
    committee: &Committee,
    operator: OperatorIndex,
    round: Round,
    group_signature: &BlsSignature,
) -> OperatorSignature {
    let statement = hash_beacon_statement(committee, round, &compute_beacon_value(group_signature));
    OperatorSignature { operator, signature: sign_digest(Peer::Operator(operator), &statement) }
}

/// A valid entry, as a producer obtains it from operators 0 and 1.
pub(crate) fn build_entry(committee: &Committee, seed: u64, round: Round) -> BeaconEntry {
    let group_signature = sign_round(seed, round);
    let signers = [0, 1].map(|index| sign_value(committee, OperatorIndex(index), round, &group_signature));
    BeaconEntry { round, group_signature, signers }
}

impl OperatorMode {
    /// The latest round that an operator in this mode publishes while `due_round` is the latest due one.
    pub(crate) fn get_latest_round(self, due_round: Round) -> Option<Round> {
        match self {
            Self::Stalled => None,
            Self::Late => Some(Round(due_round.0.saturating_sub(OFFSET_ROUND_COUNT))),
            Self::Early => Some(Round(due_round.0 + OFFSET_ROUND_COUNT)),
            Self::Honest | Self::Equivocating => Some(due_round),
        }
    }

    pub(crate) fn build_attestation(
        self,
        committee: &Committee,
        seed: u64,
        operator: OperatorIndex,
        round: Round,
        recipient: Peer,
    ) -> BeaconAttestation {
        let is_false = self == Self::Equivocating
            && matches!(recipient, Peer::Validator(index) if index.0.is_multiple_of(2));
        let group_signature = sign_round(if is_false { !seed } else { seed }, round);
        let signer = sign_value(committee, operator, round, &group_signature);
        BeaconAttestation { round, group_signature, signer }
    }
}
