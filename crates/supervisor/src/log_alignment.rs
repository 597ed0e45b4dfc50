//! Makes the logs in a copy of a running network consistent, before any node starts.
//!
//! Such logs are from different moments, so the later ones have votes that the earlier ones lack, and all those voters
//! would abstain as rolled back. On one machine, with every process stopped, a vote can exist only in a stored
//! certificate. So a validator is safe once it has the chain up to the highest one, and has voted at its rank.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use wildgate_control::history::MachineHistory;
use wildgate_node::data_dir::DataDir;
use wildgate_storage::{Log, LogReader, truncate_from_height};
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
    /// `None` for a log that cannot be opened, which its node reports or replaces.
    fn open_log(committee: &Committee, data_dir: &DataDir, owner: Peer) -> Option<Self> {
        let directory = data_dir.get_node_dir(owner);
        let reader = LogReader::open(&directory, committee.get_network_id()).ok()?;
        let mut certificates: Vec<_> = (reader.list_uncommitted_blocks().into_iter())
            .map(|block| block.parent_certificate)
            .chain(reader.get_voting_state().map(|state| state.highest_certificate))
            .chain(reader.get_latest_proof().map(|proof| proof.certificate))
            .collect();
        certificates.sort_by_key(|certificate| certificate.vote.rank);
        let certificate =
            certificates.into_iter().rfind(|certificate| certificate.verify_quorum(committee).is_ok());
        Some(Self { owner, directory, reader, certificate })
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
        let (Peer::Validator(index), Some(state)) = (log.owner, log.get_intact_state()) else { return false };
        let mut certificates = logs.iter().flat_map(|log| &log.certificate);
        !hostile.contains(&index.0)
            && certificates
                .any(|stored| stored.vote.rank > state.last_voted && stored.aggregate.signers.contains(index))
    })
}

fn has_records(committee: &Committee, logs: &[NodeLog], block: &Block) -> bool {
    let (height, hash) = (block.get_height(), block.compute_hash());
    let stored = logs.iter().filter_map(|log| {
        log.reader.read_data(height).or_else(|| log.reader.read_uncommitted_data(height, hash))
    });
    block.batches.is_empty()
        || (1..).zip(stored).any(|(count, data)| {
            count == committee.get_parameters().data_shards || matches!(data, BlockData::Payloads(_))
        })
}

/// Changes nothing if the logs are from one moment, as after a SIGKILL or a power loss.
pub(crate) fn align_logs(data_dir: &DataDir, history: &MachineHistory) -> Result<()> {
    let committee = Committee::new(data_dir.read_genesis()?)?;
    let (hostile, pool) =
        (history.lasting.list_hostile(), rayon::ThreadPoolBuilder::new().num_threads(THREAD_COUNT).build()?);
    loop {
        let open_log = |&owner: &Peer| NodeLog::open_log(&committee, data_dir, owner);
        let logs: Vec<_> = pool.install(|| history.started_nodes.par_iter().filter_map(open_log).collect());
        let intact_logs = logs.iter().filter(|log| log.get_intact_state().is_some());
        let mut heights: Vec<_> = intact_logs.map(|log| log.reader.get_committed_height()).collect();
        heights.sort();
        let certified = logs.iter().filter_map(|log| Some((log, log.certificate.as_ref()?)));
        let (true, Some(&quorum_height), Some((source, certificate))) = (
            has_lost_vote(&logs, &hostile),
            heights.iter().nth_back(committee.get_quorum() - 1),
            certified.max_by_key(|(_, certificate)| certificate.vote.rank),
        ) else {
            return Ok(());
        };
        // A block whose shards too few logs have was proposed after the copy began.
        let blocks = source.read_blocks(quorum_height, certificate)?;
        let Some(height) =
            blocks.iter().find(|block| !has_records(&committee, &logs, block)).map(Block::get_height)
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
        tracing::warn!("the logs are from different moments; the heights from {height} on are dropped");
        pool.install(|| logs.par_iter().try_for_each(|log| truncate_from_height(&log.directory, height)))?;
    }
}
