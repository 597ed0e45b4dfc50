//! The handle through which an application writes and reads.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};
use wildgate_consensus::LightClient;
use wildgate_directives::{AddressBook, NodeFaults};
use wildgate_node::get_unix_time_ms;
use wildgate_payload::{Request, SealedPayload};
use wildgate_producer::{BatchRounds, HeaderSigner, Producer, ProducerConfig, WriteQueue};
use wildgate_relay::{RelayConfig, RelayLayer, create_secret_source};
use wildgate_transport::Transport;
use wildgate_types::{
    BeaconMode, ByteArray, Height, HistoryReply, NodeKeys, Peer, ProducerId, Round, Tuning,
};

use crate::driver::{ClientDriver, Clock, HistoryHandler, SealObserver, ShardServer, SharedQueue};
use crate::shards::{CopyRequest, ShardFetcher};
use crate::{
    ChainObserver, ClientStatus, ClockFile, LeaseState, ProducerPhase, Receipt, SharedReceipt, WriteError,
};

const MAX_QUEUED_ROUND_COUNT: usize = 64;

pub struct ClientConfig {
    /// The index in genesis of the writer that `keys` belong to. A new client supersedes any other
    /// process that uses this writer.
    pub producer: ProducerId,
    pub keys: NodeKeys,
    pub addresses: AddressBook,
    pub tuning: Tuning,
}

/// Dropping the last clone stops the client.
#[derive(Clone)]
pub struct Client {
    queue: Arc<SharedQueue>,
    status: watch::Receiver<ClientStatus>,
    lease: watch::Receiver<LeaseState>,
    /// A fair lock, which keeps the requests that wait for the fence in their order.
    submission_order: Arc<tokio::sync::Mutex<()>>,
    beacon_mode: BeaconMode,
    has_key_index: bool,
    /// Such a client applies forced outcomes.
    takes_lease: bool,
    rounds: mpsc::Sender<Round>,
    /// The last one that `try_request_round` has queued, since a page of draws repeats it.
    last_round: Arc<AtomicU64>,
    batch_rounds: mpsc::Sender<BatchRounds>,
    transport: Transport,
    fetcher: ShardFetcher,
    shard_server: Arc<OnceLock<ShardServer>>,
    history_handler: Arc<OnceLock<HistoryHandler>>,
    seal_observer: Arc<OnceLock<SealObserver>>,
}

/// Keeps the client from closing on-demand rounds until it is dropped.
pub struct RoundHold {
    queue: Arc<SharedQueue>,
    rounds: Vec<Round>,
}

impl Drop for RoundHold {
    fn drop(&mut self) {
        self.queue.writes.lock().gate.release_rounds(self.rounds.iter().copied());
        self.queue.wakeup.notify_one();
    }
}

impl Client {
    /// Connects to the network and follows it from the end of `light_client`, which may be at genesis.
    ///
    /// Must be called inside a Tokio runtime, which then runs the client.
    pub fn start(
        config: ClientConfig,
        light_client: LightClient,
        observer: ChainObserver,
    ) -> io::Result<Self> {
        Self::start_with_clock_file(config, light_client, observer, None, false, None)
    }

