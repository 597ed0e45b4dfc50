//! A ring buffer in a mapped `memfd`, from one node process to its supervisor.
//!
//! The supervisor keeps its mapping after the process has died, so it gets every entry that was appended. An append
//! makes no system call, and never waits for the supervisor: an entry that does not fit is counted instead.

#![allow(unsafe_code, reason = "two processes share the mapping")]

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use memmap2::{MmapRaw, UncheckedAdvice};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

use crate::node_process::counter_file::create_memory_file;

const MAX_SCRATCH_BYTES: usize = 256 << 10;

fn get_page_bytes() -> usize {
    rustix::param::page_size()
}

/// The first page of a buffer. The offsets count bytes since its creation.
#[repr(C)]
pub struct TraceHeader {
    write_offset: AtomicU64,
    /// The start of the first page that the supervisor has not consumed whole.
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
}

pub struct TraceBuffer {
    mapping: MmapRaw,
    capacity: usize,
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
        let capacity = mapping.len().checked_sub(get_page_bytes()).filter(|capacity| *capacity > 0);
        Ok(Self { capacity: capacity.ok_or(io::ErrorKind::FileTooLarge)?, mapping })
    }

    pub fn get_header(&self) -> &TraceHeader {
        // SAFETY: the mapping starts with an aligned page, which is accessed only as these atomics.
        unsafe { &*self.mapping.as_ptr().cast() }
    }

    /// The one or two parts of the mapping, as offsets and lengths, that hold `byte_count` bytes from `offset`.
    fn locate_bytes(&self, offset: u64, byte_count: usize) -> [(usize, usize); 2] {
        assert!(byte_count <= self.capacity, "byte_count is {byte_count}; the capacity is {}", self.capacity);
        let (data_start, index) =
            (self.mapping.len() - self.capacity, (offset % self.capacity as u64) as usize);
        let first_count = byte_count.min(self.capacity - index);
        [(data_start + index, first_count), (data_start, byte_count - first_count)]
    }

    /// The reader gets all of `bytes` or none. Only one thread may call this at a time.
    fn append_bytes(&self, mut bytes: &[u8]) {
        let header = self.get_header();
        let offset = header.write_offset.load(Ordering::Relaxed);
        let end_offset = offset + bytes.len() as u64;
        if end_offset > header.free_offset.load(Ordering::Acquire) + self.capacity as u64 {
            header.dropped_count.fetch_add(1, Ordering::Relaxed);
            return;
        }
        for (index, byte_count) in self.locate_bytes(offset, bytes.len()) {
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

    /// Appends the new bytes to `output`, and frees their pages.
    pub fn take_bytes(&mut self, output: &mut Vec<u8>) {
        let (buffer, header) = (&self.buffer, self.buffer.get_header());
        let end_offset = header.write_offset.load(Ordering::Acquire);
        let offset = std::mem::replace(&mut self.read_offset, end_offset);
        for (index, byte_count) in buffer.locate_bytes(offset, (end_offset - offset) as usize) {
            // SAFETY: the range is within the mapping, and the writer leaves it alone until `free_offset` has passed it.
            output.extend_from_slice(unsafe {
                std::slice::from_raw_parts(buffer.mapping.as_ptr().add(index), byte_count)
            });
        }
        let [start, end] = [offset, end_offset].map(|offset| offset - offset % get_page_bytes() as u64);
        for (index, byte_count) in buffer.locate_bytes(start, (end - start) as usize) {
            if byte_count > 0 {
                // SAFETY: nothing refers to these pages. If a sandbox refuses the call, they stay allocated.
                let _ = unsafe {
                    buffer.mapping.unchecked_advise_range(UncheckedAdvice::Remove, index, byte_count)
                };
            }
        }
        header.free_offset.store(end, Ordering::Release);
    }
}

#[cfg(test)]
mod tests {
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
