//! The route on which a gateway names the rounds that a fault has selected.

use std::time::Duration;

use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use tokio::sync::watch;
use wildgate_api::Problem;
use wildgate_directives::{NodeFaults, ROUND_SELECTION_PATH, RequestFault, RoundSelection};
use wildgate_http::require_control_token;
use wildgate_types::Round;

/// The gateway may learn of a fault before this operator does.
const FAULT_TIMEOUT: Duration = Duration::from_millis(500);

/// Without a `withhold_round` or `leak_round` fault in force, the route has no effect.
pub fn build_selection_router(
    faults: watch::Receiver<NodeFaults>,
    control_token: Option<&str>,
    select_round: impl Fn(&RequestFault, Round, &RoundSelection) + Clone + Send + Sync + 'static,
) -> Router {
    let Some(control_token) = control_token else { return Router::new() };
    let select_rounds = async move |Json(selection): Json<RoundSelection>| {
        let (mut faults, fault_id) = (faults, selection.fault_id);
        let is_in_force = faults.wait_for(|faults| faults.find_request_fault(fault_id).is_some());
        let _ = tokio::time::timeout(FAULT_TIMEOUT, is_in_force).await;
        let fault = faults.borrow().find_request_fault(fault_id).cloned().ok_or_else(|| {
            let detail =
                format!("fault_id is {fault_id}; expected a withhold_round or leak_round fault in force");
            Problem::new(StatusCode::CONFLICT, detail)
        })?;
        selection.rounds.iter().for_each(|&round| select_round(&fault, round, &selection));
        Ok::<_, Problem>(StatusCode::NO_CONTENT)
    };
    require_control_token(Router::new().route(ROUND_SELECTION_PATH, post(select_rounds)), control_token)
}
