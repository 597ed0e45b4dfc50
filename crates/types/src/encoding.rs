//! Byte containers, hashing and signing domains.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use derive_more::{Deref, From};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest as _, Sha256};

/// A fixed-size byte string: raw in Borsh, lowercase hex in JSON and in messages.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ByteArray<const LENGTH: usize>(pub [u8; LENGTH]);

/// A SHA-256 output.
pub type Digest = ByteArray<32>;

impl<const LENGTH: usize> Default for ByteArray<LENGTH> {
    fn default() -> Self {
        Self([0; LENGTH])
    }
}

impl<const LENGTH: usize> fmt::Display for ByteArray<LENGTH> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl<const LENGTH: usize> fmt::Debug for ByteArray<LENGTH> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl<const LENGTH: usize> std::str::FromStr for ByteArray<LENGTH> {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut array = Self::default();
        hex::decode_to_slice(text, &mut array.0)?;
        Ok(array)
    }
}

impl<const LENGTH: usize> Serialize for ByteArray<LENGTH> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de, const LENGTH: usize> Deserialize<'de> for ByteArray<LENGTH> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <String as Deserialize>::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

/// Reference-counted bulk bytes. Borsh's own `Bytes` decoder copies one byte at a time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deref, From)]
#[from(forward)]
pub struct Blob(pub Bytes);

impl BorshSerialize for Blob {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.0[..], writer)
    }
}

impl BorshDeserialize for Blob {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::<u8>::deserialize_reader(reader).map(Self::from)
    }
}

/// Decodes a list of at most `max_count` elements. For elements that can be much larger in memory than
/// on the wire, so that a frame's size limit alone does not bound what it decodes to.
pub(crate) fn decode_bounded_list<R: io::Read, T>(
    reader: &mut R,
    max_count: usize,
    decode_element: impl Fn(&mut R) -> io::Result<T>,
) -> io::Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > max_count {
        let message = format!("a list has {count} elements; the limit is {max_count}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let mut elements = Vec::with_capacity(count);
    for _ in 0..count {
        elements.push(decode_element(reader)?);
    }
    Ok(elements)
}

/// Fails with `InvalidData` unless `is_consistent`, which states a rule for the decoded `field`.
pub fn check_decoded_field(field: &str, is_consistent: bool) -> io::Result<()> {
    let create_error =
        || io::Error::new(io::ErrorKind::InvalidData, format!("no chain can give its {field}"));
    is_consistent.then_some(()).ok_or_else(create_error)
}

/// Separates the uses of SHA-256, so that a hash or signature of one kind is never valid as another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case", prefix = "wildgate/v1/")]
pub enum Domain {
    Genesis,
    Key,
    Block,
    Vote,
    Timeout,
    Batch,
    BeaconValue,
    Schedule,
    Draw,
    WriterMacKey,
    RelayKey,
    Checkpoint,
}

/// SHA-256 of the concatenation of `parts`.
pub fn hash_parts(parts: &[&[u8]]) -> Digest {
    let mut hasher = Sha256::new();
    parts.iter().for_each(|part| hasher.update(part));
    ByteArray(hasher.finalize().into())
}

/// SHA-256 of the Borsh encoding of `(domain tag, value)`.
pub fn hash_value(domain: Domain, value: &impl BorshSerialize) -> Digest {
    let mut hasher = Sha256::new();
    borsh::to_writer(&mut hasher, &(<&str>::from(domain), value)).expect("a hasher accepts every write");
    ByteArray(hasher.finalize().into())
}

pub fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("no collection has 2^32 elements")
}
