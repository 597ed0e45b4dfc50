//! Connects an [`Operator`] to the transport, the drand routes, the clock and the supervisor.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};
use wildgate_node::{
    NodeContext, NodeFaults, NodeReport, RequestFault, ThreadPriority, get_confirmed_time_ms,
    lower_thread_priority, start_blocking_thread,
};
use wildgate_server::{RoundSource, build_drand_router, serve_http, trace_app_reads};
use wildgate_transport::{EventReceiver, Transport, TransportEvent};
use wildgate_types::{BlsSignature, Height, Message, Peer, PublishedRound, ReadingList, Round};

use crate::early_round_file::{EarlyRoundFile, EarlyRoundSnapshot};
use crate::reading_store::{MAX_QUEUED_LIST_COUNT, ReadingStore};
use crate::round_file::RoundFile;
use crate::selection_route::build_selection_router;
use crate::{Operator, OperatorKeys, Recipient};

/// Further HTTP requests for uncached rounds wait for a free slot.
const MAX_QUEUED_REQUEST_COUNT: usize = 64;
/// A waiting HTTP client's request is repeated, because a stall or a full queue drops it.
const REQUEST_INTERVAL: Duration = Duration::from_millis(250);
const READING_FILE_NAME: &str = "readings.json";
const ROUND_FILE_NAME: &str = "round.json";
const EARLY_ROUND_FILE_NAME: &str = "early-rounds.json";

/// What the event loop shares with the HTTP handlers.
struct SharedState {
    operator: Mutex<Operator>,
    /// Notified after each input, which may have released a round.
    progress: Notify,
    requests: mpsc::Sender<Round>,
}

