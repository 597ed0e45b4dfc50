//! The load, and the bounds that hold under it.

use std::time::Duration;

use wildgate_simulator::{Cluster, ClusterConfig, LoadShape, ServiceBounds};

use crate::measurement::build_machine_config;
use crate::support::*;

pub const MILLISECOND: Duration = Duration::from_millis(1);
pub const BOUNDS: ServiceBounds =
    ServiceBounds { max_stall: Duration::from_secs(2), max_p99_latency: SECOND };
/// With 50 records per request.
pub const REQUEST_INTERVAL: Duration = Duration::from_micros(2_500);

pub fn build_load_config(seed: u64) -> ClusterConfig {
    let load = LoadShape {
        records_per_request: 50,
        payload_bytes_per_record: 90,
        past_round_probability: 0.0,
        draw_probability: 0.0,
    };
    ClusterConfig { load, max_latency: Duration::from_micros(40), ..build_machine_config(seed, 100) }
}

/// Returns after the first change of epoch under load.
pub fn start_load(mut cluster: Cluster) -> Cluster {
    cluster.set_batch_interval(Some(SECOND));
    wait_until(&mut cluster, |cluster| !cluster.get_receipts().is_empty());
    cluster.set_batch_interval(Some(REQUEST_INTERVAL * cluster.get_config().producer_count as u32));
    wait_until(&mut cluster, |cluster| cluster.get_leaders().keys().any(|view| view.epoch.0 > 0));
    cluster
}
