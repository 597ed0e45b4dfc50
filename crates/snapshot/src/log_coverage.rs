//! Finds sealed records that no machine has. The machines exchange ranges of heights, since none can read the others' logs.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use wildgate_directory::data_dir::DataDir;
use wildgate_storage::list_segment_files;
use wildgate_types::{Height, History, Peer};

use crate::node_log::NodeLog;
use crate::stored_logs::StoredLogs;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct HeightRanges(Vec<RangeInclusive<Height>>);

impl HeightRanges {
    fn add_range(&mut self, first: Height, last: Height) {
        match self.0.last_mut() {
            Some(range) if range.end().get_next() == first => *range = *range.start()..=last,
            _ => self.0.push(first..=last),
        }
    }

    fn contains_range(&self, first: Height, last: Height) -> bool {
        self.0.iter().any(|range| range.contains(&first) && range.contains(&last))
    }
}

/// The heights for which one log has files. The log has no other height, but may lack some of these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogCoverage {
    is_gateway: bool,
    blocks: HeightRanges,
    data: HeightRanges,
}

impl NodeLog {
    pub fn read_coverage(&self, data_dir: &DataDir) -> Result<LogCoverage> {
        let (mut blocks, mut data) = (HeightRanges::default(), HeightRanges::default());
        let directory = data_dir.get_node_dir(self.owner);
        let segments =
            list_segment_files(&directory).with_context(|| format!("cannot read {}", directory.display()))?;
        for files in segments {
            for (ranges, size) in [(&mut blocks, files.block_bytes), (&mut data, files.data_bytes)] {
                if size > 0 {
                    ranges.add_range(files.first_height, files.last_height);
                }
            }
        }
        for ranges in [&mut blocks, &mut data] {
            ranges.add_range(self.reader.get_sealed_height().get_next(), self.reader.get_stored_height());
        }
        Ok(LogCoverage { is_gateway: matches!(self.owner, Peer::Producer(_)), blocks, data })
    }
}

impl StoredLogs {
    /// A height that one of these logs has sealed, and whose block or records too few logs of the whole network have.
    pub fn find_uncovered_height(&self, coverage: &[&LogCoverage]) -> Option<Height> {
        let has_blocks = |first, last| coverage.iter().any(|log| log.blocks.contains_range(first, last));
        let has_data = |first, last| {
            let holders = coverage.iter().filter(|log| log.data.contains_range(first, last));
            let required_count = self.committee.get_parameters().data_shards;
            (1..).zip(holders).any(|(count, log)| count == required_count || log.is_gateway)
        };
        let has_batches = |height| {
            let block = self.logs.iter().find_map(|log| log.reader.read_block(height));
            block.is_some_and(|block| !block.batches.is_empty())
        };
        let segments = self.logs.iter().flat_map(|log| log.reader.list_segments());
        BTreeSet::from_iter(segments.map(|range| (range.first_height, range.last_height)))
            .into_iter()
            .filter(|&(first, last)| !has_blocks(first, last) || !has_data(first, last))
            .flat_map(|(first, last)| (first.0..=last.0).map(Height))
            .find(|&height| !has_blocks(height, height) || (!has_data(height, height) && has_batches(height)))
    }
}
