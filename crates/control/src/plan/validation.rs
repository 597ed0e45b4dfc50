//! The check of a whole scenario, which includes the plan that it gives at launch.

use std::collections::{BTreeMap, BTreeSet};

use wildgate_types::Behavior;

use super::{FaultPlan, LastingState, Moment};
use crate::fault::{Fault, FaultType};
use crate::input::{FieldError, check_field};
use crate::role::Role;
use crate::scenario::Scenario;

pub(crate) fn validate_scenario(scenario: &Scenario) -> Result<(), FieldError> {
    scenario.validate_fields()?;
    let plan = FaultPlan::new(scenario, LastingState::default());
    validate_rollbacks(scenario, &plan)?;
    validate_launch_faults(scenario, &plan)
}

/// Refuses a rollback that the validators that are hostile from launch would keep from ever starting.
fn validate_rollbacks(scenario: &Scenario, plan: &FaultPlan) -> Result<(), FieldError> {
    for (index, fault) in scenario.faults.iter().enumerate().filter(|(_, fault)| fault.is_rollback()) {
        // This leaves out "leader", which may be a hostile validator.
        if let Ok(targets) = plan.select_targets(scenario, fault, "", Moment::default()) {
            let result = plan.lasting.check_byzantine_limit(scenario, &targets, BTreeSet::new());
            result.map_err(|error| error.locate_in_faults(index))?;
        }
    }
    Ok(())
}

/// Refuses faults that last from launch on and would keep the network from ever becoming ready.
fn validate_launch_faults(scenario: &Scenario, plan: &FaultPlan) -> Result<(), FieldError> {
    let list_lasting = |is_selected: fn(&Fault) -> bool| {
        plan.list_records()
            .filter(move |record| record.fault.duration.is_none() && is_selected(&record.fault))
    };
    let list_targets = |is_selected| -> BTreeSet<u16> {
        list_lasting(is_selected).flat_map(|record| record.targets.iter().copied()).collect()
    };
    let remedy = "from launch on, so the network could never become ready; add `at` or `duration`";
    let stopped = list_targets(|fault| {
        matches!(fault.get_type(), FaultType::Crash | FaultType::Pause)
            || fault.list_behaviors().contains(&Behavior::Silent)
    });
    let (validator_count, fault_limit) =
        (scenario.get_node_count(Role::Validator), scenario.get_fault_limit());
    let stopped_count = stopped.len();
    check_field!(
        stopped_count <= fault_limit.into(),
        "faults",
        "stop or silence {stopped_count} validators {remedy}"
    );

    // Two validators reach each other in both directions only if the same partitions select them.
    let mut group_sizes = BTreeMap::<Vec<bool>, u16>::new();
    for index in (0..validator_count).filter(|index| !stopped.contains(index)) {
        let partitions = list_lasting(|fault| fault.get_type() == FaultType::Partition);
        *group_sizes
            .entry(partitions.map(|record| record.has_target(Role::Validator, index)).collect())
            .or_default() += 1;
    }
    let (connected_count, quorum) =
        (group_sizes.into_values().max().unwrap_or(0), validator_count - fault_limit);
    check_field!(
        connected_count >= quorum,
        "faults",
        "leave at most {connected_count} validators connected, below the quorum of {quorum}, {remedy}"
    );

    let crashed_count = list_targets(|fault| fault.get_type() == FaultType::GatewayCrash).len();
    check_field!(
        crashed_count < scenario.get_node_count(Role::Gateway).into(),
        "faults",
        "crash every gateway {remedy}"
    );
    Ok(())
}
