//! The life of the supervisor process: preparation, start-up, and the causes that stop it.

use std::collections::{BTreeMap, VecDeque};
use std::net::TcpListener;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use wildgate_control::addresses::NetworkAddresses;
use wildgate_control::control_client::create_instance_client;
use wildgate_control::descriptor::NetworkDescriptor;
use wildgate_control::hard_links::separate_hard_links;
use wildgate_control::history::MachineHistory;
use wildgate_control::key_repair::repair_key_files;
use wildgate_control::launcher::{LaunchRequest, LaunchResponse, NetworkSnapshot};
use wildgate_control::launcher_pipe::{
    LAUNCHER_CLOSE_TIMEOUT, LauncherPipe, leave_launcher_group, send_launch_result, send_to_launcher,
};
use wildgate_control::lock::{acquire_lock, set_expired_lease};
use wildgate_control::settings::Settings;
use wildgate_control::signals::StopSignals;
use wildgate_control::snapshot::remove_interrupted_restore;
use wildgate_control::temporary_dir::TemporaryDataDir;
use wildgate_directory::data_dir::{
    DataDir, KeyFile, ignore_not_found, is_present, open_log, remove_empty_directory, remove_file,
};
use wildgate_directory::file_copies::{store_file_copies, write_json_with_copy};
use wildgate_directory::ownership::switch_to_network_owner;
use wildgate_directory::role::Role;
use wildgate_node::process_limits::{check_descriptor_limit, pin_to_cores};
use wildgate_plan::{FaultPlan, PersistentFaultState, READY_TIMEOUT};
use wildgate_scenario::fault::Disk;
use wildgate_snapshot::restore_network;
use wildgate_types::Peer;
use wildgate_types::counts::select_form;

use crate::controller::{MachineLinks, Replica};
use crate::limits::get_validator_index;
use crate::node::NodeEnvironment;
use crate::pair_keys::PairKeyIssuer;
use crate::recent_votes::read_recent_votes;
use crate::restored_machine::LogComparison;
use crate::resume::{
    check_directory, record_beacon_continuity, record_launch, select_instance_id, store_final_history,
};
use crate::sockets::{Listeners, bind_listeners, create_control_request, create_node_requests};
use crate::trace::{MachineTrace, TraceCollector, remove_trace_files};
use crate::{LifecyclePhase, NetworkClock, State, Supervisor, control, retention};

const MAX_LISTED_PENDING_COUNT: usize = 5;

/// The body of the supervisor process. Requires a current-thread runtime on the main thread.
#[inline(never)]
pub fn run_supervisor() -> std::pin::Pin<Box<dyn Future<Output = Result<()>>>> {
    Box::pin(serve_as_supervisor())
}

async fn serve_as_supervisor() -> Result<()> {
    let mut signals = StopSignals::new()?;
    let (mut launcher, request) = LauncherPipe::receive_request().await?;
    let temporary_dir = request
        .is_temporary
        .then(|| TemporaryDataDir::open_directory(request.data_dir.get_path()))
        .transpose()?;
    leave_launcher_group(&request)?;
    let (supervisor, listener) =
        prepare_supervisor(&request).await.inspect_err(|error| send_launch_result(Err(error)))?;
    let log_stop = |cause| {
        tracing::info!("stopping after {cause}");
        Ok(())
    };
    let result = tokio::select! {
        result = supervisor.run_network(request.election_delay) => result,
        result = control::serve_control(Arc::clone(&supervisor), listener) => result,
        never = supervisor.monitor_disk() => match never {},
        never = supervisor.store_recent_votes() => match never {},
        never = supervisor.wait_for_drawn_rounds() => match never {},
        _ = signals.receive_signal() => log_stop("a signal"),
        () = launcher.wait_for_close() => log_stop("the launcher's exit"),
        () = supervisor.stop_requested.notified() => {
            if !launcher.expects_snapshot {
                send_to_launcher(&wildgate_control::launcher::NETWORK_STOP_NOTICE);
            }
            log_stop("a request")
        }
    };
    let findings = supervisor.close_findings().await;
    let snapshot = launcher.expects_snapshot.then(|| NetworkSnapshot {
        state: supervisor.get_network_state(),
        timeline: supervisor.get_timeline(),
        findings,
        is_stopped: true,
    });
    supervisor.stop_nodes(request.is_temporary && snapshot.is_none()).await;
    if let Some(snapshot) = snapshot {
        send_to_launcher(&snapshot);
        if tokio::time::timeout(LAUNCHER_CLOSE_TIMEOUT, launcher.wait_for_close()).await.is_err() {
            // The launcher is still auditing the directory, and removes it afterwards.
            std::mem::forget(temporary_dir);
        }
        return result;
    }
    drop(temporary_dir);
    result.inspect_err(|error| send_launch_result(Err(error)))
}

