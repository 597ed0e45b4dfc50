//! A producer's work for the beacon: its clock, the closure of rounds on demand, and the rounds that leaders leave out.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use wildgate_beacon::{
    BeaconLedger, CutoffCollector, DrawGate, HeaderClock, MAX_GRACE_MS, RoundClaim, RoundPolicy,
};
use wildgate_consensus::{Envelope, Now};
use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{
    BatchHeader, BeaconAttestation, Block, CommittedSegment, Committee, DrawNotice, Message, OperatorIndex,
    Peer, ProducerId, Reservation, Round, ValidatorIndex,
};

use crate::entries::EntryQueue;

/// The time between two searches for rounds to request and to submit.
pub(crate) const ROUND_POLL_INTERVAL: Duration = Duration::from_millis(250);
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// Beyond this, the rounds that are farthest in the future are dropped, until the owner requests them again.
const MAX_DRAW_ROUND_COUNT: usize = 1 << 16;
/// On demand, any producer closes the round of a saved draw after this time, because its own may have stopped.
const CLOSURE_TIMEOUT: Duration = Duration::from_millis(MAX_GRACE_MS + 1_000);

pub(crate) struct BeaconSubmitter {
    committee: Arc<Committee>,
    policy: RoundPolicy,
    producer: ProducerId,
    pub clock: HeaderClock,
    pub cutoffs: CutoffCollector,
    entries: EntryQueue,
    /// The uncommitted rounds that draws name.
    draw_rounds: BTreeSet<Round>,
    /// The lowest round that `draw_rounds` has dropped since `round_rescan_count` last increased.
    dropped_round: Option<Round>,
    pub round_rescan_count: u64,
    /// The round of a draw that was committed last.
    last_draw_round: Option<Round>,
    next_poll_time: Duration,
    /// When the next request is due, and the overdue round of the last one.
    next_request: (Duration, Round),
    /// The next request continues above this round, so that withheld rounds do not block the others.
    requested_round: Round,
    /// On demand: a commit of a header that closes the highest closed round.
    closure: Option<CommittedSegment>,
    /// An operator that connected before this producer had caught up has got no closure, or an old one.
    has_sent_closure: bool,
    /// On demand: a draw's round that is still open, and when this producer closes it.
    open_round: Option<(Round, Duration)>,
    /// What the gate last allowed a header to close, and when that changes.
    releasable_round: Round,
    release_time: Option<Duration>,
    /// On demand: those of the committed headers that the gate has not seen.
    claims: Vec<RoundClaim>,
    /// On demand: the gate's state for the next header.
    reservation: Reservation,
    /// The cutoffs of headers that a revoked lease has invalidated, oldest first.
    revoked_notices: VecDeque<DrawNotice>,
}

pub(crate) fn build_operator_envelope(message: Message) -> Envelope {
    Envelope {
        recipients: (0..OPERATOR_COUNT as u8).map(OperatorIndex).map(Peer::Operator).collect(),
        message,
    }
}

impl BeaconSubmitter {
    pub fn new(committee: Arc<Committee>, producer: ProducerId, cutoffs: CutoffCollector) -> Self {
        Self {
            policy: RoundPolicy::new(&committee),
            producer,
            clock: HeaderClock::new(&committee, producer),
            cutoffs,
            entries: EntryQueue::new(committee.clone(), producer),
            committee,
            draw_rounds: BTreeSet::new(),
            dropped_round: None,
            round_rescan_count: 0,
            last_draw_round: None,
            next_poll_time: Duration::ZERO,
            next_request: (Duration::ZERO, Round(0)),
            requested_round: Round(0),
            closure: None,
            has_sent_closure: false,
            open_round: None,
            releasable_round: Round(0),
            release_time: None,
            claims: Vec::new(),
            reservation: Reservation { taken_round: Round(0), grace_ms: 0 },
            revoked_notices: VecDeque::new(),
        }
    }

    /// Repeats the entries and cutoffs of `headers`, which will never be committed. The rounds that they close stay open.
    pub fn discard_headers(&mut self, ledger: &BeaconLedger, headers: Vec<BatchHeader>) {
        let has_cutoff =
            |notice: &DrawNotice| matches!(notice, DrawNotice::Cutoffs(list) if !list.is_empty());
        // A cutoff also covers all earlier draws, so these precede the notices that no header has taken yet.
        let notices = headers.into_iter().filter_map(|header| header.notice).filter(has_cutoff);
        notices.rev().for_each(|notice| self.revoked_notices.push_front(notice));
        self.entries.resubmit_entries();
        self.clock.limit_round(ledger.get_clock_round());
    }

