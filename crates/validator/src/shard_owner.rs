//! Recognizes another validator's log by its shards or by `owner.json`, since the log does not name its owner.

use std::path::Path;

use wildgate_directory::data_dir::{
    FORMAT_VERSION, OWNER_FILE_NAME, read_versioned_json, write_json_durably,
};
use wildgate_directory::owner_file::OwnerFile;
use wildgate_node::progress::report_progress;
use wildgate_storage::{LOG_FILE_NAME, Log, LogReader, has_owner};
use wildgate_types::{Block, BlockData, Committee, Height, History, Peer, ValidatorIndex};

/// Samples each block whose payload is larger than all before it. Several validators can have equal shards of a
/// small payload, and a check of all shards would slow every start.
#[derive(Default)]
pub(crate) struct OwnerCheck {
    sample_heights: Vec<Height>,
    max_payload_bytes: usize,
}

impl OwnerCheck {
    pub fn visit_block(&mut self, block: &Block) {
        if block.sum_payload_bytes() > self.max_payload_bytes {
            self.max_payload_bytes = block.sum_payload_bytes();
            self.sample_heights.push(block.get_height());
        }
    }

    /// Refuses another validator's log. An earlier release continued such a log, or a gateway's, with the shards of
    /// `owner`; then the foreign data becomes missing, and is repaired.
    pub fn verify_owner(
        self,
        directory: &Path,
        log: &Log,
        committee: &Committee,
        owner: ValidatorIndex,
    ) -> anyhow::Result<()> {
        let (path, log_salt) = (directory.join(OWNER_FILE_NAME), log.get_salt());
        let mut stored = read_versioned_json(&path).ok().filter(OwnerFile::is_intact);
        let has_equal_shards = committee.get_parameters().data_shards == 1;
        let own_file = stored.as_ref().filter(|file| file.validator == owner);
        let mut previous_salts = own_file.map(|file| file.previous_salts.clone()).unwrap_or_default();
        if let Some(file) = own_file.filter(|file| file.log_salt != log_salt) {
            // A log that this validator creates has no voting state until the file names it.
            anyhow::ensure!(
                !has_equal_shards || log.get_voting_state().is_none() || previous_salts.contains(&log_salt),
                "its {LOG_FILE_NAME} is not the one that {OWNER_FILE_NAME} names, and may be another validator's; restore \
                 the directory of validator {owner}, or delete it so that the validator recovers; if the log is its own, \
                 delete only {OWNER_FILE_NAME}"
            );
            previous_salts.insert(file.log_salt);
        }
        stored.take_if(|file| file.log_salt != log_salt);
        if let Some(source) = stored.as_ref().map(|file| file.validator).filter(|&source| source != owner) {
            return Err(create_owner_error(source, owner));
        }
        // The samples are only from the active file.
        if let Some(Peer::Validator(source)) = log.get_owner().filter(|&source| source != owner.into()) {
            return Err(create_owner_error(source, owner));
        }
        let needs_scan = matches!(log.get_owner(), Some(Peer::Producer(_)))
            || self.has_foreign_sample(log, committee, owner)?
            || stored.as_ref().is_some_and(|file| file.has_foreign_data);
        let has_foreign_data = needs_scan && discard_foreign_data(log, committee, owner);
        let file = OwnerFile {
            format_version: FORMAT_VERSION,
            validator: owner,
            log_salt,
            previous_salts,
            has_foreign_data,
            checksum: None,
        }
        .add_checksum();
        let is_required = has_foreign_data || has_equal_shards;
        if stored.map_or(is_required, |stored| stored != file) {
            write_json_durably(&path, &file)?;
        }
        Ok(())
    }

    /// Fails if all shards are those of one other validator.
    fn has_foreign_sample(
        self,
        log: &LogReader,
        committee: &Committee,
        owner: ValidatorIndex,
    ) -> anyhow::Result<bool> {
        let read_height = |height| Some((log.read_data(height)?, log.read_block(height)?));
        let samples = self.sample_heights.into_iter().rev().filter_map(read_height);
        for (data, block) in samples.filter(|(data, block)| !has_owner(committee, block, data, owner)) {
            if matches!(data, BlockData::Payloads(_)) {
                return Ok(true);
            }
            if let Some(source) =
                committee.list_validators().find(|&source| has_owner(committee, &block, &data, source))
            {
                let mut stored = (1..=log.get_committed_height().0).map(Height).filter_map(read_height);
                let is_foreign = stored.all(|(data, block)| has_owner(committee, &block, &data, source));
                return if is_foreign { Err(create_owner_error(source, owner)) } else { Ok(true) };
            }
        }
        Ok(false)
    }
}

fn create_owner_error(source: ValidatorIndex, owner: ValidatorIndex) -> anyhow::Error {
    anyhow::anyhow!(
        "its {LOG_FILE_NAME} is that of validator {source}; restore the directory of validator {owner}, or delete it so \
         that the validator recovers"
    )
}

/// Marks all data but the shards of `owner` as missing, until the next start. Returns whether there was any.
fn discard_foreign_data(log: &LogReader, committee: &Committee, owner: ValidatorIndex) -> bool {
    let missing_count = log.list_missing_heights(Height(1), usize::MAX).len();
    for block in (1..=log.get_committed_height().0).filter_map(|height| log.read_block(Height(height))) {
        report_progress();
        log.read_valid_data(block.get_height(), |data| {
            has_owner(committee, &block, &data, owner).then_some(())
        });
    }
    log.list_missing_heights(Height(1), usize::MAX).len() > missing_count
}
