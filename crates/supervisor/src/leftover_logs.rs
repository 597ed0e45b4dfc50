//! Completes the restore of a backup over a data directory.
//!
//! A backup has no files of a node that was wiped and down, so the restore leaves that node's later files in place.

use anyhow::Result;
use wildgate_control::history::MachineHistory;
use wildgate_node::data_dir::{DataDir, remove_directory};
use wildgate_types::{Committee, Height, Peer};

use crate::node_log::NodeLog;

/// Empties `history.empty_nodes`, and wipes each of them again whose log is ahead of all others. An earlier log stays,
/// because the user may have restored it.
pub(crate) fn remove_leftover_logs(
    committee: &Committee,
    data_dir: &DataDir,
    history: &mut MachineHistory,
) -> Result<()> {
    let read_height = |&node: &Peer| -> Result<Option<Height>> {
        Ok(NodeLog::open_log(committee, data_dir, node)?.and_then(|log| Some(log.certificate?.vote.height)))
    };
    let empty_nodes = std::mem::take(&mut history.empty_nodes);
    let heights: Vec<_> = empty_nodes.iter().map(read_height).collect::<Result<_>>()?;
    if heights.iter().all(Option::is_none) {
        return Ok(());
    }
    let other_heights: Vec<_> =
        history.started_nodes.difference(&empty_nodes).map(read_height).collect::<Result<_>>()?;
    let max_height = other_heights.into_iter().max().flatten();
    // Otherwise the other logs are not those of the last stop, and a later log may be the only copy of a record.
    if max_height >= Some(history.get_confirmed_height()) {
        for (node, _) in empty_nodes.into_iter().zip(heights).filter(|(_, height)| *height > max_height) {
            tracing::warn!("{node} had no files when the network stopped; those of a later run are removed");
            remove_directory(&data_dir.get_node_dir(node))?;
        }
    }
    Ok(())
}
