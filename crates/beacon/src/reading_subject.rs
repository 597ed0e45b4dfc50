//! What a writer knows about the readings on one writer's draws: its own, and those in the operators' replies.

use std::collections::VecDeque;
use std::time::Duration;

use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{
    Committee, Height, OperatorIndex, ProducerId, ReadingList, Round, SignedReading, WriterClock,
};

use crate::BeaconLedger;
use crate::early_rounds::EarlyRoundReport;
use crate::reading_set::ReadingSet;

/// Any two sets of this many operators share one.
pub(crate) const OPERATOR_QUORUM: usize = 2;
/// From the second operator's first reply. The shared operator may be the hostile one, so a writer waits this long
/// for the third. A writer that takes over waits in any case, for the readings of a writer that is reconnecting.
pub const INQUIRY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct OperatorReply {
    /// Those of its readings that match the chain.
    stored_clocks: Vec<WriterClock>,
    /// Its readings above the ledger's height.
    unmatched_readings: VecDeque<SignedReading>,
    /// The round of the first of those, unless the chain's clock has passed it, which shows that it is of another chain.
    unmatched_round: Option<Round>,
}

#[derive(Default)]
pub(crate) struct Subject {
    /// Each matches an uncovered batch of the chain, which bounds their count.
    pub readings: ReadingSet,
    /// The last one of each operator.
    replies: [Option<OperatorReply>; OPERATOR_COUNT],
    pub early_reports: [EarlyRoundReport; OPERATOR_COUNT],
    pub inquiry_end_time: Option<Duration>,
    pub has_inquiry_ended: bool,
    /// The highest height that the chain's cutoffs cover.
    pub covered_height: Height,
    /// The highest height that the chain's cutoffs or this process's cover.
    pub stated_height: Height,
    /// The height of the last draw that this writer has to cover.
    pub last_draw_height: Height,
    /// The draws up to its height get at least its round, which was public while this writer's clock showed an earlier one.
    pub min_cutoff: WriterClock,
    pub next_send_time: Duration,
    /// The height at which the last header's cutoffs stopped, because a batch's rounds were missing.
    pub blocked_height: Option<Height>,
    /// While two replies disagree on an early round: the end of the wait for the third, and `last_draw_height` at its start.
    pub reply_deadline: Option<(Duration, Height)>,
    /// The draws up to this height have had that wait.
    pub timed_out_height: Height,
}

impl Subject {
    /// `blocked_height`, unless another writer has covered it since.
    pub fn get_blocked_height(&self) -> Option<Height> {
        self.blocked_height.filter(|height| *height > self.stated_height)
    }

    /// By operator: the highest height up to which it has stored a reading of `round` or earlier.
    pub fn list_stored_heights(&self, round: Round) -> [Height; OPERATOR_COUNT] {
        self.replies.each_ref().map(|reply| {
            let clocks =
                reply.iter().flat_map(|reply| &reply.stored_clocks).filter(|clock| clock.round <= round);
            clocks.map(|clock| clock.verified_height).max().unwrap_or_default()
        })
    }

    /// The highest height up to which a quorum of operators has stored a reading of `round` or earlier.
    fn find_stored_height(&self, round: Round) -> Height {
        let mut heights = self.list_stored_heights(round);
        heights.sort_unstable();
        heights[OPERATOR_COUNT - OPERATOR_QUORUM]
    }

    /// The lowest cutoff of the first draw that is not stated.
    pub fn get_min_round(&self) -> Round {
        if self.stated_height < self.min_cutoff.verified_height { self.min_cutoff.round } else { Round(0) }
    }

    /// The clock that the next header may state. A later reading waits until all draws of this one are stated, or it
    /// would give the remaining ones a higher cutoff.
    pub fn find_ready_clock(&self) -> Option<WriterClock> {
        let readings = self.readings.get_readings();
        let index = readings.partition_point(|reading| reading.clock.verified_height <= self.stated_height);
        let WriterClock { round, verified_height } =
            readings.get(index).filter(|_| self.has_inquiry_ended && self.reply_deadline.is_none())?.clock;
        let mut unmatched_rounds = self.replies.iter().flatten().filter_map(|reply| reply.unmatched_round);
        let stored_height = verified_height.min(self.find_stored_height(round));
        (stored_height > self.stated_height && unmatched_rounds.all(|other| other >= round))
            .then_some(WriterClock { round: round.max(self.get_min_round()), verified_height: stored_height })
    }

    pub fn count_replies(&self) -> usize {
        self.replies.iter().flatten().count()
    }

    /// `list` is what `operator` claims to have stored. One false signature voids it.
    pub fn record_reply(
        &mut self,
        now: Duration,
        committee: &Committee,
        ledger: &BeaconLedger,
        operator: OperatorIndex,
        list: ReadingList,
    ) {
        let mut reply =
            OperatorReply { unmatched_readings: list.readings.into(), ..OperatorReply::default() };
        if self.match_reply(committee, ledger, list.producer, &mut reply) {
            self.replies[operator.to_usize()] = Some(reply);
        }
        if self.count_replies() >= OPERATOR_QUORUM {
            self.inquiry_end_time.get_or_insert(now + INQUIRY_TIMEOUT);
        }
    }

    /// Takes the readings whose heights `ledger` has reached since their replies arrived.
    pub fn match_replies(&mut self, committee: &Committee, ledger: &BeaconLedger, producer: ProducerId) {
        let mut replies = std::mem::take(&mut self.replies);
        for reply in replies.iter_mut().flatten() {
            if !self.match_reply(committee, ledger, producer, reply) {
                (reply.unmatched_readings, reply.unmatched_round) = Default::default();
            }
        }
        self.replies = replies;
    }

    /// Returns `false` at the first false signature.
    fn match_reply(
        &mut self,
        committee: &Committee,
        ledger: &BeaconLedger,
        producer: ProducerId,
        reply: &mut OperatorReply,
    ) -> bool {
        let batches = ledger.get_cutoffs().get_uncovered_batches().get(&producer);
        while let Some(reading) = reply
            .unmatched_readings
            .pop_front_if(|reading| reading.clock.verified_height <= ledger.get_height())
        {
            let is_relevant = reading.clock.verified_height > self.stated_height
                && (self.readings.contains_reading(&reading)
                    || batches.is_some_and(|batches| {
                        batches.matches_reading(reading.clock, reading.get_block_hash())
                    }));
            if !is_relevant {
                continue;
            }
            // An operator may replay any reading, so each is verified at most once.
            if !self.readings.implies_clock(reading.clock) && !reading.verify_signature(committee, producer) {
                return false;
            }
            self.readings.insert_reading(reading);
            reply.stored_clocks.push(reading.clock);
        }
        let next =
            reply.unmatched_readings.iter().find(|reading| reading.clock.round >= ledger.get_clock_round());
        reply.unmatched_round = next.map(|reading| reading.clock.round);
        next.is_none_or(|reading| reading.verify_signature(committee, producer))
    }
}
