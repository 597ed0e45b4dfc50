//! The collected trace, in segment files of `logs/trace/`. The oldest are deleted beyond `trace_limit`.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use wildgate_directory::data_dir::{
    DataDir, PRIVATE_DIRECTORY_MODE, PRIVATE_FILE_MODE, create_directories, list_directory, recreate_file,
    remove_empty_directory, remove_file,
};

/// A reader gets one segment at a time.
const MAX_SEGMENT_BYTES: u64 = 4 << 20;
const MIN_SEGMENT_COUNT: u64 = 8;
const SEGMENT_SUFFIX: &str = ".bin";

/// Keeps any other file: releases up to 0.4.0 left that directory to the user.
pub(crate) fn remove_trace_files(data_dir: &DataDir) -> anyhow::Result<()> {
    let is_segment = |path: &&PathBuf| {
        let offset = path.file_name().and_then(|name| name.to_str()?.strip_suffix(SEGMENT_SUFFIX));
        offset.is_some_and(|offset| offset.parse::<u64>().is_ok())
    };
    let directory = data_dir.get_trace_dir();
    list_directory(&directory)?.iter().filter(is_segment).try_for_each(|path| remove_file(path))?;
    remove_empty_directory(&directory)
}

/// An offset counts the bytes since the launch. Each append is a whole number of entries.
pub(super) struct TraceStore {
    directory: PathBuf,
    limit_bytes: u64,
    /// False once `directory` may be that of another network, as after a removal and a restore.
    is_owned: Box<dyn Fn() -> bool + Send>,
    /// The first offset of each segment, which is its name.
    segment_offsets: VecDeque<u64>,
    last_segment: Option<File>,
    end_offset: u64,
}

impl TraceStore {
    pub fn new(directory: PathBuf, limit_bytes: u64, is_owned: impl Fn() -> bool + Send + 'static) -> Self {
        Self {
            directory,
            limit_bytes,
            is_owned: Box::new(is_owned),
            segment_offsets: VecDeque::new(),
            last_segment: None,
            end_offset: 0,
        }
    }

    fn get_segment_path(&self, offset: u64) -> PathBuf {
        self.directory.join(format!("{offset}{SEGMENT_SUFFIX}"))
    }

    pub fn get_first_offset(&self) -> u64 {
        self.segment_offsets.front().copied().unwrap_or(self.end_offset)
    }

    /// After a failed write, as on a full disk, the trace starts behind `bytes`. No finding depends on the files.
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        if bytes.is_empty() {
            return;
        }
        let result = self.write_bytes(bytes);
        if let Err(error) = &result {
            tracing::debug!(%error, "cannot write to {}", self.directory.display());
        }
        self.end_offset += bytes.len() as u64;
        while (result.is_err() || self.end_offset - self.get_first_offset() > self.limit_bytes)
            && let Some(offset) = self.segment_offsets.pop_front()
        {
            if (self.is_owned)() {
                let _ = std::fs::remove_file(self.get_segment_path(offset));
            }
        }
        self.last_segment.take_if(|_| self.segment_offsets.is_empty());
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        let segment_bytes = self.end_offset - self.segment_offsets.back().unwrap_or(&0);
        self.last_segment
            .take_if(|_| segment_bytes >= MAX_SEGMENT_BYTES.min(self.limit_bytes / MIN_SEGMENT_COUNT));
        if self.last_segment.is_none() {
            if !(self.is_owned)() {
                return Err(io::ErrorKind::NotFound.into());
            }
            create_directories(&self.directory, PRIVATE_DIRECTORY_MODE)?;
            self.segment_offsets.push_back(self.end_offset);
            self.last_segment =
                Some(recreate_file(&self.get_segment_path(self.end_offset), PRIVATE_FILE_MODE)?);
        }
        self.last_segment.iter_mut().try_for_each(|file| file.write_all(bytes))
    }

    /// Returns the rest of the segment at `offset`, or the first segment if that is deleted, and the next offset.
    pub fn read_bytes(&self, offset: u64) -> io::Result<(Vec<u8>, u64)> {
        let offset = offset.max(self.get_first_offset());
        if offset >= self.end_offset {
            return Ok((Vec::new(), self.end_offset));
        }
        let next_index = self.segment_offsets.partition_point(|start| *start <= offset);
        let start_offset = self.segment_offsets[next_index - 1];
        let end_offset = self.segment_offsets.get(next_index).copied().unwrap_or(self.end_offset);
        let mut bytes = vec![0; (end_offset - offset) as usize];
        File::open(self.get_segment_path(start_offset))?.read_exact_at(&mut bytes, offset - start_offset)?;
        Ok((bytes, end_offset))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_all(store: &TraceStore, mut offset: u64) -> Vec<u8> {
        let read_segment = || {
            let bytes;
            (bytes, offset) = store.read_bytes(offset).unwrap();
            Some(bytes).filter(|bytes| !bytes.is_empty())
        };
        std::iter::from_fn(read_segment).flatten().collect()
    }

    #[test]
    fn files_hold_the_newest_entries_within_the_limit() {
        let directory = tempfile::tempdir().unwrap();
        let mut store = TraceStore::new(directory.path().to_owned(), 160, || true);
        (0..100).for_each(|index| store.append_bytes(&[index; 10]));
        assert_eq!(read_all(&store, 0), Vec::from_iter((84..100).flat_map(|index| [index; 10])));
        assert_eq!(read_all(&store, 990), [99; 10]);
        let files = directory.path().read_dir().unwrap();
        assert_eq!(files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>(), 160);
    }

    #[test]
    fn trace_continues_after_a_failed_write() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("trace");
        let mut store = TraceStore::new(path.clone(), 160, || true);
        std::fs::write(&path, "").unwrap();
        store.append_bytes(b"lost");
        std::fs::remove_file(&path).unwrap();
        store.append_bytes(b"kept");
        assert_eq!((store.get_first_offset(), read_all(&store, 0)), (4, b"kept".to_vec()));
    }
}
