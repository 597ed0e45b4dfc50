//! The cases in which a second request under one idempotency key breaks no promise of this release.

use serde_json::value::RawValue;
use wildgate_control::NetworkDescriptor;
use wildgate_payload::DecodedBatch;
use wildgate_types::Position;

use crate::chain::VerifiedChain;
use crate::network_logs::NetworkLogs;
use crate::records::locate_batches;
use crate::report::AuditError;

/// Why the key of the request at `position` may have been saved again; `None` if it must not.
pub(crate) fn explain_repeated_key(
    logs: &dyn NetworkLogs,
    chain: &VerifiedChain,
    descriptor: &NetworkDescriptor,
    position: Position,
) -> Result<Option<&'static str>, AuditError> {
    let block_index = chain.list_batch_blocks().partition_point(|block| block.get_end_position() <= position);
    let blocks = &chain.list_batch_blocks()[block_index..=block_index];
    let batches = locate_batches(blocks).take_while(|batch| batch.first_position <= position);
    let (batch_index, batch) = batches.enumerate().last().expect("the block has the position");
    if descriptor.gateways.iter().all(|gateway| gateway.index != batch.header.producer.0) {
        return Ok(Some("an embedded client does not look up keys"));
    }
    // That release admitted records that are no valid `RawValue`, and then refused their batch.
    let records =
        DecodedBatch::from_verified_payload(batch.header, &logs.restore_payloads(blocks)?[batch_index]);
    let was_refused =
        records.list_records().any(|record| serde_json::from_slice::<&RawValue>(record).is_err());
    Ok(was_refused.then_some("release 0.3.0 could not decode the batch of the first"))
}
