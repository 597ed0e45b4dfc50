//! The built-in scenarios. Their counts scale with the fault limit.

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize};
use wildgate_directives::Delay;
use wildgate_types::{BeaconMode, Behavior};

use crate::fault::{Disk, Effect, Fault, FaultType, Selector};
use crate::input::{Name, TimeSpan, parse_name};
use crate::later_faults::format_later_faults;
use crate::scenario::{MAX_HOSTILE, Scenario};
use crate::seeded::{derive_number, shuffle_items};

const CHAOS_EPOCH_LENGTH: u32 = 8;
/// Each chaos fault has its own slot in this cycle, so faults on one role never overlap.
const CHAOS_CYCLE_MS: u64 = 30_000;
const BEACON_STALL: Effect = Effect::BeaconStall { release_backlog: true };

/// A built-in scenario. `--hostile N` replaces its hostile count, and `wildgate scenario NAME` prints it as a
/// file. To use a file that has a preset's name, write `./chaos`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema, strum::Display, strum::VariantArray)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Preset {
    /// No faults.
    Healthy,
    /// All three operators stall from 15 s to 45 s of every minute.
    BeaconOutage,
    /// Epochs of 8 heights, and 23/33 of `f` hostile validators. Every 30 s has a crash, a wiped disk, a
    /// pause, a partition and a delay on up to the rest of `f`, one at a time and in a seeded order. It also
    /// has each of the four beacon faults.
    Chaos,
    /// `f` hostile validators, one operator that equivocates throughout, and the stall of `beacon-outage`.
    Hostile,
    /// `f` hostile validators, and request faults with long waits, for one long test. A hand with four kinds
    /// of record takes about 45 s, so allow the first test two minutes. Most faults act once in the whole
    /// run, so other traffic can use them up: give them a `key` prefix in a copy of the preset.
    ///
    /// | When | What happens | What it exposes |
    /// |---|---|---|
    /// | From launch until 12 s after the first draw, or the first read of heights or rounds | The beacon is `missing`. | Code that assumes a value |
    /// | The first write | It gets 429 once. | No retry |
    /// | The first write of each `kind`, for up to 16 kinds | It is saved, and its connection is reset. So are those of its retries for 6 s. | A retry under a new key, or none |
    /// | The first `bet` | It is held for 1 s. | A draw that does not wait for the bets' receipts |
    /// | The first draw | Its round is withheld for 25 s. | A second draw or a refund after a timeout; bets that stay open |
    /// | The first event of a stream | The stream is closed. | A reader that does not resume |
    /// | Later writes | 5% are saved and get 504, 2% get 503, and 5% are held for 500 ms. | A code path without retries |
    /// | Later draws and streams | 10% of the draws have their round leaked. Half of the streams are closed at each 1,000th event. | Bets that stay open; a reader that does not resume |
    AppHostile,
    /// `f` hostile validators, rounds on demand, and short request faults on every record key, for a suite of
    /// short tests.
    ///
    /// | For each key | What happens | What it exposes |
    /// |---|---|---|
    /// | The first write | It gets 429 with `Retry-After: 1`, as do its retries within 900 ms. Then it gets 503. Then it is saved, and gets 504. | A refusal that is taken as saved; giving up; a tight loop |
    /// | The next write of each `kind`, for up to 8 kinds | It is saved, and its connection is reset. | A retry under a new key, or none |
    /// | The first write without a draw of each `kind`, for up to 3 kinds | It is held for 150 ms. | A draw that does not wait for the bets' receipts |
    /// | The first such write that is not held | It gets 504 at once, and is saved later. | An empty read that is taken as proof of a lost write |
    /// | The first draw | It gets 422 `round_due`. Its retry is `late`, its receipt is 100 ms late, and its round is withheld for 200 ms. | Giving up; an ignored `late`; a bet that is taken after the draw is sent |
    /// | The first read of each route and filter | It gets 503. | No retry |
    /// | The first 50 pages of each route and filter | Each has one entry. | Reading only the first page |
    /// | The first stream of each filter | It is closed in place of its second event. | No reconnection; a gap or a repeat after it |
    /// | Every event | It arrives in pieces. | A parser without a buffer |
    /// | One later write, read and event | The seed chooses each among the next few. It is reset, refused or both, or its stream ends. | A code path without the retries of the first |
    ///
    /// Only the 429 asks for a wait. So a key's first write takes about 1.3 s longer, and each later step up
    /// to 0.3 s. A test that writes to several new keys in turn pays that for each, unless you give the first
    /// fault a `key` prefix in a copy of the preset. Reads without a filter, such as of the status, share one
    /// count, so their fault affects only the first test that sends one.
    AppSuite,
}

