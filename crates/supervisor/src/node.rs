//! One task per local node, which makes its process match the supervisor's latest `Directive`.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt as _;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, waitid};
use serde::{Deserialize, Serialize};
use tokio::process::{Child, Command};
use tokio::sync::{Notify, watch};
use wildgate_control::lock::DirectoryLock;
use wildgate_control::signals::signal_process_and_group;
use wildgate_control::state::ProcessState;
use wildgate_directives::{AddressBook, NodeFaults};
use wildgate_directory::ConfirmedBlock;
use wildgate_directory::data_dir::{
    DataDir, PRIVATE_DIRECTORY_MODE, create_directories, describe_exit, ignore_not_found, open_log,
    remove_directory,
};
use wildgate_directory::ownership::execute_as_root;
use wildgate_directory::role::Role;
use wildgate_directory::working_directory::expand_working_directory;
use wildgate_node::heap::{TUNABLES_VARIABLE, build_heap_tunables};
use wildgate_node::node_process::{Channel, NODE_COMMAND, NodeEvent, NodeLaunch, send_descriptors};
use wildgate_node::{NodeConfig, NodeReport, STATE_LOSS_COUNTER, ShareTenure, run_at_low_priority};
use wildgate_scenario::fault::Disk;
use wildgate_types::{Height, NodeKeys, Peer, Rank};

use crate::gateway_files::{prepare_start, record_exit};
use crate::log_watch::LogWatch;
use crate::pair_keys::PairKeyIssuer;
use crate::sockets::{Listeners, close_connections};
use crate::trace::{MachineTrace, ProcessTrace};

/// A CI runner waits only a few seconds for a stop.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(2);

const DIRECTORY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// For a process that has not acknowledged its directive, and that another program may have stopped.
const BLOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Lets the `rm` or `cp` that has damaged a node's files finish.
const DAMAGE_RESTART_DELAY: Duration = Duration::from_secs(1);

/// Counters instead of events, so that a task that sees only the latest directive misses nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Directive {
    pub revision: u64,
    pub should_run: bool,
    /// With `should_run` false: a gateway may write its log before it is killed.
    pub is_graceful_stop: bool,
    pub is_paused: bool,
    pub faults: NodeFaults,
    /// When this changes, the process is killed and `disk` is applied.
    pub crash_count: u64,
    pub disk: Disk,
    /// When this changes, a failed process is restarted.
    pub heal_count: u64,
    /// Whether this node has lost no vote, even if it has no stored state. It applies to one start only.
    pub is_first_start: bool,
    /// At the time of that start.
    pub was_network_ready: bool,
    /// Set only for a gateway.
    pub is_launch_complete: bool,
    /// Set only for a gateway.
    pub round_jump_seed: Option<u64>,
    /// Set only for an operator. When this changes, the process is restarted.
    pub share_tenure: ShareTenure,
    /// Empty for an operator. When the last one changes, the process is restarted, so that all nodes name one launch.
    pub launch_instance_ids: Arc<[String]>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct NodeStatus {
    /// The latest directive that is in force.
    pub revision: u64,
    /// The latest directive, if the process has not acknowledged it and another program has stopped the process.
    pub blocked_revision: Option<u64>,
    /// That of the latest directive whose crash has been taken up.
    pub crash_count: u64,
    pub pid: Option<u32>,
    pub process: ProcessState,
    pub failure: Option<String>,
    pub report: NodeReport,
    /// From a loss of the node's stored state until the node is ready and has nothing pending.
    pub is_state_lost: bool,
    /// Whether a validator has had no process that has opened its stored log, since this supervisor has started.
    pub is_log_unchecked: bool,
    #[serde(skip)]
    pub log_watch: LogWatch,
    /// The next process's `NodeConfig::min_vote`.
    #[serde(skip)]
    pub min_vote: Rank,
    /// Whether the running process has been ready.
    pub was_ready: bool,
    /// The validator is pending below this height; see `NodeFaults::catch_up_height`.
    pub catch_up_height: Height,
    /// The last block that the running gateway process has confirmed.
    pub confirmed: Option<ConfirmedBlock>,
    /// The same, of the last process that has ended.
    pub past_confirmed: Option<ConfirmedBlock>,
}

