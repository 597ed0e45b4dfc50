//! Every hostile behavior on real processes: it fires, and no receipt is wrong.

use serde_json::json;
use strum::VariantArray;
use wildgate_types::Behavior;

use crate::harness::TestNetwork;
use crate::receipts::{assert_receipts_match_the_log, submit_until};

fn read_counter(network: &TestNetwork, name: &str) -> u64 {
    network.get_state().validators[0].report.counters.get(name).copied().unwrap_or(0)
}

/// The turns that the schedule gave validator 0, up to the last committed block.
fn count_scheduled_turns(network: &TestNetwork) -> u64 {
    let report = wildgate_audit::audit_data_dir(network.get_data_dir()).unwrap();
    assert_eq!(report.find_problem(), None);
    report.leaders.hostile_turn_count.unwrap()
}

#[test]
fn each_behavior_fires_and_every_receipt_matches_the_log() {
    let network =
        TestNetwork::start_scenario("seed = 1\nvalidators = 4\nepoch_length = 4\nbeacon_period = \"1s\"");
    let mut receipts = Vec::new();
    // `forge_checkpoints` acts only when a node joins, which `segments` tests.
    for behavior in Behavior::VARIANTS.iter().filter(|&&behavior| behavior != Behavior::ForgeCheckpoints) {
        let id = network.start_fault(json!({"type": "hostile", "validators": [0], "behaviors": [behavior]}));
        // A silent validator cannot fetch a block that it missed, and then stops counting its own turns.
        let count_turns = || match behavior {
            Behavior::Silent => count_scheduled_turns(&network),
            _ => read_counter(&network, "views_led"),
        };
        let turn_count = count_turns();
        submit_until(&network, &mut receipts, &format!("validator 0 has led and applied {behavior}"), || {
            count_turns() > turn_count + 1 && read_counter(&network, &format!("behavior.{behavior}")) > 0
        });
        network.run_successfully(&["heal", &id.to_string()]);
    }
    assert_receipts_match_the_log(&network, &receipts);
}
