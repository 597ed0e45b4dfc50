//! What producers state about draws in their headers.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::decode_bounded_list;
use crate::limits::MAX_CUTOFF_COUNT;
use crate::{ProducerClock, ProducerId, Round};

/// Gives `clock.round` as the cutoff to the draws of `producer` up to `clock.verified_height` that have none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cutoff {
    pub producer: ProducerId,
    pub clock: ProducerClock,
}

/// On demand: how the other producers keep rounds open for slow clients. No rule of the chain reads it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reservation {
    /// The producer gives new draws a later round than this one.
    pub taken_round: Round,
    /// The grace period that the producer's clients need of all producers; 0 requests none.
    pub grace_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DrawNotice {
    /// With these, even if there are none, the header's own clock gives no cutoff.
    Cutoffs(#[borsh(deserialize_with = "decode_cutoffs")] Vec<Cutoff>),
    Reservation(Reservation),
}

fn decode_cutoffs(reader: &mut impl io::Read) -> io::Result<Vec<Cutoff>> {
    decode_bounded_list(reader, MAX_CUTOFF_COUNT, Cutoff::deserialize_reader)
}
