//! Makes the logs in a copy of a running network consistent, before any node starts.
//!
//! Such logs are from different moments, so the later ones have votes that the earlier ones lack, and all those voters
//! would abstain as rolled back. On one machine, with every process stopped, a vote can exist only in a stored
//! certificate. So a validator is safe once it has the chain up to the highest one, and has voted at its rank.
//!
//! Any directory can be completed in that way, which removes nothing. Only in a `RunningCopy` are blocks and
//! confirmations dropped, and lost logs replaced.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow, bail, ensure};
use rayon::prelude::*;
use wildgate_control::history::MachineHistory;
use wildgate_control::{NetworkDescriptor, Scenario};
use wildgate_node::data_dir::{DataDir, OWNER_FILE_NAME, remove_file};
use wildgate_node::owner_file::OwnerFile;
use wildgate_node::receipt_file::{RECEIPT_FILE_NAME, read_receipt_height};
use wildgate_payload::SingleShardEncoder;
use wildgate_storage::{LOG_FILE_NAME, Log, LogChain, truncate_at_offset, truncate_from_height};
use wildgate_types::{
    Block, BlockData, Committee, Height, History, LogRecord, Peer, ProducerId, QuorumCertificate, VoteData,
};

use crate::leftover_logs::remove_leftover_logs;
use crate::liveness_file::{RunningCopy, detect_running_copy};
use crate::node_log::{NodeLog, rebuild_shards};

const THREAD_COUNT: usize = 4;

/// The validators that lack a vote which a stored certificate has. A hostile one also votes without storing it.
fn count_outdated_logs(logs: &[NodeLog], source: &NodeLog, hostile: &BTreeSet<u16>) -> usize {
    let mut current_logs: Vec<_> =
        logs.iter().filter(|log| log.is_honest(hostile) && log.get_intact_state().is_some()).collect();
    let (honest_count, max_height) = (current_logs.len(), source.reader.get_committed_height());
    let min_height =
        current_logs.iter().map(|log| log.reader.get_committed_height()).fold(max_height, Height::min);
    let blocks = (min_height.0 + 1..=max_height.0)
        .filter_map(|height| source.reader.read_block(Height(height)))
        .chain(source.reader.list_uncommitted_blocks());
    let certificates = blocks.map(|block| block.parent_certificate);
    for certificate in certificates.chain(logs.iter().filter_map(|log| log.certificate.clone())) {
        current_logs.retain(
            |log| !matches!(log.owner, Peer::Validator(index) if log.reader.lacks_vote(index, &certificate)),
        );
    }
    honest_count - current_logs.len()
}

pub(crate) fn count_intact_logs(logs: &[NodeLog]) -> usize {
    logs.iter().filter(|log| log.get_intact_state().is_some()).count()
}

/// Whether the logs other than those of `hostile` can restore the records of `block`.
fn has_records(committee: &Committee, logs: &[NodeLog], hostile: &BTreeSet<u16>, block: &Block) -> bool {
    let (height, hash) = (block.get_height(), block.compute_hash());
    let stored =
        logs.iter().filter(|log| log.is_honest(hostile)).filter_map(|log| log.read_block_data(height, hash));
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
        logs.par_iter().filter(|log| build_chain(log).conflicts_with(&source_chain)).collect();
    let Some(&first) = conflicting.first() else { return Ok(()) };
    let (foreign, other) = if 2 * conflicting.len() > logs.len() { (source, first) } else { (first, source) };
    bail!(
        "the {LOG_FILE_NAME} of {} has another history than that of {}, as that of a copy of this network would; \
         restore the directory of {0}, or delete it so that the node recovers",
        foreign.owner,
        other.owner
    )
}

