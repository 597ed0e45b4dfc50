//! Changes the counters that a fault has in the fault plan, so that no two gateways, or processes of one, take the same turn.
//!
//! A request waits for the controller only if it raises a counter itself. The turns that are not committed yet count as
//! taken, and all that accumulate during one commit share the next. See `journal/counted-faults.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::watch;
use wildgate_directives::shared_counters::{
    COUNTERS_PATH, CounterProposal, CounterResponse, CounterShare, Counts, MAX_COUNTER_COUNT, SharedCounters,
    UsedTurns, add_counts,
};
use wildgate_directives::{FaultId, NodeFaults};
use wildgate_node::{INSTANCE_HEADER, NodeConfig, build_http_client};
use wildgate_types::Peer;

/// Covers the takeover of a lost controller.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// After a proposal with an unknown result.
const RETRY_DELAY: Duration = Duration::from_secs(1);

type SendProposal = Arc<dyn Fn(CounterProposal) -> BoxFuture<'static, Result<CounterResponse>> + Send + Sync>;

pub(super) struct ControllerClient {
    gateway: u16,
    send_proposal: SendProposal,
    counters: Mutex<BTreeMap<FaultId, Arc<PlanCounters>>>,
}

impl ControllerClient {
    pub fn new(config: &NodeConfig) -> Result<Self> {
        let Peer::Producer(gateway) = config.identity else {
            bail!("{:?} is not a gateway", config.identity)
        };
        let (url, access) =
            (format!("{}{COUNTERS_PATH}", config.addresses.control_url), config.http_access.clone());
        let http = build_http_client().timeout(REQUEST_TIMEOUT).build()?;
        Ok(Self::from_sender(
            gateway.0,
            Arc::new(move |proposal| {
                let request =
                    http.post(&url).bearer_auth(access.control_token.as_deref().unwrap_or_default());
                let response = request.header(INSTANCE_HEADER, &access.instance_id).json(&proposal).send();
                async { Ok(response.await?.error_for_status()?.json().await?) }.boxed()
            }),
        ))
    }

    pub fn from_sender(gateway: u16, send_proposal: SendProposal) -> Self {
        Self { gateway, send_proposal, counters: Mutex::default() }
    }