    /// Makes sure that `round`, which a draw names, gets committed once it is due.
    pub fn insert_draw_round(&mut self, ledger: &BeaconLedger, round: Round) {
        if !ledger.contains_round(round) {
            self.draw_rounds.insert(round);
        }
        if self.draw_rounds.len() > MAX_DRAW_ROUND_COUNT {
            self.dropped_round = self.draw_rounds.pop_last().into_iter().chain(self.dropped_round).min();
        }
    }

    pub fn insert_attestation(&mut self, now: Now, attestation: BeaconAttestation) {
        self.entries.pool.insert(attestation);
        if self.policy.is_draw_urgent() && self.draw_rounds.contains(&attestation.round) {
            self.next_poll_time = now.elapsed;
        }
    }

    pub fn record_preview_reply(&mut self, now: Now, sender: ValidatorIndex, round: Round) {
        self.entries.previews.record_reply(now.elapsed, sender, round);
    }

    /// A validator that has just connected may have missed the open preview, which would then time out.
    pub fn build_preview_envelope(&self, validator: ValidatorIndex) -> Option<Envelope> {
        let message = self.entries.previews.get_unanswered_preview(validator)?.clone();
        Some(Envelope { recipients: vec![Peer::Validator(validator)], message })
    }

    /// Whether the commit of another producer's `header` would change this producer's draws.
    pub fn is_header_relevant(&self, ledger: &BeaconLedger, header: &BatchHeader) -> bool {
        !header.forced_outcomes.is_empty()
            || header.get_reservation().is_some()
            || self.find_closed_round(header) > Some(ledger.get_clock_round())
    }

    fn find_closed_round(&self, header: &BatchHeader) -> Option<Round> {
        self.policy.get_closed_round(header.clock?)
    }

    /// Takes each verified segment, which `ledger` includes.
    pub fn record_segment(&mut self, now: Now, ledger: &BeaconLedger, segment: &CommittedSegment) {
        for entry in segment.blocks.iter().flat_map(|block| ledger.list_first_entries(block)) {
            self.entries.remove_committed(entry);
            self.last_draw_round = self.draw_rounds.take(&entry.round).or(self.last_draw_round);
        }
        segment
            .blocks
            .iter()
            .flat_map(Block::list_headers)
            .for_each(|header| self.entries.record_header(header));
        if self.policy.is_draw_urgent() {
            let headers = segment.blocks.iter().flat_map(Block::list_headers);
            let build_claim =
                |header: &BatchHeader| RoundClaim::from_header(header, header.producer == self.producer);
            self.claims.extend(headers.filter_map(build_claim));
        }
        let previous_round = self.closure.as_ref().map_or(Round(0), CommittedSegment::find_closed_round);
        let is_closing = |header: &BatchHeader| self.find_closed_round(header) > Some(previous_round);
        let mut closing_headers = segment
            .blocks
            .iter()
            .flat_map(Block::list_headers)
            .filter(|header| is_closing(header))
            .peekable();
        if closing_headers.peek().is_none() {
            return;
        }
        if closing_headers.any(|header| header.producer == self.producer) {
            self.next_poll_time = now.elapsed;
        }
        let round = segment.find_closed_round();
        let index = segment.blocks.iter().rposition(|block| block.find_closed_round() == round).unwrap_or(0);
        self.closure =
            Some(CommittedSegment { blocks: segment.blocks[index..].to_vec(), proof: segment.proof.clone() });
    }

    /// Must precede each `take_batch` of the gate's queue, and follow the last one.
    pub fn update_gate(&mut self, now: Now, ledger: &BeaconLedger, gate: &mut DrawGate) {
        if let Some((round, _)) = self.open_round.take_if(|(_, time)| *time <= now.elapsed) {
            gate.close_round(round);
        }
        for claim in self.claims.drain(..) {
            gate.record_claim(claim, now.unix_ms);
        }
        gate.update_rounds(ledger, now.unix_ms);
        self.reservation.taken_round = gate.get_taken_round();
        if let Some(grace_ms) = gate.take_grace_request() {
            self.reservation.grace_ms = grace_ms as u32;
        }
        if self.policy.is_draw_urgent() && self.open_round.is_none() {
            let last_round = self.draw_rounds.last().filter(|round| **round > ledger.get_clock_round());
            self.open_round = last_round.map(|&round| (round, now.elapsed + CLOSURE_TIMEOUT));
        }
        self.releasable_round = gate.get_releasable_round();
        self.release_time =
            gate.get_closure_delay_ms().map(|delay_ms| now.elapsed + Duration::from_millis(delay_ms));
    }

    /// Must follow each commit at once, since the commit's time decides whether a draw is late.
    pub fn request_cutoffs(
        &mut self,
        now: Now,
        ledger: &BeaconLedger,
        is_active: bool,
        messages: &mut Vec<Envelope>,
    ) {
        let requests = self.cutoffs.poll_requests(now.elapsed, now.unix_ms, ledger, is_active);
        messages.extend(requests.into_iter().map(Message::CutoffRequest).map(build_operator_envelope));
    }

