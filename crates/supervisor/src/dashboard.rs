//! The routes that the dashboard reads, and the supervisor's part in the timeline.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, RawQuery, State};
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::Value;
use wildgate_api::Problem;
use wildgate_control::Timeline;
use wildgate_report::{Sampler, describe_fault_types, forward_read, render_snapshot};

use crate::Supervisor;
use crate::control::SupervisorExtractor;

/// A gateway that does not answer must not delay a fault.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(100);

pub(crate) fn create_dashboard_routes() -> Router<Arc<Supervisor>> {
    Router::new()
        .route("/dashboard/state", get(get_snapshot))
        .route(
            "/dashboard/findings",
            get(async |State(supervisor): SupervisorExtractor| {
                Json(supervisor.trace.access_trace(|| supervisor.list_all_findings(false)).await)
            }),
        )
        .route("/dashboard/fault-types", get(async || Json(describe_fault_types())))
        .route("/dashboard/gateway/{*resource}", get(read_gateway))
}

async fn get_snapshot(State(supervisor): SupervisorExtractor) -> Result<Json<Value>, Problem> {
    let sampler = supervisor.get_sampler()?;
    Ok(Json(render_snapshot(sampler, &supervisor.get_network_state(), supervisor.get_timeline())))
}

async fn read_gateway(
    State(supervisor): SupervisorExtractor,
    Path(resource): Path<String>,
    RawQuery(query): RawQuery,
) -> Result<Response, Problem> {
    forward_read(supervisor.get_sampler()?, &resource, &query.unwrap_or_default()).await
}

impl Supervisor {
    pub(crate) fn get_sampler(&self) -> Result<&Sampler, Problem> {
        self.sampler.get().ok_or(Problem::create_unavailable("the network is not ready"))
    }

    pub(crate) fn get_timeline(&self) -> Timeline {
        let state = self.state.lock();
        Timeline {
            faults: self.add_selected_requests(state.fault_log.iter().cloned().collect()),
            is_partial: !state.has_observed_launch,
            unfired_faults: state.plan.list_unfired(),
            upcoming_faults: state.plan.list_upcoming(),
            ..self.sampler.get().map(Sampler::get_timeline).unwrap_or_default()
        }
    }

    pub(crate) fn update_timeline(&self) {
        if let Some(sampler) = self.sampler.get() {
            let state = self.summarize_network();
            sampler
                .access_attribution(|log| log.set_active_faults(state.faults.iter().map(|record| record.id)));
            sampler.observe_state(&state);
        }
    }

    /// Call before a fault starts: a gateway that it kills takes its unread activity with it.
    pub(crate) async fn flush_timeline(&self) {
        if let Some(sampler) = self.sampler.get() {
            let _ = tokio::time::timeout(FLUSH_TIMEOUT, sampler.spawn_poll()).await;
        }
    }
}
