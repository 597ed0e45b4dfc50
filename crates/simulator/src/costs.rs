//! The CPU time of each operation. `journal/simulator-cpu-model.md` has the source of each value.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use strum::{EnumCount, VariantArray};

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, VariantArray, strum::Display, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum Operation {
    /// A validator's signature on a vote, a proposal or a timeout.
    Signature,
    /// The verification of an aggregate or a share.
    Pairing,
    /// Each aggregate after the first in one verification.
    FurtherClaim,
    /// The verification of a beacon round's group signature, with its hint.
    BeaconPairing,
    /// Each round after the first in one such verification.
    FurtherRound,
    /// What such a verification adds without its hint, once.
    FinalExponent,
    /// What it adds without its hint, for each round.
    SubgroupCheck,
    /// The computation of a hint for one round.
    BeaconHint,
    /// Each round after the first in one hint.
    FurtherHintRound,
    /// An operator's partial signature.
    BeaconSignature,
    /// The decoding of one share and its addition to an aggregate.
    Aggregation,
    /// The verification of a writer's or an operator's signature.
    Ed25519Check,
    /// An append and an fsync, without the time that the process is blocked.
    Sync,
    /// The scheduling of a process that was blocked, and the refill of its caches.
    Wakeup,
    /// The state machine's handling of one input, without cryptography.
    Input,
    /// The sending of a message to one recipient, or its reception.
    Message,
    /// The encryption, copying and hashing of 1,024 bytes of a message, at each end.
    MessageKibibyte,
    /// The gateway's parsing of one record.
    RecordParsing,
    /// The gateway's compression and erasure coding of one record.
    RecordSealing,
    /// The gateway's storing of one saved record, and its share of the response.
    RecordReceipt,
}

impl Operation {
    fn get_default_cost(self) -> Duration {
        Duration::from_micros(match self {
            Self::Signature => 30,
            Self::Pairing => 450,
            Self::FurtherClaim => 150,
            Self::BeaconPairing => 340,
            Self::FurtherRound => 245,
            Self::FinalExponent => 205,
            Self::SubgroupCheck => 55,
            Self::BeaconHint => 2_000,
            Self::FurtherHintRound => 450,
            Self::BeaconSignature => 250,
            Self::Aggregation => 3,
            Self::Ed25519Check => 60,
            Self::Sync => 40,
            Self::Wakeup => 25,
            Self::Input => 20,
            Self::Message => 20,
            Self::MessageKibibyte => 2,
            Self::RecordParsing => 6,
            Self::RecordSealing => 3,
            Self::RecordReceipt => 5,
        })
    }
}

#[derive(Clone, Copy, Debug)]
pub struct CostTable([Duration; Operation::COUNT]);

impl Default for CostTable {
    fn default() -> Self {
        Self(std::array::from_fn(|index| Operation::VARIANTS[index].get_default_cost()))
    }
}

impl CostTable {
    pub fn get_cost(&self, operation: Operation) -> Duration {
        self.0[operation as usize]
    }

    pub fn set_cost(&mut self, operation: Operation, cost: Duration) {
        self.0[operation as usize] = cost;
    }

    pub(crate) fn sum_costs(&self, counts: &OperationCounts) -> Duration {
        self.0.iter().zip(counts.0).map(|(&cost, count)| cost * count as u32).sum()
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct OperationCounts([u64; Operation::COUNT]);

impl OperationCounts {
    pub fn get_count(&self, operation: Operation) -> u64 {
        self.0[operation as usize]
    }

    pub fn count_pairings(&self) -> u64 {
        self.get_count(Operation::Pairing) + self.get_count(Operation::BeaconPairing)
    }

    pub fn subtract_counts(&self, earlier: &Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] - earlier.0[index]))
    }
}

/// Totals of all processes. One process runs at a time, so the difference across a step is that step's.
#[derive(Default)]
pub(crate) struct OperationCounter([AtomicU64; Operation::COUNT]);

impl OperationCounter {
    pub fn add_count(&self, operation: Operation, count: usize) {
        self.0[operation as usize].fetch_add(count as u64, Ordering::Relaxed);
    }

    pub fn read_counts(&self) -> OperationCounts {
        OperationCounts(self.0.each_ref().map(|count| count.load(Ordering::Relaxed)))
    }
}
