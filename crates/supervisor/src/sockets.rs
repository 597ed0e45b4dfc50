//! Listening sockets.
//!
//! The supervisor keeps every listener open for its whole life, so no other process can take a port
//! between its choice and its use, or while a node is down.

use std::convert::Infallible;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::time::Duration;

use anyhow::{Context, Result};
use socket2::{Domain, Socket, Type};
use wildgate_control::placement::Ports;
use wildgate_control::settings::Settings;
use wildgate_types::Peer;

/// Holds thousands of clients, or every peer, connecting at once.
const LISTEN_BACKLOG: i32 = 8_192;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct Listeners {
    pub peer: TcpListener,
    pub http: TcpListener,
}

pub(crate) fn bind_listener(address: IpAddr, port: u16) -> Result<TcpListener> {
    let address = SocketAddr::new(address, port);
    let bind_socket = || -> std::io::Result<TcpListener> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        // With port 0 this option would let the kernel give one port to two sockets.
        socket.set_reuse_address(port != 0)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        Ok(socket.into())
    };
    bind_socket().with_context(|| format!("cannot listen on {address}"))
}

impl Listeners {
    pub fn bind_for(settings: &Settings, identity: Peer) -> Result<Self> {
        let (address, ports) =
            (settings.placement.get_bind_address(settings.machine), settings.get_ports(identity));
        let peer_address =
            if matches!(identity, Peer::Producer(_)) { Ipv4Addr::LOCALHOST.into() } else { address };
        Ok(Self { http: bind_listener(address, ports.http)?, peer: bind_listener(peer_address, ports.peer)? })
    }

    pub fn get_ports(&self) -> Result<Ports> {
        Ok(Ports { peer: self.peer.local_addr()?.port(), http: self.http.local_addr()?.port() })
    }
}

/// Accepts and closes connections, so that the clients of a node that is down fail at once.
pub(crate) async fn close_connections(listener: &TcpListener) -> std::io::Result<Infallible> {
    let listener = tokio::net::TcpListener::from_std(listener.try_clone()?)?;
    loop {
        if listener.accept().await.is_err() {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
        }
    }
}
