//! Decides whether a directory can start as it is. Nothing here changes a file.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use rayon::prelude::*;
use wildgate_control::ConfirmedBlock;
use wildgate_control::history::MachineHistory;
use wildgate_control::retention::RetentionIndex;
use wildgate_directory::data_dir::DataDir;
use wildgate_directory::receipt_file::read_receipt_blocks;
use wildgate_scenario::Scenario;
use wildgate_storage::{LOG_FILE_NAME, LogChain};
use wildgate_types::counts::{format_count, select_form};
use wildgate_types::{Committee, Height, History, Peer, Rank};

use crate::node_log::NodeLog;
use crate::run_in_thread_pool;
use crate::stored_floor::check_floor;

pub(crate) const UNCLEAN_COPY_CAUSE: &str =
    "it is a copy of a network that was running or killed, whose files may be from different moments";

/// The logs of the validators and gateways in one directory, in that order. They have one history.
pub(crate) struct StoredLogs {
    pub committee: Committee,
    pub logs: Vec<NodeLog>,
}

impl StoredLogs {
    pub fn open_logs(data_dir: &DataDir, scenario: &Scenario) -> Result<Self> {
        Self::open_nodes(
            data_dir,
            scenario.list_processes().filter(|node| !matches!(node, Peer::Operator(_))).collect(),
        )
    }

    pub fn open_nodes(data_dir: &DataDir, mut owners: Vec<Peer>) -> Result<Self> {
        let committee = Committee::new(data_dir.read_genesis()?)?;
        owners.sort();
        let open_log = |&owner: &Peer| NodeLog::open_log(&committee, data_dir, owner).transpose();
        let logs = owners.par_iter().filter_map(open_log).collect::<Result<_>>()?;
        let stored_logs = Self { committee, logs };
        stored_logs.check_common_history()?;
        Ok(stored_logs)
    }

    /// The log with the highest valid certificate.
    pub fn find_longest(&self) -> Option<&NodeLog> {
        let ranks = self.logs.iter().filter_map(|log| Some((log, log.certificate.as_ref()?.vote.rank)));
        ranks.max_by_key(|(_, rank)| *rank).map(|(log, _)| log)
    }

    pub fn list_validator_logs(&self) -> impl Iterator<Item = &NodeLog> {
        self.logs.iter().filter(|log| matches!(log.owner, Peer::Validator(_)))
    }

    /// A copy of the network has the same keys, so its certificates are valid after the two have diverged.
    fn check_common_history(&self) -> Result<()> {
        let Some(longest) = self.find_longest() else { return Ok(()) };
        let build_chain = |log: &NodeLog| LogChain::new(&self.committee, log.reader.clone());
        let longest_chain = build_chain(longest);
        let conflicting: Vec<_> =
            self.logs.par_iter().filter(|log| build_chain(log).conflicts_with(&longest_chain)).collect();
        let Some(&first) = conflicting.first() else { return Ok(()) };
        let is_longest_foreign = 2 * conflicting.len() > self.logs.len();
        let (foreign, other) = if is_longest_foreign { (longest, first) } else { (first, longest) };
        bail!(
            "the {LOG_FILE_NAME} of {} has another history than that of {}, as that of a copy of this network would; \
             restore the directory of {0}, or delete it so that the node recovers",
            foreign.owner,
            other.owner
        )
    }

    /// A backup has no log of a node that was wiped or had never run, so a restore over a directory leaves that node's.
    pub fn find_stale_log(&self, history: &MachineHistory) -> Option<Peer> {
        let was_empty = |log: &&NodeLog| history.was_node_empty(log.owner);
        let longest = self.logs.iter().max_by_key(|log| (log.get_certified_height(), !was_empty(log)));
        longest.filter(was_empty).map(|log| log.owner)
    }

    pub fn find_missing_block(&self, blocks: impl Iterator<Item = ConfirmedBlock>) -> Option<ConfirmedBlock> {
        let is_stored = |block: &ConfirmedBlock| {
            self.list_validator_logs().any(|log| log.find_block(block.height, block.hash).is_some())
        };
        // Its hash covers all lower blocks of its history.
        blocks.max().filter(|block| block.height > Height(0) && !is_stored(block))
    }

    /// For each validator whose voting state lacks a vote that a stored certificate has, the rank of such a vote.
    fn list_lost_votes(&self, history: &MachineHistory) -> BTreeMap<u16, Rank> {
        let Some(longest) = self.find_longest() else { return BTreeMap::new() };
        // A hostile validator also votes without storing the vote.
        let (hostile, mut lost_votes) = (history.lasting.list_hostile(), BTreeMap::new());
        let voting_logs = Vec::from_iter(self.logs.iter().filter_map(|log| match log.owner {
            Peer::Validator(index) if log.has_voting_state() && !hostile.contains(&index.0) => {
                Some((index, log))
            }
            _ => None,
        }));
        let max_height = longest.reader.get_committed_height();
        let heights = voting_logs.iter().map(|(_, log)| log.reader.get_committed_height());
        let blocks = (heights.fold(max_height, Height::min).0 + 1..=max_height.0)
            .filter_map(|height| longest.reader.read_block(Height(height)))
            .chain(longest.uncommitted_blocks.iter().cloned());
        let certificates = blocks.map(|block| block.parent_certificate);
        for certificate in certificates.chain(self.logs.iter().filter_map(|log| log.certificate.clone())) {
            let lacking =
                voting_logs.iter().filter(|(index, log)| log.reader.lacks_vote(*index, &certificate));
            lost_votes.extend(lacking.map(|(index, _)| (index.0, certificate.vote.rank)));
        }
        lost_votes
    }

