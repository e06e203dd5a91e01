//! CRC-64/NVME, with a kernel for processors that have VPCLMULQDQ but no AVX-512.
//!
//! `crc-fast` uses only 128-bit vectors there. The kernel folds the input to 256 bytes that have the
//! same remainder, and leaves those and the tail to the library (journal/large-records.md).

use crc_fast::Digest;

/// Returns the CRC of the input that `digest` has consumed, followed by `bytes`.
pub(crate) fn finish_crc64(mut digest: Digest, bytes: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if !is_x86_feature_detected!("avx512vl")
        && let Some(checksum) = avx2::finish_crc64(&digest, bytes)
    {
        return checksum;
    }
    digest.update(bytes);
    digest.finalize()
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod avx2 {
    use crc_fast::{CrcAlgorithm::Crc64Nvme, Digest};
    use std::arch::x86_64::*;
    use std::mem::transmute;

    /// Eight vectors, which hides the latency of the multiplication.
    const BLOCK_SIZE: usize = 256;
    /// Below this, the library's pass over the folded block costs more than the kernel saves.
    const MIN_INPUT_SIZE: usize = 4 * BLOCK_SIZE;
    /// In the reflected bit order, where bit 63 is the coefficient of x^0.
    const POLYNOMIAL: u64 = 0x9a6c_9329_ac4b_c9b5;

    type Block = [u8; BLOCK_SIZE];
    type Vectors = [__m256i; BLOCK_SIZE / 32];

    /// Returns x^`exponent` modulo the polynomial.
    const fn compute_power(mut exponent: usize) -> i64 {
        let mut power = 1_u64 << 63;
        while exponent > 0 {
            power = (power >> 1) ^ ((power & 1) * POLYNOMIAL);
            exponent -= 1;
        }
        power as i64
    }

    /// Returns `None` if `bytes` is short or the processor lacks the instructions.
    pub fn finish_crc64(digest: &Digest, bytes: &[u8]) -> Option<u64> {
        if bytes.len() < MIN_INPUT_SIZE
            || !is_x86_feature_detected!("avx2")
            || !is_x86_feature_detected!("vpclmulqdq")
        {
            return None;
        }
        let (blocks, tail) = bytes.as_chunks();
        let (first_block, other_blocks) = blocks.split_first()?;
        // SAFETY: the processor has the features.
        let folded_block = unsafe { fold_blocks(digest.get_state(), first_block, other_blocks) };
        let mut digest = Digest::new(Crc64Nvme);
        digest.update(&folded_block);
        digest.update(tail);
        Some(digest.finalize())
    }

    fn load_vectors(block: &Block) -> Vectors {
        // SAFETY: both types have the same size, and every bit pattern is valid for them.
        unsafe { transmute(*block) }
    }

    /// Returns a block that takes a new digest to the state that the given ones reach from `state`.
    #[target_feature(enable = "avx2,vpclmulqdq")]
    fn fold_blocks(state: u64, first_block: &Block, other_blocks: &[Block]) -> Block {
        // A product of reflected operands is one degree too high, hence the `- 1`.
        let early_factor = const { compute_power(8 * BLOCK_SIZE + 64 - 1) };
        let late_factor = const { compute_power(8 * BLOCK_SIZE - 1) };
        let factors = _mm256_set_epi64x(late_factor, early_factor, late_factor, early_factor);
        let mut sums = load_vectors(first_block);
        sums[0] = _mm256_xor_si256(sums[0], _mm256_set_epi64x(0, 0, 0, state as i64));
        for block in other_blocks {
            for (sum, input) in sums.iter_mut().zip(load_vectors(block)) {
                let early = _mm256_clmulepi64_epi128::<0x00>(*sum, factors);
                let late = _mm256_clmulepi64_epi128::<0x11>(*sum, factors);
                *sum = _mm256_xor_si256(_mm256_xor_si256(early, input), late);
            }
        }
        // This cancels the initial state of the new digest.
        sums[0] = _mm256_xor_si256(sums[0], _mm256_set_epi64x(0, 0, 0, -1));
        // SAFETY: as in `load_vectors`.
        unsafe { transmute(sums) }
    }

    #[test]
    fn kernel_matches_the_library_at_every_size_and_alignment() {
        let bytes: Vec<u8> = (0..70_000_u32)
            .map(|index| (index.wrapping_mul(0x9e37_79b1) >> 24) as u8)
            .collect();
        let is_supported = is_x86_feature_detected!("vpclmulqdq");
        for size in (0..8 * BLOCK_SIZE).chain([65_536, 65_600]) {
            let (prefix, input) = bytes[..size % 67 + size].split_at(size % 67);
            let expected = crc_fast::checksum(Crc64Nvme, &[prefix, input].concat());
            let mut digest = Digest::new(Crc64Nvme);
            digest.update(prefix);
            let uses_kernel = is_supported && size >= MIN_INPUT_SIZE;
            assert_eq!(
                finish_crc64(&digest, input),
                uses_kernel.then_some(expected),
                "size={size}"
            );
            assert_eq!(super::finish_crc64(digest, input), expected);
        }
    }
}
