//! Measures the CPU time, memory and disk of the network's processes on this machine.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use procfs::ProcResult;
use procfs::process::Process;
use serde::Serialize;
use wildgate_control::NetworkDescriptor;

const BYTES_PER_MIB: f64 = (1 << 20) as f64;
/// Reading a PSS walks the process's page tables under its memory lock. The samples in between take the private
/// memory from the kernel's counters, and the shared memory from the last such reading.
const SAMPLES_PER_PSS_READING: usize = 15;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CpuUsage {
    pub elapsed_s: f64,
    pub total_s: f64,
    pub validators_s: f64,
    pub gateways_s: f64,
    pub generator_s: f64,
}

impl CpuUsage {
    pub fn subtract_earlier(self, earlier: Self) -> Self {
        Self {
            elapsed_s: self.elapsed_s - earlier.elapsed_s,
            total_s: self.total_s - earlier.total_s,
            validators_s: self.validators_s - earlier.validators_s,
            gateways_s: self.gateways_s - earlier.gateways_s,
            generator_s: self.generator_s - earlier.generator_s,
        }
    }
}

/// Proportional set sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct MemoryUsage {
    pub total_mib: f64,
    pub gateways_mib: f64,
}

/// The mean of the samples in each `window` that starts within `duration`. One without a sample gets the
/// previous sample.
fn average_windows(
    samples: &[(Duration, MemoryUsage)],
    window: Duration,
    duration: Duration,
) -> Vec<MemoryUsage> {
    let average_window = |index| {
        let [start, end] =
            [index, index + 1].map(|index| samples.partition_point(|(time, _)| *time < window * index));
        let start = start.min(end.saturating_sub(1));
        let compute_mean = |get_mib: fn(&MemoryUsage) -> f64| {
            samples[start..end]
                .iter()
                .fold(0.0, |mean, (_, usage)| mean + get_mib(usage) / (end - start) as f64)
        };
        MemoryUsage {
            total_mib: compute_mean(|usage| usage.total_mib),
            gateways_mib: compute_mean(|usage| usage.gateways_mib),
        }
    };
    (0..duration.div_duration_f64(window).ceil() as u32).map(average_window).collect()
}

struct ProcessSample {
    cpu_s: f64,
    /// The whole CPU time of the children that have exited.
    reaped_cpu_s: f64,
    private_bytes: u64,
}

fn sample_process(process: &Process) -> ProcResult<ProcessSample> {
    let (stat, memory) = (process.stat()?, process.statm()?);
    let ticks_per_s = procfs::ticks_per_second() as f64;
    Ok(ProcessSample {
        cpu_s: (stat.utime + stat.stime) as f64 / ticks_per_s,
        reaped_cpu_s: (stat.cutime + stat.cstime) as f64 / ticks_per_s,
        private_bytes: memory.resident.saturating_sub(memory.shared) * procfs::page_size(),
    })
}

#[derive(Default)]
struct MonitoredProcess {
    cpu_s: f64,
    /// The PSS of its mapped files, which are mostly the executable.
    shared_bytes: Option<u64>,
}

impl MonitoredProcess {
    /// Returns the sample, the CPU time since the previous one, and the PSS in bytes.
    fn update_sample(&mut self, pid: u32, measures_pss: bool) -> ProcResult<(ProcessSample, f64, u64)> {
        let process = Process::new(pid.cast_signed())?;
        let sample = sample_process(&process)?;
        if measures_pss || self.shared_bytes.is_none() {
            let maps = match process.smaps_rollup() {
                // gVisor has no such file, so the mapped files are not counted there.
                Err(procfs::ProcError::NotFound(_)) => Vec::new(),
                result => result?.memory_map_rollup.0,
            };
            let sum_field = |name| maps.iter().filter_map(|map| map.extension.map.get(name)).sum::<u64>();
            self.shared_bytes = Some(sum_field("Pss").saturating_sub(sum_field("Anonymous")));
        }
        let increase_s = sample.cpu_s - std::mem::replace(&mut self.cpu_s, sample.cpu_s);
        let pss_bytes = sample.private_bytes + self.shared_bytes.unwrap_or(0);
        Ok((sample, increase_s, pss_bytes))
    }
}

/// Allocated blocks, as `du` counts them.
pub(crate) fn measure_disk_mib(data_dir: &Path) -> f64 {
    let entries = walkdir::WalkDir::new(data_dir).into_iter().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.blocks() * 512).sum::<u64>()
        as f64
        / BYTES_PER_MIB
}

pub(crate) struct ResourceMonitor {
    data_dir: PathBuf,
    start_time: Instant,
    /// A process that a fault has killed keeps its last sample.
    processes: BTreeMap<u32, MonitoredProcess>,
    usage: CpuUsage,
    /// With the time since `start_time`.
    memory_samples: Vec<(Duration, MemoryUsage)>,
}

