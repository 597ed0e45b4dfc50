//! Retry loops, and waiting tasks that send the same request.

use std::collections::{BTreeMap, BTreeSet};

use wildgate_findings::FindingName::RetryStorm;
use wildgate_findings::{AnsweredRequest, MAX_LOOP_DURATION, NodeObserver, Refusal, RefusedRequest};
use wildgate_types::Peer;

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
    let end_times_ms = send_attempts(&network, request, start_times_ms, select_delay_ms, |unix_ms| {
        is_in_window(&network, unix_ms)
    });
    (network.exit_app(), end_times_ms.into_values().max().unwrap())
}

fn is_in_window(network: &Network, unix_ms: u64) -> bool {
    unix_ms < RETRY_WINDOW_MS || network.get_observer(GATEWAY).is_in_retry_loop(KEY, unix_ms)
}

/// Returns the time of each task's answer, by its start time.
fn send_attempts(
    network: &Network,
    request: RefusedRequest,
    start_times_ms: impl IntoIterator<Item = u64>,
    select_delay_ms: impl Fn(u64) -> u64,
    is_refused: impl Fn(u64) -> bool,
) -> BTreeMap<u64, u64> {
    let mut attempts = BTreeSet::from_iter(start_times_ms.into_iter().map(|unix_ms| (unix_ms, unix_ms)));
    let mut end_times_ms = BTreeMap::new();
    while let Some((unix_ms, start_unix_ms)) = attempts.pop_first() {
        if is_refused(unix_ms) {
            attempts.insert((
                unix_ms + select_delay_ms(refuse_request(network, request, unix_ms)),
                start_unix_ms,
            ));
        } else {
            answer_request(network, request, 0, unix_ms);
            end_times_ms.insert(start_unix_ms, unix_ms);
        }
    }
    end_times_ms
}

/// Returns the `Retry-After` in milliseconds.
fn refuse_request(network: &Network, request: RefusedRequest, unix_ms: u64) -> u64 {
    let refusal = Refusal {
        retry_after_s: 1,
        fault_id: Some(FAULT_ID),
        connection_id: 0,
        arrival_unix_ms: unix_ms,
        unix_ms,
    };
    1_000 * u64::from(network.get_observer(GATEWAY).observe_refusal(request, refusal))
}

fn answer_request(network: &Network, request: RefusedRequest, connection_id: u64, unix_ms: u64) {
    answer_at_gateway(network.get_observer(GATEWAY), request, connection_id, unix_ms);
}

