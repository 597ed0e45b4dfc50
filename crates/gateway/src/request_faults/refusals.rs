//! `refuse_write`: refuses an attempt, and the same records again within the fault's window.

use std::time::{Duration, Instant};

use axum::http::StatusCode;
use wildgate_api::Problem;
use wildgate_directives::{FaultId, MAX_LOOP_DURATION, RequestAction};

use super::RequestFaults;
use super::retry_loops::RefusedAttempt;
use super::selection::Selection;
use super::writes::share_window;
use crate::admission::{ParsedWrite, WriteAdmitter};
use crate::identity::ShortHash;
use crate::write_table::create_overload;

#[derive(Clone, Copy)]
pub(super) struct RefusalWindow {
    fault_id: FaultId,
    status: u16,
    retry_after_s: u32,
    end_time: Instant,
    /// A retry loop is refused beyond `end_time`, so that its `retry_storm` does not depend on its share of the CPU.
    loop_end_time: Instant,
}

impl RefusalWindow {
    fn create_problem(self) -> Problem {
        let detail =
            format!("fault {} (refuse_write) refused this attempt, which is not saved", self.fault_id);
        let is_overload = self.status == StatusCode::TOO_MANY_REQUESTS.as_u16();
        let problem = if is_overload { create_overload(detail) } else { Problem::create_unavailable(detail) };
        problem.with_retry_after(self.retry_after_s).with_fault(self.fault_id)
    }
}

impl RequestFaults {
    pub(super) async fn refuse_write(
        &self,
        admitter: &WriteAdmitter,
        write: &ParsedWrite,
        mut selection: Selection,
    ) -> Problem {
        let RequestAction::RefuseWrite { status, retry_after_s, retry_window } = selection.action else {
            unreachable!("a refusal is selected")
        };
        let (fault_id, now) = (selection.confirm_request(), Instant::now());
        let window = RefusalWindow {
            fault_id,
            status,
            retry_after_s,
            end_time: now + retry_window,
            loop_end_time: if retry_after_s > 0 { now + MAX_LOOP_DURATION } else { now },
        };
        if !retry_window.is_zero() {
            self.insert_refusal_window(write.hash_records(), window);
            let records_hash = write.identity.map(|identity| identity.records_hash);
            share_window(admitter, records_hash, fault_id, retry_window).await;
        }
        window.create_problem()
    }

    /// Continues the window of another gateway for `remaining`.
    pub(super) fn continue_refusals(
        &self,
        records_hash: ShortHash,
        fault_id: FaultId,
        action: RequestAction,
        remaining: Duration,
    ) {
        if let RequestAction::RefuseWrite { status, retry_after_s, .. } = action {
            let end_time = Instant::now() + remaining;
            let window = RefusalWindow { fault_id, status, retry_after_s, end_time, loop_end_time: end_time };
            self.insert_refusal_window(records_hash, window);
        }
    }

    fn insert_refusal_window(&self, records_hash: ShortHash, window: RefusalWindow) {
        let get_expiry = |window: &RefusalWindow| {
            self.is_in_force(window.fault_id).then(|| window.end_time.max(window.loop_end_time))
        };
        self.refusal_windows.lock().create_entry(records_hash, get_expiry).insert_entry(window);
    }

    /// Returns `problem`, with a longer `Retry-After` if it is a fault's refusal of a retry loop.
    pub fn extend_refusal(&self, problem: Problem, key_hash: Option<ShortHash>, connection: u64) -> Problem {
        let (Some(key_hash), Some(fault_id), Some(retry_after_s @ 1..)) =
            (key_hash, problem.fault_id, problem.get_retry_after_s())
        else {
            return problem;
        };
        let attempt = RefusedAttempt { fault_id, retry_after_s, connection, time: Instant::now() };
        problem.with_retry_after(self.retry_loops.lock().add_attempt(key_hash, attempt))
    }

    pub(super) fn check_refusal_window(&self, write: &ParsedWrite) -> Result<(), Problem> {
        if self.refusal_windows.lock().is_empty() {
            return Ok(());
        }
        let records_hash = write.hash_records();
        let Some(window) = self.refusal_windows.lock().get_window(records_hash).copied() else {
            return Ok(());
        };
        let (key, now) = (write.get_key_hash(), Instant::now());
        let is_in_loop = |key| self.retry_loops.lock().is_in_loop(key, now);
        let is_refused = (now < window.end_time || now < window.loop_end_time && key.is_some_and(is_in_loop))
            && self.is_in_force(window.fault_id);
        if is_refused { Err(window.create_problem()) } else { Ok(()) }
    }
}
