//! Makes the logs in a copy of a running network consistent, before any node starts.
//!
//! Such logs are from different moments, so the later ones have votes that the earlier ones lack, and all those voters
//! would abstain as rolled back. On one machine, with every process stopped, a vote can exist only in a stored
//! certificate. So a validator is safe once it has the chain up to the highest one, and has voted at its rank.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use wildgate_control::NetworkDescriptor;
use wildgate_control::history::MachineHistory;
use wildgate_node::data_dir::DataDir;
use wildgate_storage::{LOG_FILE_NAME, Log, LogChain, LogReader, StorageError, truncate_from_height};
use wildgate_types::{
    Block, BlockData, Committee, Height, History, LogRecord, Peer, QuorumCertificate, Recovery, VotingState,
};

const THREAD_COUNT: usize = 4;

struct NodeLog {
    owner: Peer,
    directory: PathBuf,
    reader: LogReader,
    /// The highest valid one.
    certificate: Option<QuorumCertificate>,
}

impl NodeLog {
    /// `None` for a log that is absent or invalid, which its node reports or replaces. One that cannot be read now is an
    /// error, because it may have shards that the others lack.
    fn open_log(committee: &Committee, data_dir: &DataDir, owner: Peer) -> Result<Option<Self>> {
        let directory = data_dir.get_node_dir(owner);
        let reader = match LogReader::open(&directory, committee.get_network_id()) {
            Ok(reader) => reader,
            Err(error) => {
                ensure!(
                    !matches!(&error, StorageError::Io { cause, .. } if cause.kind() != ErrorKind::NotFound),
                    error
                );
                return Ok(None);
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

    fn is_honest(&self, hostile: &BTreeSet<u16>) -> bool {
        !matches!(self.owner, Peer::Validator(index) if hostile.contains(&index.0))
    }

    fn get_intact_state(&self) -> Option<VotingState> {
        self.reader.get_voting_state().filter(|state| state.recovery == Recovery::Intact)
    }

    /// The blocks above `height` up to that of `certificate`, which this log must hold.
    fn read_blocks(&self, height: Height, certificate: &QuorumCertificate) -> Result<Vec<Block>> {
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

    /// The voting state is written last, so an interrupted call is repeated.
    fn adopt_chain(
        &self,
        committee: &Committee,
        source: &Self,
        certificate: &QuorumCertificate,
    ) -> Result<()> {
        let rank = certificate.vote.rank;
        let Some(mut state) = self.get_intact_state().filter(|state| state.last_voted < rank) else {
            return Ok(());
        };
        (state.last_voted, state.highest_certificate) = (rank, certificate.clone());
        state.timeout_certificate.take_if(|timeouts| timeouts.view < rank.view);
        let (height, mut records) = (self.reader.get_committed_height(), Vec::new());
        if let Some(proof) = source.reader.get_latest_proof() {
            records.extend(source.read_blocks(height, &proof.certificate)?.into_iter().map(LogRecord::Block));
            records.push(LogRecord::Commit(proof.certificate));
        }
        let height = height.max(source.reader.get_committed_height());
        records.extend(source.read_blocks(height, certificate)?.into_iter().map(LogRecord::Block));
        records.push(LogRecord::VotingState(state));
        let mut log = Log::open(&self.directory, committee.get_network_id())?;
        log.append(&records)?;
        Ok(log.fsync_file()?)
    }
}

/// Whether a validator lacks a vote that a stored certificate has. A hostile one also votes without storing it.
fn has_lost_vote(logs: &[NodeLog], hostile: &BTreeSet<u16>) -> bool {
    logs.iter().any(|log| {
        let (Peer::Validator(index), Some(_)) = (log.owner, log.get_intact_state()) else { return false };
        let mut certificates = logs.iter().flat_map(|log| &log.certificate);
        log.is_honest(hostile) && certificates.any(|stored| log.reader.lacks_vote(index, stored))
    })
}

/// A hostile validator may withhold its shards.
fn has_records(committee: &Committee, logs: &[NodeLog], hostile: &BTreeSet<u16>, block: &Block) -> bool {
    let (height, hash) = (block.get_height(), block.compute_hash());
    let stored = logs.iter().filter(|log| log.is_honest(hostile)).filter_map(|log| {
        log.reader.read_data(height).or_else(|| log.reader.read_uncommitted_data(height, hash))
    });
    block.batches.is_empty()
        || (1..).zip(stored).any(|(count, data)| {
            count == committee.get_parameters().data_shards || matches!(data, BlockData::Payloads(_))
        })
}

/// The height that a quorum of honest validators has committed, or all of them if they are fewer.
/// `None` without a quorum of intact logs.
fn find_quorum_height(committee: &Committee, logs: &[NodeLog], hostile: &BTreeSet<u16>) -> Option<Height> {
    let intact_logs = logs.iter().filter(|log| log.get_intact_state().is_some());
    let honest_logs = intact_logs.clone().filter(|log| log.is_honest(hostile));
    let mut heights: Vec<_> = honest_logs.map(|log| log.reader.get_committed_height()).collect();
    heights.sort();
    let height = heights.get(heights.len().saturating_sub(committee.get_quorum()));
    height.copied().filter(|_| intact_logs.count() >= committee.get_quorum())
}

/// A copy of the network has the same keys, so its certificates are valid after the two have diverged.
fn check_common_history(committee: &Committee, logs: &[NodeLog], source: &NodeLog) -> Result<()> {
    let build_chain = |log: &NodeLog| LogChain::new(committee, log.reader.clone());
    let source_chain = build_chain(source);
    let conflicting: Vec<_> =
        logs.iter().filter(|log| build_chain(log).conflicts_with(&source_chain)).collect();
    let Some(&first) = conflicting.first() else { return Ok(()) };
    let (foreign, other) = if 2 * conflicting.len() > logs.len() { (source, first) } else { (first, source) };
    bail!(
        "the {LOG_FILE_NAME} of {} has another history than that of {}, as that of a copy of this network would; \
         restore the directory of {0}, or delete it so that the node recovers",
        foreign.owner,
        other.owner
    )
}

/// Aligns the logs of a network on one machine unless its stop was clean, and marks `history` as not stopped.
/// `source_dir` has the `network.json` of the last launch.
pub(crate) fn prepare_logs(
    data_dir: &DataDir,
    source_dir: &DataDir,
    has_copied_lock: bool,
    history: &mut MachineHistory,
) -> Result<()> {
    let previous = NetworkDescriptor::read_from(source_dir.get_path()).ok();
    // After an unclean stop of a release up to 0.3.0, only the descriptor shows that.
    let was_stopped = !std::mem::replace(&mut history.lacks_clean_stop, true)
        && previous.as_ref().is_some_and(|descriptor| descriptor.supervisor_pid.is_none());
    if was_stopped || history.started_nodes.is_empty() {
        return Ok(());
    }
    let is_copy = has_copied_lock
        || previous.is_some_and(|descriptor| descriptor.is_running_copy(source_dir.get_path()));
    align_logs(data_dir, history, is_copy)?;
    history.write_to(data_dir)
}

/// Changes nothing if the logs are from one moment, as after a SIGKILL or a power loss. Drops no block unless `is_copy`,
/// and none that `history` shows as confirmed. A corrupt log is left to its node: a killed network can be copied too,
/// so even in a copy a gap of zeros may be damage.
fn align_logs(data_dir: &DataDir, history: &MachineHistory, is_copy: bool) -> Result<()> {
    let committee = Committee::new(data_dir.read_genesis()?)?;
    let (hostile, pool) =
        (history.lasting.list_hostile(), rayon::ThreadPoolBuilder::new().num_threads(THREAD_COUNT).build()?);
    loop {
        let open_log = |&owner: &Peer| NodeLog::open_log(&committee, data_dir, owner).transpose();
        let logs: Vec<_> =
            pool.install(|| history.started_nodes.par_iter().filter_map(open_log).collect::<Result<_>>())?;
        let certified = logs.iter().filter_map(|log| Some((log, log.certificate.as_ref()?)));
        let Some((source, certificate)) = certified.max_by_key(|(_, certificate)| certificate.vote.rank)
        else {
            return Ok(());
        };
        let (true, Some(quorum_height)) =
            (has_lost_vote(&logs, &hostile), find_quorum_height(&committee, &logs, &hostile))
        else {
            return Ok(());
        };
        check_common_history(&committee, &logs, source)?;
        // A block whose shards too few logs have was proposed after the copy began.
        let blocks = source.read_blocks(quorum_height, certificate)?;
        let Some(height) = blocks
            .iter()
            .find(|block| !has_records(&committee, &logs, &hostile, block))
            .map(Block::get_height)
        else {
            tracing::warn!(
                "the logs are from different moments; all are completed up to height {}",
                certificate.vote.height
            );
            return pool.install(|| {
                logs.par_iter().try_for_each(|log| log.adopt_chain(&committee, source, certificate))
            });
        };
        ensure!(
            history.confirmed_blocks.iter().all(|confirmed| confirmed.height < height),
            "the network cannot recover: too few logs have the confirmed records of height {height}"
        );
        ensure!(
            is_copy,
            "the network cannot recover: logs were rolled back, and too few have the records of height {height}, \
             which may be confirmed; if this is a restored backup of a running network, copy it to a new directory \
             and start that"
        );
        tracing::warn!("the logs are from different moments; the heights from {height} on are dropped");
        pool.install(|| logs.par_iter().try_for_each(|log| truncate_from_height(&log.directory, height)))?;
    }
}