fn answer_at_gateway(observer: &NodeObserver, request: RefusedRequest, connection_id: u64, unix_ms: u64) {
    if let Some(storm_hash) = observer.observe_admission(request, unix_ms) {
        let answer =
            AnsweredRequest { connection_id: Some(connection_id), arrival_unix_ms: unix_ms, unix_ms };
        observer.observe_answer(storm_hash, answer);
    }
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

#[test]
fn tasks_that_keep_starting_wait_at_most_three_seconds() {
    for (interval_ms, task_count) in
        (10..1_200).step_by(37).flat_map(|ms| [2, 3, 4, 5, 20].map(|count| (ms, count)))
    {
        let (mut network, start_times_ms) =
            (Network::new(), (0..task_count).map(|index| index * interval_ms));
        let end_times_ms = send_attempts(
            &network,
            WRITE,
            start_times_ms,
            |ms| ms,
            |unix_ms| is_in_window(&network, unix_ms),
        );
        assert!(end_times_ms.iter().all(|(start_ms, end_ms)| end_ms - start_ms <= 3_000), "{end_times_ms:?}");
        assert_eq!(network.exit_app(), [], "interval_ms={interval_ms}, task_count={task_count}");
    }
}

#[test]
fn tasks_that_wait_through_a_refusal_of_any_duration_are_no_storm() {
    for (duration_ms, task_count) in
        [1_500, 4_000, 50_000].into_iter().flat_map(|ms| (1..20).map(move |count| (ms, count)))
    {
        let (mut network, start_times_ms) =
            (Network::new(), (0..task_count).map(|index| index * 1_000 / task_count));
        send_attempts(&network, WRITE, start_times_ms, |ms| ms, |unix_ms| unix_ms < duration_ms);
        assert_eq!(network.exit_app(), [], "duration_ms={duration_ms}, task_count={task_count}");
    }
}

#[test]
fn up_to_eight_waiting_tasks_that_get_no_answer_are_no_storm() {
    for task_count in 1..=8 {
        let mut network = Network::new();
        let mut attempts = BTreeSet::from_iter((0..task_count).map(|index| index * 1_000 / task_count));
        for _ in 0..100 {
            let unix_ms = attempts.pop_first().unwrap();
            attempts.insert(unix_ms + refuse_request(&network, WRITE, unix_ms));
        }
        assert_eq!(network.exit_app(), [], "task_count={task_count}");
    }
}

#[test]
fn loop_is_a_storm_after_nine_refusals_without_a_window() {
    for interval_ms in (1..950).step_by(12) {
        let mut network = Network::new();
        send_attempts(&network, WRITE, [0], |_| interval_ms, |unix_ms| unix_ms < 9 * interval_ms);
        assert_eq!(network.exit_app(), [(RetryStorm, vec![])], "interval_ms={interval_ms}");
    }
}

#[test]
fn polls_withdraw_no_storm() {
    for (connection_id, interval_ms, expected_counts) in [(0, 100, (1, 0)), (1, 100, (1, 0)), (1, 5, (0, 1))]
    {
        let mut network = Network::new();
        send_attempts(&network, READ, [0], |_| 1, |unix_ms| unix_ms < 60);
        for unix_ms in (100..30_000).step_by(interval_ms) {
            answer_request(&network, READ, connection_id, unix_ms);
        }
        let (list, _) = network.list_findings(None, true);
        let counts = (list.findings.len(), list.unchecked_request_count);
        assert_eq!(counts, expected_counts, "connection_id={connection_id}, interval_ms={interval_ms}");
    }
}

/// 197 tasks share a token bucket with a burst of 60 and a rate of 40 Hz. A loop on that bucket sends the same requests.
#[test]
fn rate_limited_tasks_with_the_requests_of_a_loop_are_no_storm() {
    let mut network = Network::new();
    let mut due_times_ms = vec![0; 197];
    // These are the times of a loop with 60 refusals at intervals of 1 ms, which then repeats its read at 40 Hz.
    for unix_ms in (0..=60).chain((100..5_000).step_by(25)) {
        let task_index = due_times_ms.iter().position(|due_ms| *due_ms <= unix_ms).expect("a task is due");
        if unix_ms < 60 {
            due_times_ms[task_index] = unix_ms + refuse_request(&network, READ, unix_ms);
        } else {
            answer_request(&network, READ, 0, unix_ms);
            due_times_ms.remove(task_index);
        }
    }
    assert!(due_times_ms.is_empty());
    assert_eq!(network.exit_app(), []);
}

/// Only 60 answers from 900 ms to 3,058 ms can be the retries of 60 tasks.
#[test]
fn loop_that_repeats_a_successful_read_keeps_its_storm_unless_tasks_explain_each_refusal() {
    for (answer_times_ms, expected_count) in [
        ((100..900).step_by(1), 1),
        ((3_059..9_000).step_by(1), 1),
        ((100..900 + 59 * 25).step_by(25), 1),
        ((100..900 + 60 * 25).step_by(25), 0),
        ((100..30_000).step_by(37), 1),
    ] {
        let mut network = Network::new();
        send_attempts(&network, READ, [0], |_| 1, |unix_ms| unix_ms < 60);
        answer_times_ms.clone().for_each(|unix_ms| answer_request(&network, READ, 0, unix_ms));
        assert_eq!(network.exit_app(), vec![(RetryStorm, vec![]); expected_count], "{answer_times_ms:?}");
    }
}

/// `GATEWAY` has refused `request` 60 times, and the last `Retry-After` has ended.
fn create_refusing_network(request: RefusedRequest, has_inquiry: bool) -> Network {
    let mut network = Network::with_event_log(false);
    network.clock_offsets_ms.insert(OTHER_GATEWAY, 50_000);
    network.get_observer(OTHER_GATEWAY).track_foreign_batches();
    (0..60).for_each(|unix_ms| _ = refuse_request(&network, request, unix_ms));
    network.advance_time(if has_inquiry { 1_100 } else { 0 });
    network.unix_ms = 1_100;
    network
}

fn answer_tasks(network: &Network, gateway: Peer, request: RefusedRequest, task_count: usize) {
    for _ in 0..task_count {
        answer_at_gateway(network.get_observer(gateway), request, 1, network.get_node_time(gateway));
    }
}

#[test]
fn answers_of_another_gateway_withdraw_a_storm() {
    for (request, has_inquiry) in [(WRITE, false), (WRITE, true), (READ, false), (READ, true)] {
        for (answer_count, expected_count) in [(1, 1), (59, 1), (60, 0)] {
            let mut network = create_refusing_network(request, has_inquiry);
            answer_tasks(&network, OTHER_GATEWAY, request, answer_count);
            for duration_ms in [0, 100_000] {
                network.advance_time(duration_ms);
                assert_eq!(network.exit_app().len(), expected_count, "answer_count={answer_count}");
            }
        }
    }
}

#[test]
fn answers_before_and_after_a_crash_withdraw_a_storm_together() {
    for (answer_count, expected_count) in [(19, 1), (20, 0)] {
        let mut network = create_refusing_network(WRITE, true);
        answer_tasks(&network, GATEWAY, WRITE, 20);
        network.crash_gateway(100);
        answer_tasks(&network, GATEWAY, WRITE, 20);
        answer_tasks(&network, OTHER_GATEWAY, WRITE, answer_count);
        assert_eq!(network.exit_app().len(), expected_count, "answer_count={answer_count}");
    }
}

#[test]
fn storm_is_unchecked_if_its_answers_may_be_lost() {
    for (delay_ms, expected_counts) in [(0, (0, 1)), (40_000, (1, 0))] {
        let mut network = create_refusing_network(WRITE, true);
        network.advance_time(delay_ms);
        network.restart_gateway();
        let (list, _) = network.list_findings(None, true);
        assert_eq!(
            (list.findings.len(), list.unchecked_request_count),
            expected_counts,
            "delay_ms={delay_ms}"
        );
    }
}

#[test]
fn storm_is_unchecked_while_a_silent_gateway_may_have_its_answers() {
    for (delay_ms, answer_count, silent_counts, final_count) in
        [(0, 60, (0, 1), 0), (0, 0, (0, 1), 1), (40_000, 0, (1, 0), 1)]
    {
        let mut network = create_refusing_network(WRITE, true);
        network.advance_time(delay_ms);
        answer_tasks(&network, OTHER_GATEWAY, WRITE, answer_count);
        network.silent_node = Some(OTHER_GATEWAY);
        network.advance_time(100_000);
        let (list, _) = network.list_findings(None, true);
        assert_eq!((list.findings.len(), list.unchecked_request_count), silent_counts, "delay_ms={delay_ms}");
        network.silent_node = None;
        assert_eq!(network.exit_app().len(), final_count, "answer_count={answer_count}");
    }
}
