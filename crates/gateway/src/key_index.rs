//! The stored index from all gateways' idempotency keys to receipts, with the rounds that their draws name.
//!
//! The file is a sequence of checksummed entries of one size. Each states a fact about committed blocks,
//! and a checkpoint states the height up to which the entries before it are complete, and which chain they
//! describe. So the file is a valid index up to any checkpoint and no write waits for its fsync: after a crash,
//! damage, a rollback or a deletion, the gateway indexes the log from the last one.
//!
//! Each segment of the file is a hash table whose chains are on disk. `key_buckets` has a Bloom filter and the
//! newest entry of each bucket, so a new key rarely costs a read of a chain.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::fs::File;
use std::io::{self, BufReader, Read as _, Seek as _, SeekFrom};
use std::os::unix::fs::FileExt as _;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use wildgate_api::Receipt;
use wildgate_node::progress::report_progress;
use wildgate_types::{Digest, Height, Position, ProducerId, Round};

use crate::identity::{IndexUpdate, RequestIdentity, SavedRequest, ShortHash};
use crate::key_buckets::{
    ChainPointer, GROUP_SEGMENT_COUNT, KeyLocation, SEGMENT_ENTRY_COUNT, SegmentBuckets, SegmentGroup,
};
use crate::key_summary::{SegmentEnd, StoredSummary, build_group_path, remove_summary};

