//! Bounds the work for a scope whose hands overlap under load.
//!
//! Each further bet and draw on such a scope would be compared with all of its pending draws, and be kept as a
//! suspected finding. So the scope gets one suspected finding, and its later records are not compared.

use wildgate_trace::RecordSummary;

use super::report::Report;
use super::saved_draw::LoggedRecord;
use crate::{Finding, FindingName};

/// A scope with up to this many draws may be one hand with a redraw, which can be proven.
pub(super) const MAX_HAND_DRAW_COUNT: u32 = 2;

/// The bet or draw with which a scope's hands first overlapped under load.
pub(super) struct Overlap {
    summary: RecordSummary,
    position: u64,
    arrival_us: u64,
}

impl Overlap {
    pub fn new(record: &LoggedRecord) -> Self {
        let (position, arrival_us) = (record.position, record.exchange.arrival.latest_us);
        Self { summary: record.get_summary().clone(), position, arrival_us }
    }

    pub fn report_finding(&self, report: &mut Report) {
        let Self { summary: RecordSummary { key, kind, draw, .. }, position, arrival_us } = self;
        let name = if draw.is_some() { FindingName::Redraw } else { FindingName::BetAfterDraw };
        let open_fact = "whether it or a later record on its key belongs to the hand of a pending draw, \
                         since overlapping hands are not compared under load unless scope separates them";
        report.add_finding((name, Some(open_fact)), key.as_deref(), |context| {
            let event =
                format!("The record at position {position} was sent while a draw on its key was pending");
            Finding {
                key: key.as_deref().map(Into::into),
                kind: Some(kind.to_string()),
                time_unix_ms: context.convert_time(*arrival_us),
                test: key.as_deref().and_then(|key| context.find_test(key, *arrival_us)),
                ..Finding::new(name, [*position], event)
            }
        });
    }
}
