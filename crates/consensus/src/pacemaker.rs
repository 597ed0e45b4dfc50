//! Decides when a validator gives up on the current leader. Nothing here affects safety.

use std::time::Duration;

use wildgate_types::{BatchNumber, Block, ProducerId};

use crate::context::Context;
use crate::interface::TimeoutCause;
use crate::timing::{
    BATCH_DELIVERY_FACTOR, BURST_BLOCK_COUNT, BURST_PROPOSAL_FACTOR, FIRST_PROPOSAL_FACTOR,
    GRACE_PERIOD_FACTOR, LATE_TIMER_FACTOR, LAUNCH_GRACE_PERIOD, MAX_GRACE_FACTOR, MIN_NO_COMMIT_TIMEOUT,
    NEXT_PROPOSAL_FACTOR, NO_COMMIT_FACTOR, RESTART_GRACE_PERIOD, VIEW_START_FACTOR, WORK_FACTOR,
};
use crate::work::PendingWork;

/// When a validator gives up on the view unless there is progress, and why.
pub(crate) type ViewDeadline = (Duration, TimeoutCause);

/// The latest proposals, if they had no batches. A leader that omits a delivered batch from two in a row censors
/// it; unlike a deadline, that count does not depend on the machine's load.
struct EmptyBlocks {
    last_time: Duration,
    previous_time: Option<Duration>,
    /// By producer: the first batch that is in no ancestor.
    next_numbers: Vec<BatchNumber>,
}

#[derive(Default)]
struct ViewProgress {
    start_time: Duration,
    commit_time: Option<Duration>,
    proposal_time: Option<Duration>,
    empty_blocks: Option<EmptyBlocks>,
    /// Whether the next proposal should follow the last one without a pause.
    is_burst: bool,
    /// A reason to leave the view that later progress does not cancel.
    forced_cause: Option<TimeoutCause>,
    /// When a deadline first passed, since the view's last commit.
    overdue_start_time: Option<Duration>,
    /// No deadline passes before this time, because the machine was busy.
    grace_end_time: Duration,
    /// Since the view's last commit.
    total_grace_time: Duration,
}

pub(crate) struct Pacemaker {
    earliest_start_time: Duration,
    progress: ViewProgress,
}

impl Pacemaker {
    pub fn new(now: Duration, is_first_start: bool) -> Self {
        let start_time = now + if is_first_start { LAUNCH_GRACE_PERIOD } else { RESTART_GRACE_PERIOD };
        Self {
            earliest_start_time: start_time,
            progress: ViewProgress { start_time, ..ViewProgress::default() },
        }
    }

    pub fn start_view(&mut self, now: Duration) {
        self.progress =
            ViewProgress { start_time: now.max(self.earliest_start_time), ..ViewProgress::default() };
    }

    /// Whether the view's first proposal may still be on its way.
    pub fn is_view_new(&self, context: &Context) -> bool {
        context.now < self.progress.start_time + context.timing.scale_base_timeout(FIRST_PROPOSAL_FACTOR)
    }

    /// The view's timer has fired `delay` late.
    pub fn record_timer_delay(&mut self, context: &Context, delay: Duration) {
        let (progress, timing) = (&mut self.progress, &context.timing);
        if delay > timing.scale_base_timeout(LATE_TIMER_FACTOR) {
            let remaining_time =
                timing.scale_base_timeout(MAX_GRACE_FACTOR).saturating_sub(progress.total_grace_time);
            let grace_time = delay.mul_f64(GRACE_PERIOD_FACTOR).min(remaining_time);
            progress.total_grace_time += grace_time;
            progress.grace_end_time = context.now + grace_time;
        }
    }

    pub fn has_proposal(&self) -> bool {
        self.progress.proposal_time.is_some()
    }

    /// The leader sent a proposal, even if this validator cannot vote for it yet.
    pub fn record_leader_activity(&mut self, now: Duration) {
        self.progress.proposal_time = Some(now);
    }

