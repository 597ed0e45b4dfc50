//! The HTTP connections of the load's writes.
//!
//! A general client takes several tasks and dozens of allocations per request, and then measures its own
//! delay as the network's. Here a request is one write and one read. See `journal/bench-design.md`.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Buf;
use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::IpBindAddressNoPort;
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use wildgate_node::INSTANCE_HEADER;

use crate::host::ConnectionLimit;
use crate::text::append_text;

const MAX_HEADER_COUNT: usize = 16;
const TYPICAL_RESPONSE_BYTES: usize = 256;
/// Longer than the time between two view changes, each of which needs many connections for a moment.
const SPARE_LIFETIME: Duration = Duration::from_secs(10);
/// A machine that loses power closes no connection. Without probes, a request that it had received would wait for
/// its response forever, and never be retried.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(5)).with_interval(Duration::from_secs(1));

/// A gateway's address, and the headers that all requests to it share.
#[derive(Clone)]
pub(crate) struct Target {
    addresses: Vec<SocketAddr>,
    common_headers: String,
}

impl Target {
    pub fn new(gateway_url: &str, write_token: Option<&str>) -> Result<Self> {
        let host = gateway_url.trim_start_matches("http://");
        let addresses = host.to_socket_addrs().with_context(|| format!("cannot resolve {gateway_url}"))?;
        let authorization = write_token.map(|token| format!("Authorization: Bearer {token}\r\n"));
        Ok(Self {
            addresses: addresses.collect(),
            common_headers: format!("Host: {host}\r\n{}", authorization.unwrap_or_default()),
        })
    }

    /// Makes any other network at this address refuse the requests.
    pub fn with_instance_id(mut self, instance_id: Option<&str>) -> Self {
        self.common_headers.extend(instance_id.map(|id| format!("{INSTANCE_HEADER}: {id}\r\n")));
        self
    }

    pub fn is_ipv4_loopback(&self) -> bool {
        self.addresses.iter().all(|address| address.is_ipv4() && address.ip().is_loopback())
    }
}

pub(crate) struct WriteResponse {
    pub status: u16,
    pub body: Vec<u8>,
}

struct Connection {
    stream: TcpStream,
    _permit: OwnedSemaphorePermit,
}

impl Connection {
    /// Makes a system call only if the runtime has seen input, such as a close.
    fn is_open(&self) -> bool {
        self.stream.try_read(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }
}

struct IdleConnections {
    /// Each client's own connection, unless it is in use or not yet open.
    own: Vec<Option<Connection>>,
    /// For the clients whose connection is in use, with the time of their last use. The last one is reused first.
    spare: VecDeque<(Connection, Instant)>,
    /// The client whose connection another one took last.
    lender_index: usize,
}

impl IdleConnections {
    fn take_connection(&mut self, client_index: usize) -> Option<Connection> {
        let spare = std::iter::from_fn(|| Some(self.spare.pop_back()?.0));
        self.own[client_index].take().into_iter().chain(spare).find(Connection::is_open)
    }

    fn take_any_own(&mut self) -> Option<Connection> {
        (0..self.own.len()).find_map(|_| {
            self.lender_index = (self.lender_index + 1) % self.own.len();
            self.own[self.lender_index].take()
        })
    }

    fn return_connection(&mut self, client_index: usize, connection: Connection, now: Instant) {
        self.spare.extend(self.own[client_index].replace(connection).map(|displaced| (displaced, now)));
        // Two at a time, so that closing thousands does not delay the schedule.
        for _ in 0..2 {
            self.spare.pop_front_if(|(_, use_time)| now - *use_time > SPARE_LIFETIME);
        }
    }
}

/// Belongs to one runtime.
pub(crate) struct ConnectionPool {
    target: Target,
    /// The local addresses, which are used in turn. If there are none, the kernel chooses.
    sources: Vec<IpAddr>,
    opened_count: AtomicUsize,
    /// One permit per open connection.
    permits: Arc<Semaphore>,
    client_count: usize,
    /// Applies to opening a connection and to an exchange separately. One timeout for both would also cover this
    /// thread's queue between them, and once that queue is longer, every attempt would end with its answer unread.
    step_timeout: Option<Duration>,
    idle: Mutex<IdleConnections>,
}

impl ConnectionPool {
    /// The caller keeps at most `limit.connection_count` requests in flight.
    pub fn new(
        target: Target,
        client_count: usize,
        limit: ConnectionLimit,
        step_timeout: Option<Duration>,
    ) -> Self {
        let own = (0..client_count).map(|_| None).collect();
        let source_indexes = (1..=limit.source_count).filter(|_| limit.source_count > 1);
        Self {
            target,
            sources: source_indexes.map(|index| Ipv4Addr::new(127, 0, 0, index).into()).collect(),
            opened_count: AtomicUsize::new(0),
            permits: Arc::new(Semaphore::new(limit.connection_count)),
            client_count,
            step_timeout,
            idle: Mutex::new(IdleConnections { own, spare: VecDeque::new(), lender_index: 0 }),
        }
    }

