//! Closes the unused connections between validators that have no mesh. Each leader connects to all validators, so
//! the connections would otherwise accumulate to a mesh.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use wildgate_types::Peer;

use crate::endpoint::Endpoint;
use crate::poller::Notice;

const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A link is closed at this many consecutive checks without traffic.
const CLOSE_CHECK_COUNT: u32 = 7;
/// A held link gets a keepalive at this many, well before its peer would close the link.
const KEEPALIVE_CHECK_COUNT: u32 = 3;

pub(crate) async fn schedule_idle_checks(endpoint: Arc<Endpoint>) {
    loop {
        tokio::time::sleep(IDLE_CHECK_INTERVAL).await;
        endpoint.send_notice(Notice::IdleCheck).await;
    }
}

/// Only the poller may call this.
pub(crate) fn check_idle_links(endpoint: &Endpoint) {
    for link in endpoint.links.iter().filter(|link| matches!(link.peer, Peer::Validator(_))) {
        if link.idle_check_count.fetch_add(1, Ordering::Relaxed) + 1 >= CLOSE_CHECK_COUNT
            && !link.is_held.load(Ordering::Relaxed)
        {
            link.close_connections();
        }
    }
    send_keepalives(endpoint);
}

pub(crate) fn send_keepalives(endpoint: &Endpoint) {
    for link in endpoint.links.iter().filter(|link| link.is_held.load(Ordering::Relaxed)) {
        if link.idle_check_count.load(Ordering::Relaxed) >= KEEPALIVE_CHECK_COUNT {
            link.send_keepalive();
        }
    }
}
