//! The servers that a client may use: which one is current, and the heights that each has shown.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use reqwest::Response;
use wildgate_node::INSTANCE_HEADER;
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
}

/// Where a response came from. Only the heights of one network instance are comparable.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Source {
    pub server_index: usize,
    pub instance_id: Arc<str>,
}

/// The highest height of each source.
#[derive(Clone, Default)]
pub(crate) struct Heights(HashMap<Source, Height>);

impl Heights {
    fn raise_height(&mut self, source: &Source, height: Height) {
        let previous = self.0.entry(source.clone()).or_default();
        *previous = height.max(*previous);
    }

    pub fn get_max_height(&self, instance_id: &str) -> Height {
        let entries = self.0.iter().filter(|(source, _)| *source.instance_id == *instance_id);
        entries.map(|(_, height)| *height).max().unwrap_or_default()
    }
}

pub(crate) fn parse_instance_id(response: &Response) -> Option<&str> {
    response.headers().get(INSTANCE_HEADER)?.to_str().ok()
}

/// Uses one server until it fails. It has at least one.
pub(crate) struct GatewayPool {
    pub servers: Vec<Server>,
    current_index: AtomicUsize,
    last_probe_time: Mutex<Option<Instant>>,
    /// Of the latest response that has named one.
    instance_id: Mutex<Arc<str>>,
    /// Of the latest successful response, if it has named one.
    named_instance_id: Mutex<Option<Arc<str>>>,
    /// Of all responses.
    heights: Mutex<Heights>,
    /// Those that the app has been shown.
    seen_heights: Mutex<Heights>,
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
                });
            }
        }
        Ok(Self {
            servers,
            current_index: 0.into(),
            last_probe_time: None.into(),
            instance_id: Mutex::default(),
            named_instance_id: Mutex::default(),
            heights: Mutex::default(),
            seen_heights: Mutex::default(),
        })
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

    /// The source that the next response of `server` is expected to have.
    pub fn predict_source(&self, server: &Server) -> Source {
        Source { server_index: server.index, instance_id: self.instance_id.lock().clone() }
    }

    pub fn identify_source(&self, server: &Server, response: &Response) -> Source {
        let mut instance_id = self.instance_id.lock();
        let header = parse_instance_id(response);
        if let Some(new_id) = header.filter(|id| **id != **instance_id) {
            *instance_id = new_id.into();
        }
        if response.status().is_success() {
            *self.named_instance_id.lock() = header.map(|_| instance_id.clone());
        }
        Source { server_index: server.index, instance_id: instance_id.clone() }
    }

    pub fn get_named_instance_id(&self) -> Option<Arc<str>> {
        self.named_instance_id.lock().clone()
    }

    pub fn get_height(&self, source: &Source) -> Height {
        self.heights.lock().0.get(source).copied().unwrap_or_default()
    }

    pub fn copy_heights(&self) -> Heights {
        self.heights.lock().clone()
    }

    pub fn record_height(&self, source: &Source, height: Height) {
        self.raise_height(source, height);
        self.seen_heights.lock().raise_height(source, height);
    }

    /// No later read from the instance of `source` is below `height`.
    pub fn raise_height(&self, source: &Source, height: Height) {
        self.heights.lock().raise_height(source, height);
    }

    pub fn get_seen_height(&self) -> Height {
        self.seen_heights.lock().get_max_height(&self.instance_id.lock())
    }
}
