//! `retry_storm`: how often the app repeats a refused request before it may.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use wildgate_payload::{RecordFields, parse_request_body};

use super::NodeObserver;
use super::events::Event;
use crate::finding::{MAX_RECORD_COUNT, cut_record};
use crate::inspector::ReadTarget;
use crate::recent_map::RecentMap;
use crate::{FaultId, Finding, FindingName, Observation, compute_fingerprint};

/// Of one idempotency key. A backoff that doubles from 10 ms and ignores `Retry-After` stays below it in one second.
const KEY_REPEAT_COUNT: u32 = 8;
/// Attempts with one idempotency key at shorter intervals may be one loop. It leaves a margin for a timer of 1 s.
const MAX_LOOP_INTERVAL_MS: u64 = 950;
/// After this time, the doubled `Retry-After` has covered `KEY_REPEAT_COUNT` repeats of the slowest loop.
pub const MAX_LOOP_DURATION: Duration = Duration::from_secs(20);
/// The time after a `Retry-After` in which the tasks that have waited for it get their answers.
const ANSWER_PERIOD_MS: u64 = 30_000;
/// The storms of one request, on different connections, that its answers can withdraw.
const MAX_REQUEST_STORM_COUNT: usize = 256;
/// Of equal requests on one connection. It is higher, because the tasks of an app share their connections.
const CONNECTION_REPEAT_COUNT: u32 = 50;
/// A request on another connection within this time of the refusal is a concurrent duplicate, and no repeat.
const CONCURRENCY_PERIOD_MS: u64 = 100;

#[derive(Clone, Copy)]
pub enum RefusedRequest<'a> {
    Write {
        idempotency_key: Option<&'a str>,
        body: &'a [u8],
    },
    /// With its path and query.
    Read {
        target: &'a str,
    },
}

impl RefusedRequest<'_> {
    fn hash_content(self) -> u64 {
        compute_fingerprint(match self {
            Self::Write { idempotency_key, body } => idempotency_key.map_or(body, str::as_bytes),
            Self::Read { target } => target.as_bytes(),
        })
    }
}

/// A 429 or 503.
#[derive(Clone, Copy)]
pub struct Refusal {
    pub retry_after_s: u32,
    /// The fault that caused it.
    pub fault_id: Option<FaultId>,
    pub connection_id: u64,
    pub unix_ms: u64,
}

/// A refusal, and the attempts within its `Retry-After`. Each task that waits makes at most one of them.
struct RetryPeriod {
    first: Refusal,
    /// The loop continues if there is an attempt before this time.
    loop_end_unix_ms: u64,
    repeat_count: u32,
    storm: Option<ReportedStorm>,
}

struct ReportedStorm {
    id: u64,
    /// The number of waiting tasks that would send the same requests.
    task_count: u32,
    answer_count: u32,
    /// No such task retries before this time.
    retry_unix_ms: u64,
}

impl RetryPeriod {
    fn get_end_unix_ms(&self) -> u64 {
        self.first.unix_ms + u64::from(self.first.retry_after_s) * 1_000
    }

    fn is_in_loop(&self, unix_ms: u64) -> bool {
        self.storm.is_none() && unix_ms < self.loop_end_unix_ms
    }

    /// Returns the attempt's `Retry-After`. If `may_extend`, it doubles with each period of a loop: a period then has
    /// more attempts of a loop, however slow, but no more of the tasks that wait.
    fn count_attempt(&mut self, refusal: Refusal, may_extend: bool) -> u32 {
        let has_ended = refusal.unix_ms >= self.get_end_unix_ms();
        let min_retry_after_s = match (may_extend && refusal.fault_id == self.first.fault_id, has_ended) {
            (true, false) => self.first.retry_after_s,
            (true, true) if self.is_in_loop(refusal.unix_ms) => self.first.retry_after_s.saturating_mul(2),
            _ => 0,
        };
        let retry_after_s = refusal.retry_after_s.max(min_retry_after_s);
        if has_ended {
            (self.first, self.repeat_count) = (Refusal { retry_after_s, ..refusal }, 0);
        } else if refusal.connection_id != self.first.connection_id
            && refusal.unix_ms < self.first.unix_ms + CONCURRENCY_PERIOD_MS
        {
            return retry_after_s;
        } else {
            self.repeat_count += 1;
        }
        self.loop_end_unix_ms = if may_extend { refusal.unix_ms + MAX_LOOP_INTERVAL_MS } else { 0 };
        retry_after_s
    }

