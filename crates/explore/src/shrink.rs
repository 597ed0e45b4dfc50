//! Replays a failure, simplifies its schedule while it still fails, and decides whether the app is at fault.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use wildgate_report::FailureStatus;
use wildgate_scenario::{FaultFields, TimeSpan};

use crate::ExploreOptions;
use crate::failure::Group;
use crate::profile::Profile;
use crate::progress::Progress;
use crate::run_result::RunResult;
use crate::runner::{RunOptions, Runner};
use crate::schedule::{Schedule, count_failed_attempts};
use crate::search::{FailureGroup, run_until};

const CONFIRMATION_COUNT: usize = 3;
const MAX_ALTERNATIVE_COUNT: usize = 3;
const FINAL_REPLAY_COUNT: usize = 5;
/// A long delay is not shortened to less, because it would soon be at the threshold of the app's timeout.
const MIN_SHORTENED_DELAY: Duration = Duration::from_secs(1);

pub struct ShrunkFailure {
    pub status: FailureStatus,
    pub group: Group,
    /// A run of the simplest schedule that has failed.
    pub result: RunResult,
    /// Further runs of the search with this failure.
    alternatives: Vec<RunResult>,
    /// For a timeout that long delays explain: the search's schedules without them, which may hang the app too.
    short_schedules: Vec<Schedule>,
    /// The test that the replays have selected.
    pub test: Option<String>,
    pub search_run_count: usize,
    pub initial_fault_count: usize,
    /// Of the schedule of `result`.
    pub replay_count: usize,
    pub failed_replay_count: usize,
}

impl ShrunkFailure {
    fn new(FailureGroup { group, mut results }: FailureGroup) -> Self {
        let (run_count, result) = (results.len(), results.remove(0));
        // The first result is the one that its delay explains least.
        let is_explained = group == Group::Timeout && result.is_timeout_explained();
        let explained_results = [&result].into_iter().chain(&results).filter(|_| is_explained);
        let short_schedules =
            Vec::from_iter(explained_results.filter_map(|result| result.schedule.remove_long_faults()));
        results.truncate(MAX_ALTERNATIVE_COUNT);
        Self {
            status: if is_explained && short_schedules.is_empty() {
                FailureStatus::Timeout
            } else {
                FailureStatus::default()
            },
            short_schedules,
            initial_fault_count: result.schedule.faults.len(),
            group,
            result,
            alternatives: results,
            test: None,
            search_run_count: run_count,
            replay_count: 0,
            failed_replay_count: 0,
        }
    }

    /// Whether the scenario of this failure also gives `other`.
    fn explains(&self, other: &Self) -> bool {
        let (faults, other_faults) = (&self.result.schedule.faults, &other.result.schedule.faults);
        let is_same_cause = other.group != Group::Timeout
            || faults
                .iter()
                .map(|fault| fault.fault_type)
                .eq(other_faults.iter().map(|fault| fault.fault_type));
        self.status == FailureStatus::Reproduced
            && is_same_cause
            && self.result.find_failure(&other.group).is_some()
    }
}

/// Shrinks one group of each failed run side by side, and then those that the results do not explain.
pub async fn shrink_groups(
    runner: &Runner,
    options: &ExploreOptions,
    groups: Vec<FailureGroup>,
    deadline: Instant,
    progress: &Progress,
    interruption: &CancellationToken,
) -> Vec<ShrunkFailure> {
    let (mut failures, mut pending): (Vec<_>, Vec<_>) = groups
        .into_iter()
        .map(ShrunkFailure::new)
        .partition(|failure| failure.status == FailureStatus::Timeout);
    let mut remaining_count = options.max_shrinks;
    while !pending.is_empty()
        && remaining_count > 0
        && Instant::now() < deadline
        && !interruption.is_cancelled()
    {
        let mut selected = Vec::<ShrunkFailure>::new();
        for failure in std::mem::take(&mut pending) {
            let is_new = selected.iter().all(|other| other.result.schedule != failure.result.schedule);
            (if is_new && selected.len() < remaining_count { &mut selected } else { &mut pending })
                .push(failure);
        }
        remaining_count -= selected.len();
        progress.start_step("failures to replay and shrink", selected.len());
        run_until(deadline, interruption, async |stop| {
            join_all(selected.iter_mut().map(async |failure| {
                if let Err(error) = (Shrinker { runner, stop, failure }).shrink_failure().await {
                    progress.print_line(format_args!("a failure is not shrunk further: {error:#}"));
                }
                progress.advance_step();
            }))
            .await
        })
        .await;
        for failure in selected {
            let is_same = |other: &ShrunkFailure| {
                other.explains(&failure)
                    && (failure.group == Group::Timeout || other.result.schedule == failure.result.schedule)
            };
            if !failures.iter().any(is_same) {
                pending.retain(|other| !failure.explains(other));
                failures.push(failure);
            }
        }
    }
    failures.extend(pending);
    failures
}

