//! A client that talks to the validators directly and trusts none of them.
//!
//! [`Client`] packs requests into signed batches, sends them to each leader until they commit, and issues
//! a [`Receipt`] only for a commit proof that it has verified. The gateway is this client behind HTTP.
//! The protocol is in `wildgate-producer`; this crate gives it sockets, a clock and threads.
//!
//! ```no_run
//! # use std::sync::Arc;
//! # use wildgate_client::{Client, ClientConfig, Follower, Record, Request};
//! # async fn write_bet(committee: Arc<wildgate_types::Committee>, config: ClientConfig)
//! # -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::start(config, Follower::new(committee), Box::new(|_event| {}))?;
//! let records = vec![Record::parse_json(br#"{"kind": "bet", "data": {"amount": 5}}"#)?];
//! let receipt = client.submit_request(Request { idempotency_key: None, records }).await?;
//! println!("saved at position {}", receipt.first_position);
//! # Ok(()) }
//! ```

mod client;
mod clock_file;
mod driver;
mod pending_receipt;

pub use client::{Client, ClientConfig, RoundHold};
pub use clock_file::ClockFile;
pub use driver::ChainObserver;
pub use pending_receipt::{ReceiptSender, SharedReceipt};
pub use wildgate_consensus::LightClient as Follower;
pub use wildgate_payload::{Record, Request};
pub use wildgate_producer::{
    ChainEvent, ClientCounters, ClientStatus, Commit, LeaseState, MAX_IDEMPOTENCY_KEY_BYTES,
    MAX_PENDING_OUTCOME_BYTES, MAX_QUEUED_BYTES, ProducerPhase, Receipt, WriteError,
};
pub use wildgate_shards as shards;