    /// Like `start`. With the same `clock_file` in each process, a crash while the operators are unreachable makes no draw late.
    /// With `takes_lease`, its first fence takes the write lease. `round_jump_seed` is for the gateways of a restored network.
    pub fn start_with_clock_file(
        config: ClientConfig,
        light_client: LightClient,
        observer: ChainObserver,
        clock_file: Option<ClockFile>,
        takes_lease: bool,
        round_jump_seed: Option<u64>,
    ) -> io::Result<Self> {
        let ClientConfig { producer, keys, addresses, tuning } = config;
        let committee = light_client.get_chain().get_committee().clone();
        let (identity, faults) = (Peer::Producer(producer), watch::channel(NodeFaults::default()).1);
        let (transport, events) =
            Transport::start(committee.clone(), identity, &keys, addresses, None, faults)?;
        let fetcher = ShardFetcher::new(committee.clone(), transport.clone(), None);
        let clock = Clock::start_now();
        let writes = Mutex::new(WriteQueue::new(light_client.get_chain(), get_unix_time_ms()));
        let queue = Arc::new(SharedQueue { writes, wakeup: Notify::new() });
        let config = ProducerConfig {
            producer,
            signer: HeaderSigner::new(&committee, producer, &keys),
            nonce: ByteArray(rand::random()),
            block_interval: tuning.block_interval,
            takes_lease,
            commit_times: clock_file.as_ref().map_or(Vec::new(), ClockFile::list_commit_times),
        };
        let mut producer = Producer::new(config, light_client, clock.read_time());
        round_jump_seed.into_iter().for_each(|seed| producer.request_round_jump(seed));
        let (status_sender, status) = watch::channel(producer.get_status());
        let (lease_sender, lease) = watch::channel(producer.get_status().lease);
        let (rounds, round_receiver) = mpsc::channel(MAX_QUEUED_ROUND_COUNT);
        let (batch_rounds, batch_round_receiver) = mpsc::channel(1);
        let (shard_server, seal_observer) = (Arc::new(OnceLock::new()), Arc::new(OnceLock::new()));
        let history_handler = Arc::new(OnceLock::new());
        let beacon_mode = committee.get_parameters().beacon_mode;
        let relay_layer = tuning.has_relays.then(|| {
            let (block_interval, seed) = (tuning.block_interval, rand::random());
            let (committee, secrets) = (committee.clone(), create_secret_source(committee.clone(), keys));
            let mut layer =
                RelayLayer::new(RelayConfig { committee, identity, block_interval, secrets, seed });
            layer.load_secrets();
            producer.set_view_start_delay(layer.get_view_start_delay());
            layer
        });
        let driver = ClientDriver {
            relay_layer,
            committee,
            clock,
            producer,
            transport: transport.clone(),
            fetcher: fetcher.clone(),
            shard_server: shard_server.clone(),
            history_handler: history_handler.clone(),
            seal_observer: seal_observer.clone(),
            queue: queue.clone(),
            observer,
            clock_file,
            status: status_sender,
            lease: lease_sender,
            batch_rounds: batch_round_receiver,
            sealing: FuturesOrdered::new(),
        };
        tokio::spawn(driver.run_until_stopped(events, round_receiver));
        Ok(Self {
            queue,
            status,
            lease,
            submission_order: Arc::default(),
            beacon_mode,
            has_key_index: false,
            takes_lease,
            rounds,
            last_round: Arc::default(),
            batch_rounds,
            transport,
            fetcher,
            shard_server,
            history_handler,
            seal_observer,
        })
    }

    /// Passes the sender and the fields of each `Message::HistoryResponse` to `handle_response`, which must not block.
    pub fn set_history_handler(
        &self,
        handle_response: impl Fn(Peer, u64, HistoryReply) + Send + Sync + 'static,
    ) {
        _ = self.history_handler.set(Box::new(handle_response));
    }

    /// Declares that the caller looks up each idempotency key before it queues a request, as a gateway does. The client
    /// then stores keys in the log. Otherwise a request with a key fails with [`WriteError::UnindexedKey`].
    #[must_use]
    pub fn with_own_key_index(self) -> Self {
        Self { has_key_index: true, ..self }
    }

    /// Saves `request` exactly once, after all requests that were queued before it. It first waits for
    /// [`ProducerPhase::Active`], so that its draws are checked against the current chain.
    pub async fn submit_request(&self, request: Request) -> Result<Receipt, WriteError> {
        let pending_receipt = {
            let _guard = self.submission_order.lock().await;
            // If the task has ended, the queue has its error.
            let _ = self.watch_status().wait_for(|status| status.phase != ProducerPhase::Fencing).await;
            self.check_forced_outcomes(&request).await?;
            self.push_request(request, false, None, None)?
        };
        if let Some(receipt) = pending_receipt.wait_for_receipt().await {
            return Ok(receipt);
        }
        // The queue has its error by the time that the phase is published or the task ends.
        let _ = self
            .watch_status()
            .wait_for(|status| matches!(status.phase, ProducerPhase::Superseded { .. }))
            .await;
        let error = self.queue.writes.lock().get_closing_error();
        Err(error.unwrap_or(WriteError::Stopped { cause: "its runtime has shut down".to_owned() }))
    }

    fn list_unforced_keys(&self, request: &Request) -> Vec<String> {
        if self.takes_lease || request.records.iter().all(|record| record.get_draw_round().is_none()) {
            return Vec::new();
        }
        self.queue.writes.lock().list_forcible_keys(request)
    }

    /// Waits for a commit, since this client may not have seen the latest instructions of `force_draw`.
    async fn check_forced_outcomes(&self, request: &Request) -> Result<(), WriteError> {
        let keys = self.list_unforced_keys(request);
        if keys.is_empty() {
            return Ok(());
        }
        let (reply, receipt) = SharedReceipt::create_channel();
        self.queue.writes.lock().push_barrier(reply)?;
        self.queue.wakeup.notify_one();
        // Without a receipt the queue is closed, and refuses `request`.
        receipt.wait_for_receipt().await;
        let writes = self.queue.writes.lock();
        let forced_key = keys.into_iter().find(|key| writes.has_forced_outcome(key));
        forced_key.map_or(Ok(()), |key| Err(WriteError::UnforcedDraw { key }))
    }

