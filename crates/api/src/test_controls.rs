//! The bodies of the control API's routes for on-demand rounds and forced draws.
//!
//! A supervisor passes these requests to the same routes of a gateway, which also require the control token.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use wildgate_beacon::MAX_DRAW_COUNT;
use wildgate_types::{Height, Round};

/// `Authorization` is taken by the write token.
pub const CONTROL_TOKEN_HEADER: &str = "wildgate-control-token";
pub const ROUNDS_PATH: &str = "/v1/rounds";
pub const FORCED_DRAWS_PATH: &str = "/v1/forced-draws";
/// A value has at most 20 characters. The rest of its share is for indentation and an escaped `key`.
pub const MAX_FORCED_DRAW_BODY_BYTES: usize = 64 * MAX_DRAW_COUNT as usize;

/// States that the closure of an on-demand round is saved, so that the operators release the round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RoundReceipt {
    #[schemars(with = "u64")]
    pub round: Round,
    #[schemars(with = "u64")]
    pub height: Height,
}

/// Gives the next draw on `key` this `outcome`, if the draw's parameters permit it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ForcedDrawRequest {
    /// The `key` of the draw's record.
    #[schemars(length(max = 1_024))]
    pub key: String,
    #[schemars(length(min = 1, max = 10_000))]
    pub outcome: Vec<i64>,
}

/// States that the instruction is saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ForcedDrawReceipt {
    pub key: String,
    #[schemars(with = "u64")]
    pub height: Height,
}
