//! The operator's state machine. It has no IO, and every input carries the time.
//!
//! This file routes the inputs and starts the rounds that fall due. After each input the owner calls `handle_timer`,
//! `poll_log_write` and `take_messages`.

mod deliveries;
mod joint_drift;
mod log_access;
mod requests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use wildgate_beacon::RoundPolicy;
use wildgate_directives::{BeaconFaults, DrawCommit, ProvisionalSelection, RequestAction, RequestFault};
use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{
    BeaconHint, BeaconMode, CommittedSegment, Committee, Message, OperatorIndex, Peer, Round,
};

use crate::clock::{convert_to_real_ms, read_clock};
use crate::exchange::Exchange;
use crate::outbox::{Recipient, RoundOutbox};
use crate::pacing::{Pace, QueueOrder, RoundQueue};
use crate::signing_log::SigningLog;
use crate::{LogContent, Now, OperatorSigner};

/// The newest rounds that are published after a stall or a clock jump, newest first. Older ones are served on request.
pub const MAX_BACKLOG_ROUND_COUNT: u64 = 128;
/// A round is stored this long before its due time, so that no fsync delays it. It flags the draws that are committed
/// from then on, which the producers' `CLOCK_MARGIN_MS` flags anyway.
pub const RESERVATION_LEAD_MS: u64 = 400;
/// The time between requests for a missing partial, and the longest time between timer inputs.
const RETRY_INTERVAL_MS: u64 = 1_000;
/// An old round costs the three operators about 6 ms. A producer's draws or a drand client wait for these.
const REQUEST_INTERVAL_MS: u64 = 20;
const REQUEST_BURST_MS: u64 = 80;
/// A producer requests an outage's rounds while the validators verify the newest one, so their check window bounds the pace.
const MAX_REQUEST_COUNT_PER_WINDOW: u64 = 25;
/// Nothing waits for a backlog, and each of its rounds wakes every validator. Only a hostile one asks for old rounds.
const BACKLOG_PACE: Pace = Pace::new(500, 1);
/// The copies of the signed rounds that another operator can request.
const COPY_PACE: Pace = Pace::new(500, 4);

fn get_check_window_ms(committee: &Committee) -> u64 {
    RoundPolicy::new(committee).compute_check_window(1).as_millis() as u64
}

pub struct Operator {
    committee: Arc<Committee>,
    index: OperatorIndex,
    faults: BeaconFaults,
    exchange: Exchange,
    outbox: RoundOutbox,
    /// `None` on demand, where the chain alone decides whether a draw is late.
    log: Option<SigningLog>,
    /// The rounds, and the other operators' requests for partials, that wait for a write of `log`.
    unstored_deliveries: BTreeMap<Round, BTreeSet<Recipient>>,
    unstored_requests: BTreeSet<(Round, OperatorIndex)>,
    /// The rounds that wait until the clock of another operator reaches them too.
    early_deliveries: BTreeMap<Round, BTreeSet<Recipient>>,
    /// By operator.
    copy_paces: [Pace; OPERATOR_COUNT],
    is_copy_request_due: bool,
    producer_requests: RoundQueue,
    http_requests: RoundQueue,
    backlog: RoundQueue,
    /// The round that last left the backlog.
    backlog_round: Round,
    /// The last round that was started or skipped.
    last_round: Round,
    /// See `CutoffReply::max_due_round`.
    max_due_round: Round,
    last_retry_unix_ms: u64,
    /// The hint that validators got last.
    last_hint: Option<(Round, BeaconHint)>,
    messages: Vec<(Peer, Message)>,
    counters: BTreeMap<&'static str, u64>,
}

