//! `refuse_write`: refuses an attempt, and the same records again within the fault's window.

use std::time::Instant;

use axum::http::StatusCode;
use wildgate_api::Problem;
use wildgate_findings::{MAX_LOOP_INTERVAL, MAX_LOOP_REFUSAL_COUNT};
use wildgate_node::{FaultId, RequestAction};

use super::RequestFaults;
use super::selection::Selection;
use crate::admission::ParsedWrite;
use crate::identity::ShortHash;
use crate::write_table::create_overload;

/// Beyond this, the open windows end early.
const MAX_REFUSAL_WINDOW_COUNT: usize = 50_000;

#[derive(Clone, Copy)]
pub(super) struct RefusalWindow {
    fault_id: FaultId,
    status: u16,
    retry_after_s: u32,
    end_time: Instant,
    /// The idempotency key of the first attempt, while its retries ignore `Retry-After`.
    loop_key_hash: Option<ShortHash>,
    loop_refusal_count: u32,
    last_loop_time: Instant,
}

impl RefusalWindow {
    /// Returns whether the attempt is refused. The window stays open for a number of attempts of a retry loop, so
    /// that its `retry_storm` does not depend on the CPU time that it gets.
    fn add_attempt(&mut self, key_hash: Option<ShortHash>, now: Instant) -> bool {
        self.loop_key_hash.take_if(|_| {
            now >= self.last_loop_time + MAX_LOOP_INTERVAL
                || self.loop_refusal_count == MAX_LOOP_REFUSAL_COUNT
        });
        let is_in_loop = key_hash.is_some() && key_hash == self.loop_key_hash;
        if is_in_loop {
            (self.loop_refusal_count, self.last_loop_time) = (self.loop_refusal_count + 1, now);
        }
        is_in_loop || now < self.end_time
    }

    fn create_problem(self) -> Problem {
        let detail =
            format!("fault {} (refuse_write) refused this attempt, which is not saved", self.fault_id);
        let is_overload = self.status == StatusCode::TOO_MANY_REQUESTS.as_u16();
        let problem = if is_overload { create_overload(detail) } else { Problem::create_unavailable(detail) };
        problem.with_retry_after(self.retry_after_s).with_fault(self.fault_id)
    }
}

impl RequestFaults {
    pub(super) fn refuse_write(&self, write: &ParsedWrite, mut selection: Selection) -> Problem {
        let RequestAction::RefuseWrite { status, retry_after_s, retry_window } = selection.action else {
            unreachable!("a refusal is selected")
        };
        let (fault_id, now) = (selection.confirm_request(), Instant::now());
        let window = RefusalWindow {
            fault_id,
            status,
            retry_after_s,
            end_time: now + retry_window,
            loop_key_hash: write.get_key_hash().filter(|_| retry_after_s > 0),
            loop_refusal_count: 1,
            last_loop_time: now,
        };
        if !retry_window.is_zero() {
            let mut windows = self.refusal_windows.lock();
            if windows.len() == windows.capacity() {
                windows
                    .retain(|_, window| window.end_time.max(window.last_loop_time + MAX_LOOP_INTERVAL) > now);
            }
            if windows.len() >= MAX_REFUSAL_WINDOW_COUNT {
                windows.clear();
            }
            windows.insert(write.hash_records(), window);
        }
        window.create_problem()
    }

    pub(super) fn check_refusal_window(&self, write: &ParsedWrite) -> Result<(), Problem> {
        if self.refusal_windows.lock().is_empty() {
            return Ok(());
        }
        let records_hash = write.hash_records();
        let mut windows = self.refusal_windows.lock();
        let Some(window) = windows.get_mut(&records_hash) else { return Ok(()) };
        let is_refused =
            window.add_attempt(write.get_key_hash(), Instant::now()) && self.is_in_force(window.fault_id);
        if is_refused { Err(window.create_problem()) } else { Ok(()) }
    }
}
