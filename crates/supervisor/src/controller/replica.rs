//! Every machine's side of the protocol: it votes, installs committed plans, and reports on its nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Json;
use axum::body::Bytes;
use axum::http::StatusCode;
use tokio::time::Instant;
use wildgate_api::Problem;
use wildgate_control::history::MachineHistory;
use wildgate_control::settings::Settings;
use wildgate_directory::data_dir::DataDir;
use wildgate_plan::{FaultPlan, PersistentFaultState};
use wildgate_scenario::fault::Disk;
use wildgate_types::Peer;

use super::messages::{ExchangeRequest, ExchangeResponse, Progress, Vote, decode_request};
use super::replica_file::ReplicaFile;
use super::{compute_heartbeat_interval, compute_silence_timeout};
use crate::control::{SupervisorExtractor, create_problem};
use crate::limits::get_validator_index;
use crate::node::NodeStatus;
use crate::replication::{Acceptor, Proposal, Request, Response, Version};
use crate::{NetworkClock, State, Supervisor};

/// How long a response waits for the nodes to acknowledge their directives. The next request waits behind it.
const ACKNOWLEDGEMENT_WAIT: Duration = Duration::from_millis(250);
/// A smaller lead over the controller's clock is taken for the delay of its request.
const MAX_CLOCK_LEAD_MS: u64 = 250;

/// The last response to a controller.
struct SentReport {
    id: u64,
    time: Instant,
    statuses: BTreeMap<Peer, NodeStatus>,
}

pub(crate) struct Replica {
    pub(super) acceptor: Acceptor<FaultPlan>,
    /// `None` on a single machine. Its restart is always a new launch, which needs only `history.json`.
    file: Option<ReplicaFile>,
    /// Of the committed proposal whose plan is `State::plan`; the default until there is one.
    installed_version: Version,
    /// Whether that proposal has this incarnation as a voter.
    is_voter: bool,
    /// Another machine that leads, and the time of its last request.
    pub(super) controller: Option<(usize, Instant)>,
    /// From when the timeout for this machine's next campaign runs.
    pub(super) election_timer_start: Instant,
    /// The installed plan was the latest committed one at some moment after this time.
    pub(super) confirmation_time: Option<Instant>,
    sent_report: Option<SentReport>,
    process_id: u64,
    /// Whether this supervisor has started before any node of the network, and so before any receipt.
    pub precedes_first_launch: bool,
}

impl Replica {
    pub fn open_replica(data_dir: &DataDir, settings: &Settings, history: &MachineHistory) -> Result<Self> {
        let (mut file, mut acceptor) = (None, None);
        if settings.placement.hosts.len() > 1 {
            let (opened_file, stored_acceptor) = ReplicaFile::open_files(data_dir, history.incarnation)?;
            (file, acceptor) = (Some(opened_file), stored_acceptor);
        }
        Ok(Self {
            acceptor: acceptor.unwrap_or_else(|| Acceptor::new(settings.machine, history.incarnation)),
            file,
            installed_version: Version::default(),
            is_voter: false,
            controller: None,
            election_timer_start: Instant::now(),
            confirmation_time: None,
            sent_report: None,
            process_id: rand::random(),
            precedes_first_launch: false,
        })
    }

    /// Increases whenever another directory may have run as this machine. `None` until the others have admitted this one.
    pub fn get_generation(&self) -> Option<u64> {
        if self.file.is_none() {
            Some(0)
        } else {
            self.acceptor.get_voter().generation.filter(|_| self.is_voter)
        }
    }

    /// No node runs before that.
    pub fn has_plan(&self) -> bool {
        self.installed_version != Version::default()
    }

    /// A time after which this incarnation was still the machine's voter, and had the latest plan.
    pub fn get_confirmation_time(&self) -> Option<Instant> {
        self.confirmation_time.filter(|_| self.is_voter)
    }

    /// The time of the report `id`, if it is the last one and recent. A request may have waited in a socket for long.
    fn find_report_time(&self, id: Option<u64>, settings: &Settings) -> Option<Instant> {
        let report = self.sent_report.as_ref().filter(|report| Some(report.id) == id)?;
        (report.time.elapsed() < compute_silence_timeout(settings)).then_some(report.time)
    }
}

impl State {
    /// Sets the plan, with the losses that only this machine knows of so far.
    pub(super) fn set_plan(&mut self, mut plan: FaultPlan) {
        plan.lasting.merge_facts(&self.history.lasting);
        plan.remove_expired_since(&self.plan, self.clock.get_time_ms());
        self.plan = plan;
    }

