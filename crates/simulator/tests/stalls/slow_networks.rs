//! Honest validators' messages are delayed, and members only answer probes, at once. These runs have no CPU model.

use std::ops::Range;
use std::time::Duration;

use wildgate_simulator::{Cluster, ServiceBounds};
use wildgate_types::*;

use crate::measurement::{assert_service, build_default_config, check_seeds};
use crate::support::*;

const VALIDATOR_COUNT: usize = 7;
const MEMBER_COUNT: usize = 2;

/// Delays the messages of `delayed_endpoints` by `delay`, and runs for twice `max_stall`. With `is_reply_false`, members
/// claim to have no proposal.
fn check_delay(delayed_endpoints: Range<usize>, delay: Duration, max_stall: Duration, is_reply_false: bool) {
    check_seeds(4, |seed| {
        let mut cluster = Cluster::new(build_default_config(seed, VALIDATOR_COUNT));
        cluster.set_batch_interval(Some(SECOND / 5));
        wait_for_height(&mut cluster, 5);
        list_validators(0..MEMBER_COUNT as u16).into_iter().for_each(|member| cluster.mark_byzantine(member));
        cluster.set_filter(move |sender, recipient, message| {
            let is_member = |peer| matches!(peer, Peer::Validator(index) if index.to_usize() < MEMBER_COUNT);
            if is_reply_false && is_member(recipient) && matches!(message, Message::Proposal(_)) {
                return false;
            }
            !is_member(sender) || matches!(message, Message::ProbeReply { .. })
        });
        delayed_endpoints.clone().for_each(|endpoint| cluster.set_send_delay(endpoint, delay));
        assert_service(
            &mut cluster,
            2 * max_stall,
            ServiceBounds { max_stall, max_p99_latency: 2 * max_stall },
        );
    });
}

#[test]
fn commits_continue_while_all_honest_validators_are_delayed() {
    for delay in [300, 1_000, 2_000].map(Duration::from_millis) {
        check_delay(MEMBER_COUNT..VALIDATOR_COUNT, delay, 40 * delay, false);
    }
}

/// A quorum answers probes without the delayed voters, so only the vote backoff reaches their delay.
#[test]
fn commits_resume_under_a_delay_that_no_probe_measures() {
    for (delay, is_reply_false) in
        [2, 5, 20].into_iter().flat_map(|delay_s| [(delay_s * SECOND, false), (delay_s * SECOND, true)])
    {
        check_delay(VALIDATOR_COUNT - MEMBER_COUNT..VALIDATOR_COUNT, delay, 25 * delay, is_reply_false);
    }
}

/// All validators are honest, and answer probes at once. The links between `0..distant_count` and the others have `delay`, and
/// the last `crashed_count` validators are down.
fn check_link_delay(validator_count: usize, distant_count: usize, crashed_count: usize, delay: Duration) {
    check_seeds(3, |seed| {
        let mut cluster = Cluster::new(build_default_config(seed, validator_count));
        cluster.set_batch_interval(Some(SECOND / 5));
        wait_for_height(&mut cluster, 5);
        cut_power(&mut cluster, validator_count - crashed_count..validator_count);
        for distant in 0..distant_count {
            for other in distant_count..validator_count {
                cluster.set_link_delay(distant, other, delay);
                cluster.set_link_delay(other, distant, delay);
            }
        }
        let max_stall = 25 * delay;
        assert_service(
            &mut cluster,
            8 * max_stall,
            ServiceBounds { max_stall, max_p99_latency: 2 * max_stall },
        );
    });
}

#[test]
fn stall_is_linear_in_a_delay_between_two_halves_of_the_validators() {
    for (validator_count, delay_s) in [(4, 1), (4, 30), (10, 5), (31, 5)] {
        check_link_delay(validator_count, validator_count / 2, 0, delay_s * SECOND);
    }
}

/// Only the slow voter sees the delay, and its report could be false.
#[test]
#[should_panic(expected = "max_stall is 125s")]
fn stall_is_linear_in_a_delay_between_one_needed_voter_and_the_other_validators() {
    check_link_delay(4, 1, 1, 5 * SECOND);
}
