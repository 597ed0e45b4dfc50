//! Which machine runs which node, and on which ports.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use serde::{Deserialize, Serialize};
use wildgate_scenario::{MAX_GATEWAY_COUNT, Scenario};
use wildgate_types::Peer;
use wildgate_types::limits::OPERATOR_COUNT;

use crate::role::Role;

const FIRST_GATEWAY_OFFSET: usize = 1;
const FIRST_OPERATOR_OFFSET: usize = FIRST_GATEWAY_OFFSET + MAX_GATEWAY_COUNT as usize;
const FIRST_VALIDATOR_OFFSET: usize = FIRST_OPERATOR_OFFSET + 2 * OPERATOR_COUNT;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub hosts: Vec<String>,
    /// The control port of every machine, which the other ports follow; `None` for any free ports.
    pub base_port: Option<u16>,
    /// By machine index, in place of `base_port`. Machines that join choose their own.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub base_ports: Vec<u16>,
    /// The count of the last `hosts`, which run only gateways. If it is 0, gateways run beside validators.
    #[serde(default)]
    pub gateway_host_count: usize,
}

/// Port 0 is any free port.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ports {
    pub peer: u16,
    pub http: u16,
}

pub fn parse_loopback_address(host: &str) -> Option<IpAddr> {
    let address = if host == "localhost" { Some(Ipv4Addr::LOCALHOST.into()) } else { host.parse().ok() };
    address.filter(IpAddr::is_loopback)
}

/// Off loopback this is the wildcard address: a machine's own name often resolves to loopback,
/// and its public address may belong to a NAT router. A name may have addresses of either family, so it gets the
/// dual-stack wildcard unless the machine has no IPv6.
pub fn select_bind_address(host: &str) -> IpAddr {
    let has_ipv6 = |_| std::net::UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok();
    let is_ipv6 = host.parse::<IpAddr>().map_or_else(has_ipv6, |address| address.is_ipv6());
    let wildcard = if is_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
    parse_loopback_address(host).unwrap_or(wildcard)
}

impl Placement {
    pub fn create_local() -> Self {
        Self { hosts: vec![Ipv4Addr::LOCALHOST.to_string()], ..Self::default() }
    }

    /// The control port of `machine`; `None` for any free port.
    pub fn get_base_port(&self, machine: usize) -> Option<u16> {
        self.base_ports.get(machine).copied().or(self.base_port)
    }

    pub fn is_loopback(&self) -> bool {
        self.hosts.iter().all(|host| parse_loopback_address(host).is_some())
    }

    fn count_validator_hosts(&self) -> usize {
        self.hosts.len() - self.gateway_host_count
    }

    /// Operators start from the last machine, because gateways and spare validators fill the first.
    pub fn get_machine(&self, identity: Peer) -> usize {
        let machine_count = self.count_validator_hosts();
        match identity {
            Peer::Validator(index) => index.to_usize() % machine_count,
            Peer::Producer(index) if self.gateway_host_count > 0 => {
                machine_count + index.to_usize() % self.gateway_host_count
            }
            Peer::Producer(index) => index.to_usize() % machine_count,
            Peer::Operator(index) => machine_count - 1 - index.to_usize() % machine_count,
        }
    }

    pub fn count_validators(&self, machine: usize, validator_count: u16) -> usize {
        if machine >= self.count_validator_hosts() {
            return 0;
        }
        usize::from(validator_count).saturating_sub(machine).div_ceil(self.count_validator_hosts())
    }

    /// The machines from the least busy to the busiest, which is their order as candidates for the controller.
    pub fn rank_machines(&self, scenario: &Scenario) -> Vec<usize> {
        // Gateways count first, because every write passes through one.
        let mut node_counts = vec![[0_usize; 3]; self.hosts.len()];
        for (column, role) in [Role::Gateway, Role::Validator, Role::Operator].into_iter().enumerate() {
            for identity in scenario.list_identities(role) {
                node_counts[self.get_machine(identity)][column] += 1;
            }
        }
        let mut machines: Vec<_> = (0..self.hosts.len()).collect();
        machines.sort_by_key(|machine| node_counts[*machine]);
        machines
    }

    /// The count of consecutive ports, from `base_port`, that the fullest machine reserves.
    pub fn count_ports(&self, validator_count: u16) -> usize {
        FIRST_VALIDATOR_OFFSET + 2 * self.count_validators(0, validator_count)
    }

    /// The ports of `identity` on `machine`. Every machine reserves the port of every gateway, so that it can move.
    pub fn get_ports(&self, identity: Peer, machine: usize) -> Ports {
        let Some(base_port) = self.get_base_port(machine) else { return Ports::default() };
        let get_port = |offset: usize| base_port.saturating_add(offset as u16);
        let offset = match identity {
            Peer::Producer(index) => {
                return Ports { peer: 0, http: get_port(FIRST_GATEWAY_OFFSET + index.to_usize()) };
            }
            Peer::Operator(index) => FIRST_OPERATOR_OFFSET + 2 * index.to_usize(),
            Peer::Validator(index) => {
                FIRST_VALIDATOR_OFFSET + 2 * (index.to_usize() / self.count_validator_hosts())
            }
        };
        Ports { peer: get_port(offset), http: get_port(offset + 1) }
    }

    pub fn get_bind_address(&self, machine: usize) -> IpAddr {
        select_bind_address(&self.hosts[machine])
    }

    pub fn format_address(&self, machine: usize, port: u16) -> String {
        match &self.hosts[machine] {
            host if host.contains(':') => format!("[{host}]:{port}"),
            host => format!("{host}:{port}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { cases: 64, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn nodes_have_distinct_ports_and_the_controller_is_least_busy(
            validator_count in 4u16..200, host_count in 2usize..40, gateway_host_count in 0usize..2,
        ) {
            let hosts = (0..host_count + gateway_host_count).map(|index| index.to_string()).collect();
            let placement = Placement { hosts, base_port: Some(1_000), gateway_host_count, base_ports: Vec::new() };
            let scenario = Scenario { validators: Some(validator_count), ..Scenario::default() };
            let (mut addresses, mut validator_counts) = (BTreeSet::new(), vec![0; placement.hosts.len()]);
            for identity in scenario.list_processes() {
                let machine = placement.get_machine(identity);
                prop_assert!(addresses.insert((machine, placement.get_ports(identity, machine).http)));
                prop_assert_eq!(machine == host_count, gateway_host_count > 0 && matches!(identity, Peer::Producer(_)));
                validator_counts[machine] += usize::from(matches!(identity, Peer::Validator(_)));
            }
            for (machine, count) in validator_counts.iter().enumerate() {
                prop_assert_eq!(placement.count_validators(machine, validator_count), *count);
            }
            let controller = placement.rank_machines(&scenario)[0];
            prop_assert_ne!(controller, placement.get_machine(Role::Gateway.to_identity(0)));
            prop_assert_eq!(validator_counts[controller], usize::from(validator_count) / host_count);
        }
    }
}
