//! Transports that talk to each other over loopback sockets.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::timeout;
use wildgate_directives::{AddressBook, Delay, NodeAddresses, NodeFaults};
use wildgate_transport::{AsyncPoller, DialPriority, EventReceiver, Transport, TransportEvent};
use wildgate_types::{
    ByteArray, Committee, Height, Message, NodeKeys, OperatorIndex, Parameters, Peer, ProducerId, Shard,
    ValidatorIndex, encode_value, generate_genesis,
};

const SEED: u64 = 7;
const TIMEOUT: Duration = Duration::from_secs(30);
const FIRST: Peer = Peer::Validator(ValidatorIndex(0));
const SECOND: Peer = Peer::Validator(ValidatorIndex(1));
const PRODUCER: Peer = Peer::Producer(ProducerId(0));

/// Like the supervisor, it keeps the listening sockets open while a node is down.
struct Network {
    committee: Arc<Committee>,
    listeners: Vec<TcpListener>,
}

struct Node {
    transport: Transport,
    events: EventReceiver,
    faults: watch::Sender<NodeFaults>,
}

fn create_committee(nonce: u8, validator_count: u16) -> Arc<Committee> {
    let parameters = Parameters::new(validator_count.into(), 0);
    let genesis = generate_genesis(SEED, ByteArray([nonce; 32]), parameters, validator_count, 1);
    Arc::new(Committee::new(genesis).unwrap())
}

impl Network {
    fn new() -> Self {
        let listeners = (0..2).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
        Self { committee: create_committee(0, 4), listeners }
    }

    fn list_addresses(&self) -> AddressBook {
        let get_addresses = |listener: &TcpListener| NodeAddresses {
            peer: listener.local_addr().unwrap().to_string(),
            http: String::new(),
        };
        AddressBook {
            validators: self.listeners.iter().map(get_addresses).collect(),
            ..AddressBook::default()
        }
    }

    fn start_node(&self, identity: Peer) -> Node {
        self.start_custom_node(identity, self.committee.clone(), SEED)
    }

    fn start_custom_node(&self, identity: Peer, committee: Arc<Committee>, key_seed: u64) -> Node {
        self.start_node_with_keys(identity, committee, NodeKeys::derive_from_seed(key_seed, identity))
    }

    fn start_node_with_keys(&self, identity: Peer, committee: Arc<Committee>, keys: NodeKeys) -> Node {
        let addresses = self.list_addresses();
        let listener = match identity {
            Peer::Validator(index) => Some(self.listeners[index.to_usize()].try_clone().unwrap()),
            _ => None,
        };
        let (faults, receiver) = watch::channel(NodeFaults::default());
        let (transport, events) =
            Transport::start(committee, identity, &keys, addresses, listener, receiver).unwrap();
        Node { transport, events, faults }
    }

    async fn start_pair(&self) -> (Node, Node) {
        let (mut first, mut second) = (self.start_node(FIRST), self.start_node(SECOND));
        first.transport.send(SECOND, &create_message(0));
        first.wait_for_event(TransportEvent::Connected(SECOND)).await;
        assert_eq!(second.receive_message().await, (FIRST, create_message(0)));
        (first, second)
    }
}

impl Node {
    async fn receive_event(&mut self) -> TransportEvent {
        timeout(TIMEOUT, self.events.recv()).await.expect("no event within the timeout").unwrap()
    }

    async fn wait_for_event(&mut self, expected: TransportEvent) {
        while self.receive_event().await != expected {}
    }

    async fn receive_message(&mut self) -> (Peer, Message) {
        loop {
            if let TransportEvent::Message(peer, message) = self.receive_event().await {
                return (peer, message);
            }
        }
    }
}

fn create_message(nonce: u64) -> Message {
    Message::StatusRequest { nonce }
}

fn create_large_message(request_id: u64, byte_count: usize) -> Message {
    let data: Vec<u8> = (0..byte_count).map(|index| (index % 251) as u8).collect();
    Message::ShardResponse { request_id, blocks: vec![(Height(1), vec![Shard::new(data.into(), vec![])])] }
}