    /// Whether an entry or a draw needs a header now, even without records.
    pub fn is_header_needed(&self, ledger: &BeaconLedger) -> bool {
        self.entries.has_ready_entry()
            || !self.revoked_notices.is_empty()
            || self.cutoffs.has_ready_cutoff()
            || self.reservation.grace_ms > 0
            || self.clock.is_closure_needed(ledger, self.releasable_round)
    }

    /// Whether a draw lacks only the `beacon_lag` blocks above its round's entry.
    pub fn is_draw_waiting_for_lag(&self, ledger: &BeaconLedger) -> bool {
        self.last_draw_round.is_some_and(|round| ledger.get_published_round(round).is_none())
    }

    /// Adds the clock, the entries and the notice. `releasable_round` is the gate's when the batch left the queue.
    pub fn complete_header(
        &mut self,
        now: Now,
        ledger: &BeaconLedger,
        releasable_round: Round,
        header: &mut BatchHeader,
    ) {
        header.beacon_entries = self.entries.take_ready_entries();
        header.clock = Some(self.clock.read_clock(ledger, now.unix_ms, releasable_round));
        header.notice = self.take_notice(ledger, header);
    }

    fn take_notice(&mut self, ledger: &BeaconLedger, header: &BatchHeader) -> Option<DrawNotice> {
        if let Some(closed_round) = self.find_closed_round(header) {
            let reservation = self.reservation;
            self.reservation.grace_ms = 0;
            let is_needed = reservation.taken_round > closed_round || reservation.grace_ms > 0;
            return is_needed.then_some(DrawNotice::Reservation(reservation));
        }
        // A fence is replaced if an earlier process's is committed first.
        let is_fence = header.number.sequence == 0;
        if let Some(notice) = self.revoked_notices.pop_front_if(|_| !is_fence) {
            return Some(notice);
        }
        let cutoffs = if is_fence { Vec::new() } else { self.cutoffs.take_cutoffs() };
        ledger.has_uncovered_draw().then_some(DrawNotice::Cutoffs(cutoffs))
    }

    pub fn get_next_deadline(&self) -> Duration {
        let other_times = [self.release_time, self.entries.previews.get_end_time()];
        other_times.into_iter().flatten().fold(self.next_poll_time, Duration::min)
    }

    pub fn handle_timer(
        &mut self,
        now: Now,
        ledger: &BeaconLedger,
        can_submit: bool,
        messages: &mut Vec<Envelope>,
    ) {
        if !self.entries.end_preview(now.elapsed) && now.elapsed < self.next_poll_time {
            return;
        }
        self.next_poll_time = now.elapsed + ROUND_POLL_INTERVAL;
        if !can_submit {
            return;
        }
        let overdue_round = self.policy.get_overdue_round(now.unix_ms, ledger.get_clock_round());
        let is_rescan_due = |round: &mut Round| {
            *round <= overdue_round
                && self.draw_rounds.range(..*round).nth(MAX_DRAW_ROUND_COUNT / 2).is_none()
        };
        self.round_rescan_count += u64::from(self.dropped_round.take_if(is_rescan_due).is_some());
        if let Some(message) = self.entries.poll_entries(now, ledger, &self.draw_rounds, overdue_round) {
            let recipients = self.committee.list_validators().map(Peer::Validator).collect();
            messages.push(Envelope { recipients, message });
        }
        let rounds = self.list_requested_rounds(now.elapsed, ledger, overdue_round);
        if !rounds.is_empty() || !self.has_sent_closure {
            self.has_sent_closure = self.closure.is_some();
            messages.extend(self.build_closure_envelope());
        }
        messages.extend(
            rounds.into_iter().map(|round| build_operator_envelope(Message::AttestationRequest { round })),
        );
    }

    /// The overdue round, and then the earlier ones that draws name.
    fn list_requested_rounds(
        &mut self,
        now: Duration,
        ledger: &BeaconLedger,
        overdue_round: Round,
    ) -> Vec<Round> {
        let (request_time, last_round) = self.next_request;
        if overdue_round == last_round && now < request_time {
            return Vec::new();
        }
        self.next_request = (now + REQUEST_INTERVAL, overdue_round);
        let is_absent = |round: &Round| {
            round.0 > 0 && !ledger.contains_round(*round) && !self.entries.contains_round(*round)
        };
        let start_round = self.requested_round.get_next().min(overdue_round);
        let draw_rounds =
            self.draw_rounds.range(start_round..overdue_round).chain(self.draw_rounds.range(..start_round));
        let limit = self.entries.count_needed_rounds(REQUEST_INTERVAL);
        let draw_rounds: Vec<_> = draw_rounds.copied().filter(is_absent).take(limit).collect();
        let newest_round = Some(overdue_round).filter(is_absent);
        self.requested_round = draw_rounds.last().copied().unwrap_or_default();
        newest_round.into_iter().chain(draw_rounds).collect()
    }

