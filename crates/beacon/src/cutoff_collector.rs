//! Gets the cutoffs of saved draws from the operators. See `crates/beacon/README.md` and `journal/cutoffs-from-operators.md`.
//!
//! Invariant: an operator stores a round before it signs it, and a cutoff is at least the answers of two operators.
//!
//! A query has the age of its commit, so an answer describes the time of the commit, or a later one, however long it
//! takes. The operators keep that time by the block's hash. So a successor, or a producer that takes over, states the
//! same cutoff, and a leader that holds a header changes no flag by committing or dropping it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wildgate_types::limits::{MAX_CUTOFF_COUNT, MAX_CUTOFF_QUERY_COUNT, MAX_QUERY_RANGE_COUNT};
use wildgate_types::{
    Cutoff, CutoffQuery, CutoffReply, CutoffRequest, Height, OperatorIndex, Position, ProducerClock,
    ProducerId, Round, RoundRange,
};

use crate::BeaconLedger;
use crate::commit_times::{CommitTime, CommitTimes};
use crate::cutoff_vote::{CutoffVote, VoteResult, merge_ranges};
use crate::uncovered_batches::UncoveredBatches;

const RESEND_INTERVAL: Duration = Duration::from_millis(500);
/// An answer that takes longer may describe a time long after the commit. It includes the operator's write.
const MAX_FINAL_ROUND_TRIP: Duration = Duration::from_millis(500);
/// Bounds the memory while draws get no cutoffs. The rounds of a further batch, or of one with more ranges than a
/// query holds, are loaded when they are needed.
const MAX_OWN_BATCH_COUNT: usize = 4_096;

/// The rounds that the draws of committed batches name, by each batch's first position.
pub type BatchRounds = BTreeMap<Position, BTreeSet<Round>>;

fn convert_to_ranges(rounds: &BTreeSet<Round>) -> Vec<RoundRange> {
    merge_ranges(rounds.iter().map(|&round| round.into()).collect())
}

/// One producer's draws without a cutoff in the chain.
#[derive(Default)]
struct UncoveredDraws {
    commit_times: CommitTimes,
    /// The rounds of the batches that this process has sent.
    batch_rounds: BTreeMap<Position, Vec<RoundRange>>,
    /// The first blocks above `stated_height`, at most `MAX_CUTOFF_QUERY_COUNT`.
    votes: BTreeMap<Height, CutoffVote>,
    /// The highest height that this process's headers cover.
    stated_height: Height,
    next_send_time: Duration,
}

impl UncoveredDraws {
    /// Follows the ledger's `batches`. Returns whether they include a new commit.
    fn update_commits(&mut self, now: Duration, clock_round: Round, batches: &UncoveredBatches) -> bool {
        let (Some(first), Some(last)) =
            (batches.list_from(Height(1)).next(), batches.list_descending().next())
        else {
            return false;
        };
        self.commit_times.remove_times_before(first.height);
        self.votes = self.votes.split_off(&first.height);
        self.batch_rounds = self.batch_rounds.split_off(&first.first_position);
        let is_new = self.commit_times.get_last_height() < Some(last.height);
        if is_new {
            let (height, block_hash) = (last.height, Some(last.block_hash));
            self.commit_times
                .push_time(now, CommitTime { height, block_hash, clock_round, age: Duration::ZERO });
        }
        is_new
    }

    /// With `takeover_round`, only the draws that are abandoned at that round get votes.
    fn open_votes(&mut self, batches: &UncoveredBatches, takeover_round: Option<Round>) {
        let last_height = self.votes.keys().next_back().copied().unwrap_or(self.stated_height);
        let mut batches = batches.list_from(last_height.get_next()).peekable();
        while self.votes.len() < MAX_CUTOFF_QUERY_COUNT
            && let Some(first) =
                batches.next_if(|batch| takeover_round.is_none_or(|round| batch.is_abandoned(round)))
        {
            let others = std::iter::from_fn(|| batches.next_if(|batch| batch.height == first.height));
            let first_positions =
                [first].into_iter().chain(others).map(|batch| batch.first_position).collect();
            let mut vote = CutoffVote::new(first.block_hash, first_positions);
            vote.load_rounds(|position| self.batch_rounds.get(position).cloned());
            self.votes.insert(first.height, vote);
            self.next_send_time = Duration::ZERO;
        }
    }

