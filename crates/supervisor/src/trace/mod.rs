//! Collects the trace of the app's requests. `journal/trace-recording.md` has the reasons.
//!
//! Each supervisor drains its nodes' buffers (`machine`). The coordinator reads every machine's entries by offset and
//! converts their times (`source`), merges them (`collected`), and keeps the latest on disk (`store`).

mod collected;
mod machine;
mod routes;
mod source;
mod store;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use wildgate_control::Role;
use wildgate_control::lock::DirectoryLock;
use wildgate_control::settings::Settings;
use wildgate_directory::data_dir::DataDir;
use wildgate_findings::{Checker, HistoryStorage};
use wildgate_node::heap::trim_heap;
use wildgate_node::tracer::get_monotonic_time_us;
use wildgate_node::{ThreadPriority, get_unix_time_ms, run_at_priority};
use wildgate_scenario::{Effect, FaultRecord};
use wildgate_trace::{Event, FaultEffect, FaultId, Node};

use self::collected::{CollectedTrace, MachineLayout, MachinePage};
use self::machine::PageQuery;
pub(crate) use self::machine::{MachineTrace, ProcessTrace};
pub(crate) use self::routes::{MACHINE_TRACE_PATH, get_machine_trace, get_trace};
use self::store::TraceStore;
pub(crate) use self::store::remove_trace_files;
use crate::Supervisor;

const DRAIN_INTERVAL: Duration = Duration::from_millis(250);
/// The coordinator of several machines collects at every so many drains.
const REMOTE_COLLECTION_PERIOD: u64 = 4;
/// Lengthens that period in a large network, to the rate of the controller's heartbeats.
const MAX_MACHINES_PER_DRAIN: u64 = 50;
/// After so many drains, the heap returns the pages that the checker has needed for a backlog or an outage.
const TRIM_PERIOD: u64 = 40;
/// After this time, a collection goes on without a machine. It waits `SILENT_MACHINE_TIMEOUT` for one that was silent.
const MACHINE_TIMEOUT: Duration = Duration::from_secs(2);
const SILENT_MACHINE_TIMEOUT: Duration = Duration::from_millis(100);
/// A request for a page stays open across collections for this long.
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// A page of this size that arrives below this rate has shared a slow link with a gateway's batches.
const MIN_PACED_PAGE_BYTES: usize = 32 << 10;
const SLOW_LINK_BYTES_PER_S: f64 = 500e3;
/// The next request then waits for this many times the page's transfer, so that the batches come first.
const PAUSE_PER_TRANSFER_TIME: u32 = 7;
/// The machine's requests are unchecked meanwhile.
const MAX_PAUSE: Duration = Duration::from_secs(20);

/// The ids and scopes of old draws take at most `retain` divided by this. If that is below `MIN_HISTORY_BYTES`, they take
/// that much memory instead.
const HISTORY_SHARE_DIVISOR: u64 = 32;
const MIN_HISTORY_BYTES: u64 = 32 << 20;

/// Pages of this size are checked at a follower's priority, so that they delay no gateway and no leader. Smaller ones
/// take microseconds. Larger ones are a backlog, which must not grow until a node's buffer drops entries.
const LOW_PRIORITY_BYTES: Range<usize> = 32 << 10..2 << 20;

fn compute_pause(byte_count: usize, transfer_time: Duration) -> Duration {
    let is_slow = byte_count >= MIN_PACED_PAGE_BYTES
        && transfer_time.as_secs_f64() * SLOW_LINK_BYTES_PER_S > byte_count as f64;
    if is_slow { MAX_PAUSE.min(transfer_time * PAUSE_PER_TRANSFER_TIME) } else { Duration::ZERO }
}

#[derive(Default)]
struct PageRequest {
    /// Returns the page, and the next `start_time`.
    task: Option<JoinHandle<Option<(MachinePage, Instant)>>>,
    /// No request is sent before it.
    start_time: Option<Instant>,
    is_silent: bool,
}

#[derive(Default)]
struct CollectionState {
    /// By machine.
    requests: Vec<PageRequest>,
    /// The faults whose start is in the trace, and whether their end is.
    traced_faults: BTreeMap<FaultId, bool>,
}

pub(crate) struct TraceCollector {
    pub collected: Arc<Mutex<CollectedTrace>>,
    /// Held during a collection. A task that locks `collected` should hold it, so as not to block the runtime.
    state: tokio::sync::Mutex<CollectionState>,
    /// Those of `record_event` since the last collection, with their times.
    events: Mutex<Vec<(u64, Event)>>,
}

