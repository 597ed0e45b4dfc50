//! Advances the fault plan in time, applies it to the local nodes, and keeps the stored files current.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use wildgate_control::descriptor::NetworkDescriptor;
use wildgate_control::history::MachineHistory;
use wildgate_control::state::ProcessState;
use wildgate_directives::AddressBook;
use wildgate_directory::data_dir::{remove_file, write_json_durably};
use wildgate_directory::role::Role;
use wildgate_node::{NodeConfig, ShareTenure, get_unix_time_ms};
use wildgate_plan::effects::{NodeEffects, compute_effects};
use wildgate_plan::{FaultPlan, Timestamp};
use wildgate_scenario::fault::{Disk, FaultRecord};
use wildgate_types::{Height, NodeKeys, Peer, Rank, ValidatorIndex};

use crate::controller::compute_silence_timeout;
use crate::gateway_ownership::GatewayOwnership;
use crate::legacy_leaks::FETCHING_OPERATOR;
use crate::modification_times::advance_modification_times;
use crate::node::{Directive, NodeStatus, spawn_node};
use crate::sockets::Listeners;
use crate::{LifecyclePhase, LocalNode, State, Supervisor};

/// How long a node may take to acknowledge a directive before the supervisor stops waiting for it.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(20);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// Coalesces the status changes of many nodes that start together.
const COALESCE_INTERVAL: Duration = Duration::from_millis(5);
/// A scheduled fault stays due while the history cannot be stored.
const STORE_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_LOGGED_FAULT_COUNT: usize = 4_000;

impl LocalNode {
    /// Whether it is under a fault that lets it lag, or has not yet had the heal number `heal_count`.
    fn may_be_behind(&self, heal_count: u64) -> bool {
        self.can_lag || self.handle.directive.borrow().heal_count != heal_count
    }

    /// A validator whose faults end, or that is healed, must catch up to `confirmed_height`, and any other to `min_height`.
    fn compute_catch_up_height(
        &self,
        effects: &NodeEffects,
        heal_count: u64,
        confirmed_height: Height,
        min_height: Height,
    ) -> Height {
        if effects.can_lag {
            Height(0)
        } else if self.may_be_behind(heal_count) {
            confirmed_height
        } else {
            self.handle.directive.borrow().faults.catch_up_height.max(min_height)
        }
    }

    fn update_directive(&mut self, effects: NodeEffects, losses: Vec<(u64, Disk)>, mut next: Directive) {
        let new_crashes = effects.crashes.iter().filter(|(id, _)| !self.crash_ids.contains(id));
        let new_losses = losses.iter().filter(|(number, _)| *number > self.loss_number);
        if let Some(disk) = new_crashes.chain(new_losses).map(|(_, disk)| *disk).max() {
            let is_previous_applied = self.handle.status.borrow().crash_count == next.crash_count;
            next.disk = if is_previous_applied { disk } else { disk.max(next.disk) };
            next.crash_count += 1;
        }
        self.crash_ids = effects.crashes.iter().map(|(id, _)| *id).collect();
        self.loss_number = losses.iter().map(|(number, _)| *number).fold(self.loss_number, u64::max);
        self.can_lag = effects.can_lag;
        (next.is_paused, next.faults) = (effects.is_paused, effects.faults);
        self.handle.directive.send_if_modified(|directive| {
            let is_changed = *directive != next;
            *directive = Directive { revision: next.revision + u64::from(is_changed), ..next };
            is_changed
        });
    }
}

impl State {
    /// The history with the lasting state of `plan`.
    pub(crate) fn build_history(&self, plan: &FaultPlan) -> MachineHistory {
        MachineHistory { lasting: plan.lasting.clone(), ..self.history.clone() }
    }

