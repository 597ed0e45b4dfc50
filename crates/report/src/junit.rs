//! Renders a run as JUnit XML: one test case per check, and one per name of a finding.

use std::time::Duration;

use quick_junit::{NonSuccessKind, Report, SerializeError, TestCase, TestCaseStatus, TestSuite};
use wildgate_findings::FindingGroup;

use crate::format::{escape_forbidden_characters, format_count};
use crate::history::describe_count;
use crate::{Check, RunReport, Verdict};

fn create_test_case(
    class_name: &str,
    name: &str,
    mut status: TestCaseStatus,
    detail: &str,
    lines: &[String],
    report: &RunReport,
) -> TestCase {
    let lines = escape_forbidden_characters(&String::from_iter(lines.iter().map(|line| format!("{line}\n"))));
    let description = format!("{detail}\n{lines}Repeat with: {}", report.repeat_command);
    status.set_message(escape_forbidden_characters(detail));
    status.set_description(escape_forbidden_characters(&description));
    let is_success = matches!(status, TestCaseStatus::Success { .. });
    let mut test_case = TestCase::new(escape_forbidden_characters(name), status);
    // A success has no description.
    if is_success && !lines.is_empty() {
        test_case.set_system_out(lines);
    }
    test_case.set_classname(format!("wildgate.{class_name}"));
    test_case
}

fn convert_check(check: &Check, report: &RunReport) -> TestCase {
    // CI systems show a skipped test as a success, so an inconclusive check is an error.
    let mut status = match check.verdict {
        Verdict::Passed => TestCaseStatus::success(),
        Verdict::Inconclusive => TestCaseStatus::non_success(NonSuccessKind::Error),
        Verdict::Failed => TestCaseStatus::non_success(NonSuccessKind::Failure),
    };
    status.set_type(check.verdict.to_string());
    create_test_case(&check.kind.to_string(), &check.name, status, &check.detail, &check.requests, report)
}

/// A finding fails the CI system's view of a run only if it also fails the run.
fn convert_findings(
    FindingGroup { name, is_suspected, count, findings }: FindingGroup,
    report: &RunReport,
) -> TestCase {
    let mut status = if report.failure_level.includes_level(is_suspected) {
        TestCaseStatus::non_success(NonSuccessKind::Failure)
    } else {
        TestCaseStatus::skipped()
    };
    let class_name = if is_suspected { "suspected_finding" } else { "finding" };
    status.set_type(class_name);
    let lines = Vec::from_iter(findings.iter().map(|finding| finding.describe_event()));
    let first_line = lines.first().map_or("", String::as_str);
    let detail = match count {
        1 => format!("{first_line} {}", name.describe_fix()),
        _ => format!("{}, such as: {first_line} {}", format_count(count, "finding"), name.describe_fix()),
    };
    create_test_case(
        class_name,
        &name.to_string(),
        status,
        &detail,
        lines.get(1..).unwrap_or_default(),
        report,
    )
}

pub(crate) fn render_report(report: &RunReport) -> Result<String, SerializeError> {
    let mut suite = TestSuite::new("wildgate run");
    suite.set_time(Duration::from_millis(report.duration_ms));
    suite.add_property(("seed", report.seed.to_string().as_str()));
    suite.add_property(("forced_draw_count", describe_count(report.forced_draw_count).as_str()));
    suite.add_test_cases(report.checks.iter().map(|check| convert_check(check, report)));
    suite.add_test_cases(report.findings.list_groups().map(|group| convert_findings(group, report)));
    Report::new("wildgate").add_test_suite(suite).to_string()
}
