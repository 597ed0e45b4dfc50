//! The layer between a write's parsing and its admission, where faults refuse, hold or mark it.
//!
//! Faults select only the attempts whose idempotency key is new, so a correct retry always ends with a receipt.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, select};
use tokio::sync::{SemaphorePermit, oneshot};
use wildgate_api::Problem;
use wildgate_findings::Observation;
use wildgate_node::{FaultId, LossMode, RECEIPT_TIMEOUT, RequestAction};
use wildgate_server::create_connection_reset;

use super::expiry::{DrawEvent, wait_for_draws};
use super::selection::Selection;
use super::summary::RequestSummary;
use super::{MAX_HELD_BYTES, RequestFaults};
use crate::admission::{ParsedWrite, WriteAdmitter};
use crate::app_observer::HoldFault;
use crate::identity::ShortHash;
use crate::write_table::{Admission, SavedWrite, create_overload, create_unknown_outcome};

/// What a held write costs besides its records.
const HOLD_OVERHEAD_BYTES: usize = 2 << 10;
/// The time beyond its `delay` for which a held write waits for an expired draw on its key.
const MAX_HOLD_EXTENSION: Duration = Duration::from_secs(2);

/// Completes when the write is released.
pub(super) type Hold = Shared<BoxFuture<'static, ()>>;

#[derive(Clone, Copy)]
pub(crate) struct LossWindow {
    pub fault_id: FaultId,
    pub mode: LossMode,
    end_time: Instant,
}

/// The faults that have selected one attempt.
#[derive(Default)]
struct Selections {
    /// Of this attempt, or of an earlier one with its key.
    release: Option<Hold>,
    retry_hold: Option<oneshot::Sender<()>>,
    hold: Option<Selection>,
    expiry: Option<Selection>,
    withholding: Option<Selection>,
    leak: Option<Selection>,
    loss: Option<Selection>,
}

impl Selections {
    fn is_empty(&self) -> bool {
        self.release.is_none()
            && [&self.expiry, &self.withholding, &self.leak, &self.loss]
                .iter()
                .all(|selection| selection.is_none())
    }
}

