//! The scenario language: a network's size and parameters, and its faults, as files, the command line and the control
//! API state them. `docs/reference/scenarios.md` is the reference for users.

pub mod fault;
mod fault_validation;
mod file;
pub mod input;
mod later_faults;
mod presets;
mod scenario;
pub mod seeded;
mod validation;

pub use fault::{
    Disk, Effect, Fault, FaultFields, FaultId, FaultRecord, FaultType, Selector, UnfiredFault, UpcomingFault,
};
pub use file::ScenarioFile;
pub use input::{FieldError, TimeSpan, parse_duration, parse_host, translate_type_names};
pub use presets::Preset;
pub use scenario::{
    MAX_GATEWAY_COUNT, MAX_HOSTILE, SEGMENT_SHARE_DIVISOR, Scenario, TuningOverrides,
    generate_scenario_schema,
};
