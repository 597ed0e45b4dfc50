//! The fault vocabulary that scenario files, the command line and the control API share.
//!
//! Users write [`FaultFields`]. Parsing them gives a [`Fault`], whose [`Effect`] has only the fields of its type.

mod description;
mod fields;
mod names;
mod parsing;
mod record;
mod selector;
mod serialization;

use serde::{Deserialize, Serialize};
pub use wildgate_directives::FaultId;
use wildgate_directives::{Delay, RequestAction, RequestFilter};
use wildgate_types::Behavior;

pub use self::fields::FaultFields;
pub use self::names::{Disk, DurationOrigin, FaultType, Mode};
pub use self::record::{FaultChange, FaultRecord, UnfiredFault, UpcomingFault};
pub use self::selector::Selector;
use crate::input::TimeSpan;
use wildgate_directory::role::Role;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "FaultFields", into = "FaultFields")]
pub struct Fault {
    pub effect: Effect,
    /// Selects among the nodes of `get_target_role`.
    pub selector: Selector,
    /// The start, after the network is ready.
    pub at: Option<TimeSpan>,
    /// The start, at the app's write with this number, which is at least 1.
    pub at_write: Option<u64>,
    pub every: Option<TimeSpan>,
    pub duration: Option<TimeSpan>,
    pub duration_from: DurationOrigin,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Effect {
    Hostile { behaviors: Vec<Behavior>, censored_key: Option<String> },
    Crash { disk: Disk },
    Pause,
    Partition { one_way: bool },
    Delay(Delay),
    GatewayCrash { disk: Disk },
    BeaconStall { release_backlog: bool },
    BeaconDelay(Delay),
    BeaconDrift { offset: TimeSpan, drift_ms_per_s: f64 },
    BeaconEquivocation { colluding: bool },
    Request { action: RequestAction, filter: RequestFilter, is_optional: bool },
}

impl Fault {
    /// A fault from launch until it is healed.
    pub fn new(effect: Effect, selector: Selector) -> Self {
        Self {
            effect,
            selector,
            at: None,
            at_write: None,
            every: None,
            duration: None,
            duration_from: DurationOrigin::Start,
        }
    }

    pub fn starts_at_launch(&self) -> bool {
        self.at.is_none() && self.at_write.is_none()
    }

    pub fn get_type(&self) -> FaultType {
        match self.effect {
            Effect::Hostile { .. } => FaultType::Hostile,
            Effect::Crash { .. } => FaultType::Crash,
            Effect::Pause => FaultType::Pause,
            Effect::Partition { .. } => FaultType::Partition,
            Effect::Delay(_) => FaultType::Delay,
            Effect::GatewayCrash { .. } => FaultType::GatewayCrash,
            Effect::BeaconStall { .. } => FaultType::BeaconStall,
            Effect::BeaconDelay(_) => FaultType::BeaconDelay,
            Effect::BeaconDrift { .. } => FaultType::BeaconDrift,
            Effect::BeaconEquivocation { .. } => FaultType::BeaconEquivocation,
            Effect::Request { action, .. } => match action {
                RequestAction::LoseResponse { .. } => FaultType::LoseResponse,
                RequestAction::RefuseWrite { .. } => FaultType::RefuseWrite,
                RequestAction::HoldWrite { .. } => FaultType::HoldWrite,
                RequestAction::BreakStream { .. } => FaultType::BreakStream,
                RequestAction::WithholdRound { .. } => FaultType::WithholdRound,
                RequestAction::LeakRound => FaultType::LeakRound,
                RequestAction::ExpireRound { .. } => FaultType::ExpireRound,
                RequestAction::RefuseRead { .. } => FaultType::RefuseRead,
                RequestAction::ShortenPage { .. } => FaultType::ShortenPage,
                RequestAction::SplitEvent => FaultType::SplitEvent,
                RequestAction::DropRequest => FaultType::DropRequest,
                RequestAction::SaveLate { .. } => FaultType::SaveLate,
                RequestAction::DelayReceipt { .. } => FaultType::DelayReceipt,
                RequestAction::TruncateResponse { .. } => FaultType::TruncateResponse,
                RequestAction::StallStream { .. } => FaultType::StallStream,
                RequestAction::LagReads { .. } => FaultType::LagReads,
            },
        }
    }

    pub fn get_target_role(&self) -> Role {
        self.get_type().get_target_role()
    }

    pub fn list_behaviors(&self) -> &[Behavior] {
        match &self.effect {
            Effect::Hostile { behaviors, .. } => behaviors,
            _ => &[],
        }
    }
}
