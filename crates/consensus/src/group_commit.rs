//! Lets the outputs of several inputs share one fsync of the log, and holds their messages until then.

use std::time::Duration;

use wildgate_types::{Message, Peer, Progress};

use crate::interface::{Envelope, Output};

/// An fsync that an output has asked for.
struct PendingFsync {
    request_time: Duration,
    envelopes: Vec<Envelope>,
}

/// A driver passes each output to [`Self::admit_messages`] and appends its records. It calls
/// [`Self::take_envelopes`] when it has no further input, or when [`Self::is_overdue`].
#[derive(Default)]
pub struct GroupCommit {
    pending: Option<PendingFsync>,
    /// Whether the log has the commit proof of a batch after its last fsync.
    has_volatile_proof: bool,
    /// Of the group that was taken last.
    last_request_time: Duration,
}

fn has_producer_recipient(envelope: &Envelope) -> bool {
    envelope.recipients.iter().any(|recipient| matches!(recipient, Peer::Producer(_)))
}

impl GroupCommit {
    /// The inputs that are ready share one fsync, unless they take longer than this.
    pub const MAX_DELAY: Duration = Duration::from_millis(1);

    /// Takes the messages of `output`, and returns those that may leave at once. While an fsync is pending none
    /// may: the state machine assumes that it is done, and may put the signatures that it covers in any message.
    ///
    /// Messages to producers also wait for the fsync of a batch's commit proof, so no receipt precedes that.
    pub fn admit_messages(&mut self, now: Duration, output: &mut Output) -> Vec<Envelope> {
        let Output { messages, durable_messages, must_fsync, committed, .. } = output;
        self.has_volatile_proof |=
            committed.iter().flat_map(|segment| &segment.blocks).any(|block| !block.batches.is_empty());
        if let Some(fsync) = &mut self.pending {
            fsync.envelopes.append(messages);
            fsync.envelopes.append(durable_messages);
        } else {
            let must_wait =
                |envelope: &mut Envelope| self.has_volatile_proof && has_producer_recipient(envelope);
            let mut envelopes: Vec<_> = messages.extract_if(.., must_wait).collect();
            if *must_fsync || !envelopes.is_empty() {
                envelopes.append(durable_messages);
                self.pending = Some(PendingFsync { request_time: now, envelopes });
            }
        }
        std::mem::take(messages)
    }

    pub fn is_pending(&self) -> bool {
        self.pending.is_some()
    }

    pub fn is_overdue(&self, read_time: impl FnOnce() -> Duration) -> bool {
        self.pending.as_ref().is_some_and(|fsync| read_time() > fsync.request_time + Self::MAX_DELAY)
    }

    /// Ends the group; `None` if there is none. The caller must fsync the log before it sends the result.
    pub fn take_envelopes(&mut self) -> Option<Vec<Envelope>> {
        let fsync = self.pending.take()?;
        (self.has_volatile_proof, self.last_request_time) = (false, fsync.request_time);
        Some(fsync.envelopes)
    }

    /// Deducts the time for which the last group's `envelopes` were held from the leader's hints in them. A producer
    /// would otherwise seal its batch too late for the next proposal.
    pub fn update_proposal_delays(&self, now: Duration, envelopes: &mut [Envelope]) {
        let held_us = u32::try_from((now - self.last_request_time).as_micros()).unwrap_or(u32::MAX);
        for envelope in envelopes {
            if let Message::Progress(Progress { next_proposal_delay_us: Some(delay_us), .. }) =
                &mut envelope.message
            {
                *delay_us = delay_us.saturating_sub(held_us);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::*;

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

    fn decode_zeros<T: borsh::BorshDeserialize>() -> T {
        T::deserialize_reader(&mut std::io::repeat(0)).unwrap()
    }

    #[test]
    fn deducts_the_held_time_from_the_proposal_delay() {
        let create_reports = |delay_us| {
            let progress = Progress { next_proposal_delay_us: Some(delay_us), ..decode_zeros() };
            vec![Envelope { recipients: Vec::new(), message: Message::Progress(progress) }]
        };
        let mut group = GroupCommit::default();
        let mut output =
            Output { durable_messages: create_reports(9_000), must_fsync: true, ..Output::default() };
        group.admit_messages(Duration::from_millis(10), &mut output);
        let mut envelopes = group.take_envelopes().unwrap();
        group.update_proposal_delays(Duration::from_millis(12), &mut envelopes);
        assert_eq!(envelopes, create_reports(7_000));
    }

    fn create_commit(batch_count: usize) -> Vec<CommittedSegment> {
        let block = Block { batches: vec![decode_zeros(); batch_count], ..decode_zeros() };
        vec![CommittedSegment { blocks: vec![block], proof: decode_zeros() }]
    }

    #[test]
    fn holds_messages_to_producers_until_the_proof_of_a_batch_is_fsynced() {
        let [report, proposal] = [Peer::Producer(ProducerId(0)), Peer::Validator(ValidatorIndex(1))]
            .map(|peer| Envelope { recipients: vec![peer], message: Message::StatusRequest { nonce: 0 } });
        let (mut group, both) = (GroupCommit::default(), [report.clone(), proposal.clone()]);
        let admit_messages = |group: &mut GroupCommit, committed, messages: &[Envelope]| {
            group.admit_messages(
                Duration::ZERO,
                &mut Output { messages: messages.to_vec(), committed, ..Output::default() },
            )
        };
        assert_eq!(admit_messages(&mut group, create_commit(0), &both), both);
        // A follower reports a commit only when it is asked.
        admit_messages(&mut group, create_commit(1), &[]);
        assert!(!group.is_pending());
        assert_eq!(admit_messages(&mut group, Vec::new(), &both), [proposal]);
        assert_eq!(group.take_envelopes().unwrap(), [report]);
        assert_eq!(admit_messages(&mut group, Vec::new(), &both), both);
    }
}
