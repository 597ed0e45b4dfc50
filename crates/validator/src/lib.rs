//! The validator process: the IO around one consensus state machine.
//!
//! One thread votes: its driver polls the peer connections, writes the log and sends, with no async runtime. The
//! main thread, at a lower priority, runs the rest: HTTP, the shard repair, handshakes and reports.
//!
#![doc = include_str!("../README.md")]

mod counters;
mod driver;
mod entry_checks;
mod events;
mod forged_responses;
mod history;
mod http;
mod leader_forecast;
mod misconduct;
mod offload;
mod repair;
mod report;
mod requests;
mod restore;
mod segment_reads;
mod shard_owner;
mod vote_delays;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, timeout_at};
use wildgate_adversary::{BehaviorCounters, ResponseForger};
use wildgate_checkpoint::{HistoryFetcher, Maintenance, fetch_checkpoint, measure_extent};
use wildgate_directives::NodeFaults;
use wildgate_node::node_process::StorageDamage;
use wildgate_node::{
    NodeConfig, NodeContext, ThreadPriority, lower_thread_priority, start_blocking_thread,
    wait_for_housekeeping,
};
use wildgate_server::{ChainIndex, refuse_requests_during};
use wildgate_shards::{CopyFetcher, LocalShards, OwnShardFetcher, ShardFetcher};
use wildgate_storage::{Log, LogReader};
use wildgate_transport::{AsyncPoller, Transport, TransportEvent};
use wildgate_types::{
    CommitProof, Committee, History, LogRecord, Peer, Recovery, ValidatorIndex, VotingState,
};

use crate::counters::Counters;
use crate::driver::Driver;
use crate::history::{HistoryRequests, join_network, serve_history};
use crate::misconduct::{MisconductStore, verify_misconduct};
use crate::repair::RepairControl;
use crate::report::{DriverStatus, ReportFlag, publish_reports};
use crate::requests::{DriverRequest, PendingRequests};
use crate::restore::{RestoredLog, restore_log};
use crate::vote_delays::VoteDelays;

/// What the driver, the repair and the HTTP routes share.
struct Validator {
    committee: Arc<Committee>,
    index: ValidatorIndex,
    log: Mutex<Log>,
    reader: LogReader,
    chain_index: Arc<ChainIndex>,
    transport: Transport,
    fetcher: ShardFetcher,
    own_shard_fetcher: OwnShardFetcher,
    copy_fetcher: CopyFetcher,
    history_fetcher: HistoryFetcher,
    history_requests: HistoryRequests,
    repair: RepairControl,
    requests: PendingRequests,
    /// Answers `DriverRequest::VerifyChain`.
    chain_verified: Notify,
    status: watch::Sender<Option<DriverStatus>>,
    report_flag: ReportFlag,
    misconduct: Mutex<MisconductStore>,
    vote_delays: Mutex<VoteDelays>,
    counters: Counters,
    behavior_counters: BehaviorCounters,
    /// Set while `lie_to_clients` is in force.
    forger: Mutex<Option<ResponseForger>>,
}

impl Validator {
    fn send_request(&self, request: DriverRequest) {
        if self.requests.insert_request(request) {
            self.transport.wake_poller();
        }
    }

    fn list_counters(&self) -> BTreeMap<String, u64> {
        let mut counters = self.counters.list_totals(&self.transport);
        counters.extend(self.behavior_counters.list_counts());
        counters
    }
}

/// Returns only on a fatal error, such as a failed write to the log.
#[inline(never)]
pub fn run_validator(context: NodeContext) -> wildgate_node::RoleFuture {
    Box::pin(serve_as_validator(context))
}

