//! Draw requests and their outcomes.
//!
//! An outcome depends only on the round's value and on the record's bytes. Its position, its height
//! and its batch do not enter, so no validator can steer it.

use std::collections::BTreeSet;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use wildgate_types::{Digest, Domain, Round, hash_value};

use crate::RandomStream;

pub const MAX_DRAW_ID_BYTES: usize = 256;
pub const MAX_DRAW_COUNT: u32 = 10_000;
pub const MAX_SHUFFLE_SIZE: u64 = 1 << 32;
pub const MAX_WEIGHT_COUNT: usize = 100_000;

/// The `draw` field of a record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(try_from = "DrawFields", into = "DrawFields")]
pub struct DrawRequest {
    /// Chosen by the app. It makes the outcomes of otherwise equal records independent.
    pub id: String,
    pub round: Round,
    pub kind: DrawKind,
    pub count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum DrawKind {
    /// Distinct values from 0 to `size - 1`.
    Shuffle { size: u64 },
    /// Independent values from `min` to `max`, both inclusive.
    Integers { min: i64, max: i64 },
    /// Independent indexes into `weights`, each with a probability in proportion to its weight.
    Weighted { weights: Vec<u64> },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DrawError {
    #[error("{name} is {value}; expected 1 to {maximum}")]
    OutOfRange { name: &'static str, value: u64, maximum: u64 },
    #[error("draw.min is {min}, which is above draw.max, {max}")]
    EmptyRange { min: i64, max: i64 },
    #[error("a draw of type \"shuffle\" requires draw.size, and takes no draw.min, draw.max or draw.weights")]
    ShuffleFields,
    #[error(
        "a draw of type \"integers\" requires draw.min and draw.max, and takes no draw.size or draw.weights"
    )]
    IntegersFields,
    #[error(
        "a draw of type \"weighted\" requires draw.weights, and takes no draw.size, draw.min or draw.max"
    )]
    WeightedFields,
    #[error("the sum of draw.weights is {0}; expected 1 to {max}", max = u64::MAX)]
    WeightSum(u128),
    #[error("draw.type is {0:?}; expected \"shuffle\", \"integers\" or \"weighted\"")]
    UnknownType(String),
}

fn check_range(name: &'static str, value: u64, maximum: u64) -> Result<(), DrawError> {
    (1..=maximum).contains(&value).then_some(()).ok_or(DrawError::OutOfRange { name, value, maximum })
}

fn check_weights(weights: &[u64]) -> Result<(), DrawError> {
    check_range("the length of draw.weights", weights.len() as u64, MAX_WEIGHT_COUNT as u64)?;
    let sum: u128 = weights.iter().copied().map(u128::from).sum();
    (1..=u64::MAX.into()).contains(&sum).then_some(()).ok_or(DrawError::WeightSum(sum))
}

impl DrawRequest {
    /// Checks the limits. Whether the round is still in the future is the producer's check.
    pub fn validate(&self) -> Result<(), DrawError> {
        check_range("the byte length of draw.id", self.id.len() as u64, MAX_DRAW_ID_BYTES as u64)?;
        check_range("draw.round", self.round.0, u64::MAX)?;
        let max_count = match self.kind {
            DrawKind::Shuffle { size } => check_range("draw.size", size, MAX_SHUFFLE_SIZE).map(|()| size)?,
            DrawKind::Integers { min, max } if min > max => return Err(DrawError::EmptyRange { min, max }),
            DrawKind::Integers { .. } => u64::MAX,
            DrawKind::Weighted { ref weights } => check_weights(weights).map(|()| u64::MAX)?,
        };
        check_range("draw.count", self.count.into(), max_count.min(MAX_DRAW_COUNT.into()))
    }

    /// Whether some value of the round could give `outcome`. Only such an outcome can be forced.
    pub fn permits_outcome(&self, outcome: &[i64]) -> bool {
        let is_possible = |&value: &i64| match &self.kind {
            DrawKind::Shuffle { size } => u64::try_from(value).is_ok_and(|value| value < *size),
            DrawKind::Integers { min, max } => (*min..=*max).contains(&value),
            DrawKind::Weighted { weights } => {
                usize::try_from(value).is_ok_and(|index| weights.get(index) > Some(&0))
            }
        };
        let permits_repeats = !matches!(self.kind, DrawKind::Shuffle { .. });
        outcome.len() == self.count as usize
            && outcome.iter().all(is_possible)
            && (permits_repeats || BTreeSet::from_iter(outcome).len() == outcome.len())
    }
}

