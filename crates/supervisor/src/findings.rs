//! Sends the inspector's inquiries to the nodes, and serves its findings.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::io::Write;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use futures::future::join_all;
use parking_lot::Mutex;
use reqwest::RequestBuilder;
use serde::Deserialize;
use tokio::time::{Instant, sleep};
use wildgate_api::{CONTROL_TOKEN_HEADER, Problem};
use wildgate_control::{Effect, FaultRecord, NodeState, ProcessState, Role, Scenario};
use wildgate_findings::{
    FaultEffect, FaultSpan, FindingList, INQUIRY_PATH, Inquiry, InquiryAnswer, InquiryProgress, Inspector,
    ListOptions, Observation,
};
use wildgate_node::data_dir::{
    READABLE_DIRECTORY_MODE, READABLE_FILE_MODE, create_directories, recreate_file,
};
use wildgate_node::{DIRECT_READ_COUNTER, get_unix_time_ms};
use wildgate_types::Peer;

use crate::Supervisor;
use crate::control::SupervisorExtractor;
use crate::gateway_files::replay_observer;

const INSPECTION_INTERVAL: Duration = Duration::from_secs(1);
/// Every so many inspections also cover the old observations.
const FULL_INSPECTION_PERIOD: u64 = 20;
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(5);
/// An observation takes one inquiry to arrive, one for its records, and one for its reads and copies.
const MIN_INQUIRY_COUNT: usize = 3;
/// Further inquiries work off a backlog, for at most this long.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a request waits for the observations that the app's next request may explain.
const DECISION_TIMEOUT: Duration = Duration::from_millis(2_500);
/// A gateway that does not answer delays a stop by at most this, and then counts as unchecked.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);
const DECISION_INTERVAL: Duration = Duration::from_millis(200);
/// Covers the truncation of two clock readings and their ages to milliseconds.
const CLOCK_TOLERANCE_MS: u64 = 2;
const FINDINGS_FORMAT_VERSION: u32 = 1;

/// The content of `findings.json`.
#[derive(serde::Serialize)]
struct FindingsFile<'a> {
    format_version: u32,
    #[serde(flatten)]
    list: &'a FindingList,
}

pub(crate) struct FindingState {
    inspector: Mutex<Inspector>,
    /// Differs after a restart of the supervisor.
    inspector_id: u64,
    /// Held during an inspection. It has the `DIRECT_READ_COUNTER` of each node at its last answer.
    direct_read_counts: tokio::sync::Mutex<BTreeMap<Peer, u64>>,
    /// The ready gateways that did not answer the last inspection.
    silent_gateway_count: AtomicUsize,
    /// The last report of the app's exit; `None` if the app has lost a receipt since.
    app_exit: Mutex<Option<AppExit>>,
    /// Of each node's last answer while its process ran.
    clock_samples: Mutex<BTreeMap<Peer, ClockSample>>,
}

/// A node's clock read `unix_ms` during `round_trip`.
#[derive(Clone)]
struct ClockSample {
    unix_ms: u64,
    round_trip: RangeInclusive<Instant>,
}

impl ClockSample {
    /// The bounds of that clock at the later `time`, unless it has stepped.
    fn extrapolate_time(&self, time: Instant) -> RangeInclusive<u64> {
        let add_age =
            |sample_time: &Instant| self.unix_ms + time.duration_since(*sample_time).as_millis() as u64;
        add_age(self.round_trip.end())..=add_age(self.round_trip.start())
    }
}

struct AppExit {
    time: Instant,
    /// The lowest upper bound of `time` on each node's clock. An answer's bound exceeds it by the inquiry's latency.
    bounds_unix_ms: BTreeMap<Peer, u64>,
    /// `FindingState::clock_samples` at `time`.
    earlier_samples: BTreeMap<Peer, ClockSample>,
}

