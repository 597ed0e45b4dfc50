//! The bytes of the log file: a file header, then frames, then zeros.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt as _;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};
use parking_lot::RwLock;
use wildgate_types::{
    Block, BlockData, Digest, Height, LogRecord, QuorumCertificate, Rank, Recovery, TimeoutCertificate,
    VotingState, encode_value,
};

use crate::StorageError;
use crate::error::IoContext as _;
use crate::tail::Tail;

/// A file of this version starts with a base frame.
pub const LOG_FORMAT_VERSION: u32 = 2;
/// A file of this version starts at genesis, as a new log does until its first rotation.
const GENESIS_FORMAT_VERSION: u32 = 1;
pub const MAGIC: [u8; 8] = *b"wildgate";
/// Every version keeps this header, so that a newer version is never mistaken for corruption.
pub const FILE_HEADER_BYTES: usize = 52;
pub const FRAME_HEADER_BYTES: usize = 14;

pub struct FileHeader {
    pub network_id: Digest,
    /// Enters every frame header's checksum, so that bytes in a user's record cannot pose as a frame.
    /// A rotation keeps it.
    pub salt: u32,
    pub has_base: bool,
}

impl FileHeader {
    pub fn encode_header(&self) -> Vec<u8> {
        let version = if self.has_base { LOG_FORMAT_VERSION } else { GENESIS_FORMAT_VERSION };
        let mut bytes = encode_value(&(MAGIC, version, self.network_id, self.salt));
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    pub fn read_header(file: &File, path: &Path) -> Result<Self, StorageError> {
        let mut bytes = [0; FILE_HEADER_BYTES];
        match file.read_exact_at(&mut bytes, 0) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => bytes.fill(0),
            result => result.name_operation("read", path)?,
        }
        let (magic, version, network_id, salt, checksum): ([u8; 8], u32, Digest, u32, u32) =
            borsh::from_slice(&bytes).name_operation("read", path)?;
        if magic != MAGIC || checksum != crc32fast::hash(&bytes[..FILE_HEADER_BYTES - 4]) {
            return Err(StorageError::CorruptHeader { path: path.to_owned() });
        }
        if !(GENESIS_FORMAT_VERSION..=LOG_FORMAT_VERSION).contains(&version) {
            return Err(StorageError::FormatVersion { path: path.to_owned(), version });
        }
        Ok(Self { network_id, salt, has_base: version > GENESIS_FORMAT_VERSION })
    }
}

/// Where a frame is. The default is no frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Location {
    pub offset: u64,
    pub body_size: u32,
}

impl Location {
    pub fn get_end_offset(self) -> u64 {
        self.offset + FRAME_HEADER_BYTES as u64 + u64::from(self.body_size)
    }
}

/// Starts at 1, so that zeros are never a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum FrameKind {
    Block = 1,
    Data = 2,
    VotingState = 3,
    Commit = 4,
    /// Has no body. The voting states before it are obsolete, and their successors were lost.
    VotingStateLost = 5,
    /// Only the first frame of a file. See `base`.
    Base = 6,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct FrameHeader {
    pub kind: FrameKind,
    /// Every earlier byte was durable when this frame was written, so none of them can be torn.
    pub follows_fsync: bool,
    pub body_size: u32,
    body_checksum: u32,
}

fn compute_header_checksum(salt: u32, offset: u64, fields: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(&offset.to_le_bytes());
    hasher.update(fields);
    hasher.finalize().to_le_bytes()
}

impl FrameHeader {
    pub fn new(kind: FrameKind, follows_fsync: bool, body: &[u8]) -> Self {
        let body_size = u32::try_from(body.len()).expect("the block limits keep a record under 4 GiB");
        Self { kind, follows_fsync, body_size, body_checksum: crc32fast::hash(body) }
    }

    pub fn encode_header(&self, salt: u32, offset: u64) -> [u8; FRAME_HEADER_BYTES] {
        let mut bytes = [0; FRAME_HEADER_BYTES];
        let (fields, checksum) = bytes.split_at_mut(FRAME_HEADER_BYTES - 4);
        self.serialize(&mut &mut *fields).expect("the fields have a fixed size");
        checksum.copy_from_slice(&compute_header_checksum(salt, offset, fields));
        bytes
    }

