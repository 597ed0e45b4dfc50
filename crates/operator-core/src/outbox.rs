//! When each recipient receives a round, which is where `beacon_delay`, `withhold_round` and `leak_round` act.
//!
//! The release time is a function of the round, the recipient and the fault in force. A request
//! therefore cannot obtain a round ahead of the delay, and the end of the fault releases what it held.

use std::collections::BTreeSet;

use wildgate_beacon::{RandomStream, RoundPolicy, RoundSchedule};
use wildgate_directives::Delay;
use wildgate_types::{OperatorIndex, Peer, Round, encode_value, hash_parts};

use crate::selected_rounds::SelectedRounds;

/// 128 rounds for 1,000 validators. Beyond it the delivery with the latest release time is dropped,
/// and producers request the round.
const MAX_DELIVERY_COUNT: usize = 1 << 17;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Recipient {
    Peer(Peer),
    /// All clients of the drand routes.
    Http,
}

pub struct RoundOutbox {
    pub schedule: RoundSchedule,
    selected: SelectedRounds,
    operator: OperatorIndex,
    delay: Option<Delay>,
    /// Ordered by release time on the operator's clock.
    deliveries: BTreeSet<(u64, Round, Recipient)>,
}

impl RoundOutbox {
    pub fn new(policy: RoundPolicy, operator: OperatorIndex) -> Self {
        Self {
            schedule: RoundSchedule::new(policy),
            selected: SelectedRounds::default(),
            operator,
            delay: None,
            deliveries: BTreeSet::new(),
        }
    }

    pub fn compute_release_time_ms(&self, round: Round, recipient: Recipient) -> u64 {
        self.selected.adjust_release_time_ms(round, self.compute_delayed_time_ms(round, recipient))
    }

    fn compute_delayed_time_ms(&self, round: Round, recipient: Recipient) -> u64 {
        let due_time_ms = self.schedule.get_due_time_ms(round);
        let Some(Delay { delay, jitter }) = self.delay else { return due_time_ms };
        let peer = if let Recipient::Peer(peer) = recipient { Some(peer) } else { None };
        let seed = hash_parts(&[&encode_value(&(self.operator, round, peer))]);
        let jitter_ms = RandomStream::new(seed).sample_up_to(jitter.as_millis() as u64);
        due_time_ms.saturating_add(delay.as_millis() as u64).saturating_add(jitter_ms)
    }

    pub fn set_delay(&mut self, delay: Option<Delay>) {
        self.delay = delay;
        self.reschedule_deliveries();
    }

    pub fn get_selected_rounds(&self) -> &SelectedRounds {
        &self.selected
    }

    pub fn change_selected_rounds(&mut self, change: impl FnOnce(&mut SelectedRounds)) {
        change(&mut self.selected);
        self.reschedule_deliveries();
    }

    fn reschedule_deliveries(&mut self) {
        for (_, round, recipient) in std::mem::take(&mut self.deliveries) {
            self.add_deliveries(round, [recipient]);
        }
    }

    pub fn add_deliveries(&mut self, round: Round, recipients: impl IntoIterator<Item = Recipient>) {
        for recipient in recipients {
            self.deliveries.insert((self.compute_release_time_ms(round, recipient), round, recipient));
            if self.deliveries.len() > MAX_DELIVERY_COUNT {
                self.deliveries.pop_last();
            }
        }
    }

    pub fn clear_deliveries(&mut self) {
        self.deliveries.clear();
    }

    pub fn get_next_release_time_ms(&self) -> Option<u64> {
        self.deliveries.first().map(|(release_time_ms, ..)| *release_time_ms)
    }

    pub fn pop_released(&mut self, clock_ms: u64) -> Option<(Round, Recipient)> {
        self.get_next_release_time_ms().filter(|release_time_ms| *release_time_ms <= clock_ms)?;
        self.deliveries.pop_first().map(|(_, round, recipient)| (round, recipient))
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{Committee, Digest, Parameters, generate_genesis};

    use super::*;

    #[test]
    fn a_full_outbox_still_releases_a_due_round() {
        let genesis = generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 1);
        let policy = RoundPolicy::new(&Committee::new(genesis).unwrap());
        let mut outbox = RoundOutbox::new(policy, OperatorIndex(0));
        for round in (2..).take(MAX_DELIVERY_COUNT).chain([1]) {
            outbox.add_deliveries(Round(round), [Recipient::Http]);
        }
        assert_eq!(outbox.deliveries.len(), MAX_DELIVERY_COUNT);
        assert_eq!(outbox.pop_released(0), Some((Round(1), Recipient::Http)));
    }
}
