//! The faults and the cheap keys of a simulated beacon operator.

use std::sync::Arc;

use wildgate_directives::{BeaconEquivocation, BeaconFaults, BeaconStall, ClockDrift};
use wildgate_operator_core::OperatorSigner;
use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{
    BeaconEntry, BlsSignature, Committee, Digest, Ed25519Signature, OperatorIndex, OperatorSignature, Peer,
    Round, compute_beacon_value, hash_beacon_statement,
};

use crate::Operation;
use crate::costs::OperationCounter;
use crate::scheme::{sign_digest, sign_round};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, strum::VariantArray)]
pub enum OperatorMode {
    #[default]
    Honest,
    /// `beacon_stall`, which publishes its backlog at the end.
    Stalled,
    /// Its clock is three periods behind.
    Late,
    /// Its clock is three periods ahead.
    Early,
    /// `beacon_equivocation`, in collusion with others in this mode.
    Equivocating,
}

const OFFSET_PERIOD_COUNT: i64 = 3;

impl OperatorMode {
    pub(crate) fn build_faults(self, period_ms: u64) -> BeaconFaults {
        let build_drift = |sign: i64| {
            let offset_ms = sign * OFFSET_PERIOD_COUNT * period_ms as i64;
            vec![ClockDrift { offset_ms, drift_ms_per_s: 0.0, start_unix_ms: 0 }]
        };
        let mut faults = BeaconFaults::default();
        match self {
            Self::Honest => {}
            Self::Stalled => faults.stall = Some(BeaconStall { release_backlog: true }),
            Self::Late => faults.drifts = build_drift(1),
            Self::Early => faults.drifts = build_drift(-1),
            Self::Equivocating => {
                let colluders = (0..OPERATOR_COUNT as u8).map(OperatorIndex).collect();
                faults.equivocation = Some(BeaconEquivocation { colluders });
            }
        }
        faults
    }
}

/// A partial signature is the group signature itself.
pub(crate) struct CheapOperatorSigner {
    pub seed: u64,
    pub index: OperatorIndex,
    pub operations: Arc<OperationCounter>,
}

impl OperatorSigner for CheapOperatorSigner {
    fn sign_partial(&self, round: Round) -> BlsSignature {
        self.operations.add_count(Operation::BeaconSignature, 1);
        sign_round(self.seed, round)
    }

    fn combine_partials(
        &self,
        [(_, own), (_, other)]: [(OperatorIndex, BlsSignature); 2],
    ) -> Option<BlsSignature> {
        // It is two scalar multiplications.
        self.operations.add_count(Operation::BeaconSignature, 2);
        (own == other).then_some(own)
    }

    fn sign_statement(&self, statement: &Digest) -> Ed25519Signature {
        sign_digest(Peer::Operator(self.index), statement)
    }

    fn forge_signature(&self, key_id: [u8; 2], round: Round) -> BlsSignature {
        self.operations.add_count(Operation::BeaconSignature, 1);
        sign_round(!self.seed ^ u64::from(u16::from_be_bytes(key_id)), round)
    }
}

/// A valid entry, as a producer obtains it from operators 0 and 1.
pub(crate) fn build_entry(committee: &Committee, seed: u64, round: Round) -> BeaconEntry {
    let group_signature = sign_round(seed, round);
    let statement = hash_beacon_statement(committee, round, &compute_beacon_value(&group_signature));
    let sign_value = |operator| OperatorSignature {
        operator,
        signature: sign_digest(Peer::Operator(operator), &statement),
    };
    BeaconEntry { round, group_signature, signers: [0, 1].map(OperatorIndex).map(sign_value) }
}
