//! Joins attempts into writes. Attempts with one idempotency key are one write, on any gateway, until the app has its
//! receipt. An attempt that is not saved may also be the first of a write with an equal record within 60 s, and is so
//! if both have one `Wildgate-Operation`, kind and key.

use std::collections::hash_map::Entry;
use std::slice;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use rangemap::RangeSet;
use smallvec::SmallVec;
use wildgate_trace::{Fingerprint, GapCause, Node, Receipt, RecordSummary, RequestId};

use super::context::Context;
use super::exchange::{Bounds, End, Exchange};
use super::hash_value;
use super::{RETRY_PERIOD_US, SECOND_US};
use crate::FindingSettings;

#[derive(Clone, Copy)]
pub(super) struct FirstAttempt {
    pub arrival: Bounds,
    /// The client had received this height before it.
    pub seen_height: u64,
}

impl FirstAttempt {
    /// Of the call that has sent `exchange`.
    pub fn new(exchange: &Exchange) -> Self {
        let write = exchange.request.write.as_ref();
        let age_ms =
            i64::try_from(write.and_then(|write| write.call_age_ms).unwrap_or(0)).unwrap_or(i64::MAX);
        let seen_height = write.and_then(|write| write.seen_height).unwrap_or(0);
        Self { arrival: exchange.arrival.add_offset(age_ms.saturating_mul(-1_000)), seen_height }
    }

    pub fn select_earlier(self, other: Self) -> Self {
        Self {
            arrival: self.arrival.select_earlier(other.arrival),
            seen_height: self.seen_height.min(other.seen_height),
        }
    }
}

pub(super) struct Write {
    pub first: FirstAttempt,
    /// The first attempt that ended without a confirmation, or waited in a pipeline, and whose records are known.
    pub deferred_attempt: Option<Arc<Exchange>>,
    pub receipt: Option<Receipt>,
    /// `receipt` is that of a write which had ended before this one's first entry.
    pub is_replay: bool,
    /// `delay_receipt` withholds the receipt until this time.
    pub receipt_due_us: u64,
    pub is_confirmed: bool,
    /// Whether it has had more than one attempt.
    pub is_retried: bool,
    /// The highest height in the trace at its first attempt.
    start_height: u64,
    pub open_count: u32,
    /// No attempt after this time belongs to it.
    expiry_us: u64,
}

/// A write at the first entry with its positions.
pub(super) struct SavedWrite<'a> {
    pub exchange: &'a Arc<Exchange>,
    pub receipt: Receipt,
    pub write: &'a Write,
    pub time: Bounds,
    pub receipt_delay_ms: u32,
}

impl SavedWrite<'_> {
    /// Each with its index and its position.
    pub fn list_records(&self) -> impl Iterator<Item = (usize, u64, &RecordSummary)> {
        let records = self.exchange.list_records().iter().enumerate();
        records
            .map(|(index, record)| (index, self.receipt.first_position.saturating_add(index as u64), record))
    }
}

#[derive(Default)]
pub(super) struct AttemptTable {
    writes: HashMap<u64, Write>,
    /// The ids of the writes with a `deferred_attempt`, by the purpose and the operation of each bet or draw in it.
    deferred_writes: HashMap<Fingerprint, SmallVec<[u64; 2]>>,
    /// By write id: its keys in `deferred_writes`. An overload defers millions of records, and an expiry must not visit all.
    deferred_hashes: HashMap<u64, Vec<Fingerprint>>,
    /// The attempts that ended without a receipt, and may still be saved.
    unknown_attempts: HashMap<(Node, RequestId), UnknownAttempt>,
    /// Those of them that a crash has ended, by the hash of their first record, until their gateway has read its log.
    interrupted_attempts: HashMap<Fingerprint, Vec<Arc<Exchange>>>,
    known_positions: RangeSet<u64>,
    height: u64,
}

/// An attempt that ended without a receipt. An outage can have any number of them for one write.
struct UnknownAttempt {
    /// It has no records if there is an `equal_attempt`.
    exchange: Arc<Exchange>,
    /// An earlier attempt with its records.
    equal_attempt: Option<Arc<Exchange>>,
}

impl UnknownAttempt {
    fn new(exchange: &Arc<Exchange>, write: &Write) -> Self {
        let is_equal = |other: &&Arc<Exchange>| {
            let [hashes, other_hashes] =
                [exchange, other].map(|attempt| attempt.list_records().iter().map(|record| record.hash));
            hashes.eq(other_hashes)
        };
        let equal_attempt = write.deferred_attempt.as_ref().filter(is_equal).cloned();
        let exchange =
            if equal_attempt.is_some() { exchange.copy_exchange(Vec::new()) } else { exchange.clone() };
        Self { exchange, equal_attempt }
    }

    fn restore_exchange(self) -> Arc<Exchange> {
        let Some(attempt) = self.equal_attempt else { return self.exchange };
        let mut records = attempt.list_records().to_vec();
        let elapsed_ms = (self.exchange.time_us.saturating_sub(attempt.time_us) / 1_000).cast_signed();
        for draw in records.iter_mut().filter_map(|record| record.draw.as_mut()) {
            draw.timing.due_in_ms =
                draw.timing.due_in_ms.map(|due_in_ms| due_in_ms.saturating_sub(elapsed_ms));
        }
        self.exchange.copy_exchange(records)
    }
}

