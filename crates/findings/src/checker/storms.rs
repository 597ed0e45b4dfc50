//! `retry_storm`: the app repeated a refused request within its `Retry-After`, 8 times with one idempotency key or 50
//! times on one connection. It is suspected if separate tasks that wait could have sent those requests: if several
//! then succeed, or if none does.

use std::sync::Arc;

use foldhash::HashMap;
use wildgate_trace::{Delivery, Node};

use super::attempts::hash_purpose;
use super::exchange::{End, Exchange};
use super::hash_value;
use super::report::{Description, MISSING_ENTRIES, OpenFact, Report};
use super::{MILLISECOND_US, SECOND_US};
use crate::FindingName;

/// Of one idempotency key. A backoff that doubles from 10 ms and ignores `Retry-After` stays below it in one second.
const KEY_REPEAT_COUNT: u32 = 8;
/// Of equal requests on one connection. It is higher, because the tasks of an app share their connections.
const CONNECTION_REPEAT_COUNT: u32 = 50;
/// With one answer, all but one of this many tasks would have given up.
const MIN_PROVEN_TASK_COUNT: u32 = 3;
/// Beyond this many times those counts, the attempts are not taken for tasks that all give up.
const MAX_TASK_FACTOR: u32 = 10;
/// A request on another connection within this time of the refusal is a concurrent duplicate, and no repeat.
const CONCURRENCY_PERIOD_US: u64 = 100 * MILLISECOND_US;
/// A timer may fire this early.
const TIMER_TOLERANCE_US: u64 = 50 * MILLISECOND_US;
/// A task retries within this time after its `Retry-After`. With an idempotency key, any later answer counts too.
const RETRY_MARGIN_US: u64 = 2 * SECOND_US;

const LOOP_ASSUMPTION: &str =
    ". This assumes that one loop sent them; if separate tasks did, give each its own Wildgate-Operation";

/// The refusals of one request, as long as each arrives within the `Retry-After` of an earlier one.
struct Sequence {
    connection: u64,
    /// The current period starts with a refusal, and ends with its `Retry-After`. A task that waits sends once in it.
    period_start_us: u64,
    period_end_us: u64,
    period_repeat_count: u32,
    max_period_repeat_count: u32,
    first_retry_after_s: u32,
    repeat_count: u32,
    /// The end of each gateway's last `Retry-After`, which applies only to that gateway.
    gateway_ends_us: HashMap<Node, u64>,
    /// Of the first attempt whose records are known.
    records_hash: Option<u64>,
    has_other_records: bool,
    storm_index: Option<usize>,
}

struct Storm {
    /// The refused repeat that completed it.
    exchange: Arc<Exchange>,
    max_period_repeat_count: u32,
    repeat_count: u32,
    /// Of the last `Retry-After`.
    end_us: u64,
    answer_count: u32,
    /// Its attempts differ in their records, as the claims of several instances do.
    has_other_records: bool,
}

#[derive(Default)]
pub(super) struct StormTable {
    /// Only an idempotency key or a connection tells a retry from another client's equal request.
    sequences: HashMap<u64, Sequence>,
    storms: Vec<Storm>,
    /// The indexes of the `storms` that an answer may still belong to, by `hash_content`.
    indexes: HashMap<u64, Vec<usize>>,
}

fn hash_content(exchange: &Exchange) -> u64 {
    match (exchange.get_idempotency_key(), &exchange.request.write) {
        (Some(_), _) => exchange.write_id,
        (None, Some(write)) => hash_value(Vec::from_iter(write.records.iter().map(|record| record.hash))),
        (None, None) => hash_value(&exchange.request.target),
    }
}

fn get_repeat_limit(exchange: &Exchange) -> u32 {
    if exchange.get_idempotency_key().is_some() { KEY_REPEAT_COUNT } else { CONNECTION_REPEAT_COUNT }
}

