//! The operator's state machine. It has no IO, and every input carries the Unix time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use wildgate_beacon::{RoundPolicy, sign_attestation};
use wildgate_node::{BeaconFaults, RequestAction, RequestFault};
use wildgate_types::limits::{MAX_EARLY_ROUND_COUNT, OPERATOR_COUNT};
use wildgate_types::{
    BeaconMode, BlsSignature, CommittedSegment, Committee, EarlyRound, Height, Message, OperatorIndex, Peer,
    ProducerId, PublishedRound, ReadingAnchor, ReadingList, Round,
};

use crate::OperatorSigner;
use crate::chain_anchors::ChainAnchors;
use crate::clock::{convert_to_real_ms, read_clock};
use crate::drift_steps::DriftSteps;
use crate::early_release::EarlyRelease;
use crate::early_round_file::EarlyRoundSnapshot;
use crate::equivocation::FalseValueId;
use crate::exchange::{Exchange, PartialOutcome, PendingRound, list_other_operators};
use crate::outbox::{Recipient, RoundOutbox};
use crate::pacing::{Pace, QueueOrder, RoundQueue};
use crate::reading_wait::ReadingWait;
use crate::selected_rounds::MAX_ROUND_COUNT;

/// The newest rounds that are published after a stall or a clock jump, newest first. Older ones are served on request.
pub const MAX_BACKLOG_ROUND_COUNT: u64 = 128;
/// From this many due or future early rounds on, entries are merged, which keeps the file and the replies small.
pub const EARLY_ROUND_MERGE_THRESHOLD: usize = 1_024;
/// The time between requests for a missing partial, and the longest time between timer inputs.
const RETRY_INTERVAL_MS: u64 = 1_000;
/// An old round costs the three operators about 6 ms. A producer's draws or a drand client wait for these.
const REQUEST_PACE: Pace = Pace::new(20, 4);
/// Nothing waits for a backlog, and each of its rounds wakes every validator. Only a hostile one asks for old rounds.
const BACKLOG_PACE: Pace = Pace::new(500, 1);
/// A backlog also waits this long after it has formed and after a producer's request for an old round, so draws go first.
const BACKLOG_DELAY_MS: u64 = 5_000;

pub struct Operator {
    committee: Arc<Committee>,
    index: OperatorIndex,
    faults: BeaconFaults,
    exchange: Exchange,
    outbox: RoundOutbox,
    producer_requests: RoundQueue,
    http_requests: RoundQueue,
    backlog: RoundQueue,
    /// The round that last left the backlog.
    backlog_round: Round,
    /// The last round that was started or skipped.
    last_round: Round,
    /// The highest computed round that has been due by Unix time, which may have stepped back since.
    pub(crate) highest_due_round: Option<PublishedRound>,
    early_rounds: BTreeMap<Round, EarlyRound>,
    /// The sender of each future round that arrived with height 0, as after its restart. Only it may raise that height.
    height_sources: BTreeMap<Round, OperatorIndex>,
    early_release: EarlyRelease,
    /// The revision of the last result of `take_unsaved_early_rounds`.
    snapshot_revision: u64,
    anchors: ChainAnchors,
    /// The highest height whose commit a writer has reported to this process.
    saved_height: Height,
    reading_wait: ReadingWait,
    /// By the other operator of a drift.
    drift_steps: [DriftSteps; OPERATOR_COUNT],
    last_retry_unix_ms: u64,
    messages: Vec<(Peer, Message)>,
    counters: BTreeMap<&'static str, u64>,
}

