//! Sends the uncommitted batches to a new leader, or to its successor ahead of time.

use wildgate_consensus::{Envelope, Now};
use wildgate_types::{Message, Peer};

use super::Producer;
use crate::delivery::Standby;

impl<Reply> Producer<Reply> {
    /// On a slow network, the leader's successor gets the batches too while the turn is likely to end. Its connection is
    /// then past slow start, and the handover has no backlog.
    pub(super) fn update_standby(&mut self, now: Now) {
        let is_needed = self.monitor.is_network_slow()
            && self.stream.get_oldest().is_some_and(|oldest| {
                self.light_client.has_outgoing_leader() || self.monitor.is_turn_at_risk(now.elapsed, oldest)
            });
        let successor =
            is_needed.then(|| self.light_client.compute_successor()).flatten().filter(|&successor| {
                Some(successor) != self.light_client.get_leader() && !self.poller.is_disconnected(successor)
            });
        if successor == self.delivery.standby.map(|standby| standby.validator) {
            return;
        }
        self.delivery.standby = successor.map(|validator| Standby { validator, start_time: now.elapsed });
        if let Some(successor) = successor {
            self.output.messages.extend(self.stream.list_in_flight().map(|sent| Envelope {
                recipients: vec![Peer::Validator(successor)],
                message: Message::Batch(sent.batch.clone()),
            }));
        }
    }

    pub(super) fn resend_batches(&mut self, now: Now) {
        self.send_handover(now, false);
    }

    /// With `has_batches`, the leader has received them as the standby.
    pub(super) fn send_handover(&mut self, now: Now, has_batches: bool) {
        let recipients: Vec<_> = self.light_client.get_leader().into_iter().map(Peer::Validator).collect();
        let batches = self.stream.list_in_flight().filter(|_| !has_batches).map(|sent| &sent.batch);
        for message in self.delivery.build_handover(now.elapsed, batches, self.light_client.get_sync_info()) {
            self.counters.batches_resent += u64::from(matches!(message, Message::Batch(_)));
            self.output.messages.push(Envelope { recipients: recipients.clone(), message });
        }
    }
}