impl StormTable {
    pub fn add_response(&mut self, exchange: &Arc<Exchange>, end: &End) {
        // The SDKs always wait, so their equal requests come from separate calls.
        if exchange.request.is_from_sdk || !matches!(exchange.node, Node::Gateway(_)) {
            return;
        }
        match (end.response.status, end.response.retry_after_s) {
            (Some(429 | 503), Some(seconds @ 1..)) if end.response.delivery == Delivery::Sent => {
                self.add_refusal(exchange, end.time_us, seconds);
            }
            // A task ends at any final answer, such as the 422 of a claim that has lost.
            (Some(200..429), _) if !self.indexes.is_empty() => {
                for index in self.indexes.get(&hash_content(exchange)).into_iter().flatten() {
                    let storm = &mut self.storms[*index];
                    storm.answer_count +=
                        u32::from(exchange.arrival.earliest_us < storm.compute_answer_deadline());
                }
            }
            _ => {}
        }
    }

    fn add_refusal(&mut self, exchange: &Arc<Exchange>, time_us: u64, retry_after_s: u32) {
        let (content_hash, is_keyed) = (hash_content(exchange), exchange.get_idempotency_key().is_some());
        if !is_keyed && exchange.request.write.is_some() && exchange.list_records().is_empty() {
            return;
        }
        let connection = hash_value((exchange.node, exchange.request.connection));
        let end_us = time_us.saturating_add(u64::from(retry_after_s) * SECOND_US - TIMER_TOLERANCE_US);
        // The requests of different operations are no repeats.
        let id = hash_value((content_hash, (!is_keyed).then_some(connection), &exchange.request.operation));
        let records = exchange.list_records();
        let records_hash =
            (!records.is_empty()).then(|| hash_value(Vec::from_iter(records.iter().map(hash_purpose))));
        let Some(sequence) = self.sequences.get_mut(&id).filter(|sequence| sequence.is_open(time_us)) else {
            let sequence = Sequence {
                connection,
                period_start_us: time_us,
                period_end_us: end_us,
                period_repeat_count: 0,
                max_period_repeat_count: 0,
                first_retry_after_s: retry_after_s,
                repeat_count: 0,
                gateway_ends_us: HashMap::from_iter([(exchange.node, end_us)]),
                records_hash,
                has_other_records: false,
                storm_index: None,
            };
            self.sequences.insert(id, sequence);
            return;
        };
        let previous_end_us = sequence.gateway_ends_us.insert(exchange.node, end_us);
        sequence.has_other_records |=
            records_hash.is_some_and(|hash| hash != *sequence.records_hash.get_or_insert(hash));
        // A failover to a gateway without a pending `Retry-After` is no repeat.
        if previous_end_us.is_none_or(|previous_end_us| time_us >= previous_end_us) {
            return;
        }
        if time_us >= sequence.period_end_us {
            (sequence.connection, sequence.period_repeat_count) = (connection, 0);
            (sequence.period_start_us, sequence.period_end_us) = (time_us, end_us);
        } else if connection != sequence.connection
            && time_us < sequence.period_start_us.saturating_add(CONCURRENCY_PERIOD_US)
        {
            return;
        } else {
            sequence.period_repeat_count += 1;
        }
        sequence.repeat_count += 1;
        sequence.max_period_repeat_count = sequence.max_period_repeat_count.max(sequence.period_repeat_count);
        // `refuse_write` doubles its `Retry-After` for a slow loop.
        let is_slow_loop = is_keyed
            && (sequence.repeat_count >= KEY_REPEAT_COUNT
                || (retry_after_s > sequence.first_retry_after_s && sequence.period_repeat_count > 0));
        if sequence.storm_index.is_none()
            && (is_slow_loop || sequence.period_repeat_count >= get_repeat_limit(exchange))
        {
            sequence.storm_index = Some(self.storms.len());
            self.indexes.entry(content_hash).or_default().push(self.storms.len());
            self.storms.push(Storm {
                exchange: exchange.clone(),
                max_period_repeat_count: 0,
                repeat_count: 0,
                end_us,
                answer_count: 0,
                has_other_records: false,
            });
        }
        if let Some(storm) = sequence.storm_index.map(|index| &mut self.storms[index]) {
            storm.has_other_records = sequence.has_other_records;
            storm.max_period_repeat_count = sequence.max_period_repeat_count;
            (storm.repeat_count, storm.end_us) = (sequence.repeat_count, end_us);
        }
    }

