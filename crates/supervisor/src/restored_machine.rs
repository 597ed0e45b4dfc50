//! Keeps backups of machines from confirming positions again.
//!
//! Invariant: of the validators that start from a copied directory, at most `f` lack the last certified block. A quorum
//! has voted for that block, so more than `f` prove a rollback, and could commit another block at its height.
//!
//! A copy learns the block from the other machines, since its own files are as old as its logs. It waits for all of them,
//! unless the copies and the machines that do not answer have at most `f` validators together. A snapshot of a file system
//! looks like the original, so any machine with more than `f` validators also compares its logs with those that answer.
//!
//! A restore of all machines starts another history, to which their later backups do not belong. So a copy also compares
//! its block with each other machine's, at the highest height that both have committed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use wildgate_control::ConfirmedBlock;
use wildgate_control::history::MachineHistory;
use wildgate_control::settings::Settings;
use wildgate_directory::data_dir::DataDir;
use wildgate_directory::receipt_file::read_receipt_blocks;
use wildgate_directory::role::Role;
use wildgate_plan::PersistentFaultState;
use wildgate_scenario::fault::Disk;
use wildgate_snapshot::{
    LogCoverage, LogPosition, LogSummary, read_committed_hashes, read_intact_coverage, summarize_logs,
};
use wildgate_types::counts::format_count;
use wildgate_types::{Digest, Height};

use crate::Supervisor;
use crate::controller::compute_heartbeat_interval;

pub(crate) const LOG_EVIDENCE_PATH: &str = "/v1/machine/log-evidence";
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const REMEDY: &str =
    "restore every machine from its backup of the same stop, or use --from SNAPSHOT for a new network";

/// What one machine knows of the end of the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogEvidence {
    /// The last one of its gateways.
    confirmed_block: Option<ConfirmedBlock>,
    end: LogPosition,
    /// Those of its validators that wait for this comparison.
    waiting_positions: Vec<LogPosition>,
    /// Those of its validators that have started from a copy, and have not caught up.
    started_positions: Vec<LogPosition>,
    /// Those of its waiting validators that `lasting` has as rolled back, until `resolve_rollbacks`.
    rolled_back_positions: BTreeMap<u16, LogPosition>,
    lasting: PersistentFaultState,
    coverage: Option<Vec<LogCoverage>>,
    /// Its highest committed block up to the query's `committed_height`.
    common_commit: Option<(Height, Digest)>,
}

#[derive(Deserialize)]
pub(crate) struct EvidenceQuery {
    /// The validators of the machine that asks have not voted for this long.
    max_age_ms: u64,
    /// That of the machine that asks, if it is a copy. Otherwise 0.
    committed_height: u64,
}

#[derive(Debug, PartialEq, Eq)]
enum Decision {
    Start,
    Wait,
    /// That many validators are behind.
    Refuse(usize),
}

/// The progress of this machine's comparison.
pub(crate) struct LogComparison {
    /// Why no node may start yet.
    pub pending: Option<String>,
    /// Whether the nodes of an original directory wait for `check_original_history`.
    pub awaits_commits: bool,
    start_time: Instant,
    /// That of a copy, until its nodes start.
    intact_coverage: Option<Vec<LogCoverage>>,
    /// The last one for another machine, with a time before its logs were read.
    summary: Arc<Mutex<Option<(Instant, LogSummary)>>>,
    /// That of a copy at its start. Otherwise 0.
    committed_height: Height,
    /// The answers to other machines by their `committed_height`, each with such a time.
    common_commits: Arc<Mutex<BTreeMap<Height, TimedCommit>>>,
}

type TimedCommit = (Instant, Option<(Height, Digest)>);

pub(crate) fn count_validators(settings: &Settings, machine: usize) -> usize {
    settings.placement.count_validators(machine, settings.scenario.get_node_count(Role::Validator))
}

fn exceeds_fault_limit(settings: &Settings) -> bool {
    count_validators(settings, settings.machine) > settings.scenario.get_fault_limit().into()
}

