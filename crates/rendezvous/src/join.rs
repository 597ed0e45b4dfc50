//! `wildgate join`: gets this machine's share from the rendezvous, and runs it for as long as the rendezvous does.

use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use wildgate_control::placement::select_bind_address;
use wildgate_control::rendezvous::RendezvousAddress;
use wildgate_control::settings::count_cores;
use wildgate_control::{LaunchOptions, LaunchedNetwork, StopScope, StopSignals, stop_network};
use wildgate_scenario::parse_duration;
use wildgate_scenario::parse_host;

use crate::channel::{Channel, ChannelError};
use crate::machine_directory::MachineDirectory;
use crate::messages::{
    Assignment, CONTROLLER_START_TIMEOUT, Hello, MachineMessage, RendezvousMessage, format_version,
};
use crate::ports::PortReservation;
use crate::read_join_token;
use crate::server::HANDSHAKE_TIMEOUT;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const DEFAULT_ORPHAN_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// After a failed handshake, because each wrong token delays the other handshakes of that rendezvous.
const HANDSHAKE_RETRY_DELAY: Duration = Duration::from_secs(5);
/// After `wildgate down` has stopped the supervisor, a `Stop` within this time shows that it has stopped all machines.
const STOP_MESSAGE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, clap::Args)]
pub struct JoinOptions {
    /// The address that the command with --machines listens on; both sides need WILDGATE_JOIN_TOKEN
    #[arg(long, value_name = "HOST:PORT")]
    rendezvous: RendezvousAddress,
    /// The name or IP address by which the others reach this machine [default: its address toward the rendezvous]
    #[arg(long, value_parser = parse_host)]
    host: Option<String>,
    /// The first of this machine's ports: 67, plus two per validator [default: free ones from 10000 to 19999]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1_024..))]
    base_port: Option<u16>,
    /// How long to wait for the rendezvous to start
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = parse_duration)]
    join_timeout: Duration,
    /// How long to keep running while the rendezvous is unreachable [default: until `wildgate down` for the network of `wildgate up`, otherwise 1m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    orphan_timeout: Option<Duration>,
}

enum ExitCause {
    /// The rendezvous has sent `Stop`. Only that removes a temporary share: no failed connection proves the end.
    NetworkEnded { failure: Option<String> },
    /// This machine may join again.
    MachineStopped,
}

struct Machine {
    options: JoinOptions,
    token: String,
    directory: MachineDirectory,
    ports: Option<PortReservation>,
    /// Kept until the exit, because the rendezvous takes its end for that of the nodes.
    channel: Option<Channel>,
    /// That of the last `Offer`.
    launch_id: Option<u64>,
    has_launched: bool,
    /// That of the last `Start`.
    outlives_rendezvous: bool,
    network: Option<LaunchedNetwork>,
    print_notice: fn(String),
}

/// Returns when the network has ended or this machine was stopped, and its processes have exited.
pub async fn join_network(options: JoinOptions, data_dir: &Path, print_notice: fn(String)) -> Result<()> {
    let (mut signals, token) = (StopSignals::new()?, read_join_token()?);
    let directory = MachineDirectory::open_directory(data_dir)?;
    let mut machine = Machine {
        options,
        token,
        directory,
        ports: None,
        channel: None,
        launch_id: None,
        has_launched: false,
        outlives_rendezvous: false,
        network: None,
        print_notice,
    };
    let result = tokio::select! {
        biased;
        _ = signals.receive_signal() => Ok(ExitCause::MachineStopped),
        result = machine.follow_rendezvous() => result,
    };
    if let Some((error, channel)) = result.as_ref().err().zip(machine.channel.as_mut()) {
        // The error is also this command's own.
        let _ = channel.send_message(&MachineMessage::Failed(format!("{error:#}"))).await;
    }
    machine.stop_processes().await?;
    let ExitCause::NetworkEnded { failure } = result? else { return Ok(()) };
    if machine.directory.is_temporary() {
        machine.directory.remove_share()?;
    }
    print_notice("wildgate: the network has ended".to_owned());
    failure.map_or(Ok(()), |failure| Err(anyhow!("the launch has failed: {failure}")))
}

