//! The life of the rendezvous process: it waits for the machines, creates the network, and stops them at its own end.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use wildgate_control::access::read_token_variable;
use wildgate_control::launcher::{LaunchRequest, LaunchResponse};
use wildgate_control::launcher_pipe::{
    LAUNCHER_CLOSE_TIMEOUT, LauncherPipe, leave_launcher_group, send_launch_result, send_to_launcher,
};
use wildgate_control::lock::{DirectoryLock, acquire_lock, set_expired_lease};
use wildgate_control::placement::{Placement, parse_loopback_address, select_bind_address};
use wildgate_control::rendezvous::{JOIN_TOKEN_VARIABLE, RendezvousAddress, RendezvousFile};
use wildgate_control::snapshot::SnapshotFile;
use wildgate_control::spread_network::{SpreadNetwork, create_spread_settings};
use wildgate_control::temporary_dir::TemporaryDataDir;
use wildgate_control::{
    ControlClient, DataDir, NetworkDescriptor, NetworkState, ProcessState, Role, StopSignals,
};
use wildgate_directory::data_dir::{FORMAT_VERSION, open_log, remove_directory, remove_file, write_json};
use wildgate_directory::file_copies::{store_file_copies, write_json_with_copy};
use wildgate_directory::ownership::switch_to_network_owner;
use wildgate_plan::READY_TIMEOUT;
use wildgate_types::ByteArray;
use wildgate_types::counts::{format_count, select_form};

use crate::machine_directory::remove_network_files;
use crate::nomad::NomadJob;
use crate::read_join_token;
use crate::server::{JoinedMachine, MachineState, MachineTable, RunningNetwork, Server, ServerPhase};
use crate::share::Share;

const DEFAULT_JOIN_TIMEOUT: Duration = Duration::from_secs(120);
/// For the machines to stop their processes. It leaves time for the removal of a job within the launcher's timeout.
const STOP_TIMEOUT: Duration = Duration::from_secs(15);
/// For the other machines to answer `wildgate down` themselves. A machine that has stopped waits 5 s for its `Stop`.
const DOWN_TIMEOUT: Duration = Duration::from_secs(3);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(25);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(500);
const LISTEN_BACKLOG: i32 = 4_096;
const MAX_LISTED_COUNT: usize = 5;

struct Rendezvous {
    request: LaunchRequest,
    /// The working directory.
    data_dir: DataDir,
    lock: &'static DirectoryLock,
    address: RendezvousAddress,
    server: Arc<Server>,
    job: Option<NomadJob>,
    has_network: bool,
    /// As stored before this launch.
    is_unstarted: bool,
    /// The contents of `network.json`, once the network is ready.
    descriptor: Option<NetworkDescriptor>,
}

/// The body of the rendezvous process. Requires a current-thread runtime.
pub async fn run_rendezvous() -> Result<()> {
    let mut signals = StopSignals::new()?;
    let (mut launcher, request) = LauncherPipe::receive_request().await?;
    let temporary_dir = request
        .is_temporary
        .then(|| TemporaryDataDir::open_directory(request.data_dir.get_path()))
        .transpose()?;
    leave_launcher_group(&request)?;
    let (mut rendezvous, stored_network) =
        prepare_rendezvous(request).await.inspect_err(|error| send_launch_result(Err(error)))?;
    let lock = rendezvous.lock;
    let wait_for_removal = async {
        while !lock.is_removed() {
            sleep(LOCK_POLL_INTERVAL).await;
        }
    };
    let result = tokio::select! {
        result = rendezvous.run_network(stored_network) => result,
        _ = signals.receive_signal() => Ok(()),
        () = launcher.wait_for_close() => Ok(()),
        () = wait_for_removal => Ok(()),
    };
    // A signal to all processes of a run leaves it the time for its report.
    if launcher.expects_snapshot && timeout(LAUNCHER_CLOSE_TIMEOUT, launcher.wait_for_close()).await.is_err()
    {
        // The launcher still reads the directory, and removes it afterwards.
        std::mem::forget(temporary_dir);
    }
    let stop_result = rendezvous.stop_network(result.as_ref().err().map(|error| format!("{error:#}"))).await;
    result.and(stop_result).inspect_err(|error| send_launch_result(Err(error)))
}

