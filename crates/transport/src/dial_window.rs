//! Bounds the first dials that a validator has in flight.
//!
//! If all validators of a large network dial all others at once, the handshakes time out, and each pair connects twice.
//! Through a window, a dial that has become unnecessary while it waited is skipped.
//! See `journal/thousand-validators-on-one-machine.md`.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::{Notify, Semaphore, SemaphorePermit};

/// Of all validators together, which may share one machine.
const NETWORK_SLOT_COUNT: usize = 8_000;
/// A dial continues without its slot after this long, so peers that never answer delay the others only so much.
const SLOT_TIMEOUT: Duration = Duration::from_millis(250);

pub(crate) struct DialWindow {
    slots: Semaphore,
    bypass: Notify,
}

impl DialWindow {
    pub fn new(validator_count: usize) -> Self {
        Self { slots: Semaphore::new(NETWORK_SLOT_COUNT / validator_count), bypass: Notify::new() }
    }

    /// Serves its callers in order. Returns `None` after [`Self::release_waiters`].
    pub async fn acquire_slot(&self) -> Option<SemaphorePermit<'_>> {
        tokio::select! {
            biased;
            permit = self.slots.acquire() => permit.ok(),
            () = self.bypass.notified() => None,
        }
    }

    pub fn release_waiters(&self) {
        self.bypass.notify_waiters();
    }
}

/// Runs `dial`, and frees `slot` at its end or after `SLOT_TIMEOUT`.
pub(crate) async fn run_in_slot<T>(slot: Option<SemaphorePermit<'_>>, dial: impl Future<Output = T>) -> T {
    let mut dial = pin!(dial);
    if let Some(_slot) = slot
        && let Ok(result) = tokio::time::timeout(SLOT_TIMEOUT, &mut dial).await
    {
        return result;
    }
    dial.await
}
