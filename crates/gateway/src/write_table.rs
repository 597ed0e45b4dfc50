//! Admits each idempotency key once, and gives every retry the same receipt.
//!
//! A key is in memory from its admission until the `KeyFiles` has it, whether or not an HTTP client is
//! still waiting. One lock covers the end of the lookup and the admission. It is never held during a file read.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::http::StatusCode;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use wildgate_api::{Problem, ProblemCode, Receipt};
use wildgate_client::{SharedReceipt, WriteError};
use wildgate_node::tracer::get_monotonic_time_us;
use wildgate_types::{Height, Position, ProducerId, Round};

use crate::attempt_age::create_expired_key;
use crate::expired_keys::ExpiredKeys;
use crate::identity::{IndexUpdate, RequestIdentity, SavedRequest, ShortHash, select_saved_request};
use crate::key_files::KeyFiles;
use crate::key_index::IndexError;

/// More than the client's queue holds at 400 bytes a record.
pub(crate) const MAX_UNINDEXED_WRITE_COUNT: usize = 1 << 20;

/// By the hash of their key, and their position.
pub(crate) type SavedRequests = BTreeMap<(ShortHash, Position), SavedRequest>;

pub(crate) type WriteResult = BoxFuture<'static, Result<SavedWrite, Problem>>;

#[derive(Clone)]
pub(crate) enum Admission {
    /// A retry of a write that is saved.
    Saved(Receipt),
    /// A retry of a write that may not be saved yet.
    Pending(SharedReceipt),
    New(SharedReceipt),
    /// A request fault or the `WriteRouter` admits the write, possibly later or on another gateway.
    Deferred(Shared<WriteResult>),
    /// A retry that shares the result of a deferred write, or of one that another gateway has saved.
    DeferredRetry(Shared<WriteResult>),
    /// It is never saved. Its refusal waits for the commit that makes it true.
    Refused(Shared<BoxFuture<'static, Problem>>),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SavedWrite {
    pub receipt: Receipt,
    /// Of concurrent attempts with a new key, only the admission shows which one is the first.
    pub is_new: bool,
}

/// What a lookup has found.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum KeyState {
    New,
    /// The key is queued, saved with other records, or has a tombstone.
    Known,
    Saved(Receipt),
}

impl Admission {
    /// Fails if the write is refused before the holder of the write lease has queued it. `signal` is from `admit_write`.
    pub async fn wait_until_queued(self, signal: oneshot::Receiver<()>) -> Result<(), Problem> {
        if matches!(self, Self::Saved(_) | Self::Pending(_) | Self::New(_)) {
            return Ok(());
        }
        tokio::select! {
            biased;
            Ok(()) = signal => Ok(()),
            result = self.wait_for_commit() => result.map(drop),
        }
    }

    pub async fn wait_for_commit(self) -> Result<SavedWrite, Problem> {
        let (receipt, is_new) = match self {
            Self::Saved(receipt) => return Ok(SavedWrite { receipt, is_new: false }),
            Self::Deferred(result) => return result.await,
            Self::DeferredRetry(result) => {
                return result.await.map(|saved| SavedWrite { is_new: false, ..saved });
            }
            Self::Refused(problem) => return Err(problem.await),
            Self::Pending(receipt) => (receipt, false),
            Self::New(receipt) => (receipt, true),
        };
        receipt.wait_for_receipt().await.map(|receipt| SavedWrite { receipt, is_new }).ok_or_else(|| {
            create_unknown_outcome("this gateway was superseded or stopped before the write was committed")
        })
    }
}

#[derive(derive_more::From)]
pub(crate) enum Refusal {
    /// The key is saved with other records, which have this receipt.
    #[from(skip)]
    KeyReused(Receipt),
    /// The key is queued with other records, which may never be saved.
    #[from(skip)]
    KeyQueued(SharedReceipt),
    /// The key has a committed tombstone.
    #[from(skip)]
    KeyExpired,
    Other(Problem),
}

