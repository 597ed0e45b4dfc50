//! Applies the faults that select requests. While none is in force, a request costs one check.

mod operators;
mod selection;
mod streams;
mod writes;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use wildgate_node::{AppRecorder, FaultId, NodeConfig, NodeFaults, RequestAction};

use self::operators::OperatorClient;
use self::selection::RequestSelector;
pub(crate) use self::streams::break_streams;
use self::writes::{Hold, LossWindow};
use crate::identity::ShortHash;

/// The bodies of the writes that wait for a fault's release. Further ones get 429.
const MAX_HELD_BYTES: usize = 128 << 20;

pub(crate) struct RequestFaults {
    faults: watch::Receiver<NodeFaults>,
    selector: Arc<RequestSelector>,
    operators: OperatorClient,
    /// By idempotency key, so that a retry does not overtake its held first attempt.
    holds: Mutex<HashMap<ShortHash, Hold>>,
    held_bytes: Arc<Semaphore>,
    /// By idempotency key.
    loss_windows: Mutex<HashMap<ShortHash, LossWindow>>,
}

impl RequestFaults {
    pub fn new(
        config: &NodeConfig,
        faults: watch::Receiver<NodeFaults>,
        recorder: AppRecorder,
    ) -> reqwest::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            selector: Arc::new(RequestSelector::new(faults.clone(), recorder)),
            faults,
            operators: OperatorClient::new(config)?,
            holds: Mutex::default(),
            held_bytes: Arc::new(Semaphore::new(MAX_HELD_BYTES)),
            loss_windows: Mutex::default(),
        }))
    }

    fn can_affect_writes(&self) -> bool {
        self.faults
            .borrow()
            .requests
            .iter()
            .any(|fault| !matches!(fault.action, RequestAction::BreakStream { .. }))
    }

    fn is_in_force(&self, id: FaultId) -> bool {
        self.faults.borrow().find_request_fault(id).is_some()
    }

    /// Completes after `timeout`, or when the fault ends.
    fn wait_for_end(&self, id: FaultId, timeout: Option<Duration>) -> impl Future<Output = ()> + use<> {
        let (mut faults, timer) = (self.faults.clone(), tokio::time::sleep(timeout.unwrap_or(Duration::MAX)));
        async move {
            tokio::select! {
                _ = faults.wait_for(|faults| faults.find_request_fault(id).is_none()) => {}
                () = timer => {}
            }
        }
    }
}
