//! Accepts HTTP connections, bounds their count, and distributes them over the serving threads.

use std::io;
use std::net::{TcpListener, TcpStream};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::net::{SocketFlags, accept_with};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use wildgate_transport::{read_receive_idle_time, read_send_idle_time};

use crate::arrival::{REQUEST_READ_TIME, REQUEST_START_TIME};
use crate::backlog::{BacklogLimiter, LISTEN_BACKLOG, MAX_PROMPT_WAIT};
use crate::connection::{ConnectionAdmission, configure_socket};
use crate::half_close::{CLOSE_STATE, CloseState};
use crate::stall::{CONNECTION_LOAD, ConnectionLoad};
use crate::thread_pool::ThreadPool;

/// The connections beyond the limit that are being told so. Further ones wait in the kernel's backlog.
const MAX_REFUSAL_COUNT: usize = 16;
/// Includes the wait in the backlog, so that the timeouts of idle connections overlap.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
/// For a request that has arrived during that wait.
const MIN_REFUSAL_TIMEOUT: Duration = Duration::from_millis(10);
/// The accepted connections that wait for their first turn on a serving thread. An overloaded thread thus finishes
/// the requests of its connections first, and the clients that time out meanwhile cost only the kernel's backlog.
const MAX_UNSTARTED_COUNT: usize = 64;
/// After an error such as EMFILE, which would recur at once.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_secs(1);

/// At the lowest frequency of the kernel's timer.
pub(crate) const MAX_TICK_DURATION: Duration = Duration::from_millis(10);

/// A connection's thread, and how it chooses the next one.
#[derive(Clone)]
pub(crate) struct Placement {
    pool: Arc<ThreadPool>,
    load: Arc<ConnectionLoad>,
    connection_index: usize,
    thread_index: usize,
}

impl Placement {
    pub fn should_move(&self) -> bool {
        self.pool.update_active_count();
        self.pool.select_thread(self.connection_index) != self.thread_index
    }
}

tokio::task_local! {
    /// Unlike the task's id, it stays the same when the connection moves to another thread.
    static CONNECTION_INDEX: usize;
    /// It is open while a handler runs.
    pub(crate) static SOCKET_DESCRIPTOR: RawFd;
}

/// The time since the last byte arrived on the calling handler's connection. It is zero if too short to measure.
pub(crate) fn read_queue_delay() -> Duration {
    read_socket_wait().filter(|time| *time > MAX_TICK_DURATION).unwrap_or_default()
}

/// The same time, exact to `MAX_TICK_DURATION`; `None` if the platform hides it.
pub(crate) fn read_socket_wait() -> Option<Duration> {
    SOCKET_DESCRIPTOR.try_with(read_receive_idle_time).ok().flatten()
}

/// Of the accepted connection whose request the calling task handles.
pub fn get_connection_index() -> Option<usize> {
    CONNECTION_INDEX.try_get().ok()
}

