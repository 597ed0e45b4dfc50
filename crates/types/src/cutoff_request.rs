//! The messages by which a producer learns from the operators which rounds may have been public before a commit.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::decode_bounded_list;
use crate::limits::{MAX_CUTOFF_QUERY_COUNT, MAX_QUERY_RANGE_COUNT, MAX_SIGNED_RANGE_COUNT, OPERATOR_COUNT};
use crate::{Digest, Height, ProducerId, Round};

/// The rounds from `first` to `last`, inclusive.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct RoundRange {
    pub first: Round,
    pub last: Round,
}

impl RoundRange {
    pub const ALL: Self = Self { first: Round(1), last: Round(u64::MAX) };
}

impl From<Round> for RoundRange {
    fn from(round: Round) -> Self {
        Self { first: round, last: round }
    }
}

/// By operator: the highest token that the sender knows. An operator raises its own whenever its file may lack signatures.
pub type FencingTokens = [u64; OPERATOR_COUNT];

/// Describes a block with draws, whose commit the sender has verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutoffQuery {
    pub height: Height,
    pub block_hash: Digest,
    /// A lower bound of the time from the commit to the sending of this query.
    pub age_us: u64,
    /// The round that was due within the clock margin when the sender verified the commit.
    pub clock_round: Round,
    /// They include each round that the draws name.
    #[borsh(deserialize_with = "decode_query_ranges")]
    pub rounds: Vec<RoundRange>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutoffRequest {
    /// The producer of the draws, which is not the sender after a takeover.
    pub producer: ProducerId,
    /// On the sender's monotonic clock. The reply repeats it.
    pub send_time_us: u64,
    /// Ascending by height, on one chain.
    #[borsh(deserialize_with = "decode_query_list")]
    pub queries: Vec<CutoffQuery>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutoffAnswer {
    pub height: Height,
    pub block_hash: Digest,
    /// The lowest `clock_round` that any producer has sent for the block.
    pub clock_round: Round,
    /// The highest of the query's rounds above `clock_round` that the operator may have signed before the commit, or 0.
    pub signed_round: Round,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutoffReply {
    pub producer: ProducerId,
    pub send_time_us: u64,
    /// The highest round that has been due on the machine's clock since the operator's process started.
    pub max_due_round: Round,
    pub fencing_tokens: FencingTokens,
    #[borsh(deserialize_with = "decode_query_list")]
    pub answers: Vec<CutoffAnswer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedRoundsRequest {
    /// That of the sender. The recipient stores it before it replies.
    pub fencing_token: u64,
    /// On the sender's monotonic clock.
    pub send_time_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedRange {
    pub range: RoundRange,
    /// An upper bound of the time since the first signature on these rounds; `u64::MAX` if that is unknown.
    pub age_us: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedRoundsReply {
    pub request: SignedRoundsRequest,
    pub fencing_tokens: FencingTokens,
    /// Every round that the sender may have signed.
    #[borsh(deserialize_with = "decode_signed_ranges")]
    pub ranges: Vec<SignedRange>,
}

fn decode_signed_ranges(reader: &mut impl io::Read) -> io::Result<Vec<SignedRange>> {
    decode_bounded_list(reader, MAX_SIGNED_RANGE_COUNT, SignedRange::deserialize_reader)
}

fn decode_query_ranges(reader: &mut impl io::Read) -> io::Result<Vec<RoundRange>> {
    decode_bounded_list(reader, MAX_QUERY_RANGE_COUNT, RoundRange::deserialize_reader)
}

fn decode_query_list<Item: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<Item>> {
    decode_bounded_list(reader, MAX_CUTOFF_QUERY_COUNT, Item::deserialize_reader)
}
