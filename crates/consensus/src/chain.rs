//! The state that the committed chain determines, and the rules for a block's contents.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_beacon::{AttestationPool, BeaconLedger, ChainClock, EntryError, verify_entries};
use wildgate_types::limits::{MAX_BLOCK_BATCH_COUNT, MAX_BLOCK_BEACON_ENTRY_COUNT, MAX_BLOCK_PAYLOAD_BYTES};
use wildgate_types::{
    BatchError, BatchHeader, BatchNumber, BeaconEntry, Block, Committee, Digest, Epoch, Height, PageStore,
    Position, ProducerId, Rank, Round, Shard, SignedBatchHeader, ValidatorIndex, View, WriterMacKey,
    check_decoded_field,
};

use crate::schedule::{Schedule, get_epoch_start, get_schedule_seed};

/// The end of one producer's stream. Generation 0 has no batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProducerCursor {
    pub next: BatchNumber,
    /// The hash of the last batch header.
    pub last_hash: Digest,
    /// Whether this generation holds the write lease. At most one cursor of a chain does.
    pub holds_lease: bool,
}

impl ProducerCursor {
    /// Every batch of this generation is then below `next`, so only a fence continues the stream.
    fn revoke_lease(&mut self) {
        *self = Self { next: BatchNumber { sequence: u64::MAX, ..self.next }, ..Self::default() };
    }

    /// The number of the batch that fences the current generation.
    pub fn get_fence_number(&self) -> BatchNumber {
        BatchNumber { generation: self.next.generation.saturating_add(1), sequence: 0 }
    }

    pub fn accepts_header(&self, header: &BatchHeader) -> bool {
        let is_successor =
            self.next.generation > 0 && header.number == self.next && header.previous == self.last_hash;
        is_successor || header.number == self.get_fence_number()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("the block's parent {parent} is not the block at height {height}")]
    Parent { parent: Digest, height: Height },
    #[error("rank {rank} cannot follow a parent of rank {parent_rank}")]
    Rank { rank: Rank, parent_rank: Rank },
    #[error("validator {proposer} is not the leader of view {view}")]
    Proposer { proposer: ValidatorIndex, view: View },
    #[error("first_position is {actual}; expected {expected}")]
    Position { actual: Position, expected: Position },
    #[error("the block exceeds a limit on its batches, payload bytes or beacon entries")]
    Limit,
    #[error("batch {number} does not continue the stream of producer {producer}")]
    Sequence { producer: ProducerId, number: BatchNumber },
    #[error("beacon round {0} is already in the chain")]
    RepeatedRound(Round),
    #[error(
        "the leader's entry of beacon round {round} is too far from the chain's clock, round {clock_round}"
    )]
    DistantRound { round: Round, clock_round: Round },
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error(transparent)]
    BeaconEntry(#[from] EntryError),
}

pub(crate) fn is_within_block_limits(batch_count: usize, payload_bytes: usize) -> bool {
    batch_count <= 1 || (batch_count <= MAX_BLOCK_BATCH_COUNT && payload_bytes <= MAX_BLOCK_PAYLOAD_BYTES)
}

pub struct ChainState {
    committee: Arc<Committee>,
    height: Height,
    hash: Digest,
    next_position: Position,
    cursors: Vec<ProducerCursor>,
    ledger: BeaconLedger,
}

