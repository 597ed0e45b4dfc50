//! OpenAPI schemas of the bodies that are copied as text, or whose Rust types are in other crates.
//!
//! They are flat objects, because code generators handle `oneOf` poorly.

#![expect(dead_code, reason = "these types are never instantiated; only their derived schemas are used")]

use serde::Deserialize;
use serde_json::Value;
use utoipa::{IntoParams, ToResponse, ToSchema};

use crate::Problem;

#[derive(ToResponse)]
#[response(description = "The `detail` names the cause", content_type = "application/problem+json")]
pub struct ProblemResponse(Problem);

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageParameters {
    /// Where the page starts; 0 by default.
    #[param(nullable = false)]
    from: Option<u64>,
    /// The largest number of elements; 1,000 by default.
    #[param(nullable = false, minimum = 1)]
    limit: Option<u64>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FilterParameters {
    /// Only records with exactly this `key`.
    #[param(nullable = false)]
    key: Option<String>,
    /// Only records with exactly this `kind`.
    #[param(nullable = false)]
    kind: Option<String>,
    /// Only records whose `key` starts with this text.
    #[param(nullable = false)]
    key_prefix: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, ToSchema)]
#[schema(rename_all = "lowercase")]
pub enum Order {
    Asc,
    Desc,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct OrderParameters {
    /// `asc` by default. With `desc` the newest come first, and `from` is the highest position, by default the last.
    #[param(nullable = false, inline)]
    order: Option<Order>,
}

/// One leader's turn.
#[derive(ToSchema)]
#[schema(as = View)]
pub struct ViewSchema {
    epoch: u64,
    attempt: u32,
}

/// The beacon state at a height. The optional fields are present if `status` is `value`.
#[derive(ToSchema)]
#[schema(as = BeaconState)]
pub struct BeaconStateSchema {
    /// `missing` if no recent value is committed.
    status: BeaconStatus,
    round: Option<u64>,
    value: Option<String>,
    /// The height that committed the round.
    committed_height: Option<u64>,
    /// The two operators that signed the value.
    operators: Option<Vec<u32>>,
}

#[derive(ToSchema)]
#[schema(rename_all = "snake_case")]
enum BeaconStatus {
    Value,
    Missing,
}

/// A request for random integers that a future beacon round decides.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = DrawRequest)]
struct DrawRequestSchema {
    /// Chosen by the app, and distinct for each draw.
    #[schema(min_length = 1, max_length = 256)]
    id: String,
    /// A round that is not yet due, such as `next_draw_round` of the status.
    #[schema(minimum = 1)]
    round: u64,
    r#type: DrawTypeSchema,
    /// Required for `shuffle`: the outcome has distinct values from 0 to `size - 1`.
    size: Option<u64>,
    /// Required for `integers`: the inclusive lower bound.
    min: Option<i64>,
    /// Required for `integers`: the inclusive upper bound.
    max: Option<i64>,
    /// Required for `weighted`: the outcome has indexes into this list, drawn with replacement.
    #[schema(min_items = 1, max_items = 100_000)]
    weights: Option<Vec<u64>>,
    /// The number of values in the outcome, from 1 to 10,000.
    #[schema(minimum = 1, maximum = 10_000)]
    count: u32,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = DrawType)]
enum DrawTypeSchema {
    Shuffle,
    Integers,
    Weighted,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = Record)]
struct RecordSchema {
    /// A short name, such as `bet`, `card_draw` or `tournament_result`. `wildgate.undecodable` is reserved.
    #[schema(min_length = 1, max_length = 64)]
    kind: String,
    /// Groups records; not unique.
    #[schema(max_length = 1_024)]
    key: Option<String>,
    /// Any JSON value, nested up to 100 levels. It is stored and returned byte for byte.
    data: Value,
    draw: Option<DrawRequestSchema>,
}

#[derive(ToSchema)]
#[schema(as = SavedRecord)]
struct SavedRecordSchema {
    position: u64,
    height: u64,
    kind: String,
    key: Option<String>,
    data: Value,
    #[schema(nullable = false)]
    draw: Option<DrawRequestSchema>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = WriteRequest)]
pub struct WriteRequestSchema {
    #[schema(min_items = 1)]
    records: Vec<RecordSchema>,
}

#[derive(ToSchema)]
#[schema(as = RecordPage)]
pub struct RecordPageSchema {
    records: Vec<SavedRecordSchema>,
    /// The `from` of the next page, with a filter or `order=desc`. A descending page that reaches position 0 has none.
    #[schema(nullable = false)]
    next_position: Option<u64>,
}

#[derive(ToSchema)]
#[schema(as = DrandRound)]
pub struct DrandRoundSchema {
    round: u64,
    randomness: String,
    signature: String,
}
