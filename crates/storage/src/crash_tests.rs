//! The invariant of rotation: a crash or a power loss at any step leaves a log with every fsynced record.
//!
//! `durability` reports each fsync, rename and removal. At each, the test saves what a power loss could leave: every
//! name and every sector is either as at its last fsync or as it is now.

#[allow(dead_code, reason = "the integration tests use the rest")]
#[path = "../tests/log/chain.rs"]
mod chain;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::fd::AsRawFd as _;
use std::os::unix::fs::MetadataExt as _;
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::seq::IteratorRandom as _;
use rand::{Rng as _, SeedableRng as _};
use wildgate_types::*;

use self::chain::*;
use crate::{Floors, Log, LogReader, ReplayEvent, Rotation, SharedLog, StorageError};

const SEED_COUNT: u64 = 12;
const BLOCK_COUNT: u32 = 100;
const SECTOR_BYTES: usize = 512;
const OWNER: Peer = Peer::Validator(ValidatorIndex(0));

/// What the log has reported as durable.
#[derive(Clone, Default)]
struct Confirmed {
    vote_count: usize,
    committed_height: Height,
    first_height: Height,
    data_heights: BTreeSet<Height>,
    floors: Floors,
}

struct Disk {
    directory: PathBuf,
    generator: StdRng,
    /// By inode. The open file keeps its number from being used again.
    durable_contents: BTreeMap<u64, (File, Vec<u8>)>,
    durable_entries: BTreeMap<OsString, u64>,
    confirmed: Confirmed,
    images: Vec<(BTreeMap<OsString, Vec<u8>>, Confirmed)>,
}

thread_local! {
    static DISK: RefCell<Option<Disk>> = const { RefCell::new(None) };
}

fn locate_descriptor(file: &File) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

impl Disk {
    fn register_file(&mut self, file: File) -> u64 {
        let inode = file.metadata().unwrap().ino();
        self.durable_contents.entry(inode).or_insert((file, Vec::new()));
        inode
    }

    fn list_entries(&mut self) -> BTreeMap<OsString, u64> {
        let entries = fs::read_dir(&self.directory).unwrap().map(Result::unwrap);
        entries
            .map(|entry| (entry.file_name(), self.register_file(File::open(entry.path()).unwrap())))
            .collect()
    }

    fn save_image(&mut self) {
        let (entries, mut image) = (self.list_entries(), BTreeMap::new());
        // 0 is the crash of the process alone.
        let loss_probability = [0.0, 0.5, 1.0][self.generator.random_range(0..3)];
        for name in BTreeSet::from_iter(entries.keys().chain(self.durable_entries.keys())) {
            let entries =
                if self.generator.random_bool(loss_probability) { &self.durable_entries } else { &entries };
            let Some((file, durable)) = entries.get(name).map(|inode| &self.durable_contents[inode]) else {
                continue;
            };
            let (mut content, mut former) = (fs::read(locate_descriptor(file)).unwrap(), durable.clone());
            if self.generator.random_bool(loss_probability) {
                content.resize(former.len(), 0);
            }
            former.resize(content.len(), 0);
            for (sector, former_sector) in content.chunks_mut(SECTOR_BYTES).zip(former.chunks(SECTOR_BYTES)) {
                if self.generator.random_bool(loss_probability) {
                    sector.copy_from_slice(former_sector);
                }
            }
            image.insert(name.clone(), content);
        }
        self.images.push((image, self.confirmed.clone()));
    }
}

pub fn observe_change() {
    DISK.with_borrow_mut(|disk| disk.as_mut().map(Disk::save_image));
}

pub fn observe_fsync(file: &File) {
    DISK.with_borrow_mut(|disk| {
        let Some(disk) = disk else { return };
        // Few outcomes of a repair's fsync keep its slot and lose its body.
        let is_data =
            fs::read_link(locate_descriptor(file)).unwrap().extension().is_some_and(|name| name == "data");
        (0..if is_data { 6 } else { 1 }).for_each(|_| disk.save_image());
        if file.metadata().unwrap().is_dir() {
            disk.durable_entries = disk.list_entries();
        } else {
            let inode = disk.register_file(File::open(locate_descriptor(file)).unwrap());
            disk.durable_contents.get_mut(&inode).unwrap().1 = fs::read(locate_descriptor(file)).unwrap();
        }
    });
}

fn confirm_state(update: impl FnOnce(&mut Confirmed)) {
    DISK.with_borrow_mut(|disk| update(&mut disk.as_mut().unwrap().confirmed));
    observe_change();
}

