//! A ring buffer in a mapped `memfd`, from one node process to its supervisor.
//!
//! The supervisor keeps its mapping after the process has died, so it gets every entry that was appended. An append
//! makes no system call, and never waits for the supervisor: an entry that does not fit is counted instead.
//!
//! The ring is a sequence of chunks, and the writer stores each in the lowest free slot of the mapping. So a supervisor that
//! keeps up reuses a few resident slots, and only a backlog takes page faults. See `journal/outside-the-votes.md`.

#![allow(unsafe_code, reason = "two processes share the mapping")]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64, Ordering};

use memmap2::{MmapRaw, UncheckedAdvice};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

use crate::node_process::counter_file::create_memory_file;

const MAX_SCRATCH_BYTES: usize = 256 << 10;
const MAX_SLOT_COUNT: usize = 512;
/// One in this many slots keeps its pages after it is read. In a gateway, they hold two drains of 20,000 records/s.
const RESIDENT_SLOT_DIVISOR: usize = 64;

fn get_page_bytes() -> usize {
    rustix::param::page_size()
}

/// The first page of a buffer. The offsets count bytes since its creation.
#[repr(C)]
pub struct TraceHeader {
    write_offset: AtomicU64,
    /// The start of the first chunk that the supervisor has not consumed whole.
    free_offset: AtomicU64,
    /// The entries that did not fit.
    pub dropped_count: AtomicU64,
    /// Of a gateway: the last time at which it could read requests; 0 before it serves them.
    pub heartbeat_us: AtomicU64,
    /// Of a gateway: the trace has the positions of its writes up to this height.
    pub traced_height: AtomicU64,
    /// Of a gateway, and set by its supervisor; see `directive_barrier`.
    pub has_unread_directive: AtomicBool,
    /// Of a validator.
    pub durable_vote: crate::durable_vote::DurableVote,
    /// By a chunk's index modulo the count of slots. It is set before `write_offset` passes the chunk's start.
    slot_indexes: [AtomicU16; MAX_SLOT_COUNT],
}

pub struct TraceBuffer {
    mapping: MmapRaw,
    /// A multiple of the page size.
    chunk_bytes: u64,
    slot_count: usize,
}

/// The node's side.
pub(crate) struct TraceWriter {
    pub buffer: TraceBuffer,
    scratch: Mutex<Vec<u8>>,
}

/// The supervisor's side.
pub struct TraceReader {
    pub buffer: TraceBuffer,
    read_offset: u64,
}

impl TraceBuffer {
    pub fn map_file(file: &File) -> io::Result<Self> {
        let mapping = MmapRaw::map_raw(file)?;
        let page_count = (mapping.len() / get_page_bytes()).checked_sub(1).filter(|count| *count > 0);
        let page_count = page_count.ok_or(io::ErrorKind::FileTooLarge)?;
        let chunk_page_count = page_count.div_ceil(MAX_SLOT_COUNT);
        let chunk_bytes = (chunk_page_count * get_page_bytes()) as u64;
        Ok(Self { mapping, chunk_bytes, slot_count: page_count / chunk_page_count })
    }

    pub fn get_header(&self) -> &TraceHeader {
        // SAFETY: the mapping starts with an aligned page, which is accessed only as these atomics.
        unsafe { &*self.mapping.as_ptr().cast() }
    }

    fn get_table_entry(&self, chunk_index: u64) -> &AtomicU16 {
        &self.get_header().slot_indexes[(chunk_index % self.slot_count as u64) as usize]
    }

    fn get_slot_index(&self, chunk_index: u64) -> usize {
        // The other process writes the table, and must not be able to move an access out of the mapping.
        usize::from(self.get_table_entry(chunk_index).load(Ordering::Relaxed)) % self.slot_count
    }

    /// In the mapping.
    fn locate_slot(&self, slot_index: usize) -> usize {
        get_page_bytes() + slot_index * self.chunk_bytes as usize
    }

