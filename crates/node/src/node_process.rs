//! The child's side of a node process, and the protocol between it and its supervisor.
//!
//! Standard input is a Unix socket. The supervisor first passes four descriptors: the peer listener,
//! the HTTP listener, the directory lock and the trace buffer. A gateway also gets the counter file.
//! JSON lines follow: one `NodeLaunch` and then `NodeFaults` to the child, which acknowledges each,
//! and `NodeEvent`s to the supervisor.

pub mod counter_file;

use std::collections::VecDeque;
use std::io::{self, IoSlice, IoSliceMut, Write};
use std::mem::{ManuallyDrop, MaybeUninit};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags,
};
use rustix::process::Signal;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use wildgate_directives::NodeFaults;
use wildgate_directory::ConfirmedBlock;
use wildgate_directory::confirmation_file::ConfirmationFile;
use wildgate_directory::data_dir::DataDir;
use wildgate_directory::working_directory::{enter_directory, expand_working_directory, pin_directory};
use wildgate_types::{Committee, Peer};

use crate::app_recorder::AppCounters;
use crate::heap::HeapTrimmer;
use crate::priority::disable_wakeup_preemption;
use crate::process_limits::{CLIENT_DESCRIPTOR_COUNT, describe_thread_failure, reserve_descriptor_table};
use crate::progress::{set_progress_socket, stop_progress_reports};
use crate::tracer::{TraceConfig, start_tracer};
use crate::{AppRecorder, NodeConfig, NodeContext, NodeReport};

/// The hidden subcommand that calls `run_node`.
pub const NODE_COMMAND: &str = "node";

/// For a node's files, and its connections to other nodes than validators.
const SPARE_DESCRIPTOR_COUNT: usize = 48;
const DESCRIPTOR_COUNT: usize = 4;
const GATEWAY_DESCRIPTOR_COUNT: usize = 1;
const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(DESCRIPTOR_COUNT + GATEWAY_DESCRIPTOR_COUNT));

#[derive(Serialize, Deserialize)]
pub struct NodeLaunch {
    pub network_dir: DataDir,
    /// Selects the confirmation file of a gateway.
    pub marker_id: u32,
    pub config: NodeConfig,
    pub faults: NodeFaults,
    pub trace_config: TraceConfig,
}

#[derive(Serialize, Deserialize)]
pub enum NodeEvent {
    Acknowledgement,
    Report(NodeReport),
    Confirmation(ConfirmedBlock),
    /// The node is not ready yet, and its work on the log has advanced.
    Progress,
    /// The process is about to exit. This arrives even if the disk is too full for its log.
    Failure(String),
    /// The process is about to exit with this [`StorageDamage`].
    StorageDamage(String),
    /// The process is about to exit with this [`BelowRetention`].
    BelowRetention(String),
}

/// The peers have removed the node's next block, as after a long fault. That is no failure: a new process joins from a checkpoint.
#[derive(Debug)]
pub struct BelowRetention(pub String);

impl std::fmt::Display for BelowRetention {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// Damage to a running node's files that a new process recovers from. The supervisor starts one.
#[derive(Debug)]
pub struct StorageDamage(pub String);

impl std::fmt::Display for StorageDamage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

pub fn encode_line(value: &impl Serialize) -> Vec<u8> {
    let mut line = serde_json::to_vec(value).expect("control messages have only string keys");
    line.push(b'\n');
    line
}

/// One end of the socket between a supervisor and a node.
pub struct Channel {
    lines: Lines<BufReader<OwnedReadHalf>>,
    writer: OwnedWriteHalf,
    unsent_bytes: VecDeque<u8>,
}

impl Channel {
    pub fn new(socket: UnixStream) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        let (reader, writer) = tokio::net::UnixStream::from_std(socket)?.into_split();
        Ok(Self { lines: BufReader::new(reader).lines(), writer, unsent_bytes: VecDeque::new() })
    }

    pub async fn send_message(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.queue_message(message);
        self.writer.write_all_buf(&mut self.unsent_bytes).await
    }

    /// `receive_message` sends it, so a stopped process with a full socket blocks no caller.
    pub fn queue_message(&mut self, message: &impl Serialize) {
        self.unsent_bytes.extend(encode_line(message));
    }