fn draw_number(range: std::ops::Range<u64>) -> u64 {
    DISK.with_borrow_mut(|disk| disk.as_mut().unwrap().generator.random_range(range))
}

fn build_checkpoint(height: Height) -> Vec<u8> {
    encode_value(&height).repeat(100)
}

/// A validator that votes and repairs whenever the rotation does not hold its log.
struct Node<'a> {
    chain: &'a Chain,
    log: RefCell<Log>,
    /// Out of 8: how often it uses such an opportunity.
    activity: u64,
}

impl SharedLog for Node<'_> {
    fn with_log<T>(&self, operation: impl FnOnce(&mut Log) -> T) -> Result<T, StorageError> {
        self.use_opportunity();
        let result = operation(&mut self.log.borrow_mut());
        self.use_opportunity();
        Ok(result)
    }
}

impl Node<'_> {
    fn use_opportunity(&self) {
        if draw_number(0..8) < self.activity {
            if draw_number(0..2) == 0 { self.cast_vote() } else { self.repair_height() }
        }
    }

    /// One block in four arrives without its data.
    fn cast_vote(&self) {
        let mut log = self.log.borrow_mut();
        let vote_count = log.get_committed_height().to_usize() + log.list_uncommitted_blocks().len();
        let Some(block) = self.chain.blocks.get(vote_count) else { return };
        let (mut records, has_data) = (build_vote_records(block), draw_number(0..4) > 0);
        records.retain(|record| has_data || !matches!(record, LogRecord::Data { .. }));
        log.append_before_fsync(&records).unwrap();
        log.fsync_file().unwrap();
        confirm_state(|confirmed| {
            (confirmed.vote_count, confirmed.committed_height) = (vote_count + 1, log.get_committed_height());
            confirmed.data_heights.extend(has_data.then_some(block.get_height()));
        });
    }

    fn repair_height(&self) {
        let mut log = self.log.borrow_mut();
        let mut generator = StdRng::seed_from_u64(draw_number(0..u64::MAX));
        let Some(height) = log.list_missing_heights(Height(1), usize::MAX).into_iter().choose(&mut generator)
        else {
            return;
        };
        log.append(build_data_record(&self.chain.blocks[height.to_usize() - 1]).as_slice()).unwrap();
        assert!(log.read_data(height).is_some());
        log.fsync_file().unwrap();
        log.fsync_sealed_data().unwrap();
        confirm_state(|confirmed| _ = confirmed.data_heights.insert(height));
    }

    /// Seals some segments, and restores some below the log's first height.
    fn rotate_log(&self) {
        let mut rotation = self.with_log(|log| Rotation::new(log, OWNER)).unwrap();
        let reader = rotation.get_reader().clone();
        let mut base_height = reader.get_sealed_height().0;
        while let end_height = base_height + draw_number(1..40)
            && end_height < rotation.get_committed_height().0
        {
            rotation.seal_blocks(&self.chain.blocks[base_height as usize..end_height as usize]).unwrap();
            base_height = end_height;
            self.use_opportunity();
        }
        let end_height = rotation.get_history_end().0;
        if end_height >= reader.get_floors().block_height.max(Height(1)) {
            let blocks = &self.chain.blocks[draw_number(0..end_height.0) as usize..end_height.to_usize()];
            rotation.prepend_blocks(blocks).unwrap();
        }
        // Otherwise the rotation is abandoned.
        if base_height > 0 && draw_number(0..8) > 0 {
            rotation.finish(&build_checkpoint(Height(base_height)), self).unwrap();
            assert_eq!(reader.get_sealed_height(), Height(base_height));
            confirm_state(|confirmed| confirmed.first_height = reader.get_first_height());
        }
    }

    fn raise_floors(&self) {
        let log = self.log.borrow();
        let raise_floor = |floor: Height| floor.max(Height(draw_number(0..log.get_sealed_height().0 + 1)));
        let block_height = raise_floor(log.get_floors().block_height);
        let floors =
            Floors { block_height, data_height: raise_floor(log.get_floors().data_height).max(block_height) };
        confirm_state(|confirmed| confirmed.floors = floors);
        log.apply_floors(floors).unwrap();
    }
}

/// Starts the log of `directory` at height 20, as a join does.
fn install_checkpoint(directory: &Path, chain: &Chain) {
    let proof =
        CommitProof { child: chain.blocks[21].clone(), certificate: certify_block(&chain.blocks[21]) };
    let commit = CommittedSegment { blocks: chain.blocks[20..21].to_vec(), proof };
    confirm_state(|confirmed| confirmed.first_height = Height(21));
    let log = Log::open(directory, NETWORK_ID).unwrap();
    log.install_checkpoint(OWNER, &build_checkpoint(Height(20)), &commit).unwrap();
    confirm_state(|confirmed| confirmed.committed_height = Height(21));
}

