//! Loads the batches of a scanner's next steps in parallel with the current one.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::RemoteHandle;
use wildgate_api::Problem;
use wildgate_types::Position;

use super::queue::{ScanQueue, Subscribers};
use super::{Subscriber, find_candidate};
use crate::batch_cache::BatchSlot;
use crate::reader::ReadState;

const MAX_PARALLEL_LOAD_COUNT: usize = 6;
/// With several scans, the batches that an earlier step chose are needed a few steps later.
const MAX_HELD_BATCH_COUNT: usize = 2 * MAX_PARALLEL_LOAD_COUNT;
/// Keeps the search for the next batches shorter than one load.
const MAX_LOOKUP_COUNT: usize = 20;

#[derive(Default)]
pub(super) struct ReadAhead {
    /// Dropping a handle cancels its load.
    loads: Vec<(Arc<BatchSlot>, RemoteHandle<()>)>,
}

impl ReadAhead {
    /// Loads the first batches from `position` on that a scan in `queue` or the first of the current `subscribers`
    /// needs. Each step can queue scans for nearer batches, so they are chosen anew.
    pub async fn update_loads(
        &mut self,
        reader: &ReadState,
        queue: &ScanQueue,
        subscribers: &Subscribers,
        position: Position,
    ) {
        let mut slots = Vec::new();
        // The step for a batch reports any error.
        let _ = find_next_slots(reader, queue, &subscribers[0], position, &mut slots).await;
        // The current batch ends at `position`.
        self.loads.retain(|(slot, _)| slot.location.positions.end >= position);
        slots.retain(|next| !self.loads.iter().any(|(slot, _)| Arc::ptr_eq(next, slot)));
        for slot in slots {
            let (cache, task_slot, search_count) = (reader.cache.clone(), slot.clone(), subscribers.len());
            let load = async move {
                _ = cache.load_batch(&task_slot).await.map(|batch| batch.prepare_searches(search_count))
            };
            let (task, handle) = load.remote_handle();
            tokio::spawn(task);
            self.loads.push((slot, handle));
        }
        self.loads.sort_by_key(|(slot, _)| slot.location.positions.start);
        self.loads.truncate(MAX_HELD_BATCH_COUNT);
    }
}

async fn find_next_slots(
    reader: &ReadState,
    queue: &ScanQueue,
    current: &Subscriber,
    mut cursor: Position,
    slots: &mut Vec<Arc<BatchSlot>>,
) -> Result<(), Problem> {
    let end_position = current.end_position.min(reader.get_end_position());
    for _ in 0..MAX_LOOKUP_COUNT {
        if cursor >= end_position || slots.len() >= MAX_PARALLEL_LOAD_COUNT.min(current.scan.limit - 1) {
            break;
        }
        let next = find_candidate(reader, &current.scan, cursor).await?;
        let mut queued = queue.list_positions(cursor..next).take(MAX_LOOKUP_COUNT);
        let candidate = queued
            .find(|&position| queue.has_candidate(reader, position))
            .or((next == cursor).then_some(next));
        cursor = next;
        if let Some(candidate) = candidate {
            let slot = reader.locate_batch_at(candidate).await?;
            cursor = slot.location.positions.end;
            slots.push(slot);
        }
    }
    Ok(())
}
