//! The gateway process: an app's own verifying client, reachable over HTTP.
//!
//! The client runs on the caller's runtime, where nothing else can delay a commit proof. The acceptor and the
//! background tasks share a second runtime, each HTTP thread has its own, and reads of the log have two further ones.
//! The path of a receipt waits for no disk write.
//!
#![doc = include_str!("../README.md")]

mod activity;
mod admission;
mod attempt_age;
mod divergence;
mod expired_keys;
mod history;
mod http_threads;
mod identity;
mod indexer;
mod key_buckets;
mod key_files;
mod key_index;
mod key_summary;
mod label_index;
mod label_pages;
mod large_parse;
mod lease;
mod load_shedder;
mod local_log;
mod log_trace;
mod maintenance;
mod payloads;
mod queue_limit;
mod read_runtime;
mod receipt_evidence;
mod refused_keys;
mod repair_pacer;
mod request_faults;
mod shard_server;
mod skipped_rounds;
mod state;
mod stored_draws;
mod test_controls;
mod trusted;
mod wakeup_coalescer;
mod window_map;
mod write_route;
mod write_table;
mod write_trace;

use std::net::TcpListener;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context as _;
use axum::Router;
use axum::extract::State;
use axum::middleware::from_fn_with_state;
use axum::response::IntoResponse;
use axum::routing::post;
use futures::FutureExt;
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use wildgate_checkpoint::{HistoryFetcher, Maintenance, RestoredChain};
use wildgate_client::{ChainEvent, ChainObserver, Client, ClientConfig, ClockFile};
use wildgate_consensus::{Checkpoint, LightClient};
use wildgate_http::{WaitingRequest, WriteRoute, serve_with_writes};
use wildgate_node::{
    AppRecorder, BLOCKING_THREAD_KEEP_ALIVE, HttpAccess, NodeConfig, NodeContext, NodeReport,
    build_http_client, start_blocking_thread,
};
use wildgate_payload::seal_batch;
use wildgate_server::{ChainIndex, ReadLimits, build_read_router, trace_app_reads};
use wildgate_types::{Block, Peer};

use crate::activity::ActivityLog;
use crate::admission::WriteAdmitter;
use crate::http_threads::{start_http_threads, unpark_at_commits};
use crate::indexer::Indexer;
use crate::label_index::LabelIndex;
use crate::lease::WriteRouter;
use crate::load_shedder::LoadShedder;
use crate::local_log::LocalLog;
use crate::log_trace::CommitTracer;
use crate::payloads::{PayloadStore, add_empty_payloads};
use crate::read_runtime::start_read_runtimes;
use crate::receipt_evidence::ReceiptEvidence;
use crate::request_faults::{RequestFaults, add_read_faults};
use crate::skipped_rounds::SkippedRounds;
use crate::state::Gateway;
use crate::trusted::{TrustedValidator, intercept_read};
use crate::write_trace::WriteTracer;

const RECORDS_PATH: &str = "/v1/records";
/// The threads that verify fetched payloads or index the log.
const MAX_DECODING_THREAD_COUNT: usize = 8;

/// Returns only on a fatal error, or after SIGTERM.
#[inline(never)]
pub fn run_gateway(context: NodeContext) -> wildgate_node::RoleFuture {
    Box::pin(serve_as_gateway(context))
}