/// Runs `serve` for each connection, on each of `runtimes` in turn. If that returns the stream, it runs again on the
/// thread that `ThreadPool` selects.
///
/// The calling task only accepts, so on a runtime of its own it never queues behind the connections.
pub(crate) async fn accept_connections<Task: Future<Output = Option<TcpStream>> + Send + 'static>(
    listener: TcpListener,
    max_connection_count: usize,
    runtimes: &[Handle],
    serve: impl Fn(TcpStream, ConnectionAdmission, Placement) -> Task + Clone + Send + 'static,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    // Connections inherit the options, which saves three system calls each.
    configure_socket(SockRef::from(&listener));
    // An earlier process may have shortened the queue.
    SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
    let mut limiter = BacklogLimiter::new(Instant::now());
    // SAFETY: `listener` owns its descriptor, and nothing replaces it.
    #[allow(
        unsafe_code,
        reason = "Tokio's safe listener would register each stream with the accepting runtime"
    )]
    let listener = unsafe { AsyncFd::register_with_interest(listener, Interest::READABLE) }?;
    let [connections, refusals, unstarted] = [max_connection_count, MAX_REFUSAL_COUNT, MAX_UNSTARTED_COUNT]
        .map(|count| Arc::new(Semaphore::new(count)));
    let pool = Arc::new(ThreadPool::new(runtimes.to_vec()));
    let load = Arc::new(ConnectionLoad::new(connections.clone()));
    for connection_index in 0.. {
        if unstarted.available_permits() == 0 {
            // Waiting for one permit would wake this task for each connection.
            drop(unstarted.acquire_many(MAX_UNSTARTED_COUNT as u32 / 2).await);
        }
        let stream = accept_stream(&listener, &mut limiter).await;
        if !limiter.has_prompt_accept()
            && read_send_idle_time(&stream).is_some_and(|wait| wait <= MAX_PROMPT_WAIT)
        {
            limiter.record_prompt_accept();
        }
        if let Some(backlog) = limiter.record_accept(Instant::now()) {
            SockRef::from(listener.get_ref()).listen(backlog)?;
        }
        // Every thread gets new connections, because one does not move while it streams a response.
        let placement = Placement {
            pool: pool.clone(),
            load: load.clone(),
            connection_index,
            thread_index: connection_index % runtimes.len(),
        };
        if let Ok(permit) = connections.clone().try_acquire_owned() {
            spawn_connection(
                stream,
                placement,
                permit,
                unstarted.clone().try_acquire_owned().ok(),
                serve.clone(),
            );
        } else {
            let permit = refusals.clone().acquire_owned().await;
            let backlog_wait = read_send_idle_time(&stream).unwrap_or_default();
            let timeout = REFUSAL_TIMEOUT.saturating_sub(backlog_wait).max(MIN_REFUSAL_TIMEOUT);
            let refusal = serve(stream, ConnectionAdmission::Refused, placement);
            tokio::spawn(async move {
                let _ = tokio::time::timeout(timeout, refusal).await;
                drop(permit);
            });
        }
    }
    Ok(())
}

fn spawn_connection<Task: Future<Output = Option<TcpStream>> + Send + 'static>(
    stream: TcpStream,
    mut placement: Placement,
    permit: OwnedSemaphorePermit,
    start_permit: Option<OwnedSemaphorePermit>,
    serve: impl Fn(TcpStream, ConnectionAdmission, Placement) -> Task + Send + 'static,
) {
    placement.pool.runtimes[placement.thread_index].clone().spawn(async move {
        drop(start_permit);
        let descriptor = stream.as_raw_fd();
        let task = SOCKET_DESCRIPTOR
            .scope(descriptor, serve(stream, ConnectionAdmission::Accepted, placement.clone()));
        let task = REQUEST_READ_TIME.scope(None.into(), REQUEST_START_TIME.scope(None.into(), task));
        let task =
            CONNECTION_LOAD.scope(placement.load.clone(), CLOSE_STATE.scope(CloseState::default(), task));
        let Some(stream) = CONNECTION_INDEX.scope(placement.connection_index, task).await else {
            return drop(permit);
        };
        placement.thread_index = placement.pool.select_thread(placement.connection_index);
        spawn_connection(stream, placement, permit, None, serve);
    });
}

/// The stream is non-blocking, and not registered with a runtime yet.
async fn accept_stream(listener: &AsyncFd<TcpListener>, limiter: &mut BacklogLimiter) -> TcpStream {
    let mut accept = |listener: &TcpListener| {
        let result = accept_with(listener, SocketFlags::NONBLOCK | SocketFlags::CLOEXEC);
        if matches!(result, Err(Errno::WOULDBLOCK)) {
            limiter.record_prompt_accept();
        }
        Ok(result?)
    };
    loop {
        match listener.async_io(Interest::READABLE, &mut accept).await {
            Ok(descriptor) => return descriptor.into(),
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::error!("cannot accept an HTTP connection: {error}");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(60);

    #[tokio::test]
    async fn accepts_only_as_fast_as_the_serving_thread_starts_connections() {
        const CLIENT_COUNT: usize = MAX_UNSTARTED_COUNT + 20;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let connect = |_| TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let _clients: Vec<_> = (0..CLIENT_COUNT).map(connect).collect();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let (runtimes, metrics) = ([runtime.handle().clone()], runtime.metrics());
        let expect_count = async |expected| {
            while metrics.num_alive_tasks() < expected {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
            assert_eq!(metrics.num_alive_tasks(), expected);
        };
        let check_counts = async {
            expect_count(MAX_UNSTARTED_COUNT).await;
            std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
            expect_count(CLIENT_COUNT).await;
        };
        tokio::select! {
            result = accept_connections(listener, 1_000, &runtimes, |_, _, _| std::future::pending()) => panic!("{result:?}"),
            result = tokio::time::timeout(TIMEOUT, check_counts) => result.unwrap(),
        }
    }
}
