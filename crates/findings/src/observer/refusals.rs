//! `retry_storm`: how often the app repeats a refused request before it may.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use wildgate_payload::{RecordFields, parse_request_body};

use super::NodeObserver;
use super::answers::AnswerTable;
use super::events::Event;
use super::retry_periods::{RetryPeriod, Storm};
use crate::finding::{MAX_RECORD_COUNT, cut_record};
use crate::inspector::ReadTarget;
use crate::recent_map::RecentMap;
use crate::{AnsweredRequest, FaultId, Finding, FindingName, Observation, compute_fingerprint};

/// It exceeds the time for which `is_in_retry_loop` holds for the slowest loop.
pub const MAX_LOOP_DURATION: Duration = Duration::from_secs(8);
/// The storms of one request, on different connections, that its answers can withdraw.
const MAX_REQUEST_STORM_COUNT: usize = 256;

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
    /// The request's earliest possible arrival.
    pub arrival_unix_ms: u64,
    pub unix_ms: u64,
}

#[derive(Default)]
pub(super) struct RefusalTable {
    /// Only an idempotency key or a connection tells a retry from another client's equal request.
    periods: RecentMap<u64, RetryPeriod, { 1 << 14 }>,
    /// By `RefusedRequest::hash_content`, the keys of the `periods` that have had a storm.
    storm_hashes: RecentMap<u64, BTreeSet<u64>, { 1 << 10 }>,
    /// The keys of the `periods` whose storms have had a further refusal since the last inquiry.
    extended_hashes: BTreeSet<u64>,
    answers: AnswerTable,
}

impl RefusalTable {
    fn add_storm_hash(&mut self, storm: &Storm, request_hash: u64) {
        let content_hash = storm.expected.content_hash;
        self.answers.add_storm(content_hash, storm.expected.deadline_unix_ms);
        let hashes = self.storm_hashes.get_or_default(content_hash);
        hashes.extend((hashes.len() < MAX_REQUEST_STORM_COUNT).then_some(request_hash));
    }
}

impl NodeObserver {
    /// Whether an attempt with `idempotency_key` continues a retry loop that is too short for a `retry_storm`.
    pub fn is_in_retry_loop(&self, idempotency_key: &str, unix_ms: u64) -> bool {
        let key_hash = compute_fingerprint(idempotency_key.as_bytes());
        self.refusals.lock().periods.get_value(&key_hash).is_some_and(|period| period.is_in_loop(unix_ms))
    }

    /// `request` is not refused. Returns the argument of `observe_answer`; `None` if no answer to it can withdraw a `retry_storm`.
    pub fn observe_admission(&self, request: RefusedRequest, unix_ms: u64) -> Option<u64> {
        let may_have_storm = self.has_retry_loop.load(Ordering::Relaxed)
            || self.is_restarted.load(Ordering::Relaxed)
            || self.has_other_gateways();
        let content_hash = may_have_storm.then(|| request.hash_content())?;
        let mut table = self.refusals.lock();
        let period = table.periods.get_value_mut(&content_hash);
        if let Some(storm) = period.and_then(|period| period.end_sequence(content_hash, unix_ms)) {
            table.add_storm_hash(&storm, content_hash);
            self.report_storm(storm, request, unix_ms);
        }
        Some(content_hash)
    }

    /// The request with `content_hash` has succeeded.
    pub fn observe_answer(&self, content_hash: u64, answer: AnsweredRequest) {
        let mut table = self.refusals.lock();
        let RefusalTable { periods, storm_hashes, answers, .. } = &mut *table;
        let hashes = storm_hashes.get_value(&content_hash).into_iter().flatten();
        let withdrawals = hashes.filter_map(|hash| periods.get_value_mut(hash)?.count_answer(answer));
        let observations = Vec::from_iter(withdrawals.chain(answers.add_answer(content_hash, answer)));
        drop(table);
        for observation in observations {
            self.record_observation(observation, answer.unix_ms);
        }
    }

    /// Reports the further refusals of this process's storms, and the answers to `storms`, which is `Inquiry::storms`.
    pub(super) fn report_storm_changes(&self, storms: &[(u64, u64)], unix_ms: u64) {
        let mut table = self.refusals.lock();
        let answers = table.answers.update_storms(storms, unix_ms);
        let hashes = std::mem::take(&mut table.extended_hashes);
        let extensions = hashes.iter().filter_map(|hash| table.periods.get_value(hash)?.describe_extension());
        extensions.chain(answers).for_each(|observation| self.record_observation(observation, unix_ms));
    }

    /// Returns the `Retry-After` to send. It exceeds that of `refusal` only for a fault's refusal of a retry loop.
    pub fn observe_refusal(&self, request: RefusedRequest, refusal: Refusal) -> u32 {
        let content_hash = request.hash_content();
        if let RefusedRequest::Write { .. } = request {
            let (fingerprints, filters, unix_ms) = (vec![content_hash], Vec::new(), refusal.arrival_unix_ms);
            self.record_event(Event::WriteDeferred { fingerprints, filters, bet_key_hash: None, unix_ms });
        }
        let is_keyed = matches!(request, RefusedRequest::Write { idempotency_key: Some(_), .. });
        let request_hash = if is_keyed { content_hash } else { content_hash ^ refusal.connection_id };
        let mut table = self.refusals.lock();
        let period =
            table.periods.get_or_insert(request_hash, || RetryPeriod::new(refusal, content_hash, is_keyed));
        let retry_after_s = period.count_attempt(refusal);
        let storm = period.detect_storm(request_hash, refusal);
        if storm.is_some() || period.has_repeated_attempt() {
            self.has_retry_loop.store(true, Ordering::Relaxed);
        }
        if let Some(storm) = storm {
            table.add_storm_hash(&storm, request_hash);
            self.report_storm(storm, request, refusal.unix_ms);
        } else if period.has_storm() {
            table.extended_hashes.insert(request_hash);
        }
        retry_after_s
    }

    /// The caller holds the lock of the `RefusalTable`, so that the storm precedes its answers and extensions.
    fn report_storm(&self, storm: Storm, request: RefusedRequest, unix_ms: u64) {
        let Storm { id, first, repeat_count, last_unix_ms, expected } = storm;
        let create_finding = |subject: &str| {
            let event = format!(
                "The app repeated {subject} {repeat_count} times in {} ms, although it was refused with a Retry-After of {} s",
                last_unix_ms.saturating_sub(first.unix_ms),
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
                Observation::RetryStorm {
                    id,
                    finding: Box::new(finding),
                    fault_id: first.fault_id,
                    keys,
                    expected: Box::new(expected),
                },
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
