//! The load that a run offers.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use wildgate_scenario::parse_duration;
use wildgate_types::limits::MAX_REQUEST_BYTES;

/// The default batch size keeps the request rate near this.
const BATCH_REQUEST_RATE: f64 = 400.0;
const MAX_DEFAULT_BATCH_SIZE: usize = 1_000;
/// The share of the `mixed` workload that single-record clients send, and the limit on its rate.
const SINGLE_RECORD_SHARE: f64 = 0.05;
const MAX_SINGLE_RECORD_RATE: f64 = 1_000.0;
/// The `game` workload's request sizes, each with its share of the records. At 20,000 records/s they make 1,500 requests/s.
const GAME_BATCH_SHARES: [(usize, f64); 4] = [(1, 0.05), (10, 0.2), (100, 0.45), (600, 0.3)];
const DEFAULT_CLIENT_COUNT: u32 = 4_000;
const DEFAULT_WINDOW_COUNT: u64 = 12;
const MAX_WINDOW_COUNT: f64 = 10_000.0;
const MAX_DURATION: Duration = Duration::from_secs(7 * 24 * 3_600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Workload {
    /// Bets, draws and a few large results, from batching and single-record clients
    Mixed,
    /// Signed bets, with a quarter of draws, in requests of 1 to 600 records with Poisson arrivals
    Game,
    /// Records of 200 bytes, with base64 of random bytes as their data
    Random,
    /// The records of `mixed`, one per request, from 4,000 clients
    Single,
    /// Every record is a draw
    Draws,
    /// Like `mixed`, with short bets that take half the disk space, for long runs
    Compact,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Load")]
pub struct LoadOptions {
    /// Records per second; may be fractional
    #[arg(long, default_value_t = 20_000.0, value_name = "N")]
    pub rate: f64,
    /// How long to offer load
    #[arg(long, default_value = "60s", value_parser = parse_duration, value_name = "D")]
    pub duration: Duration,
    #[arg(long, default_value = "mixed", ignore_case = true)]
    pub workload: Workload,
    /// Bytes of JSON per record; shorter records are padded [default: about 300 on average; 200 for `random`]
    #[arg(long, value_parser = clap::value_parser!(u32).range(64..=1 << 20), value_name = "BYTES")]
    pub record_size: Option<u32>,
    /// Send single records from this many clients, each with its own connection
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=10_000), value_name = "N")]
    pub clients: Option<u32>,
    /// Records per request [default: rate / 400, at most 1,000]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=20_000), value_name = "N")]
    pub batch_size: Option<u32>,
    /// Also read from the validators: follow the log on 3, poll heights on all, and look up 200 records/s
    #[arg(long)]
    pub readers: bool,
    /// The length of the time windows that get their own p99 [default: duration / 12]
    #[arg(long, value_parser = parse_duration, value_name = "D")]
    pub window: Option<Duration>,
    /// Close a request's connection after this time without an answer, and retry at once [default: never]
    #[arg(long, value_parser = parse_duration, value_name = "D")]
    pub request_timeout: Option<Duration>,
    /// How long after the end of the load a receipt may arrive
    #[arg(long, default_value = "20s", value_parser = parse_duration, value_name = "D")]
    pub drain_timeout: Duration,
}

/// Requests of one size at a constant rate.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct RequestSeries {
    pub record_rate: f64,
    pub batch_size: usize,
}

impl RequestSeries {
    pub fn get_request_rate(self) -> f64 {
        self.record_rate / self.batch_size as f64
    }
}

impl LoadOptions {
    pub(crate) fn check_ranges(&self) -> Result<()> {
        let Self { rate, duration, drain_timeout, .. } = *self;
        ensure!(rate > 0.0 && rate <= 1e8, "--rate is {rate}; expected more than 0 and at most 100,000,000");
        ensure!(
            !duration.is_zero() && duration <= MAX_DURATION,
            "--duration is {duration:?}; expected more than 0 and at most 7 days"
        );
        ensure!(
            drain_timeout <= MAX_DURATION,
            "--drain-timeout is {drain_timeout:?}; expected at most 7 days"
        );
        if let Some(timeout) = self.request_timeout {
            ensure!(
                !timeout.is_zero() && timeout <= MAX_DURATION,
                "--request-timeout is {timeout:?}; expected more than 0 and at most 7 days"
            );
        }
        let window = self.get_window();
        ensure!(
            duration.div_duration_f64(window) <= MAX_WINDOW_COUNT,
            "--window is {window:?}, which divides --duration into more than {MAX_WINDOW_COUNT} windows"
        );
        let (batch_size, max_batch_size) = (self.batch_size.unwrap_or(1) as usize, self.get_max_batch_size());
        ensure!(
            batch_size <= max_batch_size,
            "--batch-size is {batch_size}; a request holds at most {max_batch_size} records of this size"
        );
        Ok(())
    }

    pub(crate) fn get_window(&self) -> Duration {
        self.window
            .unwrap_or(Duration::from_secs(self.duration.as_secs().div_ceil(DEFAULT_WINDOW_COUNT).max(1)))
    }

    pub(crate) fn get_client_count(&self) -> u32 {
        self.clients.unwrap_or(if self.workload == Workload::Single { DEFAULT_CLIENT_COUNT } else { 1 })
    }

    /// Leaves a factor of two for the records that are larger than average.
    fn get_max_batch_size(&self) -> usize {
        MAX_REQUEST_BYTES / (2 * self.record_size.unwrap_or(0).max(400) as usize)
    }

    pub(crate) fn list_series(&self) -> Vec<RequestSeries> {
        let is_single = self.clients.is_some() || self.workload == Workload::Single;
        let fixed_size = self.batch_size.map(|size| size as usize).or(is_single.then_some(1));
        let max_size = MAX_DEFAULT_BATCH_SIZE.min(self.get_max_batch_size());
        let batch_size = fixed_size.unwrap_or(((self.rate / BATCH_REQUEST_RATE) as usize).clamp(1, max_size));
        if self.workload == Workload::Game && fixed_size.is_none() {
            let create_series = |(size, share): (usize, f64)| RequestSeries {
                record_rate: self.rate * share,
                batch_size: size.min(max_size),
            };
            return GAME_BATCH_SHARES.map(create_series).into();
        }
        if !matches!(self.workload, Workload::Mixed | Workload::Compact)
            || fixed_size.is_some()
            || batch_size == 1
        {
            return vec![RequestSeries { record_rate: self.rate, batch_size }];
        }
        let single_rate = (self.rate * SINGLE_RECORD_SHARE).min(MAX_SINGLE_RECORD_RATE);
        vec![
            RequestSeries { record_rate: self.rate - single_rate, batch_size },
            RequestSeries { record_rate: single_rate, batch_size: 1 },
        ]
    }
}
