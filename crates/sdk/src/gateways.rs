//! The servers that a client may use: which one is current, and the heights that each has shown.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use wildgate_types::Height;

use crate::Error;

pub(crate) struct Server {
    pub index: usize,
    pub url: String,
    /// The highest height in its responses.
    height: AtomicU64,
}

impl Server {
    pub fn get_height(&self) -> Height {
        Height(self.height.load(Ordering::Relaxed))
    }

    pub fn record_height(&self, height: Height) {
        self.height.fetch_max(height.0, Ordering::Relaxed);
    }
}

/// Uses one server until it fails. It has at least one.
pub(crate) struct GatewayPool {
    pub servers: Vec<Server>,
    current_index: AtomicUsize,
}

impl GatewayPool {
    pub fn new<'a>(url: &'a str, other_urls: impl Iterator<Item = &'a str>) -> Result<Self, Error> {
        let mut servers = Vec::<Server>::new();
        for url in std::iter::once(url).chain(other_urls) {
            if !reqwest::Url::parse(url).is_ok_and(|url| url.scheme() == "http" || url.scheme() == "https") {
                return Err(Error::Url(url.to_owned()));
            }
            let url = url.trim_end_matches('/');
            if servers.iter().all(|server| server.url != url) {
                servers.push(Server { index: servers.len(), url: url.to_owned(), height: 0.into() });
            }
        }
        Ok(Self { servers, current_index: 0.into() })
    }

    pub fn get_current_index(&self) -> usize {
        self.current_index.load(Ordering::Relaxed)
    }

    pub fn get_current(&self) -> &Server {
        &self.servers[self.get_current_index()]
    }

    /// Makes the server after `failed_index` the current one, and returns its index.
    pub fn fail_over(&self, failed_index: usize) -> usize {
        let index = (failed_index + 1) % self.servers.len();
        self.current_index.store(index, Ordering::Relaxed);
        index
    }

    pub fn get_seen_height(&self) -> Height {
        self.servers.iter().map(Server::get_height).max().unwrap_or_default()
    }
}
