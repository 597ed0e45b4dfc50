//! Measures the part of the data directory that can move the floor.
//!
//! Whatever cannot be read counts as empty, so an error never removes history.

use std::path::Path;

use wildgate_directory::data_dir::DataDir;
use wildgate_directory::disk_space::measure_directory;
use wildgate_directory::role::Role;
use wildgate_scenario::Scenario;
use wildgate_snapshot::count_budgeted_copies;
use wildgate_storage::{SegmentFiles, list_segment_files, measure_log_usage};
use wildgate_types::Height;

use super::plan::NetworkFiles;

/// Leaves out temporary files, other programs' files, the archive's second copy in a network with one gateway, and the
/// segments up to `removed_height`, which a node keeps while it is down.
pub(super) fn measure_files(data_dir: &DataDir, scenario: &Scenario, removed_height: Height) -> NetworkFiles {
    let directories =
        [data_dir.get_role_dir(Role::Operator), data_dir.get_log_dir(), data_dir.get_trace_dir()];
    let mut other_bytes =
        directories.iter().chain(&data_dir.get_retention_dirs()).map(|path| measure_directory(path)).sum();
    let is_retained = |files: &SegmentFiles| files.last_height > removed_height;
    let mut list_segments = |directory: &Path| {
        let usage = measure_log_usage(directory).unwrap_or_default();
        other_bytes += usage.other_bytes;
        usage.segments.into_iter().filter(is_retained).collect()
    };
    let [validators, mut copies]: [Vec<_>; 2] = [Role::Validator, Role::Gateway].map(|role| {
        scenario.list_identities(role).map(|node| list_segments(&data_dir.get_node_dir(node))).collect()
    });
    for directory in data_dir.get_archive_dirs().into_iter().take(count_budgeted_copies(scenario)) {
        copies.push(list_segment_files(&directory).into_iter().flatten().filter(is_retained).collect());
    }
    NetworkFiles { validators, copies, other_bytes }
}
