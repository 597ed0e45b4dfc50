//! Serves one HTTP connection, which holds no buffer between its requests.
//!
//! hyper keeps 16 to 64 KiB per connection for as long as it owns it, so it gets a connection for one exchange at
//! a time (`hyper_exchange`). A write or a poll in the usual form does not need it at all (`plain_request`).

use std::cell::RefCell;
use std::future::{self, poll_fn};
use std::io::Read as _;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::http::{HeaderValue, Method, Request, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use parking_lot::Mutex;
use rustix::net::{SendFlags, send};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

use crate::arrival::InputTimes;
use crate::budget::ResponseBudget;
use crate::disconnect::{DisconnectDetector, ResponseStage};
use crate::hyper_exchange::{
    ExchangeInput, ReportInput, has_unsent_bytes, serve_exchange, shut_down_stream, wait_for_transmission,
};
use crate::intake::{record_socket_wait, sample_socket_wait};
use crate::plain_request::{PlainRequest, encode_response, is_small_response, parse_plain_request};
use crate::stall::StallDetector;
use crate::truncation::Truncation;
use crate::upload::Upload;
use crate::waiting_writes::report_waiting_writes;

/// Bounds a request's headers, a plain request without an `Upload`, and the read buffer of an exchange.
pub(crate) const MAX_CONNECTION_BUFFER_BYTES: usize = 32 << 10;
/// For the next request's headers, and for a client that reads nothing. It exceeds the 90 s for which
/// common clients pool a connection, so that a close does not race with a write.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Many clients send the headers and the body separately. A slower upload goes to hyper.
const PLAIN_BODY_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the kernel's memory for a client that reads nothing. It would otherwise take 4 MiB.
const MAX_UNSENT_SOCKET_BYTES: u32 = 128 << 10;

/// The first read of a request that follows an `Upload`. It has the headers, and copies little of a body that is then refused.
const UPLOAD_HEAD_BYTES: usize = 2 << 10;

const PLACEHOLDER_REQUEST: &[u8] = b"GET / HTTP/1.1\r\n\r\n";

thread_local! {
    static READ_BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; MAX_CONNECTION_BUFFER_BYTES].into());
}

/// Whether a connection is within the limit on their count.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ConnectionAdmission {
    Accepted,
    /// Its first request is to be answered with an error.
    Refused,
}

/// Why a connection serves no further request.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum ConnectionEnd {
    #[error("the connection is closed")]
    Closed,
    /// Also marks a response that is not sent.
    #[error("the connection is to be reset")]
    Reset,
}

/// A response that [`crate::serve_http`] replaces with a TCP reset. Its status is that of an unknown outcome.
pub fn create_connection_reset() -> Response {
    (StatusCode::GATEWAY_TIMEOUT, Extension(ConnectionEnd::Reset)).into_response()
}

/// Whether the client gets a TCP reset instead of `response`.
pub fn is_connection_reset(response: &Response) -> bool {
    response.extensions().get::<ConnectionEnd>().is_some()
}

pub(crate) fn check_reset(response: Response) -> Result<Response, ConnectionEnd> {
    response.extensions().get().copied().map_or(Ok(response), Err)
}

/// Returns when the connection ends, for whatever reason. A `POST` to `plain_path` may bypass hyper, so `answer`
/// must not stream its response. If `should_move` holds after a response, it returns the idle stream instead.
pub(crate) async fn serve_connection<Answer: Future<Output = Response>>(
    stream: std::net::TcpStream,
    admission: ConnectionAdmission,
    plain_path: Option<&str>,
    answer: impl Fn(Request<Body>) -> Answer + Sync,
    should_move: impl Fn() -> bool,
) -> Option<std::net::TcpStream> {
    let mut input_times = InputTimes::default();
    input_times.prepare_read(&stream);
    let socket_wait = plain_path.and_then(|_| sample_socket_wait(&stream));
    // The first request has usually arrived. Waiting for the poller to say so would queue it a second time.
    let input =
        READ_BUFFER.with_borrow_mut(|buffer| (&stream).read(buffer).map(|count| buffer[..count].to_vec()));
    let stream = TcpStream::from_std(stream).ok()?;
    let timer = pin!(sleep(IDLE_TIMEOUT));
    let mut connection = Connection {
        stream,
        input: input.unwrap_or_default(),
        input_times,
        timer,
        is_configured: false,
        disconnect: DisconnectDetector::default(),
        budget: None,
        idle_start_time: None,
        expects_upload: false,
    };
    if !connection.input.is_empty() {
        socket_wait.into_iter().for_each(record_socket_wait);
        connection.input_times.record_read(
            &connection.stream,
            connection.input.len(),
            MAX_CONNECTION_BUFFER_BYTES,
        );
        if plain_path.is_some() {
            connection.input_times.record_handshake(&connection.stream);
        }
    }
    let plain_path = plain_path.filter(|_| admission == ConnectionAdmission::Accepted);
    loop {
        match connection.serve_request(admission, plain_path, &answer).await {
            // The next thread would not know of unsent bytes, nor see the socket as writable until they are sent.
            Ok(())
                if connection.input.is_empty() && should_move() && !has_unsent_bytes(&connection.stream) =>
            {
                return connection.stream.into_std().ok();
            }
            Ok(()) => {}
            Err(end) => {
                if matches!(end, ConnectionEnd::Reset) {
                    let _ = SockRef::from(&connection.stream).set_linger(Some(Duration::ZERO));
                }
                if let Some(path) = plain_path.filter(|_| !connection.input.is_empty()) {
                    // hyper may have held some of these bytes, so that no report has had them.
                    connection.input_times.mark_input_reported(connection.input.len());
                    report_waiting_writes(&connection.input, &mut connection.input_times, path, &answer);
                }
                return None;
            }
        }
    }
}