impl NodeStatus {
    pub fn has_applied(&self, revision: u64) -> bool {
        self.revision >= revision
    }

    pub fn has_applied_or_is_blocked(&self, revision: u64) -> bool {
        self.has_applied(revision) || self.blocked_revision >= Some(revision)
    }
}

pub(crate) struct NodeHandle {
    pub directive: watch::Sender<Directive>,
    pub status: watch::Receiver<NodeStatus>,
}

/// What the tasks of all nodes share.
pub(crate) struct NodeEnvironment {
    pub data_dir: DataDir,
    /// Added to a node's configuration at each start, so that the supervisor holds one copy.
    pub address_book: AddressBook,
    pub pair_keys: PairKeyIssuer,
    pub lock: &'static DirectoryLock,
    /// That of this launch.
    pub marker_id: u32,
    pub trace: Arc<MachineTrace>,
    /// Notified when a node starts, exits, or changes its readiness or its counts of the app's requests.
    pub status_changed: Notify,
    /// Notified at each `NodeEvent::Progress`.
    pub progress_reported: Notify,
}

struct Process {
    child: Child,
    channel: Channel,
    sent_faults: NodeFaults,
    is_acknowledged: bool,
    /// Of the directive that `sent_faults` is from.
    sent_heal_count: u64,
    /// The last heal that the process has answered. An exit before the latest one is part of what it heals.
    survived_heal_count: u64,
    is_paused: bool,
    /// From a pause until all threads have stopped. They run on until the one that gets the signal is scheduled.
    is_stopping: bool,
    reported_failure: Option<String>,
    /// Of the directory that the process was started in.
    directory_inode: u64,
    trace: ProcessTrace,
    /// The gateway serves no request until it has acknowledged; see `wildgate_node::directive_barrier`.
    has_barrier: bool,
}

struct NodeTask {
    environment: Arc<NodeEnvironment>,
    config: NodeConfig,
    listeners: Listeners,
    status: watch::Sender<NodeStatus>,
    directive: Directive,
    process: Option<Process>,
    has_started: bool,
    has_failed: bool,
    /// The last start could not create the node's directory, as on a full disk.
    is_directory_missing: bool,
    /// The last failure was the `ENOSPC` of a process that had not been ready.
    is_waiting_for_space: bool,
    /// The counters of this node's earlier processes.
    past_counters: BTreeMap<String, u64>,
}

/// The task must run on the main thread: a child's parent-death signal follows the spawning thread.
pub(crate) fn spawn_node(
    environment: Arc<NodeEnvironment>,
    config: NodeConfig,
    listeners: Listeners,
    is_log_unchecked: bool,
) -> NodeHandle {
    let (directive, directives) = watch::channel(Directive::default());
    let (status_sender, status) =
        watch::channel(NodeStatus { is_log_unchecked, min_vote: config.min_vote, ..NodeStatus::default() });
    let task = NodeTask {
        environment,
        config,
        listeners,
        status: status_sender,
        directive: Directive::default(),
        process: None,
        has_started: false,
        has_failed: false,
        is_directory_missing: false,
        is_waiting_for_space: false,
        past_counters: BTreeMap::new(),
    };
    tokio::spawn(task.follow_directives(directives));
    NodeHandle { directive, status }
}

impl NodeTask {
    async fn follow_directives(mut self, mut directives: watch::Receiver<Directive>) {
        let mut directory_checks = tokio::time::interval(DIRECTORY_CHECK_INTERVAL);
        loop {
            let is_stopping = self.process.as_ref().is_some_and(|process| process.is_stopping);
            let is_unacknowledged = self.process.as_ref().is_some_and(|process| !process.is_acknowledged);
            let result = tokio::select! {
                changed = directives.changed() => {
                    let Ok(()) = changed else { return };
                    let directive = directives.borrow_and_update().clone();
                    self.accept_directive(directive).await
                }
                event = receive_event(&mut self.process, &self.listeners) => self.handle_event(event).await,
                _ = directory_checks.tick() => self.check_directory().await,
                () = tokio::time::sleep(STOP_POLL_INTERVAL), if is_stopping => Ok(()),
                () = tokio::time::sleep(BLOCK_POLL_INTERVAL), if is_unacknowledged => Ok(()),
            };
            if let Err(error) = result {
                self.record_failure(&error).await;
            }
            if let Err(error) = self.converge_process().await {
                self.record_failure(&error).await;
            }
            self.update_barrier();
            self.publish_status();
        }
    }

