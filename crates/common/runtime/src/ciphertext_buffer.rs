//! Buffers whose pages the kernel may reference after a send has returned.

use crate::buffer::CACHE_LINE_SIZE;
use crate::buffer_pool::{Pool, Region};
use std::ops::Deref;

/// Page-aligned bytes that must only ever be ciphertext of a link. They have their own pool, so
/// a socket that reads a reused one discloses nothing that the network does not carry.
///
/// Dropping the buffer unmaps it, which leaves the pages that the kernel references intact. Only
/// `recycle_buffer` returns it to the pool.
pub struct CiphertextBuffer {
    region: Region,
    size: usize,
}

impl CiphertextBuffer {
    /// Returns `None` if `size` is outside the pooled range, or the kernel refuses a mapping.
    pub fn allocate(size: usize) -> Option<Self> {
        let mut region = Region::take(Pool::Ciphertext, size)?;
        region.is_reusable = false;
        Some(Self { region, size })
    }

    /// Permits reuse once the buffer is dropped. The kernel must no longer need its contents.
    pub fn recycle_buffer(&mut self) {
        self.region.is_reusable = true;
    }

    pub fn write_bytes(&mut self, offset: usize, ciphertext: &[u8]) {
        self.region.get_bytes_mut()[..self.size][offset..][..ciphertext.len()]
            .copy_from_slice(ciphertext);
    }

    /// Fills `size` bytes from `offset`, a multiple of 64, with consecutive results of `encrypt`,
    /// which gets the start of its piece within those bytes. The stores bypass the cache: a line
    /// is then not read from memory first, and evicts nothing.
    pub fn stream_bytes(
        &mut self,
        offset: usize,
        size: usize,
        mut encrypt: impl FnMut(usize, &mut [u8]),
    ) {
        #[repr(align(64))]
        struct Piece([u8; 4096]);
        assert!(offset.is_multiple_of(CACHE_LINE_SIZE), "offset={offset}");
        let mut piece = Piece([0; _]);
        let destination = &mut self.region.get_bytes_mut()[..self.size][offset..][..size];
        let _fence = StoreFence;
        for (index, output) in destination.chunks_mut(size_of::<Piece>()).enumerate() {
            let input = &mut piece.0[..output.len()];
            encrypt(index * size_of::<Piece>(), input);
            copy_uncached(input, output);
        }
    }
}

impl Deref for CiphertextBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.region.get_bytes()[..self.size]
    }
}

/// Orders non-temporal stores before every later access, also during unwinding.
struct StoreFence;

impl Drop for StoreFence {
    #[allow(unsafe_code)]
    fn drop(&mut self) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: SSE is part of x86-64.
        unsafe {
            std::arch::x86_64::_mm_sfence();
        }
    }
}

/// `output` must start on a cache line, and must not be accessed before a `StoreFence` is dropped.
#[allow(unsafe_code)]
fn copy_uncached(input: &[u8], output: &mut [u8]) {
    let (input_lines, input_rest) = input.as_chunks::<CACHE_LINE_SIZE>();
    let (output_lines, output_rest) = output.as_chunks_mut::<CACHE_LINE_SIZE>();
    for (input, output) in input_lines.iter().zip(output_lines) {
        cfg_select! {
            target_arch = "x86_64" => {
                use std::arch::x86_64::{__m128i, _mm_loadu_si128, _mm_stream_si128};
                let (input, output) = (input.as_ptr().cast::<__m128i>(), output.as_mut_ptr().cast::<__m128i>());
                for index in 0..CACHE_LINE_SIZE / size_of::<__m128i>() {
                    // SAFETY: both vectors are within their lines, and `output` is aligned.
                    unsafe { _mm_stream_si128(output.add(index), _mm_loadu_si128(input.add(index))) };
                }
            }
            _ => { *output = *input; }
        }
    }
    output_rest.copy_from_slice(input_rest);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Buffer, PlaintextBuffer};

    #[test]
    fn streamed_bytes_of_any_size_are_stored_in_order() {
        for size in [0, 1, 63, 64, 4095, 4096, 4097, 20_001] {
            let expected = Vec::from_iter((0..size).map(|index| (index % 251) as u8));
            let mut buffer = CiphertextBuffer::allocate(30_000).unwrap();
            buffer.stream_bytes(128, size, |start, piece| {
                piece.copy_from_slice(&expected[start..][..piece.len()]);
            });
            assert_eq!(buffer[128..][..size], expected);
        }
    }

    #[test]
    fn only_a_recycled_ciphertext_buffer_is_reused() {
        const SIZE: usize = 11 << 20;
        Buffer::allocate(SIZE).fill(1);
        Buffer::allocate_page_aligned(SIZE).fill(1);
        PlaintextBuffer::allocate(SIZE).fill(1);
        for _ in 0..2 {
            let mut buffer = CiphertextBuffer::allocate(SIZE).unwrap();
            assert_eq!(buffer[0], 0);
            buffer.write_bytes(0, &[2]);
        }
        let mut buffer = CiphertextBuffer::allocate(SIZE).unwrap();
        buffer.write_bytes(0, &[3]);
        buffer.recycle_buffer();
        drop(buffer);
        assert_eq!(CiphertextBuffer::allocate(SIZE).unwrap()[0], 3);
    }
}
