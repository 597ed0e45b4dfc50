//! Keeps one fault plan on all machines of a network, with the protocol of [`crate::replication`].
//!
//! One machine is the controller. It alone changes the plan, runs the schedule and collects the nodes' statuses.
//! Every machine applies only committed plans, and ends expired faults itself. A network on one machine runs the same
//! code, without messages.
//!
//! `replica` is every machine's side of the protocol, and `campaign` that of the controller or a candidate. `links`
//! carries their `messages`, `election` decides when to campaign, `changes` commits and applies a change, and
//! `forwarding` takes a request to the controller.

mod campaign;
mod changes;
mod election;
mod forwarding;
mod links;
mod messages;
mod replica;
mod replica_file;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::routing::{get, post};
use tokio::time::Instant;
use wildgate_control::settings::Settings;

use crate::replication::Phase;

pub(crate) use self::forwarding::forward_to_controller;
pub(crate) use self::links::MachineLinks;
use self::messages::{CONTROLLER_PATH, EXCHANGE_PATH};
pub(crate) use self::replica::Replica;
use crate::{State, Supervisor};

/// Bounds the controller's packets and CPU time in a large network.
const MAX_HEARTBEATS_PER_SECOND: u32 = 200;
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
const CONDITION_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) fn compute_heartbeat_interval(settings: &Settings) -> Duration {
    let machine_count = settings.placement.hosts.len() as u32;
    MIN_HEARTBEAT_INTERVAL.max(Duration::from_secs(1) * machine_count / MAX_HEARTBEATS_PER_SECOND)
}

/// After this time without an answer or a heartbeat, a machine counts as lost.
pub(crate) fn compute_silence_timeout(settings: &Settings) -> Duration {
    MIN_SILENCE_TIMEOUT.max(3 * compute_heartbeat_interval(settings))
}

pub(crate) fn create_protocol_routes() -> Router<Arc<Supervisor>> {
    Router::new()
        .route(EXCHANGE_PATH, post(replica::answer_exchange))
        .route(CONTROLLER_PATH, get(election::name_controller).post(election::answer_announcement))
}

impl State {
    /// Whether this machine has won the latest election that it knows of, and has committed a plan since.
    pub(crate) fn is_controller(&self) -> bool {
        self.links.campaign.as_ref().is_some_and(|campaign| campaign.has_committed_plan())
    }

    fn is_leading(&self) -> bool {
        self.links.campaign.as_ref().is_some_and(|campaign| campaign.proposer.get_phase() == Phase::Leading)
    }
}

impl Supervisor {
    pub(crate) fn has_other_machines(&self) -> bool {
        self.get_settings().placement.hosts.len() > 1
    }

    /// Never returns.
    pub(crate) async fn run_protocol(self: &Arc<Self>) -> Result<()> {
        if self.has_other_machines() {
            self.spawn_links();
            self.check_timeouts_periodically().await;
        }
        std::future::pending().await
    }

    /// Returns `false` if `condition` does not hold within `timeout`.
    async fn wait_for_state(&self, timeout: Duration, condition: impl Fn(&State) -> bool) -> bool {
        let start_time = Instant::now();
        loop {
            let change = self.protocol_advanced.notified();
            if condition(&self.state.lock()) {
                return true;
            }
            let Some(remaining_time) = timeout.checked_sub(start_time.elapsed()) else { return false };
            let _ = tokio::time::timeout(remaining_time.min(CONDITION_POLL_INTERVAL), change).await;
        }
    }
}
