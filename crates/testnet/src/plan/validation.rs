//! The check of a whole scenario, which includes the plan that it gives at launch.

use std::collections::BTreeSet;

use wildgate_types::Behavior;

use super::{FaultPlan, LastingState};
use crate::fault::{Fault, FaultType};
use crate::input::{FieldError, check_field};
use crate::role::Role;
use crate::scenario::Scenario;

pub(crate) fn validate_scenario(scenario: &Scenario) -> Result<(), FieldError> {
    scenario.validate_fields()?;
    validate_launch_faults(scenario)
}

/// Refuses faults that last from launch on and would keep the network from ever becoming ready.
fn validate_launch_faults(scenario: &Scenario) -> Result<(), FieldError> {
    let plan = FaultPlan::new(scenario, LastingState::default());
    let list_targets = |is_selected: fn(&Fault) -> bool| -> BTreeSet<u16> {
        let records = plan
            .list_records()
            .filter(|record| record.fault.duration.is_none() && is_selected(&record.fault));
        records.flat_map(|record| record.targets.iter().copied()).collect()
    };
    let remedy = "from launch on, so the network could never become ready; add `at` or `duration`";
    let stopped_count = list_targets(|fault| {
        matches!(fault.fault_type, FaultType::Crash | FaultType::Pause)
            || fault.behaviors.contains(&Behavior::Silent)
    })
    .len();
    let has_quorum = stopped_count <= scenario.get_fault_limit().into();
    check_field!(has_quorum, "faults", "stop or silence {stopped_count} validators {remedy}");
    let crashed_count = list_targets(|fault| fault.fault_type == FaultType::GatewayCrash).len();
    check_field!(
        crashed_count < scenario.get_node_count(Role::Gateway).into(),
        "faults",
        "crash every gateway {remedy}"
    );
    Ok(())
}