    /// One attempt of `POST path`. After an error, its outcome is unknown. Dropping it closes its connection.
    pub async fn post_body(
        &self,
        client_index: usize,
        path: &str,
        key: &str,
        body: &[u8],
    ) -> io::Result<WriteResponse> {
        let client_index = client_index % self.client_count;
        let idle_connection = self.idle.lock().take_connection(client_index);
        let mut connection = match idle_connection {
            Some(connection) => connection,
            // Boxed, so that the task of every request does not have its size.
            None => Box::pin(self.run_step(self.acquire_connection())).await?,
        };
        let mut buffer = Vec::with_capacity(TYPICAL_RESPONSE_BYTES);
        append_text!(&mut buffer, "POST ", path, " HTTP/1.1\r\n", &*self.target.common_headers);
        append_text!(
            &mut buffer,
            "Idempotency-Key: ",
            key,
            "\r\nContent-Length: ",
            body.len() as u64,
            "\r\n\r\n"
        );
        let exchange = async {
            connection.stream.write_all_buf(&mut Buf::chain(&buffer[..], body)).await?;
            buffer.clear();
            read_response(&mut connection.stream, buffer).await
        };
        let response = self.run_step(exchange).await?;
        self.idle.lock().return_connection(client_index, connection, Instant::now());
        Ok(response)
    }

    async fn run_step<T>(&self, step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        match self.step_timeout {
            Some(timeout) => tokio::time::timeout(timeout, step).await?,
            None => step.await,
        }
    }

    /// Opens a connection or, at the limit, takes that of an idle client.
    async fn acquire_connection(&self) -> io::Result<Connection> {
        while self.permits.available_permits() == 0
            && let Some(connection) = self.idle.lock().take_any_own()
        {
            if connection.is_open() {
                return Ok(connection);
            }
        }
        let _permit = self.permits.clone().acquire_owned().await.map_err(io::Error::other)?;
        let index = self.opened_count.fetch_add(1, Ordering::Relaxed);
        let source = self.sources.get(index % self.sources.len().max(1));
        let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
        for &address in &self.target.addresses {
            result = open_stream(address, source).await;
            if result.is_ok() {
                break;
            }
        }
        result.map(|stream| Connection { stream, _permit })
    }
}

async fn open_stream(address: SocketAddr, source: Option<&IpAddr>) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // A sandbox may refuse any option, and the connection works without it.
    let _ = socket.set_nodelay(true);
    // Thousands of ports in TIME_WAIT would leave none for the next network's listeners.
    let _ = socket.set_zero_linger();
    let _ = SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE);
    if let Some(&source) = source {
        // `connect` then chooses the port, which only has to be free for this pair of addresses.
        let _ = setsockopt(&socket, IpBindAddressNoPort, &true);
        socket.bind(SocketAddr::new(source, 0))?;
    }
    socket.connect(address).await
}

