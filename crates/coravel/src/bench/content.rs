//! Seeded object content that costs no copy to send and one comparison to verify.

use bytes::Bytes;
use coravel_s3_client::RequestBody;
use rand::{Rng, SeedableRng, rngs::SmallRng};

const CHUNK_SIZE: usize = 256 * 1024;
/// A chunk at the wrong position goes unnoticed with a probability of 1 in this many.
const OFFSET_COUNT: usize = 512 * 1024;

/// Each chunk of each object is a window at a pseudo-random offset of one random buffer.
#[derive(Clone)]
pub struct ContentGenerator {
    pool: Bytes,
    seed: u64,
    pub object_size: u64,
}

impl ContentGenerator {
    pub fn new(seed: u64, object_size: u64) -> Self {
        let mut pool = vec![0; OFFSET_COUNT + CHUNK_SIZE];
        SmallRng::seed_from_u64(seed).fill(&mut pool[..]);
        Self {
            pool: pool.into(),
            seed,
            object_size,
        }
    }

    fn generate_chunks(&self, object_index: u64) -> impl Iterator<Item = Bytes> + Send + use<> {
        let mut random = SmallRng::seed_from_u64(self.seed.rotate_left(32) ^ object_index);
        let (pool, object_size) = (self.pool.clone(), self.object_size);
        (0..object_size).step_by(CHUNK_SIZE).map(move |position| {
            let offset = random.random_range(0..OFFSET_COUNT);
            pool.slice(offset..offset + (object_size - position).min(CHUNK_SIZE as u64) as usize)
        })
    }

    pub fn create_body(&self, object_index: u64) -> RequestBody {
        RequestBody::from_chunks(self.object_size, self.generate_chunks(object_index))
    }

    pub fn create_verifier(
        &self,
        object_index: u64,
    ) -> ContentVerifier<impl Iterator<Item = Bytes> + Send + use<>> {
        ContentVerifier {
            chunks: self.generate_chunks(object_index),
            expected: Bytes::new(),
        }
    }
}

pub struct ContentVerifier<I> {
    chunks: I,
    /// The unmatched end of the current chunk.
    expected: Bytes,
}

impl<I: Iterator<Item = Bytes>> ContentVerifier<I> {
    /// Returns whether `actual` equals the object's next bytes.
    pub fn match_bytes(&mut self, mut actual: &[u8]) -> bool {
        while !actual.is_empty() {
            if self.expected.is_empty() {
                let Some(chunk) = self.chunks.next() else {
                    return false;
                };
                self.expected = chunk;
            }
            let head;
            (head, actual) = actual.split_at(actual.len().min(self.expected.len()));
            if self.expected.split_to(head.len()) != head {
                return false;
            }
        }
        true
    }

    /// Returns whether every byte of the object has been matched.
    pub fn match_end(mut self) -> bool {
        self.expected.is_empty() && self.chunks.next().is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verifier_accepts_only_the_exact_object() {
        let generator = ContentGenerator::new(1, 2 * CHUNK_SIZE as u64 + 5);
        let content: Vec<u8> = generator.generate_chunks(7).flatten().collect();
        let is_accepted = |object_index, content: &[u8]| {
            let mut verifier = generator.create_verifier(object_index);
            content
                .chunks(100_000)
                .all(|chunk| verifier.match_bytes(chunk))
                && verifier.match_end()
        };
        assert!(is_accepted(7, &content));
        assert!(!is_accepted(8, &content));
        assert!(!is_accepted(7, &content[..2 * CHUNK_SIZE]));
        assert!(!is_accepted(7, &[&content[..], &[0]].concat()));
        let mut corrupt = content;
        corrupt[CHUNK_SIZE] ^= 1;
        assert!(!is_accepted(7, &corrupt));
    }
}
