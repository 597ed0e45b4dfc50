//! The faults of the preset `app-hostile`. They are a scenario file, so that users can copy and adapt them.

use super::Scenario;
use crate::fault::Fault;

pub(super) fn list_faults() -> Vec<Fault> {
    toml::from_str::<Scenario>(include_str!("app-hostile.toml")).expect("a test parses the preset").faults
}
