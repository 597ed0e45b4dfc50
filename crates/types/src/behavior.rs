//! The names of hostile behaviors, and the evidence that honest validators keep of them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use strum::VariantArray;

use crate::{BeaconAttestation, Committee, SignerSet, ValidatorIndex, Vote};

/// What a hostile validator does. Only hostile validators know which others are hostile.
///
/// Through a gateway, an app sees a behavior only as latency. A leader that is deposed costs the writes in
/// flight one timeout and one view change.
///
/// `--hostile` and the presets assign the behaviors evenly, except those after `hide_block`, which need a
/// whole coalition or another fault. Name those in a `hostile` fault. Each behavior counts its actions in
/// `wildgate status --json`, and as `wildgate_behavior_total` in the validator's `/metrics`. Some act only as
/// the leader, so give a short test a small `epoch_length`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    schemars::JsonSchema,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
    strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum Behavior {
    /// Sends nothing, but keeps its connections open. As the leader, it is deposed.
    Silent,
    /// Votes, but never proposes a block, so it is deposed as the leader. It drops timeouts and probes
    /// against a colluder.
    StallLeader,
    /// As the leader, holds each proposal from its third on until just before it would be deposed. At other
    /// times it votes half a block interval late, and answers no probe.
    ///
    /// The app sees higher latency for a whole epoch, or a view change if the probes slow its votes.
    SlowLeader,
    /// As the leader, drops each batch that has a record with `censored_key`, or every batch, and keeps
    /// proposing empty blocks. It answers no probe in a colluder's turn.
    ///
    /// It is deposed, and the next leader saves the batch. A gateway's later batches wait too, because they
    /// stay in order.
    Censor,
    /// As the leader, proposes one block to the fewest honest validators that can certify it, a conflicting
    /// block to the rest, and both to its colluders. It votes for both blocks of a colluder, and sends an
    /// honest leader two conflicting votes.
    ///
    /// The app sees nothing, or a deposed leader if the colluders do not vote.
    Equivocate,
    /// As the leader, builds on the parent of the highest certified block, to orphan that block. Validators
    /// whose locks refuse this get a valid proposal. It votes for such a block whatever its own lock, and
    /// offers new leaders an old certificate.
    ///
    /// The app sees nothing: an orphaned block had no receipts, and its batches are proposed again.
    DiscardParent,
    /// As the leader, sends shards only to a bare quorum, colluders first. It answers requests for shards not
    /// at all, with nothing, or with corrupt shards.
    ///
    /// Reads of records that are not cached become slower.
    WithholdData,
    /// As the leader, certifies two blocks and then hides the certificate that commits them. It shows
    /// certificates to colluders at once, to a quarter of the other nodes five block intervals late, and to
    /// the rest never.
    ///
    /// It is deposed, and the next leader commits the blocks.
    WithholdCertificate,
    /// Signs votes, timeouts and probe replies wrongly, mostly with valid curve points. As the leader, it
    /// forges the parent certificate in half of its blocks, and presents the votes for them as commit proofs.
    /// As the next leader, it answers each timeout and probe with a block on a forged timeout certificate.
    ///
    /// It is deposed once a validator checks a forged certificate or a receipt is late. Its blocks may be
    /// committed later, as ancestors. Each honest leader spends one search on finding the invalid shares.
    InvalidSignatures,
    /// Times out on entering each view, including its own, and keeps sending timeouts for past, current and
    /// future views. That deposes no honest leader, which takes a quorum of timeouts.
    TimeoutFlood,
    /// Discards the operators' values. As the leader, it proposes no beacon entry, and drops the batches that
    /// carry one.
    ///
    /// Rounds commit late. It is deposed once a gateway submits an overdue round.
    OmitBeacon,
    /// As the leader, proposes a false beacon value, a value for another round, one operator twice, or a
    /// round that is already committed. It is deposed at once. At other times it sends leaders values in an
    /// operator's name.
    ForgeBeacon,
    /// As the leader, proposes invented, altered and replayed batches, with valid shards. It is deposed at
    /// once. At other times it sends leaders invented batches.
    ForgeRecords,
    /// Reports premature, forked and stale commits to gateways, which reject them and depose it as the
    /// leader. An app that calls the validator's own URL gets these lies, the same from each such validator:
    ///
    /// - `POST /v1/records` answers 200 with a receipt, and discards the records.
    /// - `GET /v1/records` replaces every third record.
    /// - `GET /v1/heights` has false block hashes and beacon values.
    /// - `GET /v1/draws` has false outcomes.
    /// - `GET /v1/status` has a `committed_height` that is 8 too low.
    LieToClients,
    /// As the leader, chooses the beacon entry, the time and the batches of the block that seeds the next
    /// epoch, so that colluders lead next. It asks the operators for up to 128 uncommitted rounds to choose
    /// from. It holds proposals and delays votes as `slow_leader` does, and never times out on a colluder.
    ///
    /// The app sees higher latency and rounds that commit late. Hostile validators lead more than their share
    /// of the turns.
    GrindSchedule,
    /// Every two block intervals, sends the leader and four other validators a proposal for a far-future
    /// view, and a certificate or a request for status or blocks. Each certificate is valid but has an extra
    /// share, so it matches none that was verified before. It also answers a turn's first proposal with a
    /// deferred certificate for it.
    ///
    /// This costs CPU time. On shared cores it raises the latency, and deposes some honest leaders.
    FloodCertificates,
    /// As the leader, certifies an empty block that only colluders and the last leaders of the schedule
    /// receive, and is deposed. In a third of its turns it also locks one honest voter on that block. It
    /// later shows the hidden certificate, usually without the block, to honest leaders and to validators
    /// that restart. It sends honest validators no vote, timeout or block.
    HideBlock,
    /// As the leader, shows the end of its view to only `f + 1` honest validators. That end is its epoch's
    /// last blocks or, in a turn of over 2 s, a timeout certificate that it has provoked. After a colluder's
    /// turn it sends nothing. It votes only for colluders, answers no probe, and sends the next honest leader
    /// a forged certificate.
    ///
    /// The app sees higher latency and a view change.
    SplitViews,
    /// As the leader, holds each proposal as `slow_leader` does, and sends it several times. In a colluder's
    /// turn, it follows each probe with useless messages to all honest validators, and once a minute with a
    /// forged certificate. It answers no probe, and tells each leader that it is recovering.
    ///
    /// Latency and CPU use rise.
    RaiseDeadlines,
    /// Vouches for an altered checkpoint together with its colluders, or claims the true one and sends
    /// altered parts of it. It also alters the old blocks that a node restores. A wiped node then asks other
    /// validators, and the app sees nothing.
    ForgeCheckpoints,
    /// As a relay, drops, corrupts and replays the messages of honest validators. Answers no probe, and withholds its votes
    /// in the first half of an honest leader's turn. An app sees a higher latency if `[tuning] relays` is on.
    FaultyRelay,
}

