//! Connects an [`Operator`] to the transport, the drand routes, its file, the clocks and the supervisor.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;
use wildgate_directives::{NodeFaults, RequestFault, RoundSelection};
use wildgate_http::serve_http;
use wildgate_node::{
    NodeContext, NodeReport, ThreadPriority, get_confirmed_time_ms, lower_thread_priority,
    start_blocking_thread,
};
use wildgate_operator_core::{LogEntry, Now, Operator, OperatorKeys, RESERVATION_LEAD_MS, Recipient};
use wildgate_server::{RoundSource, build_drand_router, trace_app_reads};
use wildgate_transport::{EventReceiver, Transport, TransportEvent};
use wildgate_types::{BlsSignature, Peer, Round};

use crate::log_file::LogFile;
use crate::selection_route::build_selection_router;

/// Further HTTP requests for uncached rounds wait for a free slot.
const MAX_QUEUED_REQUEST_COUNT: usize = 64;
/// A waiting HTTP client's request is repeated, because a stall or a full queue drops it.
const REQUEST_INTERVAL: Duration = Duration::from_millis(250);

fn read_time() -> Now {
    let uptime = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
    Now { unix_ms: get_confirmed_time_ms(), uptime }
}

/// What the event loop shares with the HTTP handlers.
struct SharedState {
    operator: Mutex<Operator>,
    /// Notified after each input, which may have released a round.
    progress: Notify,
    requests: mpsc::Sender<Round>,
}

impl SharedState {
    fn select_round(&self, fault: &RequestFault, round: Round, selection: &RoundSelection) {
        let (mut operator, now) = (self.operator.lock(), read_time());
        match selection.provisional {
            Some(provisional) => operator.apply_provisional_selection(now.unix_ms, fault, round, provisional),
            None => operator.select_round(now, fault, round, selection.commit),
        }
        // Wakes the event loop, which is awake anyway if the queue is full.
        let _ = self.requests.try_send(round);
    }
}

impl RoundSource for SharedState {
    fn get_signature(&self, round: Round) -> Option<BlsSignature> {
        self.operator.lock().read_round(get_confirmed_time_ms(), round)
    }

    fn get_latest_round(&self) -> Option<Round> {
        self.operator.lock().get_latest_round(get_confirmed_time_ms())
    }

    fn get_due_round(&self) -> Round {
        self.operator.lock().get_due_round(get_confirmed_time_ms())
    }

    fn can_obtain_round(&self, round: Round) -> bool {
        self.operator.lock().can_serve_round(get_confirmed_time_ms(), round)
    }

    fn wait_for_round(&self, round: Round) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let mut request_interval = tokio::time::interval(REQUEST_INTERVAL);
            loop {
                let progress = self.progress.notified();
                if self.get_signature(round).is_some() {
                    return;
                }
                tokio::select! {
                    () = progress => {}
                    _ = request_interval.tick() => drop(self.requests.send(round).await),
                }
            }
        })
    }
}

struct EventLoop {
    state: Arc<SharedState>,
    transport: Transport,
    events: EventReceiver,
    requests: mpsc::Receiver<Round>,
    log_file: Arc<Mutex<LogFile>>,
    /// At most one.
    log_writes: JoinSet<anyhow::Result<()>>,
    /// Whether the last write has failed, so that the retries are not logged.
    has_write_failed: bool,
    faults: watch::Receiver<NodeFaults>,
    report: watch::Sender<NodeReport>,
}