#[tokio::test]
async fn messages_of_all_sizes_arrive_in_order_and_are_counted() {
    let (mut first, second) = Network::new().start_pair().await;
    let messages = [0, 12 << 20, 1, 65_490, 65_519, 300_000].map(|size| create_large_message(1, size));
    for message in &messages[1..] {
        second.transport.send(FIRST, message);
    }
    for expected in &messages[1..] {
        assert!(first.receive_message().await == (SECOND, expected.clone()));
    }
    assert_eq!(second.transport.get_sent_counts()["shard_response"].message_count, 5);
}

#[tokio::test]
async fn simultaneous_dials_lose_no_message() {
    let network = Network::new();
    let (mut first, mut second) = (network.start_node(FIRST), network.start_node(SECOND));
    for nonce in 0..20 {
        first.transport.send(SECOND, &create_message(nonce));
        second.transport.send(FIRST, &create_message(nonce));
        assert_eq!(first.receive_message().await, (SECOND, create_message(nonce)));
        assert_eq!(second.receive_message().await, (FIRST, create_message(nonce)));
    }
}

#[tokio::test]
async fn a_restarted_peer_is_reported_and_reconnected() {
    let network = Network::new();
    let (mut first, second) = network.start_pair().await;
    drop(second);
    first.wait_for_event(TransportEvent::Disconnected(SECOND)).await;
    let mut second = network.start_node(SECOND);
    first.wait_for_event(TransportEvent::Connected(SECOND)).await;
    first.transport.send(SECOND, &create_message(1));
    assert_eq!(second.receive_message().await, (FIRST, create_message(1)));
}

#[tokio::test]
async fn an_open_socket_without_a_process_is_reported_as_down() {
    let network = Network::new();
    let mut first = network.start_node(FIRST);
    first.transport.send(SECOND, &create_message(0));
    assert_eq!(first.receive_event().await, TransportEvent::Disconnected(SECOND));
    let _second = network.start_node(SECOND);
    assert_eq!(first.receive_event().await, TransportEvent::Connected(SECOND));
}

#[tokio::test]
async fn the_newest_connection_of_an_identity_receives_the_messages() {
    let network = Network::new();
    let mut validator = network.start_node(FIRST);
    let mut old_producer = network.start_node(PRODUCER);
    validator.wait_for_event(TransportEvent::Connected(PRODUCER)).await;
    let mut new_producer = network.start_node(PRODUCER);
    validator.wait_for_event(TransportEvent::Connected(PRODUCER)).await;
    validator.transport.send(PRODUCER, &create_message(1));
    assert_eq!(new_producer.receive_message().await, (FIRST, create_message(1)));
    old_producer.wait_for_event(TransportEvent::Disconnected(FIRST)).await;
}

#[tokio::test]
async fn a_peer_of_another_network_is_refused_with_both_network_ids() {
    let (network, other_committee) = (Network::new(), create_committee(1, 4));
    let validator = network.start_node(FIRST);
    let mut producer = network.start_custom_node(PRODUCER, other_committee.clone(), SEED);
    producer.wait_for_event(TransportEvent::Disconnected(FIRST)).await;
    let error = producer.transport.get_dial_error(FIRST).unwrap();
    for committee in [&network.committee, &other_committee] {
        assert!(error.contains(&committee.get_network_id().to_string()), "{error}");
    }
    assert!(!validator.transport.is_connected(PRODUCER));
}

#[tokio::test]
async fn a_peer_of_another_instance_is_refused() {
    let network = Network::new();
    let validator = network.start_node(FIRST);
    let addresses = AddressBook { instance_id: "restored".into(), ..network.list_addresses() };
    let (keys, (faults, receiver)) =
        (NodeKeys::derive_from_seed(SEED, PRODUCER), watch::channel(NodeFaults::default()));
    let (transport, events) =
        Transport::start(network.committee.clone(), PRODUCER, &keys, addresses, None, receiver).unwrap();
    let mut producer = Node { transport, events, faults };
    producer.wait_for_event(TransportEvent::Disconnected(FIRST)).await;
    assert!(producer.transport.get_dial_error(FIRST).unwrap().contains("another instance_id"));
    assert!(!validator.transport.is_connected(PRODUCER));
}

