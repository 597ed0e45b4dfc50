//! The bounds that an origin, a relay and a member share.

use std::collections::VecDeque;

/// Each keeps the state of this many of an origin's latest broadcasts.
pub(crate) const OPEN_BROADCAST_COUNT: usize = 16;
/// It admits a refusal with a few blocks. A member could use up its relay's rate limit with larger replies.
pub(crate) const MAX_REPLY_BYTES: usize = 4 << 10;
/// What encryption adds to a message.
pub(crate) const TAG_BYTES: usize = 16;

/// Drops the oldest element if `queue` has `max_count`.
pub(crate) fn push_bounded<T>(queue: &mut VecDeque<T>, max_count: usize, element: T) {
    if queue.len() == max_count {
        queue.pop_front();
    }
    queue.push_back(element);
}
