//! The options and the stored file of a network that machines join. The crate `wildgate-rendezvous` runs it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use wildgate_directory::data_dir::{DataDir, is_present, read_versioned_json};
use wildgate_scenario::input::parse_duration;
use wildgate_scenario::{Scenario, parse_host};

use crate::network_options::NetworkOptions;
use crate::snapshot::SnapshotFile;
use crate::spread_network::SpreadNetwork;

/// The hidden subcommand that takes the place of the supervisor in a launch with `--machines`.
pub const RENDEZVOUS_COMMAND: &str = "rendezvous";
pub const JOIN_TOKEN_VARIABLE: &str = "WILDGATE_JOIN_TOKEN";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RendezvousAddress {
    pub host: String,
    pub port: u16,
}

impl std::str::FromStr for RendezvousAddress {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_address = || {
            let (host, port) = text.trim().rsplit_once(':')?;
            let host = host.trim_matches(['[', ']']);
            let is_ip_address = host.parse::<std::net::IpAddr>().is_ok();
            let host = if is_ip_address { host.to_owned() } else { parse_host(host).ok()? };
            Some(Self { host, port: port.parse().ok()? })
        };
        parse_address().context("expected HOST:PORT, such as ci-runner:7399")
    }
}

impl std::fmt::Display for RendezvousAddress {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { host, port } = self;
        if host.contains(':') {
            write!(formatter, "[{host}]:{port}")
        } else {
            write!(formatter, "{host}:{port}")
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum TaskLauncher {
    /// The Nomad cluster at NOMAD_ADDR, with its raw_exec driver
    Nomad,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "Machines", group = clap::ArgGroup::new("rendezvous_source").multiple(true))]
pub struct MachineOptions {
    /// Spread the network over this many machines, each of which runs `wildgate join`
    #[arg(long = "machines", value_name = "N", requires = "rendezvous_source", value_parser = clap::value_parser!(u16).range(1..))]
    pub machine_count: Option<u16>,
    /// Where the machines reach this command; both sides need WILDGATE_JOIN_TOKEN
    #[arg(long, value_name = "HOST:PORT", requires = "machine_count", group = "rendezvous_source")]
    pub rendezvous: Option<RendezvousAddress>,
    /// How many of the machines run only gateways [default: 0]
    #[arg(long = "gateway-machines", value_name = "N", requires = "machine_count")]
    pub gateway_machine_count: Option<u16>,
    /// How long to wait for the machines [default: 2m]
    #[arg(long, value_name = "DURATION", requires = "machine_count", value_parser = parse_duration)]
    pub join_timeout: Option<Duration>,
    /// Also start `wildgate join` on the machines, and remove those tasks afterwards
    #[arg(
        long,
        value_name = "SCHEDULER",
        ignore_case = true,
        requires = "machine_count",
        group = "rendezvous_source"
    )]
    pub launcher: Option<TaskLauncher>,
    /// The path of `wildgate` on the launcher's machines [default: that of this binary]
    #[arg(long, value_name = "PATH", requires = "launcher")]
    pub task_binary: Option<PathBuf>,
    /// The CPU that each task reserves [default: 500, plus 50 per validator]
    #[arg(long = "task-cpu", value_name = "MHZ", requires = "launcher")]
    pub task_cpu_mhz: Option<u32>,
    /// The memory that each task reserves [default: 1024, plus 32 per validator]
    #[arg(long = "task-memory", value_name = "MIB", requires = "launcher")]
    pub task_memory_mib: Option<u32>,
}

impl MachineOptions {
    /// The counts of the machines for validators and of those for gateways only.
    pub fn split_machine_count(&self) -> (usize, usize) {
        let gateway_count = self.gateway_machine_count.unwrap_or(0);
        (self.machine_count.unwrap_or(0).saturating_sub(gateway_count).into(), gateway_count.into())
    }

    fn check_scenario(&self, scenario: &Scenario) -> Result<()> {
        crate::spread_network::check_retain_unset(scenario)?;
        let (validator_machine_count, gateway_machine_count) = self.split_machine_count();
        let [validator_count, gateway_count] = [crate::Role::Validator, crate::Role::Gateway]
            .map(|role| usize::from(scenario.get_node_count(role)));
        ensure!(
            (1..=validator_count).contains(&validator_machine_count),
            "--machines leaves {validator_machine_count} machines for {validator_count} validators; expected 1 to {validator_count}"
        );
        ensure!(
            gateway_machine_count <= gateway_count,
            "--gateway-machines is {gateway_machine_count}, but the scenario has gateways = {gateway_count}"
        );
        Ok(())
    }

    fn check_resume(&self, file: &RendezvousFile, network: &SpreadNetwork, path: &Path) -> Result<()> {
        let (placement, directory) = (&network.settings.placement, path.display());
        ensure!(
            !file.has_launcher && self.launcher.is_none(),
            "the network in {directory} cannot resume: the tasks of a --launcher keep no data; use an empty --data-dir"
        );
        let counts = [
            ("--machines", self.machine_count, placement.hosts.len()),
            ("--gateway-machines", self.gateway_machine_count, placement.gateway_host_count),
        ];
        for (option, count, stored_count) in counts {
            let count = count.map_or(stored_count, usize::from);
            ensure!(
                count == stored_count,
                "{option} is {count}, but the network in {directory} has {stored_count}"
            );
        }
        Ok(())
    }

    /// The scenario of the network in `data_dir`, or else of a new one, and whether the user has chosen its seed.
    pub(crate) fn select_scenario(
        &self,
        options: &NetworkOptions,
        data_dir: Option<&DataDir>,
        source: Option<&Path>,
    ) -> Result<(Scenario, bool)> {
        if let Some(data_dir) = data_dir
            && let Some(file) = RendezvousFile::read_from(data_dir)?
            && let Some(network) = &file.network
        {
            let (settings, path) = (&network.settings, data_dir.get_path());
            ensure!(source.is_none(), "{} holds a network; --from needs another --data-dir", path.display());
            self.check_resume(&file, network, path)?;
            options.check_resume(&settings.scenario, path, settings.copy_id != 0)?;
            return Ok((settings.scenario.clone(), true));
        }
        let (scenario, has_seed) = match source {
            Some(source) => {
                ensure!(
                    !source.is_dir(),
                    "--from is a directory; --machines needs a file from `wildgate snapshot`"
                );
                SnapshotFile::open_file(source)?.manifest.select_scenario(options, source)?
            }
            None => {
                let source = options.read_source()?;
                (source.create_scenario()?, source.has_seed())
            }
        };
        self.check_scenario(&scenario)?;
        Ok((scenario, has_seed))
    }
}

/// `rendezvous.json`. It precedes every other file of its network, and marks those as ours.
#[derive(Serialize, Deserialize)]
pub struct RendezvousFile {
    pub format_version: u32,
    pub has_launcher: bool,
    /// False until machines with a quorum of the validators have started. Release 0.5.0 did not store it.
    #[serde(default)]
    pub is_unstarted: bool,
    /// `None` until all machines have joined.
    pub network: Option<SpreadNetwork>,
}

impl RendezvousFile {
    pub fn read_from(data_dir: &DataDir) -> Result<Option<Self>> {
        let path = data_dir.get_rendezvous_path();
        is_present(&path)?.then(|| read_versioned_json(&path)).transpose()
    }

    pub fn read_network(data_dir: &DataDir) -> Result<Option<SpreadNetwork>> {
        Ok(Self::read_from(data_dir)?.and_then(|file| file.network))
    }
}
