//! The longest chain whose records the logs of a directory have, even if those are from different moments.

use anyhow::{Context, Result, bail, ensure};
use wildgate_control::directory_marker::read_creation_time;
use wildgate_control::history::MachineHistory;
use wildgate_control::{ConfirmedBlock, NetworkDescriptor};
use wildgate_directory::data_dir::DataDir;
use wildgate_payload::restore_payload;
use wildgate_storage::LOG_FILE_NAME;
use wildgate_types::counts::{format_count, select_form};
use wildgate_types::{Blob, Block, BlockData, CommitProof, Height, History, Peer, QuorumCertificate};

use crate::archived_records::ArchivedRecords;
use crate::chain::{Chain, FullBlock};
use crate::node_log::NodeLog;
use crate::stored_logs::{StoredLogs, UNCLEAN_COPY_CAUSE, list_confirmed_blocks};

/// The blocks up to the highest certificate of one log.
struct CertifiedBlocks<'a> {
    log: &'a NodeLog,
    /// They have one history, and supply the old blocks that `log` lacks.
    all_logs: &'a [NodeLog],
    /// Those above the log's committed height, in descending order.
    uncommitted_blocks: Vec<Block>,
}

impl<'a> CertifiedBlocks<'a> {
    fn new(log: &'a NodeLog, all_logs: &'a [NodeLog]) -> Self {
        let find_block = |certificate: &QuorumCertificate| {
            let vote =
                Some(certificate.vote).filter(|vote| vote.height > log.reader.get_committed_height())?;
            log.find_block(vote.height, vote.block)
        };
        let last_block = log.certificate.as_ref().and_then(find_block);
        let blocks = std::iter::successors(last_block, |block| find_block(&block.parent_certificate));
        Self { log, all_logs, uncommitted_blocks: blocks.collect() }
    }

    fn read_block(&self, height: Height) -> Option<Block> {
        let uncommitted_block = self.uncommitted_blocks.iter().find(|block| block.get_height() == height);
        let mut logs = [self.log]
            .into_iter()
            .chain(self.all_logs.iter().filter(|_| height <= self.log.reader.get_sealed_height()));
        uncommitted_block.cloned().or_else(|| logs.find_map(|log| log.reader.read_block(height)))
    }

    /// The certificates of `max_height` and below, in descending order. A hostile leader may have forged any but the highest.
    fn list_certificates(&self, max_height: Height) -> impl Iterator<Item = QuorumCertificate> {
        (1..=max_height.0).rev().map(Height).filter_map(|height| match &self.log.certificate {
            Some(certificate) if certificate.vote.height == height => Some(certificate.clone()),
            _ => Some(self.read_block(height.get_next())?.parent_certificate),
        })
    }
}

/// Releases up to 0.4.0 wrote no marker, so only their `network.json` shows such a copy.
fn is_running_copy(data_dir: &DataDir, history: &MachineHistory) -> Result<bool> {
    let path = data_dir.get_path();
    let is_earlier_copy = history.marker.is_none()
        && NetworkDescriptor::read_from(path).is_ok_and(|file| file.is_running_copy(path));
    Ok(is_earlier_copy || history.is_unclean_copy(data_dir)?)
}

impl StoredLogs {
    pub fn has_records(&self, block: &Block) -> bool {
        let (height, hash) = (block.get_height(), block.compute_hash());
        let holders = self.logs.iter().filter(|log| log.reader.has_block_data(height, hash));
        let required_count = self.committee.get_parameters().data_shards;
        block.batches.is_empty()
            || (1..)
                .zip(holders)
                .any(|(count, log)| count == required_count || matches!(log.owner, Peer::Producer(_)))
    }

