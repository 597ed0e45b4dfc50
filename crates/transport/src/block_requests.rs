//! Limits the repeats of a request for blocks while a response is arriving.
//!
//! The protocol repeats such a request to ever more validators, on timers that cannot see a transfer. On a slow link,
//! each further response would delay the first.

use std::collections::BTreeSet;
use std::time::Duration;

use wildgate_types::{Height, Peer};

/// During a transfer, one further validator is asked each time that the request's age has doubled, within these bounds.
/// So a hostile validator that sends slowly cannot keep the others from being asked.
const MIN_REPEAT_INTERVAL: Duration = Duration::from_millis(500);
const MAX_REPEAT_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct BlockRequests {
    first_height: Height,
    /// The peers that were asked for `first_height`.
    sources: BTreeSet<Peer>,
    /// The latest request at which no response was arriving.
    start_time: Duration,
    repeat_time: Duration,
}

impl BlockRequests {
    /// Returns those of `peers` to which the request for the blocks from `first_height` is sent.
    pub fn select_recipients(
        &mut self,
        now: Duration,
        first_height: Height,
        mut peers: Vec<Peer>,
        is_receiving: impl Fn(Peer) -> bool,
    ) -> Vec<Peer> {
        if std::mem::replace(&mut self.first_height, first_height) != first_height {
            self.sources.clear();
        }
        if self.sources.iter().any(|&source| is_receiving(source)) {
            peers.retain(|&peer| !is_receiving(peer));
            peers.truncate(usize::from(now >= self.repeat_time));
        } else {
            self.start_time = now;
        }
        if !peers.is_empty() {
            self.repeat_time = now + (now - self.start_time).clamp(MIN_REPEAT_INTERVAL, MAX_REPEAT_INTERVAL);
            self.sources.extend(&peers);
        }
        peers
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::ValidatorIndex;

    use super::*;

    /// Asks two new validators every 100 ms for 20 s.
    fn count_requests(get_height: impl Fn(u16) -> u64, is_receiving: impl Fn(Peer) -> bool) -> usize {
        let mut requests = BlockRequests::default();
        let send_request = |step: u16| {
            let peers = [2 * step, 2 * step + 1].map(|index| ValidatorIndex(index).into()).into();
            let now = Duration::from_millis(100) * step.into();
            requests.select_recipients(now, Height(get_height(step)), peers, &is_receiving).len()
        };
        (0..200).map(send_request).sum()
    }

    #[test]
    fn only_repeats_during_a_transfer_are_limited() {
        let is_first = |peer| peer == ValidatorIndex(0).into();
        // The first two, and one at 0.5, 1, 2, 4, 8 and 16 s.
        assert_eq!(count_requests(|_| 1, is_first), 8);
        assert_eq!(count_requests(|_| 1, |_| false), 400);
        assert_eq!(count_requests(|step| u64::from(step) + 1, is_first), 400);
    }
}