fn load_settings(data_dir: &DataDir, request: &LaunchRequest) -> Result<(Settings, MachineHistory)> {
    let scenario = &request.scenario;
    let settings = match Settings::read_resumable(data_dir)? {
        Some(settings) => settings,
        None => Settings::create_local(data_dir, scenario.clone())?,
    };
    ensure!(
        settings.scenario == *scenario,
        "another command created a network in {}",
        data_dir.get_path().display()
    );
    let is_fresh_copy = settings.is_spread() && !is_present(&data_dir.get_history_path())?;
    let mut history = if is_fresh_copy {
        MachineHistory::new()
    } else {
        MachineHistory::remove_stale_files(data_dir)?;
        MachineHistory::read_from(data_dir)?
    };
    if settings.placement.hosts.len() == 1 {
        history.is_replacement = Some(false);
    }
    history.forget_interrupted_launch();
    Ok((settings, history))
}

/// Takes the directory, binds every port and creates the node tasks. No process is started yet.
async fn prepare_supervisor(request: &LaunchRequest) -> Result<(Arc<Supervisor>, TcpListener)> {
    if !request.cores.is_empty() {
        pin_to_cores(&request.cores)?;
    }
    if !request.is_temporary {
        let path = request.data_dir.get_path().display();
        request
            .data_dir
            .create_directory()
            .with_context(|| format!("cannot use {path} as the data directory"))?;
    }
    let data_dir = &request.data_dir.enter_directory()?;
    switch_to_network_owner(data_dir)?;
    set_expired_lease(request.expired_lease.clone());
    let lock = acquire_lock(data_dir).await?;
    remove_interrupted_restore(data_dir)?;
    if let Some(source) = &request.source {
        restore_network(source, data_dir, &request.scenario, request.round_seed)?;
    }
    let (stored_settings, mut history) = load_settings(data_dir, request)?;
    lock.record_owner(data_dir)?;
    separate_hard_links(data_dir, &stored_settings.scenario, lock)?;
    rustix::stdio::dup2_stderr(open_log(&data_dir.get_supervisor_log_path())?)?;
    let mut settings = stored_settings.clone();
    settings.apply_launch_options(request.port, &request.access)?;
    if !settings.is_spread() {
        settings.instance_id = Some(select_instance_id(data_dir, &request.data_dir, &settings, &history)?);
    }
    let directory_inode = (!settings.is_spread()).then(|| data_dir.read_inode()).transpose()?;
    check_descriptor_limit(
        settings.count_required_descriptors(),
        settings.scenario.get_node_count(Role::Validator),
    )?;
    let mut min_votes = check_directory(data_dir, &settings, &history)?;
    history.unproven_validators.extend(min_votes.keys().map(|index| (*index, Disk::Rollback)));
    min_votes.append(&mut history.last_votes);
    min_votes.append(&mut read_recent_votes(data_dir, &history));
    remove_file(&data_dir.get_findings_path())?;
    remove_trace_files(data_dir)?;
    remove_empty_directory(&data_dir.get_observation_dir())?;
    let plan = FaultPlan::create_empty(history.lasting.clone());
    let (network_id, tuning) = (data_dir.read_genesis()?.compute_network_id(), settings.compute_tuning());
    let mut addresses = NetworkAddresses {
        settings,
        network_id,
        control_port: 0,
        directory_inode,
        bound_ports: BTreeMap::new(),
    };
    let is_local =
        |identity: &Peer| addresses.get_machine(*identity, &plan.lasting) == addresses.settings.machine;
    repair_key_files(data_dir, &addresses.settings, !request.is_temporary)?;
    let mut identities = Vec::new();
    for identity in addresses.settings.scenario.list_processes().filter(is_local) {
        // A replacement lacks the key of a gateway that its predecessor had adopted.
        let is_adopted = addresses.settings.placement.get_machine(identity) != addresses.settings.machine;
        if !is_adopted || is_present(&data_dir.get_key_path(identity))? {
            identities.push(identity);
        }
    }
    let (control_listener, listeners) = bind_ports(data_dir, &mut addresses, &identities)?;
    // Only now, so that a port that cannot be bound does not become the default of the next launch.
    if addresses.settings != stored_settings {
        write_json_with_copy(data_dir, &data_dir.get_settings_path(), &addresses.settings)?;
    }
    if !request.is_temporary {
        store_file_copies(data_dir)?;
    }
    let is_new_instance = stored_settings.instance_id.is_some()
        && addresses.settings.instance_id != stored_settings.instance_id;
    record_beacon_continuity(data_dir, &addresses.settings, is_new_instance, &mut history)?;
    let (found_unclean_stop, empty_nodes) = (history.lacks_clean_stop, history.empty_nodes.clone());
    record_launch(data_dir, &addresses.settings, &mut history)?;
    let address_book = addresses.create_descriptor(&plan.lasting).build_address_book();
    if let Err(error) = retention::create_index(data_dir, &addresses.settings) {
        (history.lacks_clean_stop, history.empty_nodes) = (found_unclean_stop, empty_nodes);
        if let Err(error) = store_final_history(data_dir, &mut history) {
            tracing::error!("{error:#}");
        }
        return Err(error);
    }
    let marker_id = history.marker.as_ref().expect("`record_launch` has created it").get_id();
    let state = State {
        retention: retention::RetentionFloors::read_from(data_dir, &addresses.settings.scenario)?,
        replica: Replica::open_replica(data_dir, &addresses.settings, &history)?,
        comparison: LogComparison::new(data_dir, &addresses.settings, &history),
        plan,
        clock: NetworkClock::new(0),
        history,
        nodes: BTreeMap::new(),
        links: MachineLinks::new(&addresses.settings),
        fault_log: VecDeque::new(),
        found_unclean_stop,
        has_observed_launch: false,
        is_history_stored: false,
        stored_descriptor: None,
        described_state: PersistentFaultState::default(),
    };
    let instance_id = addresses.get_http_access().instance_id;
    let machine_trace = MachineTrace::new(request.scenario.findings.clone(), addresses.settings.is_spread());
    let supervisor = Arc::new(Supervisor {
        trace: TraceCollector::new(&addresses.settings, data_dir, lock),
        addresses,
        launch_dir: request.data_dir.clone(),
        tuning,
        environment: Arc::new(NodeEnvironment {
            data_dir: data_dir.clone(),
            address_book,
            pair_keys: PairKeyIssuer::new(&identities),
            lock,
            marker_id,
            trace: machine_trace,
            status_changed: Notify::new(),
            progress_reported: Notify::new(),
        }),
        http: create_instance_client(Some(&instance_id))?,
        instance_id,
        state: Mutex::new(state),
        protocol_advanced: Notify::new(),
        sampler: OnceLock::new(),
        disk_usage: Default::default(),
        stop_requested: Notify::new(),
        phase: watch::Sender::new(LifecyclePhase::Launching),
    });
    for (identity, listeners) in identities.into_iter().zip(listeners) {
        let min_vote = get_validator_index(identity).and_then(|index| min_votes.get(&index).copied());
        let keys = KeyFile::read_from(&data_dir.get_key_path(identity))?.keys;
        supervisor.add_node(identity, keys, listeners, min_vote.unwrap_or_default());
    }
    Ok((supervisor, control_listener))
}

