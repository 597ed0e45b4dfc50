use std::ops::Range;
use std::time::Duration;

use wildgate_adversary::Participant;
use wildgate_simulator::{CheapSigner, Cluster, ClusterConfig, DiskFault, ProcessIndex};
use wildgate_types::{Block, Height, Message, Proposal, Rank, ShareSigner, ValidatorIndex, View};

pub const SECOND: Duration = Duration::from_secs(1);
pub const TIMEOUT: Duration = Duration::from_secs(30);

/// `WILDGATE_SEED_MULTIPLIER` runs more seeds, such as for `scripts/check-mutants`.
pub fn get_seed_multiplier() -> u64 {
    std::env::var("WILDGATE_SEED_MULTIPLIER").map_or(1, |text| text.parse().expect("an integer"))
}

pub fn start_cluster(seed: u64, validator_count: usize, epoch_length: u32) -> Cluster {
    let mut config = ClusterConfig::new(seed, validator_count);
    config.parameters.epoch_length = epoch_length;
    Cluster::new(config)
}

pub fn list_validators(indexes: Range<u16>) -> Vec<ValidatorIndex> {
    indexes.map(ValidatorIndex).collect()
}

pub fn get_replica(cluster: &Cluster, endpoint: ProcessIndex) -> &Participant {
    cluster.get_participant(endpoint).expect("the validator is running")
}

/// The leader of the latest view.
pub fn get_leader(cluster: &Cluster) -> ValidatorIndex {
    *cluster.get_leaders().values().next_back().expect("a block is committed")
}

pub fn get_view(cluster: &Cluster, validator: ValidatorIndex) -> View {
    get_replica(cluster, validator.to_usize()).get_view()
}

/// The leaders of the current view and of the following attempts.
pub fn list_leaders(cluster: &Cluster) -> Vec<ValidatorIndex> {
    let replica = get_replica(cluster, get_leader(cluster).to_usize());
    let mut leaders = replica.get_schedule().list_successors(replica.get_view().attempt);
    leaders.rotate_right(1);
    leaders
}

#[track_caller]
pub fn wait_until(cluster: &mut Cluster, is_done: impl FnMut(&Cluster) -> bool) {
    assert!(cluster.run_until(TIMEOUT, is_done), "timed out; failures: {:?}", cluster.get_failures());
}

#[track_caller]
pub fn wait_for_height(cluster: &mut Cluster, height: u64) {
    wait_until(cluster, |cluster| cluster.get_committed_height() >= Height(height));
}

pub fn cut_power(cluster: &mut Cluster, endpoints: Range<ProcessIndex>) {
    endpoints.for_each(|endpoint| cluster.crash_validator(endpoint, DiskFault::PowerLoss));
}

/// Requires progress and no broken invariant, and returns the time until the progress.
#[track_caller]
pub fn assert_live_and_safe(cluster: &mut Cluster) -> Duration {
    let duration = cluster.require_progress(TIMEOUT);
    assert!(cluster.get_failures().is_empty(), "{:?}", cluster.get_failures());
    duration
}

/// An empty block of `rank` on the highest certificate of `proposer`.
pub fn build_block(cluster: &Cluster, proposer: ValidatorIndex, rank: Rank) -> Block {
    let replica = get_replica(cluster, proposer.to_usize());
    let parent = replica.find_certified_path().expect("no block is missing").pop();
    Block {
        rank,
        proposer,
        proposer_time_ms: 0,
        first_position: parent.map(Block::get_end_position).unwrap_or_default(),
        parent_certificate: replica.build_sync_info().highest_certificate,
        beacon_entries: Vec::new(),
        batches: Vec::new(),
    }
}

pub fn sign_proposal(cluster: &Cluster, block: Block) -> Message {
    let signature = CheapSigner(block.proposer)
        .sign_share(&block.build_vote_data().hash_message(cluster.get_committee()));
    Message::Proposal(Proposal {
        block,
        shards: Vec::new(),
        signature,
        timeout_certificate: None,
        signing_hint: Default::default(),
    })
}
