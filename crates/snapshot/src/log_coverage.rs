//! Finds sealed records that no machine has. The machines exchange ranges of heights, since none can read the others' logs.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use wildgate_directory::data_dir::DataDir;
use wildgate_directory::role::Role;
use wildgate_scenario::Scenario;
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

    fn add_heights(&mut self, first: Height, last: Height, is_included: impl Fn(Height) -> bool) {
        let heights = (first.0..=last.0).map(Height).filter(|height| is_included(*height));
        heights.for_each(|height| self.add_range(height, height));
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
    /// With `reads_segments`, it omits the sealed heights that are damaged.
    pub fn read_coverage(&self, data_dir: &DataDir, reads_segments: bool) -> Result<LogCoverage> {
        let (mut blocks, mut data) = (HeightRanges::default(), HeightRanges::default());
        let directory = data_dir.get_node_dir(self.owner);
        let segments =
            list_segment_files(&directory).with_context(|| format!("cannot read {}", directory.display()))?;
        for files in segments {
            let (first, last) = (files.first_height, files.last_height);
            let is_scrubbed = reads_segments && self.reader.scrub_segment(first).is_ok();
            let has_damaged_blocks = reads_segments && !is_scrubbed;
            if files.block_bytes > 0 {
                blocks.add_heights(first, last, |height| {
                    !has_damaged_blocks || self.reader.read_block(height).is_some()
                });
            }
            // Without the blocks, the scrub does not show which data is damaged.
            if files.data_bytes > 0 {
                data.add_heights(first, last, |height| !is_scrubbed || self.reader.has_data(height));
            }
        }
        for ranges in [&mut blocks, &mut data] {
            ranges.add_range(self.reader.get_sealed_height().get_next(), self.reader.get_stored_height());
        }
        Ok(LogCoverage { is_gateway: matches!(self.owner, Peer::Producer(_)), blocks, data })
    }
}

impl StoredLogs {
    /// That of these validators' logs and of the gateways' logs. `None` if one is unreadable, and so may have any record.
    pub fn read_coverage(
        &self,
        data_dir: &DataDir,
        scenario: &Scenario,
        reads_segments: bool,
    ) -> Option<Vec<LogCoverage>> {
        let open_log = |gateway| NodeLog::open_log(&self.committee, data_dir, gateway).transpose();
        let gateway_logs: Vec<_> =
            scenario.list_identities(Role::Gateway).filter_map(open_log).collect::<Result<_>>().ok()?;
        let logs = gateway_logs.par_iter().chain(&self.logs);
        logs.map(|log| log.read_coverage(data_dir, reads_segments).ok()).collect()
    }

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
