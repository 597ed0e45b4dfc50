//! The position of the first draw with each id.

use foldhash::HashMap;
use wildgate_trace::Fingerprint;

use crate::checker::report::Report;
use crate::{Finding, FindingName};

/// It fills a table of 2^19 slots, which takes 9 MB.
const GENERATION_ID_COUNT: usize = 7 << 16;

/// By `hash_purpose`.
#[derive(Default)]
pub struct DrawIds {
    current: HashMap<Fingerprint, u64>,
    /// Empty unless the history is bounded.
    previous: HashMap<Fingerprint, u64>,
    /// Of the first draw that was not compared with all earlier ones.
    unchecked_position: Option<u64>,
}

impl DrawIds {
    /// Returns the first position of `id`. With `is_bounded`, it knows at least the last `GENERATION_ID_COUNT` ids.
    pub fn add_id(&mut self, id: Fingerprint, position: u64, is_bounded: bool) -> u64 {
        if is_bounded && self.current.len() == GENERATION_ID_COUNT {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.unchecked_position =
                self.unchecked_position.or((!self.current.is_empty()).then_some(position));
            self.current.clear();
        }
        *self.current.entry(id).or_insert_with(|| self.previous.get(&id).copied().unwrap_or(position))
    }

    /// One suspected finding stands for every repeat of an id that is forgotten.
    pub fn report_forgotten_ids(&self, report: &mut Report) {
        let Some(position) = self.unchecked_position else { return };
        let name = FindingName::RepeatedDrawId;
        let open_fact =
            "whether one of them repeats an older id, since with retain the oldest ids are forgotten";
        report.add_finding_on_all_keys((name, Some(open_fact)), |_| {
            let event = format!(
                "The draws from position {position} on were compared with only their last {GENERATION_ID_COUNT} predecessors or more"
            );
            Finding::new(name, [position], event)
        });
    }

    pub fn count_ids(&self) -> usize {
        self.current.len() + self.previous.len()
    }
}
