//! Lends a connection to hyper, and takes it back once a request is read and its response is written.

use std::error::Error as _;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::net::Shutdown;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::{HeaderMap, Request, StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use hyper::body::{Frame, Incoming, SizeHint};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, interval, sleep_until, timeout};
use wildgate_api::Problem;
use wildgate_transport::read_unsent_bytes;

use crate::arrival::InputTimes;
use crate::budget::{ResponseBudget, StreamBudget};
use crate::connection::{
    ConnectionAdmission, ConnectionEnd, IDLE_TIMEOUT, MAX_CONNECTION_BUFFER_BYTES, check_reset,
};
use crate::disconnect::{DisconnectDetector, HALF_CLOSE_CHECK_INTERVAL, ResponseStage};
use crate::plain_request::encode_response;
use crate::stall::StallDetector;
use crate::truncation::apply_truncation;

/// For the rest of a request that was answered early. A write's body has as long.
const LINGER_TIMEOUT: Duration = Duration::from_secs(60);

/// Of the latest request. hyper does not tell when it is between two.
#[derive(Default)]
struct ExchangeProgress {
    has_request: bool,
    is_persistent: bool,
    is_request_read: bool,
    /// The handler has returned. Before that, hyper writes only `100 Continue`.
    has_response: bool,
    /// hyper has taken the whole response.
    is_response_taken: bool,
    /// It has written all that it had taken.
    is_flushed: bool,
    flush_waker: Option<Waker>,
    /// hyper could not parse the next request, and its response, which has no body, was not sent.
    is_error_response_dropped: bool,
    is_stream: bool,
    written_bytes: usize,
}

type SharedProgress = Arc<Mutex<ExchangeProgress>>;

/// Gets the buffered input that waits for the current response.
pub(crate) type ReportInput<'a> = dyn Fn(&[u8], &mut InputTimes) + Sync + 'a;

/// The bytes that were read from the socket, and that hyper has not got.
pub(crate) struct ExchangeInput<'a> {
    pub bytes: Bytes,
    pub times: &'a mut InputTimes,
    /// Gets the input after the last request that hyper has read completely, also if the connection ends.
    pub remainder: &'a mut Vec<u8>,
    pub report_input: &'a ReportInput<'a>,
}