    fn refuse_unforced_draws(&self, request: &Request) -> Result<(), WriteError> {
        self.list_unforced_keys(request).pop().map_or(Ok(()), |key| Err(WriteError::UnforcedDraw { key }))
    }

    /// Queues `request`; dropping the result does not withdraw it. Receipts are issued in queue order.
    ///
    /// On demand, a draw fails with [`WriteError::NotActive`] before [`ProducerPhase::Active`]. With
    /// `allow_forced_draws`, a draw with a key fails with [`WriteError::UnforcedDraw`].
    pub fn enqueue_request(&self, request: Request) -> Result<SharedReceipt, WriteError> {
        self.refuse_unforced_draws(&request)?;
        self.push_request(request, false, None, None)
    }

    /// Like `enqueue_request`. With `allow_late`, a draw whose round is already public is saved, as late. That
    /// is for the retry of a write that an earlier process may have sent.
    ///
    /// The waiters are woken on the calling runtime, together with the others of their commit.
    pub fn enqueue_write(&self, request: Request, allow_late: bool) -> Result<SharedReceipt, WriteError> {
        self.refuse_unforced_draws(&request)?;
        self.push_request(request, allow_late, None, Handle::try_current().ok())
    }

    /// Like `enqueue_write`. The request is committed in the tenure `lease_generation` of the write lease, or never.
    pub fn enqueue_leased_write(
        &self,
        request: Request,
        allow_late: bool,
        lease_generation: u64,
    ) -> Result<SharedReceipt, WriteError> {
        self.push_request(request, allow_late, Some(lease_generation), Handle::try_current().ok())
    }

    /// On demand, only the chain tells which rounds are public, and the commit of the fence ends the catch-up.
    fn check_rounds_known(&self) -> Result<(), WriteError> {
        if self.beacon_mode == BeaconMode::OnDemand && self.get_status().phase == ProducerPhase::Fencing {
            return Err(self.queue.writes.lock().get_closing_error().unwrap_or(WriteError::NotActive));
        }
        Ok(())
    }

    fn check_draw_rounds_known(&self, request: &Request) -> Result<(), WriteError> {
        let has_draw = request.records.iter().any(|record| record.get_draw_round().is_some());
        if has_draw { self.check_rounds_known() } else { Ok(()) }
    }

    fn push_request(
        &self,
        request: Request,
        allow_late: bool,
        lease_generation: Option<u64>,
        runtime: Option<Handle>,
    ) -> Result<SharedReceipt, WriteError> {
        if request.idempotency_key.is_some() && !self.has_key_index {
            return Err(WriteError::UnindexedKey);
        }
        self.check_draw_rounds_known(&request)?;
        let unix_ms = get_unix_time_ms();
        let (mut reply, receipt) = SharedReceipt::create_channel();
        reply.runtime = runtime;
        let mut writes = self.queue.writes.lock();
        lease_generation.map_or(Ok(()), |generation| writes.check_lease(generation))?;
        let is_wakeup_due = writes.push_write(request, allow_late, reply, unix_ms)?;
        drop(writes);
        if is_wakeup_due {
            self.queue.wakeup.notify_one();
        }
        Ok(receipt)
    }

    /// Closes the next on-demand round. Returns it, and a receipt without records for its closure.
    pub fn advance_round(&self) -> Result<(Round, SharedReceipt), WriteError> {
        self.check_rounds_known()?;
        let (reply, receipt) = SharedReceipt::create_channel();
        let round = self.queue.writes.lock().push_round_advance(reply)?;
        self.queue.wakeup.notify_one();
        Ok((round, receipt))
    }

    /// Closes the on-demand rounds up to `round`: at once for new draws, and in the chain with the next batch.
    pub fn close_round(&self, round: Round) -> Result<(), WriteError> {
        self.queue.writes.lock().push_round_closure(round, SharedReceipt::create_channel().0)?;
        self.queue.wakeup.notify_one();
        Ok(())
    }

    /// On demand, no header of this client closes `rounds`, or a later round, while the result lives.
    pub fn hold_rounds(&self, rounds: Vec<Round>) -> RoundHold {
        self.queue.writes.lock().gate.hold_rounds(rounds.iter().copied());
        RoundHold { queue: self.queue.clone(), rounds }
    }

    /// Whether `enqueue_write` would now admit the rounds of the draws in `request`.
    pub fn check_draws(&self, request: &Request, allow_late: bool) -> Result<(), WriteError> {
        self.check_draw_rounds_known(request)?;
        self.queue.writes.lock().check_draws(request, allow_late, get_unix_time_ms())
    }

