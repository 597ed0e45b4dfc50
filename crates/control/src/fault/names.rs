//! The names that users choose from in a fault's fields.

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize};

use wildgate_node::{ExpiryMode, LossMode, TruncationTarget};

use crate::input::Name;
use crate::role::Role;

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    JsonSchema,
    clap::ValueEnum,
    strum::Display,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum FaultType {
    /// The validators apply all the behaviors
    Hostile,
    /// SIGKILL; the validators restart when the fault ends
    #[default]
    Crash,
    /// SIGSTOP, then SIGCONT
    Pause,
    /// Cuts the validators from the other validators
    Partition,
    /// Delays what the validators send
    Delay,
    /// SIGKILL; the gateways restart when the fault ends
    #[value(alias = "gateway-crash")]
    GatewayCrash,
    /// The operators publish nothing
    #[value(alias = "beacon-stall")]
    BeaconStall,
    /// The operators' values arrive late, differently for each validator
    #[value(alias = "beacon-delay")]
    BeaconDelay,
    /// The operators' clocks are off
    #[value(alias = "beacon-drift")]
    BeaconDrift,
    /// The operators sign different values for different validators
    #[value(alias = "beacon-equivocation")]
    BeaconEquivocation,
    /// A write is saved, and its receipt is not delivered
    #[value(alias = "lose-response")]
    LoseResponse,
    /// An attempt to write is refused and not saved
    #[value(alias = "refuse-write")]
    RefuseWrite,
    /// A write is admitted later, so later writes overtake it
    #[value(alias = "hold-write")]
    HoldWrite,
    /// An event stream is closed
    #[value(alias = "break-stream")]
    BreakStream,
    /// The operators withhold the round that a draw names
    #[value(alias = "withhold-round")]
    WithholdRound,
    /// The operators publish the round that a draw names as soon as the draw is saved
    #[value(alias = "leak-round")]
    LeakRound,
    /// A draw's round falls due before its admission or before its commit
    #[value(alias = "expire-round")]
    ExpireRound,
    /// A read, or the opening of a stream, gets 503
    #[value(alias = "refuse-read")]
    RefuseRead,
    /// A page has fewer entries than exist
    #[value(alias = "shorten-page")]
    ShortenPage,
    /// A stream's events arrive in several pieces
    #[value(alias = "split-event")]
    SplitEvent,
    /// A write's connection is reset before its admission
    #[value(alias = "drop-request")]
    DropRequest,
    /// A write gets 504 at once, and is saved later
    #[value(alias = "save-late")]
    SaveLate,
    /// A write is saved, and its receipt is delivered later
    #[value(alias = "delay-receipt")]
    DelayReceipt,
    /// A receipt, a page or a stream ends at a seeded byte
    #[value(alias = "truncate-response")]
    TruncateResponse,
    /// An open stream sends no byte
    #[value(alias = "stall-stream")]
    StallStream,
    /// A gateway's reads show the other gateways' records later
    #[value(alias = "lag-reads")]
    LagReads,
}

impl FaultType {
    pub fn get_target_role(self) -> Role {
        match self {
            Self::Hostile | Self::Crash | Self::Pause | Self::Partition | Self::Delay => Role::Validator,
            Self::BeaconStall | Self::BeaconDelay | Self::BeaconDrift | Self::BeaconEquivocation => {
                Role::Operator
            }
            _ => Role::Gateway,
        }
    }

    /// Whether a fault of this type selects the app's requests. The others act on nodes.
    pub fn selects_requests(self) -> bool {
        self.get_target_role() == Role::Gateway && self != Self::GatewayCrash
    }