    /// The history, with the last blocks of the gateway processes that have ended.
    pub(crate) fn collect_history(&self) -> MachineHistory {
        let mut history = self.build_history(&self.plan);
        for (identity, node) in &self.nodes {
            let status = node.handle.status.borrow();
            // The proof of a gateway's fence covers all earlier receipts.
            history.has_durable_proofs |= matches!(identity, Peer::Producer(_)) && status.report.is_ready;
            // A restored log has a height before any validator has stored its voting state.
            history.has_committed |= status.report.is_ready && status.report.committed_height.0 > 0;
            if let Some(block) = status.past_confirmed {
                history.record_confirmation(block);
            }
        }
        history
    }

    /// Logs the faults that started or ended since the last call.
    fn update_fault_log(&mut self) {
        self.has_observed_launch |= self.replica.has_plan() && self.plan.ready_clock_ms.is_none();
        let now_ms = get_unix_time_ms();
        let mut started: BTreeMap<_, _> =
            self.plan.list_records().map(|record| (record.id, record)).collect();
        for record in self.fault_log.iter_mut().filter(|record| record.end_unix_ms.is_none()) {
            if let Some(active) = started.get(&record.id).filter(|active| active.fault == record.fault) {
                record.is_disk_change_deferred = active.is_disk_change_deferred;
                started.remove(&record.id);
            } else {
                tracing::info!("fault {} ended: {record}", record.id);
                record.end_unix_ms = Some(now_ms);
            }
        }
        for record in started.into_values() {
            tracing::info!("fault {} started: {record}", record.id);
            self.fault_log.push_back(FaultRecord { start_unix_ms: now_ms, ..record.clone() });
        }
        let mut excess_count = self.fault_log.len().saturating_sub(MAX_LOGGED_FAULT_COUNT);
        // One fault that has selected no request makes a run inconclusive.
        let is_unmatched = |record: &&FaultRecord| {
            record.end_unix_ms.is_some() && record.fault.every.is_none() && record.is_unmatched(&[])
        };
        let unmatched_id = self.fault_log.iter().find(is_unmatched).map(|record| record.id);
        self.fault_log.retain(|record| {
            let is_dropped =
                excess_count > 0 && record.end_unix_ms.is_some() && Some(record.id) != unmatched_id;
            excess_count -= usize::from(is_dropped);
            !is_dropped
        });
    }

    pub(crate) fn list_active_faults(&self) -> Vec<FaultRecord> {
        self.fault_log.iter().filter(|record| record.end_unix_ms.is_none()).cloned().collect()
    }
}

impl Supervisor {
    pub(crate) fn add_node(&self, identity: Peer, keys: NodeKeys, listeners: Listeners, min_vote: Rank) {
        let scenario = &self.get_settings().scenario;
        let is_last_gateway =
            identity == Role::Gateway.to_identity(scenario.get_node_count(Role::Gateway) - 1);
        let config = NodeConfig {
            identity,
            keys,
            has_duplicate_share: self.get_settings().has_duplicate_share,
            data_dir: self.environment.data_dir.get_node_dir(identity),
            addresses: AddressBook::default(),
            tuning: self.tuning,
            share_tenure: ShareTenure::default(),
            round_jump_seed: None,
            is_first_start: false,
            min_vote,
            was_network_ready: false,
            is_launch_complete: false,
            http_access: self.addresses.get_http_access(),
            gateway_count: scenario.get_node_count(Role::Gateway),
            trusted_validator: scenario.trusted_validator.filter(|_| is_last_gateway).map(ValidatorIndex),
        };
        // A single machine has read its logs in `check_directory`.
        let is_log_unchecked = matches!(identity, Peer::Validator(_))
            && self.has_other_machines()
            && self.state.lock().history.started_nodes.contains(&identity);
        let handle = spawn_node(Arc::clone(&self.environment), config, listeners, is_log_unchecked);
        let is_movable = matches!(identity, Peer::Producer(_)) && self.has_other_machines();
        self.state.lock().nodes.insert(
            identity,
            LocalNode {
                handle,
                crash_ids: Vec::new(),
                loss_number: 0,
                can_lag: false,
                ownership: is_movable.then(GatewayOwnership::default),
            },
        );
    }

