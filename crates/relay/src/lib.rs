//! A forwarding layer between a state machine and its connections, with no IO, clock or threads.
//!
//! An *origin*, which is a leader or a producer, sends a broadcast to about `√n` *relays* instead of `n` *members*, and
//! receives their replies in as many lists. A relay can neither forge a message nor read a reply. It can drop, delay or
//! reorder them, as the network can, so the state machines need no rule for it. `docs/relays.md` is the specification.

mod broadcast;
mod cipher;
mod forwarder;
mod layer;
mod member;
mod origin;
mod routes;
mod topic;

pub use cipher::{SecretSource, create_secret_source};
pub use layer::{RelayConfig, RelayLayer};
pub use topic::Topic;
