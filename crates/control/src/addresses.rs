//! The addresses of a network's nodes, and the descriptor that lists them.

use std::collections::BTreeMap;

use wildgate_node::NodeAddresses;
use wildgate_node::data_dir::FORMAT_VERSION;
use wildgate_types::{Digest, Peer};

use crate::descriptor::{MachineDescriptor, NetworkDescriptor, NodeDescriptor};
use crate::placement::Ports;
use crate::plan::LastingState;
use crate::role::Role;
use crate::settings::Settings;

pub struct NetworkAddresses {
    pub settings: Settings,
    pub network_id: Digest,
    pub control_port: u16,
    /// The ports that the kernel chose. Other nodes have those of the placement.
    pub bound_ports: BTreeMap<Peer, Ports>,
}

impl NetworkAddresses {
    /// A gateway runs on the machine that adopted it last.
    pub fn get_machine(&self, identity: Peer, lasting: &LastingState) -> usize {
        let adoption = match identity {
            Peer::Producer(index) => lasting.gateway_adoptions.get(&index.0),
            _ => None,
        };
        adoption.map_or(self.settings.placement.get_machine(identity), |adoption| adoption.machine)
    }

    fn get_addresses(&self, identity: Peer, machine: usize) -> NodeAddresses {
        let ports = self.bound_ports.get(&identity).copied().unwrap_or(self.settings.get_ports(identity));
        let format_address = |port| self.settings.placement.format_address(machine, port);
        NodeAddresses { peer: format_address(ports.peer), http: format_address(ports.http) }
    }

    pub fn get_node_url(&self, identity: Peer, lasting: &LastingState) -> String {
        format!("http://{}", self.get_addresses(identity, self.get_machine(identity, lasting)).http)
    }

    pub fn get_control_url(&self, machine: usize) -> String {
        format!("http://{}", self.settings.placement.format_address(machine, self.control_port))
    }

    /// The descriptor without pids and data directories.
    pub fn create_descriptor(&self, lasting: &LastingState) -> NetworkDescriptor {
        let Settings { scenario, placement, control_token, machine, .. } = &self.settings;
        let describe_node = |identity| NodeDescriptor {
            index: Role::split_identity(identity).1,
            url: self.get_node_url(identity, lasting),
            peer_address: (!matches!(identity, Peer::Producer(_)))
                .then(|| self.get_addresses(identity, placement.get_machine(identity)).peer),
            pid: None,
            data_dir: None,
            behaviors: lasting.list_behaviors(identity),
        };
        let describe_role = |role| scenario.list_identities(role).map(describe_node).collect();
        let describe_machine = |(index, host): (usize, &String)| MachineDescriptor {
            host: host.clone(),
            control_url: self.get_control_url(index),
        };
        let control_url = self.get_control_url(*machine);
        NetworkDescriptor {
            format_version: FORMAT_VERSION,
            network_id: self.network_id,
            seed: scenario.get_seed(),
            beacon_lag: scenario.get_parameters(0).beacon_lag,
            supervisor_pid: None,
            dashboard_url: format!("{control_url}/#token={control_token}"),
            control_url,
            control_token: control_token.clone(),
            write_token: self.settings.get_http_access().write_token,
            gateway_url: self.get_node_url(Role::Gateway.to_identity(0), lasting),
            gateways: describe_role(Role::Gateway),
            validators: describe_role(Role::Validator),
            operators: describe_role(Role::Operator),
            machines: placement.hosts.iter().enumerate().map(describe_machine).collect(),
        }
    }
}
