//! What the app did about a saved write whose receipt it never got.
//!
//! `duplicate_write`: within 60 s of an unknown outcome, the app saved the same records again as another write. It is
//! suspected if a page served the first copy in between, or if the app repeats those records anyway.
//!
//! `abandoned_write`: the app never got a saved write's receipt. It is suspected while the app may still retry, if its
//! test fails in that time, if a read that may be the writer's has served it, and if other records may replace it, as
//! heartbeats do.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use foldhash::HashMap;
use wildgate_trace::{FaultEffect, Fingerprint, GapCause, Node, Receipt, RecordSummary};

use super::attempts::{AttemptTable, SavedWrite, Write};
use super::context::Context;
use super::exchange::{Bounds, End, Exchange, Read, Route};
use super::loss_index::{LossIndex, LossKey};
use super::recent_records::{RecentRecords, SavedRecord};
use super::report::{Description, MISSING_ENTRIES, OpenFact, Report};
use super::{ARRIVAL_TOLERANCE_US, MILLISECOND_US, RETRY_PERIOD_US, SECOND_US, hash_value};
use crate::{Finding, FindingName};

/// The app may still retry for this long after an attempt, or for three times its longest pause between attempts.
const MIN_RETRY_WAIT_US: u64 = 1_200 * MILLISECOND_US;
/// A client that leaves sooner than this was cancelled, and did not time out.
const MIN_TIMEOUT_US: u64 = SECOND_US;
/// A shorter attempt could have ended before its commit without any fault.
const MIN_DELAYED_WAIT_US: u64 = 400 * MILLISECOND_US;
const MAX_LISTED_ATTEMPT_COUNT: usize = 8;

struct LostWrite {
    /// Those that have ended. The first has an unknown outcome, and only it has all records.
    attempts: Vec<Arc<Exchange>>,
    /// When the app may have given up on the first.
    loss_time: Bounds,
    /// The first was saved, and no `delay_receipt` held its receipt when it ended.
    was_receipt_due: bool,
    receipt: Option<Receipt>,
    /// The indexes of the records whose kinds are not ignored, by hash.
    indexes: HashMap<Fingerprint, Vec<usize>>,
    /// By the index of the record that each equals.
    copies: BTreeMap<usize, SavedRecord>,
    copy_request: Option<Arc<Exchange>>,
    /// `copy_request` has this write's `Wildgate-Operation`.
    is_operation_repeated: bool,
    /// The app saves one of the records at other times too, as it does a heartbeat.
    is_recurring: bool,
    /// Those of its records' series in which no other write has a different record.
    unreplaced_series: BTreeSet<Option<Fingerprint>>,
    /// The first page, draw or proof that may be the writer's, and then any such read or stream.
    lookup: Option<(u64, Arc<Exchange>)>,
    is_read: bool,
    /// A read with the write's `Wildgate-Operation` has served it.
    is_resolved: bool,
    /// A retry has got the receipt.
    is_confirmed: bool,
    may_have_receipt: bool,
    open_count: u32,
    last_attempt: (Node, u64),
    longest_pause_us: u64,
}

#[derive(Default)]
pub(super) struct LostWrites {
    writes: HashMap<u64, LostWrite>,
    index: LossIndex,
    /// By `Exchange::hash_operation`.
    ids_by_operation: HashMap<Fingerprint, u64>,
    ids_by_position: BTreeMap<u64, u64>,
    /// A write's positions, or its loss, may be recorded after these reads and copies.
    reads: VecDeque<Read>,
    read_start_us: u64,
    recent_records: RecentRecords,
}

/// A record may replace the others with its kind and key. `None` for a bet or a draw, each of which counts.
fn identify_series(record: &RecordSummary, context: &Context) -> Option<Fingerprint> {
    (record.draw.is_none() && !context.settings.is_bet(record))
        .then(|| hash_value((&record.kind, &record.key)).into())
}

impl LostWrites {
    pub fn find_lost_attempt(&self, id: u64) -> Option<Arc<Exchange>> {
        self.writes.get(&id).map(|write| write.attempts[0].clone())
    }

    pub fn start_attempt(&mut self, exchange: &Exchange) {
        if let Some(write) = self.writes.get_mut(&exchange.write_id) {
            let pause_us = exchange.arrival.latest_us.saturating_sub(write.last_attempt.1);
            write.longest_pause_us =
                write.longest_pause_us.max(if write.open_count == 0 { pause_us } else { 0 });
            write.open_count += 1;
        }
    }

