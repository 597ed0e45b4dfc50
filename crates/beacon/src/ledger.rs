//! The beacon state at every height and the state of every draw, as functions of the committed chain alone.
//!
//! The state at height `h` is decided at block `h - beacon_lag`. The chain's clock is the round in the last
//! batch header that is not stale. The candidate is the highest committed round up to that clock, and never
//! decreases. The state is the candidate's value, or missing if the two are more than `MAX_AGE_PERIOD_COUNT` rounds apart.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_types::{
    BeaconEntry, Block, BlsSignature, Committee, Digest, ForcedOutcome, FormatVersion, Height, OperatorIndex,
    PageStore, PagedMap, Parameters, Position, Round, check_decoded_field, compute_beacon_value,
};

use crate::cutoffs::DrawCutoffs;
use crate::entry::{EntryError, verify_claims};
use crate::forcing::ForcedOutcomes;
use crate::uncovered_batches::UncoveredBatch;
use crate::{ChainClock, MAX_AGE_PERIOD_COUNT, RoundPolicy, is_timely};

/// The value that a height shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BeaconValue {
    pub round: Round,
    pub value: Digest,
    /// The height of the round's entry.
    pub committed_height: Height,
    pub operators: [OperatorIndex; 2],
}

/// A round's first entry in the chain, without the operators' signatures: every node keeps all of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommittedRound {
    pub round: Round,
    pub group_signature: BlsSignature,
    pub operators: [OperatorIndex; 2],
    pub height: Height,
}

impl CommittedRound {
    pub fn compute_value(self) -> Digest {
        compute_beacon_value(&self.group_signature)
    }
}

#[derive(Clone, Debug)]
pub struct BeaconLedger {
    format_version: FormatVersion,
    parameters: Parameters,
    policy: RoundPolicy,
    height: Height,
    rounds: PagedMap<Round, CommittedRound>,
    last_entry_height: Option<Height>,
    clock: ChainClock,
    /// The round that heights show unless it is too old.
    candidate: Option<Round>,
    /// The deciding heights at which the shown round changes.
    transitions: PagedMap<Height, Option<Round>>,
    /// The last of `transitions`.
    shown_round: Option<Round>,
    cutoffs: DrawCutoffs,
    forced: ForcedOutcomes,
}

impl BeaconLedger {
    /// Keeps its whole history in memory.
    pub fn new(committee: &Committee) -> Self {
        Self::with_store(committee, None)
    }

    /// Moves all but its recent history to `store`.
    pub fn with_store(committee: &Committee, store: Option<Arc<dyn PageStore>>) -> Self {
        let policy = RoundPolicy::new(committee);
        Self {
            policy,
            format_version: committee.get_format_version(),
            parameters: *committee.get_parameters(),
            height: Height(0),
            rounds: PagedMap::new(store.clone()),
            last_entry_height: None,
            clock: ChainClock::new(policy),
            candidate: None,
            transitions: PagedMap::new(store.clone()),
            shown_round: None,
            cutoffs: DrawCutoffs::new(store),
            forced: ForcedOutcomes::default(),
        }
    }

    /// Writes all that the blocks have determined. Equal chains give equal bytes.
    pub fn encode_state(&self, writer: &mut impl io::Write) -> io::Result<()> {
        (self.height, self.last_entry_height, self.candidate, self.shown_round, &self.forced)
            .serialize(writer)?;
        self.clock.encode_state(writer)?;
        self.rounds.encode_entries(writer)?;
        self.transitions.encode_entries(writer)?;
        self.cutoffs.encode_state(writer)
    }

