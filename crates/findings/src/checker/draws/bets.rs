//! `bet_after_draw`: a bet's first attempt arrived after a draw on its scope was saved (if scheduled, due) and before
//! it was ready. It is suspected if its arrival is too uncertain, if it may be the retry of another attempt, or if it
//! may belong to another hand.

use wildgate_trace::{GapCause, RecordSummary};

use super::logged_record::LoggedRecord;
use super::saved_draw::SavedDraw;
use super::scopes::identify_scope;
use crate::FindingName;
use crate::checker::ARRIVAL_TOLERANCE_US;
use crate::checker::attempts::{AttemptTable, FirstAttempt, SavedWrite};
use crate::checker::context::{Context, GAP_BACKOFF_US};
use crate::checker::exchange::Exchange;
use crate::checker::report::{OpenFact, Report};

const ONE_HAND_ASSUMPTION: &str =
    ". This assumes that both belong to one hand; if a key has several hands, set scope in [findings]";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timing {
    Timely,
    Uncertain,
    Late,
}

pub struct Bet {
    pub record: LoggedRecord,
    pub timing: BetTiming,
}

/// What decides whether a bet must be kept.
pub struct BetTiming {
    position: u64,
    write_id: u64,
    first: FirstAttempt,
    /// Of the equal bets that were not saved, and whose retry this one may be.
    other_attempts: Vec<FirstAttempt>,
}

fn check_attempt(FirstAttempt { arrival, seen_height }: FirstAttempt, draw: &SavedDraw) -> Timing {
    let has_seen_draw = !draw.is_scheduled && seen_height >= draw.record.write.height;
    let is_pending = draw.readiness.is_none_or(|readiness| arrival.latest_us < readiness.time.earliest_us);
    // A bet on the next hand may follow the outcome at once.
    let is_ready = draw.readiness.is_some_and(|readiness| {
        (seen_height >= readiness.height && readiness.height > draw.record.write.height)
            || (!is_pending
                && arrival.earliest_us.saturating_add(ARRIVAL_TOLERANCE_US) >= readiness.time.latest_us)
    });
    let closing_time = draw.get_closing_time();
    let is_after_closing = has_seen_draw || arrival.earliest_us > closing_time.latest_us;
    // The margin decides only a bet that may precede the closing time.
    let margin_us = if draw.is_scheduled { 0 } else { draw.get_receipt_margin().min(ARRIVAL_TOLERANCE_US) };
    if is_ready
        || (!is_after_closing && arrival.latest_us <= closing_time.earliest_us.saturating_add(margin_us))
    {
        Timing::Timely
    } else if is_pending && is_after_closing {
        Timing::Late
    } else {
        Timing::Uncertain
    }
}

impl BetTiming {
    pub fn new(position: u64, summary: &RecordSummary, saved: &SavedWrite, attempts: &AttemptTable) -> Self {
        let (first, writes) = attempts.find_first_attempts(saved, summary);
        let other_attempts = writes.iter().map(|write| write.first).collect();
        Self { position, write_id: saved.exchange.write_id, first, other_attempts }
    }

    pub fn get_earliest_time(&self) -> u64 {
        self.other_attempts
            .iter()
            .map(|attempt| attempt.arrival.earliest_us)
            .fold(self.first.arrival.earliest_us, u64::min)
    }

    fn check_timing(&self, draw: &SavedDraw) -> Timing {
        let timing = check_attempt(self.first, draw);
        match self.other_attempts.iter().all(|attempt| check_attempt(*attempt, draw) == timing) {
            _ if self.position <= draw.record.position || self.write_id == draw.record.write.id => {
                Timing::Timely
            }
            true => timing,
            false => Timing::Uncertain,
        }
    }

    /// The position of the first of `draws` for which it is late or, without one, may be.
    pub fn select_draw<'a>(&self, draws: impl Iterator<Item = &'a SavedDraw>) -> Option<u64> {
        let mut uncertain_position = None;
        for draw in draws {
            match self.check_timing(draw) {
                Timing::Late => return Some(draw.record.position),
                Timing::Uncertain => _ = uncertain_position.get_or_insert(draw.record.position),
                Timing::Timely => {}
            }
        }
        uncertain_position
    }
}

