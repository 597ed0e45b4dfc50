//! A writer's MAC on a signed batch header, for one validator.
//!
//! It spares the validator the check of the writer's signature. It covers that signature, and writers are trusted,
//! so the signature that the validator stores is valid. A MAC is never stored, and proves nothing to anyone else.

use hmac::{Hmac, Mac};
use sha2::Sha256;

use crate::{
    ByteArray, Committee, Digest, Domain, Ed25519Signature, NodeKeys, Peer, ProducerId, SecretKey,
    ValidatorIndex,
};

/// All zeros if there is none.
pub type WriterMac = ByteArray<16>;

/// The key that one writer shares with one validator.
#[derive(Clone)]
pub struct WriterMacKey(Hmac<Sha256>);

impl WriterMacKey {
    pub fn new(secret: &SecretKey) -> Self {
        Self(Hmac::new_from_slice(&secret.0).expect("HMAC accepts a key of any length"))
    }

    /// A writer's key for each validator, or a validator's key for each writer, by index. They derive from the
    /// X25519 secret of the two transport keys. The list is empty for an operator, or if a secret is not private.
    pub fn derive_keys(committee: &Committee, identity: Peer, keys: &NodeKeys) -> Vec<Self> {
        let derive_key = |producer: ProducerId, validator: ValidatorIndex, other: Peer| {
            let secret = keys.derive_shared_secret(committee.get_genesis(), other)?;
            Some(Self::new(&committee.hash_message(Domain::WriterMacKey, &(producer, validator, secret))))
        };
        let producers = (0..committee.get_genesis().writers.len() as u16).map(ProducerId);
        let keys: Option<Vec<_>> = match identity {
            Peer::Producer(producer) => committee
                .list_validators()
                .map(|index| derive_key(producer, index, Peer::Validator(index)))
                .collect(),
            Peer::Validator(index) => {
                producers.map(|producer| derive_key(producer, index, Peer::Producer(producer))).collect()
            }
            Peer::Operator(_) => None,
        };
        keys.unwrap_or_default()
    }

    fn start_mac(&self, batch_hash: &Digest, signature: &Ed25519Signature) -> Hmac<Sha256> {
        self.0.clone().chain_update(batch_hash.0).chain_update(signature.0)
    }

    pub fn compute_mac(&self, batch_hash: &Digest, signature: &Ed25519Signature) -> WriterMac {
        let mac = self.start_mac(batch_hash, signature).finalize().into_bytes();
        ByteArray(*mac.first_chunk().expect("a MAC has 32 bytes"))
    }

    pub fn verify_mac(&self, batch_hash: &Digest, signature: &Ed25519Signature, mac: &WriterMac) -> bool {
        self.start_mac(batch_hash, signature).verify_truncated_left(&mac.0).is_ok()
    }
}
