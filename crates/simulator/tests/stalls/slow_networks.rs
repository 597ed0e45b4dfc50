//! Honest validators' messages are delayed, and members only answer probes, at once. These runs have no CPU model.

use std::ops::Range;
use std::time::Duration;

use wildgate_simulator::{Cluster, ServiceBounds};
use wildgate_types::*;

use crate::measurement::{assert_service, build_default_config, check_seeds};
use crate::support::*;

const VALIDATOR_COUNT: usize = 7;
const MEMBER_COUNT: usize = 2;

/// Delays the messages of `delayed_endpoints` by `delay`, and runs for twice `max_stall`.
fn check_delay(delayed_endpoints: Range<usize>, delay: Duration, max_stall: Duration) {
    check_seeds(4, |seed| {
        let mut cluster = Cluster::new(build_default_config(seed, VALIDATOR_COUNT));
        cluster.set_batch_interval(Some(SECOND / 5));
        wait_for_height(&mut cluster, 5);
        list_validators(0..MEMBER_COUNT as u16).into_iter().for_each(|member| cluster.mark_byzantine(member));
        cluster.set_filter(|sender, _, message| {
            let is_member = matches!(sender, Peer::Validator(index) if index.to_usize() < MEMBER_COUNT);
            !is_member || matches!(message, Message::ProbeReply { .. })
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
        check_delay(MEMBER_COUNT..VALIDATOR_COUNT, delay, 40 * delay);
    }
}

/// A quorum answers probes without the delayed voters, so only the backoff's slow step reaches their delay.
#[test]
fn commits_resume_under_a_delay_that_no_probe_measures() {
    check_delay(VALIDATOR_COUNT - MEMBER_COUNT..VALIDATOR_COUNT, 2 * SECOND, 200 * SECOND);
}
