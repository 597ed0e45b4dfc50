//! A producer's signed batches and their shards.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::decode_bounded_list;
use crate::limits::{
    MAX_BATCH_BEACON_ENTRY_COUNT, MAX_BATCH_PAYLOAD_BYTES, MAX_BATCH_RECORD_COUNT, MAX_CUTOFF_COUNT,
    MAX_FORCED_OUTCOME_BYTES, MAX_VALIDATOR_COUNT,
};
use crate::merkle::{MerkleTree, compute_root, hash_leaf, hash_leaves};
use crate::{
    BeaconEntry, Blob, Committee, Digest, Domain, DrawNotice, Ed25519Signature, FormatVersion, Height,
    ProducerId, Reservation, Round, ValidatorIndex, WriterMac, WriterMacKey,
};

/// A batch's index in its producer's stream. Generations start at 1.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    derive_more::Display,
)]
#[serde(deny_unknown_fields)]
#[display("{generation}.{sequence}")]
pub struct BatchNumber {
    pub generation: u64,
    pub sequence: u64,
}

/// A producer's statement of the time, which the chain uses instead of any validator's clock.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct ProducerClock {
    /// The latest round that is due by the producer's clock or, on demand, that this header closes.
    pub round: Round,
    /// The highest height whose commit the producer had verified before it read its clock.
    pub verified_height: Height,
}

/// An outcome that a test has chosen for the next draw on `key`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForcedOutcome {
    pub key: String,
    pub outcome: Vec<i64>,
    /// `None` in the instruction. The batch with that draw repeats the instruction with the draw's index.
    pub record_index: Option<u32>,
}

impl ForcedOutcome {
    /// An upper bound of the encoded size.
    pub fn count_bytes(&self) -> usize {
        self.key.len() + size_of_val(&self.outcome[..]) + 16
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchHeader {
    pub producer: ProducerId,
    pub number: BatchNumber,
    /// The hash of the previous header. Sequence 0, which fences older generations, has a random nonce.
    pub previous: Digest,
    pub record_count: u32,
    /// Lets a reader of draws skip batches without fetching them.
    pub draw_count: u32,
    /// The length of the compressed payload.
    pub payload_size: u32,
    pub records_root: Digest,
    pub shards_root: Digest,
    /// Rounds that the producer submits. An entry whose round is already in the chain has no effect.
    pub beacon_entries: Vec<BeaconEntry>,
    /// Absent only in format version 1, from a producer of release 0.5.0 or earlier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock: Option<ProducerClock>,
    /// Empty unless genesis allows forced draws.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub forced_outcomes: Vec<ForcedOutcome>,
    /// Only in a header with a `clock`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub notice: Option<DrawNotice>,
}

/// Set in the encoded `producer` if the fields of version 2 follow, so that decoding needs no genesis.
const VERSION_2_FLAG: u16 = 1 << 15;
/// The same for `notice`.
const NOTICE_FLAG: u16 = 1 << 14;

impl BorshSerialize for BatchHeader {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let producer = self.producer.0
            | self.clock.map_or(0, |_| VERSION_2_FLAG)
            | self.notice.as_ref().map_or(0, |_| NOTICE_FLAG);
        let Self { number, previous, record_count, draw_count, payload_size, .. } = self;
        borsh::to_writer(
            &mut *writer,
            &(producer, number, previous, record_count, draw_count, payload_size),
        )?;
        borsh::to_writer(&mut *writer, &(self.records_root, self.shards_root, &self.beacon_entries))?;
        self.clock.map_or(Ok(()), |clock| borsh::to_writer(&mut *writer, &(clock, &self.forced_outcomes)))?;
        self.notice.as_ref().map_or(Ok(()), |notice| borsh::to_writer(writer, notice))
    }
}

impl BorshDeserialize for BatchHeader {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let flagged_producer = u16::deserialize_reader(reader)?;
        let (number, previous, record_count, draw_count, payload_size) = <_>::deserialize_reader(reader)?;
        let (records_root, shards_root, beacon_entries) = <_>::deserialize_reader(reader)?;
        let has_clock = flagged_producer & VERSION_2_FLAG != 0;
        let (clock, forced_outcomes) =
            has_clock.then(|| <(_, _)>::deserialize_reader(reader)).transpose()?.unzip();
        let has_notice = flagged_producer & NOTICE_FLAG != 0;
        let notice = has_notice.then(|| DrawNotice::deserialize_reader(reader)).transpose()?;
        Ok(Self {
            producer: ProducerId(flagged_producer & !(VERSION_2_FLAG | NOTICE_FLAG)),
            number,
            previous,
            record_count,
            draw_count,
            payload_size,
            records_root,
            shards_root,
            beacon_entries,
            clock,
            forced_outcomes: forced_outcomes.unwrap_or_default(),
            notice,
        })
    }
}

