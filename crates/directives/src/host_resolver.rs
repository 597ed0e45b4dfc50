//! Resolves host names for all connections of a process, so that a slow nameserver delays only a host's first one.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, ToSocketAddrs};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

/// A caller waits this long for a lookup if an earlier one has succeeded.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
struct HostState {
    /// From the latest lookup that succeeded.
    addresses: Vec<IpAddr>,
    /// Of the latest lookup that failed.
    error: String,
    is_lookup_running: bool,
}

/// Callers share one lookup per host, whose result is kept even if all of them have timed out. While a lookup is slow or
/// fails, they get the previous addresses.
pub async fn resolve_host(host: &str) -> io::Result<Vec<IpAddr>> {
    static HOSTS: Mutex<BTreeMap<String, watch::Sender<HostState>>> = Mutex::new(BTreeMap::new());
    if let Ok(address) = host.trim_matches(['[', ']']).parse() {
        return Ok(vec![address]);
    }
    let state =
        HOSTS.lock().unwrap_or_else(PoisonError::into_inner).entry(host.to_owned()).or_default().clone();
    let name = host.to_owned();
    let look_up = move || Ok((name, 0).to_socket_addrs()?.map(|address| address.ip()).collect());
    let result = refresh_addresses(state, look_up).await;
    result.map_err(|error| io::Error::other(format!("cannot resolve {host}: {error}")))
}

async fn refresh_addresses(
    state: watch::Sender<HostState>,
    look_up: impl FnOnce() -> io::Result<Vec<IpAddr>> + Send + 'static,
) -> Result<Vec<IpAddr>, String> {
    let (mut receiver, mut is_new) = (state.subscribe(), false);
    // Only the end of a lookup notifies `receiver`.
    state.send_if_modified(|state| {
        is_new = !std::mem::replace(&mut state.is_lookup_running, true);
        false
    });
    if is_new {
        // The runtime would wait for a blocking task at the process's exit.
        let shared = state.clone();
        if let Err(error) = std::thread::Builder::new().spawn(move || finish_lookup(&shared, look_up())) {
            finish_lookup(&state, Err(error));
        }
    }
    if state.borrow().addresses.is_empty() {
        _ = receiver.changed().await;
    } else if is_new {
        _ = timeout(REFRESH_TIMEOUT, receiver.changed()).await;
    }
    let HostState { addresses, error, .. } = &*state.borrow();
    if addresses.is_empty() { Err(error.clone()) } else { Ok(addresses.clone()) }
}

fn finish_lookup(state: &watch::Sender<HostState>, result: io::Result<Vec<IpAddr>>) {
    state.send_modify(|state| {
        state.is_lookup_running = false;
        match result {
            Ok(addresses) => state.addresses = addresses,
            Err(error) => state.error = error.to_string(),
        }
    });
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn late_result_is_kept_and_outlasts_slow_and_failed_lookups() {
        let (state, expected) =
            (watch::Sender::<HostState>::default(), vec![IpAddr::from(Ipv6Addr::LOCALHOST)]);
        let fail_lookup = || Err(io::Error::other("no answer"));
        assert_eq!(refresh_addresses(state.clone(), fail_lookup).await, Err("no answer".to_owned()));

        let (sender, receiver) = mpsc::channel();
        let lookup = refresh_addresses(state.clone(), move || Ok(receiver.recv().unwrap()));
        assert!(timeout(Duration::from_millis(1), lookup).await.is_err());
        sender.send(expected.clone()).unwrap();
        for _ in 0..2 {
            assert_eq!(refresh_addresses(state.clone(), fail_lookup).await.unwrap(), expected);
        }

        let (_sender, receiver) = mpsc::channel();
        let block_lookup = move || receiver.recv().map_err(io::Error::other);
        assert_eq!(refresh_addresses(state, block_lookup).await.unwrap(), expected);
    }
}