    /// Runs until a lock file is removed, alone or with the data directory.
    pub(crate) async fn follow_plan(self: &Arc<Self>) -> Result<()> {
        while !self.environment.lock.is_removed() {
            if let Err(error) =
                self.advance_plan().await.and(self.add_adopted_gateways()).and(self.send_directives())
            {
                if *self.phase.borrow() == LifecyclePhase::Launching {
                    return Err(error);
                }
                tracing::error!("{error:#}");
                tokio::time::sleep(STORE_RETRY_DELAY).await;
            }
            self.check_startup_failures()?;
            self.update_timeline();
            tokio::select! {
                () = self.environment.status_changed.notified() => tokio::time::sleep(COALESCE_INTERVAL).await,
                () = tokio::time::sleep(self.compute_idle_time()) => {}
            }
        }
        Ok(())
    }

    fn compute_idle_time(&self) -> Duration {
        let state = self.state.lock();
        let next_start_ms = state.plan.get_next_start_ms().filter(|_| state.can_change_plan());
        let deadlines = next_start_ms.into_iter().chain(state.plan.get_next_end_ms());
        let now_ms = state.clock.get_time_ms();
        deadlines
            .map(|deadline_ms| Duration::from_millis(deadline_ms.saturating_sub(now_ms)))
            .fold(IDLE_INTERVAL, Duration::min)
    }

    /// The controller's duties: it declares the network ready, starts scheduled faults, and commits what the nodes have
    /// reported. It does not wait for the commit, so that faults go on expiring without a majority.
    async fn advance_plan(&self) -> Result<()> {
        let (is_ready, is_due) = {
            let state = self.state.lock();
            if !state.can_change_plan() {
                return Ok(());
            }
            let is_due =
                state.plan.get_next_start_ms().is_some_and(|start_ms| start_ms <= state.clock.get_time_ms());
            (state.plan.ready_clock_ms.is_some(), is_due)
        };
        if is_due {
            tokio::join!(self.refresh_statuses(), self.flush_timeline());
        }
        let may_start_faults = is_due || (!is_ready && self.can_declare_ready());
        let mut leader = None;
        if may_start_faults {
            // The limits must see the latest losses.
            self.send_directives()?;
            leader = self.summarize_network().leader;
        }
        {
            let state = &mut *self.state.lock();
            let (mut plan, now) = self.prepare_change(state);
            plan.apply_app_counters(&state.collect_app_counters(), now.clock_ms);
            if may_start_faults {
                plan.ready_clock_ms.get_or_insert(now.clock_ms);
                let unavailable = state.list_unavailable_validators(self.get_settings());
                plan.fire_due(&self.get_settings().scenario, &unavailable, Timestamp { leader, ..now });
            }
            if state.can_change_plan() && state.is_changed_by(&plan) {
                self.propose_plan(state, plan)?;
            }
            if state.plan.ready_clock_ms.is_none() {
                return Ok(());
            }
        }
        self.sampler.get_or_init(|| {
            tracing::info!("coordinating the network");
            wildgate_report::Sampler::start(
                &self.get_network_state(),
                self.get_settings().control_token.clone(),
            )
        });
        Ok(())
    }

    pub(crate) fn send_directives(&self) -> Result<()> {
        let state = &mut *self.state.lock();
        state.plan.remove_expired(state.clock.get_time_ms());
        self.update_directives(state)?
    }

