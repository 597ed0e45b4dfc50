//! Finds sealed records that no node has, as in a backup of only the files named `chain.log`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use wildgate_directory::data_dir::DataDir;
use wildgate_storage::list_segment_files;
use wildgate_types::{Height, History, Peer};

use crate::stored_logs::StoredLogs;

#[derive(Default)]
struct SegmentHolders {
    has_blocks: bool,
    has_payloads: bool,
    shard_count: u16,
}

impl StoredLogs {
    /// A sealed height above `floor` whose block or records too few logs have. It reads only segments that lack files.
    pub fn find_lost_height(&self, data_dir: &DataDir, floor: Height) -> Result<Option<Height>> {
        let (mut holders, mut ranges) = (BTreeMap::<_, SegmentHolders>::new(), BTreeSet::new());
        for log in &self.logs {
            let directory = data_dir.get_node_dir(log.owner);
            for files in list_segment_files(&directory)
                .with_context(|| format!("cannot read {}", directory.display()))?
            {
                let entry = holders.entry((files.first_height, files.last_height)).or_default();
                let is_gateway = matches!(log.owner, Peer::Producer(_));
                entry.has_blocks |= files.block_bytes > 0;
                entry.has_payloads |= is_gateway && files.data_bytes > 0;
                entry.shard_count += u16::from(!is_gateway && files.data_bytes > 0);
            }
            ranges.extend(
                log.reader.list_segments().iter().map(|range| (range.first_height, range.last_height)),
            );
        }
        let data_shards = self.committee.get_parameters().data_shards;
        let has_files = |entry: &SegmentHolders| {
            entry.has_blocks && (entry.has_payloads || entry.shard_count >= data_shards)
        };
        ranges.retain(|range| !holders.get(range).is_some_and(has_files));
        let mut heights =
            ranges.into_iter().flat_map(|(first, last)| first.0.max(floor.0 + 1)..=last.0).map(Height);
        Ok(heights.find(|height| {
            let block = self.logs.iter().find_map(|log| log.reader.read_block(*height));
            !block.is_some_and(|block| self.has_records(&block))
        }))
    }
}
