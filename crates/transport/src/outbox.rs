//! The frames that wait for one peer, and the socket half that writes them.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::net::TcpStream;
use rustix::io::Errno;
use rustix::net::{SendFlags, send};

use crate::cipher::Cipher;
use crate::framing::{MAX_CHUNK_PLAINTEXT_BYTES, encrypt_chunk};
use crate::round_trip::read_unsent_bytes;

/// Frames are encrypted only as the socket drains, in writes of about this size.
const WRITE_BYTES: usize = 128 << 10;
/// A frame that waited this long for a connection is stale; the protocol retransmits what matters.
const MAX_UNCONNECTED_AGE: Duration = Duration::from_secs(2);
/// Bounds the bookkeeping for small frames, as the byte limit does for their content.
const MAX_QUEUED_FRAME_COUNT: usize = 8_192;
/// Above the size of probes and requests.
pub(crate) const LARGE_FRAME_BYTES: usize = 16 << 10;
/// The capacity that an empty queue keeps.
const IDLE_FRAME_CAPACITY: usize = 4;

struct QueuedFrame {
    bytes: Bytes,
    release_time: Instant,
    /// The part of `release_time` that a fault has added.
    delay: Duration,
}

#[derive(Default)]
pub(crate) struct Outbox {
    frames: VecDeque<QueuedFrame>,
    byte_count: usize,
    /// The bytes of the first frame that the current connection has encrypted.
    front_offset: usize,
}

/// What a writer waits for after a flush.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FlushOutcome {
    Drained,
    SocketFull,
    DelayedUntil(Instant),
}

impl Outbox {
    /// Returns `false` if the queue is full. The first frame does not count toward `byte_limit`, so
    /// that one frame of any size passes and does not displace the next. A large frame that is still queued is not
    /// queued again: on a slow link, a retransmission timer can expire many times during one transfer.
    pub fn push_frame(&mut self, bytes: Bytes, now: Instant, delay: Duration, byte_limit: usize) -> bool {
        let front_bytes = self.frames.front().map_or(0, |frame| frame.bytes.len());
        if self.byte_count - front_bytes >= byte_limit || self.frames.len() >= MAX_QUEUED_FRAME_COUNT {
            return false;
        }
        if bytes.len() >= LARGE_FRAME_BYTES && self.frames.iter().any(|frame| frame.bytes == bytes) {
            return false;
        }
        self.byte_count += bytes.len();
        self.frames.push_back(QueuedFrame { bytes, release_time: now + delay, delay });
        true
    }

    pub fn limit_delays(&mut self, max_delay: Duration) {
        for frame in self.frames.iter_mut().filter(|frame| frame.delay > max_delay) {
            frame.release_time -= std::mem::replace(&mut frame.delay, max_delay) - max_delay;
        }
    }

