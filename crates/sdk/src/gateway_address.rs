//! Finds the gateway of a network that was reached through its control API, whose ports a container engine may map.

use std::time::Duration;

use anyhow::anyhow;
use reqwest::{Method, RequestBuilder};
use wildgate_control::NetworkDescriptor;
use wildgate_types::Digest;

use crate::endpoint::{HttpEndpoint, fetch_json, send_request};
use crate::network::read_variable;
use crate::{Error, Status};

/// Above the timeout of a connection, so that an address which drops packets is an error.
const PROBE_TIMEOUT: Duration = Duration::from_secs(6);

fn build_probe(endpoint: &HttpEndpoint, path: &str) -> RequestBuilder {
    endpoint.build_request(endpoint.pool.get_current(), Method::GET, path).timeout(PROBE_TIMEOUT)
}

async fn probe_gateway(gateway: &HttpEndpoint, network_id: Digest) -> Result<(), Error> {
    // Unlike `/v1/status`, no request fault selects this route.
    match fetch_json::<Status>(build_probe(gateway, "/readyz")).await {
        Ok(status) if status.network_id != network_id => {
            return Err(anyhow!("the server does not report network_id {network_id}").into());
        }
        Err(error) if error.get_status() != Some(503) => return Err(error),
        // A node that is not ready may be a validator too.
        _ => {}
    }
    match send_request(build_probe(gateway, "/v1/evidence")).await {
        Ok(_) => Err(anyhow!("the server is a validator").into()),
        Err(_) => Ok(()),
    }
}

/// Replaces the descriptor's `gateway_url` with the given one or with `WILDGATE_URL`, and fails unless this network's
/// gateway is at that address. A gateway that is down under a fault still accepts connections, and passes.
pub async fn locate_gateway(
    descriptor: &mut NetworkDescriptor,
    gateway_url: Option<&str>,
) -> Result<(), Error> {
    // Inside `wildgate run`, the variable names the gateway of that run.
    let default_url =
        || read_variable("WILDGATE_URL").filter(|_| read_variable("WILDGATE_DATA_DIR").is_none());
    if let Some(url) = gateway_url.map(String::from).or_else(default_url) {
        descriptor.gateway_url = url.trim_end_matches('/').into();
    }
    let mut gateway = HttpEndpoint::new(&descriptor.gateway_url)?;
    gateway.instance_id = descriptor.instance_id.as_deref().map(Into::into);
    match probe_gateway(&gateway, descriptor.network_id).await {
        // One of several machines may be down.
        Err(error)
            if !error.is_retryable() || (error.is_connect_error() && descriptor.machines.len() == 1) =>
        {
            let message = format!(
                "the network's gateway is not at {}; if its port is published under another number, \
                 set WILDGATE_URL to that address",
                crate::gateways::remove_credentials(&descriptor.gateway_url)
            );
            Err(anyhow::Error::from(error).context(message).into())
        }
        _ => Ok(()),
    }
}
