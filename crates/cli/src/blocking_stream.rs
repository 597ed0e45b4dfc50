//! Standard streams that wait even if another process has set `O_NONBLOCK` on them, as Node.js does on pipes.

use std::io::{self, Read, Write};
use std::os::fd::AsFd;

use rustix::event::{PollFd, PollFlags, poll};

/// Leaves the flag as it is, because it is shared with every process that has the stream.
pub struct BlockingStream<T>(pub T);

impl<T: AsFd> BlockingStream<T> {
    fn retry_operation<R>(
        &mut self,
        events: PollFlags,
        mut operation: impl FnMut(&mut T) -> io::Result<R>,
    ) -> io::Result<R> {
        loop {
            match operation(&mut self.0) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&self.0, events)], None))?;
                }
                result => return result,
            }
        }
    }
}

impl<T: AsFd + Read> Read for BlockingStream<T> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.retry_operation(PollFlags::IN, |stream| stream.read(buffer))
    }
}

impl<T: AsFd + Write> Write for BlockingStream<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.retry_operation(PollFlags::OUT, |stream| stream.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.retry_operation(PollFlags::OUT, T::flush)
    }
}