    /// Whether the program that made this copy has created a log before `confirmed-blocks/`. Those names may then be of
    /// records that were confirmed during the copy, which no copy needs to have.
    fn precedes_confirmations(&self, data_dir: &DataDir) -> Result<bool> {
        let confirmation_time = read_creation_time(&data_dir.get_confirmation_dir())?;
        for log in &self.logs {
            let log_time = read_creation_time(&data_dir.get_node_dir(log.owner).join(LOG_FILE_NAME))?;
            if log_time.is_some() && log_time < confirmation_time {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// From the validators' shards, or from a gateway's copy if too few are valid.
    fn read_payloads(&self, block: &Block) -> Result<Vec<Blob>> {
        let (height, hash) = (block.get_height(), block.compute_hash());
        let required_count = usize::from(self.committee.get_parameters().data_shards);
        let mut shards_by_batch = vec![Vec::new(); block.batches.len()];
        for log in &self.logs {
            if shards_by_batch.iter().all(|shards| shards.len() >= required_count) {
                break;
            }
            match (log.owner, log.reader.read_block_data(height, hash)?) {
                (Peer::Validator(owner), Some(BlockData::Shards(shards))) => {
                    for ((header, shard), collected) in
                        block.list_headers().zip(shards).zip(&mut shards_by_batch)
                    {
                        let is_valid = shard.verify_path(&self.committee, header, owner).is_ok();
                        collected.extend(is_valid.then_some((owner, shard.data)));
                    }
                }
                (_, Some(BlockData::Payloads(payloads))) => {
                    return Ok(payloads.into_iter().map(|payload| payload.bytes).collect());
                }
                _ => {}
            }
        }
        let batches = block.list_headers().zip(shards_by_batch);
        batches.map(|(header, shards)| Ok(restore_payload(&self.committee, header, &shards)?)).collect()
    }

    pub fn read_committed_block(&self, height: Height) -> Result<Block> {
        let block = self.logs.iter().find_map(|log| log.reader.read_block(height));
        block.with_context(|| format!("no log has an intact block at height {height}"))
    }

    /// Returns the chain above `start_height`, and why it may lack confirmed records. Fails if it is known to lack some.
    pub fn select_chain(
        &self,
        data_dir: &DataDir,
        start_height: Height,
        archived: ArchivedRecords,
    ) -> Result<(Chain<'_>, Option<String>)> {
        let committee = &self.committee;
        let longest = self.find_longest().or(self.logs.first());
        let blocks = CertifiedBlocks::new(
            longest.context("the network cannot recover: no node has a log")?,
            &self.logs,
        );
        let certified_height = blocks.log.get_certified_height();
        let is_restorable = |height: &Height| {
            blocks
                .read_block(*height)
                .is_some_and(|block| archived.contains_height(*height) || self.has_records(&block))
        };
        let max_height = (start_height.0 + 1..=certified_height.0)
            .map(Height)
            .take_while(is_restorable)
            .last()
            .unwrap_or_default();
        let highest_certificate = (blocks.list_certificates(max_height))
            .find(|certificate| certificate.verify_quorum(committee).is_ok())
            .unwrap_or_else(|| QuorumCertificate::create_genesis(committee).into_inner());
        let end_height = highest_certificate.vote.height;
        let commit_certificate = blocks.list_certificates(end_height).find(|certificate| {
            let create_proof = |child| CommitProof { child, certificate: certificate.clone() };
            let proof = blocks.read_block(certificate.vote.height).map(create_proof);
            proof.is_some_and(|proof| proof.verify_commit(committee).is_ok())
        });

        ensure!(
            start_height == Height(0) || end_height > start_height.get_next(),
            "the network cannot recover: too few logs have the records after height {start_height}, where its history starts"
        );

        let history = MachineHistory::read_from(data_dir)?;
        let is_missing = |confirmed: &ConfirmedBlock| {
            let block = blocks.read_block(confirmed.height).filter(|_| confirmed.height <= end_height);
            confirmed.height > start_height
                && block.is_none_or(|block| block.compute_hash() != confirmed.hash)
        };
        // The other files of a running network's copy can be later than its logs, and so prove no loss.
        let incompleteness_cause = if is_running_copy(data_dir, &history)? {
            if let Some(block) =
                history.list_launch_confirmations(data_dir)?.into_iter().max().filter(is_missing)
                && !self.precedes_confirmations(data_dir)?
            {
                bail!(
                    "it lacks confirmed records: {} {} confirmed up to height {}, and its logs lack that block or records \
                     up to it; copy it again with `rsync --checksum`, or delete {} to restore only the earlier records",
                    format_count(block.record_count, "record"),
                    select_form(block.record_count, "was", "were"),
                    block.height,
                    data_dir.get_confirmation_dir().display()
                );
            }
            Some(UNCLEAN_COPY_CAUSE.to_owned())
        } else {
            if let Some(block) =
                list_confirmed_blocks(data_dir, &history)?.into_iter().max().filter(is_missing)
            {
                bail!(
                    "the network cannot recover: {} {} confirmed up to height {}, and the logs lack that block \
                     or records up to it",
                    format_count(block.record_count, "record"),
                    select_form(block.record_count, "was", "were"),
                    block.height
                );
            }
            ensure!(
                end_height == certified_height,
                "the network cannot recover: too few logs have the records of height {}, which may be confirmed",
                max_height.get_next()
            );
            self.find_loss(&history, Vec::new())
        };
        let read_block = Box::new(move |height| {
            let block = blocks.read_block(height).context("the block is damaged")?;
            let payloads = if archived.contains_height(height) {
                let payloads = archived.read_payloads(&block)?.context("its records are damaged")?;
                payloads.into_iter().map(|payload| payload.bytes).collect()
            } else {
                self.read_payloads(&block)?
            };
            Ok(FullBlock { payloads, block })
        });
        Ok((Chain { highest_certificate, commit_certificate, read_block }, incompleteness_cause))
    }
}
