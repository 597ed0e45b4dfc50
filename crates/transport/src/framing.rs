//! The byte stream after the handshake.
//!
//! A frame is a little-endian `u32` length and a Borsh-encoded message. The concatenated frames are
//! cut into chunks, each sent as a little-endian `u16` length and a Noise ciphertext. An empty chunk aborts the
//! incomplete frame before it, and is otherwise a keepalive. An empty frame closes an idle connection.

use bytes::Bytes;
use wildgate_types::limits::{
    MAX_BATCH_PAYLOAD_BYTES, MAX_CUTOFF_QUERY_COUNT, MAX_FORCED_OUTCOME_BYTES, MAX_QUERY_RANGE_COUNT,
    MAX_SIGNED_RANGE_COUNT,
};
use wildgate_types::{Committee, Message, Peer, compute_shard_size, count_distinct_shards};

use crate::cipher::{Cipher, TAG_BYTES};
use crate::error::ConnectionError;

pub(crate) const MAX_CHUNK_PLAINTEXT_BYTES: usize = u16::MAX as usize - TAG_BYTES;
const FRAME_PREFIX_BYTES: usize = size_of::<u32>();
pub(crate) const CLOSE_FRAME: [u8; FRAME_PREFIX_BYTES] = 0_u32.to_le_bytes();
const CHUNK_PREFIX_BYTES: usize = size_of::<u16>();

/// Operators and validators exchange only single signatures.
const MAX_OPERATOR_FRAME_BYTES: usize = 1 << 10;
const ROUND_RANGE_BYTES: usize = size_of::<wildgate_types::RoundRange>();
/// A full `CutoffRequest`, which is larger than its reply.
const MAX_CUTOFF_FRAME_BYTES: usize = MAX_CUTOFF_QUERY_COUNT
    * (size_of::<wildgate_types::CutoffQuery>() + MAX_QUERY_RANGE_COUNT * ROUND_RANGE_BYTES);
/// A full `Message::SignedRounds`.
const MAX_SIGNED_ROUNDS_FRAME_BYTES: usize =
    MAX_SIGNED_RANGE_COUNT * size_of::<wildgate_types::SignedRange>() + MAX_OPERATOR_FRAME_BYTES;
/// The largest shard, which is a whole payload under full replication, or a segment. `OversizedFrames` can raise it.
const MAX_VALIDATOR_FRAME_BYTES: usize = 2 * MAX_BATCH_PAYLOAD_BYTES;
/// A batch's header and the length prefixes of its shards.
const MAX_BATCH_OVERHEAD_BYTES: usize = (1 << 16) + MAX_FORCED_OUTCOME_BYTES;

pub(crate) fn compute_frame_limit(committee: &Committee, sender: Peer, receiver: Peer) -> usize {
    match (sender, receiver) {
        (Peer::Validator(_), Peer::Validator(_) | Peer::Producer(_)) => MAX_VALIDATOR_FRAME_BYTES,
        (Peer::Producer(_), Peer::Validator(_)) => {
            compute_shard_size(MAX_BATCH_PAYLOAD_BYTES, committee) * count_distinct_shards(committee)
                + MAX_BATCH_OVERHEAD_BYTES
        }
        // The producer forwards a segment that it has received from a validator, whatever its size.
        (Peer::Producer(_), Peer::Operator(_))
            if committee.get_parameters().beacon_mode == wildgate_types::BeaconMode::OnDemand =>
        {
            u32::MAX as usize
        }
        (Peer::Producer(_), Peer::Operator(_)) | (Peer::Operator(_), Peer::Producer(_)) => {
            MAX_CUTOFF_FRAME_BYTES
        }
        (Peer::Operator(_), Peer::Operator(_)) => MAX_SIGNED_ROUNDS_FRAME_BYTES,
        _ => MAX_OPERATOR_FRAME_BYTES,
    }
}

pub(crate) fn encode_frame(message: &Message) -> Bytes {
    let byte_count = borsh::object_length(message).expect("no collection has 2^32 elements");
    let mut frame = Vec::with_capacity(FRAME_PREFIX_BYTES + byte_count);
    borsh::to_writer(&mut frame, &(byte_count as u32, message)).expect("a vector accepts every write");
    frame.into()
}

/// The index of the variant of the message in `frame`.
pub(crate) fn get_message_tag(frame: &[u8]) -> usize {
    frame[FRAME_PREFIX_BYTES].into()
}

/// Appends one chunk to `output`. `plaintext` has at most `MAX_CHUNK_PLAINTEXT_BYTES`.
pub(crate) fn encrypt_chunk(cipher: &mut Cipher, plaintext: &[u8], output: &mut Vec<u8>) {
    output.extend_from_slice(&((plaintext.len() + TAG_BYTES) as u16).to_le_bytes());
    let start = output.len();
    output.extend_from_slice(plaintext);
    let tag = cipher.encrypt_bytes(&mut output[start..]);
    output.extend_from_slice(&tag);
}

