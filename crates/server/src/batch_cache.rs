//! Shares the decompressed batches among a node's readers.
//!
//! Concurrent readers of a batch share one load and its failure, and a reader of a cached position reads no block.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};
use tokio::time::Instant;
use wildgate_api::Problem;
use wildgate_types::{BatchHeader, Height, Position};

use crate::LogSource;
use crate::loaded_batch::LoadedBatch;

/// Bounds the cache for tiny batches, and the time of an eviction.
const MAX_CACHED_BATCH_COUNT: usize = 128;
/// Long enough for a reader to request its next page.
const CACHE_LIFETIME: Duration = Duration::from_secs(3);
/// A read of one frame costs about as much as this many bytes of a whole payload.
const PARTIAL_READ_BYTES: u32 = 32 << 10;

pub(crate) struct BatchLocation {
    pub height: Height,
    /// In its block.
    pub batch_index: usize,
    pub header: BatchHeader,
    /// Not empty.
    pub positions: Range<Position>,
}

/// A batch that is loaded at most once. It stays in the cache while a reader holds the slot.
pub(crate) struct BatchSlot {
    pub location: BatchLocation,
    batch: OnceCell<Arc<LoadedBatch>>,
    partial_read_count: AtomicU32,
    /// The error of the latest failed load.
    failure: watch::Sender<Option<Problem>>,
}

impl BatchSlot {
    pub fn is_loaded(&self) -> bool {
        self.batch.initialized()
    }

    /// Whether the next reader of a few records is to decompress only their frame. Once such reads have cost as much as
    /// the whole batch, its further readers share that.
    pub fn reserve_partial_read(&self) -> bool {
        self.partial_read_count.fetch_add(1, Ordering::Relaxed)
            < self.location.header.payload_size / PARTIAL_READ_BYTES
    }

    pub fn watch_failure(&self) -> FailureWatch {
        FailureWatch(self.failure.subscribe())
    }
}

/// Receives the next failure of any reader's load of one batch. Each reader would otherwise repeat it in turn.
pub(crate) struct FailureWatch(watch::Receiver<Option<Problem>>);

impl FailureWatch {
    /// Cancels `read` at that failure.
    pub async fn run_read<T, Error: From<Problem>>(
        mut self,
        read: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        tokio::select! {
            biased;
            result = read => result,
            Ok(()) = self.0.changed() => Err(self.0.borrow().clone().expect("only errors are sent").into()),
        }
    }
}

struct CacheEntry {
    slot: Arc<BatchSlot>,
    use_time: Instant,
}

impl CacheEntry {
    fn is_held(&self) -> bool {
        Arc::strong_count(&self.slot) > 1
    }

    fn count_bytes(&self) -> usize {
        self.slot.batch.get().map_or(0, |batch| batch.count_bytes())
    }
}

#[derive(Default)]
struct CacheState {
    /// By the batch's first position.
    entries: BTreeMap<Position, CacheEntry>,
    has_expiry_task: bool,
}

pub(crate) struct BatchCache {
    source: Arc<dyn LogSource>,
    max_bytes: usize,
    state: Arc<Mutex<CacheState>>,
}

impl BatchCache {
    pub fn new(source: Arc<dyn LogSource>, max_bytes: usize) -> Self {
        Self { source, max_bytes, state: Arc::default() }
    }

    /// The slot of the batch that contains `position`, if it is cached.
    pub fn find_slot(&self, position: Position) -> Option<Arc<BatchSlot>> {
        let mut state = self.state.lock();
        let (_, entry) = state.entries.range_mut(..=position).next_back()?;
        (position < entry.slot.location.positions.end).then(|| {
            entry.use_time = Instant::now();
            entry.slot.clone()
        })
    }

