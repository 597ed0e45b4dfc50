//! The layer between a write's parsing and its admission, where faults refuse, hold or mark it.
//!
//! Faults select only the attempts whose idempotency key is new, so a correct retry always ends with a receipt.

use std::sync::Arc;
use std::time::Instant;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use wildgate_api::Problem;
use wildgate_node::{AppEvent, FaultId, LossMode, RECEIPT_TIMEOUT, RequestAction};
use wildgate_server::create_connection_reset;

use super::selection::{RecordSummary, Selection, summarize_records};
use super::{MAX_HELD_BYTES, RequestFaults};
use crate::admission::{ParsedWrite, WriteAdmitter};
use crate::app_observer::list_positions;
use crate::identity::ShortHash;
use crate::write_table::{Admission, SavedWrite, create_overload, create_unknown_outcome};

/// What a held write costs besides its records.
const HOLD_OVERHEAD_BYTES: usize = 2 << 10;

/// Completes when the write is released.
pub(super) type Hold = Shared<BoxFuture<'static, ()>>;

#[derive(Clone, Copy)]
pub(crate) struct LossWindow {
    fault_id: FaultId,
    mode: LossMode,
    end_time: Instant,
}

/// The faults that have selected one attempt.
#[derive(Default)]
struct Selections {
    hold: Option<Hold>,
    hold_fault_id: Option<FaultId>,
    withholding: Option<Selection>,
    leak: Option<Selection>,
    loss: Option<Selection>,
}

impl Selections {
    fn is_empty(&self) -> bool {
        self.hold.is_none() && self.withholding.is_none() && self.leak.is_none() && self.loss.is_none()
    }
}

/// What decides whether an attempt's answer is lost. It exists only while a fault selects writes.
pub(crate) struct AttemptFaults {
    /// The fault that may keep the client from its receipt.
    pub fault_id: Option<FaultId>,
    key_hash: Option<ShortHash>,
    loss: Option<LossWindow>,
}

impl RequestFaults {
    /// `WriteAdmitter::admit_write` with the faults in force. `body` is what `write` was parsed from.
    pub fn admit_write(
        self: &Arc<Self>,
        admitter: &Arc<WriteAdmitter>,
        write: ParsedWrite,
        body: &[u8],
    ) -> Result<(Admission, Option<AttemptFaults>), Problem> {
        if !self.can_affect_writes() {
            return Ok((admitter.admit_write(write)?, None));
        }
        let key_hash = write.get_key_hash();
        let earlier_hold = key_hash.and_then(|key_hash| self.holds.lock().get(&key_hash).cloned());
        let selections = match earlier_hold.is_some() || admitter.is_retry(key_hash)? {
            true => Selections { hold: earlier_hold, ..Selections::default() },
            false => self.select_faults(admitter, &write, &summarize_records(body))?,
        };
        let loss = selections.loss.as_ref().and_then(create_loss_window);
        let fault_id = loss.map(|loss| loss.fault_id).or(selections.hold_fault_id);
        let admission = if selections.is_empty() {
            admitter.admit_write(write)?
        } else {
            // A task of its own, because the write goes on after its client has left.
            let task = tokio::spawn(self.clone().save_write(admitter.clone(), write, selections));
            let result = task.map(|result| result.expect("the runtime outlives its requests"));
            Admission::Deferred(result.boxed().shared())
        };
        Ok((admission, Some(AttemptFaults { fault_id, key_hash, loss })))
    }

    /// Fails if a fault refuses the attempt.
    fn select_faults(
        &self,
        admitter: &WriteAdmitter,
        write: &ParsedWrite,
        records: &[RecordSummary],
    ) -> Result<Selections, Problem> {
        let select_write = |is_relevant| self.selector.select_write(records, is_relevant);
        if let Some(selection) = select_write(|action| matches!(action, RequestAction::RefuseWrite { .. })) {
            admitter.app_observer.observe_deferral(&write.request.records);
            return Err(create_refusal(selection));
        }
        let (hold_fault_id, hold) = self.start_hold(admitter, write, records).unzip();
        Ok(Selections {
            hold,
            hold_fault_id,
            withholding: select_write(|action| matches!(action, RequestAction::WithholdRound { .. })),
            leak: select_write(|action| *action == RequestAction::LeakRound),
            loss: select_write(|action| matches!(action, RequestAction::LoseResponse { .. })),
        })
    }

