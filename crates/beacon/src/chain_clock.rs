//! The chain's clock: the round that the producers' headers state, as a function of the blocks alone.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_types::{Block, Height, Round};

use crate::{MAX_AGE_PERIOD_COUNT, RoundPolicy};

/// After this many heights without a header no producer is at work, so the clock may be behind.
const IDLE_HEIGHT_COUNT: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainClock {
    policy: RoundPolicy,
    /// On demand the highest closed round. It is 0 until a header has a clock.
    round: Round,
    /// The height at which `round` last changed.
    change_height: Height,
    /// The height of the last header that states a time.
    reading_height: Option<Height>,
}

impl ChainClock {
    pub(crate) fn new(policy: RoundPolicy) -> Self {
        Self { policy, round: Round(0), change_height: Height(0), reading_height: None }
    }

    pub(crate) fn encode_state(&self, writer: &mut impl io::Write) -> io::Result<()> {
        let Self { policy: _, round, change_height, reading_height } = self;
        (round, change_height, reading_height).serialize(writer)
    }

    pub(crate) fn decode_state(policy: RoundPolicy, reader: &mut impl io::Read) -> io::Result<Self> {
        let (round, change_height, reading_height) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { policy, round, change_height, reading_height })
    }

    pub fn get_round(&self) -> Round {
        self.round
    }

    /// Whether a header has stated a time.
    pub(crate) fn has_reading(&self) -> bool {
        self.reading_height.is_some()
    }

    pub fn append_block(&mut self, block: &Block) {
        for clock in block.list_headers().filter_map(|header| header.clock) {
            // A closed round stays closed, whereas a maximum of clock readings would keep one wrong reading for good.
            // Only a later reading corrects one, since a leader can hold a stopped producer's header for any time.
            let is_reading = self.policy.get_stated_round(clock).is_some();
            let is_correction =
                is_reading && clock.round < self.round && clock.verified_height >= self.change_height;
            if clock.round > self.round || is_correction {
                (self.round, self.change_height) = (clock.round, block.get_height());
            }
            if is_reading {
                self.reading_height = Some(block.get_height());
            }
        }
    }

    /// Whether the leader of the next block, at `height`, may add an entry of `round`. Each entry costs every voter
    /// a pairing check, so a leader gets only the rounds that heights could show: one per period.
    pub fn admits_leader_entry(&self, round: Round, height: Height) -> bool {
        let Some(reading_height) = self.reading_height else {
            // On demand, the operators sign a round above the clock only once it is closed.
            return round.0.saturating_add(MAX_AGE_PERIOD_COUNT) >= self.round.0;
        };
        let is_idle = height.0.saturating_sub(reading_height.0) > IDLE_HEIGHT_COUNT;
        round.0.abs_diff(self.round.0) <= MAX_AGE_PERIOD_COUNT || (is_idle && round > self.round)
    }
}
