//! The names that users choose from in a fault's fields.

use schemars::{JsonSchema, Schema};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use strum::VariantArray;
use wildgate_directives::{ExpiryMode, LossMode, TruncationTarget};
use wildgate_directory::role::Role;

use crate::input::Name;

/// What a fault does.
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
#[schemars(transform = append_field_lists)]
pub enum FaultType {
    /// The validators apply all the `behaviors`, and collude
    ///
    /// At most `f` distinct validators can be hostile over a network's life, even across `heal` and a
    /// restart. To give formerly hostile validators another behavior, list their indexes, which are in
    /// `network.json`.
    Hostile,
    /// The validators are killed with SIGKILL, and restart when the fault ends
    ///
    /// A validator's URL does not answer while it is down, and then answers 503 until it has caught up. A
    /// crashed leader is skipped at once. `disk` says what the validators find when they restart.
    #[default]
    Crash,
    /// The validators are stopped with SIGSTOP, and continue when the fault ends
    ///
    /// Their connections stay open, so requests to them hang. A paused leader costs one timeout.
    Pause,
    /// The validators are cut off from the other validators
    ///
    /// They still reach each other, the gateways and the operators. They serve true but old data. If neither
    /// side has a quorum, receipts stop.
    Partition,
    /// Everything that the validators send is delayed
    ///
    /// Latency rises if a delayed validator leads or is needed for the quorum. A write then takes about 6
    /// delays, and the first one about 10. A leader that is too slow is deposed.
    Delay,
    /// The gateways are killed with SIGKILL, and restart when the fault ends
    ///
    /// Connections break, and the writes in flight have an unknown result. A restarted gateway answers 503
    /// until it has indexed the log. A retry with the same idempotency key is saved once.
    #[value(alias = "gateway-crash")]
    GatewayCrash,
    /// The operators publish nothing
    ///
    /// A value needs two of the three operators, so any beacon fault on one operator shows only at that
    /// operator's own URL. If two stall, draws stay `pending`, and settle on their own rounds afterwards.
    /// After two periods, heights show `"beacon": {"status": "missing"}`, and later epochs show
    /// `"leader_source": "rotation"`. Writes continue.
    ///
    /// At the end the operators publish the current round. They publish the newest 128 missed rounds 5 s
    /// after the rounds that draws wait for (up to 8 s in large networks), two a second. With `release_backlog = false` they publish no
    /// missed round, but answer requests for them. On two machines without a seed, an operator outside the
    /// fault still serves new rounds.
    #[value(alias = "beacon-stall")]
    BeaconStall,
    /// The operators' values arrive late, differently for each recipient
    ///
    /// Each round arrives `delay` plus up to `jitter` after its due time, also over HTTP. If two operators
    /// are late, draws settle late. Heights show older rounds, or `missing` if the delay exceeds two periods.
    #[value(alias = "beacon-delay")]
    BeaconDelay,
    /// The operators' clocks are wrong
    ///
    /// The clocks are `offset` behind, and fall further behind by `drift_ms_per_s`. Late clocks act as a
    /// delay. If two clocks are early, anyone can read a round from the operators before it is due. A draw on
    /// such a round is `late`, even after the fault, so choose rounds further ahead than the offset. Honest
    /// leaders commit no round early. On two machines without a seed, an early round needs operator 1.
    #[value(alias = "beacon-drift")]
    BeaconDrift,
    /// The operators sign different values for different validators
    ///
    /// Each validator receives the true value or one of two false ones, differently in each round. Gateways
    /// and HTTP clients of the operators always receive a false one. No false value is ever committed,
    /// because it fails the group signature. A round commits only once a leader has the true value from two
    /// operators.
    #[value(alias = "beacon-equivocation")]
    BeaconEquivocation,
    /// A write is saved, and its receipt is not delivered
    ///
    /// With `mode = "reset"` the connection is reset, and with `"504"` the write gets that status at once.
    /// With `"hang"` it gets no answer for 30 s or until the fault ends, and then 504. Retries within
    /// `retry_window` of the first attempt get the same.
    ///
    /// With `status`, the next retry is refused. That exposes an app which takes a refusal as proof that no
    /// earlier attempt was saved.
    #[value(alias = "lose-response")]
    LoseResponse,
    /// An attempt to write gets 429 or 503 with `Retry-After`, and is not saved
    ///
    /// The same records are refused again within `retry_window`.
    ///
    /// The fault also detects a retry loop that ignores `Retry-After`. Attempts with one idempotency key that
    /// are under 0.95 s apart may be such a loop, or several tasks that each wait. To tell them apart, the
    /// fault doubles `Retry-After` each time that it passes without such a pause. With a `retry_window`, it
    /// keeps refusing those attempts until they pause, nine are refused, or the first doubled `Retry-After`
    /// has passed. In the last two cases they are a `retry_storm`. This takes up to 8 s, even after the fault
    /// has reached its `count`, and a task that waits loses at most three times `retry_after`. It does not
    /// affect a single task that waits, an SDK, or a fault with a `retry_after` of 0.
    #[value(alias = "refuse-write")]
    RefuseWrite,
    /// A write is admitted later, so later writes overtake it
    ///
    /// The write is admitted after `delay` even if its client has left, and its retries wait with it. It gets
    /// 504 after 30 s. A draw whose round has fallen due meanwhile gets 422. If `expire_round` delays a draw
    /// on the same key, the write waits up to 2 s more for that draw.
    #[value(alias = "hold-write")]
    HoldWrite,
    /// A stream is closed between two events
    ///
    /// A new or already open stream is closed after `after_events` further events. With `wait_for_event`, it
    /// is closed only once the next event exists, so a client that resumes at the end of the log misses that
    /// event.
    #[value(alias = "break-stream")]
    BreakStream,
    /// A draw stays pending, because the operators withhold its round
    ///
    /// The round is withheld from the draw's admission on, also from other draws that name it. The operators
    /// publish all other rounds.
    #[value(alias = "withhold-round")]
    WithholdRound,
    /// The operators publish a draw's round as soon as the draw is saved
    ///
    /// The outcome is the same, and later draws on that round are `late`. No round is leaked while 4,096
    /// future rounds are public already. With rounds on demand every round is published at that time, so the
    /// fault adds nothing.
    #[value(alias = "leak-round")]
    LeakRound,
    /// A draw's round falls due before the draw is saved
    ///
    /// With `mode = "refuse"` the draw gets 422 `round_due`. With `"late"` it is saved as `late`. With rounds
    /// on demand the gateway closes the round, so other draws on it get 422 too. With a periodic beacon the
    /// draw waits for its round, and is not selected if that is over 20 s ahead.
    #[value(alias = "expire-round")]
    ExpireRound,
    /// A read, or the opening of a stream, gets 503 with `Retry-After`
    ///
    /// It applies to reads of records, draws, heights and the status.
    #[value(alias = "refuse-read")]
    RefuseRead,
    /// A page has few entries, although it is not the last
    ///
    /// The fault selects only a read that would have had more than `limit` entries.
    #[value(alias = "shorten-page")]
    ShortenPage,
    /// A stream's events arrive in several pieces
    ///
    /// Each event is cut at up to two seeded offsets. One of them is in its data, inside a multi-byte
    /// character if there is one. The pieces are 50 ms apart, with at most four such pauses for the events
    /// that are ready together.
    #[value(alias = "split-event")]
    SplitEvent,
    /// A write's connection is reset, and the write is not saved
    ///
    /// The app cannot tell this from `lose_response`, so it must retry.
    #[value(alias = "drop-request")]
    DropRequest,
    /// A write gets 504 at once, and is saved later
    ///
    /// It is admitted at its retry with the same idempotency key, after the next other write on its record
    /// key, or after `delay`. This exposes an app that takes an empty read as proof that its write was lost.
    #[value(alias = "save-late")]
    SaveLate,
    /// A write is saved and readable, and its receipt arrives `delay` later
    ///
    /// For a draw, the round is also withheld for twice that time after the commit. This exposes an app that
    /// takes bets until it has the draw's receipt.
    #[value(alias = "delay-receipt")]
    DelayReceipt,
    /// A receipt, a page or a stream ends at a seeded byte
    ///
    /// A receipt or a page has the status 200, and its connection is closed inside the body. The write is
    /// saved. A stream ends inside the event that follows `after_events` whole ones.
    #[value(alias = "truncate-response")]
    TruncateResponse,
    /// An open stream sends no byte, not even a comment
    ///
    /// The stall starts after `after_events` further events and lasts for `delay`. The stream then continues
    /// with no gap.
    #[value(alias = "stall-stream")]
    StallStream,
    /// A gateway shows the other gateways' records `delay` late
    ///
    /// It needs `gateways = 2` or more. It exposes a service that writes through one gateway and expects the
    /// record at once on another. Pages, streams and the status end earlier, and a draw at a later position
    /// is 404.
    ///
    /// The gateway never takes back what it has shown. It catches up when it answers a write, or a read that
    /// the fault does not select. A request counts as selected only if the gateway was behind, and each group
    /// of a stream's events counts as one request. Of several such faults, the longest `delay` applies.
    #[value(alias = "lag-reads")]
    LagReads,
}

