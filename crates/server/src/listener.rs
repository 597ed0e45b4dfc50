//! Accepts HTTP connections, bounds their count, and distributes them over the serving threads.

use std::io;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::lazy;
use rustix::net::{SocketFlags, accept_with};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::connection::{ConnectionAdmission, configure_socket};

/// The connections beyond the limit that are being told so. Further ones wait in the kernel's backlog.
const MAX_REFUSAL_COUNT: usize = 16;
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
/// The accepted connections that wait for their first turn on a serving thread. An overloaded thread thus finishes
/// the requests of its connections first, and the clients that time out meanwhile cost only the kernel's backlog.
const MAX_UNSTARTED_COUNT: usize = 64;
/// After an error such as EMFILE, which would recur at once.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Runs `serve` for each connection, on each of `runtimes` in turn.
///
/// The calling task only accepts, so on a runtime of its own it never queues behind the connections.
pub(crate) async fn accept_connections<Task: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    max_connection_count: usize,
    runtimes: &[Handle],
    serve: impl Fn(TcpStream, ConnectionAdmission) -> Task,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    // Connections inherit the options, which saves three system calls each.
    configure_socket(SockRef::from(&listener));
    // SAFETY: `listener` owns its descriptor, and nothing replaces it.
    #[allow(
        unsafe_code,
        reason = "Tokio's safe listener would register each stream with the accepting runtime"
    )]
    let listener = unsafe { AsyncFd::register_with_interest(listener, Interest::READABLE) }?;
    let [connections, refusals, unstarted] = [max_connection_count, MAX_REFUSAL_COUNT, MAX_UNSTARTED_COUNT]
        .map(|count| Arc::new(Semaphore::new(count)));
    for runtime in runtimes.iter().cycle() {
        if unstarted.available_permits() == 0 {
            // Waiting for one permit would wake this task for each connection.
            drop(unstarted.acquire_many(MAX_UNSTARTED_COUNT as u32 / 2).await);
        }
        let stream = accept_stream(&listener).await;
        if let Ok(permit) = connections.clone().try_acquire_owned() {
            let (start_permit, task) =
                (unstarted.clone().try_acquire_owned(), serve(stream, ConnectionAdmission::Accepted));
            runtime.spawn(lazy(|_| drop(start_permit)).then(|()| task).map(|()| drop(permit)));
        } else {
            let permit = refusals.clone().acquire_owned().await;
            let refusal = tokio::time::timeout(REFUSAL_TIMEOUT, serve(stream, ConnectionAdmission::Refused));
            tokio::spawn(refusal.map(|_| drop(permit)));
        }
    }
    Ok(())
}

/// The stream is non-blocking, and not registered with a runtime yet.
async fn accept_stream(listener: &AsyncFd<TcpListener>) -> TcpStream {
    let accept =
        |listener: &TcpListener| Ok(accept_with(listener, SocketFlags::NONBLOCK | SocketFlags::CLOEXEC)?);
    loop {
        match listener.async_io(Interest::READABLE, accept).await {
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
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[tokio::test]
    async fn accepts_only_as_fast_as_the_serving_thread_starts_connections() {
        const CLIENT_COUNT: usize = MAX_UNSTARTED_COUNT + 20;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let connect = |_| TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let _clients: Vec<_> = (0..CLIENT_COUNT).map(connect).collect();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let (runtimes, accepted_count) = ([runtime.handle().clone()], AtomicUsize::new(0));
        let serve = |_, _| {
            accepted_count.fetch_add(1, Ordering::Relaxed);
            std::future::pending()
        };
        let expect_count = async |expected| {
            while accepted_count.load(Ordering::Relaxed) < expected {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
            assert_eq!(accepted_count.load(Ordering::Relaxed), expected);
        };
        let check_counts = async {
            expect_count(MAX_UNSTARTED_COUNT).await;
            std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
            expect_count(CLIENT_COUNT).await;
        };
        tokio::select! {
            result = accept_connections(listener, 1_000, &runtimes, serve) => panic!("{result:?}"),
            result = tokio::time::timeout(Duration::from_secs(60), check_counts) => result.unwrap(),
        }
    }
}
