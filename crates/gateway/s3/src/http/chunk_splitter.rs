//! Splits the chunks of an unsigned aws-chunked body as they arrive.
//!
//! s3s buffers each chunk whole, and a client may send an entire object as one chunk. Unsigned
//! chunks can be split without changing the body's meaning, and s3s still validates the framing.

use bytes::Bytes;
use std::collections::VecDeque;

/// 16 hexadecimal digits and CRLF.
const MAX_HEADER_SIZE: usize = 18;
const LINE_END: &[u8] = b"\r\n";

enum State {
    Header(Vec<u8>),
    Data {
        remaining_size: usize,
    },
    LineEnd {
        remaining_size: usize,
    },
    /// After the final chunk's header, or one that is not understood.
    Passthrough,
}

pub(super) struct ChunkSplitter {
    state: State,
    input: Bytes,
    output: VecDeque<Bytes>,
}

impl ChunkSplitter {
    pub fn new() -> Self {
        Self {
            state: State::Header(Vec::new()),
            input: Bytes::new(),
            output: VecDeque::new(),
        }
    }

    /// Call only after `take_output` has returned `None`.
    pub fn set_input(&mut self, input: Bytes) {
        self.input = input;
    }

    /// Returns `None` when it needs more input.
    pub fn take_output(&mut self) -> Option<Bytes> {
        while self.output.is_empty() && !self.input.is_empty() {
            self.consume_input();
        }
        self.output.pop_front()
    }

    fn consume_input(&mut self) {
        let mut take_input = |size: usize| self.input.split_to(size.min(self.input.len()));
        match &mut self.state {
            State::Header(header) => {
                header.extend_from_slice(&take_input(1));
                if header.ends_with(b"\n") || header.len() == MAX_HEADER_SIZE {
                    self.state = match parse_size(header) {
                        Some(remaining_size @ 1..) => State::Data { remaining_size },
                        _ => {
                            self.output.push_back(std::mem::take(header).into());
                            State::Passthrough
                        }
                    };
                }
            }
            State::Data { remaining_size } => {
                let data = take_input(*remaining_size);
                *remaining_size -= data.len();
                self.output
                    .extend([format!("{:x}\r\n", data.len()).into(), data]);
                match remaining_size {
                    0 => {
                        self.state = State::LineEnd {
                            remaining_size: LINE_END.len(),
                        }
                    }
                    _ => self.output.push_back(Bytes::from_static(LINE_END)),
                }
            }
            State::LineEnd { remaining_size } => {
                let bytes = take_input(*remaining_size);
                *remaining_size -= bytes.len();
                self.output.push_back(bytes);
                if *remaining_size == 0 {
                    self.state = State::Header(Vec::new());
                }
            }
            State::Passthrough => self.output.push_back(take_input(usize::MAX)),
        }
    }
}

fn parse_size(header: &[u8]) -> Option<usize> {
    let digits = str::from_utf8(header.strip_suffix(LINE_END)?).ok()?;
    usize::from_str_radix(digits, 16).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split_body(reads: &[&str]) -> String {
        String::from_utf8(split_reads(reads.iter().map(|read| read.as_bytes()))).unwrap()
    }

    fn split_reads<'a>(reads: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
        let (mut splitter, mut output) = (ChunkSplitter::new(), Vec::new());
        for read in reads {
            splitter.set_input(Bytes::copy_from_slice(read));
            output.extend(std::iter::from_fn(|| splitter.take_output()).flatten());
        }
        output
    }

    #[test]
    fn each_read_becomes_a_chunk() {
        let reads = [
            "0",
            "B\r",
            "\nhello",
            " world\r",
            "\n1\r\n!\r\n0\r\n",
            "a:1\r\n\r\n",
        ];
        let expected = "5\r\nhello\r\n6\r\n world\r\n1\r\n!\r\n0\r\na:1\r\n\r\n";
        assert_eq!(split_body(&reads), expected);
    }

    /// Returns the content and the trailers of a well-formed body.
    fn decode_body(mut body: &[u8]) -> Option<(Vec<u8>, &[u8])> {
        let mut content = Vec::new();
        loop {
            let header = body.split_off(..=body.iter().position(|&byte| byte == b'\n')?)?;
            match parse_size(header)? {
                0 => return Some((content, body)),
                size => content.extend(body.split_off(..size)?),
            }
            body = body.strip_prefix(LINE_END)?;
        }
    }

    #[test]
    fn fuzzed_body_keeps_its_content_or_stays_malformed() {
        let body = b"b\r\nhello world\r\n3\r\n0\r\n\r\n0\r\na:1\r\n\r\n";
        for (read_size, mutant) in (1..20).cycle().zip(coravel_fuzzing::generate_mutants(body)) {
            let output = split_reads(mutant.chunks(read_size));
            assert_eq!(
                decode_body(&output),
                decode_body(&mutant),
                "{}",
                mutant.escape_ascii()
            );
        }
    }

    #[test]
    fn malformed_framing_is_preserved() {
        for body in [
            "2\r\nabcd0\r\n",
            "x\r\n1\r\na",
            "1;extension=0123456789\r\na\r\n",
        ] {
            assert_eq!(split_body(&[body]), body);
        }
    }
}
