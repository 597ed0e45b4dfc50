//! `retry_storm`: how often the app repeats a refused request before it may.

use std::collections::BTreeSet;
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
/// The refusals that expose a slow loop: the first, one that may count as a concurrent request, and the repeats.
pub const MAX_LOOP_REFUSAL_COUNT: u32 = KEY_REPEAT_COUNT + 2;
/// Attempts with one idempotency key at shorter intervals are one loop, however long a busy machine makes it take.
/// Two tasks that share a key and each wait for a `Retry-After` of 1 s have a longer one in every second.
pub const MAX_LOOP_INTERVAL: Duration = Duration::from_millis(500);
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

/// A 429 or 503.
#[derive(Clone, Copy)]
pub struct Refusal {
    pub retry_after_s: u32,
    /// The fault that caused it.
    pub fault_id: Option<FaultId>,
    pub connection_id: u64,
    pub unix_ms: u64,
}

/// A refusal, and the attempts within its `Retry-After` or in the same loop.
struct RetryPeriod {
    first: Refusal,
    /// The loop continues if there is an attempt before this time.
    loop_end_unix_ms: u64,
    repeat_count: u32,
    is_reported: bool,
}

/// Only an idempotency key or a connection tells a retry from another client's equal request.
#[derive(Default)]
pub(super) struct RefusalTable(RecentMap<u64, RetryPeriod, { 1 << 14 }>);

impl RefusalTable {
    /// Returns the period's first refusal when the request's repeats reach `storm_count` for the first time.
    fn count_attempt(
        &mut self,
        request_hash: u64,
        refusal: Refusal,
        storm_count: u32,
        loop_interval: Duration,
    ) -> Option<Refusal> {
        let first = Refusal { retry_after_s: 0, ..refusal };
        let period = self.0.get_or_insert(request_hash, || RetryPeriod {
            first,
            loop_end_unix_ms: 0,
            repeat_count: 0,
            is_reported: false,
        });
        let is_in_loop = refusal.unix_ms < period.loop_end_unix_ms && period.first.retry_after_s > 0;
        period.loop_end_unix_ms =
            refusal.unix_ms + u64::from(refusal.retry_after_s > 0) * loop_interval.as_millis() as u64;
        if !is_in_loop
            && refusal.unix_ms >= period.first.unix_ms + u64::from(period.first.retry_after_s) * 1_000
        {
            (period.first, period.repeat_count) = (refusal, 0);
            return None;
        }
        if refusal.connection_id != period.first.connection_id
            && refusal.unix_ms < period.first.unix_ms + CONCURRENCY_PERIOD_MS
        {
            return None;
        }
        period.repeat_count += 1;
        (period.repeat_count == storm_count && !std::mem::replace(&mut period.is_reported, true))
            .then_some(period.first)
    }
}

impl NodeObserver {
    pub fn observe_refusal(&self, request: RefusedRequest, refusal: Refusal) {
        let (content, is_keyed) = match request {
            RefusedRequest::Write { idempotency_key: Some(key), .. } => (key.as_bytes(), true),
            RefusedRequest::Write { idempotency_key: None, body } => (body, false),
            RefusedRequest::Read { target } => (target.as_bytes(), false),
        };
        let content_hash = compute_fingerprint(content);
        if let RefusedRequest::Write { .. } = request {
            let (fingerprints, filters) = (vec![content_hash], Vec::new());
            self.record_event(Event::WriteDeferred { fingerprints, filters, unix_ms: refusal.unix_ms });
        }
        let (request_hash, storm_count, loop_interval) = match is_keyed {
            true => (content_hash, KEY_REPEAT_COUNT, MAX_LOOP_INTERVAL),
            false => (content_hash ^ refusal.connection_id, CONNECTION_REPEAT_COUNT, Duration::ZERO),
        };
        let Some(first) =
            self.refusals.lock().count_attempt(request_hash, refusal, storm_count, loop_interval)
        else {
            return;
        };
        let create_finding = |subject: &str| {
            let event = format!(
                "The app repeated {subject} {storm_count} times in {} ms, although it was refused with a Retry-After of {} s",
                refusal.unix_ms.saturating_sub(first.unix_ms),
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
                Observation::RetryStorm { finding: Box::new(finding), fault_id: first.fault_id, keys },
                refusal.unix_ms,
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
