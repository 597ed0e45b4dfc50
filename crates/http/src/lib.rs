//! The HTTP server of every Wildgate process: connections, their limits, the access guard and the metrics.
//! It serves any router, and knows no route.

mod arrival;
mod backlog;
mod budget;
mod client_socket;
mod connection;
mod disconnect;
mod event_source;
mod guard;
mod half_close;
mod hyper_exchange;
mod intake;
mod listener;
mod metrics;
mod plain_request;
mod server;
mod stall;
mod thread_pool;
mod truncation;
mod upload;
mod waiting_writes;

pub use arrival::{detect_suspensions, measure_arrival, measure_request_age};
pub use backlog::LISTEN_BACKLOG;
pub use budget::{ResponseBudget, StreamBudget};
pub use connection::{create_connection_reset, is_connection_reset};
pub use disconnect::get_probe_interval;
pub use event_source::{EVENT_STREAM_HEADERS, PROXY_BUFFERING_HEADER};
pub use guard::{check_bearer_token, require_control_token};
pub use half_close::{HalfClose, check_delivery, check_half_close, get_half_close};
pub use intake::is_thread_overloaded;
pub use listener::get_connection_index;
pub use metrics::{LatencyHistogram, build_metrics_response};
pub use server::{WriteRoute, serve_http, serve_with_writes};
pub use truncation::{Truncation, truncate_response};
pub use upload::Upload;
pub use waiting_writes::WaitingRequest;
