//! The messages of the relay layer. See `crates/relay/README.md`.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::decode_bounded_list;
use crate::limits::MAX_RELAY_GROUP_SIZE;
use crate::{Blob, Peer, ValidatorIndex};

/// Unique among all messages of one sender, so it is also their nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MessageId {
    /// Random for each process.
    pub session: u64,
    pub sequence: u64,
}

/// A member's reply, encrypted for the origin.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EncryptedReply {
    pub id: MessageId,
    pub ciphertext: Blob,
}

/// A member's message is the encoding `prefix`, which all members share, followed by its decrypted `suffix`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum RelayMessage {
    /// From an origin to a relay: the suffix of each member, in ascending order.
    Bundle {
        id: MessageId,
        prefix: Blob,
        #[borsh(deserialize_with = "decode_member_list")]
        suffixes: Vec<(ValidatorIndex, Blob)>,
    },
    /// From a relay to a member.
    Entry { origin: Peer, id: MessageId, prefix: Blob, suffix: Blob },
    /// From a member to a relay, for the entry with `id`.
    Reply { origin: Peer, id: MessageId, reply: EncryptedReply },
    /// From a relay to an origin, for the bundle with `id`.
    ReplyList {
        id: MessageId,
        #[borsh(deserialize_with = "decode_member_list")]
        replies: Vec<(ValidatorIndex, EncryptedReply)>,
    },
}

fn decode_member_list<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<T>> {
    decode_bounded_list(reader, MAX_RELAY_GROUP_SIZE, T::deserialize_reader)
}
