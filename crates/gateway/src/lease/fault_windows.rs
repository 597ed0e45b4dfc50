//! The periods in which request faults also affect the retries of a write. The holder of the lease keeps them, so that
//! a client does not escape one through another gateway.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use wildgate_directives::FaultId;
use wildgate_types::ProducerId;

use crate::identity::{RequestIdentity, ShortHash};

/// Beyond this, the open windows end early.
const MAX_WRITE_COUNT: usize = 50_000;

#[derive(Clone, Copy, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub(crate) struct FaultWindow {
    pub fault_id: FaultId,
    /// `u32::MAX` lasts until the fault ends.
    remaining_ms: u32,
}

impl FaultWindow {
    pub fn new(fault_id: FaultId, remaining: Duration) -> Self {
        Self { fault_id, remaining_ms: remaining.as_millis().try_into().unwrap_or(u32::MAX) }
    }

    pub fn get_remaining(self) -> Duration {
        Duration::from_millis(self.remaining_ms.into())
    }
}

struct OpenWindow {
    origin: ProducerId,
    fault_id: FaultId,
    end_time: Instant,
}

/// By the hash of a write's idempotency key, or of its records.
#[derive(Default)]
pub(super) struct FaultWindows(HashMap<ShortHash, Vec<OpenWindow>>);

impl FaultWindows {
    pub fn insert_window(&mut self, hash: ShortHash, origin: ProducerId, window: FaultWindow) {
        let now = Instant::now();
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, windows| windows.iter().any(|window| window.end_time > now));
            if self.0.len() >= MAX_WRITE_COUNT {
                self.0.clear();
            }
        }
        let windows = self.0.entry(hash).or_default();
        windows.retain(|other| other.fault_id != window.fault_id && other.end_time > now);
        windows.push(OpenWindow {
            origin,
            fault_id: window.fault_id,
            end_time: now + window.get_remaining(),
        });
    }

    /// Without those of `gateway`, which has its own.
    pub fn list_windows(&self, identity: RequestIdentity, gateway: ProducerId) -> Vec<FaultWindow> {
        let now = Instant::now();
        let windows = [identity.key_hash, identity.records_hash].map(|hash| self.0.get(&hash));
        (windows.into_iter().flatten().flatten())
            .filter(|window| window.origin != gateway && window.end_time > now)
            .map(|window| FaultWindow::new(window.fault_id, window.end_time - now))
            .collect()
    }
}
