//! What identifies a request across retries, and how that is read back from a committed batch.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_api::Receipt;
use wildgate_payload::{DecodedBatch, hash_records};
use wildgate_types::merkle::hash_leaf;
use wildgate_types::{Digest, Height, Position, ProducerId, Round, hash_parts};

/// The first half of a SHA-256 hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct ShortHash(pub [u8; 16]);

impl ShortHash {
    fn truncate_digest(digest: Digest) -> Self {
        Self(std::array::from_fn(|index| digest.0[index]))
    }

    pub fn hash_key(idempotency_key: &str) -> Self {
        Self::truncate_digest(hash_parts(&[idempotency_key.as_bytes()]))
    }

    pub fn hash_records(leaf_hashes: impl IntoIterator<Item = Digest>) -> Self {
        Self::truncate_digest(hash_records(leaf_hashes))
    }
}

/// A request's idempotency key, and what a retry must match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct RequestIdentity {
    pub key_hash: ShortHash,
    pub records_hash: ShortHash,
}

impl RequestIdentity {
    /// That of a *tombstone*: a request without records, which keeps every later attempt with its key from being saved.
    pub fn for_tombstone(key_hash: ShortHash) -> Self {
        Self { key_hash, records_hash: ShortHash::hash_records([]) }
    }
}

/// A committed request with an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SavedRequest {
    pub identity: RequestIdentity,
    pub receipt: Receipt,
    /// The producer of its batch.
    pub producer: ProducerId,
}

impl SavedRequest {
    pub fn is_tombstone(&self) -> bool {
        self.receipt.record_count == 0
    }
}

/// Of the requests with one key, the one that answers an attempt with `records_hash` through gateway `origin`.
///
/// Releases up to 0.4.0 saved a key once per gateway, and 0.3.0 could save it twice. Each of those writes keeps its receipt.
pub(crate) fn select_saved_request(
    requests: impl IntoIterator<Item = SavedRequest>,
    records_hash: ShortHash,
    origin: ProducerId,
) -> Option<SavedRequest> {
    requests.into_iter().min_by_key(|saved| {
        (saved.identity.records_hash != records_hash, saved.producer != origin, saved.receipt.first_position)
    })
}

/// Facts about committed requests, for the `KeyIndex`.
#[derive(Default)]
pub(crate) struct IndexUpdate {
    pub requests: Vec<SavedRequest>,
    pub draw_rounds: BTreeSet<Round>,
}

impl IndexUpdate {
    pub fn add_batch(
        &mut self,
        batch: &DecodedBatch,
        producer: ProducerId,
        batch_position: Position,
        height: Height,
    ) {
        for request in batch.list_requests() {
            let Some(key) = &request.idempotency_key else { continue };
            let records_hash =
                ShortHash::hash_records(batch.list_range(request.records.clone()).map(hash_leaf));
            let first_position = Position(batch_position.0 + request.records.start as u64);
            let receipt = Receipt { first_position, record_count: request.records.len() as u32, height };
            let identity = RequestIdentity { key_hash: ShortHash::hash_key(key), records_hash };
            self.requests.push(SavedRequest { identity, receipt, producer });
        }
        self.draw_rounds.extend(batch.list_draw_rounds());
    }
}
