#![doc = include_str!("../README.md")]

mod batcher;
mod client;
mod endpoint;
mod error;
mod network;
mod record;
mod stream;

pub use batcher::{Batcher, PendingReceipt};
pub use client::{Client, generate_idempotency_key};
pub use error::Error;
pub use network::{FaultGuard, Network};
pub use record::{Record, SavedRecord, build_request_body};
pub use stream::RecordStream;
pub use wildgate_api::{
    BeaconState, Draw, DrawStatus, HeightSummary, LeaderSource, Problem, ProofError, Receipt, RecordProof,
    Status, verify_record_proof,
};
pub use wildgate_beacon::{DrandRound, DrawKind, DrawRequest};
pub use wildgate_control::{Fault, LaunchOptions, NetworkOptions};
pub use wildgate_types::{Genesis, Height, Position, Round};