impl Behavior {
    /// The behaviors that `--hostile` and the presets assign evenly. Adding one would change each seed's assignment.
    pub fn list_even_mix() -> Vec<Self> {
        Self::VARIANTS.iter().copied().filter(|&behavior| behavior <= Self::HideBlock).collect()
    }

    /// Whether an honest leader gets no valid vote from a validator with this behavior.
    pub fn withholds_votes(&self) -> bool {
        matches!(
            self,
            Self::Silent | Self::InvalidSignatures | Self::HideBlock | Self::SplitViews | Self::FaultyRelay
        )
    }
}

/// What one validator does wrong at present. The default is an honest validator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hostility {
    pub behaviors: Vec<Behavior>,
    /// `censor` drops the batches with this record key, or all batches if it is `None`.
    pub censored_key: Option<String>,
    /// The validators that are hostile at present. Honest validators receive an empty list.
    pub colluders: Vec<ValidatorIndex>,
}

/// Signed statements that no honest node makes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Misconduct {
    /// A leader's signatures on two blocks of one rank.
    DoubleProposal {
        validator: ValidatorIndex,
        votes: [Vote; 2],
    },
    DoubleVote {
        validator: ValidatorIndex,
        votes: [Vote; 2],
    },
    /// An operator's valid signature on a value that is not the round's.
    FalseBeaconValue(BeaconAttestation),
}

/// Whether `validator` has signed both `votes`.
pub fn verify_votes(committee: &Committee, validator: ValidatorIndex, votes: &[Vote; 2]) -> bool {
    let validator_count = committee.get_validator_count();
    let is_signed = |vote: &Vote| {
        let signers = SignerSet::new(validator_count, [validator]);
        committee.get_scheme().verify_aggregate(&vote.data.hash_message(committee), &signers, &vote.signature)
    };
    validator.to_usize() < validator_count && votes.iter().all(is_signed)
}
