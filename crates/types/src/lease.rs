//! The write lease: the exclusive right of one stream to save the gateways' keyed writes and draws.
//!
//! A *lease fence* is a fence whose nonce starts with `LEASE_TAG`. Its commit gives the lease to the generation that it
//! starts, and ends the generation that held it. So the uncommitted batches of a former holder are never saved.
//!
//! The rule only rejects blocks, and a random nonce has the tag with a probability of 2^-128. So the chains of earlier
//! releases stay valid, and their verifiers accept chains with leases.

use crate::{BatchHeader, Digest};

const LEASE_TAG: &[u8; 16] = b"wildgate/lease/1";

/// The nonce of a lease fence. It keeps the second half of the random `nonce`.
pub fn build_lease_nonce(mut nonce: Digest) -> Digest {
    nonce.0[..LEASE_TAG.len()].copy_from_slice(LEASE_TAG);
    nonce
}

impl BatchHeader {
    pub fn is_lease_fence(&self) -> bool {
        self.number.sequence == 0 && self.previous.0.starts_with(LEASE_TAG)
    }
}
