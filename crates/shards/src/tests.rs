//! The fetcher against validators with scripted answers, in memory and on a paused clock.

use std::sync::atomic::{AtomicUsize, Ordering};

use wildgate_payload::{encode_shards, seal_batch};
use wildgate_types::*;

use super::*;

const SEED: u64 = 1;
const VALIDATOR_COUNT: u16 = 31;
const DATA_SHARD_COUNT: u16 = 7;
const RESPONSE_DELAY: Duration = Duration::from_millis(5);

#[derive(Clone, Copy)]
enum Answer {
    Honest,
    Silent,
    Corrupt,
    Wiped,
    /// Lacks the shards on the first two requests.
    Lagging,
    /// Each response is arriving for this long.
    Slow(Duration),
    /// Each response starts after this long.
    Late(Duration),
}

struct TestNetwork {
    fetcher: ShardFetcher,
    blocks: Vec<Block>,
    payloads: Vec<Vec<Blob>>,
    request_count: Arc<AtomicUsize>,
}

/// Each validator's request queue and answer.
struct MockTransport(Vec<mpsc::UnboundedSender<Message>>, Vec<Answer>);

impl RequestTransport for MockTransport {
    fn send_request(&self, peer: Peer, request: &Message) {
        let Peer::Validator(peer) = peer else { panic!("peer is {peer}; expected a validator") };
        self.0[peer.to_usize()].send(request.clone()).unwrap();
    }

    fn is_receiving(&self, peer: Peer) -> bool {
        matches!(peer, Peer::Validator(index) if matches!(self.1[index.to_usize()], Answer::Slow(_)))
    }

    fn is_connected(&self, _peer: Peer) -> bool {
        true
    }
}

/// Height `h` has `h % 3` batches.
pub(super) fn create_block(committee: &Committee, height: u64) -> (Block, Vec<Blob>, Vec<ShardSet>) {
    let create_payload =
        |index: u64| (0..40_000 + height).map(|offset| (offset * height + index) as u8).collect::<Vec<_>>();
    let payloads: Vec<Blob> = (0..height % 3).map(create_payload).map(Blob::from).collect();
    let shards: Vec<_> = payloads.iter().map(|payload| encode_shards(committee, payload)).collect();
    let empty = seal_batch(committee, &[]).unwrap().build_header(
        ProducerId(0),
        BatchNumber::default(),
        Digest::default(),
    );
    let batches = payloads.iter().zip(&shards).map(|(payload, shards)| SignedBatchHeader {
        header: BatchHeader {
            payload_size: payload.len() as u32,
            shards_root: shards.get_root(),
            ..empty.clone()
        },
        signature: ByteArray::default(),
    });
    let mut parent_certificate = QuorumCertificate::create_genesis(committee).into_inner();
    parent_certificate.vote.height = Height(height - 1);
    let block = Block {
        rank: Rank::default(),
        proposer: ValidatorIndex(0),
        proposer_time_ms: 0,
        first_position: Position(0),
        parent_certificate,
        beacon_entries: Vec::new(),
        batches: batches.collect(),
    };
    (block, payloads, shards)
}

async fn serve_shards(
    (owner, mut requests): (ValidatorIndex, mpsc::UnboundedReceiver<Message>),
    fetcher: ShardFetcher,
    shards: Vec<Vec<Shard>>,
    answer: Answer,
    request_count: Arc<AtomicUsize>,
) {
    let mut own_request_count = 0;
    while let Some(request) = requests.recv().await {
        let Message::ShardRequest { request_id, heights } = request else {
            panic!("request is {request:?}; expected a ShardRequest");
        };
        request_count.fetch_add(1, Ordering::Relaxed);
        own_request_count += 1;
        let mut blocks: Vec<_> =
            heights.into_iter().map(|height| (height, shards[height.to_usize() - 1].clone())).collect();
        match answer {
            Answer::Silent => continue,
            Answer::Corrupt => blocks[0].1[0].data = vec![0xff; blocks[0].1[0].data.len()].into(),
            Answer::Wiped => blocks.clear(),
            Answer::Lagging if own_request_count <= 2 => blocks.clear(),
            Answer::Slow(duration) | Answer::Late(duration) => tokio::time::sleep(duration).await,
            Answer::Lagging | Answer::Honest => {}
        }
        tokio::time::sleep(RESPONSE_DELAY).await;
        fetcher.handle_response(Peer::Validator(owner), request_id, blocks);
    }
}

pub(super) fn create_committee() -> Arc<Committee> {
    let parameters =
        Parameters { data_shards: DATA_SHARD_COUNT, ..Parameters::new(VALIDATOR_COUNT.into(), 0) };
    let genesis = generate_genesis(SEED, Digest::default(), parameters, VALIDATOR_COUNT, 2);
    Arc::new(Committee::new(genesis).unwrap())
}

