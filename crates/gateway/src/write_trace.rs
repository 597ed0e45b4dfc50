//! Records the app's writes in the trace.

use std::time::{Duration, Instant};

use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use parking_lot::Mutex;
use wildgate_api::Problem;
use wildgate_findings::{FindingSettings, MAX_TEXT_COUNT, summarize_records};
use wildgate_http::{check_delivery, measure_arrival};
use wildgate_node::get_unix_time_ms;
use wildgate_node::tracer::{TraceConfig, record_event, record_request};
use wildgate_payload::Record;
use wildgate_server::{LogSource, TracedRequest, convert_receipt, describe_request};
use wildgate_trace::{Delivery, Event, Request, RoundTiming, Write};
use wildgate_types::{Round, TokenBucket};

use crate::request_faults::AttemptFaults;
use crate::state::Gateway;
use crate::write_table::{Admission, SavedWrite};

/// A record's text is most of its entry, and no rule reads it. So only 500 records a second have it, after a burst.
const TEXT_INTERVAL: Duration = Duration::from_millis(2);
const TEXT_BURST_COUNT: u32 = 5_000;

pub(crate) struct WriteTracer {
    settings: FindingSettings,
    start_time: Instant,
    text_budget: Mutex<TokenBucket>,
}

/// One attempt to write. If it is dropped before its end, its client has disconnected, and the write goes on.
pub(crate) struct TracedWrite {
    pub request: TracedRequest,
    pub connection: u64,
    /// Until its result is in the trace.
    admission: Option<Admission>,
}

/// Returns `age_ms` and `seen_height` of `Wildgate-Call`. Unknown and invalid members count as absent.
fn parse_call_header(headers: &HeaderMap) -> [Option<u64>; 2] {
    let text = headers.get("wildgate-call").and_then(|value| value.to_str().ok()).unwrap_or_default();
    ["age_ms", "seen_height"].map(|expected_name| {
        let mut members = text.split(',').filter_map(|member| member.split_once('='));
        members.find(|(name, _)| name.trim().eq_ignore_ascii_case(expected_name))?.1.trim().parse().ok()
    })
}

fn measure_round_timing(gateway: &Gateway, round: Round) -> RoundTiming {
    let (unix_ms, taken_round) = (get_unix_time_ms(), gateway.get_taken_round());
    gateway.chain_index.read_ledger(|ledger| {
        let (policy, convert_time) = (ledger.get_policy(), |ms| i64::try_from(ms).unwrap_or(i64::MAX));
        let due_in_ms =
            policy.get_due_time_ms(round).map(|due_ms| convert_time(due_ms) - convert_time(unix_ms));
        let next_round = match due_in_ms {
            Some(_) => policy.get_first_draw_round(unix_ms),
            None => ledger.find_next_draw_round(unix_ms, taken_round),
        };
        RoundTiming {
            due_in_ms,
            // One round more than the earliest is a margin, and no schedule.
            is_scheduled: round > next_round.get_next(),
            is_ready: ledger.get_published_round(round).is_some(),
        }
    })
}

impl WriteTracer {
    pub fn new(TraceConfig { scope, bet_kinds, .. }: TraceConfig) -> Self {
        let settings = FindingSettings { scope, bet_kinds, ..FindingSettings::default() };
        Self { settings, start_time: Instant::now(), text_budget: TokenBucket::FULL.into() }
    }

    fn describe_write(
        &self,
        gateway: &Gateway,
        parts: &Parts,
        key: Option<&str>,
        records: &[Record],
    ) -> Request {
        let (time, burst) = (self.start_time.elapsed(), TEXT_INTERVAL * TEXT_BURST_COUNT);
        let cost = TEXT_INTERVAL * records.len().min(MAX_TEXT_COUNT) as u32;
        let includes_text = self.text_budget.lock().reserve_cost(time, cost, burst);
        let [call_age_ms, seen_height] = parse_call_header(&parts.headers);
        let get_timing = |round| measure_round_timing(gateway, round);
        let write = Write {
            idempotency_key: key.map(Into::into),
            call_age_ms,
            seen_height,
            is_waiting: false,
            records: summarize_records(records, &self.settings, includes_text, get_timing),
        };
        Request { write: Some(write), ..describe_request(&parts.uri, &parts.headers) }
    }

