//! Everything that travels on an authenticated connection between two nodes.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::decode_bounded_list;
use crate::limits::{
    MAX_BATCH_BEACON_ENTRY_COUNT, MAX_BLOCK_BATCH_COUNT, MAX_BUNDLE_PROPOSAL_COUNT,
    MAX_SHARD_REQUEST_HEIGHT_COUNT,
};
use crate::{
    Batch, BeaconAttestation, BeaconEntry, BeaconHint, Blob, Block, BlsSignature, CommittedSegment,
    Committee, CutoffReply, CutoffRequest, Height, HistoryQuery, HistoryReply, QuorumCertificate, Rank,
    Round, Shard, SignedRoundsReply, SignedRoundsRequest, TimeoutCertificate, View, VoteData,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Message {
    // Between validators.
    Proposal(Proposal),
    Vote(Vote),
    Timeout(Timeout),
    /// A new certificate, or the reply to a message from an older view. A producer sends it to a new leader after
    /// the last batch of its backlog.
    SyncInfo(SyncInfo),
    /// The reply to a proposal below a certificate that the sender has not verified. It may be invalid. The blocks end
    /// in the one that it certifies, and are those that the leader may lack; large ones are omitted.
    DeferredCertificate(QuorumCertificate, Vec<Block>),
    StatusRequest {
        nonce: u64,
    },
    Status {
        nonce: u64,
        sync_info: SyncInfo,
        /// Bounds the blocks that can have been confirmed with the sender's vote.
        last_voted: Rank,
    },
    SyncRequest {
        first_height: Height,
    },
    /// Also the reply to a proposal below the sender's lock, with the blocks that the leader may lack.
    SyncResponse(SyncResponse),
    /// Asks the leader of `view` not to idle, because the sender abstains until a later view.
    /// Asks a producer to skip the sender as leader for a while, because it is syncing a long chain.
    Recovering {
        view: View,
    },

    // Between a producer and validators.
    Batch(Batch),
    ProgressRequest {
        first_height: Height,
    },
    Progress(Progress),
    Probe(Probe),
    /// `signature` is a timeout for `view`, which only the producer gets. It is `None` while `view` is shorter than another
    /// producer's `Probe::min_view_duration_ms`.
    ProbeReply {
        probe_id: u64,
        view: View,
        signature: Option<BlsSignature>,
        status: ProbeStatus,
    },

    // Between a validator and another validator or a producer, in either direction.
    ShardRequest {
        request_id: u64,
        heights: Vec<Height>,
    },
    /// The shards of those of the requested committed heights that the sender has. A validator sends its
    /// own, and a producer the recipient's.
    ShardResponse {
        request_id: u64,
        #[borsh(deserialize_with = "decode_shards_by_height")]
        blocks: Vec<(Height, Vec<Shard>)>,
    },

    /// From a validator to a producer, for a reader of the validator.
    PayloadRequest {
        request_id: u64,
        height: Height,
        batch_index: u32,
        /// Asks for the records at these indexes with their Merkle paths, instead of the payload.
        excerpt: Option<std::ops::Range<u32>>,
    },
    /// `payload` is empty if the producer does not have it.
    PayloadResponse {
        request_id: u64,
        payload: Blob,
    },

    // To and from beacon operators.
    PartialSignature {
        round: Round,
        signature: BlsSignature,
    },
    AttestationRequest {
        round: Round,
    },
    Attestation(BeaconAttestation, BeaconHint),
    /// From a producer to the operators: releases the on-demand rounds that the segment's headers close.
    RoundClosure(CommittedSegment),
    /// From a producer to the validators: the entries that it submits once they are verified, and at the latest after
    /// `timeout_ms`. The validators start their checks in turn over `spread_ms`.
    EntryPreview {
        #[borsh(deserialize_with = "decode_entries")]
        entries: Vec<BeaconEntry>,
        hint: BeaconHint,
        spread_ms: u32,
        timeout_ms: u32,
    },
    /// The reply to the preview whose first entry has `round`.
    PreviewVerified {
        round: Round,
    },
    /// From a producer to the operators, after the commit of draws.
    CutoffRequest(CutoffRequest),
    /// From a producer to the validators: a view has ended during a transfer, so the next ones must last `timeout_ms`.
    /// It expires unless the producer repeats it. A `timeout_ms` of 0 withdraws it.
    TransferNotice {
        timeout_ms: u32,
    },
    /// From a producer to the validators: a bound on the weighted size of its uncommitted batches, or 0 once that is small.
    BacklogNotice {
        backlog_bytes: u32,
    },
    CutoffReply(CutoffReply),
    /// From an operator whose file may lack signatures to the other two.
    SignedRoundsRequest(SignedRoundsRequest),
    SignedRounds(SignedRoundsReply),

    /// From the leader to a learner: consecutive proposals that have their certificates, and so need no vote.
    ProposalBundle(#[borsh(deserialize_with = "decode_proposals")] Vec<Proposal>),

    /// From a validator or a gateway that joins, or that restores old blocks, to a validator.
    HistoryRequest {
        request_id: u64,
        query: HistoryQuery,
    },
    HistoryResponse {
        request_id: u64,
        reply: HistoryReply,
    },

    /// For the relay layer, which passes the messages in it to the state machine.
    Relay(crate::RelayMessage),

    /// From a producer that does not reach the leader to another validator, and from that validator to the leader.
    ForwardedBatch(Batch),
    /// From the leader to the producers, between reports that are far apart.
    Heartbeat,
}

fn decode_proposals(reader: &mut impl io::Read) -> io::Result<Vec<Proposal>> {
    decode_bounded_list(reader, MAX_BUNDLE_PROPOSAL_COUNT, Proposal::deserialize_reader)
}

fn decode_entries(reader: &mut impl io::Read) -> io::Result<Vec<BeaconEntry>> {
    decode_bounded_list(reader, MAX_BATCH_BEACON_ENTRY_COUNT, BeaconEntry::deserialize_reader)
}

fn decode_block_shards(reader: &mut impl io::Read) -> io::Result<Vec<Shard>> {
    decode_bounded_list(reader, MAX_BLOCK_BATCH_COUNT, Shard::deserialize_reader)
}

fn encode_shards_with_macs(shards: &Vec<Shard>, writer: &mut impl io::Write) -> io::Result<()> {
    shards.serialize(writer)?;
    shards.iter().try_for_each(|shard| shard.writer_mac.serialize(writer))
}

fn decode_shards_with_macs(reader: &mut impl io::Read) -> io::Result<Vec<Shard>> {
    let shards = decode_block_shards(reader)?;
    let add_mac = |shard| Ok(Shard { writer_mac: <_>::deserialize_reader(reader)?, ..shard });
    shards.into_iter().map(add_mac).collect()
}

fn decode_shards_by_height(reader: &mut impl io::Read) -> io::Result<Vec<(Height, Vec<Shard>)>> {
    decode_bounded_list(reader, MAX_SHARD_REQUEST_HEIGHT_COUNT, |reader| {
        Ok((Height::deserialize_reader(reader)?, decode_block_shards(reader)?))
    })
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub block: Block,
    /// The receiver's shard of each batch.
    #[borsh(serialize_with = "encode_shards_with_macs", deserialize_with = "decode_shards_with_macs")]
    pub shards: Vec<Shard>,
    /// The leader's own vote. The connection authenticates the proposal, so this is verified only
    /// when it is evidence of a double proposal.
    pub signature: BlsSignature,
    /// The sync info for the block's view, unless the parent's certificate is.
    pub timeout_certificate: Option<TimeoutCertificate>,
    /// For [`crate::ShareSigner::sign_with_hint`]. It may be empty or false.
    pub signing_hint: Blob,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub data: VoteData,
    pub signature: BlsSignature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timeout {
    pub view: View,
    pub signature: BlsSignature,
    /// Proves `view`, so that a recipient in an earlier view can follow.
    pub sync_info: SyncInfo,
}

/// The verified certificates that prove a validator's highest block, committed height and view.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncInfo {
    pub highest_certificate: QuorumCertificate,
    /// The certificate of the latest commit, if that is not `highest_certificate`.
    pub commit_certificate: Option<QuorumCertificate>,
    pub timeout_certificate: Option<TimeoutCertificate>,
}

impl SyncInfo {
    pub fn create_genesis(committee: &Committee) -> Self {
        let highest_certificate = QuorumCertificate::create_genesis(committee).into_inner();
        Self { highest_certificate, commit_certificate: None, timeout_certificate: None }
    }

    pub fn list_certificates(&self) -> impl Iterator<Item = &QuorumCertificate> {
        self.commit_certificate.iter().chain([&self.highest_certificate])
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncResponse {
    pub committed: Option<CommittedSegment>,
    /// The uncommitted blocks up to the one that `sync_info.highest_certificate` certifies, or up to a descendant of it.
    pub uncommitted: Vec<Block>,
    pub sync_info: SyncInfo,
}

/// Asks every validator to fsync and to sign a timeout, so that the producer can time that and end `view`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Probe {
    pub probe_id: u64,
    /// The producer's base timeout without its backoff, or a share of its vote backoff. It bounds a leader's block interval.
    pub base_timeout_us: u32,
    /// Unless it is 0: others have ended views before this producer's deadline, so no other producer may end a shorter one.
    pub min_view_duration_ms: u32,
    pub view: View,
    /// Proves `view`.
    pub sync_info: SyncInfo,
}

/// What a validator claims about its view, for the producer's deadline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProbeStatus {
    /// No proposal of the view has arrived, and the delays of earlier ones do not explain that.
    pub is_proposal_missing: bool,
    /// The highest step of the view whose proposal has arrived, or 0.
    pub proposal_step: u32,
    /// A message from the leader is incomplete and making progress. The driver sets this, since it owns the connections.
    pub is_receiving: bool,
    /// Since the last commit, proposals or their votes have arrived this long after the start of their views.
    pub proposal_delay_ms: u32,
    /// The least block interval that `TransferNotice`s require at present.
    pub transfer_interval_ms: u32,
    /// The sum of the other connected producers' latest `BacklogNotice`s.
    pub foreign_backlog_bytes: u32,
    /// The shorter of the sender's latest two fsyncs.
    pub fsync_time_us: u32,
}

/// A validator's report to a producer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub committed: Option<CommittedSegment>,
    pub sync_info: SyncInfo,
    /// From the leader: the time until its next proposal. A batch should arrive just before that.
    pub next_proposal_delay_us: Option<u32>,
}