impl LogComparison {
    pub fn new(data_dir: &DataDir, settings: &Settings, history: &MachineHistory) -> Self {
        let is_resumed_machine = settings.placement.hosts.len() > 1 && !history.started_nodes.is_empty();
        let is_needed = is_resumed_machine && (history.awaits_confirmations || exceeds_fault_limit(settings));
        let pending = is_needed.then(|| "comparing its log with the other machines".to_owned());
        let (mut intact_coverage, mut committed_height) = (None, Height(0));
        if is_needed && history.awaits_confirmations {
            intact_coverage = read_intact_coverage(data_dir, &settings.scenario);
            // `compare_logs` reports a log that cannot be opened.
            let hashes = read_committed_hashes(data_dir, &settings.scenario, &[Height(u64::MAX)]);
            committed_height = hashes.ok().and_then(|hashes| hashes.into_keys().next()).unwrap_or_default();
        }
        let (summary, common_commits) = Default::default();
        Self {
            pending,
            awaits_commits: is_resumed_machine && !history.awaits_confirmations,
            intact_coverage,
            start_time: Instant::now(),
            summary,
            committed_height,
            common_commits,
        }
    }
}

fn find_end<'a>(evidence: impl IntoIterator<Item = &'a LogEvidence>) -> LogPosition {
    let get_end = |LogEvidence { confirmed_block, end, .. }: &LogEvidence| LogPosition {
        height: end.height.max(confirmed_block.unwrap_or_default().height),
        ..*end
    };
    evidence.into_iter().map(get_end).fold(LogPosition::default(), LogPosition::merge_with)
}

/// A rollback that the fault limit has counted shows no backup, so up to `f` such validators are not behind. A backup can
/// still list a validator that has recovered since, which the other machines know. Returns the counted validators.
fn resolve_rollbacks(own: &mut LogEvidence, others: &mut [LogEvidence], fault_limit: usize) -> BTreeSet<u16> {
    let end = find_end(others.iter().chain([&*own]));
    let mut lasting = own.lasting.clone();
    others.iter().for_each(|other| lasting.merge_facts(&other.lasting));
    let indexes =
        others.iter().chain([&*own]).flat_map(|machine| machine.rolled_back_positions.keys().copied());
    let mut counted_indexes = &BTreeSet::from_iter(indexes) & &lasting.list_rolled_back();
    if counted_indexes.len() > fault_limit {
        counted_indexes.clear();
    }
    for machine in others.iter_mut().chain([own]) {
        for (index, position) in std::mem::take(&mut machine.rolled_back_positions) {
            machine.waiting_positions.push(if counted_indexes.contains(&index) { end } else { position });
        }
    }
    counted_indexes
}

/// `unanswered_count` is that of the validators on the machines without `others`, or `None` if there are no such machines.
fn decide_start(
    own: &LogEvidence,
    others: &[LogEvidence],
    unanswered_count: Option<usize>,
    fault_limit: usize,
) -> Decision {
    let machines = || others.iter().chain([own]);
    let end = find_end(machines());
    let count_behind =
        |positions: &[LogPosition]| positions.iter().filter(|position| position.is_behind(end)).count();
    let waiting_count: usize = machines().map(|machine| count_behind(&machine.waiting_positions)).sum();
    let started_count: usize = machines().map(|machine| count_behind(&machine.started_positions)).sum();
    let copied_count: usize =
        machines().map(|machine| machine.waiting_positions.len() + machine.started_positions.len()).sum();
    let is_behind = count_behind(&own.waiting_positions) > 0;
    if is_behind && waiting_count > fault_limit {
        return Decision::Refuse(waiting_count);
    }
    let may_start = match unanswered_count {
        None => !is_behind || waiting_count + started_count <= fault_limit,
        Some(count) => own.waiting_positions.is_empty() || count + copied_count <= fault_limit,
    };
    if may_start { Decision::Start } else { Decision::Wait }
}

impl Supervisor {
    /// The last blocks that the gateways of this machine have confirmed.
    pub(crate) fn list_confirmations(&self) -> Result<Vec<ConfirmedBlock>> {
        let history = self.state.lock().collect_history();
        let receipt_blocks = read_receipt_blocks(&self.environment.data_dir, history.started_nodes)?;
        Ok(history.confirmed_blocks.into_iter().chain(receipt_blocks).collect())
    }

