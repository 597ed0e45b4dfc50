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
    /// Runs every read of the log.
    pub runtime: Handle,
    /// The unfiltered reads of each size and `BatchAccess` that run at once. Each holds one page and one batch.
    pub concurrency: usize,
    /// The total of the responses that clients have not read yet.
    pub max_response_bytes: usize,
    /// The total of the decompressed batches that are kept. Those in use and the latest one may exceed it.
    pub max_cached_bytes: usize,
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
    runtime: Handle,
    /// By `BatchAccess` and `ReadSize`.
    permits: [[Arc<Semaphore>; 2]; 2],
}

impl ReadScheduler {
    pub fn new(runtime: Handle, concurrency: usize) -> Self {
        Self { runtime, permits: from_fn(|_| from_fn(|_| Arc::new(Semaphore::new(concurrency)))) }
    }

    pub fn get_runtime(&self) -> &Handle {
        &self.runtime
    }

    /// Dropping the result cancels `read`.
    pub fn run_read<T: Send + 'static>(
        &self,
        access: BatchAccess,
        size: ReadSize,
        read: impl Future<Output = T> + Send + 'static,
    ) -> impl Future<Output = T> {
        let permits = self.permits[access as usize][size as usize].clone();
        let (task, result) = async move {
            let _permit = permits.acquire().await;
            read.await
        }
        .remote_handle();
        self.runtime.spawn(task);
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
        let scheduler = ReadScheduler::new(Handle::current(), 2);
        let is_served = async |size| {
            timeout(Duration::from_secs(1), scheduler.run_read(BatchAccess::Local, size, async {}))
                .await
                .is_ok()
        };
        let running = [(); 2]
            .map(|()| scheduler.run_read(BatchAccess::Local, ReadSize::Bulk, std::future::pending::<()>()));
        assert!(!is_served(ReadSize::Bulk).await);
        assert!(is_served(ReadSize::Small).await);
        drop(running);
        assert!(is_served(ReadSize::Bulk).await);
    }
}
