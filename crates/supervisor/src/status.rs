//! Builds the control API's view of the network from the statuses of local and remote nodes.

use std::borrow::Cow;
use std::collections::BTreeMap;

use wildgate_control::state::{NetworkState, NodeState, ProcessState};
use wildgate_directory::receipt_file::read_receipt_height;
use wildgate_directory::role::Role;
use wildgate_node::NodeReport;
use wildgate_scenario::fault::{FaultRecord, FaultType};
use wildgate_types::{Height, Peer};

use crate::node::NodeStatus;
use crate::{State, Supervisor};

/// After this time since launch, the network can become ready without the machines that are missing.
const MISSING_MACHINE_TIMEOUT_MS: u64 = 60_000;

/// What a node is waiting for. Hostile and isolated nodes are not expected to be ready.
fn explain_pending(node: &NodeState, faults: &[FaultRecord]) -> Option<String> {
    let is_isolating = |record: &FaultRecord| {
        use FaultType::{Crash, GatewayCrash, Partition, Pause};
        matches!(record.fault.get_type(), Crash | GatewayCrash | Partition | Pause)
            && record.has_target(node.role, node.index)
    };
    let reason = match node.process {
        ProcessState::Unreachable => return None,
        ProcessState::Failed => format!("failed: {}", node.failure.as_deref().unwrap_or_default()),
        _ if faults.iter().any(is_isolating) => return None,
        ProcessState::Running if !node.behaviors.is_empty() => return None,
        ProcessState::Running if node.report.is_ready => node.report.pending.clone()?,
        _ => node.report.pending.clone().unwrap_or("starting".into()),
    };
    Some(format!("{} {}: {reason}", node.role, node.index))
}

impl Supervisor {
    fn is_local(&self, state: &State, identity: Peer) -> bool {
        self.addresses.get_machine(identity, &state.plan.lasting) == self.get_settings().machine
    }

    pub(crate) fn list_local_statuses(&self, state: &State) -> Vec<(Peer, NodeStatus)> {
        let identities =
            self.get_settings().scenario.list_processes().filter(|identity| self.is_local(state, *identity));
        identities.map(|identity| (identity, self.read_local_status(state, identity))).collect()
    }