    /// A hostile validator also votes without storing the block, so its log proves no rollback.
    fn create_evidence(&self, summary: &LogSummary, is_waiting: bool) -> Result<LogEvidence> {
        let confirmed_block = self.list_confirmations()?.into_iter().max();
        let state = self.state.lock();
        let reported_heights =
            state.nodes.values().map(|node| node.handle.status.borrow().report.committed_height);
        let end =
            LogPosition { height: reported_heights.fold(summary.end.height, Height::max), ..summary.end };
        let (hostile, unproven) = (state.history.lasting.list_hostile(), &state.history.unproven_validators);
        let (lasting, coverage) = (state.history.lasting.clone(), summary.coverage.clone());
        let rolled_back = lasting.list_rolled_back();
        let mut evidence = LogEvidence { confirmed_block, end, lasting, coverage, ..LogEvidence::default() };
        for (index, position) in summary.positions.iter().filter(|(index, _)| !hostile.contains(index)) {
            if unproven.get(index) == Some(&Disk::Rollback) && !is_waiting {
                evidence.started_positions.push(*position);
            } else if is_waiting && rolled_back.contains(index) && !unproven.contains_key(index) {
                evidence.rolled_back_positions.insert(*index, *position);
            } else if is_waiting {
                evidence.waiting_positions.push(*position);
            }
        }
        Ok(evidence)
    }

    pub(crate) async fn read_log_evidence(
        &self,
        EvidenceQuery { max_age_ms, committed_height }: EvidenceQuery,
    ) -> Result<LogEvidence> {
        let (data_dir, scenario) = (self.environment.data_dir.clone(), self.get_settings().scenario.clone());
        let cache = Arc::clone(&self.state.lock().comparison.summary);
        let intact_coverage = self.state.lock().comparison.intact_coverage.clone();
        let (commits, height) =
            (Arc::clone(&self.state.lock().comparison.common_commits), Height(committed_height));
        // The task outlasts a request that times out, so that the next one finds its result.
        let min_time = Instant::now().checked_sub(Duration::from_millis(max_age_ms));
        let read_summary = move || {
            let mut cache = cache.lock();
            let entry = match cache.take().filter(|(time, _)| Some(*time) >= min_time) {
                Some(entry) => entry,
                None => (Instant::now(), summarize_logs(&data_dir, &scenario, &[], intact_coverage, None)?),
            };
            let (summary, mut commits) = (cache.insert(entry).1.clone(), commits.lock());
            if height > Height(0) && commits.get(&height).is_none_or(|(time, _)| Some(*time) < min_time) {
                let time = Instant::now();
                commits.insert(
                    height,
                    (time, read_committed_hashes(&data_dir, &scenario, &[height])?.pop_first()),
                );
            }
            anyhow::Ok((summary, commits.get(&height).and_then(|(_, commit)| *commit)))
        };
        let (summary, common_commit) = tokio::task::spawn_blocking(read_summary).await??;
        let is_waiting = self.state.lock().history.awaits_confirmations;
        Ok(LogEvidence { common_commit, ..self.create_evidence(&summary, is_waiting)? })
    }

    async fn fetch_log_evidence(&self, machine: usize) -> Result<LogEvidence> {
        let max_age_ms = self.state.lock().comparison.start_time.elapsed().as_millis();
        let (url, height) =
            (self.addresses.get_control_url(machine), self.state.lock().comparison.committed_height.0);
        let request = self
            .http
            .get(format!("{url}{LOG_EVIDENCE_PATH}?max_age_ms={max_age_ms}&committed_height={height}"));
        let response =
            request.bearer_auth(&self.get_settings().control_token).timeout(REQUEST_TIMEOUT).send().await?;
        Ok(response.error_for_status()?.json().await?)
    }

    /// Fails if one of the machines has committed another block than this one. `commits` is by machine.
    async fn check_common_history(&self, commits: BTreeMap<usize, (Height, Digest)>) -> Result<()> {
        if commits.is_empty() {
            return Ok(());
        }
        let (data_dir, scenario) = (self.environment.data_dir.clone(), self.get_settings().scenario.clone());
        let heights = Vec::from_iter(commits.values().map(|(height, _)| *height));
        let hashes =
            tokio::task::spawn_blocking(move || read_committed_hashes(&data_dir, &scenario, &heights))
                .await??;
        for (machine, (height, hash)) in commits {
            ensure!(
                hashes.get(&height).is_none_or(|own_hash| *own_hash == hash),
                "this directory has another history than machine {}, with another block at height {height}, as a backup \
                 from before a restore of the network would; replace this machine with a fresh one, {REMEDY}",
                self.get_settings().placement.hosts[machine]
            );
        }
        Ok(())
    }