    pub fn decode_state(
        committee: &Committee,
        store: Option<Arc<dyn PageStore>>,
        reader: &mut impl io::Read,
    ) -> io::Result<Self> {
        let Self { format_version, parameters, policy, .. } = Self::new(committee);
        let (height, last_entry_height, candidate, shown_round, forced) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            clock: ChainClock::decode_state(policy, reader)?,
            rounds: PagedMap::decode_entries(store.clone(), reader)?,
            transitions: PagedMap::decode_entries(store.clone(), reader)?,
            cutoffs: DrawCutoffs::decode_state(store, reader)?,
            format_version,
            parameters,
            policy,
            height,
            last_entry_height,
            candidate,
            shown_round,
            forced,
        })
    }

    /// Checks that a decoded ledger states nothing about the blocks after `height` or the records from `end_position`.
    pub fn check_bounds(&self, height: Height, end_position: Position) -> io::Result<()> {
        check_decoded_field(
            "beacon height",
            self.height == height && self.last_entry_height <= Some(height),
        )?;
        let is_earlier_round = |(round, committed): (Round, CommittedRound)| {
            round == committed.round && Some(committed.height) <= self.last_entry_height
        };
        check_decoded_field("beacon rounds", self.rounds.list_entries().all(is_earlier_round))?;
        let last_transition = self.transitions.list_up_to(Height(u64::MAX)).next().unwrap_or_default();
        check_decoded_field(
            "shown round",
            last_transition.0 <= height && last_transition.1 == self.shown_round,
        )?;
        check_decoded_field("cutoffs", self.cutoffs.is_within_bounds(height, end_position))?;
        let is_permitted = |position| self.parameters.allow_forced_draws && position < &end_position;
        check_decoded_field("forced outcomes", self.forced.by_position.keys().all(is_permitted))
    }

    /// Verifies the group signature of every round, for a ledger that was decoded from untrusted bytes.
    pub fn verify_round_signatures(&self, committee: &Committee) -> Result<(), EntryError> {
        const CLAIM_COUNT_PER_CHECK: usize = 256;
        let claims =
            Vec::from_iter(self.rounds.list_entries().map(|(round, entry)| (round, entry.group_signature)));
        claims.chunks(CLAIM_COUNT_PER_CHECK).try_for_each(|claims| verify_claims(committee, claims, &[]))
    }

    /// Takes each committed block, in height order. Its entries must have been verified.
    pub fn append_block(&mut self, block: &Block) {
        self.height = block.get_height();
        for &BeaconEntry { round, group_signature, signers } in block.list_beacon_entries() {
            if !self.contains_round(round) {
                let operators = signers.map(|signer| signer.operator);
                self.rounds.insert_value(
                    round,
                    CommittedRound { round, group_signature, operators, height: self.height },
                );
                self.last_entry_height = Some(self.height);
            }
        }
        self.append_draws(block);
        let followed_leader_time = self.follows_leader_time();
        self.clock.append_block(block);
        let shown = if self.follows_leader_time() {
            self.select_round_by_leader_time(block)
        } else {
            // A leader's time may have selected a round far ahead of the producers' clocks.
            self.candidate.take_if(|_| followed_leader_time);
            self.select_round_by_producer_clocks()
        };
        if std::mem::replace(&mut self.shown_round, shown) != shown {
            self.transitions.insert_value(self.height, shown);
        }
    }

    /// In format version 1, the first header with a clock activates the rules of version 2.
    pub fn follows_leader_time(&self) -> bool {
        self.format_version == FormatVersion::V1 && !self.clock.has_reading()
    }

    /// Must precede the update of `clock`.
    fn append_draws(&mut self, block: &Block) {
        for header in block.list_headers() {
            self.cutoffs.append_header(header);
        }
        let block_hash = LazyCell::new(|| block.compute_hash());
        for (position, header) in block.locate_headers() {
            self.forced.append_header(position, header);
            if header.draw_count == 0 || header.record_count == 0 {
                continue;
            }
            match header.clock.map(|clock| self.policy.get_stated_round(clock)) {
                Some(Some(round)) => {
                    let batch = UncoveredBatch {
                        first_position: position,
                        height: self.height,
                        block_hash: *block_hash,
                        round,
                    };
                    self.cutoffs.push_uncovered_batch(header.producer, batch)
                }
                // On demand, only a round that an earlier block closed can be public.
                Some(None) => self.cutoffs.push_covered_batch(position, self.clock.get_round()),
                None => self.cutoffs.push_covered_batch(position, Round(0)),
            }
        }
    }

    fn select_round_by_producer_clocks(&mut self) -> Option<Round> {
        let clock_round = self.clock.get_round();
        self.candidate = self.candidate.max(self.get_latest_round(clock_round).map(|latest| latest.round));
        self.candidate.filter(|round| round.0.abs_diff(clock_round.0) <= MAX_AGE_PERIOD_COUNT)
    }

    fn select_round_by_leader_time(&mut self, block: &Block) -> Option<Round> {
        let is_timely = |round: &Round| is_timely(&self.parameters, *round, block.proposer_time_ms);
        let highest_timely = self.list_first_entries(block).map(|entry| entry.round).filter(is_timely).max();
        self.candidate = highest_timely.or(self.candidate);
        self.candidate.filter(is_timely)
    }

    /// The entries with which the appended `block` committed a round. A batch's entry for a round that was
    /// already in the chain has not been verified, so nothing may rely on it.
    pub fn list_first_entries<'a>(&self, block: &'a Block) -> impl Iterator<Item = &'a BeaconEntry> {
        block.list_beacon_entries().filter(|entry| {
            self.get_round(entry.round).is_some_and(|first| {
                first.height == block.get_height() && first.group_signature == entry.group_signature
            })
        })
    }

    /// Whether a round's entry is less than `beacon_lag` deep, so that its value waits for further blocks.
    pub fn has_shallow_entry(&self) -> bool {
        self.last_entry_height.is_some_and(|height| self.is_shallow(height))
    }

    fn is_shallow(&self, entry_height: Height) -> bool {
        self.height.0 - entry_height.0 < self.parameters.beacon_lag.into()
    }

    /// The chain's clock: on demand the highest closed round. It is 0 until a header has a clock.
    pub fn get_clock_round(&self) -> Round {
        self.clock.get_round()
    }

    pub fn get_clock(&self) -> ChainClock {
        self.clock
    }

    pub fn get_policy(&self) -> RoundPolicy {
        self.policy
    }

    /// The highest round that is due at `unix_ms` or, on demand, closed. After a clock has stepped back it is
    /// at least the candidate, which two operators and a producer have all seen fall due.
    pub fn get_due_round(&self, unix_ms: u64) -> Round {
        let Some(clock_round) = self.policy.get_clock_round(unix_ms) else { return self.clock.get_round() };
        let proven_round = self.candidate.filter(|_| !self.follows_leader_time());
        clock_round.max(proven_round.unwrap_or_default())
    }

    /// The round for a new draw of a producer whose gate has `taken_round`.
    pub fn find_next_draw_round(&self, unix_ms: u64, taken_round: Round) -> Round {
        let first_round = taken_round
            .max(self.get_due_round(unix_ms))
            .get_next()
            .max(self.policy.get_first_draw_round(unix_ms));
        // Two operators and a leader can commit a round early.
        let mut rounds = (first_round.0..=u64::MAX).map(Round);
        rounds.find(|round| !self.contains_round(*round)).unwrap_or(Round(u64::MAX))
    }

    /// The height of the last appended block.
    pub fn get_height(&self) -> Height {
        self.height
    }

    /// `None` is the missing state. `height` may be up to `beacon_lag` above the last appended block.
    pub fn get_state(&self, height: Height) -> Option<BeaconValue> {
        let deciding_height = Height(height.0.checked_sub(self.parameters.beacon_lag.into())?);
        let round = self.transitions.list_up_to(deciding_height).next()?.1?;
        let committed = self.get_round(round)?;
        Some(BeaconValue {
            round,
            value: committed.compute_value(),
            committed_height: committed.height,
            operators: committed.operators,
        })
    }

    pub fn get_round(&self, round: Round) -> Option<CommittedRound> {
        self.rounds.get_value(round)
    }

    pub fn contains_round(&self, round: Round) -> bool {
        self.get_round(round).is_some()
    }

    /// The highest committed round up to `last_round`. The bound excludes far-future rounds, which
    /// two operators and a leader can commit.
    pub fn get_latest_round(&self, last_round: Round) -> Option<CommittedRound> {
        self.rounds.list_up_to(last_round).next().map(|(_, committed)| committed)
    }

    /// The committed rounds above `round`, ascending.
    pub fn list_rounds_after(&self, round: Round) -> impl Iterator<Item = Round> {
        self.rounds.list_after(round).map(|(round, _)| round)
    }

    pub fn count_rounds(&self) -> usize {
        self.rounds.count_entries()
    }

    /// The committed `round`, once its entry is `beacon_lag` deep.
    pub fn get_published_round(&self, round: Round) -> Option<CommittedRound> {
        self.get_round(round).filter(|committed| !self.is_shallow(committed.height))
    }

    /// The highest round up to `last_round` that `get_published_round` returns.
    pub fn get_latest_published_round(&self, last_round: Round) -> Option<CommittedRound> {
        self.rounds
            .list_up_to(last_round)
            .map(|(_, committed)| committed)
            .find(|committed| !self.is_shallow(committed.height))
    }

    /// The state, as of the last appended block, of the draw on `round` that was saved at `position` and `height`.
    pub fn get_draw_state(&self, round: Round, position: Position, height: Height) -> DrawState {
        let (cutoff, beacon_height) =
            (self.cutoffs.get_cutoff(position), self.get_round(round).map(|committed| committed.height));
        let is_late =
            cutoff >= Some(round) || beacon_height.is_some_and(|beacon_height| beacon_height <= height);
        DrawState {
            value: cutoff.and(self.get_published_round(round)).map(CommittedRound::compute_value),
            beacon_height,
            is_late,
            is_late_unproven: !is_late && self.lacks_clock(position),
            forced_outcome: self.forced.by_position.get(&position).cloned(),
        }
    }

    /// Whether the header of the draw at `position` has no clock, and so the cutoff 0.
    pub fn lacks_clock(&self, position: Position) -> bool {
        self.format_version == FormatVersion::V1 && self.cutoffs.get_cutoff(position) == Some(Round(0))
    }

    /// Whether a draw of any producer waits for a header that covers it.
    pub fn has_uncovered_draw(&self) -> bool {
        !self.cutoffs.get_uncovered_batches().is_empty()
    }

    /// For each producer, the heights from the first to the last of its draws that wait for a cutoff.
    pub fn list_uncovered_heights(&self) -> impl Iterator<Item = Range<u64>> {
        self.cutoffs.get_uncovered_batches().values().filter_map(|batches| {
            let (first, last) = (batches.list_from(Height(1)).next()?, batches.list_descending().next()?);
            Some(first.height.0..last.height.0 + 1)
        })
    }

    /// The hash of the block at `height`, if one of its draws waits for a cutoff.
    pub fn find_uncovered_block_hash(&self, height: Height) -> Option<Digest> {
        let batches = self.cutoffs.get_uncovered_batches().values();
        let mut next_batches = batches.filter_map(|batches| batches.list_from(height).next());
        next_batches.find(|batch| batch.height == height).map(|batch| batch.block_hash)
    }

    /// The first positions of the batches at `height` whose draws wait for a cutoff.
    pub fn list_uncovered_positions(&self, height: Height) -> Vec<Position> {
        let batches = self.cutoffs.get_uncovered_batches().values();
        let batches =
            batches.flat_map(|batches| batches.list_from(height).take_while(|batch| batch.height == height));
        batches.map(|batch| batch.first_position).collect()
    }

    pub(crate) fn get_cutoffs(&self) -> &DrawCutoffs {
        &self.cutoffs
    }

    /// By record key: the committed instructions that no committed draw has used.
    pub fn get_pending_outcomes(&self) -> &BTreeMap<String, ForcedOutcome> {
        &self.forced.pending
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DrawState {
    /// The round's value once the draw is ready; `None` while it is pending.
    pub value: Option<Digest>,
    /// The height of the round's entry, once that is committed.
    pub beacon_height: Option<Height>,
    /// The value may have been public before the draw was saved. It is final once the draw is ready.
    pub is_late: bool,
    /// `is_late` is false, but the draw's header has no clock, so no cutoff proves that.
    pub is_late_unproven: bool,
    /// What a test has forced, whether or not the draw permits it.
    pub forced_outcome: Option<Vec<i64>>,
}
