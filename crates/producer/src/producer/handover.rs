//! Sends the uncommitted batches to a new leader, or to its successor ahead of time, or through another validator.

use std::time::Duration;

use wildgate_consensus::{Envelope, Now};
use wildgate_types::{Message, Peer, ValidatorIndex, View};

use super::Producer;
use crate::delivery::Standby;
use crate::transfer::UPLOAD_IDLE_TIMEOUT;
use crate::window::FIRST_BLOCK_BYTES;

impl<Reply> Producer<Reply> {
    /// Call before `handle_timer`, and after sending batches.
    /// `count_unsent_bytes` gives the bytes for a peer that have not left this machine.
    pub fn sample_upload(&mut self, now: Now, mut count_unsent_bytes: impl FnMut(Peer) -> usize) {
        let Some((_, leader)) = self.monitor.get_view_and_leader().filter(|_| self.has_uncommitted_batch())
        else {
            return;
        };
        let unsent_bytes = count_unsent_bytes(leader.into());
        // A deadline allows for a block interval between a batch's first record and its departure.
        let start_time = now.elapsed.saturating_sub(self.monitor.get_block_interval());
        let oldest_bytes = self.stream.postpone_unsent_batches(unsent_bytes, start_time);
        let forwarded_bytes =
            self.delivery.forwarder.map_or(0, |forwarder| count_unsent_bytes(forwarder.into()));
        self.delivery.record_unsent_bytes(now.elapsed, unsent_bytes + forwarded_bytes);
        self.monitor.transfer.record_unsent_bytes(now.elapsed, oldest_bytes);
    }

    /// Sends in the order of the new leader's first proposal, and so stays ahead of it. A follower that saw the certificate
    /// in that proposal first would have to verify it.
    pub(super) fn broadcast_timeout_certificate(&mut self, message: Message) {
        let view = self.light_client.get_view();
        let Some(schedule) = self.light_client.get_chain().compute_schedule(view.epoch) else {
            return self.broadcast_message(message);
        };
        let recipients = schedule.list_successors(view.attempt).into_iter().map(Peer::Validator).collect();
        self.output.messages.push(Envelope { recipients, message });
    }

    /// Selects the batches for the first block of `view`. With `has_batches`, its leader has been the standby.
    pub(super) fn start_delivery(&mut self, view: View, has_batches: bool) {
        // The forwarder may be the standby, whose queued batches must stay.
        self.output.former_leaders.extend(self.delivery.forwarder.take().filter(|_| !has_batches));
        if view.attempt > 0 {
            self.delivery.window.record_failed_view();
        }
        let delivered = self.stream.list_delivered();
        let first_bytes = if has_batches {
            delivered.map(|sent| sent.weighted_bytes).sum()
        } else {
            let certified = delivered.filter(|sent| self.delivery.is_certified(&sent.batch));
            certified.map(|sent| sent.weighted_bytes).sum::<usize>() + FIRST_BLOCK_BYTES
        };
        self.stream.record_handover(first_bytes, self.delivery.window.get_byte_count());
    }

    /// Sends the leader and the standby the batches that the window now admits.
    pub(super) fn deliver_batches(&mut self, now: Now) {
        let start_time = now.elapsed.saturating_sub(self.monitor.get_block_interval());
        for batch in self.stream.deliver_batches(self.delivery.window.get_byte_count(), start_time) {
            self.output.messages.extend(self.delivery.build_forwarded_envelope(&batch));
            let standby = self.delivery.standby.map(|standby| standby.validator);
            let recipients = self.light_client.get_leader().into_iter().chain(standby);
            let recipients = recipients.map(Peer::Validator).collect();
            self.output.messages.push(Envelope { recipients, message: Message::Batch(batch) });
        }
    }

    /// Before a handover that may take long: the validators must allow for it, and the leader must start its view meanwhile.
    pub(super) fn announce_transfer(&mut self, now: Now, leader: ValidatorIndex) {
        self.update_transfer_notice(now);
        if self.monitor.transfer.announcer.get_repeat_time().is_some() {
            let message = Message::SyncInfo(self.light_client.get_sync_info().clone());
            self.output.messages.push(Envelope { recipients: vec![leader.into()], message });
        }
    }

