//! `repeated_draw_id` and `redraw` from a log alone, for an audit.

use std::collections::{BTreeSet, HashMap};

use wildgate_payload::RecordFields;
use wildgate_types::{Height, Position, Round};

use crate::checker::hash_value;
use crate::finding::{describe_redraw, describe_repeated_id, format_record};
use crate::{Finding, FindingList, FindingName, FindingSettings};

/// Rounds that arrive together are committed newest first.
const MAX_REORDER_HEIGHT_COUNT: u64 = 4;
/// The pending draws of one scope that later ones are compared with. The earliest are kept.
const MAX_SCOPE_DRAW_COUNT: usize = 64;

/// A hash of a record's key and of its value at the setting `scope`.
type Scope = u64;

pub struct LoggedDraw<'a> {
    pub position: Position,
    pub height: Height,
    /// The canonical text.
    pub text: &'a [u8],
    /// The height from which the draw is ready; `None` if it is pending at the end of the log.
    pub ready_height: Option<Height>,
    /// The latest round that was due when the draw was written; `None` if rounds do not follow a clock.
    pub due_round: Option<Round>,
}

#[derive(Clone, Copy)]
struct PendingDraw {
    round: Round,
    /// Of its scope and id.
    id_hash: u64,
    /// Of the record's kind and the draw's parameters.
    shape_hash: u64,
    position: Position,
    ready_height: Height,
}

/// Takes the draws of a log in position order.
#[derive(Default)]
pub struct LogInspector {
    settings: FindingSettings,
    /// The draws up to this height are skipped.
    start_height: Height,
    /// By `PendingDraw::id_hash`.
    first_positions: HashMap<u64, Position>,
    pending: HashMap<Scope, Vec<PendingDraw>>,
    ready_heights: BTreeSet<(Height, Scope)>,
    list: FindingList,
}

impl LogInspector {
    pub fn new(settings: FindingSettings, start_height: Height) -> Self {
        Self { settings, start_height, ..Self::default() }
    }

    /// Continues `list`, which is from earlier draws.
    #[must_use]
    pub fn with_findings(self, list: FindingList) -> Self {
        Self { list, ..self }
    }

    pub fn inspect_draw(&mut self, draw: &LoggedDraw) {
        if draw.height <= self.start_height {
            return;
        }
        let Ok(fields) = RecordFields::parse_json(draw.text) else { return };
        let Some(request) = fields.draw.as_ref().filter(|_| !self.settings.is_ignored_kind(&fields.kind))
        else {
            return;
        };
        let value_hash = self.settings.hash_scope_value(&fields);
        let scope =
            (fields.key.is_some() || value_hash.is_some()).then(|| hash_value((&fields.key, value_hash)));
        let ready_height = draw.ready_height.unwrap_or(Height(u64::MAX));
        let second = PendingDraw {
            round: request.round,
            id_hash: hash_value((scope, &request.id)),
            shape_hash: hash_value((&fields.kind, &request.kind, request.count)),
            position: draw.position,
            ready_height,
        };
        let first_position = *self.first_positions.entry(second.id_hash).or_insert(draw.position);
        if first_position != draw.position {
            let event = describe_repeated_id(first_position.0, draw.position.0, &request.id);
            self.add_finding(
                Finding::new(FindingName::RepeatedDrawId, [first_position.0, draw.position.0], event),
                draw,
            );
        }
        let Some(scope) = scope else { return };
        self.remove_ready_draws(draw.height);
        self.ready_heights.insert((ready_height, scope));
        let pending = self.pending.entry(scope).or_default();
        let first = pending.iter().find(|first| is_redraw(first, &second, draw.due_round)).copied();
        if pending.len() < MAX_SCOPE_DRAW_COUNT {
            pending.push(second);
        }
        if let Some(first) = first {
            let [first, second] = [first, second].map(|draw| (draw.position.0, draw.round.0));
            self.add_finding(
                Finding::new(FindingName::Redraw, [first.0, second.0], describe_redraw(first, second)),
                draw,
            );
        }
    }

    pub fn list_findings(self) -> FindingList {
        self.list
    }

    /// The log is read once, so the finding quotes only the later draw.
    fn add_finding(&mut self, mut finding: Finding, draw: &LoggedDraw) {
        if let Ok(fields) = RecordFields::parse_json(draw.text)
            && !self.settings.ignore.contains(&finding.name)
        {
            (finding.kind, finding.key) = (Some(fields.kind.into()), fields.key.map(Into::into));
            finding.records.push(format_record(draw.position.0, draw.height.0, draw.text));
            self.list.add_finding(finding);
        }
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
}

/// `first` is pending when `second` is saved. A log does not show that the app stopped waiting, so the two must
/// have one `id`. A round that is due is pending for a few heights even on a healthy network.
fn is_redraw(first: &PendingDraw, second: &PendingDraw, due_round: Option<Round>) -> bool {
    let is_overtaken = first.ready_height.0.saturating_sub(second.ready_height.0) > MAX_REORDER_HEIGHT_COUNT;
    let is_overdue = due_round.map_or(is_overtaken, |due_round| {
        due_round > first.round || (due_round == first.round && is_overtaken)
    });
    is_overdue
        && second.round > first.round
        && (second.id_hash, second.shape_hash) == (first.id_hash, first.shape_hash)
}
