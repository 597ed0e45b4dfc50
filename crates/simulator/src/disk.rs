//! One validator's log in memory, with the boundary of its last fsync.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use wildgate_consensus::{ChainState, Checkpoint, Restored};
use wildgate_types::{
    Block, CommitProof, CommittedSegment, Committee, Digest, Height, History, LogRecord, QuorumCertificate,
    VotingState,
};

use crate::Generator;

/// What a crash leaves of a validator's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Only the process ends.
    Keep,
    /// A random suffix of the records after the last fsync is lost.
    PowerLoss,
    /// The log ends at a random earlier record.
    Rollback,
    Wipe,
}

/// The checkpoint from which the validator has joined.
struct Base {
    checkpoint: Vec<u8>,
    height: Height,
    hash: Digest,
    /// The records that were stored together with it, which no rollback removes.
    record_count: usize,
    /// Those up to `height`; empty until they are restored.
    blocks: Vec<Block>,
}

#[derive(Default)]
pub(crate) struct SimulatedDisk {
    /// No peer gets a block up to this height.
    pub removed_height: Height,
    base: Option<Base>,
    records: Vec<LogRecord>,
    synced_count: usize,
    /// These four hold indexes into `records`.
    blocks: BTreeMap<Digest, usize>,
    data: BTreeMap<Digest, usize>,
    committed: Vec<usize>,
    latest_commit: Option<usize>,
    committed_hash: Digest,
}

impl SimulatedDisk {
    /// Fails if `record` breaks the order that the real log requires.
    pub fn append_record(&mut self, record: LogRecord) -> Result<(), String> {
        let index = self.records.len();
        match &record {
            LogRecord::Block(block) => {
                if block.get_height() > self.get_base_height().get_next()
                    && !self.blocks.contains_key(&block.get_parent())
                {
                    return Err(format!("the block of rank {} precedes its parent in the log", block.rank));
                }
                self.blocks.entry(block.compute_hash()).or_insert(index);
            }
            LogRecord::Data { block, height, .. } => {
                if !self.blocks.contains_key(block) {
                    return Err(format!("the data at height {height} precedes its block in the log"));
                }
                self.data.entry(*block).or_insert(index);
            }
            LogRecord::VotingState(_) => {}
            LogRecord::Commit(certificate) => {
                self.commit_blocks(certificate).ok_or_else(|| {
                    format!(
                        "the commit certificate of rank {} does not extend the log",
                        certificate.vote.rank
                    )
                })?;
                self.latest_commit = Some(index);
            }
        }
        self.records.push(record);
        Ok(())
    }

    fn commit_blocks(&mut self, certificate: &QuorumCertificate) -> Option<()> {
        let mut hash = self.get_block(*self.blocks.get(&certificate.vote.block)?).get_parent();
        let mut indexes = Vec::new();
        for _ in self.get_committed_height().to_usize() + 1..certificate.vote.height.to_usize() {
            indexes.push(*self.blocks.get(&hash)?);
            hash = self.get_block(indexes[indexes.len() - 1]).get_parent();
        }
        if indexes.is_empty() || (self.get_committed_height() > Height(0) && hash != self.committed_hash) {
            return None;
        }
        self.committed.extend(indexes.into_iter().rev());
        self.committed_hash = certificate.vote.parent;
        Some(())
    }

    fn get_block(&self, index: usize) -> &Block {
        let LogRecord::Block(block) = &self.records[index] else { unreachable!("record {index} is a block") };
        block
    }

    pub fn get_base_height(&self) -> Height {
        self.base.as_ref().map_or(Height(0), |base| base.height)
    }

    /// That of the highest block, committed or not.
    pub fn get_stored_height(&self) -> Height {
        self.blocks.values().map(|&index| self.get_block(index).get_height()).max().unwrap_or_default()
    }

    pub fn get_committed_height(&self) -> Height {
        Height(self.get_base_height().0 + self.committed.len() as u64)
    }

    /// Replaces the chain, and keeps the voting state.
    pub fn install_checkpoint(
        &mut self,
        checkpoint: Vec<u8>,
        commit: CommittedSegment,
    ) -> Result<(), String> {
        let (parent, CommitProof { child, certificate }) =
            (commit.blocks[0].parent_certificate.vote, commit.proof);
        let state = find_voting_state(&self.records).cloned().map(LogRecord::VotingState);
        let blocks = commit.blocks.into_iter().chain([child]).map(LogRecord::Block);
        let records: Vec<_> = blocks.chain([LogRecord::Commit(certificate)]).chain(state).collect();
        let base = Base {
            checkpoint,
            height: parent.height,
            hash: parent.block,
            record_count: records.len(),
            blocks: Vec::new(),
        };
        self.replace_content(Some(base), records)
    }