    fn find_unreported_state(&self) -> Option<PersistentFaultState> {
        let lasting = &self.history.lasting;
        let is_reported =
            match self.replica.acceptor.get_accepted().and_then(|proposal| proposal.value.as_ref()) {
                Some(plan) => plan.lasting.has_facts_of(lasting),
                None => false,
            };
        (!is_reported).then(|| lasting.clone())
    }

    fn complete_vote(&self, response: Option<Response<FaultPlan>>) -> Vote {
        let MachineHistory { was_ready, has_committed, first_incarnations, .. } = &self.history;
        Vote {
            response,
            running_launch: self
                .replica
                .has_plan()
                .then(|| (self.plan.launch_number, self.clock.get_time_ms())),
            has_run: *was_ready || *has_committed,
            process_id: self.replica.process_id,
            lasting: self.find_unreported_state(),
            first_incarnations: first_incarnations.clone(),
        }
    }
}

impl Supervisor {
    /// A machine that hears from its controller supports no other candidate, and none supports a replaced machine.
    fn refuses_probe(&self, state: &State, ExchangeRequest { sender, voter, .. }: &ExchangeRequest) -> bool {
        let settings = self.get_settings();
        // The machines get their last heartbeats at different times.
        let timeout = compute_silence_timeout(settings) - compute_heartbeat_interval(settings).mul_f64(1.5);
        let has_other_controller = state.replica.controller.is_some_and(|(machine, time)| {
            time.elapsed() < timeout && machine != sender.machine && Some(machine) != sender.failed_controller
        });
        let accepted = state.replica.acceptor.get_accepted();
        state.is_leading()
            || has_other_controller
            || accepted.is_some_and(|proposal| proposal.membership.is_replaced(sender.machine, *voter))
    }

    /// Handles a request of this machine's own campaign.
    pub(super) fn cast_own_vote(&self, state: &mut State, request: &ExchangeRequest) -> Vote {
        let response = self.call_acceptor(state, request);
        state.complete_vote(Some(response))
    }

    fn call_acceptor(&self, state: &mut State, request: &ExchangeRequest) -> Response<FaultPlan> {
        let Replica { acceptor, file, .. } = &mut state.replica;
        let store_acceptor = |next: &Acceptor<FaultPlan>| {
            let Some(file) = file else { return true };
            let result = self.environment.lock.check_held().and_then(|()| file.store_acceptor(next));
            result.inspect_err(|error| tracing::error!("{error:#}")).is_ok()
        };
        let (response, committed) = acceptor.handle_request(&request.request, store_acceptor);
        if let Some(proposal) =
            committed.filter(|proposal| proposal.version >= state.replica.installed_version)
        {
            self.install_proposal(state, proposal, request);
        }
        response
    }

    fn install_proposal(&self, state: &mut State, proposal: Proposal<FaultPlan>, request: &ExchangeRequest) {
        let (settings, Proposal { version, membership, value }) = (self.get_settings(), proposal);
        let Some(plan) = value else { return };
        let (clock_ms, voter) = (state.clock.get_time_ms(), state.replica.acceptor.get_voter());
        let report_time = state.replica.find_report_time(request.report_id, settings);
        if plan.launch_number != state.plan.launch_number
            || request.clock_ms > clock_ms
            || (report_time.is_some() && request.clock_ms + MAX_CLOCK_LEAD_MS < clock_ms)
        {
            state.clock = NetworkClock::new(request.clock_ms);
        }
        state.links.confirmed_height = state.links.confirmed_height.max(request.confirmed_height);
        state.links.catch_up_height = state.links.catch_up_height.max(request.catch_up_height);
        state.replica.confirmation_time = state.replica.confirmation_time.max(report_time);
        state.replica.precedes_first_launch |= request.initial_process_id == Some(state.replica.process_id);
        state.replica.is_voter = membership.is_voter(settings.machine, voter);
        if state.replica.is_voter && state.history.is_replacement.is_none() {
            tracing::info!(generation = voter.generation, "the other machines have admitted this one");
            (state.history.is_replacement, state.is_history_stored) =
                (Some(voter.generation > Some(0) || state.history.has_predecessor), false);
            if state.history.is_replacement == Some(true) {
                let validators = state.nodes.keys().copied().filter_map(get_validator_index);
                state.history.unproven_validators.extend(validators.map(|index| (index, Disk::Wipe)));
                // The other machines may be restored backups. `update_directives` clears the flag if the network is ready.
                (state.history.needs_round_jump, state.history.round_jump_seed) = (true, None);
            }
        }
        if state.replica.get_generation().is_some() {
            state.is_history_stored &= !std::mem::take(&mut state.history.is_launch_id_unused);
        }
        if version > std::mem::replace(&mut state.replica.installed_version, version) {
            state.is_history_stored &= std::mem::take(&mut state.history.first_incarnations).is_empty();
            state.set_plan(plan);
            // At once, because a short fault may expire before the next `send_directives`, which reports any error.
            let _ = self.update_directives(state);
            self.environment.status_changed.notify_one();
        }
    }

