//! Serves all filtered pages and streams from shared passes over the log.
//!
//! A filtered scan may use one record of a batch, so loading the batch is nearly all of its cost. Here one task
//! loads a batch once for all scans that wait at it, and wakes only the clients that it has a match for. See
//! `journal/shared-scans.md`.

mod queue;
mod read_ahead;
mod scanner;
#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use tokio::sync::mpsc;
use wildgate_api::Problem;
use wildgate_types::Position;

use self::scanner::Scanner;
use crate::loaded_batch::EntryKind;
use crate::reader::ReadState;
use crate::scan::{Chunk, Scan, ScanOutput};
use crate::scheduler::LogRegion;

/// A stream whose client has not taken this many chunks leaves the shared scan, and joins again once it has.
const MAX_UNREAD_CHUNK_COUNT: usize = 2;
/// A stream that is behind sends its events once it has this much.
const MIN_CHUNK_BYTES: usize = 8 << 10;

/// Closes when the scan leaves the shared one. It then continues from its last chunk's `next_position`.
pub(crate) type Subscription = mpsc::Receiver<Result<Chunk, Problem>>;

#[derive(Default)]
pub(crate) struct SharedScans {
    /// By `LogRegion`. Each task starts with its first scan. A request has at most one scan in these queues.
    arrivals: [OnceLock<mpsc::UnboundedSender<Box<Subscriber>>>; 2],
}

impl SharedScans {
    /// The scan sets `scanned_position` to positions below which it has sent every match.
    pub fn subscribe_scan(
        &self,
        reader: &ReadState,
        scan: Scan,
        scanned_position: Option<Arc<AtomicU64>>,
    ) -> Subscription {
        let (log_end, region) = (reader.get_end_position(), reader.find_region(scan.position));
        let is_endless = region == LogRegion::Tail && scan.format.page_name.is_none();
        let end_position = if is_endless { Position(u64::MAX) } else { log_end };
        let start_task = || {
            let (sender, arrivals) = mpsc::unbounded_channel();
            let mut scanner_reader = reader.clone();
            scanner_reader.region = region;
            reader.scheduler.get_runtime(region).spawn(Scanner::new(scanner_reader).run_steps(arrivals));
            sender
        };
        let (sender, subscription) = mpsc::channel(MAX_UNREAD_CHUNK_COUNT);
        let subscriber = Box::new(Subscriber {
            scan,
            end_position,
            output: ScanOutput::default(),
            sender,
            scanned_position,
        });
        let arrivals = self.arrivals[region as usize].get_or_init(start_task);
        assert!(arrivals.send(subscriber).is_ok(), "a scanner runs as long as the process");
        subscription
    }
}

struct Subscriber {
    scan: Scan,
    /// The scan leaves once it has reached this.
    end_position: Position,
    output: ScanOutput,
    /// Has capacity for a chunk.
    sender: mpsc::Sender<Result<Chunk, Problem>>,
    scanned_position: Option<Arc<AtomicU64>>,
}

impl Subscriber {
    fn send_output(&mut self, reader: &ReadState) -> Result<(), Problem> {
        let chunk = self.scan.finish_output(reader, std::mem::take(&mut self.output))?;
        // This fails only if the client has left.
        let _ = self.sender.try_send(Ok(chunk));
        Ok(())
    }

    /// Sends a stream's events now, so that they do not wait for other nodes. Returns whether the scan stays.
    fn flush_events(&mut self, reader: &ReadState) -> bool {
        if self.scan.format.page_name.is_some() || self.output.bytes.is_empty() {
            return true;
        }
        let result = self.send_output(reader).map_err(|problem| self.send_error(problem));
        result.is_ok() && self.sender.capacity() > 0
    }

    fn send_error(&self, problem: Problem) {
        let _ = self.sender.try_send(Err(problem));
    }

    /// Skips the batches that cannot have a match, and sends the output if it is due. Returns whether the scan stays.
    async fn advance_scan(&mut self, reader: &ReadState, is_full: bool) -> Result<bool, Problem> {
        let log_end = reader.get_end_position();
        if !is_full && self.scan.position < log_end {
            self.scan.position = find_candidate(reader, &self.scan, self.scan.position).await?;
        }
        if let Some(position) = self.scanned_position.as_ref().filter(|_| self.output.bytes.is_empty()) {
            position.store(self.scan.position.0, Ordering::Release);
        }
        let is_page = self.scan.format.page_name.is_some();
        if is_full || self.scan.position >= self.end_position || is_page && self.output.is_overdue() {
            return self.send_output(reader).map(|()| false);
        }
        let min_bytes = if self.scan.position >= log_end { 1 } else { MIN_CHUNK_BYTES };
        if !is_page && (self.output.bytes.len() >= min_bytes || self.output.is_overdue()) {
            self.send_output(reader)?;
            return Ok(self.sender.capacity() > 0);
        }
        Ok(true)
    }
}

/// A position from `position` on, such that no entry in between matches `scan`.
pub(crate) async fn find_candidate(
    reader: &ReadState,
    scan: &Scan,
    position: Position,
) -> Result<Position, Problem> {
    let (log_end, mut candidate) =
        (reader.get_end_position(), reader.source.find_candidate(position, &scan.filter));
    if scan.format.kind == EntryKind::Record {
        return Ok(candidate);
    }
    loop {
        match reader.locate_batch(candidate, EntryKind::Draw).await? {
            None => return Ok(candidate.max(log_end)),
            Some(slot) if slot.location.positions.start <= candidate => return Ok(candidate),
            Some(slot) => {
                candidate = reader.source.find_candidate(slot.location.positions.start, &scan.filter)
            }
        }
    }
}