fn send_notice(notice: String) {
    send_to_launcher(&notice);
}

fn bind_listener(address: &RendezvousAddress) -> std::io::Result<TcpListener> {
    let address = SocketAddr::new(select_bind_address(&address.host), address.port);
    let socket = socket2::Socket::new(socket2::Domain::for_address(address), socket2::Type::STREAM, None)?;
    // With port 0 this option would let the kernel give one port to two sockets.
    socket.set_reuse_address(address.port() != 0)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    TcpListener::from_std(socket.into())
}

/// Returns the entered directory, its lock, and its `rendezvous.json`.
async fn open_directory(
    request: &LaunchRequest,
) -> Result<(DataDir, &'static DirectoryLock, RendezvousFile)> {
    let path = request.data_dir.get_path().display();
    request
        .data_dir
        .create_directory()
        .with_context(|| format!("cannot use {path} as the data directory"))?;
    let data_dir = request.data_dir.enter_directory()?;
    switch_to_network_owner(&data_dir)?;
    set_expired_lease(request.expired_lease.clone());
    let lock = acquire_lock(&data_dir).await?;
    let file = match RendezvousFile::read_from(&data_dir)? {
        // It may be a copy.
        Some(file) => data_dir.fsync_copied_files().map(|()| file)?,
        None => {
            data_dir.check_unused().and_then(|()| write_rendezvous_file(&data_dir, request, None, true))?
        }
    };
    lock.record_owner(&data_dir)?;
    if !request.is_temporary {
        store_file_copies(&data_dir)?;
    }
    rustix::stdio::dup2_stderr(open_log(&data_dir.get_supervisor_log_path())?)?;
    // Clients take the file's presence as readiness.
    remove_file(&data_dir.get_descriptor_path())?;
    Ok((data_dir, lock, file))
}

fn write_rendezvous_file(
    data_dir: &DataDir,
    request: &LaunchRequest,
    network: Option<SpreadNetwork>,
    is_unstarted: bool,
) -> Result<RendezvousFile> {
    let file = RendezvousFile {
        format_version: FORMAT_VERSION,
        has_launcher: request.machines.launcher.is_some(),
        is_unstarted,
        network,
    };
    write_json_with_copy(data_dir, &data_dir.get_rendezvous_path(), &file).map(|()| file)
}

/// Takes the port and the directory, and returns the network that is stored there.
async fn prepare_rendezvous(request: LaunchRequest) -> Result<(Rendezvous, Option<SpreadNetwork>)> {
    let LaunchRequest { machines, access, scenario, .. } = &request;
    ensure!(
        access.listen.is_none() && access.control_port.is_none(),
        "--listen and --control-port do not apply to --machines, each of which chooses its own addresses"
    );
    let token = match read_token_variable(JOIN_TOKEN_VARIABLE)? {
        None if machines.launcher.is_some() => ByteArray::<16>(rand::random()).to_string(),
        _ => read_join_token()?,
    };
    let job = machines.launcher.map(|_| NomadJob::new(token.clone())).transpose()?;
    let mut address = match (&machines.rendezvous, &job) {
        (Some(address), _) => address.clone(),
        (None, Some(job)) => RendezvousAddress { host: job.find_local_address().await?.to_string(), port: 0 },
        (None, None) => bail!("--machines needs --rendezvous or --launcher"),
    };
    let listener = bind_listener(&address).with_context(|| format!("cannot listen on {address}"))?;
    address.port = listener.local_addr()?.port();
    let (data_dir, lock, RendezvousFile { network, is_unstarted, .. }) = open_directory(&request).await?;
    let placement = match &network {
        Some(network) => network.settings.placement.clone(),
        None => {
            let (validator_machine_count, gateway_host_count) = machines.split_machine_count();
            let hosts = vec![String::new(); validator_machine_count + gateway_host_count];
            Placement { hosts, gateway_host_count, ..Placement::default() }
        }
    };
    let port_count = placement.count_ports(scenario.get_node_count(Role::Validator)).try_into()?;
    let server = Arc::new(Server::new(token, placement.hosts.len(), port_count));
    tokio::spawn(Arc::clone(&server).accept_connections(listener));
    let has_network = network.is_some();
    let is_unstarted = is_unstarted || !has_network;
    let rendezvous = Rendezvous {
        request,
        data_dir,
        lock,
        address,
        server,
        job,
        has_network,
        is_unstarted,
        descriptor: None,
    };
    Ok((rendezvous, network))
}

