//! The layer between a write's parsing and its admission, where faults refuse, hold or mark it.
//!
//! Faults select only the attempts whose idempotency key is new, so a correct retry always ends with a receipt.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::future::{BoxFuture, OptionFuture, Shared, join_all, select};
use futures::{FutureExt, TryFutureExt};
use tokio::sync::{SemaphorePermit, oneshot};
use wildgate_api::{Problem, Receipt};
use wildgate_directives::{DrawCommit, FaultId, LossMode, RECEIPT_TIMEOUT, RequestAction, TruncationTarget};
use wildgate_http::{create_connection_reset, truncate_response};

use super::expiry::{DrawEvent, wait_for_draws};
use super::late_saves::WriteEvent;
use super::selection::{Candidates, Selection};
use super::summary::{RequestSummary, WriteSubjects};
use super::{MAX_HELD_BYTES, RequestFaults};
use crate::admission::{ParsedWrite, WriteAdmitter};
use crate::identity::ShortHash;
use crate::lease::FaultWindow;
use crate::write_table::{Admission, KeyState, SavedWrite, create_overload, create_unknown_outcome};

/// What a held write costs besides its records.
const HOLD_OVERHEAD_BYTES: usize = 2 << 10;
/// The time beyond its `delay` for which a held write waits for an expired draw on its key.
const MAX_HOLD_EXTENSION: Duration = Duration::from_secs(2);

/// Completes when the write is released.
pub(super) type Hold = Shared<BoxFuture<'static, ()>>;

#[derive(Clone, Copy)]
pub(crate) struct LossWindow {
    pub fault_id: FaultId,
    /// For the `detail` of a 504.
    fault_type: &'static str,
    mode: LossMode,
    /// The part of the receipt that `truncate_response` sends.
    truncation_fraction: Option<f64>,
    end_time: Instant,
    /// For the first retry after `end_time`.
    retry_status: Option<u16>,
    /// Of that retry.
    refusal_status: Option<StatusCode>,
}

impl LossWindow {
    /// It resets the connection of one attempt.
    fn new(fault_id: FaultId) -> Self {
        Self {
            fault_id,
            fault_type: "lose_response",
            mode: LossMode::Reset,
            truncation_fraction: None,
            end_time: Instant::now(),
            retry_status: None,
            refusal_status: None,
        }
    }

    /// `None` for a reset connection.
    pub fn get_status(&self) -> Option<StatusCode> {
        let status = (self.mode != LossMode::Reset).then_some(StatusCode::GATEWAY_TIMEOUT);
        self.refusal_status.or(self.truncation_fraction.map(|_| StatusCode::OK)).or(status)
    }
}

/// An entry of `RequestFaults::selecting_keys`.
struct KeyLock<'a> {
    faults: &'a RequestFaults,
    key_hash: ShortHash,
    _sender: oneshot::Sender<()>,
}

impl Drop for KeyLock<'_> {
    fn drop(&mut self) {
        self.faults.selecting_keys.lock().remove(&self.key_hash);
    }
}

/// The faults that have selected one attempt.
#[derive(Default)]
struct Selections {
    /// Of this attempt, or of an earlier one with its key.
    release: Option<Hold>,
    retry_hold: Option<oneshot::Sender<()>>,
    drop: Option<Selection>,
    /// A `hold_write` or a `save_late`.
    hold: Option<Selection>,
    expiry: Option<Selection>,
    withholding: Option<Selection>,
    leak: Option<Selection>,
    /// A `lose_response` or a `truncate_response`.
    loss: Option<Selection>,
    delay: Option<Selection>,
}

impl Selections {
    fn is_empty(&self) -> bool {
        self.release.is_none()
            && [&self.expiry, &self.withholding, &self.leak, &self.loss, &self.delay, &self.drop]
                .iter()
                .all(|selection| selection.is_none())
    }
}

/// What decides whether an attempt's answer is lost. It exists only while a fault selects writes.
pub(crate) struct AttemptFaults {
    /// The `hold_write` or `save_late` that has selected the attempt.
    pub hold_fault: Option<FaultId>,
    /// The `withhold_round` that has selected the attempt.
    pub round_fault: Option<FaultId>,
    /// The answer that a `drop_request` or a `save_late` gives without waiting for the commit.
    pub early_loss: Option<LossWindow>,
    /// Of a `delay_receipt`.
    pub receipt_delay: Option<(FaultId, Duration)>,
    key_hash: Option<ShortHash>,
    loss: Option<LossWindow>,
}

