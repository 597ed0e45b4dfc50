//! Bounds the rate of the work that a backlog or a peer causes. The current round is never paced.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wildgate_beacon::add_catch_up_rounds;
use wildgate_types::{Round, TokenBucket};

use crate::Recipient;

/// A token bucket on Unix time.
#[derive(Clone, Copy)]
pub struct Pace {
    interval: Duration,
    burst: Duration,
    bucket: TokenBucket,
}

impl Pace {
    pub const fn new(interval_ms: u64, burst_count: u64) -> Self {
        let burst = Duration::from_millis(interval_ms * (burst_count - 1));
        Self { interval: Duration::from_millis(interval_ms), burst, bucket: TokenBucket::FULL }
    }

    /// A wait of more than one interval shows that the clock has stepped back, which fills the bucket.
    fn get_bucket(&self, now: Duration) -> TokenBucket {
        if self.bucket.compute_wait(now, self.burst) > self.interval {
            TokenBucket::FULL
        } else {
            self.bucket
        }
    }

    /// The time until the bucket has a token.
    pub fn get_delay_ms(&self, unix_ms: u64) -> u64 {
        let now = Duration::from_millis(unix_ms);
        self.get_bucket(now).compute_wait(now, self.burst).as_millis() as u64
    }

    /// Returns whether there was a token.
    pub fn take_token(&mut self, unix_ms: u64) -> bool {
        let now = Duration::from_millis(unix_ms);
        self.bucket = self.get_bucket(now);
        self.bucket.reserve_cost(now, self.interval, self.burst)
    }
}

/// Beyond this, the round that would go last is dropped; its requesters ask again.
const MAX_QUEUED_ROUND_COUNT: usize = 512;

#[derive(Clone, Copy)]
pub enum QueueOrder {
    LowestFirst,
    HighestFirst,
    /// A repeated request does not move its round.
    Fifo,
}

struct QueuedRound {
    /// The round with the lowest one leaves first.
    sort_key: u64,
    recipients: BTreeSet<Recipient>,
}

/// The rounds that wait for their turn, with their recipients.
pub struct RoundQueue {
    pace: Pace,
    order: QueueOrder,
    rounds: BTreeMap<Round, QueuedRound>,
    push_count: u64,
    /// The Unix time at which a delay started, and its length.
    delay_ms: (u64, u64),
    /// The rounds that may leave without a token of `pace`.
    catch_up_count: usize,
}

impl RoundQueue {
    pub fn new(pace: Pace, order: QueueOrder) -> Self {
        Self { pace, order, rounds: BTreeMap::new(), push_count: 0, delay_ms: (0, 0), catch_up_count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.rounds.is_empty()
    }

    /// No round leaves for `delay_ms`.
    pub fn delay_rounds(&mut self, unix_ms: u64, delay_ms: u64) {
        self.delay_ms = (unix_ms, delay_ms);
    }

    pub fn push_round(&mut self, round: Round, recipients: impl IntoIterator<Item = Recipient>) {
        self.push_count += 1;
        let sort_key = match self.order {
            QueueOrder::LowestFirst => round.0,
            QueueOrder::HighestFirst => u64::MAX - round.0,
            QueueOrder::Fifo => self.push_count,
        };
        let queued =
            self.rounds.entry(round).or_insert(QueuedRound { sort_key, recipients: BTreeSet::new() });
        queued.recipients.extend(recipients);
        if self.rounds.len() > MAX_QUEUED_ROUND_COUNT
            && let Some((&last_round, _)) = self.rounds.iter().max_by_key(|(_, queued)| queued.sort_key)
        {
            self.rounds.remove(&last_round);
        }
    }

    /// Returns the recipients of `round`, which then takes no turn.
    pub fn remove_round(&mut self, round: Round) -> BTreeSet<Recipient> {
        self.rounds.remove(&round).map(|queued| queued.recipients).unwrap_or_default()
    }

    /// On demand, rounds can close faster than `pace`, so each closure raises it.
    pub fn record_closure(&mut self, closed_count: u64) {
        self.catch_up_count = add_catch_up_rounds(self.catch_up_count, closed_count);
    }

    pub fn pop_round(&mut self, unix_ms: u64) -> Option<(Round, BTreeSet<Recipient>)> {
        if self.get_delay_ms(unix_ms)? != 0 || !self.pace.take_token(unix_ms) {
            self.catch_up_count = self.catch_up_count.checked_sub(1)?;
        }
        let (&round, _) = self.rounds.iter().min_by_key(|(_, queued)| queued.sort_key)?;
        Some((round, self.remove_round(round)))
    }

    /// The time until `pop_round` returns a round.
    pub fn get_delay_ms(&self, unix_ms: u64) -> Option<u64> {
        let (start_unix_ms, length_ms) = self.delay_ms;
        let delay_ms = length_ms.saturating_sub(unix_ms.abs_diff(start_unix_ms));
        (!self.rounds.is_empty()).then(|| self.pace.get_delay_ms(unix_ms).max(delay_ms))
    }

    pub fn clear_rounds(&mut self) {
        self.rounds.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_leave_in_the_order_of_the_queue() {
        for (order, expected) in [
            (QueueOrder::LowestFirst, [2, 5, 9]),
            (QueueOrder::HighestFirst, [9, 5, 2]),
            (QueueOrder::Fifo, [5, 9, 2]),
        ] {
            let mut queue = RoundQueue::new(Pace::new(1, 4), order);
            for round in [5, 9, 2, 5] {
                queue.push_round(Round(round), [Recipient::Http]);
            }
            assert_eq!([(); 3].map(|()| queue.pop_round(1_000).unwrap().0), expected.map(Round));
        }
    }
}
