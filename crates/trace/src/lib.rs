//! The trace of an app's requests: its entries, their binary encoding and their JSON lines. The crate has no clock.
//!
//! A trace is self-contained: `wildgate-findings` derives the findings from it alone. Reads with
//! `User-Agent: wildgate-internal` are not recorded.

mod encoding;
mod entry;

pub use smol_str::SmolStr;

pub use crate::encoding::{TraceError, decode_entries, read_json_lines};
pub use crate::entry::*;

/// Of `trace.jsonl`.
pub const FORMAT_VERSION: u32 = 1;
