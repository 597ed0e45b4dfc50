//! How the controller commits a change of the plan, and waits until the machines have applied it.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use axum::http::StatusCode;
use tokio::time::Instant;
use wildgate_api::Problem;
use wildgate_control::ProcessState;
use wildgate_control::settings::Settings;
use wildgate_node::get_unix_time_ms;
use wildgate_plan::{FaultPlan, Timestamp};

use super::compute_silence_timeout;
use super::forwarding::create_minority_problem;
use super::links::RemoteMachine;
use crate::control::create_server_problem;
use crate::node::NodeStatus;
use crate::replication::Version;
use crate::{State, Supervisor};

/// How long a command waits for a slow machine's statuses, and for a machine that was unreachable before.
const BRIEF_TIMEOUT: Duration = Duration::from_millis(250);
/// A majority that answers and cannot store a proposal does not end the campaign.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(15);
/// For the nodes of a machine that answers.
const APPLICATION_TIMEOUT: Duration = Duration::from_secs(20);
/// For a validator or an operator that a signal has stopped.
const STOPPED_PROCESS_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct CommittedChange {
    version: Version,
    proposal_time: Instant,
}

impl RemoteMachine {
    /// Whether it is pointless to wait for the machine any longer, after a request at `time`.
    fn is_lost_since(&self, time: Instant) -> bool {
        !self.is_reachable && (self.attempt_time >= Some(time) || time.elapsed() > BRIEF_TIMEOUT)
    }

    fn has_blocked_node(&self) -> bool {
        self.is_reachable && self.statuses.values().any(|status| status.blocked_revision.is_some())
    }
}

impl State {
    /// Whether this machine is the controller, and its last proposal is committed.
    pub(crate) fn can_change_plan(&self) -> bool {
        self.is_controller()
            && self.links.campaign.as_ref().is_some_and(|campaign| campaign.proposer.can_propose())
    }

    /// The validators that may have lost their state before `time` without this machine's knowledge.
    fn list_missing_validators(&self, settings: &Settings, time: Instant) -> BTreeSet<u16> {
        &self.links.list_missing_validators(settings, time) | &self.list_unchecked_validators()
    }

    fn get_committed_version(&self) -> Version {
        self.links
            .campaign
            .as_ref()
            .map_or(Version::default(), |campaign| campaign.proposer.get_committed_version())
    }

    fn has_blocked_node(&self) -> bool {
        self.nodes.values().any(|node| node.handle.status.borrow().blocked_revision.is_some())
    }

    /// Whether `plan`, which derives from `prepare_change`, has anything that the committed one lacks.
    pub(crate) fn is_changed_by(&self, plan: &FaultPlan) -> bool {
        let committed =
            self.links.campaign.as_ref().and_then(|campaign| campaign.proposer.get_latest().value.as_ref());
        *plan != self.plan || committed.is_some_and(|committed| committed.lasting != plan.lasting)
    }
}

impl Supervisor {
    /// The plan that the next change starts from: the committed one, adapted to the losses that are known by now.
    pub(crate) fn prepare_change(&self, state: &mut State) -> (FaultPlan, Timestamp) {
        let now =
            Timestamp { clock_ms: state.clock.get_time_ms(), unix_ms: get_unix_time_ms(), leader: None };
        state.plan.remove_expired(now.clock_ms);
        let (settings, mut plan) = (self.get_settings(), state.plan.clone());
        if let Some(campaign) = &state.links.campaign {
            plan.lasting.merge_facts(&campaign.reported_state);
        }
        let missing = state.list_missing_validators(settings, state.links.deferral_time);
        if plan.can_resolve_deferred_losses(&settings.scenario, &missing) {
            plan.resolve_deferred_losses(&settings.scenario, &missing, now);
        }
        plan.postpone_blocked_losses(&settings.scenario, || state.list_unavailable_validators(settings));
        if plan.is_recovery_blocked(&settings.scenario, now.clock_ms) {
            plan.suspend_launch_faults();
        }
        (plan, now)
    }

    /// Requires `can_change_plan`. After an error, nothing has changed.
    pub(crate) fn propose_plan(&self, state: &mut State, mut plan: FaultPlan) -> Result<Version> {
        let (settings, start_time) = (self.get_settings(), Instant::now());
        let missing = state.list_missing_validators(settings, start_time);
        if plan.defer_new_losses(&state.plan, &settings.scenario, &missing) {
            state.links.deferral_time = start_time;
        }
        // A single machine stores only `history.json`, which it does when it applies the plan.
        if !self.has_other_machines() {
            let previous = (state.plan.clone(), state.fault_log.clone());
            state.set_plan(plan.clone());
            if let Err(error) = self.update_directives(state) {
                (state.plan, state.fault_log) = previous;
                return Err(error.context("no fault has started or ended"));
            }
        }
        let campaign = state.links.campaign.as_mut().expect("only the controller proposes");
        let version = campaign.proposer.propose_value(Some(plan));
        self.advance_campaign(state);
        Ok(version)
    }

