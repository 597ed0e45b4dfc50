//! The check that no idempotency key was saved twice, and the cases in which a repeated key breaks no promise.

use std::collections::BTreeMap;

use serde_json::value::RawValue;
use wildgate_control::NetworkDescriptor;
use wildgate_payload::DecodedBatch;
use wildgate_types::{Block, Position, ProducerId};

use crate::Promise;
use crate::chain::VerifiedChain;
use crate::network_logs::NetworkLogs;
use crate::prefix::PrefixKeys;
use crate::records::{LocatedBatch, RecordTotals, locate_batches};
use crate::report::AuditError;

/// Returns the number of keys that were saved once.
///
/// From the chain's first lease fence on, no gateway may save a key that any gateway has saved. Releases up to 0.4.0
/// wrote no such fence, and scoped a key to its gateway.
pub(crate) fn check_keys(
    totals: &mut RecordTotals,
    earlier: &PrefixKeys,
    logs: &dyn NetworkLogs,
    chain: &VerifiedChain,
    descriptor: &NetworkDescriptor,
    notes: &mut Vec<String>,
) -> Result<usize, AuditError> {
    let lease_position = earlier.find_lease_position(chain);
    totals.key_uses.retain(|key_use| key_use.1 >= earlier.end_position);
    let is_gateway =
        |producer: ProducerId| descriptor.gateways.iter().any(|gateway| gateway.index == producer.0);
    let mut key_count = earlier.key_count;
    for (hash, positions) in totals.group_key_uses() {
        let earlier_use = earlier.removed_keys.find_position(hash);
        if positions.len() == 1 && earlier_use.is_none() {
            key_count += 1;
            continue;
        }
        // By writer: its last request with this key, and whether that is its only one.
        let (mut last_uses, mut last_gateway_use) = (BTreeMap::new(), None);
        for position in positions {
            let producer = find_batch(chain, position).2.header.producer;
            let has_lease = lease_position.is_some_and(|lease_position| lease_position <= position);
            let is_known = |&first: &Position| has_lease && position < earlier.find_expiry(first);
            if let Some(first) = earlier_use.filter(is_known).filter(|_| is_gateway(producer)) {
                return Err(create_violation(first, position));
            }
            if is_gateway(producer)
                && let Some(first) = last_gateway_use.replace(position).filter(|_| has_lease)
            {
                return Err(create_violation(first, position));
            }
            let is_first = !last_uses.contains_key(&producer);
            let Some((first, _)) = last_uses.insert(producer, (position, is_first)) else { continue };
            let cause = if !is_gateway(producer) {
                "an embedded client does not look up keys"
            } else if was_undecodable(logs, chain, first)? {
                "release 0.3.0 could not decode the batch of the first"
            } else {
                return Err(create_violation(first, position));
            };
            notes.push(format!(
                "the requests at positions {first} and {position} have one idempotency key, because {cause}"
            ));
        }
        key_count += last_uses.values().filter(|(_, is_only_use)| *is_only_use).count();
    }
    Ok(key_count)
}

fn create_violation(first: Position, second: Position) -> AuditError {
    let detail =
        format!("the gateways' requests at positions {first} and {second} have the same idempotency key");
    AuditError::Violation(Promise::Idempotency, detail)
}

/// The block with the record at `position`, and the index of its batch in that block.
pub(crate) fn find_batch(chain: &VerifiedChain, position: Position) -> (&[Block], usize, LocatedBatch<'_>) {
    let block_index = chain.list_batch_blocks().partition_point(|block| block.get_end_position() <= position);
    let blocks = &chain.list_batch_blocks()[block_index..=block_index];
    let batches = locate_batches(blocks).take_while(|batch| batch.first_position <= position);
    let (batch_index, batch) = batches.enumerate().last().expect("the block has the position");
    (blocks, batch_index, batch)
}

/// Release 0.3.0 admitted records that are no valid `RawValue`, and then refused their batch.
fn was_undecodable(
    logs: &dyn NetworkLogs,
    chain: &VerifiedChain,
    position: Position,
) -> Result<bool, AuditError> {
    let (blocks, batch_index, batch) = find_batch(chain, position);
    let records =
        DecodedBatch::from_verified_payload(batch.header, &logs.restore_payloads(blocks)?[batch_index]);
    Ok(records.list_records().any(|record| serde_json::from_slice::<&RawValue>(record).is_err()))
}
