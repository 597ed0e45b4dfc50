//! The log of one stopped node, as a source of blocks, shards and certificates.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use wildgate_node::data_dir::DataDir;
use wildgate_node::role::Role;
use wildgate_payload::{SingleShardEncoder, rebuild_shard, restore_payload};
use wildgate_storage::{Log, LogReader, StorageError};
use wildgate_types::{
    Block, BlockData, Committee, Digest, Height, History, LogRecord, Peer, QuorumCertificate, Recovery,
    ValidatorIndex, VotingState,
};

pub(crate) struct NodeLog {
    pub owner: Peer,
    pub directory: PathBuf,
    pub reader: LogReader,
    /// The highest valid one.
    pub certificate: Option<QuorumCertificate>,
}

impl NodeLog {
    /// `None` for a log that is absent or destroyed, which its node replaces. One that its node would refuse is an
    /// error, because it may have shards that the others lack.
    pub fn open_log(committee: &Committee, data_dir: &DataDir, owner: Peer) -> Result<Option<Self>> {
        let directory = data_dir.get_node_dir(owner);
        let reader = match LogReader::open_with_index_file(&directory, committee.get_network_id()) {
            Ok(reader) => reader,
            Err(StorageError::Io { cause, .. }) if cause.kind() == ErrorKind::NotFound => return Ok(None),
            Err(StorageError::CorruptHeader { .. }) => return Ok(None),
            Err(error) => {
                let (role, index) = Role::split_identity(owner);
                bail!("{role} {index} failed at start-up: {error}")
            }
        };
        let mut certificates: Vec<_> = (reader.list_uncommitted_blocks().into_iter())
            .map(|block| block.parent_certificate)
            .chain(reader.get_voting_state().map(|state| state.highest_certificate))
            .chain(reader.get_latest_proof().map(|proof| proof.certificate))
            .collect();
        certificates.sort_by_key(|certificate| certificate.vote.rank);
        let certificate =
            certificates.into_iter().rfind(|certificate| certificate.verify_quorum(committee).is_ok());
        Ok(Some(Self { owner, directory, reader, certificate }))
    }

    pub fn is_honest(&self, hostile: &BTreeSet<u16>) -> bool {
        !matches!(self.owner, Peer::Validator(index) if hostile.contains(&index.0))
    }

    pub fn get_intact_state(&self) -> Option<VotingState> {
        self.reader.get_voting_state().filter(|state| state.recovery == Recovery::Intact)
    }

    /// The blocks above `height` up to that of `certificate`, which this log must hold.
    pub fn read_blocks(&self, height: Height, certificate: &QuorumCertificate) -> Result<Vec<Block>> {
        let (uncommitted, mut blocks, mut vote) =
            (self.reader.list_uncommitted_blocks(), Vec::new(), certificate.vote);
        while vote.height > height {
            let block = uncommitted.iter().find(|block| block.compute_hash() == vote.block).cloned();
            let block = block
                .or_else(|| self.reader.read_block(vote.height))
                .with_context(|| format!("{} has no block at height {}", self.owner, vote.height))?;
            vote = block.parent_certificate.vote;
            blocks.push(block);
        }
        blocks.reverse();
        Ok(blocks)
    }

    pub fn read_block_data(&self, height: Height, hash: Digest) -> Option<BlockData> {
        self.reader
            .read_block_data(height, hash)
            .inspect_err(|error| tracing::warn!(%height, "{error}"))
            .ok()?
    }

    /// A voter stores the block with its shards. With `may_be_repairing`, it may have only the block again.
    pub fn may_have_voted(&self, block: &Block, may_be_repairing: bool) -> bool {
        let may_lack_shards = may_be_repairing || self.reader.get_damage().damaged_data_count > 0;
        self.get_intact_state().is_none()
            || self.reader.has_block_data(block.get_height(), block.compute_hash())
            || (may_lack_shards
                && (self.reader.get_committed_height() >= block.get_height()
                    || self.reader.list_uncommitted_blocks().contains(block)))
    }

    /// `None` unless this log has the payloads of `block`. That of an undecodable batch is empty.
    pub fn encode_shards(&self, encoder: &SingleShardEncoder<'_>, block: &Block) -> Option<LogRecord> {
        let (height, hash) = (block.get_height(), block.compute_hash());
        let BlockData::Payloads(payloads) = self.read_block_data(height, hash)? else { return None };
        let shards =
            payloads.iter().map(|payload| (!payload.bytes.is_empty()).then(|| encoder.encode_shard(payload)));
        Some(LogRecord::Data { height, block: hash, data: BlockData::Shards(shards.collect::<Option<_>>()?) })
    }

    /// Extends the validator's log in `directory` with this one's chain up to `certificate`. The voting state is written
    /// last, so an interrupted call is repeated.
    pub fn copy_chain(
        &self,
        committee: &Committee,
        directory: &Path,
        certificate: &QuorumCertificate,
        mut data_records: impl Iterator<Item = LogRecord>,
    ) -> Result<()> {
        let (mut log, rank) = (Log::open(directory, committee.get_network_id())?, certificate.vote.rank);
        let timeout_certificate = log.get_voting_state().and_then(|state| state.timeout_certificate);
        let state = VotingState {
            last_voted: rank,
            highest_certificate: certificate.clone(),
            timeout_certificate: timeout_certificate.filter(|timeouts| timeouts.view >= rank.view),
            recovery: Recovery::Intact,
        };
        let (height, mut records, mut commit) = (log.get_committed_height(), Vec::new(), None);
        if let Some(proof) = self.reader.get_latest_proof() {
            records.extend(self.read_blocks(height, &proof.certificate)?.into_iter().map(LogRecord::Block));
            commit = Some(LogRecord::Commit(proof.certificate));
        }
        let height = height.max(self.reader.get_committed_height());
        records.extend(self.read_blocks(height, certificate)?.into_iter().map(LogRecord::Block));
        log.append(&records)?;
        data_records.try_for_each(|record| log.append(&[record]))?;
        // A repeated alignment does not look for missing shards below the commit.
        log.append(&Vec::from_iter(commit.into_iter().chain([LogRecord::VotingState(state)])))?;
        Ok(log.fsync_file()?)
    }
}

/// The shards of `owner` for `block`. `None` if too few of `logs` have valid shards.
pub(crate) fn rebuild_shards(
    committee: &Committee,
    logs: &[NodeLog],
    block: &Block,
    owner: ValidatorIndex,
) -> Option<LogRecord> {
    let (height, hash) = (block.get_height(), block.compute_hash());
    let read_shards = |log: &NodeLog| match (log.owner, log.read_block_data(height, hash)?) {
        (Peer::Validator(index), BlockData::Shards(shards)) => {
            let valid_shards = (block.list_headers().zip(&shards))
                .filter(|(header, shard)| shard.verify_path(committee, header, index).is_ok());
            (valid_shards.count() == block.batches.len()).then_some((index, shards))
        }
        _ => None,
    };
    let sources: Vec<_> =
        logs.iter().filter_map(read_shards).take(committee.get_parameters().data_shards.into()).collect();
    let shards = block.list_headers().enumerate().map(|(batch_index, header)| {
        let shards: Vec<_> =
            sources.iter().map(|(index, shards)| (*index, shards[batch_index].data.clone())).collect();
        Some(rebuild_shard(committee, header, &restore_payload(committee, header, &shards).ok()?, owner))
    });
    Some(LogRecord::Data { height, block: hash, data: BlockData::Shards(shards.collect::<Option<_>>()?) })
}