/// Compares and aligns the logs of a network on one machine, and marks `history` as not stopped.
/// `source_dir` has the other files of the last launch.
pub(crate) fn prepare_logs(
    data_dir: &DataDir,
    source_dir: &DataDir,
    scenario: &Scenario,
    history: &mut MachineHistory,
) -> Result<()> {
    let previous = NetworkDescriptor::read_from(source_dir.get_path()).ok();
    // After an unclean stop of a release up to 0.3.0, only the descriptor shows that.
    let was_stopped = !std::mem::replace(&mut history.lacks_clean_stop, true)
        && previous.is_some_and(|descriptor| descriptor.supervisor_pid.is_none());
    if history.started_nodes.is_empty() {
        return Ok(());
    }
    let committee = Committee::new(data_dir.read_genesis()?)?;
    remove_leftover_logs(&committee, data_dir, scenario, history)?;
    let alignment = LogAlignment {
        data_dir,
        history,
        committee,
        hostile: history.lasting.list_hostile(),
        running_copy: detect_running_copy(source_dir)?,
        was_stopped,
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(THREAD_COUNT).build()?;
    if let Some(height) = pool.install(|| alignment.align_logs())?
        && let Some(copy) = alignment.running_copy
    {
        // The original confirmed the later blocks after its logs were read.
        history.confirmed_blocks.retain(|block| block.height <= height.max(copy.confirmed_height));
        for &node in history.started_nodes.iter().filter(|node| matches!(node, Peer::Producer(_))) {
            remove_file(&data_dir.get_node_dir(node).join(RECEIPT_FILE_NAME))?;
        }
    } else if was_stopped {
        return Ok(());
    }
    history.write_to(data_dir)
}

struct LogAlignment<'a> {
    data_dir: &'a DataDir,
    history: &'a MachineHistory,
    committee: Committee,
    hostile: BTreeSet<u16>,
    running_copy: Option<RunningCopy>,
    was_stopped: bool,
}

