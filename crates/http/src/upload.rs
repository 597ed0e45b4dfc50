//! The body of a plain write that exceeds the connection's buffer. The connection reads it as the handler asks for it.
//!
//! So a refused body is never copied out of the kernel, and an accepted one that has arrived is a single chunk.
//! See `journal/cost-of-a-refusal.md`.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::{Body, Bytes, HttpBody};
use axum::http::Request;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::net::{RecvFlags, recv};
use tokio::io::Interest;
use tokio::net::TcpStream;

use crate::arrival::InputTimes;

/// Bounds the time for which one connection reads without yielding its thread. hyper gets a larger body.
pub(crate) const MAX_UPLOAD_BYTES: usize = 1 << 20;
/// Of one read. The C library maps a much larger buffer anew for each allocation.
const MAX_READ_BYTES: usize = 96 << 10;

#[derive(Default)]
struct UploadState {
    /// The start of the body, which was read with the headers.
    prefix: Bytes,
    /// The bytes of the body that are not read from the socket yet.
    unread_count: usize,
    /// The handler waits for `chunk`. It runs in the connection's task, so it needs no waker.
    has_demand: bool,
    is_discarded: bool,
    chunk: Option<io::Result<Bytes>>,
}

/// The extension of a request whose body the connection reads on demand.
#[derive(Clone)]
pub struct Upload(Arc<Mutex<UploadState>>);

impl Upload {
    /// Gives `request` a body of `prefix` and the socket's next `unread_count` bytes.
    pub(crate) fn attach_body(request: &mut Request<Body>, prefix: Bytes, unread_count: usize) -> Self {
        let upload = Self(Arc::new(UploadState { prefix, unread_count, ..UploadState::default() }.into()));
        *request.body_mut() = Body::new(UploadBody(upload.clone()));
        request.extensions_mut().insert(upload.clone());
        upload
    }

    /// The body then has no further chunk, and ends once its last byte has arrived.
    pub fn discard_body(&self) {
        let mut state = self.0.lock();
        (state.is_discarded, state.prefix) = (true, Bytes::new());
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.0.lock().unread_count == 0
    }

    /// Is ready once the handler's demand is met, and pending while it has none.
    pub(crate) fn poll_read(
        &self,
        context: &mut Context<'_>,
        stream: &TcpStream,
        times: &mut InputTimes,
    ) -> Poll<()> {
        let state = &mut *self.0.lock();
        if !state.has_demand {
            return Poll::Pending;
        }
        // The poller does not know yet that a new connection is readable.
        let mut result = state.read_chunk(stream, times);
        while result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            result = ready!(stream.poll_read_ready(context))
                .and_then(|()| stream.try_io(Interest::READABLE, || state.read_chunk(stream, times)));
        }
        (state.has_demand, state.chunk) = (false, result.transpose());
        Poll::Ready(())
    }
}

impl UploadState {
    /// `None` if the bytes are discarded.
    fn read_chunk(&mut self, stream: &TcpStream, times: &mut InputTimes) -> io::Result<Option<Bytes>> {
        let capacity = self.unread_count.min(MAX_READ_BYTES);
        let mut chunk = Vec::with_capacity(self.prefix.len() + capacity);
        chunk.extend_from_slice(&self.prefix);
        times.prepare_read(stream);
        // With `TRUNC`, TCP drops the bytes instead of writing them to the buffer.
        let (_, byte_count) = match self.is_discarded {
            true => (0, recv(stream, &mut chunk.spare_capacity_mut()[..capacity], RecvFlags::TRUNC)?.1),
            false => recv(stream, spare_capacity(&mut chunk), RecvFlags::empty())?,
        };
        if byte_count == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        times.record_read(stream, byte_count, capacity);
        times.consume_input(0);
        (self.prefix, self.unread_count) = (Bytes::new(), self.unread_count - byte_count);
        Ok((!self.is_discarded).then(|| chunk.into()))
    }
}

struct UploadBody(Upload);

impl HttpBody for UploadBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let mut state = self.0.0.lock();
        let chunk = state.chunk.take();
        state.has_demand = chunk.is_none() && state.unread_count > 0;
        if state.has_demand { Poll::Pending } else { Poll::Ready(chunk.map(|chunk| chunk.map(Frame::data))) }
    }

    fn size_hint(&self) -> SizeHint {
        let state = self.0.0.lock();
        let chunk_bytes = state.chunk.iter().flatten().map(Bytes::len).sum::<usize>();
        SizeHint::with_exact((chunk_bytes + state.prefix.len() + state.unread_count) as u64)
    }
}