    pub fn end_attempt(&mut self, exchange: &Arc<Exchange>, end: &End, write: &Write, context: &Context) {
        let id = exchange.write_id;
        if end.is_outcome_unknown() && !write.is_confirmed && !self.writes.contains_key(&id) {
            self.add_loss(exchange, end, write, context);
        }
        let Some(lost) = self.writes.get_mut(&id) else { return };
        lost.open_count = write.open_count.saturating_sub(1);
        lost.last_attempt = (exchange.node, end.time_us);
        lost.may_have_receipt |= end.may_be_confirmation();
        let retry_after_us = u64::from(end.response.retry_after_s.unwrap_or(0)) * SECOND_US;
        lost.longest_pause_us = lost.longest_pause_us.max(retry_after_us);
        lost.attempts.truncate(MAX_LISTED_ATTEMPT_COUNT - 1);
        lost.attempts.push(exchange.copy_exchange(exchange.copy_listed_records()));
        let is_never_saved = !end.is_outcome_unknown() && end.has_code("round_due") && lost.receipt.is_none();
        lost.is_confirmed |= end.is_confirmation();
        if is_never_saved || (end.is_confirmation() && !lost.is_operation_repeated) {
            self.remove_write(id);
        } else {
            self.locate_write(id, write);
        }
    }

    fn add_loss(&mut self, exchange: &Arc<Exchange>, end: &End, write: &Write, context: &Context) {
        let (mut indexes, mut unreplaced_series) = (HashMap::<_, Vec<_>>::default(), BTreeSet::new());
        for (index, record) in exchange.list_records().iter().enumerate() {
            if !context.settings.is_ignored_kind(&record.kind) {
                indexes.entry(record.hash).or_default().push(index);
                unreplaced_series.insert(
                    identify_series(record, context).filter(|_| exchange.request.operation.is_none()),
                );
            }
        }
        if indexes.is_empty() {
            return;
        }
        let was_receipt_due = end.response.receipt.is_some() && end.time_us >= write.receipt_due_us;
        // A gateway notices a disconnect, and its supervisor a crash, at some time after the app has.
        let is_dated = end.response.status.is_some() || end.response.fault.is_some() && was_receipt_due;
        let earliest_us = if is_dated { end.get_time().earliest_us } else { exchange.arrival.earliest_us };
        let mut lost = LostWrite {
            attempts: vec![exchange.clone()],
            loss_time: Bounds { earliest_us, ..end.get_time() },
            was_receipt_due,
            receipt: None,
            indexes,
            copies: BTreeMap::new(),
            copy_request: None,
            is_operation_repeated: false,
            is_recurring: false,
            unreplaced_series,
            lookup: None,
            is_read: false,
            is_resolved: false,
            is_confirmed: false,
            may_have_receipt: false,
            open_count: 0,
            last_attempt: (exchange.node, end.time_us),
            longest_pause_us: 0,
        };
        let is_lost = |id| id == exchange.write_id || self.writes.contains_key(&id);
        let mut find_records = |hash| {
            self.recent_records
                .find_records(hash, context.pause_start_us.is_some(), is_lost)
                .into_iter()
                .flatten()
        };
        lost.unreplaced_series.retain(|series| {
            let mut records = series.iter().flat_map(|series| find_records(*series));
            !records.any(|record| record.is_recurring || !lost.indexes.contains_key(&record.hash))
        });
        self.index.add_write(lost.get_key(), &lost.indexes, lost.unreplaced_series.iter().flatten().copied());
        for hash in Vec::from_iter(lost.indexes.keys().copied()) {
            for record in find_records(hash) {
                let is_earlier = !lost.add_equal_record(record) && lost.may_be_copy(&record);
                lost.is_recurring |= is_earlier && (record.is_recurring || !is_lost(record.write_id));
            }
        }
        self.ids_by_operation
            .extend(exchange.hash_operation(exchange.list_records()).map(|hash| (hash, exchange.write_id)));
        self.writes.insert(exchange.write_id, lost);
    }

    fn remove_write(&mut self, id: u64) {
        let Some(lost) = self.writes.remove(&id) else { return };
        lost.receipt.map(|receipt| self.ids_by_position.remove(&receipt.first_position));
        self.index.remove_write(
            lost.get_key(),
            lost.indexes.keys().chain(lost.unreplaced_series.iter().flatten()).copied(),
        );
    }

