//! Recognizes another validator's log by its shards, since the file does not name its owner.

use wildgate_storage::{LOG_FILE_NAME, LogReader};
use wildgate_types::{Block, BlockData, Committee, Height, History, ValidatorIndex};

/// Samples each block whose payload is larger than all before it. Several validators can have equal shards of a
/// small payload, and a check of all shards would slow every start.
#[derive(Default)]
pub(crate) struct OwnerCheck {
    sample_heights: Vec<Height>,
    max_payload_bytes: usize,
}

fn has_owner(committee: &Committee, block: &Block, data: &BlockData, owner: ValidatorIndex) -> bool {
    let BlockData::Shards(shards) = data else { return false };
    block
        .list_headers()
        .zip(shards)
        .all(|(header, shard)| shard.verify_path(committee, header, owner).is_ok())
}

impl OwnerCheck {
    pub fn visit_block(&mut self, block: &Block) {
        if block.sum_payload_bytes() > self.max_payload_bytes {
            self.max_payload_bytes = block.sum_payload_bytes();
            self.sample_heights.push(block.get_height());
        }
    }

    /// Refuses a log with only another validator's shards. An earlier release continued such a log with the shards of
    /// `owner`; then the foreign ones become missing, and are repaired.
    pub fn verify_owner(
        self,
        log: &LogReader,
        committee: &Committee,
        owner: ValidatorIndex,
    ) -> anyhow::Result<()> {
        let read_height = |height| Some((log.read_data(height)?, log.read_block(height)?));
        let samples = self.sample_heights.into_iter().rev().filter_map(read_height);
        let source = samples.filter(|(data, block)| !has_owner(committee, block, data, owner)).find_map(
            |(data, block)| {
                committee.list_validators().find(|&source| has_owner(committee, &block, &data, source))
            },
        );
        let Some(source) = source else { return Ok(()) };
        let heights = (1..=log.get_committed_height().0).map(Height);
        anyhow::ensure!(
            !heights
                .clone()
                .filter_map(read_height)
                .all(|(data, block)| has_owner(committee, &block, &data, source)),
            "its {LOG_FILE_NAME} is that of validator {source}; restore the directory of validator {owner}, or delete it so \
             that the validator recovers"
        );
        for block in heights.filter_map(|height| log.read_block(height)) {
            log.read_valid_data(block.get_height(), |data| {
                has_owner(committee, &block, &data, owner).then_some(())
            });
        }
        Ok(())
    }
}
