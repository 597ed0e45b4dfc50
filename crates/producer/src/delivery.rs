//! Hands the uncommitted batches to each new leader, and repeats them, since the transport drops messages silently.

use std::time::Duration;

use wildgate_consensus::RETRANSMISSION_INTERVAL;
use wildgate_types::{Batch, BatchHeader, Block, Message, SyncInfo, ValidatorIndex, compute_transfer_time};

/// A second copy of a large backlog would only queue behind the first, so it waits for this many transfer times.
const RESEND_TRANSFER_FACTOR: f64 = 2.5;

/// The leader's successor, while it has been sent every uncommitted batch.
#[derive(Clone, Copy)]
pub(crate) struct Standby {
    pub validator: ValidatorIndex,
    pub start_time: Duration,
}

#[derive(Default)]
pub(crate) struct Delivery {
    /// The batches of the latest commit proof's uncommitted block.
    certified_headers: Vec<BatchHeader>,
    resend_start_time: Duration,
    pub standby: Option<Standby>,
}

impl Delivery {
    pub fn record_certified_block(&mut self, block: &Block) {
        self.certified_headers = block.list_headers().cloned().collect();
    }

    /// Call when the oldest uncommitted batch changes.
    pub fn restart_timer(&mut self, now: Duration) {
        self.resend_start_time = now;
    }

    pub fn compute_resend_time(&self, backlog_bytes: usize, block_interval: Duration) -> Duration {
        let transfer_time = compute_transfer_time(backlog_bytes).mul_f64(RESEND_TRANSFER_FACTOR);
        self.resend_start_time + RETRANSMISSION_INTERVAL.max(block_interval) + transfer_time
    }

    /// `sync_info` tells the leader of its view, and that it has what its first block needs. It nearly always builds on
    /// the certified block, so that block's batches come last.
    pub fn build_handover<'a>(
        &mut self,
        now: Duration,
        batches: impl Iterator<Item = &'a Batch>,
        sync_info: &SyncInfo,
    ) -> impl Iterator<Item = Message> {
        self.restart_timer(now);
        let (certified, uncertified): (Vec<_>, _) =
            batches.cloned().partition(|batch| self.certified_headers.contains(&batch.signed_header.header));
        let first_messages =
            uncertified.into_iter().map(Message::Batch).chain([Message::SyncInfo(sync_info.clone())]);
        first_messages.chain(certified.into_iter().map(Message::Batch))
    }
}
