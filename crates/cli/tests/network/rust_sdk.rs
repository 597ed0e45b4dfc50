//! The Rust SDK against real networks.

use std::time::Duration;

use serde_json::json;
use serde_json::value::RawValue;
use tracing_subscriber::util::SubscriberInitExt as _;
use wildgate_sdk::{
    Batcher, BeaconMode, Client, DrawKind, DrawRequest, Error, Fault, LaunchOptions, Network, NetworkOptions,
    Position, Record, RecordFilter, Round, WriteIdentity, verify_proof,
};

use crate::harness::{
    TIMEOUT, TestNetwork, acquire_permit, expect_success, get_binary_path, send_signal, wait_for_exit,
};

async fn start_network() -> Network {
    let network = NetworkOptions { validators: Some(4), ..NetworkOptions::default() };
    let executable = Some(get_binary_path().into());
    Network::launch(LaunchOptions { network, executable, ..LaunchOptions::default() }).await.unwrap()
}

fn parse_fault(fault: serde_json::Value) -> Fault {
    serde_json::from_value(fault).unwrap()
}

#[tokio::test]
async fn writes_and_a_stream_continue_exactly_once_across_a_gateway_crash() {
    const RECORD_COUNT: u64 = 2_000;
    let _permit = acquire_permit();
    let network = start_network().await;
    let (batcher, mut stream) =
        (Batcher::new(network.get_client().clone()), network.get_client().follow_records(Position(0)));
    let queue_record =
        async |index| batcher.queue_record(&Record::new("bet", &(u64::MAX - index)).unwrap()).await.unwrap();
    queue_record(0).await.wait_until_saved().await.unwrap();
    assert_eq!(stream.read_record().await.unwrap().parse_data::<u64>().unwrap(), u64::MAX);

    let mut pending = Vec::new();
    for index in 1..RECORD_COUNT {
        pending.push(queue_record(index).await);
        if index == RECORD_COUNT / 2 {
            let crash = parse_fault(json!({"type": "gateway_crash", "gateways": [0], "disk": "wipe"}));
            network.run_with_fault(&crash, async || ()).await.unwrap();
        }
    }
    for (index, receipt) in (1..).zip(pending) {
        assert_eq!(receipt.wait_until_saved().await.unwrap().first_position, Position(index));
        assert_eq!(stream.read_record().await.unwrap().parse_data::<u64>().unwrap(), u64::MAX - index);
    }
    assert_eq!(network.get_client().get_status().await.unwrap().record_count, RECORD_COUNT);
    let page = network.get_client().read_records(Position(RECORD_COUNT - 1), 10).await.unwrap();
    let values: Vec<u64> = page.iter().map(|record| record.parse_data().unwrap()).collect();
    assert_eq!(values, [u64::MAX - (RECORD_COUNT - 1)]);
    let data_dir = network.get_data_dir().to_owned();
    network.stop().await.unwrap();
    assert!(!data_dir.exists());
}

#[tokio::test]
async fn a_refused_draw_does_not_fail_the_rest_of_its_batch() {
    let _permit = acquire_permit();
    let network = start_network().await;
    let batcher = Batcher::new(network.get_client().clone());
    let bet = Record::new("bet", &RawValue::from_string("[1,\n 2]".to_owned()).unwrap()).unwrap();
    let draw =
        DrawRequest { id: "due".to_owned(), round: Round(1), kind: DrawKind::Shuffle { size: 2 }, count: 1 };
    network.get_client().get_beacon_round(Round(0)).await.unwrap();

    let mut statuses = Vec::new();
    let records = [bet.clone(), Record { draw: Some(draw), ..bet.clone() }, bet];
    for receipt in futures::future::join_all(records.iter().map(|record| batcher.submit_record(record))).await
    {
        statuses.push(receipt.map_or_else(|error| error.get_status(), |_| Some(200)));
    }
    assert_eq!(statuses, [200, 422, 200].map(Some));
    let record = network.get_client().follow_records(Position(1)).read_record().await.unwrap();
    assert_eq!(record.data.get(), "[1,\n 2]");
    network.stop().await.unwrap();
}