impl ChainState {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self::with_store(committee, None)
    }

    /// See [`BeaconLedger::with_store`].
    pub fn with_store(committee: Arc<Committee>, store: Option<Arc<dyn PageStore>>) -> Self {
        Self {
            height: Height(0),
            hash: committee.get_network_id(),
            next_position: Position(0),
            cursors: vec![ProducerCursor::default(); committee.get_genesis().writers.len()],
            ledger: BeaconLedger::with_store(&committee, store),
            committee,
        }
    }

    pub(crate) fn encode_state(&self, writer: &mut impl io::Write) -> io::Result<()> {
        (self.height, self.hash, self.next_position, &self.cursors).serialize(writer)?;
        self.ledger.encode_state(writer)
    }

    pub(crate) fn decode_state(
        committee: Arc<Committee>,
        store: Option<Arc<dyn PageStore>>,
        reader: &mut impl io::Read,
    ) -> io::Result<Self> {
        let (height, hash, next_position, cursors): (_, _, _, Vec<_>) =
            BorshDeserialize::deserialize_reader(reader)?;
        check_decoded_field("count of writers", cursors.len() == committee.get_genesis().writers.len())?;
        let ledger = BeaconLedger::decode_state(&committee, store, reader)?;
        ledger.check_bounds(height, next_position)?;
        Ok(Self { committee, height, hash, next_position, cursors, ledger })
    }

    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    pub fn get_height(&self) -> Height {
        self.height
    }

    pub fn get_hash(&self) -> Digest {
        self.hash
    }

    pub fn get_next_position(&self) -> Position {
        self.next_position
    }

    pub fn get_cursor(&self, producer: ProducerId) -> ProducerCursor {
        self.cursors.get(producer.to_usize()).copied().unwrap_or_default()
    }

    /// The producer that holds the write lease, and the number of its next batch.
    pub fn find_lease_holder(&self) -> Option<(ProducerId, BatchNumber)> {
        let (index, cursor) = (0..).zip(&self.cursors).find(|(_, cursor)| cursor.holds_lease)?;
        Some((ProducerId(index), cursor.next))
    }

    pub fn get_ledger(&self) -> &BeaconLedger {
        &self.ledger
    }

    /// Whether a committed beacon entry is less than `beacon_lag` deep.
    pub(crate) fn has_shallow_beacon_entry(&self) -> bool {
        self.ledger.has_shallow_entry()
    }

    /// Whether the chain has reached the first height of `epoch`, which determines its leaders.
    pub(crate) fn has_schedule(&self, epoch: Epoch) -> bool {
        self.height >= get_epoch_start(self.committee.get_parameters(), epoch)
    }

    pub fn compute_schedule(&self, epoch: Epoch) -> Option<Schedule> {
        let parameters = self.committee.get_parameters();
        self.has_schedule(epoch).then(|| {
            Schedule::new(&self.committee, epoch, get_schedule_seed(parameters, &self.ledger, epoch))
        })
    }

    pub fn compute_leader(&self, view: View) -> Option<ValidatorIndex> {
        self.compute_schedule(view.epoch).map(|schedule| schedule.get_leader(view.attempt))
    }

    /// Checks everything about the next block except the signature of its parent's certificate.
    pub fn check_block(&self, block: &Block) -> Result<(), BlockError> {
        self.check_parent(block)?;
        if self.compute_leader(block.rank.view) != Some(block.proposer) {
            return Err(BlockError::Proposer { proposer: block.proposer, view: block.rank.view });
        }
        self.create_branch(&[]).check_block(block, &Shortcuts::default())
    }

    pub(crate) fn check_parent(&self, block: &Block) -> Result<(), BlockError> {
        let is_child = block.get_parent() == self.hash && block.get_height() == self.height.get_next();
        is_child.then_some(()).ok_or(BlockError::Parent { parent: block.get_parent(), height: self.height })
    }

    /// `block` must be the next committed block.
    pub fn append_block(&mut self, block: &Block) {
        (self.height, self.hash) = (block.get_height(), block.compute_hash());
        self.next_position = block.get_end_position();
        block.list_headers().for_each(|header| advance_cursor(&mut self.cursors, &self.committee, header));
        self.ledger.append_block(block);
    }

    /// The state after `uncommitted`, which must extend the chain.
    pub(crate) fn create_branch(&self, uncommitted: &[&Block]) -> Branch<'_> {
        let mut state = BranchState {
            next_position: self.next_position,
            cursors: self.cursors.clone(),
            rounds: BTreeSet::new(),
            clock: self.ledger.get_clock(),
        };
        uncommitted.iter().for_each(|block| state.append_block(&self.committee, block));
        self.resume_branch(state)
    }

    /// `state` must be from a branch of the chain at its present height.
    pub(crate) fn resume_branch(&self, state: BranchState) -> Branch<'_> {
        Branch { chain: self, state }
    }
}

fn advance_cursor(cursors: &mut [ProducerCursor], committee: &Committee, header: &BatchHeader) {
    if header.is_lease_fence() {
        cursors.iter_mut().filter(|cursor| cursor.holds_lease).for_each(ProducerCursor::revoke_lease);
    }
    if let Some(cursor) = cursors.get_mut(header.producer.to_usize()) {
        let holds_lease = header.is_lease_fence() || (cursor.holds_lease && header.number.sequence > 0);
        let next = BatchNumber { sequence: header.number.sequence.saturating_add(1), ..header.number };
        *cursor = ProducerCursor { next, last_hash: header.compute_hash(committee), holds_lease };
    }
}

/// What spares a voter some of a block's signature checks. It never changes their result.
#[derive(Default)]
pub(crate) struct Shortcuts<'a> {
    /// By writer.
    pub mac_keys: &'a [WriterMacKey],
    /// The voter's shard of each batch, with its MAC.
    pub shards: &'a [Shard],
    pub attestations: Option<&'a AttestationPool>,
}

