//! Selects the gateway that a client command talks to.

use anyhow::Result;
use wildgate_control::ControlClient;
use wildgate_control::access::{WRITE_TOKEN_VARIABLE, read_token_variable};
use wildgate_sdk::{Client, Error, locate_gateway};

use crate::arguments::TargetArguments;

#[derive(clap::Args)]
pub struct GatewayArguments {
    /// The URL of a gateway, or of a validator for reads [default: the first gateway in the data directory]
    #[arg(long)]
    url: Option<String>,
    /// The write token of the gateway at --url [default: WILDGATE_WRITE_TOKEN]
    #[arg(long, env = "WILDGATE_TOKEN", hide_env_values = true)]
    token: Option<String>,
    #[command(flatten)]
    target: TargetArguments,
}

fn create_client(url: &str, write_token: Option<String>) -> Result<Client> {
    let client = Client::new(url)?;
    Ok(if let Some(token) = write_token { client.with_token(&token) } else { client })
}

impl GatewayArguments {
    /// Fails at once, not after the retry timeout, if nothing serves the address.
    pub async fn connect_client(&self) -> Result<Client> {
        let Some(url) = &self.url else {
            let mut descriptor = self.target.find_network().await?;
            ControlClient::attach(&mut descriptor).await?;
            if self.target.get_control_url().is_some() {
                locate_gateway(&mut descriptor, None).await?;
            }
            let client = create_client(&descriptor.gateway_url, descriptor.write_token)?;
            // With every request, because the port can pass to another network while the command runs.
            return Ok(if let Some(id) = &descriptor.instance_id {
                client.with_instance_id(id)
            } else {
                client
            });
        };
        let token = self.token.clone().or(read_token_variable(WRITE_TOKEN_VARIABLE)?);
        let client = create_client(url, token)?;
        match client.clone().with_retry_timeout(std::time::Duration::from_secs(2)).get_status().await {
            Err(error) if !is_gateway_unavailable(&error) => Err(error.into()),
            _ => Ok(client),
        }
    }
}

/// A gateway that is down under a fault, or refuses requests for now, still accepts connections.
fn is_gateway_unavailable(error: &Error) -> bool {
    let Error::RetryTimeout { source, .. } = error else { return false };
    !matches!(&**source, Error::Transport(cause) if cause.is_connect())
}
