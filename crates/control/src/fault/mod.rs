//! The fault vocabulary that scenario files, the command line and the control API share.

mod record;
mod selector;

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize};
use wildgate_types::Behavior;

pub use self::record::{FaultRecord, UnfiredFault};
pub use self::selector::Selector;
use crate::input::{Name, TimeSpan, parse_name};
use crate::role::Role;

pub type FaultId = u64;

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
}

impl FaultType {
    pub fn get_target_role(self) -> Role {
        match self {
            Self::Hostile | Self::Crash | Self::Pause | Self::Partition | Self::Delay => Role::Validator,
            Self::GatewayCrash => Role::Gateway,
            Self::BeaconStall | Self::BeaconDelay | Self::BeaconDrift | Self::BeaconEquivocation => {
                Role::Operator
            }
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

fn deserialize_behaviors<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Behavior>, D::Error> {
    Ok(Vec::<Name<Behavior>>::deserialize(deserializer)?.into_iter().map(|name| name.0).collect())
}

// One flat struct, not a tagged enum: Serde buffers a tagged enum's fields and loses their source spans.
/// One fault. Which fields apply depends on `type`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    #[serde(rename = "type")]
    #[arg(value_name = "TYPE", ignore_case = true)]
    pub fault_type: FaultType,
    /// The start, after the network is ready [default: from launch]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(skip)]
    pub at: Option<TimeSpan>,
    /// The period with which the fault starts again
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(skip)]
    pub every: Option<TimeSpan>,
    /// The time after which the fault ends [default: until healed]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long)]
    pub duration: Option<TimeSpan>,
    /// The target validators: indexes (0,3,10-19), count=N, leader or all
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, value_name = "SELECTOR")]
    pub validators: Option<Selector>,
    /// The target gateways [default: all]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, value_name = "SELECTOR")]
    pub gateways: Option<Selector>,
    /// The target beacon operators [default: all]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, value_name = "SELECTOR")]
    pub operators: Option<Selector>,
    /// hostile: what the validators do
    #[serde(default, skip_serializing_if = "Vec::is_empty", deserialize_with = "deserialize_behaviors")]
    #[arg(long, value_delimiter = ',', value_parser = parse_name::<Behavior>)]
    pub behaviors: Vec<Behavior>,
    /// hostile: the record key that `censor` drops [default: all records]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, value_name = "KEY")]
    pub censored_key: Option<String>,
    /// crash, gateway_crash: the disk at restart [default: keep]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, ignore_case = true)]
    pub disk: Option<Disk>,
    /// partition: drop only what the validators send
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, num_args = 0..=1, default_missing_value = "true")]
    pub one_way: Option<bool>,
    /// delay, beacon_delay: the added latency
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long)]
    pub delay: Option<TimeSpan>,
    /// delay, beacon_delay: the upper bound of a random addition to the delay
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long)]
    pub jitter: Option<TimeSpan>,
    /// beacon_stall: publish the missed rounds when the stall ends [default: true]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, num_args = 0..=1, default_missing_value = "true")]
    pub release_backlog: Option<bool>,
    /// beacon_drift: the clock error; a negative one publishes early
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, allow_hyphen_values = true)]
    pub offset: Option<TimeSpan>,
    /// beacon_drift: the growth of the clock error
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, allow_negative_numbers = true)]
    pub drift_ms_per_s: Option<f64>,
    /// beacon_equivocation: the operators sign the same false values
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, num_args = 0..=1, default_missing_value = "true")]
    pub colluding: Option<bool>,
}

impl Fault {
    pub fn new(fault_type: FaultType, selector: Selector) -> Self {
        let mut fault = Self { fault_type, ..Self::default() };
        match fault_type.get_target_role() {
            Role::Validator => fault.validators = Some(selector),
            Role::Gateway => fault.gateways = Some(selector),
            Role::Operator => fault.operators = Some(selector),
        }
        fault
    }

    /// A phrase such as `crash (wipe) on validators 3, 7`.
    pub fn describe_on(&self, selector: &Selector) -> String {
        let behaviors = self.behaviors.iter().map(Behavior::to_string);
        let spans = self.delay.into_iter().chain(self.offset).map(|span| span.to_string());
        let details: Vec<_> = behaviors.chain(self.disk.map(|disk| disk.to_string())).chain(spans).collect();
        let details = if details.is_empty() { String::new() } else { format!(" ({})", details.join(", ")) };
        let role = self.fault_type.get_target_role();
        let targets = match selector {
            Selector::Indexes(indexes) => {
                format!("{role}s {}", indexes.iter().map(u16::to_string).collect::<Vec<_>>().join(", "))
            }
            Selector::Count(count) => format!("{count} {role}s"),
            Selector::Leader => "the leader".into(),
            Selector::All => format!("all {role}s"),
        };
        format!("{}{details} on {targets}", self.fault_type)
    }

    pub fn get_selector(&self) -> &Selector {
        let selector = self.validators.as_ref().or(self.gateways.as_ref()).or(self.operators.as_ref());
        selector.unwrap_or(&Selector::All)
    }
}
