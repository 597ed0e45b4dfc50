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

/// Delegation costs two thread switches per vote, so it starts only after fsyncs that each waited this long for the disk,
const SLOW_FSYNC_DURATION: Duration = Duration::from_millis(30);
/// and this long for a core. On a disk that is slow by itself, it only delays the leader's fsyncs.
const SLOW_RUN_DELAY: Duration = Duration::from_millis(10);
/// One stall of the disk or of a virtual machine delays one fsync of every voter at once.
const MIN_SLOW_FSYNC_COUNT: u32 = 3;
/// The wait for a core takes two reads of `/proc`. On a saturated core with a fast disk, every fsync is slow enough for them.
/// So a sample whose wait for the disk is shorter than this is the last one for `SAMPLE_INTERVAL`.
const FAST_DISK_WAIT: Duration = Duration::from_millis(5);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
const DELEGATION_DURATION: Duration = Duration::from_secs(10);

/// The follower's end.
pub(crate) struct FsyncClient {
    requests: SyncSender<()>,
    results: Receiver<Result<(), StorageError>>,
    delegation_end: Instant,
    was_slow: bool,
    next_sample_time: Instant,
    /// The consecutive fsyncs that have had both waits.
    slow_count: u32,
}

/// The leading thread's end.
pub(crate) struct FsyncServer {
    requests: Receiver<()>,
    results: SyncSender<Result<(), StorageError>>,
}

pub(crate) fn create_fsync_channel() -> (FsyncClient, FsyncServer) {
    let ((request_sender, requests), (result_sender, results)) = (sync_channel(1), sync_channel(1));
    let now = Instant::now();
    let client = FsyncClient {
        requests: request_sender,
        results,
        delegation_end: now,
        was_slow: false,
        next_sample_time: now,
        slow_count: 0,
    };
    (client, FsyncServer { requests, results: result_sender })
}

impl FsyncClient {
    /// Returns once `log` is durable.
    pub fn fsync_log(&mut self, log: &Mutex<Log>) -> Result<(), StorageError> {
        let start_time = Instant::now();
        let start_delay = self.is_sample_due(start_time).then(read_run_delay).flatten();
        let result = if start_time < self.delegation_end {
            self.requests.send(()).expect("the server outlives the client");
            self.results.recv().expect("the server answers each request")
        } else {
            log.lock().fsync_file()
        };
        let run_delay = start_delay.and_then(|start_delay| read_run_delay()?.checked_sub(start_delay));
        self.record_fsync(start_time, start_time.elapsed(), run_delay);
        result
    }

    fn is_sample_due(&self, now: Instant) -> bool {
        self.was_slow && now >= self.next_sample_time
    }

    /// `run_delay` is `None` if the fsync was no sample.
    fn record_fsync(&mut self, start_time: Instant, duration: Duration, run_delay: Option<Duration>) {
        self.was_slow = duration >= SLOW_FSYNC_DURATION;
        let has_both_waits =
            run_delay.is_some_and(|delay| duration >= delay + SLOW_FSYNC_DURATION && delay >= SLOW_RUN_DELAY);
        self.slow_count = if has_both_waits { self.slow_count.saturating_add(1) } else { 0 };
        if self.slow_count >= MIN_SLOW_FSYNC_COUNT {
            self.delegation_end = start_time + DELEGATION_DURATION;
        }
        if run_delay.is_some_and(|delay| duration < delay + FAST_DISK_WAIT) {
            self.next_sample_time = start_time + SAMPLE_INTERVAL;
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
    fn only_consecutive_slow_fsyncs_with_a_wait_for_a_core_move_the_next_ones_to_the_server() {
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
        let slow = (SLOW_FSYNC_DURATION + SLOW_RUN_DELAY, SLOW_RUN_DELAY);
        let without_core_wait = (2 * SLOW_FSYNC_DURATION, SLOW_RUN_DELAY / 2);
        let without_disk_wait = (2 * SLOW_FSYNC_DURATION, 2 * SLOW_FSYNC_DURATION - SLOW_RUN_DELAY);
        for (duration, run_delay) in
            [slow, slow, without_core_wait, slow, slow, without_disk_wait, slow, slow]
        {
            client.record_fsync(start_time, duration, Some(run_delay));
            assert!(client.delegation_end == first_end && client.is_sample_due(start_time));
        }
        client.record_fsync(start_time, slow.0, Some(slow.1));
        assert!(client.delegation_end > first_end.max(start_time));
        // On a saturated core with a fast disk, the wait for the core is nearly all of the time.
        client.record_fsync(start_time, SLOW_FSYNC_DURATION, Some(SLOW_FSYNC_DURATION));
        assert!(!client.is_sample_due(start_time) && client.is_sample_due(start_time + SAMPLE_INTERVAL));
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
