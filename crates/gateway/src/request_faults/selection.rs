//! Decides which requests a fault selects, and counts them.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::watch;
use wildgate_node::{AppRecorder, FaultId, NodeFaults, RequestAction, RequestFault, RequestLimit};
use wildgate_types::{Round, hash_parts};

/// `once_per_kind` selects nothing after this many kinds.
const MAX_KIND_COUNT: usize = 10_000;

/// What a filter can see of a record.
#[derive(Deserialize)]
pub(super) struct RecordSummary<'a> {
    #[serde(borrow)]
    kind: Cow<'a, str>,
    key: Option<String>,
    draw: Option<DrawSummary>,
}

#[derive(Deserialize)]
struct DrawSummary {
    round: Round,
}

/// Empty for a malformed body, which admission then refuses with its cause.
pub(super) fn summarize_records(body: &[u8]) -> Vec<RecordSummary<'_>> {
    #[derive(Deserialize)]
    struct WriteBodySummary<'a> {
        #[serde(borrow)]
        records: Vec<RecordSummary<'a>>,
    }
    let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    serde_json::from_slice::<WriteBodySummary>(text).map_or(Vec::new(), |body| body.records)
}

#[derive(Default)]
struct SelectionProgress {
    match_count: u64,
    /// Includes the selections that are not confirmed yet.
    selected_count: u64,
    kinds: BTreeSet<String>,
}

pub(super) struct RequestSelector {
    faults: watch::Receiver<NodeFaults>,
    recorder: AppRecorder,
    progress: Mutex<BTreeMap<FaultId, SelectionProgress>>,
}

/// A request that a fault has selected. It counts once it is confirmed; otherwise a later request takes its turn.
pub(super) struct Selection {
    pub fault_id: FaultId,
    pub action: RequestAction,
    /// The rounds that the matching draws name.
    pub rounds: BTreeSet<Round>,
    selector: Arc<RequestSelector>,
    new_kinds: BTreeSet<String>,
    has_count: bool,
    is_confirmed: bool,
}

impl RequestSelector {
    pub fn new(faults: watch::Receiver<NodeFaults>, recorder: AppRecorder) -> Self {
        Self { faults, recorder, progress: Mutex::default() }
    }

    /// The earliest fault with a relevant action that selects a write of `records`.
    pub fn select_write(
        self: &Arc<Self>,
        records: &[RecordSummary],
        is_relevant: fn(&RequestAction) -> bool,
    ) -> Option<Selection> {
        let faults = self.faults.borrow();
        let mut relevant =
            faults.requests.iter().filter(|fault| !fault.is_exhausted && is_relevant(&fault.action));
        relevant.find_map(|fault| {
            let is_match = |record: &&RecordSummary| {
                (record.draw.is_some() || !fault.action.is_about_rounds())
                    && fault.filter.matches_record(&record.kind, record.key.as_deref())
            };
            let matches: Vec<_> = records.iter().filter(is_match).collect();
            if matches.is_empty() { None } else { self.select_match(&faults, fault, &matches) }
        })
    }

    /// Whether `fault`, which is one of `faults`, selects the next matching request, whose `records` match.
    pub fn select_match(
        self: &Arc<Self>,
        faults: &NodeFaults,
        fault: &RequestFault,
        records: &[&RecordSummary],
    ) -> Option<Selection> {
        let mut all_progress = self.progress.lock();
        if !all_progress.contains_key(&fault.id) {
            all_progress.retain(|id, _| faults.find_request_fault(*id).is_some());
        }
        let progress = all_progress.entry(fault.id).or_default();
        let mut new_kinds = BTreeSet::new();
        if fault.filter.once_per_kind {
            let kinds = records.iter().map(|record| record.kind.as_ref());
            new_kinds.extend(kinds.filter(|kind| !progress.kinds.contains(*kind)).map(str::to_owned));
            if new_kinds.is_empty() || progress.kinds.len() >= MAX_KIND_COUNT {
                return None;
            }
        }
        progress.match_count += 1;
        let is_within_limit = fault.filter.limit.is_none_or(|limit| match limit {
            RequestLimit::Count(count) => progress.selected_count < count && !fault.is_exhausted,
            RequestLimit::Probability(probability) => {
                derive_fraction(fault.seed, progress.match_count) < probability
            }
        });
        if !is_within_limit {
            return None;
        }
        progress.selected_count += 1;
        progress.kinds.extend(new_kinds.iter().cloned());
        Some(Selection {
            fault_id: fault.id,
            action: fault.action,
            rounds: records.iter().filter_map(|record| Some(record.draw.as_ref()?.round)).collect(),
            selector: self.clone(),
            new_kinds,
            has_count: fault.filter.get_max_count().is_some(),
            is_confirmed: false,
        })
    }
}

