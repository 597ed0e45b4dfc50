//! The beacon state at every height, as a function of the committed chain alone.
//!
//! The state at height `h` is decided at block `h - beacon_lag`: take the last block up to that one
//! with timely entries, and the highest round among those. The state is that round's value if the
//! round is also timely for the deciding block, and missing otherwise.

use wildgate_types::{
    BeaconEntry, Block, BlsSignature, Digest, Height, OperatorIndex, Parameters, Round, compute_beacon_value,
};

use crate::is_timely;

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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommittedRound {
    pub round: Round,
    pub group_signature: BlsSignature,
    pub operators: [OperatorIndex; 2],
    pub height: Height,
}

impl CommittedRound {
    pub fn compute_value(&self) -> Digest {
        compute_beacon_value(&self.group_signature)
    }
}

#[derive(Clone, Debug)]
pub struct BeaconLedger {
    parameters: Parameters,
    height: Height,
    /// In ascending order of round. Rounds are committed nearly in that order, so an insertion moves few.
    rounds: Vec<CommittedRound>,
    /// The highest timely round of the last block that had one.
    candidate: Option<Round>,
    /// The deciding heights at which the shown round changes, in ascending order.
    transitions: Vec<(Height, Option<Round>)>,
}

impl BeaconLedger {
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            parameters: *parameters,
            height: Height(0),
            rounds: Vec::new(),
            candidate: None,
            transitions: Vec::new(),
        }
    }

    /// Takes each committed block, in height order. Its entries must have been verified.
    pub fn append_block(&mut self, block: &Block) {
        self.height = block.get_height();
        let is_timely = |round: &Round| is_timely(&self.parameters, *round, block.proposer_time_ms);
        let mut highest_timely = None;
        for entry in block.list_beacon_entries() {
            if let Err(index) = self.find_round(entry.round) {
                let BeaconEntry { round, group_signature, signers } = *entry;
                let operators = signers.map(|signer| signer.operator);
                self.rounds
                    .insert(index, CommittedRound { round, group_signature, operators, height: self.height });
                highest_timely = highest_timely.max(Some(entry.round).filter(is_timely));
            }
        }
        self.candidate = highest_timely.or(self.candidate);
        let shown = self.candidate.filter(is_timely);
        if shown != self.transitions.last().and_then(|(_, round)| *round) {
            self.transitions.push((self.height, shown));
        }
    }

    /// The height of the last appended block.
    pub fn get_height(&self) -> Height {
        self.height
    }

    /// `None` is the missing state. `height` may be up to `beacon_lag` above the last appended block.
    pub fn get_state(&self, height: Height) -> Option<BeaconValue> {
        let deciding_height = Height(height.0.checked_sub(self.parameters.beacon_lag.into())?);
        let transition_count = self.transitions.partition_point(|(first, _)| *first <= deciding_height);
        let round = self.transitions[..transition_count].last()?.1?;
        let committed = self.get_round(round)?;
        Some(BeaconValue {
            round,
            value: committed.compute_value(),
            committed_height: committed.height,
            operators: committed.operators,
        })
    }

    fn find_round(&self, round: Round) -> Result<usize, usize> {
        self.rounds.binary_search_by_key(&round, |committed| committed.round)
    }

    pub fn get_round(&self, round: Round) -> Option<&CommittedRound> {
        self.rounds.get(self.find_round(round).ok()?)
    }

    pub fn contains_round(&self, round: Round) -> bool {
        self.find_round(round).is_ok()
    }

    /// The highest committed round up to `last_round`. The bound excludes far-future rounds, which
    /// two operators and a leader can commit.
    pub fn get_latest_round(&self, last_round: Round) -> Option<&CommittedRound> {
        self.rounds[..self.rounds.partition_point(|committed| committed.round <= last_round)].last()
    }

    pub fn count_rounds(&self) -> usize {
        self.rounds.len()
    }

    /// The state of a draw on `round` that was saved at `draw_height`, as of the last appended block.
    pub fn get_draw_state(&self, round: Round, draw_height: Height) -> DrawState {
        let Some(committed) = self.get_round(round) else { return DrawState::default() };
        let is_ready = self.height.0 - committed.height.0 >= self.parameters.beacon_lag.into();
        DrawState {
            value: is_ready.then(|| committed.compute_value()),
            beacon_height: Some(committed.height),
            is_late: draw_height >= committed.height,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DrawState {
    /// The round's value once the draw is ready; `None` while it is pending.
    pub value: Option<Digest>,
    /// The height of the round's entry, once that is committed.
    pub beacon_height: Option<Height>,
    /// The draw was saved at or above `beacon_height`. The outcome is the same.
    pub is_late: bool,
}