impl BatchHeader {
    /// The batch's identity, and the digest that its writer signs.
    pub fn compute_hash(&self, committee: &Committee) -> Digest {
        committee.hash_message(Domain::Batch, self)
    }

    /// Checks the limits, and that the header has the fields that genesis selects.
    pub fn check_fields(&self, committee: &Committee) -> Result<(), BatchError> {
        let &Self { producer, number, .. } = self;
        if self.payload_size as usize > MAX_BATCH_PAYLOAD_BYTES
            || self.record_count > MAX_BATCH_RECORD_COUNT
            || self.beacon_entries.len() > MAX_BATCH_BEACON_ENTRY_COUNT
            || matches!(&self.notice, Some(DrawNotice::Cutoffs(cutoffs)) if cutoffs.len() > MAX_CUTOFF_COUNT)
            || self.count_forced_bytes() > MAX_FORCED_OUTCOME_BYTES
        {
            return Err(BatchError::Limit { producer, number });
        }
        let has_expected_fields = (self.clock.is_some()
            || committee.get_format_version() == FormatVersion::V1)
            && (self.notice.is_none() || self.clock.is_some())
            && (self.forced_outcomes.is_empty() || committee.get_parameters().allow_forced_draws);
        has_expected_fields.then_some(()).ok_or(BatchError::Fields { producer, number })
    }

    fn count_forced_bytes(&self) -> usize {
        self.forced_outcomes.iter().map(ForcedOutcome::count_bytes).sum()
    }

    /// The payload size that would give each validator as many bytes as this batch does. A validator receives one
    /// shard of the payload, and all of the forced outcomes.
    pub fn compute_weighted_size(&self, committee: &Committee) -> usize {
        self.payload_size as usize
            + self.count_forced_bytes() * usize::from(committee.get_parameters().data_shards)
    }

    pub fn get_reservation(&self) -> Option<Reservation> {
        match self.notice {
            Some(DrawNotice::Reservation(reservation)) => Some(reservation),
            _ => None,
        }
    }

    /// The length of each shard: even, as the erasure code has 16-bit symbols, and never 0.
    pub fn compute_shard_size(&self, committee: &Committee) -> usize {
        compute_shard_size(self.payload_size as usize, committee)
    }
}

/// See [`BatchHeader::compute_shard_size`].
pub fn compute_shard_size(payload_size: usize, committee: &Committee) -> usize {
    payload_size.div_ceil(committee.get_parameters().data_shards.into()).max(1).next_multiple_of(2)
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedBatchHeader {
    pub header: BatchHeader,
    pub signature: Ed25519Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error(
        "batch {number} of producer {producer} exceeds a limit on its size, records, beacon entries, cutoffs or forced outcomes"
    )]
    Limit { producer: ProducerId, number: BatchNumber },
    #[error(
        "batch {number} of producer {producer} lacks the clock that genesis requires, or has a field that it excludes"
    )]
    Fields { producer: ProducerId, number: BatchNumber },
    #[error("batch {number} of producer {producer} has an invalid writer signature")]
    Signature { producer: ProducerId, number: BatchNumber },
    #[error("the shards of batch {number} of producer {producer} do not match its header")]
    Shards { producer: ProducerId, number: BatchNumber },
}

impl SignedBatchHeader {
    /// Checks the fields and the writer's signature, but not the beacon entries.
    pub fn verify_signature(&self, committee: &Committee) -> Result<(), BatchError> {
        let header @ &BatchHeader { producer, number, .. } = &self.header;
        header.check_fields(committee)?;
        let is_valid =
            committee.get_scheme().verify_writer(producer, &header.compute_hash(committee), &self.signature);
        is_valid.then_some(()).ok_or(BatchError::Signature { producer, number })
    }

