//! The files that define a network: settings, genesis and keys.

use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use wildgate_directory::data_dir::{
    DataDir, FORMAT_VERSION, KeyFile, is_present, read_versioned_json, remove_directory,
    remove_empty_directory, write_json, write_json_durably,
};
use wildgate_node::get_unix_time_ms;
use wildgate_scenario::{SEGMENT_SHARE_DIVISOR, Scenario};
use wildgate_types::{
    ByteArray, Genesis, NodeKeys, Peer, Tuning, generate_genesis, get_share_index, hash_parts,
};

use crate::access::{AccessOptions, CONTROL_TOKEN_VARIABLE, WRITE_TOKEN_VARIABLE, read_token_variable};
use crate::descriptor::NetworkDescriptor;
use crate::history::MachineHistory;
use crate::lock::wait_for_killed_processes;
use crate::machine_dir::select_host_dir;
use crate::network_options::NetworkOptions;
use crate::placement::{Placement, Ports};
use crate::role::Role;
use crate::snapshot::check_replaceable;

/// `settings.json`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub format_version: u32,
    pub scenario: Scenario,
    pub placement: Placement,
    /// This machine's index in `placement.hosts`.
    pub machine: usize,
    /// The first gateway's port, if the user chose it.
    pub port: Option<u16>,
    /// Fixed by `init` for all machines; `None` derives it from this machine's cores at each launch.
    pub tuning: Option<Tuning>,
    pub control_token: String,
    /// The write token, if the user chose it.
    #[serde(default)]
    pub write_token: Option<String>,
    #[serde(default)]
    pub access: AccessOptions,
    /// Random in a network from `--from`, and 0 in any other.
    #[serde(default)]
    pub copy_id: u32,
    /// Fixes the on-demand rounds of a network from `--from`. Without it, its first launch selects random ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub round_seed: Option<u64>,
    /// Stored by a launch on one machine. The machines from `init` derive theirs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub instance_id: Option<String>,
    /// See `get_share_index`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_duplicate_share: bool,
    /// The seed of all keys. Only the process that writes the key files has it.
    #[serde(skip)]
    pub key_seed: u64,
}

pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

impl Settings {
    pub fn new(scenario: Scenario, placement: Placement, port: Option<u16>) -> Self {
        let control_token = ByteArray::<16>(rand::random()).to_string();
        Self {
            format_version: FORMAT_VERSION,
            key_seed: scenario.get_seed(),
            scenario,
            placement,
            machine: 0,
            port,
            tuning: None,
            control_token,
            write_token: None,
            access: AccessOptions::default(),
            copy_id: 0,
            round_seed: None,
            instance_id: None,
            has_duplicate_share: false,
        }
    }

    pub(crate) fn renew_copy_id(&mut self, round_seed: Option<u64>) {
        (self.copy_id, self.round_seed) = (rand::random(), round_seed);
    }

    pub(crate) fn apply_token_variables(&mut self) -> Result<()> {
        if let Some(token) = read_token_variable(CONTROL_TOKEN_VARIABLE)? {
            self.control_token = token;
        }
        self.write_token = read_token_variable(WRITE_TOKEN_VARIABLE)?.or(self.write_token.take());
        Ok(())
    }

    /// Applies the options and the environment of a launch.
    pub fn apply_launch_options(&mut self, port: Option<u16>, access: &AccessOptions) -> Result<()> {
        let stored = self.clone();
        self.port = port.or(self.port);
        self.access.override_with(access);
        self.apply_token_variables()?;
        let changes = [
            ("--port", self.port != stored.port),
            ("--listen", access.listen.is_some()),
            ("--control-port", access.control_port.is_some()),
            (CONTROL_TOKEN_VARIABLE, self.control_token != stored.control_token),
            (WRITE_TOKEN_VARIABLE, self.get_write_token() != stored.get_write_token()),
        ];
        for (name, is_changed) in changes {
            ensure!(
                !(is_changed && self.is_spread()),
                "{name} cannot change this network: `wildgate init` fixed its addresses and tokens"
            );
        }
        Ok(())
    }

    /// The address of the gateways and the control API.
    pub fn get_listen_address(&self) -> IpAddr {
        self.access.listen.unwrap_or(self.placement.get_bind_address(self.machine))
    }

    /// Whether `init` or `join` wrote this directory.
    pub fn is_spread(&self) -> bool {
        self.placement.get_base_port(0).is_some()
    }

    pub fn get_quorum(&self) -> usize {
        (self.scenario.get_node_count(Role::Validator) - self.scenario.get_fault_limit()).into()
    }

    pub fn get_ports(&self, identity: Peer, machine: usize) -> Ports {
        let ports = self.placement.get_ports(identity, machine);
        let chosen_port = self.port.filter(|_| identity == Role::Gateway.to_identity(0));
        Ports { http: chosen_port.unwrap_or(ports.http), ..ports }
    }