    pub fn insert_slot(&self, location: BatchLocation) -> Arc<BatchSlot> {
        let mut state = self.state.lock();
        if !std::mem::replace(&mut state.has_expiry_task, true) {
            tokio::spawn(expire_entries(self.state.clone()));
        }
        let entry = state.entries.entry(location.positions.start).or_insert_with(|| CacheEntry {
            slot: Arc::new(BatchSlot {
                location,
                batch: OnceCell::new(),
                partial_read_count: AtomicU32::new(0),
                failure: watch::Sender::default(),
            }),
            use_time: Instant::now(),
        });
        let slot = entry.slot.clone();
        while state.entries.len() > MAX_CACHED_BATCH_COUNT && state.evict_oldest(self.max_bytes).is_some() {}
        slot
    }

    /// For a batch that no further reader is likely to need. It stays if another one holds it.
    pub fn release_slot(&self, slot: Arc<BatchSlot>) {
        let (position, mut state) = (slot.location.positions.start, self.state.lock());
        drop(slot);
        if state.entries.get(&position).is_some_and(|entry| !entry.is_held()) {
            state.entries.remove(&position);
        }
    }

    /// Whether `load_batch` would wait for other nodes.
    pub fn needs_fetch(&self, slot: &BatchSlot) -> bool {
        !slot.is_loaded() && !self.source.has_batch(slot.location.height, slot.location.batch_index)
    }

    pub async fn load_batch(&self, slot: &BatchSlot) -> Result<Arc<LoadedBatch>, Problem> {
        let mut is_new = false;
        let decode_batch = async || {
            let BatchLocation { height, batch_index, header, positions } = &slot.location;
            let records = self.source.load_batch(*height, *batch_index, header).await;
            let records = records.inspect_err(|problem| _ = slot.failure.send(Some(problem.clone())))?;
            is_new = true;
            Ok::<_, Problem>(Arc::new(LoadedBatch::new(*height, positions.start, records)))
        };
        let batch = slot.watch_failure().run_read(slot.batch.get_or_try_init(decode_batch)).await?.clone();
        if is_new {
            let mut state = self.state.lock();
            let mut cached_bytes: usize = state.entries.values().map(CacheEntry::count_bytes).sum();
            while cached_bytes > self.max_bytes
                && let Some(evicted) = state.evict_oldest(self.max_bytes)
            {
                cached_bytes = cached_bytes.saturating_sub(evicted.count_bytes());
            }
        }
        Ok(batch)
    }
}

impl CacheState {
    /// Removes the least recently used entry that no reader holds. The highest batches within half of the limits stay, so that
    /// a scan of old batches does not displace those that the readers of the tail share.
    fn evict_oldest(&mut self, max_bytes: usize) -> Option<CacheEntry> {
        let (mut byte_count, mut batch_count) = (0, 0);
        let entries = self.entries.iter().rev().skip_while(|(_, entry)| {
            (byte_count, batch_count) = (byte_count + entry.count_bytes(), batch_count + 1);
            byte_count < max_bytes / 2 && batch_count <= MAX_CACHED_BATCH_COUNT / 2
        });
        let unheld = entries.filter(|(_, entry)| !entry.is_held());
        let position = *unheld.min_by_key(|(_, entry)| entry.use_time)?.0;
        self.entries.remove(&position)
    }
}

/// Returns once the cache is empty, so that a node without readers has no timer.
async fn expire_entries(state: Arc<Mutex<CacheState>>) {
    loop {
        tokio::time::sleep(CACHE_LIFETIME).await;
        let mut state = state.lock();
        state.entries.retain(|_, entry| entry.is_held() || entry.use_time.elapsed() < CACHE_LIFETIME);
        if state.entries.is_empty() {
            state.has_expiry_task = false;
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_log::TestLog;

    #[tokio::test]
    async fn scan_of_old_batches_does_not_evict_the_newest() {
        let (log, mut reader) = TestLog::create_reader();
        reader.cache = Arc::new(BatchCache::new(log.clone(), 10_000));
        (0..50).for_each(|index| log.append_batch([format!(r#"{{"kind":"a","data":"{index:01000}"}}"#)]));
        for position in [48, 49].into_iter().chain(0..40).chain([48, 49, 0]) {
            assert!(reader.load_batch_at(Position(position)).await.is_ok());
        }
        assert_eq!(log.load_count.load(Ordering::Relaxed), 2 + 40 + 1);
    }
}
