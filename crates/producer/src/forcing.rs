//! Applies the committed instructions of `force_draw` to the draws of a batch.

use std::collections::BTreeSet;

use wildgate_beacon::BeaconLedger;
use wildgate_payload::{Record, RecordFields};
use wildgate_types::limits::MAX_FORCED_OUTCOME_BYTES;
use wildgate_types::{BatchHeader, ForcedOutcome};

/// The size of all instructions that wait for a draw. One header then holds all their uses, and as many new ones.
pub const MAX_PENDING_OUTCOME_BYTES: usize = MAX_FORCED_OUTCOME_BYTES / 2;

/// The index and the key of each draw that has a key.
pub(crate) fn list_draw_keys<'a>(records: impl Iterator<Item = &'a Record>) -> Vec<(u32, String)> {
    let parse_key =
        |record: &Record| Some(RecordFields::parse_json(record.as_bytes()).ok()?.key?.into_owned());
    let draws = (0..).zip(records).filter(|(_, record)| record.get_draw_round().is_some());
    draws.filter_map(|(index, record)| Some((index, parse_key(record)?))).collect()
}

/// Gives each pending instruction to the first draw on its key, unless a header in flight has used it. Only the holder
/// of the write lease may call it, because no other producer knows all uses in flight.
pub(crate) fn assign_outcomes<'a>(
    ledger: &BeaconLedger,
    in_flight: impl Iterator<Item = &'a BatchHeader>,
    draw_keys: &[(u32, String)],
) -> Vec<ForcedOutcome> {
    let uses =
        in_flight.flat_map(|header| &header.forced_outcomes).filter(|forced| forced.record_index.is_some());
    let mut used_keys: BTreeSet<_> = uses.map(|forced| &forced.key).collect();
    let mut byte_count = 0;
    draw_keys
        .iter()
        .filter_map(|(index, key)| {
            let instruction = ledger.get_pending_outcomes().get(key).filter(|_| used_keys.insert(key))?;
            Some(ForcedOutcome { record_index: Some(*index), ..instruction.clone() })
        })
        // In earlier releases, several producers together could exceed the limit. An oversized header would never commit.
        .take_while(|forced| {
            byte_count += forced.count_bytes();
            byte_count <= MAX_PENDING_OUTCOME_BYTES
        })
        .collect()
}
