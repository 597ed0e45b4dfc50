//! Decides which requests a fault selects, and reports them.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::watch;
use wildgate_api::Receipt;
use wildgate_api::activity::{
    MAX_OTHER_KEY_BYTES, MAX_SELECTED_REQUEST_COUNT, SelectedRequest, SelectionEvent,
};
use wildgate_directives::shared_counters::{COUNT_COUNTER_ID, Counts, add_counts};
use wildgate_directives::{FaultId, NodeFaults, RequestAction, RequestFault, RequestLimit};
use wildgate_node::node_process::counter_file::{CounterFile, Counters, hash_used_turns};
use wildgate_node::tracer::record_event;
use wildgate_node::{AppRecorder, get_unix_time_ms};
use wildgate_trace::{Event, GapCause};
use wildgate_types::{Round, hash_parts};

use super::shared_counters::{ControllerClient, PlanCounters};
use super::summary::{Labels, RequestSummary, hash_text};
use crate::activity::ActivityLog;

/// Limits the selections that are reported with their details, beyond each fault's first ones.
const MAX_REPORTS_PER_SECOND: usize = 2_000;
/// The keys of one request that a `per_key` fault counts. Many more would evict each other's counters, and every
/// retry would be refused again.
const MAX_COUNTED_RECORD_COUNT: usize = 10_000;

#[derive(Default)]
struct SelectorState {
    /// A Unix time in seconds, and the reports in it.
    recent_reports: (u64, usize),
    report_count: u64,
}

pub(super) struct RequestSelector {
    faults: watch::Receiver<NodeFaults>,
    pub recorder: AppRecorder,
    activity: Arc<ActivityLog>,
    counters: Mutex<CounterFile>,
    /// Of the unconfirmed selections of faults without `shared_counters`. They enter `counters` only with the
    /// confirmation, so that a crash leaves them to later requests. Lock it before `counters`.
    pending_turns: Mutex<Counts>,
    controller: ControllerClient,
    state: Mutex<SelectorState>,
}

/// The faults of one origin, which may select one request.
#[derive(Clone, Copy)]
pub(super) struct Candidates<'a> {
    selector: &'a Arc<RequestSelector>,
    request: &'a RequestSummary<'a>,
    is_from_scenario: bool,
}

/// A request that a fault has selected. It counts once it is confirmed; otherwise a later request takes its turn.
pub(super) struct Selection {
    pub fault_id: FaultId,
    pub action: RequestAction,
    /// The rounds that the selected draws name.
    pub rounds: BTreeSet<Round>,
    /// The subjects of the selected records.
    pub subjects: BTreeSet<u64>,
    /// Depends only on the fault's seed and the first subject.
    pub seed: u64,
    selector: Arc<RequestSelector>,
    /// 1 for each counter that this selection has raised. Empty once it is confirmed or has returned them.
    turns: Counts,
    ends_by_count: bool,
    plan_counters: Option<Arc<PlanCounters>>,
    record_index: usize,
    request: SelectedRequest,
    other_keys: BTreeSet<String>,
    report_id: Option<u64>,
}

impl RequestSelector {
    pub fn new(
        faults: watch::Receiver<NodeFaults>,
        recorder: AppRecorder,
        counters: CounterFile,
        activity: Arc<ActivityLog>,
        controller: ControllerClient,
    ) -> Self {
        let (counters, pending_turns, state) = (counters.into(), Mutex::default(), Mutex::default());
        Self { faults, recorder, activity, counters, pending_turns, controller, state }
    }

    /// `None` if the changes cannot be stored, which the trace shows as a gap.
    fn change_counters<T>(
        &self,
        fault_id: FaultId,
        shared_counts: Option<&mut Counts>,
        change: impl FnOnce(&mut Counters) -> T,
    ) -> Option<T> {
        let result = self.counters.lock().change_counters(shared_counts, change);
        result
            .inspect_err(|error| {
                tracing::warn!(%error, "cannot store the counters of fault {fault_id}");
                record_event(Event::GapStart { cause: GapCause::LostEntries, age_us: 0 });
                record_event(Event::GapEnd { cause: GapCause::LostEntries });
            })
            .ok()
    }