/// Returns the connection and its local address.
async fn connect_stream(
    RendezvousAddress { host, port }: &RendezvousAddress,
) -> io::Result<(TcpStream, IpAddr)> {
    let addresses = wildgate_directives::resolve_host(host).await?;
    let addresses = Vec::from_iter(addresses.into_iter().map(|address| (address, *port).into()));
    let stream =
        timeout(CONNECT_TIMEOUT, TcpStream::connect::<&[std::net::SocketAddr]>(&addresses)).await??;
    let local_address = stream.local_addr()?;
    // The kernel can connect a socket to itself if nothing listens on a local port. A reset frees that port at once.
    if local_address == stream.peer_addr()? {
        socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
        return Err(ErrorKind::ConnectionRefused.into());
    }
    Ok((stream, local_address.ip()))
}

impl Machine {
    /// Connects again after each loss of the connection.
    async fn follow_rendezvous(&mut self) -> Result<ExitCause> {
        let mut contact_time = Instant::now();
        loop {
            let result = self.run_session().await.map_err(anyhow::Error::downcast);
            let is_lasting = self.network.is_some() && self.outlives_rendezvous;
            let (error, retry_delay) = match result {
                Ok(cause) => return Ok(cause),
                Err(Ok(error @ ChannelError::Connection(_))) => (error, RETRY_DELAY),
                // Any program can have taken the port of a lost rendezvous.
                Err(Ok(error)) if is_lasting => (error, HANDSHAKE_RETRY_DELAY),
                Err(Ok(error)) => bail!("cannot join the rendezvous at {}: {error}", self.options.rendezvous),
                Err(Err(error)) => return Err(error),
            };
            if self.channel.take().is_some() {
                contact_time = Instant::now();
            }
            let JoinOptions { rendezvous, join_timeout, orphan_timeout, .. } = &self.options;
            let orphan_timeout =
                orphan_timeout.unwrap_or(if is_lasting { Duration::MAX } else { DEFAULT_ORPHAN_TIMEOUT });
            // Before the launch, `down` cannot end this process, and there is no node to keep running.
            let duration = match self.launch_id {
                Some(_) if self.has_launched => orphan_timeout,
                Some(_) => orphan_timeout.min(*join_timeout),
                None => *join_timeout,
            };
            ensure!(
                contact_time.elapsed() < duration,
                "the rendezvous at {rendezvous} has been unreachable for {duration:?}: {error}"
            );
            if let Some(network) = &mut self.network {
                if let Ok(result) = timeout(retry_delay, network.wait_for_exit()).await {
                    self.network = None;
                    return result.map(|()| ExitCause::MachineStopped);
                }
            } else {
                sleep(retry_delay).await;
            }
        }
    }

    async fn send_message(&mut self, message: MachineMessage) -> Result<()> {
        Ok(self.channel.as_mut().expect("a session has a channel").send_message(&message).await?)
    }

    /// Returns the host under which this machine has joined.
    async fn open_channel(&mut self) -> Result<String, ChannelError> {
        let (stream, local_address) = connect_stream(&self.options.rendezvous).await?;
        let handshake = timeout(HANDSHAKE_TIMEOUT, Channel::initiate_handshake(stream, &self.token));
        let channel = self.channel.insert(handshake.await.map_err(io::Error::from)??);
        let host = self.options.host.get_or_insert_with(|| local_address.to_string()).clone();
        channel.send_message(&Hello { version: format_version(), host: host.clone() }).await?;
        Ok(host)
    }

    async fn run_session(&mut self) -> Result<ExitCause> {
        let (host, mut next_message) = (self.open_channel().await?, None);
        loop {
            let channel = self.channel.as_mut().expect("a session has a channel");
            let message = match (next_message.take(), &mut self.network) {
                (Some(message), _) => message,
                (None, None) => channel.receive_message().await?,
                (None, Some(network)) => tokio::select! {
                    message = channel.receive_message() => message?,
                    result = network.wait_for_exit() => return self.report_exit(result).await,
                },
            };
            match message {
                RendezvousMessage::Refusal(reason) => {
                    self.channel = None;
                    bail!("the rendezvous at {} has refused this machine: {reason}", self.options.rendezvous)
                }
                RendezvousMessage::Offer { port_count, launch_id, assignment } => {
                    self.accept_offer(&host, port_count, launch_id, assignment).await?
                }
                RendezvousMessage::Share(share) => self.directory.install_share(&share, &host)?,
                RendezvousMessage::FileChunk { path, bytes } => self.directory.append_chunk(path, &bytes)?,
                RendezvousMessage::Start { awaits_controller, is_replacement, outlives_rendezvous } => {
                    self.outlives_rendezvous = outlives_rendezvous;
                    self.directory.complete_share(is_replacement)?;
                    next_message = self.launch_supervisor(&host, awaits_controller).await?
                }
                RendezvousMessage::Stop { failure } => return Ok(ExitCause::NetworkEnded { failure }),
            }
        }
    }

