//! The export format: JSON Lines with a header, the commit proof, every height, then every record.
//!
//! The chain comes before the records so that a reader knows every beacon value when it meets a draw.

use std::borrow::Cow;
use std::io::{self, BufRead, Read};

use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use wildgate_api::{Draw, DrawStatus, HeightSummary};
use wildgate_types::limits::{MAX_BLOCK_BATCH_COUNT, MAX_FORCED_OUTCOME_BYTES};
use wildgate_types::{
    Block, ByteArray, CommitProof, Digest, Ed25519Signature, FormatVersion, Genesis, Height, Position, Round,
};

/// The `format_version` of an export that starts at a checkpoint. Any other has that of its genesis, which stays far below.
pub const CHECKPOINT_EXPORT_VERSION: u32 = 101;
/// That of an export without a checkpoint whose genesis has version 1, and whose headers have begun to state clocks.
pub const UPGRADED_EXPORT_VERSION: u32 = 102;
/// The same without a `CheckpointSignature`, as release 0.5.0 wrote it.
pub const UNSIGNED_CHECKPOINT_EXPORT_VERSION: u32 = 100;

/// As in `\u0000`.
const MAX_JSON_BYTES_PER_BYTE: usize = 6;
/// Exceeds a record with every byte escaped, the genesis of 1,000 validators, and a block without forced outcomes.
const MAX_LINE_BYTES: usize = 8 << 20;
const MAX_FORCED_JSON_BYTES: usize =
    MAX_BLOCK_BATCH_COUNT * MAX_FORCED_OUTCOME_BYTES * MAX_JSON_BYTES_PER_BYTE;

/// Any line but a record's.
#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
#[allow(clippy::large_enum_variant, reason = "one line exists at a time")]
pub enum ChainLine<'a> {
    Header {
        /// That of `genesis`, or a version with a checkpoint.
        format_version: u32,
        network_id: Digest,
        genesis: Cow<'a, Genesis>,
    },
    /// The parts together are the state below the first height.
    Checkpoint {
        #[serde(with = "hex")]
        part: Vec<u8>,
    },
    CheckpointSignature {
        signature: Ed25519Signature,
    },
    /// `proof` is null if nothing is committed.
    Commit {
        proof: Option<Cow<'a, CommitProof>>,
    },
    Height {
        summary: HeightSummary,
        block: Cow<'a, Block>,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordTag {
    Record,
}

/// Not a variant of `ChainLine`, because Serde buffers each internally tagged value.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecordLine<'a> {
    pub r#type: RecordTag,
    pub position: Position,
    pub height: Height,
    /// The start of the record's leaf hash. It only serves to name the altered record of a batch.
    pub checksum: ByteArray<4>,
    /// The stored text as a string, since reformatting it would change its hash.
    pub record: Cow<'a, str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub draw: Option<ExportedDraw>,
}

/// Unlike the `Draw` of the HTTP API, it has a fixed set of fields, each of which the audit verifies.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExportedDraw {
    pub position: Position,
    pub status: DrawStatus,
    pub round: Round,
    #[serde(deserialize_with = "Option::deserialize")]
    pub outcome: Option<Vec<i64>>,
    #[serde(deserialize_with = "Option::deserialize")]
    pub beacon_height: Option<Height>,
    pub late: bool,
    /// Present from format version 2.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub forced: Option<bool>,
}

impl ExportedDraw {
    pub fn new(draw: Draw, format_version: FormatVersion) -> Self {
        let Draw { position, status, round, outcome, beacon_height, late, .. } = draw;
        let forced = (format_version >= FormatVersion::V2).then_some(draw.forced);
        Self { position, status, round, outcome, beacon_height, late, forced }
    }
}

pub fn get_checksum(leaf_hash: &Digest) -> ByteArray<4> {
    ByteArray(std::array::from_fn(|index| leaf_hash.0[index]))
}

pub fn convert_to_json(value: &impl Serialize) -> serde_json::Value {
    serde_json::to_value(value).expect("the value has only string keys")
}

pub fn append_line(output: &mut Vec<u8>, line: &impl Serialize) {
    serde_json::to_writer(&mut *output, line).expect("a line has only string keys");
    output.push(b'\n');
}

/// A script may trust every field of an audited line, so the line must have no field or form that parsing drops.
pub fn parse_canonical_line<Line: Serialize + DeserializeOwned>(text: &[u8]) -> serde_json::Result<Line> {
    let line = serde_json::from_slice(text)?;
    if serde_json::to_vec(&line)? != text.trim_ascii_end()
        && let Some(path) = find_difference(&serde_json::from_slice(text)?, &convert_to_json(&line))
    {
        let name = if path.is_empty() { "the line".to_owned() } else { format!("field {path}") };
        return Err(serde_json::Error::custom(format!("{name} is unknown, absent or not canonical")));
    }
    Ok(line)
}

/// The path of the first field that differs, such as `.summary.beacon`.
fn find_difference(actual: &Value, expected: &Value) -> Option<String> {
    match (actual, expected) {
        _ if actual == expected => None,
        (Value::Object(actual), Value::Object(expected)) => {
            actual.keys().chain(expected.keys()).find_map(|name| {
                let fields = actual.get(name).zip(expected.get(name));
                let rest = fields
                    .map_or(Some(String::new()), |(actual, expected)| find_difference(actual, expected))?;
                Some(format!(".{name}{rest}"))
            })
        }
        _ => Some(String::new()),
    }
}

/// Reads lines of bounded length, skipping blank ones.
pub struct LineReader<Input> {
    input: Input,
    line_number: u64,
    /// Whether the next lines may have a block with forced outcomes.
    pub allows_forced_outcomes: bool,
}

impl<Input: BufRead> LineReader<Input> {
    pub fn new(input: Input) -> Self {
        Self { input, line_number: 0, allows_forced_outcomes: false }
    }

    /// The number of the last line that was read, from 1.
    pub fn get_line_number(&self) -> u64 {
        self.line_number
    }

    /// Appends the next line to `output`; returns `false` at the end of the input.
    pub fn read_line(&mut self, output: &mut Vec<u8>) -> io::Result<bool> {
        let start = output.len();
        let max_bytes =
            (MAX_LINE_BYTES + if self.allows_forced_outcomes { MAX_FORCED_JSON_BYTES } else { 0 }) as u64;
        loop {
            let byte_count = self.input.by_ref().take(max_bytes).read_until(b'\n', output)? as u64;
            self.line_number += u64::from(byte_count > 0);
            if byte_count == max_bytes {
                let message = format!("line {} is longer than {max_bytes} bytes", self.line_number);
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            if byte_count == 0 || !output[start..].trim_ascii_start().is_empty() {
                return Ok(byte_count > 0);
            }
            output.truncate(start);
        }
    }
}