    /// `known` is from the directive. The counters of faults that `faults` lacks may be dropped.
    /// `read_used_turns` takes the ids of an earlier process's share and of a counter.
    pub fn get_counters(
        &self,
        fault_id: FaultId,
        known: &SharedCounters,
        faults: &NodeFaults,
        read_used_turns: impl Fn(u64, u64) -> Option<u64>,
    ) -> Arc<PlanCounters> {
        let mut all_counters = self.counters.lock();
        if !all_counters.contains_key(&fault_id) {
            all_counters.retain(|id, _| faults.find_request_fault(*id).is_some());
        }
        let counters = all_counters.entry(fault_id).or_insert_with(|| {
            let state = CounterState { latest: known.clone(), ..CounterState::default() }.into();
            let send_proposal = self.send_proposal.clone();
            Arc::new(PlanCounters {
                fault_id,
                gateway: self.gateway,
                share_id: rand::random(),
                send_proposal,
                state,
            })
        });
        counters.apply_directive(known, read_used_turns);
        counters.clone()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum TurnDecision {
    Granted,
    /// Another gateway has reached a limit first.
    Outdated,
    /// The fault has ended, or the controller does not answer.
    Denied,
}

/// The turns of one proposal.
#[derive(Default)]
struct TurnBatch {
    counts: Counts,
    limits: Counts,
    decision: watch::Sender<Option<TurnDecision>>,
}

#[derive(Default)]
struct CounterState {
    latest: SharedCounters,
    /// For `CounterProposal::abandoned_shares`. `latest` has them applied.
    abandoned_shares: BTreeMap<u64, UsedTurns>,
    /// The turns that requests have got and not returned.
    granted: Counts,
    /// For `CounterShare::request_count`.
    request_count: u64,
    /// Of the proposal that is in flight.
    proposed: Counts,
    /// `None` while no further proposal is due.
    next_batch: Option<TurnBatch>,
    is_sending: bool,
    /// The last proposal has an unknown result. No request waits until another has succeeded.
    has_failed: bool,
    sequence: u64,
}

impl CounterState {
    fn update_latest(&mut self, counters: &SharedCounters) {
        if counters.version > self.latest.version {
            self.latest.clone_from(counters);
            self.abandoned_shares
                .iter()
                .for_each(|(id, used_turns)| self.latest.settle_share(*id, used_turns));
        }
    }

    fn decide_batch(&mut self, batch: TurnBatch, decision: TurnDecision) {
        if decision == TurnDecision::Granted {
            add_counts(&mut self.granted, &batch.counts, 1);
        }
        batch.decision.send_replace(Some(decision));
    }
}

/// This process's view of the counters of one fault.
pub(super) struct PlanCounters {
    fault_id: FaultId,
    gateway: u16,
    pub share_id: u64,
    send_proposal: SendProposal,
    state: Mutex<CounterState>,
}

/// Returns granted turns whose request has been dropped during its wait.
struct UnclaimedTurns(Arc<PlanCounters>, Counts);

impl Drop for UnclaimedTurns {
    fn drop(&mut self) {
        drop(self.0.return_turns(&self.1));
    }
}

impl PlanCounters {
    /// Settles the shares of this gateway's earlier processes, so that later requests get their unused turns.
    fn apply_directive(
        self: &Arc<Self>,
        known: &SharedCounters,
        read_used_turns: impl Fn(u64, u64) -> Option<u64>,
    ) {
        let state = &mut *self.state.lock();
        state.update_latest(known);
        let read_abandoned_turns =
            |share_id, id| (share_id != self.share_id).then(|| read_used_turns(share_id, id))?;
        let mut abandoned_shares = state.latest.list_unsettled_shares(self.gateway, read_abandoned_turns);
        abandoned_shares.remove(&self.share_id);
        for (share_id, used_turns) in abandoned_shares {
            state.latest.settle_share(share_id, &used_turns);
            let is_new = state.abandoned_shares.insert(share_id, used_turns).is_none();
            if is_new || !state.is_sending {
                self.schedule_proposal(state);
            }
        }
    }

    /// A request has used its turn of the fault's `count`. It does not wait for that commit.
    pub fn count_request(self: &Arc<Self>) {
        let state = &mut *self.state.lock();
        state.request_count += 1;
        self.schedule_proposal(state);
    }

    /// Runs `change` on the counts until the controller has committed what it adds to them, or has failed to.
    /// `change` returns `Some` if it selects the request, and sets the limit of each counter that it raises.
    pub async fn take_turns<T>(
        self: &Arc<Self>,
        mut change: impl FnMut(&mut Counts, &mut Counts) -> Option<T>,
    ) -> Option<T> {
        loop {
            let (output, turns, decision) = {
                let state = &mut *self.state.lock();
                let mut counts = state.latest.exclude_share(self.share_id);
                let waiting = state.next_batch.as_ref().map(|batch| &batch.counts);
                for own_counts in [&state.granted, &state.proposed].into_iter().chain(waiting) {
                    add_counts(&mut counts, own_counts, 1);
                }
                let (mut turns, mut limits) = (counts.clone(), Counts::new());
                let output = change(&mut turns, &mut limits);
                let is_within_limit = turns.len() <= MAX_COUNTER_COUNT;
                add_counts(&mut turns, &counts, -1);
                if turns.is_empty() {
                    return output;
                }
                if !is_within_limit || (state.has_failed && !state.latest.has_one_target) {
                    return None;
                }
                if state.latest.has_one_target && (output.is_none() || state.has_failed) {
                    add_counts(&mut state.granted, &turns, 1);
                    self.schedule_proposal(state);
                    return output;
                }
                let batch = self.schedule_proposal(state);
                add_counts(&mut batch.counts, &turns, 1);
                batch.limits.extend(limits);
                (output, turns, wait_for_decision(batch))
            };
            let counters = self.clone();
            let task = tokio::spawn(decision.map(|decision| match decision {
                TurnDecision::Granted => Ok(UnclaimedTurns(counters, turns)),
                decision => Err(decision),
            }));
            match task.await.expect("the runtime outlives its requests") {
                Ok(mut turns) => {
                    turns.1.clear();
                    return output;
                }
                Err(TurnDecision::Outdated) => {}
                Err(_) => return None,
            }
        }
    }

    /// Takes effect at once on this gateway. The future, which may be dropped, completes once the others can take `turns`.
    pub fn return_turns(self: &Arc<Self>, turns: &Counts) -> impl Future<Output = ()> + use<> {
        let state = &mut *self.state.lock();
        add_counts(&mut state.granted, turns, -1);
        let is_awaited = !state.has_failed && !state.latest.has_one_target;
        let decision = (!turns.is_empty()).then(|| wait_for_decision(self.schedule_proposal(state)));
        futures::future::OptionFuture::from(decision.filter(|_| is_awaited)).map(drop)
    }

    fn schedule_proposal<'a>(self: &Arc<Self>, state: &'a mut CounterState) -> &'a mut TurnBatch {
        if !std::mem::replace(&mut state.is_sending, true) {
            tokio::spawn(self.clone().send_proposals());
        }
        state.next_batch.get_or_insert_default()
    }