fn check_log(log: &LogReader, chain: &Chain, confirmed: &Confirmed) {
    assert!(log.get_committed_height() >= confirmed.committed_height);
    assert!(log.get_voting_state().map_or(0, |state| state.last_voted.step as usize) >= confirmed.vote_count);
    assert_eq!(log.get_damage().corrupt_offset, None);
    let (missing_heights, sealed_height) =
        (log.list_missing_heights(Height(1), usize::MAX), log.get_sealed_height());
    assert_eq!(
        log.read_checkpoint().unwrap(),
        (sealed_height > Height(0)).then(|| build_checkpoint(sealed_height))
    );
    let first_height = confirmed.first_height.max(confirmed.floors.block_height);
    let uncommitted_blocks = log.list_uncommitted_blocks();
    for block in chain.blocks.iter().filter(|block| block.get_height() >= first_height) {
        let (height, has_data) = (block.get_height(), block.get_height() >= confirmed.floors.data_height);
        let data = log.read_block_data(height, block.compute_hash()).unwrap();
        if height <= log.get_committed_height() {
            assert_eq!(log.read_block(height).as_ref(), Some(block));
            assert!(
                !has_data || missing_heights.contains(&height) || data == build_data(block),
                "height is {height}"
            );
        } else if height.to_usize() <= confirmed.vote_count {
            assert!(uncommitted_blocks.contains(block), "height is {height}");
        }
        assert!(
            !has_data || !confirmed.data_heights.contains(&height) || data == build_data(block),
            "height is {height}"
        );
    }
}

fn check_image(image: BTreeMap<OsString, Vec<u8>>, chain: &Chain, confirmed: &Confirmed, is_written: bool) {
    let directory = tempfile::tempdir().unwrap();
    image.into_iter().for_each(|(name, content)| fs::write(directory.path().join(name), content).unwrap());
    if !is_written {
        return check_log(&LogReader::open(directory.path(), NETWORK_ID).unwrap(), chain, confirmed);
    }
    let mut replayed_count = 0;
    let count_blocks =
        |event: ReplayEvent<'_>| replayed_count += u64::from(matches!(event, ReplayEvent::Committed(_)));
    let log = Log::open_and_visit(directory.path(), NETWORK_ID, count_blocks).unwrap();
    assert_eq!(replayed_count, log.get_committed_height().0 - log.get_sealed_height().0);
    log.apply_floors(confirmed.floors).unwrap();
    check_log(&log, chain, confirmed);
    let stored_heights =
        crate::list_segment_files(directory.path()).unwrap().into_iter().map(|files| files.last_height);
    assert!(stored_heights.eq(log.list_segments().iter().map(|range| range.last_height)));
}

#[test]
fn a_crash_or_power_loss_at_any_step_loses_no_fsynced_record() {
    let chain = Chain::new(BLOCK_COUNT);
    for seed in 0..SEED_COUNT {
        println!("seed is {seed}");
        let directory = tempfile::tempdir().unwrap();
        let (durable_contents, durable_entries, confirmed, images) = Default::default();
        let (path, generator) = (directory.path().to_owned(), StdRng::seed_from_u64(seed));
        DISK.set(Some(Disk {
            directory: path,
            generator,
            durable_contents,
            durable_entries,
            confirmed,
            images,
        }));
        drop(Log::open(directory.path(), NETWORK_ID).unwrap());
        DISK.with_borrow_mut(|disk| disk.as_mut().unwrap().images.clear());
        if seed % 3 == 0 {
            install_checkpoint(directory.path(), &chain);
        }
        let log = RefCell::new(Log::open(directory.path(), NETWORK_ID).unwrap());
        let node = Node { chain: &chain, log, activity: 2 + 2 * (seed % 4) };
        while node.log.borrow().get_committed_height().0 < u64::from(BLOCK_COUNT) - 2 {
            match draw_number(0..30) {
                0..3 => node.rotate_log(),
                3 if seed % 2 == 0 => node.raise_floors(),
                3..7 => node.repair_height(),
                _ => node.cast_vote(),
            }
        }
        assert!(node.log.borrow().get_sealed_height() > Height(0));
        for (index, (image, confirmed)) in DISK.take().unwrap().images.into_iter().enumerate() {
            check_image(image, &chain, &confirmed, index % 16 == 0);
        }
    }
}
