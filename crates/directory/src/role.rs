//! The three kinds of node, as users name them.

use serde::{Deserialize, Serialize};
use wildgate_types::{OperatorIndex, Peer, ProducerId, ValidatorIndex};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Role {
    Validator,
    Gateway,
    Operator,
}

impl Role {
    pub fn split_identity(identity: Peer) -> (Self, u16) {
        match identity {
            Peer::Validator(index) => (Self::Validator, index.0),
            Peer::Producer(index) => (Self::Gateway, index.0),
            Peer::Operator(index) => (Self::Operator, index.0.into()),
        }
    }

    pub fn to_identity(self, index: u16) -> Peer {
        match self {
            Self::Validator => Peer::Validator(ValidatorIndex(index)),
            Self::Gateway => Peer::Producer(ProducerId(index)),
            Self::Operator => Peer::Operator(OperatorIndex(index as u8)),
        }
    }
}
