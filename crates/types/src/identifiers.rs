//! Newtypes for indexes, and the order of views and ranks.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde::{Deserialize, Serialize};

macro_rules! define_integer {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl $name {
            /// Saturates, so that an extreme value from a peer cannot overflow.
            #[must_use]
            pub fn get_next(self) -> Self {
                Self(self.0.saturating_add(1))
            }

            pub fn to_usize(self) -> usize {
                self.0 as usize
            }
        }
    };
}

define_integer! {
    /// A block's index in the chain. Height 0 is genesis.
    Height(u64)
}
define_integer! {
    /// A record's index in the log, from 0.
    Position(u64)
}
define_integer! {
    /// A beacon round, from 1.
    Round(u64)
}
define_integer! {
    /// A range of `epoch_length` heights that share a leader schedule.
    Epoch(u64)
}
define_integer! {
    /// An index into the validators of genesis.
    ValidatorIndex(u16)
}
define_integer! {
    /// An index into the beacon operators of genesis.
    OperatorIndex(u8)
}
define_integer! {
    /// An index into the writers of genesis. A *writer* is an entry there, with its keys. Its *producer* is the
    /// process that signs a stream of batches with those keys.
    ProducerId(u16)
}

/// One leader's turn.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[display("{epoch}.{attempt}")]
pub struct View {
    pub epoch: Epoch,
    pub attempt: u32,
}

impl View {
    pub fn new(epoch: Epoch, attempt: u32) -> Self {
        Self { epoch, attempt }
    }

    #[must_use]
    pub fn get_next_attempt(self) -> Self {
        Self::new(self.epoch, self.attempt.saturating_add(1))
    }
}

/// Orders all proposals. Steps start at 1; the default rank belongs to genesis.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[display("{view}.{step}")]
pub struct Rank {
    pub view: View,
    pub step: u32,
}

impl Rank {
    /// A block ranks above its parent, and directly above it if both are from one view.
    pub fn is_successor_of(self, parent: Self) -> bool {
        self.view > parent.view || (self.view == parent.view && Some(self.step) == parent.step.checked_add(1))
    }
}

/// The authenticated identity at the other end of a connection.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    derive_more::From,
)]
#[serde(rename_all = "snake_case")]
pub enum Peer {
    #[display("validator {_0}")]
    Validator(ValidatorIndex),
    #[display("producer {_0}")]
    Producer(ProducerId),
    #[display("operator {_0}")]
    Operator(OperatorIndex),
}
