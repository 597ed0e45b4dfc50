//! Prepares this process to generate load.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rustix::process::{Pid, Resource, getrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::LoadOptions;

/// There are connections for every request to take this long.
const MIN_COVERED_LATENCY: Duration = Duration::from_millis(350);
const MIN_CONNECTION_LIMIT: usize = 500;

/// CPU indexes, written as for `taskset -c`: `0-3,8`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CoreList(pub Vec<usize>);

impl std::str::FromStr for CoreList {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut cores = Vec::new();
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            match (first.trim().parse::<usize>(), last.trim().parse()) {
                (Ok(first), Ok(last)) if first <= last && last < CpuSet::MAX_CPU => {
                    cores.extend(first..=last)
                }
                _ => return Err(format!("{range:?} is not a CPU index or an ascending range, as in 0-3,8")),
            }
        }
        Ok(Self(cores))
    }
}

/// Keeps the threads that this one creates off `network_cores`.
pub(crate) fn leave_cores(network_cores: &[usize]) -> Result<()> {
    let mut cores = sched_getaffinity(None)?;
    network_cores.iter().for_each(|core| cores.unset(*core));
    ensure!(cores.count() > 0, "--cores {network_cores:?} leaves no CPU for the load generator");
    Ok(sched_setaffinity(None, &cores)?)
}

/// Runs `action`, and the processes that it starts, on `cores`; if that is empty, on this thread's.
pub(crate) fn run_on_cores<T: Send>(cores: &[usize], action: impl FnOnce() -> T + Send) -> Result<T> {
    let run_action = || {
        if !cores.is_empty() {
            wildgate_node::pin_to_cores(cores)?;
        }
        Ok(action())
    };
    std::thread::scope(|scope| scope.spawn(run_action).join().expect("the action does not panic"))
}

/// `--cores` does not move a running network, whose figures would then pass for those of fewer cores.
pub(crate) fn check_network_cores(pids: &[u32], cores: &[usize]) -> Result<()> {
    for &pid in pids.iter().filter(|_| !cores.is_empty()) {
        // A fault may have killed the process.
        let Ok(allowed) = sched_getaffinity(Pid::from_raw(pid.cast_signed())) else { continue };
        if let Some(core) = (0..CpuSet::MAX_CPU).find(|core| allowed.is_set(*core) && !cores.contains(core)) {
            bail!(
                "--cores is {cores:?}, but pid {pid} of the running network may use core {core}; start it under `taskset`"
            );
        }
    }
    Ok(())
}

/// Also the limit on requests in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ConnectionLimit {
    pub connection_count: usize,
    /// The local addresses that the connections need.
    pub source_count: u8,
}

impl ConnectionLimit {
    /// Only the connections to IPv4's loopback can have several local addresses.
    pub fn for_load(options: &LoadOptions, is_ipv4_loopback: bool) -> Result<Self> {
        let latency = MIN_COVERED_LATENCY.max(2 * options.request_timeout.unwrap_or_default());
        let request_rate: f64 = options.list_series().iter().map(|series| series.get_request_rate()).sum();
        let client_count = options.get_client_count() as usize;
        let expected_count = client_count.max((request_rate * latency.as_secs_f64()) as usize);
        let max_source_count = if is_ipv4_loopback { 64 } else { 1 };
        let port_count = wildgate_node::process_limits::read_ephemeral_ports().len();
        let mut limit = Self::for_ports(expected_count, port_count, max_source_count);
        // Without descriptors, the generator's own connection failures would be measured as latency.
        let file_limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
        let descriptor_count = (file_limit / 4 * 3) as usize;
        ensure!(
            descriptor_count >= client_count + client_count.max(MIN_CONNECTION_LIMIT),
            "the hard limit on open files (ulimit -Hn) is {file_limit}, which is too low for {client_count} clients"
        );
        limit.connection_count = limit.connection_count.min(descriptor_count);
        Ok(limit)
    }

    /// Linux gives `connect` the even ephemeral ports first. Once those are taken, each call scans them all.
    fn for_ports(expected_count: usize, port_count: usize, max_source_count: usize) -> Self {
        let count_per_source = (port_count / 2 * 9 / 10).max(1);
        let source_count = expected_count.div_ceil(count_per_source).min(max_source_count);
        Self { connection_count: source_count * count_per_source, source_count: source_count as u8 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn action_runs_on_the_given_cores_only() {
        let allowed = sched_getaffinity(None).unwrap();
        let core = (0..CpuSet::MAX_CPU).find(|core| allowed.is_set(*core)).unwrap();
        let inner = run_on_cores(&[core], || sched_getaffinity(None).unwrap()).unwrap();
        assert!(inner.count() == 1 && inner.is_set(core));
        assert_eq!(sched_getaffinity(None).unwrap(), allowed);
    }

    #[test]
    fn running_network_must_be_within_the_stated_cores() {
        let (pids, all_cores) = ([std::process::id()], Vec::from_iter(0..CpuSet::MAX_CPU));
        check_network_cores(&pids, &[]).unwrap();
        check_network_cores(&pids, &all_cores).unwrap();
        assert!(check_network_cores(&pids, &[CpuSet::MAX_CPU - 1]).is_err());
    }

    #[test]
    fn connections_stay_within_the_even_ports_of_each_source() {
        for (expected_count, max_source_count, source_count) in
            [(1, 64, 1), (7_000, 64, 1), (17_500, 64, 3), (17_500, 1, 1)]
        {
            let expected =
                ConnectionLimit { connection_count: 7_372 * usize::from(source_count), source_count };
            assert_eq!(ConnectionLimit::for_ports(expected_count, 16_384, max_source_count), expected);
        }
    }

    #[test]
    fn parses_core_lists() {
        assert_eq!("0-2, 8".parse(), Ok(CoreList(vec![0, 1, 2, 8])));
        for text in ["", "3-1", "a", "0-99999999"] {
            assert!(text.parse::<CoreList>().is_err(), "{text}");
        }
    }
}
