//! The trace of an app's requests: its entries, their binary encoding and their JSON lines. The crate has no clock.
//!
//! A trace is self-contained: `wildgate-findings` derives the findings from it alone. Reads with
//! `User-Agent: wildgate-internal` are not recorded.
//!
#![doc = include_str!("../README.md")]

mod attribution;
mod encoding;
mod entry;
mod user_agent;

pub use smol_str::SmolStr;

pub use crate::attribution::{Attribution, TestRun, attribute_request};
pub use crate::encoding::{TraceError, copy_entry, decode_entries, peek_entry, read_json_lines};
pub use crate::entry::*;
pub use crate::user_agent::{INTERNAL_USER_AGENT, SDK_USER_AGENT, is_app_request, is_sdk_request};

/// Of `trace.jsonl`.
pub const FORMAT_VERSION: u32 = 2;
