//! Applies the faults that select requests. While none is in force, a request costs one check.

mod expiry;
mod lagged_responses;
mod late_saves;
mod operators;
mod read_lag;
mod reads;
mod refusals;
mod retry_loops;
mod selection;
mod shared_counters;
mod streams;
mod summary;
mod writes;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::Context as _;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, broadcast, watch};
use wildgate_directives::{FaultId, NodeFaults, RequestAction};
use wildgate_node::node_process::counter_file::CounterFile;
use wildgate_node::{AppRecorder, NodeConfig};

use self::expiry::DrawEvent;
use self::late_saves::WriteEvent;
pub(crate) use self::operators::{OperatorClient, SelectedRounds};
use self::read_lag::ReadLag;
pub(crate) use self::reads::add_read_faults;
use self::refusals::RefusalWindow;
use self::retry_loops::RetryLoops;
use self::selection::RequestSelector;
use self::shared_counters::ControllerClient;
use self::writes::Hold;
pub(crate) use self::writes::{AttemptFaults, LossWindow};
use crate::activity::ActivityLog;
use crate::identity::ShortHash;
use crate::window_map::WindowMap;

/// The bodies of the writes that wait for a fault's release. Further ones get 429.
const MAX_HELD_BYTES: usize = 128 << 20;
const MAX_EVENT_COUNT: usize = 1_024;

pub(crate) struct RequestFaults {
    /// Where the selected requests are reported.
    pub activity: Arc<ActivityLog>,
    pub faults: watch::Receiver<NodeFaults>,
    pub read_lag: ReadLag,
    pub operators: Arc<OperatorClient>,
    selector: Arc<RequestSelector>,
    /// By idempotency key, so that a retry does not overtake its held first attempt.
    holds: Mutex<HashMap<ShortHash, Hold>>,
    /// By idempotency key: the attempt whose selection is running, which a retry must not overtake either.
    selecting_keys: Mutex<HashMap<ShortHash, Hold>>,
    held_bytes: Arc<Semaphore>,
    /// By idempotency key.
    loss_windows: Mutex<WindowMap<LossWindow>>,
    /// By the hash of the records, because a client may retry a refused write under a new key.
    refusal_windows: Mutex<WindowMap<RefusalWindow>>,
    retry_loops: Mutex<RetryLoops>,
    draw_events: broadcast::Sender<DrawEvent>,
    write_events: broadcast::Sender<WriteEvent>,
    /// The highest on-demand round that `expire_round` closes or has closed.
    expiring_round: AtomicU64,
}

impl RequestFaults {
    pub fn new(
        config: &NodeConfig,
        faults: watch::Receiver<NodeFaults>,
        recorder: AppRecorder,
        activity: Arc<ActivityLog>,
    ) -> anyhow::Result<Arc<Self>> {
        let counters =
            CounterFile(recorder.counter_file.clone().context("the supervisor passed no counter file")?);
        let controller = ControllerClient::new(config)?;
        let selector =
            Arc::new(RequestSelector::new(faults.clone(), recorder, counters, activity.clone(), controller));
        tokio::spawn(selector.clone().settle_abandoned_shares());
        Ok(Arc::new(Self {
            selector,
            activity,
            faults,
            read_lag: ReadLag::default(),
            operators: OperatorClient::new(config)?.into(),
            holds: Mutex::default(),
            selecting_keys: Mutex::default(),
            held_bytes: Arc::new(Semaphore::new(MAX_HELD_BYTES)),
            loss_windows: Mutex::default(),
            refusal_windows: Mutex::default(),
            retry_loops: Mutex::default(),
            expiring_round: AtomicU64::new(0),
            draw_events: broadcast::Sender::new(MAX_EVENT_COUNT),
            write_events: broadcast::Sender::new(MAX_EVENT_COUNT),
        }))
    }

    pub fn get_recorder(&self) -> &AppRecorder {
        &self.selector.recorder
    }

    fn has_action(&self, is_relevant: fn(RequestAction) -> bool) -> bool {
        self.faults.borrow().requests.iter().any(|fault| is_relevant(fault.action))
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
