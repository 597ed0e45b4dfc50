//! One saved draw, and how the app waited for it.
//!
//! `redraw`: while a draw was pending and overdue, the app saved another with its scope, kind and parameters. It is
//! suspected unless the app has stopped requesting the first.
//!
//! `abandoned_draw`: the app waited for an overdue draw, and never got its outcome. It is always suspected, since the
//! outcome may come from an export.

use std::num::NonZero;
use std::sync::Arc;

use wildgate_trace::{Delivery, Draw, FaultEffect, FaultId, RecordSummary, SmolStr};

use super::bets::Bet;
use super::logged_record::LoggedRecord;
use super::scopes::{ScopeTable, identify_draw_group};
use crate::checker::context::Context;
use crate::checker::exchange::{Bounds, End, Exchange};
use crate::checker::report::{MISSING_ENTRIES, OpenFact, Report};
use crate::checker::{ARRIVAL_TOLERANCE_US, MILLISECOND_US, SECOND_US, hash_value};
use crate::{Finding, FindingName};

/// A draw is overdue this long after it is saved and its round is due, or half as long once the next round is due.
const OVERDUE_US: u64 = 2 * SECOND_US;
/// An app that keeps waiting pauses for up to this, or for twice its longest pause.
const MIN_WAIT_PAUSE_US: u64 = 2 * SECOND_US;
/// A gateway notices a disconnect within this time.
pub const DISCONNECT_DELAY_US: u64 = SECOND_US;

#[derive(Clone, Copy)]
pub struct Readiness {
    pub time: Bounds,
    /// `u64::MAX` if only a response has shown it.
    pub height: u64,
}

impl Readiness {
    pub fn select_earlier(self, other: Self) -> Self {
        Self { time: self.time.select_earlier(other.time), height: self.height.min(other.height) }
    }

    pub fn is_after(self, other: Self) -> bool {
        self.time.latest_us > other.time.latest_us
    }
}

/// A draw that may replace an earlier one.
pub struct Successor {
    pub record: LoggedRecord,
    pub round: u64,
    /// Of its first attempt, and of the earliest attempt whose retry it may be.
    pub arrival: Bounds,
    pub earliest_us: u64,
    pub overdue_us: u64,
}

/// The requests for a draw by its position.
pub struct Waits {
    pub open_count: u32,
    /// The last one that has ended.
    pub last: Option<Arc<Exchange>>,
    pub longest_pause_us: u64,
}

/// What most draws under load lack.
pub struct DrawDetails {
    pub bets: Vec<Bet>,
    /// Further bets that may be late were not kept.
    pub has_omitted_bets: bool,
    pub fault: Option<FaultId>,
    pub waits: Waits,
    pub successor: Option<Successor>,
}

/// An outage keeps hundreds of thousands of these pending.
pub struct SavedDraw {
    pub record: LoggedRecord,
    pub scope: Option<u64>,
    /// See `identify_draw_group`.
    scope_group: Option<u64>,
    /// Of its kind and parameters.
    shape_hash: u64,
    /// Lets a filtered read pass over most draws without decoding them.
    pub key_hash: u32,
    pub round: u64,
    round_due_us: Option<NonZero<u64>>,
    pub is_scheduled: bool,
    pub readiness: Option<Readiness>,
    /// The last time at which the app has certainly wanted the outcome, by any route.
    pub requested_us: u64,
    pub has_outcome: bool,
    pub details: Option<Box<DrawDetails>>,
}

pub fn hash_key(key: &Option<SmolStr>) -> u32 {
    hash_value(key) as u32
}

impl Waits {
    pub fn get_last_end(&self) -> Option<&End> {
        self.last.as_ref()?.end.get()
    }
}

impl DrawDetails {
    const fn new() -> Self {
        let waits = Waits { open_count: 0, last: None, longest_pause_us: 0 };
        Self { bets: Vec::new(), has_omitted_bets: false, fault: None, waits, successor: None }
    }
}

impl SavedDraw {
    /// `draw` is that of `summary`, and `request_us` the time of its entry.
    pub fn new(
        record: LoggedRecord,
        summary: &RecordSummary,
        draw: &Draw,
        scope: Option<u64>,
        request_us: u64,
        is_scheduled: bool,
    ) -> Self {
        let round_due_us =
            draw.timing.due_in_ms.map(|ms| request_us.saturating_add_signed(ms.saturating_mul(1_000)));
        Self {
            record,
            scope,
            scope_group: identify_draw_group(summary),
            shape_hash: hash_value((&summary.kind, draw.parameter_hash)),
            key_hash: hash_key(&summary.key),
            round: draw.round,
            round_due_us: round_due_us.and_then(|time_us| NonZero::new(time_us.max(1))),
            is_scheduled,
            readiness: None,
            requested_us: 0,
            has_outcome: false,
            details: None,
        }
    }

