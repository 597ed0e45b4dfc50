//! One saved draw, and how the app waited for it.
//!
//! `redraw`: while a draw was pending and overdue, the app saved another with its scope, kind and parameters. It is
//! suspected unless the app has stopped requesting the first.
//!
//! `abandoned_draw`: the app waited for an overdue draw, and never got its outcome. It is always suspected, since the
//! outcome may come from an export.

use std::sync::Arc;

use wildgate_trace::{Delivery, Draw, FaultEffect, FaultId, RecordSummary};

use super::bets::Bet;
use super::context::Context;
use super::exchange::{Bounds, End, Exchange};
use super::report::{Description, MISSING_ENTRIES, OpenFact, Report};
use super::{ARRIVAL_TOLERANCE_US, MILLISECOND_US, RETRY_PERIOD_US, SECOND_US};
use crate::{Finding, FindingName};

/// A draw is overdue this long after it is saved and its round is due, or half as long once the next round is due.
pub(super) const OVERDUE_US: u64 = 2 * SECOND_US;
/// An app that keeps waiting pauses for up to this, or for twice its longest pause.
const MIN_WAIT_PAUSE_US: u64 = 2 * SECOND_US;
/// A gateway notices a disconnect within this time.
pub(super) const DISCONNECT_DELAY_US: u64 = SECOND_US;

/// A saved record, with the request that saved it.
#[derive(Clone)]
pub(super) struct LoggedRecord {
    pub exchange: Arc<Exchange>,
    pub index: usize,
    pub position: u64,
    pub height: u64,
}

impl LoggedRecord {
    pub fn get_summary(&self) -> &RecordSummary {
        &self.exchange.list_records()[self.index]
    }

    pub fn get_draw(&self) -> &Draw {
        self.get_summary().draw.as_ref().expect("only a record with a draw is stored as one")
    }

