//! Keeps the saved draws for as long as a bet, a later draw or a read may concern them.

mod bets;
mod cutoffs;
mod draw_ids;
mod history;
mod logged_record;
mod overlaps;
mod reads;
mod report;
mod saved_draw;
mod scopes;
mod store;
mod writes;

use std::collections::BTreeSet;
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;

use self::bets::Bet;
use self::cutoffs::CutoffTable;
use self::draw_ids::DrawIds;
pub use self::history::HistoryStorage;
use self::logged_record::LoggedRecord;
use self::overlaps::Overlap;
use self::reads::BeaconReads;
use self::saved_draw::Readiness;
use self::scopes::ScopeTable;
use self::store::DrawStore;
use super::attempts::AttemptTable;
use super::exchange::Bounds;
use super::{RETRY_PERIOD_US, SECOND_US};

/// Beyond this many draws, a ready one is kept only as long as the trace shows a need for it.
const MIN_DRAW_COUNT: usize = 1 << 13;

/// The writes with a draw on one scope whose position is not known yet, and the bets that were saved meanwhile.
#[derive(Default)]
struct UnlocatedDraws {
    /// Sorted.
    write_ids: SmallVec<[u64; 2]>,
    bets: Vec<Bet>,
}

struct RepeatedId {
    first_position: u64,
    /// `None` if that draw was no longer stored.
    first: Option<LoggedRecord>,
    second: LoggedRecord,
}

#[derive(Default)]
pub(super) struct DrawTable {
    draws: DrawStore,
    scopes: ScopeTable,
    unlocated: HashMap<u64, UnlocatedDraws>,
    /// The bets that may precede the `expired_ready_us` of their scope.
    old_bets: Vec<Bet>,
    /// The writes of the bets in `draws` and `unlocated`.
    bet_write_ids: HashSet<u64>,
    /// At least the number of those bets.
    bet_count: usize,
    overlaps: Vec<Overlap>,
    /// The positions of the draws.
    pending_by_round: HashMap<u64, Vec<u64>>,
    ready_rounds: HashMap<u64, Readiness>,
    beacon_reads: BeaconReads,
    cutoffs: CutoffTable,
    commit_times: HashMap<u64, Bounds>,
    ids: DrawIds,
    repeated_ids: Vec<RepeatedId>,
    /// For `RecordLogger`.
    buffer: Vec<u8>,
}

impl DrawTable {
    pub fn set_storage(&mut self, storage: HistoryStorage) {
        let storage =
            HistoryStorage { max_bytes: storage.max_bytes.map(|byte_count| byte_count / 2), ..storage };
        (self.ids.earlier.storage, self.scopes.idle.storage) = (storage.clone(), storage);
    }

    pub fn add_commit(
        &mut self,
        height: u64,
        ready_rounds: &[u64],
        uncovered_heights: Vec<Range<u64>>,
        time: Bounds,
    ) {
        self.commit_times
            .entry(height)
            .and_modify(|known| *known = known.select_earlier(time))
            .or_insert(time);
        let readiness = Readiness { time, height };
        for position in self.cutoffs.add_commit(readiness, uncovered_heights) {
            self.mark_ready(position, readiness);
        }
        ready_rounds.iter().for_each(|round| self.add_ready_round(*round, readiness));
    }

    fn add_ready_round(&mut self, round: u64, readiness: Readiness) {
        let known = self.ready_rounds.entry(round).or_insert(readiness);
        *known = known.select_earlier(readiness);
        let readiness = *known;
        for position in self.pending_by_round.remove(&round).unwrap_or_default() {
            self.apply_ready_round(position, readiness);
        }
    }

    /// The round of the draw at `position` has `readiness`.
    fn apply_ready_round(&mut self, position: u64, readiness: Readiness) {
        let Some(height) = self.draws.get_draw(position).map(|draw| draw.record.write.height) else { return };
        if let Some(readiness) = self.cutoffs.apply_cutoff(position, height, readiness) {
            self.mark_ready(position, readiness);
        }
    }

    fn mark_ready(&mut self, position: u64, readiness: Readiness) {
        if let Some(draw) = self.draws.get_draw_mut(position) {
            draw.mark_ready(readiness, &mut self.scopes);
        }
    }

    fn is_large(&self) -> bool {
        self.draws.count_draws() > MIN_DRAW_COUNT
    }

    /// The trace has no sign of a write that is still unsaved and was first sent before `start_us`.
    pub fn expire_draws(&mut self, start_us: u64, attempts: &AttemptTable) {
        // A call's age, or a busy gateway, can show an earlier attempt only with the write itself.
        let margin_us = if self.is_large() { SECOND_US } else { RETRY_PERIOD_US };
        let start_us = start_us.saturating_sub(margin_us);
        let is_needed = |readiness: &Readiness| readiness.time.latest_us >= start_us;
        self.commit_times.retain(|_, time| time.latest_us >= start_us);
        self.cutoffs.expire_cutoffs(start_us);
        self.ready_rounds.retain(|_, readiness| is_needed(readiness));
        let successors = self.draws.list_draws().filter_map(|draw| draw.get_details().successor.as_ref());
        let successors = BTreeSet::from_iter(successors.map(|successor| successor.record.position));
        self.draws.retain_draws(|draw| {
            draw.readiness.as_ref().is_none_or(is_needed)
                || draw.may_have_finding()
                || successors.contains(&draw.record.position)
        });
        self.beacon_reads.retain_rounds(self.draws.list_draws());
        self.scopes.expire_draws(start_us);
        let draws = self.draws.list_draws().filter(|draw| !draw.get_details().bets.is_empty());
        self.scopes.limit_histories(draws.filter_map(|draw| draw.scope));
        self.unlocated.retain(|_, UnlocatedDraws { write_ids, .. }| {
            write_ids.retain(|id| {
                attempts.get_write(*id).is_some_and(|write| write.first.arrival.latest_us >= start_us)
            });
            !write_ids.is_empty()
        });
        let bets = self.draws.list_draws().flat_map(|draw| &draw.get_details().bets);
        let bets = bets.chain(self.unlocated.values().flat_map(|unlocated| &unlocated.bets));
        self.bet_count = bets.clone().count();
        self.bet_write_ids = bets.map(|bet| bet.record.write.id).collect();
    }

    pub fn count_history_items(&self) -> usize {
        self.ids.count_ids() + self.scopes.count_histories()
    }

    pub fn count_items(&self) -> usize {
        self.draws.count_draws()
            + self.scopes.count_scopes()
            + self.bet_count
            + self.unlocated.len()
            + self.ready_rounds.len()
            + self.cutoffs.count_heights()
            + self.commit_times.len()
    }
}