    /// Cancel-safe. Fails once the other process has exited.
    pub async fn receive_message<T: DeserializeOwned>(&mut self) -> Result<T> {
        let send_queued = async {
            // If the process has exited, the read reports that with its cause.
            let _ = self.writer.write_all_buf(&mut self.unsent_bytes).await;
            std::future::pending().await
        };
        let line =
            tokio::select! { biased; line = send_queued => line, line = self.lines.next_line() => line };
        let line = line?.context("the control channel is closed")?;
        Ok(serde_json::from_str(&line)?)
    }
}

pub fn send_descriptors(
    socket: &UnixStream,
    descriptors: [BorrowedFd<'_>; DESCRIPTOR_COUNT],
    gateway_files: &[impl AsFd],
) -> Result<()> {
    let descriptors = Vec::from_iter(descriptors.into_iter().chain(gateway_files.iter().map(AsFd::as_fd)));
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut ancillary = SendAncillaryBuffer::new(&mut space);
    ancillary.push(SendAncillaryMessage::ScmRights(&descriptors));
    rustix::net::sendmsg(socket, &[IoSlice::new(&[0])], &mut ancillary, SendFlags::NOSIGNAL)
        .context("sendmsg(SCM_RIGHTS) failed")?;
    Ok(())
}

/// Also returns the further descriptors of a gateway.
fn receive_descriptors(socket: &UnixStream) -> Result<([OwnedFd; DESCRIPTOR_COUNT], Vec<OwnedFd>)> {
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut ancillary = RecvAncillaryBuffer::new(&mut space);
    rustix::net::recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut ancillary, RecvFlags::CMSG_CLOEXEC)
        .context("recvmsg failed on standard input, which must be a supervisor's socket")?;
    let mut descriptors: Vec<OwnedFd> = match ancillary.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(descriptors)) => descriptors.collect(),
        _ => Vec::new(),
    };
    let gateway_files = descriptors.split_off(descriptors.len().min(DESCRIPTOR_COUNT));
    descriptors
        .try_into()
        .map(|descriptors| (descriptors, gateway_files))
        .map_err(|_| anyhow!("expected {DESCRIPTOR_COUNT} descriptors from the supervisor"))
}

fn report_failure(mut socket: &UnixStream, create_event: fn(String) -> NodeEvent, cause: &str) {
    // Without a supervisor there is nobody to tell.
    let _ = socket.write_all(&encode_line(&create_event(expand_working_directory(cause))));
}

/// For a failure after which no thread of this node may take another step.
pub fn exit_with_failure(cause: &str) -> ! {
    tracing::error!("{cause}");
    if let Ok(socket) = io::stdin().as_fd().try_clone_to_owned() {
        report_failure(&socket.into(), NodeEvent::Failure, cause);
    }
    std::process::exit(1)
}

/// Runs `run_role` for the node that the supervisor describes, until it returns.
pub async fn run_node(run_role: impl AsyncFnOnce(NodeContext) -> Result<()>) -> Result<()> {
    // First, because a change of the user id clears the parent death signal.
    wildgate_directory::ownership::restore_network_owner()?;
    // A node's directory may be a mount point or a copy that other users can enter.
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
    // This also kills a paused node. If the supervisor died earlier, the socket is already closed.
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))
        .context("prctl(PR_SET_PDEATHSIG) failed")?;
    // With a handler, a write beyond RLIMIT_FSIZE fails with an error that names the file.
    let _file_size_signal = signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?;
    // The name would otherwise be `exe`, from /proc/self/exe.
    rustix::thread::set_name(c"wildgate").context("prctl(PR_SET_NAME) failed")?;
    let socket = Arc::new(UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?));
    set_progress_socket(Arc::clone(&socket));
    let (print_panic, hook_socket) = (std::panic::take_hook(), Arc::clone(&socket));
    std::panic::set_hook(Box::new(move |panic| {
        let cause = describe_thread_failure(panic).unwrap_or_else(|| panic.to_string());
        report_failure(&hook_socket, NodeEvent::Failure, &cause);
        print_panic(panic);
        // Tokio would otherwise catch the panic and leave the node running without one of its tasks.
        std::process::exit(101);
    }));
    serve_role(&socket, run_role).await.inspect_err(|error| {
        let create_event = if error.is::<StorageDamage>() {
            NodeEvent::StorageDamage
        } else if error.is::<BelowRetention>() {
            NodeEvent::BelowRetention
        } else {
            NodeEvent::Failure
        };
        report_failure(&socket, create_event, &format!("{error:#}"));
    })
}