    pub fn locate_write(&mut self, id: u64, write: &Write) {
        let lost = self.writes.get_mut(&id).filter(|lost| lost.receipt.is_none());
        let (Some(lost), Some(receipt)) = (lost, write.receipt) else { return };
        // An attempt that a paused gateway reads after a retry elsewhere got the receipt.
        if write.is_replay {
            return self.remove_write(id);
        }
        lost.receipt = Some(receipt);
        self.ids_by_position.insert(receipt.first_position, id);
        let start_us = lost.attempts[0].arrival.earliest_us;
        lost.is_read |= lost.attempts[0].time_us < self.read_start_us;
        let start_index = self.reads.partition_point(|read| read.time.latest_us < start_us);
        self.reads.range(start_index..).for_each(|read| lost.add_read(read));
    }

    pub fn add_read(&mut self, read: Read) {
        let straddling = self.ids_by_position.range(..read.positions.start).next_back();
        for (_, id) in straddling.into_iter().chain(self.ids_by_position.range(read.positions.clone())) {
            self.writes.get_mut(id).into_iter().for_each(|lost| lost.add_read(&read));
        }
        self.reads.push_back(read);
    }

    pub fn add_saved_records(&mut self, saved: &SavedWrite, context: &Context) {
        let (exchange, operation) = (saved.exchange, saved.exchange.request.operation.as_ref());
        let create_record = |position, record: &RecordSummary| SavedRecord {
            hash: record.hash,
            series: identify_series(record, context),
            position,
            height: saved.receipt.height,
            write_id: exchange.write_id,
            arrival: saved.write.first.arrival,
            saved_us: saved.time.earliest_us,
            has_operation: operation.is_some(),
            is_recurring: false,
        };
        let operation_hash = exchange.hash_operation(exchange.list_records());
        let id = operation_hash.and_then(|hash| self.ids_by_operation.get(&hash));
        if let Some(lost) = id.filter(|id| **id != exchange.write_id).and_then(|id| self.writes.get_mut(id))
            && !lost.is_operation_repeated
        {
            lost.copies = saved
                .list_records()
                .map(|(index, position, record)| (index, create_record(position, record)))
                .collect();
            (lost.copy_request, lost.is_operation_repeated) = (Some(exchange.clone()), true);
        }
        let has_pause = context.pause_start_us.is_some();
        for (_, position, record) in saved.list_records() {
            let record = create_record(position, record);
            self.recent_records.add_record(record, has_pause);
            self.index.replace_series(&record, |id| {
                self.writes.get_mut(&id).is_none_or(|lost| {
                    !lost.indexes.contains_key(&record.hash) && lost.unreplaced_series.remove(&record.series)
                })
            });
            if !self.index.contains_hash(record.hash) {
                continue;
            }
            let [_, Some(record)] =
                self.recent_records.find_records(record.hash, has_pause, |id| self.writes.contains_key(&id))
            else {
                continue;
            };
            self.index.visit_writes(&record, |id| {
                let lost = self.writes.get_mut(&id).filter(|lost| !lost.is_expired(record.arrival));
                lost.is_some_and(|lost| {
                    if lost.add_equal_record(record) {
                        lost.copy_request.get_or_insert_with(|| exchange.clone());
                    }
                    lost.find_uncopied_index(record.hash).is_some()
                })
            });
        }
    }

    pub fn expire_history(&mut self, now_us: u64, attempts: &AttemptTable) {
        let unlocated = self.writes.values().filter(|lost| lost.receipt.is_none());
        // An attempt stays open for up to 30 s after its write is saved.
        let start_us = unlocated
            .map(|lost| lost.attempts[0].time_us)
            .fold(now_us.saturating_sub(35 * SECOND_US), u64::min);
        self.read_start_us = self.read_start_us.max(start_us).max(now_us.saturating_sub(2 * RETRY_PERIOD_US));
        self.reads.drain(..self.reads.partition_point(|read| read.time.latest_us < self.read_start_us));
        let unsaved = self
            .writes
            .iter()
            .filter(|(id, lost)| lost.receipt.is_none() && attempts.get_write(**id).is_none());
        Vec::from_iter(unsaved.map(|(id, _)| *id)).into_iter().for_each(|id| self.remove_write(id));
        self.ids_by_operation.retain(|_, id| self.writes.contains_key(id));
    }

