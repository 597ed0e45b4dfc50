//! What a launcher needs of snapshots: the file's envelope, its manifest, and the source and target of `--from`.
//!
//! The crate `wildgate-snapshot` reads and writes the chain.

mod file;
mod manifest;
mod source;
mod target;

pub use file::{SnapshotFile, SnapshotWriter};
pub use manifest::{NODE_FILES_PATH, NodeFiles, SnapshotManifest, read_node_files};
pub use source::{ChainLocation, RestoreSource, RestoreSummary};
pub(crate) use target::{check_replaceable, check_restore_target};
pub use target::{create_restored_network, remove_interrupted_restore};
