//! Arguments that several commands share.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use wildgate_control::access::{CONTROL_TOKEN_VARIABLE, CONTROL_URL_VARIABLE, read_token_variable};
use wildgate_control::rendezvous::MachineOptions;
use wildgate_control::{AccessOptions, ControlClient, LaunchOptions, NetworkDescriptor, NetworkOptions};

use crate::output::print_diagnostic;

const DEFAULT_DATA_DIR: &str = ".wildgate";

#[derive(Clone, Debug, clap::Args)]
pub struct DataDirArguments {
    /// The network's directory [default: .wildgate; a temporary one for `run` and `bench`]
    #[arg(long, env = "WILDGATE_DATA_DIR", value_name = "DIR", global = true)]
    pub data_dir: Option<PathBuf>,
}

impl DataDirArguments {
    pub fn get_path(&self) -> &Path {
        self.data_dir.as_deref().unwrap_or(Path::new(DEFAULT_DATA_DIR))
    }
}

/// Selects a running network, by its directory or by its control API.
#[derive(Clone, Debug, clap::Args)]
pub struct TargetArguments {
    /// The control API of a network without a shared directory; needs WILDGATE_CONTROL_TOKEN
    /// [default: WILDGATE_CONTROL_URL, unless a data directory is set]
    #[arg(long, value_name = "URL")]
    control_url: Option<String>,
    #[command(flatten)]
    data_dir: DataDirArguments,
}

impl TargetArguments {
    /// `None` if the network is selected by its directory.
    pub fn get_control_url(&self) -> Option<String> {
        let default_url = std::env::var(CONTROL_URL_VARIABLE).ok();
        let default_url = default_url.filter(|url| !url.is_empty() && self.data_dir.data_dir.is_none());
        self.control_url.clone().or(default_url)
    }

    pub async fn find_network(&self) -> Result<NetworkDescriptor> {
        let Some(url) = self.get_control_url() else {
            return NetworkDescriptor::read_running(self.data_dir.get_path());
        };
        let token = read_token_variable(CONTROL_TOKEN_VARIABLE)?;
        let token = token.with_context(|| {
            format!("set {CONTROL_TOKEN_VARIABLE} to the control token of the network at the control URL")
        })?;
        Ok(ControlClient::connect(&url, &token).await?.1)
    }

    pub async fn connect_control(&self) -> Result<ControlClient> {
        ControlClient::new(&self.find_network().await?)
    }
}

/// What `up` and `run` start.
#[derive(Clone, Debug, clap::Args)]
pub struct LaunchArguments {
    /// Start from a file from `wildgate snapshot`, or from a stopped network's directory; --scenario and --hostile replace its faults
    #[arg(long = "from", value_name = "FILE_OR_DIR")]
    pub from_dir: Option<PathBuf>,
    /// With --from: fixes the on-demand round at which the copy continues [default: --seed, or else random]
    #[arg(long, value_name = "N", requires = "from_dir")]
    pub round_seed: Option<u64>,
    #[command(flatten)]
    pub network: NetworkOptions,
    #[command(flatten)]
    pub access: AccessOptions,
    #[command(flatten)]
    pub machines: MachineOptions,
}

impl LaunchArguments {
    pub fn create_options(&self, data_dir: Option<PathBuf>) -> LaunchOptions {
        let Self { from_dir, round_seed, network, access, machines } = self.clone();
        let print_notice = Some(print_diagnostic as fn(String));
        LaunchOptions {
            network,
            data_dir,
            from_dir,
            round_seed,
            access,
            machines,
            print_notice,
            ..LaunchOptions::default()
        }
    }
}