    /// Returns once a majority has stored the changed plan. After a status of 504, that may still happen.
    pub(crate) async fn commit_change<T>(
        &self,
        change: impl FnOnce(&mut FaultPlan, Timestamp) -> Result<T, Problem>,
    ) -> Result<(T, CommittedChange), Problem> {
        self.wait_for_state(COMMIT_TIMEOUT, |state| state.can_change_plan() || !state.is_leading()).await;
        let (output, version, proposal_time) = {
            let state = &mut *self.state.lock();
            if !state.can_change_plan() {
                return Err(create_minority_problem());
            }
            let (mut plan, now) = self.prepare_change(state);
            let (output, proposal_time) = (change(&mut plan, now)?, Instant::now());
            (output, self.propose_plan(state, plan).map_err(create_server_problem)?, proposal_time)
        };
        // A later epoch's commit may lack this proposal.
        let is_committed = |state: &State| {
            let committed_version = state.get_committed_version();
            committed_version.epoch == version.epoch && committed_version >= version
        };
        self.wait_for_state(COMMIT_TIMEOUT, |state| is_committed(state) || !state.is_controller()).await;
        if !is_committed(&self.state.lock()) {
            let detail = "the change may or may not take effect: machines with more than half of the validators have \
                          not confirmed that they have stored it";
            return Err(Problem::new(StatusCode::GATEWAY_TIMEOUT, detail));
        }
        Ok((output, CommittedChange { version, proposal_time }))
    }

    /// Returns the hosts that have not confirmed that `change` is in force.
    pub(crate) async fn wait_until_applied(
        &self,
        change: &CommittedChange,
        waits_for_stopped: bool,
    ) -> Result<Vec<String>> {
        let (CommittedChange { version, proposal_time }, settings) = (change, self.get_settings());
        let is_settled = |remote: &RemoteMachine| {
            remote.settled.is_some_and(|(settled, time)| settled >= *version && time >= *proposal_time)
                || remote.is_lost_since(*proposal_time)
        };
        let (own_result, _) = tokio::join!(
            self.apply_plan_until(NodeStatus::has_applied_or_is_blocked),
            self.wait_for_state(APPLICATION_TIMEOUT, |state| !state.is_controller()
                || state.links.remotes.values().all(is_settled))
        );
        let is_applied_here = match own_result {
            Err(error) if !self.has_other_machines() => return Err(error),
            result => result.is_ok(),
        };
        if waits_for_stopped {
            let is_blocked = |state: &State| {
                state.has_blocked_node() || state.links.remotes.values().any(RemoteMachine::has_blocked_node)
            };
            self.wait_for_state(STOPPED_PROCESS_TIMEOUT, |state| !is_blocked(state)).await;
        }
        let state = self.state.lock();
        let has_confirmed = |machine: &usize| match state.links.remotes.get(machine) {
            Some(remote) => remote.applied_version >= *version && !remote.has_blocked_node(),
            None => is_applied_here && !state.has_blocked_node(),
        };
        let hosts = settings.placement.hosts.iter().enumerate();
        Ok(hosts.filter(|(machine, _)| !has_confirmed(machine)).map(|(_, host)| host.clone()).collect())
    }

    /// Polls the machines, and returns whether this one is the controller of a majority.
    pub(super) async fn confirm_majority(&self) -> bool {
        let poll_time = self.state.lock().links.poll_machines();
        let is_confirmed = |state: &State| state.is_controller() && state.links.is_confirmed_since(poll_time);
        self.wait_for_state(COMMIT_TIMEOUT, |state| is_confirmed(state) || !state.is_leading()).await;
        is_confirmed(&self.state.lock())
    }

    /// Waits for the responses to the last poll. With `waits_for_slow`, each machine then has answered or is unreachable.
    pub(crate) async fn wait_for_statuses(&self, waits_for_slow: bool) {
        let timeout =
            if waits_for_slow { 2 * compute_silence_timeout(self.get_settings()) } else { BRIEF_TIMEOUT };
        let poll_time = self.state.lock().links.poll_time;
        let has_answered = |remote: &RemoteMachine| {
            remote.attempt_time >= Some(poll_time) || remote.is_lost_since(poll_time)
        };
        self.wait_for_state(timeout, |state| {
            !state.is_controller() || state.links.remotes.values().all(has_answered)
        })
        .await;
    }

    /// Updates the remote statuses, so that `leader` selects the present one. A slow machine is not awaited.
    pub(crate) async fn refresh_statuses(&self) {
        self.state.lock().links.poll_machines();
        self.wait_for_statuses(false).await;
    }

    /// Makes the validators of several machines pending until they have every record that is confirmed now. A short
    /// outage of a link leaves them behind, and no supervisor need notice it.
    pub(crate) async fn start_catch_up(&self) -> Result<()> {
        if !self.has_other_machines() || !self.state.lock().is_controller() {
            return Ok(());
        }
        self.state.lock().links.poll_machines();
        self.wait_for_statuses(true).await;
        let validators = self.summarize_network().validators;
        let running_count = validators.iter().filter(|node| node.process == ProcessState::Running).count();
        let change = {
            let state = &mut *self.state.lock();
            // Without a quorum, no running validator may have the last commit.
            if running_count >= self.get_settings().get_quorum() {
                state.links.catch_up_height = self.read_confirmed_height(state);
            }
            CommittedChange {
                version: state.get_committed_version(),
                proposal_time: state.links.poll_machines(),
            }
        };
        self.wait_until_applied(&change, false).await.map(drop)
    }
}
