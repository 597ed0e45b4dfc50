//! Keeps the fault plan and the gateways' placement equal on the machines of one network.
//!
//! Machines are ranked from the least busy to the busiest, and the first reachable one is
//! the coordinator. It alone changes the fault plan, sends it to the others after each change and once a
//! second, and collects their statuses.
//! A machine that stops hearing from a lower rank takes over. Each machine ends expired faults itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::body::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;
use wildgate_control::history::{Incarnation, MachineHistory};
use wildgate_control::plan::{Adoption, FaultPlan, MajorityCount};
use wildgate_control::settings::Settings;
use wildgate_control::state::ProcessState;
use wildgate_node::data_dir::{KeyFile, write_json_durably};
use wildgate_node::role::Role;
use wildgate_types::{Digest, Height, Peer};

use crate::node::NodeStatus;
use crate::sockets::Listeners;
use crate::{NetworkClock, State, Supervisor};

pub(crate) const PLAN_PATH: &str = "/v1/machine/plan";
const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(10);
const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(3);
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(4);
/// Added per rank, so that one machine takes over before the next one tries.
const TAKEOVER_STAGGER: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
pub(crate) struct MachineMessage<T> {
    network_id: Digest,
    pub machine: usize,
    pub body: T,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PlanUpdate {
    clock_ms: u64,
    plan: FaultPlan,
    confirmed_height: Height,
    catch_up_height: Height,
    /// Whether the response waits for the nodes' acknowledgements, and not only for the stored plan.
    waits_for_nodes: bool,
    /// The sender and the machines that are not silent toward it hold at most half of the validators.
    #[serde(default)]
    is_in_minority: bool,
    /// From a replacement that asks for the first incarnations: the hash of those that it knows.
    incarnations_hash: Option<u64>,
    /// The sender's, if it is a replacement that has not yet reached a majority.
    new_incarnation: Option<Incarnation>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PlanResponse {
    /// Present if the machine's plan differs from the one that it was sent.
    update: Option<PlanUpdate>,
    statuses: Vec<(Peer, NodeStatus)>,
    is_witness: bool,
    /// Present if they differ from the update's `incarnations_hash`.
    first_incarnations: Option<BTreeMap<usize, Incarnation>>,
    /// The responder's `MachineHistory::replacements` of the sender's machine.
    #[serde(default)]
    replacements: Vec<Incarnation>,
}

enum AwaitedMachines {
    All,
    Responsive,
}

#[derive(Default)]
struct RemoteMachine {
    is_reachable: bool,
    last_response_time: Option<Instant>,
    /// An exchange has failed, and no response has arrived since its start.
    is_silent: bool,
    /// The start of the latest exchange that the machine has answered as a witness.
    witness_time: Option<Instant>,
    statuses: BTreeMap<Peer, NodeStatus>,
}

pub(crate) struct MachineLinks {
    /// By machine index.
    ranks: Vec<usize>,
    own_rank: usize,
    /// The highest height that another machine has reported as confirmed.
    confirmed_height: Height,
    /// The confirmed height at the latest `start_catch_up` on any machine.
    pub catch_up_height: Height,
    /// When this machine last sent a plan that machines with more than half of the validators answered.
    pub majority_clock_ms: u64,
    /// No deferred loss of the plan has started after this time.
    pub deferral_time: Instant,
    /// Counts the times that another machine's plan has replaced this one's.
    pub replacement_count: u64,
    /// Another machine has reported a later replacement of this one.
    pub has_successor: bool,
    /// The last coordinator that was heard from, and when.
    coordinator: Option<(usize, Instant)>,
    /// From that coordinator's last update.
    is_coordinator_in_minority: bool,
    remotes: BTreeMap<usize, RemoteMachine>,
}

impl MachineLinks {
    pub fn new(settings: &Settings) -> Self {
        let own_index = settings.machine;
        let others = (0..settings.placement.hosts.len()).filter(|machine| *machine != own_index);
        let ranked_machines = settings.placement.rank_machines(&settings.scenario);
        let mut ranks = vec![0; ranked_machines.len()];
        for (rank, machine) in ranked_machines.iter().enumerate() {
            ranks[*machine] = rank;
        }
        let own_rank = ranks[own_index];
        Self {
            ranks,
            own_rank,
            confirmed_height: Height(0),
            catch_up_height: Height(0),
            majority_clock_ms: 0,
            deferral_time: Instant::now(),
            replacement_count: 0,
            has_successor: false,
            coordinator: (own_rank > 0).then(|| (ranked_machines[0], Instant::now())),
            is_coordinator_in_minority: false,
            remotes: others.map(|machine| (machine, RemoteMachine::default())).collect(),
        }
    }

    /// `None` if this machine is the coordinator.
    pub fn get_coordinator(&self) -> Option<usize> {
        let timeout = TAKEOVER_TIMEOUT + TAKEOVER_STAGGER * self.own_rank as u32;
        self.coordinator.filter(|(_, time)| time.elapsed() < timeout).map(|(machine, _)| machine)
    }

    pub fn take_over(&mut self) {
        self.coordinator = None;
    }

    pub fn list_unreachable(&self) -> impl Iterator<Item = usize> {
        self.remotes.iter().filter(|(_, remote)| !remote.is_reachable).map(|(machine, _)| *machine)
    }

    /// The machines that are unreachable, or have a stopped process that has not acknowledged the plan.
    pub fn list_unconfirmed(&self) -> impl Iterator<Item = usize> {
        let is_confirmed = |remote: &RemoteMachine| {
            remote.is_reachable && remote.statuses.values().all(|status| status.blocked_revision.is_none())
        };
        self.remotes.iter().filter(move |(_, remote)| !is_confirmed(remote)).map(|(machine, _)| *machine)
    }

    /// Whether this machine forwards requests to a coordinator that reaches no majority, as in a partial partition.
    pub fn has_minority_coordinator(&self) -> bool {
        self.get_coordinator().is_some() && self.is_coordinator_in_minority
    }

    fn is_in_minority(&self, Settings { scenario, placement, machine, .. }: &Settings) -> bool {
        let mut majority = MajorityCount::new(placement, scenario.get_node_count(Role::Validator));
        let others = self.remotes.iter().filter(|(_, remote)| !remote.is_silent).map(|(machine, _)| machine);
        !others.chain([machine]).any(|machine| majority.add_machine(*machine, true))
    }

    /// Drops what an earlier supervisor of `machine` has reported.
    pub fn forget_machine(&mut self, machine: usize) {
        self.remotes.entry(machine).and_modify(|remote| *remote = RemoteMachine::default());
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

    pub fn list_remote_statuses(&self) -> impl Iterator<Item = &NodeStatus> {
        self.remotes.values().flat_map(|remote| remote.statuses.values())
    }

    pub fn get_node_status(&self, machine: usize, identity: Peer) -> NodeStatus {
        let remote = self.remotes.get(&machine);
        let mut status =
            remote.and_then(|remote| remote.statuses.get(&identity)).cloned().unwrap_or_default();
        if remote.is_some_and(|remote| !remote.is_reachable) {
            (status.process, status.pid, status.report.is_ready) = (ProcessState::Unreachable, None, false);
        }
        status
    }
}

impl State {
    /// The height of the last block with records that a gateway is known to have confirmed.
    pub(crate) fn get_confirmed_height(&self) -> Height {
        let get_height = |status: &NodeStatus| Some(status.confirmed.max(status.past_confirmed)?.height);
        let local_heights = self.nodes.values().filter_map(|node| get_height(&node.handle.status.borrow()));
        let heights = local_heights.chain(self.links.list_remote_statuses().filter_map(get_height));
        heights.fold(self.links.confirmed_height, Height::max)
    }

    fn build_update(&self) -> PlanUpdate {
        PlanUpdate {
            clock_ms: self.clock.get_time_ms(),
            plan: self.plan.clone(),
            confirmed_height: self.get_confirmed_height(),
            catch_up_height: self.links.catch_up_height,
            waits_for_nodes: true,
            is_in_minority: false,
            incarnations_hash: self.compute_incarnations_hash(),
            new_incarnation: self.history.lacks_lasting_state.then_some(self.history.incarnation),
        }
    }

    fn merge_update(
        &mut self,
        PlanUpdate { clock_ms, plan, confirmed_height, catch_up_height, .. }: PlanUpdate,
        is_from_coordinator: bool,
    ) {
        let has_same_version = self.plan.version == plan.version;
        let is_replaced = self.plan.merge_from(plan);
        self.links.replacement_count += u64::from(is_replaced);
        if is_replaced || (is_from_coordinator && has_same_version) {
            self.links.deferral_time = Instant::now();
            self.clock = NetworkClock::new(clock_ms);
            // The clock of a later launch is behind.
            self.links.majority_clock_ms = self.links.majority_clock_ms.min(clock_ms);
        }
        self.links.confirmed_height = self.links.confirmed_height.max(confirmed_height);
        self.links.catch_up_height = self.links.catch_up_height.max(catch_up_height);
    }
}

impl Supervisor {
    pub(crate) async fn exchange_with_machines(self: &Arc<Self>) -> Result<()> {
        if self.get_settings().placement.hosts.len() == 1 {
            return std::future::pending().await;
        }
        tokio::try_join!(self.repeat_exchange(), self.repeat_registration(), self.grant_permits().map(Ok))
            .map(drop)
    }

    async fn repeat_exchange(self: &Arc<Self>) -> Result<()> {
        loop {
            if self.state.lock().links.get_coordinator().is_none() {
                self.spawn_replication();
            }
            tokio::time::sleep(EXCHANGE_INTERVAL).await;
        }
    }

    async fn repeat_registration(&self) -> Result<()> {
        while self.state.lock().history.is_replacement.is_none() {
            tokio::time::sleep(EXCHANGE_INTERVAL).await;
            self.register_machine().await?;
        }
        while self.state.lock().history.lacks_lasting_state && !self.replicate_to_majority().await {
            tokio::time::sleep(EXCHANGE_INTERVAL).await;
        }
        let state = &mut *self.state.lock();
        self.store_history(
            state,
            MachineHistory { lacks_lasting_state: false, ..state.build_history(&state.plan) },
        )
    }

    /// Starts after this machine's index, so that machines that call in this order have different targets.
    pub(crate) fn list_other_machines(&self) -> Vec<usize> {
        let Settings { placement, machine, .. } = self.get_settings();
        (machine + 1..placement.hosts.len()).chain(0..*machine).collect()
    }

    pub(crate) fn encode_message(&self, body: impl Serialize) -> Bytes {
        let (network_id, machine) = (self.addresses.network_id, self.get_settings().machine);
        wildgate_node::node_process::encode_line(&MachineMessage { network_id, machine, body }).into()
    }

    pub(crate) async fn call_machine<R: DeserializeOwned>(
        &self,
        machine: usize,
        path: &str,
        message: Bytes,
    ) -> Option<R> {
        let request =
            self.http.post(self.addresses.get_control_url(machine) + path).timeout(EXCHANGE_TIMEOUT);
        let request = request
            .bearer_auth(&self.get_settings().control_token)
            .header("content-type", "application/json");
        let result = async { request.body(message).send().await?.error_for_status()?.json().await }.await;
        result.inspect_err(|error| tracing::debug!(machine, %error, "no response")).ok()
    }

    pub(crate) fn check_sender<T>(&self, message: &MachineMessage<T>) -> Result<()> {
        let (received, own) = (message.network_id, self.addresses.network_id);
        ensure!(received == own, "network_id is {received}; this machine belongs to network {own}");
        let machine_count = self.get_settings().placement.hosts.len();
        ensure!(
            message.machine < machine_count,
            "machine is {}; expected less than {machine_count}",
            message.machine
        );
        Ok(())
    }

    /// Updates the remote statuses, so that `leader` selects the present one. A slow machine is not awaited.
    pub(crate) async fn refresh_statuses(&self) {
        let _ = tokio::time::timeout(REFRESH_TIMEOUT, self.replicate_plan()).await;
    }

    /// Makes the validators of several machines pending until they have every record that is confirmed now. A short
    /// outage of a link leaves them behind, and no supervisor need notice it.
    pub(crate) async fn start_catch_up(&self) -> Result<()> {
        if self.get_settings().placement.hosts.len() == 1 {
            return Ok(());
        }
        self.replicate_plan().await;
        let validators = self.get_network_state().validators;
        let running_count = validators.iter().filter(|node| node.process == ProcessState::Running).count();
        // Without a quorum, no running validator may have the last commit.
        if running_count >= self.get_settings().get_quorum() {
            let state = &mut *self.state.lock();
            state.links.catch_up_height = state.get_confirmed_height();
        }
        self.apply_plan_everywhere().await
    }

    pub(crate) fn spawn_replication(self: &Arc<Self>) {
        // A short fault may expire before the task runs.
        let (supervisor, update) = (Arc::clone(self), self.state.lock().build_update());
        tokio::spawn(async move { supervisor.exchange_plan(update, AwaitedMachines::All, || {}).await });
    }

    /// Returns once the plan is in force on every machine that responds.
    pub(crate) async fn replicate_plan(&self) {
        let update = self.state.lock().build_update();
        self.exchange_plan(update, AwaitedMachines::All, || {}).await;
    }

    /// As `replicate_plan`, but waits only `REFRESH_TIMEOUT` for a machine that has already left an exchange unanswered.
    pub(crate) async fn replicate_to_responsive_machines(&self) {
        let update = self.state.lock().build_update();
        self.exchange_plan(update, AwaitedMachines::Responsive, || {}).await;
    }

    async fn wait_until_silent(&self, machine: usize) {
        // The plan must still be sent, because the machine may have returned.
        tokio::time::sleep(REFRESH_TIMEOUT).await;
        while !self.state.lock().links.remotes[&machine].is_silent {
            tokio::time::sleep(SILENCE_CHECK_INTERVAL).await;
        }
    }

    /// Returns `true` as soon as machines with more than half of the validators have stored the plan.
    pub(crate) async fn replicate_to_majority(&self) -> bool {
        let (sender, mut has_majority) = watch::channel(false);
        let update = PlanUpdate { waits_for_nodes: false, ..self.state.lock().build_update() };
        let exchange = self.exchange_plan(update, AwaitedMachines::All, || _ = sender.send_replace(true));
        tokio::select! {
            biased;
            _ = tokio::time::timeout(MAJORITY_TIMEOUT, exchange) => {}
            _ = has_majority.wait_for(|has_majority| *has_majority) => {}
        }
        *sender.borrow()
    }

    /// Calls `on_majority` once the machines that have answered, and this one, are a majority.
    async fn exchange_plan(&self, update: PlanUpdate, awaited: AwaitedMachines, on_majority: impl Fn()) {
        let Settings { scenario, placement, machine, .. } = self.get_settings();
        if placement.hosts.len() == 1 {
            return on_majority();
        }
        let (validator_count, start_time) = (scenario.get_node_count(Role::Validator), Instant::now());
        let majority = Mutex::new(MajorityCount::new(placement, validator_count));
        let (own_machine, sent_version) = (*machine, update.plan.version);
        let count_machine = |state: &mut State, machine, is_witness| {
            if majority.lock().add_machine(machine, is_witness) {
                // A response may have set the clock since the plan was sent.
                let elapsed_ms = start_time.elapsed().as_millis() as u64;
                let send_ms = state.clock.get_time_ms().saturating_sub(elapsed_ms);
                state.links.majority_clock_ms = state.links.majority_clock_ms.max(send_ms);
                let coordinator = state.links.get_coordinator().is_none().then_some(own_machine);
                state.plan.record_majority(sent_version, coordinator);
                on_majority();
            }
        };
        let is_witness = self.state.lock().history.is_witness();
        count_machine(&mut self.state.lock(), own_machine, is_witness);
        let handle_response = |machine, response: Option<PlanResponse>| {
            let state = &mut *self.state.lock();
            let remote = state.links.remotes.entry(machine).or_default();
            remote.is_reachable = response.is_some();
            if remote.is_reachable {
                remote.last_response_time = Some(Instant::now());
            }
            remote.is_silent =
                !remote.is_reachable && (remote.is_silent || remote.last_response_time < Some(start_time));
            let Some(PlanResponse { update, statuses, is_witness, first_incarnations, replacements }) =
                response
            else {
                return;
            };
            remote.statuses = statuses.into_iter().collect();
            remote.witness_time = remote.witness_time.max(Some(start_time)).filter(|_| is_witness);
            state.links.has_successor |= state.history.has_successor(&replacements);
            if let Some(incarnations) = first_incarnations {
                state.is_history_stored &= !state.history.merge_incarnations(&incarnations);
            }
            if let Some(update) = update {
                state.merge_update(update, false);
            }
            count_machine(state, machine, is_witness);
        };
        let is_in_minority = self.state.lock().links.is_in_minority(self.get_settings());
        let message = self.encode_message(PlanUpdate { is_in_minority, ..update });
        let call_machine = async |machine| {
            tokio::select! {
                response = self.call_machine(machine, PLAN_PATH, message.clone()) => handle_response(machine, response),
                () = self.wait_until_silent(machine), if matches!(awaited, AwaitedMachines::Responsive) => {}
            }
        };
        join_all(self.list_other_machines().into_iter().map(|machine| call_machine(machine))).await;
        self.environment.status_changed.notify_one();
    }

    pub(crate) async fn handle_plan_update(
        &self,
        message: MachineMessage<PlanUpdate>,
    ) -> Result<PlanResponse> {
        self.check_sender(&message)?;
        let MachineMessage { machine, body: update, .. } = message;
        let PlanUpdate { waits_for_nodes, incarnations_hash, .. } = update;
        let plan = update.plan.clone();
        {
            let state = &mut *self.state.lock();
            let links = &mut state.links;
            let rank = links.ranks[machine];
            let is_coordinator = rank < links.own_rank
                && links.get_coordinator().is_none_or(|known| rank <= links.ranks[known]);
            if is_coordinator {
                links.coordinator = Some((machine, Instant::now()));
                links.is_coordinator_in_minority = update.is_in_minority;
            }
            if let Some(incarnation) = update.new_incarnation {
                state.is_history_stored &= !state.history.record_replacement(machine, incarnation);
            }
            state.merge_update(update, is_coordinator);
        }
        if waits_for_nodes {
            // One stopped process must not make the whole machine unreachable.
            self.apply_plan_until(|_, status, revision| status.has_applied_or_is_blocked(revision)).await?;
        } else {
            self.send_directives()?;
        }
        let state = self.state.lock();
        let update = (state.plan != plan).then(|| state.build_update());
        Ok(PlanResponse {
            update,
            statuses: self.list_local_statuses(&state),
            is_witness: state.history.is_witness(),
            first_incarnations: incarnations_hash
                .and_then(|hash| state.find_differing_incarnations(self.get_settings().machine, hash)),
            replacements: state.history.replacements.get(&machine).cloned().unwrap_or_default(),
        })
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
        // The new adoption must outrank those that this machine has missed.
        ensure!(
            self.replicate_to_majority().await,
            "cannot adopt gateway {index}: the machines that answer hold at most half of the validators"
        );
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
            // The gateway has run elsewhere, so this is not its first start.
            self.state.lock().history.started_nodes.insert(identity);
            self.add_node(identity, key_file.keys, listeners);
        }
        {
            let state = &mut *self.state.lock();
            if let Some(permit) = state.nodes.get_mut(&identity).and_then(|node| node.permit.as_mut()) {
                permit.request_restart_if_superseded();
            }
            let adoptions = &mut state.plan.lasting.gateway_adoptions;
            let sequence = adoptions.get(&index).map_or(0, |adoption| adoption.sequence + 1);
            adoptions.insert(index, Adoption { sequence, machine: settings.machine });
        }
        self.apply_plan().await?;
        self.replicate_plan().await;
        self.wait_for_gateway_starts(|other| other == index).await.context("the gateway is adopted")?;
        let gateway = self.get_network_state().gateways.swap_remove(index.into());
        let cause = gateway.failure.unwrap_or_default();
        ensure!(
            gateway.process != ProcessState::Failed,
            "gateway {index} is adopted, but did not start: {cause}"
        );
        Ok(self.addresses.get_node_url(identity, &self.state.lock().plan.lasting))
    }
}
