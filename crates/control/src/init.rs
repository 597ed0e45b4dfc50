//! Writes one directory per machine for a network that is spread over several.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use wildgate_node::data_dir::{
    DataDir, KeyFile, PRIVATE_DIRECTORY_MODE, create_directories, remove_directory, write_json,
    write_json_durably,
};
use wildgate_types::limits::MAX_VALIDATOR_COUNT;
use wildgate_types::{Digest, Genesis, OperatorIndex, Peer, Tuning};

use crate::access::parse_host;
use crate::addresses::NetworkAddresses;
use crate::network_options::NetworkOptions;
use crate::placement::Placement;
use crate::plan::{FaultPlan, PersistentFaultState};
use crate::role::Role;
use crate::scenario::Scenario;
use crate::settings::{Settings, count_cores};
use crate::snapshot::SnapshotManifest;

const DEFAULT_CORES_PER_MACHINE: u16 = 2;
/// Covers a batch's transfer to the leader and a voter's fsync (journal/timers-across-machines.md).
const BASE_BLOCK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, clap::Args)]
pub struct InitOptions {
    /// The machines' names or IP addresses, as the machines reach each other
    #[arg(long, required = true, value_delimiter = ',', value_name = "A,B,...")]
    pub hosts: Vec<String>,
    /// Machines that run only gateways, which then run nowhere else; they may also be in --hosts
    #[arg(long, value_delimiter = ',', value_name = "A,B,...")]
    pub gateway_hosts: Vec<String>,
    /// The first of the consecutive ports that each machine uses
    #[arg(long, default_value_t = 7_400, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub base_port: u16,
    /// The cores of the smallest machine, which set the block interval [default: 2]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub cores_per_machine: Option<u16>,
    #[command(flatten)]
    pub network: NetworkOptions,
}

#[derive(Debug, Serialize)]
pub struct InitSummary {
    pub network_id: Digest,
    pub seed: u64,
    pub gateway_url: String,
    pub first_port: u16,
    pub last_port: u16,
    pub block_interval_ms: u128,
    /// Each host's directory.
    pub directories: BTreeMap<String, PathBuf>,
    pub warnings: Vec<String>,
}

/// A host also names a directory, so only IP addresses and DNS names are accepted.
fn normalize_hosts(option: &str, hosts: &[String]) -> Result<Vec<String>> {
    let hosts: Vec<_> =
        hosts.iter().map(|host| host.trim().to_lowercase()).filter(|host| !host.is_empty()).collect();
    let mut seen = BTreeSet::new();
    for host in &hosts {
        parse_host(host).map_err(|error| anyhow::anyhow!("{option} has {host:?}; {error}"))?;
        ensure!(seen.insert(host), "{option} has {host:?} twice");
    }
    Ok(hosts)
}

fn create_placement(options: &InitOptions, gateway_count: u16) -> Result<Placement> {
    let gateway_hosts = normalize_hosts("--gateway-hosts", &options.gateway_hosts)?;
    let mut hosts = normalize_hosts("--hosts", &options.hosts)?;
    hosts.retain(|host| !gateway_hosts.contains(host));
    let (host_count, gateway_host_count) = (hosts.len(), gateway_hosts.len());
    ensure!(
        (1..=MAX_VALIDATOR_COUNT).contains(&host_count),
        "--hosts has {host_count} entries for validators; expected 1 to {MAX_VALIDATOR_COUNT}"
    );
    ensure!(
        gateway_host_count <= gateway_count.into(),
        "--gateway-hosts has {gateway_host_count} entries, but the scenario has gateways = {gateway_count}"
    );
    hosts.extend(gateway_hosts);
    Ok(Placement { hosts, base_port: Some(options.base_port), gateway_host_count })
}

