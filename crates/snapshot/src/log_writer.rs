//! Writes a chain to new logs: each validator's shards, and the payloads for the gateways.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use wildgate_checkpoint::{SegmentLimits, seal_segments};
use wildgate_control::DataDir;
use wildgate_control::settings::Settings;
use wildgate_control::snapshot::SnapshotManifest;
use wildgate_payload::{encode_shards, verify_payload};
use wildgate_storage::Log;
use wildgate_types::{
    Block, BlockData, Committee, Digest, Height, LogRecord, Peer, Recovery, ShardSet, StoredPayload,
    VotingState,
};

use crate::archived_keys::ArchivedKeys;
use crate::archived_records::create_archive_writer;
use crate::chain::{Chain, FullBlock};

/// A window ends with the block that reaches either limit. They bound the memory of the restore and of each replay.
const MAX_WINDOW_BLOCK_COUNT: usize = 128;
const MAX_WINDOW_PAYLOAD_BYTES: usize = 8 << 20;

#[derive(Clone, Copy)]
pub(crate) enum RestoreTarget<'a> {
    Network(&'a DataDir, &'a Settings),
    /// A machine's directory also serves to replace that machine, whose validators must then know that they have lost
    /// votes. At a first start they derive the state from the log.
    Machines,
}

struct EncodedBlock {
    block: Block,
    hash: Digest,
    shard_sets: Vec<ShardSet>,
    payloads: Vec<StoredPayload>,
}

impl EncodedBlock {
    fn new(committee: &Committee, FullBlock { block, payloads }: FullBlock) -> Result<Self> {
        let shard_sets: Vec<_> = payloads.iter().map(|payload| encode_shards(committee, payload)).collect();
        for ((header, shards), payload) in block.list_headers().zip(&shard_sets).zip(&payloads) {
            ensure!(
                shards.get_root() == header.shards_root && payload.len() == header.payload_size as usize,
                "a payload at height {} does not match its header",
                block.get_height()
            );
        }
        let batches = block.list_headers().zip(payloads);
        let payloads =
            batches.map(|(header, payload)| verify_payload(committee, header, payload).1).collect();
        Ok(Self { hash: block.compute_hash(), block, shard_sets, payloads })
    }

    /// `None` if the block has no batches. A gateway stores only committed payloads, and the archive has those
    /// up to `audited_height`.
    fn build_data(&self, owner: Peer, audited_height: Height, committed_height: Height) -> Option<LogRecord> {
        let height = self.block.get_height();
        let data = match owner {
            _ if self.payloads.is_empty() || height <= audited_height => return None,
            Peer::Validator(index) => {
                BlockData::Shards(self.shard_sets.iter().map(|set| set.build_shard(index)).collect())
            }
            _ if height > committed_height => return None,
            _ => BlockData::Payloads(self.payloads.clone()),
        };
        Some(LogRecord::Data { height, block: self.hash, data })
    }
}

/// Reads the blocks that follow `parent`, which is a height and its hash.
fn read_window(
    committee: &Committee,
    chain: &mut Chain,
    parent: (Height, Digest),
) -> Result<Vec<EncodedBlock>> {
    let ((mut height, mut hash), mut blocks, mut byte_count) = (parent, Vec::new(), 0);
    while height < chain.highest_certificate.vote.height
        && blocks.len() < MAX_WINDOW_BLOCK_COUNT
        && byte_count < MAX_WINDOW_PAYLOAD_BYTES
    {
        height = height.get_next();
        let full_block = chain.read_verified_block(committee, height, hash)?;
        hash = full_block.block.compute_hash();
        byte_count += full_block.block.sum_payload_bytes();
        blocks.push(full_block);
    }
    blocks.into_par_iter().map(|block| EncodedBlock::new(committee, block)).collect()
}