/// If a handler leaves a request's body unread, hyper keeps the connection for the next request too, or closes it.
pub(crate) async fn serve_exchange<Answer: Future<Output = Response>>(
    stream: &mut TcpStream,
    disconnect: &mut DisconnectDetector,
    budget: &mut Option<ResponseBudget>,
    input: ExchangeInput<'_>,
    header_deadline: Instant,
    admission: ConnectionAdmission,
    answer: &impl Fn(Request<Body>) -> Answer,
) -> Result<(), ConnectionEnd> {
    let (progress, is_accepted) = (SharedProgress::default(), admission == ConnectionAdmission::Accepted);
    let (budget, input) = (Mutex::new(budget), Mutex::new(input));
    let service = service_fn(|request: Request<Incoming>| {
        let is_http_11 = request.version() == Version::HTTP_11;
        *progress.lock() = ExchangeProgress {
            has_request: true,
            is_persistent: is_accepted
                && (is_http_11 || has_connection_option(request.headers(), b"keep-alive"))
                && !has_connection_option(request.headers(), b"close"),
            is_request_read: request.body().is_end_stream(),
            ..ExchangeProgress::default()
        };
        let request = request.map(|body| Body::new(RequestBody { body, progress: progress.clone() }));
        let (input, progress, budget) = (&input, &progress, &budget);
        answer(request).map(move |response| {
            input.lock().times.end_request();
            progress.lock().has_response = true;
            // In HTTP/1.0, only the end of the connection ends a body without a length.
            progress.lock().is_persistent &= !has_connection_option(response.headers(), b"close")
                && (is_http_11 || response.body().size_hint().exact().is_some());
            let stream_budget = response.extensions().get().map(|StreamBudget(budget)| budget);
            progress.lock().is_stream = stream_budget.is_some();
            if let Some(response_budget) = stream_budget.or(response.extensions().get()) {
                budget.lock().replace(response_budget.clone());
            }
            Ok::<_, ConnectionEnd>(
                apply_truncation(check_reset(response)?, wait_for_flush(progress.clone()))
                    .map(|body| ResponseBody { body, progress: progress.clone() }),
            )
        })
    });
    let (disconnect, mut stall) = (Mutex::new(disconnect), StallDetector::new(stream));
    let mut connection = http1::Builder::new()
        .half_close(true)
        .keep_alive(is_accepted)
        .max_buf_size(MAX_CONNECTION_BUFFER_BYTES)
        .max_header_size(MAX_CONNECTION_BUFFER_BYTES)
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .serve_connection(
            TokioIo::new(LentStream {
                input: &input,
                stream,
                progress: progress.clone(),
                disconnect: &disconnect,
            }),
            service,
        );
    // hyper's own timeout starts only now, and serves the later requests for which it keeps the connection.
    let mut header_timer = pin!(sleep_until(header_deadline));
    let mut poll_client = |context: &mut Context<'_>| {
        let progress = progress.lock();
        if !progress.is_response_due() {
            return Poll::Ready(Ok(()));
        }
        if progress.is_request_read {
            buffer_input(context, stream, &mut input.lock())?;
        }
        stall.poll_stall(context, progress.written_bytes, budget.lock().as_ref())?;
        disconnect.lock().poll_disconnect(context, stream, progress.get_response_stage())
    };
    let result = poll_fn(|context| {
        // The handler must not count a response as delivered after its client has disconnected.
        ready!(poll_client(context))?;
        match connection.poll_unpin(context) {
            Poll::Pending if progress.lock().is_complete() => Poll::Ready(Ok(None)),
            Poll::Pending if !progress.lock().has_request => {
                header_timer.poll_unpin(context).map(|()| Err(ConnectionEnd::Closed))
            }
            Poll::Pending => {
                ready!(poll_client(context))?;
                Poll::Pending
            }
            Poll::Ready(result) => Poll::Ready(Ok(Some(result))),
        }
    })
    .await;
    let (unparsed_bytes, input) = (connection.into_parts().read_buf, input.into_inner());
    if progress.lock().is_request_read {
        *input.remainder = [unparsed_bytes, input.bytes].concat();
    }
    let budget = budget.lock().clone();
    let Some(result) = result? else {
        let written_bytes = progress.lock().written_bytes;
        if input.remainder.is_empty() && has_unsent_bytes(stream) {
            wait_for_transmission(stream, &mut stall, written_bytes, budget.as_ref()).await?;
        }
        return Ok(());
    };
    let progress = std::mem::take(&mut *progress.lock());
    if result.is_ok() && has_unsent_bytes(stream) {
        let _ = SockRef::from(&*stream).shutdown(Shutdown::Write);
        wait_for_transmission(stream, &mut stall, progress.written_bytes, budget.as_ref()).await?;
    }
    drop(stall);
    Err(close_connection(stream, result, progress).await)
}

/// For a response's body: returns once hyper has written all that it has taken so far.
async fn wait_for_flush(progress: SharedProgress) {
    progress.lock().is_flushed = false;
    poll_fn(|context| {
        let mut progress = progress.lock();
        if progress.is_flushed {
            return Poll::Ready(());
        }
        progress.flush_waker = Some(context.waker().clone());
        Poll::Pending
    })
    .await;
}

/// Appends the bytes of pipelined requests to `input`, since they would hide a FIN.
fn buffer_input(
    context: &mut Context<'_>,
    stream: &TcpStream,
    ExchangeInput { bytes, times, report_input, .. }: &mut ExchangeInput<'_>,
) -> Result<(), ConnectionEnd> {
    while bytes.len() < MAX_CONNECTION_BUFFER_BYTES && stream.poll_read_ready(context).is_ready() {
        let mut buffer = [0; 1 << 12];
        times.prepare_read(stream);
        match stream.try_read(&mut buffer) {
            Ok(byte_count @ 1..) => {
                times.record_read(stream, byte_count, buffer.len());
                *bytes = [bytes, &buffer[..byte_count]].concat().into();
            }
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(ConnectionEnd::Closed),
            _ => break,
        }
    }
    if bytes.len() >= MAX_CONNECTION_BUFFER_BYTES {
        times.record_full_buffer();
    }
    report_input(bytes, times);
    Ok(())
}