impl Bet {
    pub fn add_attempt(&mut self, exchange: &Exchange) {
        if exchange.write_id == self.timing.write_id {
            self.timing.first = self.timing.first.select_earlier(FirstAttempt::new(exchange));
        }
    }

    /// For a bet that may precede the readiness of a draw that has expired.
    pub fn report_expired_draw(&self, report: &mut Report) {
        let (record, name) = (&self.record, FindingName::BetAfterDraw);
        let open_fact =
            Some("whether the bet arrived while a draw was pending, since it was recorded long afterwards");
        report.add_finding((name, open_fact), record.decode_key().as_deref(), |context| {
            let event = format!(
                "The bet at position {} was first sent before an earlier draw on its key was ready",
                record.position
            );
            record.create_finding((name, event, vec![record.position]), None, context)
        });
    }

    /// `None` if it is timely.
    fn check_bet(&self, draw: &SavedDraw, has_other_draw: bool, context: &Context) -> Option<OpenFact> {
        let timing = self.timing.check_timing(draw);
        let arrival_us = self.timing.first.arrival.earliest_us;
        let start_us = arrival_us.saturating_sub(GAP_BACKOFF_US);
        let end_us = draw.get_closing_time().latest_us.saturating_add(ARRIVAL_TOLERANCE_US);
        let may_hide_attempt = context.list_gaps(start_us..end_us).any(|gap| match gap.cause {
            GapCause::Pause => gap.is_open(),
            // An equal bet that is recorded after this one is not among its `other_attempts`.
            _ => !gap.is_revoked() || arrival_us < gap.times_us.end,
        });
        Some(match timing {
            Timing::Timely => return None,
            Timing::Uncertain if check_attempt(self.timing.first, draw) == timing => {
                Some("whether the bet arrived while the draw was pending")
            }
            Timing::Uncertain => Some("whether the bet is the retry of an equal one that was not saved"),
            Timing::Late if draw.is_scheduled_on_demand() => Some(
                "whether the draw is a lottery that still takes bets, since a round on demand is due at once",
            ),
            Timing::Late if may_hide_attempt => {
                Some("whether an earlier attempt found a gateway down, or was never read")
            }
            Timing::Late if context.settings.scope.is_empty() && has_other_draw => Some(
                "whether the bet and the draw belong to one hand, since their key may have several and no scope is set",
            ),
            Timing::Late if identify_scope(&self.record.decode_summary()) != draw.scope => Some(
                "whether the bet and the draw belong to one hand, since only one of them has a pointer of scope",
            ),
            Timing::Late => None,
        })
    }
}

/// One finding has all proven bets on `draw` or, without one, all suspected ones. `has_other_draw` refers to its scope.
pub fn report_late_bets(draw: &SavedDraw, has_other_draw: bool, report: &mut Report) {
    let mut bets = Vec::from_iter(
        draw.get_details()
            .bets
            .iter()
            .filter_map(|bet| Some((bet.check_bet(draw, has_other_draw, report.context)?, bet))),
    );
    if bets.is_empty() && draw.get_details().has_omitted_bets {
        let open_fact = Some(
            "whether it or a later bet on its key, which was not kept under load, arrived while the draw was pending",
        );
        bets.extend(draw.get_details().bets.last().map(|bet| (open_fact, bet)));
    }
    bets.sort_by_key(|(open_fact, bet)| (open_fact.is_some(), bet.record.position));
    let Some(&(open_fact, first)) = bets.first() else { return };
    bets.retain(|(other, _)| other.is_some() == open_fact.is_some());
    let name = FindingName::BetAfterDraw;
    report.add_finding((name, open_fact), first.record.decode_key().as_deref(), |context| {
        let event = format!(
            "The bet at position {} was first sent after the draw at position {} on its key was saved, while that draw was pending",
            first.record.position, draw.record.position
        );
        let is_assumed = open_fact.is_none() && context.settings.scope.is_empty();
        let event = event + if is_assumed { ONE_HAND_ASSUMPTION } else { "" };
        let positions = bets.iter().map(|(_, bet)| bet.record.position).chain([draw.record.position]);
        let finding = first.record.create_finding((name, event, positions.collect()), Some(&draw.record), context);
        draw.complete_finding(finding, first.timing.first.arrival.latest_us, context)
    });
}
