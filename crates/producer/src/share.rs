//! Divides the validators' time among the writers by index, with no coordination.
//!
//! A batch, a probe and a poll each cost up to `n` messages or checks. The first writers, which are all
//! that most networks have, act once per block. A later one acts less often in proportion to its index, so 60
//! writers together cost about as much as 20. See `journal/many-gateways.md`.

use std::time::Duration;

use wildgate_types::ProducerId;

/// With one gateway, these are the gateway and the spare writers.
const FULL_SHARE_WRITER_COUNT: u32 = 5;

/// The least time between this writer's polls, and between its batches that are not full. It is zero for a
/// writer with a full share.
pub(crate) fn compute_writer_spacing(producer: ProducerId, block_interval: Duration) -> Duration {
    block_interval * (u32::from(producer.0) / FULL_SHARE_WRITER_COUNT)
}
