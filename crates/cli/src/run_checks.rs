//! The checks that a run has tested what its scenario describes.

use wildgate_report::{Check, CheckKind, Verdict};

use crate::run_report::FinishedRun;

/// A failed command or audit explains an empty log by itself.
fn check_records(run: &FinishedRun) -> Option<Check> {
    let audit = run.audit.as_ref().ok()?;
    let has_passed = run.command_exit_code == 0 && audit.verdict == Verdict::Passed;
    (has_passed && !run.has_read_records && audit.record_count <= run.initial_record_count).then(|| {
        Check::new(CheckKind::Command, "records", Verdict::Inconclusive, "the command saved no record")
            .with_reason("Your command exited with 0, but saved no record")
    })
}

fn check_hostility(run: &FinishedRun) -> Option<Check> {
    let name = match &run.state.healed_hostility[..] {
        [] => return None,
        [fault] => fault.to_string(),
        [first, others @ ..] => format!("{first}, and {} more", others.len()),
    };
    let check =
        Check::new(CheckKind::Fault, name, Verdict::Inconclusive, "the command ended it early, with `heal`");
    Some(check.with_reason("Your command healed the hostile validators, so the run did not test them"))
}

fn check_timeline(run: &FinishedRun) -> Option<Check> {
    let detail =
        "the controller's machine has restarted, so the earlier faults and process exits are unknown";
    run.timeline.is_partial.then(|| {
        Check::new(CheckKind::Fault, "timeline", Verdict::Inconclusive, detail)
            .with_reason("The run could not check that its faults were tested")
    })
}

pub fn list_coverage_checks(run: &FinishedRun) -> impl Iterator<Item = Check> {
    check_records(run).into_iter().chain(check_hostility(run)).chain(check_timeline(run))
}
