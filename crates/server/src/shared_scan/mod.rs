//! Serves all filtered pages and streams from shared passes over the log.
//!
//! A filtered scan may use one record of a batch, so loading the batch is nearly all of its cost. Here one task
//! loads a batch once for all scans that wait at it, and wakes only the clients that it has a match for. Even steps
//! take the lowest position, so a scan that lags reaches the others and then moves with them. Odd steps take the
//! position that has waited longest, so none starves. See `journal/shared-scans.md`.

mod queue;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use futures::future::RemoteHandle;
use tokio::sync::mpsc;
use wildgate_api::Problem;
use wildgate_types::Position;

use self::queue::ScanQueue;
use crate::ResponseEditor;
use crate::batch_cache::BatchSlot;
use crate::loaded_batch::{EntryKind, LoadedBatch};
use crate::reader::ReadState;
use crate::scan::{Chunk, Scan, ScanOutput};

/// The scans that start at most this far from the end of the log have their own task, so that no read of old
/// batches delays them.
const MAX_TAIL_RECORD_COUNT: u64 = 32_768;
/// A stream whose client has not taken this many chunks leaves the shared scan, and joins again once it has.
const MAX_UNREAD_CHUNK_COUNT: usize = 2;
/// A stream that is behind sends its events once it has this much.
const MIN_CHUNK_BYTES: usize = 8 << 10;
const MAX_PARALLEL_LOAD_COUNT: usize = 6;
/// Keeps the search for the next batches shorter than one load.
const MAX_READ_AHEAD_LOOKUP_COUNT: usize = 12;

/// Closes when the scan leaves the shared one. It then continues from its last chunk's `next_position`.
pub(crate) type Subscription = mpsc::Receiver<Result<Chunk, Problem>>;

#[derive(Default)]
pub(crate) struct SharedScans {
    /// Each task starts with its first scan. A request has at most one scan in these queues.
    tail: OnceLock<mpsc::UnboundedSender<Box<Subscriber>>>,
    backlog: OnceLock<mpsc::UnboundedSender<Box<Subscriber>>>,
}

impl SharedScans {
    pub fn subscribe_scan(&self, reader: &ReadState, scan: Scan) -> Subscription {
        let log_end = reader.get_end_position();
        let is_tail = log_end.0.saturating_sub(scan.position.0) <= MAX_TAIL_RECORD_COUNT;
        let is_endless = is_tail && scan.format.page_name.is_none();
        let end_position = if is_endless { Position(u64::MAX) } else { log_end };
        let start_task = || {
            let (sender, arrivals) = mpsc::unbounded_channel();
            let (queue, read_ahead, read_ahead_position) = Default::default();
            reader.scheduler.get_runtime().spawn(
                Scanner { reader: reader.clone(), queue, read_ahead, read_ahead_position }
                    .run_steps(arrivals),
            );
            sender
        };
        let (sender, subscription) = mpsc::channel(MAX_UNREAD_CHUNK_COUNT);
        let subscriber = Box::new(Subscriber { scan, end_position, output: ScanOutput::default(), sender });
        let arrivals = if is_tail { &self.tail } else { &self.backlog }.get_or_init(start_task);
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
}

impl Subscriber {
    fn send_output(&mut self, reader: &ReadState) -> Result<(), Problem> {
        let chunk = self.scan.finish_output(reader, std::mem::take(&mut self.output))?;
        // This fails only if the client has left.
        let _ = self.sender.try_send(Ok(chunk));
        Ok(())
    }

