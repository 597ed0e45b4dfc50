//! One of the three beacon operators.
//!
//! When a round is due, each operator sends its partial signature to the other two, combines any two
//! into the group signature, and sends every validator its attestation of the value. An operator
//! stores only its highest and its early rounds: it computes an old round again when a producer or an HTTP client asks for it.
//! On demand, a round is due once a producer has proved the commit of a header that closes it. Operators also store
//! the clock readings that decide whether draws are late.
//!
//! [`Operator`] has all of the logic for rounds and no IO; [`run_operator`] connects it to sockets and a clock.

mod chain_anchors;
mod clock;
mod drift_steps;
mod early_release;
mod early_round_file;
mod equivocation;
mod exchange;
mod keys;
mod operator;
mod outbox;
mod pacing;
mod process;
mod reading_store;
mod reading_wait;
mod round_file;
mod selected_rounds;
mod selection_route;
mod state_file;
mod threshold;

pub use early_round_file::EarlyRoundSnapshot;
pub use keys::{OperatorKeys, OperatorSigner};
pub use operator::{EARLY_ROUND_MERGE_THRESHOLD, MAX_BACKLOG_ROUND_COUNT, Operator};
pub use outbox::Recipient;
pub use process::run_operator;
pub use threshold::combine_partials;
