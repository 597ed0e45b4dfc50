//! Where a network's nodes listen.

use serde::{Deserialize, Serialize};

/// `host:port` addresses, by node index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressBook {
    /// That of `network.json`. A handshake fails between two instances, such as a network and its restored snapshot.
    pub instance_id: String,
    pub validators: Vec<NodeAddresses>,
    pub operators: Vec<NodeAddresses>,
    /// Of a machine's supervisor, with the scheme.
    pub control_url: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeAddresses {
    pub peer: String,
    pub http: String,
}
