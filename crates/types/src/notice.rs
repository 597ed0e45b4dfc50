//! What writers state about draws: in their headers, and to the operators.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::decode_bounded_list;
use crate::limits::{MAX_CUTOFF_COUNT, MAX_EARLY_ROUND_COUNT, MAX_READING_COUNT};
use crate::{
    BlsSignature, Committee, Digest, Domain, Ed25519Signature, Height, ProducerId, Round, WriterClock,
};

/// Gives `clock.round` as the cutoff to the draws of `producer` up to `clock.verified_height` that have none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cutoff {
    pub producer: ProducerId,
    pub clock: WriterClock,
}

/// On demand: how the other writers keep rounds open for slow clients. No rule of the chain reads it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reservation {
    /// The writer gives new draws a later round than this one.
    pub taken_round: Round,
    /// The grace period that the writer's clients need of all writers; 0 requests none.
    pub grace_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DrawNotice {
    /// With these, even if there are none, the header's own clock gives no cutoff.
    Cutoffs(#[borsh(deserialize_with = "decode_cutoffs")] Vec<Cutoff>),
    Reservation(Reservation),
}

fn decode_cutoffs(reader: &mut impl io::Read) -> io::Result<Vec<Cutoff>> {
    decode_bounded_list(reader, MAX_CUTOFF_COUNT, Cutoff::deserialize_reader)
}

/// Binds a reading to one chain. A copy or a restored backup of a network has the same id and keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadingAnchor {
    /// That of the block at the reading's `verified_height`.
    pub block_hash: Digest,
    /// Identifies the author's process, all of whose readings are on one chain.
    pub process_nonce: u64,
}

/// A reading as a writer keeps it for its next process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CoveringClock {
    pub clock: WriterClock,
    /// `None` if release 0.3.0 read the clock.
    pub block_hash: Option<Digest>,
    /// The reading is unused until the draws up to this height have their cutoffs, which it would otherwise lower.
    pub required_covered_height: Height,
}

/// Proves that the value of `round` is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublishedRound {
    pub round: Round,
    pub group_signature: BlsSignature,
}

/// A round that an operator has computed before its due time, under a drift or a leak.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EarlyRound {
    /// It stands for all rounds from this one to `published`. They differ only after a merge.
    pub first_round: Round,
    pub published: PublishedRound,
    /// The draws up to this height were saved before the round was computed. It is stored separately, because a
    /// restored backup may have other blocks at that height.
    #[serde(skip)]
    pub saved_height: Height,
}

/// A clock that `author` read after the commit of a writer's draws. The signature keeps an operator from inventing one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedReading {
    pub author: ProducerId,
    pub clock: WriterClock,
    /// `None` if release 0.3.0 read the clock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub anchor: Option<ReadingAnchor>,
    pub signature: Ed25519Signature,
}

impl SignedReading {
    /// The digest that is signed for a reading on the draws of `producer`.
    pub fn hash_clock(
        committee: &Committee,
        producer: ProducerId,
        clock: WriterClock,
        anchor: Option<ReadingAnchor>,
    ) -> Digest {
        let cutoff = Cutoff { producer, clock };
        match anchor {
            Some(anchor) => committee.hash_message(Domain::Reading, &(cutoff, anchor)),
            None => committee.hash_message(Domain::Reading, &cutoff),
        }
    }

    pub fn get_block_hash(&self) -> Option<Digest> {
        self.anchor.map(|anchor| anchor.block_hash)
    }

    pub fn verify_signature(&self, committee: &Committee, producer: ProducerId) -> bool {
        let hash = Self::hash_clock(committee, producer, self.clock, self.anchor);
        committee.get_scheme().verify_writer(self.author, &hash, &self.signature)
    }
}

/// The readings on the draws of `producer` that the sender has.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadingList {
    pub producer: ProducerId,
    /// From a writer: the committed chain has a cutoff for each of those draws up to this height.
    pub covered_height: Height,
    #[borsh(deserialize_with = "decode_readings")]
    pub readings: Vec<SignedReading>,
    /// From an operator: the highest round that it has published by its machine's clock.
    pub published_round: Option<PublishedRound>,
    /// From an operator: its early rounds above the lowest round of `readings`.
    #[borsh(deserialize_with = "decode_early_rounds")]
    pub early_rounds: Vec<EarlyRound>,
    /// From an operator: the rounds that it and another one currently sign on request, because both drift ahead.
    /// Each entry has the height at which the drift reached its last round.
    #[borsh(deserialize_with = "decode_early_rounds")]
    pub drift_rounds: Vec<EarlyRound>,
    /// A reply repeats the writer's, which shows that it was built after that request.
    pub request_id: Option<u64>,
}

fn decode_early_rounds(reader: &mut impl io::Read) -> io::Result<Vec<EarlyRound>> {
    decode_bounded_list(reader, MAX_EARLY_ROUND_COUNT, EarlyRound::deserialize_reader)
}

fn decode_readings(reader: &mut impl io::Read) -> io::Result<Vec<SignedReading>> {
    decode_bounded_list(reader, MAX_READING_COUNT, SignedReading::deserialize_reader)
}
