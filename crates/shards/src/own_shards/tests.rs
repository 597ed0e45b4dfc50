//! The fetcher against two producers with scripted answers, in memory and on a paused clock.

use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::Instant;
use wildgate_types::{Height, Peer, ShardSet};

use super::*;
use crate::producer_requests::{GRACE_PERIOD, RESPONSE_TIMEOUT};
use crate::tests::{create_block, create_committee};

const OWNER: ValidatorIndex = ValidatorIndex(20);
const BLOCK_COUNT: u64 = 200;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Answer {
    Honest,
    Disconnected,
    Silent,
    /// Honest, but the validator is paused for longer than the timeout before it reads the response.
    ReadAfterPause,
    Empty,
    OnlyEvenHeights,
    Corrupt,
    AnotherOwner,
    MissingBatch,
    UnrequestedHeight,
}

struct MockTransport {
    answers: [Answer; 2],
    requests: mpsc::UnboundedSender<(Peer, Message)>,
}

impl RequestTransport for MockTransport {
    fn send_request(&self, peer: Peer, request: &Message) {
        assert!(self.is_connected(peer));
        self.requests.send((peer, request.clone())).unwrap();
    }

    fn is_receiving(&self, _peer: Peer) -> bool {
        false
    }

    fn is_connected(&self, peer: Peer) -> bool {
        matches!(peer, Peer::Producer(producer) if self.answers[producer.to_usize()] != Answer::Disconnected)
    }
}

fn build_shards(sets: &[Vec<ShardSet>], height: Height, owner: ValidatorIndex) -> Vec<Shard> {
    sets[height.to_usize() - 1].iter().map(|set| set.build_shard(owner)).collect()
}

fn build_response(sets: &[Vec<ShardSet>], heights: Vec<Height>, answer: Answer) -> Option<HeightShards> {
    let owner = if answer == Answer::AnotherOwner { ValidatorIndex(0) } else { OWNER };
    let mut blocks: Vec<_> =
        heights.into_iter().map(|height| (height, build_shards(sets, height, owner))).collect();
    match answer {
        Answer::Silent | Answer::Disconnected => return None,
        Answer::Empty => blocks.clear(),
        Answer::OnlyEvenHeights => blocks.retain(|(height, _)| height.0 % 2 == 0),
        Answer::Corrupt => blocks[0].1[0].data = vec![0xff; blocks[0].1[0].data.len()].into(),
        Answer::MissingBatch => _ = blocks[0].1.pop(),
        Answer::UnrequestedHeight => blocks[0].0 = Height(BLOCK_COUNT + 1),
        Answer::Honest | Answer::ReadAfterPause | Answer::AnotherOwner => {}
    }
    Some(blocks)
}

/// Checks that each block is either fetched with the right shards or unavailable. Returns the heights
/// of the fetched ones, and those of all.
async fn fetch_heights(answers: [Answer; 2]) -> (Vec<Height>, Vec<Height>) {
    let committee = create_committee();
    let (mut blocks, _, sets): (Vec<_>, Vec<_>, Vec<_>) =
        (1..=BLOCK_COUNT).map(|height| create_block(&committee, height)).collect();
    blocks.retain(|block| !block.batches.is_empty());
    let all_heights: Vec<_> = blocks.iter().map(Block::get_height).collect();
    let (requests, mut receiver) = mpsc::unbounded_channel();
    let fetcher = OwnShardFetcher::new(committee, OWNER, MockTransport { answers, requests });
    let serve_requests = async {
        while let Some((Peer::Producer(producer), Message::ShardRequest { request_id, heights })) =
            receiver.recv().await
        {
            if answers[producer.to_usize()] == Answer::ReadAfterPause && request_id == 1 {
                tokio::time::advance(10 * RESPONSE_TIMEOUT).await;
                tokio::time::sleep(GRACE_PERIOD / 10).await;
            }
            if let Some(blocks) = build_response(&sets, heights, answers[producer.to_usize()]) {
                fetcher.handle_response(producer, request_id, blocks);
            }
        }
    };
    let groups: Vec<_> = tokio::select! {
        groups = fetcher.stream_groups(blocks.into_iter()).collect() => groups,
        () = serve_requests => panic!("the fetcher sent an unexpected message"),
    };
    assert!(groups.len() > MAX_PIPELINE_GROUP_COUNT);
    let (mut fetched_heights, mut unavailable_heights) = (Vec::new(), Vec::new());
    for OwnShards { fetched, unavailable } in groups {
        for (block, shards) in fetched {
            assert_eq!(shards, build_shards(&sets, block.get_height(), OWNER));
            fetched_heights.push(block.get_height());
        }
        unavailable_heights.extend(unavailable.iter().map(Block::get_height));
    }
    let mut returned_heights = [&fetched_heights[..], &unavailable_heights].concat();
    returned_heights.sort_unstable();
    assert_eq!(returned_heights, all_heights);
    (fetched_heights, all_heights)
}

#[tokio::test(start_paused = true)]
async fn a_failing_producer_costs_one_timeout_at_most_and_the_next_one_is_asked() {
    use Answer::*;
    for answer in [Disconnected, Silent, Empty, Corrupt, AnotherOwner, MissingBatch, UnrequestedHeight] {
        let start_time = Instant::now();
        assert_eq!(fetch_heights([answer, Disconnected]).await.0, [], "{answer:?}");
        let expected_duration =
            if answer == Silent { RESPONSE_TIMEOUT + GRACE_PERIOD } else { Duration::ZERO };
        assert_eq!(start_time.elapsed(), expected_duration, "{answer:?}");
        let (fetched_heights, all_heights) = fetch_heights([answer, Honest]).await;
        assert_eq!(fetched_heights, all_heights, "{answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_producer_with_a_partial_copy_supplies_what_it_has() {
    let (fetched_heights, mut expected_heights) =
        fetch_heights([Answer::Empty, Answer::OnlyEvenHeights]).await;
    expected_heights.retain(|height| height.0 % 2 == 0);
    assert_eq!(fetched_heights, expected_heights);
}

#[tokio::test(start_paused = true)]
async fn a_pause_of_the_validator_does_not_exclude_the_producer() {
    let (fetched_heights, all_heights) = fetch_heights([Answer::ReadAfterPause, Answer::Disconnected]).await;
    assert_eq!(fetched_heights, all_heights);
}
