//! A network for several machines with all its keys, from which `init` and a rendezvous take each machine's share.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use wildgate_directory::data_dir::{
    DataDir, KeyFile, PRIVATE_DIRECTORY_MODE, create_directories, remove_directory, write_json,
};
use wildgate_plan::{FaultPlan, PersistentFaultState};
use wildgate_scenario::Scenario;
use wildgate_types::{Genesis, OperatorIndex, Peer, Tuning};

use crate::addresses::NetworkAddresses;
use crate::descriptor::NetworkDescriptor;
use crate::placement::Placement;
use crate::role::Role;
use crate::settings::{Settings, count_cores};
use crate::snapshot::SnapshotManifest;

const DEFAULT_CORES_PER_MACHINE: u16 = 2;
/// Covers a batch's transfer to the leader and a voter's fsync (journal/timers-across-machines.md).
const BASE_BLOCK_INTERVAL: Duration = Duration::from_millis(50);
/// Up to this many validators per core, a round of votes among 100 takes under 20 ms, and fits into the base interval.
const MAX_UNCROWDED_VALIDATORS_PER_CORE: usize = 10;
/// With fewer, a leader's core keeps up with a star, which has two hops less.
const MIN_RELAYED_VALIDATOR_COUNT: u16 = 201;

#[derive(Clone, Serialize, Deserialize)]
pub struct SpreadNetwork {
    /// Those of machine 0.
    pub settings: Settings,
    pub genesis: Genesis,
    pub keys: Vec<KeyFile>,
}

fn describe_machine_loss(settings: &Settings, hostile_count: usize) -> Option<String> {
    let validator_count = settings.scenario.get_node_count(Role::Validator);
    let (lost_count, host) =
        (settings.placement.count_validators(0, validator_count), &settings.placement.hosts[0]);
    let (remaining_count, quorum) = (usize::from(validator_count) - lost_count, settings.get_quorum());
    let loss = format!("losing machine {host} ({lost_count} of {validator_count} validators)");
    let fault_limit = usize::from(settings.scenario.get_fault_limit());
    if remaining_count < quorum {
        let machine_count = usize::from(validator_count).div_ceil(fault_limit);
        Some(format!(
            "{loss} leaves {remaining_count}, below the quorum of {quorum}; use at least {machine_count} machines"
        ))
    } else if lost_count + hostile_count > fault_limit {
        Some(format!(
            "{loss} with {hostile_count} hostile validators may leave {} honest ones, below the quorum of {quorum}; \
             commits are certain to continue with at most {} hostile",
            remaining_count - hostile_count,
            fault_limit - lost_count
        ))
    } else {
        None
    }
}

fn list_operator_machines(placement: &Placement) -> [usize; 3] {
    [0, 1, 2].map(|index| placement.get_machine(Peer::Operator(OperatorIndex(index))))
}

fn describe_colocated_operators(
    Settings { placement, has_duplicate_share, .. }: &Settings,
) -> Option<String> {
    let [first, _, third] = list_operator_machines(placement);
    (first == third && placement.hosts.len() > 1 && !has_duplicate_share).then(|| {
        format!(
            "machine {} runs two or more beacon operators, so it can compute every operator's share and all future \
             beacon values, and its loss stops the beacon; use at least 3 machines for validators",
            placement.hosts[first]
        )
    })
}

/// Every machine gets the block interval of the most crowded one, or that which one leader can sustain.
fn compute_tuning(settings: &Settings, cores_per_machine: Option<u16>) -> Tuning {
    let validator_count = settings.scenario.get_node_count(Role::Validator);
    if cores_per_machine.is_none() && settings.placement.is_loopback() {
        return Tuning::new(validator_count.into(), count_cores());
    }
    let core_count = cores_per_machine.unwrap_or(DEFAULT_CORES_PER_MACHINE);
    let local_count = settings.placement.count_validators(0, validator_count);
    compute_machine_tuning(validator_count, local_count, core_count)
}

/// Relays spread the leader's messages over the machines, which helps only if each has fewer validators than a relay has
/// members. `journal/where-the-time-goes-on-many-machines.md` has the measurements.
fn compute_machine_tuning(validator_count: u16, local_count: usize, core_count: u16) -> Tuning {
    let tuning = Tuning::new(local_count, core_count.into());
    let has_relays =
        validator_count >= MIN_RELAYED_VALIDATOR_COUNT && local_count <= validator_count.isqrt().into();
    let mut leader_time = Tuning::compute_leader_time(validator_count.into());
    if has_relays {
        // The leader still sends every byte and checks every vote.
        leader_time /= 2;
    } else if local_count <= MAX_UNCROWDED_VALIDATORS_PER_CORE * usize::from(core_count) {
        leader_time = leader_time.saturating_sub(Tuning::compute_leader_time(100));
    }
    let block_interval = tuning.block_interval.max(BASE_BLOCK_INTERVAL + leader_time);
    Tuning { block_interval, has_relays, ..tuning }
}