    /// Gives each local node the directive that follows from the plan. After an outer error, none has changed.
    /// The inner one is from storing a history on which no directive depends.
    pub(crate) fn update_directives(&self, state: &mut State) -> Result<Result<()>> {
        let settings = self.get_settings();
        state.update_fault_log();
        state.update_request_counts();
        let records = state.list_active_faults();
        let confirmed_height =
            match state.nodes.values().any(|node| node.may_be_behind(state.plan.heal_count)) {
                true => self.read_confirmed_height(state),
                false => state.get_confirmed_height(),
            };
        let may_start = state.replica.has_plan()
            && state.history.is_replacement.is_some()
            && state.comparison.pending.is_none()
            && !state.comparison.awaits_commits
            && *self.phase.borrow() < LifecyclePhase::Stopping;
        let mut history = state.build_history(&state.plan);
        history.was_ready |= state.plan.ready_clock_ms.is_some();
        // A gateway is ready only after its jump.
        history.needs_round_jump &= state.plan.ready_clock_ms.is_none();
        let share_tenure =
            state.replica.get_generation().zip(history.launch_id).map(|(generation, id)| ShareTenure {
                id: id.wrapping_add(generation),
                previous_id: history.previous_launch_id.map(|id| id.wrapping_add(generation)),
                has_common_origin: history.has_common_origin,
                has_other_directory: generation > 0 || history.is_replacement != Some(false),
            });
        // A validator that may have missed a receipt first queries a quorum. If all did, a launch would be quadratic.
        let may_be_late = self.has_other_machines()
            && (!state.replica.precedes_first_launch
                || settings.copy_id != 0
                || confirmed_height > Height(0));
        let (plan, mut updates) = (&state.plan, Vec::new());
        let launch_instance_ids: Arc<[_]> =
            plan.lasting.list_launch_instance_ids(&self.instance_id, plan.round_seed).into();
        let (confirmation_time, timeout) =
            (state.replica.get_confirmation_time(), compute_silence_timeout(settings));
        for (&identity, node) in &mut state.nodes {
            let (role, index) = Role::split_identity(identity);
            let mut effects = compute_effects(&records, identity, &settings.scenario);
            let mut next =
                Directive { heal_count: plan.heal_count, ..node.handle.directive.borrow().clone() };
            next.should_run = may_start
                && effects.crashes.is_empty()
                && !(identity == FETCHING_OPERATOR && state.history.awaits_drawn_rounds)
                && self.addresses.get_machine(identity, &plan.lasting) == settings.machine;
            if role == Role::Operator {
                next.should_run &= share_tenure.is_some();
                next.share_tenure = share_tenure.unwrap_or_default();
            } else {
                next.launch_instance_ids = Arc::clone(&launch_instance_ids);
            }
            next.round_jump_seed = (history.needs_round_jump && role == Role::Gateway)
                .then(|| history.round_jump_seed.unwrap_or(plan.round_seed));
            if let Some(ownership) = &mut node.ownership {
                ownership.restrict_directive(
                    &mut next,
                    &node.handle.status.borrow(),
                    confirmation_time,
                    timeout,
                );
            }
            if next.should_run && history.started_nodes.insert(identity) {
                // A snapshot may lack one operator's files, which only a later start copies from the others.
                let is_restored_operator = role == Role::Operator && settings.copy_id != 0;
                next.is_first_start = history.is_replacement == Some(false) && !is_restored_operator;
                // Gateways confirm writes before the network is ready.
                next.was_network_ready = history.was_ready || history.has_committed || may_be_late;
            }
            next.is_launch_complete = role == Role::Gateway && plan.ready_clock_ms.is_some();
            if role == Role::Gateway && settings.scenario.get_node_count(role) > 1 {
                let get_url = |gateway| self.addresses.get_node_url(gateway, &plan.lasting);
                effects.faults.gateway_urls = settings.scenario.list_identities(role).map(get_url).collect();
            }
            for fault in effects.faults.requests.iter_mut().filter(|_| role == Role::Gateway) {
                // On one machine, the gateway's counter file lasts as long as the fault.
                let counters = plan.get_shared_counters(fault.id);
                fault.shared_counters = counters
                    .filter(|counters| !counters.has_one_target || self.has_other_machines())
                    .cloned();
            }
            effects.faults.retention = state.retention.retention;
            if role == Role::Gateway {
                effects.faults.kept_draws.clone_from(&state.retention.kept_draws);
            }
            let mut losses = Vec::new();
            if role == Role::Validator {
                effects.faults.has_been_hostile = plan.lasting.past_behaviors.contains_key(&index);
                effects.faults.catch_up_height = node.compute_catch_up_height(
                    &effects,
                    plan.heal_count,
                    confirmed_height,
                    state.links.catch_up_height,
                );
                losses.extend(plan.list_due_losses(index));
            }
            updates.push((effects, losses, next));
        }
        // A node's first start, and a validator's hostility or loss, are durable before they take effect.
        let is_unchanged = |node: &Peer| history.lasting.has_same_entries(&state.history.lasting, *node);
        let is_store_optional =
            history.started_nodes == state.history.started_nodes && state.nodes.keys().all(is_unchanged);
        let store_result = match self.store_history(state, history) {
            Err(error) if !is_store_optional => return Err(error),
            result => result,
        };
        for (node, (effects, losses, next)) in state.nodes.values_mut().zip(updates) {
            node.update_directive(effects, losses, next);
        }
        // The change is in force now, so its command must not fail. The next call tries again.
        if let Err(error) = self.store_statuses(state) {
            tracing::error!("{error:#}");
        }
        Ok(store_result)
    }