struct Shrinker<'a> {
    runner: &'a Runner,
    stop: &'a CancellationToken,
    failure: &'a mut ShrunkFailure,
}

/// Returns `Ok(None)` from the enclosing function if the runs were stopped.
macro_rules! finish_runs {
    ($future:expr) => {
        match $future.await? {
            Some(value) => value,
            None => return Ok(None),
        }
    };
}

impl Shrinker<'_> {
    /// `None` if it was stopped. `failure` is then as far as it has got.
    async fn shrink_failure(mut self) -> Result<Option<()>> {
        if !self.failure.short_schedules.is_empty() {
            let failed_runs =
                finish_runs!(self.find_failed_runs(self.failure.short_schedules.iter().collect(), false));
            let Some(result) = failed_runs.into_iter().min_by_key(|result| result.schedule.rank_complexity())
            else {
                self.failure.status = FailureStatus::Timeout;
                return Ok(Some(()));
            };
            self.failure.result = result;
        }
        let failures = &self.failure.result.failures;
        let failure = self.failure.result.find_failure(&self.failure.group);
        let test = failure.into_iter().chain(failures).find_map(|failure| failure.test.clone());
        self.failure.test = test.filter(|_| self.runner.command.can_select_test());
        finish_runs!(self.replay_schedule(CONFIRMATION_COUNT));
        if self.failure.failed_replay_count == 0 && self.failure.test.take().is_some() {
            self.failure.replay_count = 0;
            finish_runs!(self.replay_schedule(CONFIRMATION_COUNT));
        }
        let is_timeout = self.failure.group == Group::Timeout;
        if !is_timeout {
            finish_runs!(self.select_reliable_schedule());
            let is_reproduced = self.failure.failed_replay_count > 0;
            self.failure.status =
                if is_reproduced { FailureStatus::Reproduced } else { FailureStatus::NotReproduced };
        }
        if self.failure.failed_replay_count == 0 {
            if is_timeout {
                self.failure.status = FailureStatus::Timeout;
            }
            return Ok(Some(()));
        }
        let mut tested = Vec::new();
        while finish_runs!(self.simplify_schedule(&mut tested)) {}
        finish_runs!(self.replay_schedule(FINAL_REPLAY_COUNT - self.failure.replay_count));
        if is_timeout {
            let is_defect = finish_runs!(self.is_timeout_caused_by_app());
            self.failure.status = if is_defect { FailureStatus::Reproduced } else { FailureStatus::Timeout };
        }
        Ok(Some(()))
    }

    /// The runs of `schedules` that have the failure.
    async fn find_failed_runs(
        &self,
        schedules: Vec<&Schedule>,
        is_alone: bool,
    ) -> Result<Option<Vec<RunResult>>> {
        let options = RunOptions { test: self.failure.test.as_deref(), is_alone };
        let mut results = finish_runs!(self.runner.run_schedules(schedules, options, self.stop));
        results.retain(|result| result.find_failure(&self.failure.group).is_some());
        Ok(Some(results))
    }

    async fn replay_schedule(&mut self, count: usize) -> Result<Option<()>> {
        let failed_runs =
            finish_runs!(self.find_failed_runs(vec![&self.failure.result.schedule; count], false));
        self.failure.replay_count += count;
        self.failure.failed_replay_count += failed_runs.len();
        Ok(Some(()))
    }

    /// A fault may cause a failure by chance that another causes every time.
    async fn select_reliable_schedule(&mut self) -> Result<Option<()>> {
        for result in std::mem::take(&mut self.failure.alternatives) {
            if self.failure.failed_replay_count == CONFIRMATION_COUNT {
                break;
            }
            let failed_runs =
                finish_runs!(self.find_failed_runs(vec![&result.schedule; CONFIRMATION_COUNT], false));
            if failed_runs.len() > self.failure.failed_replay_count {
                self.failure.initial_fault_count = result.schedule.faults.len();
                (self.failure.result, self.failure.failed_replay_count) = (result, failed_runs.len());
            }
        }
        Ok(Some(()))
    }

    /// Takes the first simpler schedule that fails about as often as the present one. Returns whether there was one.
    async fn simplify_schedule(&mut self, tested: &mut Vec<Schedule>) -> Result<Option<bool>> {
        let is_reliable = self.failure.failed_replay_count == self.failure.replay_count;
        for mut candidates in list_simplifications(&self.failure.result.schedule, &self.runner.profile) {
            candidates.retain(|candidate| !tested.contains(candidate));
            tested.extend(candidates.iter().cloned());
            for result in finish_runs!(self.find_failed_runs(candidates.iter().collect(), false)) {
                // The first run was selected for its failure, so only the others measure the rate.
                let replay_count = CONFIRMATION_COUNT - 1;
                let failed_count =
                    finish_runs!(self.find_failed_runs(vec![&result.schedule; replay_count], false)).len();
                if failed_count == replay_count || (!is_reliable && failed_count > 0) {
                    (self.failure.result, self.failure.replay_count) = (result, replay_count);
                    self.failure.failed_replay_count = failed_count;
                    return Ok(Some(true));
                }
            }
        }
        Ok(Some(false))
    }

    /// The machine's load and the faults' own delays must both be ruled out.
    async fn is_timeout_caused_by_app(&self) -> Result<Option<bool>> {
        let schedule = &self.failure.result.schedule;
        let is_unexplained = |result: &RunResult| schedule.is_mild() || !result.excess_duration.is_zero();
        if !is_unexplained(&self.failure.result)
            || schedule.faults.is_empty()
            || self.failure.failed_replay_count + 1 < self.failure.replay_count
        {
            return Ok(Some(false));
        }
        let no_faults = schedule.replace_faults([]);
        let failed_runs = finish_runs!(self.find_failed_runs(vec![schedule, &no_faults], true));
        Ok(Some(
            matches!(&failed_runs[..], [result] if result.schedule == *schedule && is_unexplained(result)),
        ))
    }
}

