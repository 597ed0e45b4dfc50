//! Bounds the reads of the log that run at once, and keeps them off the threads that answer writes.

use std::array::from_fn;
use std::sync::Arc;

use futures::FutureExt;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

/// A read of more entries than this waits in the bulk queue.
const MAX_SMALL_ENTRY_COUNT: u64 = 256;

/// What a node spends on its readers, however many there are.
pub struct ReadLimits {
    /// Runs the reads near the end of the log, which must keep up with the writes on a busy core.
    pub tail_runtime: Handle,
    /// Runs all other reads.
    pub backlog_runtime: Handle,
    /// Gives the core of a thread of `backlog_runtime` to any other runnable thread.
    pub yield_backlog_core: fn(),
    /// The unfiltered reads of each `LogRegion`, size and `BatchAccess` that run at once. Each holds one page and one batch.
    pub concurrency: usize,
    /// The total of the responses that clients have not read yet.
    pub max_response_bytes: usize,
    /// The total of the decompressed batches that are kept. Those in use and the latest one may exceed it.
    pub max_cached_bytes: usize,
}

impl ReadLimits {
    /// For a node that reads on its current runtime, and caches only the latest batch.
    pub fn on_current_runtime(concurrency: usize, max_response_bytes: usize) -> Self {
        let (tail_runtime, backlog_runtime) = (Handle::current(), Handle::current());
        Self {
            tail_runtime,
            backlog_runtime,
            yield_backlog_core: || {},
            concurrency,
            max_response_bytes,
            max_cached_bytes: 0,
        }
    }
}

/// Each region has its own threads and queues, so that no read of old batches delays a reader that follows the log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LogRegion {
    Tail,
    Backlog,
}

/// Each size has its own first-in, first-out queue, so that scans do not delay lookups and followers.
#[derive(Clone, Copy)]
pub(crate) enum ReadSize {
    Small,
    Bulk,
}

impl ReadSize {
    pub fn from_entry_count(entry_count: u64) -> Self {
        if entry_count <= MAX_SMALL_ENTRY_COUNT { Self::Small } else { Self::Bulk }
    }
}

/// Reads that wait for other nodes have their own queues, so that they delay no other read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum BatchAccess {
    Local,
    Remote,
}

pub(crate) struct ReadScheduler {
    /// By `LogRegion`.
    runtimes: [Handle; 2],
    yield_backlog_core: fn(),
    /// By `LogRegion`, `BatchAccess` and `ReadSize`.
    permits: [[[Arc<Semaphore>; 2]; 2]; 2],
}

impl ReadScheduler {
    pub fn new(limits: &ReadLimits) -> Self {
        Self {
            runtimes: [limits.tail_runtime.clone(), limits.backlog_runtime.clone()],
            yield_backlog_core: limits.yield_backlog_core,
            permits: from_fn(|_| from_fn(|_| from_fn(|_| Arc::new(Semaphore::new(limits.concurrency))))),
        }
    }

    pub fn get_runtime(&self, region: LogRegion) -> &Handle {
        &self.runtimes[region as usize]
    }

    /// Does nothing in `LogRegion::Tail`, whose reads must keep up with the writes.
    pub fn yield_core(&self, region: LogRegion) {
        if region == LogRegion::Backlog {
            (self.yield_backlog_core)();
        }
    }

    /// Dropping the result cancels `read`.
    pub fn run_read<T: Send + 'static>(
        &self,
        region: LogRegion,
        access: BatchAccess,
        size: ReadSize,
        read: impl Future<Output = T> + Send + 'static,
    ) -> impl Future<Output = T> {
        let permits = self.permits[region as usize][access as usize][size as usize].clone();
        let (task, result) = async move {
            let _permit = permits.acquire().await;
            read.await
        }
        .remote_handle();
        // A gateway's HTTP thread may be parked, instead of waiting in its runtime.
        let caller = std::thread::current();
        self.get_runtime(region).spawn(task.map(move |()| caller.unpark()));
        result
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn bulk_reads_delay_only_bulk_reads_and_only_until_they_are_dropped() {
        let scheduler = ReadScheduler::new(&ReadLimits::on_current_runtime(2, 0));
        let is_served = async |region, size| {
            timeout(Duration::from_secs(1), scheduler.run_read(region, BatchAccess::Local, size, async {}))
                .await
                .is_ok()
        };
        let running = [(); 2].map(|()| {
            scheduler.run_read(
                LogRegion::Backlog,
                BatchAccess::Local,
                ReadSize::Bulk,
                std::future::pending::<()>(),
            )
        });
        assert!(!is_served(LogRegion::Backlog, ReadSize::Bulk).await);
        assert!(is_served(LogRegion::Backlog, ReadSize::Small).await);
        assert!(is_served(LogRegion::Tail, ReadSize::Bulk).await);
        drop(running);
        assert!(is_served(LogRegion::Backlog, ReadSize::Bulk).await);
    }
}
