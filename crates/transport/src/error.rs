//! The reasons for which a connection is refused or dropped.

use std::io;
use std::time::Duration;

use wildgate_types::{Digest, Peer};

#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("the peer closed the connection")]
    Closed,
    #[error("the peer closed the connection because it was idle")]
    Idle,
    #[error("no response within {0:?}")]
    Timeout(Duration),
    #[error("the peer does not use the Wildgate wire protocol")]
    Preamble,
    #[error("the peer uses wire version {remote}; this node uses version {local}")]
    WireVersion { local: u16, remote: u16 },
    #[error("the peer belongs to network {remote}; this node belongs to network {local}")]
    Network { local: Digest, remote: Digest },
    #[error("the peer has another instance_id: one side belongs to a copy or a restore of this network")]
    Instance,
    #[error("the peer claims to be {0}, which is not a peer in this node's genesis")]
    UnknownPeer(Peer),
    #[error("expected {expected} at this address, found {actual}")]
    Identity { expected: Peer, actual: Peer },
    #[error("{0} exceeds the rate limit of handshakes")]
    HandshakeRate(Peer),
    #[error("authentication failed: {0}")]
    Authentication(snow::Error),
    #[error("a frame of {byte_count} bytes exceeds the limit of {limit} bytes")]
    FrameSize { byte_count: usize, limit: usize },
    #[error("a frame is not a valid message: {0}")]
    Malformed(io::Error),
}

impl From<snow::Error> for ConnectionError {
    fn from(error: snow::Error) -> Self {
        Self::Authentication(error)
    }
}

impl ConnectionError {
    pub fn is_closed_by_peer(&self) -> bool {
        matches!(self, Self::Closed)
            || matches!(self, Self::Io(error) if error.kind() == io::ErrorKind::ConnectionReset)
    }

    /// Whether a stopped or unreachable peer explains the error, which is then not worth a warning.
    pub fn is_outage(&self) -> bool {
        matches!(self, Self::Io(_) | Self::Closed | Self::Idle | Self::Timeout(_))
    }
}
