//! All that a restore needs besides the chain.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use wildgate_directory::data_dir::{
    CLOCK_FILE_NAME, DataDir, KeyFile, ignore_not_found, is_present, list_directory, read_versioned_json,
    replace_contents,
};
use wildgate_plan::{FaultPlan, PersistentFaultState};
use wildgate_scenario::Scenario;
use wildgate_types::{Behavior, Genesis, Height, Peer};

use crate::descriptor::NetworkDescriptor;
use crate::history::MachineHistory;
use crate::network_options::NetworkOptions;
use crate::rendezvous::RendezvousFile;
use crate::retention::{AuditedPrefix, RemovedKeys, RetentionIndex, read_retention_file};
use crate::role::Role;
use crate::settings::Settings;

/// Returns the `NodeFiles` of the machine that is asked.
pub const NODE_FILES_PATH: &str = "/v1/machine/node-files";

#[derive(Serialize, Deserialize)]
struct FileContent(#[serde(with = "hex")] Vec<u8>);

/// What one node knows about the order of draws and beacon rounds, which the chain does not have.
#[derive(Serialize, Deserialize)]
pub struct NodeFiles {
    pub node: Peer,
    /// By file name.
    files: BTreeMap<String, FileContent>,
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotManifest {
    pub genesis: Genesis,
    pub scenario: Scenario,
    /// See `get_share_index`.
    pub has_duplicate_share: bool,
    pub keys: Vec<KeyFile>,
    /// The validators that were ever hostile.
    pub past_behaviors: BTreeMap<u16, BTreeSet<Behavior>>,
    pub node_files: Vec<NodeFiles>,
    /// Empty if nothing was removed. Otherwise the chain starts after the first, and the shards after the last.
    #[serde(default)]
    pub audited_prefixes: Vec<Option<AuditedPrefix>>,
    /// The `RemovedKeys` of the last prefix.
    #[serde(default)]
    removed_keys: Option<FileContent>,
}

/// All files of the operators on the machine of `settings`, and the commit times of its gateways.
pub fn read_node_files(data_dir: &DataDir, settings: &Settings) -> Result<Vec<NodeFiles>> {
    let read_files = |node: Peer| {
        let (directory, mut files) = (data_dir.get_node_dir(node), BTreeMap::new());
        let paths = match node {
            Peer::Operator(_) => list_directory(&directory)?,
            _ => vec![directory.join(CLOCK_FILE_NAME)],
        };
        for path in paths.iter().filter(|path| !path.is_dir()) {
            let content = ignore_not_found(fs::read(path))
                .with_context(|| format!("cannot read {}", path.display()))?;
            let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
            files.extend(content.map(|content| (name, FileContent(content))));
        }
        Ok(NodeFiles { node, files })
    };
    let nodes =
        [Role::Operator, Role::Gateway].into_iter().flat_map(|role| settings.scenario.list_identities(role));
    nodes.filter(|node| settings.placement.get_machine(*node) == settings.machine).map(read_files).collect()
}

/// `data_dir`, and the directories that `init` has written into it.
fn list_machine_dirs(data_dir: &DataDir) -> Result<Vec<DataDir>> {
    let machines = NetworkDescriptor::read_from(data_dir.get_path()).map_or(Vec::new(), |file| file.machines);
    let nested_dirs = machines.iter().map(|machine| DataDir::new(&data_dir.get_path().join(&machine.host)));
    std::iter::once(Ok(data_dir.clone())).chain(nested_dirs).collect()
}

fn find_existing(paths: impl Iterator<Item = PathBuf>) -> Result<Option<PathBuf>> {
    for path in paths {
        if is_present(&path)? {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

/// A machine has only its own key files, but can derive the others if `init` had a seed.
fn find_key(
    machine_dirs: &[DataDir],
    settings: &Settings,
    genesis: &Genesis,
    owner: Peer,
) -> Result<KeyFile> {
    // A key file has no checksum, so its damage would be copied.
    if let Some(key) = settings.derive_seeded_key(genesis, owner) {
        return Ok(key);
    }
    let path = find_existing(machine_dirs.iter().map(|data_dir| data_dir.get_key_path(owner)))?;
    let path = path.with_context(|| {
        format!(
            "{} does not exist; for a network on several machines, set --data-dir to the directory that `wildgate init` wrote, or that of the command with --machines",
            machine_dirs[0].get_key_path(owner).display()
        )
    })?;
    let key = KeyFile::read_from(&path)?;
    ensure!(
        key.keys.matches_genesis(genesis, owner, settings.has_duplicate_share),
        "{} is damaged; `wildgate up` restores it from its copy",
        path.display()
    );
    Ok(key)
}

fn read_settings_and_keys(machine_dirs: &[DataDir], genesis: &Genesis) -> Result<(Settings, Vec<KeyFile>)> {
    let path = find_existing(machine_dirs.iter().map(DataDir::get_settings_path))?;
    let settings: Settings = read_versioned_json(&path.unwrap_or(machine_dirs[0].get_settings_path()))?;
    let keys = settings.list_key_owners().map(|owner| find_key(machine_dirs, &settings, genesis, owner));
    let keys = keys.collect::<Result<_>>()?;
    Ok((settings, keys))
}

impl SnapshotManifest {
    /// On several machines, the result has only the `past_behaviors` and the `node_files` of `data_dir` itself.
    pub fn read_directory(data_dir: &DataDir) -> Result<Self> {
        let (genesis, machine_dirs) = (data_dir.read_genesis()?, list_machine_dirs(data_dir)?);
        let (settings, keys) = match RendezvousFile::read_network(data_dir)? {
            Some(network) => (network.settings, network.keys),
            None => read_settings_and_keys(&machine_dirs, &genesis)?,
        };
        let (mut past_behaviors, mut node_files) = (BTreeMap::new(), Vec::new());
        // The directory that `init` writes for clients has neither.
        if is_present(&data_dir.get_history_path())? {
            let lasting = MachineHistory::read_from(data_dir)?.lasting;
            past_behaviors.extend(lasting.list_hostile().into_iter().map(|index| (index, BTreeSet::new())));
            past_behaviors.extend(lasting.past_behaviors);
            node_files = read_node_files(data_dir, &settings)?;
        }
        let Settings { mut scenario, has_duplicate_share, .. } = settings;
        // Release 0.1.0 had another default.
        if scenario.get_parameters(0).epoch_length != genesis.parameters.epoch_length {
            scenario.epoch_length = Some(genesis.parameters.epoch_length);
        }
        Ok(Self {
            genesis,
            scenario,
            has_duplicate_share,
            keys,
            past_behaviors,
            node_files,
            audited_prefixes: Vec::new(),
            removed_keys: None,
        })
    }

    /// Adds the prefixes of `data_dir` from the one that ends at `start_height` on.
    pub fn read_prefixes(&mut self, data_dir: &DataDir, start_height: Height) -> Result<()> {
        let index = RetentionIndex::read_from(data_dir)?;
        if index.get_audited_height() > Height(0) {
            let key_name = AuditedPrefix::build_key_name(index.get_audited_height());
            self.removed_keys = read_retention_file(data_dir, &key_name)?.map(FileContent);
            let heights = index.prefix_heights.into_iter().filter(|&height| height >= start_height);
            self.audited_prefixes =
                heights.map(|height| AuditedPrefix::read_from(data_dir, height)).collect::<Result<_>>()?;
        }
        Ok(())
    }

    /// The prefix that the chain continues; `None` if it starts at genesis.
    pub fn get_first_prefix(&self) -> Option<&AuditedPrefix> {
        self.audited_prefixes.first()?.as_ref()
    }

    pub fn list_prefix_heights(&self) -> impl Iterator<Item = Height> {
        self.audited_prefixes.iter().map(|prefix| prefix.as_ref().map_or(Height(0), |prefix| prefix.height))
    }

    pub(super) fn write_prefixes(&self, data_dir: &DataDir, copy_id: u32) -> Result<()> {
        if self.audited_prefixes.is_empty() {
            return Ok(());
        }
        RetentionIndex::create_directory(data_dir)?;
        self.audited_prefixes.iter().flatten().try_for_each(|prefix| prefix.write_to(data_dir))?;
        let index = RetentionIndex::new(copy_id, self.list_prefix_heights().collect());
        if index.get_audited_height() > Height(0) {
            let content = self.removed_keys.as_ref().map(|FileContent(content)| content.as_slice());
            let mut keys = content.map(RemovedKeys::decode_keys).transpose()?.unwrap_or_default();
            // Release 0.5.0 stored none, and the copy can have another one.
            keys.retry_window_s.get_or_insert(self.scenario.get_retry_window().as_secs() as u32);
            keys.write_to(data_dir, index.get_audited_height())?;
        }
        index.write_to(data_dir)
    }

    /// The scenario of a network that is restored from `source` with `options`, and whether they set its seed.
    pub fn select_scenario(&self, options: &NetworkOptions, source: &Path) -> Result<(Scenario, bool)> {
        let (scenario, has_seed) = options.derive_scenario(&self.scenario, source)?;
        // The stored faults are accepted as in a resume, because an earlier release may have had other limits.
        if scenario.list_faults() != self.scenario.list_faults() {
            FaultPlan::new(&scenario, self.create_lasting_state()).check_launch()?;
        }
        Ok((scenario, has_seed))
    }

    pub(super) fn create_lasting_state(&self) -> PersistentFaultState {
        let mut lasting = PersistentFaultState::default();
        lasting.past_behaviors.clone_from(&self.past_behaviors);
        lasting.forget_schedule();
        lasting
    }

    pub(crate) fn write_node_files(&self, get_node_dir: &dyn Fn(Peer) -> PathBuf) -> Result<()> {
        let owners = BTreeSet::from_iter(self.scenario.list_processes());
        for NodeFiles { node, files } in self.node_files.iter().filter(|files| owners.contains(&files.node)) {
            for (name, FileContent(content)) in files {
                ensure!(
                    Path::new(name).file_name() == Some(name.as_ref()),
                    "the snapshot has the invalid file name {name:?} for {node}"
                );
                replace_contents(&get_node_dir(*node).join(name), true, |file| file.write_all(content))?;
            }
        }
        Ok(())
    }
}