    fn store_statuses(&self, state: &mut State) -> Result<()> {
        let mut history = state.collect_history();
        state.update_state_losses(&self.environment.data_dir, &mut history);
        self.store_history(state, history)?;
        state.plan.lasting.clone_from(&state.history.lasting);
        if *self.phase.borrow() != LifecyclePhase::Launching && !self.is_descriptor_current(state) {
            self.store_descriptor(state)?;
        }
        Ok(())
    }

    pub(crate) fn store_history(&self, state: &mut State, history: MachineHistory) -> Result<()> {
        if !state.is_history_stored || history != state.history {
            self.environment.lock.check_held()?;
            history.write_to(&self.environment.data_dir)?;
            (state.history, state.is_history_stored) = (history, true);
        }
        Ok(())
    }

    /// Returns once the plan is in force on this machine and `network.json` has the new pids.
    pub(crate) async fn apply_plan(&self) -> Result<()> {
        self.apply_plan_until(NodeStatus::has_applied).await
    }

    /// As `apply_plan`, but waits for each node only until `is_done` holds for its status and its directive's revision.
    pub(crate) async fn apply_plan_until(&self, is_done: fn(&NodeStatus, u64) -> bool) -> Result<()> {
        self.send_directives()?;
        // Before any node acts on them, because a restart can end before the next observation.
        self.update_timeline();
        self.environment.status_changed.notify_one();
        self.wait_for_directives(is_done).await?;
        self.send_directives()
    }

    async fn wait_for_directives(&self, is_done: fn(&NodeStatus, u64) -> bool) -> Result<()> {
        let wait_for_node = |(&identity, node): (&Peer, &LocalNode)| {
            let (revision, mut status) =
                (node.handle.directive.borrow().revision, node.handle.status.clone());
            async move {
                let is_in_force = status.wait_for(|status| is_done(status, revision));
                tokio::time::timeout(ACKNOWLEDGEMENT_TIMEOUT, is_in_force).await.is_err().then_some(identity)
            }
        };
        let waits: Vec<_> = self.state.lock().nodes.iter().map(wait_for_node).collect();
        if let Some(identity) = join_all(waits).await.into_iter().flatten().next() {
            let (role, index) = Role::split_identity(identity);
            bail!("{role} {index} did not acknowledge the change within {ACKNOWLEDGEMENT_TIMEOUT:?}");
        }
        Ok(())
    }

    pub(crate) fn check_startup_failures(&self) -> Result<()> {
        if *self.phase.borrow() != LifecyclePhase::Launching {
            return Ok(());
        }
        for (identity, node) in &self.state.lock().nodes {
            let (status, (role, index)) = (node.handle.status.borrow(), Role::split_identity(*identity));
            if let Some(cause) = status.failure.as_ref().filter(|_| status.process == ProcessState::Failed) {
                bail!("{role} {index} failed at start-up: {cause}");
            }
        }
        self.check_loaded_validators()
    }