/// Version 1 encodes proposals without writer tags, and its nodes can hold the same network id.
#[tokio::test]
async fn a_peer_with_wire_version_1_is_refused_with_both_versions() {
    let network = Network::new();
    let listener = network.listeners[0].try_clone().unwrap();
    listener.set_nonblocking(true).unwrap();
    let listener = tokio::net::TcpListener::from_std(listener).unwrap();
    let mut preamble = encode_value(&(*b"wildgate", 1u16, network.committee.get_network_id(), FIRST));
    preamble.resize(48, 0);

    let mut producer = network.start_node(PRODUCER);
    let (mut stream, _) = listener.accept().await.unwrap();
    stream.write_all(&preamble).await.unwrap();
    producer.wait_for_event(TransportEvent::Disconnected(FIRST)).await;
    let error = producer.transport.get_dial_error(FIRST).unwrap();
    assert!(error.contains("the peer uses wire version 1; this node uses version 8"), "{error}");
}

#[tokio::test]
async fn a_peer_with_the_wrong_key_is_refused() {
    let network = Network::new();
    let mut validator = network.start_node(FIRST);
    let mut producer = network.start_custom_node(PRODUCER, network.committee.clone(), SEED + 1);
    producer.wait_for_event(TransportEvent::Disconnected(FIRST)).await;
    assert!(validator.events.try_recv().is_err());
}

#[tokio::test]
async fn a_dialer_needs_the_pair_key_or_its_genesis_key() {
    let build_keys = |identity, key_seed, other_index, pair_key: Option<u8>| NodeKeys {
        pair_keys: Vec::from_iter(pair_key.map(|byte| (ValidatorIndex(other_index), ByteArray([byte; 32])))),
        ..NodeKeys::derive_from_seed(key_seed, identity)
    };
    for (key_seed, pair_key, is_accepted) in
        [(SEED + 1, Some(1), true), (SEED, None, true), (SEED + 1, Some(2), false), (SEED + 1, None, false)]
    {
        let network = Network::new();
        let start_node =
            |identity, keys| network.start_node_with_keys(identity, network.committee.clone(), keys);
        let mut listener = start_node(SECOND, build_keys(SECOND, SEED, 0, Some(1)));
        let mut dialer = start_node(FIRST, build_keys(FIRST, key_seed, 1, pair_key));
        dialer.transport.send(SECOND, &create_message(0));
        if is_accepted {
            assert_eq!(listener.receive_message().await, (FIRST, create_message(0)));
        } else {
            dialer.wait_for_event(TransportEvent::Disconnected(SECOND)).await;
            assert!(!listener.transport.is_connected(FIRST));
        }
    }
}

#[tokio::test]
async fn a_frame_above_the_limit_of_the_role_drops_the_connection() {
    let (network, operator_identity) = (Network::new(), Peer::Operator(OperatorIndex(0)));
    let mut validator = network.start_node(FIRST);
    let operator = network.start_node(operator_identity);
    operator.transport.send(FIRST, &create_large_message(0, 2_000));
    assert_eq!(validator.receive_event().await, TransportEvent::Connected(operator_identity));
    assert_eq!(validator.receive_event().await, TransportEvent::Disconnected(operator_identity));
}

#[tokio::test]
async fn idle_and_malformed_clients_do_not_lock_peers_out() {
    let network = Network::new();
    let address = network.listeners[0].local_addr().unwrap();
    let mut validator = network.start_node(FIRST);
    let mut idle_clients = Vec::new();
    for _ in 0..80 {
        idle_clients.push(TcpStream::connect(address).await.unwrap());
    }
    let mut malformed_client = TcpStream::connect(address).await.unwrap();
    malformed_client.write_all(&[0xff; 96]).await.unwrap();
    for client in [&mut malformed_client, &mut idle_clients[0]] {
        timeout(TIMEOUT, client.read_to_end(&mut Vec::new())).await.unwrap().unwrap();
    }
    let _producer = network.start_node(PRODUCER);
    assert_eq!(validator.receive_event().await, TransportEvent::Connected(PRODUCER));
}

#[tokio::test]
async fn the_queue_for_a_peer_that_does_not_read_is_bounded() {
    let (first, _second) = Network::new().start_pair().await;
    (0..100).for_each(|request_id| first.transport.send(SECOND, &create_large_message(request_id, 1 << 20)));
    assert!(first.transport.get_dropped_count() > 50);
}

