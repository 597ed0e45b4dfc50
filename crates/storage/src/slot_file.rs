//! The format of both files of a segment: a table of slots, and then the bodies that they point to.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt as _;
use std::path::Path;

use bytemuck::{Pod, Zeroable};
use wildgate_types::Digest;

use crate::bulk_io::{BulkReader, BulkWriter, IoMode};
use crate::directory::build_write_options;

/// Zeros are an empty slot.
#[derive(Clone, Copy, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Slot {
    offset: u64,
    body_size: u32,
    checksum: u32,
}

impl Slot {
    pub fn is_empty(self) -> bool {
        self.offset == 0
    }

    pub fn get_body_size(self) -> u32 {
        self.body_size
    }
}

pub struct SlotFile {
    pub file: File,
    slot_count: usize,
    /// Enters each checksum, so that the file of another history has no valid slot.
    key: Digest,
    size: u64,
}

fn locate_slot(index: usize) -> u64 {
    (index * size_of::<Slot>()) as u64
}

impl SlotFile {
    /// `None` if the file does not exist.
    pub fn open(path: &Path, slot_count: usize, key: Digest) -> io::Result<Option<Self>> {
        match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => Self::new(result?, slot_count, key).map(Some),
        }
    }

    /// Creates the file if needed.
    pub fn open_writable(path: &Path, slot_count: usize, key: Digest) -> io::Result<Self> {
        Self::new(build_write_options().create(true).open(path)?, slot_count, key)
    }

    fn new(file: File, slot_count: usize, key: Digest) -> io::Result<Self> {
        Ok(Self { size: file.metadata()?.len(), file, slot_count, key })
    }

    fn compute_checksum(&self, index: usize, body: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(index as u32);
        hasher.update(&self.key.0);
        hasher.update(body);
        hasher.finalize()
    }

    /// A slot beyond the end of the file, or one that points there, reads as empty.
    pub fn read_slots(&self, first_index: usize, count: usize) -> io::Result<Vec<Slot>> {
        let mut slots = vec![Slot::default(); count];
        if locate_slot(self.slot_count) <= self.size {
            self.file.read_exact_at(bytemuck::cast_slice_mut(&mut slots), locate_slot(first_index))?;
        }
        let is_outside = |slot: &&mut Slot| slot.offset.saturating_add(slot.body_size.into()) > self.size;
        slots.iter_mut().filter(is_outside).for_each(|slot| *slot = Slot::default());
        Ok(slots)
    }

    /// `None` if the slot is empty, or if it or its body is damaged.
    pub fn read_body(&self, index: usize) -> io::Result<Option<Vec<u8>>> {
        self.read_slot_body(index, self.read_slots(index, 1)?[0])
    }

    /// Like [`Self::read_body`], for a `slot` that need not be in the table yet.
    pub fn read_slot_body(&self, index: usize, slot: Slot) -> io::Result<Option<Vec<u8>>> {
        let mut body = vec![0; slot.body_size as usize];
        match self.file.read_exact_at(&mut body, slot.offset) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
            result => result?,
        }
        Ok((!slot.is_empty() && slot.checksum == self.compute_checksum(index, &body)).then_some(body))
    }

    /// By slot: whether a bulk read finds an intact body.
    pub fn verify_bodies(&self, mode: IoMode) -> io::Result<Vec<bool>> {
        let mut reader = BulkReader::new(&self.file, mode);
        let mut slots = Vec::from_iter(self.read_slots(0, self.slot_count)?.into_iter().enumerate());
        // A repair appends in any order of heights.
        slots.sort_unstable_by_key(|(_, slot)| slot.offset);
        let mut results = vec![false; self.slot_count];
        for (index, slot) in slots.into_iter().filter(|(_, slot)| !slot.is_empty()) {
            let body = reader.read_bytes(&self.file, slot.offset, slot.body_size as usize);
            results[index] = body.is_some_and(|body| slot.checksum == self.compute_checksum(index, body));
        }
        Ok(results)
    }

    /// No reader finds `body` until the result is passed to [`Self::write_slots`].
    pub fn append_body(&mut self, index: usize, body: &[u8]) -> io::Result<Slot> {
        let offset = self.size.max(locate_slot(self.slot_count));
        self.file.write_all_at(body, offset)?;
        self.size = offset + body.len() as u64;
        self.create_slot(index, offset, body)
    }

    /// Starts the bodies of an empty file. The caller passes each to the writer, after [`Self::create_slot`].
    pub fn start_bodies(&self, mode: IoMode) -> io::Result<BulkWriter<'_>> {
        let mut writer = BulkWriter::new(&self.file, mode);
        writer.append_bytes(&vec![0; locate_slot(self.slot_count) as usize])?;
        Ok(writer)
    }

    pub fn create_slot(&self, index: usize, offset: u64, body: &[u8]) -> io::Result<Slot> {
        let body_size = u32::try_from(body.len()).map_err(io::Error::other)?;
        Ok(Slot { offset, body_size, checksum: self.compute_checksum(index, body) })
    }

    pub fn write_slots(&self, first_index: usize, slots: &[Slot]) -> io::Result<()> {
        self.file.write_all_at(bytemuck::cast_slice(slots), locate_slot(first_index))
    }
}
