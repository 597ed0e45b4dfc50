//! How far the logs of one machine reach, for the comparison with the other machines.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use wildgate_control::ConfirmedBlock;
use wildgate_directory::data_dir::DataDir;
use wildgate_directory::role::Role;
use wildgate_scenario::Scenario;
use wildgate_storage::LogChain;
use wildgate_types::{Committee, Digest, Height, History, Peer, Rank};

use crate::log_coverage::LogCoverage;
use crate::node_log::NodeLog;
use crate::run_in_thread_pool;
use crate::stored_logs::StoredLogs;

/// A commit can be known to the leader alone, so only the rank shows the last blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    pub height: Height,
    pub rank: Rank,
}

impl LogPosition {
    pub fn is_behind(self, end: Self) -> bool {
        self.height < end.height || self.rank < end.rank
    }

    pub fn merge_with(self, other: Self) -> Self {
        Self { height: self.height.max(other.height), rank: self.rank.max(other.rank) }
    }
}

#[derive(Clone, Debug, Default)]
pub struct LogSummary {
    /// The highest commit and the highest certificate. A quorum has reached each.
    pub end: LogPosition,
    /// For each validator that would vote from its log: its highest block of the confirmed history, and its last vote.
    pub positions: BTreeMap<u16, LogPosition>,
    /// A confirmed block that no validator's log has.
    pub missing_block: Option<ConfirmedBlock>,
    /// For each log of a validator or a gateway. `None` if one is unreadable, and so may have any record.
    pub coverage: Option<Vec<LogCoverage>>,
    /// A sealed height whose block or records too few logs of all machines have.
    pub lost_height: Option<Height>,
}

impl NodeLog {
    /// A log may lack a sealed block, as after a join from a checkpoint.
    fn lacks_block(&self, block: &ConfirmedBlock) -> bool {
        self.find_block(block.height, block.hash).is_none()
            && (block.height > self.reader.get_sealed_height()
                || self.reader.read_block(block.height).is_some())
    }
}

fn open_validator_logs(data_dir: &DataDir, scenario: &Scenario) -> Result<StoredLogs> {
    // A restore over the directory leaves the log of a gateway that was adopted later.
    StoredLogs::open_nodes(data_dir, scenario.list_identities(Role::Validator).collect())
}

/// The hashes of the committed blocks at `heights`, by height. The last committed block stands for any greater height.
pub fn read_committed_hashes(
    data_dir: &DataDir,
    scenario: &Scenario,
    heights: &[Height],
) -> Result<BTreeMap<Height, Digest>> {
    run_in_thread_pool(|| {
        let stored = open_validator_logs(data_dir, scenario)?;
        let chains = Vec::from_iter(
            stored.logs.iter().map(|log| LogChain::new(&stored.committee, log.reader.clone())),
        );
        let max_height = chains.iter().map(LogChain::get_height).max().unwrap_or_default();
        let read_hash = |height: Height| {
            let mut holders = chains.iter().filter(|chain| chain.get_height() >= height);
            Some((height, holders.find_map(|chain| chain.read_block(height))?.compute_hash()))
        };
        let heights = heights.iter().map(|height| max_height.min(*height));
        Ok(heights.filter(|height| *height > Height(0)).filter_map(read_hash).collect())
    })
}

/// The highest committed block up to `max_height` in the first validator's log of `data_dir`. It opens no other log.
pub fn read_first_log_commit(
    data_dir: &DataDir,
    scenario: &Scenario,
    max_height: Height,
) -> Result<Option<(Height, Digest)>> {
    let committee = Committee::new(data_dir.read_genesis()?)?;
    let open_log = |validator| NodeLog::open_log(&committee, data_dir, validator).transpose();
    let Some(log) = scenario.list_identities(Role::Validator).find_map(open_log) else { return Ok(None) };
    let chain = LogChain::new(&committee, log?.reader);
    let height = chain.get_height().min(max_height);
    let block = (height > Height(0)).then(|| chain.read_block(height)).flatten();
    Ok(block.map(|block| (height, block.compute_hash())))
}

/// Reads every sealed segment. The result holds until a node starts, which may repair them.
pub fn read_intact_coverage(data_dir: &DataDir, scenario: &Scenario) -> Option<Vec<LogCoverage>> {
    run_in_thread_pool(
        || Ok(open_validator_logs(data_dir, scenario)?.read_coverage(data_dir, scenario, true)),
    )
    .ok()?
}

/// `confirmed_blocks` has the last one of each machine. `other_coverage` is that of all other machines, if it is known.
pub fn summarize_logs(
    data_dir: &DataDir,
    scenario: &Scenario,
    confirmed_blocks: &[ConfirmedBlock],
    intact_coverage: Option<Vec<LogCoverage>>,
    other_coverage: Option<&[LogCoverage]>,
) -> Result<LogSummary> {
    run_in_thread_pool(|| {
        let stored = open_validator_logs(data_dir, scenario)?;
        let measure_log = |log: &NodeLog| {
            let Peer::Validator(index) = log.owner else { return None };
            let heights = log.uncommitted_blocks.iter().map(|block| block.get_height());
            let stored_height = heights.fold(log.reader.get_committed_height(), Height::max);
            let lacked_blocks = confirmed_blocks.iter().filter(|block| log.lacks_block(block));
            let limits = lacked_blocks.map(|block| Height(block.height.0.saturating_sub(1)));
            let (height, rank) =
                (limits.fold(stored_height, Height::min), log.reader.get_voting_state()?.last_voted);
            log.has_voting_state().then_some((index.0, LogPosition { height, rank }))
        };
        let get_end = |log: &NodeLog| LogPosition {
            height: log.reader.get_committed_height(),
            rank: log.certificate.as_ref().map(|certificate| certificate.vote.rank).unwrap_or_default(),
        };
        let coverage = intact_coverage.or_else(|| stored.read_coverage(data_dir, scenario, false));
        Ok(LogSummary {
            lost_height: (coverage.as_ref().zip(other_coverage)).and_then(|(own, others)| {
                stored.find_uncovered_height(&Vec::from_iter(own.iter().chain(others)))
            }),
            coverage,
            end: stored.logs.iter().map(get_end).fold(LogPosition::default(), LogPosition::merge_with),
            positions: stored.logs.iter().filter_map(measure_log).collect(),
            missing_block: (confirmed_blocks.iter())
                .find_map(|block| stored.find_missing_block(std::iter::once(*block))),
        })
    })
}
