//! The servers that a client may use: which one is current, and the heights that each has shown.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use wildgate_types::Height;

use crate::Error;

/// While its gateway is stalled, a client asks the others for their heights once per interval.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// Omits all before the last `@`, since an unescaped password can have any character.
pub(crate) fn remove_credentials(url: &str) -> String {
    let Some((prefix, address)) = url.rsplit_once('@') else { return url.to_owned() };
    let scheme = ["http://", "https://"].into_iter().find(|scheme| prefix.starts_with(scheme));
    format!("{}{address}", scheme.unwrap_or_default())
}

pub(crate) struct Server {
    pub index: usize,
    /// For messages. See `remove_credentials`.
    pub url: String,
    pub request_url: String,
    /// The highest height in its responses.
    height: AtomicU64,
    /// The highest of those that the app has been shown.
    seen_height: AtomicU64,
}

impl Server {
    pub fn get_height(&self) -> Height {
        Height(self.height.load(Ordering::Relaxed))
    }

    pub fn record_height(&self, height: Height) {
        self.raise_height(height);
        self.seen_height.fetch_max(height.0, Ordering::Relaxed);
    }

    pub fn raise_height(&self, height: Height) {
        self.height.fetch_max(height.0, Ordering::Relaxed);
    }
}

/// Uses one server until it fails. It has at least one.
pub(crate) struct GatewayPool {
    pub servers: Vec<Server>,
    current_index: AtomicUsize,
    last_probe_time: Mutex<Option<Instant>>,
}

impl GatewayPool {
    pub fn new<'a>(url: &'a str, other_urls: impl Iterator<Item = &'a str>) -> Result<Self, Error> {
        let mut servers = Vec::<Server>::new();
        for url in std::iter::once(url).chain(other_urls) {
            if !reqwest::Url::parse(url).is_ok_and(|url| url.scheme() == "http" || url.scheme() == "https") {
                return Err(Error::Url(remove_credentials(url)));
            }
            let url = url.trim_end_matches('/');
            if servers.iter().all(|server| server.request_url != url) {
                servers.push(Server {
                    index: servers.len(),
                    url: remove_credentials(url),
                    request_url: url.to_owned(),
                    height: 0.into(),
                    seen_height: 0.into(),
                });
            }
        }
        Ok(Self { servers, current_index: 0.into(), last_probe_time: None.into() })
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

    /// For a stream of the server at `index` that has ended.
    pub fn leave_server(&self, index: usize) {
        if self.get_current_index() == index {
            self.fail_over(index);
        }
    }

    /// Returns whether the caller should probe the other servers now.
    pub fn claim_probe(&self) -> bool {
        let mut last_time = self.last_probe_time.lock();
        last_time.take_if(|time| time.elapsed() >= PROBE_INTERVAL);
        let is_due = last_time.is_none();
        last_time.get_or_insert_with(Instant::now);
        is_due
    }

    pub fn get_seen_height(&self) -> Height {
        Height(
            self.servers.iter().map(|server| server.seen_height.load(Ordering::Relaxed)).max().unwrap_or(0),
        )
    }

    pub fn get_max_height(&self) -> Height {
        self.servers.iter().map(Server::get_height).max().unwrap_or_default()
    }
}
