//! The built-in scenarios. Their counts scale with the fault limit.

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize};
use strum::VariantArray;
use wildgate_node::Delay;
use wildgate_types::Behavior;

use super::{Scenario, app_hostile};
use crate::fault::{Disk, Effect, Fault, Selector};
use crate::input::{Name, TimeSpan};
use crate::seeded::{derive_number, shuffle_items};

const CHAOS_EPOCH_LENGTH: u32 = 8;
/// Each chaos fault has its own slot in this cycle, so faults on one role never overlap.
const CHAOS_CYCLE_MS: u64 = 30_000;
const BEACON_STALL: Effect = Effect::BeaconStall { release_backlog: true };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema, strum::Display, strum::VariantArray)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Preset {
    Healthy,
    BeaconOutage,
    Chaos,
    Hostile,
    AppHostile,
}

impl<'de> Deserialize<'de> for Preset {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Name::deserialize(deserializer).map(|name| name.0)
    }
}

impl Scenario {
    /// Replaces `preset` with what it stands for. The scenario's own faults keep their indexes.
    pub(crate) fn expand_preset(mut self) -> Self {
        let Some(preset) = self.preset.take() else { return self };
        let own_faults = std::mem::take(&mut self.faults);
        let mut scenario = preset.apply_to(self);
        scenario.faults.splice(..0, own_faults);
        scenario
    }
}

impl Preset {
    /// Completes `base`, which has the seed and the counts, and no faults.
    fn apply_to(self, base: Scenario) -> Scenario {
        let fault_limit = base.get_fault_limit();
        let outage = Fault {
            at: Some(TimeSpan::from_seconds(15)),
            duration: Some(TimeSpan::from_seconds(30)),
            every: Some(TimeSpan::from_seconds(60)),
            ..Fault::new(BEACON_STALL, Selector::All)
        };
        match self {
            Self::Healthy => base,
            Self::BeaconOutage => Scenario { faults: vec![outage], ..base },
            Self::Hostile => Scenario {
                hostile: base.hostile.or(Some(fault_limit)),
                faults: vec![
                    Fault::new(Effect::BeaconEquivocation { colluding: false }, Selector::Count(1)),
                    outage,
                ],
                ..base
            },
            Self::AppHostile => Scenario {
                hostile: base.hostile.or(Some(fault_limit)),
                faults: app_hostile::list_faults(),
                ..base
            },
            Self::Chaos => {
                let hostile_count = base.hostile.unwrap_or(fault_limit.min(1_000) * 23 / 33);
                let faults = generate_chaos(base.get_seed(), fault_limit.saturating_sub(hostile_count));
                Scenario {
                    hostile: Some(hostile_count),
                    epoch_length: base.epoch_length.or(Some(CHAOS_EPOCH_LENGTH)),
                    faults,
                    ..base
                }
            }
        }
    }
}

/// One behavior per validator. The seed chooses the behaviors that get the remainder.
pub(super) fn generate_hostile_mix(seed: u64, hostile_count: u16) -> Vec<Fault> {
    let behaviors = shuffle_items(seed, "behaviors", Behavior::VARIANTS.iter().copied());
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
