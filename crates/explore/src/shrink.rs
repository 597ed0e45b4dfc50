//! Replays a failure, simplifies its schedule while it still fails, and decides whether the app is at fault.
//!
//! A failure is `reproduced` only after a run alone has had it, and `timeout` only if it certainly is one.

use std::cell::RefCell;

use anyhow::Result;
use futures::future::join_all;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use wildgate_report::FailureStatus;

use crate::ExploreOptions;
use crate::failure::Group;
use crate::profile::Profile;
use crate::progress::Progress;
use crate::run_result::RunResult;
use crate::runner::{RunOptions, Runner};
use crate::schedule::Schedule;
use crate::search::{FailureGroup, group_failures, run_until};
use crate::simplify::{list_simplifications, list_single_selections};

const CONFIRMATION_COUNT: usize = 3;
const MAX_ALTERNATIVE_COUNT: usize = 3;
const FINAL_REPLAY_COUNT: usize = 5;
/// The runs alone in which a failure that depends on timing may occur.
const MAX_ALONE_RUN_COUNT: usize = 5;

const POSSIBLE_TIMEOUT_NOTE: &str = "The output does not show whether a timeout was the failure, and the faults would \
    explain one. Write a JUnit file to {junit}, mention no timeout in an assertion, or set --long-delay below the tests' \
    timeouts.";
const MANY_KEYS_NOTE: &str = "The fault selects a request on each key, and these delays together may exceed the test's \
    timeout. Raise that timeout: a test that hangs still fails.";
const FAILED_CONTROL_NOTE: &str =
    "A run without faults also timed out, so the cause is unknown. Search on a machine with less load.";
const CONCURRENT_RUNS_NOTE: &str =
    "It failed only beside other runs. If the tests share a port, a file or a database, pass --jobs 1.";