impl Refusal {
    pub fn into_admission(self, key: String) -> Result<Admission, Problem> {
        let describe_reuse = |key: &str, receipt| {
            let detail = format!("Idempotency-Key {key:?} was already used with other records");
            Problem::create_unprocessable(ProblemCode::IdempotencyKeyReused, Some(receipt), detail)
        };
        match self {
            Self::KeyReused(receipt) => Err(describe_reuse(&key, receipt)),
            Self::KeyQueued(receipt) => {
                let problem = receipt.wait_for_receipt().map(move |receipt| {
                    let detail =
                        "this gateway has dropped a write with the same Idempotency-Key and other records";
                    receipt.map_or_else(
                        || Problem::create_unavailable(detail),
                        |receipt| describe_reuse(&key, receipt),
                    )
                });
                Ok(Admission::Refused(problem.boxed().shared()))
            }
            Self::KeyExpired => Err(create_expired_key(format!(
                "a retry with Idempotency-Key {key:?} was refused after retry_window_s, so no further attempt is saved; \
                 the log shows whether the write was saved, unless `retain` has removed its records"
            ))),
            Self::Other(problem) => Err(problem),
        }
    }
}

pub(crate) struct NewWrite {
    pub identity: Option<RequestIdentity>,
    pub draw_rounds: Vec<Round>,
    /// The gateway that the app called.
    pub origin: ProducerId,
}

#[derive(Default)]
pub(crate) struct WriteTable(Mutex<TableState>);

#[derive(Default)]
struct TableState {
    index: Option<KeyFiles>,
    /// Continues `index` below the floor.
    expired_keys: Arc<ExpiredKeys>,
    /// The tenure of the write lease for which the table is complete. Without one, no key is known to be new.
    lease_generation: Option<u64>,
    /// The requests that follow an incomplete `index` in the log.
    unstored_requests: SavedRequests,
    /// Changes whenever a key can have left `by_key` for `index`, which outdates a read that did not find it.
    index_version: u64,
    /// For the indexer, which then opens the index again.
    lookup_error: Option<IndexError>,
    /// The records' hash and the receipt of each keyed write in `unindexed`.
    by_key: HashMap<ShortHash, (ShortHash, SharedReceipt)>,
    /// In the order of the client's queue, which is the order of the receipts.
    unindexed: VecDeque<(NewWrite, SharedReceipt)>,
}

enum Lookup<'a> {
    Pending {
        records_hash: ShortHash,
        receipt: SharedReceipt,
    },
    /// Not empty, and without a tombstone.
    Saved(Vec<SavedRequest>),
    Tombstone {
        is_committed: bool,
    },
    /// The key stays new while this guard is held.
    New(MutexGuard<'a, TableState>),
}

impl Lookup<'_> {
    /// `requests` must not be empty. An index file can keep a tombstone below the floor, beside a later write with its key.
    fn from_saved(mut requests: Vec<SavedRequest>) -> Self {
        requests.retain(|request| !request.is_tombstone());
        if requests.is_empty() { Self::Tombstone { is_committed: true } } else { Self::Saved(requests) }
    }
}

impl WriteTable {
    /// `index` must have every request up to the lease fence of `lease_generation`.
    pub fn set_complete_index(&self, index: KeyFiles, lease_generation: u64) {
        self.0.lock().replace_index(Some(index), SavedRequests::new(), Some(lease_generation));
    }

    /// Call it before the index loses the keys below `keys.first_height`. Returns the former ones, whose release is slow.
    pub fn replace_expired_keys(&self, mut keys: ExpiredKeys) -> Arc<ExpiredKeys> {
        let former = &mut self.0.lock().expired_keys;
        keys.last_refusal_us = former.last_refusal_us.clone();
        std::mem::replace(former, keys.into())
    }

    pub fn get_expired_keys(&self) -> Arc<ExpiredKeys> {
        self.0.lock().expired_keys.clone()
    }

    pub fn get_expiry_height(&self) -> Height {
        self.0.lock().expired_keys.first_height
    }

    /// The table then answers retries only.
    pub fn set_partial_index(&self, index: Option<KeyFiles>, unstored_requests: SavedRequests) {
        self.0.lock().replace_index(index, unstored_requests, None);
    }

    pub fn remove_index(&self) {
        self.set_partial_index(None, SavedRequests::new());
    }

    /// Forgets the writes of a tenure that has ended. The next one finds those that were saved in the log.
    pub fn end_tenure(&self) {
        let state = &mut *self.0.lock();
        state.replace_index(None, SavedRequests::new(), None);
        (state.by_key, state.unindexed) = Default::default();
    }

