//! Honest validators' messages are delayed, and members only answer probes, at once. These runs have no CPU model.

use std::ops::Range;
use std::time::Duration;

use wildgate_simulator::{Cluster, ServiceBounds};
use wildgate_types::*;

use crate::measurement::{assert_service, build_default_config, check_seeds};
use crate::support::*;

const VALIDATOR_COUNT: usize = 7;
const MEMBER_COUNT: usize = 2;

/// `members` send only probe replies. With `is_reply_false`, those claim that they have no proposal.
fn restrict_members(cluster: &mut Cluster, members: Range<u16>, is_reply_false: bool) {
    list_validators(members.clone()).into_iter().for_each(|member| cluster.mark_byzantine(member));
    cluster.set_filter(move |sender, recipient, message| {
        let is_member = |peer| matches!(peer, Peer::Validator(index) if members.contains(&index.0));
        if is_reply_false && is_member(recipient) && matches!(message, Message::Proposal(_)) {
            return false;
        }
        !is_member(sender) || matches!(message, Message::ProbeReply { .. })
    });
}

/// Delays the messages of `delayed_endpoints` by `delay`, and runs for twice `max_stall`.
fn check_delay(delayed_endpoints: Range<usize>, delay: Duration, max_stall: Duration, is_reply_false: bool) {
    check_seeds(4, |seed| {
        let mut cluster = Cluster::new(build_default_config(seed, VALIDATOR_COUNT));
        cluster.set_batch_interval(Some(SECOND / 5));
        wait_for_height(&mut cluster, 5);
        restrict_members(&mut cluster, 0..MEMBER_COUNT as u16, is_reply_false);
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

/// What the last `f` validators do.
#[derive(Clone, Copy)]
enum MemberFault {
    None,
    Crash,
    /// They do not vote, and claim in each probe reply to have no proposal.
    FalseReplies,
}

/// All validators answer probes at once. The links that `is_delayed` selects by sender and recipient have `delay`.
fn check_link_delay(
    validator_count: usize,
    fault: MemberFault,
    delay: Duration,
    is_delayed: impl Fn(usize, usize) -> bool + Send + Sync,
) {
    check_seeds(3, |seed| {
        let mut cluster = Cluster::new(build_default_config(seed, validator_count));
        cluster.set_batch_interval(Some(SECOND / 5));
        wait_for_height(&mut cluster, 5);
        let quorum = cluster.get_committee().get_quorum();
        match fault {
            MemberFault::None => {}
            MemberFault::Crash => cut_power(&mut cluster, quorum..validator_count),
            MemberFault::FalseReplies => {
                restrict_members(&mut cluster, quorum as u16..validator_count as u16, true)
            }
        }
        for sender in 0..validator_count {
            for recipient in (0..validator_count).filter(|&recipient| is_delayed(sender, recipient)) {
                cluster.set_link_delay(sender, recipient, delay);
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
        check_link_delay(validator_count, MemberFault::None, delay_s * SECOND, |sender, recipient| {
            (sender < validator_count / 2) != (recipient < validator_count / 2)
        });
    }
}

/// Every certificate needs the votes of all honest validators.
fn check_needed_links(is_delayed: fn(usize, usize) -> bool) {
    for (validator_count, delay_s) in [(4, 5), (4, 30), (10, 5)] {
        for fault in [MemberFault::Crash, MemberFault::FalseReplies] {
            check_link_delay(validator_count, fault, delay_s * SECOND, is_delayed);
        }
    }
}

/// Only the slow voter sees the delay of proposals, and its report could be false.
#[test]
fn stall_is_linear_in_a_delay_between_one_needed_voter_and_the_other_validators() {
    check_needed_links(|sender, recipient| sender == 0 || recipient == 0);
}

#[test]
fn stall_is_linear_in_a_delay_from_one_needed_voter_to_the_other_validators() {
    check_needed_links(|sender, _| sender == 0);
}

#[test]
fn stall_is_linear_in_a_delay_from_the_other_validators_to_one_needed_voter() {
    check_needed_links(|_, recipient| recipient == 0);
}

#[test]
fn stall_is_linear_in_a_delay_between_adjacent_validators() {
    check_needed_links(|sender, recipient| sender.abs_diff(recipient) == 1);
}

#[test]
fn stall_is_linear_in_a_delay_between_all_validators() {
    check_needed_links(|_, _| true);
}
