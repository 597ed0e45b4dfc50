//! Finds the gateway that decides a write, and bounds the writes that wait for another one.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::http::StatusCode;
use futures::FutureExt;
use futures::future::WeakShared;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot, watch};
use wildgate_api::Problem;
use wildgate_client::{LeaseState, MAX_QUEUED_BYTES};
use wildgate_directives::{NodeFaults, RECEIPT_TIMEOUT};
use wildgate_node::HttpAccess;
use wildgate_types::{ProducerId, encode_value};

use super::fault_windows::{FaultWindow, FaultWindows};
use super::forwarded_writes::{ForwardOutcome, ForwardedWrite};
use super::holder_link::{HolderLink, build_gateway_client};
use super::routed_write::{RoutedWrite, start_local_attempt, wait_until_readable};
use crate::admission::{ParsedWrite, WriteAdmitter};
use crate::identity::{RequestIdentity, ShortHash};
use crate::write_table::{Admission, KeyState, SavedWrite, WriteResult, create_overload};

/// What a forwarded write costs besides its records.
const FORWARD_OVERHEAD_BYTES: usize = 1 << 10;
/// More than a gateway has connections.
const MAX_LOOKUP_COUNT: usize = 1 << 16;
/// For the holder's confirmation of a `FaultWindow`.
const WINDOW_TIMEOUT: Duration = Duration::from_secs(1);
/// After the holder has refused a write with 503, or has closed the connection.
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The identity and `allow_late`, which attempts must have in common to share a `RoutedWrite`.
pub(super) type SharingKey = (RequestIdentity, bool);

pub(crate) struct WriteRouter {
    pub(super) http: reqwest::Client,
    faults: watch::Receiver<NodeFaults>,
    /// `None` until the holder has answered a probe. A change also tells the waiting writes to check `is_local` again.
    pub(super) link: watch::Sender<Option<HolderLink>>,
    /// Whether this gateway should take the lease.
    pub(super) takeover: watch::Sender<bool>,
    pub(super) is_holder_silent: AtomicBool,
    /// The requests that wait for a route or for the holder.
    waiter_count: AtomicUsize,
    new_waiter: Notify,
    /// Has `MAX_QUEUED_BYTES` permits.
    byte_budget: Arc<Semaphore>,
    /// Has `MAX_LOOKUP_COUNT` permits.
    lookup_budget: Arc<Semaphore>,
    /// Each `RoutedWrite` removes its entry when it ends.
    pub(super) shared_writes: Mutex<HashMap<SharingKey, WeakShared<WriteResult>>>,
    pub(super) fault_windows: Mutex<FaultWindows>,
}

/// Keeps the holder monitored while it lives.
pub(super) struct Demand<'a>(&'a WriteRouter);

impl Drop for Demand<'_> {
    fn drop(&mut self) {
        self.0.waiter_count.fetch_sub(1, Ordering::Relaxed);
    }
}

/// The memory that a waiting write holds.
fn count_held_bytes(write: &ParsedWrite) -> usize {
    write.request.count_bytes() + size_of_val(&write.request.records[..]) + FORWARD_OVERHEAD_BYTES
}

impl WriteRouter {
    pub fn new(access: &HttpAccess, faults: watch::Receiver<NodeFaults>) -> anyhow::Result<Self> {
        Ok(Self {
            http: build_gateway_client(access)?,
            faults,
            link: watch::Sender::default(),
            takeover: watch::Sender::default(),
            is_holder_silent: AtomicBool::new(false),
            waiter_count: AtomicUsize::new(0),
            new_waiter: Notify::new(),
            byte_budget: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
            lookup_budget: Arc::new(Semaphore::new(MAX_LOOKUP_COUNT)),
            shared_writes: Mutex::default(),
            fault_windows: Mutex::default(),
        })
    }

    pub fn watch_takeover(&self) -> watch::Receiver<bool> {
        self.takeover.subscribe()
    }

