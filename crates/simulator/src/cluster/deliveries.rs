//! Takes a message from its arrival to its recipient's inbox, through the link faults and the rate limits.

use std::rc::Rc;
use std::time::Duration;

use wildgate_consensus::Input;
use wildgate_transport::RateLimits;
use wildgate_types::{Message, Peer};

use super::Cluster;
use super::threads::Work;
use crate::ProcessIndex;
use crate::network::ScheduledEvent;
use crate::throttle::Delivery;

impl Cluster {
    pub(super) fn receive_delivery(&mut self, recipient: ProcessIndex, delivery: Delivery) {
        if !self.is_deliverable(delivery.sender, recipient, delivery.send_time, &delivery.message) {
            return;
        }
        let throttle = &mut self.throttles[recipient];
        let has_retry = throttle.has_held_messages();
        match throttle.admit_delivery(self.network.now, self.identities[delivery.sender], delivery) {
            Some(delivery) => self.deliver_message(recipient, delivery),
            None if has_retry => {}
            None => self.schedule_retry(recipient),
        }
    }

    pub(super) fn release_deliveries(&mut self, recipient: ProcessIndex) {
        for delivery in self.throttles[recipient].release_deliveries(self.network.now, &self.identities) {
            self.deliver_message(recipient, delivery);
        }
        if self.throttles[recipient].has_held_messages() {
            self.schedule_retry(recipient);
        }
    }

    fn schedule_retry(&mut self, recipient: ProcessIndex) {
        let time = self.get_time() + RateLimits::RETRY_INTERVAL;
        self.network.schedule_event(time, recipient, ScheduledEvent::ThrottleRetry);
    }

    fn deliver_message(&mut self, recipient: ProcessIndex, Delivery { sender, message, .. }: Delivery) {
        self.record_delivery(sender, recipient, &message);
        self.last_endpoint = recipient;
        let input = Input::Message(self.identities[sender], Rc::unwrap_or_clone(message));
        self.queue_work(recipient, Work::Input(input));
    }

    fn is_deliverable(
        &mut self,
        sender: ProcessIndex,
        recipient: ProcessIndex,
        send_time: Duration,
        message: &Message,
    ) -> bool {
        let (from, to) = (self.identities[sender], self.identities[recipient]);
        // A validator is told when a producer's connection ends, and reads nothing from it afterwards.
        let is_closed = matches!(from, Peer::Producer(index) if !self.producers[index.to_usize()].is_running_since(send_time));
        !is_closed
            && self.network.partition.is_link_open(sender, recipient)
            && self.filter.as_mut().is_none_or(|filter| filter(from, to, message))
    }

    fn record_delivery(&mut self, sender: ProcessIndex, recipient: ProcessIndex, message: &Message) {
        let kind: &str = message.into();
        self.statistics.messages += 1;
        self.extend_digest(self.get_time().as_nanos() as u64 ^ (kind.len() << 56 | sender << 44) as u64);
        self.extend_digest(recipient as u64);
        self.record_trace(format_args!("{sender} -> {recipient} {}", crate::report::Description(message)));
    }
}
