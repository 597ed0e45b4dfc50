//! `wildgate verify`.

use std::path::Path;
use std::process::Output;

use serde_json::{Value, json};

use crate::harness::{TestNetwork, create_command, expect_success};

fn verify_bytes(proof: &[u8], genesis_path: &Path) -> Output {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, proof).unwrap();
    create_command(&["verify", "--genesis"]).args([genesis_path, file.path()]).output().unwrap()
}

#[test]
fn the_proof_of_a_draw_covers_its_round_and_outcome() {
    let network = TestNetwork::start_scenario("validators = 4\nbeacon_period = \"1s\"");
    network.run_successfully(&["draw", "--shuffle", "52", "--count", "52"]);
    assert!(network.run_successfully(&["draw", "--weights", "0,0,3", "--count", "2"]).starts_with("2 2 ("));
    network.start_fault(json!({"type": "beacon_stall"}));
    assert!(!network.run_command(&["draw", "--shuffle", "2", "--wait", "0s"]).status.success());
    let [proof, other_proof, pending_proof] =
        [0, 1, 2].map(|position| network.get_json(&format!("/v1/proofs/{position}")));
    assert_eq!(proof["draw"]["outcome"], network.get_json("/v1/draws/0")["outcome"]);
    let genesis_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&genesis_file, network.get_json("/v1/genesis").to_string()).unwrap();
    drop(network);

    let verify_value = |proof: &Value| verify_bytes(proof.to_string().as_bytes(), genesis_file.path());
    assert!(expect_success(verify_value(&other_proof)).contains("\noutcome: [2, 2] from round "));
    assert!(!expect_success(verify_value(&pending_proof)).contains("outcome"));
    expect_success(verify_value(&proof));
    for (field, value, exit_code) in [
        ("round", &other_proof["draw"]["round"], 1),
        ("signature", &other_proof["draw"]["signature"], 1),
        ("outcome", &json!(Vec::from_iter(0..52)), 1),
        ("forced", &json!(true), 1),
        ("late", &json!(false), 2),
    ] {
        let mut altered = proof.clone();
        altered["draw"][field] = value.clone();
        let output = verify_value(&altered);
        assert_eq!(output.status.code(), Some(exit_code), "{field}");
        assert!(String::from_utf8(output.stderr).unwrap().contains(field), "{field}");
    }
}

#[test]
fn a_proof_of_version_1_verifies_as_an_editor_or_powershell_saves_it() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/version-1");
    let proof: Value = serde_json::from_slice(&std::fs::read(fixtures.join("proof.json")).unwrap()).unwrap();
    let text = format!("\u{feff}{proof:#}\n\n").replace('\n', "\r\n");
    let utf16: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for bytes in [text.as_bytes(), &utf16] {
        assert!(
            expect_success(verify_bytes(bytes, &fixtures.join("data/genesis.json"))).starts_with("valid: ")
        );
    }
    assert_eq!(verify_bytes(text.as_bytes(), &fixtures.join("missing.json")).status.code(), Some(2));
}
