//! The beacon's signed data. The `beacon` crate has the rules that apply to it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::bls::MAX_HINT_BYTES;
use crate::encoding::decode_bounded_list;
use crate::{BlsSignature, Committee, Digest, Domain, Ed25519Signature, OperatorIndex, Round, hash_parts};

/// The message that the group key signs for `round`, as in drand's unchained schemes.
pub fn hash_round(round: Round) -> Digest {
    hash_parts(&[&round.0.to_be_bytes()])
}

pub fn compute_beacon_value(group_signature: &BlsSignature) -> Digest {
    hash_parts(&[&group_signature.0])
}

/// The digest that an operator signs to state that `round` has `value`.
pub fn hash_beacon_statement(committee: &Committee, round: Round, value: &Digest) -> Digest {
    committee.hash_message(Domain::BeaconValue, &(round, value))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorSignature {
    pub operator: OperatorIndex,
    pub signature: Ed25519Signature,
}

/// One operator's claim about a round. The value is `compute_beacon_value(group_signature)`; an
/// equivocating operator signs the value of a false `group_signature`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BeaconAttestation {
    pub round: Round,
    pub group_signature: BlsSignature,
    pub signer: OperatorSignature,
}

/// Shortens the check of a list of group signatures, and never changes its result. It may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct BeaconHint(pub Vec<u8>);

impl BorshDeserialize for BeaconHint {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        decode_bounded_list(reader, MAX_HINT_BYTES, u8::deserialize_reader).map(Self)
    }
}

/// A round as ordered in the chain, with the signatures of two operators in ascending index order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BeaconEntry {
    pub round: Round,
    pub group_signature: BlsSignature,
    pub signers: [OperatorSignature; 2],
}
