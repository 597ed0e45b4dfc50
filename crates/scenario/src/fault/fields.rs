//! A fault as it is written in scenario files, on the command line and in the control API.

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::Value;
use wildgate_types::Behavior;

use super::{Disk, DurationOrigin, FaultType, Mode, Selector};
use crate::input::{Name, TimeSpan, parse_name};

fn deserialize_behaviors<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Behavior>, D::Error> {
    Ok(Vec::<Name<Behavior>>::deserialize(deserializer)?.into_iter().map(|name| name.0).collect())
}

/// `mode = 504` is as natural as `mode = "504"`.
fn deserialize_mode<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Mode>, D::Error> {
    let parse_value =
        |value: Value| parse_name(&value.as_str().map_or_else(|| value.to_string(), String::from));
    Option::<Value>::deserialize(deserializer)?.map(parse_value).transpose().map_err(de::Error::custom)
}

// One flat struct, not a tagged enum: Serde buffers a tagged enum's fields and loses their source spans.
/// One fault. Scenario files, `wildgate fault`, the SDKs and the control API take the same fields. Every
/// `type` takes the fields on timing, and lists its other fields.
///
/// No fault makes a gateway give a wrong answer. While more than `f` validators are down, cut off, silent or
/// recovering, writes wait. They end with 504, or with 429 once the gateway's queue is full.
///
/// Faults can overlap. A node is down, paused or stalled while any such fault is on it. Behaviors, delays and
/// clock errors add up. If several request faults of one type match a request, the earliest applies. A fault
/// that a test injects takes precedence over the scenario's.
///
/// A request fault selects every matching request until it ends, unless it has a `count` or a `probability`.
/// It never selects a read with `User-Agent: wildgate-internal`. Nor does it select anew the retry of a write
/// that the gateway has admitted under the same idempotency key, so a correct retry ends with a receipt.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema, clap::Args)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "Fault")]
pub struct FaultFields {
    #[serde(rename = "type")]
    #[arg(value_name = "TYPE", ignore_case = true)]
    pub fault_type: FaultType,
    /// The start, after the network is ready [default: from launch]
    ///
    /// Only in scenario files. Faults from launch are refused if they would leave no quorum or no gateway for
    /// the 120 s that a launch may take. Besides validators that are down or cut off, that counts those with
    /// a `delay` of 24 s or more, and those with `silent`, `invalid_signatures`, `hide_block` or
    /// `split_views`.
    ///
    /// A resume or `--from` starts those faults again, but a wipe or rollback waits until the network is
    /// ready. Lasting faults on validators are suspended while they could keep lost validators from
    /// recovering. Any launch also suspends them until it is ready, if its quorum depends on hostile
    /// validators after 15 s, or on delayed ones after 70 s. The timeline then lists them twice.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(skip)]
    pub at: Option<TimeSpan>,
    /// Faults on nodes: start at the app's write with this number, from 1
    ///
    /// Only in scenario files, instead of `at`. That write waits for the start, under a `hold_write` that is
    /// listed with the faults.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(skip)]
    pub at_write: Option<u64>,
    /// The period with which the fault starts again
    ///
    /// Only in scenario files. It needs a `duration` that is no longer than the period. Each repetition
    /// selects its targets anew, except that `hostile` keeps its validators.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(skip)]
    pub every: Option<TimeSpan>,
    /// The time after which the fault ends [default: until healed]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long)]
    pub duration: Option<TimeSpan>,
    /// Beacon faults from launch: the event from which `duration` runs [default: start]
    ///
    /// Only in scenario files.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(skip)]
    pub duration_from: Option<DurationOrigin>,
    /// The target validators: indexes (0,3,10-19), count=N, leader or all
    ///
    /// Every fault on validators requires it.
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
    ///
    /// A validator with two such faults that name different keys censors everything.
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
    /// delay, beacon_delay: the added latency; hold_write, withhold_round, stall_stream: the time until the release [default: until the fault ends]; delay_receipt [default: 100ms]; save_late [default: 2s]; lag_reads [default: 1s]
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
    /// Request faults: the `kind` of a record in a write, or of a read's filter; a trailing `*` matches a prefix [default: any]
    ///
    /// A write matches if one of its records has both this `kind` and the fault's `key`. For `expire_round`,
    /// `withhold_round` and `leak_round`, that record must be a draw. The read of one draw has the kind and
    /// key of its record.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long)]
    pub kind: Option<String>,
    /// Request faults: the `key` of that record or filter; a trailing `*` matches a prefix [default: any]
    ///
    /// A read's `key_prefix` counts as its key.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long)]
    pub key: Option<String>,
    /// Request faults: the request's `Wildgate-Client` header; a trailing `*` matches a prefix [default: any]
    ///
    /// The SDKs send a client's `name` in that header. Use it to fault one instance of a service.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, value_name = "NAME")]
    pub client: Option<String>,
    /// Faults on writes: whether that record has a draw [default: either]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, num_args = 0..=1, default_missing_value = "true")]
    pub has_draw: Option<bool>,
    /// Request faults: apply `count` and `once_per_kind` to each record key, and to each filter of a read
    ///
    /// The fault then does not end by its count. Writes without a key count as one key, and so do a route's
    /// reads without a filter. Each gateway counts by itself, and only the first 10,000 matching records of a
    /// request. A gateway has 2,097,152 counters, in up to 32 MiB, so it may select a key again that was idle
    /// while about a million other counters were used.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, num_args = 0..=1, default_missing_value = "true")]
    pub per_key: Option<bool>,
    /// Request faults: select only the first request of each record kind
    ///
    /// On several gateways, a fault without `per_key` selects fewer than 1,000 kinds.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, num_args = 0..=1, default_missing_value = "true")]
    pub once_per_kind: Option<bool>,
    /// Request faults: leave out this many matching requests first [default: 0]
    ///
    /// With `per_key` it applies to each key, and with `once_per_kind` to each kind. For example, `kind =
    /// "bet"`, `skip = 2` and `count = 1` select the third write of a bet.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, value_name = "N")]
    pub skip: Option<u64>,
    /// Request faults: end after selecting this many requests [default: no limit]
    ///
    /// The fault ends once the last request is no longer affected. So `split_event`, and `hold_write` and
    /// `withhold_round` without a `delay`, last until `duration` or `heal`. The gateways share the count, and
    /// a crash does not reset it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, value_name = "N")]
    pub count: Option<u64>,
    /// Request faults: the seeded chance that a matching request is selected, above 0 and at most 1 [default: 1]
    ///
    /// Use it instead of `count`. The choice depends on the seed, the key, and the request's index among
    /// those of that key.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, value_name = "P")]
    pub probability: Option<f64>,
    /// Request faults: a run is conclusive even if the fault selects no request
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, num_args = 0..=1, default_missing_value = "true")]
    pub optional: Option<bool>,
    /// lose_response: what the client gets instead of the receipt: reset, 504 or hang; expire_round: refuse or late; truncate_response: any, receipt, page or stream [default: the first]
    #[serde(default, deserialize_with = "deserialize_mode", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>", extend("enum" = ["reset", "504", "hang", "refuse", "late", "any", "receipt", "page", "stream"]))]
    #[arg(long, value_parser = parse_name::<Mode>)]
    pub mode: Option<Mode>,
    /// lose_response, refuse_write: the time for which retries are affected too [default: 0s]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long)]
    pub retry_window: Option<TimeSpan>,
    /// refuse_write: the HTTP status, 429 or 503 [default: 429]; lose_response: the status that refuses the next retry [default: none]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long)]
    pub status: Option<u16>,
    /// refuse_write, refuse_read: the `Retry-After`, in whole seconds [default: 1s]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long)]
    pub retry_after: Option<TimeSpan>,
    /// shorten_page: the most entries that a page has [default: 1]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, value_name = "N")]
    pub limit: Option<u64>,
    /// break_stream: the events that a stream delivers before it is closed [default: 1]; stall_stream, truncate_response: before the fault acts [default: 0]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, value_name = "N")]
    pub after_events: Option<u64>,
    /// break_stream: close only once a further event is ready, without delivering it
    #[serde(skip_serializing_if = "Option::is_none")]
    #[arg(long, num_args = 0..=1, default_missing_value = "true")]
    pub wait_for_event: Option<bool>,
}