    /// Returns the storm's id when the repeats reach `storm_count` for the first time.
    fn detect_storm(&mut self, request_hash: u64, storm_count: u32) -> Option<u64> {
        let (id, task_count) = (request_hash ^ self.first.unix_ms, self.repeat_count + 1);
        if let Some(storm) = &mut self.storm {
            storm.task_count = storm.task_count.max(task_count);
            return None;
        }
        let storm = ReportedStorm { id, task_count, answer_count: 0, retry_unix_ms: self.get_end_unix_ms() };
        self.storm = (self.repeat_count == storm_count).then_some(storm);
        self.storm.is_some().then_some(id)
    }

    /// Returns the storm's id once each of its tasks has got an answer. A loop ends with its first one.
    fn count_answer(&mut self, unix_ms: u64) -> Option<u64> {
        let end_unix_ms = self.get_end_unix_ms() + ANSWER_PERIOD_MS;
        let storm = self.storm.take_if(|storm| {
            let start_unix_ms = storm.retry_unix_ms.saturating_sub(CONCURRENCY_PERIOD_MS);
            storm.answer_count += u32::from((start_unix_ms..end_unix_ms).contains(&unix_ms));
            storm.answer_count >= storm.task_count
        });
        Some(storm?.id)
    }
}

#[derive(Default)]
pub(super) struct RefusalTable {
    /// Only an idempotency key or a connection tells a retry from another client's equal request.
    periods: RecentMap<u64, RetryPeriod, { 1 << 14 }>,
    /// By `RefusedRequest::hash_content`, the keys of the `periods` that have had a storm.
    storm_hashes: RecentMap<u64, BTreeSet<u64>, { 1 << 10 }>,
}

impl NodeObserver {
    /// Whether an attempt with `idempotency_key` continues a retry loop that is no `retry_storm` yet.
    pub fn is_in_retry_loop(&self, idempotency_key: &str, unix_ms: u64) -> bool {
        let key_hash = compute_fingerprint(idempotency_key.as_bytes());
        self.refusals.lock().periods.get_value(&key_hash).is_some_and(|period| period.is_in_loop(unix_ms))
    }

    /// The argument of `observe_answer`; `None` if no answer to `request` can withdraw a `retry_storm`.
    pub fn find_storm_hash(&self, request: RefusedRequest) -> Option<u64> {
        let content_hash = self.has_retry_storm.load(Ordering::Relaxed).then(|| request.hash_content())?;
        self.refusals.lock().storm_hashes.get_value(&content_hash).map(|_| content_hash)
    }

    /// The request with `content_hash` has succeeded.
    pub fn observe_answer(&self, content_hash: u64, unix_ms: u64) {
        let mut table = self.refusals.lock();
        let RefusalTable { periods, storm_hashes } = &mut *table;
        let hashes = storm_hashes.get_value(&content_hash).into_iter().flatten();
        let ids =
            Vec::from_iter(hashes.filter_map(|hash| periods.get_value_mut(hash)?.count_answer(unix_ms)));
        drop(table);
        for id in ids {
            self.record_observation(Observation::RetryStormWithdrawn { id }, unix_ms);
        }
    }

