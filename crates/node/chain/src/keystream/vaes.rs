//! The keystream with VAES instructions. Counters and round keys stay in registers.

#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::transmute;
use zeroize::Zeroizing;

const ROUND_COUNT: usize = 10;
/// Independent vectors per iteration, which hide the latency of a round.
const UNROLL_COUNT: usize = 8;
const CACHE_LINE_SIZE: usize = 64;

type RoundKeys = [__m128i; ROUND_COUNT + 1];

#[derive(Clone, Copy)]
enum Width {
    Bits512,
    Bits256,
}

/// Exists only on a processor that supports its `width`.
pub(crate) struct Cipher {
    width: Width,
    round_keys: Zeroizing<RoundKeys>,
}

impl Cipher {
    /// Yields a cipher for each supported vector width, widest first.
    pub fn list_supported(key: [u8; 16]) -> impl Iterator<Item = Self> {
        let has_vaes = is_x86_feature_detected!("aes") && is_x86_feature_detected!("vaes");
        let widths = [
            (has_vaes && is_x86_feature_detected!("avx512f")).then_some(Width::Bits512),
            (has_vaes && is_x86_feature_detected!("avx2")).then_some(Width::Bits256),
        ];
        widths.into_iter().flatten().map(move |width| Self {
            width,
            // SAFETY: `widths` is empty unless AES-NI was detected.
            round_keys: Zeroizing::new(unsafe { expand_key(key) }),
        })
    }

    /// `bytes` is a whole number of 512-bit vectors.
    pub fn xor_keystream(&self, counter: u64, bytes: &mut [u8], prefetched: &[u8]) {
        match self.width {
            // SAFETY: `list_supported` selects this width only if it detects VAES and AVX-512F.
            Width::Bits512 => unsafe {
                xor_with_512_bits(&self.round_keys, counter, bytes, prefetched)
            },
            // SAFETY: `list_supported` selects this width only if it detects VAES and AVX2.
            Width::Bits256 => unsafe {
                xor_with_256_bits(&self.round_keys, counter, bytes, prefetched)
            },
        }
    }
}

/// The key schedule of FIPS 197, section 5.2.
#[target_feature(enable = "aes")]
fn expand_key(key: [u8; 16]) -> RoundKeys {
    #[target_feature(enable = "aes")]
    fn derive_round_key<const ROUND_CONSTANT: i32>(key: &mut __m128i) -> __m128i {
        let word = _mm_shuffle_epi32::<0xff>(_mm_aeskeygenassist_si128::<ROUND_CONSTANT>(*key));
        for _ in 0..3 {
            *key = _mm_xor_si128(*key, _mm_slli_si128::<4>(*key));
        }
        *key = _mm_xor_si128(*key, word);
        *key
    }
    let key = u128::from_le_bytes(key);
    let key = &mut _mm_set_epi64x((key >> 64) as i64, key as i64);
    [
        *key,
        derive_round_key::<0x01>(key),
        derive_round_key::<0x02>(key),
        derive_round_key::<0x04>(key),
        derive_round_key::<0x08>(key),
        derive_round_key::<0x10>(key),
        derive_round_key::<0x20>(key),
        derive_round_key::<0x40>(key),
        derive_round_key::<0x80>(key),
        derive_round_key::<0x1b>(key),
        derive_round_key::<0x36>(key),
    ]
}

/// Defines a kernel over `$vector`, which holds `$block_count` AES blocks.
macro_rules! define_kernel {
    ($name:ident, $features:literal, $vector:ty, $block_count:literal,
     $broadcast:ident, $add:ident, $xor:ident, $round:ident, $last_round:ident) => {
        #[target_feature(enable = $features)]
        fn $name(round_keys: &RoundKeys, counter: u64, bytes: &mut [u8], prefetched: &[u8]) {
            type VectorBytes = [u8; 16 * $block_count];

            #[inline]
            #[target_feature(enable = $features)]
            fn xor_vectors<const COUNT: usize>(
                keys: &[$vector; ROUND_COUNT + 1],
                counters: &mut $vector,
                vectors: &mut [VectorBytes; COUNT],
            ) {
                let step = $broadcast(_mm_set_epi64x(0, $block_count));
                let mut states = [*counters; COUNT];
                for state in &mut states {
                    *state = $xor(*counters, keys[0]);
                    *counters = $add(*counters, step);
                }
                for key in &keys[1..ROUND_COUNT] {
                    for state in &mut states {
                        *state = $round(*state, *key);
                    }
                }
                for (state, bytes) in states.iter().zip(vectors) {
                    // SAFETY: the types have the same size, and every bit pattern is valid in both.
                    let input = unsafe { transmute::<VectorBytes, $vector>(*bytes) };
                    let output = $last_round(*state, $xor(keys[ROUND_COUNT], input));
                    // SAFETY: as above.
                    *bytes = unsafe { transmute::<$vector, VectorBytes>(output) };
                }
            }

            let keys = round_keys.map(|key| $broadcast(key));
            let counters = std::array::from_fn(|index| [counter + index as u64, 0]);
            // SAFETY: the types have the same size, and every bit pattern is valid in both.
            let mut counters = unsafe { transmute::<[[u64; 2]; $block_count], $vector>(counters) };
            let (groups, remainder) = bytes.as_chunks_mut().0.as_chunks_mut::<UNROLL_COUNT>();
            let mut lines = prefetched.chunks(CACHE_LINE_SIZE);
            let lines_per_group = lines.len().div_ceil(groups.len().max(1));
            for group in groups {
                for line in lines.by_ref().take(lines_per_group) {
                    _mm_prefetch::<_MM_HINT_T1>(line.as_ptr().cast());
                }
                xor_vectors(&keys, &mut counters, group);
            }
            for vector in remainder {
                xor_vectors(&keys, &mut counters, std::array::from_mut(vector));
            }
        }
    };
}

define_kernel!(
    xor_with_512_bits,
    "avx512f,vaes",
    __m512i,
    4,
    _mm512_broadcast_i32x4,
    _mm512_add_epi64,
    _mm512_xor_si512,
    _mm512_aesenc_epi128,
    _mm512_aesenclast_epi128
);
define_kernel!(
    xor_with_256_bits,
    "avx2,vaes",
    __m256i,
    2,
    _mm256_broadcastsi128_si256,
    _mm256_add_epi64,
    _mm256_xor_si256,
    _mm256_aesenc_epi128,
    _mm256_aesenclast_epi128
);