impl ResourceMonitor {
    pub fn new(data_dir: &Path) -> Self {
        Self {
            data_dir: data_dir.to_owned(),
            start_time: Instant::now(),
            processes: BTreeMap::new(),
            usage: CpuUsage::default(),
            memory_samples: Vec::new(),
        }
    }

    pub fn find_peak_memory_mib(&self) -> f64 {
        self.memory_samples.iter().map(|(_, usage)| usage.total_mib).fold(0.0, f64::max)
    }

    pub fn average_memory(&self, window: Duration, duration: Duration) -> Vec<MemoryUsage> {
        average_windows(&self.memory_samples, window, duration)
    }

    /// Records the memory, and returns the CPU time since the processes started.
    pub fn sample_processes(&mut self) -> Result<CpuUsage> {
        let descriptor = NetworkDescriptor::read_from(&self.data_dir)?;
        let (mut memory, mut present_total_s) = (MemoryUsage::default(), 0.0);
        // The second sample is the first under load.
        let measures_pss = self.memory_samples.len() % SAMPLES_PER_PSS_READING == 1;
        for pid in descriptor.list_pids() {
            let (sample, increase_s, pss_bytes) =
                match self.processes.entry(pid).or_default().update_sample(pid, measures_pss) {
                    // A fault may have killed a node. Any other gap would be reported as zero usage.
                    Err(_) if descriptor.supervisor_pid != Some(pid) => continue,
                    result => result.with_context(|| format!("cannot measure the supervisor, pid {pid}"))?,
                };
            // 1 for a process of that role, and otherwise 0.
            let [validator_share, gateway_share] = [&descriptor.validators, &descriptor.gateways]
                .map(|nodes| f64::from(nodes.iter().any(|node| node.pid == Some(pid))));
            self.usage.total_s += increase_s;
            self.usage.validators_s += validator_share * increase_s;
            self.usage.gateways_s += gateway_share * increase_s;
            present_total_s += sample.cpu_s + sample.reaped_cpu_s;
            let pss_mib = pss_bytes as f64 / BYTES_PER_MIB;
            memory.total_mib += pss_mib;
            memory.gateways_mib += gateway_share * pss_mib;
        }
        // Both are lower bounds: the first lacks what killed nodes used after their last sample, and
        // the second a node that is exiting.
        self.usage.total_s = self.usage.total_s.max(present_total_s);
        self.usage.generator_s = sample_process(&Process::myself()?)?.cpu_s;
        self.usage.elapsed_s = self.start_time.elapsed().as_secs_f64();
        self.memory_samples.push((self.start_time.elapsed(), memory));
        Ok(self.usage)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn create_monitor(data_dir: &Path, supervisor_pid: u32) -> ResourceMonitor {
        let descriptor = json!({
            "format_version": 1, "network_id": "0".repeat(64), "seed": 0, "beacon_lag": 4,
            "supervisor_pid": supervisor_pid, "control_url": "", "control_token": "", "dashboard_url": "",
            "gateway_url": "", "gateways": [], "validators": [], "operators": [], "machines": [],
        });
        std::fs::write(data_dir.join("network.json"), descriptor.to_string()).unwrap();
        ResourceMonitor::new(data_dir)
    }

    #[test]
    fn process_that_exits_between_samples_is_counted() {
        let data_dir = tempfile::tempdir().unwrap();
        let mut monitor = create_monitor(data_dir.path(), std::process::id());
        let start = monitor.sample_processes().unwrap();
        // The kernel ends the loop after 1 s of CPU time.
        std::process::Command::new("sh").args(["-c", "ulimit -t 1; while :; do :; done"]).status().unwrap();
        let usage = monitor.sample_processes().unwrap().subtract_earlier(start);
        assert!(usage.total_s - usage.generator_s > 0.5, "{usage:?}");
        assert!(monitor.find_peak_memory_mib() > 0.0);
    }

    #[test]
    fn each_window_gets_the_mean_of_its_own_samples() {
        let create_usage = |total_mib| MemoryUsage { total_mib, gateways_mib: total_mib / 2.0 };
        let samples = [(0, 2.0), (9, 4.0), (20, 8.0), (31, 99.0)]
            .map(|(time_s, mib)| (Duration::from_secs(time_s), create_usage(mib)));
        let means = average_windows(&samples, Duration::from_secs(10), Duration::from_secs(25));
        assert_eq!(means, [3.0, 4.0, 8.0].map(create_usage));
    }

    #[test]
    fn unreadable_supervisor_is_an_error_and_not_zero_usage() {
        let data_dir = tempfile::tempdir().unwrap();
        let error = create_monitor(data_dir.path(), i32::MAX as u32).sample_processes().unwrap_err();
        assert!(error.to_string().contains("cannot measure the supervisor"), "{error}");
    }
}
