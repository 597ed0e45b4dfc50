//! The sealed segments of one log: contiguous, and ending at the base of its active file.

use std::collections::VecDeque;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::{Mutex, RwLock};
use wildgate_types::{Block, BlockData, Digest, Height};

use crate::StorageError;
use crate::durability::fsync_all;
use crate::error::IoContext as _;
use crate::segment::{Segment, SegmentRange};

/// Readers go through the heights in order, and few do so at once.
const CACHED_PAGE_COUNT: usize = 3;

/// The lowest heights whose blocks and data a log keeps. The default is all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Floors {
    pub block_height: Height,
    pub data_height: Height,
}

pub struct SealedSegments {
    pub directory: Arc<Path>,
    /// Ascending.
    segments: RwLock<Arc<[Arc<Segment>]>>,
    floors: Mutex<Floors>,
    /// The sum over `segments`, which a validator reads after each commit.
    missing_count: AtomicUsize,
    volatile_bytes: AtomicUsize,
    pages: Mutex<VecDeque<Vec<Block>>>,
}

impl SealedSegments {
    pub fn new(directory: &Path, ranges: &[SegmentRange]) -> Self {
        let directory = Arc::<Path>::from(directory);
        let segments = ranges.iter().map(|&range| Arc::new(Segment::new(directory.clone(), range)));
        Self {
            segments: RwLock::new(segments.collect()),
            directory,
            floors: Mutex::default(),
            missing_count: ranges.len().into(),
            volatile_bytes: AtomicUsize::new(0),
            pages: Mutex::default(),
        }
    }

    pub fn list_segments(&self) -> Arc<[Arc<Segment>]> {
        self.segments.read().clone()
    }

    pub fn replace_segments(&self, segments: Arc<[Arc<Segment>]>) {
        *self.segments.write() = segments;
        self.update_missing_count();
    }

    pub fn find_segment(&self, height: Height) -> Option<Arc<Segment>> {
        let segments = self.segments.read();
        let segment = segments.get(segments.partition_point(|segment| segment.range.last_height < height))?;
        (segment.range.first_height <= height).then(|| segment.clone())
    }

    /// `None` if no segment has `height`.
    pub fn read_block(&self, height: Height) -> Result<Option<Block>, StorageError> {
        let Some(segment) = self.find_segment(height) else { return Ok(None) };
        let find_block = |page: &Vec<Block>| {
            page.get(height.0.checked_sub(page.first()?.get_height().0)? as usize).cloned()
        };
        if let Some(block) = self.pages.lock().iter().find_map(find_block) {
            return Ok(Some(block));
        }
        let page = segment.read_page(height)?;
        let (block, mut pages) = (find_block(&page), self.pages.lock());
        pages.truncate(CACHED_PAGE_COUNT - 1);
        pages.push_front(page);
        Ok(block)
    }

    /// `None` if the data is absent or damaged.
    pub fn read_data(&self, height: Height) -> Result<Option<BlockData>, StorageError> {
        self.find_segment(height).map_or(Ok(None), |segment| segment.read_data(height))
    }

    pub fn has_data(&self, height: Height) -> bool {
        let Some(segment) = self.find_segment(height) else { return false };
        let was_examined = segment.is_examined();
        let has_data = segment.list_missing_heights(height..=height, 1).is_empty();
        if !was_examined {
            self.update_missing_count();
        }
        has_data
    }

    /// Has no effect on a block without batches.
    pub fn mark_missing(&self, height: Height) -> Result<(), StorageError> {
        if let Some(segment) = self.find_segment(height)
            && self.has_data(height)
            && self.read_block(height)?.is_some_and(|block| !block.batches.is_empty())
        {
            segment.mark_missing(height)?;
            self.update_missing_count();
        }
        Ok(())
    }

    /// Ignores the data of another block than the committed one, and that of a block which cannot be read now.
    pub fn append_data(&self, height: Height, hash: Digest, data: &BlockData) -> Result<(), StorageError> {
        let is_match = |block: Block| !block.batches.is_empty() && block.compute_hash() == hash;
        if let Some(segment) = self.find_segment(height)
            && height >= self.get_floors().data_height
            && self.read_block(height).is_ok_and(|block| block.is_some_and(is_match))
        {
            self.volatile_bytes.fetch_add(segment.append_data(height, data)?, Ordering::Relaxed);
        }
        Ok(())
    }

    pub fn count_volatile_bytes(&self) -> usize {
        self.volatile_bytes.load(Ordering::Relaxed)
    }

    pub fn fsync_data(&self) -> Result<(), StorageError> {
        self.volatile_bytes.store(0, Ordering::Relaxed);
        let mut has_changed = false;
        for segment in &*self.list_segments() {
            has_changed |= segment.fsync_data().inspect_err(|_| self.update_missing_count())?;
        }
        if has_changed { self.fsync_entries() } else { Ok(()) }
    }

    pub fn fsync_entries(&self) -> Result<(), StorageError> {
        File::open(&self.directory)
            .and_then(|handle| fsync_all(&handle))
            .name_operation("fsync", &self.directory)
    }

    pub fn count_missing_heights(&self) -> usize {
        self.missing_count.load(Ordering::Relaxed)
    }

    pub fn update_missing_count(&self) {
        // The lock orders concurrent updates.
        let floors = self.floors.lock();
        let segments = self.list_segments();
        let kept = segments.iter().filter(|segment| segment.range.last_height >= floors.data_height);
        let count = kept.map(|segment| segment.count_missing_heights(floors.data_height)).sum();
        self.missing_count.store(count, Ordering::Relaxed);
    }

    /// The lowest `limit` heights from `first_height` to `last_height` that have batches and no data.
    pub fn list_missing_heights(
        &self,
        first_height: Height,
        last_height: Height,
        limit: usize,
    ) -> Vec<Height> {
        let (first_height, mut heights) = (first_height.max(self.get_floors().data_height), Vec::new());
        let segments = self.list_segments();
        let start = segments.partition_point(|segment| segment.range.last_height < first_height);
        let mut has_new_count = false;
        for segment in
            segments[start..].iter().take_while(|segment| segment.range.first_height <= last_height)
        {
            if heights.len() < limit {
                has_new_count |= !segment.is_examined();
                heights
                    .extend(segment.list_missing_heights(first_height..=last_height, limit - heights.len()));
            }
        }
        if has_new_count {
            self.update_missing_count();
        }
        heights
    }

    pub fn get_floors(&self) -> Floors {
        *self.floors.lock()
    }

    /// Removes the segments and the data files that end below `floors`. The active file lists the removed segments
    /// until its next rotation, so a start must apply the floors again.
    pub fn apply_floors(&self, floors: Floors) -> Result<(), StorageError> {
        let floors = Floors { data_height: floors.data_height.max(floors.block_height), ..floors };
        *self.floors.lock() = floors;
        let segments = self.list_segments();
        let (removed, kept) = segments
            .split_at(segments.partition_point(|segment| segment.range.last_height < floors.block_height));
        self.replace_segments(kept.into());
        removed.iter().try_for_each(|segment| segment.remove_files())?;
        let mut stripped = kept.iter().take_while(|segment| segment.range.last_height < floors.data_height);
        stripped.try_for_each(|segment| segment.remove_data())
    }
}