    /// Call it in the request's handler. `records` is empty if the body was not parsed.
    pub fn start_write(
        &self,
        gateway: &Gateway,
        parts: &Parts,
        key: Option<&str>,
        records: &[Record],
    ) -> TracedWrite {
        let request = self.describe_write(gateway, parts, key, records);
        // Only the rules about bets and draws are worth a system call for a closer bound.
        let reads_socket = request.write.iter().flat_map(|write| &write.records).any(|record| {
            record.draw.is_some() || self.settings.bet_kinds.iter().any(|kind| *kind == record.kind)
        });
        TracedWrite {
            connection: request.connection,
            request: TracedRequest::start_request(request, measure_arrival(reads_socket)),
            admission: None,
        }
    }

    /// Records a pipelined write before its turn, since its client may retry it elsewhere.
    pub fn record_waiting_write(
        &self,
        gateway: &Gateway,
        parts: &Parts,
        key: Option<&str>,
        records: &[Record],
    ) {
        let mut request = self.describe_write(gateway, parts, key, records);
        request.write.iter_mut().for_each(|write| write.is_waiting = true);
        record_request(request, measure_arrival(true));
    }
}

fn record_saved_write(request: u64, saved: SavedWrite, receipt_delay: Duration) {
    let receipt = convert_receipt(saved.receipt, !saved.is_new);
    record_event(Event::Saved { request, receipt, receipt_delay_ms: receipt_delay.as_millis() as u32 });
}

impl TracedWrite {
    pub fn set_admission(&mut self, admission: &Admission, faults: Option<&AttemptFaults>) {
        if let Some(faults) = faults {
            self.request.edit_response(|response| {
                (response.fault, response.round_fault) = (faults.hold_fault, faults.round_fault)
            });
        }
        // A retry that waits for an earlier attempt saves nothing, and the retries of an outage have no bound.
        self.admission =
            matches!(admission, Admission::New(_) | Admission::Deferred(_)).then(|| admission.clone());
    }

    pub fn set_saved(&mut self, saved: SavedWrite) {
        self.admission = None;
        if self.request.is_ended() {
            record_saved_write(self.request.id, saved, Duration::ZERO);
        }
        let receipt = convert_receipt(saved.receipt, !saved.is_new);
        self.request.edit_response(|response| response.receipt = Some(receipt));
    }

    /// Call it after `set_saved`, before a fault makes the response wait. `receipt_delay` is zero unless that is a receipt.
    pub fn record_delay(&self, saved: SavedWrite, receipt_delay: Duration) {
        if !self.request.is_ended() {
            record_saved_write(self.request.id, saved, receipt_delay);
        }
    }

    /// If the client has disconnected, the connection drops the handler instead.
    pub async fn end_write(&mut self, problem: Option<&Problem>) {
        if self.request.is_ended() {
            return;
        }
        let delivery = if check_delivery().await.is_some() { Delivery::Unknown } else { Delivery::Sent };
        self.request.edit_response(|response| response.status = Some(StatusCode::OK.as_u16()));
        if let Some(problem) = problem {
            self.request.add_problem(problem);
        }
        self.request.end_request(delivery);
    }
}

impl Drop for TracedWrite {
    fn drop(&mut self) {
        self.request.end_request(Delivery::Lost);
        if let (Some(admission), request) = (self.admission.take(), self.request.id) {
            tokio::spawn(async move {
                if let Ok(saved) = admission.wait_for_commit().await {
                    record_saved_write(request, saved, Duration::ZERO);
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invalid_members_of_the_call_header_count_as_absent() {
        for (value, expected) in [
            ("age_ms=1240, seen_height=88", [Some(1_240), Some(88)]),
            ("Seen_Height = 7,later=1", [None, Some(7)]),
            ("age_ms=-1, seen_height=x", [None, None]),
            ("", [None, None]),
        ] {
            let headers = HeaderMap::from_iter([("wildgate-call".parse().unwrap(), value.parse().unwrap())]);
            assert_eq!(parse_call_header(&headers), expected, "value={value:?}");
        }
    }
}
