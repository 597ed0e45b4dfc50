//! The bytes of a payload: a version, then the zstd frames of a Borsh [`Directory`] and the records' text.
//!
//! A large payload has several frames, and the roots of its groups of records. A few records and their Merkle paths then
//! cost the same in a batch of any size. See `journal/gateway-one-core.md`.

use std::cell::RefCell;
use std::io::Cursor;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest as _, Sha256};
use wildgate_types::{ByteArray, Digest, encode_value};
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, compress_bound, find_frame_compressed_size, get_frame_content_size};

use crate::Record;

const SINGLE_FRAME_VERSION: u8 = 1;
const GROUPED_VERSION: u8 = 2;
/// The height of a group's subtree.
pub(crate) const GROUP_DEPTH: usize = 6;
pub(crate) const GROUP_RECORD_COUNT: usize = 1 << GROUP_DEPTH;
/// A frame ends with the group that reaches this. Frames of half the size take 2% more bytes.
const MIN_FRAME_BYTES: usize = 64 << 10;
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
    /// A new context executes CPUID, which traps in a virtual machine. An allocation failure must not read as a malformed batch.
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = Decompressor::new().expect("memory is available").into();
}

fn create_compressor() -> std::io::Result<Compressor<'static>> {
    let mut compressor = Compressor::new(COMPRESSION_LEVEL)?;
    compressor.set_parameter(CParameter::HashLog(HASH_TABLE_BITS))?;
    Ok(compressor)
}

/// Empties `content`.
fn append_frame(payload: &mut Vec<u8>, content: &mut Vec<u8>) {
    payload.reserve(compress_bound(content.len()));
    let mut output = Cursor::new(payload);
    output.set_position(output.get_ref().len() as u64);
    COMPRESSOR
        .with_borrow_mut(|compressor| compressor.compress_to_buffer(content, &mut output))
        .expect("the output buffer has zstd's worst-case size");
    content.clear();
}

