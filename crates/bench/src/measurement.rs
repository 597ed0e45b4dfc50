//! Observes the network while the load runs, and shows progress.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep_until};
use wildgate_control::{NetworkState, NodeState, Timeline};
use wildgate_node::get_unix_time_ms;
use wildgate_scenario::Fault;
use wildgate_sdk::{Client, Network};
use wildgate_types::{Height, Position};

use crate::load::Load;
use crate::readers::{ReaderSummary, Readers};
use crate::resources::{CpuUsage, MemoryUsage, ResourceMonitor, measure_disk_mib};
use crate::schedule::offer_load;

const SAMPLE_PERIOD: Duration = Duration::from_secs(2);
const SAMPLES_PER_PROGRESS_LINE: u32 = 3;

/// What changed between the start of the load and its last receipt.
pub(crate) struct Measurement {
    pub cpu: CpuUsage,
    /// Up to the end of the schedule only. The wait for a few late receipts would lower the average.
    pub scheduled_cpu: CpuUsage,
    pub memory_mib: f64,
    pub window_memory: Vec<MemoryUsage>,
    pub disk_mib: f64,
    pub heights: (Height, Height),
    pub timeline: Timeline,
    pub load_unix_ms: Range<u64>,
    pub readers: Option<ReaderSummary>,
    start_state: NetworkState,
    pub end_state: NetworkState,
}

/// Progress is optional, so a closed standard error does not end the run.
pub(crate) fn print_progress(text: impl std::fmt::Display) {
    let _ = writeln!(std::io::stderr(), "{text}");
}

/// No fault selects its reads, and they resolve no write of an app on the same network.
pub(crate) fn create_internal_client(network: &Network) -> Client {
    network.get_client().clone().with_internal_reads()
}

pub(crate) async fn measure_load(network: &Network, load: &Arc<Load>) -> Result<Measurement> {
    let (client, mut monitor) =
        (create_internal_client(network), ResourceMonitor::new(network.get_data_dir()));
    let start_state = network.get_control().get_state().await?;
    let status = client.get_status().await?;
    let start_height = status.committed_height;
    let urls: Vec<_> = network.get_descriptor().validators.iter().map(|node| node.url.as_str()).collect();
    let start_readers = || Readers::start(&urls, load, Position(status.record_count), start_height);
    let readers = load.options.readers.then(start_readers).transpose()?;
    let (start_cpu, mut scheduled_cpu) = (monitor.sample_processes()?, None);
    let start_unix_ms = get_unix_time_ms();
    tokio::select! {
        result = offer_load(load) => result?,
        result = sample_periodically(&mut monitor, load, &mut scheduled_cpu) => result?,
    }
    let load_unix_ms = start_unix_ms..get_unix_time_ms();
    let readers = readers.map(Readers::stop_readers);
    let end_cpu = monitor.sample_processes()?;
    let end_height = client.get_status().await?.committed_height;
    Ok(Measurement {
        cpu: end_cpu.subtract_earlier(start_cpu),
        scheduled_cpu: scheduled_cpu.unwrap_or(end_cpu).subtract_earlier(start_cpu),
        memory_mib: monitor.find_peak_memory_mib(),
        window_memory: monitor.average_memory(load.options.get_window(), load.options.duration),
        disk_mib: measure_disk_mib(network.get_data_dir()),
        heights: (start_height, end_height),
        timeline: network.get_control().get_timeline().await?,
        load_unix_ms,
        readers,
        start_state,
        end_state: network.get_control().get_state().await?,
    })
}

/// Returns only on an error.
async fn sample_periodically(
    monitor: &mut ResourceMonitor,
    load: &Load,
    scheduled_cpu: &mut Option<CpuUsage>,
) -> Result<()> {
    let start_time = Instant::now();
    let schedule_end = start_time + load.options.duration;
    for sample_count in 1.. {
        let sample_time = start_time + SAMPLE_PERIOD * sample_count;
        if scheduled_cpu.is_none() && schedule_end <= sample_time {
            sleep_until(schedule_end).await;
            *scheduled_cpu = Some(block_in_place(|| monitor.sample_processes())?);
        }
        sleep_until(sample_time).await;
        block_in_place(|| monitor.sample_processes())?;
        if sample_count % SAMPLES_PER_PROGRESS_LINE == 0 {
            let (latency, in_flight_count) = {
                let statistics = load.statistics.lock();
                (statistics.total.summarize_samples(), statistics.in_flight_count)
            };
            print_progress(format_args!(
                "{:>4} s: {} records saved, p99 {:.0} ms, {in_flight_count} requests in flight, {:.0} MiB",
                start_time.elapsed().as_secs(),
                latency.count - latency.missing_count,
                latency.p99_ms,
                monitor.find_peak_memory_mib(),
            ));
        }
    }
    Ok(())
}

impl Measurement {
    /// A fault that started after the last receipt can still have delayed a draw.
    pub fn add_later_faults(&mut self, later: Timeline) {
        // The earlier entries have the reasons from before the heal.
        let is_unfired = |fault: &Fault| later.unfired_faults.iter().any(|unfired| unfired.fault == *fault);
        self.timeline.unfired_faults.retain(|unfired| is_unfired(&unfired.fault));
        self.timeline.faults = later.faults;
    }

    /// The validators that have been hostile at any time.
    pub fn list_hostile_validators(&self) -> BTreeSet<u16> {
        let is_hostile = |node: &&NodeState| !node.past_behaviors.is_empty();
        self.end_state.validators.iter().filter(is_hostile).map(|node| node.index).collect()
    }

    /// The increase of each validator counter, summed over the validators.
    pub fn sum_counters(&self) -> BTreeMap<String, u64> {
        let mut sums = BTreeMap::new();
        for (end, start) in self.end_state.validators.iter().zip(&self.start_state.validators) {
            for (name, count) in &end.report.counters {
                let start_count = start.report.counters.get(name).copied().unwrap_or(0);
                *sums.entry(name.clone()).or_default() += count.saturating_sub(start_count);
            }
        }
        sums
    }
}
