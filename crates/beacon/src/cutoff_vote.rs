//! Derives the cutoff of one producer's draws in one block from the operators' answers.

use std::time::Duration;

use wildgate_types::limits::{MAX_QUERY_RANGE_COUNT, OPERATOR_COUNT};
use wildgate_types::{CutoffAnswer, Digest, FencingTokens, OperatorIndex, Position, Round, RoundRange};

/// A value needs this many signers, so any this many operators include one of them.
pub(crate) const OPERATOR_QUORUM: usize = 2;
/// From the second operator's first answer: the wait for lower answers, if those could clear a draw's flag.
pub const LOWER_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// Ascending ranges with the same rounds as `ranges`, and with a gap between any two.
pub(crate) fn merge_ranges(mut ranges: Vec<RoundRange>) -> Vec<RoundRange> {
    ranges.sort_unstable();
    ranges.dedup_by(|upper, lower| {
        let is_adjacent = upper.first <= lower.last.get_next();
        if is_adjacent {
            lower.last = lower.last.max(upper.last);
        }
        is_adjacent
    });
    ranges
}

/// The lowest values in one operator's answers. Each answer is an upper bound, which delay only raises.
#[derive(Clone, Copy)]
struct LowestAnswer {
    clock_round: Round,
    cutoff: Round,
    /// One of the answers was so fast that asking again would hardly lower it.
    is_final: bool,
    /// Those of the latest answer.
    fencing_tokens: FencingTokens,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum VoteResult {
    AwaitingAnswers,
    /// Rounds were signed early, and only the payloads tell whether the draws name them.
    AwaitingRounds,
    /// The query has included this early round only because it joins ranges.
    UnnamedRound(Round),
    Decided(Round),
}

pub(crate) struct CutoffVote {
    pub block_hash: Digest,
    /// Those of the producer's batches with draws in the block.
    pub first_positions: Vec<Position>,
    /// `None` until the rounds of all those batches are known.
    rounds: Option<Vec<RoundRange>>,
    /// An earlier request has asked about further rounds.
    pub min_send_time: Duration,
    answers: [Option<LowestAnswer>; OPERATOR_COUNT],
    /// `None` until a quorum has answered.
    deadline: Option<Duration>,
}

impl CutoffVote {
    pub fn new(block_hash: Digest, first_positions: Vec<Position>) -> Self {
        Self {
            block_hash,
            first_positions,
            rounds: None,
            min_send_time: Duration::ZERO,
            answers: [None; _],
            deadline: None,
        }
    }

    /// Takes the rounds of the batches if `find_rounds` has them all, and then discards the answers about all rounds.
    pub fn load_rounds(&mut self, find_rounds: impl Fn(&Position) -> Option<Vec<RoundRange>>) {
        if self.rounds.is_none()
            && let Some(ranges) = self.first_positions.iter().map(find_rounds).collect::<Option<Vec<_>>>()
        {
            (self.rounds, self.answers, self.deadline) =
                (Some(merge_ranges(ranges.concat())), [None; _], None);
        }
    }

    fn get_rounds(&self) -> &[RoundRange] {
        self.rounds.as_deref().unwrap_or(&[RoundRange::ALL])
    }

    /// At most `MAX_QUERY_RANGE_COUNT` ranges that include all rounds. The lowest one has the excess.
    pub fn build_query_ranges(&self) -> Vec<RoundRange> {
        let rounds = self.get_rounds();
        let mut ranges = rounds[rounds.len().saturating_sub(MAX_QUERY_RANGE_COUNT)..].to_vec();
        if let Some(lowest) = ranges.first_mut() {
            lowest.first = rounds[0].first;
        }
        ranges
    }

    /// If the result is an early round that no draw names, starts again with the rounds below it. Returns whether it has.
    pub fn narrow_rounds(&mut self, now: Duration) -> bool {
        let VoteResult::UnnamedRound(cutoff) = self.compute_result(now) else { return false };
        self.rounds.iter_mut().for_each(|rounds| rounds.retain(|range| range.last < cutoff));
        (self.answers, self.deadline, self.min_send_time) = ([None; _], None, now);
        true
    }

    pub fn has_quorum(&self) -> bool {
        self.deadline.is_some()
    }

    pub fn record_answer(
        &mut self,
        now: Duration,
        operator: OperatorIndex,
        answer: CutoffAnswer,
        fencing_tokens: FencingTokens,
        is_final: bool,
    ) {
        let (clock_round, cutoff) = (answer.clock_round, answer.clock_round.max(answer.signed_round));
        let index = operator.to_usize();
        // An answer under another token is from another log.
        self.answers[index].take_if(|lowest| lowest.fencing_tokens[index] != fencing_tokens[index]);
        let lowest =
            self.answers[index].get_or_insert(LowestAnswer { clock_round, cutoff, is_final, fencing_tokens });
        lowest.fencing_tokens = fencing_tokens;
        lowest.clock_round = lowest.clock_round.min(clock_round);
        lowest.cutoff = lowest.cutoff.min(cutoff);
        lowest.is_final |= is_final;
        let has_quorum = self.compute_quorum_round(|answer| answer.cutoff).is_some();
        self.deadline = has_quorum.then(|| self.deadline.unwrap_or(now + LOWER_ANSWER_TIMEOUT));
    }

    /// The lowest round that is at least the `select_round` of two operators, neither of which has fenced the other.
    fn compute_quorum_round(&self, select_round: impl Fn(LowestAnswer) -> Round) -> Option<Round> {
        let compute_pair_round = |indexes: [usize; OPERATOR_QUORUM]| {
            let (first, second) = (self.answers[indexes[0]]?, self.answers[indexes[1]]?);
            let is_fenced = second.fencing_tokens[indexes[0]] > first.fencing_tokens[indexes[0]]
                || first.fencing_tokens[indexes[1]] > second.fencing_tokens[indexes[1]];
            (!is_fenced).then(|| select_round(first).max(select_round(second)))
        };
        [[0, 1], [0, 2], [1, 2]].into_iter().filter_map(compute_pair_round).min()
    }

    /// No further answer can bring the cutoff below this.
    fn compute_min_cutoff(&self) -> Round {
        let mut rounds = self
            .answers
            .map(|answer| answer.filter(|answer| answer.is_final).map_or(Round(0), |answer| answer.cutoff));
        rounds.sort_unstable();
        rounds[OPERATOR_QUORUM - 1]
    }

    pub fn compute_result(&self, now: Duration) -> VoteResult {
        let (Some(deadline), Some(cutoff), Some(clock_round)) = (
            self.deadline,
            self.compute_quorum_round(|answer| answer.cutoff),
            self.compute_quorum_round(|answer| answer.clock_round),
        ) else {
            return VoteResult::AwaitingAnswers;
        };
        let min_cutoff = self.compute_min_cutoff();
        let may_lose_flag =
            |range: &RoundRange| range.first.max(min_cutoff.get_next()) <= range.last.min(cutoff);
        if now < deadline && self.get_rounds().iter().any(may_lose_flag) {
            return VoteResult::AwaitingAnswers;
        }
        if self.rounds.is_none() && cutoff > clock_round {
            return VoteResult::AwaitingRounds;
        }
        let rounds = self.get_rounds();
        let joined_ranges = &rounds[..(rounds.len() + 1).saturating_sub(MAX_QUERY_RANGE_COUNT)];
        if cutoff > clock_round
            && joined_ranges.windows(2).any(|pair| pair[0].last < cutoff && cutoff < pair[1].first)
        {
            return VoteResult::UnnamedRound(cutoff);
        }
        VoteResult::Decided(cutoff)
    }
}