    /// The parts of the mapping, as offsets and lengths, that hold the ring's bytes at `offsets`.
    fn locate_bytes(&self, offsets: Range<u64>) -> impl Iterator<Item = (usize, usize)> {
        (offsets.start / self.chunk_bytes..offsets.end.div_ceil(self.chunk_bytes)).map(move |chunk_index| {
            let chunk_start = chunk_index * self.chunk_bytes;
            let start = offsets.start.max(chunk_start);
            let index = self.locate_slot(self.get_slot_index(chunk_index)) + (start - chunk_start) as usize;
            (index, (offsets.end.min(chunk_start + self.chunk_bytes) - start) as usize)
        })
    }

    /// Gives each of `new_chunks` the lowest slot that no chunk from `first_chunk` on has.
    #[cold]
    fn assign_slots(&self, first_chunk: u64, new_chunks: Range<u64>) {
        let mut is_used = [false; MAX_SLOT_COUNT];
        (first_chunk..new_chunks.start).for_each(|index| is_used[self.get_slot_index(index)] = true);
        for (chunk_index, slot_index) in new_chunks.zip((0..self.slot_count).filter(|index| !is_used[*index]))
        {
            self.get_table_entry(chunk_index).store(slot_index as u16, Ordering::Relaxed);
        }
    }

    /// The reader gets all of `bytes` or none. Only one thread may call this at a time.
    fn append_bytes(&self, mut bytes: &[u8]) {
        let header = self.get_header();
        let offset = header.write_offset.load(Ordering::Relaxed);
        let end_offset = offset + bytes.len() as u64;
        let first_chunk = header.free_offset.load(Ordering::Acquire) / self.chunk_bytes;
        let new_chunks = offset.div_ceil(self.chunk_bytes)..end_offset.div_ceil(self.chunk_bytes);
        if new_chunks.end > first_chunk + self.slot_count as u64 {
            header.dropped_count.fetch_add(1, Ordering::Relaxed);
            return;
        }
        if !new_chunks.is_empty() {
            self.assign_slots(first_chunk, new_chunks);
        }
        for (index, byte_count) in self.locate_bytes(offset..end_offset) {
            // SAFETY: the range is within the mapping, and the reader accesses only bytes before `write_offset`.
            unsafe {
                self.mapping.as_mut_ptr().add(index).copy_from_nonoverlapping(bytes.as_ptr(), byte_count)
            };
            bytes = &bytes[byte_count..];
        }
        header.write_offset.store(end_offset, Ordering::Release);
    }
}

impl TraceWriter {
    pub fn new(buffer: TraceBuffer) -> Self {
        Self { buffer, scratch: Mutex::default() }
    }

    /// Appends the bytes that `encode` writes. It runs under a lock, so the times that it reads are in order.
    pub fn append_entry(&self, encode: impl FnOnce(&mut Vec<u8>)) {
        let mut scratch = self.scratch.lock();
        encode(&mut scratch);
        self.buffer.append_bytes(&scratch);
        scratch.clear();
        scratch.shrink_to(MAX_SCRATCH_BYTES);
    }
}

