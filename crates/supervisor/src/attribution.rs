//! The routes that say which requests the faults have selected.

use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use serde_json::{Value, json};
use wildgate_api::Problem;
use wildgate_control::attribution::{TestResult, TestRun};
use wildgate_findings::Finding;
use wildgate_node::get_unix_time_ms;
use wildgate_report::describe_test;
use wildgate_scenario::fault::{Effect, FaultRecord};
use wildgate_trace::Event;

use crate::Supervisor;
use crate::control::SupervisorExtractor;

/// After this time, the answer lacks the last second's requests of a gateway that has not answered.
const POLL_TIMEOUT: Duration = Duration::from_secs(2);

impl Supervisor {
    pub(crate) fn add_selected_requests(&self, mut records: Vec<FaultRecord>) -> Vec<FaultRecord> {
        if let Some(sampler) = self.sampler.get() {
            sampler.access_attribution(|log| log.complete_records(&mut records));
        }
        records
    }

    /// Reads the gateways' latest selections, if any fault selects requests.
    async fn poll_selections(&self) {
        let has_request_fault =
            self.state.lock().fault_log.iter().any(|record| record.request_count.is_some());
        if let Some(sampler) = self.sampler.get().filter(|_| has_request_fault) {
            let _ = tokio::time::timeout(POLL_TIMEOUT, sampler.spawn_poll()).await;
        }
    }

    fn may_have_finding(&self, test: &TestRun, finding: &Finding) -> bool {
        let writes = finding.requests.iter().filter_map(|entry| match &entry.event {
            Event::Request(request) => request.write.as_ref(),
            _ => None,
        });
        let record_keys = writes.flat_map(|write| &write.records).filter_map(|record| record.key.as_deref());
        let keys = Vec::from_iter(finding.key.as_deref().into_iter().chain(record_keys));
        let unix_ms = finding.time_unix_ms.unwrap_or(u64::MAX);
        // `requests` has only the first records of a write, whereas the checker has named the test from all.
        (finding.test.as_ref() == Some(&test.name) && unix_ms >= test.start_us / 1_000)
            || self.sampler.get().is_some_and(|sampler| {
                sampler.access_attribution(|log| log.may_have_request(test, &keys, unix_ms))
            })
    }

    async fn list_test_findings(&self, test: &TestRun) -> Vec<Finding> {
        let keys = test.keys.iter().map(|key| Some(key.as_str())).chain(test.keys.is_empty().then_some(None));
        let lists = self.wait_for_findings(&Vec::from_iter(keys), false).await;
        let mut findings = Vec::new();
        for finding in
            lists.into_iter().flat_map(|list| list.findings.into_iter().chain(list.suspected_findings))
        {
            if self.may_have_finding(test, &finding) && !findings.contains(&finding) {
                findings.push(finding);
            }
        }
        findings
    }
}

pub(crate) async fn list_faults(State(supervisor): SupervisorExtractor) -> Json<Value> {
    supervisor.poll_selections().await;
    let records = supervisor.state.lock().list_active_faults();
    Json(json!({"faults": supervisor.add_selected_requests(records)}))
}

/// Answers with the faults that the test may have met, each with only the test's requests.
pub(crate) async fn report_test(
    State(supervisor): SupervisorExtractor,
    body: Bytes,
) -> Result<Json<Value>, Problem> {
    let Json(TestResult { name, keys, duration_ms, is_failed }) = Json::from_bytes(&body)
        .map_err(|rejection| Problem::new(StatusCode::BAD_REQUEST, rejection.body_text()))?;
    let event = Event::Test { name, keys, duration_ms, is_failed };
    let test = TestRun::parse_event(&event, get_unix_time_ms() * 1_000).expect("the event is a test");
    supervisor.record_event(event);
    supervisor.poll_selections().await;
    let mut own_requests = supervisor.get_sampler()?.access_attribution(|log| log.add_test(test.clone()));
    let select_record = |record: &FaultRecord| {
        let selected_requests = own_requests.remove(&record.id).unwrap_or_default();
        (!selected_requests.is_empty() || is_relevant(record, &test))
            .then(|| FaultRecord { selected_requests, ..record.clone() })
    };
    let records: Vec<_> = supervisor.state.lock().fault_log.iter().filter_map(select_record).collect();
    let mut diagnostics = None;
    if is_failed {
        let findings = supervisor.list_test_findings(&test).await;
        diagnostics = Some(describe_test(&supervisor.get_settings().scenario, &test, &records, &findings));
    }
    Ok(Json(json!({"faults": records, "diagnostics": diagnostics})))
}

/// Whether a fault that selected none of the test's requests may still explain its result.
fn is_relevant(record: &FaultRecord, test: &TestRun) -> bool {
    let is_for_test = match &record.fault.effect {
        Effect::Request { filter, .. } => {
            !record.is_from_scenario
                && filter.key.as_ref().is_none_or(|key| test.keys.is_empty() || test.has_key(key))
        }
        _ => true,
    };
    is_for_test
        && record.end_unix_ms.is_none_or(|end_unix_ms| end_unix_ms >= test.get_times_us().start() / 1_000)
}