    pub fn discard_large_frames(&mut self) {
        if std::mem::take(&mut self.front_offset) > 0 {
            // It becomes the empty chunk that aborts the frame.
            self.frames[0].bytes = Bytes::new();
        }
        self.frames.retain(|frame| frame.bytes.len() < LARGE_FRAME_BYTES);
        self.byte_count = self.frames.iter().map(|frame| frame.bytes.len()).sum();
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn is_mid_frame(&self) -> bool {
        self.front_offset > 0 || self.frames.front().is_some_and(|frame| frame.bytes.is_empty())
    }

    pub fn count_unsent_bytes(&self) -> usize {
        self.byte_count - self.front_offset
    }

    /// Prepares the queue for another connection, on which its first frame starts again.
    pub fn rewind_queue(&mut self, now: Instant) {
        self.front_offset = 0;
        while self.frames.front().is_some_and(|frame| now - frame.release_time > MAX_UNCONNECTED_AGE) {
            self.pop_frame();
        }
    }

    fn pop_frame(&mut self) {
        self.byte_count -= self.frames.pop_front().map_or(0, |frame| frame.bytes.len());
        self.front_offset = 0;
        if self.frames.is_empty() {
            self.frames.shrink_to(IDLE_FRAME_CAPACITY);
        }
    }

    fn encrypt_released_frames(&mut self, cipher: &mut Cipher, now: Instant) -> Vec<u8> {
        let mut output = Vec::with_capacity(self.byte_count.min(WRITE_BYTES).next_multiple_of(64) + 64);
        while output.len() < WRITE_BYTES
            && let Some(frame) = self.frames.front().filter(|frame| frame.release_time <= now)
        {
            let end = frame.bytes.len().min(self.front_offset + MAX_CHUNK_PLAINTEXT_BYTES);
            encrypt_chunk(cipher, &frame.bytes[self.front_offset..end], &mut output);
            self.front_offset = end;
            if end == frame.bytes.len() {
                self.pop_frame();
            }
        }
        output
    }
}

pub(crate) struct Writer {
    socket: Arc<TcpStream>,
    cipher: Cipher,
    /// Encrypted, and written up to `written_count`. Has no capacity once all is written.
    unsent: Vec<u8>,
    written_count: usize,
}

impl Writer {
    pub fn new(socket: Arc<TcpStream>, cipher: Cipher) -> Self {
        Self { socket, cipher, unsent: Vec::new(), written_count: 0 }
    }

    pub fn get_stream(&self) -> &TcpStream {
        &self.socket
    }

    /// Includes the bytes that the kernel has not transmitted yet.
    pub fn count_unsent_bytes(&self) -> usize {
        self.unsent.len() - self.written_count + read_unsent_bytes(self.get_stream()).unwrap_or(0)
    }

    pub fn is_idle(&self) -> bool {
        self.unsent.is_empty()
    }

    /// Writes one chunk without an outbox, and so without the delay of a fault. No frame may be incomplete.
    pub fn write_chunk(&mut self, plaintext: &[u8]) {
        encrypt_chunk(&mut self.cipher, plaintext, &mut self.unsent);
        // The poller sees a failed socket at its next read.
        let _ = self.flush_outbox(&mut Outbox::default(), Instant::now());
    }

    /// Writes the released frames of `outbox` until the socket would block.
    pub fn flush_outbox(&mut self, outbox: &mut Outbox, now: Instant) -> io::Result<FlushOutcome> {
        loop {
            if self.unsent.is_empty() {
                match outbox.frames.front().map(|frame| frame.release_time) {
                    None => return Ok(FlushOutcome::Drained),
                    Some(time) if time > now => return Ok(FlushOutcome::DelayedUntil(time)),
                    Some(_) => self.unsent = outbox.encrypt_released_frames(&mut self.cipher, now),
                }
            }
            match send(&*self.socket, &self.unsent[self.written_count..], SendFlags::NOSIGNAL) {
                Ok(byte_count) if self.written_count + byte_count < self.unsent.len() => {
                    self.written_count += byte_count
                }
                Ok(_) => (self.unsent, self.written_count) = (Vec::new(), 0),
                Err(Errno::WOULDBLOCK) => {
                    return Ok(FlushOutcome::SocketFull);
                }
                Err(error) => return Err(error.into()),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn discarding_keeps_small_frames_and_aborts_the_started_one() {
        for (front_offset, expected) in [(0, vec![10]), (1, vec![0, 10])] {
            let mut outbox = Outbox::default();
            for length in [LARGE_FRAME_BYTES, 10, LARGE_FRAME_BYTES + 1] {
                assert!(outbox.push_frame(
                    vec![0; length].into(),
                    Instant::now(),
                    Duration::ZERO,
                    usize::MAX
                ));
            }
            outbox.front_offset = front_offset;
            outbox.discard_large_frames();
            assert_eq!(outbox.frames.iter().map(|frame| frame.bytes.len()).collect::<Vec<_>>(), expected);
            assert_eq!(outbox.byte_count, expected.iter().sum::<usize>());
        }
    }
}
