//! `retry_storm`: retry loops, and waiting tasks that send the same request.

use std::collections::BTreeSet;

use wildgate_findings::FindingName::RetryStorm;
use wildgate_trace::*;

use crate::trace::*;

fn send_attempt(trace: &mut Trace, is_write: bool) -> Sent {
    if is_write { trace.send_write(Some("bet"), &create_bets(&[1])) } else { trace.send_read("/v1/status") }
}

/// Each task repeats one request on a shared connection after `delay_ms`, until the refusals end at `end_ms`.
fn run_tasks(
    is_write: bool,
    start_times_ms: impl Iterator<Item = u64>,
    delay_ms: u64,
    end_ms: u64,
    is_answered: bool,
) -> Summary {
    let (mut trace, mut attempts) = (Trace::new(), BTreeSet::from_iter(start_times_ms.zip(0..)));
    while let Some((time_ms, task)) = attempts.pop_first() {
        trace.now_us = trace.now_us.max(START_US + time_ms * 1_000);
        if time_ms < end_ms {
            let sent = send_attempt(&mut trace, is_write);
            trace.refuse_request(sent, 1);
            attempts.insert((time_ms + delay_ms, task));
        } else if is_answered {
            let sent = send_attempt(&mut trace, is_write);
            trace.answer_request(sent, None);
        }
    }
    trace.exit_app()
}

fn list_storm(level: Option<Level>) -> Summary {
    Vec::from_iter(level.map(|level| (level, RetryStorm, vec![])))
}

#[test]
fn loop_is_proven_unless_two_tasks_could_send_its_attempts() {
    for interval_ms in (1..950).step_by(12) {
        let level = if 2 * interval_ms < 950 { Proven } else { Suspected };
        assert_eq!(
            run_tasks(true, 0..1, interval_ms, 9 * interval_ms, true),
            list_storm(Some(level)),
            "interval_ms={interval_ms}"
        );
        assert_eq!(run_tasks(true, 0..1, interval_ms, 8 * interval_ms, true), []);
    }
    assert_eq!(run_tasks(false, 0..1, 1, 51, true), list_storm(Some(Proven)));
    assert_eq!(run_tasks(false, 0..1, 1, 50, true), []);
}

#[test]
fn failover_is_a_storm_only_if_it_ignores_the_retry_after_of_one_gateway() {
    for (interval_ms, round_ms, expected_count) in [(150, 1_200, 0), (10, 30, 1)] {
        let mut trace = Trace::new();
        for _ in 0..10 {
            for index in 0..3 {
                trace.node = Node::Gateway(index);
                let sent = send_attempt(&mut trace, true);
                trace.refuse_request(sent, 1);
                trace.advance_time(interval_ms);
            }
            trace.advance_time(round_ms - 3 * interval_ms);
        }
        let sent = send_attempt(&mut trace, true);
        trace.answer_request(sent, None);
        assert_eq!(
            trace.exit_app(),
            vec![(Proven, RetryStorm, vec![]); expected_count],
            "round_ms={round_ms}"
        );
    }
}

#[test]
fn repeats_of_a_loop_on_several_gateways_add_up() {
    for (gateway_count, interval_ms) in [(2, 100), (2, 300), (3, 50), (3, 300)] {
        let mut trace = Trace::new();
        // The first attempt on each gateway is no repeat.
        for index in 0..gateway_count + 8 {
            trace.node = Node::Gateway(index % gateway_count);
            let sent = send_attempt(&mut trace, true);
            trace.refuse_request(sent, 1);
            trace.advance_time(interval_ms);
        }
        let sent = send_attempt(&mut trace, true);
        trace.answer_request(sent, None);
        assert_eq!(
            trace.exit_app(),
            list_storm(Some(Proven)),
            "gateway_count={gateway_count}, interval_ms={interval_ms}"
        );
    }
}

#[test]
fn loop_that_never_succeeds_is_proven_only_beyond_any_number_of_tasks() {
    for (is_write, attempt_count, level) in
        [(true, 80, Suspected), (true, 81, Proven), (false, 500, Suspected), (false, 501, Proven)]
    {
        assert_eq!(run_tasks(is_write, 0..1, 1, attempt_count, false), list_storm(Some(level)));
    }
}

