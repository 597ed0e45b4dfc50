//! `--from`, for one machine and for several.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use wildgate_control::retention::RetentionIndex;
use wildgate_control::settings::Settings;
use wildgate_control::snapshot::{
    ChainLocation, RestoreSource, RestoreSummary, SnapshotFile, create_restored_network,
};
use wildgate_control::spread_network::SpreadNetwork;
use wildgate_control::{DataDir, InitOptions, InitSummary, Role, init_restored_network};
use wildgate_directory::data_dir::read_versioned_json;
use wildgate_scenario::Scenario;
use wildgate_types::{Committee, Height, Peer};

use crate::archived_records::ArchivedRecords;
use crate::file_chain::read_file_chain;
use crate::leaked_rounds::{lacks_round_files, list_drawn_rounds, store_drawn_rounds};
use crate::log_writer::{RestoreTarget, write_logs};
use crate::run_in_thread_pool;
use crate::stored_floor::check_floor;
use crate::stored_logs::StoredLogs;

/// Further gateways fetch only the payloads that they need.
const COPYING_GATEWAY_COUNT: usize = 2;

fn list_log_dirs(scenario: &Scenario, get_node_dir: &dyn Fn(Peer) -> PathBuf) -> Vec<(Peer, PathBuf)> {
    let gateways = scenario.list_identities(Role::Gateway).take(COPYING_GATEWAY_COUNT);
    scenario.list_identities(Role::Validator).chain(gateways).map(|node| (node, get_node_dir(node))).collect()
}

/// Creates a network in `target` from the snapshot file or the directory `source`. Requires the lock of `target`.
pub fn restore_network(
    source: &Path,
    target: &DataDir,
    scenario: &Scenario,
    round_seed: Option<u64>,
) -> Result<()> {
    let RestoreSource { mut manifest, chain: location } = RestoreSource::open_source(source)?;
    let nodes = list_log_dirs(scenario, &|node| target.get_node_dir(node));
    let describe_failure = || format!("cannot restore {}", source.display());
    let (mut stored_logs, mut archived, mut omission) = (None, None, None);
    if let ChainLocation::Directory { data_dir, .. } = &location {
        let open_logs = || StoredLogs::open_logs(data_dir, &manifest.scenario);
        let logs = stored_logs.insert(run_in_thread_pool(open_logs).with_context(describe_failure)?);
        let index = RetentionIndex::read_from(data_dir)?;
        if manifest.scenario.retain.is_some() || index.get_audited_height() > Height(0) {
            check_floor(data_dir, &manifest.scenario, &index).with_context(describe_failure)?;
        }
        let archived = archived.insert(ArchivedRecords::open(data_dir, logs.committee.get_network_id())?);
        let start_height;
        (start_height, omission) =
            archived.find_copy_start(|height| logs.read_committed_block(height).ok())?;
        manifest.read_prefixes(data_dir, start_height)?;
    }
    let restore_logs = || {
        let committee = Committee::new(manifest.genesis.clone())?;
        let (chain, incompleteness_cause, _lock) = match location {
            ChainLocation::File(input) => (read_file_chain(&committee, input)?, None, None),
            ChainLocation::Directory { data_dir, lock } => {
                let stored_logs = stored_logs.as_ref().expect("the logs of a directory are open");
                let start_height = manifest.list_prefix_heights().next().unwrap_or_default();
                let (chain, cause) = stored_logs.select_chain(
                    &data_dir,
                    start_height,
                    archived.expect("it is opened with the logs"),
                )?;
                (chain, cause.or(omission), lock)
            }
        };
        let settings: Settings = read_versioned_json(&target.get_pending_settings_path())?;
        let record_count =
            write_logs(&committee, &manifest, chain, &nodes, RestoreTarget::Network(target, &settings))?;
        Ok(RestoreSummary { source: source.to_owned(), record_count, incompleteness_cause })
    };
    create_restored_network(target, &manifest, scenario, round_seed, || {
        run_in_thread_pool(restore_logs).with_context(describe_failure)
    })
}

/// Writes the nodes' files from the snapshot `file`, which is at `source`, to `path/HOST`.
pub fn restore_machines(
    file: SnapshotFile,
    source: &Path,
    path: &Path,
    settings: Settings,
    round_seed: Option<u64>,
) -> Result<SpreadNetwork> {
    let SnapshotFile { manifest, chain } = file;
    let committee = Committee::new(manifest.genesis.clone())?;
    SpreadNetwork::restore_network(path, settings, round_seed, &manifest, |get_node_dir| {
        let nodes = list_log_dirs(&manifest.scenario, get_node_dir);
        read_file_chain(&committee, chain)
            .and_then(|chain| write_logs(&committee, &manifest, chain, &nodes, RestoreTarget::Machines))
            .with_context(|| format!("cannot restore {}", source.display()))?;
        // No machine has both the draws and the files of all operators later.
        let [gateway_dirs, operator_dirs] = [Role::Gateway, Role::Operator]
            .map(|role| Vec::from_iter(manifest.scenario.list_identities(role).map(get_node_dir)));
        if lacks_round_files(&operator_dirs)
            && let Some(rounds) = list_drawn_rounds(&committee, &gateway_dirs)
        {
            store_drawn_rounds(committee.get_network_id(), &rounds, &operator_dirs)?;
        }
        Ok(())
    })
}

/// As `init_network`, with the chain and the keys of the snapshot file `source`.
pub fn init_from_snapshot(source: &Path, path: &Path, options: &InitOptions) -> Result<InitSummary> {
    let file = SnapshotFile::open_file(source)?;
    let (scenario, has_seed) = file.manifest.select_scenario(&options.network, source)?;
    let round_seed = has_seed.then(|| scenario.get_seed());
    init_restored_network(path, options, scenario, |settings| {
        restore_machines(file, source, path, settings, round_seed)
    })
}
