//! Derives the findings from a trace. The result depends only on the entries and the watermark, not on how they are
//! split between calls.
//!
//! A finding is proven if its rule holds however the trace's open facts are resolved, and suspected if it holds for
//! only some resolutions. Each submodule states its rules. State expires only once no rule can need it.

mod attempts;
mod context;
mod direct_reads;
mod draw_retries;
mod draws;
mod exchange;
mod loss_index;
mod lost_writes;
mod recent_records;
mod report;
mod storms;
mod streams;

use std::hash::{BuildHasher, Hash};
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use wildgate_trace::{Delivery, Entry, Event, GapCause, Node, Receipt, RequestId, Response};

use self::attempts::AttemptTable;
use self::context::Context;
use self::direct_reads::DirectReads;
use self::draw_retries::DrawRetries;
use self::draws::DrawTable;
pub use self::draws::HistoryStorage;
use self::exchange::{Bounds, End, Exchange, Read, Route};
use self::lost_writes::LostWrites;
use self::report::Report;
use self::storms::StormTable;
use self::streams::StreamTable;
use crate::{FindingList, FindingSettings};

const MILLISECOND_US: u64 = 1_000;
const SECOND_US: u64 = 1_000_000;
/// A request that follows another by more than this is not its retry.
const RETRY_PERIOD_US: u64 = 60 * SECOND_US;
/// The earliest arrival of a request that follows an event at once precedes that event by the kernel's timer tick.
const ARRIVAL_TOLERANCE_US: u64 = 50 * MILLISECOND_US;
const EXPIRY_INTERVAL_US: u64 = 2 * SECOND_US;

/// For identities that stay in memory, since it may differ between machines.
pub(crate) fn hash_value(value: impl Hash) -> u64 {
    foldhash::quality::FixedState::default().hash_one(value)
}

pub struct Checker {
    /// The entries above the watermark.
    buffer: Vec<Entry>,
    watermark_us: u64,
    next_expiry_us: u64,
    context: Context,
    open_requests: HashMap<(Node, RequestId), Arc<Exchange>>,
    attempts: AttemptTable,
    lost_writes: LostWrites,
    draws: DrawTable,
    draw_retries: DrawRetries,
    streams: StreamTable,
    storms: StormTable,
    direct_reads: DirectReads,
}

impl Checker {
    /// `fault_limit` is the most validators that can lie.
    pub fn new(settings: FindingSettings, fault_limit: u16) -> Self {
        Self {
            buffer: Vec::new(),
            watermark_us: 0,
            next_expiry_us: 0,
            context: Context::new(settings, fault_limit),
            open_requests: HashMap::default(),
            attempts: AttemptTable::default(),
            lost_writes: LostWrites::default(),
            draws: DrawTable::default(),
            draw_retries: DrawRetries::default(),
            streams: StreamTable::default(),
            storms: StormTable::default(),
            direct_reads: DirectReads::default(),
        }
    }

    /// Otherwise each draw's id and scope stay in memory.
    #[must_use]
    pub fn with_history_storage(mut self, storage: HistoryStorage) -> Self {
        self.draws.set_storage(storage);
        self
    }

    /// The entries of one node must be in order, and should be above the watermark.
    pub fn push_entry(&mut self, entry: Entry) {
        self.buffer.push(entry);
    }

    /// Consumes the entries up to `time_us`, in time order. Every node must have reported up to that time.
    pub fn advance_watermark(&mut self, time_us: u64) {
        self.watermark_us = self.watermark_us.max(time_us);
        let mut buffer = std::mem::take(&mut self.buffer);
        buffer.sort_by_key(|entry| (entry.time_us, entry.node));
        let count = buffer.partition_point(|entry| entry.time_us <= self.watermark_us);
        buffer.drain(..count).for_each(|entry| self.apply_entry(entry));
        self.buffer = buffer;
    }

