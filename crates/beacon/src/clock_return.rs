//! Decides when a producer may reopen the rounds that a brief step of its clock has closed.
//!
//! A value needs two of the three operators, so the rounds are not public if two have not followed the step. An operator
//! that restarts follows it at once and reports only on its present process, so only the reports on a connection
//! from before the step count.

use std::time::Duration;

use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{OperatorIndex, Round};

use crate::RoundPolicy;
use crate::cutoff_vote::OPERATOR_QUORUM;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The *confirmed* time is the wall clock without the steps forward that a running operator does not follow yet.
#[derive(Default)]
pub struct ClockReturnDetector {
    max_unix_ms: u64,
    max_confirmed_ms: u64,
    /// Present while `max_unix_ms` exceeds `max_confirmed_ms`.
    step: Option<UnconfirmedStep>,
}

#[derive(Default)]
struct UnconfirmedStep {
    has_returned: bool,
    /// That of the requests since the return. A report that repeats it was built after the return.
    request_id: Option<u64>,
    has_reconnected: [bool; OPERATOR_COUNT],
    /// By operator: after the return, its highest due round was not ahead of the confirmed time.
    has_current_report: [bool; OPERATOR_COUNT],
    poll_time: Duration,
}

impl ClockReturnDetector {
    /// Returns the highest confirmed time, once per step, when the rounds after it may reopen.
    /// `confirmed_ms` must have been read after `unix_ms`.
    pub fn detect_return(&mut self, policy: RoundPolicy, unix_ms: u64, confirmed_ms: u64) -> Option<u64> {
        self.max_unix_ms = self.max_unix_ms.max(unix_ms);
        self.max_confirmed_ms = self.max_confirmed_ms.max(confirmed_ms);
        policy.get_time_parameters()?;
        if self.max_unix_ms <= self.max_confirmed_ms {
            self.step = None;
            return None;
        }
        let step = self.step.get_or_insert_default();
        if unix_ms > confirmed_ms {
            (step.has_returned, step.request_id, step.has_current_report) = (false, None, [false; _]);
            return None;
        }
        step.has_returned = true;
        let report_count = (0..OPERATOR_COUNT)
            .filter(|&index| step.has_current_report[index] && !step.has_reconnected[index])
            .count();
        (report_count >= OPERATOR_QUORUM).then(|| {
            (self.max_unix_ms, self.step) = (self.max_confirmed_ms, None);
            self.max_confirmed_ms
        })
    }

    /// `detect_return` must have had a time that was read after `operator` connected.
    pub fn record_connection(&mut self, operator: OperatorIndex) {
        if let Some(step) = &mut self.step {
            step.has_reconnected[operator.to_usize()] = true;
        }
    }

    /// `round` is the `max_due_round` in a reply of `operator`.
    pub fn record_report(
        &mut self,
        policy: RoundPolicy,
        operator: OperatorIndex,
        request_id: u64,
        round: Round,
    ) {
        if let Some(step) = self.step.as_mut().filter(|step| step.request_id == Some(request_id)) {
            step.has_current_report[operator.to_usize()] =
                Some(round) <= policy.get_margin_round(self.max_confirmed_ms);
        }
    }

    /// The `send_time_us` of a request for the operators' reports, if one is due at `now`.
    pub fn poll_report_request(&mut self, now: Duration) -> Option<u64> {
        let step = self.step.as_mut().filter(|step| step.poll_time <= now)?;
        step.poll_time = now + POLL_INTERVAL;
        step.has_returned.then(|| *step.request_id.get_or_insert(now.as_micros() as u64))
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.step.as_ref().map(|step| step.poll_time)
    }
}