    pub(super) fn get_gateway_url(&self, gateway: ProducerId) -> Option<String> {
        self.faults.borrow().gateway_urls.get(gateway.to_usize()).cloned()
    }

    pub(super) fn add_demand(&self) -> Demand<'_> {
        if self.waiter_count.fetch_add(1, Ordering::Relaxed) == 0 {
            self.new_waiter.notify_one();
        }
        Demand(self)
    }

    pub(super) fn has_demand(&self) -> bool {
        self.waiter_count.load(Ordering::Relaxed) > 0
    }

    pub(super) async fn wait_for_demand(&self) {
        while !self.has_demand() {
            self.new_waiter.notified().await;
        }
    }

    /// Whether this gateway's own admission decides a write: it serves the lease, or it can only refuse a new key.
    pub fn is_local(&self, admitter: &WriteAdmitter) -> bool {
        if admitter.has_complete_index() {
            return true;
        }
        let holds_lease = matches!(admitter.client.get_status().lease, LeaseState::Own { .. });
        let readiness = admitter.chain_index.read_readiness();
        let has_no_holder = holds_lease || self.is_holder_silent.load(Ordering::Relaxed);
        readiness.check_readable().is_err() || (has_no_holder && readiness.check_ready().is_err())
    }

    /// `None` once `is_local` holds. The caller must have a `Demand`.
    pub(super) async fn wait_for_link(&self, admitter: &WriteAdmitter) -> Option<HolderLink> {
        let mut links = self.link.subscribe();
        loop {
            let link = links.borrow_and_update().clone();
            if self.is_local(admitter) {
                return None;
            }
            if let Some(link) = link.filter(|link| !link.is_closed()) {
                return Some(link);
            }
            links.changed().await.expect("the router has the sender");
        }
    }

    pub(super) fn reserve_bytes(&self, write: &ParsedWrite) -> Result<OwnedSemaphorePermit, Problem> {
        let permit = self.byte_budget.clone().try_acquire_many_owned(count_held_bytes(write) as u32);
        permit.map_err(|_| create_overload(format!("the forwarded writes exceed {MAX_QUEUED_BYTES} bytes")))
    }

    /// Whether `write` may be refused, or wait for other forwarded writes, before the holder sees it.
    pub fn is_congested(&self, write: &ParsedWrite) -> bool {
        self.byte_budget.available_permits() < count_held_bytes(write)
            || self.link.borrow().as_ref().is_some_and(|link| link.writes.is_congested())
    }

    /// `WriteAdmitter::admit_write` for one of several gateways.
    pub fn route_write(
        &self,
        admitter: &Arc<WriteAdmitter>,
        write: ParsedWrite,
        mut queue_signal: Option<oneshot::Sender<()>>,
    ) -> Result<Admission, Problem> {
        if let Some(KeyState::Saved(receipt)) = write.holder_key_state {
            let result = wait_until_readable(admitter.clone(), Ok(SavedWrite { receipt, is_new: false }));
            return Ok(Admission::DeferredRetry(result.boxed().shared()));
        }
        let sharing_key =
            write.identity.filter(|_| write.refusal.is_none()).map(|identity| (identity, write.allow_late));
        if let Some(result) = sharing_key.and_then(|key| self.shared_writes.lock().get(&key)?.upgrade()) {
            return Ok(Admission::DeferredRetry(result));
        }
        let is_local = !write.needs_lease() || self.is_local(admitter);
        let attempt = is_local.then(|| start_local_attempt(admitter, &write)).transpose()?;
        let permit = match attempt.as_ref().map(|attempt| &attempt.admission) {
            None => Some(self.reserve_bytes(&write)?),
            // The client's queue counts these records.
            Some(Admission::New(_)) => None,
            // Without its own copy, such a retry gets 504 if the lease moves.
            Some(admission @ Admission::Pending(_)) => match self.reserve_bytes(&write) {
                Ok(permit) => Some(permit),
                Err(_) => return Ok(admission.clone()),
            },
            Some(admission) => return Ok(admission.clone()),
        };
        let _ = queue_signal.take_if(|_| is_local).map(|signal| signal.send(()));
        let write = RoutedWrite::new(admitter.clone(), write, permit, sharing_key, queue_signal);
        let result = write.save_write(attempt).boxed().shared();
        self.shared_writes.lock().extend(sharing_key.zip(result.downgrade()));
        // The first poll queues the write for the holder, in the order of admission.
        if !is_local {
            result.clone().now_or_never();
        }
        Ok(Admission::Deferred(result))
    }

    /// `None` unless another gateway holds the lease, and answers before `deadline`.
    pub async fn look_up_key(
        &self,
        admitter: &WriteAdmitter,
        identity: RequestIdentity,
        deadline: Instant,
    ) -> Option<(KeyState, Vec<FaultWindow>)> {
        match self.ask_holder(admitter, ForwardedWrite::LookUp(identity), deadline).await? {
            ForwardOutcome::Found(state, windows) => Some((state, windows)),
            _ => None,
        }
    }

    /// The windows that gateways other than `gateway` have opened at this one.
    pub fn list_windows(&self, identity: RequestIdentity, gateway: ProducerId) -> Vec<FaultWindow> {
        self.fault_windows.lock().list_windows(identity, gateway)
    }

    /// Completes once a retry with `hash` meets `window` at every gateway, or the holder has failed to answer.
    pub async fn open_window(&self, admitter: &WriteAdmitter, hash: ShortHash, window: FaultWindow) {
        self.fault_windows.lock().insert_window(hash, admitter.gateway, window);
        let deadline = Instant::now() + WINDOW_TIMEOUT;
        self.ask_holder(admitter, ForwardedWrite::OpenWindow(hash, window), deadline).await;
    }

    /// For a `request` that waits for no commit.
    async fn ask_holder(
        &self,
        admitter: &WriteAdmitter,
        request: ForwardedWrite<&[u8]>,
        deadline: Instant,
    ) -> Option<ForwardOutcome> {
        let ask_holder = async {
            let _demand = (!self.is_local(admitter)).then(|| self.add_demand())?;
            loop {
                let link = self.wait_for_link(admitter).await?;
                let (permit, bytes) =
                    (self.lookup_budget.clone().try_acquire_owned().ok()?, encode_value(&request));
                let encode_request = move |batch: &mut Vec<u8>| {
                    batch.extend(bytes);
                    drop(permit);
                };
                match link.lookups.forward_write(Box::new(encode_request), None).await {
                    outcome @ Some(ForwardOutcome::Found(..) | ForwardOutcome::WindowOpened) => {
                        return outcome;
                    }
                    _ => tokio::time::sleep(RETRY_DELAY).await,
                }
            }
        };
        tokio::time::timeout_at(deadline.into(), ask_holder).await.ok()?
    }

    /// Sends a request of the control API to the holder. `None` if this gateway has to answer it.
    pub async fn forward_control<T: DeserializeOwned>(
        &self,
        admitter: &WriteAdmitter,
        path: &str,
        body: Bytes,
    ) -> Result<Option<T>, Problem> {
        let _demand = self.add_demand();
        let link = tokio::time::timeout(RECEIPT_TIMEOUT, self.wait_for_link(admitter)).await;
        let link = link.map_err(|_| {
            Problem::create_unavailable(format!("no gateway took the write lease within {RECEIPT_TIMEOUT:?}"))
        })?;
        let Some(link) = link else { return Ok(None) };
        let send_request = async {
            let response = self.http.post(format!("{}{path}", link.url)).body(body).send().await?;
            reqwest::Result::Ok(match response.status().is_success() {
                true => Ok(Some(response.json().await?)),
                false => Err(response.json().await?),
            })
        };
        let result = tokio::select! {
            result = send_request => result.ok(),
            () = link.wait_until_closed() => None,
        };
        let detail = "the result is unknown, as the holder of the write lease did not answer";
        result.unwrap_or_else(|| Err(Problem::new(StatusCode::GATEWAY_TIMEOUT, detail)))
    }
}
