//! Applies the committed instructions of `force_draw` to the draws of a batch.

use std::collections::BTreeSet;

use wildgate_beacon::{BeaconLedger, CLAIM_RECORD_INDEX};
use wildgate_payload::{Record, RecordFields};
use wildgate_types::limits::MAX_FORCED_OUTCOME_BYTES;
use wildgate_types::{BatchHeader, ForcedOutcome, ProducerId};

/// The size of all instructions that wait for a draw. One header then holds all their uses, and as many new ones.
pub const MAX_PENDING_OUTCOME_BYTES: usize = MAX_FORCED_OUTCOME_BYTES / 2;

/// The index and the key of each draw that has a key.
pub(crate) fn list_draw_keys<'a>(records: impl Iterator<Item = &'a Record>) -> Vec<(u32, String)> {
    let parse_key =
        |record: &Record| Some(RecordFields::parse_json(record.as_bytes()).ok()?.key?.into_owned());
    let draws = (0..).zip(records).filter(|(_, record)| record.get_draw_round().is_some());
    draws.filter_map(|(index, record)| Some((index, parse_key(record)?))).collect()
}

/// Gives each pending instruction to the first draw on its key, unless a header in flight has used it, or
/// another writer's claim on it is overdue. A header may have these uses once `producer` holds their claims.
pub(crate) fn assign_outcomes<'a>(
    ledger: &BeaconLedger,
    producer: ProducerId,
    in_flight: impl Iterator<Item = &'a BatchHeader>,
    draw_keys: impl IntoIterator<Item = &'a (u32, String)>,
) -> Vec<ForcedOutcome> {
    let uses = in_flight
        .flat_map(|header| &header.forced_outcomes)
        .filter(|forced| forced.record_index.is_some_and(|index| index != CLAIM_RECORD_INDEX));
    let mut used_keys: BTreeSet<_> = uses.map(|forced| forced.key.clone()).collect();
    let mut byte_count = 0;
    draw_keys
        .into_iter()
        .filter(|(_, key)| {
            ledger
                .get_instruction_claim(key)
                .is_none_or(|claim| claim.producer == producer || !claim.is_overdue(ledger.get_height()))
        })
        .filter_map(|(index, key)| {
            let instruction =
                ledger.get_pending_outcomes().get(key).filter(|_| used_keys.insert(key.clone()))?;
            Some(ForcedOutcome { record_index: Some(*index), ..instruction.clone() })
        })
        // Several writers together can exceed the limit, and an oversized header would never commit.
        .take_while(|forced| {
            byte_count += forced.count_bytes();
            byte_count <= MAX_PENDING_OUTCOME_BYTES
        })
        .collect()
}

/// The claims for those of `uses` that have none in `ledger` or in flight.
pub(crate) fn list_missing_claims<'a>(
    ledger: &BeaconLedger,
    in_flight: impl Iterator<Item = &'a BatchHeader>,
    uses: Vec<ForcedOutcome>,
) -> Vec<ForcedOutcome> {
    let sent_keys: BTreeSet<_> = in_flight
        .flat_map(|header| &header.forced_outcomes)
        .filter_map(|forced| (forced.record_index == Some(CLAIM_RECORD_INDEX)).then_some(&forced.key))
        .collect();
    uses.into_iter()
        .map(|forced| forced.key)
        .filter(|key| ledger.get_instruction_claim(key).is_none() && !sent_keys.contains(key))
        .map(|key| ForcedOutcome { key, outcome: Vec::new(), record_index: Some(CLAIM_RECORD_INDEX) })
        .collect()
}
