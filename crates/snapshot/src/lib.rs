//! Moves a chain between a snapshot file and the logs of nodes.
//!
//! The invariant: a launch drops no block, and starts no copy that it cannot prove complete. So a launch only checks
//! the logs that it finds (`stored_logs`). Every other start is a restore into a new directory, from a file
//! (`file_chain`) or from another directory's logs (`directory_chain`), after which all validators have one state.

mod archived_keys;
mod archived_records;
mod chain;
mod directory_chain;
mod file_chain;
mod leaked_rounds;
mod log_coverage;
mod log_summary;
mod log_writer;
mod node_log;
mod restore;
mod segment_check;
mod stored_floor;
mod stored_logs;

pub use archived_records::{ArchivedRecords, count_budgeted_copies, repair_archive};
pub use chain::FullBlock;
pub use file_chain::write_snapshot;
pub use leaked_rounds::{lacks_round_files, list_drawn_rounds, store_drawn_rounds};
pub use log_coverage::LogCoverage;
pub use log_summary::{
    LogPosition, LogSummary, read_committed_hashes, read_first_log_commit, read_intact_coverage,
    summarize_logs,
};
pub use restore::{init_from_snapshot, restore_machines, restore_network};
pub use stored_floor::prepare_floor;
pub use stored_logs::{check_copy, check_resume};

/// Runs `operation` on threads that end with it. Those of the global pool would stay in a supervisor.
fn run_in_thread_pool<T: Send>(operation: impl FnOnce() -> anyhow::Result<T> + Send) -> anyhow::Result<T> {
    const THREAD_COUNT: usize = 4;
    rayon::ThreadPoolBuilder::new().num_threads(THREAD_COUNT).build()?.install(operation)
}