    pub fn expire_periods(&mut self, now_us: u64) {
        self.sequences.retain(|_, sequence| sequence.is_open(now_us));
        self.indexes.retain(|_, indexes| {
            indexes.retain(|index| {
                now_us < self.storms[*index].compute_answer_deadline().saturating_add(super::RETRY_PERIOD_US)
            });
            !indexes.is_empty()
        });
    }

    pub fn report_findings(&self, report: &mut Report) {
        for storm in &self.storms {
            let (exchange, settings, name) =
                (&storm.exchange, &report.context.settings, FindingName::RetryStorm);
            let records = Vec::from_iter(
                exchange.list_records().iter().filter(|record| !settings.is_ignored_kind(&record.kind)),
            );
            if (records.is_empty() && !exchange.list_records().is_empty())
                || exchange.target.kind.as_ref().is_some_and(|kind| settings.is_ignored_kind(kind))
            {
                continue;
            }
            let open_fact = storm.check_storm(report);
            report.add_finding((name, open_fact), exchange.list_keys(), |context| {
                let assumption = if open_fact.is_none() { LOOP_ASSUMPTION } else { "" };
                let response = exchange.end.get().map(|end| &end.response);
                let subject = match exchange.request.write {
                    Some(_) => "a write".to_owned(),
                    None => format!("the read {}", exchange.request.target),
                };
                Description {
                    name,
                    event: format_args!(
                        "The app repeated {subject} {} times, each within the Retry-After of {} s with which it was refused{assumption}",
                        storm.repeat_count,
                        response.and_then(|response| response.retry_after_s).unwrap_or(0)
                    ),
                    positions: Vec::new(),
                    fault: response.and_then(|response| context.describe_fault(response.fault?)),
                    subject: (exchange, records.first().copied()),
                    records: records.iter().map(|record| (None, *record)).collect(),
                    other_requests: Vec::new(),
                }
                .create_finding(context)
            });
            if report.now_us < storm.end_us.saturating_add(CONCURRENCY_PERIOD_US) {
                report.add_undecided(name, exchange.list_keys());
            }
        }
    }

    pub fn count_items(&self) -> usize {
        self.sequences.len() + self.storms.len()
    }
}

impl Sequence {
    fn is_open(&self, time_us: u64) -> bool {
        self.gateway_ends_us.values().any(|end_us| time_us < *end_us)
    }
}

impl Storm {
    fn compute_answer_deadline(&self) -> u64 {
        let margin_us = if self.exchange.get_idempotency_key().is_some() {
            super::RETRY_PERIOD_US
        } else {
            RETRY_MARGIN_US
        };
        self.end_us.saturating_add(margin_us)
    }

    fn check_storm(&self, report: &Report) -> OpenFact {
        let (limit, task_count) = (get_repeat_limit(&self.exchange), self.max_period_repeat_count + 1);
        // A loop ends with its first answer, but equal requests without a key may also be later polls.
        let task_answer_count = if limit == KEY_REPEAT_COUNT { 2 } else { task_count / 2 };
        let may_be_waiting =
            !report.is_final && report.now_us < self.end_us.saturating_add(CONCURRENCY_PERIOD_US);
        let may_be_tasks = task_count < MIN_PROVEN_TASK_COUNT
            || self.has_other_records
            || self.answer_count >= task_answer_count
            || ((self.answer_count == 0 || may_be_waiting) && task_count <= MAX_TASK_FACTOR * limit);
        let times_us = self.exchange.time_us..self.compute_answer_deadline();
        (may_be_tasks
            .then_some("whether the attempts are those of one loop, or of separate tasks that each wait"))
        .or_else(|| report.context.may_lack_entries(times_us).then_some(MISSING_ENTRIES))
    }
}