    /// The injected faults, and then the scenario's, which apply only if none of the former selects `request`.
    pub fn list_candidates<'a>(self: &'a Arc<Self>, request: &'a RequestSummary) -> [Candidates<'a>; 2] {
        [false, true].map(|is_from_scenario| Candidates { selector: self, request, is_from_scenario })
    }

    /// `Candidates::select_request` for each origin in turn.
    pub async fn select_request(
        self: &Arc<Self>,
        request: &RequestSummary<'_>,
        is_relevant: fn(RequestAction) -> bool,
    ) -> Option<Selection> {
        for candidates in self.list_candidates(request) {
            if let selection @ Some(_) = candidates.select_request(is_relevant).await {
                return selection;
            }
        }
        None
    }

    fn get_plan_counters(&self, fault: &RequestFault) -> Option<Arc<PlanCounters>> {
        let read_used_turns = |share_id, counter_id| {
            self.change_counters(fault.id, None, |counters| counters.get_used_turns(share_id, counter_id))?
        };
        let known = fault.shared_counters.as_ref()?;
        Some(self.controller.get_counters(fault.id, known, &self.faults.borrow(), read_used_turns))
    }

    /// The other gateways need the unused turns of this one's earlier processes, also if it gets no matching request.
    pub async fn settle_abandoned_shares(self: Arc<Self>) {
        let mut faults = self.faults.clone();
        loop {
            let has_share = |fault: &&RequestFault| {
                fault.shared_counters.as_ref().is_some_and(|counters| !counters.shares.is_empty())
            };
            let counted =
                Vec::from_iter(faults.borrow_and_update().requests.iter().filter(has_share).cloned());
            counted.iter().for_each(|fault| _ = self.get_plan_counters(fault));
            let Ok(()) = faults.changed().await else { return };
        }
    }

    /// Whether `fault` selects `request`.
    pub async fn select_by_fault(
        self: &Arc<Self>,
        fault: &RequestFault,
        request: &RequestSummary<'_>,
    ) -> Option<Selection> {
        let max_count = if fault.filter.per_key { MAX_COUNTED_RECORD_COUNT } else { usize::MAX };
        let matches = Vec::from_iter(
            request
                .labels
                .iter()
                .enumerate()
                .filter(|(_, labels)| is_match(fault, request, labels))
                .take(max_count),
        );
        matches.first().filter(|_| !fault.is_exhausted)?;
        let fault_hash = hash_text(fault.id, None);
        // All faults share the counter file, and the plan has separate counters for each.
        let id_mask = if fault.shared_counters.is_some() { 0 } else { fault_hash };
        let plan_counters = self.get_plan_counters(fault);
        let take_turns = |counters: &mut Counters, pending_turns: &Counts, raised_limits: &mut Counts| {
            let mut turn_limits = Counts::new();
            let mut matches = matches.clone();
            if fault.filter.skip > 0 {
                let get_id = |labels| hash_skip_scope(fault, request, labels) ^ id_mask;
                let mut skipped_ids = BTreeSet::from_iter(matches.iter().map(|(_, labels)| get_id(labels)));
                skipped_ids.retain(|id| counters.get_count(*id) < fault.filter.skip);
                skipped_ids.iter().for_each(|id| _ = counters.add_count(*id, 1));
                raised_limits.extend(skipped_ids.iter().map(|id| (*id, fault.filter.skip)));
                matches.retain(|(_, labels)| !skipped_ids.contains(&get_id(labels)));
            }
            let has_turn = |(_, labels): &(usize, &Labels)| {
                let limits = list_limits(fault, request, labels).map(|(id, limit)| (id ^ id_mask, limit));
                let has_turn = limits
                    .clone()
                    .all(|(id, limit)| counters.get_count(id) + pending_turns.get(&id).unwrap_or(&0) < limit);
                turn_limits.extend(limits.filter(|_| has_turn));
                has_turn
            };
            matches.retain(has_turn);
            let subject = request.hash_subject(matches.first()?.1);
            let seed = fault.seed ^ subject;
            if let Some(RequestLimit::Probability(probability)) = fault.filter.limit {
                let request_index = counters.add_own_count(hash_text(subject, Some("index")) ^ fault_hash, 1);
                if derive_fraction(seed, request_index) >= probability {
                    return None;
                }
            }
            if let Some(plan) = &plan_counters {
                for id in turn_limits.keys() {
                    counters.add_count(*id, 1);
                    let used_id = hash_used_turns(plan.share_id, *id);
                    if counters.add_own_count(used_id, 0) == 0 {
                        counters.add_own_count(used_id, 1);
                    }
                }
            }
            raised_limits.extend(&turn_limits);
            Some((matches, seed, Counts::from_iter(turn_limits.into_keys().map(|id| (id, 1)))))
        };
        let change_counts = |counts: Option<&mut Counts>, pending_turns: &Counts, limits: &mut Counts| {
            self.change_counters(fault.id, counts, |counters| take_turns(counters, pending_turns, limits))?
        };
        let (matches, seed, turns) = match &plan_counters {
            Some(counters) => {
                counters
                    .take_turns(|counts, limits| change_counts(Some(counts), &Counts::new(), limits))
                    .await
            }
            None => {
                let mut pending_turns = self.pending_turns.lock();
                change_counts(None, &pending_turns, &mut Counts::new())
                    .inspect(|(.., turns)| add_counts(&mut pending_turns, turns, 1))
            }
        }?;
        let (record_index, first) = matches[0];
        Some(Selection {
            fault_id: fault.id,
            action: fault.action,
            rounds: matches.iter().filter_map(|(_, labels)| Some(labels.draw.as_ref()?.round)).collect(),
            subjects: matches.iter().map(|(_, labels)| request.hash_subject(labels)).collect(),
            seed,
            selector: self.clone(),
            turns,
            ends_by_count: fault.filter.get_max_count().is_some(),
            plan_counters,
            record_index,
            request: SelectedRequest {
                time_unix_ms: get_unix_time_ms(),
                key: first.key.clone(),
                kind: first.kind.clone(),
                idempotency_key: request.idempotency_key.map(str::to_owned),
                ..SelectedRequest::default()
            },
            other_keys: list_other_keys(request, first),
            report_id: None,
        })
    }

    /// The id for the report of a fault's `request_count`-th request, unless there are too many reports.
    fn allocate_report_id(&self, request_count: u64) -> Option<u64> {
        let (time_s, mut state) = (get_unix_time_ms() / 1_000, self.state.lock());
        let recent_count = if state.recent_reports.0 == time_s { state.recent_reports.1 } else { 0 };
        if recent_count >= MAX_REPORTS_PER_SECOND && request_count > MAX_SELECTED_REQUEST_COUNT as u64 {
            return None;
        }
        state.recent_reports = (time_s, recent_count + 1);
        state.report_count += 1;
        Some(hash_text(self.activity.get_process_id(), None).wrapping_add(state.report_count))
    }
}

