//! A producer's protocol, with no IO, clock, threads or channels, so that the simulator runs the same code as
//! the gateway.
//!
//! A driver appends requests to a [`WriteQueue`] and passes inputs to the `handle_*` methods of a [`Producer`].
//! After each input, after a request that [`WriteQueue::push_request`] reports as relevant, and at
//! [`Producer::get_next_deadline`], it calls [`Producer::handle_timer`] and [`Producer::poll_output`], and
//! applies the [`ProducerOutput`].
//!
//! `Reply` is the driver's handle for one request. It is returned with the request's [`Receipt`].

mod base_timeout;
mod batcher;
mod congestion;
mod deadline;
mod deferral;
mod delivery;
mod entries;
mod forcing;
mod model;
mod monitor;
mod pacer;
mod poller;
mod preview;
mod probe_delay;
mod prober;
mod producer;
mod proposal_reach;
mod queue;
mod round_timeout;
mod rounds;
mod sealing;
mod share;
mod stream;
mod transfer;
mod transfer_notice;
mod window;

pub use base_timeout::MIN_BASE_TIMEOUT;
pub use congestion::Congestion;
pub use deadline::{CommitDeadline, PendingBatch};
pub use forcing::MAX_PENDING_OUTCOME_BYTES;
pub use model::{ChainEvent, ClientCounters, ClientStatus, Commit, LeaseState, Receipt, WriteError};
pub use producer::{Producer, ProducerConfig, ProducerOutput};
pub use queue::{MAX_QUEUED_BYTES, QueueAccess, WriteQueue};
pub use round_timeout::RoundTimeout;
pub use sealing::{SealJob, SealedWrites};
pub use stream::{HeaderSigner, ProducerPhase};
pub use wildgate_beacon::{BatchRounds, CommitTime};
pub use wildgate_types::limits::MAX_IDEMPOTENCY_KEY_BYTES;
