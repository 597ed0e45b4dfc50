//! The time that a writer states in its headers, and when an idle writer has to state it.

use std::time::Duration;

use wildgate_types::{Committee, ProducerId, Round, WriterClock};

use crate::{BeaconLedger, RoundPolicy, get_current_round, get_due_time_ms, get_period_ms};

pub struct HeaderClock {
    policy: RoundPolicy,
    producer: ProducerId,
    /// The time after a round's due time in which a writer with a lower index can advance the chain's clock.
    stagger_ms: u64,
    /// The last reading; `None` in format version 1, whose headers have no clock.
    last_clock: Option<WriterClock>,
    /// The readings that cover draws of this writer and may be uncommitted, oldest first.
    covering_clocks: Vec<WriterClock>,
    /// How many of those an earlier process has read.
    inherited_count: usize,
    has_unsaved_clock: bool,
}

impl HeaderClock {
    /// `covering_clocks` is the last result of `take_covering_clocks` in an earlier process of this writer.
    pub fn new(committee: &Committee, producer: ProducerId, covering_clocks: Vec<WriterClock>) -> Self {
        // The square root leaves the first writers, which usually run, the time for a commit.
        let squared_stagger_ms = get_period_ms(committee.get_parameters()).pow(2) * u64::from(producer.0)
            / committee.get_genesis().writers.len() as u64;
        Self {
            policy: RoundPolicy::new(committee),
            producer,
            stagger_ms: squared_stagger_ms.isqrt(),
            last_clock: WriterClock::create_initial(committee),
            inherited_count: covering_clocks.len(),
            covering_clocks,
            has_unsaved_clock: false,
        }
    }

    /// The clock of the next header. `unix_ms` must have been read after the last commit in `ledger` arrived.
    /// `releasable_round` is the result of `DrawGate::get_releasable_round` when the batch left the queue.
    pub fn read_clock(
        &mut self,
        ledger: &BeaconLedger,
        unix_ms: u64,
        releasable_round: Round,
    ) -> Option<WriterClock> {
        let last_round = self.last_clock?.round;
        let needed_index = self.find_needed_index(ledger);
        self.covering_clocks.drain(..needed_index);
        self.inherited_count = self.inherited_count.saturating_sub(needed_index);
        if self.inherited_count > 0 {
            // A leader may hold the earlier header with this reading. Repeating it makes that header irrelevant.
            let clock = self.covering_clocks[0];
            self.last_clock = Some(WriterClock { round: last_round, ..clock });
            return Some(clock);
        }
        // A reading that decides whether a draw is late allows for operators that are ahead.
        let margin_round = self.policy.get_margin_round(unix_ms).filter(|_| ledger.has_uncovered_draw());
        let round =
            last_round.max(ledger.get_due_round(unix_ms)).max(margin_round.unwrap_or(releasable_round));
        let clock = WriterClock { round, verified_height: ledger.get_height() };
        if self.has_uncovered_draw(ledger) {
            // A later reading of the same round replaces the earlier one, so the list has one element per round.
            self.covering_clocks.pop_if(|last| last.round == round);
            self.covering_clocks.push(clock);
            self.has_unsaved_clock = true;
        }
        self.last_clock = Some(clock);
        self.last_clock
    }

    /// The index of the first covering clock whose draws are not known to be covered.
    fn find_needed_index(&self, ledger: &BeaconLedger) -> usize {
        let open_height = ledger.list_uncovered_heights(self.producer).next();
        let open_height = open_height.unwrap_or(ledger.get_height().get_next());
        self.covering_clocks.partition_point(|clock| clock.verified_height < open_height)
    }

    /// The readings to store before the last header leaves the process, if they have changed.
    pub fn take_covering_clocks(&mut self) -> Option<Vec<WriterClock>> {
        std::mem::take(&mut self.has_unsaved_clock).then(|| self.covering_clocks.clone())
    }

    fn has_uncovered_draw(&self, ledger: &BeaconLedger) -> bool {
        ledger.list_uncovered_heights(self.producer).next_back()
            > self.last_clock.map(|clock| clock.verified_height)
    }

    /// Whether a draw waits for a header of this writer that covers it, or that closes `releasable_round`.
    pub fn is_header_needed(&self, ledger: &BeaconLedger, releasable_round: Round) -> bool {
        let Some(last_clock) = self.last_clock else { return false };
        // The header that repeats an inherited reading has to commit first.
        let is_repeating = self.covering_clocks[..self.inherited_count]
            .get(self.find_needed_index(ledger))
            .is_some_and(|clock| clock.verified_height == last_clock.verified_height);
        (self.has_uncovered_draw(ledger) && !is_repeating)
            || releasable_round > last_clock.round.max(ledger.get_clock_round())
    }

    /// The time until the chain's clock needs a header of this writer; `None` if it does not follow the time.
    pub fn compute_header_delay(&self, ledger: &BeaconLedger, unix_ms: u64) -> Option<Duration> {
        let (parameters, last_round) = (self.policy.get_time_parameters()?, self.last_clock?.round);
        let (current_round, chain_round) = (get_current_round(parameters, unix_ms), ledger.get_clock_round());
        let is_stated = (current_round..=self.policy.get_margin_round(unix_ms)?).contains(&chain_round);
        let round = last_round.get_next().max(if is_stated { chain_round.get_next() } else { current_round });
        let time_ms = get_due_time_ms(parameters, round).saturating_add(self.stagger_ms);
        Some(Duration::from_millis(time_ms.saturating_sub(unix_ms)))
    }
}