impl Candidates<'_> {
    /// The earliest fault with a relevant action that selects the request.
    pub async fn select_request(self, is_relevant: fn(RequestAction) -> bool) -> Option<Selection> {
        let Self { selector, request, is_from_scenario } = self;
        let is_candidate = |fault: &&RequestFault| {
            fault.is_from_scenario == is_from_scenario
                && is_relevant(fault.action)
                && request.labels.iter().any(|labels| is_match(fault, request, labels))
        };
        // A selection may wait for the controller, and a borrow would block the next directive for that long.
        let faults = Vec::from_iter(selector.faults.borrow().requests.iter().filter(is_candidate).cloned());
        for fault in &faults {
            // Boxed, because each caller would reserve its space once per kind of fault.
            if let selection @ Some(_) = Box::pin(selector.select_by_fault(fault, request)).await {
                return selection;
            }
        }
        None
    }
}

pub(super) fn is_match(fault: &RequestFault, request: &RequestSummary, labels: &Labels) -> bool {
    let has_draw = fault.filter.has_draw.or(fault.action.selects_only_draws().then_some(true));
    has_draw.is_none_or(|has_draw| has_draw == labels.draw.is_some())
        && fault.filter.matches_labels(
            labels.kind.as_deref(),
            labels.key.as_deref(),
            request.client.as_deref(),
        )
}

fn list_other_keys(request: &RequestSummary, selected: &Labels) -> BTreeSet<String> {
    let (mut keys, mut byte_count) = (BTreeSet::new(), 0);
    let others = request.labels.iter().filter(|labels| labels.key != selected.key);
    for key in others.filter_map(|labels| labels.key.as_ref()) {
        if !keys.contains(key) {
            byte_count += size_of::<String>() + key.len();
            if byte_count > MAX_OTHER_KEY_BYTES {
                break;
            }
            keys.insert(key.clone());
        }
    }
    keys
}

