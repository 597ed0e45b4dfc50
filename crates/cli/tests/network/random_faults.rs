//! No sequence of accepted faults, restarts and partitions loses a confirmed record or ends a network.

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, index};
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::harness::{TestNetwork, create_http_client};
use crate::load::{Load, check_network};
use crate::machines::Cluster;

const VALIDATOR_COUNT: usize = 7;
const FAULT_LIMIT: usize = 2;
const STEP_COUNT: usize = 40;
/// The most data shards, so that a batch survives no loss beyond the limit.
const SCENARIO: &str = r#"
    validators = 7
    seed = 1
    epoch_length = 4
    data_shards = 3
    faults = [
        {type = "hostile", validators = [0], behaviors = ["equivocate", "withhold_data"]},
        {type = "crash", validators = [6], disk = "wipe", duration = "100ms", every = "2s"},
    ]
"#;

fn generate_fault(generator: &mut StdRng) -> Value {
    let target_count = generator.random_range(1..=FAULT_LIMIT);
    let targets = index::sample(generator, VALIDATOR_COUNT, target_count).into_vec();
    let disk = ["keep", "rollback", "wipe", "wipe", "wipe"].choose(generator);
    let behavior = ["silent", "equivocate", "discard_parent", "hide_block"].choose(generator);
    let mut fault = match generator.random_range(0..8) {
        0 => json!({"type": "hostile", "validators": targets, "behaviors": [behavior]}),
        1 => json!({"type": "partition", "validators": targets}),
        2 => json!({"type": "gateway_crash", "disk": disk}),
        _ => json!({"type": "crash", "validators": targets, "disk": disk}),
    };
    fault["duration"] = format!("{}ms", generator.random_range(100..1_000)).into();
    fault
}

fn request_random_fault(network: &TestNetwork, generator: &mut StdRng) {
    let (descriptor, fault) = (network.read_descriptor(), generate_fault(generator));
    let request = create_http_client().post(format!("{}/v1/faults", descriptor.control_url));
    let response = request.bearer_auth(&descriptor.control_token).json(&fault).send().unwrap();
    assert!(matches!(response.status().as_u16(), 200 | 422), "{fault}: {:?}", response.text());
}

/// `restart_machines` restarts the machines whose bits are set in its argument.
fn check_random_sequence(seed: u64, network: &TestNetwork, restart_machines: impl Fn(u8)) {
    let (mut generator, load) = (StdRng::seed_from_u64(seed), Load::start(network));
    for step in 0..STEP_COUNT {
        if generator.random_ratio(1, 10) {
            restart_machines(generator.random());
        } else {
            request_random_fault(network, &mut generator);
        }
        let lost_validators = network.get_state().lost_validators;
        assert!(lost_validators.len() <= FAULT_LIMIT, "step {step}: {lost_validators:?}");
        // Varies the stage of a recovery that the next step meets.
        std::thread::sleep(std::time::Duration::from_millis(generator.random_range(0..600)));
    }
    // The records must come from the validators' shards.
    network.start_fault(json!({"type": "gateway_crash", "disk": "wipe"}));
    network.run_successfully(&["heal"]);
    load.wait_for_progress();
    check_network(network, &load.stop_writers());
}

#[test]
fn random_faults_and_restarts_lose_nothing_on_one_machine() {
    let network = TestNetwork::start_scenario(SCENARIO);
    check_random_sequence(1, &network, |_| {
        network.run_successfully(&["down"]);
        network.run_successfully(&["up", "--detach"]);
    });
}

#[test]
fn random_faults_and_restarts_lose_nothing_on_several_machines() {
    let cluster = Cluster::initialize(SCENARIO);
    cluster.start_all();
    check_random_sequence(2, &cluster.machines[0], |mask| {
        let indexes = (0..cluster.machines.len()).filter(|index| mask & (1 << index) != 0);
        indexes.clone().for_each(|index| cluster.kill_machine(index));
        indexes.for_each(|index| cluster.start_machine(index));
    });
}

/// Machine 2 has the target of the launch wipe, which does not repeat here.
#[test]
fn random_faults_that_a_rebooting_machine_misses_lose_nothing() {
    let cluster = Cluster::initialize(&SCENARIO.replace(r#"every = "2s""#, r#"every = "1h""#));
    cluster.start_all();
    check_random_sequence(2, &cluster.machines[0], |seed| {
        let mut generator = StdRng::seed_from_u64(seed.into());
        cluster.kill_machine(2);
        (0..5).for_each(|_| request_random_fault(&cluster.machines[0], &mut generator));
        let marker_path = cluster.machines[2].get_data_dir().join("validators/6/marker");
        let is_intact = !cluster.machines[0].get_state().lost_validators.contains(&6);
        if is_intact {
            std::fs::write(&marker_path, "").unwrap();
        }
        cluster.start_machine(2);
        assert!(!is_intact || marker_path.exists(), "the reboot has wiped validator 6");
    });
}