    /// A finding on this record, which follows `earlier`.
    pub fn create_finding(
        &self,
        mut finding: (FindingName, String, Vec<u64>),
        earlier: &[&Self],
        context: &Context,
    ) -> Finding {
        let records = earlier.iter().copied().chain([self]);
        finding.2.sort_unstable();
        Description {
            name: finding.0,
            event: finding.1,
            positions: finding.2,
            fault: None,
            subject: (&self.exchange, Some(self.get_summary())),
            records: records
                .map(|record| (Some((record.position, record.height)), record.get_summary()))
                .collect(),
            other_requests: earlier.iter().map(|record| &*record.exchange).collect(),
        }
        .create_finding(context)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Readiness {
    pub time: Bounds,
    /// `u64::MAX` if only a response has shown it.
    pub height: u64,
}

/// A draw that may replace an earlier one.
pub(super) struct Successor {
    pub record: LoggedRecord,
    /// Of its first attempt, and of the earliest attempt whose retry it may be.
    pub arrival: Bounds,
    pub earliest_us: u64,
    pub overdue_us: u64,
}

#[derive(Default)]
pub(super) struct Waits {
    pub open_count: u32,
    /// The last request by position that has ended.
    pub last: Option<Arc<Exchange>>,
    /// The last time at which the app has certainly wanted the outcome, by any route.
    pub requested_us: u64,
    pub longest_pause_us: u64,
    pub has_outcome: bool,
}

pub(super) struct SavedDraw {
    pub record: LoggedRecord,
    /// From this time a bet is late: the draw is saved and, if it is scheduled, due.
    pub closing_time: Bounds,
    pub is_scheduled: bool,
    pub readiness: Option<Readiness>,
    pub bets: Vec<Bet>,
    pub round_due_us: Option<u64>,
    /// From this time it is saved and its round is due.
    pub due_us: u64,
    pub fault: Option<FaultId>,
    pub waits: Waits,
    pub successor: Option<Successor>,
}

impl SavedDraw {
    pub fn new(record: LoggedRecord, commit_time: Bounds, receipt_delay_ms: u32, is_scheduled: bool) -> Self {
        let due_in_us = record.get_draw().timing.due_in_ms.map(|ms| ms.saturating_mul(1_000));
        let round_due_us = due_in_us.map(|us| record.exchange.time_us.saturating_add_signed(us));
        // `delay_receipt` moves the boundary away from both a timely bet and one that follows the receipt.
        let saved_time = commit_time.add_offset(i64::from(receipt_delay_ms) * 500);
        let due_us = saved_time.latest_us.max(round_due_us.unwrap_or(0));
        let closing_time = match is_scheduled {
            true => Bounds { earliest_us: due_us.saturating_sub(MILLISECOND_US), latest_us: due_us },
            false => saved_time,
        };
        let (readiness, bets, fault, waits, successor) = Default::default();
        Self {
            record,
            closing_time,
            is_scheduled,
            readiness,
            bets,
            round_due_us,
            due_us,
            fault,
            waits,
            successor,
        }
    }

    /// The latest time at which it became ready.
    pub fn get_ready_time(&self) -> u64 {
        self.readiness.map_or(u64::MAX, |readiness| readiness.time.latest_us)
    }

    /// A draw whose round was ready before it was saved waits only for its cutoff, which no entry dates.
    pub fn may_wait_for_cutoff(&self) -> bool {
        !self.waits.has_outcome
            && self.readiness.is_some_and(|readiness| readiness.height <= self.record.height)
    }

    /// It is pending at `time`, and may stay so until a response says otherwise.
    pub fn extend_wait(&mut self, time: Bounds) {
        let time = Bounds { latest_us: time.latest_us.saturating_add(RETRY_PERIOD_US), ..time };
        self.readiness = self.readiness.map(|readiness| Readiness { time, ..readiness });
    }

    pub fn add_successor(&mut self, second: &SavedDraw, arrival: Bounds, earliest_us: u64) {
        let [first_draw, second_draw] = [&self.record, &second.record].map(LoggedRecord::get_draw);
        let is_same_operation = self.record.exchange.shares_operation(&second.record.exchange);
        if second_draw.round <= first_draw.round
            || second_draw.parameter_hash != first_draw.parameter_hash
            || second.record.get_summary().kind != self.record.get_summary().kind
            || second.record.exchange.write_id == self.record.exchange.write_id
            || is_same_operation == Some(false)
        {
            return;
        }
        let next_due_us =
            self.round_due_us.zip(second.round_due_us).map_or(u64::MAX, |(first_us, second_us)| {
                first_us + second_us.saturating_sub(first_us) / (second_draw.round - first_draw.round)
            });
        let overdue_us = next_due_us
            .clamp(self.due_us.saturating_add(OVERDUE_US / 2), self.due_us.saturating_add(OVERDUE_US));
        let ready_us = self.get_ready_time();
        let may_be_overdue = arrival.latest_us.min(ready_us) >= overdue_us
            && earliest_us.saturating_add(ARRIVAL_TOLERANCE_US).min(arrival.latest_us) < ready_us;
        // If the app has requested the draw since its successor, it may give up on it with this one.
        let is_replaceable =
            self.successor.as_ref().is_none_or(|known| self.waits.requested_us > known.arrival.latest_us);
        if is_replaceable && (may_be_overdue || is_same_operation == Some(true)) {
            self.successor =
                Some(Successor { record: second.record.clone(), arrival, earliest_us, overdue_us });
        }
    }

    /// The time until which the app may be pausing between two requests for this draw, if it sent one at `time_us`.
    fn compute_pause_end(&self, time_us: u64, context: &Context) -> u64 {
        let node = self.waits.last.as_ref().unwrap_or(&self.record.exchange).node;
        context.compute_pause_end(
            node,
            time_us,
            self.waits.longest_pause_us.saturating_mul(2).max(MIN_WAIT_PAUSE_US),
        )
    }

    /// `None` if the app's next requests decide it.
    pub fn judge_redraw(
        &self,
        successor: &Successor,
        has_second_outcome: bool,
        report: &mut Report,
    ) -> Option<OpenFact> {
        let Successor { record: second, arrival, earliest_us, overdue_us } = successor;
        if self.record.exchange.shares_operation(&second.exchange) == Some(true) {
            return Some(None);
        }
        let (waits, context) = (&self.waits, report.context);
        let last_end = waits.last.as_ref().and_then(|last| last.end.get());
        let is_ended_by_exit = |end: &End| {
            end.time_us > arrival.latest_us && end.time_us.saturating_add(DISCONNECT_DELAY_US) > report.now_us
        };
        let open_fact = if *earliest_us < *overdue_us
            || self.readiness.is_some_and(|readiness| readiness.time.earliest_us < arrival.latest_us)
        {
            "whether the first draw was pending and overdue when the second was first sent"
        } else if waits.requested_us > arrival.latest_us
            || waits.open_count > 0
            || (report.is_final && last_end.is_some_and(is_ended_by_exit))
        {
            "whether the app uses the first draw, which was requested afterwards"
        } else if waits.last.is_none() && self.record.get_draw().data_hash != second.get_draw().data_hash {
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
            report.add_undecided(FindingName::Redraw, second.get_summary().key.as_deref());
            return report
                .is_final
                .then_some(Some("whether the app would have requested the first draw again"));
        };
        if waits.open_count > 0 && report.now_us < arrival.latest_us.saturating_add(DISCONNECT_DELAY_US) {
            report.add_undecided(FindingName::Redraw, second.get_summary().key.as_deref());
        }
        Some(Some(open_fact))
    }

    pub fn may_be_abandoned(&self) -> bool {
        let end_us = self.waits.last.as_ref().and_then(|last| last.end.get()).map_or(0, |end| end.time_us);
        let ready_us = self.get_ready_time();
        !self.waits.has_outcome
            && end_us.max(self.waits.requested_us).min(ready_us) >= self.due_us.saturating_add(OVERDUE_US)
    }

    /// Returns whether it is abandoned.
    pub fn report_abandonment(&self, report: &mut Report) -> bool {
        let end_us = self.waits.requested_us.saturating_add(DISCONNECT_DELAY_US);
        let has_stopped =
            || self.waits.open_count == 0 && report.now_us >= self.compute_pause_end(end_us, report.context);
        let is_abandoned = self.may_be_abandoned() && (report.is_final || has_stopped());
        if is_abandoned {
            let (record, name) = (&self.record, FindingName::AbandonedDraw);
            let open_fact = Some("whether the app got the outcome in another way, or resumes its wait later");
            report.add_finding((name, open_fact), record.get_summary().key.as_deref(), |context| {
                let event = format!(
                    "The app waited for the overdue draw at position {}, and never got its outcome",
                    record.position
                );
                let finding = record.create_finding((name, event, vec![record.position]), &[], context);
                self.complete_finding(finding, end_us, context)
            });
        }
        is_abandoned
    }

    /// Adds the last wait, and the fault that kept the draw overdue until `time_us`.
    pub fn complete_finding(&self, mut finding: Finding, time_us: u64, context: &Context) -> Finding {
        finding.requests.extend(self.waits.last.iter().flat_map(|last| last.list_entries()));
        finding.requests.sort_by_key(|entry| entry.time_us);
        if time_us >= self.due_us.saturating_add(OVERDUE_US / 2) {
            let fault = self.fault.and_then(|id| context.describe_fault(id));
            finding.fault =
                fault.or_else(|| context.find_fault(FaultEffect::DelaysRounds, self.due_us..time_us));
        }
        finding
    }
}