    /// The fields of the header at the start of `bytes`, which is at `offset` in the file, if its checksum matches.
    pub fn verify_fields(salt: u32, offset: u64, bytes: &[u8]) -> Option<&[u8]> {
        let (fields, checksum) = bytes.get(..FRAME_HEADER_BYTES)?.split_at(FRAME_HEADER_BYTES - 4);
        // The first test keeps a search through zeros cheap.
        (fields[0] != 0 && checksum == compute_header_checksum(salt, offset, fields)).then_some(fields)
    }

    pub fn decode_header(salt: u32, offset: u64, bytes: &[u8]) -> Option<Self> {
        borsh::from_slice(Self::verify_fields(salt, offset, bytes)?).ok()
    }

    pub fn matches_body(&self, body: &[u8]) -> bool {
        self.body_checksum == crc32fast::hash(body)
    }
}

/// The body of a data frame.
pub type DataBody = (Height, Digest, BlockData);
/// The signature of the last vote follows it, if the state has one.
type VotingStateBody = (Rank, Option<QuorumCertificate>, Option<TimeoutCertificate>, Recovery);

/// A decoded frame, without its bulk data.
pub enum Entry {
    Block(Block),
    Data { height: Height, block: Digest },
    VotingState(Option<VotingState>),
    Commit(QuorumCertificate),
}

impl From<&LogRecord> for Entry {
    fn from(record: &LogRecord) -> Self {
        match record {
            LogRecord::Block(block) => Self::Block(block.clone()),
            &LogRecord::Data { height, block, .. } => Self::Data { height, block },
            LogRecord::VotingState(state) => Self::VotingState(Some(state.clone())),
            LogRecord::Commit(certificate) => Self::Commit(certificate.clone()),
        }
    }
}

/// An upper estimate of the frame of `record`, so that a write's buffer seldom grows.
pub fn estimate_frame_size(record: &LogRecord) -> usize {
    const TYPICAL_METADATA_BYTES: usize = 768;
    match record {
        LogRecord::Data { data, .. } => TYPICAL_METADATA_BYTES + borsh::object_length(data).unwrap_or(0),
        _ => TYPICAL_METADATA_BYTES,
    }
}

/// Converts between records and frame bodies, which must pass through it in file order.
///
/// A block's parent certificate is usually also the new lock and the new commit certificate. Those two
/// are stored as `None` when they equal the parent certificate of the latest block frame.
#[derive(Clone, Default)]
pub struct BodyCodec {
    latest_certificate: Option<QuorumCertificate>,
}

impl BodyCodec {
    /// Appends the body of `record` to `output`.
    pub fn encode_record(&mut self, record: &LogRecord, output: &mut Tail) -> FrameKind {
        let latest = self.latest_certificate.as_ref();
        let omit_latest = |certificate| Some(certificate).filter(|&certificate| Some(certificate) != latest);
        let (kind, result) = match record {
            LogRecord::Block(block) => {
                self.latest_certificate = Some(block.parent_certificate.clone());
                (FrameKind::Block, block.serialize(output))
            }
            LogRecord::Data { height, block, data } => {
                (FrameKind::Data, (height, block, data).serialize(output))
            }
            LogRecord::VotingState(VotingState {
                last_voted,
                highest_certificate,
                timeout_certificate,
                recovery,
                vote_signature,
            }) => {
                let body = (last_voted, omit_latest(highest_certificate), timeout_certificate, recovery);
                let result = match vote_signature {
                    Some(signature) => (body, signature).serialize(output),
                    None => body.serialize(output),
                };
                (FrameKind::VotingState, result)
            }
            LogRecord::Commit(certificate) => (FrameKind::Commit, omit_latest(certificate).serialize(output)),
        };
        result.expect("a tail accepts every write");
        kind
    }

    pub fn decode_entry(&mut self, kind: FrameKind, mut body: &[u8]) -> Option<Entry> {
        let restore_latest = |stored: Option<_>| stored.or_else(|| self.latest_certificate.clone());
        Some(match kind {
            FrameKind::Block => {
                let block: Block = borsh::from_slice(body).ok()?;
                self.latest_certificate = Some(block.parent_certificate.clone());
                Entry::Block(block)
            }
            FrameKind::Data => {
                let (height, block) = BorshDeserialize::deserialize(&mut body).ok()?;
                Entry::Data { height, block }
            }
            FrameKind::VotingState => {
                let (last_voted, highest_certificate, timeout_certificate, recovery): VotingStateBody =
                    BorshDeserialize::deserialize(&mut body).ok()?;
                let vote_signature = if body.is_empty() { None } else { Some(borsh::from_slice(body).ok()?) };
                let highest_certificate = restore_latest(highest_certificate)?;
                Entry::VotingState(Some(VotingState {
                    last_voted,
                    highest_certificate,
                    timeout_certificate,
                    recovery,
                    vote_signature,
                }))
            }
            FrameKind::Commit => Entry::Commit(restore_latest(borsh::from_slice(body).ok()?)?),
            FrameKind::VotingStateLost => Entry::VotingState(None),
            FrameKind::Base => return None,
        })
    }