    fn get_node_status<'a>(&self, state: &'a State, identity: Peer) -> Cow<'a, NodeStatus> {
        match self.addresses.get_machine(identity, &state.plan.lasting) {
            machine if machine == self.get_settings().machine => {
                Cow::Owned(self.read_local_status(state, identity))
            }
            machine => state.links.get_node_status(machine, identity),
        }
    }

    fn read_local_status(&self, state: &State, identity: Peer) -> NodeStatus {
        let Some(node) = state.nodes.get(&identity) else {
            if self.environment.data_dir.get_key_path(identity).exists() {
                return NodeStatus::default();
            }
            let (host, index) = (
                &self.get_settings().placement.hosts[self.get_settings().machine],
                Role::split_identity(identity).1,
            );
            let failure = format!(
                "machine {host} has adopted it and lacks its key; run `wildgate adopt-gateway gateway-{index}.json` again"
            );
            return NodeStatus {
                process: ProcessState::Failed,
                failure: Some(failure),
                ..NodeStatus::default()
            };
        };
        let mut status = node.handle.status.borrow().clone();
        status.report.pending = state.comparison.pending.clone().or(status.report.pending);
        if identity == crate::legacy_leaks::FETCHING_OPERATOR && state.history.awaits_drawn_rounds {
            status.report.pending = Some("waiting for a gateway's machine after the upgrade".to_owned());
        }
        status
    }

    /// Leaves out the counters of the node's report.
    fn describe_node(&self, state: &State, faults: &[FaultRecord], identity: Peer) -> NodeState {
        let (role, index) = Role::split_identity(identity);
        let status = self.get_node_status(state, identity);
        let own_faults = faults.iter().filter(|record| record.has_target(role, index));
        let mut behaviors: Vec<_> =
            own_faults.flat_map(|record| record.fault.list_behaviors().iter().copied()).collect();
        behaviors.sort();
        behaviors.dedup();
        NodeState {
            role,
            index,
            url: self.addresses.get_node_url(identity, &state.plan.lasting),
            pid: status.pid,
            process: status.process,
            failure: status.failure.clone(),
            behaviors,
            past_behaviors: state.plan.lasting.list_behaviors(identity),
            report: NodeReport {
                pending: status.report.pending.clone(),
                counters: BTreeMap::new(),
                ..status.report
            },
        }
    }

    /// A validator that was cut off does not know that it is behind.
    fn explain_lag(&self, state: &State, node: &NodeState) -> Option<String> {
        let height = self.get_node_status(state, node.role.to_identity(node.index)).catch_up_height;
        (node.report.is_ready && node.report.committed_height < height)
            .then(|| format!("{} {}: catching up to height {height}", node.role, node.index))
    }

    pub(crate) fn get_network_state(&self) -> NetworkState {
        let (mut network, state) = (self.summarize_network(), self.state.lock());
        for node in network.validators.iter_mut().chain(&mut network.gateways).chain(&mut network.operators) {
            let status = self.get_node_status(&state, node.role.to_identity(node.index));
            node.report.counters.clone_from(&status.report.counters);
        }
        network
    }

    /// Like `get_network_state`, without the nodes' counters, whose copies take most of its time.
    pub(crate) fn summarize_network(&self) -> NetworkState {
        let (settings, state) = (self.get_settings(), self.state.lock());
        let faults = state.list_active_faults();
        let [validators, gateways, operators] =
            [Role::Validator, Role::Gateway, Role::Operator].map(|role| {
                let identities = settings.scenario.list_identities(role);
                identities.map(|identity| self.describe_node(&state, &faults, identity)).collect::<Vec<_>>()
            });
        let describe_machine =
            |machine: usize| format!("machine {}: no response", settings.placement.hosts[machine]);
        let nodes = gateways.iter().chain(&validators).chain(&operators);
        let pending_nodes = nodes
            .filter_map(|node| explain_pending(node, &faults).or_else(|| self.explain_lag(&state, node)));
        let running = || validators.iter().filter(|node| node.process == ProcessState::Running);
        // Reports arrive at different times, so the newest view has the present leader.
        let leader_by_view: BTreeMap<_, _> =
            running().filter_map(|node| Some((node.report.view, node.report.leader?))).collect();
        let (view, leader) = leader_by_view.last_key_value().map(|(view, leader)| (*view, *leader)).unzip();
        let confirmations = settings
            .scenario
            .list_identities(Role::Gateway)
            .filter_map(|identity| self.get_node_status(&state, identity).confirmed);
        NetworkState {
            network_id: self.addresses.network_id,
            seed: settings.scenario.get_seed(),
            scenario: settings.scenario.clone(),
            tuning: self.tuning,
            gateway_url: gateways[0].url.clone(),
            is_ready: state.plan.ready_clock_ms.is_some(),
            pending: state.links.list_unreachable().map(describe_machine).chain(pending_nodes).collect(),
            committed_height: validators
                .iter()
                .map(|node| node.report.committed_height)
                .max()
                .unwrap_or_default(),
            view: view.or(validators.iter().map(|node| node.report.view).max()).unwrap_or_default(),
            leader,
            validators,
            gateways,
            operators,
            faults,
            healed_hostility: state.plan.healed_hostility.clone(),
            lost_validators: state.plan.lasting.list_lost(),
            confirmed_block: confirmations.max(),
            retention: state.retention.describe_state(&self.get_settings().scenario),
            disk: *self.disk_usage.lock(),
        }
    }

    /// At least the height of each receipt of this machine's gateways. A gateway writes its file before the receipts,
    /// and tells the supervisor only after them.
    pub(crate) fn read_confirmed_height(&self, state: &State) -> Height {
        // A file that cannot be read must not hide the state of the nodes, or stop a directive.
        let receipt_height =
            read_receipt_height(&self.environment.data_dir, state.nodes.keys().copied()).unwrap_or_default();
        state.get_confirmed_height().max(receipt_height)
    }

    /// Like `get_network_state`, with at least `read_confirmed_height`. Nodes report their heights up to a second late.
    pub(crate) fn read_network_state(&self) -> NetworkState {
        let mut network = self.get_network_state();
        network.committed_height =
            network.committed_height.max(self.read_confirmed_height(&self.state.lock()));
        network
    }

    pub(crate) fn can_declare_ready(&self) -> bool {
        let network = self.summarize_network();
        let state = self.state.lock();
        let is_overdue = state.clock.get_time_ms() > MISSING_MACHINE_TIMEOUT_MS;

        // A validator that recovers its voting state is pending, but it already answers reads.
        let awaited = state.plan.list_awaited_validators(&network.scenario);
        let is_blocking = |node: &NodeState| {
            let is_awaited = node.role != Role::Validator
                || node.process != ProcessState::Running
                || awaited.contains(&node.index);
            !node.report.is_ready && is_awaited && explain_pending(node, &network.faults).is_some()
        };
        (is_overdue || state.links.list_unreachable().next().is_none())
            && !network.list_nodes().any(is_blocking)
            && network.gateways.iter().any(|gateway| gateway.report.is_ready)
    }
}
