//! Seals requests into a payload, and checks a payload against its signed header.

use std::ops::Range;

use memchr::memmem;
use wildgate_beacon::DrawRequest;
use wildgate_types::limits::{MAX_BATCH_PAYLOAD_BYTES, MAX_BATCH_RECORD_COUNT};
use wildgate_types::merkle::{MerkleTree, hash_uneven_leaves};
use wildgate_types::{BatchHeader, BatchNumber, Blob, Committee, Digest, ProducerId, Round, StoredPayload};

use crate::erasure::{build_shard_tree, encode_shards, hash_shards};
use crate::layout::{CompressedPayload, Content, GROUP_DEPTH, encode_payload};
use crate::scanner::scan_canonical_record;
use crate::{LabelFilter, MAX_BATCH_CONTENT_BYTES, RecordFields, Request, RequestSpan, read_draw};

/// What every position of a batch reads as if its writer's shards do not decode to its header.
pub const PLACEHOLDER_RECORD: &[u8] = br#"{"kind":"wildgate.undecodable","data":null}"#;

#[derive(Clone, Debug)]
pub struct SealedPayload {
    pub payload: Blob,
    /// For `Batch::shards`.
    pub shards: Vec<Blob>,
    pub shard_tree: MerkleTree,
    pub records_root: Digest,
    pub record_count: u32,
    pub draw_count: u32,
}

impl SealedPayload {
    pub fn build_stored_payload(&self) -> StoredPayload {
        StoredPayload { bytes: self.payload.clone(), shard_tree: self.shard_tree.clone() }
    }