#[tokio::test]
async fn a_block_drops_messages_and_its_end_repeats_connected() {
    let (mut first, mut second) = Network::new().start_pair().await;
    first.faults.send_modify(|faults| faults.links.blocked_validators = vec![ValidatorIndex(1)]);
    first.transport.send(SECOND, &create_message(1));
    second.transport.send(FIRST, &create_message(2));
    assert_eq!(first.receive_message().await, (SECOND, create_message(2)));
    first.faults.send_replace(NodeFaults::default());
    assert_eq!(first.receive_event().await, TransportEvent::Connected(SECOND));
    first.transport.send(SECOND, &create_message(3));
    assert_eq!(second.receive_message().await, (FIRST, create_message(3)));
}

#[tokio::test]
async fn a_delay_with_jitter_keeps_the_order() {
    let (first, mut second) = Network::new().start_pair().await;
    let delay = Duration::from_millis(100);
    first.faults.send_modify(|faults| faults.links.delay = Some(Delay { delay, jitter: delay }));
    let start_time = Instant::now();
    (0..50).for_each(|nonce| first.transport.send(SECOND, &create_message(nonce)));
    for nonce in 0..50 {
        assert_eq!(second.receive_message().await, (FIRST, create_message(nonce)));
        assert!(start_time.elapsed() >= delay);
    }
}

#[tokio::test]
async fn queued_messages_are_released_when_a_delay_ends_or_shrinks() {
    let create_delay = |delay| Some(Delay { delay, jitter: Duration::ZERO });
    let (first, mut second) = Network::new().start_pair().await;
    for remaining_delay in [None, create_delay(Duration::from_millis(200))] {
        first.faults.send_modify(|faults| faults.links.delay = create_delay(100 * TIMEOUT));
        let start_time = Instant::now();
        first.transport.send(SECOND, &create_message(1));
        tokio::time::sleep(Duration::from_millis(20)).await;
        assert!(second.events.try_recv().is_err());
        first.faults.send_modify(|faults| faults.links.delay = remaining_delay);
        first.transport.send(SECOND, &create_message(2));
        for nonce in 1..=2 {
            assert_eq!(second.receive_message().await, (FIRST, create_message(nonce)));
            assert!(start_time.elapsed() >= remaining_delay.map_or(Duration::ZERO, |fault| fault.delay));
        }
    }
}

#[tokio::test]
async fn a_backlog_of_one_peer_does_not_delay_another() {
    let network = Network::new();
    let (keys, listener) = (NodeKeys::derive_from_seed(SEED, FIRST), network.listeners[0].try_clone().ok());
    let (committee, faults) = (network.committee.clone(), watch::Sender::new(NodeFaults::default()));
    let (_transport, poller) = Transport::start_with_poller(
        committee,
        FIRST,
        &keys,
        network.list_addresses(),
        listener,
        faults.subscribe(),
    )
    .unwrap();
    let mut poller = AsyncPoller::new(poller).unwrap();
    let mut senders =
        [PRODUCER, Peer::Operator(OperatorIndex(0))].map(|identity| network.start_node(identity));
    let mut connected_count = 0;
    while connected_count < senders.len() {
        let event = timeout(TIMEOUT, poller.receive_event()).await.unwrap().unwrap();
        connected_count += usize::from(matches!(event, TransportEvent::Connected(_)));
    }
    for sender in &mut senders {
        sender.wait_for_event(TransportEvent::Connected(FIRST)).await;
    }
    (0..500).for_each(|nonce| senders[0].transport.send(FIRST, &create_message(nonce)));
    senders[1].transport.send(FIRST, &create_message(0));
    std::thread::sleep(Duration::from_millis(100));

    let (mut poller, mut peers) = (poller.into_poller(), Vec::new());
    poller.poll_sockets(TIMEOUT).unwrap();
    while let Some(event) = poller.take_event() {
        if let TransportEvent::Message(peer, _) = event {
            peers.push(peer);
        }
    }
    assert!(peers.len() < 10 && peers.contains(&Peer::Operator(OperatorIndex(0))), "{peers:?}");
}

