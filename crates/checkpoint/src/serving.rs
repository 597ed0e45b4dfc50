//! Answers a `HistoryQuery` from a validator's log.

use wildgate_storage::LogReader;
use wildgate_types::limits::SEGMENT_BYTES;
use wildgate_types::{Committee, Height, History, HistoryQuery, HistoryReply, MAX_HISTORY_BLOCK_COUNT};

pub fn build_reply(committee: &Committee, log: &LogReader, query: HistoryQuery) -> HistoryReply {
    let reply = match query {
        HistoryQuery::CheckpointIds => Some(HistoryReply::CheckpointIds(log.list_checkpoint_ids())),
        HistoryQuery::CheckpointPart { height, index } => {
            log.read_checkpoint_part(height, index).map(|part| HistoryReply::CheckpointPart(part.into()))
        }
        HistoryQuery::Commit { first_height } => {
            log.read_segment(committee, first_height, 1).map(|commit| HistoryReply::Commit(Box::new(commit)))
        }
        HistoryQuery::Blocks { first_height, last_height } => {
            let heights = (first_height.0..=last_height.0).rev().take(MAX_HISTORY_BLOCK_COUNT);
            let mut byte_count = 0;
            let read_block = |height| {
                let block = log.read_block(Height(height)).filter(|_| byte_count < SEGMENT_BYTES)?;
                byte_count += block.count_encoded_bytes();
                Some(block)
            };
            Some(HistoryReply::Blocks(heights.map_while(read_block).collect()))
        }
    };
    reply.unwrap_or(HistoryReply::Unavailable)
}
