//! The `NETWORK` options of the command line, and the scenario that they stand for.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use serde::Deserialize;
use serde_json::{Value, json};
use wildgate_plan::validate_scenario;
use wildgate_scenario::input::FieldError;
use wildgate_scenario::{MAX_HOSTILE, Preset, Scenario, ScenarioFile};
use wildgate_types::BeaconMode;
use wildgate_types::names::parse_name;

use crate::role::Role;

/// The scenario keys that a copy of a network can change.
const COPY_KEYS: [&str; 10] = [
    "retain",
    "retry_window",
    "seed",
    "hostile",
    "faults",
    "tuning",
    "allowed_origins",
    "allowed_hosts",
    "trusted_validator",
    "findings",
];

#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args)]
#[command(next_help_heading = "Network")]
pub struct NetworkOptions {
    /// A TOML file, or a preset: healthy, beacon-outage, chaos, hostile, app-suite or app-hostile [default: healthy]
    #[arg(long, value_name = "FILE_OR_PRESET")]
    pub scenario: Option<String>,
    /// The validator count, 4 to 1000 [default: 100]
    #[arg(long, value_name = "N")]
    pub validators: Option<u16>,
    /// The count of hostile validators, with an even mix of behaviors [default: 0]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(..i64::from(MAX_HOSTILE)))]
    pub hostile: Option<u16>,
    /// Fixes keys, beacon values, the hostile set and the fault schedule [default: random]
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// What makes a beacon round due: periodic, or on_demand for fast and repeatable draws [default: periodic]
    #[arg(long, value_name = "MODE", value_parser = parse_name::<BeaconMode>)]
    pub beacon_mode: Option<BeaconMode>,
    /// Lets a test choose the outcome of a draw with `wildgate force-draw`
    #[arg(long)]
    pub allow_forced_draws: bool,
    /// Keeps the data directory within this size, such as 10GB, by removing the oldest history [default: nothing is removed]
    #[arg(long, value_name = "SIZE")]
    pub retain: Option<ByteSize>,
    /// The first gateway's port [default: any free port]
    #[arg(long, value_name = "N")]
    pub port: Option<u16>,
}

/// Releases up to 0.3.0 changed the last digit of some fractions each time that they stored them.
fn is_same_setting(stored: &Value, requested: &Value) -> bool {
    const MAX_RELATIVE_ERROR: f64 = 16.0 * f64::EPSILON;
    match (stored, requested) {
        (Value::Array(stored), Value::Array(requested)) => {
            stored.len() == requested.len()
                && stored.iter().zip(requested).all(|(left, right)| is_same_setting(left, right))
        }
        (Value::Object(left), Value::Object(right)) => {
            left.keys().eq(right.keys()) && left.keys().all(|key| is_same_setting(&left[key], &right[key]))
        }
        _ => match stored.as_f64().zip(requested.as_f64()).filter(|_| stored.is_f64()) {
            Some((left, right)) => (left - right).abs() <= MAX_RELATIVE_ERROR * left.abs(),
            None => stored == requested,
        },
    }
}

impl NetworkOptions {
    /// The scenario of a new network. Options take precedence over the keys of a file.
    pub fn create_scenario(&self) -> Result<Scenario> {
        self.read_source()?.create_scenario()
    }

    /// As `create_scenario`, with other defaults for what neither an option nor the file sets.
    pub fn create_scenario_with_defaults(
        &self,
        validator_count: u16,
        beacon_mode: BeaconMode,
    ) -> Result<Scenario> {
        let mut source = self.read_source()?;
        source.scenario.validators.get_or_insert(validator_count);
        if self.beacon_mode.is_none() && !source.file.as_ref().is_some_and(|file| file.has_key("beacon_mode"))
        {
            source.scenario.beacon_mode = beacon_mode;
        }
        source.create_scenario()
    }

    /// Fails if an option contradicts the `stored` scenario of the network in `data_dir`.
    pub(crate) fn check_resume(&self, stored: &Scenario, data_dir: &Path, is_copy: bool) -> Result<()> {
        let requested = match self.scenario {
            // The release that stored the scenario may have accepted more than this one.
            Some(_) if is_copy => {
                self.inherit_genesis_keys(&self.read_source()?, stored, data_dir, |_| Ok(()))?
            }
            Some(_) => {
                let mut source = self.read_source()?;
                source.scenario.select_stored_preset(stored);
                source.build_scenario(stored, |_| Ok(()))?
            }
            None => self.override_keys(stored.clone()),
        };
        let list_keys = |scenario: &Scenario| {
            let mut keys = json!(scenario);
            keys["hostile"] = json!(scenario.hostile.unwrap_or(0));
            keys
        };
        let (stored, requested) = (list_keys(stored), list_keys(&requested));
        // A table that has only defaults is absent, from either side.
        let objects = [&stored, &requested].into_iter().filter_map(Value::as_object);
        let other_keys = objects.flat_map(|object| object.keys().map(String::as_str));
        let mut keys = ["validators", "seed", "hostile"].into_iter().chain(other_keys);
        let Some(key) = keys.find(|key| !is_same_setting(&stored[key], &requested[key])) else {
            return Ok(());
        };
        bail!(
            "the network in {} has {key} = {}, but the options require {}; omit the options to resume it, \
             or use another --data-dir",
            data_dir.display(),
            stored[key],
            requested[key],
        )
    }

