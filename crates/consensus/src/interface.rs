//! What passes between a replica and its driver.

use std::sync::Arc;
use std::time::Duration;

use wildgate_beacon::{EntryError, HintedEntries};
use wildgate_types::{
    BatchError, BeaconEntry, Block, CertificateError, CommittedSegment, Committee, Height, LogRecord,
    Message, Misconduct, Peer, Rank, SegmentError, ShareSigner, Tuning, ValidatorIndex, View, VotingState,
    WriterMacKey,
};

use crate::chain::{BlockError, ChainState};

pub struct ReplicaConfig {
    pub committee: Arc<Committee>,
    pub index: ValidatorIndex,
    pub signer: Box<dyn ShareSigner>,
    /// By writer.
    pub mac_keys: Vec<WriterMacKey>,
    pub tuning: Tuning,
    /// A value that this validator has never used before, so that old status replies do not count.
    pub nonce: u64,
    /// The validator has never run, so it starts in `Phase::Active`.
    pub is_first_start: bool,
}

/// What the log held at start.
pub struct Restored {
    /// The state after all committed blocks.
    pub chain: ChainState,
    /// `None` if the state was lost.
    pub voting_state: Option<VotingState>,
    pub uncommitted: Vec<Block>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Monotonic time since any fixed origin. All timers use it.
    pub elapsed: Duration,
    /// Only a leader reads this, for `proposer_time_ms` and to select due beacon rounds.
    pub unix_ms: u64,
}

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every input is a message")]
pub enum Input {
    Message(Peer, Message),
    Connected(Peer),
    /// The peer is known to be unreachable.
    Disconnected(Peer),
    /// The time from `Replica::get_next_deadline` has passed.
    Timer,
    /// A reader needs the committed chain, which lags by up to an epoch while verification is deferred.
    /// Frequent requests are ignored, which leaves a lag of up to 5 ms per validator of the network.
    ReadRequested,
    /// The network's round trip time to a quorum and to the producers, without any processing.
    RoundTripMeasured(Duration),
    /// Ends `Phase::Repairing`.
    ShardsRepaired,
    /// An element of `Output::entry_checks` has passed `verify_entries`.
    EntriesVerified(Vec<BeaconEntry>),
    /// The result for an element of `Output::segment_reads`.
    SegmentRead {
        requester: ValidatorIndex,
        segment: Option<Box<CommittedSegment>>,
    },
}

/// A validator passes through these in order after each start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
pub enum Phase {
    #[strum(to_string = "waiting for the status of a quorum")]
    Querying,
    #[strum(to_string = "fetching blocks")]
    CatchingUp,
    /// The driver repairs the shards of the committed blocks, for a limited time, then sends `Input::ShardsRepaired`.
    #[strum(to_string = "repairing shards")]
    Repairing,
    /// The validator answers reads, and votes unless it is recovering from lost voting state.
    #[strum(to_string = "active")]
    Active,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Envelope {
    /// In sending order; never includes the sender.
    pub recipients: Vec<Peer>,
    pub message: Message,
}

/// The driver applies outputs in order. `GroupCommit` lets several share an fsync.
#[derive(Debug, Default)]
pub struct Output {
    /// May leave at once.
    pub messages: Vec<Envelope>,
    /// To append to the log, in order.
    pub records: Vec<LogRecord>,
    /// Whether these and all earlier records must be fsynced now. It is set if there are `durable_messages`.
    pub must_fsync: bool,
    /// May leave only after that fsync.
    pub durable_messages: Vec<Envelope>,
    /// Newly committed blocks, in order and without gaps.
    pub committed: Vec<CommittedSegment>,
    pub events: Vec<Event>,
    /// To verify on idle CPU time. A driver may drop them, and need not wake the replica for a result.
    pub entry_checks: Vec<HintedEntries>,
    /// For each requester, the first height of a segment of `SEGMENT_BLOCK_COUNT` blocks, to read without delaying a vote.
    pub segment_reads: Vec<(ValidatorIndex, Height)>,
}

/// For logs, metrics and stored evidence; no rule depends on the driver handling these.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    EnteredView {
        view: View,
        leader: ValidatorIndex,
    },
    TimedOut {
        view: View,
        cause: TimeoutCause,
    },
    /// A retransmission of the slow path, whose messages are in the same output.
    Retransmitted,
    /// The validator has stored a valid proposal, but a voting rule forbids the vote.
    RefusedVote(VoteRefusal),
    Proposed {
        rank: Rank,
    },
    /// The validator found that its voting state is missing or old.
    LostVotingState,
    Misconduct(Box<Misconduct>),
    Rejected {
        peer: Peer,
        violation: Violation,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum TimeoutCause {
    NoCommit,
    /// The leader sent a message that no honest validator sends.
    InvalidProposal,
    /// This validator leads, and cannot propose.
    LeaderResigned,
    /// The validator cannot vote in this view, as its stored state has a vote in a later one without proof of it.
    /// Release 0.1.0 wrote such states.
    VotedInLaterView,
}

/// The voting rule that forbids a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum VoteRefusal {
    /// The validator may have cast votes that it no longer remembers.
    Recovering,
    /// The rank is not above that of the last vote.
    RankNotNew,
    BelowLock,
    /// The parent is below an unverified certificate, which is the lock if it is valid.
    BelowDeferredLock,
    /// The parent's certificate is neither verified nor deferred.
    UncheckedParent,
    NotSuccessor,
}

/// A message that no honest peer sends.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Violation {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Segment(#[from] SegmentError),
    #[error(transparent)]
    Block(#[from] BlockError),
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error(transparent)]
    BeaconEntry(#[from] EntryError),
    #[error("the proposal at rank {0} is not from that view's leader")]
    NotLeader(Rank),
    #[error("the proposal at rank {rank} has {shard_count} shards for {batch_count} batches")]
    ShardCount { rank: Rank, shard_count: usize, batch_count: usize },
    #[error("the leader proposed two blocks at rank {0}")]
    DoubleProposal(Rank),
    #[error("the signature of a vote or a timeout is invalid")]
    Share,
    #[error("a {0} message is not expected from this peer")]
    UnexpectedMessage(&'static str),
}

impl Violation {
    /// Whether the message had an invalid certificate.
    pub(crate) fn is_forgery(&self) -> bool {
        matches!(self, Self::Certificate(_) | Self::Segment(_))
    }
}
