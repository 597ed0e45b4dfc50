//! Which validators to ask for shards, from how each one answered last.

use std::time::Duration;

use tokio::time::Instant;
use wildgate_types::{Committee, ValidatorIndex};

/// How often the owner of a data shard is tried again after a failure.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// The result of a request, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Complete,
    NotAsked,
    Incomplete,
    Late,
    Invalid,
}

pub struct PeerRanking {
    outcomes: Vec<Outcome>,
    data_shard_count: usize,
    probe_time: Instant,
    is_hedging: bool,
}

impl PeerRanking {
    /// With `is_hedging`, a validator that has not proved itself counts as half a response, so a third of
    /// them can be silent without a timeout. That doubles the bytes of the first groups.
    pub fn new(committee: &Committee, is_hedging: bool) -> Self {
        Self {
            outcomes: vec![Outcome::NotAsked; committee.get_validator_count()],
            data_shard_count: committee.get_parameters().data_shards.into(),
            probe_time: Instant::now(),
            is_hedging,
        }
    }

    pub fn record_outcome(&mut self, peer: ValidatorIndex, outcome: Outcome) {
        self.outcomes[peer.to_usize()] = outcome;
    }

    fn list_peers(&self) -> impl Iterator<Item = (ValidatorIndex, Outcome)> {
        (0..).map(ValidatorIndex).zip(self.outcomes.iter().copied())
    }

    /// The best candidates that, together with `awaited`, should give `response_count` full responses.
    ///
    /// Low indexes come first among equals, as their shards need no decoding.
    pub fn choose_peers(
        &self,
        response_count: usize,
        awaited: impl Iterator<Item = ValidatorIndex>,
        is_candidate: impl Fn(ValidatorIndex) -> bool,
        is_connected: impl Fn(ValidatorIndex) -> bool,
    ) -> Vec<ValidatorIndex> {
        let get_weight = |outcome| if outcome == Outcome::Complete || !self.is_hedging { 2 } else { 1 };
        let awaited_weight = awaited.map(|peer| get_weight(self.outcomes[peer.to_usize()])).sum();
        let mut missing_weight = (2 * response_count).saturating_sub(awaited_weight);
        if missing_weight == 0 {
            return Vec::new();
        }
        // Sending to an unconnected validator dials it, so it is doubtful rather than excluded.
        let rank_peer = |(peer, outcome): (_, Outcome)| {
            (if is_connected(peer) { outcome } else { outcome.max(Outcome::Incomplete) }, peer)
        };
        let mut candidates: Vec<_> =
            self.list_peers().filter(|(peer, _)| is_candidate(*peer)).map(rank_peer).collect();
        candidates.sort_unstable();
        let take_candidate = |(outcome, peer)| {
            let is_needed = missing_weight > 0;
            missing_weight = missing_weight.saturating_sub(get_weight(outcome));
            is_needed.then_some(peer)
        };
        candidates.into_iter().map_while(take_candidate).collect()
    }

    /// Once per `PROBE_INTERVAL`, the owners of data shards that failed. Nothing waits for them.
    pub fn choose_probes(&mut self, is_candidate: impl Fn(ValidatorIndex) -> bool) -> Vec<ValidatorIndex> {
        if self.probe_time.elapsed() < PROBE_INTERVAL {
            return Vec::new();
        }
        self.probe_time = Instant::now();
        let owners = self.list_peers().take(self.data_shard_count);
        owners
            .filter(|(peer, outcome)| *outcome != Outcome::Complete && is_candidate(*peer))
            .map(|(peer, _)| peer)
            .collect()
    }
}
