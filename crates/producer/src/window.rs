//! Limits the uncommitted bytes that a leader is sent, as TCP's congestion window does.
//!
//! A leader must verify and broadcast what it receives. If each successor of a deposed leader got the whole
//! backlog, each would need longer for its first block than the last, and none would commit under overload.

use wildgate_types::limits::MAX_IN_FLIGHT_PAYLOAD_BYTES;

/// A new leader is told to propose once it has this much. It receives the rest while it collects the votes.
pub(crate) const FIRST_BLOCK_BYTES: usize = 512 << 10;
/// The two blocks of a first commit.
const MIN_WINDOW_BYTES: usize = 2 * FIRST_BLOCK_BYTES;

pub(crate) struct DeliveryWindow {
    byte_count: usize,
}

impl Default for DeliveryWindow {
    fn default() -> Self {
        Self { byte_count: MAX_IN_FLIGHT_PAYLOAD_BYTES }
    }
}

impl DeliveryWindow {
    /// A further batch is sent while the leader has less than this. See `BatchHeader::compute_weighted_size`.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn is_at_maximum(&self) -> bool {
        self.byte_count == MAX_IN_FLIGHT_PAYLOAD_BYTES
    }

    pub fn record_failed_view(&mut self) {
        self.byte_count = MIN_WINDOW_BYTES;
    }

    /// The window doubles in the time that a leader takes to commit all of it.
    pub fn record_commit(&mut self, committed_bytes: usize) {
        self.byte_count = (self.byte_count + committed_bytes).min(MAX_IN_FLIGHT_PAYLOAD_BYTES);
    }
}