async fn serve_role(
    socket: &UnixStream,
    run_role: impl AsyncFnOnce(NodeContext) -> Result<()>,
) -> Result<()> {
    let ([peer_listener, http_listener, lock, trace_file], gateway_files) = receive_descriptors(socket)?;
    // The lock must be held until the process exits, because blocking tasks may still write.
    std::mem::forget(lock);
    // Dropping a channel shuts down the socket, which `report_failure` needs after an early return.
    let mut channel = ManuallyDrop::new(Channel::new(socket.try_clone()?)?);
    let NodeLaunch { network_dir, marker_id, mut config, faults, trace_config } =
        channel.receive_message().await?;
    start_tracer(config.identity, &trace_file.into(), &trace_config)
        .context("cannot map the trace buffer")?;
    #[cfg(target_env = "gnu")]
    crate::heap::configure_heap(config.identity);
    if matches!(config.identity, Peer::Validator(_)) {
        disable_wakeup_preemption();
    }
    reserve_descriptor_table(match config.identity {
        Peer::Producer(_) => CLIENT_DESCRIPTOR_COUNT,
        // A link has up to one connection in each direction.
        _ => 2 * config.addresses.validators.len() + SPARE_DESCRIPTOR_COUNT,
    })?;
    let committee = Arc::new(Committee::new(network_dir.read_genesis()?)?);
    let confirmation_file = match config.identity {
        Peer::Producer(index) => Some(ConfirmationFile::open_file(&network_dir, marker_id, index.0)?),
        _ => None,
    };
    let is_gateway = matches!(config.identity, Peer::Producer(_));
    let network_dir =
        is_gateway.then(|| DataDir::new(&pin_directory(network_dir.get_path())?)).transpose()?;
    config.data_dir = enter_directory(&config.data_dir)?;
    let (fault_sender, faults) = watch::channel(faults);
    let (report, reports) = watch::channel(NodeReport::default());
    let (peer_listener, http_listener) = (peer_listener.into(), http_listener.into());
    let recorder = AppRecorder::new(gateway_files.into_iter().next().map(Into::into));
    let heap = HeapTrimmer::new(config.identity);
    let (relay_recorder, app_counters) = (recorder.clone(), recorder.watch_counters());
    let (confirmed, confirmations) = watch::channel(ConfirmedBlock::default());
    let context = NodeContext {
        config,
        committee,
        network_dir,
        peer_listener,
        http_listener,
        faults,
        report,
        recorder,
        trace_config,
        confirmed,
        confirmation_file,
    };
    channel.send_message(&NodeEvent::Acknowledgement).await?;
    // A separate task, so that the relay is not polled whenever the role wakes.
    let relay = tokio::spawn(relay_messages(
        ManuallyDrop::into_inner(channel),
        fault_sender,
        reports,
        relay_recorder,
        app_counters,
        confirmations,
        heap,
    ));
    tokio::select! {
        result = run_role(context) => result,
        result = relay => result?,
    }
}

fn create_report_event(
    reports: &watch::Receiver<NodeReport>,
    app_counters: &watch::Receiver<AppCounters>,
) -> NodeEvent {
    let mut report = reports.borrow().clone();
    if report.is_ready {
        stop_progress_reports();
    }
    report.counters.extend(app_counters.borrow().list_counts());
    NodeEvent::Report(report)
}

async fn relay_messages(
    mut channel: Channel,
    faults: watch::Sender<NodeFaults>,
    mut reports: watch::Receiver<NodeReport>,
    recorder: AppRecorder,
    mut app_counters: watch::Receiver<AppCounters>,
    mut confirmations: watch::Receiver<ConfirmedBlock>,
    mut heap: HeapTrimmer,
) -> Result<()> {
    loop {
        let event = tokio::select! {
            update = channel.receive_message() => {
                recorder.remove_ended_counts(&faults.borrow().requests, Instant::now());
                faults.send_replace(update?);
                // The tasks that watch the faults run before the acknowledgement leaves.
                tokio::task::yield_now().await;
                NodeEvent::Acknowledgement
            }
            Ok(()) = confirmations.changed() => NodeEvent::Confirmation(*confirmations.borrow()),
            Ok(()) = reports.changed() => create_report_event(&reports, &app_counters),
            Ok(()) = app_counters.changed() => create_report_event(&reports, &app_counters),
        };
        channel.send_message(&event).await?;
        heap.trim_if_due();
    }
}
