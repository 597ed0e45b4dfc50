//! Starts faults within the limits while other machines may be starting theirs.
//!
//! A machine first reserves each fault that counts toward a limit. It starts the fault once a majority has stored
//! the reservation, and has answered with nothing that the machine had not sent. Any two majorities share a machine,
//! so of any concurrent starts one has seen all that the others have.

use std::collections::BTreeSet;

use super::lasting::TargetedFaults;
use super::{FaultPlan, Moment};

/// After this many conflicts, the other machine's reservation counts as a fault that has started.
const MAX_CONFLICT_COUNT: usize = 8;

pub enum StartStep<T> {
    /// Store the plan, and exchange it with the other machines.
    Exchange,
    /// The same after a random delay, because another machine has a conflicting reservation.
    Backoff,
    /// Store the changed plan, and only then put it in force.
    Finish(Box<FaultPlan>, T),
}

/// The progress of one change that may start faults. A machine makes one such change at a time.
#[derive(Default)]
pub struct FaultStart {
    /// The hostile, lost and rolled-back validators of the last exchange, with the reserved ones.
    sent_validators: Option<[BTreeSet<u16>; 3]>,
    conflict_count: usize,
}

/// Returns the changed plan, the result of `change`, and the new faults that count toward a limit.
fn try_change<T>(
    plan: &FaultPlan,
    now: Moment,
    change: impl Fn(&mut FaultPlan, Moment) -> T,
) -> (FaultPlan, T, TargetedFaults) {
    let mut changed = plan.clone();
    let result = change(&mut changed, now);
    let limited_faults = changed
        .list_records()
        .filter(|record| {
            record.id > plan.last_id && plan.lasting.is_raised_by(&record.fault, &record.targets)
        })
        .map(|record| (record.fault.clone(), record.targets.clone()))
        .collect();
    (changed, result, limited_faults)
}

impl FaultStart {
    /// Call until `StartStep::Finish`, with `now.is_in_minority` set if the last exchange found no majority.
    pub fn advance_start<T>(
        &mut self,
        plan: &mut FaultPlan,
        now: Moment,
        change: impl Fn(&mut FaultPlan, Moment) -> T,
    ) -> StartStep<T> {
        plan.remove_expired(now.clock_ms);
        let mut base = plan.clone();
        base.lasting.release_reservation(now.machine);
        let (changed, result, faults) = try_change(&base, now, &change);
        if now.machine_count > 1 && !now.is_in_minority {
            base.lasting = base.lasting.exclude_reservations();
            let (_, _, unopposed_faults) = try_change(&base, now, &change);
            if faults != unopposed_faults && self.conflict_count < MAX_CONFLICT_COUNT {
                self.conflict_count += 1;
                plan.lasting.release_reservation(now.machine);
                return StartStep::Backoff;
            }
            if !faults.is_empty() && !self.reserve_faults(plan, now.machine, faults) {
                return StartStep::Exchange;
            }
        }
        StartStep::Finish(Box::new(changed), result)
    }

    /// Returns whether the last exchange has confirmed the reservation of `faults`.
    fn reserve_faults(&mut self, plan: &mut FaultPlan, machine: usize, faults: TargetedFaults) -> bool {
        // The first exchange only finds a majority, so that a minority reserves nothing.
        let was_reserved = self.sent_validators.is_some()
            && plan.lasting.replace_reservation(machine, faults.clone()) == faults;
        let state = plan.lasting.include_reservations();
        let validators = [state.list_hostile(), state.list_lost(), state.list_rolled_back()];
        self.sent_validators.replace(validators) == self.sent_validators && was_reserved
    }
}
