//! Finds sealed records that no node has, as in a backup of only the files named `chain.log`, or a damaged one.
//!
//! Reading all segments would make a start grow with the log. So it reads those of a copy, whose launch fsyncs every
//! file anyway, and those with a file that another program has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use wildgate_control::history::MachineHistory;
use wildgate_directory::data_dir::DataDir;
use wildgate_storage::{LOG_FILE_NAME, list_segment_files};
use wildgate_types::{Block, Height, History, Peer};

use crate::node_log::NodeLog;
use crate::stored_logs::StoredLogs;

#[derive(Default)]
struct SegmentHolders {
    has_blocks: bool,
    has_payloads: bool,
    shard_count: u16,
}

fn read_change_time(path: &Path) -> Option<(i64, i64)> {
    path.metadata().ok().map(|metadata| (metadata.ctime(), metadata.ctime_nsec()))
}

impl StoredLogs {
    /// As `has_records`, but it reads the data, which verifies its checksum. A gateway's copy alone suffices.
    fn has_intact_records(&self, block: &Block) -> bool {
        let (height, hash) = (block.get_height(), block.compute_hash());
        let (validators, gateways) = self.logs.split_at(self.list_validator_logs().count());
        let is_intact = |log: &&NodeLog| matches!(log.reader.read_block_data(height, hash), Ok(Some(_)));
        let required_count = usize::from(self.committee.get_parameters().data_shards);
        block.batches.is_empty()
            || gateways.iter().any(|log| is_intact(&log))
            || validators.iter().filter(is_intact).take(required_count).count() == required_count
    }

    /// A sealed height above `floor` whose block or records too few logs have. It reads only the segments of which too
    /// few files are as their nodes have left them.
    pub fn find_lost_height(
        &self,
        data_dir: &DataDir,
        history: &MachineHistory,
        floor: Height,
    ) -> Result<Option<Height>> {
        let is_copy = history.may_be_copy(data_dir)?;
        let marker_time = history.marker.as_ref().map(|marker| marker.get_change_time());
        let (mut holders, mut ranges) = (BTreeMap::<_, SegmentHolders>::new(), BTreeSet::new());
        for log in &self.logs {
            let directory = data_dir.get_node_dir(log.owner);
            // A stop writes the marker last, and a killed node has written its log after sealing.
            let end_time = marker_time.max(read_change_time(&directory.join(LOG_FILE_NAME)));
            let segments = list_segment_files(&directory)
                .with_context(|| format!("cannot read {}", directory.display()))?;
            for files in segments.iter().filter(|files| !is_copy && Some(files.change_time) <= end_time) {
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
            !block.is_some_and(|block| self.has_intact_records(&block))
        }))
    }
}