impl AppExit {
    /// Returns whether `answer`, to an inquiry sent after `inquiry_time`, has an attempt that started after the exit.
    fn add_answer(&mut self, node: Peer, inquiry_time: Instant, answer: &InquiryAnswer) -> bool {
        let Some(exit_age) = inquiry_time.checked_duration_since(self.time) else { return false };
        let known_unix_ms = self.bounds_unix_ms.entry(node).or_insert(u64::MAX);
        let bound_unix_ms = answer.unix_ms.saturating_sub(exit_age.as_millis() as u64).min(*known_unix_ms);
        if answer.clock_unix_ms.is_some() {
            *known_unix_ms = bound_unix_ms;
        }
        // After a step back, an attempt may have its start from the clock as it was before.
        let earlier_bounds = self.earlier_samples.get(&node).map(|sample| sample.extrapolate_time(self.time));
        let earlier_bounds =
            earlier_bounds.filter(|bounds| *bounds.start() > bound_unix_ms + CLOCK_TOLERANCE_MS);
        has_attempt_after(
            answer,
            earlier_bounds.map_or(bound_unix_ms, |bounds| bounds.end() + CLOCK_TOLERANCE_MS),
        )
    }
}

impl FindingState {
    pub fn new(scenario: &Scenario) -> Self {
        let gateway_count = scenario.get_node_count(Role::Gateway).into();
        let inspector =
            Inspector::new(scenario.findings.clone(), scenario.get_fault_limit().into(), gateway_count);
        Self {
            inspector: Mutex::new(inspector),
            inspector_id: RandomState::new().hash_one(0),
            direct_read_counts: Default::default(),
            silent_gateway_count: 0.into(),
            app_exit: Mutex::default(),
            clock_samples: Mutex::default(),
        }
    }
}

/// Faults that the network tolerates delay nothing by themselves.
fn classify_fault(record: &FaultRecord, fault_limit: usize) -> Option<FaultEffect> {
    let exceeds_limit = record.targets.len() > fault_limit;
    match record.fault.effect {
        Effect::Crash { .. } | Effect::Pause | Effect::Partition { .. } | Effect::Delay(_)
            if exceeds_limit =>
        {
            Some(FaultEffect::DelaysCommits)
        }
        Effect::BeaconStall { .. } | Effect::BeaconDelay(_) | Effect::BeaconEquivocation { .. }
            if record.targets.len() > 1 =>
        {
            Some(FaultEffect::DelaysRounds)
        }
        Effect::BeaconDrift { offset, drift_ms_per_s }
            if record.targets.len() > 1 && (offset.milliseconds > 0 || drift_ms_per_s > 0.0) =>
        {
            Some(FaultEffect::DelaysRounds)
        }
        Effect::GatewayCrash { .. } => Some(FaultEffect::CrashesGateway),
        _ => None,
    }
}

fn is_ready_gateway(node: &NodeState) -> bool {
    node.role == Role::Gateway && node.report.is_ready
}

fn is_stopped_gateway(node: &NodeState) -> bool {
    node.role == Role::Gateway && matches!(node.process, ProcessState::Crashed | ProcessState::Failed)
}

/// A start that is ahead of the node's clock precedes a step back, so it cannot be compared with `unix_ms`.
fn has_attempt_after(answer: &InquiryAnswer, unix_ms: u64) -> bool {
    answer.observations.iter().any(|(_, observation)| match observation {
        Observation::ReceiptLost { attempt, .. } | Observation::RetryLost { attempt, .. } => {
            attempt.start_unix_ms > unix_ms
                && answer.clock_unix_ms.is_none_or(|clock_ms| attempt.start_unix_ms <= clock_ms)
        }
        _ => false,
    })
}

fn count_direct_reads(node: &NodeState) -> u64 {
    node.report.counters.get(DIRECT_READ_COUNTER).copied().unwrap_or(0)
}

impl Supervisor {
    /// Never returns. Only a present or former coordinator has a sampler.
    pub(crate) async fn inspect_periodically(&self) -> anyhow::Result<()> {
        for inspection_index in 0_u64.. {
            sleep(INSPECTION_INTERVAL).await;
            if self.sampler.get().is_some() {
                self.inspect_nodes(inspection_index.is_multiple_of(FULL_INSPECTION_PERIOD)).await;
            }
        }
        Ok(())
    }

