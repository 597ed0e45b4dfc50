//! A writer's clock readings that become the cutoffs of draws. See `journal/late-flag.md`.
//!
//! A header states a reading only once two operators have stored it, and once this writer has learned theirs. A
//! successor, or a writer that takes over, learns it in the same way and states the same cutoff. So a leader that
//! holds a header changes no flag by committing or dropping it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{
    Committee, Cutoff, Digest, Ed25519Signature, Height, OperatorIndex, ProducerId, ReadingList, Round,
    SignedReading, WriterClock,
};

use crate::{BeaconLedger, ReadingSet};

/// Any two sets of this many operators share one.
const OPERATOR_QUORUM: usize = 2;
/// From the second operator's first reply. The shared operator may be the hostile one, so a writer waits this long
/// for the third. A writer that takes over waits in any case, for the readings of a writer that is reconnecting.
pub const INQUIRY_TIMEOUT: Duration = Duration::from_secs(2);
const RESEND_INTERVAL: Duration = Duration::from_millis(500);

/// The state for the draws of one writer.
#[derive(Default)]
struct Subject {
    readings: ReadingSet,
    /// By operator: the clocks of its last reply.
    stored_clocks: [Option<Vec<WriterClock>>; OPERATOR_COUNT],
    inquiry_end_time: Option<Duration>,
    has_inquiry_ended: bool,
    /// The highest height that the chain's cutoffs or this process's cover.
    stated_height: Height,
    next_send_time: Duration,
}

impl Subject {
    /// The highest height up to which a quorum of operators has stored a reading of `round` or earlier.
    fn find_stored_height(&self, round: Round) -> Height {
        let mut heights = self.stored_clocks.each_ref().map(|clocks| {
            let clocks = clocks.iter().flatten().filter(|clock| clock.round <= round);
            clocks.map(|clock| clock.verified_height).max().unwrap_or_default()
        });
        heights.sort_unstable();
        heights[OPERATOR_COUNT - OPERATOR_QUORUM]
    }

    /// The clock that the next header may state. A later reading waits until all draws of this one are stated, or it
    /// would give the remaining ones a higher cutoff.
    fn find_ready_clock(&self) -> Option<WriterClock> {
        let readings = self.readings.get_readings();
        let index = readings.partition_point(|reading| reading.clock.verified_height <= self.stated_height);
        let WriterClock { round, verified_height } =
            readings.get(index).filter(|_| self.has_inquiry_ended)?.clock;
        let stored_height = verified_height.min(self.find_stored_height(round));
        (stored_height > self.stated_height).then_some(WriterClock { round, verified_height: stored_height })
    }
}

pub struct DrawReadings {
    committee: Arc<Committee>,
    producer: ProducerId,
    /// This writer, and those whose draws it has taken over.
    subjects: BTreeMap<ProducerId, Subject>,
    /// An earlier process's clocks, until the first update signs them.
    inherited_clocks: Vec<WriterClock>,
    /// It never decreases, even if the clock does.
    last_round: Round,
    has_unsaved_clock: bool,
}

