//! Keeps a writer's covering clocks across a crash of its process. `docs/formats.md` has the format.
//!
//! It keeps the readings that have not reached the operators: without it, those draws can become late. A thread
//! fsyncs it, and nothing waits for that, since the operators store a reading before a header states it.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_node::data_dir::sync_parent_directories;
use wildgate_types::{CoveringClock, Digest, WriterClock, encode_value, hash_parts};

const FORMAT_VERSION: u32 = 2;
/// Bounds the fsyncs under a stream of draws.
const SYNC_INTERVAL: Duration = Duration::from_millis(500);

/// Starts a thread that fsyncs `file` after each request, and ends with the returned sender.
fn start_sync_thread(file: File, path: &Path) -> io::Result<mpsc::SyncSender<()>> {
    let (sender, requests) = mpsc::sync_channel(1);
    let mut new_path = Some(path.to_owned());
    std::thread::Builder::new().name("clock-file".into()).spawn(move || {
        for () in requests {
            match file.sync_data().and_then(|()| new_path.as_deref().map_or(Ok(()), sync_parent_directories))
            {
                Ok(()) => new_path = None,
                Err(error) => tracing::warn!(%error, "cannot sync the clock readings that cover draws"),
            }
            std::thread::sleep(SYNC_INTERVAL);
        }
    })?;
    Ok(sender)
}

pub struct ClockFile {
    file: File,
    network_id: Digest,
    sync_requests: mpsc::SyncSender<()>,
    /// What the file held when it was opened.
    pub(crate) clocks: Vec<CoveringClock>,
}

impl ClockFile {
    /// Creates the file if it is absent.
    pub fn open(path: &Path, network_id: Digest) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let sync_requests = start_sync_thread(file.try_clone()?, path)?;
        let (mut clock_file, mut bytes) =
            (Self { file, network_id, sync_requests, clocks: Vec::new() }, Vec::new());
        clock_file.file.read_to_end(&mut bytes)?;
        let convert_clock = |clock| CoveringClock { clock, ..CoveringClock::default() };
        clock_file.clocks = match clock_file.decode_clocks::<WriterClock>(1, &bytes) {
            Some(clocks) => clocks.into_iter().map(convert_clock).collect(),
            None => clock_file.decode_clocks(FORMAT_VERSION, &bytes).unwrap_or_default(),
        };
        Ok(clock_file)
    }

    /// `None` if `bytes` are damaged, of another network or not of `version`.
    fn decode_clocks<Clock: BorshSerialize + BorshDeserialize>(
        &self,
        version: u32,
        bytes: &[u8],
    ) -> Option<Vec<Clock>> {
        let (_, clocks) = <(u32, Vec<Clock>)>::deserialize(&mut &bytes[..]).ok()?;
        bytes.starts_with(&self.encode_clocks(version, &clocks)).then_some(clocks)
    }

    fn encode_clocks(&self, version: u32, clocks: &[impl BorshSerialize]) -> Vec<u8> {
        let content = encode_value(&(version, clocks));
        [&content[..], &hash_parts(&[&self.network_id.0, &content]).0].concat()
    }

    /// One system call, which a crash cannot divide. The rest of a longer list may follow.
    pub(crate) fn write_clocks(&self, clocks: &[CoveringClock]) -> io::Result<()> {
        self.file.write_all_at(&self.encode_clocks(FORMAT_VERSION, clocks), 0)?;
        // If the channel is full, the queued request covers this write.
        _ = self.sync_requests.try_send(());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{ByteArray, Height, Round};

    use super::*;

    #[test]
    fn returns_the_last_clocks_unless_they_are_damaged_or_of_another_network() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("clocks.bin");
        let open_file = |id_byte| ClockFile::open(&path, ByteArray([id_byte; 32])).unwrap();
        let clocks = [5, 6].map(|round| WriterClock { round: Round(round), verified_height: Height(9) });
        let file = open_file(1);
        assert_eq!(file.clocks, []);
        file.file.write_all_at(&file.encode_clocks(1, &clocks), 0).unwrap();
        let clocks = clocks.map(|clock| CoveringClock { clock, ..CoveringClock::default() });
        assert_eq!(open_file(1).clocks, clocks);
        let clocks = clocks.map(|clock| CoveringClock { block_hash: Some(ByteArray([7; 32])), ..clock });
        file.write_clocks(&clocks).unwrap();
        file.write_clocks(&clocks[1..]).unwrap();
        assert_eq!([open_file(1).clocks, open_file(2).clocks], [clocks[1..].to_vec(), Vec::new()]);
        file.file.write_all_at(&[4], 8).unwrap();
        assert_eq!(open_file(1).clocks, []);
    }
}
