//! The other writers' latest draws, also the ready ones. A bet is saved any time after its arrival, at which one may have been pending.

use wildgate_types::Position;

use super::draws::PendingDraw;
use crate::RecentMap;
use crate::draw::Scope;

#[derive(Default)]
pub(super) struct DrawHistory {
    last_draws: RecentMap<Scope, PendingDraw, { 1 << 13 }>,
    /// By the position of the next draw of its scope.
    previous_draws: RecentMap<Position, PendingDraw, { 1 << 13 }>,
}

impl DrawHistory {
    /// `draw` replaces the last one of `scope` if both have the same block and round.
    pub fn add_draw(&mut self, scope: Scope, draw: PendingDraw) {
        let last = std::mem::replace(self.last_draws.get_or_insert(scope, || draw), draw);
        let previous = match (last.saved.height, last.saved.round) == (draw.saved.height, draw.saved.round) {
            true => self.previous_draws.get_value(&last.saved.position).copied(),
            false => Some(last),
        };
        if let Some(previous) = previous.filter(|previous| previous.saved.position < draw.saved.position) {
            self.previous_draws.get_or_insert(draw.saved.position, || previous);
        }
    }

    /// In descending order.
    pub fn list_draws(&self, scope: Scope) -> impl Iterator<Item = &PendingDraw> {
        std::iter::successors(self.last_draws.get_value(&scope), |draw| {
            self.previous_draws.get_value(&draw.saved.position)
        })
    }
}