async fn serve_as_gateway(context: NodeContext) -> anyhow::Result<()> {
    let NodeContext { config, committee, http_listener, report, faults, recorder, trace_config, .. } =
        context;
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let network_dir = context.network_dir.context("the node has not opened the network's directory")?;
    let (mut access, index_dirs) =
        (config.http_access.clone(), (config.data_dir.clone(), network_dir.clone()));
    if config.trusted_validator.is_some() {
        access.max_connection_count /= trusted::DESCRIPTORS_PER_CLIENT;
    }
    let validator_addresses =
        config.addresses.validators.iter().map(|address| address.http.clone()).collect();
    start_blocking_thread(&Handle::current());
    let (http_runtimes, http_threads) = start_http_threads(core_count, config.tuning.block_interval)?;
    http_runtimes.iter().for_each(|runtime| drop(runtime.spawn(wildgate_http::detect_suspensions())));
    let read_limits = start_read_runtimes(core_count)?;
    let data_dir = config.data_dir.clone();
    let (retention, log_maintenance) =
        (faults.borrow().retention, Maintenance::new(&config, committee.clone(), faults.clone()));
    let restored = history::restore_log(&config, &committee, retention, &http_listener).await?;
    restored.0.open_archive(&network_dir)?;
    let request_faults = RequestFaults::new(&config, faults.clone(), recorder, ActivityLog::new())?;
    let crash_height = trace_config.crash_height;
    let gateway = start_gateway(
        config,
        restored,
        report,
        core_count,
        &read_limits.backlog_runtime,
        request_faults,
        (WriteTracer::new(trace_config), ReceiptEvidence::open_files(&data_dir, context.confirmation_file)?),
    )?;
    let gateway = Arc::new(gateway);
    maintenance::update_retained(&gateway, &faults.borrow());
    read_limits.tail_runtime.spawn(maintenance::follow_retention(gateway.clone(), faults));
    let fetcher =
        HistoryFetcher::new(committee, gateway.producer.into(), gateway.client.get_transport().clone());
    let log_maintenance =
        read_limits.backlog_runtime.spawn(log_maintenance.maintain_log(gateway.log.clone(), fetcher.clone()));
    gateway.client.set_history_handler(move |sender, id, reply| fetcher.handle_response(sender, id, reply));
    read_limits.tail_runtime.spawn(maintenance::fetch_missing_payloads(gateway.clone(), true));
    read_limits.backlog_runtime.spawn(maintenance::fetch_missing_payloads(gateway.clone(), false));
    read_limits.backlog_runtime.spawn(stored_draws::request_stored_rounds(gateway.clone()));
    read_limits.tail_runtime.spawn(stored_draws::supply_batch_rounds(gateway.clone()));
    read_limits
        .backlog_runtime
        .spawn(gateway.labels.clone().follow_log(gateway.log.clone(), gateway.chain_index.clone()));
    tokio::spawn(log_trace::send_heartbeats(
        gateway.clone(),
        crash_height,
        read_limits.backlog_runtime.clone(),
    ));
    let router = build_router(gateway.clone(), read_limits, &access)
        .merge(test_controls::build_router(gateway.clone(), access.control_token.clone()))
        .merge(lease::build_router(
            gateway.writes.clone(),
            gateway.request_faults.operators.clone(),
            access.control_token.as_deref(),
        ));

    tokio::spawn(unpark_at_commits(http_threads, gateway.chain_index.watch_commits()));
    tokio::spawn(maintenance::publish_confirmations(gateway.clone(), context.confirmed, data_dir));
    // Each commit wakes it, which costs a system call unless it is on the client's thread.
    let supersession = maintenance::stop_reads_when_superseded(gateway.clone());
    let termination = maintenance::write_log_on_sigterm(gateway.clone());
    let divergence = divergence::detect_divergence(gateway.clone(), validator_addresses);
    let (result_sender, result) = oneshot::channel();
    std::thread::Builder::new().name("gateway-main".to_owned()).spawn(move || {
        let run_runtime = || {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .thread_name("gateway-disk")
                .thread_keep_alive(BLOCKING_THREAD_KEEP_ALIVE)
                .enable_all()
                .build()?;
            let result = runtime.block_on(run_tasks(
                gateway,
                router,
                http_listener,
                http_runtimes,
                access,
                index_dirs,
            ));
            // Dropping a runtime would wait for its blocking tasks.
            runtime.shutdown_background();
            result
        };
        let _ = result_sender.send(run_runtime());
    })?;
    tokio::select! {
        result = result => result?,
        result = supersession => result,
        result = divergence => result,
        result = termination => result,
        damage = log_maintenance => Err(anyhow::anyhow!(damage?)),
    }
}