/// The id of the counter of the requests that `skip` has left out.
fn hash_skip_scope(fault: &RequestFault, request: &RequestSummary, labels: &Labels) -> u64 {
    let subject = if fault.filter.per_key { request.hash_subject(labels) } else { 0 };
    [Some("skip"), labels.kind.as_deref().filter(|_| fault.filter.once_per_kind)]
        .into_iter()
        .fold(subject, hash_text)
}

/// The id and the limit of each counter that the selection of `labels` raises.
fn list_limits(
    fault: &RequestFault,
    request: &RequestSummary,
    labels: &Labels,
) -> impl Iterator<Item = (u64, u64)> + Clone {
    let scope = if fault.filter.per_key { request.hash_subject(labels) } else { COUNT_COUNTER_ID };
    let count_limit = match fault.filter.limit {
        Some(RequestLimit::Count(count)) => Some((scope, count)),
        _ => None,
    };
    let kind_limit = fault.filter.once_per_kind.then(|| (hash_text(!scope, labels.kind.as_deref()), 1));
    count_limit.into_iter().chain(kind_limit)
}

/// The `index`-th number of the stream `seed`, uniform from 0 to just below 1.
pub(super) fn derive_fraction(seed: u64, index: u64) -> f64 {
    let digest = hash_parts(&[&seed.to_le_bytes(), &index.to_le_bytes()]);
    f64::from(u32::from_le_bytes(std::array::from_fn(|byte_index| digest.0[byte_index]))) / 2f64.powi(32)
}

impl Selection {
    pub fn confirm_request(&mut self) -> FaultId {
        self.store_used_turns();
        if let Some(counters) = self.plan_counters.as_ref().filter(|_| self.ends_by_count) {
            counters.count_request();
        }
        let request_count = self.selector.recorder.count_request(self.fault_id, self.ends_by_count);
        self.report_id = self.selector.allocate_report_id(request_count);
        self.report_request();
        self.fault_id
    }

    fn store_used_turns(&mut self) {
        let (turns, plan) = (std::mem::take(&mut self.turns), self.plan_counters.as_ref());
        if turns.is_empty() {
            return;
        }
        let ids = turns.keys().map(|&id| plan.map_or(id, |plan| hash_used_turns(plan.share_id, id)));
        let mut pending_turns = self.selector.pending_turns.lock();
        let result = self.selector.change_counters(self.fault_id, None, |counters| {
            ids.for_each(|id| _ = counters.add_count(id, 1))
        });
        // A turn that cannot be stored stays pending, so that no other request gets it.
        if result.is_some() && plan.is_none() {
            add_counts(&mut pending_turns, &turns, -1);
        }
    }

    /// Leaves the turn of an unconfirmed selection to a later request. The future completes once every gateway can take it.
    pub fn return_turn(&mut self) -> impl Future<Output = ()> + use<> {
        let turns = std::mem::take(&mut self.turns);
        if self.plan_counters.is_none() && !turns.is_empty() {
            add_counts(&mut self.selector.pending_turns.lock(), &turns, -1);
        }
        OptionFuture::from(self.plan_counters.as_ref().map(|counters| counters.return_turns(&turns)))
            .map(drop)
    }

    /// Where `truncate_response` ends a body or an event.
    pub fn get_truncation_fraction(&self) -> f64 {
        derive_fraction(self.seed, 0)
    }

    /// Adds the position to the report of a confirmed selection.
    pub fn record_receipt(mut self, receipt: &Receipt) {
        self.request.position = Some(receipt.first_position.0 + self.record_index as u64);
        self.report_request();
    }

    fn report_request(&self) {
        if let Some(id) = self.report_id {
            let event = SelectionEvent {
                id,
                fault_id: self.fault_id,
                request: self.request.clone(),
                other_keys: self.other_keys.clone(),
            };
            self.selector.activity.record_selection(event);
        }
    }
}

impl Drop for Selection {
    fn drop(&mut self) {
        drop(self.return_turn());
    }
}

#[cfg(test)]
mod tests;
