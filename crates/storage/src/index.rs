//! The state that a log's frames add up to. Appending and replaying apply the same entries to it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use wildgate_types::{Block, CommitProof, Digest, Height, QuorumCertificate, VotingState};

use crate::frame::{Entry, Location};
use crate::height_table::{HeightEntry, HeightTable};
use crate::overwrite_check::OverwriteCheck;

pub const NO_BATCHES: Location = Location { offset: 0, body_size: 0 };
pub const MISSING_DATA: Location = Location { offset: 0, body_size: 1 };

pub enum EntryError {
    UnlinkedCommit(Height),
    HeightTable(io::Error),
}

struct UncommittedBlock {
    block: Block,
    entry: HeightEntry,
}

/// The size of consecutive blocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct ChainSize {
    pub block_count: u64,
    pub block_bytes: u64,
    pub payload_bytes: u64,
}

impl ChainSize {
    pub fn add_block(&mut self, block: &Block) {
        self.block_count += 1;
        self.block_bytes += block.count_encoded_bytes() as u64;
        self.payload_bytes += block.sum_payload_bytes() as u64;
    }
}

pub struct Index {
    base_height: Height,
    /// Entry `i` is height `base_height + i + 1`.
    pub heights: HeightTable,
    /// Of the blocks of `heights`.
    pub committed_size: ChainSize,
    pub committed_hash: Digest,
    pub latest_proof: Option<CommitProof>,
    pub voting_state: Option<VotingState>,
    /// The number of `heights` with `MISSING_DATA`.
    pub missing_count: usize,
    /// No lower height has `MISSING_DATA`.
    missing_floor: Height,
    /// Consensus bounds these; each is dropped when its height is committed.
    uncommitted: BTreeMap<(Height, Digest), Box<UncommittedBlock>>,
    pub overwrite_check: OverwriteCheck,
}

impl Index {
    pub fn new(base_height: Height, base_hash: Digest, heights: HeightTable) -> Self {
        Self {
            base_height,
            heights,
            committed_size: ChainSize::default(),
            committed_hash: base_hash,
            latest_proof: None,
            voting_state: None,
            missing_count: 0,
            missing_floor: base_height.get_next(),
            uncommitted: BTreeMap::new(),
            overwrite_check: OverwriteCheck::default(),
        }
    }

    pub fn get_committed_height(&self) -> Height {
        Height(self.base_height.0 + self.heights.count_entries() as u64)
    }

    /// `None` if `height` is sealed, or not committed.
    pub fn read_entry(&mut self, height: Height) -> io::Result<Option<HeightEntry>> {
        self.locate_height(height).map_or(Ok(None), |index| self.heights.read_entry(index))
    }

    fn locate_height(&self, height: Height) -> Option<usize> {
        height.to_usize().checked_sub(self.base_height.get_next().to_usize())
    }

    /// The lowest `limit` heights from `first_height` on that have `MISSING_DATA`, or whose entry cannot be read.
    pub fn list_missing_heights(&mut self, first_height: Height, limit: usize) -> Vec<Height> {
        let heights = (first_height.max(self.missing_floor).0..=self.get_committed_height().0).map(Height);
        let limit = limit.min(self.missing_count);
        heights
            .filter(
                |&height| !matches!(self.read_entry(height), Ok(Some(entry)) if entry.data != MISSING_DATA),
            )
            .take(limit)
            .collect()
    }

    /// The blocks that descend from the committed block, parents first.
    pub fn list_uncommitted_blocks(&self) -> Vec<Block> {
        let mut linked = BTreeSet::from([self.committed_hash]);
        let blocks = self.uncommitted.iter().filter(|((_, hash), uncommitted)| {
            linked.contains(&uncommitted.block.get_parent()) && linked.insert(*hash)
        });
        blocks.map(|(_, uncommitted)| uncommitted.block.clone()).collect()
    }

    /// Also those that do not descend from the committed block, by height.
    pub fn list_stored_uncommitted_blocks(&self) -> Vec<Block> {
        self.uncommitted.values().map(|uncommitted| uncommitted.block.clone()).collect()
    }