    pub(crate) async fn wait_until_ready(&self) {
        while !(self.state.lock().history.was_ready && self.sampler.get().is_some()) {
            tokio::time::sleep(COALESCE_INTERVAL).await;
        }
    }

    /// Kills every node. Nodes are crash-safe; only an audit of the directory needs the gateways' last commits.
    pub(crate) async fn stop_nodes(&self, is_temporary: bool) {
        let has_descriptor = self.phase.send_replace(LifecyclePhase::Stopping) == LifecyclePhase::Running;
        for node in self.state.lock().nodes.values() {
            node.handle.directive.send_modify(|directive| {
                (directive.should_run, directive.revision) = (false, directive.revision + 1);
                directive.is_graceful_stop = !is_temporary;
            });
        }
        let mut result = self.wait_for_directives(NodeStatus::has_applied).await;
        self.phase.send_replace(LifecyclePhase::Stopped);
        if !is_temporary && (has_descriptor || self.state.lock().history.was_ready) {
            let state = &mut *self.state.lock();
            let (lock, data_dir) = (self.environment.lock, &self.environment.data_dir);
            if let Err(error) = lock.check_held().and_then(|()| advance_modification_times(data_dir)) {
                tracing::warn!("cannot set the modification times: {error:#}");
            }
            result = result
                .and(self.record_stop(state, has_descriptor))
                .and(self.store_descriptor(state).map(drop));
        }
        if let Err(error) = result {
            tracing::error!("{error:#}");
        }
        // Lets the control API send its response to the request that caused the stop.
        tokio::time::sleep(COALESCE_INTERVAL).await;
    }

    /// Takes no time per remote node, unlike `store_descriptor`, because each heartbeat needs it.
    fn is_descriptor_current(&self, state: &State) -> bool {
        let (Some(descriptor), lasting) = (&state.stored_descriptor, &state.plan.lasting) else {
            return false;
        };
        let has_pid = |(identity, node): (&Peer, &LocalNode)| {
            let entry = descriptor.get_node(*identity);
            entry
                .is_some_and(|entry| entry.data_dir.is_some() && entry.pid == node.handle.status.borrow().pid)
        };
        state.described_state == *lasting && state.nodes.iter().all(has_pid)
    }

    pub(crate) fn store_descriptor(&self, state: &mut State) -> Result<NetworkDescriptor> {
        let data_dir = &self.launch_dir;
        let mut descriptor = self.addresses.create_descriptor(&state.plan.lasting);
        descriptor.data_dir = Some(data_dir.get_path().to_owned());
        if descriptor.directory_inode.is_some() {
            descriptor.directory_device = Some(self.environment.data_dir.read_device()?.to_string());
        }
        descriptor.supervisor_pid = (*self.phase.borrow() != LifecyclePhase::Stopped).then(std::process::id);
        for (&identity, node) in &state.nodes {
            let (role, index) = Role::split_identity(identity);
            let entries = match role {
                Role::Validator => &mut descriptor.validators,
                Role::Gateway => &mut descriptor.gateways,
                Role::Operator => &mut descriptor.operators,
            };
            let entry = &mut entries[usize::from(index)];
            (entry.pid, entry.data_dir) =
                (node.handle.status.borrow().pid, Some(data_dir.get_node_dir(identity)));
        }
        if state.stored_descriptor.as_ref() != Some(&descriptor) {
            self.environment.lock.check_held()?;
            write_json_durably(&self.environment.data_dir.get_descriptor_path(), &descriptor)?;
            remove_file(&self.environment.data_dir.get_previous_descriptor_path())?;
            state.stored_descriptor = Some(descriptor.clone());
        }
        state.described_state.clone_from(&state.plan.lasting);
        Ok(descriptor)
    }
}
