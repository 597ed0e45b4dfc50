//! The routes that say which requests the faults have selected.

use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use serde_json::{Value, json};
use wildgate_api::Problem;
use wildgate_control::attribution::{TestResult, TestRun};
use wildgate_control::fault::FaultRecord;
use wildgate_node::get_unix_time_ms;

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
}

pub(crate) async fn list_faults(State(supervisor): SupervisorExtractor) -> Json<Value> {
    supervisor.poll_selections().await;
    let records = supervisor.state.lock().list_active_faults();
    Json(json!({"faults": supervisor.add_selected_requests(records)}))
}

/// Answers with the faults that selected the test's requests, and the faults on nodes during the test.
pub(crate) async fn report_test(
    State(supervisor): SupervisorExtractor,
    body: Bytes,
) -> Result<Json<Value>, Problem> {
    let Json(TestResult { name, keys, duration_ms }) = Json::from_bytes(&body)
        .map_err(|rejection| Problem::new(StatusCode::BAD_REQUEST, rejection.body_text()))?;
    let start_unix_ms = get_unix_time_ms().saturating_sub(duration_ms);
    supervisor.poll_selections().await;
    let mut own_requests = supervisor
        .get_sampler()?
        .access_attribution(|log| log.add_test(TestRun { name, keys, start_unix_ms }));
    let select_record = |record: &FaultRecord| {
        let selected_requests = match record.request_count {
            Some(_) => own_requests.remove(&record.id)?,
            None if record.end_unix_ms.is_some_and(|end_unix_ms| end_unix_ms < start_unix_ms) => return None,
            None => Vec::new(),
        };
        Some(FaultRecord { selected_requests, ..record.clone() })
    };
    let records: Vec<_> = supervisor.state.lock().fault_log.iter().filter_map(select_record).collect();
    Ok(Json(json!({"faults": records})))
}