    /// The findings at the watermark on `key`, which is a record key or a prefix that ends with `*`. `is_final` means
    /// that the app sends no further request. Also returns whether its next requests may decide a further finding.
    pub fn list_findings(&self, key: Option<&str>, is_final: bool) -> (FindingList, bool) {
        let mut report = Report::new(&self.context, key, is_final, self.watermark_us);
        self.lost_writes.report_findings(&mut report);
        self.draws.report_findings(&mut report);
        self.draw_retries.report_findings(&mut report);
        self.streams.report_findings(&mut report);
        self.storms.report_findings(&mut report);
        self.direct_reads.report_findings(&mut report);
        report.into_list()
    }

    /// The ids and scopes in memory that outlast their draws.
    pub fn count_history_items(&self) -> usize {
        self.draws.count_history_items()
    }

    /// The requests, records and draws in memory.
    pub fn count_retained_items(&self) -> usize {
        self.open_requests.len()
            + self.attempts.count_items()
            + self.lost_writes.count_items()
            + self.draws.count_items()
            + self.streams.count_items()
            + self.storms.count_items()
    }

    fn apply_entry(&mut self, Entry { time_us, clock_error_us, node, event }: Entry) {
        if time_us >= self.next_expiry_us {
            self.next_expiry_us = time_us.saturating_add(EXPIRY_INTERVAL_US);
            self.expire_state(time_us);
        }
        let time = Bounds::around(time_us, clock_error_us);
        match event {
            Event::Request(request) => {
                self.start_request(Exchange::new(node, time_us, clock_error_us, request))
            }
            Event::Response(response) => {
                if let Some(exchange) = self.open_requests.remove(&(node, response.request)) {
                    self.end_request(&exchange, End { time_us, clock_error_us, response, is_crash: false });
                }
            }
            Event::Events { request, positions, delivery } => {
                if let Some(exchange) = self.open_requests.get(&(node, request)).cloned() {
                    self.apply_read(&exchange, positions, delivery, time);
                }
            }
            Event::Saved { request, receipt, receipt_delay_ms } => {
                let exchange = self.open_requests.get(&(node, request)).cloned();
                if let Some(exchange) = exchange.or_else(|| self.attempts.take_unknown_attempt(node, request))
                {
                    self.apply_receipt(&exchange, receipt, time, receipt_delay_ms);
                }
            }
            Event::Batch { first_position, height, hashes } => {
                for (exchange, first_position) in
                    self.attempts.locate_interrupted(first_position, height, &hashes)
                {
                    self.apply_receipt(
                        &exchange,
                        Receipt { first_position, height, is_replay: false },
                        time,
                        0,
                    );
                }
            }
            Event::Commit { height, ready_rounds, uncovered_heights } => {
                self.attempts.advance_height(height);
                self.draws.add_commit(height, &ready_rounds, uncovered_heights, time);
            }
            event => {
                match event {
                    Event::GapStart { cause: cause @ (GapCause::Crash | GapCause::LostEntries), .. } => {
                        self.interrupt_requests(node, time_us, clock_error_us, cause);
                    }
                    Event::GapEnd { cause: GapCause::Crash } => self.attempts.end_interruption(node),
                    _ => {}
                }
                self.context.apply_event(node, time, event);
            }
        }
    }

    fn start_request(&mut self, exchange: Exchange) {
        let exchange = Arc::new(exchange);
        self.context.note_request(&exchange);
        match &exchange.request.write {
            Some(write) => {
                self.attempts.start_attempt(&exchange, &self.context.settings);
                if write.is_waiting {
                    return;
                }
                self.lost_writes.start_attempt(&exchange);
                self.draws.start_attempt(&exchange);
            }
            None => {
                self.draws.start_wait(&exchange);
                self.streams.start_stream(&exchange);
            }
        }
        self.open_requests.insert((exchange.node, exchange.request.id), exchange);
    }

