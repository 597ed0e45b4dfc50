use wildgate_types::Epoch;

use super::*;

const INTERVAL: Duration = Duration::from_millis(40);
const HOUR: Duration = Duration::from_secs(3_600);

fn create_warm_timing() -> Timing {
    let mut timing = Timing::new(INTERVAL, Height(0));
    timing.record_commit(Height(32));
    timing
}

fn fail_views(timing: &mut Timing, overdue_times: &[Duration]) -> Duration {
    for (attempt, &overdue_time) in (1..).zip(overdue_times) {
        timing.start_view(View::new(Epoch(1), attempt), overdue_time);
    }
    timing.get_base_timeout()
}

#[test]
fn base_timeout_is_doubled_for_the_first_blocks() {
    assert_eq!(Timing::new(INTERVAL, Height(7)).get_base_timeout(), 2 * INTERVAL);
    assert_eq!(create_warm_timing().get_base_timeout(), INTERVAL);
}

#[test]
fn backoff_starts_at_the_fourth_attempt_and_has_no_bound() {
    let fail_quickly = |count| fail_views(&mut create_warm_timing(), &vec![INTERVAL; count]);
    assert_eq!([3, 4].map(fail_quickly), [INTERVAL, INTERVAL * 5 / 4]);
    assert_eq!(fail_quickly(1_000) - fail_quickly(900), 100 * MAX_BACKOFF_STEP);
}

#[test]
fn three_slow_view_changes_raise_the_backoff_at_once_and_two_outages_do_not() {
    let slow = Duration::from_millis(1_500);
    assert_eq!(fail_views(&mut create_warm_timing(), &[HOUR, slow, HOUR]), 2 * slow);
    assert_eq!(fail_views(&mut create_warm_timing(), &[HOUR, HOUR, INTERVAL]), INTERVAL);
    assert_eq!(fail_views(&mut create_warm_timing(), &[HOUR; 3]), MAX_SLOW_NETWORK_TIMEOUT);
    let mut timing = create_warm_timing();
    fail_views(&mut timing, &[HOUR; 2]);
    timing.record_commit(Height(33));
    assert_eq!(fail_views(&mut timing, &[HOUR]), INTERVAL);
}

#[test]
fn unverified_steps_lower_the_backoff_only_in_their_own_view() {
    let mut timing = create_warm_timing();
    let raised = fail_views(&mut timing, &[INTERVAL * 10; 3]);
    timing.record_step(24);
    assert!(timing.get_base_timeout().abs_diff(raised / 4) < INTERVAL / 40);
    timing.record_commit(Height(48));
    assert!(fail_views(&mut timing, &[INTERVAL]).abs_diff(raised / 2) < INTERVAL / 40);
}

#[test]
fn block_interval_follows_the_median_vote_delay() {
    let measure_timing = |delay_ms| {
        let mut timing = create_warm_timing();
        (0..8).for_each(|_| timing.record_vote_delay(Duration::from_millis(delay_ms)));
        timing
    };
    let intervals_ms =
        [1, 10, 100, 60_000].map(|delay_ms| measure_timing(delay_ms).get_block_interval().as_millis());
    assert_eq!(intervals_ms, [40, 70, 300, 2_000]);
    let mut timing = measure_timing(10);
    assert!(timing.get_base_timeout() > timing.get_block_interval() * 3 / 2, "scarce cores need more slack");
    (0..8).for_each(|_| timing.record_vote_delay(Duration::ZERO));
    assert_eq!(timing.get_block_interval(), INTERVAL);
}

#[test]
fn three_long_vote_delays_slow_the_chain_for_some_seconds_and_two_do_not() {
    let mut timing = create_warm_timing();
    (0..2).for_each(|_| timing.record_vote_delay(HOUR));
    assert_eq!(timing.get_block_interval(), INTERVAL);
    timing.record_vote_delay(HOUR);
    assert_eq!(timing.get_block_interval(), MAX_THROTTLED_INTERVAL);
    let mut slow_time = Duration::ZERO;
    while timing.get_block_interval() > INTERVAL {
        slow_time += timing.get_block_interval();
        timing.record_vote_delay(Duration::ZERO);
    }
    assert!((20..40).contains(&slow_time.as_secs()), "{slow_time:?}");
}

#[test]
fn backoff_is_held_for_the_first_blocks_of_a_view_only_in_the_epoch_of_a_failure() {
    let mut timing = create_warm_timing();
    let raised = fail_views(&mut timing, &[INTERVAL * 10; 3]);
    timing.record_step(8);
    assert_eq!(timing.get_base_timeout(), raised);
    timing.start_view(View::new(Epoch(2), 0), Duration::ZERO);
    timing.record_step(8);
    assert!(timing.get_base_timeout().abs_diff(raised / 2) < INTERVAL / 40);
}
