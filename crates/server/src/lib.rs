//! The read routes that gateways and validators share, and the trace of the app's requests. `wildgate-http` serves them.
//! `docs/reference/http-api.md` is the reference for users.

mod batch_cache;
mod descending_scan;
mod drand;
mod index;
mod joining;
mod key_order;
mod label_table;
mod loaded_batch;
mod openapi;
mod progress;
mod query;
mod read_trace;
mod reader;
mod readiness;
mod request_trace;
mod retained;
mod round_waiters;
mod routes;
mod scan;
mod scan_cursor;
mod scheduler;
mod shared_scan;
mod signer_counts;
mod source;
mod stream_trace;
#[cfg(test)]
mod test_log;
mod view_history;

pub use drand::{RoundSource, build_drand_router};
pub use index::ChainIndex;
pub use joining::refuse_requests_during;
pub use openapi::build_openapi_document;
pub use progress::is_read_result;
pub use query::{DEFAULT_PAGE_LIMIT, QueryParameters};
pub use read_trace::{ReadCursor, trace_app_reads};
pub use readiness::{Readiness, Store};
pub use request_trace::{TracedRequest, convert_receipt, describe_request};
pub use retained::RetainedLog;
pub use routes::build_read_router;
pub use scheduler::ReadLimits;
pub use source::{LogSource, ResponseEditor};
