//! How fast a node takes each peer's input, on the caller's clock. See `crates/transport/README.md`.
//!
//! Each limit is a token bucket, and belongs to one peer. It
//! outlives that peer's connections. A peer above a limit is not read, but for the messages that `Backlog` takes.

use std::time::Duration;

use wildgate_types::{Committee, Message, Peer, RelayMessage, TokenBucket};

/// The nominal CPU time of a read, of a decryption and of a frame, besides their bytes.
const OPERATION_COST: Duration = Duration::from_micros(3);
const KILOBYTE_COST: Duration = Duration::from_nanos(500);
/// How far a peer's nominal CPU time, divided by its share of a core, may run ahead of the clock.
const WORK_BURST: Duration = Duration::from_secs(1);
/// The share of an operator does not shrink in larger networks, since there are only three.
const MAX_OPERATOR_SHARE_DIVISOR: u32 = 100;

/// Per second, among all pairs of validators, which may share one machine.
const NETWORK_MESSAGE_RATE: u32 = 80_000;
/// Per second and peer, at a validator.
const MIN_MESSAGE_RATE: u32 = 8;
/// Per second, from all validators to one producer.
const PRODUCER_MESSAGE_RATE: u32 = 10_000;
/// Per second and peer, at a producer, whose probes all validators answer.
const MIN_PRODUCER_MESSAGE_RATE: u32 = 70;
/// A block takes one message in each direction between the leader and a follower.
const MESSAGES_PER_BLOCK: u32 = 4;
const MESSAGE_BURST_COUNT: u32 = 16;
/// A burst is at most the messages of this long, so that it shrinks with the rate in larger networks. The bursts of all
/// hostile validators together must neither make a new leader miss its deadline nor raise that of a hostile one.
const MAX_MESSAGE_BURST: Duration = Duration::from_millis(500);
/// The most messages that a peer can save for its backlog: more than a sender's queue and both socket buffers hold.
const MAX_READ_AHEAD_COUNT: u32 = 1 << 17;
/// A backlog that would take longer to deliver is coalesced.
const MAX_BACKLOG_DURATION: Duration = Duration::from_millis(1_500);

const HANDSHAKE_INTERVAL: Duration = Duration::from_millis(250);
const HANDSHAKE_BURST_COUNT: u32 = 8;

/// What one peer has used. The default is unused.
#[derive(Clone, Copy, Default)]
pub struct PeerBudget {
    work: TokenBucket,
    /// On a clock that blocks advance too.
    messages: TokenBucket,
    /// On the same clock: the time up to which the budget for reading ahead is used. That budget starts empty.
    read_ahead_time: Duration,
}

/// The limits that one node applies to its peers. Producers have none: the network serves them.
pub struct RateLimits {
    validator_count: u32,
    /// A leader sends each follower one shard of each batch, so the limit on bytes follows the size of a shard.
    byte_share_divisor: u32,
    /// Zero if this node is an operator.
    message_interval: Duration,
    message_burst: Duration,
    block_credit: Duration,
}

impl RateLimits {
    /// A peer above a limit is checked again after this long, so that its input is handled in batches.
    pub const RETRY_INTERVAL: Duration = Duration::from_millis(50);

    pub fn new(committee: &Committee, identity: Peer) -> Self {
        let validator_count = committee.get_validator_count() as u32;
        let message_interval = match identity {
            Peer::Validator(_) => {
                Duration::from_secs(1) / (NETWORK_MESSAGE_RATE / validator_count.pow(2)).max(MIN_MESSAGE_RATE)
            }
            Peer::Producer(_) => {
                Duration::from_secs(1)
                    / (PRODUCER_MESSAGE_RATE / validator_count).max(MIN_PRODUCER_MESSAGE_RATE)
            }
            Peer::Operator(_) => Duration::ZERO,
        };
        let byte_share_divisor = validator_count.min(4 * u32::from(committee.get_parameters().data_shards));
        // With a smaller burst, a validator that fetches payloads just above the rate would get only the burst per retry.
        let min_burst =
            if matches!(identity, Peer::Producer(_)) { Self::RETRY_INTERVAL } else { Duration::ZERO };
        let message_burst = (message_interval * MESSAGE_BURST_COUNT).clamp(min_burst, MAX_MESSAGE_BURST);
        Self {
            validator_count,
            byte_share_divisor,
            message_interval,
            message_burst,
            block_credit: Duration::ZERO,
        }
    }