pub(crate) fn format_list<'a>(items: impl IntoIterator<Item = &'a String>) -> String {
    let items = Vec::from_iter(items.into_iter().map(String::as_str));
    let suffix = if items.len() > MAX_LISTED_COUNT { "; ..." } else { "" };
    items[..items.len().min(MAX_LISTED_COUNT)].join("; ") + suffix
}

/// The same machines get the same nodes in whatever order they join. Those with the most cores run only gateways.
fn create_placement(table: &MachineTable, gateway_host_count: usize) -> (Placement, Option<u16>) {
    let mut machines = Vec::from_iter(&table.machines);
    machines.sort_by_key(|(host, machine)| (machine.core_count, host.len(), *host));
    let placement = Placement {
        hosts: machines.iter().map(|(host, _)| (*host).clone()).collect(),
        base_port: None,
        base_ports: machines.iter().map(|(_, machine)| machine.base_port).collect(),
        gateway_host_count,
    };
    // Loopback hosts count as one machine.
    let core_count = (!placement.is_loopback()).then(|| machines[0].1.core_count);
    (placement, core_count)
}

/// Fails unless the count of the pending nodes keeps falling.
async fn wait_until_ready(descriptor: &NetworkDescriptor) -> Result<NetworkState> {
    let (client, mut progress_time, mut min_pending_count) =
        (ControlClient::new(descriptor)?, Instant::now(), usize::MAX);
    loop {
        let start_time = Instant::now();
        let cause = match client.get_state().await {
            Ok(state) if state.is_ready => return Ok(state),
            Ok(state) => {
                if let Some(node) = state.list_nodes().find(|node| node.process == ProcessState::Failed) {
                    let cause = node.failure.as_deref().unwrap_or_default();
                    bail!("{} {} at {} failed at start-up: {cause}", node.role, node.index, node.url);
                }
                let pending = state.pending;
                if pending.len() < min_pending_count {
                    (min_pending_count, progress_time) = (pending.len(), start_time);
                }
                format!(
                    "{} {} pending: {}",
                    pending.len(),
                    select_form(pending.len() as u64, "node is", "nodes are"),
                    format_list(&pending)
                )
            }
            Err(error) => format!("{error:#}"),
        };
        ensure!(
            progress_time.elapsed() < READY_TIMEOUT,
            "the network was not ready after {READY_TIMEOUT:?} without progress; {cause}"
        );
        // The controller of a large network spends at most a third of its time on these requests.
        sleep(READY_POLL_INTERVAL.max(2 * start_time.elapsed()).min(LOCK_POLL_INTERVAL)).await;
    }
}

impl Rendezvous {
    /// Returns only an error, or when `wildgate down` has stopped the network.
    async fn run_network(&mut self, stored_network: Option<SpreadNetwork>) -> Result<()> {
        let server = Arc::clone(&self.server);
        let response = tokio::select! {
            biased;
            error = watch_failures(&server) => return Err(error),
            response = self.launch_network(stored_network) => response?,
        };
        write_json(
            &self.data_dir.get_descriptor_path(),
            self.descriptor.insert(response.descriptor.clone()),
        )?;
        send_launch_result(Ok(response));
        let is_stopped = |machine: &JoinedMachine| machine.state == MachineState::Stopped;
        let mut tables = server.table.subscribe();
        tables.wait_for(|table| table.is_stop_requested || table.machines.values().all(is_stopped)).await?;
        let stop = tables
            .wait_for(|table| table.machines.values().filter(|machine| machine.is_connected).all(is_stopped));
        let _ = timeout(DOWN_TIMEOUT, stop).await.map(drop);
        Ok(())
    }

