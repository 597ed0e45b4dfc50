//! The checks of a fault that need only the size of the network.

use wildgate_types::Behavior;

use super::Scenario;
use crate::fault::{Fault, FaultType, Selector};
use crate::input::{FieldError, TimeSpan, check_field};
use crate::role::Role;

const COMMON_FIELDS: [&str; 4] = ["type", "at", "every", "duration"];
const MIN_REPEAT_PERIOD: TimeSpan = TimeSpan::from_milliseconds(100);
const MAX_CENSORED_KEY_BYTES: usize = 1_024;
const MAX_DRIFT_MS_PER_S: f64 = 1e6;

impl FaultType {
    fn list_fields(self) -> &'static [&'static str] {
        match self {
            Self::Hostile => &["validators", "behaviors", "censored_key"],
            Self::Crash => &["validators", "disk"],
            Self::Pause => &["validators"],
            Self::Partition => &["validators", "one_way"],
            Self::Delay => &["validators", "delay", "jitter"],
            Self::GatewayCrash => &["gateways", "disk"],
            Self::BeaconStall => &["operators", "release_backlog"],
            Self::BeaconDelay => &["operators", "delay", "jitter"],
            Self::BeaconDrift => &["operators", "offset", "drift_ms_per_s"],
            Self::BeaconEquivocation => &["operators", "colluding"],
        }
    }
}

impl Fault {
    pub(crate) fn validate_for(&self, scenario: &Scenario) -> Result<(), FieldError> {
        self.validate_field_set()?;
        self.validate_values()?;
        self.validate_selector(scenario)
    }

    fn validate_field_set(&self) -> Result<(), FieldError> {
        let (fault_type, allowed) = (self.fault_type, self.fault_type.list_fields());
        let value = serde_json::json!(self);
        for field in value.as_object().into_iter().flat_map(|object| object.keys()) {
            check_field!(
                allowed.iter().chain(&COMMON_FIELDS).any(|name| name == field),
                field,
                "does not apply to a `{fault_type}` fault, whose fields are: {}",
                allowed.join(", ")
            );
        }
        let required_groups: [&[&str]; 4] =
            [&["validators"], &["behaviors"], &["delay", "jitter"], &["offset", "drift_ms_per_s"]];
        for group in required_groups.into_iter().filter(|group| allowed.contains(&group[0])) {
            let is_present = group.iter().any(|field| value.get(field).is_some());
            check_field!(is_present, group[0], "is required for a `{fault_type}` fault");
        }
        Ok(())
    }

    fn validate_values(&self) -> Result<(), FieldError> {
        let zero = TimeSpan::default();
        for (field, span, minimum) in [
            ("at", self.at, zero),
            ("every", self.every, MIN_REPEAT_PERIOD),
            ("duration", self.duration, TimeSpan::from_milliseconds(1)),
            ("delay", self.delay, zero),
            ("jitter", self.jitter, zero),
        ] {
            let span = span.unwrap_or(minimum);
            check_field!(span >= minimum, field, "is {span}; expected at least {minimum}");
        }
        if let Some(every) = self.every {
            let is_bounded = self.duration.is_some_and(|duration| duration <= every);
            check_field!(is_bounded, "every", "is {every}, which requires a `duration` of at most {every}");
        }
        if let Some(key) = &self.censored_key {
            let has_censor = self.behaviors.contains(&Behavior::Censor);
            check_field!(has_censor, "censored_key", "is {key:?}, but `behaviors` lacks `censor`");
            let length = key.len();
            let limit = MAX_CENSORED_KEY_BYTES;
            check_field!(length <= limit, "censored_key", "has {length} bytes; expected at most {limit}");
        }
        let (drift, limit) = (self.drift_ms_per_s.unwrap_or_default(), MAX_DRIFT_MS_PER_S);
        check_field!(drift.abs() <= limit, "drift_ms_per_s", "is {drift}; expected -{limit} to {limit}");
        Ok(())
    }

    fn validate_selector(&self, scenario: &Scenario) -> Result<(), FieldError> {
        let role = self.fault_type.get_target_role();
        let (field, node_count) = (format!("{role}s"), scenario.get_node_count(role));
        match self.get_selector() {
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
        Ok(())
    }
}
