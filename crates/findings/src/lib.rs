//! Finds defects of an app. The crate has no IO and no clock.
//!
//! [`Checker`] derives the findings from the trace of the app's requests, and [`LogInspector`] finds what a log alone
//! shows. `docs/guides/findings.md` states the rules for users.

mod checker;
mod finding;
mod log_inspector;
mod settings;
mod summary;
mod trace_file;

pub use crate::checker::{Checker, HistoryStorage};
pub use crate::finding::{
    Finding, FindingGroup, FindingList, FindingName, MAX_FINDING_COUNT, escape_controls,
};
pub use crate::log_inspector::{LogInspector, LoggedDraw};
pub use crate::settings::FindingSettings;
pub use crate::summary::{MAX_TEXT_COUNT, convert_leaf_hash, summarize_records};
pub use crate::trace_file::check_trace_file;
