//! Fetches missing blocks from the peers that have shown certificates for them.
//!
//! An honest peer shows only certificates whose blocks it holds, so each claim is worth one request. Requests are
//! repeated only for blocks that some honest peer is known to hold.

use std::collections::BTreeMap;
use std::time::Duration;

use wildgate_types::{Message, ValidatorIndex, VoteData};

use crate::certificates::Certificates;
use crate::context::Context;
use crate::effects::Effects;
use crate::timers::Timer;
use crate::timing::RETRANSMISSION_INTERVAL;

/// In base timeouts: the response after a full segment also waits for the storing of that segment.
const BULK_SYNC_FACTOR: u32 = 8;
/// Each unanswered request doubles the next one's recipients and timeout, this many times.
const MAX_DOUBLING_COUNT: u32 = 5;

/// A prime above the largest validator count, so that the rotation visits all, and adjacent indexes seldom in a row.
const SOURCE_STRIDE: usize = 1_361;

struct Claim {
    vote: VoteData,
    is_requested: bool,
}

#[derive(Clone, Copy)]
struct OpenRequest {
    send_time: Duration,
    /// Its first timeout, in base timeouts.
    timeout_factor: u32,
}

pub(crate) struct BlockSync {
    claims: BTreeMap<ValidatorIndex, Claim>,
    /// `Timer::SyncRequest` ends it.
    open_request: Option<OpenRequest>,
    /// The requests that have timed out since the chain last grew.
    failure_count: u32,
    /// Starts at the validator's own index, to spread requests over the peers.
    last_source: ValidatorIndex,
    has_full_segment: bool,
}

impl BlockSync {
    pub fn new(index: ValidatorIndex) -> Self {
        Self {
            claims: BTreeMap::new(),
            open_request: None,
            failure_count: 0,
            last_source: index,
            has_full_segment: false,
        }
    }

    pub fn insert_claim(&mut self, certificates: &Certificates, sender: ValidatorIndex, vote: VoteData) {
        if certificates.is_ahead(&vote) {
            self.claims.insert(sender, Claim { vote, is_requested: false });
        }
    }

    /// Whether an honest peer holds missing blocks.
    fn is_required(&self, context: &Context, certificates: &Certificates) -> bool {
        self.claims.len() > context.committee.get_fault_limit() || certificates.is_behind()
    }

    pub fn is_missing_blocks(&self, certificates: &Certificates) -> bool {
        !self.claims.is_empty() || certificates.is_behind()
    }

    /// Whether start-up should wait. Hostile claims alone delay it by one request.
    pub fn is_catching_up(&self, context: &Context, certificates: &Certificates) -> bool {
        self.is_required(context, certificates) || (self.open_request.is_some() && self.failure_count == 0)
    }

    /// A response has committed `block_count` blocks. After one with none, the deadline paces the next request.
    /// Its sync info replaces the claim of `sender`, which may have lost that certificate in a power loss.
    pub fn record_response(&mut self, sender: ValidatorIndex, block_count: u64, has_full_segment: bool) {
        self.claims.remove(&sender);
        if block_count > 0 {
            self.open_request = None;
            self.failure_count = 0;
            self.has_full_segment = has_full_segment;
            self.claims.values_mut().for_each(|claim| claim.is_requested = false);
        }
    }

    pub fn advance_requests(
        &mut self,
        context: &Context,
        certificates: &Certificates,
        effects: &mut Effects,
    ) {
        self.claims.retain(|_, claim| certificates.is_ahead(&claim.vote));
        if !self.is_missing_blocks(certificates) {
            self.open_request = None;
            self.failure_count = 0;
            return;
        }
        if let Some(request) = self.open_request {
            if !effects.timers.poll_timer(Timer::SyncRequest, self.compute_deadline(context, request)) {
                return;
            }
            self.open_request = None;
            self.failure_count = MAX_DOUBLING_COUNT.min(self.failure_count + 1);
        }
        let sources = self.select_sources(context, certificates);
        let Some(&last_source) = sources.last() else { return };
        self.last_source = last_source;
        request_blocks(certificates, sources, effects);
        let timeout_factor = if std::mem::take(&mut self.has_full_segment) { BULK_SYNC_FACTOR } else { 1 };
        let request = *self.open_request.insert(OpenRequest { send_time: context.now, timeout_factor });
        effects.timers.set_timer(Timer::SyncRequest, self.compute_deadline(context, request));
    }

    /// Uses the present base timeout, since the one at the time of `request` may have measured an outage.
    fn compute_deadline(&self, context: &Context, request: OpenRequest) -> Duration {
        let timeout = context.timing.get_base_timeout() * request.timeout_factor;
        request.send_time + timeout.max(RETRANSMISSION_INTERVAL.min(timeout * (1 << self.failure_count)))
    }

    /// The next claimants in rotation, or else any validators.
    fn select_sources(&mut self, context: &Context, certificates: &Certificates) -> Vec<ValidatorIndex> {
        let validator_count = context.committee.get_validator_count();
        let mut sources: Vec<_> = (1..=validator_count)
            .map(|offset| (self.last_source.to_usize() + offset * SOURCE_STRIDE) % validator_count)
            .map(|index| ValidatorIndex(index as u16))
            .filter(|&index| index != context.index)
            .collect();
        let is_claimant =
            |index: &ValidatorIndex| self.claims.get(index).is_some_and(|claim| !claim.is_requested);
        if !self.is_required(context, certificates) {
            sources.retain(is_claimant);
        }
        sources.sort_by_key(|index| (!is_claimant(index), context.disconnected.contains(index)));
        sources.truncate(1 << self.failure_count);
        for source in &sources {
            if let Some(claim) = self.claims.get_mut(source) {
                claim.is_requested = true;
            }
        }
        sources
    }
}

pub(crate) fn request_blocks(
    certificates: &Certificates,
    sources: impl IntoIterator<Item = ValidatorIndex>,
    effects: &mut Effects,
) {
    let first_height = certificates.get_chain().get_height().get_next();
    effects.send_message(sources, Message::SyncRequest { first_height });
}