impl<'de> Deserialize<'de> for Preset {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Name::deserialize(deserializer).map(|name| name.0)
    }
}

impl Scenario {
    /// Expands `preset` as an earlier release did, if `stored` has that release's faults.
    pub fn select_stored_preset(&mut self, stored: &Self) {
        let earlier = match self.preset {
            Some(Preset::AppHostile) => toml::from_str(include_str!("presets/app-hostile-0.2.0.toml"))
                .expect("a test parses every preset"),
            Some(preset @ Preset::AppSuite) => {
                let mut scenario: Scenario = toml::from_str(preset.get_file().unwrap_or_default())
                    .expect("a test parses every preset");
                scenario.faults.retain(|fault| {
                    !matches!(fault.get_type(), FaultType::SaveLate | FaultType::DelayReceipt)
                });
                scenario
            }
            _ => return,
        };
        if stored.faults.ends_with(&earlier.faults) {
            (self.preset, self.hostile) = (None, self.hostile.or(earlier.hostile));
            self.faults.extend(earlier.faults);
        }
    }

    /// Replaces `preset` and `hostile = "max"` with what they stand for. The scenario's own faults keep their indexes.
    pub fn expand_preset(mut self) -> Self {
        let fault_limit = self.get_fault_limit();
        if let Some(preset) = self.preset.take() {
            let base = preset.create_scenario(&self);
            self.hostile = self.hostile.or(base.hostile);
            self.epoch_length = self.epoch_length.or(base.epoch_length);
            self.faults.extend(base.faults);
        }
        self.hostile = self.hostile.map(|count| if count == MAX_HOSTILE { fault_limit } else { count });
        self
    }
}

impl Preset {
    /// `None` for the preset that is generated from the seed and the counts.
    fn get_file(self) -> Option<&'static str> {
        match self {
            Self::Healthy => Some(include_str!("presets/healthy.toml")),
            Self::BeaconOutage => Some(include_str!("presets/beacon-outage.toml")),
            Self::Hostile => Some(include_str!("presets/hostile.toml")),
            Self::AppHostile => Some(include_str!("presets/app-hostile.toml")),
            Self::AppSuite => Some(include_str!("presets/app-suite.toml")),
            Self::Chaos => None,
        }
    }

    /// The tables that follow those of `get_file`.
    fn format_seeded_faults(self, seed: u64) -> String {
        if self == Self::AppSuite { format_later_faults(seed) } else { String::new() }
    }

    fn create_scenario(self, base: &Scenario) -> Scenario {
        if let Some(text) = self.get_file() {
            let text = text.to_owned() + &self.format_seeded_faults(base.get_seed());
            return toml::from_str(&text).expect("a test parses every preset");
        }
        let fault_limit = base.get_fault_limit();
        let hostile_count = base.hostile.unwrap_or(fault_limit.min(1_000) * 23 / 33).min(fault_limit);
        Scenario {
            hostile: Some(hostile_count),
            epoch_length: Some(CHAOS_EPOCH_LENGTH),
            faults: generate_chaos(base.get_seed(), fault_limit - hostile_count),
            ..Scenario::default()
        }
    }

    pub fn get_beacon_mode(self) -> BeaconMode {
        self.create_scenario(&Scenario::default()).beacon_mode
    }

    /// The text of a file for `scenario`, which this preset gives with `seed` and `validator_count`.
    pub fn format_file(
        self,
        scenario: Scenario,
        seed: Option<u64>,
        validator_count: Option<u16>,
    ) -> anyhow::Result<String> {
        let Some((title, body)) = self.get_file().and_then(|text| text.split_once("\n\n")) else {
            // A `toml::Table` holds no integer above 2^63 - 1.
            let seed = scenario.get_seed();
            let mut keys = toml::Table::try_from(Scenario { seed: None, ..scenario })?;
            keys.retain(|key, _| ["validators", "hostile", "epoch_length", "faults"].contains(&key));
            return Ok(format!(
                "# {self}: its schedule for this seed and this count of validators.\n\nseed = {seed}\n{keys}"
            ));
        };
        let keys = [("seed", seed), ("validators", validator_count.map(u64::from))];
        let lines: String =
            keys.iter().filter_map(|(key, value)| Some(format!("{key} = {}\n", (*value)?))).collect();
        Ok(format!("{title}\n\n{lines}{body}{}", self.format_seeded_faults(scenario.get_seed())))
    }
}

