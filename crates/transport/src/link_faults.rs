//! Applies the faults `partition` and `delay` to what a node sends, and ends their effect when they end.

use std::sync::Arc;
use std::time::Duration;

use wildgate_directives::{Delay, LinkFaults};
use wildgate_types::Peer;

use crate::endpoint::Endpoint;
use crate::link::Link;
use crate::poller::Notice;

/// Keeps the release time of a frame within the range of the clock.
const MAX_DELAY: Duration = Duration::from_secs(86_400);

pub(crate) fn is_blocked(faults: &LinkFaults, peer: Peer) -> bool {
    matches!(peer, Peer::Validator(index) if faults.blocked_validators.contains(&index))
}

pub(crate) fn sample_delay(fault: Option<Delay>) -> Duration {
    let Some(Delay { delay, jitter }) = fault else { return Duration::ZERO };
    delay.saturating_add(jitter.mul_f64(rand::random())).min(MAX_DELAY)
}

/// Writes the frames of `link` that a delay holds back, each at its time.
pub(crate) fn ensure_release_timer(endpoint: &Arc<Endpoint>, link: &Link) {
    if link.claim_release_timer() {
        endpoint.spawn_task(release_delayed_frames(endpoint.clone(), link.peer));
    }
}

async fn release_delayed_frames(endpoint: Arc<Endpoint>, peer: Peer) {
    loop {
        let delay_change = endpoint.delay_change.notified();
        let Some(time) = endpoint.links[peer].release_frames() else { return };
        let _ = tokio::time::timeout_at(time.into(), delay_change).await;
    }
}

/// When a delay changes, no queued frame waits longer than under the new one. When a block ends, `Connected`
/// repeats, so that the node resends what the peer has missed.
pub(crate) fn watch_fault_changes(endpoint: Arc<Endpoint>) -> impl Future<Output = ()> {
    let mut faults = endpoint.faults.clone();
    let mut previous = faults.borrow_and_update().links.clone();
    async move {
        while faults.changed().await.is_ok() {
            let current = faults.borrow_and_update().links.clone();
            let max_delay =
                current.delay.map_or(Duration::ZERO, |fault| fault.delay.saturating_add(fault.jitter));
            for link in endpoint.links.iter() {
                link.limit_delays(max_delay);
            }
            endpoint.delay_change.notify_waiters();
            for peer in previous.blocked_validators.into_iter().map(Peer::Validator) {
                if !is_blocked(&current, peer) {
                    endpoint.send_notice(Notice::Unblocked(peer)).await;
                }
            }
            previous = current;
        }
    }
}
