//! One of the three beacon operators.
//!
//! When a round is due, each operator sends its partial signature to the other two, combines any two
//! into the group signature, and sends every validator its attestation of the value. An operator
//! stores no value: it computes an old round again when a producer or an HTTP client asks for it.
//! On demand, a round is due once a producer has proved the commit of a header that closes it.
//!
//! With a periodic beacon, an operator stores each round's number before it signs the round. From that log it tells the
//! producers which rounds it had signed before a draw's commit, which decides whether the draw is late.
//!
//! [`Operator`] has all of the logic and no IO; [`run_operator`] connects it to sockets, a file and the clocks.

mod clock;
mod equivocation;
mod exchange;
mod keys;
mod legacy_files;
mod log_file;
mod operator;
mod outbox;
mod pacing;
mod process;
mod selected_rounds;
mod selection_route;
mod signed_rounds;
mod signing_log;
mod threshold;

pub use clock::Now;
pub use keys::{OperatorKeys, OperatorSigner};
pub use operator::{MAX_BACKLOG_ROUND_COUNT, Operator, RESERVATION_LEAD_MS};
pub use outbox::Recipient;
pub use process::run_operator;
pub use signing_log::{LogContent, LogEntry, LogWrite};
pub use threshold::combine_partials;