/// A connection works without the options that a sandbox refuses.
pub(crate) fn configure_socket(socket: SockRef<'_>) {
    let _ = socket.set_tcp_user_timeout(Some(IDLE_TIMEOUT));
    let _ = socket.set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_BYTES);
    let _ = socket.set_tcp_nodelay(true);
}

struct Connection<'a> {
    stream: TcpStream,
    /// The received bytes that no request has consumed.
    input: Vec<u8>,
    input_times: InputTimes,
    /// Reused, because moving a deadline forward costs less than registering one.
    timer: Pin<&'a mut Sleep>,
    is_configured: bool,
    disconnect: DisconnectDetector,
    /// Of the latest page or stream, whose bytes may still be unsent during a later exchange.
    budget: Option<ResponseBudget>,
    /// While a server with a write route waits for a request. A pipelined one has not waited for the thread before that.
    idle_start_time: Option<Instant>,
    /// The last plain request had an `Upload`.
    expects_upload: bool,
}

impl Connection<'_> {
    async fn serve_request<Answer: Future<Output = Response>>(
        &mut self,
        admission: ConnectionAdmission,
        plain_path: Option<&str>,
        answer: &(impl Fn(Request<Body>) -> Answer + Sync),
    ) -> Result<(), ConnectionEnd> {
        let header_deadline = Instant::now() + IDLE_TIMEOUT;
        loop {
            // Empty lines before a request are no part of it (RFC 9112, section 2.2), so its age excludes them.
            self.input.drain(..self.input.iter().take_while(|byte| matches!(byte, b'\r' | b'\n')).count());
            let revocation_time = self.input_times.revoke_served_gap(&self.stream, self.input.len());
            if !self.input.is_empty() {
                break;
            }
            let time = Instant::now();
            self.idle_start_time = plain_path.map(|_| time);
            if time >= header_deadline {
                return Err(ConnectionEnd::Closed);
            }
            let deadline = revocation_time.map_or(header_deadline, |time| header_deadline.min(time.into()));
            self.read_until(1, deadline - time).await?;
        }
        self.idle_start_time = None;
        self.input_times.start_request(self.input.len());
        let report_input = |input: &[u8], times: &mut InputTimes| {
            if let Some(path) = plain_path {
                report_waiting_writes(input, times, path, answer);
            }
        };
        let mut large_response = None;
        while let Some(path) = plain_path {
            let (request, upload, deferred_head) = match parse_plain_request(&mut self.input, path) {
                PlainRequest::Complete(request) => (request, None, None),
                PlainRequest::Large(request, upload) => (request, Some(upload), None),
                PlainRequest::Deferred(request, head) => (request, None, Some(head)),
                PlainRequest::Partial { byte_count } => {
                    match self.read_until(byte_count, PLAIN_BODY_TIMEOUT).await? {
                        true => continue,
                        false => break,
                    }
                }
                PlainRequest::Other => break,
            };
            self.input_times.consume_input(self.input.len());
            self.expects_upload = upload.is_some();
            let (is_read, response) = (request.method() == Method::GET, answer(*{ request }));
            let mut response =
                check_reset(self.wait_for_response(pin!(response), upload.as_ref(), &report_input).await?)?;
            let has_unread_body = upload.is_some_and(|upload| !upload.is_complete());
            if has_unread_body {
                response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
            }
            if deferred_head.is_some() || (is_read && !is_small_response(&response)) {
                // hyper sends a response only after a request.
                let head = deferred_head.as_deref().unwrap_or(PLACEHOLDER_REQUEST);
                self.input.splice(..0, head.iter().copied());
                self.input_times.record_prefix(head.len());
                large_response = Some(Box::new(response));
                break;
            }
            let missing_bytes = response.extensions().get().map_or(0, |cut: &Truncation| cut.missing_bytes);
            let bytes = encode_response(response).ok_or(ConnectionEnd::Closed)?;
            let bytes = &bytes[self.disconnect.take_probe_byte_count()..bytes.len() - missing_bytes];
            // `write_all` alone would wait for the poller to report a new stream as writable.
            let sent_count = send(&self.stream, bytes, SendFlags::NOSIGNAL).unwrap_or(0);
            self.stream.write_all(&bytes[sent_count..]).await.map_err(|_| ConnectionEnd::Closed)?;
            if has_unread_body {
                return Err(Box::pin(shut_down_stream(&mut self.stream, true)).await);
            }
            if missing_bytes > 0 {
                return Err(ConnectionEnd::Closed);
            }
            // Only hyper's responses are large enough to remain unsent.
            if self.is_configured && self.input.is_empty() && has_unsent_bytes(&self.stream) {
                let (stream, budget) = (&self.stream, self.budget.as_ref());
                Box::pin(async {
                    wait_for_transmission(stream, &mut StallDetector::new(stream), 0, budget).await
                })
                .await?;
            }
            return Ok(());
        }
        // A connection that was made before the listener had its options has not inherited them.
        if !std::mem::replace(&mut self.is_configured, true) {
            configure_socket(SockRef::from(&self.stream));
        }
        let input = ExchangeInput {
            bytes: std::mem::take(&mut self.input).into(),
            times: &mut self.input_times,
            remainder: &mut self.input,
            report_input: &report_input,
        };
        let large_response = Mutex::new(large_response);
        let answer = &|request| match large_response.lock().take() {
            Some(response) => future::ready(*response).left_future(),
            None => answer(request).right_future(),
        };
        // Boxed, because every connection reserves space for this function's future.
        Box::pin(serve_exchange(
            &mut self.stream,
            &mut self.disconnect,
            &mut self.budget,
            input,
            header_deadline,
            admission,
            answer,
        ))
        .await
    }

    /// Reads until `input` has `byte_count` bytes. Returns false if `timeout` passes first.
    async fn read_until(&mut self, byte_count: usize, timeout: Duration) -> Result<bool, ConnectionEnd> {
        self.timer.as_mut().reset(Instant::now() + timeout);
        poll_fn(|context| {
            while self.input.len() < byte_count {
                if self.poll_input(context)?.is_pending() {
                    return self.timer.as_mut().poll(context).map(|()| Ok(false));
                }
            }
            Poll::Ready(Ok(true))
        })
        .await
    }

    /// Fails if the client disconnects first.
    async fn wait_for_response(
        &mut self,
        mut response: Pin<&mut impl Future<Output = Response>>,
        upload: Option<&Upload>,
        report_input: &ReportInput<'_>,
    ) -> Result<Response, ConnectionEnd> {
        let mut is_started = false;
        poll_fn(|context| {
            // A write goes on after its client has left, but its receipt must not count as delivered.
            let mut is_checked = std::mem::replace(&mut is_started, true);
            if is_checked {
                ready!(self.poll_disconnect(context, upload, report_input))?;
            }
            let mut result = response.as_mut().poll(context);
            while let Some(upload) = upload.filter(|_| result.is_pending())
                && upload.poll_read(context, &self.stream, &mut self.input_times).is_ready()
            {
                (result, is_checked) = (response.as_mut().poll(context), false);
            }
            if result.is_pending() && !is_checked {
                ready!(self.poll_disconnect(context, upload, report_input))?;
            }
            result.map(Ok)
        })
        .await
    }

    fn poll_disconnect(
        &mut self,
        context: &mut Context<'_>,
        upload: Option<&Upload>,
        report_input: &ReportInput<'_>,
    ) -> Poll<Result<(), ConnectionEnd>> {
        // The bytes of a pipelined request would hide a FIN.
        while upload.is_none_or(Upload::is_complete)
            && self.input.len() < MAX_CONNECTION_BUFFER_BYTES
            && matches!(self.poll_input(context), Poll::Ready(Ok(())))
        {}
        if self.input.len() >= MAX_CONNECTION_BUFFER_BYTES {
            self.input_times.record_full_buffer();
        }
        report_input(&self.input, &mut self.input_times);
        self.disconnect.poll_disconnect(context, &self.stream, ResponseStage::Unsent)
    }

    fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<Result<(), ConnectionEnd>> {
        let mut socket_wait = None;
        if self.stream.poll_read_ready(context).is_ready() {
            self.input_times.prepare_read(&self.stream);
            socket_wait = self
                .idle_start_time
                .and_then(|time| Some(sample_socket_wait(&self.stream)?.min(time.elapsed())));
        }
        READ_BUFFER.with_borrow_mut(|buffer| {
            let is_head = self.expects_upload && self.input.is_empty();
            let mut buffer = ReadBuf::new(if is_head { &mut buffer[..UPLOAD_HEAD_BYTES] } else { buffer });
            let Poll::Ready(result) = Pin::new(&mut self.stream).poll_read(context, &mut buffer) else {
                if self.input.is_empty() {
                    self.input_times.clear_input();
                }
                return Poll::Pending;
            };
            if result.is_err() || buffer.filled().is_empty() {
                if result.is_ok() && self.idle_start_time.is_some() {
                    self.input_times.record_end_of_input();
                }
                return Poll::Ready(Err(ConnectionEnd::Closed));
            }
            self.idle_start_time = None;
            socket_wait.into_iter().for_each(record_socket_wait);
            self.input.extend_from_slice(buffer.filled());
            self.input_times.record_read(&self.stream, buffer.filled().len(), buffer.capacity());
            Poll::Ready(Ok(()))
        })
    }
}
