//! Accepts HTTP connections, and bounds their count and the time that a silent one stays open.

use std::error::Error as _;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::http::{Request, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::serve::Listener;
use futures::FutureExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::Service;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

/// Bounds a request's headers, and the read buffer that a connection keeps while its write waits.
const MAX_CONNECTION_BUFFER_BYTES: usize = 32 << 10;
/// For the next request's headers, and for a client that reads nothing. It exceeds the 90 s for which
/// common clients pool a connection, so that a close does not race with a write.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The connections beyond the limit that are being told so. Further ones wait in the kernel's backlog.
const MAX_REFUSAL_COUNT: usize = 16;
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the kernel's memory for a client that reads nothing. It would otherwise take 4 MiB.
const MAX_UNSENT_SOCKET_BYTES: u32 = 128 << 10;

/// Whether a connection is within the limit on their count.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ConnectionAdmission {
    Accepted,
    /// Its first request is to be answered with an error.
    Refused,
}

/// Runs `serve` for each connection. A failed `accept`, such as EMFILE, is retried.
pub(crate) async fn accept_connections<Task: Future<Output = ()> + Send + 'static>(
    listener: std::net::TcpListener,
    max_connection_count: usize,
    serve: impl Fn(TcpStream, ConnectionAdmission) -> Task,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let mut listener = TcpListener::from_std(listener)?;
    let [connections, refusals] =
        [max_connection_count, MAX_REFUSAL_COUNT].map(|count| Arc::new(Semaphore::new(count)));
    loop {
        let (stream, _) = Listener::accept(&mut listener).await;
        if let Ok(permit) = connections.clone().try_acquire_owned() {
            tokio::spawn(serve(stream, ConnectionAdmission::Accepted).map(|()| drop(permit)));
        } else {
            let permit = refusals.clone().acquire_owned().await;
            let refusal = tokio::time::timeout(REFUSAL_TIMEOUT, serve(stream, ConnectionAdmission::Refused));
            tokio::spawn(refusal.map(|_| drop(permit)));
        }
    }
}

/// Marks a response that is not sent: its connection is reset instead.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the connection is to be reset")]
pub(crate) struct ConnectionReset;

/// A response that [`crate::serve_http`] replaces with a TCP reset. Its status is that of an unknown outcome.
pub fn create_connection_reset() -> Response {
    (StatusCode::GATEWAY_TIMEOUT, Extension(ConnectionReset)).into_response()
}

pub(crate) fn check_reset(response: Response) -> Result<Response, ConnectionReset> {
    response.extensions().get().copied().map_or(Ok(response), Err)
}

/// Returns when the connection ends, for whatever reason.
///
/// `axum::serve` would add protocol detection, upgrades and a shutdown signal to every poll.
pub(crate) async fn serve_connection(
    mut stream: TcpStream,
    admission: ConnectionAdmission,
    service: impl Service<Request<Incoming>, Response = Response, Error = ConnectionReset>,
) {
    configure_socket(&stream);
    let connection = http1::Builder::new()
        .keep_alive(admission == ConnectionAdmission::Accepted)
        .max_buf_size(MAX_CONNECTION_BUFFER_BYTES)
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .serve_connection(TokioIo::new(&mut stream), service);
    if connection.await.is_err_and(|error| error.source().is_some_and(|cause| cause.is::<ConnectionReset>()))
    {
        let _ = socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO));
    }
}

/// A connection works without the options that a sandbox refuses.
fn configure_socket(stream: &TcpStream) {
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(stream);
        let _ = socket.set_tcp_user_timeout(Some(IDLE_TIMEOUT));
        let _ = socket.set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_BYTES);
    }
    let _ = stream.set_nodelay(true);
}