/// The bytes may be those of an earlier response, if the client pipelines its requests.
pub(crate) fn has_unsent_bytes(stream: &TcpStream) -> bool {
    read_unsent_bytes(stream) > Some(0)
}

/// Keeps `stall` in force until the socket has sent the response, the client sends a request, or the connection fails.
pub(crate) async fn wait_for_transmission(
    stream: &TcpStream,
    stall: &mut StallDetector<'_>,
    written_bytes: usize,
    budget: Option<&ResponseBudget>,
) -> Result<(), ConnectionEnd> {
    let mut half_close_timer = None;
    poll_fn(|context| {
        if !has_unsent_bytes(stream) {
            return Poll::Ready(Ok(()));
        }
        match stream.poll_peek(context, &mut ReadBuf::new(&mut [0])) {
            Poll::Pending => {}
            // After a FIN, a read reports no reset or timeout, but `peer_addr` fails.
            Poll::Ready(Ok(0)) if stream.peer_addr().is_ok() => {
                let timer = half_close_timer.get_or_insert_with(|| {
                    // No request can follow, and the client may read until EOF.
                    let _ = SockRef::from(stream).shutdown(Shutdown::Write);
                    interval(HALF_CLOSE_CHECK_INTERVAL)
                });
                while timer.poll_tick(context).is_ready() {}
            }
            Poll::Ready(_) => return Poll::Ready(Ok(())),
        }
        stall.poll_stall(context, written_bytes, budget)?;
        Poll::Pending
    })
    .await
}

/// hyper has ended the connection with `result`.
async fn close_connection(
    stream: &mut TcpStream,
    result: hyper::Result<()>,
    progress: ExchangeProgress,
) -> ConnectionEnd {
    let has_unread_input = match result {
        Ok(()) => !progress.is_request_read,
        // For the preface of HTTP/2, hyper writes no response at all.
        Err(error) if progress.is_error_response_dropped || error.is_parse_version_h2() => {
            let bytes = encode_response(describe_parse_error(&error)).expect("a problem is not a stream");
            stream.write_all(&bytes).await.is_ok()
        }
        Err(error) => {
            let end = error.source().and_then(|source| source.downcast_ref().copied());
            return end.unwrap_or(ConnectionEnd::Closed);
        }
    };
    shut_down_stream(stream, has_unread_input).await
}

/// Closing with unread input resets the connection, and a client that is still sending would miss the response.
pub(crate) async fn shut_down_stream(stream: &mut TcpStream, has_unread_input: bool) -> ConnectionEnd {
    if stream.shutdown().await.is_ok() && has_unread_input {
        let _ = timeout(LINGER_TIMEOUT, tokio::io::copy(stream, &mut tokio::io::sink())).await;
    }
    ConnectionEnd::Closed
}

fn describe_parse_error(error: &hyper::Error) -> Response {
    let problem = if error.is_parse_too_large() {
        let detail =
            format!("the request line and headers exceed {MAX_CONNECTION_BUFFER_BYTES} bytes or 100 headers");
        Problem::new(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, detail)
    } else if error.is_parse_version_h2() {
        Problem::new(StatusCode::HTTP_VERSION_NOT_SUPPORTED, "the request is HTTP/2; expected HTTP/1.1")
    } else {
        Problem::new(StatusCode::BAD_REQUEST, format!("the request line or a header is malformed: {error}"))
    };
    ([(header::CONNECTION, "close")], problem).into_response()
}

fn has_connection_option(headers: &HeaderMap, option: &[u8]) -> bool {
    let values = headers.get_all(header::CONNECTION).iter();
    let mut options = values.flat_map(|value| value.as_bytes().split(|byte| *byte == b','));
    options.any(|other| other.trim_ascii().eq_ignore_ascii_case(option))
}

