//! A client that talks to the validators directly and trusts none of them.
//!
//! [`Client`] packs requests into signed batches, sends them to each leader until they commit, and issues
//! a [`Receipt`] only for a commit proof that it has verified. The gateway is this client behind HTTP.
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
mod driver;
mod model;
mod pacer;
mod poller;
mod queue;
mod rounds;
mod session;
pub mod shards;
mod stream;

pub use client::{Client, ClientConfig};
pub use model::{ChainEvent, ChainObserver, ClientCounters, ClientStatus, Commit, Receipt, WriteError};
pub use queue::{MAX_IDEMPOTENCY_KEY_BYTES, MAX_QUEUED_BYTES};
pub use stream::ProducerPhase;
pub use wildgate_consensus::Follower;
pub use wildgate_payload::{Record, Request};