impl DrawReadings {
    /// `covering_clocks` is the last result of `take_covering_clocks` in an earlier process of this writer.
    pub fn new(committee: Arc<Committee>, producer: ProducerId, covering_clocks: Vec<WriterClock>) -> Self {
        Self {
            committee,
            producer,
            subjects: BTreeMap::new(),
            inherited_clocks: covering_clocks,
            last_round: Round(0),
            has_unsaved_clock: false,
        }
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
        // The margin allows for operators that are ahead.
        let Some(margin_round) = ledger.get_policy().get_margin_round(unix_ms) else { return Vec::new() };
        self.last_round = self.last_round.max(margin_round).max(ledger.get_due_round(unix_ms));
        let (author, round) = (self.producer, self.last_round);
        let sign_clock = |producer, clock| {
            let signature = sign_hash(&SignedReading::hash_clock(&self.committee, producer, clock));
            SignedReading { author, clock, signature }
        };
        for clock in std::mem::take(&mut self.inherited_clocks) {
            self.subjects.entry(author).or_default().readings.insert_reading(sign_clock(author, clock));
        }
        let mut heights = BTreeMap::new();
        for (&producer, batches) in ledger.get_cutoffs().get_uncovered_batches() {
            if let Some(last) = batches.iter().rfind(|batch| producer == author || batch.is_abandoned(round))
            {
                heights.insert(producer, (Height(batches[0].height.0 - 1), last.height));
            }
        }
        self.subjects.retain(|producer, _| *producer == author || heights.contains_key(producer));
        if let Some(subject) = self.subjects.get_mut(&author).filter(|_| !heights.contains_key(&author)) {
            subject.stated_height = subject.stated_height.max(ledger.get_height());
        }
        let mut lists = Vec::new();
        for (producer, (covered_height, verified_height)) in heights {
            let subject = self.subjects.entry(producer).or_default();
            subject.readings.remove_covered(covered_height);
            subject.stated_height = subject.stated_height.max(covered_height);
            subject.has_inquiry_ended |= subject.inquiry_end_time.is_some_and(|time| time <= now);
            let last_clock = subject.readings.get_readings().last().map(|reading| reading.clock);
            let last_clock = last_clock.unwrap_or_default();
            let clock = WriterClock { round: round.max(last_clock.round), verified_height };
            let is_new = verified_height > last_clock.verified_height
                && subject.readings.insert_reading(sign_clock(producer, clock));
            self.has_unsaved_clock |= is_new && producer == author;
            if is_new || (subject.next_send_time <= now && subject.stated_height < verified_height) {
                subject.next_send_time = now + RESEND_INTERVAL;
                let mut readings = subject.readings.get_earliest_readings().to_vec();
                // A writer that is behind the chain may hold replayed readings on later draws, which are covered by now.
                readings
                    .truncate(readings.partition_point(|it| it.clock.verified_height < verified_height) + 1);
                lists.push(ReadingList { producer, covered_height, readings });
            }
        }
        lists
    }

    /// `list` is what `operator` claims to have stored. One false signature voids it.
    pub fn record_reply(&mut self, now: Duration, operator: OperatorIndex, list: ReadingList) {
        let Some(subject) = self.subjects.get_mut(&list.producer) else { return };
        for &reading in &list.readings {
            // An operator may replay any old reading, so each is verified at most once.
            let is_known = reading.clock.verified_height <= subject.stated_height
                || subject.readings.implies_clock(reading.clock);
            if is_known {
                continue;
            }
            if !reading.verify_signature(&self.committee, list.producer) {
                return;
            }
            subject.readings.insert_reading(reading);
        }
        subject.stored_clocks[operator.to_usize()] =
            Some(list.readings.iter().map(|reading| reading.clock).collect());
        let reply_count = subject.stored_clocks.iter().flatten().count();
        if reply_count >= OPERATOR_QUORUM {
            subject.inquiry_end_time.get_or_insert(now + INQUIRY_TIMEOUT);
        }
        subject.has_inquiry_ended |= reply_count == OPERATOR_COUNT && list.producer == self.producer;
    }

    pub fn has_ready_cutoff(&self) -> bool {
        self.subjects.values().any(|subject| subject.find_ready_clock().is_some())
    }

    /// The cutoffs for a header that this writer will resend until it is committed. It has one per writer, since every
    /// validator works for each batch that they cover, and those of a long outage would all fall into one block.
    pub fn take_cutoffs(&mut self) -> Vec<Cutoff> {
        let mut cutoffs = Vec::new();
        for (&producer, subject) in &mut self.subjects {
            if let Some(clock) = subject.find_ready_clock() {
                subject.stated_height = clock.verified_height;
                cutoffs.push(Cutoff { producer, clock });
            }
        }
        cutoffs
    }

    /// The readings on this writer's draws, if they have changed. Its next process needs no operator for those.
    pub fn take_covering_clocks(&mut self) -> Option<Vec<WriterClock>> {
        let subject =
            self.subjects.get(&self.producer).filter(|_| std::mem::take(&mut self.has_unsaved_clock))?;
        Some(subject.readings.get_earliest_readings().iter().map(|reading| reading.clock).collect())
    }
}
