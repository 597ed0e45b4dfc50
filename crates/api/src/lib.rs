//! The JSON types of Wildgate's HTTP API, for servers and clients. `docs/reference/http-api.md` is the reference.

pub mod activity;
mod model;
mod problem;
mod proof;
pub mod schema;
mod test_controls;
pub mod timed_out_views;

pub use model::*;
pub use problem::{PROBLEM_CONTENT_TYPE, Problem, ProblemCode};
pub use proof::{
    DrawProof, PROOF_FORMAT_VERSION, ProofError, RecordProof, find_batch, select_proof_version,
    verify_record_proof,
};
pub use test_controls::*;