    /// Returns the `Retry-After` to send. It exceeds that of `refusal` only for a fault's refusal of a retry loop.
    pub fn observe_refusal(&self, request: RefusedRequest, refusal: Refusal) -> u32 {
        let content_hash = request.hash_content();
        if let RefusedRequest::Write { .. } = request {
            let (fingerprints, filters, unix_ms) = (vec![content_hash], Vec::new(), refusal.unix_ms);
            self.record_event(Event::WriteDeferred { fingerprints, filters, has_keyed_bet: false, unix_ms });
        }
        let is_keyed = matches!(request, RefusedRequest::Write { idempotency_key: Some(_), .. });
        let (request_hash, storm_count) = match is_keyed {
            true => (content_hash, KEY_REPEAT_COUNT),
            false => (content_hash ^ refusal.connection_id, CONNECTION_REPEAT_COUNT),
        };
        let mut table = self.refusals.lock();
        let period = table.periods.get_or_insert(request_hash, || RetryPeriod {
            first: Refusal { retry_after_s: 0, ..refusal },
            loop_end_unix_ms: 0,
            repeat_count: 0,
            storm: None,
        });
        let may_extend = is_keyed && refusal.fault_id.is_some() && refusal.retry_after_s > 0;
        let retry_after_s = period.count_attempt(refusal, may_extend);
        if let Some(id) = period.detect_storm(request_hash, storm_count) {
            let (first, hashes) = (period.first, table.storm_hashes.get_or_default(content_hash));
            hashes.extend((hashes.len() < MAX_REQUEST_STORM_COUNT).then_some(request_hash));
            drop(table);
            self.has_retry_storm.store(true, Ordering::Relaxed);
            self.report_storm(id, request, storm_count, first, refusal.unix_ms);
        }
        retry_after_s
    }

    fn report_storm(&self, id: u64, request: RefusedRequest, storm_count: u32, first: Refusal, unix_ms: u64) {
        let create_finding = |subject: &str| {
            let event = format!(
                "The app repeated {subject} {storm_count} times in {} ms, although it was refused with a Retry-After of {} s",
                unix_ms.saturating_sub(first.unix_ms),
                first.retry_after_s
            );
            Finding { time_unix_ms: Some(first.unix_ms), ..Finding::new(FindingName::RetryStorm, [], event) }
        };
        let finding = match request {
            RefusedRequest::Write { idempotency_key, body } => {
                let idempotency_key = idempotency_key.map(str::to_owned);
                self.add_records(Finding { idempotency_key, ..create_finding("a write") }, body)
            }
            RefusedRequest::Read { target } => {
                let finding = ReadTarget::parse_target(target)
                    .add_filter(create_finding(&format!("the read {target}")));
                Some(finding)
                    .filter(|finding| {
                        !finding.kind.as_ref().is_some_and(|kind| self.settings.is_ignored_kind(kind))
                    })
                    .map(|finding| (Vec::from_iter(finding.key.clone()), finding))
            }
        };
        if let Some((keys, finding)) = finding {
            self.record_observation(
                Observation::RetryStorm { id, finding: Box::new(finding), fault_id: first.fault_id, keys },
                unix_ms,
            );
        }
    }

    /// Also returns the keys of the records. `None` if `body` has only records of ignored kinds.
    fn add_records(&self, mut finding: Finding, body: &[u8]) -> Option<(Vec<String>, Finding)> {
        let Ok(records) = parse_request_body(body) else { return Some((Vec::new(), finding)) };
        let parsed = records
            .iter()
            .filter_map(|record| Some((record, RecordFields::parse_json(record.as_bytes()).ok()?)));
        let relevant = parsed.filter(|(_, fields)| !self.settings.is_ignored_kind(&fields.kind));
        let relevant = Vec::from_iter(relevant);
        let keys = BTreeSet::from_iter(relevant.iter().filter_map(|(_, fields)| fields.key.as_deref()));
        let keys = keys.into_iter().map(str::to_owned).collect();
        finding
            .records
            .extend(relevant.iter().take(MAX_RECORD_COUNT).map(|(record, _)| cut_record(record.as_bytes())));
        let (_, fields) = relevant.into_iter().next()?;
        Some((keys, Finding { kind: Some(fields.kind.into()), key: fields.key.map(Into::into), ..finding }))
    }
}
