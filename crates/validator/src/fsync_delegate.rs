//! Moves a follower's fsyncs to the validator's idle leading thread while they are slow and it waits for cores.
//!
//! Linux's writeback throttle admits a busy disk's flushes in groups, and the next group only once all of the last are
//! done. A follower that waits for a core at its low priority would then keep the disk idle for everyone.
//! See `journal/fsync-method.md`.

use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use wildgate_node::timing_log::read_run_delay;
use wildgate_storage::{Log, StorageError};

/// Delegation costs two thread switches per vote, so it starts only after an fsync that waited this long for the disk,
const SLOW_FSYNC_DURATION: Duration = Duration::from_millis(30);
/// and this long for a core. On a disk that is slow by itself, it only delays the leader's fsyncs.
const SLOW_RUN_DELAY: Duration = Duration::from_millis(10);
const DELEGATION_DURATION: Duration = Duration::from_secs(10);

/// The follower's end.
pub(crate) struct FsyncClient {
    requests: SyncSender<()>,
    results: Receiver<Result<(), StorageError>>,
    delegation_end: Instant,
    was_slow: bool,
}

/// The leading thread's end.
pub(crate) struct FsyncServer {
    requests: Receiver<()>,
    results: SyncSender<Result<(), StorageError>>,
}

pub(crate) fn create_fsync_channel() -> (FsyncClient, FsyncServer) {
    let ((request_sender, requests), (result_sender, results)) = (sync_channel(1), sync_channel(1));
    let client =
        FsyncClient { requests: request_sender, results, delegation_end: Instant::now(), was_slow: false };
    (client, FsyncServer { requests, results: result_sender })
}

impl FsyncClient {
    /// Returns once `log` is durable.
    pub fn fsync_log(&mut self, log: &Mutex<Log>) -> Result<(), StorageError> {
        let (start_time, start_delay) = (Instant::now(), self.was_slow.then(read_run_delay).flatten());
        let result = if start_time < self.delegation_end {
            self.requests.send(()).expect("the server outlives the client");
            self.results.recv().expect("the server answers each request")
        } else {
            log.lock().fsync_file()
        };
        let run_delay = start_delay.and_then(|start_delay| read_run_delay()?.checked_sub(start_delay));
        self.record_fsync(start_time, start_time.elapsed(), run_delay.unwrap_or_default());
        result
    }

    fn record_fsync(&mut self, start_time: Instant, duration: Duration, run_delay: Duration) {
        self.was_slow = duration >= SLOW_FSYNC_DURATION;
        if duration >= run_delay + SLOW_FSYNC_DURATION && run_delay >= SLOW_RUN_DELAY {
            self.delegation_end = start_time + DELEGATION_DURATION;
        }
    }
}

impl FsyncServer {
    /// Returns once the client is dropped.
    pub fn serve_requests(self, log: &Mutex<Log>) {
        for () in self.requests {
            self.results.send(log.lock().fsync_file()).expect("the client waits for each result");
        }
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{Digest, LogRecord, QuorumCertificate};

    use super::*;

    #[test]
    fn only_a_slow_fsync_with_a_wait_for_a_core_moves_the_next_ones_to_the_server() {
        let directory = tempfile::tempdir().unwrap();
        let log = Mutex::new(Log::open(directory.path(), Digest::default()).unwrap());
        let certificate = QuorumCertificate { vote: Default::default(), aggregate: Default::default() };
        let records = [LogRecord::Commit(certificate)];
        let (mut client, server) = create_fsync_channel();
        let first_end = client.delegation_end;
        log.lock().append_before_fsync(&records).unwrap();
        client.fsync_log(&log).unwrap();
        assert_eq!(log.lock().count_volatile_bytes(), 0);

        let start_time = Instant::now();
        client.record_fsync(start_time, 2 * SLOW_FSYNC_DURATION, SLOW_RUN_DELAY / 2);
        // On a saturated core with a fast disk, the wait for the core is nearly all of the time.
        client.record_fsync(start_time, 2 * SLOW_FSYNC_DURATION, 2 * SLOW_FSYNC_DURATION - SLOW_RUN_DELAY);
        assert_eq!(client.delegation_end, first_end);
        client.record_fsync(start_time, SLOW_FSYNC_DURATION + SLOW_RUN_DELAY, SLOW_RUN_DELAY);
        assert!(client.delegation_end > first_end.max(start_time));
        // However long this thread waits for a core.
        client.delegation_end += 100 * DELEGATION_DURATION;
        let unused_directory = tempfile::tempdir().unwrap();
        let unused_log = Mutex::new(Log::open(unused_directory.path(), Digest::default()).unwrap());
        log.lock().append_before_fsync(&records).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| server.serve_requests(&log));
            client.fsync_log(&unused_log).unwrap();
            let volatile_size = log.lock().count_volatile_bytes();
            drop(client);
            assert_eq!(volatile_size, 0);
        });
    }
}