    /// Ends once the plan has exactly the granted turns, or the fault has ended.
    async fn send_proposals(self: Arc<Self>) {
        while let Some((batch, proposal)) = self.start_proposal() {
            let result = (self.send_proposal)(proposal).await;
            if self.finish_proposal(batch, result).is_err() {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }

    fn start_proposal(&self) -> Option<(TurnBatch, CounterProposal)> {
        let mut state = self.state.lock();
        state.is_sending = state.next_batch.is_some();
        let batch = state.next_batch.take()?;
        (state.proposed, state.sequence) = (batch.counts.clone(), state.sequence + 1);
        let mut share = CounterShare {
            sequence: state.sequence,
            counts: state.granted.clone(),
            gateway: self.gateway,
            request_count: state.request_count,
            is_final: false,
        };
        add_counts(&mut share.counts, &batch.counts, 1);
        let (limits, abandoned_shares) = (batch.limits.clone(), state.abandoned_shares.clone());
        let Self { fault_id, share_id, .. } = *self;
        Some((batch, CounterProposal { fault_id, share_id, share, limits, abandoned_shares }))
    }

    fn finish_proposal(&self, batch: TurnBatch, result: Result<CounterResponse>) -> Result<()> {
        let state = &mut *self.state.lock();
        state.proposed.clear();
        if let Ok(CounterResponse { counters: Some(counters), .. }) = &result {
            state.update_latest(counters);
        }
        let decision = match &result {
            Ok(CounterResponse { is_committed: true, .. }) => TurnDecision::Granted,
            Ok(CounterResponse { counters: Some(_), .. }) => TurnDecision::Outdated,
            Err(_) if state.latest.has_one_target => TurnDecision::Granted,
            _ => TurnDecision::Denied,
        };
        if let (Err(error), false) = (&result, std::mem::replace(&mut state.has_failed, result.is_err())) {
            tracing::warn!(
                "the controller has not committed the counters of fault {}: {error:#}",
                self.fault_id
            );
        }
        state.decide_batch(batch, decision);
        if result.is_err() || decision != TurnDecision::Granted {
            // Its turns have counted those of `batch` as taken.
            state.next_batch.take().into_iter().for_each(|batch| state.decide_batch(batch, decision));
            let is_plan_outdated = match &result {
                Ok(response) => response.counters.as_ref().is_some_and(|counters| {
                    counters.shares.get(&self.share_id).is_some_and(|share| {
                        share.counts != state.granted || share.request_count != state.request_count
                    })
                }),
                Err(_) => true,
            };
            state.next_batch = is_plan_outdated.then(TurnBatch::default);
        }
        result.map(drop)
    }
}

fn wait_for_decision(batch: &TurnBatch) -> impl Future<Output = TurnDecision> + use<> {
    let mut receiver = batch.decision.subscribe();
    async move {
        let decision = receiver.wait_for(Option::is_some).await;
        decision.ok().and_then(|decision| *decision).unwrap_or(TurnDecision::Denied)
    }
}

#[cfg(test)]
mod tests;
