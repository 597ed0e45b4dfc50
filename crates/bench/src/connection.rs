//! The HTTP connections of the load's writes.
//!
//! A general client takes several tasks and dozens of allocations per request, and then measures its own
//! delay as the network's. Here a request is one write and one read. See `journal/bench-design.md`.

use std::io::{self, Write as _};
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Buf;
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const MAX_HEADER_COUNT: usize = 16;
const TYPICAL_RESPONSE_BYTES: usize = 256;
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
}

pub(crate) struct WriteResponse {
    pub status: u16,
    pub body: Vec<u8>,
}

/// Belongs to one runtime.
pub(crate) struct ConnectionPool {
    target: Target,
    /// Each client's own connection, unless it is in use or not yet open.
    own: Vec<Mutex<Option<TcpStream>>>,
    /// For the clients whose connection is in use. The last one is reused first.
    spare: Mutex<Vec<TcpStream>>,
}

impl ConnectionPool {
    pub fn new(target: Target, client_count: usize) -> Self {
        Self { target, own: (0..client_count).map(|_| Mutex::default()).collect(), spare: Mutex::default() }
    }

    /// One attempt of `POST path`. After an error, its outcome is unknown.
    pub async fn post_body(
        &self,
        client_index: usize,
        path: &str,
        key: &str,
        body: &[u8],
    ) -> io::Result<WriteResponse> {
        let own = &self.own[client_index % self.own.len()];
        let mut stream = match self.take_open_stream(own) {
            Some(stream) => stream,
            None => open_stream(&self.target.addresses).await?,
        };
        let mut buffer = Vec::with_capacity(TYPICAL_RESPONSE_BYTES);
        let (headers, length) = (&self.target.common_headers, body.len());
        write!(
            buffer,
            "POST {path} HTTP/1.1\r\n{headers}Idempotency-Key: {key}\r\nContent-Length: {length}\r\n\r\n"
        )?;
        stream.write_all_buf(&mut Buf::chain(&buffer[..], body)).await?;
        buffer.clear();
        let response = read_response(&mut stream, buffer).await?;
        if let Some(displaced) = own.lock().replace(stream) {
            self.spare.lock().push(displaced);
        }
        Ok(response)
    }

    fn take_open_stream(&self, own: &Mutex<Option<TcpStream>>) -> Option<TcpStream> {
        // This makes a system call only if the runtime has seen input, such as a close.
        let is_open = |stream: &TcpStream| {
            stream.try_read(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
        };
        let own = own.lock().take();
        own.into_iter().chain(std::iter::from_fn(|| self.spare.lock().pop())).find(is_open)
    }
}

async fn open_stream(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(addresses).await?;
    stream.set_nodelay(true)?;
    // Thousands of ports in TIME_WAIT would leave none for the next network's listeners.
    stream.set_zero_linger()?;
    SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
    Ok(stream)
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
    use super::*;

    #[tokio::test]
    async fn stream_probes_a_silent_gateway_within_the_default_drain_timeout() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = open_stream(&[listener.local_addr().unwrap()]).await.unwrap();
        let socket = SockRef::from(&stream);
        assert!(socket.keepalive().unwrap());
        let probe_duration =
            socket.tcp_keepalive_interval().unwrap() * socket.tcp_keepalive_retries().unwrap();
        assert!(socket.tcp_keepalive_time().unwrap() + probe_duration < Duration::from_secs(20));
    }

    #[test]
    fn response_is_complete_only_with_its_last_byte() {
        let bytes = b"HTTP/1.1 429 Too Many Requests\r\nContent-Length: 2\r\n\r\n{}";
        assert!((0..bytes.len()).all(|length| parse_response(&bytes[..length]).unwrap().is_none()));
        assert_eq!(parse_response(bytes).unwrap(), Some((429, bytes.len() - 2)));
    }
}
