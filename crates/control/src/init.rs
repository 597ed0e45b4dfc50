//! Writes one directory per machine for a network that is spread over several.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use wildgate_directory::data_dir::{DataDir, write_json_durably};
use wildgate_scenario::{Scenario, parse_host};
use wildgate_types::Digest;
use wildgate_types::limits::MAX_VALIDATOR_COUNT;

use crate::network_options::NetworkOptions;
use crate::placement::Placement;
use crate::role::Role;
use crate::settings::Settings;
use crate::spread_network::{SpreadNetwork, create_spread_settings};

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
    Ok(Placement { hosts, base_port: Some(options.base_port), base_ports: Vec::new(), gateway_host_count })
}

/// Writes `path/HOST` for each host, and in `path` what clients and auditors need.
pub fn init_network(path: &Path, options: &InitOptions) -> Result<InitSummary> {
    let source = options.network.read_source()?;
    let settings = create_settings(path, options, source.create_scenario()?)?;
    write_directories(path, options, SpreadNetwork::generate_network(settings, source.has_seed()))
}

/// As `init_network`, for a network from a snapshot. `restore_nodes` writes the nodes' files.
pub fn init_restored_network(
    path: &Path,
    options: &InitOptions,
    scenario: Scenario,
    restore_nodes: impl FnOnce(Settings) -> Result<SpreadNetwork>,
) -> Result<InitSummary> {
    let settings = create_settings(path, options, scenario)?;
    // No machine can start before it has its settings, so those come last.
    write_directories(path, options, restore_nodes(settings)?)
}

/// Fails unless `path` is empty.
fn create_settings(path: &Path, options: &InitOptions, scenario: Scenario) -> Result<Settings> {
    let is_empty = std::fs::read_dir(path).map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty, "{} is not empty; remove it, or use another --data-dir", path.display());
    let placement = create_placement(options, scenario.get_node_count(Role::Gateway))?;
    let settings =
        create_spread_settings(scenario, placement, options.network.port, options.cores_per_machine)?;
    compute_last_port(&settings, options.base_port)?;
    Ok(settings)
}

fn compute_last_port(Settings { placement, scenario, .. }: &Settings, first_port: u16) -> Result<u16> {
    let port_count = placement.count_ports(scenario.get_node_count(Role::Validator));
    (first_port.checked_add(port_count as u16 - 1)).with_context(|| {
        format!("--base-port is {first_port}; the {port_count} ports from there exceed 65535")
    })
}

fn write_directories(path: &Path, options: &InitOptions, network: SpreadNetwork) -> Result<InitSummary> {
    let (root, mut descriptor) = (DataDir::new(path)?, network.create_descriptor());
    root.create_directory().with_context(|| format!("cannot create {}", root.get_path().display()))?;
    network.write_client_files(&root)?;
    write_json_durably(&root.get_descriptor_path(), &descriptor)?;
    let (mut settings, mut directories) = (network.settings.clone(), BTreeMap::new());
    for (machine, host) in network.settings.placement.hosts.iter().enumerate() {
        let data_dir = DataDir::new(&root.get_path().join(host))?;
        settings.machine = machine;
        settings.write_files(&data_dir, &network.genesis, &network.keys)?;
        descriptor.select_machine(machine);
        write_json_durably(&data_dir.get_descriptor_path(), &descriptor)?;
        directories.insert(host.clone(), data_dir.get_path().to_owned());
    }
    root.fsync_static_files()?;
    Ok(InitSummary {
        network_id: descriptor.network_id,
        seed: descriptor.seed,
        gateway_url: descriptor.gateway_url,
        first_port: options.base_port,
        last_port: compute_last_port(&settings, options.base_port)?,
        block_interval_ms: settings.compute_tuning().block_interval.as_millis(),
        directories,
        warnings: network.list_warnings(),
    })
}