    pub fn get_lease_generation(&self) -> Option<u64> {
        self.0.lock().lease_generation
    }

    pub fn take_lookup_error(&self) -> Option<IndexError> {
        self.0.lock().lookup_error.take()
    }

    /// Calls `enqueue` with the table's `lease_generation` and `expired_keys`, unless the key is known or the write is refused.
    pub fn admit_write(
        &self,
        write: NewWrite,
        enqueue: impl FnOnce(Option<u64>, &ExpiredKeys) -> Result<SharedReceipt, Problem>,
    ) -> Result<Admission, Refusal> {
        let Some(identity) = write.identity else { return Ok(self.0.lock().add_write(write, enqueue)?) };
        match self.look_up_key(identity.key_hash)? {
            Lookup::New(mut state) => Ok(state.add_write(write, enqueue)?),
            Lookup::Pending { records_hash, receipt } if records_hash == identity.records_hash => {
                Ok(Admission::Pending(receipt))
            }
            Lookup::Pending { receipt, .. } => Err(Refusal::KeyQueued(receipt)),
            Lookup::Tombstone { is_committed: true } => Err(Refusal::KeyExpired),
            Lookup::Tombstone { is_committed: false } => Err(create_undecided_key().into()),
            Lookup::Saved(requests) => {
                let saved = select_saved_request(requests, identity.records_hash, write.origin)
                    .expect("`Lookup::Saved` is not empty");
                match saved.identity == identity {
                    true => Ok(Admission::Saved(saved.receipt)),
                    false => Err(Refusal::KeyReused(saved.receipt)),
                }
            }
        }
    }

    /// What `admit_write` would find for an attempt through gateway `origin`.
    pub fn get_key_state(&self, identity: RequestIdentity, origin: ProducerId) -> Result<KeyState, Problem> {
        let receipt = match self.look_up_key(identity.key_hash)? {
            Lookup::New(_) => return Ok(KeyState::New),
            Lookup::Tombstone { .. } => None,
            Lookup::Pending { records_hash, receipt } => {
                receipt.get_result().flatten().filter(|_| records_hash == identity.records_hash)
            }
            Lookup::Saved(requests) => select_saved_request(requests, identity.records_hash, origin)
                .filter(|saved| saved.identity == identity)
                .map(|saved| saved.receipt),
        };
        Ok(receipt.map_or(KeyState::Known, KeyState::Saved))
    }

    pub fn contains_key(&self, key_hash: ShortHash) -> Result<bool, Problem> {
        Ok(!matches!(self.look_up_key(key_hash)?, Lookup::New(_)))
    }

    fn look_up_key(&self, key_hash: ShortHash) -> Result<Lookup<'_>, Problem> {
        let (mut state, mut searched_version) = (self.0.lock(), None);
        loop {
            if let Some((records_hash, receipt)) = state.by_key.get(&key_hash).cloned() {
                if records_hash == RequestIdentity::for_tombstone(key_hash).records_hash {
                    return Ok(Lookup::Tombstone { is_committed: receipt.get_result().flatten().is_some() });
                }
                return Ok(Lookup::Pending { records_hash, receipt });
            }
            let needs_read = |index: &&KeyFiles| {
                searched_version != Some(state.index_version) && index.may_contain_key(key_hash)
            };
            let Some(index) = state.index.as_ref().filter(needs_read).cloned() else {
                let requests = state.add_unstored_requests(key_hash, Vec::new());
                return Ok(if requests.is_empty() {
                    Lookup::New(state)
                } else {
                    Lookup::from_saved(requests)
                });
            };
            searched_version = Some(state.index_version);
            match MutexGuard::unlocked(&mut state, || index.find_requests(key_hash)) {
                Ok(requests) if requests.is_empty() => {}
                Ok(requests) => {
                    return Ok(Lookup::from_saved(state.add_unstored_requests(key_hash, requests)));
                }
                Err(error) => {
                    let problem = Problem::create_unavailable(&error);
                    state.lookup_error = Some(error);
                    return Err(problem);
                }
            }
        }
    }

    /// Adds the writes that have their receipts to `update`, at most `limit`. Returns whether that was all.
    pub fn take_saved_writes(&self, update: &mut IndexUpdate, producer: ProducerId, limit: usize) -> bool {
        let mut state = self.0.lock();
        for _ in 0..limit {
            let Some(result) = state.unindexed.front().and_then(|(_, receipt)| receipt.get_result()) else {
                return true;
            };
            let Some((write, _)) = state.unindexed.pop_front() else { return true };
            match (result, write.identity) {
                (Some(receipt), identity) => {
                    update.requests.extend(identity.map(|identity| SavedRequest {
                        identity,
                        receipt,
                        producer,
                    }));
                    update.draw_rounds.extend(write.draw_rounds);
                }
                (None, Some(identity)) => _ = state.by_key.remove(&identity.key_hash),
                (None, None) => {}
            }
        }
        false
    }

    /// Call once `requests` are in the index.
    pub fn evict_keys(&self, requests: &[SavedRequest]) {
        let state = &mut *self.0.lock();
        state.index_version += 1;
        for SavedRequest { identity, .. } in requests {
            state.by_key.remove(&identity.key_hash);
        }
        // Releases the memory of a backlog.
        if state.by_key.capacity() > 8 * state.by_key.len().max(1 << 12) {
            state.by_key.shrink_to(2 * state.by_key.len());
            state.unindexed.shrink_to(2 * state.unindexed.len());
        }
    }
}

