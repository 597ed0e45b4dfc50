//! Passes the verified records to the inspector that finds the app's defects.

use wildgate_control::settings::Settings;
use wildgate_control::{DataDir, FindingSettings};
use wildgate_findings::{DrawTiming, Inspector, LoggedRecord};
use wildgate_node::data_dir::read_versioned_json;
use wildgate_payload::DecodedBatch;
use wildgate_types::{Height, Position, Round};

use crate::chain::VerifiedChain;
use crate::records::LocatedBatch;

/// The audit of the promises needs no scenario, so a directory without one gets the defaults.
pub fn read_finding_settings(data_dir: &DataDir) -> FindingSettings {
    let settings = read_versioned_json::<Settings>(&data_dir.get_settings_path());
    settings.map(|settings| settings.scenario.findings).unwrap_or_default()
}

pub fn inspect_batch(
    inspector: &mut Inspector,
    chain: &VerifiedChain,
    batch: &LocatedBatch,
    records: &DecodedBatch,
) {
    let mut draw_indexes = records.list_draw_indexes().peekable();
    for (index, text) in records.list_records().enumerate() {
        let request = draw_indexes.next_if_eq(&index).and_then(|index| records.parse_draw(index));
        inspect_record(
            inspector,
            chain,
            batch,
            batch.get_position(index),
            text,
            request.map(|request| request.round),
        );
    }
}

pub fn inspect_record(
    inspector: &mut Inspector,
    chain: &VerifiedChain,
    batch: &LocatedBatch,
    position: Position,
    text: &[u8],
    draw_round: Option<Round>,
) {
    let parameters = chain.get_committee().get_parameters();
    let find_timing = |round| DrawTiming {
        ready_height: (chain.get_ledger().get_round(round))
            .map(|committed| Height(committed.height.0 + u64::from(parameters.beacon_lag))),
        // Format version 1 has no writer's clock, so none of its draws is known to be overdue.
        due_round: chain.get_ledger().get_policy().get_stated_round(batch.header.clock.unwrap_or_default()),
    };
    let (height, producer) = (batch.height, batch.header.producer);
    inspector.inspect_record(&LoggedRecord {
        position: position.0,
        height,
        producer,
        text,
        draw: draw_round.map(find_timing),
    });
}