    /// Collects everything that the nodes have observed before the call.
    pub(crate) async fn inspect_nodes(&self, includes_old: bool) {
        let mut direct_read_counts = self.findings.direct_read_counts.lock().await;
        // A node forgets what an inquiry acknowledges, so a former coordinator would take it from the present one.
        if self.state.lock().links.get_coordinator().is_some() {
            return;
        }
        // The nodes' tasks read the reports that have arrived, whose counters select the nodes to ask.
        tokio::task::yield_now().await;
        let state = self.get_network_state();
        let mut nodes = Vec::from_iter(state.list_nodes().filter(|node| {
            is_stopped_gateway(node)
                || node.process == ProcessState::Running
                    && (node.role == Role::Gateway || count_direct_reads(node) > 0)
        }));
        let count_gateways =
            |nodes: &[&NodeState]| nodes.iter().filter(|node| is_ready_gateway(node)).count();
        let (gateway_count, deadline) = (count_gateways(&nodes), Instant::now() + BACKLOG_TIMEOUT);
        for inquiry_index in 1.. {
            let progress = self.send_inquiries(&mut nodes, &mut direct_read_counts, includes_old).await;
            let is_due = progress.has_backlog && Instant::now() < deadline;
            if !(is_due || progress.has_news && inquiry_index < MIN_INQUIRY_COUNT) {
                break;
            }
        }
        // The operators have copies of a lost gateway's last observations, although their counters may not show them yet.
        let settings = self.get_settings();
        if settings.is_spread()
            && count_gateways(&nodes) < settings.scenario.get_node_count(Role::Gateway).into()
        {
            let is_running_operator =
                |node: &&NodeState| node.role == Role::Operator && node.process == ProcessState::Running;
            let mut operators = Vec::from_iter(state.list_nodes().filter(is_running_operator));
            self.send_inquiries(&mut operators, &mut BTreeMap::new(), includes_old).await;
        }
        self.findings.silent_gateway_count.store(gateway_count - count_gateways(&nodes), Ordering::Relaxed);
        let faults = self.list_fault_spans();
        self.findings.inspector.lock().end_inspection(&faults);
        if settings.is_spread() {
            self.replicate_collected_count().await;
        }
        let (mut state, inspector) = (self.state.lock(), self.findings.inspector.lock());
        for record in state.fault_log.iter_mut() {
            record.request_count =
                record.request_count.map(|count| count.max(inspector.count_selections(record.id)));
        }
    }

    /// Waits for the other machines only if the count was 0. Each exchange of the plan has the later changes.
    async fn replicate_collected_count(&self) {
        let count = self.findings.inspector.lock().count_collected_requests();
        let previous_count =
            self.state.lock().links.collected_counts.replace_count(self.findings.inspector_id, count);
        if previous_count == 0 && count > 0 {
            self.replicate_to_majority().await;
        }
    }

    /// Removes the nodes that do not answer from `nodes`.
    async fn send_inquiries(
        &self,
        nodes: &mut Vec<&NodeState>,
        direct_read_counts: &mut BTreeMap<Peer, u64>,
        includes_old: bool,
    ) -> InquiryProgress {
        let probes = self.findings.inspector.lock().list_probes(includes_old);
        let start_time = Instant::now();
        let log_reader = nodes.iter().position(|node| is_ready_gateway(node));
        let ask_node = async |(index, node): (usize, &&NodeState)| {
            let identity = node.role.to_identity(node.index);
            let has_news = node.role == Role::Gateway
                || direct_read_counts.get(&identity) != Some(&count_direct_reads(node))
                || (node.role == Role::Validator && !probes.is_empty());
            if !has_news {
                return None;
            }
            let inquiry = self.findings.inspector.lock().create_inquiry(
                identity,
                probes.clone(),
                log_reader == Some(index),
            );
            let answer = if is_stopped_gateway(node) {
                let observer = replay_observer(identity, &self.environment.finding_settings).transpose()?;
                observer.map(|observer| observer.answer_after_exit(&inquiry))
            } else {
                self.send_inquiry(identity, &node.url, &inquiry).await.map_err(Into::into)
            };
            Some(answer.map(|answer| (inquiry, answer)))
        };
        let mut results = join_all(nodes.iter().enumerate().map(ask_node)).await.into_iter();
        let (mut inspector, mut progress) = (self.findings.inspector.lock(), InquiryProgress::default());
        nodes.retain(|node| {
            let identity = node.role.to_identity(node.index);
            let Some(result) = results.next().flatten() else { return true };
            let result = result.map(|(inquiry, answer)| {
                direct_read_counts.insert(identity, count_direct_reads(node));
                self.findings.app_exit.lock().take_if(|exit| exit.add_answer(identity, start_time, &answer));
                if let Some(unix_ms) = answer.clock_unix_ms {
                    let sample = ClockSample { unix_ms, round_trip: start_time..=Instant::now() };
                    self.findings.clock_samples.lock().insert(identity, sample);
                }
                let InquiryProgress { has_news, has_backlog } =
                    inspector.apply_answer(identity, &inquiry, answer);
                progress.has_news |= has_news;
                progress.has_backlog |= has_backlog;
            });
            result.inspect_err(|error| tracing::debug!(%identity, %error, "an inquiry has failed")).is_ok()
        });
        progress
    }