    pub fn compute_tuning(&self) -> Tuning {
        let validator_count = self.scenario.get_node_count(Role::Validator).into();
        let defaults = self.tuning.unwrap_or_else(|| Tuning::new(validator_count, count_cores()));
        let max_segment_bytes = self.scenario.get_retain_share(SEGMENT_SHARE_DIVISOR).unwrap_or(u64::MAX);
        let segment_bytes = defaults.segment_bytes.min(max_segment_bytes);
        self.scenario.tuning.apply_to(Tuning { segment_bytes, ..defaults })
    }

    pub(crate) fn get_write_token(&self) -> Option<String> {
        let is_exposed = !self.placement.is_loopback() || !self.get_listen_address().is_loopback();
        // One-way, so that an app with the write token cannot inject faults or stop the network.
        let derive_token =
            || hash_parts(&[b"wildgate/v1/write_token", self.control_token.as_bytes()]).to_string();
        self.write_token.clone().or_else(|| is_exposed.then(derive_token))
    }

    /// The file descriptors that any one process of this machine needs, besides those of HTTP clients.
    pub fn count_required_descriptors(&self) -> usize {
        /// The supervisor's two listeners, control channel and pidfd.
        const DESCRIPTORS_PER_NODE: usize = 4;
        /// The supervisor's HTTP connections for samples and test controls, or in both directions to a machine.
        const CONNECTIONS_PER_ENDPOINT: usize = 3;
        /// The counter file.
        const FILES_PER_GATEWAY: usize = 1;
        /// Includes the connections and files of the first gateway.
        const SPARE_DESCRIPTOR_COUNT: usize = 64;
        let is_local = |identity: &Peer| self.placement.get_machine(*identity) == self.machine;
        let further_gateway_count = self.scenario.list_identities(Role::Gateway).skip(1).count();
        let endpoint_count = further_gateway_count + self.placement.hosts.len() - 1;
        let supervisor_count = DESCRIPTORS_PER_NODE * self.scenario.list_processes().filter(is_local).count()
            + CONNECTIONS_PER_ENDPOINT * endpoint_count
            + FILES_PER_GATEWAY * further_gateway_count;
        // A validator may have a connection in each direction to every other.
        let peer_count = 2 * usize::from(self.scenario.get_node_count(Role::Validator));
        supervisor_count.max(peer_count) + SPARE_DESCRIPTOR_COUNT
    }

    /// A new genesis whose first beacon round is due now.
    pub fn generate_genesis(&self) -> Genesis {
        let scenario = &self.scenario;
        let parameters = scenario.get_parameters(get_unix_time_ms() / 1_000);
        let (nonce, validator_count) = (ByteArray(rand::random()), scenario.get_node_count(Role::Validator));
        generate_genesis(self.key_seed, nonce, parameters, validator_count, scenario.get_writer_count())
    }

    /// Every process, and the writers without one.
    pub(crate) fn list_key_owners(&self) -> impl Iterator<Item = Peer> {
        let spare_writers = self.scenario.get_node_count(Role::Gateway)..self.scenario.get_writer_count();
        self.scenario.list_processes().chain(spare_writers.map(|index| Role::Gateway.to_identity(index)))
    }

    pub(crate) fn derive_key(&self, key_seed: u64, identity: Peer) -> KeyFile {
        let mut keys = NodeKeys::derive_from_seed(key_seed, identity);
        if let Peer::Operator(index) = identity {
            let owner = Peer::Operator(get_share_index(index, self.has_duplicate_share));
            keys.bls = NodeKeys::derive_from_seed(key_seed, owner).bls;
        }
        KeyFile { format_version: FORMAT_VERSION, identity, keys }
    }

    /// The key of `owner` in `genesis`, if it derives from the scenario's seed.
    pub(crate) fn derive_seeded_key(&self, genesis: &Genesis, owner: Peer) -> Option<KeyFile> {
        let key = self.derive_key(self.scenario.get_seed(), owner);
        (genesis.get_transport_key(owner) == Some(key.keys.derive_transport_key())).then_some(key)
    }

    /// The keys of `generate_genesis`.
    pub(crate) fn generate_keys(&self) -> Vec<KeyFile> {
        self.list_key_owners().map(|identity| self.derive_key(self.key_seed, identity)).collect()
    }

    /// As `write_static_files`, and first writes the settings, which mark the other files as ours.
    pub fn write_files(&self, data_dir: &DataDir, genesis: &Genesis, keys: &[KeyFile]) -> Result<()> {
        write_json_durably(&data_dir.get_settings_path(), self)?;
        self.write_static_files(data_dir, genesis, keys)
    }

    /// Durably writes `genesis`, and those of `keys` that this machine needs.
    pub(crate) fn write_static_files(
        &self,
        data_dir: &DataDir,
        genesis: &Genesis,
        keys: &[KeyFile],
    ) -> Result<()> {
        write_json(&data_dir.get_genesis_path(), genesis)?;
        keys.iter()
            .filter(|key| self.needs_key(self.machine, key.identity))
            .try_for_each(|key| write_json(&data_dir.get_key_path(key.identity), key))?;
        data_dir.fsync_static_files()
    }