/// `group_roots` is the level `GROUP_DEPTH` of the records' tree.
pub(crate) fn encode_payload(requests: &[Request], group_roots: &[Digest]) -> Vec<u8> {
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
    let text_bytes: usize = directory.record_sizes.iter().map(|&size| size as usize).sum();
    let is_grouped = text_bytes > MIN_FRAME_BYTES;
    let mut payload = vec![if is_grouped { GROUPED_VERSION } else { SINGLE_FRAME_VERSION }];
    if is_grouped {
        group_roots.serialize(&mut payload).expect("a Vec accepts every write");
        append_frame(&mut payload, &mut content);
    }
    content.reserve(text_bytes.min(2 * MIN_FRAME_BYTES));
    for (index, record) in list_records().enumerate() {
        if is_grouped && index % GROUP_RECORD_COUNT == 0 && content.len() >= MIN_FRAME_BYTES {
            append_frame(&mut payload, &mut content);
        }
        content.extend_from_slice(&record.text);
    }
    append_frame(&mut payload, &mut content);
    payload.shrink_to_fit();
    payload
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

/// A payload whose frames are located.
pub(crate) struct CompressedPayload<'a> {
    /// `None` in a payload of one frame.
    pub group_roots: Option<Vec<Digest>>,
    /// Each with the range of its content in the whole. Unless there is only one, the first has the directory.
    frames: Vec<(&'a [u8], Range<usize>)>,
}

impl<'a> CompressedPayload<'a> {
    pub fn parse_payload(payload: &'a [u8]) -> Option<Self> {
        let (&version, mut rest) = payload.split_first()?;
        let group_roots = match version {
            SINGLE_FRAME_VERSION => None,
            GROUPED_VERSION => Some(Vec::deserialize(&mut rest).ok()?),
            _ => return None,
        };
        // Each frame of text has at least one group.
        let max_frame_count = 1 + group_roots.as_ref().map_or(0, Vec::len);
        let (mut frames, mut end) = (Vec::new(), 0_usize);
        while !rest.is_empty() && frames.len() < max_frame_count {
            let size = usize::try_from(get_frame_content_size(rest).ok()??).ok()?;
            let frame_bytes =
                if group_roots.is_some() { find_frame_compressed_size(rest).ok()? } else { rest.len() };
            frames.push((rest.split_off(..frame_bytes)?, end..end.checked_add(size)?));
            end += size;
        }
        let is_valid = rest.is_empty()
            && !frames.is_empty()
            && end <= MAX_BATCH_CONTENT_BYTES + DIRECTORY_OVERHEAD_BYTES;
        is_valid.then_some(Self { group_roots, frames })
    }

    /// The records at `indexes`, up to the end of the batch, with all of its requests. It checks the whole directory,
    /// and decompresses only the frames with those records.
    pub fn decode_content(&self, indexes: Range<usize>) -> Option<Content> {
        let append_content = |bytes: &mut Vec<u8>, (frame, range): &(&[u8], Range<usize>)| {
            bytes.reserve_exact(range.len());
            let mut output = Cursor::new(bytes);
            output.set_position(output.get_ref().len() as u64);
            let result =
                DECOMPRESSOR.with_borrow_mut(|context| context.decompress_to_buffer(frame, &mut output));
            (result.ok()? == range.len()).then_some(())
        };
        let ([first_frame, text_frames @ ..], mut bytes) = (&self.frames[..], Vec::new()) else {
            return None;
        };
        append_content(&mut bytes, first_frame)?;
        let mut text = &bytes[..];
        let Directory { requests, record_sizes, mut draw_indexes } =
            Directory::deserialize(&mut text).ok()?;
        let requests = locate_requests(requests);
        let mut offsets = Vec::with_capacity(record_sizes.len() + 1);
        offsets.push((bytes.len() - text.len()) as u32);
        for size in &record_sizes {
            offsets.push(offsets.last()?.checked_add(*size)?);
        }
        let is_consistent = *offsets.last()? as usize == self.frames.last()?.1.end
            && (text.is_empty() || self.group_roots.is_none())
            && requests.last().map_or(0, |request| request.records.end) == record_sizes.len()
            && draw_indexes.is_sorted_by(|left, right| left < right)
            && draw_indexes.last().is_none_or(|&index| (index as usize) < record_sizes.len());
        is_consistent.then_some(())?;

        let end = indexes.end.min(record_sizes.len());
        let start = indexes.start.min(end);
        offsets.truncate(end + 1);
        offsets.drain(..start);
        draw_indexes.retain(|&index| (start..end).contains(&(index as usize)));
        draw_indexes.iter_mut().for_each(|index| *index -= start as u32);
        let (start_offset, end_offset) = (offsets[0] as usize, *offsets.last()? as usize);
        let frames = &text_frames[text_frames.partition_point(|(_, range)| range.end <= start_offset)..];
        let frames = &frames[..frames.partition_point(|(_, range)| range.start < end_offset)];
        if self.group_roots.is_some() {
            let base_offset = frames.first().map_or(start_offset, |(_, range)| range.start);
            bytes = Vec::with_capacity(frames.iter().map(|(_, range)| range.len()).sum());
            frames.iter().try_for_each(|frame| append_content(&mut bytes, frame))?;
            offsets.iter_mut().for_each(|offset| *offset -= base_offset as u32);
        }
        Some(Content { bytes, offsets, draw_indexes, requests })
    }
}

fn locate_requests(requests: Vec<(Option<String>, u32)>) -> Vec<RequestSpan> {
    let mut end = 0_usize;
    let build_span = |(idempotency_key, record_count): (Option<String>, u32)| {
        let start = end;
        end = end.saturating_add(record_count as usize);
        RequestSpan { idempotency_key, records: start..end }
    };
    requests.into_iter().map(build_span).collect()
}
