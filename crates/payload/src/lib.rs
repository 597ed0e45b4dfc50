//! What is inside a batch: records, their compressed payload, and its erasure-coded shards.
//!
//! A producer calls [`parse_request_body`] and [`seal_batch`]. A reader calls [`restore_payload`] on
//! `data_shards` verified shards, then [`decode_batch`]. `crates/storage/README.md` specifies the bytes.

mod batch;
mod body;
mod draw_text;
mod erasure;
mod excerpt;
mod filter;
mod json_text;
mod layout;
mod record;
mod scanner;

pub use batch::{
    DecodedBatch, PLACEHOLDER_RECORD, SealError, SealedPayload, decode_batch, decode_copy, seal_batch,
    seal_compact_batch, verify_payload,
};
pub use body::parse_request_body;
pub use erasure::{
    RestoreError, SingleShardEncoder, encode_shards, expand_batch, rebuild_shard, restore_payload,
};
pub use excerpt::{MAX_EXCERPT_RECORD_COUNT, decode_excerpt, encode_excerpt};
pub use filter::{Label, LabelFilter, list_indexed_prefixes, read_labels};
pub use json_text::JsonText;
pub use layout::{MAX_BATCH_CONTENT_BYTES, Request, RequestSpan, hash_records};
pub use record::{
    MAX_DATA_DEPTH, MAX_KEY_BYTES, MAX_KIND_BYTES, Record, RecordError, RecordFields, read_draw, split_draw,
    write_positioned_record,
};
