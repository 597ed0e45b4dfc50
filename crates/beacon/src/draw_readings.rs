//! A writer's clock readings that become the cutoffs of draws. See `journal/late-flag.md`.
//!
//! A header states a reading only once two operators have stored it, and once this writer has learned theirs. A
//! successor, or a writer that takes over, learns it in the same way and states the same cutoff. So a leader that
//! holds a header changes no flag by committing or dropping it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use wildgate_types::limits::{MAX_CUTOFF_COUNT, OPERATOR_COUNT};
use wildgate_types::{
    Committee, CoveringClock, Cutoff, Digest, Ed25519Signature, Height, OperatorIndex, Position, ProducerId,
    PublishedRound, ReadingAnchor, ReadingList, Round, SignedReading, WriterClock,
};

use crate::BeaconLedger;
use crate::early_rounds::{BatchRounds, CutoffBlocker, EarlyRoundChecker};
use crate::reading_subject::{INQUIRY_TIMEOUT, Subject};
use crate::uncovered_batches::UncoveredBatches;

const RESEND_INTERVAL: Duration = Duration::from_millis(500);
/// A writer that holds this many readings on another's draws adds none. Those of 60 gateways would otherwise crowd
/// that writer's own out of the operators' replies during a long outage.
const MAX_TAKEOVER_READING_COUNT: usize = 16;

pub struct DrawReadings {
    committee: Arc<Committee>,
    producer: ProducerId,
    process_nonce: u64,
    /// This writer, and those whose draws it has taken over.
    subjects: BTreeMap<ProducerId, Subject>,
    /// The clocks on this writer's draws that wait for the chain to reach their heights.
    waiting_clocks: Vec<CoveringClock>,
    /// Only `limit_round` decreases it, even if the clock steps back.
    last_round: Round,
    /// The ledger's height at the last update.
    last_height: Height,
    last_update_time: Duration,
    checker: EarlyRoundChecker,
    has_unsaved_clock: bool,
}

impl DrawReadings {
    /// `covering_clocks` is the last result of `take_covering_clocks` in an earlier process of this writer.
    pub fn new(
        committee: Arc<Committee>,
        producer: ProducerId,
        nonce: Digest,
        covering_clocks: Vec<CoveringClock>,
    ) -> Self {
        Self {
            checker: EarlyRoundChecker::new(committee.clone()),
            committee,
            producer,
            process_nonce: u64::from_le_bytes(std::array::from_fn(|index| nonce.0[index])),
            subjects: BTreeMap::new(),
            waiting_clocks: covering_clocks,
            last_round: Round(0),
            last_height: Height(0),
            last_update_time: Duration::ZERO,
            has_unsaved_clock: false,
        }
    }

    /// See `ReadingAnchor::process_nonce`.
    pub fn get_process_nonce(&self) -> u64 {
        self.process_nonce
    }

    /// Lets the next reading state `max_round`. Earlier readings keep their rounds.
    pub fn limit_round(&mut self, max_round: Round) {
        self.last_round = self.last_round.min(max_round);
    }

    /// A batch of this process, whose draws name `rounds`, has been committed at `first_position`.
    pub fn record_batch(
        &mut self,
        ledger: &BeaconLedger,
        first_position: Position,
        rounds: &BTreeSet<Round>,
    ) {
        let batches = ledger.get_cutoffs().get_uncovered_batches().get(&self.producer);
        if let Some(first_batch) = batches.and_then(|batches| batches.list_from(Height(1)).next()) {
            self.checker.remove_batches_before(first_batch.first_position);
            self.checker.insert_batch(first_position, rounds);
        }
    }

    /// The round of a reading at `unix_ms`; `None` on demand. The margin allows for operators that are ahead.
    fn read_round(&self, unix_ms: u64, ledger: &BeaconLedger) -> Option<Round> {
        Some(
            self.last_round
                .max(ledger.get_policy().get_margin_round(unix_ms)?)
                .max(ledger.get_due_round(unix_ms)),
        )
    }