    /// Allows each validator further messages, for blocks that this validator has proposed or this producer has seen
    /// committed.
    pub fn credit_all(&mut self, block_count: u32) {
        self.block_credit += self.message_interval * MESSAGES_PER_BLOCK * block_count;
    }

    /// Allows a validator further messages, for one of its blocks that this node has stored.
    pub fn credit_proposer(&self, budget: &mut PeerBudget) {
        budget.messages.refund_cost(self.message_interval * MESSAGES_PER_BLOCK);
    }

    pub fn is_exceeded(&self, budget: &PeerBudget, now: Duration) -> bool {
        self.is_work_exceeded(budget, now) || self.is_message_rate_exceeded(budget, now)
    }

    pub(crate) fn is_work_exceeded(&self, budget: &PeerBudget, now: Duration) -> bool {
        !budget.work.compute_wait(now, WORK_BURST).is_zero()
    }

    pub(crate) fn is_message_rate_exceeded(&self, budget: &PeerBudget, now: Duration) -> bool {
        !budget.messages.compute_wait(now + self.block_credit, self.message_burst).is_zero()
    }

    pub(crate) fn compute_max_lossless_count(&self) -> usize {
        let interval = self.message_interval.max(Self::RETRY_INTERVAL / MESSAGE_BURST_COUNT);
        MAX_BACKLOG_DURATION.div_duration_f64(interval) as usize
    }

    /// Reading ahead has the rate of messages and a far larger burst, so it covers any backlog that was sent within the limit.
    pub(crate) fn allows_read_ahead(&self, budget: &PeerBudget, now: Duration) -> bool {
        budget.read_ahead_time <= now + self.block_credit
    }

    pub(crate) fn charge_read_ahead(&self, budget: &mut PeerBudget, now: Duration) {
        let min_time = (now + self.block_credit).saturating_sub(self.message_interval * MAX_READ_AHEAD_COUNT);
        budget.read_ahead_time = budget.read_ahead_time.max(min_time) + self.message_interval;
    }

    pub fn charge_work(
        &self,
        budget: &mut PeerBudget,
        peer: Peer,
        now: Duration,
        operation_count: usize,
        byte_count: usize,
    ) {
        let max_divisor = match peer {
            Peer::Validator(_) => u32::MAX,
            Peer::Operator(_) => MAX_OPERATOR_SHARE_DIVISOR,
            Peer::Producer(_) => return,
        };
        let cost = OPERATION_COST * self.validator_count.min(max_divisor) * operation_count as u32
            + KILOBYTE_COST * self.byte_share_divisor.min(max_divisor) * byte_count as u32 / 1_000;
        budget.work.charge_cost(now, cost);
    }

    pub fn charge_message(&self, budget: &mut PeerBudget, peer: Peer, now: Duration, message: &Message) {
        self.charge_work(budget, peer, now, 1, 0);
        if matches!(peer, Peer::Validator(_)) && !counts_only_as_work(message) {
            budget.messages.charge_cost(now + self.block_credit, self.message_interval);
        }
    }
}

/// Consensus does not see shard transfers, and their rate does not follow the blocks. What a relay forwards or collects
/// is another node's traffic, which the relay layer limits.
pub(crate) fn counts_only_as_work(message: &Message) -> bool {
    match message {
        Message::Relay(message) => !matches!(message, RelayMessage::Bundle { .. }),
        _ => matches!(message, Message::ShardRequest { .. } | Message::ShardResponse { .. }),
    }
}

/// The key exchanges with one peer, in one direction.
#[derive(Default)]
pub(crate) struct HandshakeBudget(TokenBucket);