    /// Gives `outcome` to the gateways' next draw on `key` that is submitted after the receipt, which has no records.
    /// It requires the write lease.
    pub fn force_draw(&self, key: String, outcome: Vec<i64>) -> Result<SharedReceipt, WriteError> {
        let (reply, receipt) = SharedReceipt::create_channel();
        self.queue.writes.lock().push_forced_outcome(key, outcome, reply)?;
        self.queue.wakeup.notify_one();
        Ok(receipt)
    }

    /// New draws are given a later round than this one. Wait for [`ProducerPhase::Active`] first: until then it
    /// may be too low, and a draw on the next round is then refused.
    pub fn get_taken_round(&self) -> Round {
        self.queue.writes.lock().gate.get_taken_round()
    }

    /// Fails if the queue has no space for `byte_count` more bytes. It reserves nothing.
    pub fn check_capacity(&self, byte_count: usize) -> Result<(), WriteError> {
        self.queue.writes.lock().check_capacity(byte_count)
    }

    /// The size of the requests that are not in a batch yet.
    pub fn get_queued_bytes(&self) -> usize {
        self.queue.writes.lock().get_byte_count()
    }

    /// Gets `round` committed once it is due, even if leaders omit it. The client does this by itself
    /// for the draws that it writes.
    pub async fn request_round(&self, round: Round) {
        // A stopped client has already reported its error to callers.
        let _ = self.rounds.send(round).await;
    }

    /// Like `request_round`, but drops the request while many others are queued.
    pub fn try_request_round(&self, round: Round) {
        if self.last_round.load(Ordering::Relaxed) != round.0 && self.rounds.try_send(round).is_ok() {
            self.last_round.store(round.0, Ordering::Relaxed);
        }
    }

    /// For an owner that stores payloads. `rounds` must include the batches at the status's `required_payload_height`.
    pub async fn set_batch_rounds(&self, rounds: BatchRounds) {
        let _ = self.batch_rounds.send(rounds).await;
    }

    pub fn get_status(&self) -> ClientStatus {
        *self.status.borrow()
    }

    pub fn watch_status(&self) -> watch::Receiver<ClientStatus> {
        self.status.clone()
    }

    /// Changes after the status, and wakes its receivers only if the lease has changed.
    pub fn watch_lease(&self) -> watch::Receiver<LeaseState> {
        self.lease.clone()
    }

    /// For gateways: takes the write lease. Its former holder drops every write that is not committed by then.
    pub fn request_lease(&self) {
        self.queue.writes.lock().is_lease_requested = true;
        self.queue.wakeup.notify_one();
    }

    /// Gets a receipt without records only if no other producer had ended the tenure `generation` before this call.
    pub fn confirm_lease(&self, generation: u64) -> Result<SharedReceipt, WriteError> {
        let (reply, receipt) = SharedReceipt::create_channel();
        self.queue.writes.lock().push_lease_confirmation(generation, reply)?;
        self.queue.wakeup.notify_one();
        Ok(receipt)
    }

    /// For gateways: saves a request with `idempotency_key` and no records, in the tenure `generation` or never.
    pub fn enqueue_tombstone(
        &self,
        idempotency_key: String,
        generation: u64,
    ) -> Result<SharedReceipt, WriteError> {
        let (reply, receipt) = SharedReceipt::create_channel();
        self.queue.writes.lock().push_tombstone(idempotency_key, generation, reply)?;
        self.queue.wakeup.notify_one();
        Ok(receipt)
    }

    /// Gets the commit of `height`, which another producer has verified, without the usual deferral and polling interval.
    pub fn request_commit(&self, height: Height) {
        let mut writes = self.queue.writes.lock();
        if writes.awaited_height < height {
            writes.awaited_height = height;
            self.queue.wakeup.notify_one();
        }
    }

    /// Reads the payloads of committed blocks from the validators' shards.
    pub fn get_fetcher(&self) -> &ShardFetcher {
        &self.fetcher
    }

    /// For an owner that stores payloads: passes validators' requests for shards and payloads to
    /// `queue_request`, which must not block. Only the first call has an effect.
    pub fn set_shard_server(&self, queue_request: impl Fn(CopyRequest) + Send + Sync + 'static) {
        _ = self.shard_server.set(Box::new(queue_request));
    }

    /// Calls `observe` with each batch of requests, on the thread that has sealed it and before it is sent. Only
    /// the first call has an effect.
    pub fn set_seal_observer(&self, observe: impl Fn(&[Request], &SealedPayload) + Send + Sync + 'static) {
        _ = self.seal_observer.set(Box::new(observe));
    }

    /// For connection state, traffic counts and the responses of a shard server.
    pub fn get_transport(&self) -> &Transport {
        &self.transport
    }
}