fn bind_ports(
    data_dir: &DataDir,
    addresses: &mut NetworkAddresses,
    identities: &[Peer],
) -> Result<(TcpListener, Vec<Listeners>)> {
    let settings = &addresses.settings;
    let previous = NetworkDescriptor::read_from(data_dir.get_path()).ok();
    let mut requests: Vec<_> = identities
        .iter()
        .flat_map(|identity| create_node_requests(settings, *identity, previous.as_ref()))
        .collect();
    requests.push(create_control_request(settings, previous.as_ref()));
    let mut sockets = bind_listeners(&requests)?.into_iter();
    let control_listener = sockets.next_back().expect("there is one listener per request");
    let listeners: Vec<_> = std::iter::from_fn(|| Listeners::take_from(&mut sockets)).collect();
    addresses.control_port = control_listener.local_addr()?.port();
    for (identity, listeners) in identities.iter().zip(&listeners) {
        addresses.bound_ports.insert(*identity, listeners.get_ports()?);
    }
    Ok((control_listener, listeners))
}

/// Runs beside the start of the nodes, because it is slow and no receipt depends on it before ready.
fn check_and_fsync_files(data_dir: &DataDir, is_generated: bool) -> Result<()> {
    if !is_generated {
        data_dir.read_genesis()?.verify_keys()?;
    }
    data_dir.fsync_static_files()
}

