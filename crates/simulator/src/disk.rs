//! One validator's log in memory, with the boundary of its last fsync.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use wildgate_consensus::{ChainState, Restored};
use wildgate_types::{
    Block, CommitProof, Committee, Digest, Height, History, LogRecord, QuorumCertificate, VotingState,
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

#[derive(Default)]
pub(crate) struct SimulatedDisk {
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
                if block.get_height() > Height(1) && !self.blocks.contains_key(&block.get_parent()) {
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
        for _ in self.committed.len() + 1..certificate.vote.height.to_usize() {
            indexes.push(*self.blocks.get(&hash)?);
            hash = self.get_block(indexes[indexes.len() - 1]).get_parent();
        }
        if indexes.is_empty() || (!self.committed.is_empty() && hash != self.committed_hash) {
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

    pub fn sync_records(&mut self) {
        self.synced_count = self.records.len();
    }

    pub fn apply_fault(&mut self, fault: DiskFault, generator: &mut Generator) {
        let kept_count = match fault {
            DiskFault::Keep => return,
            DiskFault::PowerLoss if generator.random() => self.synced_count,
            DiskFault::PowerLoss => generator.random_range(self.synced_count..=self.records.len()),
            DiskFault::Rollback => generator.random_range(0..=self.synced_count),
            DiskFault::Wipe => 0,
        };
        for record in std::mem::take(self).records.into_iter().take(kept_count) {
            self.append_record(record).expect("each record was accepted after the same records before");
        }
        self.sync_records();
    }

    pub fn build_restored(&self, committee: Arc<Committee>) -> Restored {
        let mut chain = ChainState::new(committee);
        self.committed.iter().for_each(|&index| chain.append_block(self.get_block(index)));
        let blocks = self.blocks.values().map(|&index| self.get_block(index));
        Restored {
            chain,
            voting_state: find_voting_state(&self.records).cloned(),
            uncommitted: blocks
                .filter(|block| block.get_height().to_usize() > self.committed.len())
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
        self.committed.get(height.to_usize().checked_sub(1)?).map(|&index| self.get_block(index).clone())
    }
}