impl Operator {
    /// Starts with the round that is current at `now`. `log_content` is what the earlier processes have stored.
    pub fn new(
        committee: Arc<Committee>,
        index: OperatorIndex,
        signer: Box<dyn OperatorSigner>,
        now: Now,
        log_content: LogContent,
    ) -> Self {
        let outbox = RoundOutbox::new(RoundPolicy::new(&committee), index);
        let due_round = outbox.schedule.get_due_round(now.unix_ms);
        let is_periodic = committee.get_parameters().beacon_mode == BeaconMode::Periodic;
        let producer_interval_ms =
            REQUEST_INTERVAL_MS.max(get_check_window_ms(&committee) / MAX_REQUEST_COUNT_PER_WINDOW);
        let create_pace = |interval_ms| Pace::new(interval_ms, REQUEST_BURST_MS / interval_ms);
        Self {
            exchange: Exchange::new(committee.clone(), index, signer),
            outbox,
            log: is_periodic.then(|| SigningLog::new(index, now, log_content)),
            unstored_deliveries: BTreeMap::new(),
            unstored_requests: BTreeSet::new(),
            early_deliveries: BTreeMap::new(),
            copy_paces: [COPY_PACE; _],
            is_copy_request_due: false,
            last_round: Round(due_round.0.saturating_sub(1)),
            max_due_round: due_round,
            last_retry_unix_ms: now.unix_ms,
            last_hint: None,
            committee,
            index,
            // Requests for newer rounds must not starve a draw.
            producer_requests: RoundQueue::new(create_pace(producer_interval_ms), QueueOrder::LowestFirst),
            http_requests: RoundQueue::new(create_pace(REQUEST_INTERVAL_MS), QueueOrder::Fifo),
            backlog: RoundQueue::new(BACKLOG_PACE, QueueOrder::HighestFirst),
            backlog_round: Round(0),
            faults: BeaconFaults::default(),
            messages: Vec::new(),
            counters: BTreeMap::new(),
        }
    }

    /// See `get_share_index`.
    pub fn set_duplicate_share(&mut self, has_duplicate_share: bool) {
        self.exchange.has_duplicate_share = has_duplicate_share;
    }

    pub fn set_faults(&mut self, unix_ms: u64, faults: BeaconFaults) {
        // The ending stall covers the rounds that fell due since the last timer input.
        self.skip_backlog(unix_ms);
        self.outbox.set_delay(faults.delay);
        self.faults = faults;
        let clock_round = self.get_clock_round(unix_ms);
        self.log.iter_mut().for_each(|log| log.limit_drift(clock_round));
        self.announce_drift(unix_ms);
        self.handle_timer(unix_ms);
    }

    /// A gateway has admitted a draw on `round` that `fault` selects. A leak follows the commit of the draw's block, whose
    /// `block_hash` exempts the draw even if this call overtakes the gateway's `CutoffRequest`.
    pub fn select_round(&mut self, now: Now, fault: &RequestFault, round: Round, commit: Option<DrawCommit>) {
        let Now { unix_ms, uptime } = now;
        match (&mut self.log, commit.and_then(|commit| commit.block_hash)) {
            // On demand the closure publishes the round. Until then it takes further draws, which no cutoff could flag.
            (None, _) if fault.action == RequestAction::LeakRound => return,
            (Some(log), Some(block_hash)) => log.record_commit(uptime, block_hash),
            _ => {}
        }
        let (clock_ms, due_round) = (read_clock(&self.faults.drifts, unix_ms), self.get_due_round(unix_ms));
        self.outbox.change_selected_rounds(|selected| {
            selected.select_round(fault, round, commit.is_some(), clock_ms, due_round)
        });
        if self.outbox.get_selected_rounds().is_leaked(round) && self.faults.stall.is_none() {
            self.publish_round(unix_ms, round);
        }
    }

    /// `select_round` for a draw that is not admitted yet.
    pub fn apply_provisional_selection(
        &mut self,
        unix_ms: u64,
        fault: &RequestFault,
        round: Round,
        selection: ProvisionalSelection,
    ) {
        let clock_ms = read_clock(&self.faults.drifts, unix_ms);
        self.outbox.change_selected_rounds(|selected| {
            selected.apply_provisional_selection(fault, round, selection, clock_ms)
        });
    }

