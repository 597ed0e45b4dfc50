//! Where a network listens, and the names and tokens that it accepts.

use std::net::IpAddr;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use wildgate_scenario::parse_host;

pub const CONTROL_URL_VARIABLE: &str = "WILDGATE_CONTROL_URL";
pub const CONTROL_TOKEN_VARIABLE: &str = "WILDGATE_CONTROL_TOKEN";
pub const WRITE_TOKEN_VARIABLE: &str = "WILDGATE_WRITE_TOKEN";

/// A resumed network keeps each value that its launch does not set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[serde(default)]
#[command(next_help_heading = "Access")]
pub struct AccessOptions {
    /// The IP address of the gateways and the control API; off loopback, writes need the token [default: 127.0.0.1]
    #[arg(long, value_name = "ADDRESS")]
    pub listen: Option<IpAddr>,
    /// The port of the control API and the dashboard [default: any free port]
    #[arg(long, value_name = "N")]
    pub control_port: Option<u16>,
    /// A further name that requests may have as their Host, such as a container's; may be repeated
    #[arg(long = "allowed-host", value_name = "NAME", value_delimiter = ',', value_parser = parse_host)]
    pub allowed_hosts: Vec<String>,
}

impl AccessOptions {
    pub(crate) fn override_with(&mut self, options: &Self) {
        self.listen = options.listen.or(self.listen);
        self.control_port = options.control_port.or(self.control_port);
        if !options.allowed_hosts.is_empty() {
            self.allowed_hosts.clone_from(&options.allowed_hosts);
        }
    }
}

/// The token in the environment variable `name`. An empty value, as of a missing CI secret, is none.
pub fn read_token_variable(name: &str) -> Result<Option<String>> {
    let value = std::env::var_os(name).unwrap_or_default();
    let token = value.to_string_lossy().trim().to_owned();
    if let Some((index, character)) =
        token.chars().enumerate().find(|(_, character)| !character.is_ascii_graphic())
    {
        let code_point = u32::from(character);
        anyhow::bail!(
            "character {} of {name} is U+{code_point:04X}; expected printable ASCII without spaces",
            index + 1
        );
    }
    Ok((!token.is_empty()).then_some(token))
}