    fn update_barrier(&mut self) {
        let (Peer::Producer(_), Some(process)) = (self.config.identity, &mut self.process) else { return };
        let needs_barrier = !process.is_acknowledged
            && (process.has_barrier || process.child.id().is_some_and(|pid| poll_stop(pid) == Ok(true)));
        if std::mem::replace(&mut process.has_barrier, needs_barrier) != needs_barrier {
            process.trace.set_directive_barrier(needs_barrier);
        }
    }

    async fn accept_directive(&mut self, directive: Directive) -> Result<()> {
        let previous = std::mem::replace(&mut self.directive, directive);
        let is_new_crash = previous.crash_count != self.directive.crash_count;
        self.status.send_modify(|status| status.crash_count = self.directive.crash_count);
        if is_new_crash || previous.heal_count != self.directive.heal_count {
            self.has_failed = false;
        }
        // A process that another program has stopped must answer a heal too.
        if previous.heal_count != self.directive.heal_count
            && let Some(pid) = self
                .process
                .as_ref()
                .filter(|process| !process.is_paused)
                .and_then(|process| process.child.id())
        {
            signal_process_and_group(pid, Signal::CONT);
        }
        if self.directive.is_graceful_stop && !is_new_crash {
            self.terminate_gateway().await;
        }
        let needs_restart = previous.share_tenure != self.directive.share_tenure
            || previous.launch_instance_ids.last() != self.directive.launch_instance_ids.last();
        if is_new_crash || !self.directive.should_run || needs_restart {
            self.kill_process().await;
        }
        let (path, disk) = (self.config.data_dir.clone(), self.directive.disk);
        if !is_new_crash
            || disk == Disk::Keep
            || !self.environment.data_dir.has_node_data(self.config.identity)?
        {
            return Ok(());
        }
        // The plan has counted this change, and a validator has to detect a rollback fault by itself.
        self.status.send_modify(|status| {
            (status.is_state_lost, status.log_watch, status.min_vote) =
                (true, LogWatch::Idle, Rank::default())
        });
        let lock = self.environment.lock;
        let change_disk = move || {
            lock.check_held()?;
            match disk {
                Disk::Rollback => {
                    wildgate_storage::roll_back(&path).map(drop).context("cannot roll back the disk")
                }
                _ => remove_directory(&path),
            }
        };
        // Freeing a long log's pages would otherwise take the cores from the validators that vote.
        tokio::task::spawn_blocking(|| run_at_low_priority(change_disk)).await??
    }

    async fn handle_event(&mut self, event: Result<NodeEvent>) -> Result<()> {
        let Some(process) = &mut self.process else { return event.map(drop) };
        match event {
            Ok(NodeEvent::Acknowledgement) => {
                (process.is_acknowledged, process.survived_heal_count) = (true, process.sent_heal_count)
            }
            Ok(NodeEvent::Report(report)) => self.record_report(report),
            Ok(NodeEvent::Confirmation(block)) => {
                self.status.send_modify(|status| status.confirmed = Some(block))
            }
            Ok(NodeEvent::Progress) => self.environment.progress_reported.notify_one(),
            Ok(NodeEvent::StorageDamage(cause)) => self.restart_after_damage(cause).await,
            Ok(NodeEvent::BelowRetention(cause)) => {
                tracing::info!(node = %self.config.identity, "{cause}; the node is restarted");
                self.kill_process().await;
                self.publish_status();
            }
            Ok(NodeEvent::Failure(cause)) => process.reported_failure = Some(cause),
            Err(_) => {
                if let Some(cause) = process.reported_failure.take() {
                    // A starting process fails at the loss of its directory before the periodic check.
                    self.check_directory().await?;
                    anyhow::ensure!(self.process.is_none(), cause);
                    return Ok(());
                }
                // This does not change the status of a process that is already exiting.
                process.child.start_kill()?;
                let status = process.child.wait().await?;
                let log_path = self.environment.data_dir.get_log_path(self.config.identity);
                anyhow::bail!("the process {}; see {}", describe_exit(status, &log_path), log_path.display());
            }
        }
        Ok(())
    }

