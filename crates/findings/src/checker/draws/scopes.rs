//! The positions of each scope's draws, in the order in which they became ready.

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use wildgate_trace::{Fingerprint, RecordSummary, SmolStr};

use super::history::{HistoryTable, LostEntry};
use crate::FindingSettings;
use crate::checker::hash_value;

/// In place of the time of a draw's readiness.
const PENDING_US: u64 = u64::MAX;

/// This many scopes stay in memory beside those with a stored draw.
const MAX_IDLE_HISTORY_COUNT: usize = 1 << 15;
/// In the value of a `HistoryEntry`. No rule tells higher counts apart.
const DRAW_COUNT_BITS: u32 = 2;

fn hash_scope(key: &Option<SmolStr>, value_hash: Option<Fingerprint>) -> u64 {
    hash_value((key, value_hash))
}

/// The records of one scope belong together, as the bets and the draw of one hand do.
pub fn identify_scope(record: &RecordSummary) -> Option<u64> {
    (record.key.is_some() || record.scope_hash.is_some()).then(|| hash_scope(&record.key, record.scope_hash))
}

fn hash_group(key: &SmolStr) -> u64 {
    hash_value(("group", key))
}

/// Stands for all scopes on the key of a draw that has a value at a pointer of `scope`.
pub fn identify_draw_group(record: &RecordSummary) -> Option<u64> {
    record.scope_hash.and(record.key.as_ref()).map(hash_group)
}

/// A record without a value at the pointers of `scope` may belong to any hand of its key. So a bet with a value may
/// belong to the draws without one, and the reverse.
pub fn identify_possible_scope(bet: &RecordSummary, settings: &FindingSettings) -> Option<u64> {
    let key = bet.key.as_ref().filter(|_| !settings.scope.is_empty())?;
    Some(if bet.scope_hash.is_some() { hash_scope(&bet.key, None) } else { hash_group(key) })
}

/// What outlasts the draws of a scope.
#[derive(Clone, Copy, Default)]
pub struct ScopeHistory {
    pub draw_count: u32,
    /// Whether it has an `Overlap`.
    pub has_overlap: bool,
    /// The latest time at which a draw that has expired became ready.
    pub expired_ready_us: u64,
}

#[derive(Default)]
pub struct ScopeTable {
    /// The latest time at which each draw or one before it became ready, and its position. The times ascend, and so do
    /// the positions of the pending draws.
    draws: HashMap<u64, SmallVec<[(u64, u64); 1]>>,
    histories: HashMap<u64, ScopeHistory>,
    /// The scopes that are not in `histories`.
    pub idle: HistoryTable,
    /// The highest `expired_ready_us` that `idle` has got.
    idle_ready_us: u64,
}

impl ScopeHistory {
    fn encode_value(self) -> u64 {
        self.expired_ready_us << DRAW_COUNT_BITS | u64::from(self.draw_count.min((1 << DRAW_COUNT_BITS) - 1))
    }

    fn decode_value(value: u64) -> Self {
        let draw_count = (value % (1 << DRAW_COUNT_BITS)) as u32;
        Self { draw_count, has_overlap: false, expired_ready_us: value >> DRAW_COUNT_BITS }
    }
}

impl ScopeTable {
    /// It may be `None` for a scope without a stored draw or an overlap.
    pub fn get_history(&self, scope: u64) -> Option<ScopeHistory> {
        self.histories.get(&scope).copied()
    }

    /// A lost history has an earlier draw, which leaves a finding suspected.
    fn load_history(&self, scope: u64) -> ScopeHistory {
        self.get_history(scope).unwrap_or_else(|| match self.idle.find_value(scope) {
            Ok(value) => value.map(ScopeHistory::decode_value).unwrap_or_default(),
            Err(LostEntry) => {
                ScopeHistory { draw_count: 1, has_overlap: false, expired_ready_us: self.idle_ready_us }
            }
        })
    }