    /// Skips the batches that cannot have a match, and sends the output if it is due. Returns whether the scan stays.
    async fn advance_scan(&mut self, reader: &ReadState, is_full: bool) -> Result<bool, Problem> {
        let log_end = reader.get_end_position();
        if !is_full && self.scan.position < log_end {
            self.scan.position = find_candidate(reader, &self.scan, self.scan.position).await?;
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
async fn find_candidate(reader: &ReadState, scan: &Scan, position: Position) -> Result<Position, Problem> {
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

struct Scanner {
    reader: ReadState,
    queue: ScanQueue,
    /// The next batches of a scan at the lowest position, ascending. Dropping a handle cancels its load.
    read_ahead: VecDeque<(Arc<BatchSlot>, RemoteHandle<()>)>,
    /// Where `read_ahead` starts.
    read_ahead_position: Position,
}

impl Scanner {
    async fn run_steps(mut self, mut arrivals: mpsc::UnboundedReceiver<Box<Subscriber>>) {
        for step_index in 0_u64.. {
            for _ in 0..arrivals.len() {
                if let Some(subscriber) = arrivals.recv().await {
                    self.queue_subscriber(subscriber, false).await;
                }
            }
            let log_end = self.reader.get_end_position();
            let Some(lowest) = self.queue.find_lowest().filter(|&lowest| lowest < log_end) else {
                self.read_ahead.clear();
                let lowest = self.queue.find_lowest();
                tokio::select! {
                    Some(subscriber) = arrivals.recv() => self.queue_subscriber(subscriber, false).await,
                    () = self.reader.wait_for_position(lowest.unwrap_or_default()), if lowest.is_some() => {}
                }
                continue;
            };
            let position =
                if step_index % 2 == 0 { lowest } else { self.queue.find_oldest(log_end).unwrap_or(lowest) };
            self.scan_batch(position, position == lowest).await;
            // A load does not suspend, and other reads share this thread.
            tokio::task::yield_now().await;
        }
    }

    /// Serves every scan that waits at the batch with `position`.
    async fn scan_batch(&mut self, position: Position, is_lowest: bool) {
        let is_candidate =
            |scan: &Scan| self.reader.source.find_candidate(position, &scan.filter) == position;
        if !self.queue.list_scans(position).any(is_candidate) {
            // They stopped at a page of the index, which they now read together.
            for subscriber in self.queue.take_subscribers(position..position.get_next()) {
                tokio::task::coop::consume_budget().await;
                self.queue_subscriber(subscriber, false).await;
            }
            return;
        }
        let slot = self.reader.locate_batch_at(position).await;
        let positions =
            slot.as_ref().map_or(position..position.get_next(), |slot| slot.location.positions.clone());
        let subscribers = self.queue.take_subscribers(positions.clone());
        let Some(first) = subscribers.first() else { return };
        if is_lowest {
            self.extend_read_ahead(first, positions.end).await;
        }
        match async { self.reader.cache.load_batch(&*slot?).await }.await {
            Ok(batch) => self.serve_subscribers(subscribers, &batch, self.reader.source.get_editor()).await,
            Err(problem) => {
                subscribers
                    .iter()
                    .for_each(|subscriber| _ = subscriber.sender.try_send(Err(problem.clone())));
            }
        }
    }

    async fn serve_subscribers(
        &mut self,
        subscribers: queue::Subscribers,
        batch: &LoadedBatch,
        editor: Option<Arc<dyn ResponseEditor>>,
    ) {
        let scan_count = self.queue.count_subscribers() + subscribers.len();
        for mut subscriber in subscribers {
            tokio::task::coop::consume_budget().await;
            let Subscriber { scan, output, .. } = &mut *subscriber;
            // A page counts against the budget only once it is complete, and any scan may be one.
            let max_bytes =
                self.reader.budget.get_page_limit(scan.format.page_name.map_or(1, |_| scan_count));
            let is_full = scan.append_matches(&self.reader, editor.as_deref(), batch, output, max_bytes);
            self.queue_subscriber(subscriber, is_full).await;
        }
    }

    async fn queue_subscriber(&mut self, mut subscriber: Box<Subscriber>, is_full: bool) {
        match subscriber.advance_scan(&self.reader, is_full).await {
            Ok(true) => self.queue.insert_subscriber(subscriber),
            Ok(false) => {}
            Err(problem) => _ = subscriber.sender.try_send(Err(problem)),
        }
    }

    /// Starts to load the candidates of `subscriber` from `position` on. Its own step reports any error.
    async fn extend_read_ahead(&mut self, subscriber: &Subscriber, position: Position) -> Option<()> {
        let has_moved_back = position < std::mem::replace(&mut self.read_ahead_position, position);
        // The load of the current batch, which ends at `position`, goes on.
        self.read_ahead.retain(|(slot, _)| !has_moved_back && slot.location.positions.end >= position);
        let mut candidate = self.read_ahead.back().map_or(position, |(slot, _)| slot.location.positions.end);
        let end_position = subscriber.end_position.min(self.reader.get_end_position());
        for _ in 0..MAX_READ_AHEAD_LOOKUP_COUNT {
            if candidate >= end_position
                || self.read_ahead.len() >= MAX_PARALLEL_LOAD_COUNT.min(subscriber.scan.limit - 1)
            {
                break;
            }
            let next = find_candidate(&self.reader, &subscriber.scan, candidate).await.ok()?;
            if std::mem::replace(&mut candidate, next) != next {
                continue;
            }
            let slot = self.reader.locate_batch(candidate, EntryKind::Record).await.ok()??;
            let (cache, task_slot) = (self.reader.cache.clone(), slot.clone());
            let (task, handle) = async move { _ = cache.load_batch(&task_slot).await }.remote_handle();
            tokio::spawn(task);
            candidate = slot.location.positions.end;
            self.read_ahead.push_back((slot, handle));
        }
        Some(())
    }
}
