//! The page of `wildgate explore`.

use maud::{Markup, html};

use super::{render_page, render_verdict};
use crate::{Exploration, ExploredFailure, FailureStatus};

fn render_list(heading: &str, items: &[String]) -> Markup {
    html! { @if !items.is_empty() { p.note { (heading) } ul { @for item in items { li { (item) } } } } }
}

fn render_failure(failure: &ExploredFailure) -> Markup {
    let explanation = match failure.status {
        FailureStatus::Reproduced if failure.faults.is_empty() => "It needs no fault.",
        FailureStatus::Reproduced => "",
        FailureStatus::NotReproduced => "It depends on timing, or on the load of the machine.",
        FailureStatus::Undecided => {
            "The search reached --time-limit or --max-shrinks before it had replayed this enough."
        }
        FailureStatus::Timeout => "A correct app can time out under these faults, or on a busy machine.",
    };
    let verdict = failure.get_verdict();
    html! {
        section class={ "panel reason " (verdict) } aria-label=(failure.run_directory) {
            h2 { (failure.message) }
            p { span class={ "badge " (verdict) } { (failure.status) } " " (failure.describe_replays()) " " (failure.note.unwrap_or(explanation)) }
            (render_list("Faults:", &failure.faults))
            (render_list("The same run also has:", &failure.other_messages))
            (render_list("Failed tests:", &failure.tests))
            p {
                a href=(failure.scenario_file) { (failure.scenario_file) } ", "
                a href={ (failure.run_directory) "/report.html" } { "the run's report" } ", "
                a href={ (failure.run_directory) "/output.log" } { "its output" }
            }
            p.note { "Repeat it with:" }
            pre { (failure.repeat_command) }
        }
    }
}

pub(crate) fn render_exploration(exploration: &Exploration) -> String {
    let verdict = exploration.get_verdict();
    let body = html! {
        header { h1 { "Wildgate explore" } (render_verdict(verdict)) span.muted { (exploration.describe_search()) } }
        @for failure in &exploration.failures { (render_failure(failure)) }
    };
    render_page(&format!("Wildgate explore {verdict}"), body)
}
