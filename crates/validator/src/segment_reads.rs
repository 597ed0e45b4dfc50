//! Reads the long segments that peers request on the main thread, so that no vote or proposal waits for one.

use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};

use tokio::runtime::Handle;
use wildgate_consensus::Input;
use wildgate_types::limits::SEGMENT_BLOCK_COUNT;
use wildgate_types::{CommittedSegment, Height, History, ValidatorIndex};

use crate::Validator;

type ReadResult = (ValidatorIndex, Option<CommittedSegment>);

pub(crate) struct SegmentReads {
    runtime: Handle,
    /// Each peer has one read at a time, because only its result counts against the peer's budget.
    requesters: BTreeSet<ValidatorIndex>,
    sender: mpsc::Sender<ReadResult>,
    results: mpsc::Receiver<ReadResult>,
}

impl SegmentReads {
    /// Call it on the main thread.
    pub fn new() -> Self {
        let (sender, results) = mpsc::channel();
        Self { runtime: Handle::current(), requesters: BTreeSet::new(), sender, results }
    }

    #[cold]
    pub fn start_read(&mut self, validator: Arc<Validator>, requester: ValidatorIndex, first_height: Height) {
        if self.requesters.insert(requester) {
            let sender = self.sender.clone();
            self.runtime.spawn(async move {
                let segment =
                    validator.reader.read_segment(&validator.committee, first_height, SEGMENT_BLOCK_COUNT);
                _ = sender.send((requester, segment));
                validator.transport.wake_poller();
            });
        }
    }

    /// The input for a read that has ended.
    pub fn take_input(&mut self) -> Option<Input> {
        self.requesters.first()?;
        let (requester, segment) = self.results.try_recv().ok()?;
        self.requesters.remove(&requester);
        Some(Input::SegmentRead { requester, segment: segment.map(Box::new) })
    }
}
