#![doc = include_str!("../README.md")]

mod batcher;
mod client;
mod endpoint;
mod error;
mod gateway_address;
mod gateways;
mod network;
mod record;
mod retry;
mod stream;
mod write;

pub use batcher::{Batcher, PendingReceipt};
pub use client::{Client, RecordFilter};
pub use error::Error;
pub use gateway_address::locate_gateway;
pub use network::{FaultGuard, Network};
pub use record::{Record, SavedRecord, build_request_body};
pub use stream::RecordStream;
pub use wildgate_api::{
    BeaconState, Draw, DrawProof, DrawStatus, HeightSummary, LeaderSource, Problem, ProblemCode, ProofError,
    Receipt, RecordProof, Status, verify_record_proof,
};
pub use wildgate_beacon::{DrandRound, DrawKind, DrawRequest};
pub use wildgate_control::{LaunchOptions, NetworkOptions};
pub use wildgate_findings::{Finding, FindingName};
pub use wildgate_payload::JsonText;
pub use wildgate_scenario::{Fault, FaultId, FaultRecord};
pub use wildgate_types::{BeaconMode, Genesis, Height, Position, Round};
pub use write::{KeyHistory, WriteIdentity, derive_request_key, generate_idempotency_key};

/// [`verify_record_proof`], with the name and the argument order of the other SDKs.
pub fn verify_proof(proof: &RecordProof, genesis: &Genesis) -> Result<(), ProofError> {
    verify_record_proof(genesis, proof)
}
