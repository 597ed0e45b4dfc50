//! The bytes of a payload: a version, then one zstd frame of a Borsh [`Directory`] and the records' text.

use std::cell::RefCell;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest as _, Sha256};
use wildgate_types::{ByteArray, Digest, encode_value};
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::CParameter;

use crate::Record;

const PAYLOAD_FORMAT_VERSION: u8 = 1;
const COMPRESSION_LEVEL: i32 = 1;
/// The level's own table exceeds the L1 cache, and records match their near neighbors.
const HASH_TABLE_BITS: u32 = 12;
/// The limit on the sum of [`Request::count_bytes`] in one batch, which bounds decompression.
pub const MAX_BATCH_CONTENT_BYTES: usize = 32 << 20;
/// The three lengths in a `Directory`.
const DIRECTORY_OVERHEAD_BYTES: usize = 12;

/// Records that get consecutive positions, all or none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    pub idempotency_key: Option<String>,
    pub records: Vec<Record>,
}

impl Request {
    /// An upper bound on what the request adds to a payload before compression.
    pub fn count_bytes(&self) -> usize {
        const REQUEST_OVERHEAD_BYTES: usize = 9;
        const RECORD_OVERHEAD_BYTES: usize = 8;
        let record_bytes: usize = self.records.iter().map(|record| record.text.len()).sum();
        let key_bytes = self.idempotency_key.as_ref().map_or(0, String::len);
        REQUEST_OVERHEAD_BYTES + key_bytes + self.records.len() * RECORD_OVERHEAD_BYTES + record_bytes
    }
}

/// Tells whether a retry has the same records as the saved request, from their Merkle `leaf_hashes`.
pub fn hash_records(leaf_hashes: impl IntoIterator<Item = Digest>) -> Digest {
    let hasher = leaf_hashes.into_iter().fold(Sha256::new(), |hasher, hash| hasher.chain_update(hash.0));
    ByteArray(hasher.finalize().into())
}

/// A request of a decoded batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestSpan {
    pub idempotency_key: Option<String>,
    /// The indexes of its records in the batch.
    pub records: Range<usize>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Directory {
    /// Each request's idempotency key and record count.
    requests: Vec<(Option<String>, u32)>,
    record_sizes: Vec<u32>,
    /// Ascending.
    draw_indexes: Vec<u32>,
}

thread_local! {
    /// A new context would allocate and clear its hash table for every batch.
    static COMPRESSOR: RefCell<Compressor<'static>> = create_compressor().expect("the parameters are valid").into();
}

fn create_compressor() -> std::io::Result<Compressor<'static>> {
    let mut compressor = Compressor::new(COMPRESSION_LEVEL)?;
    compressor.set_parameter(CParameter::HashLog(HASH_TABLE_BITS))?;
    Ok(compressor)
}

pub(crate) fn encode_payload(requests: &[Request]) -> Vec<u8> {
    let list_records = || requests.iter().flat_map(|request| &request.records);
    let directory = Directory {
        requests: requests
            .iter()
            .map(|request| (request.idempotency_key.clone(), request.records.len() as u32))
            .collect(),
        record_sizes: list_records().map(|record| record.text.len() as u32).collect(),
        draw_indexes: (0..)
            .zip(list_records())
            .filter_map(|(index, record)| record.draw_round.map(|_| index))
            .collect(),
    };
    let mut content = encode_value(&directory);
    content.reserve_exact(directory.record_sizes.iter().map(|&size| size as usize).sum());
    list_records().for_each(|record| content.extend_from_slice(&record.text));
    let frame = COMPRESSOR
        .with_borrow_mut(|compressor| compressor.compress(&content))
        .expect("the output buffer has zstd's worst-case size");
    [&[PAYLOAD_FORMAT_VERSION], &frame[..]].concat()
}

/// A decompressed payload whose directory is consistent. The records' text is not validated.
#[derive(Debug)]
pub(crate) struct Content {
    pub bytes: Vec<u8>,
    /// Record `i` is `bytes[offsets[i]..offsets[i + 1]]`.
    pub offsets: Vec<u32>,
    pub draw_indexes: Vec<u32>,
    pub requests: Vec<RequestSpan>,
}

fn decompress_payload(payload: &[u8]) -> Option<Vec<u8>> {
    let frame = payload.strip_prefix(&[PAYLOAD_FORMAT_VERSION])?;
    let size = usize::try_from(zstd::zstd_safe::get_frame_content_size(frame).ok()??).ok()?;
    if size > MAX_BATCH_CONTENT_BYTES + DIRECTORY_OVERHEAD_BYTES {
        return None;
    }
    // An allocation failure must not read as a malformed batch.
    Decompressor::new().expect("memory is available for a zstd context").decompress(frame, size).ok()
}

pub(crate) fn decode_payload(payload: &[u8]) -> Option<Content> {
    let bytes = decompress_payload(payload)?;
    let mut text = &bytes[..];
    let Directory { requests, record_sizes, draw_indexes } = Directory::deserialize(&mut text).ok()?;

    let mut offsets = Vec::with_capacity(record_sizes.len() + 1);
    let mut offset = (bytes.len() - text.len()) as u32;
    offsets.push(offset);
    for &size in &record_sizes {
        offset = offset.checked_add(size)?;
        offsets.push(offset);
    }
    let mut end = 0_usize;
    let build_span = |(idempotency_key, record_count): (Option<String>, u32)| {
        let start = end;
        end = end.saturating_add(record_count as usize);
        RequestSpan { idempotency_key, records: start..end }
    };
    let requests = requests.into_iter().map(build_span).collect();
    let is_consistent = offset as usize == bytes.len()
        && end == record_sizes.len()
        && draw_indexes.is_sorted_by(|left, right| left < right)
        && draw_indexes.last().is_none_or(|&index| (index as usize) < record_sizes.len());
    is_consistent.then_some(Content { bytes, offsets, draw_indexes, requests })
}
