//! The check of a fault against the size of the network.

use std::collections::BTreeSet;

use wildgate_directory::role::Role;

use crate::fault::{Disk, Effect, Fault, Selector};
use crate::input::{FieldError, check_field};
use crate::scenario::Scenario;

impl Fault {
    pub fn destroys_validator_state(&self) -> bool {
        matches!(self.effect, Effect::Crash { disk: Disk::Wipe | Disk::Rollback })
    }

    pub fn is_rollback(&self) -> bool {
        matches!(self.effect, Effect::Crash { disk: Disk::Rollback })
    }

    pub fn validate_for(&self, scenario: &Scenario) -> Result<(), FieldError> {
        let role = self.get_target_role();
        let (field, node_count) = (format!("{role}s"), scenario.get_node_count(role));
        match &self.selector {
            Selector::Indexes(indexes) => {
                check_field!(!indexes.is_empty(), field, "is empty; expected at least one index");
                for &index in indexes {
                    check_field!(
                        index < node_count,
                        field,
                        "has index {index}; expected 0 to {}",
                        node_count - 1
                    );
                }
            }
            Selector::Count(count) => {
                let is_in_range = (1..=node_count).contains(count);
                check_field!(is_in_range, field, "has count {count}; expected 1 to {node_count}");
            }
            Selector::Leader => {
                check_field!(role == Role::Validator, field, "is \"leader\", which selects only validators");
            }
            Selector::All => {}
        }
        let target_count = match &self.selector {
            Selector::Indexes(indexes) => indexes.iter().collect::<BTreeSet<_>>().len(),
            Selector::Count(count) => usize::from(*count),
            Selector::Leader => 1,
            Selector::All => usize::from(node_count),
        };
        let limit = scenario.get_fault_limit();
        check_field!(
            !self.destroys_validator_state() || target_count <= limit.into(),
            field,
            "would leave {target_count} validators without their state at once, which would end the network; \
             {node_count} validators tolerate at most {limit}"
        );
        Ok(())
    }
}
