//! A producer's side of the write lease: taking it, losing it, and following the commits of its holder.

use std::time::Duration;

use wildgate_beacon::DrawGate;
use wildgate_consensus::Now;
use wildgate_types::Height;

use super::Producer;
use crate::share::compute_producer_spacing;
use crate::{LeaseState, QueueAccess};

/// The leader pushes a commit to all producers at once, so one that has not arrived after this time is withheld or lost.
const AWAITED_COMMIT_TIMEOUT: Duration = Duration::from_millis(50);
const AWAITED_POLL_INTERVAL: Duration = Duration::from_millis(250);

impl<Reply> Producer<Reply> {
    /// The lease, and the batches of its tenure.
    pub(super) fn describe_lease(&self) -> (LeaseState, u64) {
        let Some((holder, next)) = self.light_client.get_chain().find_lease_holder() else {
            return (LeaseState::Vacant, 0);
        };
        let lease = match holder == self.producer {
            true if self.stream.holds_lease() => LeaseState::Own { generation: next.generation },
            true => LeaseState::Vacant,
            false => LeaseState::Foreign { holder, generation: next.generation },
        };
        (lease, next.sequence)
    }

    /// Call it after the stream has seen each new block of the chain. `update_lease` then empties the queue.
    pub(super) fn detect_revocation(&mut self) {
        let chain = self.light_client.get_chain();
        if self.stream.holds_lease() && !chain.get_cursor(self.producer).holds_lease {
            self.beacon.discard_headers(chain.get_ledger(), self.stream.revoke_lease());
            self.batcher.discard_writes();
        }
    }

    /// Must precede each `take_batch` of `queue`, so that no write of one tenure is sent in a later generation.
    pub(super) fn update_lease(&mut self, now: Now, queue: &mut impl QueueAccess<Reply>) {
        let cursor = self.light_client.get_chain().get_cursor(self.producer);
        let generation = self.stream.holds_lease().then_some(cursor.next.generation);
        let mut queue = queue.lock_queue();
        if queue.lease_generation != generation {
            if std::mem::replace(&mut queue.lease_generation, generation).is_some() {
                queue.discard_writes();
                // Only the discarded draws have closed the rounds above the chain's.
                queue.gate = DrawGate::new(self.get_ledger(), now.unix_ms);
            }
            // The holder writes for all gateways, so it has a full share.
            let spacing = match generation {
                Some(_) => Duration::ZERO,
                None => compute_producer_spacing(self.producer, self.batcher.pacer.min_block_interval),
            };
            (self.batcher.spacing, self.monitor.spacing) = (spacing, spacing);
        }
        let is_requested = std::mem::take(&mut queue.is_lease_requested);
        drop(queue);
        if is_requested {
            self.stream.request_lease();
            self.follow_leader(now);
        }
    }

    /// Verifies a deferred report, and polls validators if that does not reach `awaited_height`.
    pub(super) fn fetch_awaited_commit(&mut self, now: Now, awaited_height: Height) {
        if self.get_height() < awaited_height {
            self.verify_deferred_report(now);
        }
        if self.get_height() >= awaited_height {
            self.awaited_poll_time = None;
        } else if *self.awaited_poll_time.get_or_insert(now.elapsed + AWAITED_COMMIT_TIMEOUT) <= now.elapsed {
            let validators = self.poller.select_validators(now.elapsed);
            self.request_progress(validators);
            self.awaited_poll_time = Some(now.elapsed + AWAITED_POLL_INTERVAL);
        }
    }
}
