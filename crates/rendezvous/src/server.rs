//! The side of the rendezvous on each machine's connection, and the table of the machines.

use std::collections::BTreeMap;
use std::io::Read;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, Semaphore, watch};
use tokio::time::timeout;
use wildgate_control::Role;
use wildgate_control::placement::parse_loopback_address;
use wildgate_control::settings::Settings;
use wildgate_control::spread_network::SpreadNetwork;
use wildgate_scenario::parse_host;

use crate::channel::{Channel, ChannelError, SILENCE_TIMEOUT};
use crate::launch::format_list;
use crate::messages::{
    Assignment, CONTROLLER_START_TIMEOUT, Hello, MachineMessage, RendezvousMessage, format_version,
};
use crate::share::Share;

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// Further connections wait in the listener's backlog.
const MAX_HANDSHAKE_COUNT: usize = 256;
/// A connection that outlasts this has a live machine at its other end.
const STALE_CONNECTION_TIMEOUT: Duration = SILENCE_TIMEOUT.saturating_add(Duration::from_secs(2));
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const FILE_CHUNK_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) enum MachineState {
    #[default]
    Joined,
    Started,
    Stopped,
    Failed(String),
}

#[derive(Clone, Default)]
pub(crate) struct JoinedMachine {
    pub base_port: u16,
    pub core_count: u16,
    pub needs_share: bool,
    pub state: MachineState,
    pub is_connected: bool,
}

#[derive(Default)]
pub(crate) struct MachineTable {
    /// By host. Until the network exists, a machine leaves with its connection.
    pub machines: BTreeMap<String, JoinedMachine>,
    /// The latest reason for which a machine has not joined.
    pub last_failure: Option<String>,
    /// Whether `wildgate down` has asked a machine to stop as a part of the whole network.
    pub is_stop_requested: bool,
}

pub(crate) struct RunningNetwork {
    pub network: SpreadNetwork,
    pub share_template: Share,
    /// Has the nodes' files of each host, in a network from `--from`.
    pub restored_dir: PathBuf,
    /// The host of the first controller of a new network, until it starts. It starts last, so that one election reaches
    /// all machines, and each knows that it has missed no receipt.
    pub pending_controller: watch::Sender<Option<String>>,
    /// Whether the network may have confirmed records, so that each further share replaces a directory.
    pub has_started: AtomicBool,
    pub outlives_rendezvous: bool,
}

#[derive(Clone)]
pub(crate) enum ServerPhase {
    Gathering,
    /// The machines of a stored network join. None starts before all have stopped their earlier launch and shown their data.
    Resuming(Arc<RunningNetwork>),
    Running(Arc<RunningNetwork>),
    Stopping {
        failure: Option<String>,
    },
}

pub(crate) struct Server {
    token: String,
    machine_count: usize,
    /// The ports of the fullest machine.
    port_count: u16,
    launch_id: u64,
    guess_lock: Mutex<()>,
    pub table: watch::Sender<MachineTable>,
    pub phase: watch::Sender<ServerPhase>,
}

impl RunningNetwork {
    fn find_machine(&self, host: &str) -> Result<usize> {
        let hosts = &self.network.settings.placement.hosts;
        hosts
            .iter()
            .position(|other| other == host)
            .with_context(|| format!("the network has no machine {host}"))
    }

    /// The validators that run on `hosts`, which are machines of this network.
    pub fn count_validators<'a>(&self, hosts: impl IntoIterator<Item = &'a String>) -> usize {
        let Settings { placement, scenario, .. } = &self.network.settings;
        let machines = hosts.into_iter().filter_map(|host| self.find_machine(host).ok());
        machines
            .map(|machine| placement.count_validators(machine, scenario.get_node_count(Role::Validator)))
            .sum()
    }

    /// Fails if the network has started, and does not tolerate the loss of the directories of `hosts`.
    pub fn check_replacements(&self, hosts: &[String]) -> Result<()> {
        let (count, limit) = (self.count_validators(hosts), self.network.settings.scenario.get_fault_limit());
        ensure!(
            !self.has_started.load(Ordering::Relaxed) || count <= limit.into(),
            "the network cannot recover: {count} validators have no data in the --data-dir of `join` on {}, and it \
             tolerates at most {limit}; run `join` with the directories that have run, or start a new network with \
             --from SNAPSHOT and another --data-dir",
            format_list(hosts)
        );
        Ok(())
    }

    fn get_assignment(&self, host: &str) -> Result<Assignment> {
        let base_port = self.network.settings.placement.base_ports[self.find_machine(host)?];
        Ok(Assignment { instance_id: self.share_template.instance_id.clone(), base_port })
    }

    async fn send_share(&self, channel: &mut Channel, host: &str, is_replacement: bool) -> Result<()> {
        let share =
            self.share_template.select_machine(&self.network, self.find_machine(host)?, is_replacement)?;
        channel.send_message(&RendezvousMessage::Share(share)).await?;
        if self.network.settings.copy_id == 0 {
            return Ok(());
        }
        let directory = self.restored_dir.join(host);
        for entry in walkdir::WalkDir::new(&directory) {
            let Some(entry) = Some(entry?).filter(|entry| entry.file_type().is_file()) else { continue };
            let path = entry.path().strip_prefix(&directory)?.to_string_lossy().into_owned();
            let (mut file, mut length) = (std::fs::File::open(entry.path())?, FILE_CHUNK_BYTES);
            while length == FILE_CHUNK_BYTES {
                let mut bytes = Vec::new();
                length = file.by_ref().take(FILE_CHUNK_BYTES).read_to_end(&mut bytes)? as u64;
                channel.send_message(&RendezvousMessage::FileChunk { path: path.clone(), bytes }).await?;
            }
        }
        Ok(())
    }
}