    /// The same, but a valid `mac` under the writer's element of `mac_keys` stands for the signature's check.
    pub fn verify_mac_or_signature(
        &self,
        committee: &Committee,
        mac_keys: &[WriterMacKey],
        mac: &WriterMac,
    ) -> Result<(), BatchError> {
        let Self { header, signature } = self;
        let key = mac_keys.get(header.producer.to_usize());
        if key.is_some_and(|key| key.verify_mac(&header.compute_hash(committee), signature, mac)) {
            return header.check_fields(committee);
        }
        self.verify_signature(committee)
    }
}

/// One validator's part of a batch, with its path to the header's `shards_root`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    pub data: Blob,
    pub path: Vec<Digest>,
    /// The writer's MAC for the shard's owner. Only a proposal encodes it.
    #[borsh(skip)]
    pub writer_mac: WriterMac,
}

impl Shard {
    pub fn new(data: Blob, path: Vec<Digest>) -> Self {
        Self { data, path, writer_mac: WriterMac::default() }
    }

    pub fn verify_path(
        &self,
        committee: &Committee,
        header: &BatchHeader,
        owner: ValidatorIndex,
    ) -> Result<(), BatchError> {
        let leaf_count = count_distinct_shards(committee);
        let root = compute_root(hash_leaf(&self.data), owner.to_usize() % leaf_count, leaf_count, &self.path);
        let is_valid =
            self.data.len() == header.compute_shard_size(committee) && root == Some(header.shards_root);
        is_valid.then_some(()).ok_or(BatchError::Shards { producer: header.producer, number: header.number })
    }
}

/// One shard per validator, or a single one that all validators store under full replication.
pub fn count_distinct_shards(committee: &Committee) -> usize {
    if committee.get_parameters().data_shards == 1 { 1 } else { committee.get_validator_count() }
}

/// All distinct shards of a batch, with their Merkle tree.
#[derive(Clone, Debug)]
pub struct ShardSet {
    shards: Vec<Blob>,
    tree: MerkleTree,
    /// By validator.
    writer_macs: Vec<WriterMac>,
}

impl ShardSet {
    /// `shards` must not be empty.
    pub fn new(shards: Vec<Blob>) -> Self {
        let tree = MerkleTree::new(hash_leaves(&Vec::from_iter(shards.iter().map(|shard| &shard[..]))));
        Self { shards, tree, writer_macs: Vec::new() }
    }

    pub fn get_root(&self) -> Digest {
        self.tree.get_root()
    }

    pub fn get_tree(&self) -> &MerkleTree {
        &self.tree
    }

    pub fn build_shard(&self, owner: ValidatorIndex) -> Shard {
        let index = owner.to_usize() % self.shards.len();
        let writer_mac = self.writer_macs.get(owner.to_usize()).copied().unwrap_or_default();
        Shard { data: self.shards[index].clone(), path: self.tree.build_path(index), writer_mac }
    }

    pub fn into_shards(self) -> Vec<Blob> {
        self.shards
    }
}

/// A batch as its producer sends it to a leader. The first `data_shards` shards are the payload.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    pub signed_header: SignedBatchHeader,
    /// On the wire it may be the payload alone, which `wildgate_payload::expand_batch` replaces with its shards.
    #[borsh(deserialize_with = "decode_validator_list")]
    pub shards: Vec<Blob>,
    /// By validator. The leader passes each on, and cannot check it.
    #[borsh(deserialize_with = "decode_validator_list")]
    pub writer_macs: Vec<WriterMac>,
}

fn decode_validator_list<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<T>> {
    decode_bounded_list(reader, MAX_VALIDATOR_COUNT, T::deserialize_reader)
}

impl Batch {
    /// Checks that every validator will accept its shard.
    pub fn verify_shards(&self, committee: &Committee) -> Result<ShardSet, BatchError> {
        let header = &self.signed_header.header;
        let shard_size = header.compute_shard_size(committee);
        let is_well_formed = self.shards.len() == count_distinct_shards(committee)
            && self.shards.iter().all(|shard| shard.len() == shard_size);
        is_well_formed
            .then(|| ShardSet { writer_macs: self.writer_macs.clone(), ..ShardSet::new(self.shards.clone()) })
            .filter(|shards| shards.get_root() == header.shards_root)
            .ok_or(BatchError::Shards { producer: header.producer, number: header.number })
    }
}