pub struct ShrunkFailure {
    pub status: FailureStatus,
    /// Why `status` is inconclusive, unless a limit was reached.
    pub note: Option<&'static str>,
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
        let is_explained = group.may_be_timeout() && result.is_timeout_explained();
        let explained_results = [&result].into_iter().chain(&results).filter(|_| is_explained);
        let short_schedules =
            Vec::from_iter(explained_results.filter_map(|result| result.schedule.remove_long_faults()));
        if !group.may_be_timeout() {
            results.truncate(MAX_ALTERNATIVE_COUNT);
        }
        let mut failure = Self {
            status: FailureStatus::default(),
            note: None,
            short_schedules,
            initial_fault_count: result.schedule.faults.len(),
            group,
            result,
            alternatives: results,
            test: None,
            search_run_count: run_count,
            replay_count: 0,
            failed_replay_count: 0,
        };
        if is_explained && failure.short_schedules.is_empty() {
            failure.set_explained_timeout();
        }
        failure
    }

    /// For a failure that does not count if it is a timeout.
    fn set_explained_timeout(&mut self) {
        match self.result.find_failure(&self.group).map(|failure| &failure.group) {
            Some(Group::Timeout) => self.status = FailureStatus::Timeout,
            _ => self.note = Some(POSSIBLE_TIMEOUT_NOTE),
        }
    }

    /// Whether the scenario of this failure also gives `other`.
    fn explains(&self, other: &Self) -> bool {
        let (faults, other_faults) = (&self.result.schedule.faults, &other.result.schedule.faults);
        let is_same_cause = !other.group.may_be_timeout()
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
        .partition(|failure| failure.status == FailureStatus::Timeout || failure.note.is_some());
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
        let other_results = &RefCell::default();
        run_until(deadline, interruption, async |stop| {
            join_all(selected.iter_mut().map(async |failure| {
                if let Err(error) = (Shrinker { runner, stop, failure, other_results }).shrink_failure().await
                {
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
                    && (failure.group.may_be_timeout() || other.result.schedule == failure.result.schedule)
            };
            if !failures.iter().any(is_same) {
                pending.retain(|other| !failure.explains(other));
                failures.push(failure);
            }
        }
        for group in group_failures(other_results.take()) {
            let is_known = failures.iter().chain(&pending).any(|failure| failure.group == group.group);
            if !is_known && !group.group.may_be_timeout() {
                pending.push(ShrunkFailure::new(group));
            }
        }
    }
    failures.extend(pending);
    failures
}

type CandidateLister = fn(&Schedule, &Profile) -> Vec<Vec<Schedule>>;

#[derive(PartialEq)]
enum TimeoutCause {
    App,
    /// The faults explain it only if its test has many keys, which is unknown.
    AppOrKeyCount,
    DelaysOrLoad,
    /// The run without faults has timed out too.
    Unknown,
}

struct Shrinker<'a> {
    runner: &'a Runner,
    stop: &'a CancellationToken,
    failure: &'a mut ShrunkFailure,
    /// The replays of timeouts that have another failure, which counts even if the timeout does not.
    other_results: &'a RefCell<Vec<RunResult>>,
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
            let mut failed_runs =
                finish_runs!(self.find_failed_runs(self.failure.short_schedules.iter().collect(), false));
            if failed_runs.is_empty() {
                self.failure.set_explained_timeout();
                return Ok(Some(()));
            }
            failed_runs.sort_by_key(|result| result.schedule.rank_complexity());
            (self.failure.result, self.failure.alternatives) = (failed_runs.remove(0), failed_runs);
        }
        self.select_test();
        match self.failure.group.may_be_timeout() {
            true => self.shrink_timeouts().await,
            false => self.shrink_other_failure().await,
        }
    }

    fn select_test(&mut self) {
        let failures = &self.failure.result.failures;
        let failure = self.failure.result.find_failure(&self.failure.group);
        let test = failure.into_iter().chain(failures).find_map(|failure| failure.test.clone());
        self.failure.test = test.filter(|_| self.runner.command.can_select_test());
    }

    /// The runs of a group of timeouts may have different causes, so the cause of one explains no other.
    async fn shrink_timeouts(&mut self) -> Result<Option<()>> {
        let mut cause = finish_runs!(self.shrink_timeout());
        while cause == TimeoutCause::DelaysOrLoad && finish_runs!(self.select_other_timeout()) {
            cause = finish_runs!(self.shrink_timeout());
        }
        match cause {
            TimeoutCause::App => self.failure.status = FailureStatus::Reproduced,
            TimeoutCause::AppOrKeyCount => self.failure.note = Some(MANY_KEYS_NOTE),
            TimeoutCause::Unknown => self.failure.note = Some(FAILED_CONTROL_NOTE),
            TimeoutCause::DelaysOrLoad => self.failure.set_explained_timeout(),
        }
        Ok(Some(()))
    }

    /// Replaces `result` with the simplest of `alternatives` that times out again, also alone. Returns whether there is one.
    async fn select_other_timeout(&mut self) -> Result<Option<bool>> {
        // After a timeout that the faults explain, a further one of that kind would only repeat the shrinking.
        let is_repeatable = self.failure.failed_replay_count == self.failure.replay_count;
        let select_schedule = |result: RunResult| match result.is_timeout_explained() {
            true => result.schedule.remove_long_faults(),
            false => (!is_repeatable || result.may_be_hang()).then_some(result.schedule),
        };
        let schedules = Vec::from_iter(self.failure.alternatives.drain(..).filter_map(select_schedule));
        let test = self.failure.test.take();
        let mut failed_runs = finish_runs!(self.find_failed_runs(schedules.iter().collect(), false));
        failed_runs.sort_by_key(|result| result.schedule.rank_complexity());
        while !failed_runs.is_empty() {
            let schedule = failed_runs.remove(0).schedule;
            if let Some(result) = finish_runs!(self.find_failed_runs(vec![&schedule], true)).pop() {
                self.failure.initial_fault_count = schedule.faults.len();
                (self.failure.result, self.failure.alternatives) = (result, failed_runs);
                (self.failure.replay_count, self.failure.failed_replay_count) = (0, 0);
                self.select_test();
                return Ok(Some(true));
            }
        }
        self.failure.test = test;
        Ok(Some(false))
    }

    async fn shrink_timeout(&mut self) -> Result<Option<TimeoutCause>> {
        finish_runs!(self.confirm_schedule());
        if self.failure.failed_replay_count > 0 {
            finish_runs!(self.minimize_schedule(list_simplifications));
        }
        let mut cause = finish_runs!(self.find_timeout_cause());
        if cause == TimeoutCause::AppOrKeyCount {
            let schedule = self.failure.result.schedule.clone();
            finish_runs!(self.minimize_schedule(list_single_selections));
            if self.failure.result.schedule != schedule
                && finish_runs!(self.find_timeout_cause()) == TimeoutCause::App
            {
                cause = TimeoutCause::App;
            }
        }
        Ok(Some(cause))
    }

    async fn shrink_other_failure(&mut self) -> Result<Option<()>> {
        // This run is first, because a later one would wait for the replays of all other failures.
        let is_serial = self.runner.permits.is_serial();
        if !is_serial && finish_runs!(self.reproduce_alone(1)) {
            (self.failure.replay_count, self.failure.failed_replay_count) = (1, 1);
        }
        finish_runs!(self.confirm_schedule());
        finish_runs!(self.select_reliable_schedule());
        if self.failure.failed_replay_count == 0 {
            self.failure.status = FailureStatus::NotReproduced;
            return Ok(Some(()));
        }
        let is_confirmed = is_serial || self.failure.status == FailureStatus::Reproduced;
        if !is_confirmed && !finish_runs!(self.reproduce_alone(MAX_ALONE_RUN_COUNT)) {
            (self.failure.status, self.failure.note) =
                (FailureStatus::NotReproduced, Some(CONCURRENT_RUNS_NOTE));
            return Ok(Some(()));
        }
        self.failure.status = FailureStatus::Reproduced;
        self.minimize_schedule(list_simplifications).await
    }

    /// Returns whether one of up to `max_run_count` runs has the failure while no other run shares its resources.
    async fn reproduce_alone(&mut self, max_run_count: usize) -> Result<Option<bool>> {
        for _ in 0..max_run_count {
            if !finish_runs!(self.find_failed_runs(vec![&self.failure.result.schedule], true)).is_empty() {
                self.failure.status = FailureStatus::Reproduced;
                return Ok(Some(true));
            }
        }
        Ok(Some(false))
    }

    /// Replays the whole command if the selected test does not fail by itself.
    async fn confirm_schedule(&mut self) -> Result<Option<()>> {
        finish_runs!(self.replay_schedule(CONFIRMATION_COUNT - self.failure.replay_count));
        if self.failure.failed_replay_count == 0 && self.failure.test.take().is_some() {
            self.failure.replay_count = 0;
            finish_runs!(self.replay_schedule(CONFIRMATION_COUNT));
        }
        Ok(Some(()))
    }

    async fn minimize_schedule(&mut self, list_candidates: CandidateLister) -> Result<Option<()>> {
        let mut tested = Vec::new();
        while finish_runs!(self.simplify_schedule(list_candidates, &mut tested)) {}
        self.replay_schedule(FINAL_REPLAY_COUNT - self.failure.replay_count).await
    }

    /// The runs of `schedules` that have the failure.
    async fn find_failed_runs(
        &self,
        schedules: Vec<&Schedule>,
        is_alone: bool,
    ) -> Result<Option<Vec<RunResult>>> {
        let mut results = finish_runs!(self.run_schedules(schedules, is_alone));
        results.retain(|result| self.has_failure(result));
        Ok(Some(results))
    }

    fn has_failure(&self, result: &RunResult) -> bool {
        result.find_failure(&self.failure.group).is_some()
    }

    /// The results have the order of `schedules`.
    async fn run_schedules(
        &self,
        schedules: Vec<&Schedule>,
        is_alone: bool,
    ) -> Result<Option<Vec<RunResult>>> {
        let options = RunOptions { test: self.failure.test.as_deref(), is_alone };
        let results = finish_runs!(self.runner.run_schedules(schedules, options, self.stop));
        // A selected test may fail only because it needs the tests before it.
        if self.failure.group.may_be_timeout() && options.test.is_none() {
            let has_other_failure =
                |result: &&RunResult| result.failures.iter().any(|failure| !failure.group.may_be_timeout());
            self.other_results.borrow_mut().extend(results.iter().filter(has_other_failure).cloned());
        }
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
    async fn simplify_schedule(
        &mut self,
        list_candidates: CandidateLister,
        tested: &mut Vec<Schedule>,
    ) -> Result<Option<bool>> {
        let is_reliable = self.failure.failed_replay_count == self.failure.replay_count;
        for mut candidates in list_candidates(&self.failure.result.schedule, &self.runner.profile) {
            // A timeout without faults comes from the load of the other runs, and would replace the real failure.
            let is_timeout = self.failure.group.may_be_timeout();
            candidates.retain(|candidate| {
                !(tested.contains(candidate) || (is_timeout && candidate.faults.is_empty()))
            });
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

    /// Blames the app only if the machine's load and the faults' own delays are both ruled out.
    async fn find_timeout_cause(&self) -> Result<Option<TimeoutCause>> {
        let schedule = &self.failure.result.schedule;
        if !self.failure.result.may_be_hang()
            || schedule.faults.is_empty()
            || self.failure.failed_replay_count + 1 < self.failure.replay_count
        {
            return Ok(Some(TimeoutCause::DelaysOrLoad));
        }
        let no_faults = schedule.replace_faults([]);
        Ok(Some(match &finish_runs!(self.run_schedules(vec![schedule, &no_faults], true))[..] {
            [result, control] if self.has_failure(result) && !self.has_failure(control) => {
                // The machine's load may have risen since the first run without faults.
                let has_excess = !result.excess_duration.is_zero()
                    && result.duration > self.runner.compute_explained_duration(schedule, control.duration);
                if schedule.is_mild(&self.runner.profile) || has_excess {
                    TimeoutCause::App
                } else if schedule.is_mild_per_key() {
                    TimeoutCause::AppOrKeyCount
                } else {
                    TimeoutCause::DelaysOrLoad
                }
            }
            [result, _] if self.has_failure(result) => TimeoutCause::Unknown,
            _ => TimeoutCause::DelaysOrLoad,
        }))
    }
}
