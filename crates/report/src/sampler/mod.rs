//! Builds the timeline: from each state that the supervisor observes, and from the gateways once a second.

mod activity;
mod clock_offset;
mod heights;
pub(crate) mod outages;
pub(crate) mod series;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, MissedTickBehavior};
use wildgate_api::activity::ACTIVITY_PATH;
use wildgate_api::{CONTROL_TOKEN_HEADER, HeightPage};
use wildgate_control::attribution::AttributionLog;
use wildgate_control::timeline::{LeaderTurn, Outage};
use wildgate_control::{NetworkState, ProcessState, Timeline};
use wildgate_node::build_http_client;
use wildgate_node::get_unix_time_ms;
use wildgate_types::Height;

use self::activity::ActivityReader;
use self::heights::HeightReader;
use self::series::{SAMPLE_INTERVAL_MS, SampleSeries};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

struct Observations {
    series: SampleSeries,
    heights: HeightReader,
    activities: BTreeMap<u16, ActivityReader>,
    turns: VecDeque<LeaderTurn>,
    outages: Vec<Outage>,
    attribution: AttributionLog,
    /// The index and the URL of each running gateway, with the ready ones first.
    gateways: Vec<(u16, String)>,
    /// The gateway that serves the answers of `trusted_validator` without verifying them.
    trusting_index: Option<u16>,
    committed_height: Height,
    last_commit_ms: u64,
}

struct Shared {
    client: reqwest::Client,
    control_token: String,
    start_time: Instant,
    start_unix_ms: u64,
    /// Held during a poll, so that nothing is read twice. Has the start time of the last poll of `spawn_poll`.
    poll_lock: tokio::sync::Mutex<Option<Instant>>,
    observations: Mutex<Observations>,
}

/// Sampling stops when the last clone is dropped.
#[derive(Clone)]
pub struct Sampler(Arc<Shared>);

impl Sampler {
    /// Call inside a Tokio runtime, when the network becomes ready.
    pub fn start(state: &NetworkState, control_token: String) -> Self {
        let client = build_http_client().build();
        // A gateway is ready once its own first batch is committed, which follows all earlier records.
        let ready_height = state.gateways.iter().map(|gateway| gateway.report.committed_height).max();
        let observations = Observations {
            series: SampleSeries::default(),
            heights: HeightReader::new(ready_height.unwrap_or_default()),
            activities: BTreeMap::new(),
            turns: VecDeque::new(),
            outages: Vec::new(),
            attribution: AttributionLog::default(),
            gateways: Vec::new(),
            trusting_index: state
                .scenario
                .trusted_validator
                .and(state.gateways.last())
                .map(|node| node.index),
            committed_height: state.committed_height,
            last_commit_ms: 0,
        };
        let sampler = Self(Arc::new(Shared {
            client: client.expect("a client without TLS has no initialization that can fail"),
            control_token,
            start_time: Instant::now(),
            start_unix_ms: get_unix_time_ms(),
            poll_lock: Default::default(),
            observations: Mutex::new(observations),
        }));
        sampler.observe_state(state);
        tokio::spawn(poll_periodically(Arc::downgrade(&sampler.0)));
        sampler
    }

    pub(crate) fn get_elapsed_ms(&self) -> u64 {
        self.0.start_time.elapsed().as_millis() as u64
    }

    /// Call when a node's status or a fault changes, and at least once a second.
    pub fn observe_state(&self, state: &NetworkState) {
        let (now_ms, mut observations) = (self.get_elapsed_ms(), self.0.observations.lock());
        outages::update_outages(&mut observations.outages, state, now_ms);
        let mut gateways: Vec<_> =
            state.gateways.iter().filter(|node| node.process == ProcessState::Running).collect();
        gateways.sort_by_key(|gateway| !gateway.report.is_ready);
        observations.gateways = gateways.iter().map(|gateway| (gateway.index, gateway.url.clone())).collect();
        // A validator verifies commits lazily, so a gateway's height is more recent.
        let height = state
            .gateways
            .iter()
            .map(|node| node.report.committed_height)
            .fold(state.committed_height, Height::max);
        if height > observations.committed_height {
            (observations.committed_height, observations.last_commit_ms) = (height, now_ms);
        }
    }

