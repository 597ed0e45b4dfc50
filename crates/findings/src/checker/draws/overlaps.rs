//! Bounds the work for a scope whose hands overlap under load.
//!
//! Each further bet and draw on such a scope would be compared with all of its pending draws, and be kept as a
//! suspected finding. So the scope gets one suspected finding, and its later records are not compared.

use wildgate_trace::RecordSummary;

use super::DrawTable;
use super::scopes::identify_scope;
use super::writes::WriteRecord;
use crate::checker::attempts::SavedWrite;
use crate::checker::context::Context;
use crate::checker::report::Report;
use crate::{Finding, FindingName};

/// A scope with up to this many draws may be one hand with a redraw, which can be proven.
const MAX_HAND_DRAW_COUNT: u32 = 2;
/// Beyond this many stored bets, a finding that can only be suspected lists no further one.
const MIN_BET_COUNT: usize = 1 << 15;

/// The bet or draw with which a scope's hands first overlapped under load.
pub struct Overlap {
    summary: RecordSummary,
    position: u64,
    arrival_us: u64,
}

impl DrawTable {
    /// Whether the hands of `scope` overlap under load, with this record or an earlier one.
    pub(super) fn check_overlap(
        &mut self,
        scope: u64,
        (_, position, summary): WriteRecord,
        is_draw: bool,
        saved: &SavedWrite,
        context: &Context,
    ) -> bool {
        let Some(mut history) = self.scopes.get_history(scope) else { return false };
        history.draw_count += u32::from(is_draw);
        // With `scope`, a late bet is proven however many draws its hand has.
        let has_provable_bets = !context.settings.scope.is_empty();
        if !history.has_overlap
            && self.is_large()
            && (is_draw || !has_provable_bets)
            && history.draw_count > MAX_HAND_DRAW_COUNT
            && self.scopes.has_pending_draw(scope)
            && !self.has_sole_draw(scope)
        {
            history.has_overlap = true;
            self.scopes.set_history(scope, history);
            let arrival_us = saved.exchange.arrival.latest_us;
            self.overlaps.push(Overlap { summary: summary.clone(), position, arrival_us });
            for position in self.scopes.list_positions(scope, 0).filter(|_| !has_provable_bets) {
                let details = self.draws.get_draw_mut(position).and_then(|draw| draw.details.as_mut());
                details.into_iter().for_each(|details| details.bets = Vec::new());
            }
        }
        history.has_overlap
    }

    /// Whether a further bet on a draw of `scope` could only lengthen that draw's suspected finding, while memory is scarce.
    pub(super) fn is_further_bet_needless(&self, scope: u64, bet: &RecordSummary, context: &Context) -> bool {
        let has_several_hands =
            || self.scopes.get_history(scope).is_some_and(|history| history.draw_count > MAX_HAND_DRAW_COUNT);
        self.bet_count > MIN_BET_COUNT
            && (identify_scope(bet) != Some(scope)
                || (context.settings.scope.is_empty() && has_several_hands()))
    }

    /// One draw without bets is cheap to compare, and its redraw can be proven.
    fn has_sole_draw(&self, scope: u64) -> bool {
        let mut positions = self.scopes.list_positions(scope, 0);
        positions.len() == 1
            && positions.all(|position| {
                self.draws.get_draw(position).is_none_or(|draw| draw.get_details().bets.is_empty())
            })
    }
}

impl Overlap {
    pub fn report_finding(&self, report: &mut Report) {
        let Self { summary: RecordSummary { key, kind, draw, .. }, position, arrival_us } = self;
        let name = if draw.is_some() { FindingName::Redraw } else { FindingName::BetAfterDraw };
        let open_fact = "whether it or a later record on its key belongs to the hand of a pending draw, \
                         since overlapping hands are not compared under load unless scope separates them";
        report.add_finding((name, Some(open_fact)), key.as_deref(), |context| {
            let event =
                format!("The record at position {position} was sent while a draw on its key was pending");
            Finding {
                key: key.as_deref().map(Into::into),
                kind: Some(kind.to_string()),
                time_unix_ms: context.convert_time(*arrival_us),
                test: context.find_test(key.as_deref().as_slice(), *arrival_us),
                ..Finding::new(name, [*position], event)
            }
        });
    }
}
