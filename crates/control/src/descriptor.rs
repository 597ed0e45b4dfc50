//! `network.json`: how clients find a running network.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use wildgate_node::data_dir::{DataDir, read_versioned_json};
use wildgate_node::{AddressBook, NodeAddresses};
use wildgate_types::{Behavior, Digest};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkDescriptor {
    pub format_version: u32,
    pub network_id: Digest,
    pub seed: u64,
    pub beacon_lag: u32,
    /// `None` while the network is stopped.
    pub supervisor_pid: Option<u32>,
    pub control_url: String,
    pub control_token: String,
    /// The bearer token that gateways require for writes; `None` on loopback.
    pub write_token: Option<String>,
    pub dashboard_url: String,
    pub gateway_url: String,
    pub gateways: Vec<NodeDescriptor>,
    pub validators: Vec<NodeDescriptor>,
    pub operators: Vec<NodeDescriptor>,
    pub machines: Vec<MachineDescriptor>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescriptor {
    pub index: u16,
    pub url: String,
    /// The `host:port` for authenticated peer connections. Gateways accept none.
    pub peer_address: Option<String>,
    /// `None` while the process is down, and for a node on another machine.
    pub pid: Option<u32>,
    /// `None` for a node on another machine.
    pub data_dir: Option<PathBuf>,
    /// All behaviors that a validator has had.
    pub behaviors: Vec<Behavior>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineDescriptor {
    pub host: String,
    pub control_url: String,
}

impl NetworkDescriptor {
    pub fn read_from(data_dir: &Path) -> Result<Self> {
        let path = DataDir::new(data_dir)?.get_descriptor_path();
        ensure!(
            path.exists(),
            "no network in {}: start one with `wildgate up`, or set --data-dir",
            data_dir.display()
        );
        read_versioned_json(&path)
    }

    /// The addresses that an embedded client connects to.
    pub fn build_address_book(&self) -> AddressBook {
        let get_addresses = |node: &NodeDescriptor| NodeAddresses {
            peer: node.peer_address.clone().unwrap_or_default(),
            http: node.url.trim_start_matches("http://").into(),
        };
        AddressBook {
            validators: self.validators.iter().map(get_addresses).collect(),
            operators: self.operators.iter().map(get_addresses).collect(),
        }
    }

    /// The supervisor and the running nodes of this machine.
    pub fn list_pids(&self) -> Vec<u32> {
        let nodes = self.gateways.iter().chain(&self.validators).chain(&self.operators);
        self.supervisor_pid.into_iter().chain(nodes.filter_map(|node| node.pid)).collect()
    }
}