    /// Returns the inode, or 0 if another program has already removed the directory.
    fn create_directory(&self) -> Result<u64> {
        let path = &self.config.data_dir;
        create_directories(path, PRIVATE_DIRECTORY_MODE)
            .with_context(|| format!("cannot create {}", path.display()))?;
        Ok(ignore_not_found(path.metadata())?.map_or(0, |metadata| metadata.ino()))
    }

    /// A file system without a limit on inodes has an `f_files` of 0.
    fn has_free_space(&self) -> bool {
        rustix::fs::statvfs(&self.config.data_dir)
            .is_ok_and(|usage| usage.f_bavail > 0 && (usage.f_files == 0 || usage.f_favail > 0))
    }

    /// A process follows its directory when that is moved, and cannot tell.
    async fn check_directory(&mut self) -> Result<()> {
        // Only a gateway resumes after a full disk without `heal`.
        if (self.is_directory_missing || (self.is_waiting_for_space && self.has_free_space()))
            && matches!(self.config.identity, Peer::Producer(_))
            && self.environment.lock.check_held().is_ok()
            && self.create_directory().is_ok()
        {
            (self.is_directory_missing, self.is_waiting_for_space, self.has_failed) = (false, false, false);
        }
        let path = &self.config.data_dir;
        let is_moved = |process: &Process| match path.metadata() {
            Ok(metadata) => metadata.ino() != process.directory_inode,
            Err(error) => error.kind() == std::io::ErrorKind::NotFound,
        };
        if self.process.as_ref().is_some_and(is_moved) {
            let cause = format!("{} was removed or replaced while the node was running", path.display());
            self.restart_after_damage(expand_working_directory(&cause)).await;
        }
        Ok(())
    }

    /// `converge_process` then starts the new process.
    async fn restart_after_damage(&mut self, cause: String) {
        tracing::error!(node = %self.config.identity, "{cause}; the node is restarted");
        self.kill_process().await;
        self.status.send_modify(|status| (status.failure, status.is_state_lost) = (Some(cause), true));
        self.publish_status();
        tokio::time::sleep(DAMAGE_RESTART_DELAY).await;
    }

    /// One update is outstanding at a time, so the queue of an unresponsive process is bounded.
    async fn converge_process(&mut self) -> Result<()> {
        if self.process.is_none() && self.directive.should_run && !self.has_failed {
            self.process = Some(self.start_process().await?);
        }
        let Some(process) = self.process.as_mut().filter(|process| process.is_acknowledged) else {
            return Ok(());
        };
        let stays_paused = process.is_paused && self.directive.is_paused;
        let is_new_heal = process.sent_heal_count != self.directive.heal_count;
        if (process.sent_faults != self.directive.faults || is_new_heal) && !stays_paused {
            process.sent_faults = self.directive.faults.clone();
            process.sent_heal_count = self.directive.heal_count;
            process.is_acknowledged = false;
            process.channel.queue_message(&process.sent_faults);
        }
        let should_pause = self.directive.is_paused && process.is_acknowledged;
        // The signal is repeated, because a SIGCONT from another program cancels it.
        let needs_signal = should_pause != process.is_paused || process.is_stopping;
        if let Some(pid) = process.child.id().filter(|_| needs_signal) {
            signal_process_and_group(pid, if should_pause { Signal::STOP } else { Signal::CONT });
            (process.is_paused, process.is_stopping) =
                (should_pause, should_pause && poll_stop(pid) == Ok(false));
        }
        Ok(())
    }

