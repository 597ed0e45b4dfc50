//! Decides when a validator gives up on the current leader. Nothing here affects safety.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wildgate_types::{BatchNumber, Block, ProducerId, Tuning, ValidatorIndex};

use crate::TimeoutCause;
use crate::round_time::{MAX_ESTIMATE, RoundTime};
use crate::work::PendingWork;

/// An idle leader proposes this often.
pub(crate) const IDLE_BLOCK_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// Lets the peers of a process that has just started connect before it blames the leader.
const RESTART_GRACE: Duration = Duration::from_millis(300);
/// At a launch the peers are connected already, but do not all start at the same moment.
const LAUNCH_GRACE: Duration = Duration::from_millis(100);
const SUSPICION_LIFETIME: Duration = Duration::from_secs(60);

// Timeouts, as multiples of the unit. A spurious view change costs more than three units, and its load
// causes further ones, so each of these leaves an honest leader about twice the time that it needs.
/// Until a view's first proposal. An honest leader's is usually the message that starts the view.
const FIRST_PROPOSAL_UNITS: f64 = 1.0;
/// Between proposals while work is pending.
const PROPOSAL_UNITS: f64 = 2.0;
/// The same after each of a view's first blocks, whose successors the rate limit does not delay.
const BURST_PROPOSAL_UNITS: f64 = 1.35;
/// After a pause, this many blocks beyond the first may follow back to back: enough for a commit.
pub(crate) const BURST_BLOCK_COUNT: u32 = 2;
/// From the sending of a batch to its commit.
const WORK_UNITS: f64 = 4.0;
/// Added to the deadlines for work at the start of a view, if validators have to verify its evidence.
const VIEW_START_UNITS: f64 = 1.0;
/// The time for an announced batch to reach the leader, after which proposals should include it.
const DELIVERY_UNITS: f64 = 0.5;

/// The least unit, in network round trips. A block takes one, but TCP's slow start needs several more to
/// bring a batch to a new leader.
const UNIT_ROUND_TRIP_COUNT: u32 = 3;
const MAX_LOOPBACK_ROUND_TRIP: Duration = Duration::from_micros(100);

/// A few hostile leaders in a row are normal, so timeouts grow only after this many failed views.
const BACKOFF_FREE_VIEW_COUNT: u32 = 3;
/// A view with this many commits shows that the timeouts suffice. One commit does not: on an
/// overloaded machine every view may manage that much before it fails.
const STABLE_COMMIT_COUNT: u32 = 6;
/// Timeouts also grow while more than this many of the last 16 views were late. A third of the leaders seldom
/// cause that, but an overloaded machine does, with an occasional stable view in between.
const BACKOFF_FREE_LATE_VIEW_COUNT: u32 = 7;
const BACKOFF_FACTOR: f64 = 1.25;
const MAX_BACKOFF_EXPONENT: u32 = 12;

/// The latest proposals, if they had no batches. A leader that omits a delivered batch from two in a row censors
/// it; unlike a deadline, that count does not depend on the machine's load.
struct EmptyBlocks {
    last_time: Duration,
    previous_time: Option<Duration>,
    /// By producer: the first batch that is in no ancestor.
    next_numbers: Vec<BatchNumber>,
}

#[derive(Default)]
struct Turn {
    leader: ValidatorIndex,
    start_time: Duration,
    commit_time: Option<Duration>,
    commit_count: u32,
    proposal_time: Option<Duration>,
    empty_blocks: Option<EmptyBlocks>,
    /// Whether the next proposal should follow the last one without a pause.
    is_burst: bool,
    is_suspected: bool,
    /// A reason to leave the view that later progress does not cancel.
    forced_cause: Option<TimeoutCause>,
}

pub(crate) struct Pacemaker {
    tuning: Tuning,
    fault_limit: usize,
    earliest_start_time: Duration,
    turn: Turn,
    pub work: PendingWork,
    round_time: RoundTime,
    network_round_trip: Duration,
    last_check_time: Duration,
    /// The views that have timed out since the last stable one.
    failed_view_count: u32,
    /// One bit per recent view, set if a timer ended it.
    late_views: u16,
    disconnected: BTreeSet<ValidatorIndex>,
    suspicion_expiry: BTreeMap<ValidatorIndex, Duration>,
}