/// What decides whether an attempt's answer is lost. It exists only while a fault selects writes.
pub(crate) struct AttemptFaults {
    pub hold: Option<HoldFault>,
    /// The `withhold_round` that has selected the attempt.
    pub round_fault: Option<FaultId>,
    /// Of the deferrals that `hold` has added.
    pub held_fingerprints: Vec<u64>,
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
        if !self.has_action(|action| !action.is_about_reads()) {
            return Ok((admitter.admit_write(write)?, None));
        }
        let key_hash = write.get_key_hash();
        let release = key_hash.and_then(|key_hash| self.holds.lock().get(&key_hash).cloned());
        let mut held_fingerprints = Vec::new();
        let (selections, draw_subjects) = if release.is_some() || admitter.is_retry(key_hash)? {
            (Selections { release, ..Selections::default() }, Vec::new())
        } else {
            let request = RequestSummary::from_write(write.request.idempotency_key.as_deref(), body);
            let selections = self.select_faults(&write, &request);
            if selections.as_ref().map_or(true, |selections| selections.hold.is_some()) {
                held_fingerprints = admitter.record_deferral(request.idempotency_key, &write.request.records);
            }
            (selections?, request.list_draw_subjects())
        };
        let loss = selections.loss.as_ref().and_then(create_loss_window);
        let hold = selections.hold.as_ref().and_then(|selection| match selection.action {
            RequestAction::HoldWrite { delay } => Some((selection.fault_id, delay)),
            _ => None,
        });
        let round_fault = selections.withholding.as_ref().map(|selection| selection.fault_id);
        let admission = if selections.is_empty() {
            self.admit_draws(admitter, write, &draw_subjects)?
        } else {
            // A task of its own, because the write goes on after its client has left.
            let task =
                tokio::spawn(self.clone().save_write(admitter.clone(), write, selections, draw_subjects));
            let result = task.map(|result| result.expect("the runtime outlives its requests"));
            Admission::Deferred(result.boxed().shared())
        };
        Ok((admission, Some(AttemptFaults { hold, round_fault, held_fingerprints, key_hash, loss })))
    }

    /// Fails if a fault refuses the attempt.
    fn select_faults(&self, write: &ParsedWrite, request: &RequestSummary) -> Result<Selections, Problem> {
        use RequestAction::{ExpireRound, HoldWrite, LeakRound, LoseResponse, RefuseWrite, WithholdRound};
        self.check_refusal_window(write)?;
        for candidates in self.selector.list_candidates(request) {
            if let Some(selection) = candidates.select_request(|action| matches!(action, RefuseWrite { .. }))
            {
                return Err(self.refuse_write(write, selection));
            }
            let mut hold = candidates.select_request(|action| matches!(action, HoldWrite { .. }));
            let expiry = candidates.select_request(|action| matches!(action, ExpireRound { .. }));
            let waiting_key = write.get_key_hash().filter(|_| hold.is_some() || expiry.is_some());
            let selections = Selections {
                retry_hold: waiting_key.map(|key_hash| self.hold_retries(key_hash)),
                release: hold.as_mut().and_then(|selection| self.start_hold(selection)),
                hold,
                expiry,
                withholding: candidates.select_request(|action| matches!(action, WithholdRound { .. })),
                leak: candidates.select_request(|action| action == LeakRound),
                loss: candidates.select_request(|action| matches!(action, LoseResponse { .. })),
            };
            if !selections.is_empty() {
                return Ok(selections);
            }
        }
        Ok(Selections::default())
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

    fn admit_draws(
        &self,
        admitter: &WriteAdmitter,
        write: ParsedWrite,
        draw_subjects: &[u64],
    ) -> Result<Admission, Problem> {
        let admission = admitter.admit_write(write)?;
        draw_subjects.iter().for_each(|subject| _ = self.draw_events.send(DrawEvent::Admitted(*subject)));
        Ok(admission)
    }

    async fn save_write(
        self: Arc<Self>,
        admitter: Arc<WriteAdmitter>,
        mut write: ParsedWrite,
        selections: Selections,
        draw_subjects: Vec<u64>,
    ) -> Result<SavedWrite, Problem> {
        let Selections { release, retry_hold, hold, mut expiry, mut withholding, mut leak, mut loss } =
            selections;
        let key_hash = write.get_key_hash();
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
                self.expire_round(&admitter, &mut write, selection, withholding.as_ref()).await;
            }
            drop(permit);
            // On demand the draw's commit would release its round, so that stays open until the operators withhold it.
            let round_hold = withholding
                .as_ref()
                .map(|selection| admitter.client.hold_rounds(selection.rounds.iter().copied().collect()));
            let admission = self.admit_draws(&admitter, write, &draw_subjects)?;
            if let Some(selection) = &mut loss {
                self.open_loss_window(key_hash, selection);
            }
            Ok((admission, round_hold))
        };
        let admission: Result<_, Problem> = admission.await;
        if let Some((key_hash, _retry_hold)) = key_hash.zip(retry_hold) {
            self.holds.lock().remove(&key_hash);
        }
        let (admission, round_hold) = admission?;
        if let Some(selection) = &withholding {
            self.operators.send_selection(selection, None).await;
        }
        drop(round_hold);
        let fault_id = withholding.as_mut().map(Selection::confirm_request);
        let saved = admission.wait_for_commit().await?;
        if let Some(selection) = &mut leak {
            self.operators.send_selection(selection, Some(saved.receipt.height)).await;
            selection.confirm_request();
        }
        if let Some(fault_id) = fault_id {
            admitter
                .app_observer
                .record_observation(Observation::RoundWithheld { receipt: saved.receipt, fault_id });
        }
        for selection in [hold, expiry, withholding, leak, loss].into_iter().flatten() {
            selection.record_receipt(&saved.receipt);
        }
        Ok(saved)
    }
}

fn create_loss_window(selection: &Selection) -> Option<LossWindow> {
    let RequestAction::LoseResponse { mode, retry_window } = selection.action else { return None };
    Some(LossWindow { fault_id: selection.fault_id, mode, end_time: Instant::now() + retry_window })
}

impl RequestFaults {
    fn reserve_held_bytes(&self, record_bytes: usize) -> Result<SemaphorePermit<'_>, Problem> {
        let permit = self.held_bytes.try_acquire_many((record_bytes + HOLD_OVERHEAD_BYTES) as u32);
        permit.map_err(|_| create_overload(format!("the held writes exceed {MAX_HELD_BYTES} bytes")))
    }

    fn open_loss_window(&self, key_hash: Option<ShortHash>, selection: &mut Selection) {
        let (mut windows, now) = (self.loss_windows.lock(), Instant::now());
        if windows.len() == windows.capacity() {
            windows.retain(|_, window| {
                window.end_time + RECEIPT_TIMEOUT > now && self.is_in_force(window.fault_id)
            });
        }
        windows.extend(key_hash.zip(create_loss_window(selection)));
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