    /// Returns `None` for a refused probe.
    fn handle_remote_request(
        &self,
        state: &mut State,
        request: &ExchangeRequest,
    ) -> Option<Response<FaultPlan>> {
        match request.request {
            Request::Probe { .. } => {
                state.links.note_announcement(request.sender);
                if self.refuses_probe(state, request) {
                    return None;
                }
            }
            Request::Prepare { epoch, .. } | Request::Accept { epoch, .. } => {
                if epoch >= state.replica.acceptor.get_promised_epoch() {
                    self.end_campaign(state);
                    let is_leading = matches!(request.request, Request::Accept { .. });
                    state.replica.controller = is_leading.then(|| (request.sender.machine, Instant::now()));
                }
            }
        }
        Some(self.call_acceptor(state, request))
    }

    async fn wait_for_nodes(&self) -> Progress {
        let application = self.apply_plan_until(NodeStatus::has_applied_or_is_blocked);
        match tokio::time::timeout(ACKNOWLEDGEMENT_WAIT, application).await {
            Ok(Ok(())) => Progress::Applied,
            Ok(Err(_)) => Progress::Failed,
            Err(_) => Progress::Applying,
        }
    }

    /// Returns the id of the new report, its statuses, and whether those are all.
    fn record_report(
        &self,
        state: &mut State,
        previous_id: Option<u64>,
    ) -> (u64, Vec<(Peer, NodeStatus)>, bool) {
        let (id, statuses) = (rand::random(), BTreeMap::from_iter(self.list_local_statuses(state)));
        let previous = state.replica.sent_report.take();
        let previous = previous
            .filter(|report| Some(report.id) == previous_id && report.statuses.keys().eq(statuses.keys()));
        let is_changed = |(node, status): &(&Peer, &NodeStatus)| {
            previous.as_ref().is_none_or(|report| report.statuses[*node] != **status)
        };
        let changes =
            statuses.iter().filter(is_changed).map(|(node, status)| (*node, status.clone())).collect();
        state.replica.sent_report = Some(SentReport { id, time: Instant::now(), statuses });
        (id, changes, previous.is_none())
    }

    async fn handle_exchange(self: Arc<Self>, request: ExchangeRequest) -> ExchangeResponse {
        let (response, installed_version, is_from_controller, is_recent) = {
            let state = &mut *self.state.lock();
            let response = self.handle_remote_request(state, &request);
            let promised_epoch = state.replica.acceptor.get_promised_epoch();
            let is_from_controller =
                matches!(request.request, Request::Accept { epoch, .. } if epoch >= promised_epoch);
            let report_time = state.replica.find_report_time(request.report_id, self.get_settings());
            (response, state.replica.installed_version, is_from_controller, report_time.is_some())
        };
        self.protocol_advanced.notify_waiters();
        // A response to a new proposal must not delay its commit.
        let is_committed = matches!(request.request, Request::Accept { committed_version, .. } if committed_version == installed_version)
            && response.as_ref().is_some_and(|response| response.accepted_version <= installed_version);
        let progress = match (is_from_controller, is_recent && is_committed) {
            (true, true) => Some(self.wait_for_nodes().await),
            // Only a recent request confirms the plan, which a gateway needs for its start.
            (true, false) if !is_recent => Some(Progress::Applying),
            _ => None,
        };
        let state = &mut *self.state.lock();
        let (report_id, statuses, has_all_statuses) = if is_from_controller {
            let (id, statuses, has_all_statuses) = self.record_report(state, request.report_id);
            (Some(id), statuses, has_all_statuses)
        } else {
            (None, self.list_local_statuses(state), true)
        };
        let vote = state.complete_vote(response);
        ExchangeResponse { vote, installed_version, progress, report_id, statuses, has_all_statuses }
    }
}

pub(super) async fn answer_exchange(
    supervisor: SupervisorExtractor,
    body: Bytes,
) -> Result<Json<ExchangeResponse>, Problem> {
    let request = decode_request(&body).map_err(|error| create_problem(StatusCode::BAD_REQUEST, &error))?;
    Ok(Json(supervisor.0.handle_exchange(request).await))
}
