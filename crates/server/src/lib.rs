//! Wildgate's HTTP server: the access guard, and the read routes that gateways and validators share.
//! `docs/http-api.md` is the reference for users.

mod app_reads;
mod arrival;
mod backlog;
mod batch_cache;
mod budget;
mod client_socket;
mod connection;
mod disconnect;
mod drand;
mod event_source;
mod guard;
mod half_close;
mod hyper_exchange;
mod index;
mod inquiries;
mod label_table;
mod listener;
mod loaded_batch;
mod metrics;
mod openapi;
mod plain_request;
mod query;
mod reader;
mod readiness;
mod routes;
mod scan;
mod scan_cursor;
mod scheduler;
mod server;
mod shared_scan;
mod signer_counts;
mod source;
mod stall;
mod stream_delivery;
#[cfg(test)]
mod test_log;
mod thread_pool;
mod view_history;

pub use app_reads::{ObservedNode, describe_answer, describe_refusal, observe_app_reads};
pub use arrival::{detect_suspensions, measure_earliest_arrival, measure_request_age};
pub use backlog::LISTEN_BACKLOG;
pub use budget::ResponseBudget;
pub use connection::{UnservedRequest, create_connection_reset};
pub use drand::{RoundSource, build_drand_router};
pub use guard::{check_bearer_token, require_control_token};
pub use half_close::{HalfClose, check_delivery};
pub use index::ChainIndex;
pub use metrics::LatencyHistogram;
pub use openapi::build_openapi_document;
pub use query::{DEFAULT_PAGE_LIMIT, QueryParameters};
pub use readiness::{Readiness, Store};
pub use routes::build_read_router;
pub use scheduler::ReadLimits;
pub use server::{WriteRoute, serve_http, serve_with_writes};
pub use source::{LogSource, ResponseEditor};
