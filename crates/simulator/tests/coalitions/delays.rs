//! Timers must grow past any bounded delay, and shrink once it ends.

use std::ops::Range;
use std::time::Duration;

use wildgate_simulator::{Cluster, ProcessIndex, ServiceBounds};
use wildgate_types::{Behavior, compute_fault_limit};

use crate::measurement::*;
use crate::support::*;

fn set_delays(cluster: &mut Cluster, endpoints: Range<ProcessIndex>, delay: Duration) {
    endpoints.for_each(|endpoint| cluster.set_send_delay(endpoint, delay));
}

/// Requires a receipt within 60 delays while the timers grow, then within 30, and the usual bounds afterwards.
fn check_delay(mut cluster: Cluster, endpoints: Range<ProcessIndex>, delay: Duration) {
    cluster.run_for(2 * SECOND);
    // A request per delay cannot fill the producer's queue.
    cluster.set_batch_interval(Some(delay));
    set_delays(&mut cluster, endpoints.clone(), delay);
    for max_delay in [60 * delay, 30 * delay] {
        assert_service(
            &mut cluster,
            2 * max_delay,
            ServiceBounds { max_stall: max_delay, max_p99_latency: max_delay },
        );
    }
    set_delays(&mut cluster, endpoints, Duration::ZERO);
    cluster.set_batch_interval(Some(cluster.get_config().tuning.block_interval));
    cluster.run_for(30 * delay);
    assert_bounded_delays(&mut cluster, 10 * SECOND);
}

/// Every quorum needs the delayed validator.
fn check_one_delayed_validator(validator_count: usize) {
    check_seeds(1, |seed| {
        let silent_count = compute_fault_limit(validator_count) as u16;
        let config = build_default_config(seed, validator_count);
        let cluster = start_coalition(config, silent_count, &[Behavior::Silent]);
        check_delay(cluster, validator_count - 1..validator_count, SECOND);
    });
}

#[test]
fn writes_are_saved_with_f_silent_and_one_validator_delayed_by_1_s() {
    [4, 31, 100].into_iter().for_each(check_one_delayed_validator);
}

#[test]
fn writes_are_saved_with_all_validators_delayed_by_5_s() {
    for validator_count in [4, 31] {
        check_seeds(4, |seed| {
            let cluster = Cluster::new(build_default_config(seed, validator_count));
            check_delay(cluster, 0..validator_count, 5 * SECOND);
        });
    }
}
