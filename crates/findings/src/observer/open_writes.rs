//! The writes that wait for their receipts. Those that a crash interrupts may be saved all the same.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use wildgate_api::Receipt;
use wildgate_payload::Record;
use wildgate_types::{Height, Position};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::events::Event;
use super::{DrawContext, Moment, NodeObserver, NotableRecords, ReadFilter};
use crate::{Attempt, LocatedRecords, LossCause, Observation, compute_fingerprint};

/// Identifies a write both in a request and in the log.
#[derive(Clone, Copy)]
pub struct WriteIdentity {
    /// Of the idempotency key, or else of the records.
    pub request_hash: u64,
    /// Of the first record's kind and key.
    filters: [ReadFilter; 2],
}

fn hash_request<'a>(idempotency_key: Option<&str>, texts: impl Iterator<Item = &'a [u8]>) -> u64 {
    match idempotency_key {
        Some(key) => compute_fingerprint(key.as_bytes()),
        // With the seed 0, the hash of one record would equal its fingerprint.
        None => texts.fold(1, |seed, text| xxh3_64_with_seed(text, seed)),
    }
}

impl WriteIdentity {
    pub fn new(idempotency_key: Option<&str>, records: &[Record]) -> Self {
        Self {
            request_hash: hash_request(idempotency_key, records.iter().map(Record::as_bytes)),
            filters: ReadFilter::list_label_filters(records.first().map(Record::as_bytes)),
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct OpenWrite {
    /// The write is not in the log up to this height.
    start: Moment,
    attempt_count: u32,
    /// The attempts among `attempt_count` that have ended before their commit.
    losses: VecDeque<(Attempt, LossCause)>,
    notable: NotableRecords,
}

/// Both maps are by `WriteIdentity::request_hash`.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct OpenWriteTable {
    open: HashMap<u64, OpenWrite>,
    /// Of earlier processes.
    pub interrupted: HashMap<u64, OpenWrite>,
    /// The log's height at the last write or inquiry, or at the last commit while a write was open.
    last_height: Height,
    /// `last_height` at the first crash that `interrupted` has a write of.
    crash_height: Height,
}

impl OpenWriteTable {
    pub fn advance_height(&mut self, height: Height) {
        self.last_height = self.last_height.max(height);
    }

    pub fn start_write(&mut self, request_hash: u64, start: Moment, notable: NotableRecords) {
        self.advance_height(start.height);
        let write = OpenWrite { start, notable, ..OpenWrite::default() };
        self.open.entry(request_hash).or_insert(write).attempt_count += 1;
    }

    pub fn add_loss(&mut self, request_hash: u64, attempt: Attempt, cause: LossCause) {
        if let Some(write) = self.open.get_mut(&request_hash) {
            write.losses.push_back((attempt, cause));
        }
    }

    pub fn end_write(&mut self, request_hash: u64, height: Height, was_lost: bool) {
        self.advance_height(height);
        let Entry::Occupied(mut entry) = self.open.entry(request_hash) else { return };
        let write = entry.get_mut();
        // Equal records up to `height` may be those of the attempt that has ended.
        (write.attempt_count, write.start.height) = (write.attempt_count - 1, height);
        if was_lost {
            write.losses.pop_front();
        }
        if write.attempt_count == 0 {
            entry.remove();
        }
    }

    /// Returns the `attempt_hash` of each write, with the number of draws that preceded it and its earliest arrival.
    pub fn interrupt_writes(&mut self) -> Vec<(u64, u64, u64)> {
        let describe_attempt = |write: &OpenWrite| {
            (
                write.notable.attempt_hash,
                write.notable.draw_count,
                write.notable.get_arrival_bounds().earliest_unix_ms,
            )
        };
        let attempts = self.open.values().map(describe_attempt).collect();
        if self.interrupted.is_empty() {
            self.crash_height = self.last_height;
        }
        self.interrupted.extend(self.open.drain());
        attempts
    }

    /// The earliest arrival of a draw that may repeat another.
    pub fn find_repeated_draw_time(&self) -> Option<u64> {
        let writes = self.open.values().chain(self.interrupted.values()).map(|write| &write.notable);
        let draws =
            writes.filter(|notable| notable.records.iter().any(|(_, record)| record.may_repeat_draw()));
        draws.map(|notable| notable.arrival_unix_ms).min()
    }

    pub fn count_writes(&self) -> usize {
        self.open.len() + self.interrupted.len()
    }
}

impl NodeObserver {
    /// The gateway has admitted an attempt that may save a write. `end_write` must follow.
    pub fn start_write(&self, identity: WriteIdentity, notable: &NotableRecords, start: Moment) {
        let WriteIdentity { request_hash, filters } = identity;
        self.record_admission_time(notable);
        let fields = (notable.attempt_hash, notable.draw_count, notable.records.clone());
        self.record_event(Event::WriteStarted(
            request_hash,
            (start.unix_ms, start.height),
            fields,
            filters,
            notable.queue_delay_ms,
            start.unix_ms.saturating_sub(notable.arrival_unix_ms),
            notable.is_log_stale,
        ));
    }

    /// Call before the block at `height` is readable. After a later crash, its records are no retries of the open writes.
    pub fn observe_commit(&self, height: Height, unix_ms: u64) {
        let has_open_write = !self.open_writes.lock().open.is_empty();
        let unix_ms = self.has_other_gateways().then_some(unix_ms);
        if has_open_write || unix_ms.is_some() {
            self.record_event(Event::BlockCommitted { height, unix_ms });
        }
    }

    /// The attempt has ended before its commit, so a later crash is not the cause of its loss.
    pub fn observe_lost_attempt(&self, request_hash: u64, attempt: Attempt, cause: LossCause) {
        self.record_event(Event::AttemptLost { request_hash, attempt, cause });
    }

    /// The attempt has its receipt, or its loss is observed, or it has saved nothing. `was_lost` is whether
    /// `observe_lost_attempt` was called for it.
    pub fn end_write(&self, request_hash: u64, height: Height, was_lost: bool) {
        self.record_event(Event::WriteEnded(request_hash, height, was_lost));
    }

    /// The first height that can have a write which a crash has interrupted.
    pub fn find_interrupted_height(&self) -> Option<Height> {
        self.open_writes.lock().interrupted.values().map(|write| write.start.height.get_next()).min()
    }

    /// Reports the interrupted writes in a batch that an earlier process of this gateway has sent.
    pub fn observe_earlier_batch(&self, batch: &LocatedRecords, context: &impl DrawContext, unix_ms: u64) {
        let crash_height = self.open_writes.lock().crash_height;
        if batch.height > crash_height {
            let positions =
                batch.first_position.0..batch.first_position.0 + batch.records.list_records().count() as u64;
            self.record_observation(Observation::BatchInterrupted { positions, crash_height }, unix_ms);
        }
        for request in batch.records.list_requests() {
            let (key, indexes) = (request.idempotency_key.as_deref(), request.records.clone());
            let request_hash = hash_request(key, batch.records.list_range(indexes.clone()));
            let write = self.open_writes.lock().interrupted.get(&request_hash).cloned();
            let Some(write) = write.filter(|write| write.start.height < batch.height) else { continue };
            let receipt = Receipt {
                first_position: Position(batch.first_position.0 + indexes.start as u64),
                record_count: indexes.len() as u32,
                height: batch.height,
            };
            self.observe_saved(write.notable, &receipt, context, unix_ms);
            // No retry could get an answer until now.
            let attempt = Attempt {
                key_hash: key.map(|_| request_hash),
                start_unix_ms: write.start.unix_ms,
                end_unix_ms: unix_ms,
                end_height: crash_height,
            };
            let earlier_loss =
                write.losses.front().filter(|_| write.losses.len() == write.attempt_count as usize);
            let (attempt, cause) = earlier_loss.copied().unwrap_or((attempt, LossCause::GatewayCrash));
            self.record_observation(Observation::ReceiptLost { attempt, receipt, cause }, unix_ms);
            self.record_event(Event::InterruptedWriteFound { request_hash });
        }
    }

    /// The interrupted writes that no earlier batch had are not saved.
    pub fn end_interrupted_writes(&self) {
        self.record_event(Event::InterruptedWritesResolved);
    }
}