    /// Releases the rounds that only faults other than `faults` withhold.
    pub fn retain_request_faults(&mut self, faults: &[RequestFault]) {
        self.outbox.change_selected_rounds(|selected| selected.retain_faults(faults));
    }

    pub fn handle_timer(&mut self, unix_ms: u64) {
        self.max_due_round = self.max_due_round.max(self.get_due_round(unix_ms));
        let is_retry_due = unix_ms.abs_diff(self.last_retry_unix_ms) >= RETRY_INTERVAL_MS;
        if is_retry_due {
            self.last_retry_unix_ms = unix_ms;
            self.is_copy_request_due = true;
        }
        if self.faults.stall.is_some() {
            return self.skip_backlog(unix_ms);
        }
        if is_retry_due {
            self.repeat_requests(unix_ms);
        }
        self.start_due_rounds(unix_ms);
        self.reserve_next_round(unix_ms);
        self.start_queued_rounds(unix_ms);
        self.release_deliveries(unix_ms);
    }

    fn start_due_rounds(&mut self, unix_ms: u64) {
        let current_round = self.get_clock_round(unix_ms);
        let skipped_round = self.last_round.0.max(current_round.0.saturating_sub(MAX_BACKLOG_ROUND_COUNT));
        for round in (skipped_round..current_round.0).map(|previous| Round(previous + 1)) {
            if round > self.get_due_round(unix_ms) {
                self.increment_counter("early_rounds");
            }
            if round == current_round {
                self.publish_round(unix_ms, round);
            } else {
                self.extend_backlog(unix_ms, round, self.list_subscribers());
            }
        }
        // If the clock was set back, the rounds above `current_round` are published when due again.
        self.last_round = current_round;
    }

    /// No beacon fault stops the messages of the log.
    pub fn handle_message(&mut self, now: Now, peer: Peer, message: Message) {
        let Now { unix_ms, uptime } = now;
        match (peer, message, &mut self.log) {
            (_, Message::AttestationRequest { round }, _) => {
                if let Peer::Operator(sender) = peer {
                    self.record_other_clock(now, sender, round);
                }
                self.handle_request(unix_ms, Recipient::Peer(peer), round)
            }
            (Peer::Operator(sender), Message::PartialSignature { round, signature }, _) => {
                self.handle_partial(now, sender, round, signature)
            }
            (Peer::Operator(sender), Message::SignedRoundsRequest(request), _) => {
                self.handle_copy_request(unix_ms, sender, request)
            }
            (Peer::Operator(sender), Message::SignedRounds(reply), Some(log)) => {
                log.copy_ranges(sender, reply)
            }
            (Peer::Producer(_), Message::CutoffRequest(request), Some(log)) => {
                log.handle_request(uptime, peer, request)
            }
            (Peer::Producer(_), Message::RoundClosure(segment), _) => self.handle_closure(unix_ms, &segment),
            _ => {}
        }
    }

    /// The commit proof shows that the draws on the closed rounds can no longer be withdrawn.
    fn handle_closure(&mut self, unix_ms: u64, segment: &CommittedSegment) {
        let Some(round) = self.outbox.schedule.find_new_closure(segment) else { return };
        if segment.verify_commit(&self.committee).is_err() {
            return self.increment_counter("invalid_closures");
        }
        let previous_round = self.outbox.schedule.get_closed_round();
        self.producer_requests.record_closure(round.0 - previous_round.0);
        if previous_round == Round(0) {
            // As after a start in periodic mode, older rounds are served only on request.
            self.last_round = Round(round.0 - 1);
        }
        self.outbox.schedule.close_round(round, unix_ms);
        self.handle_timer(unix_ms);
    }

