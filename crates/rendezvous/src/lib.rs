//! Spreads a network over the machines that run `wildgate join`.
//!
//! With `--machines`, a launcher starts the rendezvous process in place of a supervisor. `launch` is its life, `server`
//! its side of each machine's connection, and `nomad` starts the machines' tasks. `join` is a machine's side: it
//! reserves `ports`, stores its `share` in its `machine_directory`, and launches a supervisor as `up --host` does.
//!
//! The rendezvous takes no part in ordering or in changes of faults. Its `channel` to a machine stays open only so that
//! the machine gets the order to stop.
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

use anyhow::{Context, Result, ensure};
use wildgate_control::access::read_token_variable;
use wildgate_control::rendezvous::JOIN_TOKEN_VARIABLE;

pub use self::join::{JoinOptions, join_network};
pub use self::launch::run_rendezvous;

/// Whoever guesses the token can get a machine's keys.
const MIN_JOIN_TOKEN_LENGTH: usize = 16;

fn read_join_token() -> Result<String> {
    let remedy = format!(
        "set {JOIN_TOKEN_VARIABLE} to one secret on all machines, such as the output of `openssl rand -hex 16`"
    );
    let token = read_token_variable(JOIN_TOKEN_VARIABLE)?.context(remedy.clone())?;
    ensure!(
        token.len() >= MIN_JOIN_TOKEN_LENGTH,
        "{JOIN_TOKEN_VARIABLE} has length {}; expected at least {MIN_JOIN_TOKEN_LENGTH}; {remedy}",
        token.len()
    );
    Ok(token)
}
