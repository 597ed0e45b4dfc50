//! Compares the floor of `retain` with the logs, before a node removes anything on its word.

use anyhow::{Context, Result, bail};
use wildgate_control::retention::{AuditedPrefix, RetentionIndex};
use wildgate_directory::data_dir::DataDir;
use wildgate_directory::role::Role;
use wildgate_scenario::Scenario;
use wildgate_storage::LogReader;
use wildgate_types::{Height, History};

use crate::archived_records::move_to_archive;
use crate::run_in_thread_pool;

/// Fails unless the block after each prefix of `index` is in a validator's log.
pub(crate) fn check_floor(data_dir: &DataDir, scenario: &Scenario, index: &RetentionIndex) -> Result<()> {
    let network_id = data_dir.read_genesis()?.compute_network_id();
    let mut ends = Vec::new();
    for &height in &index.prefix_heights {
        ends.push((
            height,
            AuditedPrefix::read_from(data_dir, height)?.map_or(network_id, |prefix| prefix.hash),
        ));
    }
    let nodes = [Role::Validator, Role::Gateway].into_iter().flat_map(|role| scenario.list_identities(role));
    let open_log = |node| LogReader::open_with_index_file(&data_dir.get_node_dir(node), network_id).ok();
    let mut has_history = index.get_audited_height() > Height(0);
    for log in nodes.filter_map(open_log) {
        has_history |= log.get_sealed_height() > Height(0);
        ends.retain(|(height, hash)| {
            log.read_block(height.get_next()).is_none_or(|block| block.get_parent() != *hash)
        });
        if ends.is_empty() {
            break;
        }
    }
    if let Some((height, _)) = ends.first().filter(|_| has_history) {
        bail!(
            "no log continues the history after height {height}, where {} lets it start; that file is absent, or from \
             another time or network than the logs; restore the directory from a backup",
            data_dir.get_retention_dir().join("index.json").display()
        );
    }
    Ok(())
}

/// Checks the floor, and upgrades a directory of release 0.5.0. Returns the heights of the prefixes with which the network resumes.
pub fn prepare_floor(data_dir: &DataDir, scenario: &Scenario, index: &RetentionIndex) -> Result<Vec<Height>> {
    check_floor(data_dir, scenario, index)?;
    if index.needs_upgrade() && index.prefix_heights.len() > 1 {
        return run_in_thread_pool(|| move_to_archive(data_dir, scenario))
            .context("cannot move the records without shards to the archive");
    }
    Ok(index.prefix_heights.clone())
}