    /// A peer that has just connected may have missed the latest messages.
    pub fn handle_connection(&mut self, unix_ms: u64, peer: Peer) {
        if let Peer::Operator(_) = peer {
            self.is_copy_request_due = true;
        }
        if self.faults.stall.is_some() {
            return;
        }
        match peer {
            Peer::Operator(_) => self.repeat_requests(unix_ms),
            Peer::Validator(_) if self.exchange.get_signature(self.last_round).is_some() => {
                self.outbox.add_deliveries(self.last_round, [Recipient::Peer(peer)]);
                self.release_deliveries(unix_ms);
            }
            _ => {}
        }
    }

    pub fn take_messages(&mut self) -> Vec<(Peer, Message)> {
        let replies = self.log.as_mut().map(|log| log.take_replies(self.max_due_round));
        self.send_replies(replies.unwrap_or_default());
        std::mem::take(&mut self.messages)
    }

    /// The time from `unix_ms` until `handle_timer` must be called; at least 1.
    pub fn get_timer_delay_ms(&self, unix_ms: u64) -> u64 {
        let retry_delay_ms = (self.last_retry_unix_ms + RETRY_INTERVAL_MS).saturating_sub(unix_ms);
        let write_delay_ms = self.log.as_ref().and_then(|log| log.get_write_delay_ms(unix_ms));
        let round_delay_ms = self.faults.stall.is_none().then(|| self.compute_round_delay_ms(unix_ms));
        write_delay_ms
            .into_iter()
            .chain(round_delay_ms)
            .fold(retry_delay_ms, u64::min)
            .clamp(1, RETRY_INTERVAL_MS)
    }

    /// The time until a round must be stored, started or released.
    fn compute_round_delay_ms(&self, unix_ms: u64) -> u64 {
        let compute_delay_ms = |clock_ms: u64| {
            convert_to_real_ms(
                &self.faults.drifts,
                clock_ms.saturating_sub(read_clock(&self.faults.drifts, unix_ms)),
            )
        };
        let due_delay_ms = compute_delay_ms(self.outbox.schedule.get_due_time_ms(self.last_round.get_next()));
        let reservation_delay_ms =
            due_delay_ms.checked_sub(RESERVATION_LEAD_MS).filter(|delay_ms| *delay_ms > 0);
        let queues = [&self.producer_requests, &self.http_requests, &self.backlog];
        (queues.into_iter().filter_map(|queue| queue.get_delay_ms(unix_ms)))
            .chain(self.outbox.get_next_release_time_ms().map(compute_delay_ms))
            .chain(reservation_delay_ms)
            .fold(due_delay_ms, u64::min)
    }

    pub fn list_counters(&self) -> BTreeMap<String, u64> {
        self.counters.iter().map(|(name, count)| (format!("operator.{name}"), *count)).collect()
    }

    /// The highest round that is due by a correct clock.
    pub fn get_due_round(&self, unix_ms: u64) -> Round {
        self.outbox.schedule.get_due_round(unix_ms)
    }

    /// The highest round that this operator signs, in either beacon mode.
    fn get_clock_round(&self, unix_ms: u64) -> Round {
        self.get_due_round(read_clock(&self.faults.drifts, unix_ms))
    }

    fn may_sign_round(&self, unix_ms: u64, round: Round) -> bool {
        !self.log.as_ref().is_some_and(SigningLog::awaits_fencing)
            && (round <= self.get_clock_round(unix_ms) || self.outbox.get_selected_rounds().is_leaked(round))
    }

    fn increment_counter(&mut self, name: &'static str) {
        *self.counters.entry(name).or_default() += 1;
    }

    fn skip_backlog(&mut self, unix_ms: u64) {
        if self.faults.stall.is_some_and(|stall| !stall.release_backlog) {
            self.last_round = self.get_clock_round(unix_ms);
            self.exchange.clear_pending();
            self.unstored_deliveries.clear();
            self.early_deliveries.clear();
            self.backlog.clear_rounds();
            self.outbox.clear_deliveries();
        }
    }
}
