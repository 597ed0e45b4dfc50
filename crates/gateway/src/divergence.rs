//! Recognizes a local log from a copy of the network that has another history. No commit extends it, so the fence
//! would never complete.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use wildgate_api::{HeightPage, Status};
use wildgate_client::ProducerPhase;
use wildgate_storage::LOG_FILE_NAME;
use wildgate_types::History;

use crate::state::Gateway;

/// A fence that takes less than this needs no check.
const START_DELAY: Duration = Duration::from_secs(2);
const QUERY_INTERVAL: Duration = Duration::from_millis(200);
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

/// Whether the validator at `address` states another block for the highest height that both have.
async fn fetch_disagreement(gateway: &Gateway, http: &reqwest::Client, address: &str) -> Option<bool> {
    let send_request = |path: &str| http.get(format!("http://{address}/v1/{path}")).send();
    let status: Status = send_request("status").await.ok()?.json().await.ok()?;
    let height = status.committed_height.min(gateway.chain_index.get_committed_height());
    let page: HeightPage =
        send_request(&format!("heights?from={height}&limit=1")).await.ok()?.json().await.ok()?;
    let is_same_network = status.network_id == gateway.chain_index.get_committee().get_network_id();
    Some(is_same_network && page.heights.first()?.hash != gateway.log.read_block(height)?.compute_hash())
}

/// Returns only once more validators disagree with the local log than can be hostile. The log is kept, since it may
/// have the only copy of the other history's records.
pub(crate) async fn detect_divergence(
    gateway: Arc<Gateway>,
    validator_addresses: Vec<String>,
) -> anyhow::Result<()> {
    sleep(START_DELAY).await;
    let http = crate::build_http_client().timeout(QUERY_TIMEOUT).pool_max_idle_per_host(0).build()?;
    let fault_limit = validator_addresses.len() - gateway.chain_index.get_committee().get_quorum();
    let mut disagreeing = BTreeSet::new();
    for address in validator_addresses.iter().cycle() {
        if gateway.client.get_status().phase != ProducerPhase::Fencing {
            break;
        }
        if !(fetch_disagreement(&gateway, &http, address).await == Some(true) && disagreeing.insert(address))
        {
            sleep(QUERY_INTERVAL).await;
        }
        anyhow::ensure!(
            disagreeing.len() <= fault_limit,
            "its {LOG_FILE_NAME} has another history than {} validators, as that of a copy of this network would; restore \
             the directory of gateway {}, or delete it so that the gateway fetches the log",
            disagreeing.len(),
            gateway.producer
        );
    }
    std::future::pending().await
}