impl AttemptTable {
    pub fn get_write(&self, id: u64) -> Option<&Write> {
        self.writes.get(&id)
    }

    pub fn advance_height(&mut self, height: u64) {
        self.height = self.height.max(height);
    }

    pub fn start_attempt(&mut self, exchange: &Arc<Exchange>, settings: &FindingSettings) {
        let Some(request) = &exchange.request.write else { return };
        let first = FirstAttempt::new(exchange);
        let write =
            self.writes.entry(exchange.write_id).and_modify(|write| write.is_retried = true).or_insert(
                Write {
                    first,
                    deferred_attempt: None,
                    receipt: None,
                    is_replay: false,
                    receipt_due_us: 0,
                    is_confirmed: false,
                    is_retried: request.call_age_ms > Some(0),
                    start_height: self.height,
                    open_count: 0,
                    expiry_us: exchange.time_us.saturating_add(RETRY_PERIOD_US),
                },
            );
        write.first = write.first.select_earlier(first);
        match request.is_waiting {
            true => self.defer_attempt(exchange, settings),
            false => write.open_count += 1,
        }
    }

    pub fn end_attempt(&mut self, exchange: &Arc<Exchange>, end: &End, context: &mut Context) {
        let Some(write) = self.writes.get_mut(&exchange.write_id) else { return };
        write.open_count = write.open_count.saturating_sub(1);
        write.is_confirmed |= end.is_confirmation();
        if write.is_confirmed {
            if write.open_count == 0 {
                self.writes.remove(&exchange.write_id);
            }
            return;
        }
        let retry_after_us = u64::from(end.response.retry_after_s.unwrap_or(0)) * SECOND_US;
        write.expiry_us = end.time_us.saturating_add(retry_after_us + RETRY_PERIOD_US);
        if end.is_outcome_unknown() && write.receipt.is_none() {
            self.unknown_attempts
                .insert((exchange.node, exchange.request.id), UnknownAttempt::new(exchange, write));
            if let Some(record) = exchange.list_records().first().filter(|_| end.is_crash) {
                self.interrupted_attempts.entry(record.hash).or_default().push(exchange.clone());
            }
        }
        if !exchange.list_records().is_empty() {
            self.defer_attempt(exchange, &context.settings);
        } else if exchange.get_idempotency_key().is_none() && matches!(end.response.status, Some(429 | 503)) {
            // Nothing tells which later write is its retry.
            self.writes.remove(&exchange.write_id);
            context.add_gap(exchange.node, GapCause::UnreadBytes, exchange.arrival);
        }
    }

    fn defer_attempt(&mut self, exchange: &Arc<Exchange>, settings: &FindingSettings) {
        let write = self.writes.get_mut(&exchange.write_id);
        let Some(write) = write.filter(|write| write.deferred_attempt.is_none()) else { return };
        write.deferred_attempt = Some(exchange.clone());
        let records =
            exchange.list_records().iter().filter(|record| record.draw.is_some() || settings.is_bet(record));
        let list_hashes =
            |record| [Some(hash_purpose(record)), exchange.hash_operation(slice::from_ref(record))];
        for hash in records.flat_map(list_hashes).flatten() {
            let ids = self.deferred_writes.entry(hash).or_default();
            if ids.last() != Some(&exchange.write_id) {
                ids.push(exchange.write_id);
                self.deferred_hashes.entry(exchange.write_id).or_default().push(hash);
            }
        }
    }

    /// The first and the last other write under `hash` that is not saved.
    fn list_deferred_writes(&self, hash: Fingerprint, id: u64) -> impl Iterator<Item = (&Write, &Exchange)> {
        let ids = self.deferred_writes.get(&hash).into_iter().flatten().filter(move |other| **other != id);
        let mut writes = ids.filter_map(|id| {
            let write = self.writes.get(id).filter(|write| write.receipt.is_none())?;
            Some((write, write.deferred_attempt.as_deref()?))
        });
        [writes.next(), writes.next_back()].into_iter().flatten()
    }

    /// The first attempt of `saved`, and the writes whose retry its `record` may be.
    pub fn find_first_attempts(
        &self,
        saved: &SavedWrite,
        record: &RecordSummary,
    ) -> (FirstAttempt, Vec<&Write>) {
        let (exchange, id) = (saved.exchange, saved.exchange.write_id);
        let is_earlier =
            |(write, _): &(&Write, _)| write.first.arrival.latest_us < saved.write.first.arrival.latest_us;
        let operation_writes = exchange
            .hash_operation(slice::from_ref(record))
            .into_iter()
            .flat_map(|hash| self.list_deferred_writes(hash, id));
        if let Some((write, _)) = operation_writes.into_iter().find(is_earlier) {
            return (write.first, vec![write]);
        }
        if self.deferred_writes.is_empty() {
            return (saved.write.first, Vec::new());
        }
        let equal_writes = self.list_deferred_writes(hash_purpose(record), id).filter(is_earlier);
        let equal_writes =
            equal_writes.filter(|(_, attempt)| attempt.shares_operation(exchange) != Some(false));
        (saved.write.first, equal_writes.map(|(write, _)| write).collect())
    }

