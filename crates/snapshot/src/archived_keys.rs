//! Adds the keys of the archive's records to `HEIGHT.keys`, since no audit precedes their removal.
//!
//! Release 0.5.0 dropped a key from that file soon after the shards of its record.

use anyhow::Result;
use wildgate_control::retention::{KeyHash, RemovedKeys};
use wildgate_directory::data_dir::DataDir;
use wildgate_directory::role::Role;
use wildgate_payload::DecodedBatch;
use wildgate_scenario::Scenario;
use wildgate_types::{Block, Height, Position, StoredPayload, hash_parts};

/// 24 MiB. Each merge reads all keys.
const MAX_PENDING_KEY_COUNT: usize = 1 << 20;

pub(crate) struct ArchivedKeys<'a> {
    data_dir: &'a DataDir,
    scenario: &'a Scenario,
    audited_height: Height,
    keys: RemovedKeys,
    pending_keys: Vec<(KeyHash, Position)>,
}

impl<'a> ArchivedKeys<'a> {
    pub fn read_from(data_dir: &'a DataDir, scenario: &'a Scenario, audited_height: Height) -> Result<Self> {
        let keys = RemovedKeys::read_from(data_dir, audited_height)?;
        Ok(Self { data_dir, scenario, audited_height, keys, pending_keys: Vec::new() })
    }

    /// Skips the keys of embedded clients, which no gateway looks up.
    pub fn add_block(&mut self, block: &Block, payloads: &[StoredPayload]) {
        let gateway_count = self.scenario.get_node_count(Role::Gateway);
        for ((first_position, header), payload) in block.locate_headers().zip(payloads) {
            if header.producer.0 >= gateway_count {
                continue;
            }
            let batch = DecodedBatch::from_verified_payload(header, &payload.bytes);
            self.pending_keys.extend(batch.list_requests().iter().filter_map(|request| {
                let hash = hash_parts(&[request.idempotency_key.as_ref()?.as_bytes()]);
                Some((*hash.0.first_chunk()?, Position(first_position.0 + request.records.start as u64)))
            }));
        }
        if self.pending_keys.len() >= MAX_PENDING_KEY_COUNT {
            self.merge_keys();
        }
    }

    fn merge_keys(&mut self) {
        let retain_bytes = self.scenario.get_retain_share(1).unwrap_or(u64::MAX);
        self.keys.restore_keys(std::mem::take(&mut self.pending_keys), retain_bytes);
    }

    pub fn write_file(mut self) -> Result<()> {
        self.merge_keys();
        self.keys.write_to(self.data_dir, self.audited_height)
    }
}
