//! The rounds that `withhold_round`, `delay_receipt` and `leak_round` faults have selected.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wildgate_directives::{FaultId, ProvisionalSelection, RequestAction, RequestFault};
use wildgate_types::Round;

/// Further rounds of either kind are published as usual.
const MAX_ROUND_COUNT: usize = 4_096;

/// How long `delay_receipt` withholds a round if the gateway never reports its draw's commit.
const MAX_COMMIT_WAIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct SelectedRounds {
    /// The release time on the operator's clock, for each fault that withholds a round, and each `ProvisionalSelection::id`.
    withheld: BTreeMap<(Round, FaultId, Option<u64>), u64>,
    /// A leak cannot be undone, so these outlast their fault.
    leaked: BTreeSet<Round>,
}

impl SelectedRounds {
    pub fn select_round(
        &mut self,
        fault: &RequestFault,
        round: Round,
        is_saved: bool,
        clock_ms: u64,
        due_round: Round,
    ) {
        self.withheld.retain(|_, release_time_ms| *release_time_ms > clock_ms);
        self.leaked.retain(|leaked| *leaked > due_round);
        match fault.action {
            RequestAction::WithholdRound { .. } => self.withhold_round(fault, round, None, clock_ms),
            // The gateway selects the round before the draw's commit, and again after it.
            RequestAction::DelayReceipt { delay } if self.withheld.len() < MAX_ROUND_COUNT => {
                let duration = if is_saved { 2 * delay } else { MAX_COMMIT_WAIT };
                self.withheld.insert((round, fault.id, None), clock_ms + duration.as_millis() as u64);
            }
            RequestAction::LeakRound if self.leaked.len() < MAX_ROUND_COUNT => {
                self.leaked.insert(round);
            }
            _ => {}
        }
    }

    fn withhold_round(
        &mut self,
        fault: &RequestFault,
        round: Round,
        selection_id: Option<u64>,
        clock_ms: u64,
    ) {
        if let RequestAction::WithholdRound { delay } = fault.action
            && self.withheld.len() < MAX_ROUND_COUNT
        {
            let release_time_ms = delay.map_or(u64::MAX, |delay| clock_ms + delay.as_millis() as u64);
            self.withheld.entry((round, fault.id, selection_id)).or_insert(release_time_ms);
        }
    }

    pub fn apply_provisional_selection(
        &mut self,
        fault: &RequestFault,
        round: Round,
        selection: ProvisionalSelection,
        clock_ms: u64,
    ) {
        if selection.has_ended {
            self.withheld.remove(&(round, fault.id, Some(selection.id)));
        } else {
            self.withhold_round(fault, round, Some(selection.id), clock_ms);
        }
    }

    /// Releases the rounds of the faults that have ended.
    pub fn retain_faults(&mut self, faults: &[RequestFault]) {
        self.withheld.retain(|(_, id, _), _| faults.iter().any(|fault| fault.id == *id));
    }

    pub fn is_leaked(&self, round: Round) -> bool {
        self.leaked.contains(&round)
    }

    pub fn get_highest_leaked_round(&self) -> Round {
        self.leaked.last().copied().unwrap_or_default()
    }

    /// A round that is both leaked and withheld is withheld.
    pub fn adjust_release_time_ms(&self, round: Round, release_time_ms: u64) -> u64 {
        let withheld = self
            .withheld
            .range((round, 0, None)..=(round, FaultId::MAX, Some(u64::MAX)))
            .map(|(_, time_ms)| *time_ms);
        withheld.fold(if self.is_leaked(round) { 0 } else { release_time_ms }, u64::max)
    }
}
