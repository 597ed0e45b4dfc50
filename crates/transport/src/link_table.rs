//! The links to all other nodes, in one array: the validators, the producers, the operators.

use std::ops::Index;

use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{Committee, OperatorIndex, Peer, ProducerId};

use crate::link::Link;

pub(crate) struct LinkTable {
    /// Has an unused entry for this node, so that a peer's index needs no search.
    links: Vec<Link>,
    identity: Peer,
    validator_count: usize,
    producer_count: usize,
}

impl LinkTable {
    pub fn new(committee: &Committee, identity: Peer, create_link: impl Fn(Peer) -> Link) -> Self {
        let producer_count = committee.get_genesis().writers.len();
        let producers = (0..producer_count as u16).map(ProducerId).map(Peer::Producer);
        let operators = (0..OPERATOR_COUNT as u8).map(OperatorIndex).map(Peer::Operator);
        let peers = committee.list_validators().map(Peer::Validator).chain(producers).chain(operators);
        let validator_count = committee.get_validator_count();
        Self { links: peers.map(create_link).collect(), identity, validator_count, producer_count }
    }

    /// An upper bound of the indexes.
    pub fn len(&self) -> usize {
        self.links.len()
    }

    /// `None` for this node, and for a peer that is not in genesis.
    pub fn find_index(&self, peer: Peer) -> Option<usize> {
        let index = match peer {
            Peer::Validator(index) => index.to_usize(),
            Peer::Producer(index) => self.validator_count + index.to_usize(),
            Peer::Operator(index) => self.validator_count + self.producer_count + index.to_usize(),
        };
        (peer != self.identity && self.links.get(index)?.peer == peer).then_some(index)
    }

    pub fn get(&self, peer: Peer) -> Option<&Link> {
        self.find_index(peer).map(|index| &self.links[index])
    }

    pub fn iter(&self) -> impl Iterator<Item = &Link> {
        self.links.iter().filter(|link| link.peer != self.identity)
    }
}

impl Index<usize> for LinkTable {
    type Output = Link;

    fn index(&self, index: usize) -> &Link {
        &self.links[index]
    }
}

impl Index<Peer> for LinkTable {
    type Output = Link;

    fn index(&self, peer: Peer) -> &Link {
        self.get(peer).expect("the peer is another node of genesis")
    }
}
