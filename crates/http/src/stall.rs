//! Ends the connection of a client that takes none of a response's bytes for `IDLE_TIMEOUT`.
//!
//! TCP shows no progress until a client has read much of its receive buffer, so `TCP_USER_TIMEOUT` would also end the
//! connection of a slow reader. It applies only to clients whose socket cannot be inspected.

use std::pin::Pin;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, Sleep, sleep};
use wildgate_transport::read_unsent_bytes;

use crate::budget::ResponseBudget;
use crate::client_socket::find_client_socket;
use crate::connection::{ConnectionEnd, IDLE_TIMEOUT};

const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Of a listener: the uninspectable connections with unsent bytes. Each holds up to 128 KiB of the kernel's memory,
/// which no `ResponseBudget` counts.
const MAX_BLOCKED_COUNT: usize = 512;

/// What the stalled clients of one listener can exhaust, besides a `ResponseBudget`.
pub(crate) struct ConnectionLoad {
    connections: Arc<Semaphore>,
    max_connection_count: usize,
    blocked_connections: Arc<Semaphore>,
}

impl ConnectionLoad {
    /// Each open connection has one of the permits of `connections`, which must all be available now.
    pub fn new(connections: Arc<Semaphore>) -> Self {
        let blocked_connections = Arc::new(Semaphore::new(MAX_BLOCKED_COUNT));
        Self { max_connection_count: connections.available_permits(), connections, blocked_connections }
    }

    fn is_under_pressure(&self) -> bool {
        self.connections.available_permits() <= self.max_connection_count / 2
            || self.blocked_connections.available_permits() == 0
    }
}

tokio::task_local! {
    pub(crate) static CONNECTION_LOAD: Arc<ConnectionLoad>;
}

pub(crate) struct StallDetector<'a> {
    stream: &'a TcpStream,
    check_timer: Option<Pin<Box<Sleep>>>,
    /// The client's read offset, and the first check that found it.
    last_progress: Option<(usize, Instant)>,
    has_user_timeout: bool,
    blocked_permit: Option<OwnedSemaphorePermit>,
}

impl<'a> StallDetector<'a> {
    pub fn new(stream: &'a TcpStream) -> Self {
        Self { stream, check_timer: None, last_progress: None, has_user_timeout: true, blocked_permit: None }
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
            let is_under_pressure = CONNECTION_LOAD.try_with(|load| {
                let permit = self.blocked_permit.take().filter(|_| unsent_bytes > 0);
                let acquire_permit = || load.blocked_connections.clone().try_acquire_owned().ok();
                self.blocked_permit = permit.or_else(|| (unsent_bytes > 0).then(acquire_permit)?);
                load.is_under_pressure()
            });
            // The reader may be slow, so it is timed out only while others need its memory or its connection.
            self.set_user_timeout(
                is_under_pressure.unwrap_or(true) || budget.is_none_or(ResponseBudget::is_under_pressure),
            );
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
