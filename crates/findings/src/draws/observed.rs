//! When draws were saved and first read, when bets were first sent, and which faults met the draws.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use wildgate_control::{FaultId, Role};
use wildgate_node::{AppEvent, LossCause, Observation, compute_fingerprint};
use wildgate_types::{Peer, ProducerId, Round};

use crate::lost_receipts::collect_unresolved_writes;
use crate::{LoggedRecord, ObservedRun};

/// Values for ranges of positions that do not overlap.
struct RangeMap<Value>(BTreeMap<u64, (u64, Value)>);

impl<Value: Copy> RangeMap<Value> {
    fn insert_first(&mut self, positions: &Range<u64>, value: Value) {
        self.0.entry(positions.start).or_insert((positions.end, value));
    }

    fn get_value(&self, position: u64) -> Option<Value> {
        let (_, &(end, value)) = self.0.range(..=position).next_back()?;
        (position < end).then_some(value)
    }
}

pub(super) struct ObservedDraws<'a> {
    run: &'a ObservedRun,
    /// From each position on, the writer's records were admitted when the log had this length or more.
    admission_counts: BTreeMap<(ProducerId, u64), u64>,
    /// By fingerprint, the length of the log at the first attempt that a fault refused or held.
    deferral_counts: HashMap<u64, u64>,
    /// By position, the length of the log when the app first asked for a draw's state.
    read_counts: HashMap<u64, u64>,
    /// The length of the log when the app first got the value of a round that was not in the log.
    skipped_round_counts: HashMap<Round, u64>,
    /// The writes whose receipt the app never got.
    unresolved_writes: RangeMap<()>,
    save_times: RangeMap<u64>,
    round_faults: RangeMap<FaultId>,
    loss_faults: RangeMap<FaultId>,
}

impl<'a> ObservedDraws<'a> {
    pub fn new(run: &'a ObservedRun) -> Self {
        let mut observed = Self {
            run,
            admission_counts: BTreeMap::new(),
            deferral_counts: HashMap::new(),
            read_counts: HashMap::new(),
            skipped_round_counts: HashMap::new(),
            unresolved_writes: RangeMap(BTreeMap::new()),
            save_times: RangeMap(BTreeMap::new()),
            round_faults: RangeMap(BTreeMap::new()),
            loss_faults: RangeMap(BTreeMap::new()),
        };
        run.observations.iter().for_each(|observation| observed.add_observation(observation));
        for write in collect_unresolved_writes(run).values() {
            observed.unresolved_writes.insert_first(&write.positions, ());
        }
        if !run.is_complete() {
            observed.admission_counts.clear();
        }
        observed
    }

    fn add_observation(&mut self, Observation { node, unix_ms, event }: &Observation) {
        let Peer::Producer(producer) = *node else { return };
        match event {
            AppEvent::SentAfterDraws { first_position, saved_count } => {
                self.admission_counts.insert((producer, *first_position), *saved_count);
            }
            AppEvent::WriteDeferred { fingerprints, saved_count } => {
                for fingerprint in fingerprints {
                    self.deferral_counts.entry(*fingerprint).or_insert(*saved_count);
                }
            }
            AppEvent::DrawsServed { positions, saved_count } => {
                for position in positions.iter().cloned().flatten() {
                    self.read_counts.entry(position).or_insert(*saved_count);
                }
            }
            AppEvent::SkippedRoundServed { round, saved_count } => {
                self.skipped_round_counts.entry(*round).or_insert(*saved_count);
            }
            AppEvent::DrawsSaved { positions } => self.save_times.insert_first(positions, *unix_ms),
            AppEvent::RoundSelected { positions, fault_id } => {
                self.round_faults.insert_first(positions, *fault_id)
            }
            AppEvent::ReceiptLost { positions, cause: LossCause::Fault(id), .. } => {
                self.loss_faults.insert_first(positions, *id);
            }
            _ => {}
        }
    }

    /// A lower bound of the log's length when the gateway admitted `record`.
    pub fn find_count_at_last_attempt(&self, record: &LoggedRecord) -> Option<u64> {
        let mut marks =
            self.admission_counts.range((record.producer, 0)..=(record.producer, record.position));
        marks.next_back().map(|(_, saved_count)| *saved_count)
    }

    /// Whether a fault refused or held `record` before the record at `position` was saved.
    pub fn was_attempted_before(&self, record: &LoggedRecord, position: u64) -> bool {
        self.deferral_counts
            .get(&compute_fingerprint(record.text))
            .is_some_and(|saved_count| *saved_count <= position)
    }

    /// Whether the app had the first draw's receipt, and began to wait for its outcome only after it had saved the second.
    pub fn are_awaited_together(&self, first_position: u64, second_position: u64) -> bool {
        self.read_counts.get(&first_position).is_some_and(|saved_count| *saved_count > second_position)
            && self.unresolved_writes.get_value(first_position).is_none()
    }

    /// Whether the gateway gave the app the value of `round` before the record at `position` was saved.
    pub fn was_round_served_before(&self, round: Round, position: u64) -> bool {
        self.skipped_round_counts.get(&round).is_some_and(|saved_count| *saved_count <= position)
    }

    pub fn measure_gap_ms(&self, first_position: u64, second_position: u64) -> Option<u64> {
        Some(
            self.save_times
                .get_value(second_position)?
                .saturating_sub(self.save_times.get_value(first_position)?),
        )
    }

    pub fn find_loss_fault(&self, position: u64) -> Option<String> {
        self.run.describe_fault(self.loss_faults.get_value(position)?)
    }

    /// The fault that selected the draw at `position`, or else one that held back the beacon when it was saved.
    pub fn find_delaying_fault(&self, position: u64) -> Option<String> {
        if let Some(id) = self.round_faults.get_value(position) {
            return self.run.describe_fault(id);
        }
        let mut faults = self.run.list_faults_at(Role::Operator, self.save_times.get_value(position)?);
        // One operator cannot delay a round.
        faults.find(|record| record.targets.len() > 1).map(ToString::to_string)
    }
}
