//! A network's size, parameters and fault schedule.

use std::time::Duration;

use bytesize::ByteSize;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use wildgate_directory::role::Role;
use wildgate_findings::FindingSettings;
use wildgate_types::limits::{MAX_WRITER_COUNT, OPERATOR_COUNT};
use wildgate_types::{BeaconMode, Parameters, Peer, Tuning, compute_fault_limit};

use crate::fault::{Fault, FaultFields};
use crate::input::{Name, TimeSpan};

/// The default timeout of a call in the SDKs.
const DEFAULT_RETRY_WINDOW: Duration = Duration::from_secs(120);
const DEFAULT_VALIDATOR_COUNT: u16 = 100;
/// Writers without a gateway process, for applications that embed the client.
const SPARE_WRITER_COUNT: u16 = 4;
/// A segment takes at most `retain` divided by this, and so does the trace.
pub const SEGMENT_SHARE_DIVISOR: u64 = 16;
pub const MAX_GATEWAY_COUNT: u16 = MAX_WRITER_COUNT as u16 - SPARE_WRITER_COUNT;

/// Stands for `hostile = "max"` until the count of validators is known.
pub const MAX_HOSTILE: u16 = u16::MAX;

/// A scenario sets a network's size, its parameters and its faults. It is a TOML file that you pass to
/// `--scenario`. Options on the command line override the keys of the same name.
///
/// An unknown key is an error, which names its line and the most similar key. Letter case does not matter in
/// keys and names. For completion in an editor, save the output of `wildgate schema` as
/// `scenario.schema.json`, and start the file with `#:schema ./scenario.schema.json`.
///
/// `f` is the number of faulty validators that the network tolerates: `(validators - 1) / 3`, or 33 of 100.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// A preset whose faults are added to `faults`, and whose keys apply where this scenario has none
    #[serde(skip_serializing_if = "Option::is_none")]
    pub preset: Option<crate::Preset>,
    /// Fixes keys, beacon values, the hostile set and the fault schedule [default: random]
    ///
    /// It does not fix the order of messages.
    pub seed: Option<u64>,
    /// The validator count, 4 to 1000 [default: 100]
    pub validators: Option<u16>,
    /// The count of validators that are hostile from launch, with an even mix of behaviors; "max" is (validators - 1) / 3 [default: 0]
    ///
    /// Each has one behavior. They add to the hostile validators in `faults`.
    #[serde(deserialize_with = "deserialize_hostile")]
    #[schemars(extend("type" = ["integer", "string", "null"], "pattern" = "^max$"))]
    pub hostile: Option<u16>,
    /// The gateway count [default: 1]
    ///
    /// At most 60.
    pub gateways: Option<u16>,
    /// The heights for which a leader stays [default: the number of validators, from 32 to 64]
    pub epoch_length: Option<u32>,
    /// The time between beacon rounds, in whole seconds [default: "3s"]
    pub beacon_period: Option<TimeSpan>,
    /// The heights between the commit of a beacon value and its use [default: 4]
    pub beacon_lag: Option<u32>,
    /// What makes a beacon round due: the clock, or a saved draw that names it [default: "periodic"]
    ///
    /// It is fixed when the network is created.
    ///
    /// On demand, rounds count up from 1, and saving a draw closes its round. Draws in one batch share a
    /// round. A later draw on that round gets 422, and takes a new `next_draw_round`. After such a refusal of
    /// a slow client, the gateways keep each round open for twice that client's lateness, at most 2 s, until
    /// 5 s after the last one. A draw on a later round closes every round up to its own, at most 2^20 at
    /// once. Heights show `missing` before the first draw, and while the latest committed round is more than
    /// two below the highest closed one.
    #[serde(deserialize_with = "deserialize_beacon_mode")]
    pub beacon_mode: BeaconMode,
    /// Lets a test choose the outcome of a draw through the control API [default: false]
    ///
    /// It is fixed when the network is created.
    pub allow_forced_draws: bool,
    /// The shards that restore a batch; 1 is full replication [default: validators / 4]
    pub data_shards: Option<u16>,
    /// Web origins that may call the network, such as "http://localhost:5173"
    pub allowed_origins: Vec<String>,
    /// Further names that requests may have as their Host, such as a container's
    pub allowed_hosts: Vec<String>,
    /// Makes the last gateway believe this validator without verifying anything
    ///
    /// That gateway forwards every read to the validator, and offers it every write. Use it to see what an
    /// app does with false answers. With `gateways = 2`, the first gateway still verifies.
    pub trusted_validator: Option<u16>,
    /// Keeps the data directory within this size, such as "10GB", by removing the oldest history [default: nothing is removed]
    ///
    /// The size covers all of the network's files. It is at least 8 MiB, plus 2 MiB per validator and gateway. It is
    /// fixed when the network is created, and needs a network on one machine. The directory exceeds the size
    /// if that is needed to keep the `retry_window` or to audit the history first. If twice the size waits for its
    /// removal, new writes get 503.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub retain: Option<ByteSize>,
    /// With `retain`, the time for which a retry with the same idempotency key is saved only once, in whole seconds [default: "2m"]
    ///
    /// No younger record is removed. The window counts only the time for which the network runs.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retry_window: Option<TimeSpan>,
    pub tuning: TuningOverrides,
    #[serde(skip_serializing_if = "FindingSettings::is_default")]
    pub findings: FindingSettings,
    #[schemars(with = "Vec<FaultFields>")]
    pub faults: Vec<Fault>,
}

