//! The seed and the faults of one run, and what they may cost the app.

use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};
use wildgate_scenario::{Fault, FaultFields, FaultType, Scenario, TimeSpan};
use wildgate_types::BeaconMode;

use crate::profile::{KindProfile, Profile};

/// What an app may take to react to one failed request.
const MAX_BACKOFF: Duration = Duration::from_secs(1);
pub const TYPICAL_BACKOFF: Duration = Duration::from_millis(100);
/// The restart of a gateway, and the `Retry-After` that it gives meanwhile.
const MAX_RESTART_TIME: Duration = Duration::from_secs(3);
/// From this delay on, a correct app can exceed the timeout of its test.
const MIN_LONG_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq)]
pub struct Schedule {
    pub seed: u64,
    pub faults: Vec<FaultFields>,
    /// Whether the run has a periodic beacon although the search's scenario has rounds on demand.
    pub overrides_beacon_mode: bool,
}

/// Joins the fields of JSON objects. The fault is optional if it selects requests.
pub fn create_fault<const N: usize>(parts: [&Value; N]) -> FaultFields {
    let fields = parts.into_iter().filter_map(Value::as_object).flatten();
    let fields = Value::Object(fields.map(|(name, value)| (name.clone(), value.clone())).collect());
    let fault: FaultFields = serde_json::from_value(fields).expect("a test parses every generated fault");
    FaultFields { optional: fault.fault_type.selects_requests().then_some(true), ..fault }
}

/// How long `fault` delays one request or stream.
pub fn get_delay(fault: &FaultFields) -> Duration {
    let spans = [fault.delay, fault.retry_window, fault.retry_after, fault.duration];
    spans.into_iter().flatten().max().map_or(Duration::ZERO, TimeSpan::to_duration)
}

fn is_free(fault: &FaultFields) -> bool {
    matches!(fault.fault_type, FaultType::ShortenPage | FaultType::SplitEvent | FaultType::LeakRound)
}

/// The attempts of a selected request that fail. With `status`, `lose_response` also refuses the retry.
pub fn count_failed_attempts(fault: &FaultFields) -> u32 {
    1 + u32::from(fault.fault_type == FaultType::LoseResponse && fault.status.is_some())
}

/// An upper bound of the requests that `fault` selects.
fn estimate_selection_count(fault: &FaultFields, profile: &Profile) -> u32 {
    let kind_count = fault.once_per_kind.map(|_| profile.kinds.len() as u64);
    let count = fault.count.into_iter().chain(kind_count).min();
    let count = match (fault.optional, fault.per_key) {
        (None, _) => 1,
        (_, None) => count.unwrap_or(u64::MAX),
        (_, Some(_)) => {
            let kind = fault.kind.as_ref().and_then(|name| profile.kinds.get(name));
            let key_count =
                kind.map_or(profile.count_keys() + profile.stream_count + 1, KindProfile::count_keys);
            count.unwrap_or(u64::MAX).saturating_mul(key_count)
        }
    };
    count.min(profile.count_requests()).try_into().unwrap_or(u32::MAX)
}

impl Schedule {
    pub fn new(seed: u64, faults: impl IntoIterator<Item = FaultFields>) -> Self {
        Self { seed, faults: faults.into_iter().collect(), overrides_beacon_mode: false }
    }

    /// A schedule for the same network.
    pub fn replace_faults(&self, faults: impl IntoIterator<Item = FaultFields>) -> Self {
        Self { faults: faults.into_iter().collect(), ..*self }
    }

    pub fn get_max_delay(&self) -> Duration {
        self.faults.iter().map(get_delay).max().unwrap_or_default()
    }

    pub fn has_long_delay(&self) -> bool {
        self.get_max_delay() >= MIN_LONG_DELAY
    }

    /// The faults without a long delay, if it has both kinds.
    pub fn remove_long_faults(&self) -> Option<Self> {
        let faults = self.faults.iter().filter(|fault| get_delay(fault) < MIN_LONG_DELAY).cloned();
        Some(self.replace_faults(faults))
            .filter(|schedule| self.has_long_delay() && !schedule.faults.is_empty())
    }

    /// Whether the faults cost a correct app so little time that they cannot explain a test's timeout.
    pub fn is_mild(&self, profile: &Profile) -> bool {
        self.is_mild_with(|fault| estimate_selection_count(fault, profile))
    }

    /// Whether the faults are mild for a test that has only one key.
    pub fn is_mild_per_key(&self) -> bool {
        self.is_mild_with(|_| 1)
    }

    fn is_mild_with(&self, count_selections: impl Fn(&FaultFields) -> u32) -> bool {
        let costly_faults = Vec::from_iter(self.faults.iter().filter(|fault| !is_free(fault)));
        let count_attempts = |fault: &&FaultFields| {
            u64::from(count_failed_attempts(fault)) * u64::from(count_selections(fault))
        };
        !self.has_long_delay()
            && costly_faults.iter().map(count_attempts).sum::<u64>() <= 2
            && costly_faults.iter().all(|fault| fault.count == Some(1) && fault.once_per_kind.is_none())
    }

    /// An upper bound of what the faults add to a run in which every selected request costs `get_cost`.
    fn estimate_added_time(
        &self,
        profile: &Profile,
        get_cost: impl Fn(&FaultFields) -> Duration,
    ) -> Duration {
        let estimate = |fault| get_cost(fault).saturating_mul(estimate_selection_count(fault, profile));
        self.faults.iter().map(estimate).sum()
    }

