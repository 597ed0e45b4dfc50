//! `save_late`: answers 504 at once, and admits the write only when the app acts on that answer.

use std::collections::BTreeSet;

use futures::FutureExt;
use futures::future::select;
use tokio::sync::broadcast;
use wildgate_directives::RequestAction;

use super::RequestFaults;
use super::selection::Selection;
use super::writes::Hold;
use crate::identity::ShortHash;

#[derive(Clone)]
pub(super) enum WriteEvent {
    /// An attempt with this idempotency key waits for an earlier one.
    Retry(ShortHash),
    /// A write with records on these subjects is admitted.
    Admitted(BTreeSet<u64>),
}

impl RequestFaults {
    /// Completes at the write's retry, after another write on one of its keys, or after the fault's `delay`.
    pub(super) fn start_late_save(
        &self,
        key_hash: Option<ShortHash>,
        selection: &mut Selection,
    ) -> Option<Hold> {
        let RequestAction::SaveLate { delay } = selection.action else { return None };
        let trigger = wait_for_trigger(self.write_events.subscribe(), key_hash, selection.subjects.clone());
        let end = self.wait_for_end(selection.confirm_request(), Some(delay));
        Some(select(trigger.boxed(), end.boxed()).map(drop).boxed().shared())
    }
}

async fn wait_for_trigger(
    mut events: broadcast::Receiver<WriteEvent>,
    key_hash: Option<ShortHash>,
    subjects: BTreeSet<u64>,
) {
    // A receiver that has lagged may have missed its trigger, so an error releases the write too.
    while let Ok(event) = events.recv().await {
        match event {
            WriteEvent::Retry(hash) if Some(hash) == key_hash => return,
            WriteEvent::Admitted(others) if !others.is_disjoint(&subjects) => return,
            _ => {}
        }
    }
}
