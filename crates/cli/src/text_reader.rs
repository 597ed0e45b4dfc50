//! Transcodes UTF-8, or UTF-16 with a byte order mark, to UTF-8 without one.

use std::io::{self, BufRead, BufReader, Read};

use encoding_rs::{Decoder, DecoderResult, UTF_8};

/// Malformed input is never replaced: it is an error once the text before it has been read.
pub struct TextReader<R> {
    input: BufReader<R>,
    decoder: Decoder,
    is_malformed: bool,
    is_finished: bool,
}

impl<R: Read> TextReader<R> {
    /// Buffered, because each read needs space for a whole character.
    pub fn create_buffered(input: R) -> BufReader<Self> {
        let (input, decoder) = (BufReader::new(input), UTF_8.new_decoder());
        BufReader::new(Self { input, decoder, is_malformed: false, is_finished: false })
    }
}

impl<R: Read> Read for TextReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while !self.is_malformed {
            if self.is_finished {
                return Ok(0);
            }
            let bytes = self.input.fill_buf()?;
            self.is_finished = bytes.is_empty();
            let (result, read_count, written_count) =
                self.decoder.decode_to_utf8_without_replacement(bytes, buffer, self.is_finished);
            self.input.consume(read_count);
            self.is_malformed = matches!(result, DecoderResult::Malformed(..));
            if written_count > 0 {
                return Ok(written_count);
            }
        }
        let message = format!("the text is not valid {}", self.decoder.encoding().name());
        Err(io::Error::new(io::ErrorKind::InvalidData, message))
    }
}