impl Shortcuts<'_> {
    fn verify_batch(
        &self,
        committee: &Committee,
        index: usize,
        batch: &SignedBatchHeader,
    ) -> Result<(), BatchError> {
        let mac = self.shards.get(index).map(|shard| shard.writer_mac).unwrap_or_default();
        batch.verify_mac_or_signature(committee, self.mac_keys, &mac)
    }

    fn verify_entries(&self, committee: &Committee, entries: &[BeaconEntry]) -> Result<(), EntryError> {
        self.attestations
            .map_or_else(|| verify_entries(committee, entries), |pool| pool.verify_entries(entries))
    }
}

/// What a child block is checked against.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct BranchState {
    next_position: Position,
    cursors: Vec<ProducerCursor>,
    /// Of the uncommitted blocks.
    rounds: BTreeSet<Round>,
    /// As of the last block, without the headers of its child.
    clock: ChainClock,
}

impl BranchState {
    pub fn append_block(&mut self, committee: &Committee, block: &Block) {
        self.next_position = block.get_end_position();
        self.clock.append_block(block);
        self.rounds.extend(block.list_beacon_entries().map(|entry| entry.round));
        block.list_headers().for_each(|header| advance_cursor(&mut self.cursors, committee, header));
    }
}

/// The committed state with uncommitted blocks on top.
pub(crate) struct Branch<'a> {
    chain: &'a ChainState,
    state: BranchState,
}

impl Branch<'_> {
    pub fn into_state(self) -> BranchState {
        self.state
    }

    pub fn get_next_position(&self) -> Position {
        self.state.next_position
    }

    pub fn get_cursor(&self, producer: ProducerId) -> Option<&ProducerCursor> {
        self.state.cursors.get(producer.to_usize())
    }

    pub fn contains_round(&self, round: Round) -> bool {
        self.state.rounds.contains(&round) || self.chain.ledger.contains_round(round)
    }

    /// Whether the leader may add an entry of `round` to the child at `height`.
    pub fn admits_leader_entry(&self, round: Round, height: Height) -> bool {
        !self.contains_round(round) && self.state.clock.admits_leader_entry(round, height)
    }

    /// A rule for votes alone: the stored chains of earlier releases have such entries.
    pub fn check_leader_entries(&self, block: &Block) -> Result<(), BlockError> {
        let clock = self.state.clock;
        match block
            .beacon_entries
            .iter()
            .find(|entry| !clock.admits_leader_entry(entry.round, block.get_height()))
        {
            Some(entry) => {
                Err(BlockError::DistantRound { round: entry.round, clock_round: clock.get_round() })
            }
            None => Ok(()),
        }
    }

    pub fn append_header(&mut self, header: &BatchHeader) {
        advance_cursor(&mut self.state.cursors, &self.chain.committee, header);
        self.state.rounds.extend(header.beacon_entries.iter().map(|entry| entry.round));
    }

    /// Checks the rank and the contents of a child of this branch.
    pub fn check_block(mut self, block: &Block, shortcuts: &Shortcuts) -> Result<(), BlockError> {
        let committee = &self.chain.committee;
        let (rank, parent_rank) = (block.rank, block.parent_certificate.vote.rank);
        if !rank.is_successor_of(parent_rank) {
            return Err(BlockError::Rank { rank, parent_rank });
        }
        if block.first_position != self.state.next_position {
            return Err(BlockError::Position {
                actual: block.first_position,
                expected: self.state.next_position,
            });
        }
        if block.beacon_entries.len() > MAX_BLOCK_BEACON_ENTRY_COUNT
            || !is_within_block_limits(block.batches.len(), block.sum_payload_bytes())
        {
            return Err(BlockError::Limit);
        }
        for entry in &block.beacon_entries {
            if self.contains_round(entry.round) {
                return Err(BlockError::RepeatedRound(entry.round));
            }
            self.state.rounds.insert(entry.round);
        }
        let mut new_entries = block.beacon_entries.clone();
        for (index, batch) in block.batches.iter().enumerate() {
            let header = &batch.header;
            if !self.get_cursor(header.producer).is_some_and(|cursor| cursor.accepts_header(header)) {
                return Err(BlockError::Sequence { producer: header.producer, number: header.number });
            }
            shortcuts.verify_batch(committee, index, batch)?;
            new_entries
                .extend(header.beacon_entries.iter().filter(|entry| !self.contains_round(entry.round)));
            self.append_header(header);
        }
        Ok(shortcuts.verify_entries(committee, &new_entries)?)
    }
}