    fn list_queries(&self, now: Duration) -> impl Iterator<Item = CutoffQuery> {
        let open_votes = self
            .votes
            .iter()
            .filter(move |(_, vote)| vote.compute_result(now) == VoteResult::AwaitingAnswers);
        open_votes.filter_map(move |(&height, vote)| {
            let CommitTime { clock_round, age, .. } = self.commit_times.find_time(now, height)?;
            let (block_hash, rounds) = (vote.block_hash, vote.build_query_ranges());
            Some(CutoffQuery { height, block_hash, age_us: age.as_micros() as u64, clock_round, rounds })
        })
    }

    fn compute_first_result(&self, now: Duration) -> Option<(Height, VoteResult)> {
        self.votes.first_key_value().map(|(&height, vote)| (height, vote.compute_result(now)))
    }
}

pub struct CutoffCollector {
    producer: ProducerId,
    /// Has each producer with uncovered draws, since this one takes over those of a silent producer.
    draws: BTreeMap<ProducerId, UncoveredDraws>,
    lease_holder: Option<ProducerId>,
    /// Each producer that this process has seen holding the write lease. Such a producer saves draws only as the holder.
    known_holders: BTreeSet<ProducerId>,
    /// Those of this producer's earlier process, and the time to which their ages refer.
    restored_times: Option<(Duration, Vec<CommitTime>)>,
    /// The ledger's height and the clock's round at the last update; `None` if `draws` need one anyway.
    last_update: Option<(Height, Round)>,
    /// That of the last call of `poll_requests`.
    now: Duration,
    has_unsaved_time: bool,
}

impl CutoffCollector {
    /// `commit_times` is the last result of `take_commit_times` in an earlier process of this producer, with ages at `now`.
    pub fn new(producer: ProducerId, now: Duration, commit_times: Vec<CommitTime>) -> Self {
        Self {
            producer,
            draws: BTreeMap::new(),
            lease_holder: None,
            known_holders: BTreeSet::new(),
            restored_times: Some((now, commit_times)),
            last_update: None,
            now,
            has_unsaved_time: false,
        }
    }

    /// A batch of this process, whose draws name `rounds`, has been committed at `first_position`.
    pub fn record_batch(&mut self, first_position: Position, rounds: &BTreeSet<Round>) {
        if rounds.is_empty() {
            return;
        }
        let batch_rounds = &mut self.draws.entry(self.producer).or_default().batch_rounds;
        let ranges = convert_to_ranges(rounds);
        if batch_rounds.len() < MAX_OWN_BATCH_COUNT && ranges.len() <= MAX_QUERY_RANGE_COUNT {
            batch_rounds.insert(first_position, ranges);
        }
    }

    /// Call it before `poll_requests`. The holder takes over the draws of the former holders at once.
    pub fn set_lease_holder(&mut self, holder: Option<ProducerId>) {
        if std::mem::replace(&mut self.lease_holder, holder) != holder {
            self.known_holders.extend(holder);
            self.last_update = None;
        }
    }

    /// Records the time of new commits, and returns the requests to send to all operators. `now` and `unix_ms` must have
    /// been read after the last commit in `ledger` arrived. `is_active` tells whether this process's fence is committed,
    /// so that `ledger` has all draws of the earlier ones.
    pub fn poll_requests(
        &mut self,
        now: Duration,
        unix_ms: u64,
        ledger: &BeaconLedger,
        is_active: bool,
    ) -> Vec<CutoffRequest> {
        self.now = now;
        let Some(margin_round) = ledger.get_policy().get_margin_round(unix_ms) else {
            // On demand, the chain alone gives each draw its cutoff.
            self.draws.clear();
            return Vec::new();
        };
        let update = (ledger.get_height(), margin_round);
        if self.last_update.replace(update) != Some(update) || (is_active && self.restored_times.is_some()) {
            self.update_draws(ledger, margin_round.max(ledger.get_due_round(unix_ms)), is_active);
        }
        for draws in self.draws.values_mut() {
            if draws.votes.values_mut().next().is_some_and(|vote| vote.narrow_rounds(now)) {
                draws.next_send_time = Duration::ZERO;
            }
        }
        let mut requests = Vec::new();
        for (&producer, draws) in self.draws.iter_mut().filter(|(_, draws)| draws.next_send_time <= now) {
            draws.next_send_time = now + RESEND_INTERVAL;
            // While two operators are unreachable, every gateway would otherwise send the third all draws of all others.
            let is_probe =
                producer != self.producer && !draws.votes.values().next().is_some_and(CutoffVote::has_quorum);
            let queries = Vec::from_iter(draws.list_queries(now).take(if is_probe { 1 } else { usize::MAX }));
            if !queries.is_empty() {
                requests.push(CutoffRequest { producer, send_time_us: now.as_micros() as u64, queries });
            }
        }
        requests
    }