    /// The inverse of [`Self::encode_record`].
    pub fn decode_record(&mut self, kind: FrameKind, body: &[u8]) -> Option<LogRecord> {
        Some(match self.decode_entry(kind, body)? {
            Entry::Block(block) => LogRecord::Block(block),
            Entry::Data { height, block } => {
                LogRecord::Data { height, block, data: borsh::from_slice::<DataBody>(body).ok()?.2 }
            }
            Entry::VotingState(state) => LogRecord::VotingState(state?),
            Entry::Commit(certificate) => LogRecord::Commit(certificate),
        })
    }
}

/// An open log file.
pub struct FrameFile {
    pub file: File,
    pub path: PathBuf,
    pub salt: u32,
    pub tail: RwLock<Tail>,
}

impl FrameFile {
    pub fn new(file: File, path: &Path, salt: u32) -> Self {
        Self { file, path: path.to_owned(), salt, tail: RwLock::default() }
    }

    /// Empty if the file ends before `offset + size`.
    pub fn read_bytes(&self, offset: u64, size: usize) -> Result<Vec<u8>, StorageError> {
        if let Some(bytes) = self.tail.read().get_bytes(offset, size) {
            return Ok(bytes.to_vec());
        }
        self.read_file_bytes(offset, size)
    }

    /// Like [`Self::read_bytes`], but bypasses the tail.
    fn read_file_bytes(&self, offset: u64, size: usize) -> Result<Vec<u8>, StorageError> {
        let mut bytes = vec![0; size];
        match self.file.read_exact_at(&mut bytes, offset) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(Vec::new()),
            result => result.map(|()| bytes).name_operation("read", &self.path),
        }
    }

    /// Fails unless a valid frame header is at `offset`.
    pub fn locate_frame(&self, offset: u64) -> Result<(FrameKind, Location), StorageError> {
        let header =
            FrameHeader::decode_header(self.salt, offset, &self.read_bytes(offset, FRAME_HEADER_BYTES)?);
        let header = header.ok_or_else(|| StorageError::DamagedFrame { path: self.path.clone(), offset })?;
        Ok((header.kind, Location { offset, body_size: header.body_size }))
    }

    /// Whether a valid frame header is at `offset`.
    pub fn has_frame(&self, offset: u64) -> Result<bool, StorageError> {
        let bytes = self.read_bytes(offset, FRAME_HEADER_BYTES)?;
        Ok(FrameHeader::verify_fields(self.salt, offset, &bytes).is_some())
    }

    /// Whether the file has lost the frame header that was written at `offset`. An IO error is no loss.
    pub fn has_lost_frame(&self, offset: u64) -> bool {
        self.read_file_bytes(offset, FRAME_HEADER_BYTES)
            .is_ok_and(|bytes| FrameHeader::verify_fields(self.salt, offset, &bytes).is_none())
    }

    /// The header and the body of the frame at `location`, with both checksums verified.
    pub fn read_frame(&self, location: Location) -> Result<Vec<u8>, StorageError> {
        let bytes = self.read_bytes(location.offset, FRAME_HEADER_BYTES + location.body_size as usize)?;
        match FrameHeader::decode_header(self.salt, location.offset, &bytes) {
            Some(header) if header.matches_body(&bytes[FRAME_HEADER_BYTES..]) => Ok(bytes),
            _ => Err(StorageError::DamagedFrame { path: self.path.clone(), offset: location.offset }),
        }
    }

    pub fn read_body<T: BorshDeserialize>(&self, location: Location) -> Result<T, StorageError> {
        borsh::from_slice(&self.read_frame(location)?[FRAME_HEADER_BYTES..])
            .map_err(|_| StorageError::UnknownEncoding { path: self.path.clone(), offset: location.offset })
    }
}
