//! Completes the restore of a backup over a data directory.
//!
//! A backup has no log of a node that was wiped and down, or had never run, so the restore leaves that node's later files in place.

use std::collections::BTreeSet;

use anyhow::Result;
use wildgate_control::Scenario;
use wildgate_control::history::MachineHistory;
use wildgate_node::data_dir::{DataDir, remove_directory};
use wildgate_node::role::Role;
use wildgate_types::{Committee, Peer};

use crate::log_alignment::count_intact_logs;
use crate::node_log::NodeLog;

/// Wipes each node that had no log at the last stop, if its log is ahead of all others. An earlier log stays, because
/// the user may have restored it. Afterwards `history` lists each such node as started, and none as empty.
pub(crate) fn remove_leftover_logs(
    committee: &Committee,
    data_dir: &DataDir,
    scenario: &Scenario,
    history: &mut MachineHistory,
) -> Result<()> {
    let open_log = |&node: &Peer| NodeLog::open_log(committee, data_dir, node).transpose();
    let get_height = |log: &NodeLog| log.certificate.as_ref().map(|certificate| certificate.vote.height);
    let nodes = [Role::Validator, Role::Gateway].into_iter().flat_map(|role| scenario.list_identities(role));
    let empty_nodes: BTreeSet<_> = nodes.filter(|node| history.was_node_empty(*node)).collect();
    history.empty_nodes.clear();
    let logs: Vec<_> = empty_nodes.iter().filter_map(open_log).collect::<Result<_>>()?;
    if logs.is_empty() {
        return Ok(());
    }
    history.started_nodes.extend(logs.iter().map(|log| log.owner));
    let other_logs: Vec<_> =
        history.started_nodes.difference(&empty_nodes).filter_map(open_log).collect::<Result<_>>()?;
    let max_height = other_logs.iter().filter_map(get_height).max();
    // Otherwise the other logs cannot resume the last stop, and a later log may be the only copy of a record.
    if count_intact_logs(&other_logs) >= committee.get_quorum()
        && max_height >= Some(history.get_confirmed_height())
    {
        for log in logs.iter().filter(|log| get_height(log) > max_height) {
            tracing::warn!(
                "{} had no log when the network stopped; its files of a later run are removed",
                log.owner
            );
            remove_directory(&log.directory)?;
        }
    }
    Ok(())
}