    fn update_draws(&mut self, ledger: &BeaconLedger, clock_round: Round, is_active: bool) {
        let uncovered = ledger.get_cutoffs().get_uncovered_batches();
        let mut restored_times = self.restored_times.take_if(|_| is_active);
        self.draws.retain(|producer, _| uncovered.contains_key(producer));
        for (&producer, batches) in uncovered {
            let (draws, is_own) = (self.draws.entry(producer).or_default(), producer == self.producer);
            self.has_unsaved_time |= draws.update_commits(self.now, clock_round, batches) && is_own;
            if let Some((reference_time, commits)) = restored_times.take_if(|_| is_own) {
                draws.commit_times.restore_times(reference_time, commits, batches);
            }
            if is_active {
                let is_inherited =
                    self.lease_holder == Some(self.producer) && self.known_holders.contains(&producer);
                draws.open_votes(batches, (!is_own && !is_inherited).then_some(clock_round));
            }
        }
    }

    pub fn record_reply(&mut self, now: Duration, operator: OperatorIndex, reply: CutoffReply) {
        let Some(draws) = self.draws.get_mut(&reply.producer) else { return };
        // After a takeover, the producer of the draws may be reconnecting, and its earlier times lower the answers.
        let is_final = reply.producer == self.producer
            && now
                .checked_sub(Duration::from_micros(reply.send_time_us))
                .is_some_and(|delay| delay <= MAX_FINAL_ROUND_TRIP);
        for answer in reply.answers {
            if let Some(vote) = draws.votes.get_mut(&answer.height)
                && vote.block_hash == answer.block_hash
                && u128::from(reply.send_time_us) >= vote.min_send_time.as_micros()
            {
                vote.record_answer(now, operator, answer, reply.fencing_tokens, is_final);
            }
        }
    }

    fn list_first_results(&self) -> impl Iterator<Item = (Height, VoteResult)> {
        self.draws.values().filter_map(|draws| draws.compute_first_result(self.now))
    }

    pub fn has_ready_cutoff(&self) -> bool {
        self.list_first_results().any(|(_, result)| matches!(result, VoteResult::Decided(_)))
    }

    /// The lowest height whose cutoff waits for `set_batch_rounds`.
    pub fn get_required_payload_height(&self) -> Option<Height> {
        let results = self.list_first_results().filter(|(_, result)| *result == VoteResult::AwaitingRounds);
        results.map(|(height, _)| height).min()
    }

    pub fn set_batch_rounds(&mut self, rounds: &BatchRounds) {
        for draws in self.draws.values_mut() {
            for vote in draws.votes.values_mut() {
                vote.load_rounds(|position| rounds.get(position).map(convert_to_ranges));
            }
            draws.next_send_time = Duration::ZERO;
        }
    }

    /// The cutoffs for a header that this producer will resend until it is committed.
    pub fn take_cutoffs(&mut self) -> Vec<Cutoff> {
        let mut cutoffs: Vec<Cutoff> = Vec::new();
        for (&producer, draws) in &mut self.draws {
            while cutoffs.len() < MAX_CUTOFF_COUNT
                && let Some((verified_height, VoteResult::Decided(round))) =
                    draws.compute_first_result(self.now)
            {
                cutoffs.pop_if(|last| (last.producer, last.clock.round) == (producer, round));
                cutoffs.push(Cutoff { producer, clock: ProducerClock { round, verified_height } });
                draws.votes.pop_first();
                (draws.stated_height, self.last_update) = (verified_height, None);
            }
        }
        cutoffs
    }

    /// The times of this producer's uncovered draws, if there is a new one. The ages refer to the last `poll_requests`.
    pub fn take_commit_times(&mut self) -> Option<Vec<CommitTime>> {
        let draws = self.draws.get(&self.producer)?;
        (self.restored_times.is_none() && std::mem::take(&mut self.has_unsaved_time))
            .then(|| draws.commit_times.list_times(self.now))
    }
}