    pub fn report_findings(&self, report: &mut Report) {
        let mut writes = Vec::from_iter(self.writes.values());
        writes.sort_by_key(|lost| (lost.attempts[0].time_us, lost.attempts[0].write_id));
        writes.into_iter().for_each(|lost| lost.report_findings(report));
    }

    pub fn count_items(&self) -> usize {
        self.writes.len()
            + self.index.count_entries()
            + self.reads.len()
            + self.recent_records.count_records()
    }
}

impl LostWrite {
    fn get_key(&self) -> LossKey {
        let attempt = &self.attempts[0];
        LossKey {
            has_operation: attempt.request.operation.is_some(),
            loss_us: self.loss_time.earliest_us,
            id: attempt.write_id,
        }
    }

    /// The index of the first record with `hash` that has no copy. Equal records get their copies in order.
    fn find_uncopied_index(&self, hash: Fingerprint) -> Option<usize> {
        let indexes = &self.indexes[&hash];
        indexes.get(indexes.partition_point(|index| self.copies.contains_key(index))).copied()
    }

    fn count_records(&self) -> usize {
        self.indexes.values().map(Vec::len).sum()
    }

    /// Each with its index.
    fn list_records(&self) -> impl Iterator<Item = (usize, &RecordSummary)> {
        self.attempts[0]
            .list_records()
            .iter()
            .enumerate()
            .filter(|(_, record)| self.indexes.contains_key(&record.hash))
    }

    fn is_expired(&self, arrival: Bounds) -> bool {
        self.open_count == 0 && arrival.earliest_us > self.last_attempt.1.saturating_add(RETRY_PERIOD_US)
    }

    /// `add_saved_records` handles a write with the same operation.
    fn may_be_copy(&self, record: &SavedRecord) -> bool {
        let attempt = &self.attempts[0];
        record.write_id != attempt.write_id && !(record.has_operation && attempt.request.operation.is_some())
    }

    /// Returns whether `record` is a copy.
    fn add_equal_record(&mut self, record: SavedRecord) -> bool {
        if !self.may_be_copy(&record) {
            return false;
        }
        self.is_recurring |= record.is_recurring;
        let is_later = record.arrival.latest_us >= self.loss_time.earliest_us;
        let index = self.find_uncopied_index(record.hash).filter(|_| is_later);
        self.copies.extend(index.map(|index| (index, record)));
        index.is_some()
    }

    fn add_read(&mut self, read: &Read) {
        let (Some(receipt), attempt) = (self.receipt, &self.attempts[0]) else { return };
        let is_served = self.list_records().any(|(index, record)| {
            read.positions.contains(&receipt.first_position.saturating_add(index as u64))
                && read.exchange.target.matches_record(record)
        });
        match read.exchange.shares_operation(attempt) {
            _ if !is_served => {}
            Some(true) => self.is_resolved = true,
            // One stream or page can settle many writes, and so cannot have the operation of each.
            _ if read.exchange.target.route == Route::Stream => self.is_read = true,
            _ => {
                self.is_read = true;
                self.lookup.get_or_insert_with(|| (read.time.earliest_us, read.exchange.clone()));
            }
        }
    }

    fn get_first_end(&self) -> &End {
        self.attempts[0].end.get().expect("a lost write has only attempts that have ended")
    }

    fn find_fault(&self, context: &Context) -> Option<String> {
        let end = self.get_first_end();
        let times_us = self.attempts[0].arrival.latest_us..end.time_us;
        match end.response.fault {
            Some(id) => context.describe_fault(id),
            None if end.is_crash => context.find_fault(FaultEffect::CrashesGateway, times_us),
            None if times_us.start.saturating_add(MIN_DELAYED_WAIT_US) > times_us.end => None,
            None => context.find_fault(FaultEffect::DelaysCommits, times_us),
        }
    }

    /// The app closed every attempt within `MIN_TIMEOUT_US`, and no fault had lost the receipt or delayed it for long.
    fn is_cancelled(&self, context: &Context) -> bool {
        let (End { time_us, response, is_crash, .. }, start_us) =
            (self.get_first_end(), self.attempts[0].arrival.latest_us);
        let is_brief = *time_us < start_us.saturating_add(MIN_DELAYED_WAIT_US) && !self.was_receipt_due;
        response.status.is_none()
            && !is_crash
            && self.last_attempt.1 < self.attempts[0].arrival.earliest_us.saturating_add(MIN_TIMEOUT_US)
            && (is_brief || (response.fault.is_none() && self.find_fault(context).is_none()))
    }

