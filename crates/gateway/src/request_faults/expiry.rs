//! `expire_round`: makes a draw's round fall due before the draw is saved.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::body::Bytes;
use tokio::sync::broadcast;
use wildgate_api::Problem;
use wildgate_client::WriteError;
use wildgate_directives::{ExpiryMode, ProvisionalSelection, RequestAction};
use wildgate_node::get_unix_time_ms;
use wildgate_types::Round;

use super::RequestFaults;
use super::selection::Selection;
use crate::admission::{ParsedWrite, WriteAdmitter};
use crate::test_controls::ROUND_CLOSURES_PATH;
use crate::write_table::convert_write_error;

/// On demand, the time from when the status stops offering a round until it is closed. Other tests' draws on it
/// arrive meanwhile; closing it at once would refuse them too.
const CLOSURE_DELAY: Duration = Duration::from_millis(50);
/// A draw on a periodic round that is further ahead is not selected, because its client would get 504.
const MAX_WAIT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What happens to a draw, by the subject of its record.
#[derive(Clone, Copy)]
pub(super) enum DrawEvent {
    Expired(u64),
    Admitted(u64),
}

impl RequestFaults {
    /// New draws are given a later round than this.
    pub fn get_expiring_round(&self) -> Round {
        Round(self.expiring_round.load(Ordering::Relaxed))
    }

    /// Closes an on-demand round at the holder of the write lease, which would otherwise go on admitting draws on it.
    pub async fn close_round(&self, admitter: &WriteAdmitter, round: Round) -> Result<(), Problem> {
        self.expiring_round.fetch_max(round.0, Ordering::Relaxed);
        let path = format!("{ROUND_CLOSURES_PATH}/{round}");
        if let Some(router) = &admitter.router
            && let Some(()) = router.forward_control(admitter, &path, Bytes::new()).await?
        {
            return Ok(());
        }
        tokio::time::sleep(CLOSURE_DELAY).await;
        admitter.client.close_round(round).map_err(convert_write_error)
    }

    /// Confirms `selection` and returns once its first round is due, unless the draw is refused anyway or the fault ends.
    /// The caller must end the returned selection of `withholding` after the draw's admission or refusal.
    pub(super) async fn expire_round(
        &self,
        admitter: &WriteAdmitter,
        write: &mut ParsedWrite,
        selection: &mut Selection,
        withholding: Option<&Selection>,
    ) -> Option<ProvisionalSelection> {
        let (RequestAction::ExpireRound { mode }, Some(&round)) =
            (selection.action, selection.rounds.first())
        else {
            return None;
        };
        let check_draws = || admitter.check_draws(write);
        match check_draws() {
            // Another draw has closed the round, so the app gets the answer of this fault.
            Err(WriteError::PublicRound { .. }) if mode == ExpiryMode::Refuse => {
                selection.confirm_request();
                return None;
            }
            Err(_) => return None,
            Ok(()) => {}
        }
        let due_time_ms =
            admitter.chain_index.read_ledger(|ledger| ledger.get_policy().get_due_time_ms(round));
        if due_time_ms > Some(get_unix_time_ms() + MAX_WAIT.as_millis() as u64) {
            return None;
        }
        let is_expired = || is_due(admitter, round) || (mode == ExpiryMode::Refuse && check_draws().is_err());
        // The round of a late draw would be released before its admission.
        let withholding = withholding.filter(|_| mode == ExpiryMode::Late);
        let provisional = withholding.map(|_| ProvisionalSelection { id: rand::random(), has_ended: false });
        if let Some((withholding, provisional)) = withholding.zip(provisional) {
            self.operators.send_provisional_selection(withholding, provisional).await;
        }
        let make_due = async {
            if due_time_ms.is_none() {
                let Ok(()) = self.close_round(admitter, round).await else { return };
            }
            while !admitter.chain_index.wait_until(is_expired, POLL_INTERVAL).await {}
        };
        tokio::select! {
            () = make_due => {}
            () = self.wait_for_end(selection.fault_id, Some(MAX_WAIT)) => {}
        }
        if is_expired() {
            selection.confirm_request();
        }
        // The draw had an open round when it arrived.
        write.allow_late |= mode == ExpiryMode::Late;
        provisional
    }

    pub(super) async fn end_provisional_selection(
        &self,
        withholding: Option<&Selection>,
        provisional: Option<ProvisionalSelection>,
    ) {
        if let Some((withholding, provisional)) = withholding.zip(provisional) {
            self.operators
                .send_provisional_selection(
                    withholding,
                    ProvisionalSelection { has_ended: true, ..provisional },
                )
                .await;
        }
    }
}

/// Whether the committed chain or the clock has made `round` due.
fn is_due(admitter: &WriteAdmitter, round: Round) -> bool {
    admitter.chain_index.read_ledger(|ledger| ledger.get_due_round(get_unix_time_ms())) >= round
}

/// Completes once no draw on `subjects` that has expired since `events` was subscribed lacks its admission.
///
/// Without this wait, `expire_round` would keep a premature draw from overtaking the write that `hold_write` holds.
pub(super) async fn wait_for_draws(mut events: broadcast::Receiver<DrawEvent>, subjects: BTreeSet<u64>) {
    let mut expired_subjects = BTreeSet::new();
    while !(expired_subjects.is_empty() && events.is_empty()) {
        match events.recv().await {
            Ok(DrawEvent::Expired(subject)) if subjects.contains(&subject) => {
                _ = expired_subjects.insert(subject)
            }
            Ok(DrawEvent::Admitted(subject)) => _ = expired_subjects.remove(&subject),
            Ok(DrawEvent::Expired(_)) => {}
            Err(_) => return,
        }
    }
}
