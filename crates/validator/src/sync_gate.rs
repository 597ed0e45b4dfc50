//! Lets the outputs of several inputs share one sync of the log, and holds their messages until then.

use std::time::{Duration, SystemTime};

use wildgate_consensus::{Envelope, Output};

/// The inputs that are ready share one sync, unless they take longer than this.
const MAX_SYNC_DELAY: Duration = Duration::from_millis(1);

/// A sync that an output has asked for.
pub(crate) struct PendingSync {
    request_time: Duration,
    /// May leave only after the sync.
    pub envelopes: Vec<Envelope>,
    /// When the first proposal arrived whose vote waits.
    pub arrival_time: Option<SystemTime>,
}

#[derive(Default)]
pub(crate) struct SyncGate(Option<PendingSync>);

impl SyncGate {
    /// Takes the messages of `output`, and returns those that may leave at once. While a sync is pending none
    /// may: the state machine assumes that it is done, and may put the signatures that it covers in any message.
    pub fn admit_messages(&mut self, now: Duration, output: &mut Output) -> Vec<Envelope> {
        let Output { messages, durable_messages, must_sync, .. } = output;
        if let Some(sync) = &mut self.0 {
            sync.envelopes.append(messages);
            sync.envelopes.append(durable_messages);
        } else if *must_sync {
            let envelopes = std::mem::take(durable_messages);
            self.0 = Some(PendingSync { request_time: now, envelopes, arrival_time: None });
        }
        std::mem::take(messages)
    }

    /// Call after the output for a proposal that arrived at `time`.
    pub fn record_arrival(&mut self, time: Option<SystemTime>) {
        if let Some(sync) = &mut self.0 {
            sync.arrival_time = sync.arrival_time.or(time);
        }
    }

    pub fn is_overdue(&self, read_time: impl FnOnce() -> Duration) -> bool {
        self.0.as_ref().is_some_and(|sync| read_time() > sync.request_time + MAX_SYNC_DELAY)
    }

    pub fn take_sync(&mut self) -> Option<PendingSync> {
        self.0.take()
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::Message;

    use super::*;

    fn create_envelopes(nonces: &[u64]) -> Vec<Envelope> {
        nonces
            .iter()
            .map(|&nonce| Envelope { recipients: Vec::new(), message: Message::StatusRequest { nonce } })
            .collect()
    }

    #[test]
    fn holds_every_later_message_in_order_until_the_sync() {
        let mut gate = SyncGate::default();
        let admit_messages = |gate: &mut SyncGate, immediate: &[u64], durable: &[u64]| {
            let (messages, durable_messages) = (create_envelopes(immediate), create_envelopes(durable));
            let mut output =
                Output { messages, durable_messages, must_sync: !durable.is_empty(), ..Output::default() };
            gate.admit_messages(Duration::ZERO, &mut output)
        };
        assert_eq!(admit_messages(&mut gate, &[1], &[]), create_envelopes(&[1]));
        assert!(gate.take_sync().is_none());
        assert_eq!(admit_messages(&mut gate, &[2], &[3]), create_envelopes(&[2]));
        assert_eq!(admit_messages(&mut gate, &[4], &[]), []);
        assert_eq!(admit_messages(&mut gate, &[5], &[6]), []);
        assert!(!gate.is_overdue(|| MAX_SYNC_DELAY) && gate.is_overdue(|| 2 * MAX_SYNC_DELAY));
        assert_eq!(gate.take_sync().unwrap().envelopes, create_envelopes(&[3, 4, 5, 6]));
        assert_eq!(admit_messages(&mut gate, &[7], &[]), create_envelopes(&[7]));
    }
}