/// Durably creates the log of each of `nodes` in its directory. Returns the number of records.
pub(crate) fn write_logs(
    committee: &Committee,
    manifest: &SnapshotManifest,
    mut chain: Chain,
    nodes: &[(Peer, PathBuf)],
    target: RestoreTarget,
) -> Result<u64> {
    let (network_id, committed_height) = (committee.get_network_id(), chain.get_committed_height());
    let (prefix, audited_height) =
        (manifest.get_first_prefix(), manifest.list_prefix_heights().last().unwrap_or_default());
    let mut parent = prefix.map_or((Height(0), network_id), |prefix| (prefix.height, prefix.hash));
    let create_log = |(owner, directory): &(Peer, PathBuf)| {
        if let Some(prefix) = prefix {
            Log::open(directory, network_id)?.replace_chain(*owner, parent, &prefix.checkpoint, &[])?;
        }
        Ok((*owner, Mutex::new(Log::open(directory, network_id)?)))
    };
    let logs: Vec<_> = nodes.par_iter().map(create_log).collect::<Result<_>>()?;
    let (start_height, mut record_count) = (parent.0, 0);
    let (mut archive, mut limits) = (None, None);
    if let RestoreTarget::Network(data_dir, settings) = target {
        if audited_height > start_height {
            archive = Some((
                create_archive_writer(data_dir, &settings.scenario, network_id)?,
                ArchivedKeys::read_from(data_dir, &settings.scenario, audited_height)?,
            ));
        }
        if settings.scenario.retain.is_some() {
            let committee = Committee::new(manifest.genesis.clone())?.into();
            limits =
                Some(SegmentLimits { committee, segment_bytes: settings.compute_tuning().segment_bytes });
        }
    }
    // Sealing one long file later would take a second copy of it, for which `retain` has no room.
    let seal_log = |owner: Peer, log: &Mutex<Log>| {
        let reader = log.lock().get_reader();
        let is_full = |limits: &&SegmentLimits| {
            limits.compute_fill(reader.get_sealed_height(), reader.measure_unsealed()) >= 1.0
        };
        limits
            .as_ref()
            .filter(is_full)
            .map_or(Ok(()), |limits| seal_segments(log, owner, reader.get_directory(), limits))
    };
    while let window = read_window(committee, &mut chain, parent)?
        && let Some(last) = window.last()
    {
        (parent, record_count) = ((last.block.get_height(), last.hash), last.block.get_end_position().0);
        // Its signature may be forged, but the verified certificate replaces it at the end.
        let commit = window.iter().map(|encoded| &encoded.block.parent_certificate).rfind(|certificate| {
            certificate.vote.get_committed_height().is_some_and(|height| {
                height < committed_height && (prefix.is_none() || height > start_height)
            })
        });
        if let Some((archive, keys)) = &mut archive {
            for EncodedBlock { block, payloads, .. } in
                window.iter().filter(|encoded| encoded.block.get_height() <= audited_height)
            {
                if !payloads.is_empty() {
                    archive.append_payloads(block, payloads)?;
                    keys.add_block(block, payloads);
                }
                if manifest.list_prefix_heights().any(|height| height == block.get_height()) {
                    archive.finish_file()?;
                }
            }
        }
        logs.par_iter().try_for_each(|(owner, log)| {
            let blocks = window.iter().map(|encoded| LogRecord::Block(encoded.block.clone()));
            let data = window
                .iter()
                .filter_map(|encoded| encoded.build_data(*owner, audited_height, committed_height));
            log.lock()
                .append(&Vec::from_iter(blocks.chain(data).chain(commit.cloned().map(LogRecord::Commit))))?;
            seal_log(*owner, log)
        })?;
    }
    archive.map_or(Ok(()), |(_, keys)| keys.write_file())?;
    let Chain { highest_certificate, commit_certificate, .. } = chain;
    let last_voted = highest_certificate.vote.rank;
    let state = VotingState {
        last_voted,
        highest_certificate,
        timeout_certificate: None,
        recovery: Recovery::Intact,
        vote_signature: None,
    };
    logs.par_iter().try_for_each(|(owner, log)| {
        let mut log = log.lock();
        let has_state = matches!(target, RestoreTarget::Network(..)) && matches!(owner, Peer::Validator(_));
        let commit = commit_certificate.clone().map(LogRecord::Commit);
        // A frame after an fsync lets a replay distinguish damage to the earlier ones from a torn write.
        log.fsync_file()?;
        log.append(&Vec::from_iter(
            commit.into_iter().chain(has_state.then(|| LogRecord::VotingState(state.clone()))),
        ))?;
        log.fsync_file()
    })?;
    Ok(record_count)
}
