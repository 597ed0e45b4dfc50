//! What the main thread asks of the voting thread.

use std::sync::atomic::{AtomicU8, Ordering};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DriverRequest {
    ApplyFaults,
    /// The first pass of the repair has ended.
    FinishRepair,
    /// A reader needs the deferred certificates verified.
    VerifyChain,
}

/// In the order of handling: a read must see the faults that were acknowledged before it.
const REQUESTS: [DriverRequest; 3] =
    [DriverRequest::ApplyFaults, DriverRequest::FinishRepair, DriverRequest::VerifyChain];

/// A set, so that any number of readers costs one wake-up.
#[derive(Default)]
pub(crate) struct PendingRequests(AtomicU8);

impl PendingRequests {
    /// Returns whether the set was empty.
    pub fn insert_request(&self, request: DriverRequest) -> bool {
        self.0.fetch_or(1 << request as u8, Ordering::AcqRel) == 0
    }

    pub fn take_request(&self, request: DriverRequest) -> bool {
        let bit = 1 << request as u8;
        self.0.fetch_and(!bit, Ordering::AcqRel) & bit != 0
    }

    pub fn take_requests(&self) -> impl Iterator<Item = DriverRequest> + use<> {
        let bits = self.0.swap(0, Ordering::AcqRel);
        REQUESTS.into_iter().filter(move |&request| bits & (1 << request as u8) != 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_requests_and_yields_faults_first() {
        let pending = PendingRequests::default();
        let requests = [DriverRequest::VerifyChain, DriverRequest::ApplyFaults, DriverRequest::VerifyChain];
        assert_eq!(requests.map(|request| pending.insert_request(request)), [true, false, false]);
        assert!(pending.take_requests().eq([DriverRequest::ApplyFaults, DriverRequest::VerifyChain]));
        assert_eq!(pending.take_requests().count(), 0);
    }
}