    async fn send_inquiry(&self, node: Peer, url: &str, inquiry: &Inquiry) -> reqwest::Result<InquiryAnswer> {
        let request = self.create_node_request(format!("{url}{INQUIRY_PATH}")).timeout(INQUIRY_TIMEOUT);
        let (request, start_unix_ms) = (request.json(inquiry), get_unix_time_ms());
        let response = request.send().await?.error_for_status()?;
        let round_trip = start_unix_ms..=get_unix_time_ms();
        let answer: InquiryAnswer = response.json().await?;
        if let Some(unix_ms) = answer.clock_unix_ms {
            let machine_index = self.addresses.get_machine(node, &self.state.lock().plan.lasting);
            self.findings.inspector.lock().clocks.add_sample(node, machine_index, unix_ms, round_trip);
        }
        Ok(answer)
    }

    /// A `POST` to a route of a node that requires the control token.
    pub(crate) fn create_node_request(&self, url: String) -> RequestBuilder {
        let settings = self.get_settings();
        let request = self.http.post(url).header(CONTROL_TOKEN_HEADER, &settings.control_token);
        let Some(write_token) = self.addresses.get_http_access().write_token else { return request };
        request.bearer_auth(write_token)
    }

    fn list_fault_spans(&self) -> Vec<FaultSpan> {
        let fault_limit = self.get_settings().scenario.get_fault_limit().into();
        let convert_fault = |record: &FaultRecord| FaultSpan {
            id: record.id,
            description: record.to_string(),
            effect: classify_fault(record, fault_limit),
            times: record.start_unix_ms..=record.end_unix_ms.unwrap_or(u64::MAX),
        };
        self.state.lock().fault_log.iter().map(convert_fault).collect()
    }

    fn get_exit_age_ms(&self, is_final: bool) -> u64 {
        let exit_time = self.findings.app_exit.lock().as_ref().map(|exit| exit.time).filter(|_| is_final);
        exit_time.map_or(0, |time| time.elapsed().as_millis() as u64)
    }

    /// On all keys, from the observations that are collected.
    pub(crate) fn list_all_findings(&self, is_final: bool) -> FindingList {
        self.list_findings(&ListOptions {
            key: None,
            is_final,
            exit_age_ms: self.get_exit_age_ms(is_final),
            faults: &self.list_fault_spans(),
        })
        .0
    }

    /// Also returns whether a further finding may follow soon.
    fn list_findings(&self, options: &ListOptions) -> (FindingList, bool) {
        let (mut list, has_undecided) =
            self.findings.inspector.lock().list_findings(options, get_unix_time_ms());
        // The nodes that still run reveal some of these to the inspector too.
        let other_count =
            self.state.lock().links.collected_counts.sum_other_counts(self.findings.inspector_id);
        list.unchecked_request_count = list.unchecked_request_count.max(other_count);
        list.unattributed_request_count = list.unattributed_request_count.max(other_count);
        // Each may have at least one.
        list.unchecked_request_count += self.findings.silent_gateway_count.load(Ordering::Relaxed) as u64;
        if let Some(sampler) = self.sampler.get() {
            for finding in &mut list.findings {
                let request = finding.key.as_deref().zip(finding.time_unix_ms);
                finding.test = request.and_then(|(key, unix_ms)| {
                    sampler.access_attribution(|log| log.find_test(key, unix_ms).map(str::to_owned))
                });
            }
        }
        (list, has_undecided)
    }

    /// The findings on each of `keys`, once none is undecided or `DECISION_TIMEOUT` has passed.
    pub(crate) async fn wait_for_findings(
        self: &Arc<Self>,
        keys: &[Option<&str>],
        is_final: bool,
    ) -> Vec<FindingList> {
        if is_final {
            self.record_event(wildgate_trace::Event::AppExit);
            let earlier_samples = self.findings.clock_samples.lock().clone();
            *self.findings.app_exit.lock() =
                Some(AppExit { time: Instant::now(), bounds_unix_ms: BTreeMap::new(), earlier_samples });
        }
        self.refresh_statuses().await;
        let deadline = Instant::now() + DECISION_TIMEOUT;
        loop {
            // A task of its own, so that a client that leaves cancels no inquiry.
            let inspecting = Arc::clone(self);
            let _ = tokio::spawn(async move { inspecting.inspect_nodes(true).await }).await;
            let faults = &self.list_fault_spans();
            let (lists, undecided): (Vec<_>, Vec<_>) = keys
                .iter()
                .map(|&key| {
                    self.list_findings(&ListOptions {
                        key,
                        is_final,
                        exit_age_ms: self.get_exit_age_ms(is_final),
                        faults,
                    })
                })
                .unzip();
            if !undecided.contains(&true) || Instant::now() >= deadline {
                return lists;
            }
            sleep(DECISION_INTERVAL).await;
        }
    }