    /// The validators that have run and have no voting state, or lack a vote which a stored certificate has.
    fn count_validators_without_votes(&self, history: &MachineHistory) -> usize {
        let lost_votes = self.list_lost_votes(history);
        let lacks_votes = |node: &&Peer| {
            let has_state = || self.logs.iter().any(|log| log.owner == **node && log.has_voting_state());
            matches!(node, Peer::Validator(index) if lost_votes.contains_key(&index.0) || !has_state())
        };
        history.started_nodes.iter().filter(lacks_votes).count()
    }

    /// A timeout certificate proves that a quorum had the blocks before its epoch. All validators would wait for them.
    fn find_missing_epoch_start(&self) -> Option<Height> {
        let vote = self.find_longest()?.certificate.as_ref()?.vote;
        let epoch_length = u64::from(self.committee.get_parameters().epoch_length);
        let mut certificates =
            self.logs.iter().filter_map(|log| log.reader.get_voting_state()?.timeout_certificate);
        certificates.find_map(|timeouts| {
            let epoch_start = Height(timeouts.view.epoch.0.saturating_mul(epoch_length));
            let is_missing = timeouts.view.epoch > vote.rank.view.epoch && epoch_start > vote.height;
            // A validator stores a producer's certificate without verifying it.
            (is_missing && timeouts.verify_quorum(&self.committee).is_ok()).then_some(epoch_start)
        })
    }

    /// Why the validators cannot continue from these logs with every block of `confirmed_blocks`.
    pub fn find_loss(
        &self,
        history: &MachineHistory,
        confirmed_blocks: Vec<ConfirmedBlock>,
    ) -> Option<String> {
        if let Some(ConfirmedBlock { height, record_count, .. }) =
            self.find_missing_block(confirmed_blocks.into_iter())
        {
            let (records, verb) =
                (format_count(record_count, "record"), select_form(record_count, "was", "were"));
            return Some(format!(
                "{records} {verb} confirmed up to height {height}, and no validator's log has that block"
            ));
        }
        let (count, limit) = (self.count_validators_without_votes(history), self.committee.get_fault_limit());
        if count > limit {
            return Some(format!(
                "{count} validators have lost their voting state or votes, and it tolerates at most {limit}"
            ));
        }
        self.find_missing_epoch_start()
            .map(|height| format!("logs were rolled back, and none reaches height {height}"))
    }
}

/// The blocks that the gateways of `data_dir` are known to have confirmed.
pub(crate) fn list_confirmed_blocks(
    data_dir: &DataDir,
    history: &MachineHistory,
) -> Result<Vec<ConfirmedBlock>> {
    let mut blocks = history.list_launch_confirmations(data_dir)?;
    blocks.extend(&history.confirmed_blocks);
    if !MachineHistory::has_stale_files(data_dir)? {
        blocks.extend(read_receipt_blocks(data_dir, history.started_nodes.iter().copied())?);
    }
    let audited_height = RetentionIndex::read_from(data_dir)?.get_audited_height();
    // The logs may no longer have a block that an audited prefix covers.
    blocks.retain(|block| block.height > audited_height);
    Ok(blocks)
}

/// Fails for a copy without a clean stop. No content can prove such a copy complete.
pub fn check_copy(data_dir: &DataDir, history: &MachineHistory, is_whole_network: bool) -> Result<()> {
    let remedy = if is_whole_network {
        format!(
            "`wildgate up --from {} --data-dir NEW_DIR` restores the records that it has",
            data_dir.get_path().display()
        )
    } else {
        "replace this machine with a fresh copy from `wildgate init`, or the network with `wildgate init --from SNAPSHOT`".into()
    };
    ensure!(
        !history.is_unclean_copy(data_dir)?,
        "{} cannot be proven complete: {UNCLEAN_COPY_CAUSE}; {remedy}. Use `wildgate snapshot` to back up a running network",
        data_dir.get_path().display()
    );
    Ok(())
}

/// Fails unless the logs in `data_dir`, which has all nodes of its network, can continue with every confirmed block.
/// Returns a lost vote of each validator whose log is an older one.
pub fn check_resume(
    data_dir: &DataDir,
    scenario: &Scenario,
    history: &MachineHistory,
) -> Result<BTreeMap<u16, Rank>> {
    run_in_thread_pool(|| {
        let logs = StoredLogs::open_logs(data_dir, scenario)?;
        if let Some(owner) = logs.find_stale_log(history)
            && history.may_be_copy(data_dir)?
        {
            bail!(
                "{owner} had no log when the network stopped, but now has the longest, as after a restore over later files; \
                 empty the directory and restore the backup again, or delete {}",
                data_dir.get_node_dir(owner).display()
            );
        }
        let index = RetentionIndex::read_from(data_dir)?;
        if let Some(height) = logs.find_lost_height(data_dir, history, index.get_audited_height())? {
            // Without the index, removed heights look like lost ones.
            if scenario.retain.is_some() && !data_dir.get_retention_dir().join("index.json").exists() {
                check_floor(data_dir, scenario, &index)?;
            }
            bail!(
                "the network cannot recover: too few nodes have the sealed block or records of height {height}; restore the \
                 files *.blocks and *.data beside each {LOG_FILE_NAME}, or use --from SNAPSHOT with another --data-dir"
            );
        }
        let Some(cause) = logs.find_loss(history, list_confirmed_blocks(data_dir, history)?) else {
            return Ok(logs.list_lost_votes(history));
        };
        bail!(
            "the network cannot recover: {cause}; `wildgate up --from {} --data-dir NEW_DIR` restores it if the remaining \
             logs have every confirmed record",
            data_dir.get_path().display()
        )
    })
}
