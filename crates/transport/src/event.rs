//! What a transport reports to its node.

use tokio::sync::mpsc;
use wildgate_types::{Message, Peer};

#[derive(Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "nearly all events are messages")]
pub enum TransportEvent {
    Message(Peer, Message),
    /// A connection was established, or a block on it ended. Earlier messages may have been lost, and
    /// the peer may have restarted. It can repeat without a `Disconnected` in between.
    Connected(Peer),
    /// The peer is known to be down: its connection was lost or a dial failed.
    Disconnected(Peer),
}

pub type EventReceiver = mpsc::Receiver<TransportEvent>;