impl ExchangeProgress {
    fn is_complete(&self) -> bool {
        self.is_persistent && self.is_request_read && self.is_response_taken && self.is_flushed
    }

    fn get_response_stage(&self) -> ResponseStage {
        match (self.written_bytes, self.is_stream) {
            (0, _) => ResponseStage::Unsent,
            _ if !self.has_response && self.is_flushed => ResponseStage::Unsent,
            (_, false) => ResponseStage::Sending,
            (_, true) => ResponseStage::Streaming,
        }
    }

    fn is_response_due(&self) -> bool {
        self.has_request && !(self.is_response_taken && self.is_flushed)
    }
}

struct RequestBody {
    body: Incoming,
    progress: SharedProgress,
}

impl HttpBody for RequestBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        match &frame {
            None => self.progress.lock().is_request_read = true,
            Some(Err(_)) => self.progress.lock().is_persistent = false,
            Some(Ok(_)) => {}
        }
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

struct ResponseBody {
    body: Body,
    progress: SharedProgress,
}

impl HttpBody for ResponseBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for ResponseBody {
    fn drop(&mut self) {
        let mut progress = self.progress.lock();
        (progress.is_response_taken, progress.is_flushed) = (true, false);
    }
}

/// Reads `input` before `stream`.
struct LentStream<'a, 'b, 'c> {
    input: &'a Mutex<ExchangeInput<'c>>,
    stream: &'a TcpStream,
    progress: SharedProgress,
    disconnect: &'a Mutex<&'b mut DisconnectDetector>,
}

/// Repeats `operation` whenever `poll_ready` reports readiness, until it does not block.
fn poll_operation(
    mut poll_ready: impl FnMut() -> Poll<io::Result<()>>,
    mut operation: impl FnMut() -> io::Result<usize>,
) -> Poll<io::Result<usize>> {
    loop {
        ready!(poll_ready())?;
        match operation() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => return Poll::Ready(result),
        }
    }
}

impl AsyncRead for LentStream<'_, '_, '_> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let ExchangeInput { bytes, times, .. } = &mut *self.input.lock();
        if bytes.is_empty() {
            let (stream, capacity) = (self.stream, buffer.remaining());
            let read_socket = || {
                times.prepare_read(stream);
                stream.try_read_buf(buffer)
            };
            let read_count = ready!(poll_operation(|| stream.poll_read_ready(context), read_socket))?;
            if read_count == 0 {
                return Poll::Ready(Ok(()));
            }
            times.record_read(stream, read_count, capacity);
            let filled_count =
                buffer.filled().len() - read_count + times.count_simultaneous_bytes(read_count);
            *bytes = Bytes::copy_from_slice(&buffer.filled()[filled_count..]);
            buffer.set_filled(filled_count);
        } else {
            let byte_count = times.count_simultaneous_bytes(bytes.len()).min(buffer.remaining());
            buffer.put_slice(&bytes.split_to(byte_count));
        }
        times.consume_input(bytes.len());
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for LentStream<'_, '_, '_> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut progress = self.progress.lock();
        if !progress.is_response_due() {
            progress.is_error_response_dropped = true;
            return Poll::Ready(Ok(slices.iter().map(|slice| slice.len()).sum()));
        }
        progress.is_flushed = false;
        let byte_count = match self.disconnect.lock().take_probe_byte_count() {
            0 => ready!(poll_operation(
                || self.stream.poll_write_ready(context),
                || self.stream.try_write_vectored(slices),
            ))?,
            probe_byte_count => probe_byte_count,
        };
        progress.written_bytes += byte_count;
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// hyper calls this only once its own buffer is empty, and a TCP stream has none.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut progress = self.progress.lock();
        progress.is_flushed = true;
        progress.flush_waker.take().into_iter().for_each(Waker::wake);
        Poll::Ready(Ok(()))
    }

    /// Left to `close_connection`.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