impl RequestFaults {
    pub fn has_write_fault(&self) -> bool {
        self.has_action(RequestAction::is_about_writes)
    }

    /// Waits for the selection of an earlier attempt with `key_hash`. Later ones then wait until the result is dropped.
    async fn lock_key(&self, key_hash: ShortHash) -> KeyLock<'_> {
        loop {
            let release = match self.selecting_keys.lock().entry(key_hash) {
                Entry::Occupied(entry) => entry.get().clone(),
                Entry::Vacant(entry) => {
                    let (_sender, receiver) = oneshot::channel();
                    entry.insert(receiver.map(drop).boxed().shared());
                    return KeyLock { faults: self, key_hash, _sender };
                }
            };
            release.await;
        }
    }

    /// `WriteAdmitter::admit_write` with the faults in force. `body` is what `write` was parsed from.
    /// It waits only if this attempt, or an earlier one with its key, takes a turn that the controller must commit.
    pub async fn admit_write(
        self: &Arc<Self>,
        admitter: &Arc<WriteAdmitter>,
        write: ParsedWrite,
        headers: &HeaderMap,
        body: &[u8],
    ) -> Result<(Admission, AttemptFaults), Problem> {
        let key_hash = write.get_key_hash();
        let _key_lock = OptionFuture::from(key_hash.map(|key_hash| self.lock_key(key_hash))).await;
        let other_hold = self.continue_windows(admitter, &write);
        let own_hold = key_hash.and_then(|key_hash| self.holds.lock().get(&key_hash).cloned());
        let is_known_to_holder = write.holder_key_state.is_some_and(|state| state != KeyState::New);
        let is_retry = own_hold.is_some() || is_known_to_holder || admitter.is_retry(key_hash)?;
        // A window outlasts the process that held the write, after which another attempt can be admitted.
        let release = own_hold.or(other_hold.filter(|_| !is_retry));
        let (mut selections, subjects) = if is_retry || release.is_some() {
            key_hash.inspect(|key_hash| _ = self.write_events.send(WriteEvent::Retry(*key_hash)));
            (Selections { release, ..Selections::default() }, WriteSubjects::default())
        } else {
            let request = RequestSummary::from_write(write.request.idempotency_key.as_deref(), body)
                .with_client(headers);
            let selections = self.select_faults(admitter, &write, &request).await;
            if selections
                .as_ref()
                .map_or(true, |selections| selections.hold.is_some() || selections.drop.is_some())
            {
                admitter.record_deferral(&write.request.records);
            }
            (selections?, request.list_subjects())
        };
        let loss = selections.loss.as_ref().and_then(create_loss_window);
        let early_loss = selections.drop.as_ref().or(selections.hold.as_ref()).and_then(create_loss_window);
        let receipt_delay = selections.delay.as_ref().and_then(|selection| match selection.action {
            RequestAction::DelayReceipt { delay } => Some((selection.fault_id, delay)),
            _ => None,
        });
        let hold_fault = selections.hold.as_ref().map(|selection| selection.fault_id);
        let round_fault = selections.withholding.as_ref().map(|selection| selection.fault_id);
        let admission = if selections.is_empty() {
            let has_subjects = !subjects.records.is_empty();
            let (admission, decision) = self.admit_and_announce(admitter, write, subjects)?;
            let mut decision = Box::pin(decision);
            if has_subjects && decision.as_mut().now_or_never().is_none() {
                tokio::spawn(decision);
            }
            admission
        } else if let Some(selection) = &mut selections.drop {
            let detail = format!("fault {} (drop_request) dropped the attempt", selection.confirm_request());
            Admission::Deferred(std::future::ready(Err(create_unknown_outcome(detail))).boxed().shared())
        } else {
            // A task of its own, because the write goes on after its client has left.
            let task = tokio::spawn(self.clone().save_write(admitter.clone(), write, selections, subjects));
            let result = task.map(|result| result.expect("the runtime outlives its requests"));
            Admission::Deferred(result.boxed().shared())
        };
        Ok((admission, AttemptFaults { hold_fault, round_fault, early_loss, receipt_delay, key_hash, loss }))
    }

    /// Applies the windows that other gateways have opened for earlier attempts, if their faults target this one too.
    /// Returns the release of such a `hold_write`.
    fn continue_windows(&self, admitter: &WriteAdmitter, write: &ParsedWrite) -> Option<Hold> {
        let (identity, mut release) = (write.identity?, None);
        let kept_windows = admitter.router.as_ref()?.list_windows(identity, admitter.gateway);
        for window in write.fault_windows.iter().chain(&kept_windows) {
            let (fault_id, remaining) = (window.fault_id, window.get_remaining());
            let action = self.faults.borrow().find_request_fault(fault_id).map(|fault| fault.action);
            match action {
                Some(RequestAction::HoldWrite { .. }) => {
                    release = Some(self.wait_for_end(fault_id, Some(remaining)).boxed().shared());
                }
                Some(RequestAction::LoseResponse { mode, .. }) => {
                    let end_time = Instant::now() + remaining;
                    self.insert_loss_window(
                        identity.key_hash,
                        LossWindow { mode, end_time, ..LossWindow::new(fault_id) },
                    );
                }
                Some(action) => self.continue_refusals(identity.records_hash, fault_id, action, remaining),
                None => {}
            }
        }
        release
    }

    /// Fails if a fault refuses the attempt.
    async fn select_faults(
        &self,
        admitter: &WriteAdmitter,
        write: &ParsedWrite,
        request: &RequestSummary<'_>,
    ) -> Result<Selections, Problem> {
        use RequestAction::{DropRequest, RefuseWrite};
        self.check_refusal_window(write)?;
        for candidates in self.selector.list_candidates(request) {
            if let drop @ Some(_) = candidates.select_request(|action| action == DropRequest).await {
                return Ok(Selections { drop, ..Selections::default() });
            }
            if let Some(selection) =
                candidates.select_request(|action| matches!(action, RefuseWrite { .. })).await
            {
                return Err(self.refuse_write(admitter, write, selection).await);
            }
            let selections = self.select_for_admission(write.get_key_hash(), candidates).await;
            if let Some(Selection { fault_id, action: RequestAction::HoldWrite { delay }, .. }) =
                selections.hold
            {
                share_window(admitter, write.get_key_hash(), fault_id, delay.unwrap_or(Duration::MAX)).await;
            }
            if !selections.is_empty() {
                return Ok(selections);
            }
        }
        Ok(Selections::default())
    }

    async fn select_for_admission(
        &self,
        key_hash: Option<ShortHash>,
        candidates: Candidates<'_>,
    ) -> Selections {
        use RequestAction::{
            DelayReceipt, ExpireRound, HoldWrite, LeakRound, LoseResponse, SaveLate, WithholdRound,
        };
        let mut hold =
            candidates.select_request(|action| matches!(action, HoldWrite { .. } | SaveLate { .. })).await;
        let expiry = candidates.select_request(|action| matches!(action, ExpireRound { .. })).await;
        // The answer of a `save_late` leaves no receipt to lose or delay.
        let has_receipt = !hold.as_ref().is_some_and(|selection| matches!(selection.action, SaveLate { .. }));
        let select_receipt = |is_relevant: fn(RequestAction) -> bool| {
            OptionFuture::from(has_receipt.then(|| candidates.select_request(is_relevant)))
                .map(Option::flatten)
        };
        let loss = select_receipt(|action| {
            matches!(action, LoseResponse { .. }) || action.truncates(TruncationTarget::Receipt)
        })
        .await;
        let withholding = candidates.select_request(|action| matches!(action, WithholdRound { .. })).await;
        let leak = candidates.select_request(|action| action == LeakRound).await;
        let delay = select_receipt(|action| matches!(action, DelayReceipt { .. })).await;
        let waiting_key = key_hash.filter(|_| hold.is_some() || expiry.is_some() || loss.is_some());
        Selections {
            release: hold
                .as_mut()
                .and_then(|hold| self.start_hold(hold).or_else(|| self.start_late_save(key_hash, hold))),
            retry_hold: waiting_key.map(|key_hash| self.hold_retries(key_hash)),
            drop: None,
            hold,
            expiry,
            withholding,
            leak,
            loss,
            delay,
        }
    }

    fn start_hold(&self, selection: &mut Selection) -> Option<Hold> {
        let RequestAction::HoldWrite { delay } = selection.action else { return None };
        let fault_id = selection.confirm_request();
        let draws = wait_for_draws(self.draw_events.subscribe(), selection.subjects.clone());
        let (end, extended_end) = (
            self.wait_for_end(fault_id, delay),
            self.wait_for_end(fault_id, delay.map(|delay| delay + MAX_HOLD_EXTENSION)),
        );
        Some(select(end.then(|()| draws).boxed(), extended_end.boxed()).map(drop).boxed().shared())
    }

    /// Makes the retries of a write wait until the result is dropped.
    fn hold_retries(&self, key_hash: ShortHash) -> oneshot::Sender<()> {
        let (sender, receiver) = oneshot::channel();
        self.holds.lock().insert(key_hash, receiver.map(drop).boxed().shared());
        sender
    }

    /// The future has the decision of the lease holder. Once that has queued the write, it tells the writes that wait for it.
    fn admit_and_announce(
        self: &Arc<Self>,
        admitter: &Arc<WriteAdmitter>,
        write: ParsedWrite,
        subjects: WriteSubjects,
    ) -> Result<(Admission, impl Future<Output = Result<(), Problem>> + use<>), Problem> {
        let ((sender, signal), faults) = (oneshot::channel(), self.clone());
        let admission = admitter.admit_write(write, Some(sender))?;
        let decision = admission.clone().wait_until_queued(signal).map_ok(move |()| {
            subjects
                .draws
                .iter()
                .for_each(|subject| _ = faults.draw_events.send(DrawEvent::Admitted(*subject)));
            let _ = faults.write_events.send(WriteEvent::Admitted(subjects.records));
        });
        Ok((admission, decision))
    }

    async fn save_write(
        self: Arc<Self>,
        admitter: Arc<WriteAdmitter>,
        mut write: ParsedWrite,
        selections: Selections,
        subjects: WriteSubjects,
    ) -> Result<SavedWrite, Problem> {
        let Selections {
            release,
            retry_hold,
            hold,
            mut expiry,
            mut withholding,
            mut leak,
            mut loss,
            mut delay,
            ..
        } = selections;
        let (key_hash, mut provisional) = (write.get_key_hash(), None);
        let admission = async {
            let byte_count = write.request.count_bytes();
            let permit = (release.is_some() || expiry.is_some())
                .then(|| self.reserve_held_bytes(byte_count))
                .transpose()?;
            if let Some(release) = release {
                release.await;
            }
            if let Some(selection) = &mut expiry {
                selection
                    .subjects
                    .iter()
                    .for_each(|subject| _ = self.draw_events.send(DrawEvent::Expired(*subject)));
                provisional = self.expire_round(&admitter, &mut write, selection, withholding.as_ref()).await;
            }
            drop(permit);
            let selections =
                withholding.iter().chain(&delay).filter(|selection| !selection.rounds.is_empty());
            write.selected_rounds =
                selections.map(|selection| (selection.fault_id, selection.rounds.clone())).collect();
            let round_hold = admitter.hold_selected_rounds(&write);
            let (admission, decision) = self.admit_and_announce(&admitter, write, subjects)?;
            decision.await?;
            if let Some(selection) = &mut loss {
                self.open_loss_window(key_hash, selection);
            }
            Ok((admission, round_hold))
        };
        let admission: Result<_, Problem> = admission.await;
        if let Some((key_hash, _retry_hold)) = key_hash.zip(retry_hold) {
            self.holds.lock().remove(&key_hash);
        }
        if admission.is_err() {
            self.end_provisional_selection(withholding.as_ref(), provisional).await;
            // The client's next request may go to another gateway.
            let selections = [&mut expiry, &mut withholding, &mut leak, &mut loss, &mut delay];
            join_all(selections.into_iter().flatten().map(Selection::return_turn)).await;
        }
        let (admission, round_hold) = admission?;
        for selection in withholding.iter().chain(&delay).filter(|_| round_hold.is_some()) {
            self.operators.send_selection(selection, None).await;
        }
        drop(round_hold);
        self.end_provisional_selection(withholding.as_ref(), provisional).await;
        withholding.as_mut().map(Selection::confirm_request);
        if let Some(Selection {
            fault_id, action: RequestAction::LoseResponse { retry_window, .. }, ..
        }) = loss
        {
            share_window(&admitter, key_hash, fault_id, retry_window).await;
        }
        let saved = admission.wait_for_commit().await?;
        for selection in leak.iter_mut().chain(&mut delay) {
            let block_hash = admitter
                .chain_index
                .read_ledger(|ledger| ledger.find_uncovered_block_hash(saved.receipt.height));
            self.operators.send_selection(selection, Some(DrawCommit { block_hash })).await;
            selection.confirm_request();
        }
        for selection in [hold, expiry, withholding, leak, loss, delay].into_iter().flatten() {
            selection.record_receipt(&saved.receipt);
        }
        Ok(saved)
    }
}