    pub fn take_unknown_attempt(&mut self, node: Node, id: RequestId) -> Option<Arc<Exchange>> {
        self.unknown_attempts.remove(&(node, id)).map(UnknownAttempt::restore_exchange)
    }

    /// Returns whether the trace has no earlier receipt for the write's records.
    pub fn add_receipt(&mut self, exchange: &Exchange, receipt: Receipt, due_us: u64) -> bool {
        self.advance_height(receipt.height);
        let write = self.writes.get_mut(&exchange.write_id).filter(|write| write.receipt.is_none());
        let Some(write) = write else { return false };
        (write.receipt, write.receipt_due_us) = (Some(receipt), due_us);
        write.is_replay = self.known_positions.contains(&receipt.first_position)
            || (receipt.is_replay && receipt.height <= write.start_height);
        let end_position = receipt.first_position.saturating_add(exchange.list_records().len() as u64);
        if receipt.first_position < end_position {
            self.known_positions.insert(receipt.first_position..end_position);
        }
        !write.is_replay
    }

    /// The interrupted attempts that a batch has, each with its first position.
    pub fn locate_interrupted(
        &mut self,
        position: u64,
        height: u64,
        hashes: &[Fingerprint],
    ) -> Vec<(Arc<Exchange>, u64)> {
        let (mut located, mut index) = (Vec::<(Arc<Exchange>, u64)>::new(), 0);
        while let Some(hash) = hashes.get(index) {
            let position = position.saturating_add(index as u64);
            let is_match = |attempt: &Arc<Exchange>| {
                let (records, write) = (attempt.list_records(), self.writes.get(&attempt.write_id));
                write.is_some_and(|write| write.receipt.is_none() && height > write.start_height)
                    && hashes[index..]
                        .iter()
                        .take(records.len())
                        .eq(records.iter().map(|record| &record.hash))
            };
            let attempts =
                self.interrupted_attempts.get_mut(hash).filter(|_| !self.known_positions.contains(&position));
            let attempt =
                attempts.and_then(|attempts| Some(attempts.remove(attempts.iter().position(is_match)?)));
            index += attempt.as_ref().map_or(1, |attempt| attempt.list_records().len());
            located.extend(attempt.map(|attempt| (attempt, position)));
        }
        located
    }

    /// `node` has reported every batch of its earlier processes, so its other attempts are never saved.
    pub fn end_interruption(&mut self, node: Node) {
        self.unknown_attempts.retain(|(other, _), _| *other != node);
        self.interrupted_attempts.retain(|_, attempts| {
            attempts.retain(|attempt| attempt.node != node);
            !attempts.is_empty()
        });
    }

    /// Returns the earliest first attempt of the writes that are still expected to be saved.
    pub fn expire_writes(&mut self, now_us: u64, context: &Context) -> u64 {
        let is_unsaved = |id| self.writes.get(&id).is_some_and(|write| write.receipt.is_none());
        self.unknown_attempts.retain(|_, attempt| is_unsaved(attempt.exchange.write_id));
        let mut is_held_by_id = HashMap::default();
        for UnknownAttempt { exchange: attempt, .. } in self.unknown_attempts.values() {
            let fault = attempt.end.get().and_then(|end| end.response.fault);
            *is_held_by_id.entry(attempt.write_id).or_default() |=
                fault.is_some_and(|id| context.is_fault_active(id));
        }
        let mut start_us = now_us;
        self.writes.retain(|id, write| {
            let is_held = is_held_by_id.get(id);
            let is_active = write.open_count > 0 || now_us < write.expiry_us || is_held == Some(&true);
            if is_active && write.receipt.is_none() {
                start_us = start_us.min(write.first.arrival.earliest_us);
            }
            is_active || is_held.is_some()
        });
        let is_deferred = |id: &u64| {
            self.writes.get(id).is_some_and(|write| write.receipt.is_none() && now_us < write.expiry_us)
        };
        let ended_writes = self.deferred_hashes.extract_if(|id, _| !is_deferred(id));
        for hash in HashSet::from_iter(ended_writes.flat_map(|(_, hashes)| hashes)) {
            if let Entry::Occupied(mut ids) = self.deferred_writes.entry(hash) {
                ids.get_mut().retain(|id| is_deferred(id));
                if ids.get().is_empty() {
                    ids.remove();
                }
            }
        }
        start_us
    }

    pub fn count_items(&self) -> usize {
        self.writes.len()
            + self.deferred_writes.len()
            + self.deferred_hashes.len()
            + self.unknown_attempts.len()
            + self.known_positions.len()
    }
}

/// Equal for a record and its retry. That of a draw may name a later round.
pub(super) fn hash_purpose(record: &RecordSummary) -> Fingerprint {
    record
        .draw
        .as_ref()
        .map_or(record.hash, |draw| hash_value((&record.key, record.scope_hash, &draw.id)).into())
}