impl Server {
    pub fn new(token: String, machine_count: usize, port_count: u16) -> Self {
        let (table, phase) = (watch::Sender::default(), watch::Sender::new(ServerPhase::Gathering));
        Self {
            token,
            machine_count,
            port_count,
            launch_id: rand::random(),
            guess_lock: Mutex::new(()),
            table,
            phase,
        }
    }

    /// Never returns.
    pub async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT));
        loop {
            let permit = Arc::clone(&handshakes).acquire_owned().await;
            let Ok((stream, address)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let (server, address) = (Arc::clone(&self), address.ip().to_canonical());
            tokio::spawn(async move {
                let result = timeout(HANDSHAKE_TIMEOUT, server.receive_hello(stream)).await;
                drop(permit);
                match result {
                    Ok(Ok((channel, hello))) => server.serve_machine(channel, hello, address).await,
                    Ok(Err(error @ ChannelError::WrongToken)) => {
                        server.record_failure(format!("refused {address}: {error}"))
                    }
                    // A health check of the port, or a machine that will try again.
                    Ok(Err(_)) | Err(_) => {}
                }
            });
        }
    }

    async fn receive_hello(&self, stream: TcpStream) -> Result<(Channel, Hello), ChannelError> {
        let mut channel = Channel::accept_handshake(stream, &self.token, &self.guess_lock).await?;
        let hello = channel.receive_message().await?;
        Ok((channel, hello))
    }

    fn record_failure(&self, failure: String) {
        self.table.send_if_modified(|table| {
            let is_new = table.last_failure.as_ref() != Some(&failure);
            if is_new {
                tracing::warn!("{failure}");
            }
            table.last_failure = Some(failure);
            is_new
        });
    }

    async fn serve_machine(&self, mut channel: Channel, hello: Hello, address: IpAddr) {
        let host = &hello.host;
        let result = match self.admit_machine(&mut channel, &hello, address).await {
            Ok(Some(needs_share)) => {
                tracing::info!(host, needs_share, "a machine has joined");
                let result = self.follow_machine(&mut channel, host, needs_share).await;
                self.remove_machine(host);
                result
            }
            result => result.map(drop),
        };
        match result {
            Err(error) if error.is::<ChannelError>() => {
                tracing::info!(host, "a machine has disconnected: {error}")
            }
            Err(error) => {
                self.record_failure(format!("refused {host}: {error:#}"));
                // A machine that misses it connects again.
                let _ = channel.send_message(&RendezvousMessage::Refusal(format!("{error:#}"))).await;
            }
            Ok(()) => {}
        }
    }

    /// Returns whether the machine needs its share, or `None` if it has not joined. An error is a refusal.
    async fn admit_machine(
        &self,
        channel: &mut Channel,
        Hello { version, host }: &Hello,
        address: IpAddr,
    ) -> Result<Option<bool>> {
        let own_version = format_version();
        ensure!(
            *version == own_version,
            "the machine has wildgate {version}, but the rendezvous has {own_version}"
        );
        ensure!(parse_host(host)? == *host, "--host is {host:?}; expected lower case");
        ensure!(
            address.is_loopback() || parse_loopback_address(host).is_none(),
            "--host is {host}, which no other machine can reach; the machine has connected from {address}"
        );
        // The connection of a machine that has lost power ends only with a keepalive.
        let is_free =
            |table: &MachineTable| table.machines.get(host).is_none_or(|machine| !machine.is_connected);
        let _ = timeout(STALE_CONNECTION_TIMEOUT, self.table.subscribe().wait_for(is_free)).await.map(drop);
        self.check_vacancy(host)?;
        let phase = self.phase.borrow().clone();
        let assignment = match phase {
            ServerPhase::Gathering => None,
            ServerPhase::Resuming(network) | ServerPhase::Running(network) => {
                Some(network.get_assignment(host)?)
            }
            ServerPhase::Stopping { failure } => {
                channel.send_message(&RendezvousMessage::Stop { failure }).await?;
                return Ok(None);
            }
        };
        let (port_count, launch_id) = (self.port_count, self.launch_id);
        channel.send_message(&RendezvousMessage::Offer { port_count, launch_id, assignment }).await?;
        let (base_port, core_count, needs_share) = match channel.receive_message().await? {
            MachineMessage::Join { base_port, core_count, needs_share } => {
                (base_port, core_count, needs_share)
            }
            MachineMessage::Failed(cause) => {
                self.record_failure(format!("machine {host} could not join: {cause}"));
                return Ok(None);
            }
            _ => bail!(ChannelError::InvalidMessage),
        };
        self.check_vacancy(host)?;
        let machine = JoinedMachine {
            base_port,
            core_count,
            needs_share,
            state: MachineState::Joined,
            is_connected: true,
        };
        self.table.send_modify(|table| drop(table.machines.insert(host.clone(), machine)));
        Ok(Some(needs_share))
    }

    fn check_vacancy(&self, host: &str) -> Result<()> {
        let (table, count) = (self.table.borrow(), self.machine_count);
        match table.machines.get(host) {
            Some(machine) => ensure!(!machine.is_connected, "another machine has joined with --host {host}"),
            None => ensure!(
                table.machines.len() < count,
                "the network has its {count} machines (--machines), and {host} is not among them; a replacement needs the \
                 --host of the lost machine"
            ),
        }
        Ok(())
    }

    /// Returns only an error, at the latest when the connection ends.
    async fn follow_machine(&self, channel: &mut Channel, host: &str, needs_share: bool) -> Result<()> {
        let mut phases = self.phase.subscribe();
        phases.mark_changed();
        loop {
            let message = tokio::select! {
                message = channel.receive_message() => Some(message?),
                _ = phases.changed() => None,
            };
            let state = match message {
                Some(MachineMessage::Started) => MachineState::Started,
                Some(MachineMessage::Stopped { is_whole_network }) => {
                    self.table.send_modify(|table| table.is_stop_requested |= is_whole_network);
                    MachineState::Stopped
                }
                Some(MachineMessage::Failed(cause)) => {
                    self.record_failure(format!("machine {host} has failed: {cause}"));
                    MachineState::Failed(cause)
                }
                Some(MachineMessage::Join { .. }) => bail!(ChannelError::InvalidMessage),
                None => {
                    let phase = phases.borrow_and_update().clone();
                    self.announce_phase(channel, phase, host, needs_share).await?;
                    continue;
                }
            };
            self.table
                .send_modify(|table| table.machines.get_mut(host).expect("it is connected").state = state);
        }
    }

    async fn announce_phase(
        &self,
        channel: &mut Channel,
        phase: ServerPhase,
        host: &str,
        needs_share: bool,
    ) -> Result<()> {
        let message = match phase {
            ServerPhase::Gathering | ServerPhase::Resuming(_) => return Ok(()),
            ServerPhase::Running(network) => {
                let is_replacement = needs_share && network.has_started.load(Ordering::Relaxed);
                if needs_share {
                    network.check_replacements(&[host.to_owned()])?;
                    network.send_share(channel, host, is_replacement).await?;
                }
                if network.pending_controller.borrow().as_deref() == Some(host) {
                    self.wait_for_other_machines(host).await;
                    network.pending_controller.send_replace(None);
                }
                let awaits_controller = network.pending_controller.borrow().is_some();
                RendezvousMessage::Start {
                    awaits_controller,
                    is_replacement,
                    outlives_rendezvous: network.outlives_rendezvous,
                }
            }
            ServerPhase::Stopping { failure } => RendezvousMessage::Stop { failure },
        };
        Ok(channel.send_message(&message).await?)
    }

    /// Returns once no machine but `host` is still starting.
    async fn wait_for_other_machines(&self, host: &str) {
        let is_starting = |(other, machine): (&String, &JoinedMachine)| {
            other != host && machine.is_connected && machine.state == MachineState::Joined
        };
        let mut tables = self.table.subscribe();
        let _ = timeout(
            CONTROLLER_START_TIMEOUT,
            tables.wait_for(|table| !table.machines.iter().any(is_starting)),
        )
        .await;
    }

    fn remove_machine(&self, host: &str) {
        let is_gathering = matches!(*self.phase.borrow(), ServerPhase::Gathering);
        self.table.send_modify(|table| {
            if is_gathering {
                table.machines.remove(host);
            } else {
                table.machines.get_mut(host).expect("it was connected").is_connected = false;
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn machine_of_another_release_is_refused_with_both_versions() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let server = Arc::new(Server::new("token".to_owned(), 2, 71));
        tokio::spawn(Arc::clone(&server).accept_connections(listener));
        let mut channel = Channel::initiate_handshake(stream, "token").await.unwrap();
        // The encodings that every release must keep.
        channel.send_message(&("9.9.9", "127.0.0.1")).await.unwrap();
        let (variant, reason): (u8, String) = channel.receive_message().await.unwrap();
        let expected = format!("the machine has wildgate 9.9.9, but the rendezvous has {}", format_version());
        assert_eq!((variant, &reason), (0, &expected));
        assert_eq!(server.table.borrow().last_failure, Some(format!("refused 127.0.0.1: {expected}")));
        assert!(server.table.borrow().machines.is_empty());
    }
}