    async fn launch_network(&mut self, stored_network: Option<SpreadNetwork>) -> Result<LaunchResponse> {
        let machine_count = self.request.machines.machine_count.context("the request has no machines")?;
        send_notice(format!(
            "wildgate: waiting for {} at {}",
            format_count(machine_count as u64, "machine"),
            self.address
        ));
        let is_new = stored_network.is_none();
        let network = match stored_network {
            Some(network) => network,
            None => {
                self.wait_for_machines(machine_count.into()).await?;
                self.create_network()?
            }
        };
        let (network, mut descriptor) = self.prepare_machines(network, is_new)?;
        if !is_new {
            self.wait_for_stored_machines(&network).await?;
        }
        self.start_machines(&network).await?;
        tracing::info!("the machines have started");
        let initial_state = wait_until_ready(&descriptor).await?;
        descriptor.set_gateway_urls(initial_state.gateways.iter().map(|gateway| gateway.url.clone()));
        self.record_start(&network)?;
        tracing::info!("the network is ready");
        Ok(LaunchResponse { descriptor, initial_state, restore_summary: None })
    }

    /// Fails if too many of the machines that join have no data.
    async fn wait_for_stored_machines(&self, network: &Arc<RunningNetwork>) -> Result<()> {
        self.server.phase.send_replace(ServerPhase::Resuming(Arc::clone(network)));
        let check_data = |table: &MachineTable| {
            let empty =
                table.machines.iter().filter(|(_, machine)| machine.is_connected && machine.needs_share);
            network.check_replacements(&Vec::from_iter(empty.map(|(host, _)| host.clone())))
        };
        let mut tables = self.server.table.subscribe();
        let join = tables.wait_for(|table| table.machines.values().all(|machine| machine.is_connected));
        // `start_machines` names the missing ones.
        let _ = timeout(self.get_join_timeout(), join).await.map(drop);
        check_data(&self.server.table.borrow())
    }

    /// The network becomes ready without a minority of the machines that is missing, or is lost meanwhile.
    async fn start_machines(&self, network: &Arc<RunningNetwork>) -> Result<()> {
        let list_hosts = |table: &MachineTable, is_started: bool| {
            let machines = table.machines.iter();
            let selected =
                machines.filter(|(_, machine)| (machine.state == MachineState::Started) == is_started);
            Vec::from_iter(selected.map(|(host, _)| host.clone()))
        };
        let mut tables = self.server.table.subscribe();
        let absent_hosts = BTreeSet::from_iter(
            tables
                .borrow()
                .machines
                .iter()
                .filter(|(_, machine)| !machine.is_connected)
                .map(|(host, _)| host.clone()),
        );
        self.server.phase.send_replace(ServerPhase::Running(Arc::clone(network)));
        let deadline = Instant::now() + self.get_join_timeout();
        let has_quorum = |table: &MachineTable| {
            network.count_validators(&list_hosts(table, true)) >= network.network.settings.get_quorum()
        };
        let is_complete =
            |table: &MachineTable| list_hosts(table, false).iter().all(|host| absent_hosts.contains(host));
        let quorum = tables.wait_for(|table| has_quorum(table) || is_complete(table));
        let _ = timeout_at(deadline, quorum).await.map(drop);
        if has_quorum(&tables.borrow()) {
            self.record_start(network)?;
        }
        let _ = timeout_at(deadline, tables.wait_for(is_complete)).await.map(drop);
        let (hosts, machine_count) = (list_hosts(&tables.borrow(), false), tables.borrow().machines.len());
        if !hosts.is_empty() {
            let problem = format!(
                "{} of {machine_count} machines have not started: {}",
                hosts.len(),
                format_list(&hosts)
            );
            ensure!(2 * hosts.len() < machine_count, problem);
            send_notice(format!("warning: {problem}"));
        }
        Ok(())
    }

