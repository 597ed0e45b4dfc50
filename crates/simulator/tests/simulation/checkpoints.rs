//! Joins from checkpoints. Each start compares the state from its checkpoint with a replay of the whole chain.

use wildgate_simulator::{Cluster, ClusterConfig, DiskFault};
use wildgate_types::{Behavior, Height};

use crate::support::*;

const SEGMENT_LENGTH: u64 = 4;

#[test]
fn wiped_validators_join_despite_f_hostile_ones_and_restart_from_that_checkpoint() {
    for (seed, behavior) in (1..=40).zip([Behavior::ForgeCheckpoints, Behavior::Silent].into_iter().cycle()) {
        let mut config =
            ClusterConfig { segment_length: Some(SEGMENT_LENGTH), ..ClusterConfig::new(seed, 7) };
        config.load.draw_probability = 0.25;
        let mut cluster = Cluster::new(config);
        wait_for_height(&mut cluster, 40 + seed);
        cluster.set_behaviors(&list_validators(0..2), &[behavior]);
        // Exactly `f + 1` honest validators answer the first of these.
        (2..4).for_each(|endpoint| cluster.crash_validator(endpoint, DiskFault::Wipe));
        for endpoint in 2..4 {
            cluster.restart_validator(endpoint);
            assert!(get_replica(&cluster, endpoint).get_chain().get_height() > Height(20), "seed is {seed}");
        }
        assert!(get_replica(&cluster, 0).get_counters().get_count(behavior) > 0);
        cluster.set_behaviors(&list_validators(0..2), &[]);
        cluster.run_for(SECOND * seed as u32 / 100);
        cut_power(&mut cluster, 0..7);
        (0..7).for_each(|endpoint| cluster.restart_validator(endpoint));
        assert_live_and_safe(&mut cluster);
    }
}