/// Lists of simpler schedules. A list is tried only if none of the earlier ones has a schedule that fails.
fn list_simplifications(schedule: &Schedule, profile: &Profile) -> Vec<Vec<Schedule>> {
    let faults = &schedule.faults;
    let replace_fault = |index: usize, replacement: Option<FaultFields>| {
        schedule.replace_faults(
            faults[..index].iter().cloned().chain(replacement).chain(faults[index + 1..].iter().cloned()),
        )
    };
    let single_faults =
        faults.iter().filter(|_| faults.len() > 2).map(|fault| schedule.replace_faults([fault.clone()]));
    let removals = (0..faults.len()).map(|index| replace_fault(index, None));
    let edits = faults.iter().enumerate().flat_map(|(index, fault)| {
        simplify_fault(fault, profile).into_iter().map(move |simpler| replace_fault(index, Some(simpler)))
    });
    match faults.len() {
        1 => vec![removals.chain(edits).collect()],
        _ => vec![single_faults.collect(), removals.collect(), edits.collect()],
    }
}

fn simplify_fault(fault: &FaultFields, profile: &Profile) -> Vec<FaultFields> {
    if fault.once_per_kind.is_some() {
        let can_match = |kind: &&crate::profile::KindProfile| kind.write_count > fault.skip.unwrap_or(0);
        let kinds =
            profile.kinds.iter().filter(|(_, kind)| can_match(kind)).map(|(name, _)| Some(name.clone()));
        return kinds
            .map(|kind| FaultFields { kind, once_per_kind: None, count: Some(1), ..fault.clone() })
            .collect();
    }
    let shorten_span = |span: Option<TimeSpan>| {
        span.map(|span| span.to_duration() / 3)
            .filter(|delay| *delay >= MIN_SHORTENED_DELAY)
            .map(TimeSpan::from)
    };
    let candidates = [
        fault.count.filter(|count| *count > 1).map(|_| FaultFields { count: Some(1), ..fault.clone() }),
        fault.skip.filter(|skip| *skip > 0).map(|_| FaultFields { skip: None, ..fault.clone() }),
        (count_failed_attempts(fault) > 1).then(|| FaultFields { status: None, ..fault.clone() }),
        shorten_span(fault.delay).map(|delay| FaultFields { delay: Some(delay), ..fault.clone() }),
        shorten_span(fault.retry_window)
            .map(|window| FaultFields { retry_window: Some(window), ..fault.clone() }),
    ];
    candidates.into_iter().flatten().collect()
}