    /// From here on, no machine gets a share for a first launch.
    fn record_start(&self, network: &RunningNetwork) -> Result<()> {
        if !network.has_started.swap(true, Ordering::Relaxed) {
            write_rendezvous_file(&self.data_dir, &self.request, Some(network.network.clone()), false)?;
        }
        Ok(())
    }

    fn get_join_timeout(&self) -> Duration {
        self.request.machines.join_timeout.unwrap_or(DEFAULT_JOIN_TIMEOUT)
    }

    /// The table is complete at the return.
    async fn wait_for_machines(&mut self, machine_count: usize) -> Result<()> {
        let (mut tables, duration) = (self.server.table.subscribe(), self.get_join_timeout());
        let (start_time, mut competitor) = (Instant::now(), None);
        let get_remaining_time = || duration.saturating_sub(start_time.elapsed());
        loop {
            if let Some(job) = &mut self.job {
                job.submit_job(&self.request, &self.address, duration).await?;
                send_notice(format!("wildgate: submitted the Nomad job {}", job.get_id()));
            }
            let watch_job = async {
                let Some(job) = &self.job else { return std::future::pending().await };
                tokio::select! {
                    error = job.wait_for_failure() => Err(error),
                    id = job.wait_for_earlier_competitor() => Ok(id),
                }
            };
            let id = tokio::select! {
                _ = tables.wait_for(|table| table.machines.len() == machine_count) => return Ok(()),
                result = watch_job => competitor.insert(result?),
                () = sleep(get_remaining_time()) => break,
            };
            // Two launches that each held some clients would wait for each other.
            send_notice(format!("wildgate: leaving the clients to the earlier Nomad job {id}"));
            let withdraw = async {
                self.job.as_mut().expect("only a job has a competitor").withdraw_job().await?;
                anyhow::Ok(tables.wait_for(|table| table.machines.is_empty()).await.map(drop)?)
            };
            let Ok(result) = timeout(get_remaining_time(), withdraw).await else { break };
            result?;
        }
        let mut causes = match &self.job {
            Some(job) => job.list_missing_task_causes().await,
            None => Vec::new(),
        };
        causes.extend(competitor.map(|id| format!("the earlier Nomad job {id} has waited for clients too")));
        let table = self.server.table.borrow();
        let causes = causes.iter().chain(&table.last_failure).map(|cause| format!("; {cause}"));
        let hosts = if table.machines.is_empty() {
            String::new()
        } else {
            format!(" ({})", format_list(table.machines.keys()))
        };
        bail!(
            "only {} of {machine_count} machines{hosts} have joined at {} within {duration:?}{}",
            table.machines.len(),
            self.address,
            String::from_iter(causes)
        )
    }

    /// It does not yield, so no machine leaves the table before `prepare_machines`.
    fn create_network(&mut self) -> Result<SpreadNetwork> {
        let LaunchRequest { machines, scenario, port, access, source, has_seed, round_seed, .. } =
            &self.request;
        tracing::info!("all machines have joined");
        let (placement, core_count) =
            create_placement(&self.server.table.borrow(), machines.split_machine_count().1);
        let loopback_hosts = placement.hosts.iter().filter(|host| parse_loopback_address(host).is_some());
        ensure!(
            placement.is_loopback() || loopback_hosts.clone().next().is_none(),
            "the other machines cannot reach the loopback address {}; give its `join` another address with --host",
            format_list(loopback_hosts)
        );
        let mut settings = create_spread_settings(scenario.clone(), placement, *port, core_count)?;
        settings.access = access.clone();
        let network = match source {
            Some(source) => {
                let path = self.data_dir.get_restored_machine_dir();
                // An interrupted launch may have left it.
                remove_directory(&path)?;
                wildgate_snapshot::restore_machines(
                    SnapshotFile::open_file(source)?,
                    source,
                    &path,
                    settings,
                    *round_seed,
                )?
            }
            None => SpreadNetwork::generate_network(settings, *has_seed),
        };
        network.list_warnings().into_iter().for_each(|warning| send_notice(format!("warning: {warning}")));
        let file = write_rendezvous_file(&self.data_dir, &self.request, Some(network), true)?;
        self.has_network = true;
        Ok(file.network.expect("it was passed in"))
    }