impl Supervisor {
    /// Returns only an error, or when the data directory is removed.
    async fn run_network(self: &Arc<Self>, election_delay: Option<Duration>) -> Result<()> {
        let report_launch = async {
            let descriptor = self.launch_nodes(election_delay).await?;
            let initial_state = self.get_network_state();
            let launch_height = initial_state.committed_height;
            let restore_summary = self.state.lock().history.unreported_restore.clone();
            send_launch_result(Ok(LaunchResponse { descriptor, initial_state, restore_summary }));
            {
                let state = &mut *self.state.lock();
                state.is_history_stored &= state.history.unreported_restore.take().is_none();
            }
            self.wait_for_log_comparison().await?;
            self.enforce_retention(launch_height).await
        };
        tokio::select! {
            biased;
            result = report_launch => result,
            result = self.follow_plan() => result,
            result = self.run_protocol() => result,
            result = self.collect_periodically() => result,
            result = self.return_abandoned_turns() => result,
        }
    }

    async fn launch_nodes(&self, election_delay: Option<Duration>) -> Result<NetworkDescriptor> {
        let (data_dir, is_spread) = (self.environment.data_dir.clone(), self.get_settings().is_spread());
        // Only the files from `init` have passed through the user's hands before their first launch.
        let is_generated =
            self.get_settings().placement.base_port.is_none() && !self.state.lock().history.was_ready;
        // Clients take the file's presence as readiness, and its ports are those of the last launch.
        if !is_spread {
            let previous_path = data_dir.get_previous_descriptor_path();
            self.environment.lock.check_held()?;
            ignore_not_found(std::fs::rename(data_dir.get_descriptor_path(), &previous_path))
                .with_context(|| format!("cannot write {}", previous_path.display()))?;
        }
        let fsync = tokio::task::spawn_blocking(move || check_and_fsync_files(&data_dir, is_generated));
        let join_network = async {
            if is_spread {
                self.compare_logs().await?;
            }
            self.join_network(election_delay).await
        };
        tokio::try_join!(self.check_original_history(), join_network)?;
        if is_spread {
            self.apply_plan().await?;
        }
        if self.get_settings().placement.hosts.len() == 1 && !self.wait_while_progressing().await {
            let pending = self.get_network_state().pending;
            let listed = pending[..pending.len().min(MAX_LISTED_PENDING_COUNT)].join("; ");
            bail!(
                "the network was not ready after {READY_TIMEOUT:?} without progress; {} {} pending: {listed}",
                pending.len(),
                select_form(pending.len() as u64, "node is", "nodes are")
            );
        }
        fsync.await??;
        self.check_startup_failures()?;
        self.phase.send_replace(LifecyclePhase::Running);
        self.store_descriptor(&mut self.state.lock())
    }
}