/// Turns received bytes into messages. It holds no buffer between messages, and it allocates for
/// the bytes that have arrived, never for a declared length.
pub(crate) struct Decoder {
    cipher: Cipher,
    frame_limit: usize,
    partial_chunk: Vec<u8>,
    plaintext: Vec<u8>,
    plaintext_offset: usize,
}

impl Decoder {
    pub fn new(cipher: Cipher, frame_limit: usize) -> Self {
        let (partial_chunk, plaintext) = (Vec::new(), Vec::new());
        Self { cipher, frame_limit, partial_chunk, plaintext, plaintext_offset: 0 }
    }

    pub fn raise_frame_limit(&mut self, frame_limit: usize) {
        self.frame_limit = self.frame_limit.max(frame_limit);
    }

    /// Whether bytes have arrived that `pop_message` has not returned.
    pub fn has_pending_bytes(&self) -> bool {
        !self.partial_chunk.is_empty() || self.plaintext.len() > self.plaintext_offset
    }

    fn discard_incomplete_frame(&mut self) {
        let mut remaining = &self.plaintext[self.plaintext_offset..];
        while let Some(rest) = split_frame(remaining).and_then(|(byte_count, body)| body.get(byte_count..)) {
            remaining = rest;
        }
        self.plaintext.truncate(self.plaintext.len() - remaining.len());
        self.plaintext.shrink_to_fit();
    }

    /// Decrypts `bytes` in place, and returns the count of chunks. If the next message is a whole chunk, it is decoded
    /// from there into `first_message`, which must be `None`. It then precedes those of [`Self::pop_message`].
    pub fn push_bytes(
        &mut self,
        bytes: &mut [u8],
        first_message: &mut Option<Message>,
    ) -> Result<usize, ConnectionError> {
        let (mut chunk_count, mut has_aborted) = (0, false);
        let mut joined = std::mem::take(&mut self.partial_chunk);
        let mut remaining = if joined.is_empty() {
            bytes
        } else {
            joined.extend_from_slice(bytes);
            &mut joined
        };
        while let Some(end) = find_chunk_end(remaining) {
            let (chunk, rest) = remaining.split_at_mut(end);
            let plaintext = self.cipher.decrypt_bytes(&mut chunk[CHUNK_PREFIX_BYTES..])?;
            if self.plaintext.is_empty()
                && first_message.is_none()
                && let Some(frame) = self.find_frame(plaintext)?
                && FRAME_PREFIX_BYTES + frame.len() == plaintext.len()
            {
                *first_message = Some(decode_message(frame)?);
            } else {
                self.plaintext.extend_from_slice(plaintext);
            }
            // An honest peer aborts only a frame of several chunks, so repeated aborts cause no search.
            if plaintext.is_empty() && !std::mem::replace(&mut has_aborted, true) {
                self.discard_incomplete_frame();
            }
            has_aborted &= plaintext.len() < MAX_CHUNK_PLAINTEXT_BYTES;
            chunk_count += 1;
            remaining = rest;
        }
        self.partial_chunk = remaining.to_vec();
        Ok(chunk_count)
    }

    /// Returns `None` if the next frame is incomplete.
    pub fn pop_message(&mut self) -> Result<Option<Message>, ConnectionError> {
        let frame = self.find_frame(&self.plaintext[self.plaintext_offset..])?;
        let message = frame.map(decode_message).transpose()?;
        self.plaintext_offset += frame.map_or(0, |frame| FRAME_PREFIX_BYTES + frame.len());
        // The copy is at most one read long, and it releases the memory of a large frame at once.
        let is_mostly_consumed = self.plaintext_offset * 2 > self.plaintext.len();
        if is_mostly_consumed || (message.is_none() && self.plaintext_offset > 0) {
            self.plaintext = self.plaintext[std::mem::take(&mut self.plaintext_offset)..].to_vec();
        }
        Ok(message)
    }

    /// The body of the first frame of `plaintext`; `None` if it is incomplete.
    fn find_frame<'a>(&self, plaintext: &'a [u8]) -> Result<Option<&'a [u8]>, ConnectionError> {
        let Some((byte_count, body)) = split_frame(plaintext) else { return Ok(None) };
        if byte_count == 0 {
            return Err(ConnectionError::Idle);
        }
        if byte_count > self.frame_limit {
            return Err(ConnectionError::FrameSize { byte_count, limit: self.frame_limit });
        }
        Ok(body.get(..byte_count))
    }
}

/// The declared length of the first frame, and the bytes after its prefix.
fn split_frame(bytes: &[u8]) -> Option<(usize, &[u8])> {
    bytes.split_first_chunk().map(|(prefix, body)| (u32::from_le_bytes(*prefix) as usize, body))
}

fn decode_message(frame: &[u8]) -> Result<Message, ConnectionError> {
    borsh::from_slice(frame).map_err(ConnectionError::Malformed)
}

/// `None` if the first chunk of `bytes` is incomplete.
fn find_chunk_end(bytes: &[u8]) -> Option<usize> {
    let end = CHUNK_PREFIX_BYTES + usize::from(u16::from_le_bytes(*bytes.first_chunk()?));
    (end <= bytes.len()).then_some(end)
}

#[cfg(test)]
mod tests;
