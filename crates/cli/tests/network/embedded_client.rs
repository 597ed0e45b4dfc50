//! The client crate inside an app, with no gateway in between.

use serde_json::json;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;
use wildgate_client::{
    ChainEvent, ChainObserver, Client, ClientConfig, Follower, Record, Request, WriteError,
};
use wildgate_control::{DataDir, KeyFile};
use wildgate_payload::decode_batch;
use wildgate_types::{Committee, Peer, Position, ProducerId};

use crate::harness::{TIMEOUT, TestNetwork, wait_until};
use crate::writes::{build_bet_body, post_body};

const RECORD: &[u8] = br#"{"kind":"bet","data":{"id":"embedded"}}"#;

pub fn read_committee(network: &TestNetwork) -> Committee {
    Committee::new(DataDir::new(network.get_data_dir()).unwrap().read_genesis().unwrap()).unwrap()
}

/// Must be called inside a runtime.
fn start_client(network: &TestNetwork, producer: ProducerId, observer: ChainObserver) -> Client {
    let key_path = DataDir::new(network.get_data_dir()).unwrap().get_key_path(Peer::Producer(producer));
    let config = ClientConfig {
        producer,
        keys: KeyFile::read_from(&key_path).unwrap().keys,
        addresses: network.read_descriptor().build_address_book(),
        tuning: network.get_state().tuning,
    };
    Client::start(config, Follower::new(read_committee(network).into()), observer).unwrap()
}

fn create_request(idempotency_key: Option<&str>) -> Request {
    Request {
        idempotency_key: idempotency_key.map(str::to_owned),
        records: vec![Record::parse_json(RECORD).unwrap()],
    }
}

#[test]
fn embedded_client_writes_with_a_spare_key_and_reads_from_shards() {
    let network = TestNetwork::start(&["--validators", "7"]);
    network.submit_bet("from the gateway");
    Runtime::new().unwrap().block_on(async {
        let (sender, mut events) = mpsc::unbounded_channel();
        let client = start_client(&network, ProducerId(1), Box::new(move |event| _ = sender.send(event)));
        assert_eq!(client.submit_request(create_request(None)).await.unwrap().first_position, Position(1));

        let (committee, mut records) = (read_committee(&network), Vec::new());
        while let Ok(event) = events.try_recv() {
            let ChainEvent::Committed(commit) = event else { continue };
            let payloads = client.get_fetcher().fetch_payloads(&commit.segment.blocks).await.unwrap();
            let headers = commit.segment.blocks.iter().flat_map(|block| block.list_headers());
            for (header, payload) in headers.zip(payloads.iter().flatten()) {
                records.extend(decode_batch(&committee, header, payload).list_records().map(<[u8]>::to_vec));
            }
        }
        assert_eq!(records, [&br#"{"kind":"bet","data":{"id":"from the gateway"}}"#[..], RECORD]);
    });
    wait_until("the gateway has the record", || {
        network.get_json("/v1/records?from=1")["records"][0]["data"] == json!({"id": "embedded"})
    });
}

#[test]
fn newest_process_with_a_writer_key_supersedes_the_others() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let (url, runtime) = (network.read_descriptor().gateway_url, Runtime::new().unwrap());
    let first_receipt = network.submit_bet("first");
    let _guard = runtime.enter();
    let client = start_client(&network, ProducerId(0), Box::new(|_| {}));
    let keyed_request = create_request(Some("embedded"));
    assert_eq!(client.enqueue_write(keyed_request.clone(), true).err(), Some(WriteError::UnindexedKey));
    assert_eq!(runtime.block_on(client.submit_request(keyed_request)), Err(WriteError::UnindexedKey));
    let client = client.with_own_key_index();
    runtime.block_on(client.submit_request(create_request(Some("embedded")))).unwrap();

    wait_until("the gateway is superseded", || !network.get_state().gateways[0].report.is_ready);
    post_body(&url, "embedded", build_bet_body("embedded")).unwrap().expect_problem(503, "generation 2");
    assert_eq!(network.submit_bet("first"), first_receipt);
    runtime.block_on(client.submit_request(create_request(None))).unwrap();

    // A restarted gateway takes the stream back, and indexes what the other process saved.
    network.start_fault(json!({"type": "gateway_crash", "gateways": [0]}));
    network.run_successfully(&["heal"]);
    network.wait_until_settled();
    assert_eq!(network.submit_bet("embedded")["first_position"], 1);
    let result = runtime.block_on(client.submit_request(create_request(None)));
    assert_eq!(result, Err(WriteError::Superseded { generation: 3 }));
}

#[test]
fn embedded_client_draws_on_public_round() {
    let network = TestNetwork::start(&["--validators", "4", "--beacon-mode", "on_demand"]);
    network.run_successfully(&["advance-round"]);
    // On this runtime the client's task first runs at the first `await`.
    Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let client = start_client(&network, ProducerId(1), Box::new(|_| {}));
        let text =
            br#"{"kind":"deal","data":0,"draw":{"id":"1","round":1,"type":"shuffle","size":2,"count":1}}"#;
        let request = Request { idempotency_key: None, records: vec![Record::parse_json(text).unwrap()] };
        assert_eq!(client.advance_round().err(), Some(WriteError::NotActive));
        assert_eq!(client.enqueue_request(request.clone()).err(), Some(WriteError::NotActive));
        let result = client.submit_request(request).await;
        assert!(matches!(result, Err(WriteError::PublicRound { .. })), "{result:?}");
        assert_eq!(client.advance_round().unwrap().0.0, 2);
    });
}

#[test]
fn embedded_client_refuses_a_draw_for_which_a_forced_outcome_waits() {
    let network = TestNetwork::start(&["--validators", "4", "--allow-forced-draws"]);
    let create_draw = |key: &str| {
        let draw = json!({"id": "1", "round": 1_000_000, "type": "integers", "min": 1, "max": 6, "count": 1});
        let text = json!({"kind": "roll", "key": key, "data": 0, "draw": draw}).to_string();
        Request { idempotency_key: None, records: vec![Record::parse_json(text.as_bytes()).unwrap()] }
    };
    // On this runtime the client's task runs only within `block_on`, so it misses the instruction's commit.
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let client = runtime.block_on(async { start_client(&network, ProducerId(1), Box::new(|_| {})) });
    runtime.block_on(client.submit_request(create_draw("table"))).unwrap();
    network.run_successfully(&["force-draw", "--key", "table", "--outcome", "6"]);

    let expected = Some(WriteError::UnforcedDraw { key: "table".to_owned() });
    assert_eq!(client.enqueue_request(create_draw("table")).err(), expected);
    assert_eq!(runtime.block_on(client.submit_request(create_draw("table"))).err(), expected);
    runtime.block_on(client.submit_request(create_draw("other"))).unwrap();
}

#[test]
fn embedded_client_hangs_after_runtime_shutdown() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let client =
        Runtime::new().unwrap().block_on(async { start_client(&network, ProducerId(1), Box::new(|_| {})) });
    let submission =
        async { tokio::time::timeout(TIMEOUT, client.submit_request(create_request(None))).await };
    let result = Runtime::new().unwrap().block_on(submission);
    assert!(matches!(result, Ok(Err(WriteError::Stopped { .. }))), "{result:?}");
}
