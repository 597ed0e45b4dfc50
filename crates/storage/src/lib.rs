//! One checksummed log per node directory: an append-only active file, and the sealed segments below it.
//!
//! [`Log`] is the only writer. [`LogReader`] reads the committed chain from any thread, or from another
//! process. A [`Rotation`] seals segments.
//!
#![doc = include_str!("../README.md")]

#[cfg(test)]
extern crate self as wildgate_storage;

mod active_file;
mod appender;
mod archive;
mod base;
mod block_page;
mod bulk_io;
#[cfg(test)]
mod crash_tests;
mod directory;
mod disk_usage;
mod durability;
mod error;
mod foreign_data;
mod frame;
mod height_table;
mod history;
mod index;
mod log;
mod log_chain;
mod offload;
mod overwrite_check;
mod page_file;
mod reader;
mod recent_blocks;
mod replay;
mod rotation;
mod sealed;
mod segment;
mod segment_files;
mod slot_file;
mod tail;
mod truncation;
mod writer;

pub use archive::{Archive, ArchiveWriter};
pub use directory::{LOG_FILE_NAME, has_log};
pub use disk_usage::{LogUsage, measure_log_usage};
pub use error::StorageError;
pub use foreign_data::has_owner;
pub use frame::LOG_FORMAT_VERSION;
pub use index::ChainSize;
pub use log::Log;
pub use log_chain::LogChain;
pub use offload::run_with_offloaded_fsyncs;
pub use page_file::PageFile;
pub use reader::LogReader;
pub use replay::{Damage, ReplayEvent};
pub use rotation::{Rotation, SharedLog};
pub use sealed::Floors;
pub use segment::SegmentRange;
pub use segment_files::{SegmentFiles, list_segment_files};
pub use truncation::roll_back;
