//! Protocol limits that every process must agree on.

const MIB: usize = 1 << 20;

pub const MIN_VALIDATOR_COUNT: usize = 4;
pub const MAX_VALIDATOR_COUNT: usize = 1_000;
pub const MAX_WRITER_COUNT: usize = 64;
pub const OPERATOR_COUNT: usize = 3;

pub const MAX_RECORD_BYTES: usize = MIB;
pub const MAX_REQUEST_BYTES: usize = 16 * MIB;
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 255;
/// One incompressible request of `MAX_REQUEST_BYTES`, with its framing.
pub const MAX_BATCH_PAYLOAD_BYTES: usize = 17 * MIB;
pub const MAX_BATCH_RECORD_COUNT: u32 = 1 << 20;
/// One pairing check covers a header's entries, so a backlog is cheapest in few headers.
pub const MAX_BATCH_BEACON_ENTRY_COUNT: usize = 16;
/// The cutoffs in one header.
pub const MAX_CUTOFF_COUNT: usize = 256;
/// The blocks in one `CutoffRequest`.
pub const MAX_CUTOFF_QUERY_COUNT: usize = 256;
/// The ranges of rounds in one `CutoffQuery`.
pub const MAX_QUERY_RANGE_COUNT: usize = 16;
/// The ranges in an operator's set of signed rounds: 4,096 for leaks, and 1,024 more.
pub const MAX_SIGNED_RANGE_COUNT: usize = 4_096 + 1_024;
/// The encoded size of a header's forced outcomes, which every validator receives and stores.
pub const MAX_FORCED_OUTCOME_BYTES: usize = 256 << 10;

/// The total payload of a block with several batches. A single batch may be larger. A new block is also within this limit by
/// `BatchHeader::compute_weighted_size`.
pub const MAX_BLOCK_PAYLOAD_BYTES: usize = 8 * MIB;
pub const MAX_BLOCK_BATCH_COUNT: usize = 64;
/// A leader adds only the newest round.
pub const MAX_BLOCK_BEACON_ENTRY_COUNT: usize = 1;

/// The proposals in one `Message::ProposalBundle`.
pub const MAX_BUNDLE_PROPOSAL_COUNT: usize = 8;

/// The uncommitted batches that one producer may have sent; a leader drops any beyond that.
pub const MAX_IN_FLIGHT_BATCH_COUNT: usize = 32;
/// A producer sends no further batch while the weighted sizes of its uncommitted ones total this much.
pub const MAX_IN_FLIGHT_PAYLOAD_BYTES: usize = 16 * MIB;

/// The members in one bundle or list of a relay.
pub const MAX_RELAY_GROUP_SIZE: usize = 66;
/// The cost of a larger message is mostly its bytes, which relays would not save its origin.
pub const MAX_RELAYED_MESSAGE_BYTES: usize = 32 << 10;

/// The heights that one shard request is answered for.
pub const MAX_SHARD_REQUEST_HEIGHT_COUNT: usize = 256;

/// The largest ratio of validators to data shards, except for full replication.
pub const MAX_EXPANSION_FACTOR: usize = 10;
/// The block count at which a `CommittedSegment` ends at its next commit proof. Both sides verify that
/// proof, which costs as much as transferring about 400 blocks.
pub const SEGMENT_BLOCK_COUNT: u64 = 1_024;
/// A sync of more blocks than this is *bulk* work, which both sides do at a low priority. A voter lags by fewer.
pub const MAX_URGENT_SYNC_BLOCK_COUNT: u64 = 256;
/// The encoded size of its blocks at which a `CommittedSegment` does so too.
pub const SEGMENT_BYTES: usize = 4 * MIB;

/// With more validators, they connect only on demand. A full mesh of 1,000 takes too much socket memory on one machine, and
/// on 125 small ones its handshakes starve the launch (`journal/where-the-time-goes-on-many-machines.md`).
pub const MAX_MESH_VALIDATOR_COUNT: usize = 200;
