//! Loads the batches of a scanner's next steps in parallel with the current one.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::RemoteHandle;
use wildgate_types::Position;

use super::queue::ScanQueue;
use super::{Subscriber, find_candidate};
use crate::batch_cache::BatchSlot;
use crate::loaded_batch::EntryKind;
use crate::reader::ReadState;

const MAX_PARALLEL_LOAD_COUNT: usize = 8;
/// Keeps the search for the next batches shorter than one load.
const MAX_LOOKUP_COUNT: usize = 12;

#[derive(Default)]
pub(super) struct ReadAhead {
    /// Ascending. Dropping a handle cancels its load.
    loads: VecDeque<(Arc<BatchSlot>, RemoteHandle<()>)>,
    /// The end of the current batch.
    position: Position,
}

impl ReadAhead {
    /// Starts to load the batches from `position` on that `current` or a scan in `queue` needs. The step for a
    /// batch reports any error.
    pub async fn extend_loads(
        &mut self,
        reader: &ReadState,
        queue: &ScanQueue,
        current: &Subscriber,
        position: Position,
    ) -> Option<()> {
        let has_moved_back = position < std::mem::replace(&mut self.position, position);
        self.loads.retain(|(slot, _)| !has_moved_back && slot.location.positions.end >= position);
        let mut cursor = self.loads.back().map_or(position, |(slot, _)| slot.location.positions.end);
        let end_position = current.end_position.min(reader.get_end_position());
        let max_load_count = MAX_PARALLEL_LOAD_COUNT.min(current.scan.limit - 1);
        for _ in 0..MAX_LOOKUP_COUNT {
            if cursor >= end_position || self.loads.len() >= max_load_count {
                break;
            }
            let next = find_candidate(reader, &current.scan, cursor).await.ok()?;
            let mut queued = queue.list_positions(cursor..next).take(MAX_LOOKUP_COUNT);
            let candidate = queued.find(|&position| queue.has_candidate(reader, position));
            cursor = match candidate.or((next == cursor).then_some(next)) {
                Some(candidate) => self.start_load(reader, candidate).await?,
                None => next,
            };
        }
        Some(())
    }

    /// Returns the end of the batch.
    async fn start_load(&mut self, reader: &ReadState, position: Position) -> Option<Position> {
        let slot = reader.locate_batch(position, EntryKind::Record).await.ok()??;
        let (cache, task_slot, end_position) =
            (reader.cache.clone(), slot.clone(), slot.location.positions.end);
        let (task, handle) = async move { _ = cache.load_batch(&task_slot).await }.remote_handle();
        tokio::spawn(task);
        self.loads.push_back((slot, handle));
        Some(end_position)
    }
}