    async fn accept_offer(
        &mut self,
        host: &str,
        port_count: u16,
        launch_id: u64,
        assignment: Option<Assignment>,
    ) -> Result<()> {
        let instance_id = assignment.as_ref().map(|assignment| &*assignment.instance_id);
        let needs_share = !self.directory.has_share(instance_id, host)?;
        ensure!(
            !needs_share || self.network.is_none(),
            "the rendezvous at {} has started another network",
            self.options.rendezvous
        );
        // The faults and the findings of the previous launch end with its supervisors.
        if self.launch_id.replace(launch_id) != Some(launch_id) {
            self.stop_processes().await?;
        }
        if self.network.is_none() {
            self.directory.check_other_users()?;
            self.ports = None;
            let address = select_bind_address(host);
            self.ports =
                Some(match assignment.map(|assignment| assignment.base_port).or(self.options.base_port) {
                    Some(base_port) => PortReservation::reserve_range(address, base_port, port_count)?,
                    None => PortReservation::reserve_any_range(address, port_count)?,
                });
        }
        let base_port = self.ports.as_ref().expect("a running machine has its ports").base_port;
        (self.print_notice)(format!(
            "wildgate: joined as {host}, with ports {base_port} to {}",
            base_port + (port_count - 1)
        ));
        let core_count = count_cores().try_into().unwrap_or(u16::MAX);
        self.send_message(MachineMessage::Join { base_port, core_count, needs_share }).await
    }

    /// Returns the message that has interrupted the launch, if any.
    async fn launch_supervisor(
        &mut self,
        host: &str,
        awaits_controller: bool,
    ) -> Result<Option<RendezvousMessage>> {
        if self.network.is_none() {
            let data_dir = Some(self.directory.data_dir.get_path().to_owned());
            let options = LaunchOptions {
                data_dir,
                host: Some(host.to_owned()),
                election_delay: awaits_controller.then_some(CONTROLLER_START_TIMEOUT),
                ..LaunchOptions::default()
            };
            let interruption = self.channel.as_mut().expect("a session has a channel").receive_message();
            self.has_launched = true;
            match LaunchedNetwork::start_with_interruption(options, interruption).await? {
                Ok(network) => self.network = Some(network),
                Err(message) => return Ok(Some(message?)),
            }
            (self.print_notice)("wildgate: this machine has started".to_owned());
        }
        self.send_message(MachineMessage::Started).await.map(|()| None)
    }

    async fn report_exit(&mut self, result: Result<()>) -> Result<ExitCause> {
        let is_whole_network = self.network.take().is_some_and(|network| network.was_network_stopped());
        result?;
        let (is_temporary, channel) =
            (self.directory.is_temporary(), self.channel.as_mut().expect("a session has a channel"));
        if channel.send_message(&MachineMessage::Stopped { is_whole_network }).await.is_ok()
            && is_temporary
            && let Ok(Ok(RendezvousMessage::Stop { failure })) =
                timeout(STOP_MESSAGE_TIMEOUT, channel.receive_message()).await
        {
            return Ok(ExitCause::NetworkEnded { failure });
        }
        Ok(ExitCause::MachineStopped)
    }

    async fn stop_processes(&mut self) -> Result<()> {
        if let Some(network) = self.network.take() {
            network.stop().await?;
        } else if self.has_launched {
            // A launch that a signal has cancelled, or the nodes of a supervisor that was killed.
            stop_network(self.directory.data_dir.get_path(), StopScope::ThisMachine)
                .await
                .context("cannot stop the nodes")?;
        }
        Ok(())
    }
}
