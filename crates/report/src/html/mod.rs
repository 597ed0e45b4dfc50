//! Renders a run as one HTML page, with no script and no external resource.

mod app;
mod exploration;

use std::collections::{BTreeMap, BTreeSet};

use maud::{DOCTYPE, Markup, PreEscaped, html};
use wildgate_control::timeline::{OutageCause, Sample};

use self::app::{render_failed_tests, render_findings, render_selections};
pub(crate) use self::exploration::render_exploration;
use crate::behaviors::describe_behavior;
use crate::chart::render_chart;
use crate::dashboard::THEME_CSS;
use crate::events::{TimelineEvent, describe_outage, list_events};
use crate::format::{
    escape_forbidden_characters, format_count, format_latency, format_nodes, format_seconds,
};
use crate::history::{describe_count, describe_failed_writes, is_gateway_outage};
use crate::run_report::sort_by_severity;
use crate::sampler::series::sum_samples;
use crate::spikes::list_spikes;
use crate::{Check, RunReport, Verdict};

/// The page leads with this many of the checks that did not pass; its table of checks has all.
const MAX_LEADING_CHECK_COUNT: usize = 5;

/// On a phone, each cell shows its column's name.
fn render_rows<const N: usize>(
    column_names: [&str; N],
    rows: impl IntoIterator<Item = [Markup; N]>,
) -> Markup {
    html! {
        table.stacking {
            thead { tr { @for name in column_names { th { (name) } } } }
            tbody {
                @for row in rows {
                    tr { @for (name, cell) in column_names.iter().zip(row) { td data-label=(name) { (cell) } } }
                }
            }
        }
    }
}

/// A section with a table, or nothing without rows.
fn render_table<const N: usize>(
    heading: &str,
    note: &str,
    column_names: [&str; N],
    rows: impl IntoIterator<Item = [Markup; N]>,
) -> Markup {
    let rows = Vec::from_iter(rows);
    html! {
        @if !rows.is_empty() {
            section.panel aria-label=(heading) {
                h2 { (heading) }
                @if !note.is_empty() { p.note { (note) } }
                (render_rows(column_names, rows))
            }
        }
    }
}

fn render_text(text: impl maud::Render) -> Markup {
    text.render()
}

fn render_word(text: impl maud::Render) -> Markup {
    html! { span.word { (text) } }
}

fn render_verdict(verdict: Verdict) -> Markup {
    html! { span class={ "badge " (verdict) } { (verdict) } }
}

fn render_detail(check: &Check) -> Markup {
    html! { (check.detail) @if let Some(path) = &check.log_file { " " a href=(path) { "(open it)" } } }
}

/// What disturbed the app without failing a check.
fn list_disruptions(report: &RunReport, total: &Sample) -> Vec<String> {
    let describe_outage =
        |subject: &str, is_counted| match report.history.measure_outage_ms(report.duration_ms, is_counted) {
            0 => None,
            duration_ms => Some(format!("{subject} for {}.", format_seconds(duration_ms))),
        };
    let attempt_count = total.failed_write_counts.values().sum::<u64>() + total.unanswered_write_count;
    let sentences = [
        describe_outage("The network had no quorum", |cause| matches!(cause, OutageCause::NoQuorum { .. })),
        describe_outage("A gateway accepted no write", is_gateway_outage),
        (attempt_count > 0).then(|| {
            format!(
                "{} to write ended without a receipt; a retry may have got it.",
                format_count(attempt_count, "attempt")
            )
        }),
    ];
    sentences.into_iter().flatten().collect()
}

fn render_reason(report: &RunReport, total: &Sample) -> Markup {
    let mut checks = sort_by_severity(&report.checks);
    checks.retain(|check| check.verdict != Verdict::Passed);
    html! {
        section class={ "panel reason " (report.verdict) } aria-label="Reason" {
            h2 { (report.reason) }
            @for check in checks.iter().take(MAX_LEADING_CHECK_COUNT) {
                p { (render_verdict(check.verdict)) " " b { (check.name) ": " } (render_detail(check)) }
            }
            @if checks.len() > MAX_LEADING_CHECK_COUNT {
                p { (checks.len() - MAX_LEADING_CHECK_COUNT) " more are in the table of checks." }
            }
            @for sentence in list_disruptions(report, total) { p { (sentence) } }
            p.note { "Repeat this run with:" }
            pre { (report.repeat_command) }
        }
    }
}

fn render_figures(report: &RunReport, total: &Sample) -> Markup {
    let failed_writes =
        describe_failed_writes(total.failed_write_counts.values().sum(), &report.history.outages);
    let longest_wait = total.slowest_write.map_or("–".to_owned(), |write| format_latency(write.latency_ms));
    let figures = [
        ("Duration", format_seconds(report.duration_ms), false),
        (
            "Hostile validators",
            format!("{} of {}", report.hostile_validators.len(), report.validator_count),
            false,
        ),
        ("Records saved", report.record_count.to_string(), false),
        ("Failed writes", failed_writes.clone(), failed_writes != "0"),
        ("Longest wait", longest_wait, false),
        ("Views timed out", report.history.describe_view_timeouts(total.view_timeout_count), false),
        ("Late draws", describe_count(report.late_draw_count), report.late_draw_count != Some(0)),
    ];
    let forced = (report.forced_draw_count != Some(0))
        .then(|| ("Forced draws", describe_count(report.forced_draw_count), false));
    html! {
        dl.figures {
            @for (name, value, is_bad) in figures.into_iter().chain(forced) {
                div.panel { dt { (name) } dd.bad[is_bad] { (value) } }
            }
        }
    }
}

