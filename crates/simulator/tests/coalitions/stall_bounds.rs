//! The longest stall and the latency while `f` validators are hostile.

use rayon::prelude::*;
use strum::VariantArray;
use wildgate_types::{Behavior, compute_fault_limit};

use crate::measurement::*;
use crate::support::*;

fn check_each_behavior(validator_count: usize) {
    let hostile_count = compute_fault_limit(validator_count) as u16;
    // `forge_checkpoints` acts only when a node joins, which the random scenarios test.
    Behavior::VARIANTS.par_iter().filter(|&&behavior| behavior != Behavior::ForgeCheckpoints).for_each(
        |&behavior| {
            check_seeds(1, |seed| {
                let mut config = build_default_config(seed, validator_count);
                config.parameters.epoch_length = 8;
                let mut cluster = start_coalition(config, hostile_count, &[behavior]);
                assert_bounded_delays(&mut cluster, 15 * SECOND);
                assert!(count_actions(&cluster, behavior) > 0, "seed {seed}: {behavior} did not fire");
            })
        },
    );
}

#[test]
fn each_behavior_keeps_the_bounds_at_31_validators() {
    check_each_behavior(31);
}

#[test]
fn each_behavior_keeps_the_bounds_at_100_validators() {
    check_each_behavior(100);
}

#[test]
fn even_mix_keeps_the_bounds_at_100_validators() {
    check_seeds(2, |seed| {
        let mut cluster = start_coalition(build_default_config(seed, 100), 0, &[]);
        for (validator, &behavior) in
            list_validators(0..33).into_iter().zip(Behavior::list_even_mix().iter().cycle())
        {
            cluster.set_behaviors(&[validator], &[behavior]);
        }
        assert_bounded_delays(&mut cluster, 40 * SECOND);
    });
}