    async fn start_process(&mut self) -> Result<Process> {
        let NodeEnvironment { data_dir, address_book, pair_keys, lock, .. } = &*self.environment;
        let identity = self.config.identity;
        lock.check_held()?;
        let has_data = data_dir.has_node_data(identity)?;
        let is_first_start = self.directive.is_first_start && !self.has_started;
        self.status.send_modify(|status| {
            status.is_state_lost |= !has_data && !is_first_start;
            status.log_watch.record_start(&self.config.data_dir);
        });
        let mut share_tenure = self.directive.share_tenure;
        // A file of the previous launch lacks what an earlier process of this one has signed.
        share_tenure.previous_id.take_if(|_| self.has_started);
        share_tenure.has_common_origin &= !self.has_started;
        self.has_started = true;
        let result = self.create_directory();
        self.is_directory_missing = result.is_err();
        let directory_inode = result?;
        let (trace, trace_file, trace_config) = (self.environment.trace)
            .create_buffer(identity, self.directive.is_launch_complete)
            .context("cannot create the trace buffer")?;
        let (socket, child_socket) = UnixStream::pair().context("socketpair failed")?;
        send_descriptors(
            &socket,
            [self.listeners.peer.as_fd(), self.listeners.http.as_fd(), lock.as_fd(), trace_file.as_fd()],
            &prepare_start(identity)?,
        )?;
        let (role, index) = Role::split_identity(identity);
        // /proc/self/exe remains valid if the binary is rebuilt while the network runs.
        let mut command = Command::new("/proc/self/exe");
        execute_as_root(command.as_std_mut());
        let child = command
            .arg0("wildgate")
            .args([NODE_COMMAND, &role.to_string(), &index.to_string()])
            .env(TUNABLES_VARIABLE, build_heap_tunables(identity, std::env::var_os(TUNABLES_VARIABLE)))
            .stdin(OwnedFd::from(child_socket))
            .stdout(Stdio::null())
            .stderr(open_log(&data_dir.get_log_path(identity))?)
            .spawn()
            .context("cannot start the process")?;
        // All nodes start at once, so three descriptors of each must not stay open during the send below.
        drop((command, trace_file));
        let config = NodeConfig {
            is_first_start,
            min_vote: self.status.borrow().min_vote,
            was_network_ready: self.directive.was_network_ready,
            is_launch_complete: self.directive.is_launch_complete,
            round_jump_seed: self.directive.round_jump_seed,
            share_tenure,
            http_access: wildgate_node::HttpAccess {
                launch_instance_ids: self.directive.launch_instance_ids.to_vec(),
                ..self.config.http_access.clone()
            },
            addresses: address_book.clone(),
            keys: NodeKeys { pair_keys: pair_keys.derive_keys(identity), ..self.config.keys.clone() },
            ..self.config.clone()
        };
        let launch = NodeLaunch {
            network_dir: data_dir.clone(),
            marker_id: self.environment.marker_id,
            config,
            faults: self.directive.faults.clone(),
            trace_config,
        };
        let mut channel = Channel::new(socket)?;
        // As in `converge_process`, the next read reports an early exit.
        let _ = channel.send_message(&launch).await;
        tracing::info!(%role, index, pid = child.id(), is_first_start, "started");
        Ok(Process {
            child,
            channel,
            sent_faults: launch.faults,
            is_acknowledged: false,
            sent_heal_count: self.directive.heal_count,
            survived_heal_count: self.directive.heal_count,
            is_paused: false,
            is_stopping: false,
            reported_failure: None,
            directory_inode,
            trace,
            has_barrier: false,
        })
    }

    async fn terminate_gateway(&mut self) {
        if let (Peer::Producer(_), Some(process)) = (self.config.identity, &mut self.process)
            && let Some(pid) = process.child.id()
        {
            signal_process_and_group(pid, Signal::TERM);
            let _ = tokio::time::timeout(TERMINATION_TIMEOUT, process.child.wait()).await;
        }
    }

    async fn kill_process(&mut self) {
        let Some(mut process) = self.process.take() else { return };
        if let Err(error) = process.child.kill().await {
            tracing::warn!(node = %self.config.identity, %error, "cannot kill the process");
        } else {
            record_exit(self.config.identity);
        }
        self.status.send_modify(|status| {
            status.min_vote = status.min_vote.max(process.trace.read_durable_vote());
            (status.report.is_ready, status.was_ready, status.report.pending) = (false, false, None);
            status.past_confirmed = status.confirmed.take().or(status.past_confirmed);
            self.past_counters = status.report.counters.clone();
            // A stop of the machine sets the modification times.
            if matches!(self.config.identity, Peer::Validator(_)) && !self.directive.is_graceful_stop {
                status.log_watch.record_exit(&self.config.data_dir);
            }
        });
    }

