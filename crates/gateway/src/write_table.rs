//! Admits each idempotency key once, and gives every retry the same receipt.
//!
//! A key is in memory from its admission until the `KeyIndex` has it, whether or not an HTTP client is
//! still waiting. One lock covers the lookup and the admission.

use std::collections::{HashMap, VecDeque};

use axum::http::StatusCode;
use futures::FutureExt;
use wildgate_api::{Problem, ProblemCode, Receipt};
use wildgate_client::{SharedReceipt, WriteError};
use wildgate_types::Round;

use crate::identity::{IndexUpdate, RequestIdentity, ShortHash};
use crate::key_index::{IndexError, KeyIndex};

/// More than the client's queue holds at 400 bytes a record.
const MAX_UNINDEXED_WRITE_COUNT: usize = 1 << 20;

pub(crate) enum Admission {
    /// A retry of a write that is saved.
    Saved(Receipt),
    /// A retry of a write that may not be saved yet.
    Pending(SharedReceipt),
    New(SharedReceipt),
}

impl Admission {
    pub async fn receive_receipt(self) -> Result<Receipt, Problem> {
        match self {
            Self::Saved(receipt) => Ok(receipt),
            Self::Pending(receipt) | Self::New(receipt) => {
                receipt.wait_for_receipt().await.ok_or_else(|| {
                    create_unknown_outcome(
                        "this gateway was superseded or stopped before the write was committed",
                    )
                })
            }
        }
    }
}

pub(crate) struct NewWrite {
    pub identity: Option<RequestIdentity>,
    pub draw_rounds: Vec<Round>,
}

#[derive(Default)]
pub(crate) struct WriteTable {
    /// Complete, if present. Without it, no key is known to be new, and the gateway is not ready.
    index: Option<KeyIndex>,
    /// For the indexer, which then opens the index again.
    lookup_error: Option<IndexError>,
    /// The records' hash and the receipt of each keyed write in `unindexed`.
    by_key: HashMap<ShortHash, (ShortHash, SharedReceipt)>,
    /// In the order of the client's queue, which is the order of the receipts.
    unindexed: VecDeque<(NewWrite, SharedReceipt)>,
}

impl WriteTable {
    pub fn set_index(&mut self, index: Option<KeyIndex>) {
        (self.index, self.lookup_error) = (index, None);
    }

    pub fn take_lookup_error(&mut self) -> Option<IndexError> {
        self.lookup_error.take()
    }

    /// Calls `enqueue` unless the key is known or the write is refused.
    pub fn admit_write(
        &mut self,
        write: NewWrite,
        key: Option<&str>,
        enqueue: impl FnOnce() -> Result<SharedReceipt, Problem>,
    ) -> Result<Admission, Problem> {
        if let Some(identity) = write.identity
            && let Some((records_hash, admission)) = self.find_write(identity.key_hash)?
        {
            if records_hash == identity.records_hash {
                return Ok(admission);
            }
            return Err(create_key_conflict(key.unwrap_or_default(), admission));
        }
        self.check_capacity()?;
        let receipt = enqueue()?;
        self.by_key.extend(
            write.identity.map(|identity| (identity.key_hash, (identity.records_hash, receipt.clone()))),
        );
        if write.identity.is_some() || !write.draw_rounds.is_empty() {
            self.unindexed.push_back((write, receipt.clone()));
        }
        Ok(Admission::New(receipt))
    }

    pub fn contains_key(&mut self, key_hash: ShortHash) -> Result<bool, Problem> {
        Ok(self.find_write(key_hash)?.is_some())
    }

    fn find_write(&mut self, key_hash: ShortHash) -> Result<Option<(ShortHash, Admission)>, Problem> {
        if let Some((records_hash, receipt)) = self.by_key.get(&key_hash) {
            return Ok(Some((*records_hash, Admission::Pending(receipt.clone()))));
        }
        match self.index.as_ref().map_or(Ok(None), |index| index.find_request(key_hash)) {
            Ok(saved) => Ok(saved.map(|(records_hash, receipt)| (records_hash, Admission::Saved(receipt)))),
            Err(error) => {
                let problem = Problem::create_unavailable(&error);
                self.lookup_error = Some(error);
                Err(problem)
            }
        }
    }

    fn check_capacity(&self) -> Result<(), Problem> {
        if self.unindexed.len() >= MAX_UNINDEXED_WRITE_COUNT {
            return Err(create_overload(format!(
                "the write queue holds its limit of {MAX_UNINDEXED_WRITE_COUNT} requests"
            )));
        }
        Ok(())
    }

