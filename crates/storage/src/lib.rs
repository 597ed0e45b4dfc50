//! One append-only, checksummed log per node directory, with an index that is derived from it.
//!
//! [`Log`] is the only writer. [`LogReader`] reads the committed chain from any thread, or from another
//! process. `docs/storage.md` specifies the format and the handling of damage.

mod appender;
mod directory;
mod error;
mod frame;
mod height_table;
mod index;
mod log;
mod log_chain;
mod overwrite_check;
mod page_file;
mod reader;
mod replay;
mod tail;
mod truncation;

pub use directory::LOG_FILE_NAME;
pub use error::StorageError;
pub use frame::LOG_FORMAT_VERSION;
pub use log::Log;
pub use log_chain::LogChain;
pub use page_file::PageFile;
pub use reader::LogReader;
pub use replay::Damage;
pub use truncation::roll_back;