    async fn record_failure(&mut self, error: &anyhow::Error) {
        let cause = expand_working_directory(&format!("{error:#}"));
        tracing::error!(node = %self.config.identity, "{cause}");
        let heal_count = self.directive.heal_count;
        self.has_failed =
            self.process.as_ref().is_none_or(|process| process.survived_heal_count == heal_count);
        self.is_waiting_for_space = self.process.is_some()
            && !self.status.borrow().was_ready
            && cause.contains(&rustix::io::Errno::NOSPC.to_string());
        self.kill_process().await;
        self.status.send_modify(|status| status.failure = Some(cause));
    }

    fn record_report(&mut self, mut report: NodeReport) {
        for (name, count) in &self.past_counters {
            *report.counters.entry(name.clone()).or_default() += count;
        }
        let lacks_voting_state = std::mem::take(&mut report.lacks_voting_state);
        self.status.send_if_modified(|status| {
            let previous = std::mem::replace(&mut status.report, report);
            let report = &status.report;
            let has_detected_loss =
                report.counters.get(STATE_LOSS_COUNTER) > previous.counters.get(STATE_LOSS_COUNTER);
            status.was_ready |= report.is_ready;
            let was_state_lost = status.is_state_lost;
            status.is_state_lost =
                (was_state_lost || has_detected_loss || lacks_voting_state) && !report.is_settled();
            if report.is_settled() {
                status.log_watch = LogWatch::Idle;
            }
            if std::mem::take(&mut status.is_log_unchecked)
                || previous.is_ready != status.report.is_ready
                || previous.is_settled() != report.is_settled()
                || was_state_lost != status.is_state_lost
                || previous.list_app_counters().ne(status.report.list_app_counters())
            {
                self.environment.status_changed.notify_one();
            }
            false
        });
    }

    fn publish_status(&self) {
        let state = match &self.process {
            Some(process) if process.is_paused => ProcessState::Paused,
            Some(_) => ProcessState::Running,
            None if self.has_failed => ProcessState::Failed,
            None if self.directive.crash_count > 0 => ProcessState::Crashed,
            None => ProcessState::Starting,
        };
        let pid = self.process.as_ref().and_then(|process| process.child.id());
        let is_in_force = self
            .process
            .as_ref()
            .is_none_or(|process| process.has_barrier || (process.is_acknowledged && !process.is_stopping));
        let is_blocked =
            self.process.as_ref().is_some_and(|process| !process.is_acknowledged && !process.has_barrier)
                && pid.is_some_and(|pid| poll_stop(pid) == Ok(true));
        let blocked_revision = is_blocked.then_some(self.directive.revision);
        let is_changed = self.status.send_if_modified(|status| {
            let previous = (status.revision, status.pid, status.process, status.blocked_revision);
            let revision = if is_in_force { self.directive.revision } else { status.revision };
            (status.revision, status.pid, status.process) = (revision, pid, state);
            status.catch_up_height = self.directive.faults.catch_up_height;
            status.blocked_revision = blocked_revision;
            previous != (revision, pid, state, blocked_revision)
        });
        if is_changed {
            self.environment.status_changed.notify_one();
        }
    }
}

/// Whether all threads of the child `pid` have stopped. Fails if it has exited.
fn poll_stop(pid: u32) -> rustix::io::Result<bool> {
    let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    let pid = Pid::from_raw(pid.cast_signed()).ok_or(rustix::io::Errno::CHILD)?;
    Ok(waitid(WaitId::Pid(pid), options)?.is_some())
}

/// Without a process, this closes the node's incoming connections and never returns.
async fn receive_event(process: &mut Option<Process>, listeners: &Listeners) -> Result<NodeEvent> {
    match process {
        Some(process) => process.channel.receive_message().await,
        None => match tokio::join!(close_connections(&listeners.peer), close_connections(&listeners.http)) {},
    }
}
