//! What the holder of the write lease knows about the keys that `retain` has removed from its index.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use wildgate_api::Problem;
use wildgate_control::retention::RemovedKeys;
use wildgate_directory::data_dir::DataDir;
use wildgate_node::tracer::get_monotonic_time_us;
use wildgate_types::{Height, Retention};

use crate::attempt_age::{AttemptAge, KeyHorizon, create_expired_key};
use crate::identity::ShortHash;

/// The default is that of a network that has removed nothing.
#[derive(Default)]
pub(crate) struct ExpiredKeys {
    /// It covers the keys below this floor.
    pub first_height: Height,
    hashes: RemovedKeys,
    /// `None` while no key is forgotten.
    horizon: Option<KeyHorizon>,
    /// For `AttemptAge::check_new_key`. It is at least the start of the tenure, as earlier holders' refusals are unknown.
    pub last_refusal_us: Arc<AtomicU64>,
}

impl ExpiredKeys {
    /// Blocks on the disk.
    pub fn read_from(network_dir: &DataDir, retention: Retention) -> anyhow::Result<Self> {
        let Retention { first_height, retry_window_s, .. } = retention;
        if first_height <= Height(1) {
            return Ok(Self { first_height, ..Self::default() });
        }
        let hashes = RemovedKeys::read_newest(network_dir, first_height)?;
        let retry_window_s = hashes.retry_window_s.or(retry_window_s).unwrap_or_default();
        let horizon = KeyHorizon { time_us: get_monotonic_time_us(), retry_window_s };
        Ok(Self {
            first_height,
            horizon: (!hashes.is_complete).then_some(horizon),
            hashes,
            ..Self::default()
        })
    }

    pub fn contains_key(&self, key_hash: ShortHash) -> bool {
        self.hashes.find_position(key_hash.0).is_some()
    }

    /// Fails if a key that the index lacks is or may be that of a removed request.
    pub fn check_key(
        &self,
        key_hash: ShortHash,
        age: AttemptAge,
        retry_window_s: Option<u32>,
    ) -> Result<(), Problem> {
        match self.hashes.find_position(key_hash.0) {
            Some(position) => Err(create_expired_key(format!(
                "a request with this Idempotency-Key was saved at position {position}, which `retain` has removed"
            ))),
            None => age.check_new_key(
                get_monotonic_time_us(),
                &self.last_refusal_us,
                retry_window_s,
                self.horizon,
            ),
        }
    }
}
