//! `repeated_draw_id`, `redraw` and `bet_after_draw`: what the app saved on the key of an earlier draw.

mod observed;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use wildgate_control::{Finding, FindingName, FindingSettings};
use wildgate_node::compute_fingerprint;
use wildgate_payload::{LabelFilter, RecordFields, read_labels};
use wildgate_types::{Height, Round};

use self::observed::ObservedDraws;
use crate::{DrawTiming, LoggedRecord, MAX_FINDING_COUNT, MAX_POSITION_COUNT, ObservedRun, create_finding};

/// The pending draws of one scope that later records are compared with. The earliest are kept.
const MAX_PENDING_DRAW_COUNT: usize = 64;
/// Where rounds follow no clock, a draw that is pending for this long is overdue.
const OVERDUE_AGE_MS: u64 = 2_000;

/// A hash of a record's key, and of the value that `FindingSettings::scope` selects.
type ScopeId = u64;

#[derive(Clone, Copy)]
struct SavedDraw {
    position: u64,
    round: Round,
    /// `Height(u64::MAX)` if the draw never becomes ready.
    ready_height: Height,
    /// A hash of the record's kind and the draw's parameters.
    shape: u64,
}

pub(crate) struct DrawInspector<'a> {
    settings: &'a FindingSettings,
    observed: ObservedDraws<'a>,
    bet_filters: Vec<LabelFilter>,
    /// The position of the first draw, by a hash of its scope and id.
    first_positions: HashMap<u64, u64>,
    pending: HashMap<ScopeId, Vec<SavedDraw>>,
    ready_heights: BTreeSet<(Height, ScopeId)>,
    /// By the position of the draw.
    late_bets: BTreeMap<u64, Vec<u64>>,
    repeated_ids: Vec<Finding>,
    redraws: Vec<Finding>,
}

impl<'a> DrawInspector<'a> {
    pub fn new(settings: &'a FindingSettings, run: &'a ObservedRun) -> Self {
        Self {
            settings,
            observed: ObservedDraws::new(run),
            bet_filters: settings.bet_kinds.iter().map(|kind| LabelFilter::new(Some(kind), None)).collect(),
            first_positions: HashMap::new(),
            pending: HashMap::new(),
            ready_heights: BTreeSet::new(),
            late_bets: BTreeMap::new(),
            repeated_ids: Vec::new(),
            redraws: Vec::new(),
        }
    }

    pub fn inspect_record(&mut self, record: &LoggedRecord) {
        self.remove_ready_draws(record.height);
        // A bet that is itself a draw has its own outcome, which no earlier draw reveals.
        if let Some(timing) = record.draw {
            self.inspect_draw(record, timing);
        } else if !self.pending.is_empty()
            && self.bet_filters.iter().any(|filter| filter.is_match(record.text))
        {
            self.inspect_bet(record);
        }
    }

    pub fn list_findings(self) -> impl Iterator<Item = Finding> {
        let late_bets = self.late_bets.into_iter().map(move |(draw_position, bets)| {
            let event = format!(
                "The bet at position {} was first sent after the draw at position {draw_position} on its key was saved, \
                 while that draw was pending",
                bets[0]
            );
            let fault = self.observed.find_delaying_fault(draw_position);
            create_finding(FindingName::BetAfterDraw, [draw_position].into_iter().chain(bets), event, fault)
        });
        self.repeated_ids.into_iter().chain(self.redraws).chain(late_bets)
    }

    fn remove_ready_draws(&mut self, height: Height) {
        while let Some(&(ready_height, scope)) = self.ready_heights.first()
            && ready_height <= height
        {
            self.ready_heights.pop_first();
            let draws = self.pending.entry(scope).or_default();
            draws.retain(|draw| draw.ready_height > height);
            if draws.is_empty() {
                self.pending.remove(&scope);
            }
        }
    }

    /// `None` for a record with neither a key nor a scope value, which belongs with no other.
    fn identify_scope(&self, text: &[u8]) -> Option<ScopeId> {
        let [_, key] = read_labels(text);
        let read_value = |pointer: &String| {
            let data: serde_json::Value =
                serde_json::from_str(RecordFields::parse_json(text).ok()?.data.get()).ok()?;
            data.pointer(pointer).map(ToString::to_string)
        };
        match self.settings.scope.as_ref().and_then(read_value) {
            Some(value) => Some(compute_fingerprint(&[key.unwrap_or_default(), value.as_bytes()].concat())),
            None => key.map(compute_fingerprint),
        }
    }

