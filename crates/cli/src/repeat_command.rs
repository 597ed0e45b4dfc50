//! The shell command that repeats a run: its own arguments, with what the run chose or resumed.

use std::path::Path;

use anyhow::{Context, Result};
use wildgate_control::NetworkState;
use wildgate_report::is_forbidden_character;
use wildgate_scenario::Scenario;
use wildgate_types::BeaconMode;

use crate::run_report::print_if_failed;

pub const SCENARIO_FILE_NAME: &str = "repeat-scenario.toml";
/// In the report directory. A repeated run reports there, and so keeps the report of the run that it repeats.
const REPEAT_DIRECTORY_NAME: &str = "repeated-run";

/// Removes `name VALUE` and `name=VALUE`, and appends the option again if it has a `value`.
fn replace_option(options: &mut Vec<String>, name: &str, value: Option<String>) {
    let is_option = |word: &String| word.split('=').next() == Some(name);
    while let Some(index) = options.iter().position(is_option) {
        let word_count = if options[index] == name { 2 } else { 1 };
        options.drain(index..options.len().min(index + word_count));
    }
    options.extend(value.into_iter().flat_map(|value| [name.to_owned(), value]));
}

fn format_path(path: &Path) -> String {
    path.to_string_lossy().into_owned()
}

/// The options of a resumed network need not name its scenario, and a CI job does not keep its directory.
fn write_scenario(scenario: &Scenario, report_directory: &Path) -> Result<String> {
    let path = report_directory.join(SCENARIO_FILE_NAME);
    // The command has the seed, which can exceed the range of a TOML integer.
    let text = toml::to_string(&Scenario { seed: None, ..scenario.clone() })?;
    std::fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(format_path(&path))
}

/// Leaves out a data directory that the run created, because the command would resume it.
pub fn create_repeat_command(
    state: &NetworkState,
    round_seed: Option<u64>,
    resumed_data_dir: Option<&Path>,
    report_directory: Option<&Path>,
) -> Result<String> {
    let mut options: Vec<_> =
        std::env::args_os().skip(1).map(|word| word.to_string_lossy().into_owned()).collect();
    let command = options.split_off(options.iter().position(|word| word == "--").unwrap_or(options.len()));
    replace_option(&mut options, "--data-dir", resumed_data_dir.map(format_path));
    if let Some(report_directory) = resumed_data_dir.and(report_directory)
        && let Some(path) = print_if_failed(write_scenario(&state.scenario, report_directory))
    {
        replace_option(&mut options, "--scenario", Some(path));
    }
    let repeat_directory =
        report_directory.map(|directory| format_path(&directory.join(REPEAT_DIRECTORY_NAME)));
    replace_option(&mut options, "--report-dir", repeat_directory);
    replace_option(&mut options, "--seed", Some(state.seed.to_string()));
    let is_on_demand = state.scenario.beacon_mode == BeaconMode::OnDemand;
    let round_seed = round_seed.filter(|seed| is_on_demand && *seed != state.seed);
    replace_option(&mut options, "--round-seed", round_seed.map(|seed| seed.to_string()));
    let words: Vec<_> = options.iter().chain(&command).map(|word| quote_word(word)).collect::<Result<_>>()?;
    Ok(format!("wildgate {}", words.join(" ")))
}

/// Has `printf` produce the characters that HTML and XML forbid or normalize.
fn quote_word(word: &str) -> Result<String> {
    let (mut quoted, mut start) = (String::new(), 0);
    for (index, text) in
        word.match_indices(|character| character == '\r' || is_forbidden_character(character))
    {
        let escapes: String = text.bytes().map(|byte| format!("\\{byte:03o}")).collect();
        quoted += &format!("{}\"$(printf '{escapes}')\"", shlex::try_quote(&word[start..index])?);
        start = index + text.len();
    }
    Ok(quoted + &*shlex::try_quote(&word[start..])?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_spellings_of_an_option_are_replaced() {
        let mut options = ["run", "--seed", "1", "--seeds", "--seed=2", "--json"].map(String::from).to_vec();
        replace_option(&mut options, "--seed", Some("3".to_owned()));
        assert_eq!(options, ["run", "--seeds", "--json", "--seed", "3"]);
    }
}