impl TableState {
    fn replace_index(
        &mut self,
        index: Option<KeyFiles>,
        unstored_requests: SavedRequests,
        lease_generation: Option<u64>,
    ) {
        if lease_generation != self.lease_generation {
            self.expired_keys.last_refusal_us.store(get_monotonic_time_us(), Ordering::Relaxed);
        }
        (self.index, self.unstored_requests, self.lease_generation) =
            (index, unstored_requests, lease_generation);
        self.lookup_error = None;
        self.index_version += 1;
    }

    fn add_unstored_requests(
        &self,
        key_hash: ShortHash,
        mut requests: Vec<SavedRequest>,
    ) -> Vec<SavedRequest> {
        let unstored = self.unstored_requests.range((key_hash, Position(0))..=(key_hash, Position(u64::MAX)));
        requests.extend(unstored.map(|(_, request)| *request));
        requests
    }

    fn add_write(
        &mut self,
        write: NewWrite,
        enqueue: impl FnOnce(Option<u64>, &ExpiredKeys) -> Result<SharedReceipt, Problem>,
    ) -> Result<Admission, Problem> {
        if self.unindexed.len() >= MAX_UNINDEXED_WRITE_COUNT {
            return Err(create_overload(format!(
                "the write queue holds its limit of {MAX_UNINDEXED_WRITE_COUNT} requests"
            )));
        }
        let receipt = enqueue(self.lease_generation, &self.expired_keys)?;
        if let Some(identity) = write.identity {
            self.by_key.insert(identity.key_hash, (identity.records_hash, receipt.clone()));
        }
        if write.identity.is_some() || !write.draw_rounds.is_empty() {
            self.unindexed.push_back((write, receipt.clone()));
        }
        Ok(Admission::New(receipt))
    }
}

pub(crate) fn create_unknown_outcome(cause: impl std::fmt::Display) -> Problem {
    Problem::new(StatusCode::GATEWAY_TIMEOUT, format!("{cause}; retry with the same Idempotency-Key"))
}

pub(crate) fn create_undecided_key() -> Problem {
    Problem::create_unavailable("the answer depends on a concurrent attempt with the same Idempotency-Key")
}

pub(crate) fn create_overload(detail: impl ToString) -> Problem {
    Problem::new(StatusCode::TOO_MANY_REQUESTS, detail).with_retry_after(1)
}

