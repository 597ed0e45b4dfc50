//! Builds the records that a validator appends. The log checks no signatures, so there are none.

use std::path::Path;

use wildgate_storage::{Log, LogReader, StorageError};
use wildgate_types::*;

pub const NETWORK_ID: Digest = ByteArray([7; 32]);
pub const RECORDS_PER_BATCH: u32 = 10;

pub type AppendFunction = fn(&mut Log, &[LogRecord]) -> Result<(), StorageError>;

/// Block `i` is height `i + 1`. Every third height has no batch.
pub struct Chain {
    pub blocks: Vec<Block>,
}

pub fn certify_block(block: &Block) -> QuorumCertificate {
    QuorumCertificate { vote: block.build_vote_data(), aggregate: AggregateSignature::default() }
}

fn create_batch() -> SignedBatchHeader {
    let header = BatchHeader {
        producer: ProducerId(0),
        number: BatchNumber::default(),
        previous: Digest::default(),
        record_count: RECORDS_PER_BATCH,
        draw_count: 0,
        payload_size: 1,
        records_root: Digest::default(),
        shards_root: Digest::default(),
        ..BatchHeader::default()
    };
    SignedBatchHeader { header, signature: ByteArray::default() }
}

/// Differs for every block.
pub fn build_data(block: &Block) -> Option<BlockData> {
    let shard = Shard::new(block.compute_hash().0.repeat(4).into(), vec![block.get_parent()]);
    (!block.batches.is_empty()).then(|| BlockData::Shards(vec![shard]))
}

pub fn build_data_record(block: &Block) -> Option<LogRecord> {
    build_data(block).map(|data| LogRecord::Data {
        height: block.get_height(),
        block: block.compute_hash(),
        data,
    })
}

pub fn build_voting_state(block: &Block) -> VotingState {
    let highest_certificate = block.parent_certificate.clone();
    VotingState {
        last_voted: block.rank,
        highest_certificate,
        timeout_certificate: None,
        recovery: Recovery::Intact,
        vote_signature: block.rank.step.is_multiple_of(2).then_some(wildgate_types::ByteArray([7; 48])),
    }
}

/// What a vote for `block` appends. It commits the height two below.
pub fn build_vote_records(block: &Block) -> Vec<LogRecord> {
    let mut records =
        vec![LogRecord::Commit(block.parent_certificate.clone()), LogRecord::Block(block.clone())];
    records.extend(build_data_record(block));
    records.push(LogRecord::VotingState(build_voting_state(block)));
    records
}

impl Chain {
    pub fn new(block_count: u32) -> Self {
        let vote = VoteData { block: NETWORK_ID, ..VoteData::default() };
        let mut parent_certificate = QuorumCertificate { vote, aggregate: AggregateSignature::default() };
        let mut blocks: Vec<Block> = Vec::new();
        for step in 1..=block_count {
            let block = Block {
                rank: Rank { view: View::default(), step },
                proposer: ValidatorIndex(0),
                proposer_time_ms: 0,
                first_position: blocks.last().map_or(Position(0), Block::get_end_position),
                parent_certificate,
                beacon_entries: Vec::new(),
                batches: if step % 3 == 0 { Vec::new() } else { vec![create_batch()] },
            };
            parent_certificate = certify_block(&block);
            blocks.push(block);
        }
        Self { blocks }
    }

    /// Votes for every block above the log's committed height, with one fsync each.
    pub fn append_votes(&self, log: &mut Log) {
        self.append_votes_with(log, Log::append_before_fsync);
    }

    pub fn append_votes_with(&self, log: &mut Log, append_records: AppendFunction) {
        for block in &self.blocks[log.get_committed_height().to_usize()..] {
            append_records(log, &build_vote_records(block)).unwrap();
            log.fsync_file().unwrap();
        }
    }

    pub fn write_log(&self, directory: &Path) {
        self.append_votes(&mut Log::open(directory, NETWORK_ID).unwrap());
    }

    /// Everything that `log` returns is from this chain, and data is absent only where it says so.
    pub fn assert_prefix(&self, log: &LogReader) {
        let committed = &self.blocks[..log.get_committed_height().to_usize()];
        let missing = log.list_missing_heights(Height(0), usize::MAX);
        assert_eq!(missing.len(), log.count_missing_heights());
        for block in committed {
            let height = block.get_height();
            assert_eq!(log.read_block(height).as_ref(), Some(block));
            assert_eq!(log.read_certificate(height), Some(certify_block(block)));
            assert_eq!(log.read_data(height), build_data(block).filter(|_| !missing.contains(&height)));
        }
        assert!(self.blocks[committed.len()..].starts_with(&log.list_uncommitted_blocks()));
        if let Some(state) = log.get_voting_state() {
            assert_eq!(state, build_voting_state(&self.blocks[state.last_voted.step as usize - 1]));
        }
    }

    pub fn assert_complete(&self, log: &LogReader) {
        self.assert_prefix(log);
        assert_eq!(log.get_committed_height().to_usize(), self.blocks.len() - 2);
        assert_eq!(log.list_uncommitted_blocks().len(), 2);
        assert_eq!(log.get_voting_state(), self.blocks.last().map(build_voting_state));
    }
}