    /// Makes one attempt. Returns whether the nodes may start.
    pub(crate) async fn compare_logs(&self) -> Result<bool> {
        if self.state.lock().comparison.pending.is_none() {
            return Ok(true);
        }
        let (settings, is_copy) = (self.get_settings(), self.state.lock().history.awaits_confirmations);
        let machines = (0..settings.placement.hosts.len()).filter(|machine| *machine != settings.machine);
        let responses = join_all(machines.clone().map(|machine| self.fetch_log_evidence(machine))).await;
        let commits = (machines.clone().zip(&responses))
            .filter_map(|(machine, response)| Some((machine, response.as_ref().ok()?.common_commit?)));
        self.check_common_history(commits.collect()).await?;
        let unanswered = machines.zip(&responses).filter(|(_, response)| response.is_err());
        let unanswered = Vec::from_iter(unanswered.map(|(machine, _)| machine));
        let mut others = Vec::from_iter(responses.into_iter().flatten());

        let (data_dir, scenario) = (self.environment.data_dir.clone(), settings.scenario.clone());
        let own_block = self.list_confirmations()?.into_iter().max();
        let blocks = Vec::from_iter(others.iter().filter_map(|other| other.confirmed_block).chain(own_block));
        let coverage: Option<Vec<_>> = others.iter().map(|other| other.coverage.clone()).collect();
        let coverage = coverage.filter(|_| unanswered.is_empty()).map(|coverage| coverage.concat());
        let intact_coverage = self.state.lock().comparison.intact_coverage.clone();
        let read_summary =
            move || summarize_logs(&data_dir, &scenario, &blocks, intact_coverage, coverage.as_deref());
        let summary = tokio::task::spawn_blocking(read_summary).await??;
        if let Some(height) = summary.lost_height {
            bail!(
                "the network cannot recover: too few nodes of all machines have the sealed block or records of height \
                 {height}; restore the files *.blocks and *.data beside each log, or use --from SNAPSHOT for a new network"
            );
        }
        let mut own = self.create_evidence(&summary, true)?;
        let unanswered_count = (is_copy && !unanswered.is_empty())
            .then(|| unanswered.iter().map(|machine| count_validators(settings, *machine)).sum());
        let fault_limit = settings.scenario.get_fault_limit().into();
        let counted_indexes = resolve_rollbacks(&mut own, &mut others, fault_limit);
        // Of more than `f` validators, one has voted for each block. A wipe or a counted rollback may have removed it.
        let voter_count = summary.positions.keys().filter(|index| !counted_indexes.contains(index)).count();
        if let Some(ConfirmedBlock { height, record_count, .. }) =
            summary.missing_block.filter(|_| is_copy && voter_count > fault_limit)
        {
            bail!(
                "the network cannot recover: this directory is an earlier backup, which lacks block {height} of the \
                 {} that a gateway has confirmed; {REMEDY}",
                format_count(record_count, "record")
            );
        }
        match decide_start(&own, &others, unanswered_count, fault_limit) {
            Decision::Start => {}
            Decision::Wait => {
                self.record_wait(unanswered.first().copied());
                return Ok(false);
            }
            Decision::Refuse(count) => bail!(
                "the network cannot recover: this directory is an earlier backup, or has older logs; {count} validators \
                 lack blocks for which a quorum has voted, and it tolerates at most {fault_limit}; delete the directories of \
                 up to {fault_limit} validators whose logs were replaced, {REMEDY}"
            ),
        }
        let end = find_end(others.iter().chain([&own]));
        let state = &mut *self.state.lock();
        let mut history = state.history.clone();
        if std::mem::take(&mut history.awaits_confirmations) {
            let behind = (summary.positions.iter()).filter(|(index, stored)| {
                (stored.is_behind(end) && !counted_indexes.contains(index)) || !unanswered.is_empty()
            });
            history.unproven_validators.extend(behind.map(|(index, _)| (*index, Disk::Rollback)));
        }
        self.store_history(state, history)?;
        (state.comparison.pending, state.comparison.intact_coverage) = (None, None);
        self.environment.status_changed.notify_one();
        Ok(true)
    }