    fn end_request(&mut self, exchange: &Arc<Exchange>, end: End) {
        let end = exchange.end.get_or_init(|| end);
        let (response, time) = (&end.response, end.get_time());
        self.storms.add_response(exchange, end);
        if exchange.request.write.is_none() {
            self.draws.end_read(exchange, end);
            self.streams.end_stream(exchange, end);
            if response.status == Some(200) && exchange.target.route != Route::Stream {
                self.apply_read(
                    exchange,
                    response.positions.clone().unwrap_or_default(),
                    response.delivery,
                    time,
                );
            }
            return;
        }
        if let Some(receipt) = response.receipt {
            // The receipt of a reused key is that of other records.
            let saving_attempt = match end.has_code("idempotency_key_reused") {
                true => self.lost_writes.find_lost_attempt(exchange.write_id),
                false => Some(exchange.clone()),
            };
            saving_attempt.iter().for_each(|attempt| self.apply_receipt(attempt, receipt, time, 0));
        }
        let Some(write) = self.attempts.get_write(exchange.write_id) else { return };
        self.draw_retries.end_attempt(exchange, end, write, &self.context);
        self.lost_writes.end_attempt(exchange, end, write, &self.context);
        self.draws.end_attempt(exchange, end);
        self.attempts.end_attempt(exchange, end, &mut self.context);
    }

    /// After a crash, no response was sent. After lost entries, one may have been.
    fn interrupt_requests(&mut self, node: Node, time_us: u64, clock_error_us: u32, cause: GapCause) {
        let mut requests = Vec::from_iter(self.open_requests.extract_if(|(other, _), _| *other == node));
        requests.sort_by_key(|(id, _)| *id);
        let is_crash = cause == GapCause::Crash;
        let delivery = if is_crash { Delivery::Lost } else { Delivery::Unknown };
        for ((_, request), exchange) in requests {
            let response = Response { request, delivery, ..Response::default() };
            self.end_request(&exchange, End { time_us, clock_error_us, response, is_crash });
        }
    }

    fn apply_receipt(&mut self, exchange: &Arc<Exchange>, receipt: Receipt, time: Bounds, delay_ms: u32) {
        let due_us = time.earliest_us.saturating_add(u64::from(delay_ms) * MILLISECOND_US);
        let is_new = self.attempts.add_receipt(exchange, receipt, due_us);
        let Some(write) = self.attempts.get_write(exchange.write_id) else { return };
        self.lost_writes.locate_write(exchange.write_id, write);
        if !is_new {
            return;
        }
        let saved = attempts::SavedWrite { exchange, receipt, write, time, receipt_delay_ms: delay_ms };
        self.lost_writes.add_saved_records(&saved, &self.context);
        self.draws.add_saved_records(&saved, &self.attempts, &self.context);
        self.draw_retries.add_saved_records(&saved, &self.attempts, &self.context);
        self.streams.add_saved_records(&saved);
    }

    fn apply_read(
        &mut self,
        exchange: &Arc<Exchange>,
        positions: Range<u64>,
        delivery: Delivery,
        time: Bounds,
    ) {
        if delivery == Delivery::Lost {
            return;
        }
        self.direct_reads.add_read(exchange, &self.context);
        if !positions.is_empty() {
            let read = Read { exchange: exchange.clone(), positions, time };
            self.draws.add_read(&read);
            self.streams.add_read(&read);
            self.lost_writes.add_read(read);
        }
    }

    fn expire_state(&mut self, now_us: u64) {
        let unsaved_us = self.attempts.expire_writes(now_us, &self.context);
        let gaps = self.context.list_gaps(now_us.saturating_sub(RETRY_PERIOD_US)..u64::MAX);
        let outage_times_us = gaps
            .filter(|gap| gap.cause == GapCause::Crash)
            .map(|gap| gap.times_us.start.max(now_us.saturating_sub(RETRY_PERIOD_US)));
        let start_us = outage_times_us.chain(self.context.pause_start_us).fold(unsaved_us, u64::min);
        self.lost_writes.expire_history(now_us, &self.attempts);
        self.draws.expire_draws(start_us, &self.attempts);
        self.draw_retries.expire_attempts(now_us);
        self.streams.expire_streams(now_us);
        self.storms.expire_periods(now_us);
        self.direct_reads.expire_reads(now_us);
    }
}