    /// The scenario of a copy of the network in `source`, and whether the options set its seed. It keeps the keys
    /// that genesis has fixed.
    pub(crate) fn derive_scenario(&self, stored: &Scenario, source: &Path) -> Result<(Scenario, bool)> {
        let scenario_source = self.read_source()?;
        let scenario = self.inherit_genesis_keys(&scenario_source, stored, source, validate_scenario)?;
        if scenario != *stored {
            validate_scenario(&scenario)?;
        }
        Ok((scenario, scenario_source.has_seed()))
    }

    fn inherit_genesis_keys(
        &self,
        scenario_source: &ScenarioSource,
        stored: &Scenario,
        source: &Path,
        validate: fn(&Scenario) -> Result<(), FieldError>,
    ) -> Result<Scenario> {
        let mut requested = match &self.scenario {
            Some(_) => scenario_source.build_scenario(stored, validate)?,
            None => self.override_keys(stored.clone()),
        };
        // A preset only prefers these values, so those of genesis stay.
        let has_key = |key| scenario_source.file.as_ref().is_some_and(|file| file.has_key(key));
        if !has_key("epoch_length") {
            requested.epoch_length = stored.epoch_length;
        }
        if !has_key("beacon_mode") {
            requested.beacon_mode = self.beacon_mode.unwrap_or(stored.beacon_mode);
        }
        if self.scenario.as_deref().is_some_and(|name| parse_name::<Preset>(name).is_ok()) {
            // A preset selects faults, and says nothing about the deployment.
            requested.retain = requested.retain.or(stored.retain);
            requested.retry_window = stored.retry_window;
            requested.tuning.clone_from(&stored.tuning);
            requested.allowed_hosts.clone_from(&stored.allowed_hosts);
            requested.allowed_origins.clone_from(&stored.allowed_origins);
        }
        let (stored_keys, mut keys) = (json!(stored), json!(requested));
        let (default_keys, option_keys) =
            (json!(Scenario::default()), json!(self.override_keys(stored.clone())));
        let describe_genesis = |keys: &Value| -> Result<_> {
            let scenario = Scenario::deserialize(keys)?;
            Ok((
                scenario.get_parameters(0),
                scenario.get_node_count(Role::Validator),
                scenario.get_writer_count(),
            ))
        };
        for (key, stored_value) in stored_keys.as_object().into_iter().flatten() {
            if COPY_KEYS.contains(&key.as_str()) {
                continue;
            }
            let mut changed_keys = stored_keys.clone();
            changed_keys[key] = std::mem::replace(&mut keys[key], stored_value.clone());
            let is_unset = changed_keys[key] == default_keys[key]
                && option_keys[key] == *stored_value
                && !scenario_source.file.as_ref().is_some_and(|file| file.has_key(key));
            ensure!(
                is_unset || describe_genesis(&changed_keys)? == describe_genesis(&stored_keys)?,
                "the options require {key} = {}, but the genesis of the network in {} has another value",
                changed_keys[key],
                source.display()
            );
        }
        Ok(Scenario::deserialize(&keys)?)
    }

    fn override_keys(&self, scenario: Scenario) -> Scenario {
        Scenario {
            seed: self.seed.or(scenario.seed),
            validators: self.validators.or(scenario.validators),
            hostile: self.hostile.or(scenario.hostile),
            beacon_mode: self.beacon_mode.unwrap_or(scenario.beacon_mode),
            allow_forced_draws: self.allow_forced_draws || scenario.allow_forced_draws,
            retain: self.retain.or(scenario.retain),
            ..scenario
        }
    }

    /// The `[findings]` table of `scenario`.
    pub fn read_finding_settings(&self) -> Result<wildgate_findings::FindingSettings> {
        Ok(self.read_source()?.create_scenario()?.findings)
    }

