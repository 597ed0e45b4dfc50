#![doc = include_str!("../README.md")]

mod broadcast;
mod cipher;
mod forwarder;
mod layer;
mod limits;
mod member;
mod origin;
mod reordering;
mod routes;
mod topic;

pub use cipher::{SecretSource, create_secret_source};
pub use layer::{RelayConfig, RelayLayer, compute_view_start_delay};
pub use topic::{FIRST_DIRECT_ATTEMPT, Topic};
