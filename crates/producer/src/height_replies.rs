//! Holds an embedded client's `HeightReply` until a commit shows that the client follows the present chain.
//!
//! An operator takes no height from such a client's readings before that reply. A restore restarts the operators, and
//! an abandoned chain has no batch that was signed after their requests. It can have commits that the client has buffered.

use std::collections::BTreeMap;

use wildgate_consensus::Envelope;
use wildgate_types::OperatorIndex;

/// By operator: the reply to its last request, and the sequence of the first batch that follows that request.
#[derive(Default)]
pub(crate) struct DeferredHeightReplies(BTreeMap<OperatorIndex, (Envelope, u64)>);

impl DeferredHeightReplies {
    pub fn insert_reply(&mut self, operator: OperatorIndex, reply: Envelope, next_sequence: u64) {
        self.0.insert(operator, (reply, next_sequence));
    }

    /// The replies that the commit of this writer's batch with `committed_sequence` releases.
    pub fn take_replies(&mut self, committed_sequence: u64) -> impl Iterator<Item = Envelope> {
        let released = self.0.extract_if(.., move |_, (_, sequence)| *sequence <= committed_sequence);
        released.map(|(_, (reply, _))| reply)
    }
}