    /// The header of this payload, without beacon entries, a clock or forced outcomes.
    pub fn build_header(&self, producer: ProducerId, number: BatchNumber, previous: Digest) -> BatchHeader {
        BatchHeader {
            producer,
            number,
            previous,
            record_count: self.record_count,
            draw_count: self.draw_count,
            payload_size: self.payload.len() as u32,
            records_root: self.records_root,
            shards_root: self.shard_tree.get_root(),
            ..BatchHeader::default()
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the batch has {value} {unit}; the limit is {limit}")]
pub struct SealError {
    pub unit: &'static str,
    pub value: usize,
    pub limit: usize,
}

fn check_limit(unit: &'static str, value: usize, limit: usize) -> Result<(), SealError> {
    (value <= limit).then_some(()).ok_or(SealError { unit, value, limit })
}

/// Compresses and erasure-codes `requests`, which may be empty.
///
/// Succeeds for one request from `parse_request_body`, and for several requests whose
/// [`Request::count_bytes`] total at most `MAX_REQUEST_BYTES`.
pub fn seal_batch(committee: &Committee, requests: &[Request]) -> Result<SealedPayload, SealError> {
    seal_with_code(requests, |payload| {
        let shards = encode_shards(committee, payload);
        (shards.get_tree().clone(), shards.into_shards())
    })
}

/// Like [`seal_batch`], with the payload in place of its shards, which are `n / data_shards` times as large. The leader
/// computes those again with [`crate::expand_batch`].
pub fn seal_compact_batch(committee: &Committee, requests: &[Request]) -> Result<SealedPayload, SealError> {
    seal_with_code(requests, |payload| (hash_shards(committee, payload, |_| {}), vec![payload.clone()]))
}

fn seal_with_code(
    requests: &[Request],
    encode: impl FnOnce(&Blob) -> (MerkleTree, Vec<Blob>),
) -> Result<SealedPayload, SealError> {
    let list_records = || requests.iter().flat_map(|request| &request.records);
    let record_count = list_records().count();
    check_limit("records", record_count, MAX_BATCH_RECORD_COUNT as usize)?;
    check_limit(
        "uncompressed bytes",
        requests.iter().map(Request::count_bytes).sum(),
        MAX_BATCH_CONTENT_BYTES,
    )?;
    let record_tree = MerkleTree::new(list_records().map(|record| record.leaf_hash).collect());
    let payload = Blob::from(encode_payload(requests, record_tree.get_level(GROUP_DEPTH)));
    check_limit("compressed bytes", payload.len(), MAX_BATCH_PAYLOAD_BYTES)?;
    let (shard_tree, shards) = encode(&payload);
    Ok(SealedPayload {
        payload,
        shards,
        shard_tree,
        records_root: record_tree.get_root(),
        record_count: record_count as u32,
        draw_count: list_records().filter(|record| record.draw_round.is_some()).count() as u32,
    })
}

/// Checks `payload`, from [`crate::restore_payload`], against every field of `header`.
///
/// The payload is encoded again and must give `shards_root`. Then the shards are one codeword, and
/// every choice of them gives this payload; otherwise no choice passes, and all give placeholders.
pub fn decode_batch(committee: &Committee, header: &BatchHeader, payload: &[u8]) -> DecodedBatch {
    decode_with_tree(committee, header, payload).0
}

/// The records in a gateway's copy of a payload; `None` unless the shards of `header` give the same ones. Only the
/// shards can show that a batch reads as placeholders.
pub fn decode_copy(committee: &Committee, header: &BatchHeader, payload: &[u8]) -> Option<DecodedBatch> {
    Some(decode_batch(committee, header, payload)).filter(|batch| !batch.is_placeholder())
}

/// Like [`decode_batch`], and also returns what a local copy stores for the batch.
pub fn verify_payload(
    committee: &Committee,
    header: &BatchHeader,
    payload: Blob,
) -> (DecodedBatch, StoredPayload) {
    let (batch, shard_tree) = decode_with_tree(committee, header, &payload);
    (batch, shard_tree.map(|shard_tree| StoredPayload { bytes: payload, shard_tree }).unwrap_or_default())
}

/// The tree of the shards is `None` for a batch of placeholders.
fn decode_with_tree(
    committee: &Committee,
    header: &BatchHeader,
    payload: &[u8],
) -> (DecodedBatch, Option<MerkleTree>) {
    let shard_tree = build_shard_tree(committee, header, payload, |_| {});
    let batch = verify_records(header, if shard_tree.is_some() { payload } else { &[] });
    let shard_tree = shard_tree.filter(|_| !batch.is_placeholder());
    (batch, shard_tree)
}

fn verify_records(header: &BatchHeader, payload: &[u8]) -> DecodedBatch {
    let batch = DecodedBatch::from_verified_payload(header, payload);
    let group_roots = CompressedPayload::parse_payload(payload).and_then(|payload| payload.group_roots);
    let is_valid = !batch.is_placeholder() && batch.has_canonical_records() && {
        let tree = batch.build_tree();
        tree.get_root() == header.records_root
            && group_roots.is_none_or(|roots| roots == tree.get_level(GROUP_DEPTH))
    };
    DecodedBatch { content: batch.content.filter(|_| is_valid), ..batch }
}

/// The records of a batch. There are always as many as its header states.
#[derive(Debug)]
pub struct DecodedBatch {
    record_count: usize,
    content: Option<Content>,
}

impl DecodedBatch {
    /// Only decompresses. For a `payload` that this process sealed, or that passed [`decode_batch`].
    /// An empty `payload` gives placeholders, so that is how a local copy stores them.
    pub fn from_verified_payload(header: &BatchHeader, payload: &[u8]) -> Self {
        let record_count = header.record_count as usize;
        let content = CompressedPayload::parse_payload(payload)
            .and_then(|payload| payload.decode_content(0..usize::MAX));
        let content = content.filter(|content| {
            content.offsets.len() == record_count + 1
                && content.draw_indexes.len() == header.draw_count as usize
        });
        Self { record_count, content }
    }

    /// Like `from_verified_payload`, for only the records at `indexes`, as a batch without requests. `None` for placeholders.
    pub fn from_verified_range(payload: &[u8], indexes: Range<usize>) -> Option<Self> {
        let content = CompressedPayload::parse_payload(payload)?.decode_content(indexes)?;
        Some(Self {
            record_count: content.offsets.len() - 1,
            content: Some(Content { requests: Vec::new(), ..content }),
        })
    }

    /// A batch without requests; `None` unless all `records` are canonical.
    pub(crate) fn from_records<'a>(records: impl Iterator<Item = &'a [u8]> + Clone) -> Option<Self> {
        let draw_indexes = find_draw_indexes(records.clone())?;
        let mut content = Content { bytes: Vec::new(), offsets: vec![0], draw_indexes, requests: Vec::new() };
        for record in records {
            content.bytes.extend_from_slice(record);
            content.offsets.push(content.bytes.len() as u32);
        }
        Some(Self { record_count: content.offsets.len() - 1, content: Some(content) })
    }

    /// Whether the batch does not match its header. It then has no requests, draws or proofs.
    pub fn is_placeholder(&self) -> bool {
        self.content.is_none()
    }

    pub fn count_records(&self) -> usize {
        self.record_count
    }

    /// The memory that the batch holds, for cache budgets.
    pub fn count_bytes(&self) -> usize {
        self.content.as_ref().map_or(0, |content| {
            content.bytes.len() + size_of_val(&content.offsets[..]) + size_of_val(&content.requests[..])
        })
    }

    /// The canonical text of the record at `index`.
    pub fn get_record(&self, index: usize) -> Option<&[u8]> {
        (index < self.record_count).then(|| match &self.content {
            Some(Content { bytes, offsets, .. }) => {
                &bytes[offsets[index] as usize..offsets[index + 1] as usize]
            }
            None => PLACEHOLDER_RECORD,
        })
    }

    pub fn list_records(&self) -> impl Iterator<Item = &[u8]> {
        self.list_range(0..self.record_count)
    }

    /// The records at `indexes`, up to the end of the batch.
    pub fn list_range(&self, indexes: Range<usize>) -> impl Iterator<Item = &[u8]> {
        indexes.map_while(|index| self.get_record(index))
    }

    /// The indexes of the records from `first_index` on that pass `filter`, ascending.
    pub fn list_matches(&self, first_index: usize, filter: &LabelFilter) -> impl Iterator<Item = usize> {
        // A search of the whole text is several times faster than a look at each record.
        let search = self.content.as_ref().zip(filter.get_search_text());
        let finder = search.map(|(content, label)| (content, memmem::Finder::new(label)));
        let find_candidate = move |index: usize| match &finder {
            Some((Content { bytes, offsets, .. }, finder)) => {
                let start = *offsets.get(index)? as usize;
                let offset = start + finder.find(&bytes[start..])?;
                Some(index + offsets[index + 1..].partition_point(|&end| end as usize <= offset))
            }
            None => (index < self.record_count).then_some(index),
        };
        std::iter::successors(find_candidate(first_index), move |&index| find_candidate(index + 1))
            .filter(|&index| self.get_record(index).is_some_and(|record| filter.is_match(record)))
    }

    pub fn list_requests(&self) -> &[RequestSpan] {
        self.content.as_ref().map_or(&[], |content| &content.requests)
    }

    /// The indexes of the records that are draws, ascending.
    pub fn list_draw_indexes(&self) -> impl Iterator<Item = usize> {
        self.content.iter().flat_map(|content| &content.draw_indexes).map(|&index| index as usize)
    }

    pub fn list_draw_rounds(&self) -> impl Iterator<Item = Round> {
        self.list_draw_indexes().filter_map(|index| Some(self.parse_draw(index)?.round))
    }

    /// The draw of the record at `index`, if it has one.
    pub fn parse_draw(&self, index: usize) -> Option<DrawRequest> {
        read_draw(self.get_record(index)?)
    }

    /// The tree whose root is the header's `records_root`; `build_path(index)` proves a record.
    pub fn build_tree(&self) -> MerkleTree {
        MerkleTree::new(hash_uneven_leaves(&Vec::from_iter(self.list_records())))
    }

    fn has_canonical_records(&self) -> bool {
        find_draw_indexes(self.list_records()).as_ref()
            == self.content.as_ref().map(|content| &content.draw_indexes)
    }
}

/// `None` unless all `records` are canonical. Readers copy them into JSON responses, where one malformed record would
/// break a whole page.
fn find_draw_indexes<'a>(records: impl Iterator<Item = &'a [u8]>) -> Option<Vec<u32>> {
    let (mut draw_indexes, mut text) = (Vec::new(), Vec::new());
    for (index, record) in (0..).zip(records) {
        if let Some(draw_round) = scan_canonical_record(record) {
            draw_indexes.extend(draw_round.map(|_| index));
            continue;
        }
        let fields = RecordFields::parse_json(record).ok()?;
        text.clear();
        fields.write_text(&mut text);
        if text != record {
            return None;
        }
        draw_indexes.extend(fields.draw.map(|_| index));
    }
    Some(draw_indexes)
}
