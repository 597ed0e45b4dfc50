//! Runs the schedules until a deadline, and groups their failures.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::failure::Group;
use crate::progress::Progress;
use crate::run_result::RunResult;
use crate::runner::{RunOptions, Runner};
use crate::schedule::Schedule;

/// The runs that have one failure.
pub struct FailureGroup {
    pub group: Group,
    /// Simplest schedule first. There is at least one.
    pub results: Vec<RunResult>,
}

/// Completes `future`, whose token is cancelled at `deadline` or with `interruption`.
pub async fn run_until<T>(
    deadline: Instant,
    interruption: &CancellationToken,
    create_future: impl AsyncFnOnce(&CancellationToken) -> T,
) -> T {
    let stop = interruption.child_token();
    let cancel_at_deadline = async {
        tokio::time::sleep_until(deadline).await;
        stop.cancel();
        std::future::pending().await
    };
    tokio::select! {
        result = create_future(&stop) => result,
        result = cancel_at_deadline => result,
    }
}

/// Fails unless the run has a failure or was checked completely. `None` if `stop` has ended it.
async fn run_checked_schedule(
    runner: &Runner,
    schedule: &Schedule,
    stop: &CancellationToken,
) -> Result<Option<RunResult>> {
    let run_once = async |is_alone| {
        let result = runner.run_schedule(schedule, RunOptions { test: None, is_alone }, stop).await?;
        ensure!(
            result.as_ref().is_none_or(|result| result.is_trace_complete || !result.failures.is_empty()),
            "a part of its trace was lost"
        );
        Ok(result)
    };
    match run_once(false).await {
        // The other runs may have exhausted a limit of the machine.
        Err(error) => run_once(true).await?.map(Some).ok_or(error),
        result => result,
    }
}

/// Starts the schedules in their order. Returns the runs that have ended by `deadline`, and the count of those without a result.
/// They have that order too, so that their durations do not decide which of equally simple schedules is reported.
/// From `early_deadline` on, it ends as soon as there is a failure to shrink.
pub async fn run_schedules(
    runner: &Runner,
    schedules: Vec<Schedule>,
    [early_deadline, deadline]: [Instant; 2],
    progress: &Progress,
    interruption: &CancellationToken,
) -> (Vec<RunResult>, usize) {
    progress.start_step("schedules to search", schedules.len());
    run_until(deadline, interruption, async |stop| {
        let runs = schedules.iter().map(|schedule| run_checked_schedule(runner, schedule, stop));
        let (mut runs, mut results) = (FuturesUnordered::from_iter(runs), Vec::new());
        let mut seen_groups = BTreeSet::new();
        let (mut has_failure, mut unchecked_count) = (false, 0);
        loop {
            let result = tokio::select! {
                result = runs.next() => result,
                () = tokio::time::sleep_until(early_deadline), if has_failure && !stop.is_cancelled() => {
                    stop.cancel();
                    continue;
                }
            };
            let Some(result) = result else { break };
            // One failed launch, as on an overloaded machine, must not discard the other results.
            if let Err(error) = &result {
                progress.print_line(format_args!("a run has no result: {error:#}"));
                unchecked_count += 1;
            }
            let Ok(Some(result)) = result else { continue };
            for failure in &result.failures {
                has_failure |= !failure.group.may_be_timeout() || !result.is_timeout_explained();
                if seen_groups.insert(failure.group.clone()) {
                    progress.print_line(format_args!("a run failed: {}", failure.message));
                }
            }
            progress.advance_step();
            results.push(result);
        }
        results
            .sort_by_cached_key(|result| schedules.iter().position(|schedule| *schedule == result.schedule));
        (results, unchecked_count)
    })
    .await
}

/// In the order of `Group`. Each type of fault has its own group of timeouts, since a timeout's message tells no cause.
/// The timeouts under long delays are one further group, so that they explain no other.
pub fn group_failures(results: Vec<RunResult>) -> Vec<FailureGroup> {
    let mut groups = BTreeMap::<_, FailureGroup>::new();
    for result in results {
        for group in BTreeSet::from_iter(result.failures.iter().map(|failure| &failure.group)) {
            let is_short_timeout = group.may_be_timeout() && !result.schedule.has_long_delay();
            let fault_type = match &result.schedule.faults[..] {
                [fault] if is_short_timeout => Some(fault.fault_type.to_string()),
                _ => None,
            };
            let new_group = || FailureGroup { group: group.clone(), results: Vec::new() };
            groups
                .entry((group.clone(), fault_type, is_short_timeout))
                .or_insert_with(new_group)
                .results
                .push(result.clone());
        }
    }
    for ((group, fault_type, _), FailureGroup { results, .. }) in &mut groups {
        results.sort_by_key(|result| result.schedule.rank_complexity());
        // Of the timeouts under long delays, the one that its delay explains least is most likely a hang.
        if group.may_be_timeout() && fault_type.is_none() {
            results.sort_by_key(|result| Reverse(result.excess_duration));
        }
    }
    groups.into_values().collect()
}
