//! Finds defects of an app in its requests. The crate has no IO and no clock.
//!
//! Each node has a [`NodeObserver`], which queues the few requests that may be a defect, and summarizes recent reads.
//! The coordinating supervisor has an [`Inspector`]. It sends each node an [`Inquiry`] for those observations and for
//! their records, reads and copies, and derives the findings. [`LogInspector`] finds what a log alone shows.
//!
//! A finding follows from the requests that concern one write or draw, and no rule reports without them.
//! `docs/findings.md` states the rules for users.

mod checker;
mod clocks;
mod draw;
mod finding;
mod inquiry;
mod inspector;
mod log_inspector;
mod observation;
mod observer;
mod recent_map;
mod settings;
mod storm;
mod summary;
mod trace_file;

pub use crate::checker::Checker;
pub use crate::clocks::{ClockOffset, NodeClocks};
pub use crate::finding::{
    Finding, FindingGroup, FindingList, FindingName, MAX_FINDING_COUNT, escape_controls,
};
pub use crate::inquiry::{
    BetProbe, CopySearch, DrawWait, INQUIRY_PATH, Inquiry, InquiryAnswer, LocatedRecords, REPLICATION_PATH,
    ReadProbe, ReadSummary, RecordCopy, UnseenDraw, WriteDescription,
};
pub use crate::inspector::{FaultEffect, FaultSpan, InquiryProgress, Inspector, ListOptions};
pub use crate::log_inspector::{LogInspector, LoggedDraw};
pub use crate::observation::{Attempt, FaultId, LossCause, Observation, SavedDraw};
pub use crate::observer::{
    DrawContext, EventLog, INTERNAL_USER_AGENT, MAX_LOOP_DURATION, Moment, NodeObserver, NotableRecords,
    ReadCursor, ReadFilter, Refusal, RefusedRequest, SDK_USER_AGENT, SlotFile, WriteIdentity, is_app_request,
    is_sdk_request,
};
pub use crate::recent_map::RecentMap;
pub use crate::settings::FindingSettings;
pub use crate::storm::{AnsweredRequest, ExpectedAnswers};
pub use crate::summary::{convert_leaf_hash, summarize_records};
pub use crate::trace_file::check_trace_file;

/// A hash of a record's canonical text, of a label or of an idempotency key.
pub fn compute_fingerprint(bytes: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(bytes)
}