impl TraceReader {
    /// Also returns the file for the node. `RLIMIT_FSIZE` applies to a file in memory too, and lowers `byte_count`.
    pub fn create_buffer(byte_count: u64) -> io::Result<(Self, File)> {
        let (file, limit_bytes) =
            (create_memory_file()?, getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX));
        let byte_count = byte_count.min(limit_bytes);
        file.set_len(byte_count - byte_count % get_page_bytes() as u64)?;
        Ok((Self { buffer: TraceBuffer::map_file(&file)?, read_offset: 0 }, file))
    }

    /// Appends the new bytes to `output`, and frees their slots.
    pub fn take_bytes(&mut self, output: &mut Vec<u8>) {
        let (buffer, header) = (&self.buffer, self.buffer.get_header());
        let end_offset = header.write_offset.load(Ordering::Acquire);
        let offset = std::mem::replace(&mut self.read_offset, end_offset);
        let (byte_count, capacity) = (end_offset - offset, buffer.slot_count as u64 * buffer.chunk_bytes);
        assert!(byte_count <= capacity, "byte_count is {byte_count}; the capacity is {capacity}");
        output.reserve(byte_count as usize);
        for (index, byte_count) in buffer.locate_bytes(offset..end_offset) {
            // SAFETY: the range is within the mapping, and the writer leaves it alone until `free_offset` has passed it.
            output.extend_from_slice(unsafe {
                std::slice::from_raw_parts(buffer.mapping.as_ptr().add(index), byte_count)
            });
        }
        let read_chunks = offset / buffer.chunk_bytes..end_offset / buffer.chunk_bytes;
        for slot_index in read_chunks.clone().map(|chunk_index| buffer.get_slot_index(chunk_index)) {
            if slot_index >= buffer.slot_count.div_ceil(RESIDENT_SLOT_DIVISOR) {
                let (index, byte_count) = (buffer.locate_slot(slot_index), buffer.chunk_bytes as usize);
                // SAFETY: nothing refers to these pages. If a sandbox refuses the call, they stay allocated.
                let _ = unsafe {
                    buffer.mapping.unchecked_advise_range(UncheckedAdvice::Remove, index, byte_count)
                };
            }
        }
        header.free_offset.store(read_chunks.end * buffer.chunk_bytes, Ordering::Release);
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use nix::sys::resource::{UsageWho, getrusage};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn create_pair(page_count: usize) -> (TraceReader, TraceBuffer) {
        let (reader, file) = TraceReader::create_buffer((page_count * get_page_bytes()) as u64).unwrap();
        (reader, TraceBuffer::map_file(&file).unwrap())
    }

    #[test]
    fn concurrent_reader_gets_each_entry_that_is_not_counted_as_dropped() {
        const ENTRY_COUNT: u64 = 200_000;
        let (mut reader, buffer) = create_pair(4);
        let writer = std::thread::spawn(move || {
            for index in 0..ENTRY_COUNT {
                buffer.append_bytes(&index.to_le_bytes().repeat(3));
            }
        });
        let mut bytes = Vec::new();
        while !writer.is_finished() {
            reader.take_bytes(&mut bytes);
        }
        // The writer's mapping is gone by now.
        reader.take_bytes(&mut bytes);
        let values = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        assert!(values.chunks(3).all(|entry| entry == [entry[0]; 3]) && values.is_sorted());
        let dropped_count = reader.buffer.get_header().dropped_count.load(Ordering::Relaxed);
        assert_eq!(values.len() as u64 / 3 + dropped_count, ENTRY_COUNT);
    }

    #[test]
    fn only_a_backlog_takes_page_faults_and_its_pages_are_released() {
        let (mut reader, file) = TraceReader::create_buffer(16 << 20).unwrap();
        let (buffer, mut random) = (TraceBuffer::map_file(&file).unwrap(), StdRng::seed_from_u64(1));
        let count_faults = || getrusage(UsageWho::RUSAGE_THREAD).unwrap().minor_page_faults();
        let mut transfer_entries = |entry_count: usize| {
            let create_entry = |_| vec![random.random::<u8>(); random.random_range(0..10_000)];
            let (entries, mut bytes) = (Vec::from_iter((0..entry_count).map(create_entry)), Vec::new());
            let initial_count = count_faults();
            entries.iter().for_each(|entry| buffer.append_bytes(entry));
            let fault_count = count_faults() - initial_count;
            reader.take_bytes(&mut bytes);
            assert!(bytes == entries.concat(), "entry_count is {entry_count}");
            fault_count
        };
        for _ in 0..3 {
            transfer_entries(2_500);
            assert!(file.metadata().unwrap().blocks() * 512 < 512 << 10);
            let fault_count: i64 = (0..200).map(|_| transfer_entries(20)).sum();
            assert!(fault_count < 100, "fault_count is {fault_count}");
        }
    }

    #[test]
    fn full_buffer_drops_new_entries_until_it_is_read() {
        let (mut reader, buffer) = create_pair(3);
        let (byte_count, mut bytes) = (get_page_bytes() * 3 / 4, Vec::new());
        for values in [&[1, 2, 3][..], &[4]] {
            values.iter().for_each(|value| buffer.append_bytes(&vec![*value; byte_count]));
            reader.take_bytes(&mut bytes);
        }
        assert_eq!(bytes, [1, 2, 4].map(|value| vec![value; byte_count]).concat());
        assert_eq!(buffer.get_header().dropped_count.load(Ordering::Relaxed), 1);
    }
}
