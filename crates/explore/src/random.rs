//! Random combinations of the directed faults, for the defects that need two faults at once.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use wildgate_control::Role;
use wildgate_scenario::Scenario;

use crate::ExploreOptions;
use crate::directed::{list_aimed_faults, list_broad_faults, list_long_actions};
use crate::profile::Profile;
use crate::schedule::{Schedule, TYPICAL_BACKOFF, create_fault, get_delay};

/// Each schedule has its own network seed, and a random subset of the faults that fits in the delay budget.
pub fn generate_schedule(
    seed: u64,
    index: u64,
    profile: &Profile,
    scenario: &Scenario,
    options: &ExploreOptions,
) -> Schedule {
    let seed = seed.wrapping_add(index);
    let mut generator = ChaCha8Rng::seed_from_u64(seed);
    let mut candidates = list_broad_faults(profile, scenario);
    candidates.extend(list_aimed_faults(profile).choose_multiple(&mut generator, 4).cloned());
    // The faults on several validators or operators together could exceed what the network tolerates.
    candidates.retain(|fault| fault.fault_type.get_target_role() == Role::Gateway);
    candidates.shuffle(&mut generator);
    let (mut faults, mut budget) = (Vec::new(), options.delay_budget);
    // Of several faults of one type the earliest applies, so the long one is first.
    if let Some((name, kind)) = Vec::from_iter(&profile.kinds).choose(&mut generator)
        && !options.get_long_delay().is_zero()
        && index.is_multiple_of(2)
    {
        let delay = options.get_long_delay().mul_f64(generator.random_range(-3.0..0.0_f64).exp2());
        let action =
            list_long_actions(delay, kind.has_draw).choose(&mut generator).cloned().unwrap_or_default();
        let selector = json!({"kind": name, "skip": generator.random_range(0..kind.write_count), "count": 1});
        faults.push(create_fault([&action, &selector]));
    }
    for fault in candidates {
        let selection_count = if fault.once_per_kind.is_some() { profile.kinds.len() as u32 } else { 1 };
        let cost = (get_delay(&fault) + TYPICAL_BACKOFF) * selection_count;
        if let Some(remaining) = budget.checked_sub(cost) {
            budget = remaining;
            faults.push(fault);
        }
    }
    Schedule::new(seed, faults)
}
