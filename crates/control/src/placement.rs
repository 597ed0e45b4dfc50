//! Which machine runs which node, and on which ports.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use serde::{Deserialize, Serialize};
use wildgate_types::Peer;
use wildgate_types::limits::OPERATOR_COUNT;

use crate::scenario::MAX_GATEWAY_COUNT;

const FIRST_GATEWAY_OFFSET: usize = 1;
const FIRST_OPERATOR_OFFSET: usize = FIRST_GATEWAY_OFFSET + MAX_GATEWAY_COUNT as usize;
const FIRST_VALIDATOR_OFFSET: usize = FIRST_OPERATOR_OFFSET + 2 * OPERATOR_COUNT;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub hosts: Vec<String>,
    /// The control port of every machine, which the other ports follow; `None` for any free ports.
    pub base_port: Option<u16>,
}

/// Port 0 is any free port.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ports {
    pub peer: u16,
    pub http: u16,
}

fn parse_loopback_address(host: &str) -> Option<IpAddr> {
    let address = if host == "localhost" { Some(Ipv4Addr::LOCALHOST.into()) } else { host.parse().ok() };
    address.filter(IpAddr::is_loopback)
}

impl Placement {
    pub fn create_local() -> Self {
        Self { hosts: vec![Ipv4Addr::LOCALHOST.to_string()], base_port: None }
    }

    pub fn is_loopback(&self) -> bool {
        self.hosts.iter().all(|host| parse_loopback_address(host).is_some())
    }

    /// Operators start from the last machine, because gateways and spare validators fill the first.
    pub fn get_machine(&self, identity: Peer) -> usize {
        let machine_count = self.hosts.len();
        match identity {
            Peer::Validator(index) => index.to_usize() % machine_count,
            Peer::Producer(index) => index.to_usize() % machine_count,
            Peer::Operator(index) => machine_count - 1 - index.to_usize() % machine_count,
        }
    }

    pub fn count_validators(&self, machine: usize, validator_count: u16) -> usize {
        usize::from(validator_count).saturating_sub(machine).div_ceil(self.hosts.len())
    }

    /// The count of consecutive ports, from `base_port`, that the fullest machine reserves.
    pub fn count_ports(&self, validator_count: u16) -> usize {
        FIRST_VALIDATOR_OFFSET + 2 * self.count_validators(0, validator_count)
    }

    /// A gateway has the same port on every machine, so that it can move.
    pub fn get_ports(&self, identity: Peer) -> Ports {
        let Some(base_port) = self.base_port else { return Ports::default() };
        let get_port = |offset: usize| base_port.saturating_add(offset as u16);
        let offset = match identity {
            Peer::Producer(index) => {
                return Ports { peer: 0, http: get_port(FIRST_GATEWAY_OFFSET + index.to_usize()) };
            }
            Peer::Operator(index) => FIRST_OPERATOR_OFFSET + 2 * index.to_usize(),
            Peer::Validator(index) => FIRST_VALIDATOR_OFFSET + 2 * (index.to_usize() / self.hosts.len()),
        };
        Ports { peer: get_port(offset), http: get_port(offset + 1) }
    }

    /// Off loopback this is the wildcard address: a machine's own name often resolves to loopback,
    /// and its public address may belong to a NAT router.
    pub fn get_bind_address(&self, machine: usize) -> IpAddr {
        let host = &self.hosts[machine];
        let is_ipv6 = host.parse::<Ipv6Addr>().is_ok();
        let wildcard = if is_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
        parse_loopback_address(host).unwrap_or(wildcard)
    }

    pub fn format_address(&self, machine: usize, port: u16) -> String {
        match &self.hosts[machine] {
            host if host.contains(':') => format!("[{host}]:{port}"),
            host => format!("{host}:{port}"),
        }
    }
}
