//! The live dashboard: its static files, and the snapshot that it shows. The supervisor routes and guards both.

use std::collections::BTreeMap;

use axum::Router;
use axum::http::header;
use axum::routing::get;
use serde_json::{Value, json};
use strum::VariantArray;
use wildgate_control::{NetworkState, NodeState, Timeline};
use wildgate_scenario::fault::DurationOrigin;
use wildgate_scenario::{FaultFields, FaultRecord, FaultType, UpcomingFault};
use wildgate_types::Behavior;

use crate::Sampler;
use crate::behaviors::{count_actions, describe_behavior};
use crate::chart::{compute_records_per_second, render_chart};
use crate::events::{classify_beacon, list_events};
use crate::health::assess_health;
use crate::history::{RunHistory, describe_failed_writes};
use crate::sampler::outages::{compute_quorum, count_voters, is_restarting};
use crate::sampler::series::sum_samples;

pub(crate) const THEME_CSS: &str = include_str!("../assets/theme.css");
const HTML: &str = "text/html; charset=utf-8";
const CSS: &str = "text/css; charset=utf-8";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// Path, content type and content.
const ASSETS: [(&str, &str, &str); 12] = [
    ("/", HTML, include_str!("../assets/index.html")),
    ("/assets/theme.css", CSS, THEME_CSS),
    ("/assets/dashboard.css", CSS, include_str!("../assets/dashboard.css")),
    ("/assets/common.js", JAVASCRIPT, include_str!("../assets/common.js")),
    ("/assets/fault-form.js", JAVASCRIPT, include_str!("../assets/fault-form.js")),
    ("/assets/faults.js", JAVASCRIPT, include_str!("../assets/faults.js")),
    ("/assets/findings.js", JAVASCRIPT, include_str!("../assets/findings.js")),
    ("/assets/log-browser.js", JAVASCRIPT, include_str!("../assets/log-browser.js")),
    ("/assets/log-details.js", JAVASCRIPT, include_str!("../assets/log-details.js")),
    ("/assets/log-reader.js", JAVASCRIPT, include_str!("../assets/log-reader.js")),
    ("/assets/main.js", JAVASCRIPT, include_str!("../assets/main.js")),
    ("/assets/nodes.js", JAVASCRIPT, include_str!("../assets/nodes.js")),
];

/// The page holds the control token and shows users' records, so it runs only its own scripts,
/// connects only to its own origin, and cannot be framed.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
     connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const CHART_WINDOW_MS: u64 = 120_000;
const MIN_CHART_WINDOW_MS: u64 = 30_000;
/// The headline figures cover this many samples.
const RECENT_SAMPLE_COUNT: usize = 3;
/// The page highlights a disk that is full sooner.
const LOW_DISK_TIME: std::time::Duration = std::time::Duration::from_secs(3_600);
const ENDED_FAULT_COUNT: usize = 20;

