//! Reads a file once, and frees the blocks that it has read.

use rustix::fs::{FallocateFlags, fallocate};
use std::fs::File;
use std::io::{self, Read};

const RELEASE_UNIT_BYTES: u64 = 1 << 20;

pub struct ConsumingReader {
    file: File,
    read_bytes: u64,
    released_bytes: u64,
}

impl ConsumingReader {
    /// `file` is writable, and positioned at its start.
    pub fn new(file: File) -> Self {
        Self {
            file,
            read_bytes: 0,
            released_bytes: 0,
        }
    }
}

impl Read for ConsumingReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let size = self.file.read(buffer)?;
        self.read_bytes += size as u64;
        let end = self.read_bytes - self.read_bytes % RELEASE_UNIT_BYTES;
        if end > self.released_bytes {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            // A file system without holes frees the blocks when the file is closed.
            let _ = fallocate(
                &self.file,
                flags,
                self.released_bytes,
                end - self.released_bytes,
            );
            self.released_bytes = end;
        }
        Ok(size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::BufReader;
    use std::os::unix::fs::{FileExt, MetadataExt};

    #[test]
    fn reader_returns_every_byte_and_frees_the_blocks() {
        let expected =
            Vec::from_iter((0..3 * RELEASE_UNIT_BYTES + 5).map(|index| (index % 251) as u8));
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(&expected, 0).unwrap();
        let reader = ConsumingReader::new(file.try_clone().unwrap());
        let bytes = BufReader::with_capacity(5000, reader)
            .bytes()
            .map(Result::unwrap);
        assert!(bytes.eq(expected));
        assert!(file.metadata().unwrap().blocks() * 512 < RELEASE_UNIT_BYTES);
    }
}