    /// Reads the clock for the draws that lack a reading, and returns the lists to send to all operators.
    /// `unix_ms` must have been read after the last commit in `ledger` arrived.
    pub fn update_readings(
        &mut self,
        now: Duration,
        unix_ms: u64,
        ledger: &BeaconLedger,
        sign_hash: &dyn Fn(&Digest) -> Ed25519Signature,
    ) -> Vec<ReadingList> {
        let Some(round) = self.read_round(unix_ms, ledger) else { return Vec::new() };
        self.last_update_time = now;
        let uncovered = ledger.get_cutoffs().get_uncovered_batches();
        if (self.last_round, self.last_height) != (round, ledger.get_height()) {
            (self.last_round, self.last_height) = (round, ledger.get_height());
            self.subjects
                .retain(|producer, _| *producer == self.producer || uncovered.contains_key(producer));
            for (&producer, batches) in uncovered {
                self.update_subject(ledger, producer, batches, sign_hash);
            }
        }
        let mut lists = Vec::new();
        for (&producer, subject) in &mut self.subjects {
            if !uncovered.contains_key(&producer) {
                subject.stated_height = ledger.get_height();
            }
            subject.has_inquiry_ended |= subject.inquiry_end_time.is_some_and(|time| time <= now);
            if let Some((_, height)) = subject.reply_deadline.take_if(|(time, _)| *time <= now) {
                subject.timed_out_height = height;
            }
            if subject.next_send_time <= now && subject.stated_height < subject.last_draw_height {
                subject.next_send_time = now + RESEND_INTERVAL;
                let (covered_height, readings) = (subject.covered_height, subject.readings.build_list());
                lists.push(ReadingList { producer, covered_height, readings, ..ReadingList::default() });
            }
        }
        lists
    }

    /// `batches` are those of `producer`.
    fn update_subject(
        &mut self,
        ledger: &BeaconLedger,
        producer: ProducerId,
        batches: &UncoveredBatches,
        sign_hash: &dyn Fn(&Digest) -> Ed25519Signature,
    ) {
        let (author, round, is_own) = (self.producer, self.last_round, producer == self.producer);
        let last_batch = batches.list_descending().find(|batch| is_own || batch.is_abandoned(round));
        let Some((first_batch, last_batch)) = batches.list_from(Height(1)).next().zip(last_batch) else {
            self.subjects.remove(&producer);
            return;
        };
        let sign_clock = |CoveringClock { clock, block_hash, .. }| {
            let anchor =
                block_hash.map(|block_hash| ReadingAnchor { block_hash, process_nonce: self.process_nonce });
            let signature = sign_hash(&SignedReading::hash_clock(&self.committee, producer, clock, anchor));
            SignedReading { author, clock, anchor, signature }
        };
        let (subject, covered_height) =
            (self.subjects.entry(producer).or_default(), Height(first_batch.height.0 - 1));
        subject.readings.remove_covered(covered_height);
        (subject.covered_height, subject.stated_height) =
            (covered_height, subject.stated_height.max(covered_height));
        let is_due = |waiting: &mut CoveringClock| {
            is_own
                && waiting.clock.verified_height <= ledger.get_height()
                && waiting.required_covered_height <= covered_height
        };
        for waiting in self.waiting_clocks.extract_if(.., is_due) {
            if batches.matches_reading(waiting.clock, waiting.block_hash) {
                subject.readings.insert_reading(sign_clock(waiting));
            }
        }
        subject.match_replies(&self.committee, ledger, producer);

        let last_clock =
            subject.readings.get_readings().last().map(|reading| reading.clock).unwrap_or_default();
        subject.last_draw_height = last_batch.height;
        if last_batch.height <= last_clock.verified_height
            || (!is_own && subject.readings.get_readings().len() >= MAX_TAKEOVER_READING_COUNT)
        {
            return;
        }
        let new = CoveringClock {
            clock: WriterClock { round, verified_height: last_batch.height },
            block_hash: Some(last_batch.block_hash),
            required_covered_height: last_clock.verified_height,
        };
        if round >= last_clock.round {
            subject.readings.insert_reading(sign_clock(new));
            subject.next_send_time = Duration::ZERO;
        } else if is_own {
            // It would replace `last_clock`, which a header that a leader holds may state.
            self.waiting_clocks.pop_if(|waiting| {
                waiting.clock.round == round && waiting.clock.verified_height <= last_batch.height
            });
            self.waiting_clocks.push(new);
        }
        self.has_unsaved_clock |= is_own;
    }