    /// Half of the bound, since some of the waits overlap.
    pub fn estimate_typical_added_time(&self, profile: &Profile) -> Duration {
        self.estimate_added_time(profile, |fault| get_delay(fault) + TYPICAL_BACKOFF) / 2
    }

    /// An exponential backoff can wait for twice a fault's delay. Each selected request may also cost `round_wait`.
    pub fn estimate_max_added_time(&self, profile: &Profile, round_wait: Duration) -> Duration {
        self.estimate_added_time(profile, |fault| {
            let recovery = if fault.fault_type.selects_requests() { MAX_BACKOFF } else { MAX_RESTART_TIME };
            2 * get_delay(fault) + count_failed_attempts(fault) * recovery + round_wait
        })
    }

    /// Lower is simpler.
    pub fn rank_complexity(&self) -> (usize, Duration) {
        (self.faults.len(), self.get_max_delay())
    }

    pub fn describe_faults(&self) -> Result<Vec<String>> {
        self.faults.iter().map(|fields| Ok(Fault::try_from(fields.clone())?.describe_effect())).collect()
    }

    /// A scenario file with these faults before those of `base`, and without the keys that have their default value.
    /// It has a second gateway if a `lag_reads` needs one.
    pub fn format_scenario(&self, base: &Scenario) -> Result<String> {
        let (mut keys, defaults) = (json!(base), json!(Scenario::default()));
        if base.gateways <= Some(1) && self.faults.iter().any(|fault| fault.fault_type == FaultType::LagReads)
        {
            keys["gateways"] = 2.into();
        }
        if self.overrides_beacon_mode {
            keys["beacon_mode"] = json!(BeaconMode::Periodic);
        }
        let keys = keys.as_object_mut().expect("a scenario is a table");
        keys.retain(|name, value| !["seed", "faults"].contains(&name.as_str()) && defaults[name] != *value);
        keys.values_mut()
            .filter_map(Value::as_object_mut)
            .for_each(|table| table.retain(|_, value| !value.is_null()));
        #[derive(serde::Serialize)]
        struct Faults {
            #[serde(skip_serializing_if = "Vec::is_empty")]
            faults: Vec<FaultFields>,
        }
        let faults =
            self.faults.iter().cloned().chain(base.faults.iter().cloned().map(FaultFields::from)).collect();
        // A seed can exceed the range of a `toml::Value`.
        Ok(format!(
            "seed = {}\n{}\n{}",
            self.seed,
            toml::to_string(keys)?,
            toml::to_string(&Faults { faults })?
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scenario_file_has_the_base_settings_and_both_lists_of_faults() {
        let text = "validators = 7\n[tuning]\nblock_interval = '20ms'\n[findings]\nignore_kinds = ['ping']\n\
                    [[faults]]\ntype = 'beacon_stall'";
        let base: Scenario = toml::from_str(text).unwrap();
        let fault = create_fault([&json!({"type": "lose_response", "kind": "a\"\n", "count": 1})]);
        let mut expected = Scenario { seed: Some(u64::MAX), ..base.clone() };
        expected.faults.insert(0, fault.clone().try_into().unwrap());
        let text = Schedule::new(u64::MAX, [fault]).format_scenario(&base).unwrap();
        assert_eq!(toml::from_str::<Scenario>(&text).unwrap(), expected);
        assert!(!text.contains("allowed_hosts"), "{text}");
    }

    #[test]
    fn lag_gets_a_second_gateway() {
        let schedule = Schedule::new(1, [create_fault([&json!({"type": "lag_reads"})])]);
        for (gateways, expected) in [(None, 2), (Some(3), 3)] {
            let text = schedule.format_scenario(&Scenario { gateways, ..Scenario::default() }).unwrap();
            assert_eq!(toml::from_str::<Scenario>(&text).unwrap().gateways, Some(expected));
        }
    }

    #[test]
    fn three_failed_attempts_are_not_mild() {
        let refusal = create_fault([&json!({"type": "refuse_write", "count": 1, "retry_after": "0s"})]);
        let loss = create_fault([&json!({"type": "lose_response", "count": 1})]);
        let refused_retry = create_fault([&json!({"type": "lose_response", "count": 1, "status": 503})]);
        assert!(Schedule::new(0, [refusal.clone(), loss]).is_mild_per_key());
        assert!(Schedule::new(0, [refused_retry.clone()]).is_mild_per_key());
        assert!(!Schedule::new(0, [refusal, refused_retry]).is_mild_per_key());
    }

    #[test]
    fn fault_on_each_key_counts_once_for_each() {
        let profile = crate::profile::tests::create_profile();
        let hold =
            create_fault([&json!({"type": "hold_write", "kind": "bet", "count": 1, "delay": "300ms"})]);
        let hold_per_key = FaultFields { per_key: Some(true), ..hold.clone() };
        assert!(Schedule::new(0, [hold_per_key.clone()]).is_mild(&profile));
        assert!(!Schedule::new(0, [hold_per_key, hold]).is_mild(&profile));
    }

    #[test]
    fn only_single_short_faults_are_mild() {
        for (fields, is_mild) in [
            (json!({"type": "break_stream", "count": 1, "per_key": true}), true),
            (json!({"type": "split_event"}), true),
            (json!({"type": "break_stream", "count": 3}), false),
            (json!({"type": "lose_response", "once_per_kind": true}), false),
            (json!({"type": "hold_write", "count": 1, "delay": "1s"}), false),
            (json!({"type": "refuse_write", "count": 1, "retry_after": "1s"}), false),
        ] {
            assert_eq!(Schedule::new(0, [create_fault([&fields])]).is_mild_per_key(), is_mild, "{fields}");
        }
    }
}