    /// Whether a draw of `scope` that has expired became ready after `time_us`. It reads a file only for an old time.
    pub fn has_expired_draw(&self, scope: u64, time_us: u64) -> bool {
        (time_us < self.idle_ready_us || self.histories.contains_key(&scope))
            && time_us < self.load_history(scope).expired_ready_us
    }

    /// Whether `has_expired_draw` can be true for a scope without a `get_history`.
    pub fn has_idle_scopes(&self) -> bool {
        self.idle_ready_us > 0
    }

    pub fn set_history(&mut self, scope: u64, history: ScopeHistory) {
        self.histories.insert(scope, history);
    }

    /// Moves histories to `idle`, but not those of `needed_scopes`, on which a finding depends.
    pub fn limit_histories(&mut self, needed_scopes: impl Iterator<Item = u64>) {
        if self.histories.len() <= self.draws.len() + MAX_IDLE_HISTORY_COUNT {
            return;
        }
        let needed_scopes = HashSet::from_iter(needed_scopes);
        let is_idle = |scope: &u64, history: &mut ScopeHistory| {
            !(history.has_overlap || self.draws.contains_key(scope) || needed_scopes.contains(scope))
        };
        let entries = self.histories.extract_if(is_idle).map(|(scope, history)| {
            self.idle_ready_us = self.idle_ready_us.max(history.expired_ready_us);
            [scope, history.encode_value()]
        });
        self.idle.add_entries(entries.collect());
        // Tombstones would make the table grow.
        self.histories.shrink_to_fit();
    }

    pub fn count_histories(&self) -> usize {
        self.histories.len() + self.idle.count_resident_entries()
    }

    /// The draws of `scope` that may have been pending at `time_us` or later.
    pub fn list_positions(&self, scope: u64, time_us: u64) -> impl ExactSizeIterator<Item = u64> {
        let draws = self.draws.get(&scope).map_or(&[][..], |draws| draws);
        draws[draws.partition_point(|(ready_us, _)| *ready_us < time_us)..]
            .iter()
            .map(|(_, position)| *position)
    }

    pub fn has_pending_draw(&self, scope: u64) -> bool {
        self.list_positions(scope, PENDING_US).len() > 0
    }

    pub fn add_pending_draw(&mut self, scope: u64, position: u64) {
        let history = self.load_history(scope);
        self.set_history(scope, ScopeHistory { draw_count: history.draw_count.saturating_add(1), ..history });
        let draws = self.draws.entry(scope).or_default();
        draws.insert(draws.partition_point(|draw| *draw < (PENDING_US, position)), (PENDING_US, position));
    }

    pub fn mark_ready(&mut self, scope: u64, position: u64, ready_us: u64) {
        let Some(draws) = self.draws.get_mut(&scope) else { return };
        let ready_count = draws.partition_point(|(ready_us, _)| *ready_us < PENDING_US);
        let previous_us = draws[..ready_count].last().map_or(0, |(ready_us, _)| *ready_us);
        let draw = (ready_us.clamp(previous_us, PENDING_US - 1), position);
        match draws[ready_count..].binary_search(&(PENDING_US, position)) {
            Ok(index) => {
                draws[ready_count..][..=index].rotate_right(1);
                draws[ready_count] = draw;
            }
            Err(_) => draws.insert(ready_count, draw),
        }
    }

    /// Forgets the draws that were ready before `start_us`.
    pub fn expire_draws(&mut self, start_us: u64) {
        self.draws.retain(|scope, draws| {
            let expired_count = draws.partition_point(|(ready_us, _)| *ready_us < start_us);
            if let Some((ready_us, _)) = draws.drain(..expired_count).next_back() {
                let history = self.histories.entry(*scope).or_default();
                history.expired_ready_us = history.expired_ready_us.max(ready_us);
            }
            !draws.is_empty()
        });
        self.draws.shrink_to(4 * self.draws.len());
    }

    pub fn count_scopes(&self) -> usize {
        self.draws.len()
    }
}