/// Makes a fault affect the retries with `hash` at the other gateways too, for `duration`.
pub(super) async fn share_window(
    admitter: &WriteAdmitter,
    hash: Option<ShortHash>,
    fault_id: FaultId,
    duration: Duration,
) {
    if let Some((router, hash)) = admitter.router.as_ref().zip(hash).filter(|_| !duration.is_zero()) {
        router.open_window(admitter, hash, FaultWindow::new(fault_id, duration)).await;
    }
}

fn create_loss_window(selection: &Selection) -> Option<LossWindow> {
    let loss = LossWindow::new(selection.fault_id);
    match selection.action {
        RequestAction::LoseResponse { mode, retry_window, retry_status } => {
            Some(LossWindow { mode, retry_status, end_time: loss.end_time + retry_window, ..loss })
        }
        RequestAction::TruncateResponse { .. } => {
            Some(LossWindow { truncation_fraction: Some(selection.get_truncation_fraction()), ..loss })
        }
        RequestAction::SaveLate { .. } => {
            Some(LossWindow { fault_type: "save_late", mode: LossMode::GatewayTimeout, ..loss })
        }
        RequestAction::DropRequest => Some(loss),
        _ => None,
    }
}

impl RequestFaults {
    fn reserve_held_bytes(&self, record_bytes: usize) -> Result<SemaphorePermit<'_>, Problem> {
        let permit = self.held_bytes.try_acquire_many((record_bytes + HOLD_OVERHEAD_BYTES) as u32);
        permit.map_err(|_| create_overload(format!("the held writes exceed {MAX_HELD_BYTES} bytes")))
    }

    fn open_loss_window(&self, key_hash: Option<ShortHash>, selection: &mut Selection) {
        if let Some((key_hash, window)) = key_hash.zip(create_loss_window(selection)) {
            self.insert_loss_window(key_hash, window);
        }
        selection.confirm_request();
    }

    fn insert_loss_window(&self, key_hash: ShortHash, window: LossWindow) {
        let get_expiry = |window: &LossWindow| {
            self.is_in_force(window.fault_id).then(|| window.end_time + RECEIPT_TIMEOUT)
        };
        self.loss_windows.lock().create_entry(key_hash, get_expiry).insert_entry(window);
    }

    /// Call after the commit, because a retry can arrive before its first attempt is admitted.
    pub fn find_loss(
        &self,
        attempt: AttemptFaults,
        saved: SavedWrite,
        start_time: Instant,
    ) -> Option<LossWindow> {
        attempt.loss.or_else(|| {
            let mut windows = self.loss_windows.lock();
            let window = windows
                .get_window_mut(attempt.key_hash?)
                .filter(|window| self.is_in_force(window.fault_id))?;
            // A refusal would tell the app that the attempt is not saved.
            if start_time < window.end_time || saved.is_new {
                return Some(*window);
            }
            let refusal_status = StatusCode::from_u16(window.retry_status.take()?).ok();
            Some(LossWindow { refusal_status, ..*window })
        })
    }

    /// Completes after the `delay` of a `delay_receipt`, or when that fault ends.
    pub async fn delay_receipt(&self, fault_id: FaultId, delay: Duration) {
        self.wait_for_end(fault_id, Some(delay)).await
    }

    pub async fn withhold_receipt(
        &self,
        loss: LossWindow,
        start_time: Instant,
        receipt: Option<Receipt>,
    ) -> Response {
        if let Some(status) = loss.refusal_status {
            let detail = format!("fault {} (lose_response) refused this attempt", loss.fault_id);
            return Problem::new(status, detail).with_retry_after(0).into_response();
        }
        if let Some(fraction) = loss.truncation_fraction {
            return truncate_response(Json(receipt).into_response(), loss.fault_id, fraction);
        }
        match loss.mode {
            LossMode::Reset => return create_connection_reset(),
            LossMode::Hang => {
                self.wait_for_end(loss.fault_id, Some(RECEIPT_TIMEOUT.saturating_sub(start_time.elapsed())))
                    .await
            }
            LossMode::GatewayTimeout => {}
        }
        create_unknown_outcome(format!("fault {} ({}) lost the answer", loss.fault_id, loss.fault_type))
            .into_response()
    }
}
