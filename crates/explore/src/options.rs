//! The options of `wildgate explore`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use wildgate_control::NetworkOptions;
use wildgate_scenario::{Scenario, parse_duration};
use wildgate_types::BeaconMode;

const DEFAULT_VALIDATOR_COUNT: u16 = 4;
const DEFAULT_LONG_DELAY: Duration = Duration::from_secs(12);

#[derive(Clone, Debug, clap::Args)]
#[command(mut_arg("validators", |argument| argument.help("The validator count, 4 to 1000 [default: 4]")))]
#[command(mut_arg("beacon_mode", |argument| argument.help("What makes a beacon round due: periodic or on_demand [default: on_demand]")))]
pub struct ExploreOptions {
    /// Write failure-N.toml, failures.json, junit.xml and report.html to this directory
    #[arg(long, value_name = "DIR", default_value = "explore-report")]
    pub report_dir: PathBuf,
    /// The time for the search and the shrinking [default: under 5m, or that of 12 runs]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub time_limit: Option<Duration>,
    /// The random schedules, besides the directed ones
    #[arg(long, value_name = "N", default_value_t = 12)]
    pub runs: u64,
    /// The concurrent networks [default: from the cores and the CPU time of a run]
    #[arg(long, value_name = "N")]
    pub jobs: Option<NonZeroUsize>,
    /// What the short faults of a random schedule may add to a test
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "2s")]
    pub delay_budget: Duration,
    /// The longest delay of a request; choose one above the app's timeouts and leases, or 0 for no long delay
    /// [default: 12s, and for one draw more than the app's longest `wait`]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub long_delay: Option<Duration>,
    /// Arguments that make the command run only {test} while a failure is shrunk, such as '-k {test}'
    #[arg(long, value_name = "ARGS", allow_hyphen_values = true)]
    pub select_test: Option<String>,
    /// The most failures that are replayed and shrunk
    #[arg(long, value_name = "N", default_value_t = 12)]
    pub max_shrinks: usize,
    /// The time after which a run counts as hung [default: from the run without faults]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub run_timeout: Option<Duration>,
    #[command(flatten)]
    pub network: NetworkOptions,
}

impl ExploreOptions {
    /// The scenario of the run without faults. Its own faults are in every run.
    pub(crate) fn create_scenario(&self) -> Result<Scenario> {
        self.network.create_scenario_with_defaults(DEFAULT_VALIDATOR_COUNT, BeaconMode::OnDemand)
    }

    pub(crate) fn get_long_delay(&self) -> Duration {
        self.long_delay.unwrap_or(DEFAULT_LONG_DELAY)
    }

    /// Whether the user has left the beacon mode to the search.
    pub(crate) fn can_change_beacon_mode(&self) -> bool {
        self.network.beacon_mode.is_none() && self.network.scenario.is_none()
    }
}
