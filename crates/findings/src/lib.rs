//! Finds defects of an app in its log and, after `wildgate run`, in what the nodes saw of its requests.
//!
//! A correct app must get no finding, so each rule needs positive evidence, and reports nothing without it.
//! `docs/findings.md` states the rules for users.

mod draws;
mod lost_receipts;
mod reads;
mod run;

use std::collections::BTreeMap;

use wildgate_control::{Finding, FindingName, FindingSettings};
use wildgate_types::{Height, ProducerId, Round};

use crate::draws::DrawInspector;
use crate::lost_receipts::LostReceipts;
pub use crate::run::ObservedRun;

/// A list has at most this many findings of one name.
pub const MAX_FINDING_COUNT: usize = 100;
/// A finding has at most this many positions.
const MAX_POSITION_COUNT: usize = 100;

pub struct LoggedRecord<'a> {
    pub position: u64,
    pub height: Height,
    pub producer: ProducerId,
    /// The canonical text.
    pub text: &'a [u8],
    pub draw: Option<DrawTiming>,
}

#[derive(Clone, Copy)]
pub struct DrawTiming {
    /// The height from which the draw is ready; `None` if it is pending at the end of the log.
    pub ready_height: Option<Height>,
    /// The latest round that was due when the draw was written; `None` if rounds do not follow a clock.
    pub due_round: Option<Round>,
}

/// Takes the records of a log in position order.
pub struct Inspector<'a> {
    settings: &'a FindingSettings,
    run: &'a ObservedRun,
    draws: DrawInspector<'a>,
    lost_receipts: LostReceipts<'a>,
}

impl<'a> Inspector<'a> {
    /// With the default `run`, the findings are those that the log alone shows.
    pub fn new(settings: &'a FindingSettings, run: &'a ObservedRun) -> Self {
        Self {
            settings,
            run,
            draws: DrawInspector::new(settings, run),
            lost_receipts: LostReceipts::new(run),
        }
    }

    pub fn inspect_record(&mut self, record: &LoggedRecord) {
        if record.height > self.run.start_height {
            self.draws.inspect_record(record);
            self.lost_receipts.inspect_record(record);
        }
    }

    /// In the order of their first positions.
    pub fn list_findings(self) -> Vec<Finding> {
        let mut findings = self.lost_receipts.list_findings();
        findings.extend(self.draws.list_findings());
        findings.extend(reads::list_findings(self.run));
        findings.sort_by_key(|finding| (finding.positions.first().copied(), finding.name));
        let mut counts = BTreeMap::<FindingName, usize>::new();
        findings.retain(|finding| {
            let count = counts.entry(finding.name).or_default();
            *count += 1;
            *count <= MAX_FINDING_COUNT && !self.settings.ignore.contains(&finding.name)
        });
        findings
    }
}

fn create_finding(
    name: FindingName,
    positions: impl IntoIterator<Item = u64>,
    event: String,
    fault: Option<String>,
) -> Finding {
    let fix = match name {
        FindingName::DuplicateWrite => {
            "Choose one Idempotency-Key for each write, and send that same key with every retry."
        }
        FindingName::AbandonedWrite => {
            "After a 504, a timeout or a lost connection, retry with the same Idempotency-Key until there is an answer."
        }
        FindingName::RepeatedDrawId => {
            "Give each draw its own id, and after an unknown outcome resend the same record with the same Idempotency-Key."
        }
        FindingName::Redraw => {
            "Keep waiting for the first draw, because whoever can delay a round could choose between the two outcomes."
        }
        FindingName::BetAfterDraw => {
            "Close the bets before you send the draw, because its value is public before it is ready."
        }
        FindingName::UnverifiedRead => "Read through the gateway, which verifies every answer.",
    };
    let positions = positions.into_iter().take(MAX_POSITION_COUNT).collect();
    Finding { name, positions, detail: format!("{event}. {fix}"), fault }
}