    /// `list` is what `operator` claims to have stored and published. It arrived at `unix_ms`.
    pub fn record_reply(
        &mut self,
        now: Duration,
        unix_ms: u64,
        ledger: &BeaconLedger,
        operator: OperatorIndex,
        list: ReadingList,
    ) {
        let own_round = self.read_round(unix_ms, ledger).unwrap_or(Round(u64::MAX));
        let early = list.published_round.filter(|published| {
            published.round > own_round && self.checker.verify_proof(operator.to_usize(), published)
        });
        let is_own = list.producer == self.producer;
        let Some(subject) = self.subjects.get_mut(&list.producer) else { return };
        if let Some(PublishedRound { round, .. }) = early {
            let round = round.max(subject.get_min_round());
            subject.min_cutoff = WriterClock { round, verified_height: ledger.get_height() };
        }
        subject.early_reports[operator.to_usize()].replace_rounds(&list, own_round);
        subject.record_reply(now, &self.committee, ledger, operator, list);
        subject.has_inquiry_ended |= subject.count_replies() == OPERATOR_COUNT && is_own;
    }

    pub fn has_ready_cutoff(&self) -> bool {
        self.subjects
            .values()
            .any(|subject| subject.get_blocked_height().is_none() && subject.find_ready_clock().is_some())
    }

    /// The lowest height whose cutoffs wait for `set_batch_rounds`.
    pub fn get_required_payload_height(&self) -> Option<Height> {
        self.subjects.values().filter_map(Subject::get_blocked_height).min()
    }

    /// `rounds` replaces those of the previous call.
    pub fn set_batch_rounds(&mut self, rounds: BatchRounds) {
        self.checker.loaded_rounds = rounds;
        self.subjects.values_mut().for_each(|subject| subject.blocked_height = None);
    }

    /// The cutoffs for a header that this writer will resend until it is committed. It states one reading per writer, since
    /// every validator works for each batch that they cover, and those of a long outage would all fall into one block.
    /// A batch that names an early round gets that round as its cutoff, so one of another process may wait for its payload.
    pub fn take_cutoffs(&mut self, ledger: &BeaconLedger) -> Vec<Cutoff> {
        let mut cutoffs: Vec<Cutoff> = Vec::new();
        for (&producer, subject) in &mut self.subjects {
            let Some(clock) = subject.find_ready_clock() else { continue };
            let first_height = subject.stated_height.get_next();
            let batches = ledger.get_cutoffs().get_uncovered_batches().get(&producer);
            let batches = batches.into_iter().flat_map(|batches| batches.list_from(first_height));
            let mut rounds = BTreeMap::from([(clock.verified_height, clock.round)]);
            subject.blocked_height = None;
            let reply_heights = subject.list_stored_heights(clock.round);
            for batch in batches.take_while(|batch| batch.height <= clock.verified_height) {
                let round = rounds.entry(batch.height).or_insert(clock.round);
                let (reports, has_timed_out) =
                    (&subject.early_reports, batch.height <= subject.timed_out_height);
                match self.checker.find_known_round(reports, batch, *round, reply_heights, has_timed_out) {
                    Ok(known_round) => *round = known_round.unwrap_or(*round),
                    Err(blocker) => {
                        match blocker {
                            CutoffBlocker::MissingBatchRounds => subject.blocked_height = Some(batch.height),
                            CutoffBlocker::MissingReply => {
                                let end_time = self.last_update_time + INQUIRY_TIMEOUT;
                                subject.reply_deadline = Some((end_time, subject.last_draw_height));
                            }
                        }
                        rounds.retain(|height, _| *height < batch.height);
                        break;
                    }
                }
            }
            for (verified_height, round) in rounds {
                cutoffs.pop_if(|last| (last.producer, last.clock.round) == (producer, round));
                if cutoffs.len() == MAX_CUTOFF_COUNT {
                    return cutoffs;
                }
                cutoffs.push(Cutoff { producer, clock: WriterClock { round, verified_height } });
                subject.stated_height = verified_height;
            }
        }
        cutoffs
    }

    /// The readings on this writer's draws, if they have changed. Its next process needs no operator for those.
    pub fn take_covering_clocks(&mut self) -> Option<Vec<CoveringClock>> {
        let subject =
            self.subjects.get(&self.producer).filter(|_| std::mem::take(&mut self.has_unsaved_clock))?;
        let clocks = subject.readings.get_readings().iter().map(|reading| CoveringClock {
            clock: reading.clock,
            block_hash: reading.get_block_hash(),
            required_covered_height: Height(0),
        });
        Some(clocks.chain(self.waiting_clocks.iter().copied()).collect())
    }
}
