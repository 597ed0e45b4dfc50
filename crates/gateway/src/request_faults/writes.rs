//! The path of a write while a fault that selects writes is in force.
//!
//! Faults select only the attempts whose idempotency key is new, so a correct retry always ends with a receipt.

use std::sync::Arc;
use std::time::Instant;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use wildgate_api::{Problem, Receipt};
use wildgate_node::{AppEvent, FaultId, LossCause, LossMode, RECEIPT_TIMEOUT, RequestAction};
use wildgate_server::create_connection_reset;

use super::selection::{RecordSummary, Selection, summarize_records};
use super::{MAX_HELD_BYTES, RequestFaults};
use crate::app_observer::list_positions;
use crate::identity::ShortHash;
use crate::state::Gateway;
use crate::write_route::{WriteRequest, deliver_answer, limit_wait};
use crate::write_table::{Admission, create_overload, create_unknown_outcome};

/// What a held write costs besides its body.
const HOLD_OVERHEAD_BYTES: usize = 2 << 10;

/// Completes when the write is released.
pub(super) type Hold = Shared<BoxFuture<'static, ()>>;

#[derive(Clone, Copy)]
pub(super) struct LossWindow {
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

#[derive(Clone)]
struct SavedWrite {
    receipt: Receipt,
    /// Of concurrent attempts with a new key, only the admission shows which one is the first.
    is_new: bool,
}

pub(crate) async fn answer_write(
    gateway: &Arc<Gateway>,
    request: WriteRequest,
    start_time: Instant,
) -> Result<Response, Problem> {
    let (faults, observer) = (&gateway.request_faults, &gateway.app_observer);
    let (key, key_hash) = (request.key.clone(), request.key.as_deref().map(ShortHash::hash_key));
    let earlier_hold = key_hash.and_then(|key_hash| faults.holds.lock().get(&key_hash).cloned());
    let is_retry = earlier_hold.is_some()
        || key_hash.map_or(Ok(false), |key_hash| gateway.writes.lock().contains_key(key_hash))?;
    let selections = match is_retry {
        true => Selections { hold: earlier_hold, ..Selections::default() },
        false => select_faults(gateway, &request)?,
    };
    let loss = selections.loss.as_ref().and_then(create_loss_window);
    let fault_id = loss.map(|loss| loss.fault_id).or(selections.hold_fault_id);
    // A task of its own, because the write goes on after its client has left.
    let task = tokio::spawn(save_write(gateway.clone(), request, selections));
    let result = task.map(|result| result.expect("the runtime outlives its requests")).shared();
    let get_new_receipt =
        |result: Result<SavedWrite, _>| result.ok().filter(|saved| saved.is_new).map(|saved| saved.receipt);
    let mut watch =
        observer.watch_attempt(key.as_deref(), || Some(result.clone().map(get_new_receipt).boxed()));
    watch.iter_mut().for_each(|watch| watch.cause = fault_id.map(LossCause::Fault));

    let saved = limit_wait(result).await;
    if let (Ok(SavedWrite { is_new: false, .. }), Some(watch)) = (&saved, &mut watch) {
        watch.mark_as_retry();
    }
    let answer = saved.map(|saved| saved.receipt);
    // Only now, because a retry can arrive before its first attempt is admitted.
    let loss = loss.or_else(|| faults.find_loss_window(key_hash?, start_time));
    if let (Ok(receipt), Some(loss)) = (&answer, loss) {
        watch.iter().for_each(|watch| watch.mark_order(receipt));
        return Ok(faults.withhold_receipt(loss, start_time).await);
    }
    deliver_answer(gateway, answer, watch, start_time).await
}

/// Fails if a fault refuses the attempt.
fn select_faults(gateway: &Gateway, request: &WriteRequest) -> Result<Selections, Problem> {
    let (faults, records) = (&gateway.request_faults, summarize_records(&request.body));
    let select_write = |is_relevant| faults.selector.select_write(&records, is_relevant);
    if let Some(selection) = select_write(|action| matches!(action, RequestAction::RefuseWrite { .. })) {
        gateway.app_observer.observe_deferral(&request.body);
        return Err(create_refusal(selection));
    }
    let (hold_fault_id, hold) = start_hold(gateway, request, &records)?.unzip();
    Ok(Selections {
        hold,
        hold_fault_id,
        withholding: select_write(|action| matches!(action, RequestAction::WithholdRound { .. })),
        leak: select_write(|action| *action == RequestAction::LeakRound),
        loss: select_write(|action| matches!(action, RequestAction::LoseResponse { .. })),
    })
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

fn start_hold(
    gateway: &Gateway,
    request: &WriteRequest,
    records: &[RecordSummary],
) -> Result<Option<(FaultId, Hold)>, Problem> {
    let faults = &gateway.request_faults;
    let selection =
        faults.selector.select_write(records, |action| matches!(action, RequestAction::HoldWrite { .. }));
    let Some(selection @ Selection { action: RequestAction::HoldWrite { delay }, .. }) = selection else {
        return Ok(None);
    };
    gateway.app_observer.observe_deferral(&request.body);
    let fault_id = selection.confirm_request();
    let hold = faults.wait_for_end(fault_id, delay).boxed().shared();
    faults.holds.lock().extend(request.key.as_deref().map(|key| (ShortHash::hash_key(key), hold.clone())));
    Ok(Some((fault_id, hold)))
}

fn create_loss_window(selection: &Selection) -> Option<LossWindow> {
    let RequestAction::LoseResponse { mode, retry_window } = selection.action else { return None };
    Some(LossWindow { fault_id: selection.fault_id, mode, end_time: Instant::now() + retry_window })
}

async fn save_write(
    gateway: Arc<Gateway>,
    request: WriteRequest,
    selections: Selections,
) -> Result<SavedWrite, Problem> {
    let Selections { hold, hold_fault_id, withholding, leak, loss } = selections;
    let (faults, key_hash) = (&gateway.request_faults, request.key.as_deref().map(ShortHash::hash_key));
    let admission = async {
        if let Some(hold) = hold {
            faults.wait_for_release(hold, request.body.len()).await?;
        }
        // Before the admission: on demand, the draw's commit releases its round.
        if let Some(selection) = &withholding {
            faults.operators.send_selection(selection).await;
        }
        let admission = request.admit_write(&gateway)?;
        if let Some(selection) = loss {
            faults.open_loss_window(key_hash, selection);
        }
        Ok(admission)
    };
    let admission: Result<_, Problem> = admission.await;
    if let Some(key_hash) = key_hash.filter(|_| hold_fault_id.is_some()) {
        faults.holds.lock().remove(&key_hash);
    }
    drop(request);
    let admission = admission?;
    let mut fault_id = withholding.map(Selection::confirm_request);
    let is_new = matches!(admission, Admission::New(_));
    let receipt = admission.receive_receipt().await?;
    if let Some(selection) = leak {
        faults.operators.send_selection(&selection).await;
        fault_id.get_or_insert(selection.confirm_request());
    }
    if let Some(fault_id) = fault_id {
        gateway
            .app_observer
            .recorder
            .record_event(AppEvent::RoundSelected { positions: list_positions(&receipt), fault_id });
    }
    Ok(SavedWrite { receipt, is_new })
}

impl RequestFaults {
    async fn wait_for_release(&self, hold: Hold, body_bytes: usize) -> Result<(), Problem> {
        let permit = self.held_bytes.try_acquire_many((body_bytes + HOLD_OVERHEAD_BYTES) as u32);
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

    fn find_loss_window(&self, key_hash: ShortHash, start_time: Instant) -> Option<LossWindow> {
        let window = self.loss_windows.lock().get(&key_hash).copied();
        window.filter(|window| start_time < window.end_time && self.is_in_force(window.fault_id))
    }

    async fn withhold_receipt(&self, loss: LossWindow, start_time: Instant) -> Response {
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