impl FaultFields {
    /// The first field that has a value, among those that `FaultType::list_fields` does not allow.
    pub(super) fn find_foreign_field(&self) -> Option<&'static str> {
        let fields = [
            ("behaviors", !self.behaviors.is_empty()),
            ("duration_from", self.duration_from.is_some()),
            ("validators", self.validators.is_some()),
            ("gateways", self.gateways.is_some()),
            ("operators", self.operators.is_some()),
            ("censored_key", self.censored_key.is_some()),
            ("disk", self.disk.is_some()),
            ("one_way", self.one_way.is_some()),
            ("delay", self.delay.is_some()),
            ("jitter", self.jitter.is_some()),
            ("release_backlog", self.release_backlog.is_some()),
            ("offset", self.offset.is_some()),
            ("drift_ms_per_s", self.drift_ms_per_s.is_some()),
            ("colluding", self.colluding.is_some()),
            ("kind", self.kind.is_some()),
            ("key", self.key.is_some()),
            ("once_per_kind", self.once_per_kind.is_some()),
            ("client", self.client.is_some()),
            ("skip", self.skip.is_some()),
            ("count", self.count.is_some()),
            ("probability", self.probability.is_some()),
            ("optional", self.optional.is_some()),
            ("mode", self.mode.is_some()),
            ("retry_window", self.retry_window.is_some()),
            ("status", self.status.is_some()),
            ("after_events", self.after_events.is_some()),
            ("wait_for_event", self.wait_for_event.is_some()),
            ("has_draw", self.has_draw.is_some()),
            ("per_key", self.per_key.is_some()),
            ("retry_after", self.retry_after.is_some()),
            ("limit", self.limit.is_some()),
        ];
        let allowed = self.fault_type.list_fields();
        fields.into_iter().find(|(name, is_set)| *is_set && !allowed.contains(name)).map(|(name, _)| name)
    }
}