#[test]
fn waiting_tasks_are_never_proven_whether_they_succeed_or_give_up() {
    for (is_write, is_answered, end_ms) in [
        (true, true, 900),
        (true, false, 900),
        (false, true, 900),
        (false, false, 900),
        (true, true, 9_000),
        (false, false, 9_000),
    ] {
        for task_count in (1..80).step_by(3) {
            let findings = run_tasks(
                is_write,
                (0..task_count).map(|index| index * 900 / task_count),
                1_000,
                end_ms,
                is_answered,
            );
            assert!(
                findings.iter().all(|(level, ..)| *level == Suspected),
                "task_count={task_count} {is_write} {end_ms}"
            );
            assert!(findings.is_empty() || task_count > if is_write { 1 } else { 25 });
        }
    }
}

#[test]
fn single_task_is_no_storm_although_its_timer_is_early() {
    assert_eq!(run_tasks(true, 0..1, 995, 60_000, true), []);
}

#[test]
fn slow_loop_is_proven_by_the_retry_after_that_a_fault_has_doubled() {
    for (retry_afters_s, level) in [(&[1, 1, 2, 2][..], Suspected), (&[1, 1, 2, 2, 2], Proven)] {
        let mut trace = Trace::new();
        for retry_after_s in retry_afters_s {
            let sent = send_attempt(&mut trace, true);
            trace.refuse_request(sent, *retry_after_s);
            trace.advance_time(800);
        }
        let sent = send_attempt(&mut trace, true);
        trace.answer_request(sent, None);
        assert_eq!(trace.finish_app(), list_storm(Some(level)));
    }
}

#[test]
fn storm_needs_the_repeats_of_one_client() {
    for (attempt_count, retry_after_s, key_count, connection_count, is_from_sdk, is_storm) in [
        (90, 1, 1, 1, false, true),
        (90, 1, 0, 1, false, true),
        (110, 1, 1, 110, false, true),
        (90, 1, 1, 1, true, false),
        (90, 0, 1, 1, false, false),
        (90, 1, 90, 1, false, false),
        (90, 1, 0, 90, false, false),
        (90, 1, 1, 90, false, false),
    ] {
        let mut trace = Trace::new();
        for index in 0..attempt_count {
            trace.connection = index % connection_count;
            let sent = trace.send_write(
                index.checked_rem(key_count).map(|key| key.to_string()).as_deref(),
                &create_bets(&[1]),
            );
            trace.change_request(|request| request.is_from_sdk = is_from_sdk);
            trace.refuse_request(sent, retry_after_s);
            trace.advance_time(1);
        }
        let (list, _) = trace.list_findings(Some("t"), true);
        let faults = Vec::from_iter(list.list_all().map(|finding| finding.fault.as_deref()));
        assert_eq!(
            faults,
            Vec::from_iter(is_storm.then_some(Some("selecting"))),
            "{key_count} {connection_count}"
        );
    }
}

#[test]
fn answers_of_any_gateway_count_only_soon_after_the_retry_after() {
    for (is_write, pause_ms, answer_count, has_loss, level) in [
        (true, 20_000, 2, false, Suspected),
        (false, 1_000, 30, false, Suspected),
        (false, 1_000, 28, false, Proven),
        (false, 4_000, 60, false, Proven),
        (true, 0, 0, true, Suspected),
    ] {
        let mut trace = Trace::new();
        for _ in 0..60 {
            let sent = send_attempt(&mut trace, is_write);
            trace.refuse_request(sent, 1);
        }
        trace.add_gap(GATEWAY, if has_loss { GapCause::LostEntries } else { GapCause::Crash }, 10);
        trace.node = OTHER_GATEWAY;
        for index in 0..=answer_count {
            let sent = send_attempt(&mut trace, is_write);
            trace.answer_request(sent, None);
            trace.advance_time(if index == 0 { pause_ms } else { 0 });
        }
        assert_eq!(trace.finish_app(), list_storm(Some(level)), "{is_write} {pause_ms} {answer_count}");
    }
}
