//! Lets the outputs of several inputs share one fsync of the log, and holds their messages until then.

use std::time::Duration;

use crate::interface::{Envelope, Output};

/// An fsync that an output has asked for.
struct PendingFsync {
    request_time: Duration,
    envelopes: Vec<Envelope>,
}

/// A driver passes each output to [`Self::admit_messages`] and appends its records. It calls
/// [`Self::take_envelopes`] when it has no further input, or when [`Self::is_overdue`].
#[derive(Default)]
pub struct GroupCommit(Option<PendingFsync>);

impl GroupCommit {
    /// The inputs that are ready share one fsync, unless they take longer than this.
    pub const MAX_DELAY: Duration = Duration::from_millis(1);

    /// Takes the messages of `output`, and returns those that may leave at once. While an fsync is pending none
    /// may: the state machine assumes that it is done, and may put the signatures that it covers in any message.
    pub fn admit_messages(&mut self, now: Duration, output: &mut Output) -> Vec<Envelope> {
        let Output { messages, durable_messages, must_fsync, .. } = output;
        if let Some(fsync) = &mut self.0 {
            fsync.envelopes.append(messages);
            fsync.envelopes.append(durable_messages);
        } else if *must_fsync {
            self.0 = Some(PendingFsync { request_time: now, envelopes: std::mem::take(durable_messages) });
        }
        std::mem::take(messages)
    }

    pub fn is_pending(&self) -> bool {
        self.0.is_some()
    }

    pub fn is_overdue(&self, read_time: impl FnOnce() -> Duration) -> bool {
        self.0.as_ref().is_some_and(|fsync| read_time() > fsync.request_time + Self::MAX_DELAY)
    }

    /// Ends the group; `None` if there is none. The caller must fsync the log before it sends the result.
    pub fn take_envelopes(&mut self) -> Option<Vec<Envelope>> {
        self.0.take().map(|fsync| fsync.envelopes)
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
    fn holds_every_later_message_in_order_until_the_fsync() {
        let mut group = GroupCommit::default();
        let admit_messages = |group: &mut GroupCommit, immediate: &[u64], durable: &[u64]| {
            let (messages, durable_messages) = (create_envelopes(immediate), create_envelopes(durable));
            let mut output =
                Output { messages, durable_messages, must_fsync: !durable.is_empty(), ..Output::default() };
            group.admit_messages(Duration::ZERO, &mut output)
        };
        assert_eq!(admit_messages(&mut group, &[1], &[]), create_envelopes(&[1]));
        assert!(group.take_envelopes().is_none());
        assert_eq!(admit_messages(&mut group, &[2], &[3]), create_envelopes(&[2]));
        assert_eq!(admit_messages(&mut group, &[4], &[]), []);
        assert_eq!(admit_messages(&mut group, &[5], &[6]), []);
        assert!(
            !group.is_overdue(|| GroupCommit::MAX_DELAY) && group.is_overdue(|| 2 * GroupCommit::MAX_DELAY)
        );
        assert_eq!(group.take_envelopes().unwrap(), create_envelopes(&[3, 4, 5, 6]));
        assert_eq!(admit_messages(&mut group, &[7], &[]), create_envelopes(&[7]));
    }
}
