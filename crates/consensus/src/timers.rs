//! The table of a replica's timers. Each step of the replica clears it, and each part sets its own again.

use std::time::Duration;

use strum::EnumCount;

#[derive(Clone, Copy, EnumCount)]
pub(crate) enum Timer {
    /// The earliest deadline of the current leader.
    View,
    TimeoutResend,
    /// A relay forms, searches or amplifies its timeouts.
    Relay,
    /// A collector uses the shares of validators that signed no recent certificate.
    ShareReserve,
    Proposal,
    ProposalResend,
    /// The leader replaces a refused proposal.
    Refusal,
    EvidenceBroadcast,
    SyncRequest,
    StatusResend,
    /// The validator verifies a new beacon round.
    RoundCheck,
}

pub(crate) struct Timers {
    now: Duration,
    deadlines: [Duration; Timer::COUNT],
}

impl Timers {
    pub fn new(now: Duration) -> Self {
        Self { now, deadlines: [Duration::MAX; Timer::COUNT] }
    }

    /// Wakes the replica at `time` at the latest.
    pub fn set_timer(&mut self, timer: Timer, time: Duration) {
        let deadline = &mut self.deadlines[timer as usize];
        *deadline = time.min(*deadline);
    }

    /// Returns whether `time` has come, and otherwise sets `timer` to it.
    pub fn poll_timer(&mut self, timer: Timer, time: Duration) -> bool {
        if time > self.now {
            self.set_timer(timer, time);
        }
        time <= self.now
    }

    pub fn get_deadline(&self, timer: Timer) -> Duration {
        self.deadlines[timer as usize]
    }

    pub fn get_next_deadline(&self) -> Duration {
        self.deadlines.iter().copied().min().unwrap_or(Duration::MAX)
    }
}
