//! The sections about the app's requests: its findings, the requests of its failed tests, and those that faults selected.

use maud::{Markup, html};
use wildgate_findings::{Finding, FindingGroup};

use super::{render_rows, render_text, render_word};
use crate::format::{format_count, format_seconds};
use crate::history::FaultSummary;
use crate::{RequestLog, RequestRow, RunReport, TRACE_FILE_NAME};

const MAX_SHOWN_POSITION_COUNT: usize = 20;
const MAX_SHOWN_REQUEST_COUNT: usize = 200;
/// A group with more findings is collapsed.
const MAX_EXPANDED_FINDING_COUNT: u64 = 5;

fn format_positions(positions: &[u64]) -> String {
    let shown: Vec<_> = positions.iter().take(MAX_SHOWN_POSITION_COUNT).map(u64::to_string).collect();
    match positions.len() - shown.len() {
        0 => shown.join(", "),
        hidden_count => format!("{} and {hidden_count} more", shown.join(", ")),
    }
}

fn render_optional(value: Option<impl maud::Render>) -> Markup {
    value.map_or_else(|| render_text("–"), render_text)
}

fn render_omission(listed_count: usize, total_count: u64) -> Markup {
    html! { @if (listed_count as u64) < total_count { p.note { "These are the first " (listed_count) " of " (total_count) "." } } }
}

fn describe_requests(finding: &Finding, ready_us: Option<u64>) -> String {
    let mut log = RequestLog::default().with_origin(ready_us);
    finding.requests.iter().for_each(|entry| _ = log.add_entry(entry));
    log.into_rows().into_iter().map(|row| RequestRow { records: Vec::new(), ..row }.to_string()).collect()
}

fn render_finding(finding: &Finding, ready_us: Option<u64>) -> [Markup; 5] {
    [
        render_optional(finding.test.as_ref()),
        render_optional(finding.key.as_ref()),
        html! {
            p { (finding.get_event()) }
            @if let Some(fact) = &finding.open_fact { p { "The trace does not show " (fact) "." } }
            @if let Some(key) = &finding.idempotency_key { p.muted { "Idempotency-Key: " (key) } }
            @for record in &finding.records { pre { (record) } }
            @if !finding.requests.is_empty() { details { summary { "Requests" } pre { (describe_requests(finding, ready_us)) } } }
        },
        render_text(format_positions(&finding.positions)),
        render_text(finding.fault.as_deref().unwrap_or("no fault")),
    ]
}

pub(super) fn render_findings(report: &RunReport) -> Markup {
    const HEADING: &str = "Findings about the app";
    html! {
        @if report.findings.list_groups().next().is_some() {
            section.panel aria-label=(HEADING) {
                h2 { (HEADING) }
                @for FindingGroup { name, is_suspected, count, findings } in report.findings.list_groups() {
                    details open[!is_suspected && count <= MAX_EXPANDED_FINDING_COUNT] {
                        @let noun = if is_suspected { "suspected finding" } else { "finding" };
                        summary { span.badge.warning[!is_suspected] { (name) } " " (format_count(count, noun)) ". " (name.describe_fix()) }
                        (render_rows(["Test", "Key", "Detail", "Positions", "Provoked by"], findings.iter().map(|finding| render_finding(finding, report.trace_excerpt.ready_us))))
                        (render_omission(findings.len(), count))
                    }
                }
            }
        }
    }
}

fn render_request(row: &RequestRow) -> [Markup; 4] {
    [
        render_word(row.format_time()),
        render_word(row.node.to_string()),
        html! { p { (row.request) } @for record in &row.records { pre { (record) } } },
        render_text(row.results.join("; ")),
    ]
}

pub(super) fn render_failed_tests(report: &RunReport) -> Markup {
    const HEADING: &str = "Requests of failed tests";
    html! {
        @if !report.trace_excerpt.failed_tests.is_empty() {
            section.panel aria-label=(HEADING) {
                h2 { (HEADING) }
                p.note { "The command " code { "wildgate trace --trace " (TRACE_FILE_NAME) " --test NAME" } " prints those of any test." }
                @for test in &report.trace_excerpt.failed_tests {
                    @let rows = &test.rows[..test.rows.len().min(MAX_SHOWN_REQUEST_COUNT)];
                    details {
                        summary { (test.name) ": " (format_count(test.rows.len() as u64, "request")) }
                        (render_rows(["Time", "Node", "Request", "Result"], rows.iter().map(render_request)))
                        (render_omission(rows.len(), test.rows.len() as u64))
                    }
                }
            }
        }
    }
}

fn render_requests(fault: &FaultSummary) -> Markup {
    let rows = fault.selected_requests.iter().zip(&fault.selection_times_ms).map(|(request, time_ms)| {
        [
            render_word(format_seconds(*time_ms)),
            render_optional(request.test.as_ref()),
            render_optional(request.key.as_ref()),
            render_optional(request.kind.as_ref()),
            render_optional(request.idempotency_key.as_ref()),
            render_optional(request.position),
        ]
    });
    render_rows(["Time", "Test", "Key", "Kind", "Idempotency-Key", "Position"], rows)
}

pub(super) fn render_selections(report: &RunReport) -> Markup {
    const HEADING: &str = "Requests that faults selected";
    let faults =
        Vec::from_iter(report.history.faults.iter().filter(|fault| !fault.selected_requests.is_empty()));
    html! {
        @if !faults.is_empty() {
            section.panel aria-label=(HEADING) {
                h2 { (HEADING) }
                @for fault in faults {
                    @let count = fault.request_count.unwrap_or(0);
                    details {
                        summary { (fault.description) ": " (format_count(count, "request")) }
                        (render_requests(fault))
                        (render_omission(fault.selected_requests.len(), count))
                    }
                }
            }
        }
    }
}
