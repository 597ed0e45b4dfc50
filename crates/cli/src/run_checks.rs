//! The checks that a run has tested what its scenario describes.

use wildgate_audit::{AuditReport, Verdict as AuditVerdict};
use wildgate_control::NetworkState;
use wildgate_report::{Check, CheckKind, Verdict};

/// `initial_record_count` is the length of the log when the command started.
pub fn list_coverage_checks(state: &NetworkState, audit: Option<&AuditReport>, initial_record_count: u64) -> Vec<Check> {
    let mut checks = Vec::new();
    if audit.is_some_and(|audit| audit.verdict == AuditVerdict::Passed && audit.record_count <= initial_record_count) {
        checks.push(Check::new(CheckKind::Command, "records", Verdict::Inconclusive, "the command saved no record"));
    }
    if let [first, others @ ..] = &state.healed_hostility[..] {
        let name = if others.is_empty() { first.to_string() } else { format!("{first}, and {} more", others.len()) };
        checks.push(Check::new(CheckKind::Fault, name, Verdict::Inconclusive, "the command ended it early, with `heal`"));
    }
    checks
}