pub(crate) fn convert_write_error(error: WriteError) -> Problem {
    match error {
        WriteError::RequestSize { .. } => Problem::new(StatusCode::PAYLOAD_TOO_LARGE, error),
        WriteError::PublicRound { .. } => Problem::create_unprocessable(ProblemCode::RoundDue, None, error),
        WriteError::DistantRound { .. }
        | WriteError::UnindexedKey
        | WriteError::PeriodicBeacon
        | WriteError::ForcedDrawsDisabled
        | WriteError::UnforcedDraw { .. }
        | WriteError::ForcedOutcomeSize { .. } => Problem::new(StatusCode::UNPROCESSABLE_ENTITY, error),
        WriteError::QueueFull { .. } => create_overload(error),
        WriteError::NotActive
        | WriteError::LeaseNotHeld
        | WriteError::Superseded { .. }
        | WriteError::Stopped { .. } => Problem::create_unavailable(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RECEIPT: Receipt = Receipt { first_position: Position(8), record_count: 1, height: Height(2) };

    /// The status that a write gets at once; 202 stands for a pending receipt, and 102 for a pending refusal.
    fn admit_write(table: &WriteTable, key: &str, record: &str, queued: Option<SharedReceipt>) -> u16 {
        let identity = RequestIdentity {
            key_hash: ShortHash::hash_key(key),
            records_hash: ShortHash::hash_records([wildgate_types::merkle::hash_leaf(record.as_bytes())]),
        };
        let write = NewWrite { identity: Some(identity), draw_rounds: Vec::new(), origin: ProducerId(0) };
        match table.admit_write(write, |_, _| queued.ok_or(create_overload("full"))) {
            Ok(Admission::Saved(receipt)) => {
                assert_eq!(receipt, RECEIPT);
                200
            }
            Ok(_) => 202,
            Err(refusal) => match refusal.into_admission(key.to_owned()) {
                Ok(refused) => refused
                    .wait_for_commit()
                    .now_or_never()
                    .map_or(102, |result| result.err().expect("a refused write has no receipt").status),
                Err(problem) => problem.status,
            },
        }
    }

    #[test]
    fn knows_a_key_at_every_stage_from_admission_to_the_index() {
        let directory = tempfile::tempdir().unwrap();
        let (table, index) = (WriteTable::default(), KeyFiles::open(directory.path(), Height(0)).unwrap());
        table.set_complete_index(index.clone(), 1);
        assert_eq!(admit_write(&table, "a", "1", None), 429);
        let (reply, receiver) = SharedReceipt::create_channel();
        assert_eq!(admit_write(&table, "a", "1", Some(receiver)), 202);
        let retry_write = |table: &WriteTable| ["1", "2"].map(|record| admit_write(table, "a", record, None));
        assert_eq!(retry_write(&table), [202, 102]);

        let mut update = IndexUpdate::default();
        assert!(table.take_saved_writes(&mut update, ProducerId(0), 10) && update.requests.is_empty());
        reply.send_receipt(RECEIPT);
        assert!(table.take_saved_writes(&mut update, ProducerId(0), 10));
        assert_eq!(retry_write(&table), [202, 422]);
        index.write_update(&update, crate::key_index::tests::create_checkpoint(Height(2))).unwrap();
        table.evict_keys(&update.requests);
        assert!(table.0.lock().by_key.is_empty());
        assert_eq!(retry_write(&table), [200, 422]);
    }

    #[test]
    fn tombstone_admits_no_attempt_and_is_no_receipt_at_any_stage() {
        let directory = tempfile::tempdir().unwrap();
        let (table, index) = (WriteTable::default(), KeyFiles::open(directory.path(), Height(0)).unwrap());
        table.set_complete_index(index.clone(), 1);
        let (identity, origin) = (RequestIdentity::for_tombstone(ShortHash::hash_key("a")), ProducerId(0));
        let create_write = || NewWrite { identity: Some(identity), draw_rounds: Vec::new(), origin };
        let assert_refusal = |status: u16| {
            assert_eq!(admit_write(&table, "a", "1", Some(SharedReceipt::create_channel().1)), status);
            // An attempt with invalid records has the identity of a tombstone.
            assert!(table.admit_write(create_write(), |_, _| unreachable!()).is_err());
            assert!(table.get_key_state(identity, origin).unwrap() == KeyState::Known);
        };
        let (reply, receiver) = SharedReceipt::create_channel();
        assert!(matches!(table.admit_write(create_write(), |_, _| Ok(receiver)), Ok(Admission::New(_))));
        assert_refusal(503);
        reply.send_receipt(Receipt { record_count: 0, ..RECEIPT });
        assert_refusal(422);
        let mut update = IndexUpdate::default();
        table.take_saved_writes(&mut update, origin, 10);
        index.write_update(&update, crate::key_index::tests::create_checkpoint(Height(2))).unwrap();
        table.evict_keys(&update.requests);
        assert_refusal(422);
    }
}
