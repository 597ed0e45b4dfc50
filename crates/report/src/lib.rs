//! Shows what happened in a network: live in the dashboard, and afterwards in the reports of a run.
//!
//! The [`Sampler`] builds the timeline from the supervisor's state and the gateways' activity. One chart
//! renderer serves the dashboard and the HTML report.

mod behaviors;
mod chart;
mod dashboard;
mod events;
mod exploration;
#[cfg(test)]
mod fixtures;
mod format;
mod gateway_proxy;
mod health;
mod history;
mod html;
mod junit;
mod request_log;
mod run_report;
mod sampler;
mod spikes;
mod test_diagnostics;

pub use dashboard::{create_asset_router, describe_fault_types, render_snapshot};
pub use exploration::{Exploration, ExploredFailure, FAILURES_FILE_NAME, FailureStatus};
pub use format::is_forbidden_character;
pub use gateway_proxy::forward_read;
pub use request_log::{RequestLog, RequestRow};
pub use run_report::{
    Check, CheckKind, FailedTest, FailureLevel, HostileValidator, Interruption, LateDraw, RunInput,
    RunReport, TRACE_FILE_NAME, TraceExcerpt, Verdict, create_report_directory,
};
pub use sampler::Sampler;
pub use test_diagnostics::describe_test;
