//! Local timing settings. They affect speed only, so nodes need not agree on them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const SEGMENT_BYTES_PER_100_VALIDATORS: u64 = 512 << 20;

fn get_default_segment_bytes() -> u64 {
    SEGMENT_BYTES_PER_100_VALIDATORS
}

/// `init` stores it in `settings.json`, so each new field needs a default that is equal on all machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tuning {
    /// The least time between blocks under sustained load, and the least base timeout.
    pub block_interval: Duration,
    /// A segment of the log ends once all nodes together store about this much for it. A node joins from a checkpoint
    /// only if `f + 1` validators have the same value.
    #[serde(default = "get_default_segment_bytes")]
    pub segment_bytes: u64,
    /// Whether broadcasts go through relays. That divides a leader's and a gateway's messages by up to `√n`, but
    /// adds two hops and more messages in total, so it is on only where one core limits the leader: with hundreds of
    /// validators on many machines. All nodes need the same value. See `journal/relays.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_relays: bool,
}

impl Tuning {
    /// The defaults for a machine on which `validator_count` validators share `core_count` cores.
    pub fn new(validator_count: usize, core_count: usize) -> Self {
        const BLOCK_CPU_PER_VALIDATOR: Duration = Duration::from_micros(330);
        // The rest is for changes of leader, slower cores and the app under test. See `journal/block-interval.md`.
        const CORE_SHARE: f64 = 0.59;
        const GATEWAY_CORES: f64 = 0.19;
        const MIN_BLOCK_INTERVAL: Duration = Duration::from_millis(20);
        // A large machine usually runs several networks, so each takes no more cores than it would on a small one.
        let core_budget =
            CORE_SHARE * core_count.clamp(1, 4 * validator_count.div_ceil(100).max(1)) as f64 - GATEWAY_CORES;
        let block_interval = BLOCK_CPU_PER_VALIDATOR.mul_f64(validator_count as f64 / core_budget);
        Self {
            block_interval: block_interval
                .max(MIN_BLOCK_INTERVAL)
                .max(Self::compute_leader_time(validator_count)),
            segment_bytes: SEGMENT_BYTES_PER_100_VALIDATORS * validator_count.div_ceil(100) as u64,
            has_relays: false,
        }
    }

    /// The leader sends one proposal and receives one vote per validator on one thread, however idle the rest is.
    pub fn compute_leader_time(validator_count: usize) -> Duration {
        Duration::from_micros(200) * validator_count as u32
    }
}

/// The time that `payload_bytes` may take on one connection. Every timeout that depends on a size assumes this rate.
pub fn compute_transfer_time(payload_bytes: usize) -> Duration {
    const MIN_PAYLOAD_BYTES_PER_S: f64 = 10e6;
    Duration::from_secs_f64(payload_bytes as f64 / MIN_PAYLOAD_BYTES_PER_S)
}
