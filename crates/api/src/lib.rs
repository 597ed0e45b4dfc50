//! Wildgate's HTTP API: its JSON types, the access guard, and the read routes that gateways and
//! validators share. `docs/http-api.md` is the reference for users.

mod drand;
mod guard;
mod index;
mod listener;
mod metrics;
mod model;
mod openapi;
mod problem;
mod proof;
mod query;
mod reader;
mod routes;
mod schema;
mod server;
mod source;

pub use drand::{RoundSource, build_drand_router};
pub use guard::check_bearer_token;
pub use index::ChainIndex;
pub use metrics::LatencyHistogram;
pub use model::*;
pub use openapi::build_openapi_document;
pub use problem::{PROBLEM_CONTENT_TYPE, Problem};
pub use proof::{ProofError, RecordProof, verify_record_proof};
pub use routes::build_read_router;
pub use server::{serve_http, serve_with_fast_path};
pub use source::{LogSource, ResponseEditor};
