//! `retry_storm`: how often the app repeats a refused write before it may.

use wildgate_payload::{RecordFields, parse_request_body};

use super::NodeObserver;
use crate::finding::{MAX_RECORD_COUNT, cut_record};
use crate::recent_map::RecentMap;
use crate::{FaultId, Finding, FindingName, Observation, compute_fingerprint};

/// A backoff that doubles from 10 ms and ignores `Retry-After` stays below this in one second.
const STORM_REPEAT_COUNT: u32 = 8;

struct Refusal {
    unix_ms: u64,
    /// The end of its `Retry-After`.
    retry_unix_ms: u64,
    repeat_count: u32,
    is_reported: bool,
}

/// By the fingerprint of the idempotency key, which is all that tells a retry from another client's equal request.
#[derive(Default)]
pub(super) struct RefusalTable(RecentMap<u64, Refusal, { 1 << 15 }>);

impl NodeObserver {
    /// An attempt with `body` got 429 or 503 and `retry_after_s`, because of `fault_id` if that is set.
    pub fn observe_refusal(
        &self,
        idempotency_key: Option<&str>,
        body: &[u8],
        retry_after_s: u32,
        fault_id: Option<FaultId>,
        unix_ms: u64,
    ) {
        let key_hash = idempotency_key.map(|key| compute_fingerprint(key.as_bytes()));
        self.draws.lock().add_deferral(key_hash.unwrap_or_else(|| compute_fingerprint(body)), unix_ms);
        let Some(key_hash) = key_hash else { return };
        let mut refusals = self.refusals.lock();
        let refusal = refusals.0.get_or_insert(key_hash, || Refusal {
            unix_ms,
            retry_unix_ms: 0,
            repeat_count: 0,
            is_reported: false,
        });
        if unix_ms >= refusal.retry_unix_ms {
            (refusal.unix_ms, refusal.repeat_count) = (unix_ms, 0);
            refusal.retry_unix_ms = unix_ms + u64::from(retry_after_s) * 1_000;
            return;
        }
        refusal.repeat_count += 1;
        if refusal.repeat_count < STORM_REPEAT_COUNT || std::mem::replace(&mut refusal.is_reported, true) {
            return;
        }
        let event = format!(
            "The app repeated a refused write {STORM_REPEAT_COUNT} times in {} ms, although Retry-After was {} s",
            unix_ms.saturating_sub(refusal.unix_ms),
            (refusal.retry_unix_ms - refusal.unix_ms) / 1_000
        );
        let finding = Finding {
            idempotency_key: idempotency_key.map(str::to_owned),
            time_unix_ms: Some(refusal.unix_ms),
            ..Finding::new(FindingName::RetryStorm, [], event)
        };
        drop(refusals);
        if let Some(finding) = self.add_records(finding, body) {
            self.record_observation(
                Observation::RetryStorm { finding: Box::new(finding), fault_id },
                unix_ms,
            );
        }
    }

    /// `None` if `body` has only records of ignored kinds.
    fn add_records(&self, mut finding: Finding, body: &[u8]) -> Option<Finding> {
        let Ok(records) = parse_request_body(body) else { return Some(finding) };
        let parsed = records
            .iter()
            .filter_map(|record| Some((record, RecordFields::parse_json(record.as_bytes()).ok()?)));
        let relevant = parsed.filter(|(_, fields)| !self.settings.is_ignored_kind(&fields.kind));
        let relevant = Vec::from_iter(relevant.take(MAX_RECORD_COUNT));
        finding.records.extend(relevant.iter().map(|(record, _)| cut_record(record.as_bytes())));
        let (_, fields) = relevant.into_iter().next()?;
        Some(Finding { kind: Some(fields.kind.into()), key: fields.key.map(Into::into), ..finding })
    }
}
