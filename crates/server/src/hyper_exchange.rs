//! Lends a connection to hyper, and takes it back once a request is read and its response is written.

use std::error::Error as _;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::{Body, Bytes, HttpBody};
use axum::http::{HeaderMap, Request, Version, header};
use axum::response::Response;
use futures::FutureExt;
use hyper::body::{Frame, Incoming, SizeHint};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::connection::{
    ConnectionAdmission, ConnectionEnd, IDLE_TIMEOUT, MAX_CONNECTION_BUFFER_BYTES, check_reset,
};
use crate::plain_request::is_keep_alive;

/// Of the latest request. hyper does not tell when it is between two.
#[derive(Default)]
struct ExchangeProgress {
    is_persistent: bool,
    is_request_read: bool,
    /// hyper has taken the whole response.
    is_response_taken: bool,
    /// It has written all that it had taken.
    is_flushed: bool,
}

type SharedProgress = Arc<Mutex<ExchangeProgress>>;

/// `input` has the bytes that were already read from `stream`. Returns those that hyper has not consumed.
///
/// If a handler leaves a request's body unread, hyper keeps the connection for the next request too, or closes it.
pub(crate) async fn serve_exchange<Answer: Future<Output = Response>>(
    stream: &mut TcpStream,
    input: Bytes,
    admission: ConnectionAdmission,
    answer: &impl Fn(Request<Body>) -> Answer,
) -> Result<Vec<u8>, ConnectionEnd> {
    let (progress, is_accepted) = (SharedProgress::default(), admission == ConnectionAdmission::Accepted);
    let service = service_fn(|request: Request<Incoming>| {
        *progress.lock() = ExchangeProgress {
            is_persistent: is_accepted
                && request.version() == Version::HTTP_11
                && is_persistent(request.headers()),
            is_request_read: request.body().is_end_stream(),
            ..ExchangeProgress::default()
        };
        let request = request.map(|body| Body::new(RequestBody { body, progress: progress.clone() }));
        answer(request).map(|response| {
            progress.lock().is_persistent &= is_persistent(response.headers());
            Ok::<_, ConnectionEnd>(
                check_reset(response)?.map(|body| ResponseBody { body, progress: progress.clone() }),
            )
        })
    });
    let mut connection = http1::Builder::new()
        .keep_alive(is_accepted)
        .max_buf_size(MAX_CONNECTION_BUFFER_BYTES)
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .serve_connection(TokioIo::new(LentStream { input, stream, progress: progress.clone() }), service);
    poll_fn(|context| match connection.poll_unpin(context) {
        Poll::Ready(result) => {
            let end = result.err().and_then(|error| error.source()?.downcast_ref().copied());
            Poll::Ready(Err(end.unwrap_or(ConnectionEnd::Closed)))
        }
        Poll::Pending if progress.lock().is_complete() => Poll::Ready(Ok(())),
        Poll::Pending => Poll::Pending,
    })
    .await?;
    let parts = connection.into_parts();
    Ok([parts.read_buf, parts.io.into_inner().input].concat())
}

fn is_persistent(headers: &HeaderMap) -> bool {
    headers.get_all(header::CONNECTION).iter().all(|value| is_keep_alive(value.as_bytes()))
}

impl ExchangeProgress {
    fn is_complete(&self) -> bool {
        self.is_persistent && self.is_request_read && self.is_response_taken && self.is_flushed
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
struct LentStream<'a> {
    input: Bytes,
    stream: &'a mut TcpStream,
    progress: SharedProgress,
}

impl AsyncRead for LentStream<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.input.is_empty() {
            return Pin::new(&mut self.stream).poll_read(context, buffer);
        }
        let byte_count = self.input.len().min(buffer.remaining());
        buffer.put_slice(&self.input.split_to(byte_count));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for LentStream<'_> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.progress.lock().is_flushed = false;
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// hyper calls this only once its own buffer is empty, and a TCP stream has none.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.progress.lock().is_flushed = true;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
