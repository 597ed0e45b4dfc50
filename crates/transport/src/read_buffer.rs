//! The scratch space for reads, which all connections of a node share, so that an idle one owns none.

use std::time::Duration;

/// Holds a proposal at ordinary rates.
const SMALL_BYTES: usize = 16 << 10;
const LARGE_BYTES: usize = 128 << 10;
/// Every validator leads at some time, and so reads whole batches, but should not keep that memory.
const SHRINK_DELAY: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct ReadBuffer {
    bytes: Box<[u8]>,
    /// The buffer is large until then.
    shrink_time: Duration,
}

impl ReadBuffer {
    pub fn get_bytes(&mut self, now: Duration) -> &mut [u8] {
        let length = if now < self.shrink_time { LARGE_BYTES } else { SMALL_BYTES };
        if self.bytes.len() != length {
            self.bytes = vec![0; length].into();
        }
        &mut self.bytes
    }

    pub fn record_read(&mut self, now: Duration, byte_count: usize) {
        if byte_count >= SMALL_BYTES {
            self.shrink_time = now + SHRINK_DELAY;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn is_large_only_while_reads_are() {
        let (mut buffer, second) = (ReadBuffer::default(), Duration::from_secs(1));
        let reads = [(0, 100), (1, SMALL_BYTES), (2, SMALL_BYTES + 1), (5, 100), (6, 100)];
        let lengths = reads.map(|(time_s, byte_count)| {
            let length = buffer.get_bytes(second * time_s).len();
            buffer.record_read(second * time_s, byte_count);
            length
        });
        assert_eq!(lengths, [SMALL_BYTES, SMALL_BYTES, LARGE_BYTES, LARGE_BYTES, SMALL_BYTES]);
    }
}
