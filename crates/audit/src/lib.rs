//! Checks a network's promises from its validators' logs or from an export, trusting only genesis.
//!
//! An audit has two passes. The first verifies the chain of blocks, which fixes every beacon state and
//! every leader. The second streams the records through all cores and recomputes the draws. Writing an
//! export is an audit with an output, so an export is never produced from unverified data.
//!
//! All functions block. `Err` means that nothing could be checked; a broken promise is an `Ok` report.
//!
#![doc = include_str!("../README.md")]

mod app_findings;
mod chain;
mod confirmations;
mod export;
mod export_audit;
mod export_checkpoint;
mod export_records;
mod export_writer;
mod hostile_validators;
mod local_logs;
mod network_audit;
mod network_logs;
mod prefix;
mod prefix_audit;
mod receipt_height;
mod record_pass;
mod records;
mod remote_logs;
mod repeated_keys;
mod report;
mod snapshot;
mod stored_votes;

pub use export_audit::audit_export;
pub use network_audit::{audit_data_dir, audit_run, export_log};
pub use prefix_audit::audit_prefix;
pub use report::{
    AuditReport, DrawTotals, LateDraw, LeaderTotals, MAX_LISTED_LATE_DRAW_COUNT, Promise, PromiseResult,
    Verdict,
};
pub use snapshot::save_snapshot;
