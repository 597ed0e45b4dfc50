//! The check of a whole scenario, which includes the plan that it gives at launch.

use std::collections::BTreeSet;

use wildgate_directory::role::Role;
use wildgate_scenario::Scenario;
use wildgate_scenario::fault::FaultType;
use wildgate_scenario::input::{FieldError, check_field};

use super::{FaultPlan, PersistentFaultState, READY_TIMEOUT, Timestamp};

pub fn validate_scenario(scenario: &Scenario) -> Result<(), FieldError> {
    scenario.validate_fields()?;
    let plan = FaultPlan::new(scenario, PersistentFaultState::default());
    validate_rollbacks(scenario, &plan)?;
    validate_launch_faults(scenario, &plan)
}

/// Refuses a rollback that the validators that are hostile from launch would keep from ever starting.
fn validate_rollbacks(scenario: &Scenario, plan: &FaultPlan) -> Result<(), FieldError> {
    for (index, fault) in scenario.faults.iter().enumerate().filter(|(_, fault)| fault.is_rollback()) {
        // This leaves out "leader", which may be a hostile validator.
        if let Ok(targets) =
            plan.select_targets(scenario, fault, "", &Default::default(), Timestamp::default())
        {
            let result = plan.lasting.check_byzantine_limit(scenario, &targets, BTreeSet::new());
            result.map_err(|error| error.locate_in_faults(index))?;
        }
    }
    Ok(())
}

/// Refuses faults that last from launch on and would keep the network from ever becoming ready.
fn validate_launch_faults(scenario: &Scenario, plan: &FaultPlan) -> Result<(), FieldError> {
    let remedy = format!(
        "from launch on, so the network could never become ready; add `at` or `duration` (below {READY_TIMEOUT:?})"
    );
    let stopped = plan.list_nonvoting();
    let (validator_count, fault_limit) =
        (scenario.get_node_count(Role::Validator), scenario.get_fault_limit());
    let stopped_count = stopped.len();
    check_field!(
        stopped_count <= fault_limit.into(),
        "faults",
        "stop or silence {stopped_count} validators {remedy}"
    );

    let (connected_count, quorum) =
        (plan.list_connected(scenario, &stopped).len(), usize::from(validator_count - fault_limit));
    check_field!(
        connected_count >= quorum,
        "faults",
        "leave at most {connected_count} validators connected, below the quorum of {quorum}, {remedy}"
    );

    let crashes =
        plan.list_long_records().filter(|record| record.fault.get_type() == FaultType::GatewayCrash);
    let crashed_count = BTreeSet::from_iter(crashes.flat_map(|record| &record.targets)).len();
    check_field!(
        crashed_count < scenario.get_node_count(Role::Gateway).into(),
        "faults",
        "crash every gateway {remedy}"
    );
    Ok(())
}