/// The outcome of the draw in the record whose stored bytes are `record_bytes`, given its round's
/// `value`. It is empty if `request` is invalid.
pub fn compute_outcome(value: &Digest, record_bytes: &[u8], request: &DrawRequest) -> Vec<i64> {
    if request.validate().is_err() {
        return Vec::new();
    }
    let mut stream = RandomStream::new(hash_value(Domain::Draw, &(value, record_bytes)));
    match request.kind {
        DrawKind::Shuffle { size } => {
            stream.into_shuffle(size).take(request.count as usize).map(u64::cast_signed).collect()
        }
        DrawKind::Integers { min, max } => {
            let sample = |_| min.wrapping_add_unsigned(stream.sample_up_to(max.abs_diff(min)));
            (0..request.count).map(sample).collect()
        }
        DrawKind::Weighted { ref weights } => {
            let mut sum = 0;
            let mut add_weight = |weight: &u64| {
                sum += weight;
                sum
            };
            let cumulative_weights: Vec<u64> = weights.iter().map(&mut add_weight).collect();
            let samples = (0..request.count).map(|_| stream.sample_up_to(sum - 1));
            samples.map(|sample| cumulative_weights.partition_point(|end| *end <= sample) as i64).collect()
        }
    }
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", try_from = "String")]
#[schemars(!try_from)]
enum DrawType {
    Shuffle,
    Integers,
    Weighted,
}

impl TryFrom<String> for DrawType {
    type Error = DrawError;

    fn try_from(name: String) -> Result<Self, DrawError> {
        match name.to_ascii_lowercase().as_str() {
            "shuffle" => Ok(Self::Shuffle),
            "integers" => Ok(Self::Integers),
            "weighted" => Ok(Self::Weighted),
            _ => Err(DrawError::UnknownType(name.chars().take(MAX_DRAW_ID_BYTES).collect())),
        }
    }
}

/// A request for random integers that a future beacon round decides.
// Flat, because Serde cannot refuse unknown fields next to a flattened enum.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, expecting = "a draw object")]
struct DrawFields {
    /// Chosen by the app, and distinct for each draw.
    id: String,
    /// A beacon round that is not yet due.
    round: u64,
    r#type: DrawType,
    /// For `shuffle`: the outcome has distinct values from 0 to `size - 1`.
    #[serde(skip_serializing_if = "Option::is_none")]
    size: Option<u64>,
    /// For `integers`: the inclusive lower bound.
    #[serde(skip_serializing_if = "Option::is_none")]
    min: Option<i64>,
    /// For `integers`: the inclusive upper bound.
    #[serde(skip_serializing_if = "Option::is_none")]
    max: Option<i64>,
    /// For `weighted`: the outcome has indexes into this list, drawn with replacement.
    #[serde(skip_serializing_if = "Option::is_none")]
    weights: Option<Vec<u64>>,
    /// The number of values in the outcome.
    count: u32,
}

impl TryFrom<DrawFields> for DrawRequest {
    type Error = DrawError;

    fn try_from(fields: DrawFields) -> Result<Self, DrawError> {
        let kind = match (fields.r#type, fields.size, fields.min, fields.max, fields.weights) {
            (DrawType::Shuffle, Some(size), None, None, None) => DrawKind::Shuffle { size },
            (DrawType::Shuffle, ..) => return Err(DrawError::ShuffleFields),
            (DrawType::Integers, None, Some(min), Some(max), None) => DrawKind::Integers { min, max },
            (DrawType::Integers, ..) => return Err(DrawError::IntegersFields),
            (DrawType::Weighted, None, None, None, Some(weights)) => DrawKind::Weighted { weights },
            (DrawType::Weighted, ..) => return Err(DrawError::WeightedFields),
        };
        Ok(Self { id: fields.id, round: Round(fields.round), kind, count: fields.count })
    }
}

impl From<DrawRequest> for DrawFields {
    fn from(request: DrawRequest) -> Self {
        let (r#type, size, min, max, weights) = match request.kind {
            DrawKind::Shuffle { size } => (DrawType::Shuffle, Some(size), None, None, None),
            DrawKind::Integers { min, max } => (DrawType::Integers, None, Some(min), Some(max), None),
            DrawKind::Weighted { weights } => (DrawType::Weighted, None, None, None, Some(weights)),
        };
        Self { id: request.id, round: request.round.0, r#type, size, min, max, weights, count: request.count }
    }
}
