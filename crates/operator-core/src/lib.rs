//! The state machine of one of the three beacon operators, with no IO or clock.
//!
//! When a round is due, each operator sends its partial signature to the other two, combines any two
//! into the group signature, and sends every validator its attestation of the value. An operator
//! stores no value: it computes an old round again when a producer or an HTTP client asks for it.
//! On demand, a round is due once a producer has proved the commit of a header that closes it.
//!
//! With a periodic beacon, an operator stores each round's number before it signs the round. From that log it tells the
//! producers which rounds it had signed before a draw's commit, which decides whether the draw is late.
//!
//! `wildgate-operator` connects an [`Operator`] to sockets, a file and the clocks.

mod clock;
mod equivocation;
mod exchange;
mod keys;
mod log_trust;
mod operator;
mod outbox;
mod pacing;
mod selected_rounds;
mod signed_rounds;
mod signing_log;
mod threshold;

pub use clock::Now;
pub use keys::{OperatorKeys, OperatorSigner};
pub use operator::{MAX_BACKLOG_ROUND_COUNT, Operator, RESERVATION_LEAD_MS};
pub use outbox::Recipient;
pub use signing_log::{IMPORT_TIME_US, LogContent, LogEntry, LogWrite};
pub use threshold::combine_partials;