#[tokio::test]
async fn a_flood_is_slowed_without_loss_and_does_not_delay_another_peer() {
    // Among 100 validators, each may send 4 messages at once and then 8 a second.
    const MESSAGE_COUNT: u64 = 4 + 9;
    let network = Network { committee: create_committee(0, 100), ..Network::new() };
    let start_time = Instant::now();
    let (first, mut second) = network.start_pair().await;
    (1..=MESSAGE_COUNT).for_each(|nonce| first.transport.send(SECOND, &create_message(nonce)));
    for nonce in 1..=MESSAGE_COUNT {
        assert_eq!(second.receive_message().await, (FIRST, create_message(nonce)));
    }
    assert!(start_time.elapsed() >= Duration::from_secs(1));
    assert_eq!(first.transport.get_throttle_count(), 0);

    // The socket is watched again once its input has drained.
    tokio::time::sleep(Duration::from_millis(200)).await;
    first.transport.send(SECOND, &create_message(0));
    assert_eq!(second.receive_message().await, (FIRST, create_message(0)));

    // These take longer than `TIMEOUT`.
    (0..5_000).for_each(|nonce| first.transport.send(SECOND, &create_message(nonce)));
    let producer = network.start_node(PRODUCER);
    (0..1_000).for_each(|nonce| producer.transport.send(SECOND, &create_message(nonce)));
    let mut flood_count = 0;
    for _ in 0..1_000 {
        while second.receive_message().await.0 == FIRST {
            flood_count += 1;
        }
    }
    assert!(flood_count < 1_000, "{flood_count} messages of the flood came first");
    assert!(second.transport.get_throttle_count() > 0);
}

#[tokio::test]
async fn reconnections_of_one_peer_are_slowed() {
    // 8 handshakes at once, and then 4 a second.
    let (network, start_time) = (Network::new(), Instant::now());
    let mut validator = network.start_node(FIRST);
    for nonce in 0..8 + 4 {
        let producer = network.start_node(PRODUCER);
        producer.transport.send(FIRST, &create_message(nonce));
        assert_eq!(validator.receive_message().await, (PRODUCER, create_message(nonce)));
    }
    assert!(start_time.elapsed() >= Duration::from_secs(1));
}

#[tokio::test]
async fn dials_wait_for_the_window_and_silent_peers_do_not_keep_it() {
    // Among 1,000 validators, a window has 8 slots of 250 ms. The first 16 peers accept and never answer.
    let listeners = (0..=17).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
    let network = Network { committee: create_committee(0, 1_000), listeners };
    let last_peer = Peer::Validator(ValidatorIndex(17));
    let (_last, start_time) = (network.start_node(last_peer), Instant::now());
    let mut first = network.start_node(FIRST);
    first.wait_for_event(TransportEvent::Connected(last_peer)).await;
    assert!(start_time.elapsed() >= Duration::from_millis(500));
}

#[tokio::test]
async fn an_oversized_frame_passes_once_more_than_f_validators_have_sent_one() {
    let (network, message) = (Network::new(), create_large_message(0, 35 << 20));
    let (mut validators, mut producer) =
        ([FIRST, SECOND].map(|peer| network.start_node(peer)), network.start_node(PRODUCER));
    for (validator, peer) in validators.iter_mut().zip([FIRST, SECOND]) {
        validator.wait_for_event(TransportEvent::Connected(PRODUCER)).await;
        validator.transport.send(PRODUCER, &create_message(0));
        assert_eq!(producer.receive_message().await, (peer, create_message(0)));
        validator.transport.send(PRODUCER, &message);
        producer.wait_for_event(TransportEvent::Disconnected(peer)).await;
        validator.wait_for_event(TransportEvent::Connected(PRODUCER)).await;
    }
    validators[0].transport.send(PRODUCER, &message);
    assert!(producer.receive_message().await.1 == message);
}

#[tokio::test]
async fn a_started_message_is_not_queued_twice_and_can_be_aborted() {
    let (first, mut second) = Network::new().start_pair().await;
    // More than the socket buffers hold. No task reads before this one yields.
    let message = create_large_message(0, 30 << 20);
    (0..2).for_each(|_| first.transport.send(SECOND, &message));
    assert!((1..30 << 20).contains(&first.transport.count_unsent_bytes(SECOND)));
    first.transport.send(SECOND, &create_message(1));
    first.transport.discard_large_messages(SECOND);
    assert!(second.receive_message().await == (FIRST, create_message(1)));
    assert!(!second.transport.is_receiving(FIRST));
}

