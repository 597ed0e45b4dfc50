//! The height up to which the gateways of a running network may have issued receipts.

use std::path::Path;
use std::time::Duration;

use tokio::task::JoinSet;
use wildgate_api::Status;
use wildgate_control::NetworkDescriptor;
use wildgate_control::control_client::create_http_client;
use wildgate_types::Height;

/// A gateway that does not answer within this time is left out.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

/// Height 0 if the network is stopped, or if no gateway answers.
pub(crate) fn fetch_receipt_height(data_dir: &Path) -> anyhow::Result<Height> {
    let Ok(descriptor) = NetworkDescriptor::read_running(data_dir) else { return Ok(Height(0)) };
    let (http, network_id) = (create_http_client()?, descriptor.network_id);
    let requests = descriptor.gateways.iter().filter(|gateway| gateway.pid.is_some()).map(|gateway| {
        let request = http.get(format!("{}/v1/status", gateway.url)).timeout(STATUS_TIMEOUT);
        async move { request.send().await?.json::<Status>().await }
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let statuses = runtime.block_on(async { JoinSet::from_iter(requests).join_all().await });
    let own_statuses = statuses.into_iter().flatten().filter(|status| status.network_id == network_id);
    Ok(own_statuses.map(|status| status.committed_height).max().unwrap_or_default())
}
