//! Releases up to 0.3.0 did not store the rounds that `leak_round` had published. A saved draw names each of them, so
//! at the upgrade, or at the first launch of a copy, the operators count every future round that a draw names as signed.

use std::collections::BTreeSet;

use anyhow::Result;
use wildgate_beacon::RoundPolicy;
use wildgate_control::history::MachineHistory;
use wildgate_control::settings::Settings;
use wildgate_directory::data_dir::{DataDir, PRIVATE_DIRECTORY_MODE, create_directories};
use wildgate_directory::role::Role;
use wildgate_node::get_unix_time_ms;
use wildgate_payload::DecodedBatch;
use wildgate_storage::LogReader;
use wildgate_types::{BlockData, Committee, Height, History, Round};

fn list_draw_rounds(log: &LogReader, height: Height) -> Option<Vec<Round>> {
    let block = log.read_block(height)?;
    block.list_headers().find(|header| header.draw_count > 0)?;
    let BlockData::Payloads(payloads) = log.read_data(height)? else { return None };
    let mut rounds = Vec::new();
    for (header, payload) in block.list_headers().zip(payloads) {
        rounds.extend(DecodedBatch::from_verified_payload(header, &payload.bytes).list_draw_rounds());
    }
    Some(rounds)
}

/// Call it before the launch stores `history.json`, whose version shows the upgrade. `is_first_launch` means the first
/// one of this release or a later one.
pub(crate) fn import_leaked_rounds(
    data_dir: &DataDir,
    settings: &Settings,
    is_first_launch: bool,
) -> Result<()> {
    let list_directories = |role| {
        let nodes = settings.scenario.list_identities(role);
        nodes
            .filter(|node| settings.placement.get_machine(*node) == settings.machine)
            .map(|node| data_dir.get_node_dir(node))
    };
    // A copy does not name its original's release, and only a single machine has the files of all operators.
    let lacks_all_rounds = settings.placement.hosts.len() == 1
        && !list_directories(Role::Operator).any(|path| wildgate_operator::may_have_round_file(&path));
    let is_upgrade = data_dir.get_history_path().exists() && MachineHistory::has_stale_files(data_dir)?;
    let is_legacy_copy = is_first_launch && settings.copy_id != 0 && lacks_all_rounds;
    if !is_upgrade && !is_legacy_copy {
        return Ok(());
    }
    let committee = Committee::new(data_dir.read_genesis()?)?;
    let due_round = RoundPolicy::new(&committee).get_clock_round(get_unix_time_ms());
    let Some(due_round) = due_round else {
        return Ok(());
    };
    let (network_id, mut rounds) = (committee.get_network_id(), BTreeSet::new());
    // A gateway replaces a log that is absent or destroyed, and reports any other error at its start.
    for log in list_directories(Role::Gateway).filter_map(|path| LogReader::open(&path, network_id).ok()) {
        let heights = (1..=log.get_committed_height().0).map(Height);
        let draw_rounds = heights.filter_map(|height| list_draw_rounds(&log, height)).flatten();
        rounds.extend(draw_rounds.filter(|round| *round > due_round));
    }
    for path in list_directories(Role::Operator) {
        // A write reports the failure, and without `rounds` none is required.
        let _ = create_directories(&path, PRIVATE_DIRECTORY_MODE);
        wildgate_operator::store_early_rounds(&path, network_id, &rounds)?;
    }
    // A copy of another operator's rounds would add nothing, so no draw has to wait for all three.
    for path in list_directories(Role::Operator).filter(|_| lacks_all_rounds) {
        if let Err(error) = wildgate_operator::create_complete_log(&path, network_id) {
            tracing::warn!("{error:#}");
        }
    }
    Ok(())
}
