//! Asks the kernel about the client's end of a connection, which shows what TCP does not report.

use std::net::SocketAddr;

use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_packet_sock_diag::{AF_INET, AF_INET6, IPPROTO_TCP, SockDiagMessage, TCP_LISTEN};
use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};
use tokio::net::TcpStream;

/// `INET_DIAG_NOCOOKIE`, which matches any socket.
const ANY_COOKIE: [u8; 8] = [u8::MAX; 8];
const MAX_MESSAGE_BYTES: usize = 1 << 10;

pub(crate) struct ClientSocket {
    /// Whether a process still has a descriptor for it.
    pub is_open: bool,
    pub unread_bytes: usize,
}

/// `None` if the client is in another network namespace, or if `sock_diag` is not available.
pub(crate) fn find_client_socket(stream: &TcpStream) -> Option<ClientSocket> {
    let request = create_request(stream.peer_addr().ok()?, stream.local_addr().ok()?);
    let mut buffer = [0; MAX_MESSAGE_BYTES];
    request.serialize(&mut buffer);
    // The kernel queues its response during `send`.
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket =
        socket_with(AddressFamily::NETLINK, SocketType::DGRAM, flags, Some(netlink::SOCK_DIAG)).ok()?;
    send(&socket, &buffer[..request.buffer_len()], SendFlags::empty()).ok()?;
    let (byte_count, _) = recv(&socket, &mut buffer, RecvFlags::empty()).ok()?;
    match NetlinkMessage::deserialize(&buffer[..byte_count]).ok()?.payload {
        // Without a connection, the lookup finds a listener that has the client's port.
        NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response))
            if response.header.state != TCP_LISTEN =>
        {
            let header = response.header;
            Some(ClientSocket { is_open: header.inode != 0, unread_bytes: header.recv_queue as usize })
        }
        _ => None,
    }
}

fn create_request(client: SocketAddr, server: SocketAddr) -> NetlinkMessage<SockDiagMessage> {
    let socket_id = SocketId {
        source_address: client.ip().to_canonical(),
        source_port: client.port(),
        destination_address: server.ip().to_canonical(),
        destination_port: server.port(),
        interface_id: 0,
        cookie: ANY_COOKIE,
    };
    let mut message = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
        family: if socket_id.source_address.is_ipv4() { AF_INET } else { AF_INET6 },
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::empty(),
        states: StateFlags::all(),
        socket_id,
    }));
    message.header.flags = NLM_F_REQUEST;
    message.finalize();
    message
}