impl std::str::FromStr for Preset {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        parse_name(name)
    }
}

/// One behavior per validator. The seed chooses the behaviors that get the remainder.
pub fn generate_hostile_mix(seed: u64, hostile_count: u16) -> Vec<Fault> {
    let behaviors = shuffle_items(seed, "behaviors", Behavior::list_even_mix());
    let behavior_count = behaviors.len() as u16;
    let create_fault = |(index, behavior): (u16, Behavior)| {
        let count = (hostile_count - index).div_ceil(behavior_count);
        Fault::new(Effect::Hostile { behaviors: vec![behavior], censored_key: None }, Selector::Count(count))
    };
    (0..hostile_count).zip(behaviors).map(create_fault).collect()
}

fn generate_chaos(seed: u64, max_validator_count: u16) -> Vec<Fault> {
    let draw_number = |label: &str, minimum: i64, maximum: i64| {
        minimum + (derive_number(seed, label, 0) % (maximum - minimum + 1).unsigned_abs()) as i64
    };
    let draw_span = |label, minimum_ms, maximum_ms| {
        TimeSpan::from_milliseconds(draw_number(label, minimum_ms, maximum_ms))
    };
    let create_fault = |effect: Effect, max_count: u16| {
        let mut fault = Fault::new(effect, Selector::All);
        let label = format!("{} count", fault.get_type());
        fault.selector =
            Selector::Count(draw_number(&label, max_count.div_ceil(2).into(), max_count.into()) as u16);
        fault
    };
    let beacon_delay = Delay {
        delay: draw_span("beacon delay", 500, 4_000).to_duration(),
        jitter: draw_span("beacon jitter", 100, 2_000).to_duration(),
    };
    let operator_faults = vec![
        create_fault(BEACON_STALL, 3),
        create_fault(Effect::BeaconDelay(beacon_delay), 3),
        create_fault(
            Effect::BeaconDrift { offset: draw_span("offset", -4_000, 4_000), drift_ms_per_s: 0.0 },
            3,
        ),
        create_fault(Effect::BeaconEquivocation { colluding: draw_number("colluding", 0, 1) == 1 }, 2),
    ];
    let validator_effects = [
        Effect::Crash { disk: Disk::Keep },
        Effect::Crash { disk: Disk::Wipe },
        Effect::Pause,
        Effect::Partition { one_way: draw_number("one way", 0, 1) == 1 },
        Effect::Delay(Delay {
            delay: draw_span("delay", 50, 500).to_duration(),
            jitter: draw_span("jitter", 10, 200).to_duration(),
        }),
    ];
    let mut validator_faults =
        Vec::from(validator_effects.map(|effect| create_fault(effect, max_validator_count)));
    validator_faults.retain(|_| max_validator_count > 0);
    [
        assign_slots(seed, "operator slots", operator_faults),
        assign_slots(seed, "validator slots", validator_faults),
    ]
    .concat()
}

/// Each fault lasts one to two thirds of its slot, which leaves its targets time to recover.
fn assign_slots(seed: u64, label: &str, faults: Vec<Fault>) -> Vec<Fault> {
    let slot_ms = CHAOS_CYCLE_MS / faults.len().max(1) as u64;
    let to_span = |milliseconds: u64| Some(TimeSpan::from_milliseconds(milliseconds as i64));
    let assign_slot = |(index, fault): (u64, Fault)| Fault {
        at: to_span(1_000 + index * slot_ms),
        duration: to_span(slot_ms / 3 + derive_number(seed, label, index) % (slot_ms / 3)),
        every: to_span(CHAOS_CYCLE_MS),
        ..fault
    };
    (0..).zip(shuffle_items(seed, label, faults)).map(assign_slot).collect()
}