/// Version 1 did not identify its chain, and version 2 may lack the keys of valid batches that release 0.3.0 took for
/// undecodable. Version 3 had no checksum across entries, and version 4 had no salt and only one gateway's keys. Such a
/// file is rebuilt from the log.
const INDEX_FORMAT_VERSION: u32 = 5;
pub(crate) const ENTRY_BYTES: usize = 64;
const BODY_BYTES: usize = ENTRY_BYTES - size_of::<u32>();
const READ_BUFFER_BYTES: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Checkpoint {
    /// Every request of a gateway up to this height is in the index.
    pub height: Height,
    /// A committed block that no indexed request is above. Its hash identifies the chain up to it.
    pub anchor_height: Height,
    pub anchor_hash: Digest,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum KeyIndexEntry {
    /// The first entry. Every version can decode it, since its own checksum has no salt and its padding is zero.
    Header {
        format_version: u32,
        /// Random. It makes the entries of another file invalid, also if that is copied over this one while it is open.
        salt: u32,
    },
    /// Has the checksum of all earlier entries, so it is invalid behind the start of another index.
    Checkpoint(Checkpoint, u32),
    DrawRound(Round),
    Request {
        identity: RequestIdentity,
        first_position: Position,
        record_count: u32,
        height: Height,
        producer: ProducerId,
        previous: ChainPointer,
    },
}

impl KeyIndexEntry {
    /// An entry is valid only at its own offset, in a file with its salt.
    fn compute_checksum(salt: u32, entry_index: u64, body: &[u8]) -> u32 {
        let seed = if entry_index == 0 { 0 } else { salt ^ entry_index as u32 };
        let mut hasher = crc32fast::Hasher::new_with_initial(seed);
        hasher.update(body);
        hasher.finalize()
    }

    /// The checksum of the entries up to this one, if `prefix_checksum` is that of the earlier ones.
    fn extend_checksum(prefix_checksum: u32, entry: &Self) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(prefix_checksum);
        hasher.update(&entry.encode_entry(0, 0)[..BODY_BYTES]);
        hasher.finalize()
    }

    fn encode_entry(&self, salt: u32, entry_index: u64) -> [u8; ENTRY_BYTES] {
        let mut bytes = [0; ENTRY_BYTES];
        let (body, checksum) = bytes.split_at_mut(BODY_BYTES);
        borsh::to_writer(&mut *body, self).expect("every entry fits in BODY_BYTES");
        checksum.copy_from_slice(&Self::compute_checksum(salt, entry_index, body).to_le_bytes());
        bytes
    }

    fn decode_entry(salt: u32, entry_index: u64, bytes: &[u8; ENTRY_BYTES]) -> Option<Self> {
        let (mut body, checksum) = bytes.split_at(BODY_BYTES);
        (checksum == Self::compute_checksum(salt, entry_index, body).to_le_bytes())
            .then(|| Self::deserialize(&mut body).ok())?
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum IndexError {
    #[error(
        "the idempotency index has format version {0}; this release reads versions up to {INDEX_FORMAT_VERSION}"
    )]
    FormatVersion(u32),
    #[error("entry {0} of the idempotency index is damaged")]
    Damage(u64),
    #[error("cannot access the idempotency index")]
    Io(#[from] io::Error),
}

/// The index of an entry's segment, and the link to the entry.
fn locate_entry(entry_index: u64) -> (usize, ChainPointer) {
    ((entry_index / SEGMENT_ENTRY_COUNT) as usize, (entry_index % SEGMENT_ENTRY_COUNT) as ChainPointer + 1)
}

/// What the entries of the file add up to.
#[derive(Default)]
struct IndexSummary {
    salt: u32,
    entry_count: u64,
    checkpoint: Option<Checkpoint>,
    /// The index and the bytes of the entry of `checkpoint`.
    checkpoint_entry: Option<(u64, [u8; ENTRY_BYTES])>,
    /// Of all `entry_count` entries.
    checksum: u32,
    draw_rounds: BTreeSet<Round>,
    /// The first `stored_segment_count` segments. All groups but the last are full.
    groups: Arc<[Arc<SegmentGroup>]>,
    stored_segment_count: usize,
    /// The further segments: one, except during an update and after a failed `write_full_segment`.
    segments: VecDeque<SegmentBuckets>,
    /// Of each of those that is full.
    segment_ends: VecDeque<SegmentEnd>,
}

impl IndexSummary {
    /// Covers the entries up to the last checkpoint before any damage.
    fn read_file(file: &File, path: &Path) -> Result<Self, IndexError> {
        if let Some(stored) = Self::load_stored(file, path)
            && let summary = stored.read_entries(file, path)?
            && summary.checkpoint.is_some()
        {
            return Ok(summary);
        }
        remove_summary(path);
        Self::default().read_entries(file, path)
    }

    /// The full segments. Only a later checkpoint entry proves that they are those of `file`.
    fn load_stored(file: &File, path: &Path) -> Option<Self> {
        let StoredSummary { salt, segment_count, end, group_seeds } = StoredSummary::read_file(path)?;
        let (header, mut bytes) =
            (KeyIndexEntry::Header { format_version: INDEX_FORMAT_VERSION, salt }, [0; ENTRY_BYTES]);
        file.read_exact_at(&mut bytes, 0).ok().filter(|()| bytes == header.encode_entry(salt, 0))?;
        let open_group = |(index, seed)| {
            let count = GROUP_SEGMENT_COUNT.min(segment_count - index * GROUP_SEGMENT_COUNT);
            SegmentGroup::open(&build_group_path(path, index), count, seed).ok().map(Arc::new)
        };
        Some(Self {
            salt,
            entry_count: segment_count as u64 * SEGMENT_ENTRY_COUNT,
            checksum: end.checksum,
            draw_rounds: end.draw_rounds,
            groups: group_seeds.into_iter().enumerate().map(open_group).collect::<Option<_>>()?,
            stored_segment_count: segment_count,
            ..Self::default()
        })
    }

    fn read_entries(self, file: &File, path: &Path) -> Result<Self, IndexError> {
        /// The file is reopened after every error, and a repeated read is no progress.
        static MAX_READ_INDEX: AtomicU64 = AtomicU64::new(0);
        let (mut summary, mut uncovered) = (self, Vec::new());
        let (mut reader, mut bytes) = (BufReader::with_capacity(READ_BUFFER_BYTES, file), [0; ENTRY_BYTES]);
        let mut is_writable = true;
        reader.seek(SeekFrom::Start(summary.entry_count * ENTRY_BYTES as u64))?;
        for entry_index in summary.entry_count..file.metadata()?.len() / ENTRY_BYTES as u64 {
            reader.read_exact(&mut bytes)?;
            match KeyIndexEntry::decode_entry(summary.salt, entry_index, &bytes) {
                Some(KeyIndexEntry::Header { format_version, .. })
                    if format_version > INDEX_FORMAT_VERSION =>
                {
                    return Err(IndexError::FormatVersion(format_version));
                }
                Some(KeyIndexEntry::Header { format_version, .. })
                    if format_version < INDEX_FORMAT_VERSION =>
                {
                    break;
                }
                Some(entry @ KeyIndexEntry::Header { salt, .. }) => {
                    summary.salt = salt;
                    uncovered.push(entry);
                }
                Some(entry @ KeyIndexEntry::Checkpoint(_, checksum))
                    if checksum
                        == uncovered.iter().fold(summary.checksum, KeyIndexEntry::extend_checksum) =>
                {
                    uncovered.drain(..).chain([entry]).for_each(|entry| summary.apply_entry(&entry));
                    if MAX_READ_INDEX.fetch_max(entry_index, Ordering::Relaxed) < entry_index {
                        report_progress();
                    }
                    while is_writable && let Some(result) = summary.write_full_segment(path).transpose() {
                        match result {
                            Ok(group) => _ = summary.replace_full_segment(group),
                            // Lookups use the segments in memory. The next update writes them, or returns the error.
                            Err(_) => is_writable = false,
                        }
                    }
                }
                None | Some(KeyIndexEntry::Checkpoint(..)) => {
                    tracing::warn!(
                        "{}; the log is indexed again from there",
                        IndexError::Damage(entry_index)
                    );
                    break;
                }
                Some(entry) => uncovered.push(entry),
            }
        }
        Ok(summary)
    }

    /// The index and the newest entry of each segment in memory whose filter passes the key.
    fn list_chains(&self, location: KeyLocation) -> impl Iterator<Item = (usize, ChainPointer)> {
        (self.stored_segment_count..)
            .zip(&self.segments)
            .filter_map(move |(segment_index, segment)| Some((segment_index, segment.find_chain(location)?)))
    }

    /// The group for `replace_full_segment`, if a full segment is in memory. Blocks on the disk.
    fn write_full_segment(&self, path: &Path) -> io::Result<Option<SegmentGroup>> {
        let (Some(segment), Some(end), 2..) =
            (self.segments.front(), self.segment_ends.front(), self.segments.len())
        else {
            return Ok(None);
        };
        let group_index = self.stored_segment_count / GROUP_SEGMENT_COUNT;
        let (group_path, open_group) = (build_group_path(path, group_index), self.groups.get(group_index));
        remove_summary(path);
        let group =
            SegmentGroup::write_group(&group_path, end.checksum, open_group.map(Arc::as_ref), segment)?;
        let group_seeds =
            self.groups[..group_index].iter().map(|group| group.seed).chain([group.seed]).collect();
        let segment_count = self.stored_segment_count + 1;
        StoredSummary { salt: self.salt, segment_count, end: end.clone(), group_seeds }.write_file(path)?;
        Ok(Some(group))
    }

    /// Returns the former groups, since closing a large replaced file blocks.
    fn replace_full_segment(&mut self, group: SegmentGroup) -> Arc<[Arc<SegmentGroup>]> {
        let full_groups = &self.groups[..self.stored_segment_count / GROUP_SEGMENT_COUNT];
        let groups = full_groups.iter().cloned().chain([Arc::new(group)]).collect();
        self.segments.pop_front();
        self.segment_ends.pop_front();
        self.stored_segment_count += 1;
        std::mem::replace(&mut self.groups, groups)
    }

    fn apply_entry(&mut self, entry: &KeyIndexEntry) {
        let (segment_index, link) = locate_entry(self.entry_count);
        let segment_index = segment_index - self.stored_segment_count;
        self.entry_count += 1;
        self.checksum = KeyIndexEntry::extend_checksum(self.checksum, entry);
        if segment_index == self.segments.len() {
            self.segments.push_back(SegmentBuckets::new());
        }
        match entry {
            KeyIndexEntry::Header { salt, .. } => self.salt = *salt,
            KeyIndexEntry::Checkpoint(checkpoint, _) => {
                let entry_index = self.entry_count - 1;
                self.checkpoint = Some(*checkpoint);
                self.checkpoint_entry = Some((entry_index, entry.encode_entry(self.salt, entry_index)));
            }
            KeyIndexEntry::DrawRound(round) => _ = self.draw_rounds.insert(*round),
            KeyIndexEntry::Request { identity, .. } => {
                self.segments[segment_index].insert_key(KeyLocation::new(identity.key_hash), link);
            }
        }
        if self.entry_count.is_multiple_of(SEGMENT_ENTRY_COUNT) {
            self.segment_ends
                .push_back(SegmentEnd { checksum: self.checksum, draw_rounds: self.draw_rounds.clone() });
        }
    }
}

struct SharedIndex {
    file: File,
    /// The names of the files of `summary` extend it.
    path: PathBuf,
    /// Covers only entries that are already in `file`.
    summary: RwLock<IndexSummary>,
    /// Held for a whole update, whereas `summary` is never locked for writing during IO.
    writer: Mutex<()>,
    /// The length of `file` if no write had failed.
    max_byte_count: AtomicU64,
}

#[derive(Clone)]
pub(crate) struct KeyIndex(Arc<SharedIndex>);

impl KeyIndex {
    /// Creates the file if needed, and drops what follows its last intact checkpoint. Blocks on the disk.
    pub fn open(path: &Path) -> Result<Self, IndexError> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let summary = IndexSummary::read_file(&file, path)?;
        Self::resume_file(file, path.to_owned(), summary)
    }

    fn resume_file(file: File, path: PathBuf, summary: IndexSummary) -> Result<Self, IndexError> {
        let byte_count = summary.entry_count * ENTRY_BYTES as u64;
        if byte_count < file.metadata()?.len() {
            // After a power loss, the dropped entries must not reappear behind new ones.
            file.set_len(byte_count)?;
            file.sync_data()?;
        }
        let index = Self(Arc::new(SharedIndex {
            file,
            path,
            summary: RwLock::new(summary),
            writer: Mutex::new(()),
            max_byte_count: byte_count.into(),
        }));
        if byte_count == 0 {
            let header = KeyIndexEntry::Header { format_version: INDEX_FORMAT_VERSION, salt: rand::random() };
            index.append_entries(&[header])?;
        }
        Ok(index)
    }

    /// Every request of a gateway up to this height is in the index.
    pub fn get_height(&self) -> Height {
        self.get_checkpoint().map_or(Height(0), |checkpoint| checkpoint.height)
    }

    pub fn get_anchor_height(&self) -> Height {
        self.get_checkpoint().map_or(Height(0), |checkpoint| checkpoint.anchor_height)
    }

    pub fn get_checkpoint(&self) -> Option<Checkpoint> {
        self.0.summary.read().checkpoint
    }

    pub fn count_bytes(&self) -> u64 {
        self.0.summary.read().entry_count * ENTRY_BYTES as u64
    }

    pub fn list_draw_rounds(&self) -> BTreeSet<Round> {
        self.0.summary.read().draw_rounds.clone()
    }

    /// Whether `find_requests` has to read the file.
    pub fn may_contain_key(&self, key_hash: ShortHash) -> bool {
        let summary = self.0.summary.read();
        !summary.groups.is_empty() || summary.list_chains(KeyLocation::new(key_hash)).next().is_some()
    }

    /// The saved requests with this key. Only earlier releases have saved more than one.
    pub fn find_requests(&self, key_hash: ShortHash) -> Result<Vec<SavedRequest>, IndexError> {
        // The next `open` then reads the whole file, and drops what is damaged.
        self.read_requests(key_hash).inspect_err(|_| remove_summary(&self.0.path))
    }

    fn read_requests(&self, key_hash: ShortHash) -> Result<Vec<SavedRequest>, IndexError> {
        let (summary, location) = (self.0.summary.read(), KeyLocation::new(key_hash));
        let (mut chains, groups): (Vec<_>, _) =
            (summary.list_chains(location).collect(), summary.groups.clone());
        let salt = summary.salt;
        drop(summary);
        for (first_index, group) in (0..).step_by(GROUP_SEGMENT_COUNT).zip(&*groups) {
            chains.extend(
                group.read_chains(location)?.into_iter().map(|(index, link)| (first_index + index, link)),
            );
        }
        if chains.is_empty() {
            return Ok(Vec::new());
        }
        let mut matches = Vec::new();
        for (segment_index, mut link) in chains {
            while link != 0 {
                let entry_index = segment_index as u64 * SEGMENT_ENTRY_COUNT + u64::from(link - 1);
                let mut bytes = [0; ENTRY_BYTES];
                self.0.file.read_exact_at(&mut bytes, entry_index * ENTRY_BYTES as u64)?;
                match KeyIndexEntry::decode_entry(salt, entry_index, &bytes) {
                    Some(KeyIndexEntry::Request {
                        identity,
                        first_position,
                        record_count,
                        height,
                        producer,
                        previous,
                    }) if previous < link
                        && KeyLocation::new(identity.key_hash).bucket_index == location.bucket_index =>
                    {
                        if identity.key_hash == key_hash {
                            let receipt = Receipt { first_position, record_count, height };
                            matches.push(SavedRequest { identity, receipt, producer });
                        }
                        link = previous;
                    }
                    _ => return Err(IndexError::Damage(entry_index)),
                }
            }
        }
        self.verify_checkpoint()?;
        Ok(matches)
    }

    /// Fails if the file has lost its last checkpoint. An older copy of it has the same salt, but may have other entries
    /// at the offsets in `summary`.
    fn verify_checkpoint(&self) -> Result<(), IndexError> {
        let Some((entry_index, expected_bytes)) = self.0.summary.read().checkpoint_entry else {
            return Ok(());
        };
        let mut bytes = [0; ENTRY_BYTES];
        match self.0.file.read_exact_at(&mut bytes, entry_index * ENTRY_BYTES as u64) {
            Ok(()) if bytes == expected_bytes => Ok(()),
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error.into()),
            _ => Err(IndexError::Damage(entry_index)),
        }
    }

    /// `update` must complete the index up to `checkpoint`. Blocks on the disk.
    pub fn write_update(&self, update: &IndexUpdate, checkpoint: Checkpoint) -> Result<(), IndexError> {
        let _writer = self.0.writer.lock();
        let summary = self.0.summary.read();
        let mut new_heads = HashMap::with_capacity(update.requests.len());
        let link_request =
            |(entry_index, &SavedRequest { identity, receipt, producer }): (u64, &SavedRequest)| {
                let ((segment_index, link), location) =
                    (locate_entry(entry_index), KeyLocation::new(identity.key_hash));
                let segment = summary.segments.get(segment_index - summary.stored_segment_count);
                let previous = (new_heads.insert((segment_index, location.bucket_index), link))
                    .unwrap_or_else(|| segment.map_or(0, |segment| segment.get_head(location)));
                let Receipt { first_position, record_count, height } = receipt;
                KeyIndexEntry::Request { identity, first_position, record_count, height, producer, previous }
            };
        let mut entries: Vec<_> = (summary.entry_count..).zip(&update.requests).map(link_request).collect();
        entries.extend(
            update.draw_rounds.difference(&summary.draw_rounds).copied().map(KeyIndexEntry::DrawRound),
        );
        let checksum = entries.iter().fold(summary.checksum, KeyIndexEntry::extend_checksum);
        entries.push(KeyIndexEntry::Checkpoint(checkpoint, checksum));
        drop(summary);
        self.append_entries(&entries)
    }

    /// Bounds what a power loss leaves to index again. Blocks on the disk.
    pub fn fsync_file(&self) -> Result<(), IndexError> {
        Ok(self.0.file.sync_data()?)
    }

    fn append_entries(&self, entries: &[KeyIndexEntry]) -> Result<(), IndexError> {
        const ENTRIES_PER_LOCK: usize = 1_024;
        let summary = self.0.summary.read();
        let (first_index, salt) = (summary.entry_count, summary.salt);
        drop(summary);
        let encoded: Vec<_> =
            (first_index..).zip(entries).map(|(index, entry)| entry.encode_entry(salt, index)).collect();
        self.verify_checkpoint()?;
        // The next `open` would accept another index's entries behind these.
        if self.0.file.metadata()?.len() > self.0.max_byte_count.load(Ordering::Relaxed) {
            return Err(IndexError::Damage(first_index));
        }
        let end_offset = (first_index + entries.len() as u64) * ENTRY_BYTES as u64;
        self.0.max_byte_count.fetch_max(end_offset, Ordering::Relaxed);
        self.0.file.write_all_at(encoded.as_flattened(), first_index * ENTRY_BYTES as u64)?;
        for chunk in entries.chunks(ENTRIES_PER_LOCK) {
            let mut summary = self.0.summary.write();
            chunk.iter().for_each(|entry| summary.apply_entry(entry));
        }
        loop {
            // Lookups go on under this read lock, because only this function waits for the write lock.
            let group = match self.0.summary.read().write_full_segment(&self.0.path) {
                Ok(Some(group)) => group,
                // The earlier filters are damaged. The summary is removed, so the next `open` writes them again.
                Err(error)
                    if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof) =>
                {
                    tracing::warn!("cannot extend the filters of the idempotency index: {error}");
                    return Err(IndexError::Damage(first_index));
                }
                result => return Ok(result.map(drop)?),
            };
            let _former_groups = self.0.summary.write().replace_full_segment(group);
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn create_checkpoint(height: Height) -> Checkpoint {
        Checkpoint { height, anchor_height: height, anchor_hash: Digest::default() }
    }

    /// In a directory of its own, which also has the summary and the filters.
    struct TestFile {
        file: tempfile::NamedTempFile,
        _directory: tempfile::TempDir,
    }

    impl TestFile {
        fn new() -> Self {
            let directory = tempfile::tempdir().unwrap();
            Self { file: tempfile::NamedTempFile::new_in(&directory).unwrap(), _directory: directory }
        }
    }

    impl std::ops::Deref for TestFile {
        type Target = tempfile::NamedTempFile;

        fn deref(&self) -> &Self::Target {
            &self.file
        }
    }

    impl AsRef<Path> for TestFile {
        fn as_ref(&self) -> &Path {
            self.file.path()
        }
    }

    const KEYS_PER_HEIGHT: u64 = 70;
    const LAST_HEIGHT: u64 = 10;

    fn create_request(key: u64) -> SavedRequest {
        let key_hash = ShortHash::hash_key(&key.to_string());
        let identity = RequestIdentity {
            key_hash,
            records_hash: ShortHash::hash_records([wildgate_types::merkle::hash_leaf(&key.to_le_bytes())]),
        };
        let receipt = Receipt {
            first_position: Position(key),
            record_count: 1,
            height: Height(key / KEYS_PER_HEIGHT + 1),
        };
        SavedRequest { identity, receipt, producer: ProducerId(key as u16 % 3) }
    }

    /// Indexes the heights after the last checkpoint, as the gateway does.
    fn complete_index(path: &Path) -> KeyIndex {
        let index = KeyIndex::open(path).unwrap();
        for height in index.get_height().0 + 1..=LAST_HEIGHT {
            let requests =
                ((height - 1) * KEYS_PER_HEIGHT..height * KEYS_PER_HEIGHT).map(create_request).collect();
            let update = IndexUpdate { requests, draw_rounds: [Round(height / 2)].into() };
            index.write_update(&update, create_checkpoint(Height(height))).unwrap();
        }
        index
    }

    fn check_index(index: &KeyIndex) {
        for key in 0..2 * KEYS_PER_HEIGHT * LAST_HEIGHT {
            let request = create_request(key);
            let expected = Vec::from_iter((request.receipt.height.0 <= LAST_HEIGHT).then_some(request));
            assert_eq!(index.find_requests(request.identity.key_hash).unwrap(), expected, "key {key}");
        }
        assert_eq!(index.list_draw_rounds(), (0..=LAST_HEIGHT / 2).map(Round).collect());
    }

    /// Opening skips the full segments, so a lookup finds their damage. It fails, and the gateway opens the index again.
    fn reopen_after_error(path: &Path) -> KeyIndex {
        let index = complete_index(path);
        for request in (0..KEYS_PER_HEIGHT * LAST_HEIGHT).map(create_request) {
            match index.find_requests(request.identity.key_hash) {
                Ok(matches) => assert_eq!(matches, [request]),
                Err(_) => return complete_index(path),
            }
        }
        index
    }

    #[test]
    fn opening_reads_only_the_last_segment() {
        let file = TestFile::new();
        let stored_count = complete_index(file.path()).0.summary.read().stored_segment_count;
        assert!(stored_count > GROUP_SEGMENT_COUNT);
        let zeros = vec![0; (stored_count * SEGMENT_ENTRY_COUNT as usize - 1) * ENTRY_BYTES];
        file.as_file().write_all_at(&zeros, ENTRY_BYTES as u64).unwrap();
        assert_eq!(KeyIndex::open(file.path()).unwrap().get_height(), Height(LAST_HEIGHT));
        check_index(&reopen_after_error(file.path()));
    }

    #[test]
    fn finds_every_key_if_the_summary_or_the_filters_are_empty_or_of_another_index() {
        let (file, other) = (TestFile::new(), TestFile::new());
        create_overwritten_index(other.path(), 200);
        complete_index(file.path());
        for extension in ["summary", "filters-0", "filters-1"] {
            let other_bytes = std::fs::read(other.path().with_added_extension(extension)).unwrap_or_default();
            for bytes in [other_bytes, Vec::new()] {
                std::fs::write(file.path().with_added_extension(extension), bytes).unwrap();
                check_index(&reopen_after_error(file.path()));
            }
        }
    }

    #[test]
    fn update_that_meets_damaged_filters_reports_damage_and_the_next_open_repairs_them() {
        for is_truncated in [false, true] {
            let file = TestFile::new();
            let index = KeyIndex::open(file.path()).unwrap();
            let write_segment = |index: &KeyIndex, height: u64| {
                let keys = height * SEGMENT_ENTRY_COUNT..(height + 1) * SEGMENT_ENTRY_COUNT;
                let update =
                    IndexUpdate { requests: keys.map(create_request).collect(), ..IndexUpdate::default() };
                index.write_update(&update, create_checkpoint(Height(height)))
            };
            write_segment(&index, 1).unwrap();
            let filters = File::options().write(true).open(build_group_path(file.path(), 0)).unwrap();
            if is_truncated { filters.set_len(1) } else { filters.write_all_at(&[0xa5; 4], 0) }.unwrap();
            assert!(matches!(write_segment(&index, 2), Err(IndexError::Damage(_))));
            let index = KeyIndex::open(file.path()).unwrap();
            write_segment(&index, 3).unwrap();
            for key in SEGMENT_ENTRY_COUNT..4 * SEGMENT_ENTRY_COUNT {
                assert_eq!(index.find_requests(create_request(key).identity.key_hash).unwrap().len(), 1);
            }
        }
    }

    #[test]
    fn finds_every_key_after_truncation_or_damage_at_any_offset() {
        let file = TestFile::new();
        check_index(&complete_index(file.path()));
        let intact = std::fs::read(&file).unwrap();
        for offset in (0..intact.len()).step_by(997) {
            let mut flipped = intact.clone();
            flipped[offset] ^= 0x10;
            let zeroed = [&intact[..offset], &vec![0; intact.len() - offset]].concat();
            for bytes in [&intact[..offset], &flipped, &zeroed] {
                std::fs::write(&file, bytes).unwrap();
                check_index(&reopen_after_error(file.path()));
                check_index(&KeyIndex::open(file.path()).unwrap());
            }
        }
    }

    #[test]
    fn finds_every_key_while_segment_files_cannot_be_written() {
        let root = tempfile::tempdir().unwrap();
        let (path, segment_directory) = (root.path().join("index"), root.path().join("segments"));
        complete_index(&path);
        let file = File::options().read(true).write(true).open(&path).unwrap();
        let summary = IndexSummary::read_file(&file, &segment_directory.join("index")).unwrap();
        assert!(summary.segments.len() > GROUP_SEGMENT_COUNT + 1);
        let index = KeyIndex::resume_file(file, segment_directory.join("index"), summary).unwrap();
        check_index(&index);

        let write_checkpoint =
            || index.write_update(&IndexUpdate::default(), create_checkpoint(Height(LAST_HEIGHT)));
        assert!(matches!(write_checkpoint(), Err(IndexError::Io(_))));
        check_index(&index);

        std::fs::create_dir(segment_directory).unwrap();
        write_checkpoint().unwrap();
        assert_eq!(index.0.summary.read().segments.len(), 1);
        check_index(&index);
        check_index(&KeyIndex::open(&path).unwrap());
    }

    #[test]
    fn reports_damage_that_occurs_while_it_is_open() {
        let file = TestFile::new();
        let index = complete_index(file.path());
        file.as_file().write_all_at(&[0xff; 4], ENTRY_BYTES as u64 + 40).unwrap();
        assert!(matches!(
            index.find_requests(create_request(0).identity.key_hash),
            Err(IndexError::Damage(1))
        ));
    }

    /// An open index of the first height's keys after `padding_count` checkpoints. A complete index then overwrites its file.
    fn create_overwritten_index(path: &Path, padding_count: usize) -> KeyIndex {
        let backup = TestFile::new();
        complete_index(backup.path());
        let index = KeyIndex::open(path).unwrap();
        for _ in 0..padding_count {
            index.write_update(&IndexUpdate::default(), create_checkpoint(Height(0))).unwrap();
        }
        let requests = (0..KEYS_PER_HEIGHT).map(create_request).collect();
        let update = IndexUpdate { requests, draw_rounds: [Round(0)].into() };
        index.write_update(&update, create_checkpoint(Height(1))).unwrap();
        std::fs::copy(backup.path(), path).unwrap();
        index
    }

    #[test]
    fn lookup_in_an_overwritten_file_is_an_error_and_not_a_miss() {
        let file = TestFile::new();
        let index = create_overwritten_index(file.path(), 3);
        for key in 0..KEYS_PER_HEIGHT {
            let result = index.find_requests(create_request(key).identity.key_hash);
            assert!(matches!(result, Err(IndexError::Damage(_))), "key {key}: {result:?}");
        }
    }

    /// The copy is still running, so the open index has kept its last checkpoint.
    #[test]
    fn lookup_never_misses_a_key_whose_entry_another_index_has_overwritten() {
        let get_bucket = |key| KeyLocation::new(create_request(key).identity.key_hash).bucket_index;
        let other_key = (1..).find(|&key| get_bucket(key) == get_bucket(0)).unwrap();
        let [(file, index), (other_file, _)] = [0, other_key].map(|key| {
            let file = TestFile::new();
            let index = KeyIndex::open(file.path()).unwrap();
            let update = IndexUpdate { requests: vec![create_request(key)], ..IndexUpdate::default() };
            index.write_update(&update, create_checkpoint(Height(1))).unwrap();
            (file, index)
        });
        file.as_file().write_all_at(&std::fs::read(other_file).unwrap()[..2 * ENTRY_BYTES], 0).unwrap();
        let result = index.find_requests(create_request(0).identity.key_hash);
        assert!(matches!(result, Err(IndexError::Damage(1))), "{result:?}");
    }

    #[test]
    fn update_of_an_overwritten_file_fails_and_keeps_its_keys() {
        // Without padding, the open index is a prefix of the other.
        for padding_count in [0, 3, 1_000] {
            let file = TestFile::new();
            let index = create_overwritten_index(file.path(), padding_count);
            let result = index.write_update(&IndexUpdate::default(), create_checkpoint(Height(1)));
            check_index(&complete_index(file.path()));
            assert!(matches!(result, Err(IndexError::Damage(_))), "padding_count {padding_count}");
        }
    }

    #[test]
    fn finds_every_key_in_a_file_that_starts_with_another_index() {
        let (file, other) = (TestFile::new(), TestFile::new());
        let padded_index = KeyIndex::open(other.path()).unwrap();
        for _ in 0..3 {
            padded_index.write_update(&IndexUpdate::default(), create_checkpoint(Height(0))).unwrap();
        }
        let [intact, padded] = [&file, &other].map(|file| {
            complete_index(file.path());
            std::fs::read(file).unwrap()
        });
        for offset in (0..intact.len()).step_by(23 * ENTRY_BYTES) {
            std::fs::write(&file, [&padded[..offset], &intact[offset..]].concat()).unwrap();
            check_index(&complete_index(file.path()));
            check_index(&KeyIndex::open(file.path()).unwrap());
        }
    }

    #[test]
    fn keeps_no_entry_that_no_checkpoint_covers() {
        let file = TestFile::new();
        complete_index(file.path());
        let intact = std::fs::read(&file).unwrap();
        let version_1 = [
            &KeyIndexEntry::Header { format_version: 1, salt: 0 }.encode_entry(0, 0),
            &intact[ENTRY_BYTES..],
        ]
        .concat();
        for bytes in [&intact[..9 * ENTRY_BYTES], &version_1] {
            std::fs::write(&file, bytes).unwrap();
            let index = KeyIndex::open(file.path()).unwrap();
            assert_eq!(index.get_checkpoint(), None);
            assert_eq!(index.find_requests(create_request(0).identity.key_hash).unwrap(), []);
            check_index(&complete_index(file.path()));
        }
    }

    #[test]
    fn refuses_an_unknown_format_version() {
        let file = TestFile::new();
        std::fs::write(&file, KeyIndexEntry::Header { format_version: 7, salt: 0 }.encode_entry(0, 0))
            .unwrap();
        assert!(matches!(KeyIndex::open(file.path()), Err(IndexError::FormatVersion(7))));
    }
}
