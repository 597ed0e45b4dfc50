//! Listening sockets.
//!
//! The supervisor keeps every listener open for its whole life, so no other process can take a port
//! between its choice and its use, or while a node is down.

use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::time::Duration;

use anyhow::{Context, Result};
use socket2::{Domain, Socket, Type};
use wildgate_control::descriptor::NetworkDescriptor;
use wildgate_control::placement::Ports;
use wildgate_control::settings::Settings;
use wildgate_http::LISTEN_BACKLOG;
use wildgate_types::Peer;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct Listeners {
    pub peer: TcpListener,
    pub http: TcpListener,
}

fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    // With port 0 this option would let the kernel give one port to two sockets.
    socket.set_reuse_address(address.port() != 0)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    // Connections inherit it. Without it, one in TIME_WAIT would block the port at the next launch.
    socket.set_reuse_address(true)?;
    Ok(socket.into())
}

/// One socket to bind.
pub(crate) struct PortRequest {
    /// Port 0 is any free port.
    pub address: SocketAddr,
    /// The port of the last launch, which is tried before any other.
    pub previous_port: Option<u16>,
}

/// Binds the fixed ports, then the previous ones and then the rest, so that the kernel's choice for one
/// socket cannot take the port of another.
pub(crate) fn bind_listeners(requests: &[PortRequest]) -> Result<Vec<TcpListener>> {
    let bind_required =
        |address| bind_listener(address).with_context(|| format!("cannot listen on {address}"));
    let bind_fixed = |request: &PortRequest| {
        (request.address.port() != 0).then(|| bind_required(request.address)).transpose()
    };
    let mut listeners = requests.iter().map(bind_fixed).collect::<Result<Vec<_>>>()?;
    for (request, listener) in requests.iter().zip(&mut listeners) {
        if let (None, Some(port)) = (&listener, request.previous_port) {
            *listener = bind_listener(SocketAddr::new(request.address.ip(), port)).ok();
        }
    }
    let bind_rest = |(request, listener): (&PortRequest, Option<_>)| {
        listener.map_or_else(|| bind_required(request.address), Ok)
    };
    requests.iter().zip(listeners).map(bind_rest).collect()
}

pub(crate) fn create_control_request(
    settings: &Settings,
    previous: Option<&NetworkDescriptor>,
) -> PortRequest {
    let port =
        settings.placement.get_base_port(settings.machine).or(settings.access.control_port).unwrap_or(0);
    PortRequest {
        address: SocketAddr::new(settings.get_listen_address(), port),
        previous_port: previous.and_then(|previous| parse_port(&previous.control_url)),
    }
}

/// The peer socket and the HTTP socket of a node.
pub(crate) fn create_node_requests(
    settings: &Settings,
    identity: Peer,
    previous: Option<&NetworkDescriptor>,
) -> [PortRequest; 2] {
    let (peer_address, http_address) = match identity {
        Peer::Producer(_) => (Ipv4Addr::LOCALHOST.into(), settings.get_listen_address()),
        _ => (
            settings.placement.get_bind_address(settings.machine),
            settings.placement.get_bind_address(settings.machine),
        ),
    };
    let (ports, previous) = (
        settings.get_ports(identity, settings.machine),
        previous.and_then(|previous| previous.get_node(identity)),
    );
    [
        PortRequest {
            address: SocketAddr::new(peer_address, ports.peer),
            previous_port: previous.and_then(|node| parse_port(node.peer_address.as_ref()?)),
        },
        PortRequest {
            address: SocketAddr::new(http_address, ports.http),
            previous_port: previous.and_then(|node| parse_port(&node.url)),
        },
    ]
}

fn parse_port(address: &str) -> Option<u16> {
    address.rsplit_once(':')?.1.parse().ok()
}

impl Listeners {
    /// Takes the two sockets that `create_node_requests` describes.
    pub fn take_from(listeners: &mut impl Iterator<Item = TcpListener>) -> Option<Self> {
        Some(Self { peer: listeners.next()?, http: listeners.next()? })
    }

    pub fn bind_for(settings: &Settings, identity: Peer) -> Result<Self> {
        let mut listeners = bind_listeners(&create_node_requests(settings, identity, None))?.into_iter();
        Ok(Self::take_from(&mut listeners).expect("there is one listener per request"))
    }

    pub fn get_ports(&self) -> Result<Ports> {
        Ok(Ports { peer: self.peer.local_addr()?.port(), http: self.http.local_addr()?.port() })
    }
}

/// Accepts and closes connections, so that the clients of a node that is down fail at once.
pub(crate) async fn close_connections(listener: &TcpListener) -> Infallible {
    loop {
        if let Ok(listener) = listener.try_clone().and_then(tokio::net::TcpListener::from_std) {
            while listener.accept().await.is_ok() {}
        }
        // An error such as EMFILE would recur at once.
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}
