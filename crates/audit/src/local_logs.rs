//! Reads the nodes' logs from a data directory, whether or not the nodes are running.
//!
//! Shards prove themselves, so any validator's are used. A hostile validator's or a gateway's chain
//! counts only with a valid commit proof: it can be the only holder of the proof behind a receipt.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use rayon::prelude::*;
use wildgate_control::history::MachineHistory;
use wildgate_control::lock::is_running;
use wildgate_control::{DataDir, NetworkDescriptor};
use wildgate_directory::receipt_file::{has_last_receipt, read_receipt_height};
use wildgate_payload::restore_payload;
use wildgate_snapshot::ArchivedRecords;
use wildgate_storage::{LogChain, LogReader, StorageError};
use wildgate_types::counts::format_count;
use wildgate_types::{
    BatchHeader, Blob, Block, BlockData, CommitProof, Committee, Digest, Height, History, Peer, ProducerId,
    Recovery, ValidatorIndex,
};

use crate::Promise;
use crate::confirmations::read_history;
use crate::network_logs::{Head, NetworkLogs};
use crate::receipt_height::{PROOF_TIMEOUT, fetch_gateway_heights};
use crate::report::AuditError;
use crate::stored_votes::aggregate_stored_votes;

const REOPEN_INTERVAL: Duration = Duration::from_millis(50);

struct NodeLog {
    owner: Peer,
    reader: LogReader,
}

pub struct LocalLogs {
    committee: Arc<Committee>,
    /// Validators in index order, which puts the shards that need no decoding first.
    logs: Vec<NodeLog>,
    longest: LogChain,
    heads: Vec<Head>,
    receipt_height: Height,
    /// Whether the logs were copied from a running network, and so are from different moments.
    is_running_copy: bool,
    archived: ArchivedRecords,
}

