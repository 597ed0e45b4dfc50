//! The height up to which the gateways of a network may have issued receipts.

use std::path::Path;
use std::time::Duration;

use tokio::task::JoinSet;
use wildgate_api::Status;
use wildgate_control::control_client::{create_instance_client, wait_for_lookup};
use wildgate_control::{DataDir, NetworkDescriptor};
use wildgate_types::Height;

use crate::confirmations::read_history;

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the logs may lag behind a receipt. A gateway normally writes its own every 250 ms.
pub(crate) const PROOF_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(crate) struct GatewayHeights {
    /// Of the gateways that have answered.
    pub max_height: Height,
    /// Whether every gateway has answered or was stopped with its network.
    pub is_complete: bool,
}

pub(crate) fn fetch_gateway_heights(
    data_dir: &Path,
    descriptor: &NetworkDescriptor,
) -> anyhow::Result<GatewayHeights> {
    let is_local =
        descriptor.gateways.iter().chain(&descriptor.validators).all(|node| node.data_dir.is_some());
    let history = read_history(&DataDir::new(data_dir)?)?;
    // Release 0.1.0 stored neither the last proofs nor the confirmations when it stopped.
    let has_last_receipts =
        !history.was_ready || history.has_durable_proofs || !history.confirmed_blocks.is_empty();
    let is_stopped =
        is_local && descriptor.supervisor_pid.is_none() && !history.lacks_clean_stop && has_last_receipts;
    if is_stopped || NetworkDescriptor::read_running(data_dir).is_err() {
        return Ok(GatewayHeights { max_height: Height(0), is_complete: is_stopped });
    }
    let http = create_instance_client(descriptor.instance_id.as_deref())?;
    let requests = descriptor.gateways.iter().map(|gateway| {
        let request = http.get(format!("{}/v1/status", gateway.url)).timeout(STATUS_TIMEOUT);
        let url = gateway.url.clone();
        async move {
            wait_for_lookup(&url).await?;
            anyhow::Ok(request.send().await?.json::<Status>().await?)
        }
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let statuses = runtime.block_on(async { JoinSet::from_iter(requests).join_all().await });
    let own_statuses =
        statuses.into_iter().flatten().filter(|status| status.network_id == descriptor.network_id);
    let heights: Vec<_> = own_statuses.map(|status| status.committed_height).collect();
    Ok(GatewayHeights {
        is_complete: heights.len() == descriptor.gateways.len(),
        max_height: heights.into_iter().max().unwrap_or_default(),
    })
}