/// `GET /` and `/assets/*`. They hold no data, so they need no token.
pub fn create_asset_router() -> Router {
    ASSETS.into_iter().fold(Router::new(), |router, (path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}

/// The body of `GET /dashboard/fault-types`, from which the page builds its form.
pub fn describe_fault_types() -> Value {
    let list_field_names = |fault_type: &FaultType| {
        // Only a scenario can set `duration_from`.
        let names = fault_type.list_fields().into_iter().filter(|name| *name != "duration_from");
        (fault_type.to_string(), Vec::from_iter(names.chain(["duration"])))
    };
    let field_names = BTreeMap::from_iter(FaultType::VARIANTS.iter().map(list_field_names));
    json!({"schema": schemars::schema_for!(FaultFields), "field_names": field_names})
}

fn describe_nodes(nodes: &[NodeState], faults: &[FaultRecord]) -> Vec<Value> {
    let describe_node = |node: &NodeState| {
        let own_faults = faults.iter().filter(|record| record.has_target(node.role, node.index));
        json!({
            "index": node.index,
            "process": node.process,
            "is_restarting": is_restarting(node),
            "pending": node.report.pending,
            "failure": node.failure,
            "committed_height": node.report.committed_height,
            "view": node.report.view,
            "behaviors": node.behaviors,
            "action_counts": count_actions(node),
            "fault_types": Vec::from_iter(own_faults.map(|record| record.fault.get_type())),
        })
    };
    nodes.iter().map(describe_node).collect()
}

fn describe_fault(record: &FaultRecord, now_unix_ms: u64) -> Value {
    let duration = record.fault.duration.filter(|_| record.fault.duration_from == DurationOrigin::Start);
    let end_unix_ms =
        duration.map(|duration| record.start_unix_ms + duration.to_duration().as_millis() as u64);
    json!({
        "id": record.id,
        "description": record.to_string(),
        "request_count": record.request_count,
        "selected_requests": record.selected_requests,
        "has_ended": record.end_unix_ms.is_some(),
        "has_duration": record.fault.duration.is_some(),
        "remaining_ms": end_unix_ms.map(|end_unix_ms| end_unix_ms.saturating_sub(now_unix_ms)),
    })
}

/// The latest ended faults that have selected a request, and then the faults in force.
fn describe_faults(records: &[FaultRecord], now_unix_ms: u64) -> Vec<Value> {
    let (mut ended, active): (Vec<_>, Vec<_>) = records
        .iter()
        .filter(|record| record.end_unix_ms.is_none() || !record.selected_requests.is_empty())
        .partition(|record| record.end_unix_ms.is_some());
    ended.sort_by_key(|record| record.end_unix_ms);
    let listed = ended[ended.len().saturating_sub(ENDED_FAULT_COUNT)..].iter().chain(&active);
    listed.map(|record| describe_fault(record, now_unix_ms)).collect()
}

fn describe_upcoming_fault(UpcomingFault { fault, start_ms }: &UpcomingFault, now_ms: u64) -> Value {
    json!({"description": fault.describe_on(&fault.selector), "wait_ms": start_ms.saturating_sub(now_ms)})
}

fn summarize_recent_samples(history: &RunHistory) -> Value {
    let recent = sum_samples(&history.samples[history.samples.len().saturating_sub(RECENT_SAMPLE_COUNT)..]);
    json!({
        "records_per_second": compute_records_per_second(&recent),
        "latency_p50_ms": recent.latency_p50_ms,
        "latency_p99_ms": recent.latency_p99_ms,
        "beacon": history.samples.iter().rev().find_map(|sample| classify_beacon(sample, history)),
    })
}

/// The body of `GET /dashboard/state`.
pub fn render_snapshot(sampler: &Sampler, state: &NetworkState, timeline: Timeline) -> Value {
    let now_ms = sampler.get_elapsed_ms();
    let ready_unix_ms = timeline.ready_unix_ms.unwrap_or_default();
    let now_unix_ms = ready_unix_ms + now_ms;
    let window_ms = now_ms.saturating_sub(CHART_WINDOW_MS)..now_ms.max(MIN_CHART_WINDOW_MS);
    let health = assess_health(state, &timeline, now_ms);
    let failed_write_count: u64 =
        timeline.samples.iter().flat_map(|sample| sample.failed_write_counts.values()).sum();
    let failed_write_text = describe_failed_writes(failed_write_count, &timeline.outages);
    let upcoming_faults: Vec<_> =
        timeline.upcoming_faults.iter().map(|upcoming| describe_upcoming_fault(upcoming, now_ms)).collect();
    let faults = describe_faults(&timeline.faults, now_unix_ms);
    let history = RunHistory::new(timeline, window_ms.start, state.scenario.beacon_mode);
    json!({
        "network_id": state.network_id,
        "seed": state.seed.to_string(),
        "ready_unix_ms": ready_unix_ms,
        "elapsed_ms": now_ms,
        "health": health,
        "committed_height": state.committed_height,
        "disk": state.disk.map(|disk| json!({
            "remaining_time": disk.describe_remaining_time(),
            "is_low": disk.is_full_within(LOW_DISK_TIME),
        })),
        "view": state.view,
        "leader": state.leader,
        "voter_count": count_voters(state),
        "quorum": compute_quorum(state),
        "failed_write_text": failed_write_text,
        "recent": summarize_recent_samples(&history),
        "validators": describe_nodes(&state.validators, &state.faults),
        "operators": describe_nodes(&state.operators, &state.faults),
        "gateways": describe_nodes(&state.gateways, &state.faults),
        "faults": faults,
        "upcoming_faults": upcoming_faults,
        "behaviors": BTreeMap::from_iter(Behavior::VARIANTS.iter().map(|name| (name, describe_behavior(*name)))),
        "chart_html": render_chart(&history.samples, &list_events(&history, now_ms), window_ms).into_string(),
    })
}