    /// The fields that apply, besides `type`, `at`, `every` and `duration`.
    pub fn list_fields(self) -> Vec<&'static str> {
        const FILTER: &[&str] = &["kind", "key", "client", "per_key", "once_per_kind"];
        const LIMIT: &[&str] = &["skip", "count", "probability", "optional", "gateways"];
        const BEACON: &[&str] = &["operators", "duration_from"];
        match self {
            Self::Hostile => vec!["validators", "behaviors", "censored_key"],
            Self::Crash => vec!["validators", "disk"],
            Self::Pause => vec!["validators"],
            Self::Partition => vec!["validators", "one_way"],
            Self::Delay => vec!["validators", "delay", "jitter"],
            Self::GatewayCrash => vec!["gateways", "disk"],
            Self::BeaconStall => [BEACON, &["release_backlog"]].concat(),
            Self::BeaconDelay => [BEACON, &["delay", "jitter"]].concat(),
            Self::BeaconDrift => [BEACON, &["offset", "drift_ms_per_s"]].concat(),
            Self::BeaconEquivocation => [BEACON, &["colluding"]].concat(),
            Self::LoseResponse => [&["mode", "retry_window", "status", "has_draw"], FILTER, LIMIT].concat(),
            Self::RefuseWrite => {
                [&["status", "retry_after", "retry_window", "has_draw"], FILTER, LIMIT].concat()
            }
            Self::HoldWrite | Self::SaveLate | Self::DelayReceipt => {
                [&["delay", "has_draw"], FILTER, LIMIT].concat()
            }
            Self::DropRequest => [&["has_draw"], FILTER, LIMIT].concat(),
            Self::TruncateResponse => [&["mode", "after_events", "has_draw"], FILTER, LIMIT].concat(),
            Self::StallStream => [&["delay", "after_events"], FILTER, LIMIT].concat(),
            Self::WithholdRound | Self::LagReads => [&["delay"], FILTER, LIMIT].concat(),
            Self::BreakStream => [&["after_events", "wait_for_event"], FILTER, LIMIT].concat(),
            Self::LeakRound | Self::SplitEvent => [FILTER, LIMIT].concat(),
            Self::ExpireRound => [&["mode"], FILTER, LIMIT].concat(),
            Self::RefuseRead => [&["retry_after"], FILTER, LIMIT].concat(),
            Self::ShortenPage => [&["limit"], FILTER, LIMIT].concat(),
        }
    }
}

/// The `mode` of `lose_response`, `expire_round` or `truncate_response`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Mode {
    Reset,
    #[serde(rename = "504")]
    #[strum(serialize = "504")]
    GatewayTimeout,
    Hang,
    Refuse,
    Late,
    Any,
    Receipt,
    Page,
    Stream,
}

impl From<LossMode> for Mode {
    fn from(mode: LossMode) -> Self {
        match mode {
            LossMode::Reset => Self::Reset,
            LossMode::GatewayTimeout => Self::GatewayTimeout,
            LossMode::Hang => Self::Hang,
        }
    }
}

impl From<ExpiryMode> for Mode {
    fn from(mode: ExpiryMode) -> Self {
        match mode {
            ExpiryMode::Refuse => Self::Refuse,
            ExpiryMode::Late => Self::Late,
        }
    }
}

impl From<TruncationTarget> for Mode {
    fn from(target: TruncationTarget) -> Self {
        match target {
            TruncationTarget::Any => Self::Any,
            TruncationTarget::Receipt => Self::Receipt,
            TruncationTarget::Page => Self::Page,
            TruncationTarget::Stream => Self::Stream,
        }
    }
}

/// What a crashed node finds on its disk when it restarts, in order of increasing loss.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    JsonSchema,
    clap::ValueEnum,
    strum::Display,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Disk {
    #[default]
    Keep,
    Rollback,
    Wipe,
}

/// The event from which a fault's `duration` runs.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, JsonSchema, strum::Display, strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum DurationOrigin {
    /// The start of the fault
    #[default]
    Start,
    /// The app's first draw, or its first read of heights or beacon rounds
    BeaconRequest,
}

impl<'de> Deserialize<'de> for DurationOrigin {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Name::deserialize(deserializer).map(|name| name.0)
    }
}

impl<'de> Deserialize<'de> for FaultType {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Name::deserialize(deserializer).map(|name| name.0)
    }
}

impl<'de> Deserialize<'de> for Disk {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Name::deserialize(deserializer).map(|name| name.0)
    }
}
