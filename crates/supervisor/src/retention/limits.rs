//! Bounds what the floor does not: the text logs, and the growth while the floor cannot move.

use std::convert::Infallible;
use std::fs::File;
use std::io::Write as _;
use std::os::unix::fs::FileExt as _;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::task::spawn_blocking;
use wildgate_node::run_at_low_priority;
use wildgate_types::Height;

use super::plan::BacklogLimit;
use super::usage::measure_files;
use super::{BACKLOG_CAUSE, INTERVAL_PER_MEASUREMENT_TIME, MAX_POLL_INTERVAL};
use crate::Supervisor;

const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// All text logs together get this share of the size.
const LOG_DIVISOR: u64 = 16;
const MIN_LOG_BYTES: u64 = 256 << 10;

/// Keeps the last lines, up to half of `max_bytes`. The process appends meanwhile, so the lines of that moment can be lost.
fn shorten_log(path: &Path, max_bytes: u64) -> std::io::Result<()> {
    let size = path.metadata().map_or(0, |metadata| metadata.len());
    if size <= max_bytes {
        return Ok(());
    }
    let (mut file, mut tail) =
        (File::options().read(true).append(true).open(path)?, vec![0; max_bytes as usize / 2]);
    file.read_exact_at(&mut tail, size - max_bytes / 2)?;
    file.set_len(0)?;
    file.write_all(tail.splitn(2, |&byte| byte == b'\n').last().unwrap_or_default())
}

impl Supervisor {
    /// It runs beside the removal, whose audit may take long.
    pub(super) async fn limit_growth(&self, limit_bytes: u64) -> Infallible {
        let mut backlog_limit = BacklogLimit::new(limit_bytes);
        loop {
            let start_time = Instant::now();
            for result in
                [self.update_admission(&mut backlog_limit).await, self.shorten_logs(limit_bytes).await]
            {
                if let Err(error) = result {
                    tracing::warn!("{error:#}");
                }
            }
            let interval = start_time.elapsed() * INTERVAL_PER_MEASUREMENT_TIME;
            tokio::time::sleep(interval.clamp(MIN_INTERVAL, MAX_POLL_INTERVAL)).await;
        }
    }

    async fn shorten_logs(&self, limit_bytes: u64) -> Result<()> {
        let data_dir = &self.environment.data_dir;
        let node_paths =
            self.get_settings().scenario.list_processes().map(|node| data_dir.get_log_path(node));
        let paths: Vec<_> = node_paths.chain([data_dir.get_supervisor_log_path()]).collect();
        let max_bytes = (limit_bytes / LOG_DIVISOR / paths.len() as u64).max(MIN_LOG_BYTES);
        let shorten_all = move || {
            paths.iter().try_for_each(|path| {
                shorten_log(path, max_bytes).with_context(|| format!("cannot shorten {}", path.display()))
            })
        };
        spawn_blocking(shorten_all).await?
    }

    async fn update_admission(&self, limit: &mut BacklogLimit) -> Result<()> {
        let retention = self.state.lock().retention.retention;
        let (data_dir, scenario) = (self.environment.data_dir.clone(), self.get_settings().scenario.clone());
        let measure = move || measure_files(&data_dir, &scenario, Height(retention.first_height.0 - 1));
        let files = spawn_blocking(|| run_at_low_priority(measure)).await??;
        if files.count_all_bytes() > limit.retain_bytes {
            self.state.lock().retention.excess_cause.get_or_insert_with(|| BACKLOG_CAUSE.to_owned());
        }
        let backlog_bytes = files.count_removable_bytes(self.get_settings().get_quorum());
        let is_full = limit.record_backlog(backlog_bytes, self.state.lock().retention.has_failed_audit);
        if is_full == retention.is_full {
            return Ok(());
        }
        tracing::warn!("the gateways {} new writes", if is_full { "refuse" } else { "again admit" });
        self.state.lock().retention.retention.is_full = is_full;
        self.send_directives()
    }
}