    /// Also returns the descriptor for clients.
    fn prepare_machines(
        &self,
        network: SpreadNetwork,
        is_new: bool,
    ) -> Result<(Arc<RunningNetwork>, NetworkDescriptor)> {
        let (mut descriptor, mut settings) = (network.create_descriptor(), network.settings.clone());
        settings.apply_launch_options(self.request.port, &self.request.access)?;
        // That machine is the first controller, so it need not forward the clients' requests.
        let controller = settings.placement.rank_machines(&settings.scenario)[0];
        descriptor.select_machine(controller);
        let pending_controller =
            watch::Sender::new(is_new.then(|| settings.placement.hosts[controller].clone()));
        descriptor.supervisor_pid = Some(std::process::id());
        descriptor.data_dir = Some(self.request.data_dir.get_path().to_owned());
        network.write_client_files(&self.data_dir)?;
        let instance_id = descriptor.instance_id.clone().expect("a new descriptor has one");
        let is_temporary = self.request.is_temporary || self.job.is_some();
        let share_template = Share::create_template(&network, instance_id, is_temporary)?;
        self.server.table.send_modify(|table| {
            for host in settings.placement.hosts {
                table.machines.entry(host).or_default();
            }
        });
        let restored_dir = self.data_dir.get_restored_machine_dir();
        let has_started = (!self.is_unstarted).into();
        Ok((
            Arc::new(RunningNetwork {
                network,
                share_template,
                restored_dir,
                pending_controller,
                has_started,
                outlives_rendezvous: self.request.outlives_rendezvous,
            }),
            descriptor,
        ))
    }

    /// A machine that does not confirm its stop in time keeps its data, and runs until its `--orphan-timeout`, if it has one.
    async fn stop_network(mut self, failure: Option<String>) -> Result<()> {
        self.server.phase.send_replace(ServerPhase::Stopping { failure });
        let mut tables = self.server.table.subscribe();
        let stop = tables.wait_for(|table| table.machines.values().all(|machine| !machine.is_connected));
        if timeout(STOP_TIMEOUT, stop).await.is_err() {
            tracing::warn!("some machines have not confirmed their stop within {STOP_TIMEOUT:?}");
        }
        let removal_result = match &self.job {
            Some(job) => job.remove_job().await,
            None => Ok(()),
        };
        if self.lock.check_held().is_ok() {
            if let Some(descriptor) = &mut self.descriptor {
                descriptor.supervisor_pid = None;
                write_json(&self.data_dir.get_descriptor_path(), descriptor)?;
            } else if !self.has_network {
                remove_network_files(&self.data_dir)?;
            }
        }
        removal_result
    }
}

/// Tells the user of each machine that does not join, and returns once one has failed to start.
async fn watch_failures(server: &Server) -> anyhow::Error {
    let (mut tables, mut last_failure) = (server.table.subscribe(), None);
    loop {
        tables.changed().await.expect("`server` has the sender");
        let table = tables.borrow_and_update();
        for (host, machine) in &table.machines {
            if let MachineState::Failed(cause) = &machine.state {
                return anyhow!("machine {host} has failed: {cause}");
            }
        }
        if table.last_failure != last_failure {
            last_failure.clone_from(&table.last_failure);
            last_failure.iter().for_each(|failure| send_notice(format!("warning: {failure}")));
        }
    }
}