impl TraceCollector {
    pub fn new(settings: &Settings, data_dir: &DataDir, lock: &'static DirectoryLock) -> Self {
        let (scenario, machine_count) = (&settings.scenario, settings.placement.hosts.len());
        let checker = Checker::new(scenario.findings.clone(), scenario.get_fault_limit());
        let history_bytes = scenario.get_retain_share(HISTORY_SHARE_DIVISOR);
        let has_files = history_bytes.is_none_or(|byte_count| byte_count >= MIN_HISTORY_BYTES);
        let checker = checker.with_history_storage(HistoryStorage {
            directory: has_files.then(|| data_dir.get_log_dir()),
            max_bytes: history_bytes.map(|byte_count| byte_count.max(MIN_HISTORY_BYTES)),
        });
        let max_bytes =
            scenario.get_retain_share(wildgate_scenario::SEGMENT_SHARE_DIVISOR).unwrap_or(u64::MAX);
        let store = TraceStore::new(
            data_dir.get_trace_dir(),
            scenario.findings.trace_limit.as_u64().min(max_bytes),
            || lock.check_held().is_ok(),
        );
        let requests = std::iter::repeat_with(PageRequest::default).take(machine_count).collect();
        Self {
            collected: Arc::new(CollectedTrace::new(checker, store, machine_count).into()),
            state: CollectionState { requests, ..CollectionState::default() }.into(),
            events: Mutex::default(),
        }
    }

    /// Calls `read_trace` between two collections.
    pub async fn access_trace<Output>(&self, read_trace: impl FnOnce() -> Output) -> Output {
        let _state = self.state.lock().await;
        read_trace()
    }
}

impl PageRequest {
    /// `fetch` returns a page, and the pause after it.
    fn start_fetch(&mut self, fetch: impl Future<Output = Option<(MachinePage, Duration)>> + Send + 'static) {
        let start_time = self.start_time.take().filter(|time| *time > Instant::now());
        self.task = Some(tokio::spawn(async move {
            if let Some(time) = start_time {
                sleep_until(time).await;
            }
            fetch.await.map(|(page, pause)| (page, Instant::now() + pause))
        }));
    }