    /// `list_next_numbers` gives each producer's first batch that is neither in `block` nor in an ancestor.
    pub fn record_block(
        &mut self,
        now: Duration,
        block: &Block,
        list_next_numbers: impl FnOnce() -> Vec<BatchNumber>,
    ) {
        self.record_leader_activity(now);
        self.progress.is_burst = block.rank.step <= BURST_BLOCK_COUNT;
        let previous_time = self.progress.empty_blocks.take().map(|blocks| blocks.last_time);
        if block.batches.is_empty() {
            let next_numbers = list_next_numbers();
            self.progress.empty_blocks = Some(EmptyBlocks { last_time: now, previous_time, next_numbers });
        }
    }

    pub fn record_commit(&mut self, now: Duration) {
        if self.has_proposal() {
            self.progress.commit_time = Some(now);
            self.progress.overdue_start_time = None;
            self.progress.total_grace_time = Duration::ZERO;
        }
    }

    pub fn record_overdue(&mut self, now: Duration) {
        self.progress.overdue_start_time.get_or_insert(now);
    }

    pub fn get_overdue_time(&self, now: Duration) -> Duration {
        now - self.progress.overdue_start_time.unwrap_or(now)
    }

    pub fn force_timeout(&mut self, cause: TimeoutCause) {
        self.progress.forced_cause.get_or_insert(cause);
    }

    pub fn get_forced_cause(&self) -> Option<TimeoutCause> {
        self.progress.forced_cause
    }

    /// The earliest of the view's deadlines. A validator that `is_synced` can judge pending work.
    pub fn get_deadline(&self, context: &Context, work: &PendingWork, is_synced: bool) -> ViewDeadline {
        let (progress, timing) = (&self.progress, &context.timing);
        if let Some(cause) = progress.forced_cause {
            return (Duration::ZERO, cause);
        }
        // Skipping more than `f` leaders in an epoch could skip every honest one forever.
        let may_skip = context.view.attempt as usize <= context.committee.get_fault_limit();
        if may_skip && context.disconnected.contains(&context.leader) {
            return (progress.start_time, TimeoutCause::FastSkip);
        }
        let no_commit_timeout = MIN_NO_COMMIT_TIMEOUT.max(timing.scale_base_timeout(NO_COMMIT_FACTOR));
        let mut earliest =
            (progress.commit_time.unwrap_or(progress.start_time) + no_commit_timeout, TimeoutCause::NoCommit);
        let mut add_deadline = |time: Option<Duration>, cause| match time {
            Some(time) if time < earliest.0 => earliest = (time, cause),
            _ => {}
        };
        if !self.has_proposal() {
            let timeout = timing.scale_base_timeout(FIRST_PROPOSAL_FACTOR) + work.compute_handover_time();
            add_deadline(Some(progress.start_time + timeout), TimeoutCause::NoProposal);
        }
        if is_synced && !work.is_empty() {
            let start_time = progress.start_time + work.get_view_credit();
            let backlog_start_time = start_time + timing.scale_base_timeout(VIEW_START_FACTOR);
            let commit_time = work.get_deadline(backlog_start_time, timing.scale_base_timeout(WORK_FACTOR));
            add_deadline(commit_time, TimeoutCause::WorkDeadline);
            add_deadline(
                self.get_next_proposal_deadline(context, work, start_time),
                TimeoutCause::NoProposal,
            );
            add_deadline(self.get_censorship_time(context, work), TimeoutCause::Censorship);
        }
        (earliest.0.max(progress.grace_end_time), earliest.1)
    }

    fn get_next_proposal_deadline(
        &self,
        context: &Context,
        work: &PendingWork,
        start_time: Duration,
    ) -> Option<Duration> {
        let factor = if self.progress.is_burst { BURST_PROPOSAL_FACTOR } else { NEXT_PROPOSAL_FACTOR };
        work.get_deadline(
            self.progress.proposal_time?.max(start_time),
            context.timing.scale_base_timeout(factor),
        )
    }

    fn get_censorship_time(&self, context: &Context, work: &PendingWork) -> Option<Duration> {
        let blocks = self.progress.empty_blocks.as_ref()?;
        let get_next_number =
            |producer: ProducerId| blocks.next_numbers.get(producer.to_usize()).copied().unwrap_or_default();
        let allowance = context.timing.scale_base_timeout(BATCH_DELIVERY_FACTOR);
        let delivery_time = work.get_delivery_time(self.progress.start_time, allowance, get_next_number)?;
        (delivery_time <= blocks.previous_time?).then_some(blocks.last_time)
    }
}