    pub fn needs_key(&self, machine: usize, owner: Peer) -> bool {
        self.placement.get_machine(owner) == machine || owner == self.get_auditor()
    }

    /// `audit` and `export` connect to validators as the last writer, so every directory has its key.
    pub(crate) fn get_auditor(&self) -> Peer {
        Role::Gateway.to_identity(self.scenario.get_writer_count() - 1)
    }

    /// The stored settings, unless there are none or their network was interrupted before it could commit.
    pub fn read_resumable(data_dir: &DataDir) -> Result<Option<Self>> {
        if !is_present(&data_dir.get_settings_path())? {
            return Ok(None);
        }
        let settings: Self = read_versioned_json(&data_dir.get_settings_path())?;
        Ok((settings.is_spread() || settings.may_have_committed(data_dir)?).then_some(settings))
    }

    fn may_have_committed(&self, data_dir: &DataDir) -> Result<bool> {
        let (mut has_node_data, mut validator_count) = (false, 0);
        for identity in self.scenario.list_processes() {
            if data_dir.has_node_data(identity)? {
                has_node_data = true;
                validator_count += usize::from(matches!(identity, Peer::Validator(_)));
            }
        }
        if validator_count >= self.get_quorum()
            || is_present(&data_dir.get_descriptor_path())?
            || is_present(&data_dir.get_previous_descriptor_path())?
        {
            return Ok(true);
        }
        // A first launch writes the history before it starts a node.
        if !is_present(&data_dir.get_history_path())? {
            return Ok(has_node_data);
        }
        let history = MachineHistory::read_from(data_dir)?;
        Ok(history.was_ready || history.has_committed)
    }

    /// Removes the directories of this network's nodes and of its files' copies, and no other file.
    pub(crate) fn remove_node_data(&self, data_dir: &DataDir) -> Result<()> {
        remove_directory(&data_dir.get_copy_dir())?;
        for role in [Role::Validator, Role::Gateway, Role::Operator] {
            let mut identities = self.scenario.list_identities(role);
            identities.try_for_each(|identity| remove_directory(&data_dir.get_node_dir(identity)))?;
            remove_empty_directory(&data_dir.get_role_dir(role))?;
        }
        remove_directory(&data_dir.get_archive_dir())?;
        data_dir.get_retention_dirs().iter().try_for_each(|directory| remove_directory(directory))
    }

    /// Creates a network on this machine, in place of one that is not resumable.
    pub fn create_local(data_dir: &DataDir, scenario: Scenario) -> Result<Self> {
        if is_present(&data_dir.get_settings_path())? {
            read_versioned_json::<Self>(&data_dir.get_settings_path())?.remove_node_data(data_dir)?;
        } else {
            data_dir.check_unused()?;
        }
        let settings = Self::new(scenario, Placement::create_local(), None);
        settings.write_files(data_dir, &settings.generate_genesis(), &settings.generate_keys())?;
        MachineHistory::new().write_to(data_dir)?;
        Ok(settings)
    }
}

/// The directory to launch and its scenario. With `host`, `path` is that machine's directory or its parent.
pub fn select_scenario(
    path: &Path,
    options: &NetworkOptions,
    host: Option<&str>,
) -> Result<(DataDir, Scenario)> {
    let host = host.map(str::to_lowercase);
    let data_dir = match &host {
        Some(host) => select_host_dir(path, host)?,
        None => DataDir::new(path)?,
    };
    let directory = data_dir.get_path().display();
    let mut stored = Settings::read_resumable(&data_dir)?;
    // The nodes of an interrupted launch can make it resumable until they have exited.
    if stored.is_none() && wait_for_killed_processes(&data_dir).is_ok() {
        stored = Settings::read_resumable(&data_dir)?;
    }
    let Some(settings) = stored else {
        if let Some(host) = host {
            bail!("{directory} has no machine {host:?}; create the directories with `wildgate init --hosts`");
        }
        ensure!(
            !is_present(&data_dir.get_rendezvous_path())?,
            "{directory} holds a network whose machines join it; resume it with --machines and --rendezvous"
        );
        if !data_dir.get_settings_path().exists() {
            ensure!(
                NetworkDescriptor::read_from(data_dir.get_path()).is_err()
                    || !data_dir.get_genesis_path().exists(),
                "{directory} holds a network of several machines; start one of them with --host"
            );
            check_replaceable(&data_dir)?;
        }
        return Ok((data_dir, options.create_scenario()?));
    };
    let stored_host =
        settings.placement.hosts.get(settings.machine).context("settings.json has no such machine")?;
    if let Some(host) = host {
        ensure!(
            host == *stored_host,
            "--host is {host:?}, but {directory} belongs to machine {stored_host:?}"
        );
    }
    options.check_resume(&settings.scenario, data_dir.get_path(), settings.copy_id != 0)?;
    Ok((data_dir, settings.scenario))
}
