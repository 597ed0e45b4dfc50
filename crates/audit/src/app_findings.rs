//! Passes the verified draws to the inspector that finds the app's defects.

use wildgate_control::DataDir;
use wildgate_control::rendezvous::RendezvousFile;
use wildgate_control::settings::Settings;
use wildgate_directory::data_dir::read_versioned_json;
use wildgate_findings::{FindingSettings, LogInspector, LoggedDraw};
use wildgate_payload::DecodedBatch;
use wildgate_types::{Height, Position, Round};

use crate::chain::VerifiedChain;
use crate::records::LocatedBatch;

/// The audit of the promises needs no scenario, so a directory without one gets the defaults.
pub fn read_finding_settings(data_dir: &DataDir) -> FindingSettings {
    let settings = read_versioned_json::<Settings>(&data_dir.get_settings_path()).ok();
    let settings = settings.or_else(|| Some(RendezvousFile::read_network(data_dir).ok()??.settings));
    settings.map(|settings| settings.scenario.findings).unwrap_or_default()
}

pub fn inspect_batch(
    inspector: &mut LogInspector,
    chain: &VerifiedChain,
    batch: &LocatedBatch,
    records: &DecodedBatch,
) {
    for index in records.list_draw_indexes() {
        if let Some((text, request)) = records.get_record(index).zip(records.parse_draw(index)) {
            inspect_draw(inspector, chain, batch, batch.get_position(index), text, request.round);
        }
    }
}

pub fn inspect_draw(
    inspector: &mut LogInspector,
    chain: &VerifiedChain,
    batch: &LocatedBatch,
    position: Position,
    text: &[u8],
    round: Round,
) {
    let parameters = chain.get_committee().get_parameters();
    inspector.inspect_draw(&LoggedDraw {
        position,
        height: batch.height,
        text,
        ready_height: (chain.get_ledger().get_round(round))
            .map(|committed| Height(committed.height.0 + u64::from(parameters.beacon_lag))),
        // The draws of a header without a clock are not known to be overdue.
        due_round: chain.get_ledger().get_policy().get_stated_round(batch.header.clock.unwrap_or_default()),
    });
}