fn list_warnings(settings: &Settings, hostile_count: usize) -> Vec<String> {
    let validator_count = settings.scenario.get_node_count(Role::Validator);
    let (lost_count, host) =
        (settings.placement.count_validators(0, validator_count), &settings.placement.hosts[0]);
    let (remaining_count, quorum) = (usize::from(validator_count) - lost_count, settings.get_quorum());
    let loss = format!("losing machine {host} ({lost_count} of {validator_count} validators)");
    let fault_limit = usize::from(settings.scenario.get_fault_limit());
    if remaining_count < quorum {
        let machine_count = usize::from(validator_count).div_ceil(fault_limit);
        vec![format!(
            "{loss} leaves {remaining_count}, below the quorum of {quorum}; use at least {machine_count} machines"
        )]
    } else if lost_count + hostile_count > fault_limit {
        vec![format!(
            "{loss} with {hostile_count} hostile validators may leave {} honest ones, below the quorum of {quorum}; \
             commits are certain to continue with at most {} hostile",
            remaining_count - hostile_count,
            fault_limit - lost_count
        )]
    } else {
        Vec::new()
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
    let tuning = Tuning::new(settings.placement.count_validators(0, validator_count), core_count.into());
    let leader_interval = BASE_BLOCK_INTERVAL + Tuning::compute_leader_time(validator_count.into());
    Tuning { block_interval: tuning.block_interval.max(leader_interval) }
}

/// Writes `path/HOST` for each host, and in `path` what clients and auditors need.
pub fn init_network(path: &Path, options: &InitOptions) -> Result<InitSummary> {
    let source = options.network.read_source()?;
    let mut settings = create_settings(path, options, source.create_scenario()?)?;
    if !source.has_seed() {
        // Every machine stores the scenario's seed, and must not be able to derive the others' keys.
        settings.key_seed = rand::random();
        let [first, second, third] = list_operator_machines(&settings.placement);
        settings.has_duplicate_share = first == third && first != second;
    }
    let (genesis, keys) = (settings.generate_genesis(), settings.generate_keys());
    write_directories(&DataDir::new(path)?, settings, &genesis, &keys)
}

/// As `init_network`, for the network of `manifest` from the snapshot `source`. `write_logs` gets the directory of each node.
pub fn init_restored_network(
    path: &Path,
    options: &InitOptions,
    manifest: &SnapshotManifest,
    source: &Path,
    write_logs: impl FnOnce(&dyn Fn(Peer) -> PathBuf) -> Result<()>,
) -> Result<InitSummary> {
    let mut settings = create_settings(path, options, manifest.select_scenario(&options.network, source)?)?;
    settings.has_duplicate_share = manifest.has_duplicate_share;
    settings.renew_copy_id();
    let (root, Placement { hosts, .. }) = (DataDir::new(path)?, &settings.placement);
    let machine_dirs =
        hosts.iter().map(|host| DataDir::new(&root.get_path().join(host))).collect::<Result<Vec<_>>>()?;
    let get_node_dir = |node| machine_dirs[settings.placement.get_machine(node)].get_node_dir(node);
    // No machine can start before it has its settings, so those come last.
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
    write_directories(&root, settings, &manifest.genesis, &manifest.keys)
}

/// Fails unless `path` is empty.
fn create_settings(path: &Path, options: &InitOptions, scenario: Scenario) -> Result<Settings> {
    let is_empty = std::fs::read_dir(path).map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty, "{} is not empty; remove it, or use another --data-dir", path.display());
    let placement = create_placement(options, scenario.get_node_count(Role::Gateway))?;
    let mut settings = Settings::new(scenario, placement, options.network.port);
    ensure!(settings.port != Some(0), "--port is 0; the machines of one network need fixed ports");
    compute_port_range(&settings)?;
    settings.apply_token_variables()?;
    settings.tuning = Some(compute_tuning(&settings, options.cores_per_machine));
    Ok(settings)
}

/// The first and the last port of each machine.
fn compute_port_range(Settings { placement, scenario, .. }: &Settings) -> Result<(u16, u16)> {
    let first_port = placement.base_port.expect("`create_placement` sets it");
    let port_count = placement.count_ports(scenario.get_node_count(Role::Validator));
    let last_port = (first_port.checked_add(port_count as u16 - 1)).with_context(|| {
        format!("--base-port is {first_port}; the {port_count} ports from there exceed 65535")
    })?;
    Ok((first_port, last_port))
}

fn write_directories(
    root: &DataDir,
    settings: Settings,
    genesis: &Genesis,
    keys: &[KeyFile],
) -> Result<InitSummary> {
    let (first_port, last_port) = compute_port_range(&settings)?;
    let lasting = FaultPlan::new(&settings.scenario, PersistentFaultState::default()).lasting;
    let network_id = genesis.compute_network_id();
    let mut addresses = NetworkAddresses {
        settings,
        network_id,
        control_port: first_port,
        directory_inode: None,
        bound_ports: BTreeMap::new(),
    };
    let descriptor = addresses.create_descriptor(&lasting);
    root.create_directory().with_context(|| format!("cannot create {}", root.get_path().display()))?;
    write_json(&root.get_genesis_path(), genesis)?;
    write_json_durably(&root.get_descriptor_path(), &descriptor)?;
    for key in keys.iter().filter(|key| key.identity == addresses.settings.get_auditor()) {
        write_json(&root.get_key_path(key.identity), key)?;
    }
    let mut directories = BTreeMap::new();
    for (machine, host) in addresses.settings.placement.hosts.clone().into_iter().enumerate() {
        let data_dir = DataDir::new(&root.get_path().join(&host))?;
        addresses.settings.machine = machine;
        addresses.settings.write_files(&data_dir, genesis, keys)?;
        write_json_durably(&data_dir.get_descriptor_path(), &addresses.create_descriptor(&lasting))?;
        directories.insert(host, data_dir.get_path().to_owned());
    }
    root.fsync_static_files()?;
    let mut warnings = list_warnings(&addresses.settings, lasting.past_behaviors.len());
    warnings.extend(describe_colocated_operators(&addresses.settings));
    Ok(InitSummary {
        network_id,
        seed: descriptor.seed,
        gateway_url: descriptor.gateway_url,
        first_port,
        last_port,
        block_interval_ms: addresses.settings.compute_tuning().block_interval.as_millis(),
        directories,
        warnings,
    })
}