impl LogAlignment<'_> {
    /// Changes nothing if the logs are from one moment, as after a stop, a SIGKILL or a power loss.
    /// Returns the committed height of the longest chain, or `None` if too many logs are lost, which the launch reports.
    fn align_logs(&self) -> Result<Option<Height>> {
        let Self { committee, hostile, .. } = self;
        loop {
            let open_log = |&owner: &Peer| NodeLog::open_log(committee, self.data_dir, owner).transpose();
            let logs: Vec<_> =
                self.history.started_nodes.par_iter().filter_map(open_log).collect::<Result<_>>()?;
            let certified = logs.iter().filter_map(|log| Some((log, log.certificate.as_ref()?)));
            let Some((source, certificate)) = certified.max_by_key(|(_, certificate)| certificate.vote.rank)
            else {
                return Ok(None);
            };
            check_common_history(committee, &logs, source)?;
            let lacks_quorum = count_intact_logs(&logs) < committee.get_quorum();
            let committed_height = source.reader.get_committed_height();
            let quorum_height = match find_quorum_height(committee, &logs, hostile) {
                Some(_) if !self.needs_completion(&logs, source) => {
                    self.drop_future_timeouts(&logs, certificate, committed_height)?;
                    return Ok(Some(committed_height));
                }
                Some(height) => height,
                None if self.running_copy.is_none() => return Ok(None),
                None if truncate_zero_gaps(&logs)? => continue,
                None if self.has_log_of_each_quorum(&logs) => Height(0),
                None => return Ok(None),
            };
            let blocks = source.read_blocks(quorum_height, certificate)?;
            let Some(block) = blocks.iter().find(|block| !self.can_keep_block(&logs, block)) else {
                self.check_confirmed_height(certificate.vote.height)?;
                self.drop_future_timeouts(&logs, certificate, committed_height)?;
                self.complete_logs(&logs, source, certificate, &blocks, lacks_quorum)?;
                // A validator may have been wiped between the reads of its two files.
                for log in logs.iter().filter(|_| self.running_copy.is_some()) {
                    OwnerFile::accept_salt(&log.directory, log.reader.get_salt())?;
                }
                return Ok(Some(committed_height));
            };
            self.drop_blocks(&logs, block)?;
        }
    }

    fn needs_completion(&self, logs: &[NodeLog], source: &NodeLog) -> bool {
        // Up to `f` validators recover by themselves. More lack votes if the network stopped during a copy.
        let surplus_count = count_intact_logs(logs).saturating_sub(self.committee.get_quorum());
        let max_outdated_count = if self.was_stopped { surplus_count } else { 0 };
        self.running_copy.is_some() || count_outdated_logs(logs, source, &self.hostile) > max_outdated_count
    }

    fn is_recovering(&self, log: &NodeLog) -> bool {
        matches!(log.owner, Peer::Validator(index) if self.history.lasting.list_lost().contains(&index.0))
    }

    /// An upper bound of the validators that had voted for `block` before the first of `logs` was read.
    fn count_possible_voters(&self, logs: &[NodeLog], block: &Block) -> usize {
        // Then `history` lists only some of the losses.
        let has_successive_losses = count_intact_logs(logs) < self.committee.get_quorum();
        let nonvoters = logs
            .iter()
            .filter(|log| !self.is_recovering(log) && !log.may_have_voted(block, has_successive_losses));
        self.committee.get_validator_count() - nonvoters.count()
    }

    /// Hostile validators keep their shards, but may withhold them and so delay the start. A block that needs those is
    /// kept unless it cannot have been confirmed before a copy began, even with rollbacks that `history` does not list.
    fn can_keep_block(&self, logs: &[NodeLog], block: &Block) -> bool {
        let Self { committee, hostile, .. } = self;
        let quorum = committee.get_quorum();
        let max_rollback_count = (committee.get_validator_count() - quorum).saturating_sub(hostile.len());
        has_records(committee, logs, hostile, block)
            || (has_records(committee, logs, &BTreeSet::new(), block)
                && (self.running_copy.is_none()
                    || self.count_possible_voters(logs, block) + max_rollback_count >= quorum))
    }

    /// Whether every quorum has a validator whose log is complete up to the moment at which it was read.
    fn has_log_of_each_quorum(&self, logs: &[NodeLog]) -> bool {
        let is_complete = |log: &&NodeLog| log.get_intact_state().is_some() && !self.is_recovering(log);
        logs.iter().filter(is_complete).count() + self.committee.get_quorum()
            > self.committee.get_validator_count()
    }

    fn create_loss_error(&self, height: Height) -> anyhow::Error {
        let cause = format!("too few logs have the records of height {height}, which may be confirmed");
        if self.running_copy.is_some() {
            return anyhow!("the network cannot recover: {cause}");
        }
        anyhow!(
            "the network cannot recover: logs were rolled back, and {cause}; if the directory was copied while its \
             network ran, create the file {} to drop what was saved during the copy",
            self.data_dir.get_running_copy_path().display()
        )
    }

    /// Fails if a block above `last_height` is known to be confirmed, and not to be later than the start of a copy.
    fn check_confirmed_height(&self, last_height: Height) -> Result<()> {
        let nodes = self.history.started_nodes.iter().copied();
        let confirmed_height = match self.running_copy {
            Some(copy) => copy.confirmed_height,
            None => self.history.get_confirmed_height().max(read_receipt_height(self.data_dir, nodes)?),
        };
        if confirmed_height <= last_height {
            return Ok(());
        }
        let error = self.create_loss_error(confirmed_height);
        ensure!(self.running_copy.is_some(), error);
        bail!(
            "{error}; if the network was resumed during the copy, create the file {} to drop what was saved during the copy",
            self.data_dir.get_running_copy_path().display()
        )
    }

    /// Removes `first_block` and all later ones from every log, if they were proposed during a copy.
    fn drop_blocks(&self, logs: &[NodeLog], first_block: &Block) -> Result<()> {
        let height = first_block.get_height();
        ensure!(
            self.running_copy.is_some()
                && self.count_possible_voters(logs, first_block) < self.committee.get_quorum(),
            self.create_loss_error(height)
        );
        self.check_confirmed_height(first_block.parent_certificate.vote.height)?;
        tracing::warn!("the logs are from different moments; the heights from {height} on are dropped");
        Ok(logs.par_iter().try_for_each(|log| truncate_from_height(&log.directory, height))?)
    }

    /// A validator that is cut off stores timeout certificates without the blocks before their epochs. If no log has
    /// those blocks, all validators would wait for them without end.
    fn drop_future_timeouts(
        &self,
        logs: &[NodeLog],
        certificate: &QuorumCertificate,
        committed_height: Height,
    ) -> Result<()> {
        let VoteData { rank, height, .. } = certificate.vote;
        let epoch_length = u64::from(self.committee.get_parameters().epoch_length);
        for log in logs {
            let Some(mut state) = log.reader.get_voting_state() else { continue };
            let Some(timeouts) =
                state.timeout_certificate.take_if(|timeouts| timeouts.view.epoch > rank.view.epoch)
            else {
                continue;
            };
            let epoch_start = Height(timeouts.view.epoch.0.saturating_mul(epoch_length));
            if self.running_copy.is_none() {
                // A validator stores a producer's certificate without verifying it.
                let proves_loss = epoch_start > height && timeouts.verify_quorum(&self.committee).is_ok();
                ensure!(!proves_loss, self.create_loss_error(epoch_start));
            } else if epoch_start > committed_height {
                let mut writer = Log::open(&log.directory, self.committee.get_network_id())?;
                writer.append(&[LogRecord::VotingState(state)])?;
                writer.fsync_file()?;
            }
        }
        Ok(())
    }

    /// Gives the chain up to `certificate` to each validator with an earlier voting state, and with `replaces_lost` also
    /// to those without one. Each also gets its shards of `blocks`, which could otherwise be lost with a single validator.
    fn complete_logs(
        &self,
        logs: &[NodeLog],
        source: &NodeLog,
        certificate: &QuorumCertificate,
        blocks: &[Block],
        replaces_lost: bool,
    ) -> Result<()> {
        let VoteData { rank, height, .. } = certificate.vote;
        tracing::warn!("the logs may be from different moments; all are completed up to height {height}");
        let (validator_logs, gateway_logs) =
            logs.split_at(logs.partition_point(|log| matches!(log.owner, Peer::Validator(_))));
        self.history.started_nodes.par_iter().try_for_each(|&owner| {
            let Peer::Validator(index) = owner else { return Ok(()) };
            let directory = self.data_dir.get_node_dir(owner);
            let own_log = logs.iter().find(|log| log.owner == owner);
            match own_log.and_then(NodeLog::get_intact_state) {
                Some(state) if state.last_voted < rank => {}
                None if replaces_lost => remove_file(&directory.join(OWNER_FILE_NAME))?,
                _ => return Ok(()),
            }
            let encoder = SingleShardEncoder::new(&self.committee, index);
            let lacks_shards = |block: &&Block| {
                !block.batches.is_empty()
                    && own_log.is_none_or(|log| {
                        !log.reader.has_block_data(block.get_height(), block.compute_hash())
                    })
            };
            let data_records = blocks.iter().filter(lacks_shards).filter_map(|block| {
                (gateway_logs.iter().find_map(|log| log.encode_shards(&encoder, block)))
                    .or_else(|| rebuild_shards(&self.committee, validator_logs, block, index))
            });
            source.copy_chain(&self.committee, &directory, certificate, data_records)
        })
    }
}

/// Ends each validator's log at its gap of zeros, whose later frames were written during the copy. Returns whether
/// there was one. Damage could leave such a gap too, so this requires the first gateway's log, which has all records
/// and in which a copy leaves no gap.
fn truncate_zero_gaps(logs: &[NodeLog]) -> Result<bool> {
    let has_full_copy = logs.iter().any(|log| {
        log.owner == Peer::Producer(ProducerId(0)) && log.reader.get_damage().corrupt_offset.is_none()
    });
    let validator_logs = logs.iter().filter(|log| has_full_copy && matches!(log.owner, Peer::Validator(_)));
    let gaps: Vec<_> = validator_logs.filter_map(|log| Some((log, log.reader.find_zero_gap()?))).collect();
    for &(log, offset) in &gaps {
        tracing::warn!("the log of {} was copied while it grew; it ends at byte {offset}", log.owner);
        truncate_at_offset(&log.directory, offset)?;
    }
    Ok(!gaps.is_empty())
}
