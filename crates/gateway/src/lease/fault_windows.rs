//! The periods in which request faults also affect the retries of a write. The holder of the lease keeps them, so that
//! a client does not escape one through another gateway.

use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use wildgate_directives::FaultId;
use wildgate_types::ProducerId;

use crate::identity::{RequestIdentity, ShortHash};
use crate::window_map::WindowMap;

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

#[derive(Default)]
pub(super) struct FaultWindows(WindowMap<Vec<OpenWindow>>);

impl FaultWindows {
    pub fn insert_window(&mut self, hash: ShortHash, origin: ProducerId, window: FaultWindow) {
        let now = Instant::now();
        // The holder does not know whether a fault that targets only other gateways has ended.
        let get_expiry = |windows: &Vec<OpenWindow>| windows.iter().map(|window| window.end_time).max();
        let windows = self.0.create_entry(hash, get_expiry).or_insert_with(|| Vec::with_capacity(1));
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
        let windows = [identity.key_hash, identity.records_hash].map(|hash| self.0.get_window(hash));
        (windows.into_iter().flatten().flatten())
            .filter(|window| window.origin != gateway && window.end_time > now)
            .map(|window| FaultWindow::new(window.fault_id, window.end_time - now))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::window_map::tests::hash_index;

    #[test]
    fn open_window_outlasts_those_of_many_later_writes() {
        let mut windows = FaultWindows::default();
        for index in 0..120_000 {
            windows.insert_window(hash_index(index), ProducerId(1), FaultWindow::new(1, Duration::MAX));
        }
        let identity = RequestIdentity { key_hash: hash_index(0), records_hash: ShortHash::hash_records([]) };
        assert_eq!(windows.list_windows(identity, ProducerId(0)).len(), 1);
    }
}