    /// Operators store no closure, so each new connection has to learn which on-demand rounds are closed.
    pub fn build_closure_envelope(&self) -> Option<Envelope> {
        Some(build_operator_envelope(Message::RoundClosure(self.closure.clone()?)))
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{BatchNumber, Cutoff, Digest, Height, Parameters, ProducerClock, generate_genesis};

    use super::*;

    /// Round `r` is due at `3_000 * (r - 1)` ms.
    fn create_submitter() -> (BeaconSubmitter, BeaconLedger) {
        let genesis = generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 1);
        let committee = Arc::new(Committee::new(genesis).unwrap());
        (
            BeaconSubmitter::new(
                committee.clone(),
                ProducerId(0),
                CutoffCollector::new(ProducerId(0), Duration::ZERO, Vec::new()),
            ),
            BeaconLedger::new(&committee),
        )
    }

    fn list_requests(submitter: &mut BeaconSubmitter, ledger: &BeaconLedger, unix_ms: u64) -> Vec<u64> {
        let mut messages = Vec::new();
        submitter.handle_timer(
            Now { elapsed: Duration::from_millis(unix_ms), unix_ms },
            ledger,
            true,
            &mut messages,
        );
        let get_round = |envelope: Envelope| match envelope.message {
            Message::AttestationRequest { round } => round.0,
            message => panic!("unexpected {message:?}"),
        };
        messages.into_iter().map(get_round).collect()
    }

    #[test]
    fn requests_a_round_only_once_it_is_overdue_and_then_twice_a_second() {
        let (mut submitter, ledger) = create_submitter();
        let requests =
            [3_500, 3_750, 4_000, 4_250].map(|unix_ms| list_requests(&mut submitter, &ledger, unix_ms));
        assert_eq!(requests, [vec![1], vec![2], vec![], vec![2]]);
    }

    #[test]
    fn repeats_revoked_cutoffs_in_their_order_after_each_revocation() {
        let (mut submitter, ledger) = create_submitter();
        let notices = [1, 2, 3].map(|height| {
            let clock = ProducerClock { round: Round(9 - height), verified_height: Height(height) };
            Some(DrawNotice::Cutoffs(vec![Cutoff { producer: ProducerId(0), clock }]))
        });
        let create_header = |notice| BatchHeader { notice, ..BatchHeader::default() };
        let take_notice = |submitter: &mut BeaconSubmitter, sequence| {
            let number = BatchNumber { generation: 1, sequence };
            submitter.take_notice(&ledger, &BatchHeader { number, ..BatchHeader::default() })
        };
        submitter.discard_headers(&ledger, notices.clone().map(create_header).into());
        let headers = [1, 2].map(|sequence| create_header(take_notice(&mut submitter, sequence)));
        submitter.discard_headers(&ledger, headers.into());
        assert_eq!(take_notice(&mut submitter, 0), None, "a fence may be replaced");
        assert_eq!([1, 2, 3].map(|sequence| take_notice(&mut submitter, sequence)), notices);
    }

    #[test]
    fn requests_old_rounds_only_for_draws() {
        let (mut submitter, ledger) = create_submitter();
        [5, 7, 5_000].into_iter().for_each(|round| submitter.insert_draw_round(&ledger, Round(round)));
        assert_eq!(list_requests(&mut submitter, &ledger, 3_001_000), [1_001, 5, 7]);
    }

    #[test]
    fn asks_for_a_rescan_once_a_dropped_round_is_due_and_has_room() {
        let ((mut submitter, ledger), round_count) = (create_submitter(), MAX_DRAW_ROUND_COUNT as u64 + 1);
        (1..=round_count).for_each(|round| submitter.insert_draw_round(&ledger, Round(round)));
        let count_rescans = |submitter: &mut BeaconSubmitter, offset_ms| {
            list_requests(submitter, &ledger, 3_000 * round_count + offset_ms);
            submitter.round_rescan_count
        };
        assert_eq!(count_rescans(&mut submitter, 0_u64), 0);
        submitter.draw_rounds.retain(|round| round.0 % 2 == 0);
        assert_eq!([1_000, 2_000].map(|offset_ms| count_rescans(&mut submitter, offset_ms)), [1, 1]);
    }

    #[test]
    fn requests_all_pending_rounds_in_turn() {
        let (mut submitter, ledger) = create_submitter();
        (1..=20).for_each(|round| submitter.insert_draw_round(&ledger, Round(round)));
        assert_eq!(list_requests(&mut submitter, &ledger, 3_001_000)[1..], Vec::from_iter(1..=16));
        assert_eq!(list_requests(&mut submitter, &ledger, 3_001_500)[1..6], [17, 18, 19, 20, 1]);
    }
}
