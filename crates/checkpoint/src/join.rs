//! Fetches the checkpoint from which a node without a usable log starts.

use std::time::Duration;

use rand::seq::SliceRandom as _;
use tokio::time::{Instant, sleep};
use wildgate_consensus::{Checkpoint, CheckpointTally, LogExtent};
use wildgate_storage::{Log, LogReader};
use wildgate_types::{
    CheckpointId, CommittedSegment, Height, HistoryQuery, HistoryReply, Peer, Retention, ValidatorIndex,
};

use crate::HistoryFetcher;

/// After each such time, the validators that have not answered are asked again.
const QUERY_INTERVAL: Duration = Duration::from_millis(400);
const MAX_QUERY_COUNT: usize = 8;
/// A checkpoint can be replaced during its transfer. After this many failures, a node that can do so starts at genesis.
const MAX_ATTEMPT_COUNT: usize = 3;

/// A verified checkpoint, and the blocks above it up to a commit proof.
pub struct JoinState {
    checkpoint: Vec<u8>,
    commit: CommittedSegment,
}

impl JoinState {
    /// The caller opens the log again. After a failure that is unchanged, and the node fetches the blocks if it can.
    pub fn install_in(self, log: Log, owner: Peer) {
        match log.install_checkpoint(owner, &self.checkpoint, &self.commit) {
            Ok(()) => {
                tracing::info!(height = %self.commit.proof.get_committed_height(), "joined from a checkpoint")
            }
            Err(error) => tracing::warn!("cannot store the checkpoint: {error}"),
        }
    }
}

pub fn measure_extent(log: &LogReader, retention: Retention) -> LogExtent {
    LogExtent {
        committed_height: log.get_committed_height(),
        stored_height: log.get_stored_height(),
        first_retained_height: retention.first_height,
    }
}

/// `None` if the node should fetch the blocks after its log. If those have been removed, it waits for a checkpoint.
pub async fn fetch_checkpoint(
    fetcher: &HistoryFetcher,
    log: &LogReader,
    retention: Retention,
) -> Option<JoinState> {
    let extent = measure_extent(log, retention);
    let min_height = extent.get_min_checkpoint_height();
    for attempt_count in 1.. {
        let tally = collect_offers(fetcher, min_height).await;
        let mut candidates = list_candidates(fetcher, &tally, min_height);
        // All that claim to have the highest one may be hostile.
        if attempt_count > 1 {
            candidates.shuffle(&mut rand::rng());
        }
        if let Some((id, holders)) = candidates.pop()
            && let Some(state) = fetch_state(fetcher, &id, &holders).await
        {
            return Some(state);
        }
        if !extent.requires_checkpoint() && (!tally.has_checkpoint() || attempt_count == MAX_ATTEMPT_COUNT) {
            break;
        }
        tracing::warn!(
            reply_count = tally.count_replies(),
            "the validators have given no valid checkpoint yet"
        );
        sleep(QUERY_INTERVAL).await;
    }
    None
}

fn list_candidates(
    fetcher: &HistoryFetcher,
    tally: &CheckpointTally,
    min_height: Height,
) -> Vec<(CheckpointId, Vec<ValidatorIndex>)> {
    let mut candidates = tally.list_vouched(fetcher.get_committee());
    candidates.retain(|(id, _)| id.height >= min_height);
    candidates
}

async fn collect_offers(fetcher: &HistoryFetcher, min_height: Height) -> CheckpointTally {
    let (committee, mut awaited) = (fetcher.get_committee(), fetcher.list_peers());
    let (mut request, mut tally) =
        (fetcher.open_request(HistoryQuery::CheckpointIds), CheckpointTally::default());
    // The first replies may be those of hostile validators, which state an old checkpoint or none.
    let is_settled = |tally: &CheckpointTally, min_reply_count: usize| {
        tally.count_replies() >= min_reply_count
            && (!tally.has_checkpoint() || !list_candidates(fetcher, tally, min_height).is_empty())
    };
    for _ in 0..MAX_QUERY_COUNT {
        awaited.iter().for_each(|&validator| request.send_to(validator));
        let deadline = Instant::now() + QUERY_INTERVAL;
        while let Some((sender, reply)) = request.receive_reply(deadline).await {
            awaited.retain(|&validator| validator != sender);
            if let HistoryReply::CheckpointIds(ids) = reply {
                tally.insert_offer(sender, ids);
            }
            if awaited.is_empty() || is_settled(&tally, committee.get_quorum()) {
                return tally;
            }
        }
        if is_settled(&tally, committee.get_fault_limit() + 1) {
            break;
        }
    }
    tally
}

async fn fetch_state(
    fetcher: &HistoryFetcher,
    id: &CheckpointId,
    holders: &[ValidatorIndex],
) -> Option<JoinState> {
    let (committee, mut checkpoint) = (fetcher.get_committee(), Vec::new());
    for index in 0..id.part_hashes.len() as u32 {
        let verify_part = |reply| match reply {
            HistoryReply::CheckpointPart(part) if id.has_part(index, &part) => Some(part),
            _ => None,
        };
        let query = HistoryQuery::CheckpointPart { height: id.height, index };
        checkpoint.extend_from_slice(&fetcher.fetch_reply(query, holders, verify_part).await?);
    }
    let hash = Checkpoint::decode_state(committee.clone(), None, &checkpoint).ok()?.chain.get_hash();
    let verify_commit = |reply| {
        let HistoryReply::Commit(commit) = reply else { return None };
        (commit.blocks.first()?.get_parent() == hash && commit.verify_commit(committee).is_ok())
            .then_some(*commit)
    };
    let query = HistoryQuery::Commit { first_height: id.height.get_next() };
    let commit = fetcher.fetch_reply(query, &fetcher.list_peers(), verify_commit).await?;
    Some(JoinState { checkpoint, commit })
}
