//! One persistent connection from a campaigning machine to each other, and what their responses have reported.
//!
//! A link has one request in flight. It sends the next one when the proposer has advanced, when a command polls the
//! machines, and otherwise once per heartbeat interval.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::Notify;
use tokio::time::{Instant, MissedTickBehavior};
use wildgate_control::control_client::create_persistent_client;
use wildgate_control::settings::Settings;
use wildgate_control::state::ProcessState;
use wildgate_directory::role::Role;
use wildgate_types::{Height, Peer};

use super::campaign::{Campaign, ProposerStep};
use super::messages::{
    Announcement, EXCHANGE_PATH, ExchangeRequest, ExchangeResponse, Progress, RequestEncoder,
};
use super::{compute_heartbeat_interval, compute_silence_timeout};
use crate::node::NodeStatus;
use crate::replication::{Phase, Version};
use crate::{State, Supervisor};

/// Longer than a small network's silence timeout, so that a slow link still delivers its statuses.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct RemoteMachine {
    link_wakeup: Arc<Notify>,
    /// When this changes, the link abandons its request and its connection.
    connection_number: u64,
    /// The link's, whose open connections the collection of the trace shares.
    client: Option<reqwest::Client>,
    /// The step of the last request. Without one, a request is due.
    sent_step: Option<ProposerStep>,
    /// The start of the request in flight.
    request_time: Option<Instant>,
    report_id: Option<u64>,
    pub is_reachable: bool,
    /// The start of the last request that has ended, with or without a response.
    pub attempt_time: Option<Instant>,
    /// The start of the last request that the machine has answered as this controller's follower.
    pub answer_time: Option<Instant>,
    /// The last plan that the machine has applied or has failed to, with the start of the request that showed it.
    pub settled: Option<(Version, Instant)>,
    pub applied_version: Version,
    /// The start of the last request after which the machine, as a voter, has reported the losses of its validators.
    witness_time: Option<Instant>,
    pub statuses: BTreeMap<Peer, NodeStatus>,
}

pub(crate) struct MachineLinks {
    pub(super) campaign: Option<Campaign>,
    pub(super) remotes: BTreeMap<usize, RemoteMachine>,
    encoder: RequestEncoder,
    /// The end of the last campaign.
    pub(super) close_time: Option<Instant>,
    /// The last call of `poll_machines`.
    pub(super) poll_time: Instant,
    /// The highest height that another machine has reported as confirmed.
    pub(super) confirmed_height: Height,
    /// The confirmed height at the latest `start_catch_up`.
    pub catch_up_height: Height,
    /// No deferred loss of the plan has started after this time.
    pub deferral_time: Instant,
}

impl RemoteMachine {
    fn close_connection(&mut self) {
        self.connection_number += 1;
        self.client = None;
        (self.sent_step, self.request_time, self.report_id) = (None, None, None);
        self.link_wakeup.notify_one();
    }
}

impl NodeStatus {
    fn get_confirmed_height(&self) -> Height {
        self.confirmed.max(self.past_confirmed).map_or(Height(0), |block| block.height)
    }

    /// Whether a change from `previous` may make a duty of the controller due. Heights change all the time.
    fn has_event_since(&self, previous: &Self) -> bool {
        (self.process, self.report.is_ready, self.is_log_unchecked)
            != (previous.process, previous.report.is_ready, previous.is_log_unchecked)
            || self.report.list_app_counters().ne(previous.report.list_app_counters())
    }
}

impl MachineLinks {
    pub fn new(settings: &Settings) -> Self {
        let others = (0..settings.placement.hosts.len()).filter(|machine| *machine != settings.machine);
        Self {
            campaign: None,
            remotes: others.map(|machine| (machine, RemoteMachine::default())).collect(),
            encoder: RequestEncoder::default(),
            close_time: None,
            poll_time: Instant::now(),
            confirmed_height: Height(0),
            catch_up_height: Height(0),
            deferral_time: Instant::now(),
        }
    }

    pub(super) fn wake_links(&self) {
        self.remotes.values().for_each(|remote| remote.link_wakeup.notify_one());
    }

    pub(super) fn close_connections(&mut self) {
        self.remotes.values_mut().for_each(RemoteMachine::close_connection);
        self.close_time = Some(Instant::now());
    }

    /// Sends each machine a request, and returns a time before all of them.
    pub(super) fn poll_machines(&mut self) -> Instant {
        self.remotes.values_mut().for_each(|remote| remote.sent_step = None);
        self.wake_links();
        self.poll_time = Instant::now();
        self.poll_time
    }