    async fn wait_for_page(&mut self) -> Option<MachinePage> {
        let duration = if self.is_silent { SILENT_MACHINE_TIMEOUT } else { MACHINE_TIMEOUT };
        let result = timeout(duration, self.task.as_mut()?).await;
        self.task.take_if(|_| result.is_ok());
        let (page, start_time) = result.ok().and_then(|result| result.ok().flatten()).unzip();
        (self.is_silent, self.start_time) = (page.is_none(), start_time);
        page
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

impl Supervisor {
    /// Never returns.
    pub(crate) async fn collect_periodically(&self) -> anyhow::Result<()> {
        let machine_count = self.get_settings().placement.hosts.len() as u64;
        let period = REMOTE_COLLECTION_PERIOD.max(machine_count / MAX_MACHINES_PER_DRAIN);
        for drain_index in 1_u64.. {
            sleep(DRAIN_INTERVAL).await;
            if !self.get_settings().is_spread() || drain_index.is_multiple_of(period) {
                self.collect_trace().await;
            } else {
                self.environment.trace.drain_buffers();
            }
            if drain_index.is_multiple_of(TRIM_PERIOD) {
                tokio::task::spawn_blocking(trim_heap);
            }
        }
        Ok(())
    }

    /// The coordinator consumes what the nodes have recorded before the call. It is cancel-safe.
    /// Returns whether this machine is the coordinator.
    pub(crate) async fn collect_trace(&self) -> bool {
        let state = &mut *self.trace.state.lock().await;
        if !self.is_controller() {
            self.environment.trace.drain_buffers();
            return false;
        }
        self.trace_faults(&mut state.traced_faults);
        for (time_us, event) in std::mem::take(&mut *self.trace.events.lock()) {
            self.trace.collected.lock().add_event(time_us, Node::Supervisor, event);
        }
        let end_us = get_monotonic_time_us();
        while self.trace.collected.lock().watermark_us < end_us {
            self.collect_pages(&mut state.requests, end_us).await;
        }
        // The other machines learn of a finding before a user does, in case this one is lost.
        if self.get_settings().is_spread() && self.trace.collected.lock().update_finding_count() {
            self.collect_pages(&mut state.requests, u64::MAX).await;
        }
        let (mut state, collected) = (self.state.lock(), self.trace.collected.lock());
        for record in state.fault_log.iter_mut() {
            let selection_count = collected.selection_counts.get(&record.id).copied().unwrap_or_default();
            record.request_count = record.request_count.map(|count| count.max(selection_count));
        }
        true
    }

    /// Consumes one page of each machine whose watermark is before `end_us`.
    async fn collect_pages(&self, requests: &mut [PageRequest], end_us: u64) {
        let (own_machine, trace) = (self.get_settings().machine, self.environment.trace.clone());
        let coordinator_id = trace.instance_id;
        let create_query = move |collected: &CollectedTrace, machine: usize| {
            let source = Some(&collected.sources[machine]).filter(|source| source.watermark_us < end_us)?;
            Some(PageQuery {
                instance_id: source.instance_id,
                offset: source.offset,
                coordinator_id,
                finding_count: collected.finding_count,
            })
        };
        for (machine, request) in requests.iter_mut().enumerate() {
            if machine != own_machine && request.task.is_none() {
                let query = create_query(&self.trace.collected.lock(), machine);
                query.into_iter().for_each(|query| request.start_fetch(self.fetch_page(machine, &query)));
            }
        }
        let pages = join_all(requests.iter_mut().map(PageRequest::wait_for_page)).await;
        let gateways = self.get_settings().scenario.list_identities(Role::Gateway);
        let find_machine = |gateway| self.addresses.get_machine(gateway, &self.state.lock().plan.lasting);
        let layout = MachineLayout {
            is_silent: requests.iter().map(|request| request.is_silent).collect(),
            gateway_machines: gateways.map(find_machine).collect(),
        };
        let collected = self.trace.collected.clone();
        // Under load this takes milliseconds, and it writes to the disk.
        let add_pages = move || {
            let collected = &mut *collected.lock();
            let page = create_query(collected, own_machine).map(|query| trace.read_page(&query));
            let own_page = page.map(|page| MachinePage { machine: own_machine, page, round_trip_us: None });
            let mut pages = Some(Vec::from_iter(pages.into_iter().flatten().chain(own_page)));
            let byte_count = pages.iter().flatten().map(|page| page.page.bytes.len()).sum();
            let mut check_pages = || pages.take().map(|pages| collected.add_pages(pages, &layout));
            if LOW_PRIORITY_BYTES.contains(&byte_count) {
                let _ = run_at_priority("trace-checker", ThreadPriority::Follower, &mut check_pages);
            }
            // Also if no thread could be started.
            check_pages();
        };
        tokio::task::spawn_blocking(add_pages).await.expect("the runtime outlives its tasks");
    }

    fn fetch_page(
        &self,
        machine: usize,
        query: &PageQuery,
    ) -> impl Future<Output = Option<(MachinePage, Duration)>> + use<> {
        let client = self.state.lock().links.get_client(machine).unwrap_or_else(|| self.http.clone());
        let request = client.post(self.addresses.get_control_url(machine) + MACHINE_TRACE_PATH);
        let request =
            request.bearer_auth(&self.get_settings().control_token).json(query).timeout(PAGE_TIMEOUT);
        async move {
            let send_us = get_monotonic_time_us();
            let response = request.send().await.ok()?.error_for_status().ok()?;
            let round_trip_us = Some(send_us..=get_monotonic_time_us());
            let (start_time, bytes) = (Instant::now(), response.bytes().await.ok()?);
            let pause = compute_pause(bytes.len(), start_time.elapsed());
            let page = machine::TracePage::decode_compressed(&bytes).ok()?;
            Some((MachinePage { machine, page, round_trip_us }, pause))
        }
    }

    fn trace_faults(&self, traced_faults: &mut BTreeMap<FaultId, bool>) {
        let fault_limit = self.get_settings().scenario.get_fault_limit().into();
        let (now_us, now_unix_ms) = (get_monotonic_time_us(), get_unix_time_ms());
        let (state, mut collected) = (self.state.lock(), self.trace.collected.lock());
        let mut add_event = |unix_ms: u64, event| {
            let time_us = now_us.saturating_sub(now_unix_ms.saturating_sub(unix_ms) * 1_000);
            collected.add_event(time_us, Node::Supervisor, event);
        };
        let previous_faults = std::mem::take(traced_faults);
        for record in &state.fault_log {
            let (fault, was_ended) = (record.id, previous_faults.get(&record.id));
            if was_ended.is_none() {
                let (description, effect) = (record.to_string(), classify_fault(record, fault_limit));
                add_event(record.start_unix_ms, Event::FaultStart { fault, description, effect });
            }
            if let Some(end_unix_ms) = record.end_unix_ms.filter(|_| was_ended != Some(&true)) {
                add_event(end_unix_ms.max(record.start_unix_ms), Event::FaultEnd { fault });
            }
            traced_faults.insert(fault, record.end_unix_ms.is_some());
        }
    }

    /// For an event that the coordinator learns of through its control API.
    pub(crate) fn record_event(&self, event: Event) {
        self.trace.events.lock().push((get_monotonic_time_us(), event));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_page_on_a_slow_link_causes_a_pause() {
        let second = Duration::from_secs(1);
        assert_eq!(compute_pause(200_000, second), 7 * second);
        assert_eq!(compute_pause(800_000, second), Duration::ZERO);
        assert_eq!(compute_pause(1_000, second), Duration::ZERO);
        assert_eq!(compute_pause(200_000, PAGE_TIMEOUT), MAX_PAUSE);
    }

    #[tokio::test(start_paused = true)]
    async fn pause_delays_the_next_request_and_not_its_own_page() {
        let (mut request, start_time, mut times_s) = (PageRequest::default(), Instant::now(), Vec::new());
        for pause_s in [7, 0, 0] {
            let page = MachinePage { machine: 1, page: machine::TracePage::default(), round_trip_us: None };
            request.start_fetch(async move { Some((page, Duration::from_secs(pause_s))) });
            while request.wait_for_page().await.is_none() {}
            times_s.push(start_time.elapsed().as_secs());
        }
        assert_eq!(times_s, [0, 7, 7]);
    }
}
