//! The table that owns a replica's deadlines. A timer keeps its deadline until it is set again or stopped.

use std::time::Duration;

use strum::EnumCount;

#[derive(Clone, Copy, EnumCount)]
pub(crate) enum Timer {
    /// The view has gone too long without a commit.
    NoCommit,
    /// The next retransmission of the slow path.
    Retransmission,
    Proposal,
    ProposalResend,
    /// The leader asks its learners for votes.
    VoteFallback,
    /// The leader uses the shares of validators that signed no recent certificate.
    ShareReserve,
    /// The leader replaces a refused proposal.
    Refusal,
    /// The reply to a probe that a slow disk delays.
    ProbeReply,
    /// The leader shows the producers that their links to it work.
    Heartbeat,
    SyncRequest,
    StatusResend,
    /// The validator verifies a new beacon round.
    RoundCheck,
    /// The validator verifies a commit proof among its deferred certificates.
    CommitCheck,
    /// The validator verifies the certificates that have waited in `PostponedChecks`.
    PostponedCheck,
    /// The validator verifies the signatures of double proposals.
    MisconductCheck,
}

pub(crate) struct Timers {
    now: Duration,
    deadlines: [Option<Duration>; Timer::COUNT],
}

impl Timers {
    pub fn new(now: Duration) -> Self {
        Self { now, deadlines: [None; Timer::COUNT] }
    }

    /// Call at the start of a step, which must then act on every expired timer.
    pub fn advance_time(&mut self, now: Duration) {
        self.now = now;
    }

    pub fn set_timer(&mut self, timer: Timer, deadline: Duration) {
        self.deadlines[timer as usize] = Some(deadline);
    }

    /// Leaves a timer that is running or has expired unchanged.
    pub fn start_timer(&mut self, timer: Timer, duration: Duration) {
        self.deadlines[timer as usize].get_or_insert(self.now + duration);
    }

    pub fn stop_timer(&mut self, timer: Timer) {
        self.deadlines[timer as usize] = None;
    }

    pub fn is_running(&self, timer: Timer) -> bool {
        self.deadlines[timer as usize].is_some_and(|deadline| deadline > self.now)
    }

    pub fn has_expired(&self, timer: Timer) -> bool {
        self.deadlines[timer as usize].is_some_and(|deadline| deadline <= self.now)
    }

    /// Sets `timer` to a deadline that is derived from other state, and returns whether that has come.
    pub fn poll_timer(&mut self, timer: Timer, deadline: Duration) -> bool {
        self.set_timer(timer, deadline);
        self.has_expired(timer)
    }

    /// An expired timer does not wake the replica again.
    pub fn get_next_deadline(&self) -> Duration {
        let running = self.deadlines.iter().flatten().filter(|&&deadline| deadline > self.now);
        running.copied().min().unwrap_or(Duration::MAX)
    }
}