    fn start_hold(
        &self,
        admitter: &WriteAdmitter,
        write: &ParsedWrite,
        records: &[RecordSummary],
    ) -> Option<(FaultId, Hold)> {
        let selection = self
            .selector
            .select_write(records, |action| matches!(action, RequestAction::HoldWrite { .. }))?;
        let RequestAction::HoldWrite { delay } = selection.action else { return None };
        admitter.app_observer.observe_deferral(&write.request.records);
        let fault_id = selection.confirm_request();
        let hold = self.wait_for_end(fault_id, delay).boxed().shared();
        self.holds.lock().extend(write.get_key_hash().map(|key_hash| (key_hash, hold.clone())));
        Some((fault_id, hold))
    }

    async fn save_write(
        self: Arc<Self>,
        admitter: Arc<WriteAdmitter>,
        write: ParsedWrite,
        selections: Selections,
    ) -> Result<SavedWrite, Problem> {
        let Selections { hold, hold_fault_id, withholding, leak, loss } = selections;
        let key_hash = write.get_key_hash();
        let admission = async {
            if let Some(hold) = hold {
                self.wait_for_release(hold, write.request.count_bytes()).await?;
            }
            // Before the admission: on demand, the draw's commit releases its round.
            if let Some(selection) = &withholding {
                self.operators.send_selection(selection).await;
            }
            let admission = admitter.admit_write(write)?;
            if let Some(selection) = loss {
                self.open_loss_window(key_hash, selection);
            }
            Ok(admission)
        };
        let admission: Result<_, Problem> = admission.await;
        if let Some(key_hash) = key_hash.filter(|_| hold_fault_id.is_some()) {
            self.holds.lock().remove(&key_hash);
        }
        let admission = admission?;
        let mut fault_id = withholding.map(Selection::confirm_request);
        let saved = admission.wait_for_commit().await?;
        if let Some(selection) = leak {
            self.operators.send_selection(&selection).await;
            fault_id.get_or_insert(selection.confirm_request());
        }
        if let Some(fault_id) = fault_id {
            let event = AppEvent::RoundSelected { positions: list_positions(&saved.receipt), fault_id };
            admitter.app_observer.recorder.record_event(event);
        }
        Ok(saved)
    }
}

fn create_refusal(selection: Selection) -> Problem {
    let is_overload =
        selection.action == RequestAction::RefuseWrite { status: StatusCode::TOO_MANY_REQUESTS.as_u16() };
    let detail = format!(
        "fault {} (refuse_write) refused this attempt, which is not saved",
        selection.confirm_request()
    );
    if is_overload { create_overload(detail) } else { Problem::create_unavailable(detail) }
}

fn create_loss_window(selection: &Selection) -> Option<LossWindow> {
    let RequestAction::LoseResponse { mode, retry_window } = selection.action else { return None };
    Some(LossWindow { fault_id: selection.fault_id, mode, end_time: Instant::now() + retry_window })
}

impl RequestFaults {
    async fn wait_for_release(&self, hold: Hold, record_bytes: usize) -> Result<(), Problem> {
        let permit = self.held_bytes.try_acquire_many((record_bytes + HOLD_OVERHEAD_BYTES) as u32);
        let _permit =
            permit.map_err(|_| create_overload(format!("the held writes exceed {MAX_HELD_BYTES} bytes")))?;
        hold.await;
        Ok(())
    }

    fn open_loss_window(&self, key_hash: Option<ShortHash>, selection: Selection) {
        let (mut windows, now) = (self.loss_windows.lock(), Instant::now());
        if windows.len() == windows.capacity() {
            windows.retain(|_, window| {
                window.end_time + RECEIPT_TIMEOUT > now && self.is_in_force(window.fault_id)
            });
        }
        windows.extend(key_hash.zip(create_loss_window(&selection)));
        selection.confirm_request();
    }

    /// Call after the commit, because a retry can arrive before its first attempt is admitted.
    pub fn find_loss(&self, attempt: AttemptFaults, start_time: Instant) -> Option<LossWindow> {
        attempt.loss.or_else(|| {
            let window = self.loss_windows.lock().get(&attempt.key_hash?).copied();
            window.filter(|window| start_time < window.end_time && self.is_in_force(window.fault_id))
        })
    }

    pub async fn withhold_receipt(&self, loss: LossWindow, start_time: Instant) -> Response {
        match loss.mode {
            LossMode::Reset => return create_connection_reset(),
            LossMode::Hang => {
                self.wait_for_end(loss.fault_id, Some(RECEIPT_TIMEOUT.saturating_sub(start_time.elapsed())))
                    .await
            }
            LossMode::GatewayTimeout => {}
        }
        create_unknown_outcome(format!("fault {} (lose_response) lost the answer", loss.fault_id))
            .into_response()
    }
}