    /// The open fact that applies to both findings.
    fn find_open_fact(&self, context: &Context) -> OpenFact {
        if self.receipt.is_none() {
            Some("whether the write was saved, since its gateway has not restarted")
        } else if self.may_have_receipt {
            Some(
                "whether the app got the receipt after its half-close, or relies on the status 200 of a truncated response",
            )
        } else {
            context.may_lack_entries(self.attempts[0].time_us..u64::MAX).then_some(MISSING_ENTRIES)
        }
    }

    fn check_copies(&self) -> OpenFact {
        let is_concurrent = |copy: &SavedRecord| {
            // A gateway may read a disconnect just after the next request, but before that is saved.
            let time_us = if self.get_first_end().is_crash { copy.arrival.latest_us } else { copy.saved_us };
            time_us.min(copy.arrival.earliest_us.saturating_add(ARRIVAL_TOLERANCE_US))
                < self.loss_time.latest_us
        };
        let last_arrival_us = self.copies.values().map(|copy| copy.arrival.latest_us).max().unwrap_or(0);
        if self.is_recurring {
            Some("whether the equal records are a retry, since the app saves them at other times too")
        } else if self.lookup.as_ref().is_some_and(|(time_us, _)| *time_us < last_arrival_us) {
            Some("whether the writer sent the read that served the first records in between")
        } else {
            self.copies
                .values()
                .any(is_concurrent)
                .then_some("whether the equal records were sent after the first attempt had ended")
        }
    }

    fn report_findings(&self, report: &mut Report) {
        let (context, attempt) = (report.context, &self.attempts[0]);
        let is_gateway_down = || {
            context
                .list_gaps(0..self.loss_time.latest_us.saturating_add(1))
                .any(|gap| gap.is_open() && gap.node == attempt.node && gap.cause != GapCause::UnreadBytes)
        };
        if self.receipt.is_none() && !(report.is_final && is_gateway_down()) {
            return;
        }
        let add_finding = |report: &mut Report, name, open_fact: OpenFact| {
            report.add_finding((name, open_fact), attempt.list_keys(), |context| {
                self.create_finding(name, open_fact.is_none(), context)
            });
        };
        if self.is_operation_repeated {
            let retry_fact = self
                .is_confirmed
                .then_some("whether its operation has two such writes, since the app has retried the first");
            let open_fact = self.find_open_fact(context).filter(|_| self.receipt.is_none());
            return add_finding(report, FindingName::DuplicateWrite, open_fact.or(retry_fact));
        }
        let is_duplicated = self.copies.len() == self.count_records();
        if self.is_resolved || (!is_duplicated && self.is_cancelled(context)) {
            return;
        }
        let (node, end_us) = self.last_attempt;
        let pause_us = self.longest_pause_us.saturating_mul(3).max(MIN_RETRY_WAIT_US);
        let pause_end_us = context.compute_pause_end(node, end_us, pause_us);
        let may_retry = self.open_count > 0 || report.now_us < pause_end_us;
        let retry_fact = may_retry.then_some("whether the app would still have retried");
        if may_retry {
            let name = if is_duplicated { FindingName::DuplicateWrite } else { FindingName::AbandonedWrite };
            report.add_undecided(name, attempt.list_keys());
            if !report.is_final
                && (self.open_count > 0 || report.now_us < end_us.saturating_add(MIN_RETRY_WAIT_US))
            {
                return;
            }
        }
        let open_fact = self.find_open_fact(context);
        let is_replaceable = self.is_recurring || self.unreplaced_series.is_empty();
        if is_duplicated {
            // The copy has replaced the write unless an attempt follows it.
            let is_replaced =
                self.open_count == 0 && self.copies.values().all(|copy| copy.arrival.latest_us >= end_us);
            let is_settled = is_replaced && (report.is_final || attempt.get_idempotency_key().is_none());
            let copy_fact = open_fact.or(self.check_copies()).or(retry_fact.filter(|_| !is_settled));
            add_finding(report, FindingName::DuplicateWrite, copy_fact);
            if copy_fact.is_none()
                || self.is_read
                || is_replaceable
                || open_fact.or(retry_fact).is_some()
                || self.is_cancelled(context)
            {
                return;
            }
        }
        let read_fact = self.is_read.then_some("whether the writer sent a read that served its records");
        let recurrence_fact = is_replaceable
            .then_some("whether the app needs this write, since it saves such records at other times too");
        // A runner ends a test that has timed out, with its requests, just before or after it reports the failure.
        let check_test = || {
            let (keys, start_us) =
                (Vec::from_iter(attempt.list_keys()), end_us.saturating_sub(MIN_RETRY_WAIT_US));
            context
                .has_failed_test(&keys, attempt.time_us, start_us..pause_end_us)
                .then_some("whether the app would have retried if its test had not failed")
        };
        add_finding(
            report,
            FindingName::AbandonedWrite,
            open_fact.or(read_fact).or(recurrence_fact).or(retry_fact).or_else(check_test),
        );
    }

