//! The data that Wildgate processes sign, send and store, with its stateless checks.
//!
//! The canonical encoding of every type is Borsh, and every hash is SHA-256. `docs/formats.md`
//! specifies the bytes.

mod batch;
mod beacon;
mod behavior;
mod block;
mod bls;
mod certificate;
mod chain_totals;
mod checkpoint;
mod committee;
pub mod counts;
mod cutoff_request;
mod encoding;
mod genesis;
mod history;
mod identifiers;
mod keys;
mod lane_hasher;
mod lease;
pub mod limits;
mod log;
pub mod merkle;
mod message;
pub mod names;
mod notice;
mod paged_map;
mod relay;
mod signature;
mod token_bucket;
mod tuning;
mod voting_keys;
mod writer_mac;

pub use batch::*;
pub use beacon::*;
pub use behavior::*;
pub use block::*;
pub use bls::BlsSigner;
pub use certificate::*;
pub use chain_totals::{ChainTotals, Span};
pub use checkpoint::*;
pub use committee::*;
pub use cutoff_request::*;
pub use encoding::*;
pub use genesis::*;
pub use history::*;
pub use identifiers::*;
pub use keys::*;
pub use lease::build_lease_nonce;
pub use log::*;
pub use message::*;
pub use notice::*;
pub use paged_map::*;
pub use relay::*;
pub use signature::*;
pub use token_bucket::TokenBucket;
pub use tuning::*;
pub use voting_keys::{HintingSigner, VoteSigner};
pub use writer_mac::*;
