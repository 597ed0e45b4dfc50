//! The event log and the pending draws of a gateway's observer, in files that the supervisor keeps open while the gateway is down.
//!
//! The header is the offset of the first line. An offset at or beyond the file's end stands for `HEADER_BYTES`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use wildgate_findings::{EventLog, SlotFile};

const HEADER_BYTES: u64 = 8;
/// The lines are replaced by a snapshot once they exceed three times the last one by this.
const COMPACTION_BYTES: u64 = 4 << 20;

pub struct EventFile {
    /// `None` after a failed write.
    file: Option<File>,
    end_offset: u64,
    snapshot_bytes: u64,
}

pub struct DrawFile(pub File);

fn read_file(file: &File) -> io::Result<Vec<u8>> {
    let mut content = vec![0; file.metadata()?.len() as usize];
    file.read_exact_at(&mut content, 0)?;
    Ok(content)
}

impl SlotFile for DrawFile {
    fn read_content(&self) -> io::Result<Vec<u8>> {
        read_file(&self.0)
    }

    fn write_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn truncate_content(&mut self, byte_count: u64) {
        self.0.set_len(byte_count).expect("a file in memory can always be truncated");
    }
}

/// Returns the offset of the first line, and the complete lines.
pub fn read_event_lines(file: &File) -> io::Result<(u64, Vec<u8>)> {
    let mut content = read_file(file)?;
    let offset = content.first_chunk().map(|header| u64::from_le_bytes(*header));
    let offset = offset.filter(|offset| *offset < content.len() as u64).unwrap_or(HEADER_BYTES);
    content.drain(..content.len().min(offset as usize));
    content.truncate(content.iter().rposition(|byte| *byte == b'\n').map_or(0, |index| index + 1));
    Ok((offset, content))
}

impl EventFile {
    /// Also returns the lines.
    pub fn open_file(file: File) -> io::Result<(Self, Vec<u8>)> {
        let (offset, lines) = read_event_lines(&file)?;
        let end_offset = offset + lines.len() as u64;
        let snapshot_bytes = lines.iter().position(|byte| *byte == b'\n').unwrap_or(0) as u64;
        file.write_all_at(&offset.to_le_bytes(), 0)?;
        file.set_len(end_offset)?;
        Ok((Self { file: Some(file), end_offset, snapshot_bytes }, lines))
    }

    /// The file has either the lines or the snapshot after each step, so the process may be killed at any time.
    fn write_line(&mut self, line: &[u8], create_snapshot: &dyn Fn() -> Vec<u8>) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        file.write_all_at(line, self.end_offset)?;
        self.end_offset += line.len() as u64;
        if self.end_offset < COMPACTION_BYTES + 3 * self.snapshot_bytes {
            return Ok(());
        }
        let (snapshot, offset) = (create_snapshot(), self.end_offset);
        file.write_all_at(&snapshot, offset)?;
        file.write_all_at(&offset.to_le_bytes(), 0)?;
        self.snapshot_bytes = snapshot.len() as u64;
        self.end_offset += self.snapshot_bytes;
        if HEADER_BYTES + self.snapshot_bytes <= offset {
            self.end_offset = HEADER_BYTES + self.snapshot_bytes;
            file.write_all_at(&snapshot, HEADER_BYTES)?;
            file.set_len(self.end_offset)?;
            file.write_all_at(&HEADER_BYTES.to_le_bytes(), 0)?;
        }
        Ok(())
    }
}

impl EventLog for EventFile {
    fn append_line(&mut self, line: &[u8], create_snapshot: &dyn Fn() -> Vec<u8>) {
        if self.write_line(line, create_snapshot).is_err()
            && let Some(file) = self.file.take()
        {
            // The next process then has another id, so what was undecided counts as unchecked.
            file.set_len(0).expect("a file in memory can always be truncated");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn append_line(file: &File, line: &[u8]) -> Vec<u8> {
        let (mut log, _) = EventFile::open_file(file.try_clone().unwrap()).unwrap();
        log.append_line(line, &|| b"snapshot\n".to_vec());
        read_event_lines(file).unwrap().1
    }

    #[test]
    fn lines_survive_a_torn_line_and_an_interrupted_compaction() {
        let file = tempfile::tempfile().unwrap();
        assert_eq!(append_line(&file, b"first\ntorn line"), b"first\n");
        assert_eq!(append_line(&file, b"2\n"), b"first\n2\n");
        assert_eq!(append_line(&file, &vec![b'\n'; COMPACTION_BYTES as usize]), b"snapshot\n");
        assert_eq!(file.metadata().unwrap().len(), HEADER_BYTES + 9);
        // The header before the last step of a compaction.
        file.write_all_at(&COMPACTION_BYTES.to_le_bytes(), 0).unwrap();
        assert_eq!(append_line(&file, b"3\n"), b"snapshot\n3\n");
    }
}