    /// The fact on which a proven finding rests, since a correct app can send the same requests.
    fn describe_assumption(&self, name: FindingName, context: &Context) -> &'static str {
        let has_draw = self.list_records().any(|(_, record)| record.draw.is_some());
        let has_bet = self.list_records().any(|(_, record)| context.settings.is_bet(record));
        match name {
            FindingName::DuplicateWrite if !self.is_operation_repeated && !has_draw => {
                ". This assumes that the equal records are a retry; if they are separate, give each write its own \
                 Wildgate-Operation, or list their kind in ignore_kinds"
            }
            FindingName::AbandonedWrite if !has_draw && !has_bet => {
                ". This assumes that the app needs the write; if it does not, list its kind in ignore_kinds"
            }
            _ => "",
        }
    }

    fn create_finding(&self, name: FindingName, is_proven: bool, context: &Context) -> Finding {
        let (attempt, end) = (&self.attempts[0], self.get_first_end());
        let locate_record = |index| {
            self.receipt.map(|receipt| (receipt.first_position.saturating_add(index as u64), receipt.height))
        };
        let copies = self.copies.iter().filter(|_| name == FindingName::DuplicateWrite);
        let mut records = Vec::new();
        for (index, record) in self.list_records().take(crate::finding::MAX_POSITION_COUNT) {
            records.push((locate_record(index), record));
            let copy = self.copies.get(&index).filter(|_| name == FindingName::DuplicateWrite);
            let copy_record = self
                .copy_request
                .as_ref()
                .filter(|_| self.is_operation_repeated)
                .and_then(|request| request.list_records().get(index));
            records
                .extend(copy.map(|copy| (Some((copy.position, copy.height)), copy_record.unwrap_or(record))));
        }
        // Alternating keeps both in a truncated list.
        records.truncate(crate::finding::MAX_POSITION_COUNT);
        let positions = BTreeSet::from_iter(records.iter().filter_map(|(location, _)| Some((*location)?.0)));
        let subject =
            match (self.receipt.map(|receipt| receipt.first_position), attempt.list_records().len() as u64) {
                (None, _) => "A write may have been saved".to_owned(),
                (Some(position), 1) => format!("The write at position {position} was saved"),
                (Some(position), count) => format!(
                    "The write at positions {position} to {} was saved",
                    position.saturating_add(count - 1)
                ),
            };
        let cause = match (end.response.fault, end.response.status) {
            (Some(_), _) => "a fault kept its receipt from the app",
            (_, Some(504)) => "it was answered with 504",
            _ if end.is_crash => "its gateway crashed before the answer",
            _ => "its client stopped waiting",
        };
        let consequence = match copies.map(|(_, copy)| copy.position).next() {
            Some(position) => format!("saved the same records again at position {position}"),
            None => "never got its receipt by a retry".to_owned(),
        };
        let assumption = if is_proven { self.describe_assumption(name, context) } else { "" };
        let other_requests =
            self.attempts.iter().chain(&self.copy_request).chain(self.lookup.as_ref().map(|(_, read)| read));
        Description {
            name,
            event: format_args!("{subject} although {cause}, and the app {consequence}{assumption}"),
            positions: positions.into_iter().collect(),
            fault: self.find_fault(context),
            subject: (attempt, self.list_records().next().map(|(_, record)| record)),
            records,
            other_requests: other_requests.map(Arc::as_ref).collect(),
        }
        .create_finding(context)
    }
}
