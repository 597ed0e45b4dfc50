//! The position of the first draw with each id.

use foldhash::HashMap;
use wildgate_trace::Fingerprint;

use super::history::{HistoryTable, LostEntry};
use crate::checker::report::Report;
use crate::{Finding, FindingName};

/// It fills a table of 2^15 slots.
const MAX_RECENT_ID_COUNT: usize = 7 << 12;

/// By `hash_purpose`.
#[derive(Default)]
pub struct DrawIds {
    recent: HashMap<u64, u64>,
    pub earlier: HistoryTable,
    /// Of the first draw that may repeat a lost id.
    unchecked_position: Option<u64>,
}

impl DrawIds {
    /// Returns the first position of `id`.
    pub fn add_id(&mut self, id: Fingerprint, position: u64) -> u64 {
        if self.recent.len() == MAX_RECENT_ID_COUNT {
            self.earlier.add_entries(self.recent.drain().map(Into::into).collect());
        }
        let key = u64::from_be_bytes(id.0);
        *self.recent.entry(key).or_insert_with(|| match self.earlier.find_value(key) {
            Ok(first_position) => first_position.unwrap_or(position),
            Err(LostEntry) => {
                self.unchecked_position.get_or_insert(position);
                position
            }
        })
    }

    /// One suspected finding stands for every repeat of an id that is forgotten.
    pub fn report_forgotten_ids(&self, report: &mut Report) {
        let Some(position) = self.unchecked_position else { return };
        let name = FindingName::RepeatedDrawId;
        let open_fact =
            "whether one of them repeats an older id, since retain or a read error has removed those";
        report.add_finding_on_all_keys((name, Some(open_fact)), |_| {
            let event =
                format!("The draws from position {position} on were not compared with all earlier ones");
            Finding::new(name, [position], event)
        });
    }

    pub fn count_ids(&self) -> usize {
        self.recent.len() + self.earlier.count_resident_entries()
    }
}