impl EventLoop {
    async fn run_forever(mut self) -> anyhow::Result<()> {
        let state = self.state.clone();
        let operator = &state.operator;
        operator.lock().set_faults(get_confirmed_time_ms(), self.faults.borrow_and_update().beacon.clone());
        self.publish_report();
        loop {
            let write = operator.lock().poll_log_write(read_time());
            if let Some(write) = write {
                let (log_file, next_round) = (self.log_file.clone(), self.get_last_regular_round());
                self.log_writes.spawn_blocking(move || log_file.lock().apply_write(write, next_round));
            }
            let messages = operator.lock().take_messages();
            messages.iter().for_each(|(peer, message)| self.transport.send(*peer, message));
            self.state.progress.notify_waiters();
            let delay = Duration::from_millis(operator.lock().get_timer_delay_ms(get_confirmed_time_ms()));
            tokio::select! {
                () = tokio::time::sleep(delay) => self.publish_report(),
                Some(round) = self.requests.recv() => {
                    operator.lock().handle_request(get_confirmed_time_ms(), Recipient::Http, round);
                }
                Some(result) = self.log_writes.join_next() => self.handle_write_result(result?),
                Ok(()) = self.faults.changed() => {
                    let faults = self.faults.borrow_and_update();
                    operator.lock().retain_request_faults(&faults.requests);
                    operator.lock().set_faults(get_confirmed_time_ms(), faults.beacon.clone());
                }
                event = self.events.recv() => match event.context("the transport has stopped")? {
                    TransportEvent::Message(peer, message) => operator.lock().handle_message(read_time(), peer, message),
                    TransportEvent::Connected(peer) => operator.lock().handle_connection(get_confirmed_time_ms(), peer),
                    TransportEvent::Disconnected(_) => {}
                },
            }
            // After every input, so that a stream of messages cannot postpone a due round.
            operator.lock().handle_timer(get_confirmed_time_ms());
        }
    }

    /// A later round is stored only because of a drift or a leak.
    fn get_last_regular_round(&self) -> Round {
        self.state.operator.lock().get_due_round(get_confirmed_time_ms() + RESERVATION_LEAD_MS)
    }

    fn handle_write_result(&mut self, result: anyhow::Result<()>) {
        if !std::mem::replace(&mut self.has_write_failed, result.is_err())
            && let Err(error) = &result
        {
            tracing::warn!("signing no new round until a write succeeds: {error:#}");
        }
        self.state.operator.lock().handle_write_result(get_confirmed_time_ms(), result.is_ok());
    }

    fn publish_report(&self) {
        let counters = self.state.operator.lock().list_counters();
        let report = NodeReport { is_ready: true, counters, ..NodeReport::default() };
        self.report.send_if_modified(|previous| std::mem::replace(previous, report) != *previous);
    }
}

/// Runs the operator that `context` names. Returns only on a fatal error.
#[inline(never)]
pub fn run_operator(context: NodeContext) -> wildgate_node::RoleFuture {
    Box::pin(serve_as_operator(context))
}

async fn serve_as_operator(context: NodeContext) -> anyhow::Result<()> {
    let NodeContext { config, committee, peer_listener, http_listener, faults, report, recorder, .. } =
        context;
    let Peer::Operator(index) = config.identity else {
        bail!("identity is {}; expected an operator", config.identity);
    };
    let keys = OperatorKeys::new(&config.keys)
        .with_context(|| format!("the bls key of operator {index} is not a valid threshold share"))?;
    lower_thread_priority(ThreadPriority::Read);
    start_blocking_thread(&Handle::current());
    let log_file = LogFile::new(&config.data_dir, committee.get_network_id(), config.share_tenure);
    let mut log_content = log_file.read_content()?;
    log_content.entries.extend(config.is_first_start.then_some(LogEntry::Complete));
    let mut operator = Operator::new(committee.clone(), index, Box::new(keys), read_time(), log_content);
    operator.set_duplicate_share(config.has_duplicate_share);
    let (transport, events) = Transport::start(
        committee.clone(),
        config.identity,
        &config.keys,
        config.addresses,
        Some(peer_listener),
        faults.clone(),
    )
    .context("cannot listen for peers")?;
    let (sender, requests) = mpsc::channel(MAX_QUEUED_REQUEST_COUNT);
    let state =
        Arc::new(SharedState { operator: Mutex::new(operator), progress: Notify::new(), requests: sender });
    let (selection_state, control_token) = (state.clone(), config.http_access.control_token.as_deref());
    let router = trace_app_reads(build_drand_router(committee, state.clone()), recorder).merge(
        build_selection_router(faults.clone(), control_token, move |fault, round, selection| {
            selection_state.select_round(fault, round, selection)
        }),
    );
    let event_loop = EventLoop {
        state,
        transport,
        events,
        requests,
        log_file: Arc::new(Mutex::new(log_file)),
        log_writes: JoinSet::new(),
        has_write_failed: false,
        faults,
        report,
    };
    tokio::select! {
        result = event_loop.run_forever() => result,
        result = serve_http(http_listener, router, &config.http_access) => result.context("cannot serve HTTP"),
    }
}