fn explain_failure(outcome: &str) -> &'static str {
    match outcome {
        "disconnected" => "The connection closed before the answer. The write may still have been saved.",
        "504" => "A timeout, or a fault that dropped the receipt. The write may still have been saved.",
        "429" => "Refused as an overload, and not saved.",
        "503" => "Refused as unavailable, and not saved.",
        _ => "Refused, with the cause in the response's detail.",
    }
}

fn render_failed_writes(total: &Sample) -> Markup {
    let failures = total.failed_write_counts.iter();
    let failures = failures.map(|(outcome, count)| (outcome.as_str(), *count, explain_failure(outcome)));
    let unanswered =
        ("unanswered", total.unanswered_write_count, "Still waiting when the run or the gateway ended.");
    let rows = failures.chain([unanswered]).filter(|(_, count, _)| *count > 0);
    let rows = rows
        .map(|(outcome, count, meaning)| [render_word(outcome), render_word(count), render_text(meaning)]);
    let note = "A write can have several attempts. Requests to a gateway that is down cannot be counted.";
    render_table("Attempts without a receipt", note, ["Outcome", "Requests", "Meaning"], rows)
}

fn render_spikes(report: &RunReport, events: &[TimelineEvent]) -> Markup {
    let rows = list_spikes(&report.history, events).into_iter().map(|spike| {
        let causes = html! {
            @for cause in &spike.causes { p { (cause) } }
            @if spike.causes.is_empty() { span.muted { "No fault and no hostile leader. The machine may have been busy." } }
        };
        [render_word(format_seconds(spike.write.send_ms)), render_word(format_latency(spike.write.latency_ms)), causes]
    });
    render_table("Slowest writes", "", ["Sent at", "Waited", "Meanwhile"], rows)
}

fn render_checks(report: &RunReport) -> Markup {
    let rows = sort_by_severity(&report.checks).into_iter().map(|check| {
        [
            render_verdict(check.verdict),
            render_word(check.kind.to_string()),
            render_text(&check.name),
            render_detail(check),
        ]
    });
    render_table("Checks", "", ["Verdict", "Kind", "Check", "Detail"], rows)
}

fn render_interval(start_ms: u64, end_ms: Option<u64>, description: &str) -> [Markup; 3] {
    let end = end_ms.map_or("end of the run".to_owned(), format_seconds);
    [render_word(format_seconds(start_ms)), render_word(end), render_text(description)]
}

fn render_outages(report: &RunReport) -> Markup {
    let outages = report.history.outages.iter();
    let rows = outages
        .map(|outage| render_interval(outage.start_ms, outage.end_ms, &describe_outage(&outage.cause)));
    render_table("Outages and restarts", "", ["Start", "End", "State"], rows)
}

fn render_faults(report: &RunReport) -> Markup {
    let faults = report.history.faults.iter();
    let rows =
        faults.filter_map(|fault| Some(render_interval(fault.start_ms?, fault.end_ms, &fault.description)));
    render_table("Faults", "", ["Start", "End", "Fault"], rows)
}

fn render_behaviors(report: &RunReport) -> Markup {
    let mut totals = BTreeMap::<_, (BTreeSet<u16>, u64)>::new();
    for validator in &report.hostile_validators {
        for (behavior, count) in &validator.action_counts {
            let (indexes, action_count) = totals.entry(*behavior).or_default();
            indexes.insert(validator.index);
            *action_count += count;
        }
    }
    let rows = totals.into_iter().map(|(behavior, (indexes, action_count))| {
        let turns = report.history.leader_turns.iter().filter(|turn| turn.behaviors.contains(&behavior));
        [
            render_word(behavior.to_string()),
            render_text(describe_behavior(behavior)),
            render_text(format_nodes("validator", &indexes)),
            render_word(turns.count()),
            render_word(action_count),
        ]
    });
    let note = "A behavior with 0 actions had no opportunity, such as a censor that never led.";
    render_table(
        "Hostile behaviors",
        note,
        ["Behavior", "Meaning", "Who", "Turns as leader", "Actions"],
        rows,
    )
}

fn render_late_draws(report: &RunReport) -> Markup {
    let note = format!(
        "{} of {} whose outcome may have been known before they were saved.",
        report.late_draws.len(),
        format_count(report.late_draw_count.unwrap_or(0), "draw")
    );
    let rows = report.late_draws.iter().map(|draw| [render_word(draw.position.0), render_word(draw.round.0)]);
    render_table("Late draws", &note, ["Position", "Round"], rows)
}

fn render_body(report: &RunReport) -> Markup {
    let (samples, events) = (&report.history.samples, list_events(&report.history, report.duration_ms));
    let total = sum_samples(samples);
    html! {
        header {
            h1 { "Wildgate run" }
            (render_verdict(report.verdict))
            span.muted { "network " (report.network_id) ", seed " (report.seed) }
        }
        (render_reason(report, &total))
        (render_findings(report))
        (render_failed_tests(report))
        (render_figures(report, &total))
        section.panel aria-label="Timeline" { (render_chart(samples, &events, 0..report.duration_ms)) }
        (render_failed_writes(&total))
        (render_spikes(report, &events))
        (render_selections(report))
        (render_checks(report))
        (render_late_draws(report))
        (render_outages(report))
        (render_behaviors(report))
        (render_faults(report))
    }
}

pub(crate) fn render_report(report: &RunReport) -> String {
    render_page(&format!("Wildgate run {}: {}", report.verdict, report.reason), render_body(report))
}

fn render_page(title: &str, body: Markup) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
                title { (title) }
                style { (PreEscaped(THEME_CSS)) }
            }
            body.report { (body) }
        }
    };
    escape_forbidden_characters(&page.0)
}