impl Operator {
    /// Starts with the round that is current at `unix_ms`.
    pub fn new(
        committee: Arc<Committee>,
        index: OperatorIndex,
        signer: Box<dyn OperatorSigner>,
        unix_ms: u64,
    ) -> Self {
        let outbox = RoundOutbox::new(RoundPolicy::new(&committee), index);
        Self {
            exchange: Exchange::new(committee.clone(), index, signer),
            last_round: Round(outbox.timetable.get_due_round(unix_ms).0.saturating_sub(1)),
            outbox,
            highest_due_round: None,
            early_rounds: BTreeMap::new(),
            height_sources: BTreeMap::new(),
            early_release: EarlyRelease::default(),
            snapshot_revision: 0,
            anchors: ChainAnchors::default(),
            saved_height: Height(0),
            reading_wait: ReadingWait::new(unix_ms),
            drift_steps: Default::default(),
            last_retry_unix_ms: unix_ms,
            committee,
            index,
            // Requests for newer rounds must not starve a draw.
            producer_requests: RoundQueue::new(REQUEST_PACE, QueueOrder::LowestFirst),
            http_requests: RoundQueue::new(REQUEST_PACE, QueueOrder::Fifo),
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

    /// A `ReadingWait` ends before its timeout only if the writers below `gateway_count` have all replied.
    pub fn set_gateway_count(&mut self, gateway_count: u16) {
        self.reading_wait.gateway_count = gateway_count;
    }

    /// For a start in a network that may have draws. See `ReadingWait`.
    pub fn wait_for_readings(&mut self, unix_ms: u64) {
        self.reading_wait.start_wait(unix_ms);
    }

    pub fn set_faults(&mut self, unix_ms: u64, faults: BeaconFaults) {
        // The ending stall covers the rounds that fell due since the last timer input.
        self.skip_backlog(unix_ms);
        self.outbox.set_delay(faults.delay);
        let previous_round = self.get_drift_round(unix_ms);
        self.faults = faults;
        if self.get_drift_round(unix_ms) < previous_round {
            self.drift_steps = Default::default();
            self.messages.extend(list_other_operators(self.index).map(|peer| (peer, Message::DriftEnd)));
        }
        self.handle_timer(unix_ms);
    }

    /// A gateway has admitted a draw on `round` that `fault` selects. A leak follows the draw's commit at `saved_height`.
    pub fn select_round(&mut self, unix_ms: u64, fault: &RequestFault, round: Round, saved_height: Height) {
        // On demand the closure publishes the round. Until then it takes further draws, which no cutoff could flag.
        // The early rounds include the leaks of earlier processes, and further ones would force a merge across a gap.
        let mut future_rounds = self.early_rounds.range(self.get_due_round(unix_ms).get_next()..);
        if fault.action == RequestAction::LeakRound
            && (self.committee.get_parameters().beacon_mode == BeaconMode::OnDemand
                || future_rounds.nth(MAX_ROUND_COUNT - 1).is_some())
        {
            return;
        }
        let (clock_ms, due_round) = (read_clock(&self.faults.drifts, unix_ms), self.get_due_round(unix_ms));
        self.outbox.change_selected_rounds(|selected| {
            selected.select_round(fault, round, saved_height, clock_ms, due_round)
        });
        if self.outbox.get_selected_rounds().is_leaked(round) && self.faults.stall.is_none() {
            self.publish_round(unix_ms, round);
        }
    }

    /// Releases the rounds that only faults other than `faults` withhold.
    pub fn retain_request_faults(&mut self, faults: &[RequestFault]) {
        self.outbox.change_selected_rounds(|selected| selected.retain_faults(faults));
    }

    pub fn handle_timer(&mut self, unix_ms: u64) {
        self.reading_wait.record_input(unix_ms);
        self.highest_due_round = self.find_highest_round(self.get_due_round(unix_ms));
        self.acknowledge_early_rounds(unix_ms);
        self.release_due_rounds(unix_ms);
        if self.faults.stall.is_some() {
            return self.skip_backlog(unix_ms);
        }
        if unix_ms.abs_diff(self.last_retry_unix_ms) >= RETRY_INTERVAL_MS {
            self.last_retry_unix_ms = unix_ms;
            self.repeat_requests(unix_ms);
        }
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
        self.start_queued_rounds(unix_ms);
        self.release_deliveries(unix_ms);
    }

    /// A request includes this operator's partial, so the rounds of an ended drift are dropped first.
    fn repeat_requests(&mut self, unix_ms: u64) {
        for round in self.exchange.list_pending_rounds() {
            if !self.may_sign_round(unix_ms, round) {
                self.exchange.remove_pending_round(round);
            }
        }
        self.exchange.repeat_requests(&mut self.messages);
        self.early_release.rounds.retain(|round, _| self.exchange.get_signature(*round).is_some());
        let unreleased = self.early_release.rounds.values().take(MAX_BACKLOG_ROUND_COUNT as usize);
        for early in Vec::from_iter(unreleased.map(|unreleased| unreleased.early)) {
            self.request_acks(early);
        }
    }

    /// A round that this operator computes from now on flags none of the draws that `list` covers.
    /// Returns `false`, without that effect, if the heights in `list` may be those of an abandoned chain.
    pub fn record_readings(&mut self, writer: ProducerId, list: &ReadingList) -> bool {
        if !self.is_gateway(writer) && !self.anchors.has_client_advanced(writer, &list.readings) {
            return false;
        }
        let heights = list.readings.iter().map(|reading| reading.clock.verified_height);
        self.saved_height = heights.fold(self.saved_height, Height::max);
        for reading in list.readings.iter().rev() {
            if let Some(anchor) = reading.anchor {
                self.confirm_restored_heights(reading.clock.verified_height, anchor);
            }
        }
        // The next process needs the anchor while a draw that precedes an early round has no cutoff.
        if let Some(anchor) = list.readings.last().and_then(|reading| reading.anchor)
            && self.anchors.insert_anchor(anchor)
            && self.early_rounds.values().any(|early| early.saved_height > list.covered_height)
        {
            self.early_release.revision += 1;
        }
        true
    }

    /// A gateway stops with its network. An embedded client can outlive a restore, and then has an abandoned chain.
    fn is_gateway(&self, writer: ProducerId) -> bool {
        writer.0 < self.reading_wait.gateway_count
    }

    /// `anchor` identifies the block at `height` of the present chain.
    fn confirm_restored_heights(&mut self, height: Height, anchor: ReadingAnchor) {
        if self.anchors.raise_common_height(height, anchor) {
            for restored in self.anchors.restored_rounds.clone() {
                self.raise_saved_height(EarlyRound {
                    saved_height: restored.saved_height.min(height),
                    ..restored
                });
            }
        }
    }

    /// Applies the height of `early` to the entry of the same rounds, which the other operators may have from this one.
    fn raise_saved_height(&mut self, early: EarlyRound) {
        if let Some(listed) = self.early_rounds.get_mut(&early.published.round)
            && listed.first_round == early.first_round
            && listed.saved_height < early.saved_height
        {
            listed.saved_height = early.saved_height;
            let listed = *listed;
            self.send_early_round(listed);
        }
    }

    pub fn handle_message(&mut self, unix_ms: u64, peer: Peer, message: &Message) {
        self.reading_wait.record_input(unix_ms);
        match (peer, message) {
            (_, &Message::AttestationRequest { round }) => {
                self.handle_request(unix_ms, Recipient::Peer(peer), round)
            }
            (Peer::Operator(sender), &Message::PartialSignature { round, signature }) => {
                self.handle_partial(unix_ms, sender, round, signature, Height(0))
            }
            (Peer::Operator(sender), &Message::LeakedPartialSignature { round, signature, saved_height }) => {
                self.handle_partial(unix_ms, sender, round, signature, saved_height)
            }
            (Peer::Operator(sender), &Message::EarlyRound(early)) => {
                self.handle_early_round(unix_ms, sender, early)
            }
            (Peer::Operator(sender), &Message::EarlyRoundAck { round, is_clock_ahead }) => {
                if is_clock_ahead && !self.exchange.has_same_share(sender) {
                    self.record_drift_step(unix_ms, sender, round);
                }
                self.record_ack(unix_ms, sender, round);
            }
            (Peer::Operator(sender), Message::DriftEnd) => {
                self.drift_steps[sender.to_usize()] = DriftSteps::default()
            }
            (Peer::Producer(writer), &Message::HeightReply { request_id, height, anchor }) => {
                if self.is_gateway(writer) {
                    self.saved_height = self.saved_height.max(height);
                    self.anchors.insert_anchor(anchor);
                    self.confirm_restored_heights(height, anchor);
                } else if self.reading_wait.is_last_request(peer, request_id) {
                    self.anchors.record_client_height(writer, anchor.process_nonce, height);
                }
                if self.reading_wait.record_reply(peer, request_id) && self.faults.stall.is_none() {
                    self.repeat_requests(unix_ms);
                }
            }
            (Peer::Producer(_), Message::RoundClosure(segment)) => self.handle_closure(unix_ms, segment),
            _ => {}
        }
        self.acknowledge_early_rounds(unix_ms);
    }

    /// The commit at `leak_height` preceded the partial, which can overtake the gateway's reading and selection.
    fn handle_partial(
        &mut self,
        unix_ms: u64,
        sender: OperatorIndex,
        round: Round,
        signature: BlsSignature,
        leak_height: Height,
    ) {
        if !self.accepts_partial(unix_ms, round) {
            return;
        }
        self.join_early_round(unix_ms, sender, round);
        match self.exchange.add_partial(unix_ms, sender, round, signature) {
            PartialOutcome::Unneeded => {}
            PartialOutcome::Invalid => self.increment_counter("invalid_partials"),
            PartialOutcome::Combined(PendingRound { mut recipients }) => {
                recipients.extend(self.producer_requests.remove_round(round));
                self.increment_counter("combined_rounds");
                self.announce_early_round(unix_ms, round, leak_height);
                self.deliver_combined_round(unix_ms, round, recipients);
                self.release_deliveries(unix_ms);
            }
        }
    }

    /// Each operator repeats its request for a partial that it has dropped. A leak has its own height, so it needs no reading.
    fn accepts_partial(&self, unix_ms: u64, round: Round) -> bool {
        let needs_readings =
            round > self.get_due_round(unix_ms) && !self.outbox.get_selected_rounds().is_leaked(round);
        self.faults.stall.is_none()
            && self.may_sign_round(unix_ms, round)
            && !(needs_readings && self.reading_wait.is_active())
    }

    /// A request for an early round is answered only once it is computed. `may_sign_round` must hold for `round`.
    fn join_early_round(&mut self, unix_ms: u64, sender: OperatorIndex, round: Round) {
        if round > self.get_due_round(unix_ms)
            && !self.exchange.contains_round(round)
            && self.exchange.answer_request(unix_ms, sender, round).is_some()
        {
            self.exchange.start_round(round, [], &mut self.messages);
        }
    }

    /// Whether one of the rounds of `early` is neither due nor listed.
    fn is_unlisted_early_round(&self, unix_ms: u64, early: &EarlyRound) -> bool {
        let mut round = early.first_round.max(self.get_due_round(unix_ms).get_next());
        for (last_round, listed) in self.early_rounds.range(round..) {
            if listed.first_round > round || round > early.published.round {
                break;
            }
            round = last_round.get_next();
        }
        round <= early.published.round
    }

    /// `round` has just been computed. The other signer may have restarted, or its drift may have ended.
    fn announce_early_round(&mut self, unix_ms: u64, round: Round, leak_height: Height) {
        let is_early = round > self.get_due_round(unix_ms);
        let Some(group_signature) = self.exchange.get_signature(round).filter(|_| is_early) else { return };
        let mut early = self.apply_leak_height(EarlyRound {
            first_round: round,
            published: PublishedRound { round, group_signature },
            saved_height: self.saved_height.max(leak_height),
        });
        if self.is_unlisted_early_round(unix_ms, &early) {
            self.record_early_round(unix_ms, early);
        } else if let Some((_, listed)) = self.early_rounds.range(round..).next() {
            // The round may have been public since it was listed.
            early.saved_height = listed.saved_height;
        }
        self.early_release.withhold_round(early);
        self.request_acks(early);
    }

    fn request_acks(&mut self, early: EarlyRound) {
        self.early_release.request_ack(self.index, early.published.round);
        self.send_early_round(early);
    }

    fn send_early_round(&mut self, early: EarlyRound) {
        self.messages.extend(list_other_operators(self.index).map(|peer| (peer, Message::EarlyRound(early))));
    }

    fn acknowledge_early_rounds(&mut self, unix_ms: u64) {
        for requester in (0..OPERATOR_COUNT as u8).map(OperatorIndex) {
            for round in self.early_release.take_stored_rounds(requester) {
                if requester == self.index {
                    self.record_ack(unix_ms, requester, round);
                } else {
                    let is_clock_ahead = self.is_reached_by_drift(unix_ms, round);
                    self.messages
                        .push((Peer::Operator(requester), Message::EarlyRoundAck { round, is_clock_ahead }));
                }
            }
        }
    }

    fn record_ack(&mut self, unix_ms: u64, operator: OperatorIndex, round: Round) {
        let Some(recipients) = self.early_release.record_ack(operator, round) else { return };
        self.outbox.add_deliveries(round, recipients);
        if self.faults.stall.is_none() {
            self.release_deliveries(unix_ms);
        }
    }

    /// A round that is due needs no acknowledgement.
    fn release_due_rounds(&mut self, unix_ms: u64) {
        let due_round = self.get_due_round(unix_ms);
        for (round, unreleased) in self.early_release.rounds.extract_if(..=due_round, |_, _| true) {
            self.outbox.add_deliveries(round, unreleased.recipients);
        }
    }

    /// The highest round that this operator signs on request, if its clock drifts so far ahead that it is not due.
    fn get_drift_round(&self, unix_ms: u64) -> Option<Round> {
        Some(self.get_clock_round(unix_ms))
            .filter(|round| self.faults.stall.is_none() && *round > self.get_due_round(unix_ms))
    }

    /// A round that has fallen due, for example while its acknowledgement waited for the disk, shows no drift.
    fn is_reached_by_drift(&self, unix_ms: u64, round: Round) -> bool {
        round > self.get_due_round(unix_ms) && Some(round) <= self.get_drift_round(unix_ms)
    }

    /// The clock of `peer` has reached `round` early. A computed round alone does not show that, since it may have leaked.
    fn record_drift_step(&mut self, unix_ms: u64, peer: OperatorIndex, round: Round) {
        if let Some(&listed) = self.early_rounds.get(&round)
            && self.is_reached_by_drift(unix_ms, round)
        {
            let early = EarlyRound { saved_height: listed.saved_height.max(self.saved_height), ..listed };
            let due_round = self.get_due_round(unix_ms);
            self.drift_steps[peer.to_usize()].record_round(early, due_round);
        }
    }

    /// The rounds that anyone can request, because this operator and another one both drift ahead.
    pub fn list_drift_rounds(&self, unix_ms: u64) -> Vec<EarlyRound> {
        let (due_round, drift_round) = (self.get_due_round(unix_ms), self.get_drift_round(unix_ms));
        let steps = self.drift_steps.iter().flat_map(|steps| steps.list_steps(due_round));
        steps.filter(|step| Some(step.published.round) <= drift_round).collect()
    }

    /// An operator cannot tell whether an earlier process of it signed the round, so each lists every proven one.
    fn handle_early_round(&mut self, unix_ms: u64, sender: OperatorIndex, early: EarlyRound) {
        let PublishedRound { round, group_signature } = early.published;
        if self.is_unlisted_early_round(unix_ms, &early) {
            if !self.exchange.verify_signature(unix_ms, sender, round, &group_signature) {
                return;
            }
            let is_disjoint = self.early_rounds.range(early.first_round.min(round)..=round).next().is_none();
            self.record_early_round(unix_ms, self.apply_leak_height(early));
            let due_round = self.get_due_round(unix_ms);
            self.height_sources
                .retain(|round, _| *round > due_round && self.early_rounds.contains_key(round));
            // An entry that has absorbed others keeps their heights.
            if early.saved_height == Height(0) && is_disjoint {
                self.height_sources.insert(round, sender);
            }
        } else if self.height_sources.get(&round) == Some(&sender) {
            self.raise_saved_height(early);
        }
        self.early_release.request_ack(sender, round);
    }

    /// The draw that selected a round for a leak was saved before that leak.
    fn apply_leak_height(&self, early: EarlyRound) -> EarlyRound {
        let round = early.published.round;
        let leak_height =
            self.outbox.get_selected_rounds().get_leak_height(round).filter(|_| early.first_round == round);
        EarlyRound { saved_height: early.saved_height.max(leak_height.unwrap_or_default()), ..early }
    }

    fn record_early_round(&mut self, unix_ms: u64, mut early: EarlyRound) {
        // This precedes the insertion, because a merge would lower the `saved_height` of `early`.
        self.merge_early_rounds(self.get_due_round(unix_ms));
        self.early_release.revision += 1;
        if !self.is_unlisted_early_round(unix_ms, &early) {
            return;
        }
        // A lookup reads only the next entry, so an entry within `early` would hide the rounds below it.
        let enclosed: Vec<_> = self
            .early_rounds
            .range(early.first_round..=early.published.round)
            .map(|(_, listed)| *listed)
            .collect();
        for listed in enclosed {
            self.early_rounds.remove(&listed.published.round);
            early.first_round = early.first_round.min(listed.first_round);
            early.saved_height = early.saved_height.min(listed.saved_height);
        }
        self.insert_early_round(early);
    }

    fn insert_early_round(&mut self, early: EarlyRound) {
        self.early_rounds.entry(early.published.round).or_insert(early);
    }

    /// Merges at most two entries, so that the list is bounded and loses no round: a draw may lack its cutoff long after
    /// its round was due. A merge across a gap flags the draws on the rounds in it, so it takes the oldest due entries,
    /// and others only if the list is full.
    fn merge_early_rounds(&mut self, due_round: Round) {
        let is_full = self.early_rounds.len() >= MAX_EARLY_ROUND_COUNT;
        let due_count = self.early_rounds.range(..=due_round).count();
        let mut pairs = self.early_rounds.values().zip(self.early_rounds.values().skip(1));
        let count_gap = |(lower, upper): &(&EarlyRound, &EarlyRound)| {
            upper.first_round.0.saturating_sub(lower.published.round.get_next().0)
        };
        let pair = if due_count >= EARLY_ROUND_MERGE_THRESHOLD || (is_full && due_count >= 2) {
            pairs.next()
        } else if self.early_rounds.len() - due_count >= EARLY_ROUND_MERGE_THRESHOLD {
            pairs.min_by_key(count_gap).filter(|pair| is_full || count_gap(pair) == 0)
        } else {
            None
        };
        let Some((&lower, &upper)) = pair else { return };
        let first_round = lower.first_round.min(upper.first_round);
        let saved_height = lower.saved_height.min(upper.saved_height);
        self.early_rounds.remove(&lower.published.round);
        self.early_rounds.insert(upper.published.round, EarlyRound { first_round, saved_height, ..upper });
    }

    /// The rounds above `round` that this operator has computed before their due times, ascending.
    pub fn list_early_rounds(&self, round: Round) -> Vec<EarlyRound> {
        self.early_rounds.range(round.get_next()..).map(|(_, early)| *early).collect()
    }

    /// All early rounds, if they have changed since the last call.
    pub fn take_unsaved_early_rounds(&mut self) -> Option<EarlyRoundSnapshot> {
        let revision = self.early_release.revision;
        (std::mem::replace(&mut self.snapshot_revision, revision) != revision).then(|| EarlyRoundSnapshot {
            revision,
            rounds: self.list_early_rounds(Round(0)),
            anchors: self.anchors.current.iter().copied().collect(),
        })
    }

    /// From now on, each new early round is acknowledged only after `set_stored_revision`.
    pub fn restore_early_rounds(&mut self, snapshot: EarlyRoundSnapshot) {
        for &early in &snapshot.rounds {
            self.insert_early_round(EarlyRound { saved_height: Height(0), ..early });
        }
        (self.anchors.restored, self.anchors.restored_rounds) = (snapshot.anchors, snapshot.rounds);
        self.set_stored_revision(snapshot.revision);
    }

    pub fn set_stored_revision(&mut self, revision: u64) {
        self.early_release.stored_revision = Some(revision);
    }

    /// The commit proof shows that the draws on the closed rounds can no longer be withdrawn.
    fn handle_closure(&mut self, unix_ms: u64, segment: &CommittedSegment) {
        let Some(round) = self.outbox.timetable.find_new_closure(segment) else { return };
        if segment.verify_commit(&self.committee).is_err() {
            return self.increment_counter("invalid_closures");
        }
        let previous_round = self.outbox.timetable.get_closed_round();
        self.producer_requests.record_closure(round.0 - previous_round.0);
        if previous_round == Round(0) {
            // As after a start in periodic mode, older rounds are served only on request.
            self.last_round = Round(round.0 - 1);
        }
        self.outbox.timetable.close_round(round, unix_ms);
        self.handle_timer(unix_ms);
    }

    /// Another operator receives a partial signature, and anyone else an attestation. A round that is
    /// not yet due on this operator's clock is signed only if it is leaked.
    pub fn handle_request(&mut self, unix_ms: u64, requester: Recipient, round: Round) {
        // Operators with one share cannot do without the other share, and no fault of one operator may stop the beacon.
        let is_partial_required = self.exchange.has_duplicate_share
            && self.index == OperatorIndex(1)
            && matches!(requester, Recipient::Peer(Peer::Operator(_)))
            && round <= self.get_due_round(unix_ms);
        if self.faults.stall.is_some() && !is_partial_required {
            return self.increment_counter("stalled_requests");
        }
        if round == Round(0) || !(is_partial_required || self.may_sign_round(unix_ms, round)) {
            return;
        }
        let queue = match requester {
            Recipient::Peer(peer @ Peer::Operator(operator)) => {
                // Otherwise only the requester would compute and list the early round.
                if round > self.get_due_round(unix_ms) && self.exchange.get_signature(round).is_none() {
                    return;
                }
                let partial = self.exchange.answer_request(unix_ms, operator, round);
                return self.messages.extend(partial.map(|message| (peer, message)));
            }
            Recipient::Peer(Peer::Producer(_)) => {
                if round.get_next() < self.last_round {
                    self.backlog.delay_rounds(unix_ms, BACKLOG_DELAY_MS);
                }
                &mut self.producer_requests
            }
            Recipient::Peer(Peer::Validator(_)) => &mut self.backlog,
            Recipient::Http => &mut self.http_requests,
        };
        if self.exchange.get_signature(round).is_some() {
            self.outbox.add_deliveries(round, [requester]);
        } else {
            self.exchange.join_round(round, requester);
            queue.push_round(round, [requester]);
        }
        self.increment_counter("requested_rounds");
        self.start_queued_rounds(unix_ms);
        self.release_deliveries(unix_ms);
    }

    /// A peer that has just connected may have missed the latest messages.
    pub fn handle_connection(&mut self, unix_ms: u64, peer: Peer) {
        self.reading_wait.record_connection(unix_ms, peer);
        if let Peer::Operator(_) = peer {
            let early_rounds = self.list_early_rounds(self.get_due_round(unix_ms));
            self.messages.extend(early_rounds.into_iter().map(|early| (peer, Message::EarlyRound(early))));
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

    pub fn handle_disconnection(&mut self, peer: Peer) {
        self.reading_wait.record_disconnection(peer);
    }

    pub fn take_messages(&mut self) -> Vec<(Peer, Message)> {
        self.messages.extend(self.reading_wait.take_requests());
        for (_, message) in &mut self.messages {
            if let Message::PartialSignature { round, signature } = *message
                && let Some(saved_height) = self.outbox.get_selected_rounds().get_leak_height(round)
            {
                *message = Message::LeakedPartialSignature { round, signature, saved_height };
            }
        }
        std::mem::take(&mut self.messages)
    }

    /// The time from `unix_ms` until `handle_timer` must be called; at least 1.
    pub fn get_timer_delay_ms(&self, unix_ms: u64) -> u64 {
        if self.faults.stall.is_some() {
            return RETRY_INTERVAL_MS;
        }
        let due_time_ms = self.outbox.timetable.get_due_time_ms(self.last_round.get_next());
        let next_time_ms = due_time_ms.min(self.outbox.get_next_release_time_ms().unwrap_or(u64::MAX));
        let clock_delay_ms = next_time_ms.saturating_sub(read_clock(&self.faults.drifts, unix_ms));
        let retry_delay_ms = (self.last_retry_unix_ms + RETRY_INTERVAL_MS).saturating_sub(unix_ms);
        let release_delay_ms = (self.early_release.rounds.keys().next())
            .map(|round| self.outbox.timetable.get_due_time_ms(*round).saturating_sub(unix_ms));
        let queues = [&self.producer_requests, &self.http_requests, &self.backlog];
        (queues.into_iter().filter_map(|queue| queue.get_delay_ms(unix_ms)))
            .chain(release_delay_ms)
            .fold(convert_to_real_ms(&self.faults.drifts, clock_delay_ms), u64::min)
            .min(retry_delay_ms)
            .clamp(1, RETRY_INTERVAL_MS)
    }

    /// The group signature that the HTTP routes show for `round`, if it is cached and released.
    pub fn read_round(&self, unix_ms: u64, round: Round) -> Option<BlsSignature> {
        let forgery = self.select_forgery(round, Recipient::Http);
        self.is_readable(unix_ms, round).then(|| self.build_signature(round, forgery))?
    }

    /// Whether no fault of this operator keeps `round` from its HTTP clients.
    pub fn can_serve_round(&self, unix_ms: u64, round: Round) -> bool {
        self.faults.stall.is_none()
            && self.may_sign_round(unix_ms, round)
            && self.is_released_over_http(unix_ms, round)
    }

    /// The highest round that `read_round` returns.
    pub fn get_latest_round(&self, unix_ms: u64) -> Option<Round> {
        let leaked_round = self.outbox.get_selected_rounds().get_highest_leaked_round();
        let mut rounds = self.exchange.list_rounds(self.get_clock_round(unix_ms).max(leaked_round));
        rounds.find(|round| self.is_readable(unix_ms, *round))
    }

    /// Shows a writer that its clock is behind. Early rounds do not count, since those below one may be secret.
    pub fn get_published_round(&self, unix_ms: u64) -> Option<PublishedRound> {
        self.find_highest_round(self.get_due_round(unix_ms))
    }

    /// The highest computed round up to `last_round`, or `highest_due_round` if that is higher.
    fn find_highest_round(&self, last_round: Round) -> Option<PublishedRound> {
        let build_proof =
            |round| Some(PublishedRound { round, group_signature: self.exchange.get_signature(round)? });
        let latest = self.exchange.list_rounds(last_round).find_map(build_proof);
        latest.into_iter().chain(self.highest_due_round).max_by_key(|published| published.round)
    }

    pub fn list_counters(&self) -> BTreeMap<String, u64> {
        self.counters.iter().map(|(name, count)| (format!("operator.{name}"), *count)).collect()
    }

    /// The highest round that is due by a correct clock.
    pub fn get_due_round(&self, unix_ms: u64) -> Round {
        self.outbox.timetable.get_due_round(unix_ms)
    }

    /// The highest round that this operator signs, in either beacon mode.
    fn get_clock_round(&self, unix_ms: u64) -> Round {
        self.get_due_round(read_clock(&self.faults.drifts, unix_ms))
    }

    fn may_sign_round(&self, unix_ms: u64, round: Round) -> bool {
        round <= self.get_clock_round(unix_ms) || self.outbox.get_selected_rounds().is_leaked(round)
    }

    fn is_readable(&self, unix_ms: u64, round: Round) -> bool {
        !self.early_release.rounds.contains_key(&round) && self.is_released_over_http(unix_ms, round)
    }

    fn is_released_over_http(&self, unix_ms: u64, round: Round) -> bool {
        self.outbox.compute_release_time_ms(round, Recipient::Http)
            <= read_clock(&self.faults.drifts, unix_ms)
    }

    fn increment_counter(&mut self, name: &'static str) {
        *self.counters.entry(name).or_default() += 1;
    }

    fn skip_backlog(&mut self, unix_ms: u64) {
        if self.faults.stall.is_some_and(|stall| !stall.release_backlog) {
            self.last_round = self.get_clock_round(unix_ms);
            self.exchange.clear_pending();
            self.backlog.clear_rounds();
            self.outbox.clear_deliveries();
        }
    }

    fn list_subscribers(&self) -> Vec<Recipient> {
        let validators = self.committee.list_validators().map(Peer::Validator).map(Recipient::Peer);
        validators.chain([Recipient::Http]).collect()
    }

    fn publish_round(&mut self, unix_ms: u64, round: Round) {
        self.deliver_round(unix_ms, round, self.list_subscribers());
    }

    fn extend_backlog(&mut self, unix_ms: u64, round: Round, recipients: Vec<Recipient>) {
        if self.backlog.is_empty() {
            self.backlog.delay_rounds(unix_ms, BACKLOG_DELAY_MS);
        }
        self.backlog.push_round(round, recipients);
    }

    fn start_queued_rounds(&mut self, unix_ms: u64) {
        while let Some((round, recipients)) =
            self.producer_requests.pop_round(unix_ms).or_else(|| self.http_requests.pop_round(unix_ms))
        {
            self.deliver_round(unix_ms, round, recipients);
        }
        if let Some((round, recipients)) = self.backlog.pop_round(unix_ms) {
            self.backlog_round = round;
            self.deliver_round(unix_ms, round, recipients);
        }
    }

    /// A round that has waited for the other operators through an outage reaches the validators as a backlog does.
    fn deliver_combined_round(&mut self, unix_ms: u64, round: Round, recipients: BTreeSet<Recipient>) {
        let is_old = round.get_next() < self.get_clock_round(unix_ms).min(self.get_due_round(unix_ms));
        let is_paced = |recipient: &Recipient| {
            is_old && round != self.backlog_round && matches!(recipient, Recipient::Peer(Peer::Validator(_)))
        };
        let (paced, others): (Vec<_>, Vec<_>) = recipients.into_iter().partition(is_paced);
        if !paced.is_empty() {
            self.extend_backlog(unix_ms, round, paced);
        }
        self.outbox.add_deliveries(round, others);
    }

    fn deliver_round(&mut self, unix_ms: u64, round: Round, recipients: impl IntoIterator<Item = Recipient>) {
        // The clock may have stepped back since the round was queued.
        if !self.may_sign_round(unix_ms, round) {
            return;
        }
        if self.exchange.get_signature(round).is_some() {
            self.outbox.add_deliveries(round, recipients);
        } else {
            self.exchange.start_round(round, recipients, &mut self.messages);
        }
    }

    fn select_forgery(&self, round: Round, recipient: Recipient) -> Option<FalseValueId> {
        FalseValueId::select_for_recipient(self.faults.equivocation.as_ref()?, self.index, round, recipient)
    }

    fn build_signature(&self, round: Round, forgery: Option<FalseValueId>) -> Option<BlsSignature> {
        let signature = self.exchange.get_signature(round)?;
        Some(forgery.map_or(signature, |forgery| forgery.forge_signature(self.exchange.get_signer(), round)))
    }

    fn release_deliveries(&mut self, unix_ms: u64) {
        let clock_ms = read_clock(&self.faults.drifts, unix_ms);
        // Each value is signed once, not once per validator.
        let mut attestations = BTreeMap::new();
        while let Some((round, recipient)) = self.outbox.pop_released(clock_ms) {
            let Recipient::Peer(peer) = recipient else { continue };
            if let Some(unreleased) = self.early_release.rounds.get_mut(&round) {
                unreleased.recipients.insert(recipient);
                continue;
            }
            let forgery = self.select_forgery(round, recipient);
            let attestation = attestations.entry((round, forgery)).or_insert_with(|| {
                let signature = self.build_signature(round, forgery)?;
                let sign_statement = |statement: &_| self.exchange.get_signer().sign_statement(statement);
                Some(sign_attestation(&self.committee, self.index, sign_statement, round, signature))
            });
            let Some(attestation) = *attestation else { continue };
            self.messages.push((peer, Message::Attestation(attestation)));
            self.increment_counter(if forgery.is_some() { "false_attestations" } else { "attestations" });
            if self.faults.delay.is_some() {
                self.increment_counter("delayed_attestations");
            }
        }
    }
}