    /// Contacts the sender at once if it has started or returned. Its name may have another address by now.
    pub(super) fn note_announcement(&mut self, Announcement { machine, is_starting, .. }: Announcement) {
        let Some(remote) =
            self.remotes.get_mut(&machine).filter(|remote| is_starting || !remote.is_reachable)
        else {
            return;
        };
        remote.close_connection();
        if is_starting {
            (remote.is_reachable, remote.witness_time) = (false, None);
            remote.statuses.clear();
        }
        if let Some(campaign) = &mut self.campaign {
            campaign.proposer.clear_failure(machine);
        }
    }

    /// Treats each request that has waited for the silence timeout as failed. A later response still counts.
    pub(super) fn fail_silent_links(&mut self, settings: &Settings) {
        let Some(campaign) = &mut self.campaign else { return };
        let timeout = compute_silence_timeout(settings);
        for (machine, remote) in &mut self.remotes {
            if remote.request_time.is_some_and(|time| time.elapsed() > timeout) {
                remote.is_reachable = false;
                campaign.proposer.handle_failure(*machine);
            }
        }
    }

    /// Whether a majority has answered requests that this controller has sent since `time`.
    pub(super) fn is_confirmed_since(&self, time: Instant) -> bool {
        let has_answered =
            |machine| self.remotes.get(&machine).is_none_or(|remote| remote.answer_time >= Some(time));
        self.campaign.as_ref().is_some_and(|campaign| campaign.proposer.is_sufficient(has_answered))
    }

    /// `None` unless the link to `machine` is open and has been answered.
    pub fn get_client(&self, machine: usize) -> Option<reqwest::Client> {
        self.remotes.get(&machine).filter(|remote| remote.is_reachable)?.client.clone()
    }

    pub fn list_unreachable(&self) -> impl Iterator<Item = usize> {
        self.remotes.iter().filter(|(_, remote)| !remote.is_reachable).map(|(machine, _)| *machine)
    }

    /// The validators of other machines that may have lost their disks before `time` without this machine's knowledge.
    pub fn list_missing_validators(
        &self,
        Settings { scenario, placement, .. }: &Settings,
        time: Instant,
    ) -> BTreeSet<u16> {
        let is_missing = |index: &u16| {
            let remote = self.remotes.get(&placement.get_machine(Role::Validator.to_identity(*index)));
            remote.is_some_and(|remote| !(remote.is_reachable && remote.witness_time >= Some(time)))
        };
        (0..scenario.get_node_count(Role::Validator)).filter(is_missing).collect()
    }

    pub fn list_unchecked_nodes(&self) -> impl Iterator<Item = Peer> {
        let statuses = self.remotes.values().flat_map(|remote| &remote.statuses);
        statuses.filter(|(_, status)| status.is_log_unchecked).map(|(node, _)| *node)
    }

    pub fn list_remote_statuses(&self) -> impl Iterator<Item = &NodeStatus> {
        self.remotes.values().flat_map(|remote| remote.statuses.values())
    }

    pub fn get_node_status(&self, machine: usize, identity: Peer) -> Cow<'_, NodeStatus> {
        let remote = self.remotes.get(&machine);
        let mut status =
            remote.and_then(|remote| remote.statuses.get(&identity)).map(Cow::Borrowed).unwrap_or_default();
        if remote.is_some_and(|remote| !remote.is_reachable) {
            let status = status.to_mut();
            (status.process, status.pid, status.report.is_ready) = (ProcessState::Unreachable, None, false);
        }
        status
    }

    /// Returns whether a duty of the controller may have become due.
    fn record_response(&mut self, machine: usize, phase: Phase, response: Option<ExchangeResponse>) -> bool {
        let (Some(campaign), Some(remote)) = (&mut self.campaign, self.remotes.get_mut(&machine)) else {
            return false;
        };
        let request_time = remote.request_time.take();
        let mut has_event =
            std::mem::replace(&mut remote.is_reachable, response.is_some()) != response.is_some();
        remote.attempt_time = request_time;
        let Some(ExchangeResponse {
            vote,
            installed_version,
            progress,
            report_id,
            statuses,
            has_all_statuses,
        }) = response
        else {
            campaign.proposer.handle_failure(machine);
            return has_event;
        };
        if has_all_statuses {
            remote.statuses.retain(|node, _| statuses.iter().any(|(other, _)| other == node));
        }
        for (node, status) in statuses {
            self.confirmed_height = self.confirmed_height.max(status.get_confirmed_height());
            has_event |= remote.statuses.get(&node).is_none_or(|previous| status.has_event_since(previous));
            remote.statuses.insert(node, status);
        }
        has_event |= vote.lasting.is_some();
        campaign.handle_vote(machine, phase, vote);
        remote.report_id = report_id;
        remote.answer_time = remote.answer_time.max(request_time.filter(|_| report_id.is_some()));
        match progress {
            Some(Progress::Applying) => remote.sent_step = None,
            Some(Progress::Applied | Progress::Failed) => {
                remote.settled = request_time.map(|time| (installed_version, time))
            }
            None => {}
        }
        if progress == Some(Progress::Applied) {
            remote.applied_version = installed_version;
            has_event |= remote.witness_time < Some(self.deferral_time);
            remote.witness_time = request_time.filter(|_| campaign.proposer.is_voter(machine));
        }
        has_event
    }
}