    fn replace_content(&mut self, base: Option<Base>, records: Vec<LogRecord>) -> Result<(), String> {
        *self = Self {
            committed_hash: base.as_ref().map(|base| base.hash).unwrap_or_default(),
            removed_height: self.removed_height,
            base,
            ..Self::default()
        };
        records.into_iter().try_for_each(|record| self.append_record(record))?;
        self.sync_records();
        Ok(())
    }

    /// `blocks` are the chain from height 1.
    pub fn restore_blocks<'a>(&mut self, blocks: impl Iterator<Item = &'a Block>) {
        if let Some(base) = &mut self.base {
            base.blocks = blocks.take(base.height.to_usize()).cloned().collect();
        }
    }

    /// The state at `height`, from `checkpoint` or else from genesis.
    pub fn replay_blocks(
        &self,
        committee: &Arc<Committee>,
        checkpoint: Option<&[u8]>,
        height: Height,
    ) -> Checkpoint {
        let mut state = match checkpoint {
            Some(bytes) => {
                Checkpoint::decode_state(committee.clone(), None, bytes).expect("a validator encoded it")
            }
            None => Checkpoint::new(committee.clone(), None),
        };
        for height in state.chain.get_height().0 + 1..=height.0 {
            state.append_block(
                self.find_committed_block(Height(height)).expect("the block is above the base"),
            );
        }
        state
    }

    /// What the validator has stored when it sealed `height`. It is computed only when it is read.
    pub fn build_checkpoint(&self, committee: &Arc<Committee>, height: Height) -> Vec<u8> {
        self.replay_blocks(committee, self.base.as_ref().map(|base| &base.checkpoint[..]), height)
            .encode_state()
    }

    pub fn sync_records(&mut self) {
        self.synced_count = self.records.len();
    }

    pub fn apply_fault(&mut self, fault: DiskFault, generator: &mut Generator) {
        let kept_count = match fault {
            DiskFault::Keep => return,
            DiskFault::PowerLoss if generator.random() => self.synced_count,
            DiskFault::PowerLoss => generator.random_range(self.synced_count..=self.records.len()),
            DiskFault::Rollback => generator
                .random_range(self.base.as_ref().map_or(0, |base| base.record_count)..=self.synced_count),
            DiskFault::Wipe => 0,
        };
        let (base, mut records) = (self.base.take(), std::mem::take(&mut self.records));
        records.truncate(kept_count);
        self.replace_content(base.filter(|_| fault != DiskFault::Wipe), records)
            .expect("each record was accepted after the same records before");
    }

    pub fn build_restored(&self, chain: ChainState) -> Restored {
        let blocks = self.blocks.values().map(|&index| self.get_block(index));
        Restored {
            chain,
            voting_state: find_voting_state(&self.records).cloned(),
            uncommitted: blocks
                .filter(|block| block.get_height() > self.get_committed_height())
                .cloned()
                .collect(),
        }
    }

    pub fn find_synced_state(&self) -> Option<&VotingState> {
        find_voting_state(&self.records[..self.synced_count])
    }

    pub fn find_block(&self, hash: &Digest) -> Option<&Block> {
        self.blocks.get(hash).map(|&index| self.get_block(index))
    }

    fn find_committed_block(&self, height: Height) -> Option<&Block> {
        match height.to_usize().checked_sub(self.get_base_height().get_next().to_usize()) {
            Some(offset) => self.committed.get(offset).map(|&index| self.get_block(index)),
            None => self.base.as_ref()?.blocks.get(height.to_usize().checked_sub(1)?),
        }
    }

    /// Whether the block with `hash` is fsynced, and its shards too if it has batches.
    pub fn is_block_synced(&self, hash: &Digest) -> bool {
        let is_synced = |index: Option<&usize>| index.is_some_and(|&index| index < self.synced_count);
        is_synced(self.blocks.get(hash))
            && (is_synced(self.data.get(hash))
                || self.find_block(hash).is_some_and(|block| block.batches.is_empty()))
    }
}

fn find_voting_state(records: &[LogRecord]) -> Option<&VotingState> {
    records.iter().rev().find_map(|record| match record {
        LogRecord::VotingState(state) => Some(state),
        _ => None,
    })
}

impl History for SimulatedDisk {
    fn get_latest_proof(&self) -> Option<CommitProof> {
        let LogRecord::Commit(certificate) = &self.records[self.latest_commit?] else { return None };
        Some(CommitProof {
            child: self.find_block(&certificate.vote.block)?.clone(),
            certificate: certificate.clone(),
        })
    }

    fn read_block(&self, height: Height) -> Option<Block> {
        self.find_committed_block(height).filter(|_| height > self.removed_height).cloned()
    }
}
