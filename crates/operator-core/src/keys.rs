//! An operator's secret keys, behind a trait so that the simulator can substitute cheap signatures.

use wildgate_types::{
    BEACON_DST, BlsSignature, BlsSigner, ByteArray, Digest, Ed25519Signature, Ed25519Signer, NodeKeys,
    OperatorIndex, Round, hash_round,
};

use crate::combine_partials;

pub trait OperatorSigner: Send {
    fn sign_partial(&self, round: Round) -> BlsSignature;
    /// See [`combine_partials`].
    fn combine_partials(&self, partials: [(OperatorIndex, BlsSignature); 2]) -> Option<BlsSignature>;
    /// Signs a statement of a round's value.
    fn sign_statement(&self, statement: &Digest) -> Ed25519Signature;
    /// A well-formed signature on `round` under the key that `key_id` selects, so that only a pairing check exposes it.
    fn forge_signature(&self, key_id: [u8; 2], round: Round) -> BlsSignature;
}

pub struct OperatorKeys {
    share: BlsSigner,
    statement_signer: Ed25519Signer,
}

impl OperatorKeys {
    /// Returns `None` if `keys.bls` is no scalar.
    pub fn new(keys: &NodeKeys) -> Option<Self> {
        Some(Self { share: BlsSigner::new(&keys.bls)?, statement_signer: Ed25519Signer::new(&keys.ed25519) })
    }
}

fn sign_round(signer: &BlsSigner, round: Round) -> BlsSignature {
    signer.sign_message(&hash_round(round).0, BEACON_DST)
}

impl OperatorSigner for OperatorKeys {
    fn sign_partial(&self, round: Round) -> BlsSignature {
        sign_round(&self.share, round)
    }

    fn combine_partials(&self, partials: [(OperatorIndex, BlsSignature); 2]) -> Option<BlsSignature> {
        combine_partials(partials)
    }

    fn sign_statement(&self, statement: &Digest) -> Ed25519Signature {
        self.statement_signer.sign_digest(statement)
    }

    fn forge_signature(&self, key_id: [u8; 2], round: Round) -> BlsSignature {
        let mut secret_key = ByteArray([1; 32]);
        secret_key.0[30..].copy_from_slice(&key_id);
        let signer =
            BlsSigner::new(&secret_key).expect("the scalar is not zero and is below the group order");
        sign_round(&signer, round)
    }
}