    /// The draws whose outcome the app could not have from the gateway when it saved the record at `position`.
    fn list_pending_draws(&self, scope: ScopeId, position: u64) -> impl Iterator<Item = &SavedDraw> {
        let draws = self.pending.get(&scope).into_iter().flatten();
        draws.filter(move |draw| !self.observed.was_round_served_before(draw.round, position))
    }

    fn inspect_bet(&mut self, record: &LoggedRecord) {
        let Some(saved_count) = self.observed.find_count_at_last_attempt(record) else { return };
        let Some(scope) = self.identify_scope(record.text) else { return };
        let Some(&draw) = self.list_pending_draws(scope, record.position).next() else { return };
        if draw.position < saved_count && !self.observed.was_attempted_before(record, draw.position) {
            let bets = self.late_bets.entry(draw.position).or_default();
            if bets.len() < MAX_POSITION_COUNT {
                bets.push(record.position);
            }
        }
    }

    fn inspect_draw(&mut self, record: &LoggedRecord, timing: DrawTiming) {
        let Ok(RecordFields { kind, draw: Some(request), .. }) = RecordFields::parse_json(record.text) else {
            return;
        };
        let scope = self.identify_scope(record.text);
        self.check_id(record.position, scope, &request.id);
        let Some(scope) = scope else { return };
        let draw = SavedDraw {
            position: record.position,
            round: request.round,
            ready_height: timing.ready_height.unwrap_or(Height(u64::MAX)),
            shape: compute_fingerprint(format!("{kind:?} {:?} {}", request.kind, request.count).as_bytes()),
        };
        if self.redraws.len() < MAX_FINDING_COUNT
            && let Some(first) = self.find_repeated_draw(scope, &draw, timing)
        {
            let event = format!(
                "The draw at position {} on round {} repeats the one at position {} on round {}, which was pending and overdue",
                draw.position, draw.round, first.position, first.round
            );
            let fault = self.observed.find_delaying_fault(first.position);
            self.redraws.push(create_finding(
                FindingName::Redraw,
                [first.position, draw.position],
                event,
                fault,
            ));
        }
        let pending = self.pending.entry(scope).or_default();
        if pending.len() < MAX_PENDING_DRAW_COUNT {
            pending.push(draw);
        }
        self.ready_heights.insert((draw.ready_height, scope));
    }

    fn check_id(&mut self, position: u64, scope: Option<ScopeId>, id: &str) {
        let id_hash = compute_fingerprint(format!("{scope:?} {id}").as_bytes());
        let first_position = *self.first_positions.entry(id_hash).or_insert(position);
        if first_position != position && self.repeated_ids.len() < MAX_FINDING_COUNT {
            let event = format!(
                "The draws at positions {first_position} and {position} have the same key and the id {id:?}"
            );
            let fault = self
                .observed
                .find_loss_fault(first_position)
                .or_else(|| self.observed.find_delaying_fault(first_position));
            self.repeated_ids.push(create_finding(
                FindingName::RepeatedDrawId,
                [first_position, position],
                event,
                fault,
            ));
        }
    }

    fn find_repeated_draw(&self, scope: ScopeId, draw: &SavedDraw, timing: DrawTiming) -> Option<SavedDraw> {
        self.list_pending_draws(scope, draw.position)
            .find(|first| self.is_redraw(first, draw, timing.due_round))
            .copied()
    }

    /// `first` is pending when `second` is saved. A draw of another shape has another purpose, and a round
    /// that is due is pending for a few heights even on a healthy network.
    fn is_redraw(&self, first: &SavedDraw, second: &SavedDraw, due_round: Option<Round>) -> bool {
        /// Rounds that arrive together are committed newest first.
        const MAX_REORDER_HEIGHT_COUNT: u64 = 4;
        let is_overtaken =
            first.ready_height.0.saturating_sub(second.ready_height.0) > MAX_REORDER_HEIGHT_COUNT;
        let is_overdue = match due_round {
            Some(due_round) => due_round > first.round || (due_round == first.round && is_overtaken),
            // Concurrent draws get different rounds, so overtaking decides only if the times are unknown.
            None => self
                .observed
                .measure_gap_ms(first.position, second.position)
                .map_or(is_overtaken, |gap_ms| gap_ms >= OVERDUE_AGE_MS),
        };
        first.shape == second.shape
            && first.round < second.round
            && is_overdue
            && !self.observed.are_awaited_together(first.position, second.position)
    }
}
