//! Retry loops, and waiting tasks that send the same request.

use std::collections::BTreeSet;

use wildgate_findings::FindingName::RetryStorm;
use wildgate_findings::{MAX_LOOP_DURATION, Refusal, RefusedRequest};

use crate::network::*;

const KEY: &str = "bet";
const WRITE: RefusedRequest = RefusedRequest::Write { idempotency_key: Some(KEY), body: b"" };
const READ: RefusedRequest = RefusedRequest::Read { target: "/v1/status" };
/// That of `app-suite`.
const RETRY_WINDOW_MS: u64 = 900;

/// Each task retries `request` on one shared connection until it succeeds. `select_delay_ms` gets the `Retry-After` in
/// milliseconds. Returns the findings, and the time of the last answer.
fn run_tasks(
    request: RefusedRequest,
    start_times_ms: impl IntoIterator<Item = u64>,
    select_delay_ms: impl Fn(u64) -> u64,
) -> (Summary, u64) {
    let mut network = Network::new();
    let (observer, mut end_unix_ms) = (network.get_observer(GATEWAY), 0);
    let mut attempts = BTreeSet::from_iter(start_times_ms.into_iter().zip(0..));
    while let Some((unix_ms, task_index)) = attempts.pop_first() {
        end_unix_ms = unix_ms;
        if unix_ms < RETRY_WINDOW_MS || observer.is_in_retry_loop(KEY, unix_ms) {
            let refusal = Refusal { retry_after_s: 1, fault_id: Some(FAULT_ID), connection_id: 0, unix_ms };
            let retry_after_ms = 1_000 * u64::from(observer.observe_refusal(request, refusal));
            attempts.insert((unix_ms + select_delay_ms(retry_after_ms), task_index));
        } else if let Some(storm_hash) = observer.find_storm_hash(request) {
            observer.observe_answer(storm_hash, unix_ms);
        }
    }
    (network.exit_app(), end_unix_ms)
}

#[test]
fn loop_is_a_storm_at_any_interval_below_retry_after() {
    for interval_ms in (1..950).step_by(12) {
        let (findings, end_unix_ms) = run_tasks(WRITE, [0], |_| interval_ms);
        assert_eq!(findings, [(RetryStorm, vec![])], "interval_ms={interval_ms}");
        assert!(u128::from(end_unix_ms) < MAX_LOOP_DURATION.as_millis(), "interval_ms={interval_ms}");
    }
}

#[test]
fn any_number_of_waiting_tasks_is_no_storm() {
    for (request, task_count) in
        [WRITE, READ].into_iter().flat_map(|request| (1..100).map(move |count| (request, count)))
    {
        let start_times_ms = (0..task_count).map(|index| index * RETRY_WINDOW_MS / task_count);
        let (findings, end_unix_ms) = run_tasks(request, start_times_ms, |retry_after_ms| retry_after_ms);
        assert_eq!(findings, [], "task_count={task_count}");
        assert!(end_unix_ms < 4_000, "task_count={task_count}, end_unix_ms={end_unix_ms}");
    }
}

#[test]
fn single_task_is_refused_once_although_its_timer_is_early() {
    assert_eq!(run_tasks(WRITE, [0], |retry_after_ms| retry_after_ms - 5), (vec![], 995));
}

#[test]
fn answers_to_several_loops_withdraw_no_storm() {
    for request in [WRITE, READ] {
        assert_eq!(run_tasks(request, 0..60, |_| 100).0, [(RetryStorm, vec![])]);
    }
}
