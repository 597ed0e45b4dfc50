//! Appends text and numbers to a buffer. `write!` takes several times as long as the rest of a record's generation.

pub(crate) trait AppendText {
    fn append_to(self, output: &mut Vec<u8>);
}

impl AppendText for &str {
    fn append_to(self, output: &mut Vec<u8>) {
        output.extend_from_slice(self.as_bytes());
    }
}

impl AppendText for u64 {
    fn append_to(self, output: &mut Vec<u8>) {
        itoa::Buffer::new().format(self).append_to(output);
    }
}

/// 16 lowercase hexadecimal digits.
pub(crate) struct Hex(pub u64);

impl AppendText for Hex {
    fn append_to(self, output: &mut Vec<u8>) {
        let get_digit = |index| b"0123456789abcdef"[(self.0 >> (60 - 4 * index)) as usize % 16];
        output.extend_from_slice(&std::array::from_fn::<_, 16, _>(get_digit));
    }
}

macro_rules! append_text {
    ($output:expr, $($part:expr),+ $(,)?) => {{
        $($crate::text::AppendText::append_to($part, $output);)+
    }};
}

pub(crate) use append_text;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_equals_that_of_format() {
        for number in [0, 0xab, 0x0123_4567_89ab_cdef, u64::MAX] {
            let mut output = Vec::new();
            append_text!(&mut output, number, "é", Hex(number));
            assert_eq!(output, format!("{number}é{number:016x}").as_bytes());
        }
    }
}
