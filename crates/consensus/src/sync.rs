//! Fetches missing blocks from the peers that have shown certificates for them.
//!
//! An honest peer shows only certificates whose blocks it holds, so each claim is worth one request. Requests are
//! repeated only for blocks that some honest peer is known to hold.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wildgate_types::{Message, ValidatorIndex, VoteData};

use crate::certificates::Certificates;
use crate::context::Context;
use crate::effects::Effects;
use crate::timers::Timer;
use crate::timing::RETRANSMISSION_INTERVAL;

/// In base timeouts, and at least `RETRANSMISSION_INTERVAL`: a source reads a bulk response at a low priority.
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
    is_bulk: bool,
}

pub(crate) struct BlockSync {
    claims: BTreeMap<ValidatorIndex, Claim>,
    /// `Timer::SyncRequest` ends it.
    open_request: Option<OpenRequest>,
    /// The recipients of requests since no block was missing.
    asked_sources: BTreeSet<ValidatorIndex>,
    /// The requests that have timed out since the chain last grew.
    failure_count: u32,
    /// Starts at the validator's own index, to spread requests over the peers.
    last_source: ValidatorIndex,
    /// When the last response arrived, if it had a full segment.
    full_segment_time: Option<Duration>,
}

impl BlockSync {
    pub fn new(index: ValidatorIndex) -> Self {
        Self {
            claims: BTreeMap::new(),
            open_request: None,
            asked_sources: BTreeSet::new(),
            failure_count: 0,
            last_source: index,
            full_segment_time: None,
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

    pub fn has_claim(&self, sender: ValidatorIndex) -> bool {
        self.claims.contains_key(&sender)
    }

    pub fn was_asked(&self, source: ValidatorIndex) -> bool {
        self.asked_sources.contains(&source)
    }

    /// Whether start-up should wait. Hostile claims alone delay it by one request.
    pub fn is_catching_up(&self, context: &Context, certificates: &Certificates) -> bool {
        self.is_required(context, certificates)
            || ((self.open_request.is_some() || self.full_segment_time.is_some()) && self.failure_count == 0)
    }

    /// A response has committed `block_count` blocks. After one with none, the deadline paces the next request.
    /// Its sync info replaces the claim of `sender`, which may have lost that certificate in a power loss.
    pub fn record_response(
        &mut self,
        now: Duration,
        sender: ValidatorIndex,
        block_count: u64,
        has_full_segment: bool,
    ) {
        self.claims.remove(&sender);
        if block_count > 0 {
            self.open_request = None;
            self.failure_count = 0;
            self.full_segment_time = has_full_segment.then_some(now);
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
            (self.open_request, self.full_segment_time, self.failure_count) = (None, None, 0);
            self.asked_sources.clear();
            return;
        }
        if let Some(request) = self.open_request {
            if !effects.timers.poll_timer(Timer::SyncRequest, self.compute_deadline(context, request)) {
                return;
            }
            self.open_request = None;
            self.failure_count = MAX_DOUBLING_COUNT.min(self.failure_count + 1);
        }
        // Storing a segment at a low priority may take longer than any timeout, so the next input sends the request.
        if self.full_segment_time == Some(context.now) {
            return effects.timers.set_timer(Timer::SyncRequest, context.now + Duration::from_nanos(1));
        }
        let is_bulk = self.full_segment_time.take().is_some() || certificates.is_far_behind();
        let sources = self.select_sources(context, certificates);
        let Some(&last_source) = sources.last() else { return };
        self.last_source = last_source;
        self.asked_sources.extend(&sources);
        request_blocks(certificates, sources, effects);
        let request = *self.open_request.insert(OpenRequest { send_time: context.now, is_bulk });
        effects.timers.set_timer(Timer::SyncRequest, self.compute_deadline(context, request));
    }

    /// Uses the present base timeout, since the one at the time of `request` may have measured an outage.
    fn compute_deadline(&self, context: &Context, request: OpenRequest) -> Duration {
        let timeout = context.timing.get_base_timeout();
        let timeout =
            if request.is_bulk { RETRANSMISSION_INTERVAL.max(timeout * BULK_SYNC_FACTOR) } else { timeout };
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