    /// Call it once per command: the file may be a pipe.
    pub(crate) fn read_source(&self) -> Result<ScenarioSource> {
        let name = self.scenario.as_deref().unwrap_or("healthy");
        let (scenario, file) = match parse_name::<Preset>(name) {
            Ok(preset) => {
                let beacon_mode = preset.get_beacon_mode();
                (Scenario { preset: Some(preset), beacon_mode, ..Scenario::default() }, None)
            }
            Err(error) if !Path::new(name).exists() => {
                bail!("--scenario is neither an existing file nor a preset: {error}")
            }
            Err(_) => {
                let file = ScenarioFile::read_from(Path::new(name))?;
                (file.parse_scenario()?, Some(file))
            }
        };
        Ok(ScenarioSource { scenario: self.override_keys(scenario), file })
    }
}

/// The most that is exact in JavaScript. The public keys in genesis let anyone test a candidate seed.
const DEFAULT_SEED_BIT_COUNT: u32 = f64::MANTISSA_DIGITS;
const DEFAULT_SEED_VARIABLE: &str = "WILDGATE_DEFAULT_SEED";

fn choose_default_seed(variable_value: Option<std::ffi::OsString>) -> Result<u64> {
    let Some(value) = variable_value.filter(|value| !value.is_empty()) else {
        return Ok(rand::random_range(0..1 << DEFAULT_SEED_BIT_COUNT));
    };
    let Some(seed) = value.to_str().and_then(|text| text.parse().ok()) else {
        bail!("{DEFAULT_SEED_VARIABLE} is {value:?}; expected an integer from 0 to {}", u64::MAX);
    };
    Ok(seed)
}

/// The keys that the options and their file or preset set, without defaults.
pub(crate) struct ScenarioSource {
    scenario: Scenario,
    file: Option<ScenarioFile>,
}

impl ScenarioSource {
    pub fn has_seed(&self) -> bool {
        self.scenario.seed.is_some()
    }

    pub fn create_scenario(&self) -> Result<Scenario> {
        let seed = choose_default_seed(std::env::var_os(DEFAULT_SEED_VARIABLE))?;
        let defaults = Scenario { seed: Some(seed), ..Scenario::default() };
        self.build_scenario(&defaults, validate_scenario)
    }

    /// `defaults` supplies the seed and the validator count if neither an option nor the file does.
    fn build_scenario(
        &self,
        defaults: &Scenario,
        check_scenario: fn(&Scenario) -> Result<(), FieldError>,
    ) -> Result<Scenario> {
        let mut scenario = self.scenario.clone();
        scenario.seed = scenario.seed.or(defaults.seed);
        scenario.validators.get_or_insert(defaults.get_node_count(Role::Validator));
        let scenario = scenario.expand_preset();
        check_scenario(&scenario).map_err(|error| match &self.file {
            Some(file) => file.render_field_error(&error),
            None => error.into(),
        })?;
        Ok(scenario)
    }
}

/// A scenario file that has the effect of `preset` with `seed` and `validator_count`.
pub fn format_preset(preset: Preset, seed: Option<u64>, validator_count: Option<u16>) -> Result<String> {
    let options = NetworkOptions {
        scenario: Some(preset.to_string()),
        seed,
        validators: validator_count,
        ..NetworkOptions::default()
    };
    preset.format_file(options.create_scenario()?, seed, validator_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_preset_resumes_a_network_with_its_earlier_faults() {
        let earlier: Scenario =
            toml::from_str(include_str!("../../scenario/src/presets/app-hostile-0.2.0.toml")).unwrap();
        let stored = Scenario { seed: Some(1), validators: Some(7), ..earlier }.expand_preset();
        let check_preset = |name: &str| {
            NetworkOptions { scenario: Some(name.to_owned()), ..NetworkOptions::default() }.check_resume(
                &stored,
                Path::new("data"),
                false,
            )
        };
        check_preset("app-hostile").unwrap();
        assert!(check_preset("hostile").is_err());
    }

    #[test]
    fn app_suite_resumes_a_network_of_0_4_0_and_one_of_this_release() {
        let options = NetworkOptions { scenario: Some("app-suite".to_owned()), ..NetworkOptions::default() };
        let mut stored = options.create_scenario().unwrap();
        options.check_resume(&stored, Path::new("data"), false).unwrap();
        const SEEDED_FAULT_COUNT: usize = 3;
        stored.faults.truncate(stored.faults.len() - SEEDED_FAULT_COUNT);
        stored
            .faults
            .retain(|fault| !["save_late", "delay_receipt"].contains(&&*fault.get_type().to_string()));
        options.check_resume(&stored, Path::new("data"), false).unwrap();
    }

    #[test]
    fn default_seeds_have_53_bits() {
        let seeds = (0..64).map(|_| choose_default_seed(None).unwrap());
        assert_eq!(seeds.max().unwrap().ilog2() + 1, 53);
    }
}
