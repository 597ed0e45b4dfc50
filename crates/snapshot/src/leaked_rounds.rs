//! Releases up to 0.3.0 did not store the rounds that `leak_round` had published. A saved draw names each of them, so
//! the operators count every future round that a draw names as signed.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::Result;
use wildgate_beacon::RoundPolicy;
use wildgate_directory::data_dir::{PRIVATE_DIRECTORY_MODE, create_directories};
use wildgate_node::get_unix_time_ms;
use wildgate_payload::DecodedBatch;
use wildgate_storage::LogReader;
use wildgate_types::{BlockData, Committee, Digest, Height, History, Round};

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

/// Whether no operator in `operator_dirs` has a file of its signed rounds.
pub fn lacks_round_files(operator_dirs: &[PathBuf]) -> bool {
    !operator_dirs.iter().any(|path| wildgate_operator::may_have_round_file(path))
}

/// The future rounds of the draws in the logs of stopped gateways. `None` on demand, where operators store no round.
pub fn list_drawn_rounds(committee: &Committee, gateway_dirs: &[PathBuf]) -> Option<BTreeSet<Round>> {
    let due_round = RoundPolicy::new(committee).get_clock_round(get_unix_time_ms())?;
    let (network_id, mut rounds) = (committee.get_network_id(), BTreeSet::new());
    // A gateway replaces a log that is absent or destroyed, and reports any other error at its start.
    for log in gateway_dirs.iter().filter_map(|path| LogReader::open(path, network_id).ok()) {
        let heights = (1..=log.get_committed_height().0).map(Height);
        let draw_rounds = heights.filter_map(|height| list_draw_rounds(&log, height)).flatten();
        rounds.extend(draw_rounds.filter(|round| *round > due_round));
    }
    Some(rounds)
}

/// The operators must be stopped.
pub fn store_drawn_rounds(
    network_id: Digest,
    rounds: &BTreeSet<Round>,
    operator_dirs: &[PathBuf],
) -> Result<()> {
    for path in operator_dirs {
        // A write reports the failure, and without `rounds` none is required.
        let _ = create_directories(path, PRIVATE_DIRECTORY_MODE);
        wildgate_operator::store_early_rounds(path, network_id, rounds)?;
    }
    Ok(())
}