fn start_network(block_count: u64, get_answer: impl Fn(u16) -> Answer) -> TestNetwork {
    let committee = create_committee();
    let (blocks, payloads, shards): (Vec<_>, Vec<_>, Vec<_>) =
        (1..=block_count).map(|height| create_block(&committee, height)).collect();
    let (senders, receivers): (_, Vec<_>) =
        committee.list_validators().map(|_| mpsc::unbounded_channel()).unzip();
    let answers = (0..VALIDATOR_COUNT).map(&get_answer).collect();
    let fetcher = ShardFetcher::new(committee.clone(), MockTransport(senders, answers), None);
    let request_count = Arc::<AtomicUsize>::default();
    for (owner, requests) in committee.list_validators().zip(receivers) {
        let shards =
            shards.iter().map(|sets| sets.iter().map(|set| set.build_shard(owner)).collect()).collect();
        let answer = get_answer(owner.0);
        tokio::spawn(serve_shards((owner, requests), fetcher.clone(), shards, answer, request_count.clone()));
    }
    TestNetwork { fetcher, blocks, payloads, request_count }
}

impl TestNetwork {
    async fn assert_fetch_succeeds(&self) {
        assert!(self.fetcher.fetch_payloads(&self.blocks).await.unwrap() == self.payloads);
        assert!(self.fetcher.0.state.lock().routes.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn one_request_covers_many_heights() {
    let network = start_network(60, |_| Answer::Honest);
    network.assert_fetch_succeeds().await;
    let request_count = network.request_count.load(Ordering::Relaxed);
    assert!(request_count < 40 * usize::from(DATA_SHARD_COUNT), "{request_count} requests for 40 heights");
}

#[tokio::test(start_paused = true)]
async fn exactly_enough_honest_validators_suffice_behind_all_the_others() {
    let network = start_network(60, |index| match index {
        _ if index >= VALIDATOR_COUNT - DATA_SHARD_COUNT => Answer::Honest,
        _ => [Answer::Silent, Answer::Corrupt, Answer::Wiped][usize::from(index % 3)],
    });
    network.assert_fetch_succeeds().await;
    let state = network.fetcher.0.state.lock();
    let chosen = state.ranking.choose_peers(1, [].into_iter(), |_| true, |_| true);
    assert!(chosen.iter().all(|peer| peer.0 >= VALIDATOR_COUNT - DATA_SHARD_COUNT), "{chosen:?}");
}

#[tokio::test(start_paused = true)]
async fn validators_that_lag_are_asked_again() {
    let network =
        start_network(2, |index| if index < DATA_SHARD_COUNT - 1 { Answer::Honest } else { Answer::Lagging });
    network.assert_fetch_succeeds().await;
}

#[tokio::test(start_paused = true)]
async fn too_few_shards_are_an_error_that_names_the_height() {
    let network =
        start_network(1, |index| if index < DATA_SHARD_COUNT - 1 { Answer::Honest } else { Answer::Wiped });
    let start_time = Instant::now();
    let error = network.fetcher.fetch_payloads(&network.blocks).await.unwrap_err();
    assert!((PROGRESS_TIMEOUT..PROGRESS_TIMEOUT + 2 * MAX_RETRY_DELAY).contains(&start_time.elapsed()));
    assert_eq!(error, FetchError { height: Height(1), shard_count: 6, required_count: 7 });
}

#[tokio::test(start_paused = true)]
async fn arriving_responses_are_awaited_without_asking_every_validator() {
    let network = start_network(1, |_| Answer::Slow(PROGRESS_TIMEOUT * 6 / 5));
    network.assert_fetch_succeeds().await;
    assert!(network.request_count.load(Ordering::Relaxed) < VALIDATOR_COUNT.into());
    start_network(1, |_| Answer::Slow(PROGRESS_TIMEOUT * 60)).assert_fetch_succeeds().await;
}

#[tokio::test(start_paused = true)]
async fn no_further_validators_are_asked_while_probes_show_that_all_are_late() {
    let delay = Duration::from_millis(800);
    let network = start_network(1, |_| Answer::Late(delay));
    network.fetcher.set_base_timeout(delay);
    network.assert_fetch_succeeds().await;
    assert_eq!(network.request_count.load(Ordering::Relaxed), 2 * usize::from(DATA_SHARD_COUNT));
}

#[tokio::test(start_paused = true)]
async fn validators_that_never_finish_their_responses_do_not_stop_a_fetch() {
    let network = start_network(1, |index| {
        if index < 2 * DATA_SHARD_COUNT { Answer::Slow(Duration::from_secs(86_400)) } else { Answer::Honest }
    });
    let start_time = Instant::now();
    network.assert_fetch_succeeds().await;
    assert!(start_time.elapsed() < Duration::from_secs(1), "{:?}", start_time.elapsed());
}