async fn serve_as_validator(context: NodeContext) -> anyhow::Result<()> {
    let NodeContext { mut config, committee, peer_listener, http_listener, faults, report, recorder, .. } =
        context;
    let Peer::Validator(index) = config.identity else {
        anyhow::bail!("identity is {}; expected a validator", config.identity);
    };
    ensure!(index.to_usize() < committee.get_validator_count(), "validator {index} is not in genesis");
    let (driver_sender, driver_result) = spawn_driver_thread()?;
    // The handshakes of many validators that return together would otherwise take the cores from the voters.
    if !config.is_first_start {
        lower_thread_priority(ThreadPriority::Service);
    }
    let retention = faults.borrow().retention;
    let mut restored = restore_log(&config.data_dir, &committee, index, retention)?;
    write_initial_state(&mut restored.log, &mut config, &committee)?;
    let addresses = std::mem::take(&mut config.addresses);
    let is_local_network = (addresses.validators.iter())
        .all(|node| node.peer.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback()));
    let (transport, poller) = Transport::start_with_poller(
        committee.clone(),
        config.identity,
        &config.keys,
        addresses,
        Some(peer_listener),
        faults.clone(),
    )
    .context("cannot listen for peers")?;
    let mut poller = AsyncPoller::new(poller)?;
    let mut early_events =
        wait_for_connections(&transport, &mut poller, &committee, config.is_first_start).await?;
    let history_fetcher = HistoryFetcher::new(committee.clone(), config.identity, transport.clone());
    if (!config.is_first_start || config.was_network_ready)
        && measure_extent(&restored.log, retention).needs_checkpoint()
        && let fetch_state = fetch_checkpoint(&history_fetcher, &restored.log, retention)
        && let join = join_network(fetch_state, &history_fetcher, &transport, &mut poller, &mut early_events)
        && let Some(state) = refuse_requests_during(join, &http_listener, &config.http_access).await??
    {
        state.install_in(restored.log, config.identity);
        restored = restore_log(&config.data_dir, &committee, index, retention)?;
    }
    let RestoredLog { log, chain, chain_index } = restored;
    let maintenance = Maintenance::new(&config, committee.clone(), faults.clone());
    let start_time = std::time::Instant::now();
    let participant =
        driver::create_participant(&config, &committee, index, &log, chain, is_local_network, start_time)?;
    let relay_layer = driver::create_relay_layer(&config, &committee, index);
    let validator = Arc::new(Validator {
        index,
        reader: log.get_reader(),
        chain_index: Arc::new(chain_index),
        fetcher: ShardFetcher::new(
            committee.clone(),
            transport.clone(),
            Some(LocalShards { owner: index, log: log.get_reader() }),
        ),
        own_shard_fetcher: OwnShardFetcher::new(committee.clone(), index, transport.clone()),
        copy_fetcher: CopyFetcher::new(transport.clone(), config.gateway_count),
        log: Mutex::new(log),
        transport,
        history_fetcher: history_fetcher.clone(),
        history_requests: HistoryRequests::default(),
        repair: RepairControl::default(),
        requests: PendingRequests::default(),
        chain_verified: Notify::new(),
        status: watch::Sender::default(),
        report_flag: ReportFlag::default(),
        misconduct: Mutex::new(MisconductStore::open(&config.data_dir, |entry| {
            verify_misconduct(&committee, entry)
        })?),
        vote_delays: Mutex::default(),
        counters: Counters::default(),
        behavior_counters: participant.get_counters().clone(),
        forger: Mutex::default(),
        committee,
    });
    let driver = Driver::new(
        validator.clone(),
        participant,
        relay_layer,
        start_time,
        poller.into_poller(),
        faults.clone(),
    );
    _ = driver_sender.send((Box::new(driver), early_events));
    lower_thread_priority(ThreadPriority::Service);
    start_blocking_thread(&tokio::runtime::Handle::current());
    tokio::spawn(forward_faults(validator.clone(), faults));
    tokio::spawn(publish_reports(validator.clone(), report));
    let repair = tokio::spawn(repair::run_repair(validator.clone()));
    let damage = tokio::spawn(wait_for_damage(validator.reader.clone()));
    tokio::spawn(serve_history(validator.clone()));
    let maintenance = tokio::spawn(maintenance.maintain_log(validator.clone(), history_fetcher));
    let server = tokio::spawn(http::serve_routes(validator, http_listener, config.http_access, recorder));
    tokio::select! {
        result = driver_result => result?,
        result = repair => result?.context("cannot store repaired shards"),
        damage = damage => Err(anyhow::anyhow!(damage?)),
        damage = maintenance => Err(anyhow::anyhow!(damage?)),
        result = server => result?.context("cannot serve HTTP"),
    }
}

