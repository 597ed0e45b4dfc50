//! Divides the validators' time among the producers by index, with no coordination.
//!
//! A batch, a probe and a poll each cost up to `n` messages or checks. The first producers, which are all
//! that most networks have, act once per block. A later one acts less often in proportion to its index, so 60
//! producers together cost about as much as 20. See `journal/many-gateways.md`.

use std::time::Duration;

use wildgate_types::ProducerId;

/// With one gateway, these are the gateway and the spare writers.
const FULL_SHARE_PRODUCER_COUNT: u32 = 5;

/// The least time between this producer's polls, and between its batches that are not full. It is zero for a
/// producer with a full share.
pub(crate) fn compute_producer_spacing(producer: ProducerId, block_interval: Duration) -> Duration {
    block_interval * (u32::from(producer.0) / FULL_SHARE_PRODUCER_COUNT)
}
