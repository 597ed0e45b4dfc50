//! Names the fault that provoked a finding, if one did.

use std::ops::RangeInclusive;

use crate::FaultId;

/// What a fault does to every request, by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultEffect {
    DelaysCommits,
    DelaysRounds,
    CrashesGateway,
}

#[derive(Clone, Debug)]
pub struct FaultSpan {
    pub id: FaultId,
    pub description: String,
    pub effect: Option<FaultEffect>,
    /// Unix times in milliseconds.
    pub times: RangeInclusive<u64>,
}

pub(super) fn describe_fault(faults: &[FaultSpan], id: FaultId) -> Option<String> {
    faults.iter().find(|fault| fault.id == id).map(|fault| fault.description.clone())
}

/// The first fault that has crashed a gateway within `times`.
pub(super) fn find_crash_fault(faults: &[FaultSpan], times: RangeInclusive<u64>) -> Option<String> {
    let is_cause = |fault: &&FaultSpan| {
        fault.effect == Some(FaultEffect::CrashesGateway)
            && fault.times.start() <= times.end()
            && fault.times.end() >= times.start()
    };
    faults.iter().find(is_cause).map(|fault| fault.description.clone())
}

/// The latest fault with `effect` that was in force for at least half of the wait from `start_unix_ms` to `end_unix_ms`.
pub(super) fn find_delaying_fault(
    faults: &[FaultSpan],
    effect: FaultEffect,
    start_unix_ms: u64,
    end_unix_ms: u64,
) -> Option<String> {
    let covers_wait = |fault: &&FaultSpan| {
        let overlap_ms =
            end_unix_ms.min(*fault.times.end()).saturating_sub(start_unix_ms.max(*fault.times.start()));
        fault.effect == Some(effect) && overlap_ms > 0 && 2 * overlap_ms >= end_unix_ms - start_unix_ms
    };
    faults.iter().rev().find(covers_wait).map(|fault| fault.description.clone())
}