    pub fn get_details(&self) -> &DrawDetails {
        static EMPTY_DETAILS: DrawDetails = DrawDetails::new();
        self.details.as_deref().unwrap_or(&EMPTY_DETAILS)
    }

    pub fn edit_details(&mut self) -> &mut DrawDetails {
        self.details.get_or_insert_with(|| Box::new(DrawDetails::new()))
    }

    /// Half of a `delay_receipt`, which is away from both the commit and what follows the receipt.
    pub fn get_receipt_margin(&self) -> u64 {
        u64::from(self.record.write.receipt_delay_ms) * MILLISECOND_US / 2
    }

    /// From this time it has been saved for `margin_us` and its round is due.
    fn compute_due_time(&self, margin_us: u64) -> u64 {
        let saved_us = self.record.write.saved_time.latest_us.saturating_add(margin_us);
        saved_us.max(self.round_due_us.map_or(0, NonZero::get))
    }

    /// From this time the app can expect the outcome.
    fn get_due_time(&self) -> u64 {
        self.compute_due_time(self.get_receipt_margin())
    }

    /// Its round is far ahead, as that of a lottery is, but rounds on demand make that round due at once.
    pub fn is_scheduled_on_demand(&self) -> bool {
        self.is_scheduled && self.round_due_us.is_none()
    }

    /// From this time a bet is late: the draw is saved and, if it is scheduled, due.
    pub fn get_closing_time(&self) -> Bounds {
        let due_us = self.compute_due_time(0);
        match self.is_scheduled {
            true => Bounds { earliest_us: due_us.saturating_sub(MILLISECOND_US), latest_us: due_us },
            false => self.record.write.saved_time,
        }
    }

    pub fn may_have_finding(&self) -> bool {
        !self.get_details().bets.is_empty()
            || self.get_details().successor.is_some()
            || self.may_be_abandoned()
    }

    /// The latest time at which it became ready.
    pub fn get_ready_time(&self) -> u64 {
        self.readiness.map_or(u64::MAX, |readiness| readiness.time.latest_us)
    }

    /// The earliest of several reports counts.
    pub fn mark_ready(&mut self, readiness: Readiness, scopes: &mut ScopeTable) {
        if self.readiness.is_none() {
            for scope in self.list_scopes() {
                scopes.mark_ready(scope, self.record.position, readiness.time.latest_us);
            }
        }
        self.readiness = Some(self.readiness.map_or(readiness, |known| known.select_earlier(readiness)));
    }

    /// Those under which a bet finds it.
    pub fn list_scopes(&self) -> impl Iterator<Item = u64> + use<> {
        self.scope.into_iter().chain(self.scope_group)
    }

    pub fn add_successor(&mut self, second: &SavedDraw, arrival: Bounds, earliest_us: u64) {
        if second.round <= self.round || second.shape_hash != self.shape_hash {
            return;
        }
        let is_same_operation = self.record.shares_operation(&second.record.write.operation);
        if second.record.write.id == self.record.write.id || is_same_operation == Some(false) {
            return;
        }
        let next_due_us =
            self.round_due_us.zip(second.round_due_us).map_or(u64::MAX, |(first_us, second_us)| {
                first_us.get() + second_us.get().saturating_sub(first_us.get()) / (second.round - self.round)
            });
        let overdue_us = next_due_us.clamp(
            self.get_due_time().saturating_add(OVERDUE_US / 2),
            self.get_due_time().saturating_add(OVERDUE_US),
        );
        let ready_us = self.get_ready_time();
        let may_be_overdue = arrival.latest_us.min(ready_us) >= overdue_us
            && earliest_us.saturating_add(ARRIVAL_TOLERANCE_US).min(arrival.latest_us) < ready_us;
        // If the app has requested the draw since its successor, it may give up on it with this one.
        let is_replaceable = self
            .get_details()
            .successor
            .as_ref()
            .is_none_or(|known| self.requested_us > known.arrival.latest_us);
        if is_replaceable && (may_be_overdue || is_same_operation == Some(true)) {
            self.edit_details().successor = Some(Successor {
                record: second.record.clone(),
                round: second.round,
                arrival,
                earliest_us,
                overdue_us,
            });
        }
    }

    /// The time until which the app may be pausing between two requests for this draw, if it sent one at `time_us`.
    fn compute_pause_end(&self, time_us: u64, context: &Context) -> u64 {
        let node = self
            .get_details()
            .waits
            .last
            .as_ref()
            .map_or_else(|| self.record.decode_exchange().node, |last| last.node);
        context.compute_pause_end(
            node,
            time_us,
            self.get_details().waits.longest_pause_us.saturating_mul(2).max(MIN_WAIT_PAUSE_US),
        )
    }