#[tokio::test]
async fn a_draw_stays_pending_until_the_guard_of_a_beacon_stall_is_dropped() {
    let _permit = acquire_permit();
    let network = start_network().await;
    let client = network.get_client();
    let guard = network
        .inject_fault(&parse_fault(json!({"type": "beacon_stall", "operators": [0, 1, 2]})))
        .await
        .unwrap();
    let record = Record::new("card_draw", &json!({})).unwrap();
    let position = client
        .request_draw(record, "roll", DrawKind::Integers { min: i64::MAX, max: i64::MAX }, 2)
        .await
        .unwrap();
    let result = client.wait_for_draw(position, Duration::from_secs(6)).await;
    assert!(matches!(result, Err(Error::DrawTimeout { .. })), "{result:?}");

    drop(guard);
    let draw = client.wait_for_draw(position, TIMEOUT).await.unwrap();
    assert_eq!(draw.outcome, Some(vec![i64::MAX; 2]));
    assert_eq!(client.read_draws(Position(0), 10).await.unwrap(), [draw]);
    network.stop().await.unwrap();
}

#[tokio::test]
async fn a_lost_draw_keeps_its_round_and_a_repeated_key_gives_the_first_draw() {
    let _permit = acquire_permit();
    let network = start_network().await;
    let client = network.get_client();
    let submit_draw = async |client: &Client, id: &str, identity: &WriteIdentity| {
        let record = Record::new("card_draw", &json!({})).unwrap();
        client.submit_draw(record, id, DrawKind::Shuffle { size: 52 }, 5, identity).await
    };
    let guard =
        network.inject_fault(&parse_fault(json!({"type": "crash", "validators": "all"}))).await.unwrap();
    let first_client = Client::new(client.get_url()).unwrap().with_retry_timeout(Duration::from_secs(2));
    let error = submit_draw(&first_client, "hand-1", &WriteIdentity::new("hand-1")).await.unwrap_err();
    let identity = error.get_unresolved_write().unwrap();
    let round = identity.round.unwrap();
    let round_url = format!("{}/public/{round}", network.get_descriptor().operators[0].url);
    while !reqwest::get(&round_url).await.unwrap().status().is_success() {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let crash = parse_fault(json!({"type": "gateway_crash", "gateways": [0]}));
    network.run_with_fault(&crash, async || ()).await.unwrap();
    guard.end_fault().await.unwrap();

    let position = submit_draw(client, "hand-1", identity).await.unwrap();
    let draw = client.wait_for_draw(position, TIMEOUT).await.unwrap();
    assert_eq!((draw.round, draw.late), (round, true));
    assert_eq!(submit_draw(client, "hand-1", &WriteIdentity::new("hand-1")).await.unwrap(), position);
    let error = submit_draw(client, "hand-2", &WriteIdentity::new("hand-1")).await.unwrap_err();
    assert_eq!(error.get_status(), Some(422));
    assert_eq!(client.get_status().await.unwrap().record_count, 1);
    network.stop().await.unwrap();
}

#[tokio::test]
async fn input_above_the_request_limit_is_saved_in_order() {
    let _permit = acquire_permit();
    let network = start_network().await;
    let client = network.get_client();
    let records = (0..20_000).map(|index| Record::new("bet", &(index, "x".repeat(1_000))).unwrap());
    assert_eq!(client.submit_in_batches(records).await.unwrap().len(), 5);
    let mut stream = client.follow_records(Position(0));
    for index in 0..20_000 {
        assert_eq!(stream.read_record().await.unwrap().parse_data::<(u32, &str)>().unwrap().0, index);
    }
    network.stop().await.unwrap();
}

#[tokio::test]
async fn a_filter_selects_records_and_draws() {
    const KEY: &str = "table/é &kind=+%";
    let _permit = acquire_permit();
    let network = start_network().await;
    let client = network.get_client();
    let create_record = |kind, key| Record::new(kind, &1).unwrap().with_key(key);
    let records = [create_record("bet", "other"), create_record("bet", KEY)];
    client.submit_records(&records).await.unwrap();
    for key in ["other", KEY] {
        client.request_draw(create_record("deal", key), key, DrawKind::Shuffle { size: 2 }, 1).await.unwrap();
    }
    let table = client.select_records(RecordFilter { key: Some(KEY), kind: None });
    let records = table.read_records(Position(0), 10).await.unwrap();
    assert_eq!(Vec::from_iter(records.iter().map(|record| record.position.0)), [1, 3]);
    assert_eq!(table.read_draws(Position(0), 10).await.unwrap()[0].position, Position(3));
    let deals = client.select_records(RecordFilter { key: Some(KEY), kind: Some("deal") });
    assert_eq!(deals.follow_records(Position(0)).read_record().await.unwrap().position, Position(3));
    network.stop().await.unwrap();
}

#[tokio::test]
async fn a_connected_network_writes_and_injects_faults() {
    let _permit = acquire_permit();
    let started = start_network().await;
    let descriptor = started.get_descriptor();
    let refusal = Network::connect(&descriptor.control_url, "wrong").await.err().unwrap();
    assert_eq!(refusal.get_status(), Some(401));
    let connect =
        |url| Network::connect_with_gateway(&descriptor.control_url, &descriptor.control_token, Some(url));
    for url in [&descriptor.control_url, &descriptor.validators[0].url] {
        let error = connect(url).await.err().unwrap();
        assert!(error.to_string().contains("WILDGATE_URL"), "{error}");
    }
    let published_url = descriptor.gateway_url.replace("127.0.0.1", "localhost");
    assert_eq!(connect(&published_url).await.unwrap().get_descriptor().gateway_url, published_url);
    let network = Network::connect(&descriptor.control_url, &descriptor.control_token).await.unwrap();
    let fault = parse_fault(json!({"type": "beacon_stall", "operators": [2]}));
    let id = network.start_fault(&fault).await.unwrap();
    assert_eq!(started.list_faults(None).await.unwrap()[0].targets, [2]);
    network.heal_faults().await.unwrap();
    network.end_fault(id).await.unwrap();
    assert_eq!(started.list_faults(None).await.unwrap(), []);
    assert_eq!(started.list_faults(Some(0)).await.unwrap()[0].id, id);

    let records = [Record::new("bet", &1).unwrap()];
    let other_client = network.get_client().clone().with_instance_id("other");
    assert_eq!(other_client.submit_records(&records).await.unwrap_err().get_status(), Some(421));
    assert_eq!(network.get_client().submit_records(&records).await.unwrap().first_position, Position(0));
    assert!(network.audit_log().await.unwrap_err().to_string().contains("no data directory"));
    started.audit_log().await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    started.export_log(&directory.path().join("log.jsonl")).await.unwrap();
    assert!(std::fs::read_to_string(directory.path().join("log.jsonl")).unwrap().contains("bet"));
    started.stop().await.unwrap();
}

#[tokio::test]
async fn a_network_starts_from_the_snapshot_of_a_running_one() {
    let (_permit, directory) = (acquire_permit(), tempfile::tempdir().unwrap());
    let (original, path) = (start_network().await, directory.path().join("seeded.snapshot"));
    let records = [Record::new("bet", &1).unwrap()];
    original.get_client().submit_records(&records).await.unwrap();
    original.save_snapshot(&path).await.unwrap();
    original.get_client().submit_records(&records).await.unwrap();
    let executable = Some(get_binary_path().into());
    let options = LaunchOptions { from_dir: Some(path), executable, ..LaunchOptions::default() };
    let restored = Network::launch(options).await.unwrap();
    assert_eq!(restored.get_client().submit_records(&records).await.unwrap().first_position, Position(1));
}

#[tokio::test]
async fn a_copy_of_a_running_network_starts_with_a_warning() {
    let (network, directory) = (TestNetwork::start(&["--validators", "4"]), tempfile::tempdir().unwrap());
    let (copy_path, log_path) = (directory.path().join("copy"), directory.path().join("log"));
    let mut command = std::process::Command::new("cp");
    expect_success(command.arg("-R").arg(network.get_data_dir()).arg(&copy_path).output().unwrap());
    let subscriber = tracing_subscriber::fmt().with_writer(std::fs::File::create(&log_path).unwrap());
    let _guard = subscriber.finish().set_default();
    let executable = Some(get_binary_path().into());
    let options = LaunchOptions { from_dir: Some(copy_path), executable, ..LaunchOptions::default() };
    Network::launch(options).await.unwrap().stop().await.unwrap();
    assert!(std::fs::read_to_string(log_path).unwrap().contains("not proven complete"));
}

#[tokio::test]
async fn no_fault_that_selects_requests_loses_or_repeats_a_draw() {
    let _permit = acquire_permit();
    let network = start_network().await;
    let client = network.get_client();
    let faults = [
        json!({"type": "lose_response", "mode": "reset", "retry_window": "500ms"}),
        json!({"type": "lose_response", "mode": "504"}),
        json!({"type": "refuse_write", "status": 503}),
        json!({"type": "hold_write", "delay": "5500ms"}),
        json!({"type": "withhold_round", "delay": "1s"}),
        json!({"type": "leak_round"}),
        json!({"type": "expire_round"}),
        json!({"type": "expire_round", "mode": "late"}),
    ];
    let submit_draw = async |(index, mut fault): (usize, serde_json::Value)| {
        let key = format!("fault/{index}");
        fault["key"] = json!(key);
        fault["count"] = json!(1);
        network.start_fault(&parse_fault(fault)).await.unwrap();
        let record = Record::new("deal", &1).unwrap().with_key(&key);
        client.request_draw(record, &key, DrawKind::Shuffle { size: 2 }, 1).await.unwrap()
    };
    let positions = futures::future::join_all(faults.into_iter().enumerate().map(submit_draw)).await;
    assert_eq!(client.get_status().await.unwrap().record_count, positions.len() as u64);
    // The gateway reports the counts with a delay.
    let wait_for_counts = async {
        while network.list_faults(Some(0)).await.unwrap().iter().any(|record| record.request_count != Some(1))
        {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait_for_counts).await.unwrap();

    network.start_fault(&parse_fault(json!({"type": "break_stream", "after_events": 2}))).await.unwrap();
    let mut stream = client.follow_records(Position(0));
    for position in 0..positions.len() as u64 {
        assert_eq!(stream.read_record().await.unwrap().position, Position(position));
    }
    network.stop().await.unwrap();
}

#[tokio::test]
async fn app_suite_loses_and_repeats_nothing() {
    let _permit = acquire_permit();
    let options =
        NetworkOptions { scenario: Some("app-suite".into()), validators: Some(4), ..Default::default() };
    let executable = Some(get_binary_path().into());
    let network = Network::launch(LaunchOptions { network: options, executable, ..LaunchOptions::default() })
        .await
        .unwrap();
    let client = network.get_client();
    let create_record = |kind| Record::new(kind, &"Zoë").unwrap().with_key("a");
    client.submit_records(&[create_record("bet"), create_record("bet")]).await.unwrap();
    let position =
        client.request_draw(create_record("deal"), "1", DrawKind::Shuffle { size: 2 }, 1).await.unwrap();
    assert!(client.wait_for_draw(position, TIMEOUT).await.unwrap().late);
    client.submit_records(&[create_record("bet")]).await.unwrap();
    let mut stream = client.follow_records(Position(0));
    for position in 0..4 {
        assert_eq!(stream.read_record().await.unwrap().position, Position(position));
    }
    assert_eq!(client.read_records(Position(0), 100).await.unwrap().len(), 1);
    let mut faults = network.list_faults(None).await.unwrap();
    // The last three select later requests, which the seed chooses.
    faults.truncate(faults.len() - 3);
    assert!(
        faults.iter().all(|record| record.request_count.is_none() || !record.selected_requests.is_empty())
    );
    network.stop().await.unwrap();
}

#[tokio::test]
async fn a_forced_draw_on_demand_has_a_proof() {
    let _permit = acquire_permit();
    let network = NetworkOptions {
        validators: Some(4),
        beacon_mode: Some(BeaconMode::OnDemand),
        allow_forced_draws: true,
        ..NetworkOptions::default()
    };
    let executable = Some(get_binary_path().into());
    let network =
        Network::launch(LaunchOptions { network, executable, ..LaunchOptions::default() }).await.unwrap();
    let client = network.get_client();
    assert_eq!(network.advance_round().await.unwrap(), Round(1));
    network.force_draw("slot/1", &[0, 0]).await.unwrap();
    let record = Record::new("spin", &1).unwrap().with_key("slot/1");
    let kind = DrawKind::Weighted { weights: vec![1, 1 << 60] };
    let position = client.request_draw(record, "spin-1", kind, 2).await.unwrap();
    assert_eq!(client.wait_for_draw(position, TIMEOUT).await.unwrap().outcome, Some(vec![0, 0]));

    let (mut proof, genesis) =
        (client.get_proof(position).await.unwrap(), client.get_genesis().await.unwrap());
    verify_proof(&proof, &genesis).unwrap();
    let draw = proof.draw.as_mut().unwrap();
    assert_eq!((&draw.outcome[..], draw.forced), (&[0, 0][..], true));
    draw.outcome = vec![1, 1];
    draw.forced = false;
    assert!(verify_proof(&proof, &genesis).is_err());
    network.stop().await.unwrap();
}

#[tokio::test]
async fn findings_are_listed_by_key() {
    let _permit = acquire_permit();
    let network = start_network().await;
    let validator = Client::new(&network.get_descriptor().validators[0].url).unwrap();
    let filter = RecordFilter { key: Some("table/1 & 2"), ..RecordFilter::default() };
    validator.select_records(filter).read_records(Position(0), 1).await.unwrap();
    for (key, count) in [(None, 1), (Some("table/1 & *"), 1), (Some("table/1"), 0)] {
        let names =
            Vec::from_iter(network.list_findings(key).await.unwrap().into_iter().map(|finding| finding.name));
        assert_eq!(names, vec![wildgate_sdk::FindingName::UnverifiedRead; count]);
    }
}

#[tokio::test]
async fn rust_batcher_timeout_breaks_order_and_retry() {
    let _permit = acquire_permit();
    let network = start_network().await;
    let client = network.get_client();
    network.start_fault(&parse_fault(json!({"type": "pause", "validators": "all"}))).await.unwrap();
    let batcher = Batcher::new(client.clone().with_retry_timeout(Duration::from_secs(3)));
    let queue_record =
        async |value: u64| batcher.queue_record(&Record::new("bet", &value).unwrap()).await.unwrap();
    let first = queue_record(0).await;
    queue_record(1).await;
    // Lets the batcher form its first request.
    tokio::time::sleep(Duration::from_millis(300)).await;
    let last = batcher.submit_record(&Record::new("bet", &2).unwrap()).await;
    assert!(matches!(last, Err(Error::BatcherClosed)), "{last:?}");
    let error = first.wait_until_saved().await.unwrap_err();
    network.heal_faults().await.unwrap();
    let key = &error.get_unresolved_write().unwrap().idempotency_key;
    let receipt = client.resend_records(key, error.get_unresolved_records().unwrap()).await.unwrap();
    assert_eq!((receipt.first_position, receipt.record_count), (Position(0), 2));
    assert_eq!(client.get_status().await.unwrap().record_count, 2);
    network.stop().await.unwrap();
}

#[test]
fn attach_refuses_a_killed_network() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let pids = Network::attach(network.get_data_dir()).unwrap().get_descriptor().list_pids();
    send_signal(pids[0], rustix::process::Signal::KILL);
    wait_for_exit(&pids);
    let error = Network::attach(network.get_data_dir()).err().unwrap();
    assert!(error.to_string().contains("not running"), "{error}");
}
