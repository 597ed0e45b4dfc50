//! Runs the schedules until a deadline, and groups their failures.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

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

/// Starts the schedules in their order. Returns the runs that have ended by `deadline`, without those that could not run.
/// They have that order too, so that their durations do not decide which of equally simple schedules is reported.
/// From `early_deadline` on, it ends as soon as there is a failure to shrink.
pub async fn run_schedules(
    runner: &Runner,
    schedules: Vec<Schedule>,
    [early_deadline, deadline]: [Instant; 2],
    progress: &Progress,
    interruption: &CancellationToken,
) -> Vec<RunResult> {
    progress.start_step("schedules to search", schedules.len());
    run_until(deadline, interruption, async |stop| {
        let runs =
            schedules.iter().map(|schedule| runner.run_schedule(schedule, RunOptions::default(), stop));
        let (mut runs, mut results) = (FuturesUnordered::from_iter(runs), Vec::new());
        let mut seen_groups = BTreeSet::new();
        let mut has_failure = false;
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
            let result =
                result.inspect_err(|error| progress.print_line(format_args!("a run was skipped: {error:#}")));
            let Ok(Some(result)) = result else { continue };
            for failure in &result.failures {
                has_failure |= failure.group != Group::Timeout || !result.is_timeout_explained();
                if seen_groups.insert(failure.group.clone()) {
                    progress.print_line(format_args!("a run failed: {}", failure.message));
                }
            }
            progress.advance_step();
            results.push(result);
        }
        results
            .sort_by_cached_key(|result| schedules.iter().position(|schedule| *schedule == result.schedule));
        results
    })
    .await
}

/// In the order of `Group`. Each type of fault has its own group of timeouts, since a timeout's message tells no cause.
pub fn group_failures(results: Vec<RunResult>) -> Vec<FailureGroup> {
    let mut groups = BTreeMap::<_, FailureGroup>::new();
    for result in results {
        for group in BTreeSet::from_iter(result.failures.iter().map(|failure| &failure.group)) {
            let fault_type = match &result.schedule.faults[..] {
                [fault] if *group == Group::Timeout && !result.schedule.has_long_delay() => {
                    Some(fault.fault_type.to_string())
                }
                _ => None,
            };
            let new_group = || FailureGroup { group: group.clone(), results: Vec::new() };
            groups.entry((group.clone(), fault_type)).or_insert_with(new_group).results.push(result.clone());
        }
    }
    for ((group, fault_type), FailureGroup { results, .. }) in &mut groups {
        results.sort_by_key(|result| result.schedule.rank_complexity());
        // Of the timeouts under long delays, the one that its delay explains least is most likely a hang.
        if *group == Group::Timeout && fault_type.is_none() {
            results.sort_by_key(|result| Reverse(result.excess_duration));
        }
    }
    groups.into_values().collect()
}
