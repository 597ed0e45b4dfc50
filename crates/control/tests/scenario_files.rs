//! Scenario files as users write them, and the machine directories that `init` derives from them.

use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use strum::VariantArray;
use wildgate_control::{InitOptions, NetworkDescriptor, NetworkOptions, format_preset, init_network};
use wildgate_scenario::{Fault, FaultType, Preset, Scenario, generate_scenario_schema};
use wildgate_types::BeaconMode;

const CLEAN_FILE: &str = r#"seed = 7
validators = 10

[[faults]]
at = "90s"
type = "hostile"
validators = { count = 3 }
behaviors = ["lie_to_clients"]
"#;

fn get_scenario_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn load_path(path: &Path) -> anyhow::Result<Scenario> {
    NetworkOptions { scenario: Some(path.display().to_string()), ..Default::default() }.create_scenario()
}

fn load_bytes(bytes: impl AsRef<[u8]>) -> anyhow::Result<Scenario> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, bytes)?;
    load_path(file.path())
}

#[test]
fn committed_schema_is_current() {
    let committed = std::fs::read_to_string(get_scenario_directory().join("scenario.schema.json")).unwrap();
    let parse_schema = |text: &str| serde_json::from_str::<serde_json::Value>(text).unwrap();
    let is_current = parse_schema(&committed) == parse_schema(&generate_scenario_schema());
    assert!(is_current, "run `wildgate schema > scenarios/scenario.schema.json`");
}

#[test]
fn committed_scenarios_are_valid() {
    let paths = std::fs::read_dir(get_scenario_directory()).unwrap().map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.extension() == Some("toml".as_ref())) {
        assert!(!load_path(&path).unwrap().faults.is_empty(), "{}", path.display());
    }
}

