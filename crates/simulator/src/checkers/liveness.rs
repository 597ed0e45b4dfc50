//! Live: once a quorum of honest validators is connected, every producer gets a receipt for a new
//! request, and every honest validator commits a new block and votes again.
//!
//! Operators stay faulty and clocks stay wrong, which checks that ordering never waits on the beacon.

use std::time::Duration;

use wildgate_consensus::{Phase, Replica};
use wildgate_types::Height;

pub(crate) struct LivenessGoal {
    pub start_time: Duration,
    pub start_height: Height,
}

impl LivenessGoal {
    pub fn is_validator_live(&self, replica: &Replica) -> bool {
        replica.get_chain().get_height() > self.start_height
            && replica.get_phase() == Phase::Active
            && replica.is_fresh()
            && !replica.is_recovering()
    }

    /// `last_saved_send_time` is when the producer's latest saved request was sent.
    pub fn is_producer_live(&self, last_saved_send_time: Option<Duration>) -> bool {
        last_saved_send_time >= Some(self.start_time)
    }
}