    pub fn get_uncommitted_entry(&self, height: Height, hash: Digest) -> Option<HeightEntry> {
        self.uncommitted.get(&(height, hash)).map(|uncommitted| uncommitted.entry)
    }

    /// Passes each block that `entry` commits to `visit_block`. An entry that fails has no effect.
    pub fn apply_entry(
        &mut self,
        location: Location,
        entry: Entry,
        visit_block: impl FnMut(&Block),
    ) -> Result<(), EntryError> {
        self.overwrite_check.record_frame(location.offset);
        match entry {
            Entry::Block(block) => self.insert_block(location, block),
            Entry::Data { height, block } => {
                self.attach_data(location, height, block).map_err(EntryError::HeightTable)?
            }
            Entry::VotingState(state) => self.voting_state = state,
            Entry::Commit(certificate) => return self.commit_blocks(certificate, visit_block),
        }
        Ok(())
    }

    /// `height` must be committed and have batches.
    pub fn set_data(&mut self, height: Height, location: Location) -> io::Result<()> {
        if let Some(index) = self.locate_height(height)
            && let Some(previous) = self.heights.replace_data(index, location)?
        {
            self.missing_count -= usize::from(previous == MISSING_DATA);
            self.count_if_missing(height, location);
        }
        Ok(())
    }

    fn count_if_missing(&mut self, height: Height, data: Location) {
        if data == MISSING_DATA {
            self.missing_floor =
                if self.missing_count == 0 { height } else { self.missing_floor.min(height) };
            self.missing_count += 1;
        }
    }

    fn insert_block(&mut self, location: Location, block: Block) {
        if block.get_height() > self.get_committed_height() {
            let data = if block.batches.is_empty() { NO_BATCHES } else { MISSING_DATA };
            let hash = block.compute_hash();
            let entry = HeightEntry { block_hash: hash.0, block: location, data };
            self.uncommitted
                .entry((block.get_height(), hash))
                .or_insert(Box::new(UncommittedBlock { block, entry }));
        }
    }

    fn attach_data(&mut self, location: Location, height: Height, hash: Digest) -> io::Result<()> {
        if let Some(uncommitted) = self.uncommitted.get_mut(&(height, hash)) {
            if uncommitted.entry.data != NO_BATCHES {
                uncommitted.entry.data = location;
            }
        } else if self
            .read_entry(height)?
            .is_some_and(|entry| entry.data != NO_BATCHES && entry.block_hash == hash.0)
        {
            self.set_data(height, location)?;
        }
        Ok(())
    }

    fn commit_blocks(
        &mut self,
        certificate: QuorumCertificate,
        mut visit_block: impl FnMut(&Block),
    ) -> Result<(), EntryError> {
        let vote = certificate.vote;
        let Some(height) = vote.get_committed_height().filter(|height| *height > self.get_committed_height())
        else {
            return Ok(());
        };
        let get_block = |key| self.uncommitted.get(&key).ok_or(EntryError::UnlinkedCommit(height));
        let child = get_block((vote.height, vote.block))?.block.clone();
        let (mut ancestors, mut hash) = (Vec::new(), child.get_parent());
        for ancestor_height in (self.get_committed_height().0 + 1..=height.0).rev() {
            let ancestor = get_block((Height(ancestor_height), hash))?;
            ancestors.push(ancestor);
            hash = ancestor.block.get_parent();
        }
        if hash != self.committed_hash {
            return Err(EntryError::UnlinkedCommit(height));
        }
        for ancestor in ancestors.iter().rev() {
            self.committed_size.add_block(&ancestor.block);
            visit_block(&ancestor.block);
        }
        for entry in ancestors.iter().rev().map(|ancestor| ancestor.entry).collect::<Vec<_>>() {
            self.heights.push_entry(entry);
            self.count_if_missing(self.get_committed_height(), entry.data);
        }
        // One append can have the blocks of 100,000 commits before the first of them, so this must not visit all.
        while let Some(lowest) = self.uncommitted.first_entry().filter(|lowest| lowest.key().0 <= height) {
            lowest.remove();
        }
        self.committed_hash = child.get_parent();
        self.latest_proof = Some(CommitProof { child, certificate });
        Ok(())
    }
}
