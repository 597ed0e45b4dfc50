//! `owner.json`: names the validator that a log belongs to.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wildgate_types::{Digest, ValidatorIndex, encode_value, hash_parts};

/// Exists where the samples do not suffice: with `data_shards = 1`, under which all validators have equal shards, and
/// once foreign data was found, whose samples may be repaired before the rest. A damaged file is written again.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct OwnerFile {
    pub format_version: u32,
    pub validator: ValidatorIndex,
    /// Identifies the log that the file describes.
    pub log_salt: u32,
    /// Those of the logs that `validator` had before, which may be restored.
    #[serde(default)]
    pub previous_salts: BTreeSet<u32>,
    pub has_foreign_data: bool,
    /// Of the other fields. Releases up to 0.5.0 wrote none.
    #[serde(default)]
    pub checksum: Option<Digest>,
}

impl OwnerFile {
    fn compute_checksum(&self) -> Digest {
        let Self { format_version, validator, log_salt, previous_salts, has_foreign_data, checksum: _ } =
            self;
        hash_parts(&[&encode_value(&(format_version, validator, log_salt, previous_salts, has_foreign_data))])
    }

    pub fn add_checksum(self) -> Self {
        Self { checksum: Some(self.compute_checksum()), ..self }
    }

    pub fn is_intact(&self) -> bool {
        self.checksum.is_none_or(|checksum| checksum == self.compute_checksum())
    }
}