    /// Sends the `TransferNotice` that is due, if any. A timeout within the block interval needs none.
    pub(super) fn update_transfer_notice(&mut self, now: Now) {
        let timeout = self.monitor.transfer.get_timeout();
        let timeout = if timeout > self.monitor.get_block_interval() { timeout } else { Duration::ZERO };
        let has_unsent_bytes = self.has_uncommitted_batch() && self.delivery.has_unsent_bytes();
        let announcer = &mut self.monitor.transfer.announcer;
        if let Some(timeout) = announcer.poll_notice(now.elapsed, timeout, has_unsent_bytes) {
            let timeout_ms = timeout.as_millis().try_into().unwrap_or(u32::MAX);
            self.broadcast_message(Message::TransferNotice { timeout_ms });
        }
    }

    /// The leader's successor gets the batches too while the view is likely to end, so that it can propose at once. On a slow
    /// network that starts early, to take its connection past slow start. A link on which uploads take long has no room
    /// for that copy, and neither has a machine with a backlog.
    fn is_standby_needed(&self, now: Now) -> bool {
        let Some(oldest) = self.stream.get_oldest() else { return false };
        let is_view_ending = if self.monitor.is_network_slow() {
            self.light_client.is_handover_near() || self.monitor.is_view_at_risk(now.elapsed, oldest)
        } else {
            self.monitor.is_view_ending()
                && (self.delivery.standby.is_some() || !self.delivery.has_unsent_bytes())
                && self.stream.sum_in_flight_bytes() <= FIRST_BLOCK_BYTES
        };
        is_view_ending && self.monitor.transfer.get_timeout() < UPLOAD_IDLE_TIMEOUT
    }

    pub(super) fn update_standby(&mut self, now: Now) {
        let is_needed = self.is_standby_needed(now);
        let successor =
            is_needed.then(|| self.light_client.compute_successor()).flatten().filter(|&successor| {
                Some(successor) != self.light_client.get_leader() && !self.poller.is_disconnected(successor)
            });
        if successor == self.delivery.standby.map(|standby| standby.validator) {
            return;
        }
        self.output.former_leaders.extend(self.delivery.standby.map(|standby| standby.validator));
        self.delivery.standby = successor.map(|validator| Standby { validator, start_time: now.elapsed });
        if let Some(successor) = successor {
            self.output.messages.extend(self.stream.list_delivered().map(|sent| Envelope {
                recipients: vec![Peer::Validator(successor)],
                message: Message::Batch(sent.batch.clone()),
            }));
        }
    }

    pub(super) fn resend_batches(&mut self, now: Now) {
        self.send_handover(now, false);
    }

    /// A leader that this producer does not reach can be deposed only by a quorum of the others. Without one it keeps its
    /// view, so it gets the batches through a validator that answers probes. Each call selects the next such validator.
    pub(super) fn forward_batches(&mut self) {
        let Some((view, leader)) = self.monitor.get_view_and_leader() else { return };
        let Some(schedule) = self.light_client.get_chain().compute_schedule(view.epoch) else { return };
        // Without a commit since the last call the leader may have failed, and a second copy would only fill the uplink.
        if self.delivery.forwarding_height.replace(self.get_height()) == Some(self.get_height()) {
            self.delivery.forwarder = None;
            return;
        }
        let forwarders = self.monitor.list_forwarders(leader, schedule.list_successors(view.attempt));
        let index = self.delivery.forwarder_count.checked_rem(forwarders.len());
        self.delivery.forwarder = index.map(|index| forwarders[index]);
        self.delivery.forwarder_count += 1;
        let batches = self.stream.list_delivered();
        self.output
            .messages
            .extend(batches.filter_map(|sent| self.delivery.build_forwarded_envelope(&sent.batch)));
    }

    /// With `has_batches`, the leader has received them as the standby.
    pub(super) fn send_handover(&mut self, now: Now, has_batches: bool) {
        let recipients: Vec<_> = self.light_client.get_leader().into_iter().map(Peer::Validator).collect();
        let batches = self.stream.list_delivered().filter(|_| !has_batches).map(|sent| &sent.batch);
        for message in self.delivery.build_handover(now.elapsed, batches, self.light_client.get_sync_info()) {
            self.counters.batches_resent += u64::from(matches!(message, Message::Batch(_)));
            self.output.messages.push(Envelope { recipients: recipients.clone(), message });
        }
    }
}
