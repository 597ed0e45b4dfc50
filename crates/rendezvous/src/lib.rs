//! Spreads a network over the machines that run `wildgate join`.
//!
//! With `--machines`, a launcher starts the rendezvous process in place of a supervisor. `launch` is its life, `server`
//! its side of each machine's connection, and `nomad` starts the machines' tasks. `join` is a machine's side: it
//! reserves `ports`, stores its `share` in its `machine_directory`, and launches a supervisor as `up --host` does.
//!
//! The rendezvous takes no part in ordering or in changes of faults. Its `channel` to a machine stays open only so that
//! the machine stops when the rendezvous ends.
//!
#![doc = include_str!("../README.md")]

mod channel;
mod join;
mod launch;
mod machine_directory;
mod messages;
mod nomad;
mod ports;
mod server;
mod share;

use anyhow::{Context, Result};
use wildgate_control::access::read_token_variable;
use wildgate_control::rendezvous::JOIN_TOKEN_VARIABLE;

pub use self::join::{JoinOptions, join_network};
pub use self::launch::run_rendezvous;

fn read_join_token() -> Result<String> {
    read_token_variable(JOIN_TOKEN_VARIABLE)?.with_context(|| {
        format!("set {JOIN_TOKEN_VARIABLE} to one secret on all machines, such as the output of `openssl rand -hex 16`")
    })
}
