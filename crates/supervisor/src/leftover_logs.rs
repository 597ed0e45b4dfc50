//! Completes the restore of a backup over a data directory.
//!
//! A backup has no log of a node that was wiped and down, or had never run, so the restore leaves that node's later files in place.
//! Those of a wiped node are removed only after a clean stop on one machine. Otherwise the launch is refused.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use wildgate_control::history::MachineHistory;
use wildgate_control::{NetworkDescriptor, Scenario};
use wildgate_node::data_dir::{DataDir, is_present, remove_directory};
use wildgate_node::role::Role;
use wildgate_types::{Committee, Height, Peer};

use crate::liveness_file::detect_running_copy;
use crate::log_alignment::count_intact_logs;
use crate::node_log::NodeLog;

fn open_logs(committee: &Committee, data_dir: &DataDir, nodes: &BTreeSet<Peer>) -> Result<Vec<NodeLog>> {
    nodes.iter().filter_map(|&node| NodeLog::open_log(committee, data_dir, node).transpose()).collect()
}

/// Not the committed height, because the network would commit a certified block of the later run.
fn get_certified_height(log: &NodeLog) -> Option<Height> {
    log.certificate.as_ref().map(|certificate| certificate.vote.height)
}

/// Returns the logs of `empty_nodes` that are ahead of all others, and whether those others can resume the last stop.
/// An earlier log is no leftover, because the user may have restored it. Lists each node with a log as started.
fn find_leftover_logs(
    committee: &Committee,
    data_dir: &DataDir,
    empty_nodes: &BTreeSet<Peer>,
    history: &mut MachineHistory,
) -> Result<(Vec<NodeLog>, bool)> {
    let mut logs = open_logs(committee, data_dir, empty_nodes)?;
    if logs.is_empty() {
        return Ok((logs, true));
    }
    history.started_nodes.extend(logs.iter().map(|log| log.owner));
    let other_logs = open_logs(committee, data_dir, &(&history.started_nodes - empty_nodes))?;
    let max_height = other_logs.iter().filter_map(get_certified_height).max();
    logs.retain(|log| get_certified_height(log) > max_height);
    let can_resume = count_intact_logs(&other_logs) >= committee.get_quorum()
        && max_height >= Some(history.get_confirmed_height());
    Ok((logs, can_resume))
}

fn refuse_leftover_logs(data_dir: &DataDir, logs: &[NodeLog], wiped_nodes: &BTreeSet<Peer>) -> Result<()> {
    let Some(log) = logs.iter().find(|log| wiped_nodes.contains(&log.owner)) else { return Ok(()) };
    bail!(
        "{} was wiped and had no log, but now has the longest, as after a restore over the directory; delete {} to \
         complete the restore, or remove the field `empty_nodes` from {} to keep that log",
        log.owner,
        log.directory.display(),
        data_dir.get_history_path().display()
    )
}

/// Whether `source_dir` is a declared copy of a running network, or a proven one outside the original directory.
/// A wiped node may have restarted between the reads of `history.json` and of its log.
fn may_have_later_logs(source_dir: &DataDir) -> Result<bool> {
    let is_original_directory = NetworkDescriptor::read_running(source_dir.get_path()).is_ok();
    Ok(is_present(&source_dir.get_running_copy_path())?
        || (!is_original_directory && detect_running_copy(source_dir)?.is_some()))
}

/// For one of several machines, whose logs cannot show that a removal is safe. Afterwards `history` lists no node as empty.
pub(crate) fn check_leftover_logs(data_dir: &DataDir, history: &mut MachineHistory) -> Result<()> {
    let wiped_nodes = std::mem::take(&mut history.empty_nodes);
    if wiped_nodes.is_empty() {
        return Ok(());
    }
    let committee = Committee::new(data_dir.read_genesis()?)?;
    let (logs, _) = find_leftover_logs(&committee, data_dir, &wiped_nodes, history)?;
    refuse_leftover_logs(data_dir, &logs, &wiped_nodes)
}

/// For a network on one machine: wipes each node that had no log at the last stop, if its log is ahead of all others.
/// Without `has_clean_stop`, fails instead if that node has run. Afterwards `history` lists no node as empty.
pub(crate) fn remove_leftover_logs(
    committee: &Committee,
    data_dir: &DataDir,
    source_dir: &DataDir,
    scenario: &Scenario,
    history: &mut MachineHistory,
    has_clean_stop: bool,
) -> Result<()> {
    if !has_clean_stop && may_have_later_logs(source_dir)? {
        history.empty_nodes.clear();
    }
    let nodes = [Role::Validator, Role::Gateway].into_iter().flat_map(|role| scenario.list_identities(role));
    let empty_nodes: BTreeSet<_> = nodes.filter(|node| history.was_node_empty(*node)).collect();
    let wiped_nodes = std::mem::take(&mut history.empty_nodes);
    let (logs, can_resume) = find_leftover_logs(committee, data_dir, &empty_nodes, history)?;
    // A later log may then be the only copy of a record.
    if !can_resume {
        return Ok(());
    }
    if !has_clean_stop {
        refuse_leftover_logs(data_dir, &logs, &wiped_nodes)?;
    }
    for log in logs {
        tracing::warn!(
            "{} had no log when the network stopped; its files of a later run are removed",
            log.owner
        );
        remove_directory(&log.directory)?;
    }
    Ok(())
}
