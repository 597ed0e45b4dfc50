//! The addresses of a network's nodes, and the descriptor that lists them.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use wildgate_directives::NodeAddresses;
use wildgate_directory::data_dir::FORMAT_VERSION;
use wildgate_node::HttpAccess;
use wildgate_node::process_limits::count_free_descriptors;
use wildgate_plan::PersistentFaultState;
use wildgate_types::{Digest, Peer, hash_parts};

use crate::descriptor::{MachineDescriptor, NetworkDescriptor, NodeDescriptor, format_dashboard_url};
use crate::placement::Ports;
use crate::role::Role;
use crate::settings::Settings;

/// `inode` is 0 on several machines.
pub fn derive_instance_id(network_id: Digest, inode: u64, copy_id: u32) -> String {
    let parts: [&[u8]; 4] =
        [b"wildgate/v1/instance", &network_id.0, &inode.to_le_bytes(), &copy_id.to_le_bytes()];
    hash_parts(&parts).to_string()[..16].to_owned()
}

pub struct NetworkAddresses {
    pub settings: Settings,
    pub network_id: Digest,
    /// The port that this machine has bound. The placement's takes precedence.
    pub control_port: u16,
    /// `None` on several machines, whose directories are copies by design.
    pub directory_inode: Option<u64>,
    /// The ports that the kernel chose. Other nodes have those of the placement.
    pub bound_ports: BTreeMap<Peer, Ports>,
}

impl NetworkAddresses {
    /// A gateway runs on the machine that adopted it last.
    pub fn get_machine(&self, identity: Peer, lasting: &PersistentFaultState) -> usize {
        let adoption = match identity {
            Peer::Producer(index) => lasting.gateway_adoptions.get(&index.0),
            _ => None,
        };
        adoption.map_or(self.settings.placement.get_machine(identity), |adoption| adoption.machine)
    }

    fn get_addresses(&self, identity: Peer, machine: usize) -> NodeAddresses {
        let ports =
            self.bound_ports.get(&identity).copied().unwrap_or(self.settings.get_ports(identity, machine));
        let format_address = |port| self.settings.placement.format_address(machine, port);
        let http = match identity {
            Peer::Producer(_) => self.format_listen_address(machine, ports.http),
            _ => format_address(ports.http),
        };
        NodeAddresses { peer: format_address(ports.peer), http }
    }

    /// How this machine reaches a gateway or a control API.
    fn format_listen_address(&self, machine: usize, port: u16) -> String {
        match self.settings.access.listen {
            Some(address) if !address.is_unspecified() => SocketAddr::new(address, port).to_string(),
            _ => self.settings.placement.format_address(machine, port),
        }
    }

    /// The same in every launch from one directory, and different in a copy of it.
    fn compute_instance_id(&self) -> String {
        let derive_id =
            || derive_instance_id(self.network_id, self.directory_inode.unwrap_or(0), self.settings.copy_id);
        self.settings.instance_id.clone().unwrap_or_else(derive_id)
    }

    pub fn get_http_access(&self) -> HttpAccess {
        let Settings { scenario, placement, machine, access, .. } = &self.settings;
        let hosts = [&placement.hosts[*machine]]
            .into_iter()
            .chain(&scenario.allowed_hosts)
            .chain(&access.allowed_hosts);
        HttpAccess {
            instance_id: self.compute_instance_id(),
            launch_instance_ids: Vec::new(),
            write_token: self.settings.get_write_token(),
            control_token: Some(self.settings.control_token.clone()),
            allowed_hosts: hosts.cloned().collect(),
            allowed_origins: scenario.allowed_origins.clone(),
            max_connection_count: count_free_descriptors(self.settings.count_required_descriptors())
                .min(HttpAccess::default().max_connection_count),
        }
    }

    pub fn get_node_url(&self, identity: Peer, lasting: &PersistentFaultState) -> String {
        format!("http://{}", self.get_addresses(identity, self.get_machine(identity, lasting)).http)
    }

    pub fn get_control_url(&self, machine: usize) -> String {
        let port = self.settings.placement.get_base_port(machine).unwrap_or(self.control_port);
        format!("http://{}", self.format_listen_address(machine, port))
    }

    /// The descriptor without pids and data directories.
    pub fn create_descriptor(&self, lasting: &PersistentFaultState) -> NetworkDescriptor {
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
        let verifying_count =
            scenario.get_node_count(Role::Gateway) - u16::from(scenario.trusted_validator.is_some());
        let verifying_gateways = scenario.list_identities(Role::Gateway).take(verifying_count.into());
        NetworkDescriptor {
            format_version: FORMAT_VERSION,
            network_id: self.network_id,
            seed: scenario.get_seed(),
            beacon_lag: scenario.get_parameters(0).beacon_lag,
            supervisor_pid: None,
            instance_id: Some(self.compute_instance_id()),
            data_dir: None,
            directory_inode: self.directory_inode.map(|inode| inode.to_string()),
            directory_device: None,
            dashboard_url: format_dashboard_url(&control_url, control_token),
            control_url,
            control_token: control_token.clone(),
            write_token: self.settings.get_write_token(),
            gateway_url: self.get_node_url(Role::Gateway.to_identity(0), lasting),
            gateway_urls: verifying_gateways.map(|identity| self.get_node_url(identity, lasting)).collect(),
            gateways: describe_role(Role::Gateway),
            validators: describe_role(Role::Validator),
            operators: describe_role(Role::Operator),
            machines: placement.hosts.iter().enumerate().map(describe_machine).collect(),
        }
    }
}