/// Starts the client from the end of `log`.
fn start_gateway(
    config: NodeConfig,
    (log, chain): (LocalLog, RestoredChain),
    report: watch::Sender<NodeReport>,
    core_count: usize,
    read_runtime: &Handle,
    request_faults: Arc<RequestFaults>,
    (write_tracer, receipt_evidence): (WriteTracer, ReceiptEvidence),
) -> anyhow::Result<Gateway> {
    let committee = chain.state.chain.get_committee().clone();
    let recorder = request_faults.get_recorder().clone();
    let create_router = || WriteRouter::new(&config.http_access, request_faults.faults.clone());
    let router = (config.gateway_count > 1).then(create_router).transpose()?;
    let NodeConfig {
        identity,
        keys,
        data_dir,
        addresses,
        tuning,
        trusted_validator,
        is_launch_complete,
        round_jump_seed,
        gateway_count,
        ..
    } = config;
    let Peer::Producer(producer) = identity else {
        anyhow::bail!("the identity of a gateway is {identity}; expected a producer");
    };
    let (log, RestoredChain { state: Checkpoint { chain, totals }, store, view }) = (Arc::new(log), chain);
    let chain_index =
        Arc::new(ChainIndex::from_state(committee.clone(), totals, chain.get_ledger().clone(), Some(store)));
    let light_client = LightClient::from_chain(chain, view);
    let trust_validator = |index: wildgate_types::ValidatorIndex| -> anyhow::Result<_> {
        let address = addresses.validators.get(index.to_usize());
        let address =
            address.with_context(|| format!("trusted_validator is {index}, which is not in the network"))?;
        Ok(Arc::new(TrustedValidator::new(index, &address.http)?))
    };
    let trusted_validator = trusted_validator.map(trust_validator).transpose()?;
    let activity = request_faults.activity.clone();
    let skipped_rounds = SkippedRounds::new(committee.clone(), &addresses.operators, read_runtime.clone())?;
    let observer =
        create_observer(log.clone(), chain_index.clone(), activity.clone(), recorder, receipt_evidence)?;
    let clock_path = data_dir.join(wildgate_directory::data_dir::CLOCK_FILE_NAME);
    let clock_file = ClockFile::open(&clock_path, committee.get_network_id())
        .with_context(|| format!("cannot open {}", clock_path.display()))?;
    let client_config = ClientConfig { producer, keys, addresses, tuning };
    // A restarted gateway 0 leaves the lease to a gateway that has taken it meanwhile.
    let takes_lease = producer.0 == 0 && (gateway_count == 1 || !is_launch_complete);
    let client = Client::start_with_clock_file(
        client_config,
        light_client,
        observer,
        Some(clock_file),
        takes_lease,
        round_jump_seed,
    )?
    .with_own_key_index();
    let labels =
        Arc::new(LabelIndex::create(&data_dir).context("cannot create the file of the label filters")?);
    let seal_labels = labels.clone();
    client.set_seal_observer(move |requests, sealed| seal_labels.observe_seal(requests, sealed));
    let writes = Arc::new(WriteAdmitter {
        gateway: producer,
        table: Default::default(),
        router,
        client: client.clone(),
        chain_index: chain_index.clone(),
        shedder: LoadShedder::new(),
        deferred_rounds: Default::default(),
    });
    Ok(Gateway {
        producer,
        gateway_count,
        empty_shards_root: seal_batch(&committee, &[])?.shard_tree.get_root(),
        payloads: PayloadStore::new(
            committee,
            client.clone(),
            log.clone(),
            core_count.min(MAX_DECODING_THREAD_COUNT),
        ),
        client,
        chain_index,
        log,
        labels,
        skipped_rounds: Arc::new(skipped_rounds),
        writes,
        activity,
        request_faults,
        write_tracer,
        write_latency: Default::default(),
        buffered_body_bytes: Default::default(),
        trusted_validator,
        report,
    })
}

