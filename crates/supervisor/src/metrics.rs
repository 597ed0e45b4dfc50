//! The control API's `/metrics`: what no single node knows.

use std::collections::BTreeMap;

use axum::extract::State;
use axum::response::Response;
use wildgate_api::Problem;
use wildgate_http::build_metrics_response;

use crate::control::SupervisorExtractor;

pub(crate) async fn get_metrics(State(supervisor): SupervisorExtractor) -> Result<Response, Problem> {
    let findings = supervisor.trace.access_trace(|| supervisor.list_all_findings(false)).await;
    let counters = BTreeMap::from_iter(
        findings.finding_counts.iter().map(|(name, count)| (format!("findings.{name}"), *count)),
    );
    // A suspected finding can be withdrawn.
    let mut gauges = vec![
        ("suspected_findings", findings.suspected_counts.values().sum()),
        ("unchecked_requests", findings.unchecked_request_count),
    ];
    if let Some(disk) = *supervisor.disk_usage.lock() {
        gauges.extend([
            ("disk_used_bytes", disk.used_bytes),
            ("disk_free_bytes", disk.free_bytes),
            ("disk_growth_bytes_per_second", disk.growth_bytes_per_s),
        ]);
        gauges.extend(disk.full_in_s.map(|seconds| ("disk_full_in_seconds", seconds)));
    }
    build_metrics_response(&gauges, counters, None)
}