impl SharedState {
    fn select_round(&self, fault: &RequestFault, round: Round, saved_height: Height) {
        self.operator.lock().select_round(get_confirmed_time_ms(), fault, round, saved_height);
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
    reading_lists: mpsc::Sender<(Peer, ReadingList)>,
    early_rounds: watch::Sender<EarlyRoundSnapshot>,
    stored_revisions: watch::Receiver<u64>,
    highest_due_round: watch::Sender<Option<PublishedRound>>,
    faults: watch::Receiver<NodeFaults>,
    report: watch::Sender<NodeReport>,
}

impl EventLoop {
    async fn run_forever(mut self) -> anyhow::Result<()> {
        let operator = &self.state.operator;
        operator.lock().set_faults(get_confirmed_time_ms(), self.faults.borrow_and_update().beacon.clone());
        self.publish_report();
        loop {
            if let Some(rounds) = operator.lock().take_unsaved_early_rounds() {
                self.early_rounds.send_replace(rounds);
            }
            let round = operator.lock().highest_due_round;
            self.highest_due_round.send_if_modified(|previous| std::mem::replace(previous, round) != round);
            let messages = operator.lock().take_messages();
            messages.iter().for_each(|(peer, message)| self.transport.send(*peer, message));
            self.state.progress.notify_waiters();
            let delay = Duration::from_millis(operator.lock().get_timer_delay_ms(get_confirmed_time_ms()));
            tokio::select! {
                () = tokio::time::sleep(delay) => self.publish_report(),
                Some(round) = self.requests.recv() => {
                    operator.lock().handle_request(get_confirmed_time_ms(), Recipient::Http, round);
                }
                Ok(()) = self.stored_revisions.changed() => {
                    operator.lock().set_stored_revision(*self.stored_revisions.borrow_and_update());
                }
                Ok(()) = self.faults.changed() => {
                    let faults = self.faults.borrow_and_update();
                    operator.lock().retain_request_faults(&faults.requests);
                    operator.lock().set_faults(get_confirmed_time_ms(), faults.beacon.clone());
                }
                event = self.events.recv() => match event.context("the transport has stopped")? {
                    TransportEvent::Message(peer @ Peer::Producer(writer), Message::Readings(mut list)) => {
                        if !operator.lock().record_readings(writer, &list) {
                            // That of an abandoned chain would remove the stored readings of the present one.
                            list.covered_height = Height(0);
                        }
                        _ = self.reading_lists.try_send((peer, list));
                    }
                    TransportEvent::Message(peer, message) => operator.lock().handle_message(get_confirmed_time_ms(), peer, &message),
                    TransportEvent::Connected(peer) => operator.lock().handle_connection(get_confirmed_time_ms(), peer),
                    TransportEvent::Disconnected(peer) => operator.lock().handle_disconnection(peer),
                },
            }
            // After every input, so that a stream of messages cannot postpone a due round.
            operator.lock().handle_timer(get_confirmed_time_ms());
        }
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
    let mut operator = Operator::new(committee.clone(), index, Box::new(keys), get_confirmed_time_ms());
    operator.set_duplicate_share(config.has_duplicate_share);
    operator.set_gateway_count(config.gateway_count);
    if !config.is_first_start {
        operator.wait_for_readings(get_confirmed_time_ms());
    }
    let round_file =
        RoundFile { path: config.data_dir.join(ROUND_FILE_NAME), network_id: committee.get_network_id() };
    operator.highest_due_round = round_file.read_round()?;
    let early_round_file = EarlyRoundFile {
        path: config.data_dir.join(EARLY_ROUND_FILE_NAME),
        network_id: committee.get_network_id(),
    };
    operator.restore_early_rounds(early_round_file.read_rounds()?);
    let (early_rounds, early_round_updates) = watch::channel(EarlyRoundSnapshot::default());
    let (revision_sender, stored_revisions) = watch::channel(0);
    let confirm_revision = move |revision| _ = revision_sender.send_replace(revision);
    tokio::spawn(early_round_file.write_rounds(early_round_updates, confirm_revision));
    let (transport, events) = Transport::start(
        committee.clone(),
        config.identity,
        &config.keys,
        config.addresses,
        Some(peer_listener),
        faults.clone(),
    )
    .context("cannot listen for peers")?;
    let (reading_lists, list_receiver) = mpsc::channel(MAX_QUEUED_LIST_COUNT);
    let store = ReadingStore::open(config.data_dir.join(READING_FILE_NAME), committee.get_network_id())?;
    let (sender, requests) = mpsc::channel(MAX_QUEUED_REQUEST_COUNT);
    let state =
        Arc::new(SharedState { operator: Mutex::new(operator), progress: Notify::new(), requests: sender });
    let (store_state, early_state, drift_state) = (state.clone(), state.clone(), state.clone());
    let get_published_round =
        move || store_state.operator.lock().get_published_round(get_confirmed_time_ms());
    let list_drift_rounds = move || drift_state.operator.lock().list_drift_rounds(get_confirmed_time_ms());
    let list_early_rounds = move |round| early_state.operator.lock().list_early_rounds(round);
    tokio::spawn(store.serve_writers(
        list_receiver,
        transport.clone(),
        get_published_round,
        list_drift_rounds,
        list_early_rounds,
    ));
    let (highest_due_round, round_updates) = watch::channel(None);
    tokio::spawn(round_file.write_rounds(round_updates));
    let (selection_state, control_token) = (state.clone(), config.http_access.control_token.as_deref());
    let router = trace_app_reads(build_drand_router(committee, state.clone()), recorder).merge(
        build_selection_router(faults.clone(), control_token, move |fault, round, saved_height| {
            selection_state.select_round(fault, round, saved_height)
        }),
    );
    let event_loop = EventLoop {
        state,
        transport,
        events,
        requests,
        reading_lists,
        early_rounds,
        stored_revisions,
        highest_due_round,
        faults,
        report,
    };
    tokio::select! {
        result = event_loop.run_forever() => result,
        result = serve_http(http_listener, router, &config.http_access) => result.context("cannot serve HTTP"),
    }
}
