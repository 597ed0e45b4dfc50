//! The process of a beacon operator. [`run_operator`] connects the state machine of `wildgate-operator-core` to the
//! transport, the drand routes, a file and the clocks.

mod early_round_files;
mod legacy_files;
mod log_file;
mod process;
mod selection_route;

pub use early_round_files::store_early_rounds;
pub use log_file::{create_complete_log, may_have_round_file};
pub use process::run_operator;
