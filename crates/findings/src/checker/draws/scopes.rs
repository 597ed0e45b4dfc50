//! The positions of each scope's draws, in the order in which they became ready.

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use wildgate_trace::{Fingerprint, RecordSummary, SmolStr};

use crate::FindingSettings;
use crate::checker::hash_value;

/// In place of the time of a draw's readiness.
const PENDING_US: u64 = u64::MAX;

/// A bounded history keeps this many scopes beside those with a stored draw.
const MAX_IDLE_HISTORY_COUNT: usize = 1 << 17;
const FORGOTTEN_BIT_COUNT: u64 = 1 << 25;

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
    forgotten: ForgottenScopes,
}

/// A Bloom filter. A false positive gives a scope an earlier draw, which leaves a finding suspected.
#[derive(Default)]
struct ForgottenScopes {
    /// Empty until the first scope.
    bits: Vec<u8>,
    expired_ready_us: u64,
}

fn locate_bit(scope: u64) -> (usize, u8) {
    ((scope % FORGOTTEN_BIT_COUNT / 8) as usize, 1 << (scope % 8))
}

impl ForgottenScopes {
    fn add_scope(&mut self, scope: u64, history: ScopeHistory) {
        let (index, mask) = locate_bit(scope);
        self.bits.resize(FORGOTTEN_BIT_COUNT as usize / 8, 0);
        self.bits[index] |= mask;
        self.expired_ready_us = self.expired_ready_us.max(history.expired_ready_us);
    }

    fn find_history(&self, scope: u64) -> Option<ScopeHistory> {
        let (index, mask) = locate_bit(scope);
        let history =
            ScopeHistory { draw_count: 1, has_overlap: false, expired_ready_us: self.expired_ready_us };
        (self.bits.get(index)? & mask != 0).then_some(history)
    }
}

impl ScopeTable {
    pub fn get_history(&self, scope: u64) -> Option<ScopeHistory> {
        self.histories.get(&scope).copied().or_else(|| self.forgotten.find_history(scope))
    }

    pub fn set_history(&mut self, scope: u64, history: ScopeHistory) {
        self.histories.insert(scope, history);
    }

    /// Keeps the histories of `needed_scopes`, on which a finding depends.
    pub fn limit_histories(&mut self, needed_scopes: impl Iterator<Item = u64>) {
        if self.histories.len() <= self.draws.len() + MAX_IDLE_HISTORY_COUNT {
            return;
        }
        let needed_scopes = HashSet::from_iter(needed_scopes);
        let is_idle = |scope: &u64, history: &mut ScopeHistory| {
            !(history.has_overlap || self.draws.contains_key(scope) || needed_scopes.contains(scope))
        };
        self.histories
            .extract_if(is_idle)
            .for_each(|(scope, history)| self.forgotten.add_scope(scope, history));
        // Tombstones would make the table grow.
        self.histories.shrink_to_fit();
    }

    pub fn count_histories(&self) -> usize {
        self.histories.len()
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
        let create_history = || self.forgotten.find_history(scope).unwrap_or_default();
        self.histories.entry(scope).or_insert_with(create_history).draw_count += 1;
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
