//! Finds the gateway of a network that was reached through its control API, whose ports a container engine may map.

use std::time::Duration;

use reqwest::Method;
use wildgate_control::NetworkDescriptor;
use wildgate_types::Genesis;

use crate::Error;
use crate::endpoint::{HttpEndpoint, fetch_json};
use crate::network::read_variable;

/// Above the timeout of a connection, so that an address which drops packets is an error.
const PROBE_TIMEOUT: Duration = Duration::from_secs(6);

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
    // One of several machines may be down.
    if descriptor.machines.len() > 1 {
        return Ok(());
    }
    let mut gateway = HttpEndpoint::new(&descriptor.gateway_url)?;
    gateway.instance_id = descriptor.instance_id.as_deref().map(Into::into);
    let request = gateway.build_request(Method::GET, "/v1/genesis").timeout(PROBE_TIMEOUT);
    match fetch_json::<Genesis>(request).await {
        Err(error)
            if !error.is_retryable() || matches!(&error, Error::Transport(cause) if cause.is_connect()) =>
        {
            let message = format!(
                "the network's gateway is not at {}; if its port is published under another number, \
                 set WILDGATE_URL to that address",
                gateway.url
            );
            Err(anyhow::Error::from(error).context(message).into())
        }
        _ => Ok(()),
    }
}
