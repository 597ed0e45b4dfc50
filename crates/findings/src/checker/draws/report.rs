//! Lists the findings on the stored draws.
//!
//! `repeated_draw_id`: two saved draws have one `id` and scope.

use std::collections::BTreeMap;

use super::bets::report_late_bets;
use super::saved_draw::{SavedDraw, Successor};
use super::{DrawTable, RepeatedId};
use crate::checker::report::{OpenFact, Report};
use crate::finding::{describe_redraw, describe_repeated_id};
use crate::{Finding, FindingName};

const REPLACEMENT_ASSUMPTION: &str = ". This assumes that the app does not use the first draw; if it does, give each its own Wildgate-Operation";

fn report_redraw(open_fact: OpenFact, first: &SavedDraw, successor: &Successor, report: &mut Report) {
    let (name, second) = (FindingName::Redraw, &successor.record);
    report.add_finding((name, open_fact), second.decode_key().as_deref(), |context| {
        let (earlier, later) = ((first.record.position, first.round), (second.position, successor.round));
        let is_assumed =
            open_fact.is_none() && first.requested_us == 0 && first.record.write.operation.is_none();
        let event = describe_redraw(earlier, later) + if is_assumed { REPLACEMENT_ASSUMPTION } else { "" };
        let finding = (name, event, vec![earlier.0, later.0]);
        let finding = second.create_finding(finding, Some(&first.record), context);
        first.complete_finding(finding, successor.arrival.latest_us, context)
    });
}

impl DrawTable {
    pub fn report_findings(&self, report: &mut Report) {
        self.repeated_ids.iter().for_each(|repeated| self.report_repeated_id(repeated, report));
        self.ids.report_forgotten_ids(report);
        self.old_bets.iter().for_each(|bet| bet.report_expired_draw(report));
        self.overlaps.iter().for_each(|overlap| overlap.report_finding(report));
        // A draw that repeats several others is one defect.
        let mut redraws = BTreeMap::new();
        for draw in self.draws.list_draws() {
            let details = draw.get_details();
            let redraw = details.successor.as_ref().and_then(|successor| {
                let second = self.draws.get_draw(successor.record.position);
                let has_second_outcome = second.is_some_and(|draw| draw.has_outcome);
                let value_request_us = self.beacon_reads.get_request_time(draw);
                Some((draw.check_redraw(successor, has_second_outcome, value_request_us, report)?, successor))
            });
            if !details.bets.is_empty() {
                let history = draw.scope.and_then(|scope| self.scopes.get_history(scope));
                // A proven redraw belongs to the same hand.
                let own_count = 1 + u32::from(matches!(redraw, Some((None, _))));
                report_late_bets(draw, history.is_some_and(|history| history.draw_count > own_count), report);
            }
            if details.successor.is_none() {
                draw.report_abandonment(report);
            }
            if let Some((open_fact, successor)) = redraw {
                let known = redraws.entry(successor.record.position).or_insert((open_fact, draw, successor));
                if known.0.is_some() && open_fact.is_none() {
                    *known = (open_fact, draw, successor);
                }
            }
        }
        for (open_fact, first, successor) in redraws.into_values() {
            report_redraw(open_fact, first, successor, report);
        }
    }

    fn report_repeated_id(
        &self,
        RepeatedId { first_position, first, second }: &RepeatedId,
        report: &mut Report,
    ) {
        let name = FindingName::RepeatedDrawId;
        report.add_finding((name, None), second.decode_key().as_deref(), |context| {
            let [earlier, later] =
                [second.position.min(*first_position), second.position.max(*first_position)];
            let event =
                describe_repeated_id(earlier, later, &second.decode_summary().draw.unwrap_or_default().id);
            let fault = first.as_ref().and_then(|first| first.decode_exchange().get_loss_fault());
            let mut finding =
                second.create_finding((name, event, vec![earlier, later]), first.as_ref(), context);
            let time_us = second.decode_exchange().time_us;
            if let Some(draw) =
                self.draws.get_draw(*first_position).filter(|draw| draw.get_ready_time() > time_us)
            {
                finding = draw.complete_finding(finding, time_us, context);
            }
            Finding { fault: fault.and_then(|id| context.describe_fault(id)).or(finding.fault), ..finding }
        });
    }
}