impl Pacemaker {
    pub fn new(now: Duration, tuning: Tuning, fault_limit: usize, is_first_start: bool) -> Self {
        let earliest_start_time = now + if is_first_start { LAUNCH_GRACE } else { RESTART_GRACE };
        Self {
            tuning,
            fault_limit,
            earliest_start_time,
            turn: Turn::default(),
            work: PendingWork::default(),
            // Caches are cold at first, and other processes are still starting.
            round_time: RoundTime::new(2 * tuning.block_interval),
            network_round_trip: Duration::ZERO,
            last_check_time: earliest_start_time,
            failed_view_count: 0,
            late_views: 0,
            disconnected: BTreeSet::new(),
            suspicion_expiry: BTreeMap::new(),
        }
    }

    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.network_round_trip = round_trip.min(MAX_ESTIMATE);
        self.work.is_local = round_trip <= MAX_LOOPBACK_ROUND_TRIP;
    }

    /// The expected time between two blocks; every timer is a multiple of it.
    pub fn get_unit(&self) -> Duration {
        let exponent = self
            .failed_view_count
            .saturating_sub(BACKOFF_FREE_VIEW_COUNT)
            .max(self.late_views.count_ones().saturating_sub(BACKOFF_FREE_LATE_VIEW_COUNT))
            .min(MAX_BACKOFF_EXPONENT);
        let (interval, factor) = (self.tuning.block_interval, BACKOFF_FACTOR.powi(exponent as i32));
        // An outage inflates both the estimate and the factor, so their product needs its own cap.
        let estimate = self.round_time.get_estimate().max(self.network_round_trip * UNIT_ROUND_TRIP_COUNT);
        interval.mul_f64(factor).max(estimate.mul_f64(factor).min(MAX_ESTIMATE))
    }

    /// `has_failed` is whether a timeout certificate ended the previous view.
    pub fn start_turn(&mut self, now: Duration, leader: ValidatorIndex, has_failed: bool) {
        self.failed_view_count = if has_failed { self.failed_view_count.saturating_add(1) } else { 0 };
        // A missed deadline is no ground for suspicion, as an overloaded machine causes it too. A skipped
        // turn must not renew its own suspicion.
        let Turn { leader: previous_leader, proposal_time, forced_cause, is_suspected, .. } = self.turn;
        let was_silent = proposal_time.is_none() && !self.is_turn_new(now);
        if has_failed && !is_suspected && (was_silent || forced_cause == Some(TimeoutCause::InvalidProposal))
        {
            self.suspicion_expiry.insert(previous_leader, now + SUSPICION_LIFETIME);
        }
        let was_late = has_failed
            && !is_suspected
            && !self.is_disconnected(previous_leader)
            && forced_cause.is_none_or(|cause| cause == TimeoutCause::Amplified);
        self.late_views = self.late_views << 1 | u16::from(was_late);
        self.round_time.finish_view();
        self.work.start_turn();
        let is_suspected = self.suspicion_expiry.remove(&leader).is_some_and(|expiry| now < expiry);
        self.turn =
            Turn { leader, start_time: now.max(self.earliest_start_time), is_suspected, ..Turn::default() };
    }

    /// Whether the view's first proposal may still be on its way.
    pub fn is_turn_new(&self, now: Duration) -> bool {
        now < self.turn.start_time + self.get_unit().mul_f64(FIRST_PROPOSAL_UNITS)
    }

    pub fn record_pairing_check(&mut self, now: Duration) {
        self.last_check_time = self.last_check_time.max(now);
    }

    pub fn has_proposal(&self) -> bool {
        self.turn.proposal_time.is_some()
    }

    /// The leader sent a proposal, even if this validator cannot vote for it yet.
    pub fn record_leader_activity(&mut self, now: Duration) {
        self.turn.proposal_time = Some(now);
    }

    /// `list_next_numbers` gives each producer's first batch that is neither in `block` nor in an ancestor.
    pub fn record_proposal(
        &mut self,
        now: Duration,
        block: &Block,
        list_next_numbers: impl FnOnce() -> Vec<BatchNumber>,
    ) {
        self.record_leader_activity(now);
        self.round_time.record_proposal(now, !block.batches.is_empty());
        self.turn.is_burst = block.rank.step <= BURST_BLOCK_COUNT;
        let previous_time = self.turn.empty_blocks.take().map(|blocks| blocks.last_time);
        self.turn.empty_blocks = (block.batches.is_empty()).then(|| EmptyBlocks {
            last_time: now,
            previous_time,
            next_numbers: list_next_numbers(),
        });
    }

    pub fn record_commit(&mut self, now: Duration) {
        let turn = &mut self.turn;
        if turn.proposal_time.is_some() {
            (turn.commit_time, turn.is_suspected) = (Some(now), false);
            turn.commit_count = turn.commit_count.saturating_add(1);
        }
        if turn.commit_count >= STABLE_COMMIT_COUNT {
            self.failed_view_count = 0;
        }
    }

    /// The deadline protects the producer, so its word ends it. That needs no pairing check.
    pub fn handle_acknowledgement(&mut self, now: Duration, producer: ProducerId, next: BatchNumber) {
        if self.work.remove_batches_below(producer, next) {
            self.record_commit(now);
        }
    }

    pub fn set_connected(&mut self, validator: ValidatorIndex, is_connected: bool) {
        if is_connected {
            self.disconnected.remove(&validator);
        } else {
            self.disconnected.insert(validator);
        }
    }

    pub fn is_disconnected(&self, validator: ValidatorIndex) -> bool {
        self.disconnected.contains(&validator)
    }

    pub fn force_timeout(&mut self, cause: TimeoutCause) {
        self.turn.forced_cause.get_or_insert(cause);
    }

    pub fn has_leader_resigned(&self) -> bool {
        self.turn.forced_cause == Some(TimeoutCause::LeaderResigned)
    }

    pub fn is_timeout_forced(&self) -> bool {
        self.turn.forced_cause.is_some()
    }

    /// The earliest of the view's deadlines. A validator that `is_synced` can judge pending work.
    pub fn get_deadline(&self, is_synced: bool) -> (Duration, TimeoutCause) {
        let (turn, unit) = (&self.turn, self.get_unit());
        if let Some(cause) = turn.forced_cause {
            return (Duration::ZERO, cause);
        }
        // Skipping more than `f` leaders in a row could skip every honest one forever.
        let may_skip = self.tuning.fast_skip && self.failed_view_count as usize <= self.fault_limit;
        if may_skip && (turn.is_suspected || self.is_disconnected(turn.leader)) {
            return (turn.start_time, TimeoutCause::FastSkip);
        }
        let idle_timeout = IDLE_COMMIT_TIMEOUT.max(unit.mul_f64(2.0 * WORK_UNITS));
        let idle = (turn.commit_time.unwrap_or(turn.start_time) + idle_timeout, TimeoutCause::NoCommit);
        let first_proposal = (turn.proposal_time.is_none()).then(|| {
            (
                turn.start_time + unit.mul_f64(FIRST_PROPOSAL_UNITS) + self.work.compute_handover_time(),
                TimeoutCause::NoProposal,
            )
        });
        let work = self.list_work_deadlines(unit).filter(|_| is_synced && self.tuning.work_deadline);
        let deadlines = first_proposal.into_iter().chain(work);
        deadlines.fold(idle, |earliest, deadline| if deadline.0 < earliest.0 { deadline } else { earliest })
    }

    fn list_work_deadlines(&self, unit: Duration) -> impl Iterator<Item = (Duration, TimeoutCause)> {
        let (turn, work) = (&self.turn, &self.work);
        let has_checked = self.last_check_time >= turn.start_time;
        let start_units = if has_checked { VIEW_START_UNITS } else { 0.0 };
        let proposal_units =
            if turn.is_burst && !has_checked { BURST_PROPOSAL_UNITS } else { PROPOSAL_UNITS };
        let start_time = turn.start_time + unit.mul_f64(start_units) + work.get_turn_credit();
        let commit = work.get_deadline(start_time, unit.mul_f64(WORK_UNITS));
        let next_proposal = turn
            .proposal_time
            .and_then(|time| work.get_deadline(time.max(start_time), unit.mul_f64(proposal_units)));
        let omission = turn.empty_blocks.as_ref().and_then(|blocks| {
            let get_next_number = |producer: ProducerId| {
                blocks.next_numbers.get(producer.to_usize()).copied().unwrap_or_default()
            };
            let delivery_time =
                work.get_delivery_time(turn.start_time, unit.mul_f64(DELIVERY_UNITS), get_next_number)?;
            (delivery_time <= blocks.previous_time?).then_some(blocks.last_time)
        });
        [
            (commit, TimeoutCause::WorkDeadline),
            (next_proposal, TimeoutCause::NoProposal),
            (omission, TimeoutCause::Censorship),
        ]
        .into_iter()
        .filter_map(|(time, cause)| Some((time?, cause)))
    }
}