async fn read_response(stream: &mut TcpStream, mut buffer: Vec<u8>) -> io::Result<WriteResponse> {
    loop {
        if stream.read_buf(&mut buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if let Some((status, head_bytes)) = parse_response(&buffer)? {
            buffer.drain(..head_bytes);
            return Ok(WriteResponse { status, body: buffer });
        }
    }
}

/// The status and the length of the head, once `bytes` is a whole response.
fn parse_response(bytes: &[u8]) -> io::Result<Option<(u16, usize)>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head_bytes) = response.parse(bytes).map_err(io::Error::other)? else {
        return Ok(None);
    };
    let header = response.headers.iter().find(|header| header.name.eq_ignore_ascii_case("content-length"));
    let body_bytes: usize = header
        .and_then(|header| str::from_utf8(header.value).ok()?.parse().ok())
        .ok_or_else(|| io::Error::other("the response has no Content-Length"))?;
    let is_complete = bytes.len() - head_bytes >= body_bytes;
    Ok(is_complete.then_some((response.code.unwrap_or_default(), head_bytes)))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[tokio::test]
    async fn stream_probes_a_silent_gateway_within_the_default_drain_timeout() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = open_stream(listener.local_addr().unwrap(), None).await.unwrap();
        let socket = SockRef::from(&stream);
        assert!(socket.keepalive().unwrap());
        let probe_duration =
            socket.tcp_keepalive_interval().unwrap() * socket.tcp_keepalive_retries().unwrap();
        assert!(socket.tcp_keepalive_time().unwrap() + probe_duration < Duration::from_secs(20));
    }

    /// Answers each request with its connection's peer address.
    async fn start_server() -> Target {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let target = Target::new(&listener.local_addr().unwrap().to_string(), None).unwrap();
        tokio::spawn(async move {
            while let Ok((mut stream, peer)) = listener.accept().await {
                let response = format!("HTTP/1.1 200 OK\r\nContent-Length: 24\r\n\r\n{peer:24}");
                tokio::spawn(async move {
                    while stream.read(&mut [0; 1_000]).await.is_ok_and(|count| count > 0) {
                        stream.write_all(response.as_bytes()).await.unwrap();
                    }
                });
            }
        });
        target
    }

    async fn post_concurrently(pool: &ConnectionPool, client_indexes: &[usize]) -> BTreeSet<SocketAddr> {
        let posts = client_indexes.iter().map(|&index| pool.post_body(index, "/", "key", b"{}"));
        let responses = futures::future::try_join_all(posts).await.unwrap();
        responses
            .iter()
            .map(|response| str::from_utf8(&response.body).unwrap().trim().parse().unwrap())
            .collect()
    }

    #[tokio::test]
    async fn busy_client_takes_the_idle_connections_of_others_at_the_limit() {
        let limit = ConnectionLimit { connection_count: 4, source_count: 2 };
        let pool = ConnectionPool::new(start_server().await, 4, limit, None);
        let peers = post_concurrently(&pool, &[0, 1, 2, 3]).await;
        assert_eq!(peers.iter().map(SocketAddr::ip).collect::<BTreeSet<_>>().len(), 2);
        assert_eq!(post_concurrently(&pool, &[0; 4]).await, peers);
    }

    #[tokio::test]
    async fn spare_connections_close_once_they_are_unused() {
        let limit = ConnectionLimit { connection_count: 5, source_count: 1 };
        let pool = ConnectionPool::new(start_server().await, 1, limit, None);
        assert_eq!(post_concurrently(&pool, &[0; 5]).await.len(), 5);
        let mut idle = pool.idle.lock();
        for (delay, expected_open_count) in
            [(Duration::ZERO, 5), (2 * SPARE_LIFETIME, 3), (2 * SPARE_LIFETIME, 1)]
        {
            let connection = idle.take_connection(0).unwrap();
            idle.return_connection(0, connection, Instant::now() + delay);
            assert_eq!(5 - pool.permits.available_permits(), expected_open_count);
        }
    }

    #[test]
    fn answered_request_does_not_time_out_on_a_thread_that_is_behind() {
        const TIMEOUT: Duration = Duration::from_millis(250);
        let server_runtime = tokio::runtime::Runtime::new().unwrap();
        let limit = ConnectionLimit { connection_count: 1, source_count: 1 };
        let pool = ConnectionPool::new(server_runtime.block_on(start_server()), 1, limit, Some(TIMEOUT));
        let block_thread = async {
            loop {
                std::thread::sleep(2 * TIMEOUT);
                tokio::task::yield_now().await;
            }
        };
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            tokio::select! {
                biased;
                response = pool.post_body(0, "/", "key", b"{}") => assert_eq!(response.unwrap().status, 200),
                () = block_thread => {}
            }
        });
    }

    #[test]
    fn response_is_complete_only_with_its_last_byte() {
        let bytes = b"HTTP/1.1 429 Too Many Requests\r\nContent-Length: 2\r\n\r\n{}";
        assert!((0..bytes.len()).all(|length| parse_response(&bytes[..length]).unwrap().is_none()));
        assert_eq!(parse_response(bytes).unwrap(), Some((429, bytes.len() - 2)));
    }
}
