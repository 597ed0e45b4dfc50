//! The time that a writer states in its headers, and when an idle writer has to state it.

use std::time::Duration;

use wildgate_beacon::{BeaconLedger, get_current_round, get_due_time_ms, get_period_ms};
use wildgate_types::{Committee, Parameters, ProducerId, Round, WriterClock};

pub(crate) struct HeaderClock {
    parameters: Parameters,
    producer: ProducerId,
    /// The time after a round's due time in which a writer with a lower index can advance the chain's clock.
    stagger_ms: u64,
    /// That of the last signed header; `None` in format version 1, which has none.
    last_clock: Option<WriterClock>,
}

impl HeaderClock {
    pub fn new(committee: &Committee, producer: ProducerId) -> Self {
        let parameters = *committee.get_parameters();
        // The square root leaves the first writers, which usually run, the time for a commit.
        let squared_stagger_ms = get_period_ms(&parameters).pow(2) * u64::from(producer.0)
            / committee.get_genesis().writers.len() as u64;
        let last_clock = WriterClock::create_initial(committee);
        Self { parameters, producer, stagger_ms: squared_stagger_ms.isqrt(), last_clock }
    }

    /// The clock of the next header. `unix_ms` must have been read after the last commit in `ledger` arrived.
    /// `releasable_round` counts only on demand.
    pub fn read_clock(
        &mut self,
        ledger: &BeaconLedger,
        unix_ms: u64,
        releasable_round: Round,
    ) -> Option<WriterClock> {
        let closed_round = if self.parameters.is_on_demand() { releasable_round } else { Round(0) };
        let round = self.last_clock?.round.max(ledger.get_due_round(unix_ms)).max(closed_round);
        self.last_clock = Some(WriterClock { round, verified_height: ledger.get_height() });
        self.last_clock
    }

    /// Whether a committed draw of this writer waits for a header that covers it.
    pub fn has_uncovered_draw(&self, ledger: &BeaconLedger) -> bool {
        ledger.find_uncovered_height(self.producer) > self.last_clock.map(|clock| clock.verified_height)
    }

    /// The time until the chain's clock needs a header of this writer; `None` if it does not follow the time.
    pub fn compute_header_delay(&self, ledger: &BeaconLedger, unix_ms: u64) -> Option<Duration> {
        let last_round = self.last_clock.filter(|_| !self.parameters.is_on_demand())?.round;
        let current_round = get_current_round(&self.parameters, unix_ms);
        let is_stated = current_round == ledger.get_clock_round();
        let round =
            last_round.get_next().max(if is_stated { current_round.get_next() } else { current_round });
        let time_ms = get_due_time_ms(&self.parameters, round).saturating_add(self.stagger_ms);
        Some(Duration::from_millis(time_ms.saturating_sub(unix_ms)))
    }
}
