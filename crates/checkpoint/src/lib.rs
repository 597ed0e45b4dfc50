//! Keeps the start of a validator or a gateway independent of its log's length.
//!
//! A node seals its log in segments and stores the state at their end, joins from its peers' checkpoint if it has no
//! usable log, and restores, scrubs and removes its sealed history in the background. See `crates/storage/README.md`.

mod boundaries;
mod fetcher;
mod join;
mod maintenance;
mod restore;
mod sealing;
mod serving;

pub use boundaries::SegmentLimits;
pub use fetcher::HistoryFetcher;
pub use join::{JoinState, fetch_checkpoint, measure_extent};
pub use maintenance::{MaintainedLog, Maintenance, compute_floors};
pub use restore::{RestoredChain, open_log};
pub use sealing::seal_segments;
pub use serving::build_reply;
