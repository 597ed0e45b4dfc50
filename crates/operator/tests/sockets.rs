//! `run_operator` on loopback sockets, checked with the independent `drand-verify` crate.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use drand_verify::{G2PubkeyRfc, Pubkey};
use serde_json::Value;
use tokio::sync::watch;
use wildgate_beacon::{AttestationPool, ChainInfo, DrandRound, get_current_round};
use wildgate_directives::{AddressBook, BeaconEquivocation, NodeAddresses, NodeFaults};
use wildgate_node::{HttpAccess, NodeConfig, NodeContext, NodeReport, get_unix_time_ms};
use wildgate_operator::run_operator;
use wildgate_transport::{Transport, TransportEvent};
use wildgate_types::{
    Committee, Digest, Message, NodeKeys, OperatorIndex, Parameters, Peer, ProducerId, Round, Tuning,
    generate_genesis,
};

const SEED: u64 = 7;
const VALIDATOR_COUNT: u16 = 4;
const PRODUCER: Peer = Peer::Producer(ProducerId(0));
const TIMEOUT: Duration = Duration::from_secs(60);

struct Operators {
    committee: Arc<Committee>,
    addresses: AddressBook,
    faults: Vec<watch::Sender<NodeFaults>>,
    _directories: [tempfile::TempDir; 3],
}

impl Operators {
    /// The beacon has a period of 3 s, and its first 100 rounds fell due before the operators start.
    fn start_all() -> Self {
        let parameters = Parameters::new(VALIDATOR_COUNT.into(), get_unix_time_ms() / 1_000 - 300);
        let genesis = generate_genesis(SEED, Digest::default(), parameters, VALIDATOR_COUNT, 1);
        let committee = Arc::new(Committee::new(genesis).unwrap());
        let listeners = [(); 3].map(|()| [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap()));
        let format_address = |listener: &TcpListener| listener.local_addr().unwrap().to_string();
        let operators = listeners
            .iter()
            .map(|[peer, http]| NodeAddresses { peer: format_address(peer), http: format_address(http) });
        let addresses = AddressBook { operators: operators.collect(), ..AddressBook::default() };
        let faults: Vec<_> = (0..3).map(|_| watch::Sender::new(NodeFaults::default())).collect();
        let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
        for (index, [peer_listener, http_listener]) in listeners.into_iter().enumerate() {
            let identity = Peer::Operator(OperatorIndex(index as u8));
            let config = NodeConfig {
                has_duplicate_share: false,
                share_tenure: Default::default(),
                round_jump_seed: None,
                identity,
                keys: NodeKeys::derive_from_seed(SEED, identity),
                data_dir: directories[index].path().to_owned(),
                addresses: addresses.clone(),
                tuning: Tuning::new(VALIDATOR_COUNT.into(), 1),
                is_first_start: true,
                min_vote: Default::default(),
                was_network_ready: false,
                is_launch_complete: false,
                http_access: HttpAccess::default(),
                gateway_count: 1,
                trusted_validator: None,
            };
            let (committee, faults) = (committee.clone(), faults[index].subscribe());
            let report = watch::Sender::new(NodeReport::default());
            tokio::spawn(run_operator(NodeContext {
                trace_config: Default::default(),
                confirmed: Default::default(),
                confirmation_file: None,
                recorder: Default::default(),
                config,
                committee,
                network_dir: None,
                peer_listener,
                http_listener,
                faults,
                report,
            }));
        }
        Self { committee, addresses, faults, _directories: directories }
    }

    async fn get_json(&self, operator: usize, path: &str) -> Value {
        let url = format!("http://{}{path}", self.addresses.operators[operator].http);
        let client = reqwest::Client::builder().no_proxy().timeout(TIMEOUT).build().unwrap();
        client.get(url).send().await.unwrap().json().await.unwrap()
    }

    /// Whether `drand-verify` accepts what the operator serves for `round` under its own `/info`.
    async fn verify_round(&self, operator: usize, round: u64) -> bool {
        let info: ChainInfo = serde_json::from_value(self.get_json(operator, "/info").await).unwrap();
        let body = self.get_json(operator, &format!("/public/{round}")).await;
        assert_eq!(body.get("previous_signature"), None);
        let body: DrandRound = serde_json::from_value(body).unwrap();
        assert_eq!(body.randomness.0, drand_verify::derive_randomness(&body.signature.0));
        G2PubkeyRfc::from_fixed(info.public_key.0).unwrap().verify(round, b"", &body.signature.0).unwrap()
    }
}

#[tokio::test]
async fn drand_routes_serve_an_old_round_and_hold_a_request_for_the_next() {
    let operators = Operators::start_all();
    assert!(operators.verify_round(0, 42).await);
    let next_round = get_current_round(operators.committee.get_parameters(), get_unix_time_ms()).0 + 1;
    assert!(operators.verify_round(1, next_round).await);
    assert!(operators.get_json(1, "/public/latest").await["round"].as_u64().unwrap() >= next_round);
    assert_eq!(operators.get_json(2, "/public/1000000").await["status"], 404);
}

#[tokio::test]
async fn an_equivocator_serves_a_false_value_over_http() {
    let operators = Operators::start_all();
    let equivocation = Some(BeaconEquivocation { colluders: Vec::new() });
    operators.faults[2].send_modify(|faults| faults.beacon.equivocation = equivocation);
    assert!(operators.verify_round(0, 7).await);
    assert!(!operators.verify_round(2, 7).await);
}

#[tokio::test]
async fn a_producer_obtains_an_entry_for_a_round_from_before_the_start() {
    let Operators { committee, addresses, faults, _directories } = Operators::start_all();
    let keys = NodeKeys::derive_from_seed(SEED, PRODUCER);
    let (transport, mut events) =
        Transport::start(committee.clone(), PRODUCER, &keys, addresses, None, faults[0].subscribe()).unwrap();
    let mut pool = AttestationPool::new(committee);
    let entry = loop {
        match tokio::time::timeout(TIMEOUT, events.recv()).await.unwrap().unwrap() {
            TransportEvent::Connected(peer) => {
                transport.send(peer, &Message::AttestationRequest { round: Round(9) })
            }
            TransportEvent::Message(_, Message::Attestation(attestation, _)) => pool.insert(attestation),
            _ => {}
        }
        pool.verify_rounds(Duration::ZERO, &[Round(9)]);
        if let Some(entry) = pool.build_entry(Round(9)) {
            break entry;
        }
    };
    assert_eq!(entry.round, Round(9));
}