#[tokio::test]
async fn a_long_backlog_is_reduced_to_the_newest_message_of_each_kind() {
    const MESSAGE_COUNT: u64 = 2_000;
    let network = Network { committee: create_committee(0, 100), ..Network::new() };
    let (first, mut second) = network.start_pair().await;
    // Advances the clock of the limit on messages, as an outage of 250 s would.
    second.transport.credit_blocks(MESSAGE_COUNT as u32 / 4);
    let single_message = Message::Recovering { view: Default::default() };
    for nonce in 1..=MESSAGE_COUNT {
        first
            .transport
            .send(SECOND, &if nonce == 100 { single_message.clone() } else { create_message(nonce) });
    }
    let mut received = Vec::new();
    while received.last() != Some(&create_message(MESSAGE_COUNT)) {
        received.push(second.receive_message().await.1);
        assert!(received.len() < 150, "the backlog is delivered in full");
    }
    assert!(received.contains(&single_message));
}

#[tokio::test]
async fn accepts_are_slowed_before_authentication() {
    let (network, start_time) = (Network::new(), Instant::now());
    let _validator = network.start_node(FIRST);
    for _ in 0..1_050 {
        let mut client = TcpStream::connect(network.listeners[0].local_addr().unwrap()).await.unwrap();
        client.write_all(&[0xff; 96]).await.unwrap();
        timeout(TIMEOUT, client.read_to_end(&mut Vec::new())).await.unwrap().unwrap();
    }
    assert!(start_time.elapsed() >= Duration::from_secs(1));
}

/// Its addresses are too many for a mesh.
fn create_crowded_network() -> Network {
    let listeners = (0..201).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
    Network { listeners, ..Network::new() }
}

/// Advances Tokio's clock by two minutes, in steps between which the sockets are polled.
async fn advance_past_idle_timeout() {
    for _ in 0..120 {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(1)).await;
        tokio::time::resume();
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

#[tokio::test]
async fn idle_connection_without_a_mesh_closes_and_its_peer_is_not_down() {
    for network in [Network::new(), create_crowded_network()] {
        let (mut first, mut second) = network.start_pair().await;
        let mut producer = network.start_node(PRODUCER);
        producer.wait_for_event(TransportEvent::Connected(FIRST)).await;
        advance_past_idle_timeout().await;
        for (node, peer) in [(&mut first, SECOND), (&mut second, FIRST)] {
            assert_eq!(node.transport.is_connected(peer), node.transport.has_mesh());
            while let Ok(event) = node.events.try_recv() {
                assert!(matches!(event, TransportEvent::Connected(_)), "{event:?}");
            }
        }
        second.transport.send(FIRST, &create_message(1));
        assert_eq!(first.receive_message().await, (SECOND, create_message(1)));
    }
}

#[tokio::test]
async fn next_leader_keeps_its_idle_connections() {
    let network = create_crowded_network();
    let (first, second) = network.start_pair().await;
    second.transport.hold_connections(&(0..4).map(ValidatorIndex).collect(), DialPriority::Urgent);
    advance_past_idle_timeout().await;
    assert!(first.transport.is_connected(SECOND) && second.transport.is_connected(FIRST));
    second.transport.hold_connections(&Default::default(), DialPriority::Urgent);
    advance_past_idle_timeout().await;
    assert!(!first.transport.is_connected(SECOND) && !second.transport.is_connected(FIRST));
}

#[tokio::test]
async fn held_connection_is_dialed_without_a_message_and_outlasts_the_idle_timeout() {
    let network = create_crowded_network();
    let (mut first, second) = (network.start_node(FIRST), network.start_node(SECOND));
    second.transport.hold_connections(&[ValidatorIndex(0)].into(), DialPriority::Normal);
    first.wait_for_event(TransportEvent::Connected(SECOND)).await;
    advance_past_idle_timeout().await;
    assert!(first.transport.is_connected(SECOND) && second.transport.is_connected(FIRST));
}
