//! A validator's limit on the work that one peer's shard requests cause. The test plays that peer.

use std::time::{Duration, Instant};

use tokio::sync::watch;
use wildgate_control::{DataDir, KeyFile};
use wildgate_transport::{Transport, TransportEvent};
use wildgate_types::limits::MAX_SHARD_REQUEST_HEIGHT_COUNT;
use wildgate_types::{Height, Message, Peer, ValidatorIndex};

use crate::embedded_client::read_committee;
use crate::harness::TestNetwork;

#[test]
fn lookup_of_a_height_without_shards_counts_as_work() {
    // At 3 µs per height and a quarter of a core, these take 3 s, of which the burst covers 1 s.
    const REQUEST_COUNT: u64 = 1_000;
    const MIN_DURATION: Duration = Duration::from_millis(1_900);
    let network =
        TestNetwork::start_scenario("validators = 4\nfaults = [{type = 'crash', validators = [3]}]");
    let [server, identity] = [0, 3].map(|index| Peer::Validator(ValidatorIndex(index)));
    let key_path = DataDir::new(network.get_data_dir()).unwrap().get_key_path(identity);
    let (committee, keys) = (read_committee(&network).into(), KeyFile::read_from(&key_path).unwrap().keys);
    let addresses = network.read_descriptor().build_address_book();
    let start_time = Instant::now();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (_sender, faults) = watch::channel(Default::default());
        let (transport, mut events) =
            Transport::start(committee, identity, &keys, addresses, None, faults).unwrap();
        let mut response_count = 0;
        while response_count < REQUEST_COUNT {
            let heights = vec![Height(0); MAX_SHARD_REQUEST_HEIGHT_COUNT];
            transport.send(server, &Message::ShardRequest { request_id: response_count, heights });
            let event = tokio::time::timeout(Duration::from_secs(60), events.recv()).await.unwrap();
            if matches!(event, Some(TransportEvent::Message(_, Message::ShardResponse { .. }))) {
                response_count += 1;
            }
        }
    });
    assert!(start_time.elapsed() >= MIN_DURATION, "{:?}", start_time.elapsed());
}