/// Ends each variant's description with the result of `list_fields`.
fn append_field_lists(schema: &mut Schema) {
    let variants = schema.get_mut("oneOf").and_then(Value::as_array_mut).into_iter().flatten();
    for (variant, fault_type) in variants.zip(FaultType::VARIANTS) {
        let description = variant["description"].as_str().unwrap_or_default();
        let fields = fault_type.list_fields().join("`, `");
        variant["description"] = format!("{description}\n\nFields: `{fields}`.").into();
    }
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
///
/// At most `f` validators can be without their state at once, since more would end the network. A validator
/// counts from its wipe or rollback, or from the discovery of a damaged log, until it has its shards and
/// votes again. A fault that would exceed this limit is refused. A scheduled one is postponed until enough
/// validators have recovered. Validators whose `hostile` fault withholds votes and has no `duration` count too,
/// since a recovery needs the votes of a quorum. Such a fault waits for the lost validators in the same way.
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
    /// The disk is unchanged
    #[default]
    Keep,
    /// The log loses half of the heights since its last checkpoint
    ///
    /// A validator abstains once it sees a vote of its own that its log lacks. It cannot always detect the
    /// loss, and may then vote twice. So validators that have been hostile and rolled-back ones that have not
    /// recovered can be at most `f` together. Beside `f` hostile validators, use `wipe`, or roll back a
    /// hostile one.
    Rollback,
    /// The log is deleted
    ///
    /// A validator joins from a checkpoint, rebuilds its shards, and abstains for up to two epochs. Hostile
    /// validators store the shards that they vote for, so wipes beside them destroy no record. While they
    /// withhold shards, a batch that only a bare quorum has stored can be unreadable.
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