    fn record_wait(&self, unanswered_machine: Option<usize>) {
        let awaited = match unanswered_machine {
            Some(machine) => format!(
                "machine {} to answer; start or replace it",
                self.get_settings().placement.hosts[machine]
            ),
            None => "the validators of the other copies to catch up".to_owned(),
        };
        let pending = Some(format!("its machine's directory is a copy, and waits for {awaited}"));
        if std::mem::replace(&mut self.state.lock().comparison.pending, pending.clone()) != pending {
            tracing::warn!("this directory is a copy, so its nodes wait for {awaited}");
        }
    }

    pub(crate) async fn wait_for_log_comparison(&self) -> Result<()> {
        while !self.compare_logs().await? {
            tokio::time::sleep(compute_heartbeat_interval(self.get_settings())).await;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use wildgate_types::{Epoch, Rank, View};

    use super::*;

    const END: LogPosition = LogPosition {
        height: Height(10),
        rank: Rank { view: View { epoch: Epoch(1), attempt: 0 }, step: 0 },
    };

    #[derive(Clone, Debug)]
    struct Machine {
        /// Whether each validator has voted for the last block.
        votes: Vec<bool>,
        is_copy: bool,
        /// Whether the copy is from before that block.
        is_earlier: bool,
        has_started: bool,
    }

    impl Machine {
        fn list_positions(&self) -> Vec<LogPosition> {
            let has_block = |vote: &bool| *vote && !(self.is_copy && self.is_earlier);
            self.votes.iter().map(|vote| if has_block(vote) { END } else { LogPosition::default() }).collect()
        }

        fn create_evidence(&self) -> LogEvidence {
            let positions = self.list_positions();
            let select_positions =
                |is_selected: bool| if self.is_copy && is_selected { positions.clone() } else { Vec::new() };
            LogEvidence {
                confirmed_block: None,
                end: positions.iter().copied().reduce(LogPosition::merge_with).unwrap(),
                waiting_positions: select_positions(!self.has_started),
                started_positions: select_positions(self.has_started),
                ..LogEvidence::default()
            }
        }
    }

    proptest! {
        #[test]
        fn at_most_f_earlier_logs_start_and_backups_of_one_stop_are_not_refused(
            layout in prop::collection::vec((1..4_usize, any::<bool>(), any::<bool>()), 2..8),
            first_voter in 0..32_usize,
            attempts in prop::collection::vec((0..8_usize, prop_oneof![Just(u8::MAX), any::<u8>()]), 1..40),
        ) {
            let validator_count: usize = layout.iter().map(|(count, ..)| count).sum();
            let fault_limit = (validator_count - 1) / 3;
            let mut votes = (0..).map(|index| (index + first_voter) % validator_count >= fault_limit);
            let mut machines = Vec::from_iter(layout.iter().map(|&(count, is_copy, is_earlier)| {
                Machine { votes: votes.by_ref().take(count).collect(), is_copy, is_earlier, has_started: false }
            }));
            let has_evidence = machines.iter().any(|machine| machine.list_positions().contains(&END));
            let has_rollback = machines.iter().any(|machine| machine.is_copy && machine.is_earlier);
            for (index, answer_mask) in attempts {
                let index = index % machines.len();
                if !machines[index].is_copy || machines[index].has_started {
                    continue;
                }
                let others = (0..machines.len()).filter(|other| *other != index);
                let (answered, unanswered): (Vec<_>, Vec<_>) = others.partition(|other| answer_mask >> other & 1 == 1);
                let evidence = Vec::from_iter(answered.iter().map(|other| machines[*other].create_evidence()));
                let unanswered_count = unanswered.iter().map(|other| machines[*other].votes.len()).reduce(|sum, count| sum + count);
                let decision = decide_start(&machines[index].create_evidence(), &evidence, unanswered_count, fault_limit);
                prop_assert!(has_rollback || !matches!(decision, Decision::Refuse(..)), "{machines:?}");
                prop_assert!(has_rollback || !unanswered.is_empty() || decision == Decision::Start, "{machines:?}");
                machines[index].has_started = decision == Decision::Start;
                let started = machines.iter().filter(|machine| machine.has_started && machine.is_earlier);
                let earlier_count: usize = started.map(|machine| machine.votes.len()).sum();
                prop_assert!(!has_evidence || earlier_count <= fault_limit, "{machines:?}");
            }
        }
    }
}