fn deserialize_beacon_mode<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<BeaconMode, D::Error> {
    Ok(Name::deserialize(deserializer)?.0)
}

fn deserialize_hostile<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Option<u16>, D::Error> {
    let parse_count = |value: serde_json::Value| {
        if value.as_str().is_some_and(|text| text.eq_ignore_ascii_case("max")) {
            return Ok(MAX_HOSTILE);
        }
        let count = u16::deserialize(&value).ok().filter(|count| *count != MAX_HOSTILE);
        count.ok_or_else(|| {
            serde::de::Error::custom(format!(
                "`hostile` is {value}; expected a count of validators or \"max\""
            ))
        })
    };
    Option::deserialize(deserializer)?.map(parse_count).transpose()
}

/// Settings that affect speed only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TuningOverrides {
    /// The least time between blocks under sustained load [default: from the validators per core]
    ///
    /// A shorter interval lowers the latency and costs CPU time. A busy machine stretches it. `wildgate
    /// status --json` shows the value in use.
    pub block_interval: Option<TimeSpan>,
    /// The disk space of all nodes together at which a segment of the log ends [default: 512 MiB per 100 validators]
    ///
    /// It is at least "64KiB", and by default at most a sixteenth of `retain`. Smaller segments shorten a
    /// start, and cost more files and fsyncs.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub segment_size: Option<ByteSize>,
    /// Whether leaders and gateways reach the validators through relays [default: true for over 200 validators, if no machine has more than the square root of their count]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relays: Option<bool>,
    // Scenarios and data directories of release 0.1.0 may have these keys, which have no effect.
    #[serde(skip_serializing)]
    #[schemars(skip)]
    relay_timeouts: RetiredSwitch,
    #[serde(skip_serializing)]
    #[schemars(skip)]
    fast_skip: RetiredSwitch,
    #[serde(skip_serializing)]
    #[schemars(skip)]
    work_deadline: RetiredSwitch,
    #[serde(skip_serializing)]
    #[schemars(skip)]
    defer_verification: RetiredSwitch,
}

/// Reads a boolean and keeps nothing, so that it cannot make two scenarios differ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct RetiredSwitch;

impl<'de> Deserialize<'de> for RetiredSwitch {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Option::<bool>::deserialize(deserializer).map(|_| Self)
    }
}

impl TuningOverrides {
    pub fn apply_to(self, tuning: Tuning) -> Tuning {
        Tuning {
            block_interval: self.block_interval.map_or(tuning.block_interval, TimeSpan::to_duration),
            segment_bytes: self.segment_size.map_or(tuning.segment_bytes, |size| size.as_u64()),
            has_relays: self.relays.unwrap_or(tuning.has_relays),
        }
    }
}

/// The JSON Schema of scenario files, with a final newline.
pub fn generate_scenario_schema() -> String {
    format!("{:#}\n", schemars::schema_for!(Scenario).as_value())
}

impl Scenario {
    /// `NetworkOptions` sets the seed before a network starts.
    pub fn get_seed(&self) -> u64 {
        self.seed.unwrap_or_default()
    }

    /// `retain` divided by `divisor`, in bytes.
    pub fn get_retain_share(&self, divisor: u64) -> Option<u64> {
        self.retain.map(|size| size.as_u64() / divisor)
    }

    /// It applies only to a network that removes history.
    pub fn get_retry_window(&self) -> Duration {
        self.retry_window.map_or(DEFAULT_RETRY_WINDOW, TimeSpan::to_duration)
    }

    pub fn get_node_count(&self, role: Role) -> u16 {
        match role {
            Role::Validator => self.validators.unwrap_or(DEFAULT_VALIDATOR_COUNT),
            Role::Gateway => self.gateways.unwrap_or(1),
            Role::Operator => OPERATOR_COUNT as u16,
        }
    }

    pub fn list_identities(&self, role: Role) -> impl Iterator<Item = Peer> + use<> {
        (0..self.get_node_count(role)).map(move |index| role.to_identity(index))
    }

    /// Every process of the network.
    pub fn list_processes(&self) -> impl Iterator<Item = Peer> {
        [Role::Operator, Role::Gateway, Role::Validator]
            .into_iter()
            .flat_map(|role| self.list_identities(role))
    }

    pub fn get_writer_count(&self) -> u16 {
        self.get_node_count(Role::Gateway) + SPARE_WRITER_COUNT
    }

    pub fn get_fault_limit(&self) -> u16 {
        compute_fault_limit(self.get_node_count(Role::Validator).into()) as u16
    }

    pub fn get_parameters(&self, beacon_genesis_time_s: u64) -> Parameters {
        let defaults = Parameters::new(self.get_node_count(Role::Validator).into(), beacon_genesis_time_s);
        let period_s = self.beacon_period.map(|period| period.to_duration().as_secs() as u32);
        Parameters {
            epoch_length: self.epoch_length.unwrap_or(defaults.epoch_length),
            data_shards: self.data_shards.unwrap_or(defaults.data_shards),
            beacon_lag: self.beacon_lag.unwrap_or(defaults.beacon_lag),
            beacon_period_s: period_s.unwrap_or(defaults.beacon_period_s),
            beacon_mode: self.beacon_mode,
            allow_forced_draws: self.allow_forced_draws,
            ..defaults
        }
    }

    /// `faults`, followed by those that `hostile` stands for.
    pub fn list_faults(&self) -> Vec<Fault> {
        let mix = crate::presets::generate_hostile_mix(self.get_seed(), self.hostile.unwrap_or(0));
        self.faults.iter().cloned().chain(mix).collect()
    }
}
