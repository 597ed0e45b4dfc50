//! Changes the counters of a fault that targets several gateways. They are part of the fault plan, so the controller
//! commits each change, and no two gateways take the same turn.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::runtime::{Builder, Runtime};
use wildgate_directives::FaultId;
use wildgate_directives::shared_counters::{COUNTERS_PATH, CounterProposal, CounterResponse, SharedCounters};
use wildgate_node::{INSTANCE_HEADER, NodeConfig, build_http_client};

/// Covers the takeover of a lost controller.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// After a failure, its fault and earlier ones select nothing for this long, so that the gateway's threads serve
/// requests. A later fault may have started after the controller's return.
const RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct ControllerClient {
    url: String,
    control_token: String,
    instance_id: String,
    /// Started at the first request. The calling thread blocks, so it needs a thread of its own.
    connection: Option<(Runtime, reqwest::Client)>,
    /// By fault: the counters of the last response, which precedes the directive that has them.
    latest_counters: BTreeMap<FaultId, SharedCounters>,
    /// The fault and the time of the last proposal, if that has failed.
    failure: Option<(FaultId, Instant)>,
}

impl ControllerClient {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            url: format!("{}{COUNTERS_PATH}", config.addresses.control_url),
            control_token: config.http_access.control_token.clone().unwrap_or_default(),
            instance_id: config.http_access.instance_id.clone(),
            connection: None,
            latest_counters: BTreeMap::new(),
            failure: None,
        }
    }

    /// Runs `change` on the latest counters until the controller has committed its result. `known` is from the directive.
    /// Returns `None` if the fault has ended or the controller does not answer.
    pub fn change_counters<T>(
        &mut self,
        fault_id: FaultId,
        known: &SharedCounters,
        mut change: impl FnMut(&mut BTreeMap<u64, u64>) -> Option<T>,
    ) -> Option<T> {
        const MAX_FAULT_COUNT: usize = 256;
        loop {
            let latest = self.latest_counters.get(&fault_id).filter(|latest| latest.version > known.version);
            let latest = latest.unwrap_or(known);
            let mut counters = latest.clone();
            let output = change(&mut counters.counts)?;
            if counters == *latest {
                return Some(output);
            }
            if !counters.is_within_limit()
                || self.failure.is_some_and(|(id, time)| fault_id <= id && time.elapsed() < RETRY_DELAY)
            {
                return None;
            }
            let result = self.send_proposal(&CounterProposal { fault_id, counters });
            self.failure = result.is_err().then(|| (fault_id, Instant::now()));
            let response =
                result.inspect_err(|error| tracing::warn!("fault {fault_id} selects no request: {error:#}"));
            let CounterResponse { is_committed, counters } = response.ok()?;
            if self.latest_counters.len() == MAX_FAULT_COUNT {
                self.latest_counters.pop_first();
            }
            self.latest_counters.insert(fault_id, counters?);
            if is_committed {
                return Some(output);
            }
        }
    }

    fn send_proposal(&mut self, proposal: &CounterProposal) -> Result<CounterResponse> {
        let (runtime, http) = match &mut self.connection {
            Some(connection) => connection,
            connection => connection.insert((
                Builder::new_multi_thread()
                    .worker_threads(1)
                    .thread_name("gateway-counts")
                    .enable_all()
                    .build()?,
                build_http_client().timeout(REQUEST_TIMEOUT).build()?,
            )),
        };
        let request =
            http.post(&self.url).bearer_auth(&self.control_token).header(INSTANCE_HEADER, &self.instance_id);
        let (request, (sender, receiver)) = (request.json(proposal), mpsc::channel());
        runtime.spawn(async move {
            sender.send(async { request.send().await?.error_for_status()?.json().await }.await)
        });
        receiver.recv()?.context("the controller has not committed its counters")
    }
}

impl Drop for ControllerClient {
    fn drop(&mut self) {
        // Dropping a runtime on the thread of another one would panic.
        if let Some((runtime, _)) = self.connection.take() {
            runtime.shutdown_background();
        }
    }
}
