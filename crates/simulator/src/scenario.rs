//! Turns a seed into a cluster and its faults, and runs ranges of seeds on all cores.

use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use wildgate_types::{Behavior, ValidatorIndex, compute_fault_limit};

use crate::chaos::Chaos;
use crate::{Cluster, ClusterConfig, CostTable, Generator, MachineConfig, Summary};

const DEFAULT_VALIDATOR_COUNTS: RangeInclusive<usize> = 4..=10;
const MIN_VALIDATORS_PER_CORE: usize = 4;
const CHAOS_STEP_COUNTS: RangeInclusive<usize> = 4..=24;
/// A healed network that takes longer than this to commit has stalled.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(60);
/// Without a producer's deadline, a slow leader can take seconds for each block of its epoch.
const SLOW_PATH_TIMEOUT: Duration = Duration::from_secs(600);
/// The length of a `FailingLeaders` run.
const VIEW_CHANGE_COUNT: usize = 20;
const VIEW_CHANGE_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, strum::Display, strum::EnumString, strum::VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Profile {
    /// Random faults of every kind, and then a healed phase that must commit.
    #[default]
    Chaos,
    /// A healthy network in which `f` validators fail as leaders, to measure view changes.
    FailingLeaders,
    /// `Chaos` with every rule for speed disabled.
    SlowPath,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SimulationOptions {
    /// `None` lets each seed choose from 4 to 10.
    pub validator_count: Option<usize>,
    pub profile: Profile,
    pub should_trace: bool,
}

/// The same `seed` and `options` give the same result on every machine.
pub fn simulate_seed(seed: u64, options: SimulationOptions) -> Summary {
    let mut generator = Generator::seed_from_u64(seed);
    // The cluster draws from stream 0 of the same seed.
    generator.set_stream(1);
    let drawn_count = generator.random_range(DEFAULT_VALIDATOR_COUNTS);
    let validator_count = options.validator_count.unwrap_or(drawn_count);
    let faulty = draw_faulty_validators(&mut generator, validator_count);
    let config =
        ClusterConfig { should_trace: options.should_trace, ..ClusterConfig::new(seed, validator_count) };
    let mut cluster = match options.profile {
        Profile::Chaos => run_chaos(config, generator, faulty),
        Profile::SlowPath => run_chaos(ClusterConfig { has_fast_path: false, ..config }, generator, faulty),
        Profile::FailingLeaders => run_failing_leaders(config, &faulty),
    };
    let timeout = if cluster.get_config().has_fast_path { LIVENESS_TIMEOUT } else { SLOW_PATH_TIMEOUT };
    let recovery_time = cluster.require_progress(timeout);
    Summary::new(&cluster, recovery_time)
}

/// The result does not depend on the number of threads.
pub fn simulate_seeds(seeds: RangeInclusive<u64>, options: SimulationOptions) -> Summary {
    seeds
        .into_par_iter()
        .map(|seed| simulate_seed(seed, options))
        .reduce(Summary::default, Summary::merge_summary)
}

/// Chooses `f` of the validators.
pub(crate) fn draw_faulty_validators(
    generator: &mut Generator,
    validator_count: usize,
) -> Vec<ValidatorIndex> {
    let mut faulty: Vec<_> = (0..validator_count as u16).map(ValidatorIndex).collect();
    faulty.shuffle(generator);
    faulty.truncate(compute_fault_limit(validator_count));
    faulty
}

/// From idle to overloaded, at the fixed block interval of random runs.
fn draw_machine(validator_count: usize, generator: &mut Generator) -> MachineConfig {
    let core_count = generator.random_range(1..=validator_count.div_ceil(MIN_VALIDATORS_PER_CORE));
    MachineConfig {
        core_count,
        busy_neighbor_count: generator.random_range(0..=core_count),
        disk_operations_per_s: NonZeroU32::new(
            [0, 0, 30, 100][generator.random_range(0..4)] * validator_count as u32,
        ),
        costs: CostTable::default(),
    }
}

fn vary_config(config: &mut ClusterConfig, generator: &mut Generator) {
    config.producer_count = if generator.random_ratio(1, 4) { 2 } else { 1 };
    config.parameters.epoch_length = [2, 3, 4, 8, 32][generator.random_range(0..5)];
    config.load.draw_probability = if config.seed % 4 == 3 { 0.25 } else { 0.0 };
    config.segment_length = [Some(2), Some(5), None][config.seed as usize % 3];
    config.tuning.has_relays = config.seed % 5 == 2;
    config.has_forced_learners = config.seed % 5 < 2;
    config.parameters.beacon_lag = generator.random_range(1..=4);
    config.max_latency = config.tuning.block_interval / [100, 10, 10, 3, 1][generator.random_range(0..5)];
    config.machine = generator.random_ratio(1, 4).then(|| draw_machine(config.validator_count, generator));
}

fn run_chaos(
    mut config: ClusterConfig,
    mut generator: Generator,
    mut faulty: Vec<ValidatorIndex>,
) -> Cluster {
    vary_config(&mut config, &mut generator);
    if generator.random() {
        // The rest of `f` is left for lost disks.
        faulty.truncate(generator.random_range(0..faulty.len()));
    }
    if generator.random_ratio(1, 3) {
        config.twins = faulty.clone();
        faulty.retain(|_| generator.random_ratio(1, 3));
    }
    let mut cluster = Cluster::new(config);
    let step_count = generator.random_range(CHAOS_STEP_COUNTS);
    Chaos::new(&mut cluster, generator, faulty).run_steps(step_count);
    cluster.heal_faults();
    cluster.set_batch_interval(Some(cluster.get_config().tuning.block_interval));
    if !cluster.is_producer_running(0) {
        cluster.start_producer(0);
    }
    cluster
}

fn run_failing_leaders(mut config: ClusterConfig, faulty: &[ValidatorIndex]) -> Cluster {
    config.parameters.epoch_length = 4;
    let mut cluster = Cluster::new(config);
    let behaviors = [Behavior::Silent, Behavior::StallLeader, Behavior::Censor];
    for (group, behavior) in faulty.chunks(faulty.len().div_ceil(behaviors.len())).zip(behaviors) {
        cluster.set_behaviors(group, &[behavior]);
    }
    let count_view_changes =
        |cluster: &Cluster| cluster.get_leaders().keys().filter(|view| view.attempt > 0).count();
    cluster.run_until(VIEW_CHANGE_TIMEOUT, |cluster| count_view_changes(cluster) >= VIEW_CHANGE_COUNT);
    cluster
}
