//! Numbered bets, and the check of their receipts against the log.

use serde_json::{Value, json};

use crate::harness::{TestNetwork, wait_until};

/// Submits records until `is_done`, and appends their receipts.
pub fn submit_until(
    network: &TestNetwork,
    receipts: &mut Vec<Value>,
    description: &str,
    is_done: impl Fn() -> bool,
) {
    wait_until(description, || {
        for _ in 0..4 {
            receipts.push(network.submit_bet(&receipts.len().to_string()));
        }
        is_done()
    });
}

pub fn assert_receipts_match_the_log(network: &TestNetwork, receipts: &[Value]) {
    for (position, receipt) in receipts.iter().enumerate() {
        let record = &network.get_json(&format!("/v1/records?from={position}&limit=1"))["records"][0];
        assert_eq!(receipt["first_position"], position);
        assert_eq!(
            (&record["data"]["id"], &record["height"]),
            (&json!(position.to_string()), &receipt["height"])
        );
    }
    assert_eq!(network.get_json("/v1/status")["record_count"], receipts.len());
    network.run_successfully(&["audit"]);
}