/// Makes each commit readable. The client calls it before it issues the commit's receipts.
fn create_observer(
    log: Arc<LocalLog>,
    chain_index: Arc<ChainIndex>,
    activity: Arc<ActivityLog>,
    recorder: AppRecorder,
    mut receipt_evidence: ReceiptEvidence,
) -> anyhow::Result<ChainObserver> {
    let empty_payload = seal_batch(chain_index.get_committee(), &[])?;
    let mut commit_tracer =
        CommitTracer::new(chain_index.get_committee(), &log, chain_index.get_committed_height());
    Ok(Box::new(move |event| match event {
        ChainEvent::Committed(mut commit) => {
            add_empty_payloads(&mut commit, &empty_payload);
            if commit.segment.blocks.iter().flat_map(Block::list_headers).any(|header| header.draw_count > 0)
            {
                recorder.record_beacon_use();
            }
            let has_records = |block: &&Block| block.list_headers().any(|header| header.record_count > 0);
            if let Some(block) = commit.segment.blocks.iter().rfind(has_records) {
                receipt_evidence.record_block(block);
            }
            let commit = Arc::from(commit);
            log.push_commit(Arc::clone(&commit));
            for block in &commit.segment.blocks {
                chain_index.append_observed_block(block, |ledger| commit_tracer.record_commit(block, ledger));
            }
        }
        ChainEvent::ViewEntered { view, leader } => {
            chain_index.set_view(view, leader);
            activity.record_view(view, leader);
        }
    }))
}

async fn run_tasks(
    gateway: Arc<Gateway>,
    router: Router,
    listener: TcpListener,
    http_runtimes: Vec<Handle>,
    access: HttpAccess,
    (index_dir, network_dir): (PathBuf, wildgate_directory::data_dir::DataDir),
) -> anyhow::Result<()> {
    let mut tasks = JoinSet::new();

    let write_gateway = gateway.clone();
    let answer_write = move |request: axum::extract::Request| {
        wildgate_node::directive_barrier::wait_for_directive();
        if request.extensions().get::<WaitingRequest>().is_some() {
            return write_route::trace_waiting_write(write_gateway.clone(), request).boxed().left_future();
        }
        wakeup_coalescer::count_write();
        let answer = write_route::post_records(State(write_gateway.clone()), request);
        write_gateway.activity.clone().record_write(answer.map(IntoResponse::into_response)).right_future()
    };
    let write_route = WriteRoute { path: RECORDS_PATH, handler: answer_write };
    tasks.spawn(async move {
        serve_with_writes(listener, router, &access, write_route, &http_runtimes)
            .await
            .context("cannot serve HTTP")
    });
    let indexer = Indexer::new(gateway.clone(), index_dir, network_dir);
    tasks.spawn(lease::monitor_holders(gateway.writes.clone()));
    tasks.spawn(shard_server::serve_shards(gateway.clone()));
    tasks.spawn(maintenance::write_log(gateway.clone()));
    tasks.spawn(maintenance::publish_reports(gateway));
    tokio::select! {
        result = indexer.maintain_index() => result,
        result = tasks.join_next() => result.context("the gateway has no task")??,
    }
}

fn build_router(gateway: Arc<Gateway>, read_limits: ReadLimits, access: &HttpAccess) -> Router {
    let mut read_router = build_read_router(gateway.chain_index.clone(), gateway.clone(), read_limits);
    if let Some(validator) = gateway.trusted_validator.clone() {
        read_router = read_router.route_layer(from_fn_with_state(validator, intercept_read));
    }
    tokio::spawn(gateway.request_faults.clone().maintain_horizon(gateway.chain_index.clone()));
    read_router = add_read_faults(read_router, gateway.request_faults.clone());
    read_router = trace_app_reads(read_router, gateway.request_faults.get_recorder().clone());
    if let Some(control_token) = &access.control_token {
        read_router = read_router.merge(gateway.activity.clone().build_router(control_token));
    }
    // Writes bypass the router; the route puts POST in the `Allow` header of a 405.
    read_router.route(RECORDS_PATH, post(write_route::post_records).with_state(gateway))
}