pub(crate) fn check_retain_unset(scenario: &Scenario) -> Result<()> {
    ensure!(
        scenario.retain.is_none(),
        "`retain` needs a network on one machine, which audits every log before it removes history; omit it"
    );
    Ok(())
}

/// `port` is that of the first gateway, if the user has chosen it.
pub fn create_spread_settings(
    scenario: Scenario,
    placement: Placement,
    port: Option<u16>,
    cores_per_machine: Option<u16>,
) -> Result<Settings> {
    ensure!(port != Some(0), "--port is 0; the machines of one network need fixed ports");
    check_retain_unset(&scenario)?;
    let mut settings = Settings::new(scenario, placement, port);
    settings.apply_token_variables()?;
    settings.tuning = Some(compute_tuning(&settings, cores_per_machine));
    Ok(settings)
}

impl SpreadNetwork {
    /// `has_seed` is whether the user has chosen the scenario's seed.
    pub fn generate_network(mut settings: Settings, has_seed: bool) -> Self {
        if !has_seed {
            // Every machine stores the scenario's seed, and must not be able to derive the others' keys.
            settings.key_seed = rand::random();
            let [first, second, third] = list_operator_machines(&settings.placement);
            settings.has_duplicate_share = first == third && first != second;
        }
        Self { genesis: settings.generate_genesis(), keys: settings.generate_keys(), settings }
    }

    /// Writes the files of each machine's nodes to `path/HOST`. `write_logs` gets the directory of each node.
    pub fn restore_network(
        path: &Path,
        mut settings: Settings,
        round_seed: Option<u64>,
        manifest: &SnapshotManifest,
        write_logs: impl FnOnce(&dyn Fn(Peer) -> PathBuf) -> Result<()>,
    ) -> Result<Self> {
        ensure!(
            manifest.audited_prefixes.is_empty(),
            "the snapshot lacks the history that `retain` has removed; restore it on one machine"
        );
        settings.has_duplicate_share = manifest.has_duplicate_share;
        settings.renew_copy_id(round_seed);
        let (root, Placement { hosts, .. }) = (DataDir::new(path)?, &settings.placement);
        let machine_dirs =
            hosts.iter().map(|host| DataDir::new(&root.get_path().join(host))).collect::<Result<Vec<_>>>()?;
        let get_node_dir = |node| machine_dirs[settings.placement.get_machine(node)].get_node_dir(node);
        let write_nodes = || {
            root.create_directory().with_context(|| format!("cannot create {}", path.display()))?;
            for machine_dir in &machine_dirs {
                create_directories(machine_dir.get_path(), PRIVATE_DIRECTORY_MODE)?;
            }
            manifest.write_node_files(&get_node_dir)?;
            write_logs(&get_node_dir)
        };
        let is_new = !path.exists();
        if let Err(error) = write_nodes() {
            let created_dirs = if is_new { std::slice::from_ref(&root) } else { &machine_dirs };
            created_dirs.iter().try_for_each(|data_dir| remove_directory(data_dir.get_path()))?;
            return Err(error);
        }
        Ok(Self { settings, genesis: manifest.genesis.clone(), keys: manifest.keys.clone() })
    }

    fn create_initial_state(&self) -> PersistentFaultState {
        FaultPlan::new(&self.settings.scenario, PersistentFaultState::default()).lasting
    }

    /// The descriptor of machine 0 before its first launch.
    pub fn create_descriptor(&self) -> NetworkDescriptor {
        let addresses = NetworkAddresses {
            settings: self.settings.clone(),
            network_id: self.genesis.compute_network_id(),
            control_port: 0,
            directory_inode: None,
            bound_ports: BTreeMap::new(),
        };
        addresses.create_descriptor(&self.create_initial_state())
    }

    /// Writes what clients and auditors need besides the descriptor. The files are not fsynced.
    pub fn write_client_files(&self, data_dir: &DataDir) -> Result<()> {
        write_json(&data_dir.get_genesis_path(), &self.genesis)?;
        let mut keys = self.keys.iter().filter(|key| key.identity == self.settings.get_auditor());
        keys.try_for_each(|key| write_json(&data_dir.get_key_path(key.identity), key))
    }

    pub fn list_warnings(&self) -> Vec<String> {
        let hostile_count = self.create_initial_state().past_behaviors.len();
        let loss_warning = describe_machine_loss(&self.settings, hostile_count);
        loss_warning.into_iter().chain(describe_colocated_operators(&self.settings)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relays_and_the_interval_follow_the_validators_per_machine() {
        for (validator_count, local_count, expected) in [
            (100, 10, (false, 50)),
            (100, 25, (false, 70)),
            (1_000, 50, (false, 250)),
            (1_000, 8, (true, 150)),
            (1_000, 1, (true, 150)),
        ] {
            let tuning = compute_machine_tuning(validator_count, local_count, 1);
            let actual = (tuning.has_relays, tuning.block_interval.as_millis());
            assert_eq!(actual, expected, "{validator_count} validators, {local_count} per machine");
        }
    }
}