/// The `index`-th number of the stream `seed`, uniform from 0 to just below 1.
fn derive_fraction(seed: u64, index: u64) -> f64 {
    let digest = hash_parts(&[&seed.to_le_bytes(), &index.to_le_bytes()]);
    f64::from(u32::from_le_bytes(std::array::from_fn(|byte_index| digest.0[byte_index]))) / 2f64.powi(32)
}

impl Selection {
    pub fn confirm_request(mut self) -> FaultId {
        self.is_confirmed = true;
        self.selector.recorder.count_request(self.fault_id, self.has_count);
        self.fault_id
    }
}

impl Drop for Selection {
    fn drop(&mut self) {
        if !self.is_confirmed
            && let Some(progress) = self.selector.progress.lock().get_mut(&self.fault_id)
        {
            progress.selected_count -= 1;
            progress.kinds.retain(|kind| !self.new_kinds.contains(kind));
        }
    }
}

#[cfg(test)]
mod tests {
    use wildgate_node::RequestFilter;

    use super::*;

    fn create_selector(seed: u64, action: RequestAction, filter: RequestFilter) -> Arc<RequestSelector> {
        let requests = vec![RequestFault { id: 1, seed, filter, action, is_exhausted: false }];
        Arc::new(RequestSelector::new(
            watch::channel(NodeFaults { requests, ..Default::default() }).1,
            AppRecorder::default(),
        ))
    }

    fn select_records(selector: &Arc<RequestSelector>, records: &str) -> Option<Selection> {
        selector
            .select_write(&summarize_records(format!(r#"{{"records":[{records}]}}"#).as_bytes()), |_| true)
    }

    const HOLD: RequestAction = RequestAction::HoldWrite { delay: None };

    #[test]
    fn kind_and_key_must_match_in_one_record() {
        let filter =
            RequestFilter { kind: Some("bet".into()), key: Some("table/*".into()), ..Default::default() };
        let selector = create_selector(0, HOLD, filter);
        for (records, is_selected) in [
            (r#"{"kind":"open"},{"kind":"b\u0065t","key":"table\/7"}"#, true),
            (r#"{"kind":"bet","key":"lobby"},{"kind":"open","key":"table/7"}"#, false),
            (r#"{"kind":"bets","key":"table/7"}"#, false),
            (r#"{"kind":"bet","key":null}"#, false),
            ("malformed", false),
        ] {
            assert_eq!(select_records(&selector, records).is_some(), is_selected, "{records}");
        }
    }

    #[test]
    fn round_faults_take_only_the_rounds_of_matching_draws() {
        let filter = RequestFilter { key: Some("a".into()), ..Default::default() };
        let selector = create_selector(0, RequestAction::LeakRound, filter);
        assert!(select_records(&selector, r#"{"kind":"bet","key":"a"}"#).is_none());
        let records =
            r#"{"kind":"d","key":"a","draw":{"round":4}},{"kind":"d","key":"b","draw":{"round":5}}"#;
        assert_eq!(select_records(&selector, records).unwrap().rounds, [Round(4)].into());
    }

    #[test]
    fn unconfirmed_selection_uses_neither_the_count_nor_its_kind() {
        let filter =
            RequestFilter { once_per_kind: true, limit: Some(RequestLimit::Count(2)), ..Default::default() };
        let selector = create_selector(0, HOLD, filter);
        assert!(select_records(&selector, r#"{"kind":"a"}"#).is_some());
        let confirm_kind = |kind| {
            select_records(&selector, &format!(r#"{{"kind":"{kind}"}}"#))
                .map(Selection::confirm_request)
                .is_some()
        };
        assert_eq!(["a", "a", "b", "c"].map(confirm_kind), [true, false, true, false]);
    }

    #[test]
    fn seed_fixes_the_choices_of_a_probability() {
        let list_choices = |seed| {
            let filter = RequestFilter { limit: Some(RequestLimit::Probability(0.2)), ..Default::default() };
            let selector = create_selector(seed, HOLD, filter);
            (0..2_000).filter(|_| select_records(&selector, r#"{"kind":"a"}"#).is_some()).collect::<Vec<_>>()
        };
        assert!((340..460).contains(&list_choices(1).len()));
        assert_eq!(list_choices(1), list_choices(1));
        assert_ne!(list_choices(1), list_choices(2));
    }
}
