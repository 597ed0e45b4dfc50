//! Ends the connection of a client that takes none of a response's bytes for `IDLE_TIMEOUT`.
//!
//! TCP shows no progress until a client has read much of its receive buffer, so `TCP_USER_TIMEOUT` would also end the
//! connection of a slow reader. It applies only to clients whose socket cannot be inspected.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};
use wildgate_transport::read_unsent_bytes;

use crate::budget::ResponseBudget;
use crate::client_socket::find_client_socket;
use crate::connection::{ConnectionEnd, IDLE_TIMEOUT};

const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct StallDetector<'a> {
    stream: &'a TcpStream,
    check_timer: Option<Pin<Box<Sleep>>>,
    /// The client's read offset, and the first check that found it.
    last_progress: Option<(usize, Instant)>,
    has_user_timeout: bool,
}

impl<'a> StallDetector<'a> {
    pub fn new(stream: &'a TcpStream) -> Self {
        Self { stream, check_timer: None, last_progress: None, has_user_timeout: true }
    }

    /// The socket has taken `written_bytes` of the response. `budget` is that of the connection's pages and streams.
    pub fn poll_stall(
        &mut self,
        context: &mut Context<'_>,
        written_bytes: usize,
        budget: Option<&ResponseBudget>,
    ) -> Result<(), ConnectionEnd> {
        let create_timer = || Box::pin(sleep(STALL_CHECK_INTERVAL));
        while self.check_timer.get_or_insert_with(create_timer).poll_unpin(context).is_ready() {
            self.check_timer = None;
            self.check_progress(written_bytes, budget)?;
        }
        Ok(())
    }

    fn check_progress(
        &mut self,
        written_bytes: usize,
        budget: Option<&ResponseBudget>,
    ) -> Result<(), ConnectionEnd> {
        let unsent_bytes = read_unsent_bytes(self.stream).unwrap_or(0);
        let Some(client) = (unsent_bytes > 0).then(|| find_client_socket(self.stream)).flatten() else {
            // The reader may be slow, so it is timed out only while other readers need its memory.
            self.set_user_timeout(budget.is_none_or(ResponseBudget::is_under_pressure));
            return Ok(());
        };
        self.set_user_timeout(false);
        // The queues may still have bytes of an earlier response.
        let read_offset = written_bytes.wrapping_sub(unsent_bytes + client.unread_bytes);
        self.last_progress.take_if(|(offset, _)| *offset != read_offset);
        let (_, progress_time) = self.last_progress.get_or_insert((read_offset, Instant::now()));
        if progress_time.elapsed() < IDLE_TIMEOUT { Ok(()) } else { Err(ConnectionEnd::Reset) }
    }

    fn set_user_timeout(&mut self, is_enabled: bool) {
        if std::mem::replace(&mut self.has_user_timeout, is_enabled) != is_enabled {
            let _ = SockRef::from(self.stream).set_tcp_user_timeout(is_enabled.then_some(IDLE_TIMEOUT));
        }
    }
}

impl Drop for StallDetector<'_> {
    fn drop(&mut self) {
        self.set_user_timeout(true);
    }
}