/// `Ok(Err(_))` describes a log that is absent or destroyed, which the promises allow.
fn open_log(
    committee: &Committee,
    data_dir: &DataDir,
    owner: Peer,
) -> Result<Result<NodeLog, String>, AuditError> {
    match LogReader::open(&data_dir.get_node_dir(owner), committee.get_network_id()) {
        Ok(reader) => Ok(Ok(NodeLog { owner, reader })),
        Err(StorageError::Io { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
            Ok(Err(format!("{owner} has no log")))
        }
        Err(error @ (StorageError::Io { .. } | StorageError::FormatVersion { .. }))
            if matches!(owner, Peer::Validator(_)) =>
        {
            Err(error.into())
        }
        Err(error) => Ok(Err(format!("the log of {owner} is unusable: {error}"))),
    }
}

fn describe_damage(NodeLog { owner, reader }: &NodeLog) -> Option<String> {
    let damage = reader.get_damage();
    match (damage.corrupt_offset, damage.damaged_data_count) {
        (Some(offset), _) => Some(format!("the log of {owner} is corrupt from byte {offset}")),
        (None, 0) => None,
        (None, count) => {
            Some(format!("the log of {owner} has damaged data for {}", format_count(count as u64, "block")))
        }
    }
}

impl LocalLogs {
    /// Waits until a log has the proofs that the gateways have verified, or that a lost log may have had.
    pub fn open_logs(
        committee: &Arc<Committee>,
        data_dir: &DataDir,
        descriptor: &NetworkDescriptor,
        hostile_validators: &[ValidatorIndex],
        notes: &mut Vec<String>,
    ) -> Result<Self, AuditError> {
        let (gateways, mut receipt_height) = (fetch_gateway_heights(data_dir.get_path(), descriptor)?, None);
        let mut history = read_history(data_dir)?;
        // The only commit proof behind a receipt can be lost with no vote, so that its log still looks intact.
        for gateway in &descriptor.gateways {
            let directory = data_dir.get_node_dir(Peer::Producer(ProducerId(gateway.index)));
            history.has_durable_proofs &= gateway.data_dir.is_some() && has_last_receipt(&directory)?;
        }
        let mut stored_height = read_receipt_height(data_dir, history.started_nodes.iter().copied())?;
        if stored_height > Height(0) && MachineHistory::has_stale_files(data_dir)? {
            stored_height = Height(0);
        }
        let (deadline, note_count) = (Instant::now() + PROOF_TIMEOUT, notes.len());
        loop {
            let is_last_attempt = Instant::now() >= deadline;
            let mut logs =
                Self::open_snapshots(committee, data_dir, descriptor, hostile_validators, notes, 0)?;
            let was_empty = |head: &&Head| history.was_node_empty(head.owner);
            if let Some(Head { owner, .. }) =
                logs.heads.iter().max_by_key(|head| (head.height, !was_empty(head))).filter(was_empty)
                && (descriptor.supervisor_pid.is_none() || !is_running(data_dir)?)
                && history.may_be_copy(data_dir)?
            {
                let cause =
                    "as after a restore over later files; empty the directory and restore the backup again";
                return Err(anyhow!(
                    "{owner} had no log when the network stopped, but now has the longest, {cause}"
                )
                .into());
            }
            logs.receipt_height = *receipt_height.get_or_insert_with(|| {
                // A gateway's last confirmations before a stop may be only in its directory.
                let is_complete = gateways.is_complete
                    && (descriptor.supervisor_pid.is_some()
                        || logs.list_gateway_logs().count() == descriptor.gateways.len());
                let voted_height = (!is_complete)
                    .then(|| logs.find_unproven_commit(descriptor, &history, gateways.is_complete));
                gateways.max_height.max(stored_height).max(voted_height.flatten().unwrap_or_default())
            });
            // A running network soon has a proof of its own.
            if logs.longest.get_height() < logs.receipt_height && !is_running(data_dir)? {
                logs.apply_stored_votes();
            }
            if logs.longest.get_height() >= logs.receipt_height || is_last_attempt {
                return Ok(logs);
            }
            notes.truncate(note_count);
            std::thread::sleep(REOPEN_INTERVAL);
        }
    }

    /// Extends the chain to a commit for which a quorum has voted, and whose proof no log has.
    fn apply_stored_votes(&mut self) {
        let logs = Vec::from_iter(self.logs.iter().filter_map(|log| match log.owner {
            Peer::Validator(index) => Some((index, &log.reader)),
            _ => None,
        }));
        if let Some(proof) = aggregate_stored_votes(&self.committee, &logs)
            && proof.get_committed_height() > self.longest.get_height()
            && let Some((_, log)) =
                logs.iter().find(|(_, log)| log.list_uncommitted_blocks().contains(&proof.child))
        {
            self.longest = LogChain::with_proof(LogReader::clone(log), proof);
        }
    }

    fn list_gateway_logs(&self) -> impl Iterator<Item = &LogReader> {
        self.logs.iter().filter(|log| matches!(log.owner, Peer::Producer(_))).map(|log| &log.reader)
    }

    /// An older copy of a log is intact, but lacks votes that the certificates in the other logs have.
    fn list_rolled_back_validators(&self) -> BTreeSet<Peer> {
        let min_height =
            self.logs.iter().map(|log| log.reader.get_committed_height()).min().unwrap_or_default();
        let certificates = (min_height.0 + 1..=self.longest.get_height().0)
            .filter_map(|height| self.longest.read_block(Height(height)))
            .chain(self.logs.iter().flat_map(|log| log.reader.list_uncommitted_blocks()))
            .map(|block| block.parent_certificate)
            .chain(
                self.logs.iter().filter_map(|log| Some(log.reader.get_voting_state()?.highest_certificate)),
            );
        let mut owners = BTreeSet::new();
        for certificate in certificates {
            let lacks_vote = |log: &&NodeLog| matches!(log.owner, Peer::Validator(index) if log.reader.lacks_vote(index, &certificate));
            let logs =
                self.logs.iter().filter(lacks_vote).filter(|log| log.reader.get_voting_state().is_some());
            owners.extend(logs.map(|log| log.owner));
        }
        owners
    }

    /// Such a writer has no `receipt.bin`.
    fn has_unproven_embedded_records(&self, descriptor: &NetworkDescriptor) -> bool {
        let is_embedded = |header: &BatchHeader| {
            header.record_count > 0
                && descriptor.gateways.iter().all(|gateway| gateway.index != header.producer.0)
        };
        let mut blocks = self.logs.iter().flat_map(|log| log.reader.list_uncommitted_blocks());
        blocks.any(|block| {
            block.get_height() > self.longest.get_height() && block.list_headers().any(is_embedded)
        })
    }

    /// The highest height beyond the proven records for whose commit a quorum may have voted, if its proof may be lost.
    fn find_unproven_commit(
        &self,
        descriptor: &NetworkDescriptor,
        history: &MachineHistory,
        was_stopped: bool,
    ) -> Option<Height> {
        let proven_position =
            self.longest.get_proof().map(|proof| proof.child.first_position).unwrap_or_default();
        let (rolled_back, lost_indexes) = (self.list_rolled_back_validators(), history.lasting.list_lost());
        let has_voting_states = self.logs.iter().any(|log| log.reader.get_voting_state().is_some());
        let has_all_votes = |log: &&NodeLog| {
            let is_recovering = log
                .reader
                .get_voting_state()
                .map_or(has_voting_states, |state| state.recovery != Recovery::Intact);
            matches!(log.owner, Peer::Validator(index) if !lost_indexes.contains(&index.0))
                && log.reader.get_damage().corrupt_offset.is_none()
                && !is_recovering
                && !rolled_back.contains(&log.owner)
        };
        let logs: Vec<_> = self.logs.iter().filter(has_all_votes).collect();
        let unknown_count = self.committee.get_validator_count() - logs.len();
        // A validator fsyncs a commit proof before it sends it to a producer, but it may be the only one that has it.
        let has_durable_proofs = history.has_durable_proofs
            && logs.iter().all(|log| log.reader.get_voting_state().is_some())
            && !self.has_unproven_embedded_records(descriptor);
        if unknown_count == 0 && (was_stopped || has_durable_proofs) {
            return None;
        }
        let mut voter_counts = BTreeMap::new();
        for child in logs.iter().flat_map(|log| log.reader.list_uncommitted_blocks()) {
            if child.first_position > proven_position {
                let vote = child.build_vote_data();
                *voter_counts.entry((vote.get_committed_height(), vote.block)).or_insert(unknown_count) += 1;
            }
        }
        let ((height, _), _) =
            voter_counts.into_iter().rfind(|(_, count)| *count >= self.committee.get_quorum())?;
        height
    }

    /// The logs of up to `max_unreadable_count` validators may fail to open.
    pub fn open_snapshots(
        committee: &Arc<Committee>,
        data_dir: &DataDir,
        descriptor: &NetworkDescriptor,
        hostile_validators: &[ValidatorIndex],
        notes: &mut Vec<String>,
        max_unreadable_count: usize,
    ) -> Result<Self, AuditError> {
        let gateways = descriptor.gateways.iter().map(|gateway| Peer::Producer(ProducerId(gateway.index)));
        let owners: Vec<_> = committee.list_validators().map(Peer::Validator).chain(gateways).collect();
        let (mut logs, mut errors) = (Vec::new(), Vec::new());
        for result in owners.par_iter().map(|&owner| open_log(committee, data_dir, owner)).collect::<Vec<_>>()
        {
            match result {
                Ok(Ok(log)) => logs.push(log),
                Ok(Err(note)) => notes.push(note),
                Err(error) => errors.push(error),
            }
        }
        if errors.len() > max_unreadable_count {
            return Err(errors.swap_remove(0));
        }
        notes.extend(logs.iter().filter_map(describe_damage));

        let is_honest =
            |owner| matches!(owner, Peer::Validator(index) if !hostile_validators.contains(&index));
        let is_proven =
            |chain: &LogChain| chain.get_proof().is_some_and(|proof| proof.verify_commit(committee).is_ok());
        let chains: Vec<_> = logs
            .par_iter()
            .map(|log| (log.owner, LogChain::new(committee, log.reader.clone())))
            .filter(|(owner, chain)| is_honest(*owner) || is_proven(chain))
            .collect();
        let build_head = |(owner, chain): &(Peer, LogChain)| {
            let hash = chain.get_proof().map_or(committee.get_network_id(), |proof| proof.child.get_parent());
            Head { owner: *owner, height: chain.get_height(), hash }
        };
        let heads = chains.iter().map(build_head).collect();
        let (_, longest) = chains
            .into_iter()
            .max_by_key(|(owner, chain)| (chain.get_height(), is_honest(*owner)))
            .ok_or_else(|| anyhow!("no honest validator has a log in {}", data_dir.get_path().display()))?;
        let is_running_copy = descriptor.is_running_copy(data_dir.get_path());
        let mut local_logs = Self {
            committee: committee.clone(),
            logs,
            longest,
            heads,
            receipt_height: Height(0),
            is_running_copy,
            archived: ArchivedRecords::open(data_dir, committee.get_network_id())?,
        };
        // A network that `descriptor` describes as stopped may have resumed since.
        local_logs.reopen_shorter_logs(data_dir);
        Ok(local_logs)
    }

    /// A snapshot that was taken before the longest one may lack the shards of its last blocks.
    fn reopen_shorter_logs(&mut self, data_dir: &DataDir) {
        let height = self.longest.get_height();
        let is_shorter = |log: &&mut NodeLog| {
            matches!(log.owner, Peer::Validator(_)) && log.reader.get_committed_height() < height
        };
        self.logs.par_iter_mut().filter(is_shorter).for_each(|log| {
            // The earlier snapshot stays if a fault has wiped the directory since.
            if let Ok(Ok(reopened)) = open_log(&self.committee, data_dir, log.owner)
                && reopened.reader.get_committed_height() >= log.reader.get_committed_height()
            {
                *log = reopened;
            }
        });
    }

    fn restore_block(&self, block: &Block) -> Result<Vec<Blob>, AuditError> {
        let (height, hash) = (block.get_height(), block.compute_hash());
        if self.archived.contains_height(height) {
            let payloads = self.archived.read_payloads(block)?;
            let payloads = payloads.ok_or_else(|| {
                anyhow!("height {height} has no shards, and no copy of its records is intact")
            })?;
            return Ok(payloads.into_iter().map(|payload| payload.bytes).collect());
        }
        let required_count = usize::from(self.committee.get_parameters().data_shards);
        let mut shards_by_batch = vec![Vec::new(); block.batches.len()];
        let mut read_error = None;
        for log in &self.logs {
            let Peer::Validator(owner) = log.owner else { continue };
            let data = log.reader.read_block_data(height, hash).map_err(|error| read_error = Some(error));
            let Ok(Some(BlockData::Shards(shards))) = data else { continue };
            for ((header, shard), collected) in block.list_headers().zip(shards).zip(&mut shards_by_batch) {
                if collected.len() < required_count
                    && shard.verify_path(&self.committee, header, owner).is_ok()
                {
                    collected.push((owner, shard.data));
                }
            }
            if shards_by_batch.iter().all(|collected| collected.len() == required_count) {
                break;
            }
        }
        let restore_batch = |(header, shards): (_, Vec<_>)| {
            restore_payload(&self.committee, header, &shards).map_err(|error| {
                if let Some(cause) = &read_error {
                    return anyhow!("cannot read the shards of height {height}: {cause}").into();
                }
                if self.is_running_copy {
                    let cause =
                        "the directory is a copy of a running network's; audit a restore from `wildgate up --from`";
                    return anyhow!("too few logs have the shards of height {height}: {cause}").into();
                }
                let detail = format!(
                    "batch {} of producer {} at height {height} is lost: {error}",
                    header.number, header.producer
                );
                AuditError::Violation(Promise::Durable, detail)
            })
        };
        block.list_headers().zip(shards_by_batch).map(restore_batch).collect()
    }
}

impl NetworkLogs for LocalLogs {
    fn get_proof(&self) -> Option<CommitProof> {
        self.longest.get_proof().cloned()
    }

    fn read_block(&self, height: Height) -> Option<Block> {
        // A log lacks its old blocks after a join, and loses its sealed ones if it is wiped during the audit.
        let logs = self.logs.iter().filter(|log| self.heads.iter().any(|head| head.owner == log.owner));
        let mut other_blocks = logs.filter_map(|log| log.reader.read_block(height));
        self.longest.read_block(height).or_else(|| other_blocks.next())
    }

    fn get_receipt_height(&self) -> Height {
        self.receipt_height
    }

    fn get_heads(&self) -> &[Head] {
        &self.heads
    }

    fn may_hold_uncommitted(&self, height: Height, hash: Digest) -> bool {
        let is_empty_block = |block: &Block| block.batches.is_empty() && block.compute_hash() == hash;
        let holders = self.logs.iter().filter(|NodeLog { reader, .. }| {
            (reader.get_committed_height() < height
                && !matches!(reader.read_block_data(height, hash), Ok(None)))
                || reader.list_uncommitted_blocks().iter().any(is_empty_block)
        });
        holders.count() >= self.committee.get_parameters().data_shards.into()
    }

    fn find_copy_start(&self) -> anyhow::Result<(Height, Option<String>)> {
        self.archived.find_copy_start(|height| NetworkLogs::read_block(self, height))
    }

    fn restore_payloads(&self, blocks: &[Block]) -> Result<Vec<Blob>, AuditError> {
        // Collected in order, so that the lowest lost height is the one reported.
        let results: Vec<_> = blocks.par_iter().map(|block| self.restore_block(block)).collect();
        Ok(results.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
    }
}
