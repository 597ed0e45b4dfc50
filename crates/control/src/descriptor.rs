//! `network.json`: how clients find a running network.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use wildgate_directives::{AddressBook, NodeAddresses};
use wildgate_directory::data_dir::{DataDir, is_present, read_versioned_json};
use wildgate_types::{Behavior, Digest, Peer};

use crate::addresses::derive_instance_id;
use crate::history::MachineHistory;
use crate::lease::{LeaseState, observe_lease};
use crate::machine_dir::is_client_dir;
use crate::role::Role;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkDescriptor {
    pub format_version: u32,
    pub network_id: Digest,
    pub seed: u64,
    pub beacon_lag: u32,
    /// `None` while the network is stopped.
    pub supervisor_pid: Option<u32>,
    /// The value for the `Wildgate-Instance` header. Release 0.1.0 wrote none of these three fields.
    pub instance_id: Option<String>,
    pub data_dir: Option<PathBuf>,
    /// The inode number of `data_dir`, in decimal; `None` on several machines.
    pub directory_inode: Option<String>,
    /// Its device number, likewise. Releases up to 0.3.0 wrote none.
    pub directory_device: Option<String>,
    pub control_url: String,
    pub control_token: String,
    /// The bearer token that gateways require for writes; `None` if they need none.
    pub write_token: Option<String>,
    pub dashboard_url: String,
    pub gateway_url: String,
    /// Those on which a client may retry: all but one that trusts a validator. Releases up to 0.4.0 wrote none.
    #[serde(default)]
    pub gateway_urls: Vec<String>,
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

pub(crate) fn format_dashboard_url(control_url: &str, control_token: &str) -> String {
    let token: String = form_urlencoded::byte_serialize(control_token.as_bytes()).collect();
    format!("{control_url}/#token={token}")
}

impl NetworkDescriptor {
    pub fn read_from(data_dir: &Path) -> Result<Self> {
        Self::read_stored(&DataDir::new(data_dir)?)?.with_context(|| {
            format!("no network in {}: start one with `wildgate up`, or set --data-dir", data_dir.display())
        })
    }

    /// `None` if no launch has become ready. Until a resume is ready, the network reads as stopped.
    fn read_stored(data_dir: &DataDir) -> Result<Option<Self>> {
        let read_file = |path: PathBuf| is_present(&path)?.then(|| read_versioned_json(&path)).transpose();
        match read_file(data_dir.get_descriptor_path())? {
            None => Ok(read_file(data_dir.get_previous_descriptor_path())?.map(Self::clear_pids)),
            descriptor => Ok(descriptor),
        }
    }

    /// Makes `machine` the one that clients ask first.
    pub fn select_machine(&mut self, machine: usize) {
        self.control_url.clone_from(&self.machines[machine].control_url);
        self.dashboard_url = format_dashboard_url(&self.control_url, &self.control_token);
    }

    /// Follows the adoptions of gateways by other machines. `urls` is in the order of the indexes.
    pub fn set_gateway_urls(&mut self, urls: impl IntoIterator<Item = String>) {
        self.gateways.iter_mut().zip(urls).for_each(|(gateway, url)| gateway.url = url);
        self.gateway_urls
            .iter_mut()
            .zip(&self.gateways)
            .for_each(|(url, gateway)| url.clone_from(&gateway.url));
        self.gateway_url.clone_from(&self.gateways[0].url);
    }

    fn clear_pids(mut self) -> Self {
        let nodes = self.gateways.iter_mut().chain(&mut self.validators).chain(&mut self.operators);
        nodes.for_each(|node| node.pid = None);
        Self { supervisor_pid: None, ..self }
    }

    /// As `read_from`, but fails if the file shows that its addresses are not those of a network in `data_dir`.
    pub fn read_running(data_dir: &Path) -> Result<Self> {
        let (descriptor, directory) = (Self::read_from(data_dir)?, DataDir::new(data_dir)?);
        if descriptor.machines.len() > 1 || is_client_dir(&directory)? {
            return Ok(descriptor);
        }
        let problem = format!("the network in {} is not running", data_dir.display());
        ensure!(descriptor.supervisor_pid.is_some(), "{problem}; start it with `wildgate up`");
        let inode = directory.read_inode()?.to_string();
        let is_same_mount = descriptor.directory_inode.as_ref().is_none_or(|stored| *stored == inode)
            && !descriptor.is_from_other_device(&directory)?;
        if is_same_mount || observe_lease(&directory)? == LeaseState::Renewed {
            return Ok(descriptor);
        }
        let is_copy = MachineHistory::read_from(&directory).and_then(|file| file.is_unclean_copy(&directory));
        ensure!(
            !matches!(is_copy, Ok(true)),
            "{problem}: it is a copy of the directory of a running network; restore it with `wildgate up --from`"
        );
        bail!("{problem}: it was killed, or it is a copy of a running network's; start it with `wildgate up`")
    }

    /// Whether `data_dir`, from which this was read, is a copy that was made before its network had stopped.
    pub fn is_running_copy(&self, data_dir: &Path) -> bool {
        self.supervisor_pid.is_some() && Self::read_running(data_dir).is_err()
    }

    /// Whether this is a network on one machine that has recorded no stop.
    pub(crate) fn has_local_supervisor(&self) -> bool {
        self.supervisor_pid.is_some() && self.machines.len() == 1
    }

    pub fn is_from_other_device(&self, data_dir: &DataDir) -> Result<bool> {
        let device = data_dir.read_device()?.to_string();
        Ok(self.directory_device.as_ref().is_some_and(|stored| *stored != device))
    }

    /// The descriptor for a client of another machine or container that reached the control API at
    /// `control_url`. The gateways of a network on one machine share that host.
    pub fn translate_addresses(mut self, control_url: &reqwest::Url) -> Result<Self> {
        self.control_url = control_url.origin().ascii_serialization();
        self.dashboard_url = format_dashboard_url(&self.control_url, &self.control_token);
        if let [machine] = &mut self.machines[..] {
            machine.control_url.clone_from(&self.control_url);
            let node_urls = self.gateways.iter_mut().map(|gateway| &mut gateway.url);
            for url in node_urls.chain(&mut self.gateway_urls).chain([&mut self.gateway_url]) {
                let mut parsed = reqwest::Url::parse(url)?;
                parsed.set_host(control_url.host_str())?;
                *url = parsed.origin().ascii_serialization();
            }
        }
        Ok(self)
    }

    /// The addresses that an embedded client connects to.
    pub fn build_address_book(&self) -> AddressBook {
        let get_addresses = |node: &NodeDescriptor| NodeAddresses {
            peer: node.peer_address.clone().unwrap_or_default(),
            http: node.url.trim_start_matches("http://").into(),
        };
        AddressBook {
            // The `network.json` that `init` of release 0.1.0 wrote has none, and no launch replaces it.
            instance_id: self
                .instance_id
                .clone()
                .unwrap_or_else(|| derive_instance_id(self.network_id, 0, 0)),
            validators: self.validators.iter().map(get_addresses).collect(),
            operators: self.operators.iter().map(get_addresses).collect(),
            control_url: self.control_url.clone(),
        }
    }

    pub fn get_node(&self, identity: Peer) -> Option<&NodeDescriptor> {
        let (role, index) = Role::split_identity(identity);
        let nodes = match role {
            Role::Validator => &self.validators,
            Role::Gateway => &self.gateways,
            Role::Operator => &self.operators,
        };
        nodes.get(usize::from(index))
    }

    /// The supervisor and the running nodes of this machine.
    pub fn list_pids(&self) -> Vec<u32> {
        let nodes = self.gateways.iter().chain(&self.validators).chain(&self.operators);
        self.supervisor_pid.into_iter().chain(nodes.filter_map(|node| node.pid)).collect()
    }
}