impl HandshakeBudget {
    /// Returns how long the handshake must wait; `None` if another one is already waiting.
    pub fn reserve_handshake(&mut self, now: Duration) -> Option<Duration> {
        let wait = self.0.compute_wait(now, HANDSHAKE_INTERVAL * (HANDSHAKE_BURST_COUNT - 1));
        (wait <= HANDSHAKE_INTERVAL).then(|| {
            self.0.charge_cost(now, HANDSHAKE_INTERVAL);
            wait
        })
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{
        ByteArray, OperatorIndex, Parameters, ProducerId, ValidatorIndex, generate_genesis,
    };

    use super::*;

    const VALIDATOR: Peer = Peer::Validator(ValidatorIndex(1));
    const SECOND_COUNT: u32 = 10;

    /// The messages per second that a validator of 100 takes from a `peer` that always has one more.
    fn measure_rate(peer: Peer, message: &Message, byte_count: usize, blocks_per_second: u32) -> u32 {
        let genesis = generate_genesis(1, ByteArray([0; 32]), Parameters::new(100, 0), 100, 1);
        let limits = RateLimits::new(&Committee::new(genesis).unwrap(), Peer::Validator(ValidatorIndex(0)));
        let (mut budget, mut message_count) = (PeerBudget::default(), 0);
        for time_ms in 0..1_000 * (SECOND_COUNT + 1) {
            let now = Duration::from_millis(time_ms.into());
            if time_ms * blocks_per_second % 1_000 < blocks_per_second {
                limits.credit_proposer(&mut budget);
            }
            for _ in 0..100 {
                if !limits.is_exceeded(&budget, now) {
                    limits.charge_work(&mut budget, peer, now, 2, byte_count);
                    limits.charge_message(&mut budget, peer, now, message);
                    message_count += u32::from(time_ms >= 1_000);
                }
            }
        }
        (message_count + SECOND_COUNT / 2) / SECOND_COUNT
    }

    #[test]
    fn messages_of_a_validator_follow_the_block_rate_up_to_its_share_of_a_core() {
        let rates = [0, 20, 200, 1_000]
            .map(|block_rate| measure_rate(VALIDATOR, &Message::StatusRequest { nonce: 0 }, 0, block_rate));
        assert_eq!(rates[..3], [8, 88, 808]);
        assert_eq!(rates[3], 1_111);
    }

    #[test]
    fn shards_and_operators_are_limited_by_work_alone_and_producers_not_at_all() {
        let response = Message::ShardResponse { request_id: 0, blocks: Vec::new() };
        assert_eq!(measure_rate(VALIDATOR, &response, 1_000_000, 0), 20);
        assert_eq!(measure_rate(VALIDATOR, &response, 16_000, 0), 588);
        let request = Message::StatusRequest { nonce: 0 };
        assert_eq!(measure_rate(Peer::Operator(OperatorIndex(0)), &request, 0, 0), 1_111);
        assert_eq!(measure_rate(Peer::Producer(ProducerId(0)), &request, 1_000_000, 0), 100_000);
    }

    #[test]
    fn throttled_validator_reaches_its_message_rate_at_a_producer() {
        for validator_count in [4, 10, 25, 100] {
            let parameters = Parameters::new(validator_count.into(), 0);
            let genesis = generate_genesis(1, ByteArray([0; 32]), parameters, validator_count, 1);
            let limits = RateLimits::new(&Committee::new(genesis).unwrap(), Peer::Producer(ProducerId(0)));
            let (mut budget, mut message_count) = (PeerBudget::default(), 0);
            let start_time = Duration::from_secs(1);
            let mut now = start_time;
            while now < start_time + Duration::from_secs(SECOND_COUNT.into()) {
                if limits.is_exceeded(&budget, now) {
                    now += RateLimits::RETRY_INTERVAL;
                } else {
                    limits.charge_message(&mut budget, VALIDATOR, now, &Message::StatusRequest { nonce: 0 });
                    message_count += 1;
                }
            }
            let (rate, expected) =
                (message_count / SECOND_COUNT, PRODUCER_MESSAGE_RATE / u32::from(validator_count));
            assert!(
                rate.abs_diff(expected) <= 2,
                "rate is {rate} with {validator_count} validators; expected {expected}"
            );
        }
    }

    #[test]
    fn handshakes_beyond_the_burst_wait_one_at_a_time() {
        let mut budget = HandshakeBudget::default();
        let waits: Vec<_> = (0..10).map(|_| budget.reserve_handshake(Duration::ZERO)).collect();
        assert_eq!(waits, [&[Some(Duration::ZERO); 8][..], &[Some(HANDSHAKE_INTERVAL), None]].concat());
        assert_eq!(budget.reserve_handshake(HANDSHAKE_INTERVAL), Some(HANDSHAKE_INTERVAL));
    }
}