/// A driver, and the events that preceded it.
type DriverStart = (Box<Driver>, Vec<TransportEvent>);

/// The thread keeps the caller's present priority, and runs the driver that it is sent.
fn spawn_driver_thread()
-> anyhow::Result<(oneshot::Sender<DriverStart>, oneshot::Receiver<anyhow::Result<()>>)> {
    let ((start_sender, start), (sender, receiver)) = (oneshot::channel::<DriverStart>(), oneshot::channel());
    let run_driver = move || {
        if let Ok((driver, early_events)) = start.blocking_recv() {
            _ = sender.send(driver.run_event_loop(early_events));
        }
    };
    std::thread::Builder::new()
        .name("leading".to_owned())
        .spawn(run_driver)
        .context("cannot start a thread")?;
    Ok((start_sender, receiver))
}

/// A vote in a deleted or damaged log would not survive a restart.
async fn wait_for_damage(reader: LogReader) -> StorageDamage {
    loop {
        wait_for_housekeeping().await;
        if let Some(damage) = reader.find_new_damage() {
            return StorageDamage(damage.to_string());
        }
    }
}

async fn forward_faults(validator: Arc<Validator>, mut faults: watch::Receiver<NodeFaults>) {
    while faults.changed().await.is_ok() {
        validator
            .chain_index
            .set_retained(wildgate_server::RetainedLog::from_retention(faults.borrow().retention));
        validator.send_request(DriverRequest::ApplyFaults);
    }
}

/// Holds back the state machine, whose timers would otherwise expire during the handshakes of a launch. After a restart
/// a quorum suffices, so that one machine that starts late or stays down does not delay all others.
async fn wait_for_connections(
    transport: &Transport,
    poller: &mut AsyncPoller,
    committee: &Committee,
    is_first_start: bool,
) -> std::io::Result<Vec<TransportEvent>> {
    // Both limits are per 100 validators.
    const MAX_WAIT: Duration = Duration::from_millis(1_500);
    const MAX_EVENT_COUNT: usize = 512;
    let scale = committee.get_validator_count().div_ceil(100);
    let (deadline, mut early_events) = (Instant::now() + MAX_WAIT * scale as u32, Vec::new());
    let mut connected_count = 1;
    while transport.is_connecting()
        && (is_first_start || connected_count < committee.get_quorum())
        && early_events.len() < MAX_EVENT_COUNT * scale
        && let Ok(event) = timeout_at(deadline, poller.receive_event()).await
    {
        let event = event?;
        connected_count += usize::from(matches!(event, TransportEvent::Connected(Peer::Validator(_))));
        early_events.push(event);
    }
    Ok(early_events)
}

/// Writes a voting state at the first start, so that its absence later proves a loss. After `init --from`, the log
/// already has a chain, and the validator locks on its last certificate. The state of an older log is marked as lost.
fn write_initial_state(log: &mut Log, config: &mut NodeConfig, committee: &Committee) -> anyhow::Result<()> {
    config.is_first_start &= log.get_voting_state().is_none() && log.get_damage().corrupt_offset.is_none();
    if config.is_first_start {
        let mut state = VotingState::create_genesis(committee);
        if let Some(CommitProof { certificate, .. }) = log.get_latest_proof() {
            (state.last_voted, state.highest_certificate) = (certificate.vote.rank, certificate);
            config.is_first_start = false;
        }
        log.append(&[LogRecord::VotingState(state)])?;
        log.fsync_file()?;
    } else if let Some(state) = log.get_voting_state().filter(|state| state.last_voted < config.min_vote) {
        tracing::warn!(
            "the log ends with the vote {}, but this validator has voted at {}",
            state.last_voted,
            config.min_vote
        );
        log.append(&[LogRecord::VotingState(VotingState { recovery: Recovery::Unbounded, ..state })])?;
        log.fsync_file()?;
    }
    Ok(())
}
