//! The time that a producer states in its headers, and when an idle producer has to state it.

use std::time::Duration;

use wildgate_types::{Committee, ProducerClock, ProducerId, Round};

use crate::{BeaconLedger, RoundPolicy, get_current_round, get_due_time_ms, get_period_ms};

pub struct HeaderClock {
    policy: RoundPolicy,
    /// The time after a round's due time in which a producer with a lower index can advance the chain's clock.
    stagger_ms: u64,
    /// That of the last header.
    last_round: Round,
}

impl HeaderClock {
    pub fn new(committee: &Committee, producer: ProducerId) -> Self {
        // The square root leaves the first producers, which usually run, the time for a commit.
        let squared_stagger_ms = get_period_ms(committee.get_parameters()).pow(2) * u64::from(producer.0)
            / committee.get_genesis().writers.len() as u64;
        Self {
            policy: RoundPolicy::new(committee),
            stagger_ms: squared_stagger_ms.isqrt(),
            last_round: Round(0),
        }
    }

    /// The clock of the next header. `unix_ms` must have been read after the last commit in `ledger` arrived.
    /// `releasable_round` is the result of `DrawGate::get_releasable_round` when the batch left the queue.
    pub fn read_clock(
        &mut self,
        ledger: &BeaconLedger,
        unix_ms: u64,
        releasable_round: Round,
    ) -> ProducerClock {
        self.last_round = self.last_round.max(ledger.get_due_round(unix_ms)).max(releasable_round);
        ProducerClock { round: self.last_round, verified_height: ledger.get_height() }
    }

    /// Lets the next header state `max_round`, although an earlier one may have stated a higher round.
    pub fn limit_round(&mut self, max_round: Round) {
        self.last_round = self.last_round.min(max_round);
    }

    /// Whether no header closes `releasable_round` yet.
    pub fn is_closure_needed(&self, ledger: &BeaconLedger, releasable_round: Round) -> bool {
        releasable_round > self.last_round.max(ledger.get_clock_round())
    }

    /// The time until the chain's clock needs a header of this producer; `None` if it does not follow the time.
    pub fn compute_header_delay(&self, ledger: &BeaconLedger, unix_ms: u64) -> Option<Duration> {
        let parameters = self.policy.get_time_parameters()?;
        let (current_round, chain_round) = (get_current_round(parameters, unix_ms), ledger.get_clock_round());
        let is_stated = (current_round..=self.policy.get_margin_round(unix_ms)?).contains(&chain_round);
        let round =
            self.last_round.get_next().max(if is_stated { chain_round.get_next() } else { current_round });
        let time_ms = get_due_time_ms(parameters, round).saturating_add(self.stagger_ms);
        Some(Duration::from_millis(time_ms.saturating_sub(unix_ms)))
    }
}
