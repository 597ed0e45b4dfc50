//! The text that a test runner shows beside a failed test.

use std::collections::BTreeSet;

use wildgate_api::activity::SelectedRequest;
use wildgate_control::Role;
use wildgate_control::attribution::TestRun;
use wildgate_findings::{Finding, escape_controls};
use wildgate_scenario::{FaultRecord, FaultType, Scenario};
use wildgate_types::counts::format_count;

/// Further requests and findings are only counted.
const MAX_REQUEST_COUNT: usize = 40;
const MAX_FINDING_COUNT: usize = 10;

fn describe_request(request: &SelectedRequest) -> String {
    let details = [
        request.kind.as_ref().map(|kind| format!("kind {kind:?}")),
        request.key.as_ref().map(|key| format!("key {key:?}")),
        request.idempotency_key.as_ref().map(|key| format!("Idempotency-Key {key:?}")),
        request.position.map(|position| format!("saved at position {position}")),
    ];
    let details: Vec<_> = details.into_iter().flatten().collect();
    if details.is_empty() { "a read without a filter".to_owned() } else { details.join(", ") }
}

fn describe_finding(Finding { name, detail, open_fact, .. }: &Finding) -> String {
    escape_controls(&match open_fact {
        None => format!("finding {name}: {detail}"),
        Some(fact) => format!("suspected {name}: {detail} The trace does not show {fact}."),
    })
}

fn describe_state(record: &FaultRecord) -> String {
    let state = if record.end_unix_ms.is_some() { "ended during the test" } else { "in force" };
    format!("fault {state}: {record}")
}

/// The `selected_requests` of `faults` are the test's.
pub fn describe_test(
    scenario: &Scenario,
    test: &TestRun,
    faults: &[FaultRecord],
    findings: &[Finding],
) -> String {
    let mut lines = vec![format!(
        "seed {}, {} validators",
        scenario.get_seed(),
        scenario.get_node_count(Role::Validator)
    )];
    // A scenario has one such fault for each behavior.
    let (hostile, others): (Vec<_>, Vec<_>) = faults.iter().partition(|record| {
        record.is_from_scenario
            && record.end_unix_ms.is_none()
            && record.fault.get_type() == FaultType::Hostile
    });
    let behaviors = BTreeSet::from_iter(hostile.iter().flat_map(|record| record.fault.list_behaviors()));
    if !behaviors.is_empty() {
        let count = BTreeSet::from_iter(hostile.iter().flat_map(|record| &record.targets)).len();
        let names = Vec::from_iter(behaviors.iter().map(ToString::to_string)).join(", ");
        lines.push(format!("fault in force: hostile ({names}) on {count} of the validators"));
    }
    lines.extend(others.into_iter().filter(|record| record.selected_requests.is_empty()).map(describe_state));

    let mut requests: Vec<_> = faults
        .iter()
        .flat_map(|record| record.selected_requests.iter().map(move |request| (record, request)))
        .collect();
    requests.sort_by_key(|(_, request)| request.time_unix_ms);
    if let Some((_, first)) = requests.first() {
        lines.push(match test.keys.is_empty() {
            true => "faults selected these requests during the test, whose keys are unknown:".to_owned(),
            false => "faults selected these requests of the test:".to_owned(),
        });
        lines.extend(requests.iter().take(MAX_REQUEST_COUNT).map(|(record, request)| {
            let (offset_ms, fault) =
                (request.time_unix_ms - first.time_unix_ms, record.fault.describe_effect());
            format!("  +{offset_ms} ms {fault}: {}", describe_request(request))
        }));
    }
    if requests.len() > MAX_REQUEST_COUNT {
        lines.push(format!("  and {} more", requests.len() - MAX_REQUEST_COUNT));
    }
    lines.extend(findings.iter().take(MAX_FINDING_COUNT).map(describe_finding));
    if findings.len() > MAX_FINDING_COUNT {
        lines.push(format!(
            "and {}",
            format_count((findings.len() - MAX_FINDING_COUNT) as u64, "more finding")
        ));
    }
    lines.join("\n")
}
