//! The settings that all HTTP clients of a network share.

use std::net::SocketAddr;

use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::redirect;
use wildgate_directives::resolve_host;
use wildgate_trace::INTERNAL_USER_AGENT;

/// Keeps the result of a lookup that outlasts a request's timeout, so that the next request succeeds.
struct HostResolver;

impl Resolve for HostResolver {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let addresses = resolve_host(name.as_str()).await?;
            Ok(Box::new(addresses.into_iter().map(|address| SocketAddr::new(address, 0))) as Addrs)
        })
    }
}

/// For requests to a network's own processes. A redirect could turn a request into a successful `GET`.
pub fn build_http_client() -> reqwest::ClientBuilder {
    reqwest::Client::builder()
        .user_agent(INTERNAL_USER_AGENT)
        .no_proxy()
        .dns_resolver(std::sync::Arc::new(HostResolver))
        .redirect(redirect::Policy::none())
}
