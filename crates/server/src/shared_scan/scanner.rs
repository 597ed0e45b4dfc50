//! The task that loads each batch once for all scans that wait at it.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, timeout};
use wildgate_api::Problem;
use wildgate_types::Position;

use super::Subscriber;
use super::queue::{ScanQueue, Subscribers};
use super::read_ahead::ReadAhead;
use crate::loaded_batch::LoadedBatch;
use crate::reader::ReadState;
use crate::scheduler::ReadSize;

/// One step in this many takes the position that has waited longest, so that no scan starves. The others take the
/// lowest position, so that a scan that lags reaches the others and then moves with them.
const FAIR_STEP_INTERVAL: u64 = 8;
/// Other reads share the thread. A yield after every step would run each read-ahead on it, and none in parallel.
const TIME_SLICE: Duration = Duration::from_millis(10);
/// A load that takes longer is waiting for other nodes, and the other scans go on meanwhile.
const SLOW_LOAD_DURATION: Duration = Duration::from_millis(100);
/// Further fetches wait in the queue of the scheduler.
const MAX_SLOW_LOAD_COUNT: usize = 4;

type LoadResult = Result<Arc<LoadedBatch>, Problem>;

pub(super) struct Scanner {
    reader: ReadState,
    queue: ScanQueue,
    read_ahead: ReadAhead,
    slow_loads: JoinSet<(Subscribers, LoadResult)>,
}

impl Scanner {
    pub fn new(reader: ReadState) -> Self {
        Self {
            reader,
            queue: ScanQueue::default(),
            read_ahead: ReadAhead::default(),
            slow_loads: JoinSet::new(),
        }
    }

    pub async fn run_steps(mut self, mut arrivals: mpsc::UnboundedReceiver<Box<Subscriber>>) {
        let mut yield_time = Instant::now();
        for step_index in 1_u64.. {
            for _ in 0..arrivals.len() {
                if let Some(subscriber) = arrivals.recv().await {
                    self.queue_subscriber(subscriber, false).await;
                }
            }
            if let Some(Ok((subscribers, result))) = self.slow_loads.try_join_next() {
                self.serve_subscribers(subscribers, result).await;
            }
            let log_end = self.reader.get_end_position();
            let Some(lowest) = self.queue.find_lowest().filter(|&lowest| lowest < log_end) else {
                self.wait_for_work(&mut arrivals).await;
                yield_time = Instant::now();
                continue;
            };
            let oldest =
                step_index.is_multiple_of(FAIR_STEP_INTERVAL).then(|| self.queue.find_oldest(log_end));
            let position = oldest.flatten().unwrap_or(lowest);
            self.scan_batch(position, position == lowest).await;
            if yield_time.elapsed() > TIME_SLICE {
                tokio::task::yield_now().await;
                yield_time = Instant::now();
            }
        }
    }

    async fn wait_for_work(&mut self, arrivals: &mut mpsc::UnboundedReceiver<Box<Subscriber>>) {
        self.read_ahead = ReadAhead::default();
        let lowest = self.queue.find_lowest();
        tokio::select! {
            Some(subscriber) = arrivals.recv() => self.queue_subscriber(subscriber, false).await,
            Some(Ok((subscribers, result))) = self.slow_loads.join_next() => {
                self.serve_subscribers(subscribers, result).await;
            }
            () = self.reader.wait_for_position(lowest.unwrap_or_default()), if lowest.is_some() => {}
        }
    }

    /// Serves every scan that waits at the batch with `position`.
    async fn scan_batch(&mut self, position: Position, is_lowest: bool) {
        if !self.queue.has_candidate(&self.reader, position) {
            // They stopped at a page of the index, which they now read together.
            for subscriber in self.queue.take_subscribers(position..position.get_next()) {
                consume_budget().await;
                self.queue_subscriber(subscriber, false).await;
            }
            return;
        }
        let slot = self.reader.locate_batch_at(position).await;
        let positions =
            slot.as_ref().map_or(position..position.get_next(), |slot| slot.location.positions.clone());
        let mut subscribers = self.queue.take_subscribers(positions.clone());
        let needs_fetch = slot.as_ref().is_ok_and(|slot| self.reader.cache.needs_fetch(slot));
        if needs_fetch {
            subscribers.retain_mut(|subscriber| subscriber.flush_events(&self.reader));
        }
        if subscribers.is_empty() {
            return;
        }
        if is_lowest {
            self.read_ahead.update_loads(&self.reader, &self.queue, &subscribers, positions.end).await;
        }
        let cache = self.reader.cache.clone();
        if self.slow_loads.len() >= MAX_SLOW_LOAD_COUNT && needs_fetch {
            let reader = self.reader.clone();
            let load = move |reader: ReadState| async move { reader.load_batch_at(position).await };
            self.slow_loads
                .spawn(async move { (subscribers, reader.schedule_batch_read(ReadSize::Bulk, load).await) });
            return;
        }
        let mut load = Box::pin(async move { cache.load_batch(&*slot?).await });
        match timeout(SLOW_LOAD_DURATION, &mut load).await {
            Ok(result) => self.serve_subscribers(subscribers, result).await,
            Err(_) if self.slow_loads.len() < MAX_SLOW_LOAD_COUNT => {
                self.slow_loads.spawn(async move { (subscribers, load.await) });
            }
            Err(_) => self.serve_subscribers(subscribers, load.await).await,
        }
    }

    async fn serve_subscribers(&mut self, subscribers: Subscribers, result: LoadResult) {
        let batch = match result {
            Ok(batch) => batch,
            Err(problem) => {
                return subscribers.iter().for_each(|subscriber| subscriber.send_error(problem.clone()));
            }
        };
        let (editor, scan_count) =
            (self.reader.source.get_editor(), self.queue.count_subscribers() + subscribers.len());
        for mut subscriber in subscribers {
            consume_budget().await;
            let Subscriber { scan, output, .. } = &mut *subscriber;
            // A page counts against the budget only once it is complete, and any scan may be one.
            let max_bytes =
                self.reader.budget.get_page_limit(scan.format.page_name.map_or(1, |_| scan_count));
            let is_full = scan.append_matches(&self.reader, editor.as_deref(), &batch, output, max_bytes);
            self.queue_subscriber(subscriber, is_full).await;
        }
    }

    async fn queue_subscriber(&mut self, mut subscriber: Box<Subscriber>, is_full: bool) {
        match subscriber.advance_scan(&self.reader, is_full).await {
            Ok(true) => self.queue.insert_subscriber(subscriber),
            Ok(false) => {}
            Err(problem) => subscriber.send_error(problem),
        }
    }
}