#[test]
fn encodings_and_spellings_give_the_same_scenario() {
    let utf16 = format!("\u{feff}{CLEAN_FILE}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let respelled = CLEAN_FILE.replace("90s", "1 min 30 sec").replace("lie_to_clients", "Lie-To-Clients");
    let texts = [
        format!("\u{feff}{CLEAN_FILE}"),
        CLEAN_FILE.replace('\n', " \r\n\r\n"),
        CLEAN_FILE.to_uppercase(),
        respelled,
    ];
    for bytes in texts.map(String::into_bytes).into_iter().chain([utf16]) {
        assert_eq!(load_bytes(bytes).unwrap(), load_bytes(CLEAN_FILE).unwrap());
    }
}

#[test]
fn errors_name_the_line_and_the_cause() {
    for (original, replacement, line, expected) in [
        ("behaviors =", "behaviours =", 8, "did you mean `behaviors`?"),
        ("lie_to_clients", "lie_to_client", 8, "did you mean `lie_to_clients`?"),
        ("\"90s\"", "90", 5, "a duration with a unit"),
        ("90s", "-1s", 5, "expected at least 0s"),
        ("validators = 10", "validators = 3", 2, "`validators` is 3; expected 4 to 1000"),
        ("count = 3", "count = 4", 7, "tolerate at most 3"),
        ("{ count = 3 }", "[10]", 7, "has index 10; expected 0 to 9"),
        ("\"hostile\"", "\"crash\"", 8, "does not apply to a `crash` fault"),
        ("at = \"90s\"", "every = \"5s\"", 5, "requires a `duration`"),
        ("behaviors = [\"lie_to_clients\"]", "", 4, "`faults.0.behaviors` is required"),
        ("[[faults]]", "[faults]", 4, "start each fault with `[[faults]]`"),
        ("[\"lie_to_clients\"]", "\"lie_to_clients\"", 8, "expected a list in square brackets"),
        ("validators = 10", "validators = \"10\"", 2, "expected an integer"),
        ("validators = 10", "validators =\u{a0}10", 2, "U+00A0"),
        ("validators = 10", "validators\u{a0}= 10", 2, "U+00A0"),
        ("seed = 7", "VALIDATORS = 7", 2, "duplicate key"),
    ] {
        let error = load_bytes(CLEAN_FILE.replace(original, replacement)).unwrap_err().to_string();
        assert!(error.contains(expected) && error.contains(&format!(":{line}:")), "{error}");
    }
}

#[test]
fn request_faults_refuse_contradictory_fields() {
    for (fields, expected) in [
        (
            "type = 'break_stream', has_draw = true",
            "`faults.0.has_draw` does not apply to a `break_stream` fault",
        ),
        ("type = 'expire_round', mode = 'hang'", "expects one of: refuse, late"),
        ("type = 'lose_response', mode = 'late'", "expects one of: reset, 504, hang"),
        ("type = 'refuse_read', retry_after = '500ms'", "expected whole seconds"),
        ("type = 'shorten_page', limit = 0", "is 0; expected at least 1"),
        ("type = 'refuse_write', status = 500", "is 500; expected 429 or 503"),
        ("type = 'lose_response', mode = 'rest'", "did you mean `reset`?"),
        ("type = 'lose_response', retry_window = '-1s'", "expected at least 0s"),
        ("type = 'hold_write', count = 0", "expected at least 1"),
        ("type = 'hold_write', count = 1, probability = 0.5", "excludes `count`"),
        ("type = 'leak_round', probability = 50", "is 50; expected above 0 and at most 1"),
        ("type = 'leak_round', probability = nan", "is NaN; expected above 0"),
        ("type = 'beacon_stall', duration_from = 'beacon_request'", "requires a `duration`"),
    ] {
        let error = load_bytes(format!("faults = [{{ {fields} }}]")).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    let load_mode = |mode| {
        load_bytes(format!("seed = 1\nfaults = [{{ type = 'lose_response', mode = {mode} }}]")).unwrap()
    };
    assert_eq!(load_mode("504"), load_mode("'504'"));
}

#[test]
fn file_extends_a_preset() {
    let options =
        NetworkOptions { scenario: Some("app-hostile".into()), seed: Some(1), ..Default::default() };
    let preset = options.create_scenario().unwrap();
    assert_eq!(
        (preset.hostile, load_bytes("seed = 1\npreset = 'App_Hostile'").unwrap()),
        (Some(33), preset.clone())
    );
    let text = "preset = 'app-hostile'\nvalidators = 7\nfaults = [{type = 'leak_round'}]\n[findings]\nscope = '/hand'";
    let scenario = load_bytes(text).unwrap();
    assert_eq!((scenario.hostile, scenario.faults[0].get_type()), (Some(2), FaultType::LeakRound));
    assert_eq!(
        (&scenario.faults[1..], scenario.findings.scope.first().map(String::as_str)),
        (&preset.faults[..], Some("/hand"))
    );
    for (original, replacement, expected) in [
        ("app-hostile", "app-hostil", "did you mean `app-hostile`?"),
        ("/hand", "hand", "expected a JSON pointer"),
        ("scope = '/hand'", "ignore = ['redraws']", "did you mean `redraw`?"),
    ] {
        let error = load_bytes(text.replace(original, replacement)).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn printed_preset_gives_the_same_scenario() {
    let list_cases =
        |preset| [(preset, Some(5), None), (preset, Some(5), Some(7)), (preset, Some(u64::MAX), None)];
    for (preset, seed, validators) in Preset::VARIANTS.iter().flat_map(list_cases) {
        let options =
            NetworkOptions { scenario: Some(preset.to_string()), seed, validators, ..Default::default() };
        let text = format_preset(*preset, seed, validators).unwrap();
        assert_eq!(load_bytes(&text).unwrap(), options.create_scenario().unwrap(), "{text}");
    }
    let text = format_preset(Preset::AppSuite, None, None).unwrap();
    assert_eq!(load_bytes(format!("validators = 10\n{text}")).unwrap().hostile, Some(3));
    let error = load_bytes(text.replace("\"max\"", "\"most\"")).unwrap_err().to_string();
    assert!(error.contains(r#"`hostile` is "most"; expected a count of validators or "max""#), "{error}");
}

#[test]
fn file_or_option_overrides_the_beacon_mode_of_a_preset() {
    let load_option = |beacon_mode| {
        NetworkOptions { scenario: Some("app-suite".into()), beacon_mode, ..Default::default() }
            .create_scenario()
    };
    let scenarios = [
        load_option(None),
        load_bytes("preset = 'app-suite'"),
        load_option(Some(BeaconMode::Periodic)),
        load_bytes("preset = 'app-suite'\nBeacon_Mode = 'periodic'"),
    ];
    let modes = scenarios.map(|scenario| scenario.unwrap().beacon_mode);
    assert_eq!(
        modes,
        [BeaconMode::OnDemand, BeaconMode::OnDemand, BeaconMode::Periodic, BeaconMode::Periodic]
    );
}

#[test]
fn app_suite_varies_with_its_seed_and_prints_the_faults_of_that_seed() {
    let mut distinct_faults = std::collections::BTreeSet::new();
    for seed in 0..200 {
        let options =
            NetworkOptions { scenario: Some("app-suite".into()), seed: Some(seed), ..Default::default() };
        let scenario = options.create_scenario().unwrap();
        assert_eq!(load_bytes(format_preset(Preset::AppSuite, Some(seed), None).unwrap()).unwrap(), scenario);
        distinct_faults.extend(scenario.faults.iter().rev().take(3).map(|fault| format!("{fault:?}")));
    }
    assert_eq!(distinct_faults.len(), 28);
}

#[test]
fn every_field_survives_parsing() {
    let faults = serde_json::json!([
        {"type": "hostile", "validators": [1], "behaviors": ["censor"], "censored_key": "a", "at": "1s"},
        {"type": "crash", "validators": {"count": 2}, "disk": "wipe", "every": "9s", "duration": "2s"},
        {"type": "pause", "validators": "leader"},
        {"type": "partition", "validators": "all", "one_way": true},
        {"type": "delay", "validators": [0], "delay": "5ms", "jitter": "7ms"},
        {"type": "gateway_crash", "gateways": [0], "disk": "rollback"},
        {"type": "beacon_stall", "operators": [0], "release_backlog": false, "duration": "1s", "duration_from": "beacon_request"},
        {"type": "beacon_delay", "operators": [1], "delay": "2s"},
        {"type": "beacon_drift", "operators": [2], "offset": "-2s", "drift_ms_per_s": 1.5},
        {"type": "beacon_equivocation", "operators": "all", "colluding": true},
        {"type": "lose_response", "gateways": "all", "mode": "504", "retry_window": "3s", "status": 429, "once_per_kind": true},
        {"type": "refuse_write", "gateways": "all", "status": 503, "kind": "bet", "key": "table/*", "retry_after": "2s", "retry_window": "1s"},
        {"type": "hold_write", "gateways": [1], "delay": "1s", "count": 3, "has_draw": false, "per_key": true},
        {"type": "break_stream", "gateways": "all", "after_events": 0, "probability": 0.5, "wait_for_event": true},
        {"type": "withhold_round", "gateways": "all", "delay": "8s", "optional": true},
        {"type": "leak_round", "gateways": "all"},
        {"type": "expire_round", "gateways": "all", "mode": "late"},
        {"type": "refuse_read", "gateways": "all", "retry_after": "0s"},
        {"type": "shorten_page", "gateways": "all", "limit": 3},
        {"type": "split_event", "gateways": "all", "key": "a"},
        {"type": "drop_request", "gateways": "all", "client": "dealer-*", "skip": 2},
        {"type": "save_late", "gateways": "all", "delay": "3s"},
        {"type": "delay_receipt", "gateways": "all", "delay": "50ms"},
        {"type": "truncate_response", "gateways": "all", "mode": "stream", "after_events": 2},
        {"type": "stall_stream", "gateways": "all", "delay": "1s", "after_events": 1},
        {"type": "lag_reads", "gateways": [1], "delay": "2s"},
    ]);
    let parsed: Vec<Fault> = serde_json::from_value(faults.clone()).unwrap();
    assert_eq!(serde_json::json!(parsed), faults);
    assert_eq!(parsed.iter().map(Fault::get_type).collect::<Vec<_>>(), FaultType::VARIANTS);
}

#[test]
fn scenarios_that_cannot_become_ready_or_are_empty_are_refused() {
    for (text, expected) in [
        (
            "hostile = 17\nfaults = [{type = 'crash', validators = {count = 33}}]",
            "stop or silence 36 validators",
        ),
        ("faults = [{type = 'partition', validators = '0-49'}]", "at most 50 validators connected"),
        (
            "faults = [{type = 'partition', validators = '0-32'}, {type = 'pause', validators = [99]}]",
            "at most 66 validators connected",
        ),
        ("faults = [{type = 'gateway_crash'}]", "crash every gateway"),
        (" \n", "is empty"),
    ] {
        let error = load_bytes(text).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    load_bytes("faults = [{type = 'crash', validators = 'all', duration = '1s'}]").unwrap();
    load_bytes("faults = [{type = 'partition', validators = '0-66'}]").unwrap();
}

fn create_init_options(hosts: &str) -> InitOptions {
    let network = NetworkOptions { validators: Some(10), ..Default::default() };
    InitOptions {
        gateway_hosts: Vec::new(),
        hosts: hosts.split(',').map(String::from).collect(),
        base_port: 7_400,
        cores_per_machine: None,
        network,
    }
}

#[test]
fn init_reads_a_scenario_from_a_pipe() {
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(b"seed = 7").unwrap();
    drop(writer);
    let mut options = create_init_options("127.0.0.1,127.0.0.2");
    options.network.scenario = Some(format!("/dev/fd/{}", reader.as_raw_fd()));
    let directory = tempfile::tempdir().unwrap();
    let summary = init_network(directory.path(), &options).unwrap();
    assert_eq!(NetworkDescriptor::read_from(&summary.directories["127.0.0.1"]).unwrap().seed, 7);
}

#[test]
fn init_gives_each_machine_its_own_keys_and_requires_a_token_off_loopback() {
    let directory = tempfile::tempdir().unwrap();
    let summary =
        init_network(directory.path(), &create_init_options("a.invalid,B.invalid,c.invalid")).unwrap();
    assert!(
        summary.warnings[0].contains("(4 of 10 validators) leaves 6, below the quorum of 7"),
        "{summary:?}"
    );
    let machine_dir = &summary.directories["b.invalid"];
    let has_key = |index: &u16| machine_dir.join(format!("keys/validator-{index}.json")).exists();
    assert_eq!((0..10).filter(has_key).collect::<Vec<_>>(), [1, 4, 7]);
    assert!(!machine_dir.join("keys/gateway-0.json").exists());
    let descriptor = NetworkDescriptor::read_from(machine_dir).unwrap();
    assert_eq!(descriptor.control_url, "http://b.invalid:7400");
    assert!(!descriptor.write_token.unwrap().contains(&descriptor.control_token));
}

#[test]
fn init_refuses_hosts_that_are_not_names_or_addresses() {
    let directory = tempfile::tempdir().unwrap();
    for (hosts, expected) in
        [("a,../b", "\"../b\""), ("a,..", "\"..\""), ("a:80", "without a port"), ("a,A", "twice")]
    {
        let error = init_network(directory.path(), &create_init_options(hosts)).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn init_derives_keys_from_the_stored_seed_only_if_the_user_set_it() {
    let initialize = |seed| {
        let (directory, mut options) =
            (tempfile::tempdir().unwrap(), create_init_options("a.invalid,b.invalid"));
        options.network.seed = seed;
        let summary = init_network(directory.path(), &options).unwrap();
        let key_path = summary.directories["a.invalid"].join("keys/validator-0.json");
        (summary.seed, std::fs::read_to_string(key_path).unwrap())
    };
    let (stored_seed, secret_keys) = initialize(None);
    let (_, derived_keys) = initialize(Some(stored_seed));
    assert_ne!(secret_keys, derived_keys);
    assert_eq!(initialize(Some(stored_seed)).1, derived_keys);
}

#[test]
fn init_leaves_the_leader_time_for_each_validator() {
    let hosts: Vec<_> = (0..50).map(|index| format!("host-{index}.invalid")).collect();
    let compute_interval_ms = |validator_count| {
        let (directory, mut options) = (tempfile::tempdir().unwrap(), create_init_options(&hosts.join(",")));
        options.network.validators = Some(validator_count);
        init_network(directory.path(), &options).unwrap().block_interval_ms
    };
    // 500 validators have relays.
    assert_eq!([100, 200, 500].map(compute_interval_ms), [50, 70, 100]);
}

#[test]
fn allowed_origins_have_any_scheme_and_nothing_after_the_port() {
    let load_origin = |origin| load_bytes(format!("allowed_origins = [{origin:?}]"));
    for origin in
        ["capacitor://localhost", "tauri://localhost:1420", "http://[::1]:5173", "https://game.example"]
    {
        load_origin(origin).unwrap();
    }
    for origin in
        ["localhost:5173", "capacitor://", "https://game.example/play", "https://user@game.example", "*"]
    {
        assert!(load_origin(origin).is_err(), "{origin}");
    }
}

#[test]
fn names_in_pascal_case_are_those_of_a_clean_file() {
    let text = CLEAN_FILE.replace("lie_to_clients", "LieToClients").replace("hostile", "Hostile");
    assert_eq!(load_bytes(text).unwrap().faults, load_bytes(CLEAN_FILE).unwrap().faults);
}