impl State {
    /// The height of the last block with records that a gateway is known to have confirmed.
    pub(crate) fn get_confirmed_height(&self) -> Height {
        let heights = self.nodes.values().map(|node| node.handle.status.borrow().get_confirmed_height());
        heights.fold(self.links.confirmed_height, Height::max)
    }
}

impl Supervisor {
    pub(super) fn spawn_links(self: &Arc<Self>) {
        for (machine, remote) in &self.state.lock().links.remotes {
            tokio::spawn(Arc::clone(self).run_link(*machine, Arc::clone(&remote.link_wakeup)));
        }
    }

    async fn run_link(self: Arc<Self>, machine: usize, wakeup: Arc<Notify>) {
        let get_connection_number = || self.state.lock().links.remotes[&machine].connection_number;
        loop {
            while self.state.lock().links.campaign.is_none() {
                wakeup.notified().await;
            }
            let connection_number = get_connection_number();
            let is_closed = || get_connection_number() != connection_number;
            if let Err(error) = self.run_connection(machine, &wakeup, is_closed).await {
                return tracing::error!(machine, "cannot create a link: {error:#}");
            }
        }
    }

    /// Returns once `is_closed` holds.
    async fn run_connection(
        &self,
        machine: usize,
        wakeup: &Notify,
        is_closed: impl Fn() -> bool,
    ) -> Result<()> {
        let settings = self.get_settings();
        let client = create_persistent_client(&self.instance_id)?;
        self.state.lock().links.remotes.entry(machine).or_default().client = Some(client.clone());
        let url = reqwest::Url::parse(&(self.addresses.get_control_url(machine) + EXCHANGE_PATH))?;
        // The machines' heartbeats are spread over the interval.
        let interval = compute_heartbeat_interval(settings);
        let offset = interval * (machine as u32 + 1) / settings.placement.hosts.len() as u32;
        let mut heartbeats = tokio::time::interval_at(Instant::now() + offset, interval);
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut is_heartbeat_due = false;
        while !is_closed() {
            let Some((phase, request)) = self.take_request(machine, is_heartbeat_due) else {
                is_heartbeat_due =
                    tokio::select! { _ = heartbeats.tick() => true, () = wakeup.notified() => false };
                continue;
            };
            is_heartbeat_due = false;
            let body = self.state.lock().links.encoder.encode_request(&request)?;
            let request = client.post(url.clone()).bearer_auth(&settings.control_token).body(body);
            let exchange =
                async { request.timeout(EXCHANGE_TIMEOUT).send().await?.error_for_status()?.json().await };
            let wait_for_close = async {
                while !is_closed() {
                    wakeup.notified().await;
                }
            };
            let result = tokio::select! { biased; () = wait_for_close => break, result = exchange => result };
            let response = result.inspect_err(|error| tracing::debug!(machine, %error, "no response")).ok();
            let state = &mut *self.state.lock();
            if state.links.record_response(machine, phase, response) {
                self.environment.status_changed.notify_one();
            }
            self.advance_campaign(state);
        }
        Ok(())
    }

    fn take_request(&self, machine: usize, is_heartbeat_due: bool) -> Option<(Phase, ExchangeRequest)> {
        let state = &mut *self.state.lock();
        let step = state.links.campaign.as_ref()?.proposer.get_step();
        let remote = state.links.remotes.get_mut(&machine)?;
        if remote.sent_step.replace(step) == Some(step) && !is_heartbeat_due {
            return None;
        }
        remote.request_time = Some(Instant::now());
        let report_id = remote.report_id;
        let request = state.create_exchange_request(self.get_settings().machine, machine)?;
        Some((step.0, ExchangeRequest { report_id, ..request }))
    }
}