    /// `None` if the app's next requests decide it. `value_request_us` is the time of its last request for the beacon value.
    pub fn check_redraw(
        &self,
        successor: &Successor,
        has_second_outcome: bool,
        value_request_us: u64,
        report: &mut Report,
    ) -> Option<OpenFact> {
        let Successor { record: second, arrival, earliest_us, overdue_us, .. } = successor;
        if self.record.shares_operation(&second.write.operation) == Some(true) {
            let is_used = self.has_outcome
                || self.get_details().waits.open_count > 0
                || value_request_us > arrival.latest_us;
            let open_fact =
                "whether its operation needs both draws, since the first was not overdue and is still used";
            return Some((is_used && earliest_us < overdue_us).then_some(open_fact));
        }
        let (waits, context) = (&self.get_details().waits, report.context);
        let last_end = waits.get_last_end();
        let decode_data_hash =
            |record: &LoggedRecord| record.decode_summary().draw.map(|draw| draw.data_hash);
        let is_ended_by_exit = |end: &End| {
            end.time_us > arrival.latest_us && end.time_us.saturating_add(DISCONNECT_DELAY_US) > report.now_us
        };
        let open_fact = if *earliest_us < *overdue_us
            || self.readiness.is_some_and(|readiness| readiness.time.earliest_us < arrival.latest_us)
        {
            "whether the first draw was pending and overdue when the second was first sent"
        } else if self.requested_us > arrival.latest_us
            || waits.open_count > 0
            || (report.is_final && last_end.is_some_and(is_ended_by_exit))
        {
            "whether the app uses the first draw, which was requested afterwards"
        } else if value_request_us > arrival.latest_us {
            "whether the app computes the first outcome from its beacon value, which was requested afterwards"
        } else if waits.last.is_none() && decode_data_hash(&self.record) != decode_data_hash(second) {
            "whether the two draws have one purpose, since their data differs"
        } else if last_end.is_some_and(|end| end.response.delivery == Delivery::Unknown) {
            "whether the app was still waiting for the first draw after its half-close"
        } else if context.may_lack_entries(arrival.earliest_us..u64::MAX) {
            MISSING_ENTRIES
        } else if report.now_us >= self.compute_pause_end(arrival.latest_us, context)
            || (report.is_final && has_second_outcome)
        {
            return Some(None);
        } else {
            report.add_undecided(FindingName::Redraw, second.decode_key().as_deref());
            return report
                .is_final
                .then_some(Some("whether the app would have requested the first draw again"));
        };
        if waits.open_count > 0 && report.now_us < arrival.latest_us.saturating_add(DISCONNECT_DELAY_US) {
            report.add_undecided(FindingName::Redraw, second.decode_key().as_deref());
        }
        Some(Some(open_fact))
    }

    pub fn may_be_abandoned(&self) -> bool {
        let end_us = self.get_details().waits.get_last_end().map_or(0, |end| end.time_us);
        let ready_us = self.get_ready_time();
        let request_us = end_us.max(self.requested_us).min(ready_us);
        !self.has_outcome && request_us >= self.get_due_time().saturating_add(OVERDUE_US)
    }

    pub fn report_abandonment(&self, report: &mut Report) {
        let end_us = self.requested_us.saturating_add(DISCONNECT_DELAY_US);
        let has_stopped = || {
            self.get_details().waits.open_count == 0
                && report.now_us >= self.compute_pause_end(end_us, report.context)
        };
        if self.may_be_abandoned() && (report.is_final || has_stopped()) {
            let (record, name) = (&self.record, FindingName::AbandonedDraw);
            let open_fact = Some("whether the app got the outcome in another way, or resumes its wait later");
            report.add_finding((name, open_fact), record.decode_key().as_deref(), |context| {
                let event = format!(
                    "The app waited for the overdue draw at position {}, and never got its outcome",
                    record.position
                );
                let finding = record.create_finding((name, event, vec![record.position]), None, context);
                self.complete_finding(finding, end_us, context)
            });
        }
    }

    /// Adds the last wait, and the fault that kept the draw overdue until `time_us`.
    pub fn complete_finding(&self, mut finding: Finding, time_us: u64, context: &Context) -> Finding {
        finding.requests.extend(self.get_details().waits.last.iter().flat_map(|last| last.list_entries()));
        finding.requests.sort_by_key(|entry| entry.time_us);
        if time_us >= self.get_due_time().saturating_add(OVERDUE_US / 2) {
            let fault = self.get_details().fault.and_then(|id| context.describe_fault(id));
            finding.fault =
                fault.or_else(|| context.find_fault(FaultEffect::DelaysRounds, self.get_due_time()..time_us));
        }
        finding
    }
}
