//! Lets a gateway process fence only on the machine that owns the gateway, and moves a gateway to another machine.
//!
//! A fence takes the writes away from every other process with the same key. So on several machines, a process starts
//! only while the controller confirms that this machine has the latest plan and has not been replaced.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use axum::Json;
use axum::body::Bytes;
use axum::http::Method;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use wildgate_api::Problem;
use wildgate_control::state::ProcessState;
use wildgate_directory::data_dir::{KeyFile, write_json_durably};
use wildgate_directory::role::Role;
use wildgate_node::SUPERSESSION_COUNTER;
use wildgate_plan::Adoption;
use wildgate_scenario::fault::Disk;

use crate::Supervisor;
use crate::control::{SupervisorExtractor, create_server_problem};
use crate::node::{Directive, NodeStatus};
use crate::sockets::Listeners;

pub(crate) const ADOPTIONS_PATH: &str = "/v1/controller/adoptions";

#[derive(Serialize, Deserialize)]
pub(crate) struct AdoptionRequest {
    gateway_index: u16,
    machine: usize,
}

#[derive(Default)]
pub(crate) struct GatewayOwnership {
    supersession_count: u64,
    /// The pid of a superseded process, and when that became known.
    supersession: Option<(Option<u32>, Instant)>,
}

impl GatewayOwnership {
    /// Stops a process that has not fenced yet unless `confirmation_time` is within `timeout`. Restarts a superseded one
    /// after a later confirmation: a machine that was paused during its fence cannot notice its loss in time.
    pub fn restrict_directive(
        &mut self,
        directive: &mut Directive,
        status: &NodeStatus,
        confirmation_time: Option<Instant>,
        timeout: Duration,
    ) {
        let has_fenced = status.was_ready || status.confirmed.is_some();
        directive.should_run &= has_fenced || confirmation_time.is_some_and(|time| time.elapsed() < timeout);
        let count = status.report.counters.get(SUPERSESSION_COUNTER).copied().unwrap_or(0);
        if std::mem::replace(&mut self.supersession_count, count) < count {
            self.supersession = Some((status.pid, Instant::now()));
        }
        let supersession = self.supersession.take_if(|(_, time)| confirmation_time >= Some(*time));
        if supersession.is_some_and(|(pid, _)| pid == status.pid)
            && directive.should_run
            && status.crash_count == directive.crash_count
        {
            (directive.crash_count, directive.disk) = (directive.crash_count + 1, Disk::Keep);
        }
    }
}

/// The controller's part of an adoption.
pub(crate) async fn commit_adoption(
    supervisor: SupervisorExtractor,
    body: Bytes,
) -> Result<Json<()>, Problem> {
    let Json(request) =
        Json::from_bytes(&body).map_err(|error| Problem::new(error.status(), error.body_text()))?;
    supervisor.commit_adoption(request).await.map(Json)
}

impl Supervisor {
    async fn commit_adoption(
        &self,
        AdoptionRequest { gateway_index, machine }: AdoptionRequest,
    ) -> Result<(), Problem> {
        let machine_count = self.get_settings().placement.hosts.len();
        if machine >= machine_count {
            return Err(create_server_problem(anyhow!(
                "machine is {machine}; expected less than {machine_count}"
            )));
        }
        let ((), change) = self
            .commit_change(|plan, _| {
                let adoptions = &mut plan.lasting.gateway_adoptions;
                let sequence = adoptions.get(&gateway_index).map_or(0, |adoption| adoption.sequence + 1);
                adoptions.insert(gateway_index, Adoption { sequence, machine });
                Ok(())
            })
            .await?;
        self.wait_until_applied(&change, false).await.map(drop).map_err(create_server_problem)
    }

    fn add_gateway(&self, KeyFile { identity, keys, .. }: KeyFile, listeners: Listeners) {
        // The gateway has run elsewhere, so this is not its first start.
        self.state.lock().history.started_nodes.insert(identity);
        self.add_node(identity, keys, listeners, Default::default());
    }

    /// A replacement learns only from the plan which gateways its predecessor had adopted.
    pub(crate) fn add_adopted_gateways(&self) -> Result<()> {
        let (settings, adoptions) =
            (self.get_settings(), self.state.lock().plan.lasting.gateway_adoptions.clone());
        for (index, _) in adoptions.iter().filter(|(_, adoption)| adoption.machine == settings.machine) {
            let identity = Role::Gateway.to_identity(*index);
            let path = self.environment.data_dir.get_key_path(identity);
            if !self.state.lock().nodes.contains_key(&identity) && path.exists() {
                self.add_gateway(KeyFile::read_from(&path)?, Listeners::bind_for(settings, identity)?);
            }
        }
        Ok(())
    }

    /// Starts a gateway of another machine here. That machine stops it if it ever learns of the move.
    pub(crate) async fn adopt_gateway(&self, key_file: KeyFile) -> Result<String> {
        let (identity, settings, data_dir) =
            (key_file.identity, self.get_settings(), &self.environment.data_dir);
        let (role, index) = Role::split_identity(identity);
        let is_gateway = role == Role::Gateway && index < settings.scenario.get_node_count(role);
        ensure!(is_gateway, "the key belongs to {identity}, which is not a gateway process of this network");
        ensure!(
            data_dir.read_genesis()?.get_transport_key(identity)
                == Some(key_file.keys.derive_transport_key()),
            "the key is not that of gateway {index} in network {}",
            self.addresses.network_id
        );
        let convert_problem = |problem: Problem| anyhow!("cannot adopt gateway {index}: {}", problem.detail);
        self.check_majority().await.map_err(convert_problem)?;
        if !self.state.lock().nodes.contains_key(&identity) {
            // A gateway fails on the files of another history. They may be the only copy of its records, so they stay.
            let has_started = self.state.lock().history.started_nodes.contains(&identity);
            ensure!(
                has_started || !data_dir.has_node_data(identity)?,
                "cannot adopt gateway {index}: this machine has no record of running it, but its data directory has \
                 files in gateways/{index}, as after a restore; move them away, and repeat the command"
            );
            let listeners = Listeners::bind_for(settings, identity)?;
            self.environment.lock.check_held()?;
            write_json_durably(&data_dir.get_key_path(identity), &key_file)?;
            self.add_gateway(key_file, listeners);
        }
        let request = AdoptionRequest { gateway_index: index, machine: settings.machine };
        let body = serde_json::to_vec(&request)?.into();
        if self
            .call_controller::<()>(&Method::POST, ADOPTIONS_PATH, &body)
            .await
            .map_err(convert_problem)?
            .is_none()
        {
            self.commit_adoption(request).await.map_err(convert_problem)?;
        }
        self.apply_plan().await?;
        let state = self.state.lock();
        let status = state.nodes[&identity].handle.status.borrow();
        ensure!(
            status.process != ProcessState::Failed,
            "gateway {index} is adopted, but did not start: {}",
            status.failure.as_deref().unwrap_or_default()
        );
        Ok(self.addresses.get_node_url(identity, &state.plan.lasting))
    }
}