    /// The findings of a network that stops. They are also kept next to its logs.
    pub(crate) async fn close_findings(&self) -> FindingList {
        if self.sampler.get().is_none() {
            return FindingList::default();
        }
        if tokio::time::timeout(STOP_TIMEOUT, self.inspect_nodes(true)).await.is_err() {
            self.findings.silent_gateway_count.fetch_max(1, Ordering::Relaxed);
        }
        let (data_dir, list) = (&self.environment.data_dir, self.list_all_findings(true));
        let file = FindingsFile { format_version: FINDINGS_FORMAT_VERSION, list: &list };
        let write_file = || -> anyhow::Result<()> {
            self.environment.lock.check_held()?;
            create_directories(&data_dir.get_observation_dir(), READABLE_DIRECTORY_MODE)?;
            let mut output = recreate_file(&data_dir.get_findings_path(), READABLE_FILE_MODE)?;
            Ok(output.write_all(&serde_json::to_vec_pretty(&file)?)?)
        };
        if let Err(error) = write_file() {
            tracing::warn!(%error, "cannot write {}", data_dir.get_findings_path().display());
        }
        list
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FindingQuery {
    key: Option<String>,
    #[serde(default, rename = "final")]
    is_final: bool,
}

pub(crate) async fn get_findings(
    State(supervisor): SupervisorExtractor,
    query: Result<Query<FindingQuery>, QueryRejection>,
) -> Result<Json<FindingList>, Problem> {
    let Query(FindingQuery { key, is_final }) =
        query.map_err(|rejection| Problem::new(StatusCode::BAD_REQUEST, rejection.body_text()))?;
    Ok(Json(supervisor.wait_for_findings(&[key.as_deref()], is_final).await.swap_remove(0)))
}

#[cfg(test)]
mod tests {
    use wildgate_findings::Attempt;
    use wildgate_types::{Height, ProducerId};

    use super::*;

    /// Without its step back by `step_ms`, the gateway's clock reads 100,000 ms at the exit.
    #[test]
    fn step_back_of_the_clock_moves_no_attempt_after_the_exit() {
        for (has_sample, step_ms, inquiry_delay_ms, start_unix_ms, is_after_exit) in [
            (false, 5_000, 10, 99_900, false),
            (true, 1_000, 3_000, 99_900, false),
            (true, 1_000, 3_000, 101_000, true),
            (true, 0, 3_000, 100_000, false),
            (true, 0, 3_000, 100_001, true),
            (false, 0, 3_000, 100_001, true),
        ] {
            let (node, sample_time) = (Peer::Producer(ProducerId(0)), Instant::now());
            let round_trip = sample_time..=sample_time + Duration::from_millis(400);
            let sample = has_sample.then_some((node, ClockSample { unix_ms: 99_200, round_trip }));
            let time = sample_time + Duration::from_secs(1);
            let mut exit = AppExit {
                time,
                bounds_unix_ms: BTreeMap::new(),
                earlier_samples: BTreeMap::from_iter(sample),
            };
            let attempt =
                Attempt { key_hash: None, start_unix_ms, end_unix_ms: start_unix_ms, end_height: Height(1) };
            let unix_ms = 100_000 - step_ms + inquiry_delay_ms;
            let answer = InquiryAnswer {
                unix_ms,
                clock_unix_ms: Some(unix_ms),
                observations: vec![(start_unix_ms, Observation::RetryLost { attempt, was_withheld: false })],
                ..InquiryAnswer::default()
            };
            assert_eq!(
                exit.add_answer(node, time + Duration::from_millis(inquiry_delay_ms), &answer),
                is_after_exit,
                "has_sample={has_sample}, step_ms={step_ms}, start_unix_ms={start_unix_ms}"
            );
        }
    }
}
