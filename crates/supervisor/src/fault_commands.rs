//! The routes that start, end and count for faults. They run on the controller, which has just polled the machines.

use anyhow::{Context, Result, anyhow};
use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::Value;
use wildgate_api::Problem;
use wildgate_control::ProcessState;
use wildgate_directives::shared_counters::{CounterProposal, CounterResponse};
use wildgate_scenario::fault::{Fault, FaultChange, FaultFields, FaultId, FaultRecord};
use wildgate_scenario::translate_type_names;

use crate::Supervisor;
use crate::control::{SupervisorExtractor, create_problem, create_server_problem};

#[derive(Deserialize)]
pub(crate) struct CommandQuery {
    /// The same in each repeat of one command.
    request_id: Option<u32>,
}

/// An error in a value names its field, and not a column of JSON that a form or an SDK has generated.
fn parse_fault_fields(body: &[u8]) -> Result<FaultFields> {
    let value: Value = serde_json::from_slice(body).context("the body is not valid JSON")?;
    serde_path_to_error::deserialize(value).map_err(|error| anyhow!(translate_type_names(&error.to_string())))
}

fn create_refusal(detail: impl ToString) -> Problem {
    Problem::new(StatusCode::UNPROCESSABLE_ENTITY, detail)
}

impl Supervisor {
    fn find_deferred_fault(&self, id: Option<FaultId>) -> Option<FaultRecord> {
        let record = self.state.lock().fault_log.iter().rfind(|record| Some(record.id) == id).cloned();
        record.filter(|record| record.is_disk_change_deferred)
    }
}

pub(crate) async fn start_fault(
    supervisor: SupervisorExtractor,
    Query(query): Query<CommandQuery>,
    body: Bytes,
) -> Result<Json<FaultChange>, Problem> {
    let fields =
        parse_fault_fields(&body).map_err(|error| create_problem(StatusCode::BAD_REQUEST, &error))?;
    let fault = Fault::try_from(fields).map_err(create_refusal)?;
    let (scenario, has_duration) = (&supervisor.get_settings().scenario, fault.duration.is_some());
    let (is_loss, has_other_machines) = (fault.destroys_validator_state(), supervisor.has_other_machines());
    // The timeout of a machine that has just stopped must not elapse within the duration.
    supervisor.wait_for_statuses(has_duration).await;
    supervisor.flush_timeline().await;
    // The limits must see the latest losses.
    supervisor.send_directives().map_err(create_server_problem)?;
    let leader = supervisor.summarize_network().leader;
    let (id, change) = supervisor
        .commit_change(|plan, mut now| {
            now.leader = leader;
            let start = plan.run_command_once(query.request_id, |plan| {
                plan.start_requested(scenario, fault, now).map(Some)
            });
            start.map_err(create_refusal)
        })
        .await?;
    let convert_error =
        |error| create_server_problem(anyhow!("fault {} has started, but {error:#}", id.unwrap_or_default()));
    // A wait for a stopped process would use up the duration.
    let mut unreachable_machines =
        supervisor.wait_until_applied(&change, !has_duration).await.map_err(convert_error)?;
    if is_loss && has_other_machines {
        // The responses to the first change have shown which machines have their disks.
        let ((), change) = supervisor
            .commit_change(|_, _| Ok(()))
            .await
            .map_err(|problem| convert_error(anyhow!(problem.detail)))?;
        unreachable_machines = supervisor.wait_until_applied(&change, false).await.map_err(convert_error)?;
    }
    let deferred = supervisor.find_deferred_fault(id);
    if let Some(record) = deferred.as_ref().filter(|record| record.end_unix_ms.is_some()) {
        return Err(create_refusal(format!(
            "fault {} has ended without changing a disk: it was healed, or the losses that other machines have \
             reported since do not permit it",
            record.id
        )));
    }
    Ok(Json(FaultChange { id, is_disk_change_deferred: deferred.is_some(), unreachable_machines }))
}

pub(crate) async fn end_fault(
    supervisor: SupervisorExtractor,
    Path(id): Path<FaultId>,
) -> Result<Json<FaultChange>, Problem> {
    // A validator whose fault ends must catch up with the latest confirmed height.
    supervisor.wait_for_statuses(false).await;
    let create_unknown_problem = || Problem::new(StatusCode::NOT_FOUND, format!("no fault has id {id}"));
    let ((), change) = supervisor
        .commit_change(|plan, _| plan.end_fault(id).then_some(()).ok_or_else(create_unknown_problem))
        .await?;
    let convert_error = |error| create_server_problem(anyhow!("fault {id} has ended, but {error:#}"));
    let unreachable_machines = supervisor.wait_until_applied(&change, true).await.map_err(convert_error)?;
    Ok(Json(FaultChange { id: Some(id), unreachable_machines, ..FaultChange::default() }))
}

pub(crate) async fn heal_network(
    supervisor: SupervisorExtractor,
    Query(query): Query<CommandQuery>,
) -> Result<Json<FaultChange>, Problem> {
    supervisor.wait_for_statuses(false).await;
    let (_, change) = supervisor
        .commit_change(|plan, _| {
            plan.run_command_once(query.request_id, |plan| {
                plan.heal_all();
                Ok(None)
            })
        })
        .await?;
    supervisor.record_event(wildgate_trace::Event::Heal);
    let convert_error = |error| create_server_problem(anyhow!("all faults have ended, but {error:#}"));
    let unreachable_machines = supervisor.wait_until_applied(&change, true).await.map_err(convert_error)?;
    if let Some(node) =
        supervisor.summarize_network().list_nodes().find(|node| node.process == ProcessState::Failed)
    {
        let cause = node.failure.as_deref().unwrap_or_default();
        return Err(convert_error(anyhow!("{} {} did not restart: {cause}", node.role, node.index)));
    }
    Ok(Json(FaultChange { unreachable_machines, ..FaultChange::default() }))
}

/// The gateway that asks needs only the commit. The others get the counters with their next directive.
pub(crate) async fn change_counters(
    supervisor: SupervisorExtractor,
    body: Bytes,
) -> Result<Json<CounterResponse>, Problem> {
    let Json::<CounterProposal>(proposal) =
        Json::from_bytes(&body).map_err(|error| Problem::new(error.status(), error.body_text()))?;
    let (response, _) = supervisor
        .commit_change(|plan, _| {
            let fault_id = proposal.fault_id;
            let is_committed = plan.replace_shared_counters(proposal);
            Ok(CounterResponse { is_committed, counters: plan.get_shared_counters(fault_id).cloned() })
        })
        .await?;
    Ok(Json(response))
}