    /// Adds the writes that have their receipts to `update`, at most `limit`. Returns whether that was all.
    pub fn take_saved_writes(&mut self, update: &mut IndexUpdate, limit: usize) -> bool {
        for _ in 0..limit {
            let Some(result) = self.unindexed.front().and_then(|(_, receipt)| receipt.get_result()) else {
                return true;
            };
            let Some((write, _)) = self.unindexed.pop_front() else { return true };
            match result {
                Some(receipt) => {
                    update.requests.extend(write.identity.map(|identity| (identity, receipt)));
                    update.draw_rounds.extend(write.draw_rounds);
                }
                None => write.identity.iter().for_each(|identity| _ = self.by_key.remove(&identity.key_hash)),
            }
        }
        false
    }

    /// Call once `requests` are in the index.
    pub fn evict_keys(&mut self, requests: &[(RequestIdentity, Receipt)]) {
        requests.iter().for_each(|(identity, _)| _ = self.by_key.remove(&identity.key_hash));
        // Releases the memory of a backlog.
        if self.by_key.capacity() > 8 * self.by_key.len().max(1 << 12) {
            self.by_key.shrink_to(2 * self.by_key.len());
            self.unindexed.shrink_to(2 * self.unindexed.len());
        }
    }
}

fn create_key_conflict(key: &str, first_write: Admission) -> Problem {
    let receipt = first_write.receive_receipt().now_or_never().and_then(Result::ok);
    let detail = format!("Idempotency-Key {key:?} was already used with other records");
    Problem::create_unprocessable(ProblemCode::IdempotencyKeyReused, receipt, detail)
}

pub(crate) fn create_unknown_outcome(cause: impl std::fmt::Display) -> Problem {
    Problem::new(StatusCode::GATEWAY_TIMEOUT, format!("{cause}; retry with the same Idempotency-Key"))
}

pub(crate) fn create_overload(detail: impl ToString) -> Problem {
    Problem::new(StatusCode::TOO_MANY_REQUESTS, detail).with_retry_after(1)
}

pub(crate) fn convert_write_error(error: WriteError) -> Problem {
    match error {
        WriteError::RequestSize { .. } => Problem::new(StatusCode::PAYLOAD_TOO_LARGE, error),
        WriteError::PublicRound { .. } => Problem::create_unprocessable(ProblemCode::RoundDue, None, error),
        WriteError::DistantRound { .. }
        | WriteError::PeriodicBeacon
        | WriteError::ForcedDrawsDisabled
        | WriteError::ForcedOutcomeSize { .. } => Problem::new(StatusCode::UNPROCESSABLE_ENTITY, error),
        WriteError::QueueFull { .. } => create_overload(error),
        WriteError::Superseded { .. } | WriteError::Stopped { .. } => Problem::create_unavailable(error),
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{Height, Position};

    use super::*;

    const RECEIPT: Receipt = Receipt { first_position: Position(8), record_count: 1, height: Height(2) };

    /// The status that a write gets at once; 202 stands for a pending receipt.
    fn admit_write(table: &mut WriteTable, key: &str, record: &str, queued: Option<SharedReceipt>) -> u16 {
        let identity = RequestIdentity {
            key_hash: ShortHash::hash_key(key),
            records_hash: ShortHash::hash_records([wildgate_types::merkle::hash_leaf(record.as_bytes())]),
        };
        let write = NewWrite { identity: Some(identity), draw_rounds: Vec::new() };
        match table.admit_write(write, Some(key), || queued.ok_or(create_overload("full"))) {
            Ok(Admission::Saved(receipt)) => {
                assert_eq!(receipt, RECEIPT);
                200
            }
            Ok(Admission::Pending(_) | Admission::New(_)) => 202,
            Err(problem) => problem.status,
        }
    }

    #[test]
    fn knows_a_key_at_every_stage_from_admission_to_the_index() {
        let directory = tempfile::tempdir().unwrap();
        let (mut table, index) =
            (WriteTable::default(), KeyIndex::open(&directory.path().join("index")).unwrap());
        table.set_index(Some(index.clone()));
        assert_eq!(admit_write(&mut table, "a", "1", None), 429);
        let (reply, receiver) = SharedReceipt::create_channel();
        assert_eq!(admit_write(&mut table, "a", "1", Some(receiver)), 202);
        let retry_write =
            |table: &mut WriteTable| ["1", "2"].map(|record| admit_write(table, "a", record, None));
        assert_eq!(retry_write(&mut table), [202, 422]);

        let mut update = IndexUpdate::default();
        assert!(table.take_saved_writes(&mut update, 10) && update.requests.is_empty());
        reply.send_receipt(RECEIPT);
        assert!(table.take_saved_writes(&mut update, 10));
        assert_eq!(retry_write(&mut table), [202, 422]);
        index.write_update(&update, crate::key_index::tests::create_checkpoint(Height(2))).unwrap();
        table.evict_keys(&update.requests);
        assert!(table.by_key.is_empty());
        assert_eq!(retry_write(&mut table), [200, 422]);
    }
}
