//! What nodes see of the app and the log does not show. `wildgate run` derives its findings from both.

use std::hash::{DefaultHasher, Hasher};
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use wildgate_types::{Peer, Round};

use crate::FaultId;

/// The start of the `User-Agent` of Wildgate's own clients, whose reads are not the app's.
pub const INTERNAL_USER_AGENT: &str = "wildgate-internal";

/// One line of a node's observation file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Observation {
    pub node: Peer,
    pub unix_ms: u64,
    pub event: AppEvent,
}

/// `saved_count` is the length of the gateway's log at the event, which orders it among the records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AppEvent {
    /// The first attempt of a saved write ended without its receipt, at `end_unix_ms`.
    ReceiptLost {
        positions: Range<u64>,
        key_hash: Option<u64>,
        cause: LossCause,
        end_unix_ms: u64,
        saved_count: u64,
    },
    /// A later request with this idempotency key learned that the key's write is saved.
    RetryAnswered { key_hash: u64 },
    /// The app read these positions from this gateway for the first time.
    RecordsServed { positions: Vec<Range<u64>>, saved_count: u64 },
    /// The app asked this gateway for the state of the draws at these positions for the first time.
    DrawsServed { positions: Vec<Range<u64>>, saved_count: u64 },
    /// The app got the value of this round, which was not in the log, from the gateway's drand routes.
    SkippedRoundServed { round: Round, saved_count: u64 },
    /// A fault refused or held an attempt to write the records with these `compute_fingerprint` values.
    WriteDeferred { fingerprints: Vec<u64>, saved_count: u64 },
    /// This gateway's records from `first_position` on were first sent when the log had `saved_count` records.
    SentAfterDraws { first_position: u64, saved_count: u64 },
    /// The block with these positions has a draw.
    DrawsSaved { positions: Range<u64> },
    /// A fault withheld or leaked the round of a draw at one of these positions.
    RoundSelected { positions: Range<u64>, fault_id: FaultId },
    /// A validator or operator answered a `GET` of this path and query.
    DirectRead { target: String },
    /// The file is at its size limit, and lacks all later events.
    Truncated,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LossCause {
    /// The fault lost the response, or held the write until its client had left.
    Fault(FaultId),
    /// The gateway answered 504.
    GatewayTimeout,
    /// The client closed its connection after waiting for this long.
    Disconnect { wait_ms: u64 },
}

/// A hash of a record's canonical text, or of a key. It is the same in all processes of one binary.
pub fn compute_fingerprint(record: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(record);
    hasher.finish()
}

/// The observations of all nodes, in order of time.
pub fn read_observations(directory: &Path) -> Result<Vec<Observation>> {
    let read_files = || -> std::io::Result<_> {
        let mut observations: Vec<Observation> = Vec::new();
        for entry in std::fs::read_dir(directory)? {
            for line in BufReader::new(std::fs::File::open(entry?.path())?).split(b'\n') {
                // A running or killed node may leave an incomplete line.
                observations.extend(serde_json::from_slice(&line?));
            }
        }
        observations.sort_by_key(|observation| observation.unix_ms);
        Ok(observations)
    };
    read_files().with_context(|| format!("cannot read the observations in {}", directory.display()))
}
