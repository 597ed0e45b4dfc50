//! Hands the uncommitted batches to each new leader, and repeats them, since the transport drops messages silently.

use std::time::Duration;

use wildgate_consensus::{Envelope, RETRANSMISSION_INTERVAL};
use wildgate_types::{
    Batch, BatchHeader, Block, Height, Message, SyncInfo, ValidatorIndex, compute_transfer_time,
};

use crate::window::DeliveryWindow;

/// A second copy of a large backlog would only queue behind the first, so it waits for this many transfer times.
const RESEND_TRANSFER_FACTOR: f64 = 2.5;
/// A backlog above this size is announced, so that the other producers allow for it,
const MIN_ANNOUNCED_BYTES: usize = 1 << 20;
/// until it is below this size.
const MAX_WITHDRAWN_BYTES: usize = MIN_ANNOUNCED_BYTES / 4;

/// The leader's successor, while it has been sent every uncommitted batch that the leader has.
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
    /// For the leader and the forwarder, at the latest sample.
    unsent_bytes: usize,
    announced_bytes: usize,
    pub standby: Option<Standby>,
    /// The validator that passes the batches on, while the leader answers no probe.
    pub forwarder: Option<ValidatorIndex>,
    /// Advances with each selection, so that no faulty forwarder stays.
    pub forwarder_count: usize,
    /// The committed height at the latest selection.
    pub forwarding_height: Option<Height>,
    pub window: DeliveryWindow,
}

impl Delivery {
    pub fn record_certified_block(&mut self, block: &Block) {
        self.certified_headers = block.list_headers().cloned().collect();
    }

    pub fn is_certified(&self, batch: &Batch) -> bool {
        self.certified_headers.contains(&batch.signed_header.header)
    }

    /// `None` without a forwarder.
    pub fn build_forwarded_envelope(&self, batch: &Batch) -> Option<Envelope> {
        let recipients = vec![self.forwarder?.into()];
        Some(Envelope { recipients, message: Message::ForwardedBatch(batch.clone()) })
    }

    /// Call when the oldest uncommitted batch changes.
    pub fn restart_timer(&mut self, now: Duration) {
        self.resend_start_time = now;
    }

    /// No batch is repeated while bytes are leaving for the leader.
    pub fn record_unsent_bytes(&mut self, now: Duration, unsent_bytes: usize) {
        if unsent_bytes < std::mem::replace(&mut self.unsent_bytes, unsent_bytes) {
            self.restart_timer(now);
        }
    }

    pub fn has_unsent_bytes(&self) -> bool {
        self.unsent_bytes > 0
    }

    /// The notice that is due, if any. It is rounded up, so that a growing backlog causes few.
    pub fn poll_backlog_notice(&mut self, backlog_bytes: usize) -> Option<Message> {
        if backlog_bytes > self.announced_bytes.max(MIN_ANNOUNCED_BYTES) {
            self.announced_bytes = backlog_bytes.next_power_of_two();
        } else if backlog_bytes >= MAX_WITHDRAWN_BYTES || std::mem::take(&mut self.announced_bytes) == 0 {
            return None;
        }
        Some(Message::BacklogNotice { backlog_bytes: self.announced_bytes as u32 })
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
            batches.cloned().partition(|batch| self.is_certified(batch));
        let first_messages =
            uncertified.into_iter().map(Message::Batch).chain([Message::SyncInfo(sync_info.clone())]);
        first_messages.chain(certified.into_iter().map(Message::Batch))
    }
}