    /// Leaves the faults empty; the supervisor has those.
    pub fn get_timeline(&self) -> Timeline {
        let observations = self.0.observations.lock();
        let readers =
            observations.gateways.iter().filter_map(|(index, _)| observations.activities.get(index));
        Timeline {
            ready_unix_ms: Some(self.0.start_unix_ms),
            samples: observations.series.samples.clone(),
            leader_turns: observations.turns.iter().cloned().collect(),
            outages: observations.outages.clone(),
            earlier_record_count: observations.heights.earlier_record_count,
            last_commit_ms: observations.last_commit_ms,
            oldest_pending_write_ms: readers.filter_map(ActivityReader::get_oldest_pending_ms).min(),
            tests: observations.attribution.list_tests(),
            ..Timeline::default()
        }
    }

    pub fn access_attribution<T>(&self, access: impl FnOnce(&mut AttributionLog) -> T) -> T {
        access(&mut self.0.observations.lock().attribution)
    }

    /// Brings the timeline up to the present. The poll continues if the handle is dropped.
    /// Waiting calls share one poll, since each can take `REQUEST_TIMEOUT`.
    pub fn spawn_poll(&self) -> tokio::task::JoinHandle<()> {
        let (sampler, request_time) = (self.clone(), Instant::now());
        tokio::spawn(async move {
            let mut last_start_time = sampler.0.poll_lock.lock().await;
            if last_start_time.is_none_or(|start_time| start_time <= request_time) {
                *last_start_time = Some(Instant::now());
                sampler.poll_gateways(1).await;
            }
        })
    }

    /// Ends the samples at the last multiple of `step_ms`. What follows it counts in the last sample.
    /// The caller holds `poll_lock`.
    async fn poll_gateways(&self, step_ms: u64) {
        let (previous_end_ms, gateways) = {
            let mut observations = self.0.observations.lock();
            let previous_end_ms = observations.series.get_end_ms();
            observations.series.extend_to(self.get_elapsed_ms() / step_ms * step_ms);
            (previous_end_ms, observations.gateways.clone())
        };
        let activities = join_all(gateways.iter().map(|(index, url)| self.read_activity(*index, url)));
        tokio::join!(activities, self.read_heights(previous_end_ms));
    }

    /// A request to the first verifying gateway that is ready, or else running.
    pub(crate) fn create_request(&self, path: &str) -> Result<reqwest::RequestBuilder, &'static str> {
        let Observations { gateways, trusting_index, .. } = &*self.0.observations.lock();
        match gateways.iter().find(|(index, _)| Some(*index) != *trusting_index) {
            Some((_, url)) => Ok(self.0.client.get(format!("{url}{path}"))),
            None if gateways.is_empty() => Err("no gateway is running"),
            None => Err("no gateway that verifies the log is running"),
        }
    }

    async fn read_activity(&self, index: u16, url: &str) -> Option<()> {
        let cursor = self.0.observations.lock().activities.entry(index).or_default().cursor;
        let request = self.0.client.get(format!("{url}{ACTIVITY_PATH}"));
        let start_unix_ms = get_unix_time_ms();
        let page = read_json(request.header(CONTROL_TOKEN_HEADER, &self.0.control_token), &cursor).await?;
        let round_trip = start_unix_ms..=get_unix_time_ms();
        let Observations { activities, series, turns, attribution, .. } = &mut *self.0.observations.lock();
        let reader = activities.get_mut(&index)?;
        reader.sample_clock(&page, round_trip);
        reader.apply_page(page, self.get_elapsed_ms(), series, turns, attribution);
        Some(())
    }

    async fn read_heights(&self, time_ms: u64) -> Option<()> {
        let query = [("from", self.0.observations.lock().heights.next_height)];
        let page: HeightPage = read_json(self.create_request("/v1/heights").ok()?, &query).await?;
        let Observations { heights, series, .. } = &mut *self.0.observations.lock();
        page.heights.iter().for_each(|height| heights.add_height(height, series.find_sample(time_ms)));
        Some(())
    }
}

/// A fault may have stopped the gateway, so a failure only leaves a gap.
async fn read_json<T: DeserializeOwned>(
    request: reqwest::RequestBuilder,
    query: &impl Serialize,
) -> Option<T> {
    let response = request.query(query).timeout(REQUEST_TIMEOUT).send();
    let result = async { response.await?.error_for_status()?.json().await }.await;
    result.inspect_err(|error| tracing::debug!(%error, "the timeline could not read a gateway")).ok()
}

async fn poll_periodically(shared: Weak<Shared>) {
    let mut interval = tokio::time::interval(Duration::from_millis(SAMPLE_INTERVAL_MS));
    interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        interval.tick().await;
        let Some(shared) = shared.upgrade() else { return };
        let sampler = Sampler(shared);
        let _guard = sampler.0.poll_lock.lock().await;
        sampler.poll_gateways(SAMPLE_INTERVAL_MS).await;
    }
}
