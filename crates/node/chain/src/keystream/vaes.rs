//! The keystream with VAES instructions. Round keys stay in registers.
//!
//! It caches the first two rounds, as in Bernstein and Schwabe, "New AES software speed records",
//! section 5. The first round takes the counter's lowest byte to one column, and its next four bytes
//! to the other columns. The second round is an XOR of functions of single columns. So with `f` the
//! state after two rounds, `f(high + low) = f(high) ^ f(low) ^ f(0)` for a counter below 2^40.

#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::array::{from_mut, from_ref};
use std::mem::transmute;
use zeroize::Zeroize;

const ROUND_COUNT: usize = 10;
/// Independent vectors per iteration, which hide the latency of a round.
const UNROLL_COUNT: usize = 8;

/// The counters that differ only in their lowest byte.
const PERIOD: usize = 256;
/// Far above the AES blocks of the largest projection.
const MAX_COUNTER: usize = 1 << 32;

type RoundKeys = [__m128i; ROUND_COUNT + 1];

#[repr(C, align(64))]
struct Tables {
    /// `f(low) ^ f(0)` for each lowest byte.
    low_states: [__m128i; PERIOD],
    round_keys: RoundKeys,
}

impl Drop for Tables {
    fn drop(&mut self) {
        self.low_states.zeroize();
        self.round_keys.zeroize();
    }
}

#[derive(Clone, Copy)]
enum Width {
    Bits512,
    Bits256,
}

/// Exists only on a processor that supports its `width`.
pub(crate) struct Cipher {
    width: Width,
    tables: Box<Tables>,
}

impl Cipher {
    /// Yields a cipher for each supported vector width, widest first.
    pub fn list_supported(key: [u8; 16]) -> impl Iterator<Item = Self> {
        let has_vaes = is_x86_feature_detected!("aes")
            && is_x86_feature_detected!("vaes")
            && is_x86_feature_detected!("avx2");
        let widths = [
            (has_vaes && is_x86_feature_detected!("avx512f")).then_some(Width::Bits512),
            has_vaes.then_some(Width::Bits256),
        ];
        widths.into_iter().flatten().map(move |width| Self {
            width,
            // SAFETY: `widths` is empty unless AES-NI, VAES and AVX2 were detected.
            tables: unsafe { build_tables(key) },
        })
    }

    /// `counter` and `bytes` are whole numbers of 512-bit vectors.
    pub fn xor_keystream(&self, counter: usize, bytes: &mut [u8]) {
        assert!(
            counter + bytes.len() / 16 <= MAX_COUNTER,
            "counter={counter}"
        );
        match self.width {
            // SAFETY: `list_supported` selects this width only if it detects VAES and AVX-512F.
            Width::Bits512 => unsafe { xor_with_512_bits(&self.tables, counter, bytes) },
            // SAFETY: `list_supported` selects this width only if it detects VAES and AVX2.
            Width::Bits256 => unsafe { xor_with_256_bits(&self.tables, counter, bytes) },
        }
    }
}

#[target_feature(enable = "aes,avx2,vaes")]
fn build_tables(key: [u8; 16]) -> Box<Tables> {
    let mut tables = Box::new(Tables {
        low_states: [_mm_setzero_si128(); PERIOD],
        round_keys: expand_key(key),
    });
    let keys = tables
        .round_keys
        .map(|key| _mm256_broadcastsi128_si256(key));
    let zero_state = _mm256_broadcastsi128_si256(run_first_rounds(&tables.round_keys, 0));
    let mut counters = _mm256_set_epi64x(0, 1, 0, 0);
    for pair in tables.low_states.as_chunks_mut().0 {
        let state = _mm256_aesenc_epi128(_mm256_xor_si256(counters, keys[0]), keys[1]);
        let state = _mm256_xor_si256(_mm256_aesenc_epi128(state, keys[2]), zero_state);
        *pair = [
            _mm256_castsi256_si128(state),
            _mm256_extracti128_si256::<1>(state),
        ];
        counters = _mm256_add_epi64(counters, _mm256_set_epi64x(0, 2, 0, 2));
    }
    tables
}

/// Returns `f(counter)`.
#[inline]
#[target_feature(enable = "aes")]
fn run_first_rounds(keys: &RoundKeys, counter: usize) -> __m128i {
    let state = _mm_xor_si128(_mm_set_epi64x(0, counter as i64), keys[0]);
    _mm_aesenc_si128(_mm_aesenc_si128(state, keys[1]), keys[2])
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
     $broadcast:ident, $xor:ident, $round:ident, $last_round:ident) => {
        #[target_feature(enable = $features)]
        fn $name(tables: &Tables, mut counter: usize, bytes: &mut [u8]) {
            type VectorBytes = [u8; 16 * $block_count];
            type LowStates = [__m128i; $block_count];

            #[inline]
            #[target_feature(enable = $features)]
            fn xor_vectors<const COUNT: usize>(
                keys: &[$vector; ROUND_COUNT + 1],
                high_state: $vector,
                low_states: &[LowStates; COUNT],
                vectors: &mut [VectorBytes; COUNT],
            ) {
                let mut states = [high_state; COUNT];
                for (state, low) in states.iter_mut().zip(low_states) {
                    // SAFETY: the types have the same size, and every bit pattern is valid in both.
                    *state = $xor(*state, unsafe { transmute::<LowStates, $vector>(*low) });
                }
                for key in &keys[3..ROUND_COUNT] {
                    for state in &mut states {
                        *state = $round(*state, *key);
                    }
                }
                for (state, bytes) in states.iter().zip(vectors) {
                    // SAFETY: as above.
                    let input = unsafe { transmute::<VectorBytes, $vector>(*bytes) };
                    let output = $last_round(*state, $xor(keys[ROUND_COUNT], input));
                    // SAFETY: as above.
                    *bytes = unsafe { transmute::<$vector, VectorBytes>(output) };
                }
            }

            let keys = tables.round_keys.map(|key| $broadcast(key));
            let mut remaining: &mut [VectorBytes] = bytes.as_chunks_mut().0;
            while !remaining.is_empty() {
                let low = counter % PERIOD;
                let high_state = $broadcast(run_first_rounds(&tables.round_keys, counter - low));
                let low_states: &[LowStates] = tables.low_states[low..].as_chunks().0;
                let count = low_states.len().min(remaining.len());
                let vectors;
                (vectors, remaining) = remaining.split_at_mut(count);
                counter += count * $block_count;
                let (low_groups, low_remainder) = low_states[..count].as_chunks::<UNROLL_COUNT>();
                let (groups, remainder) = vectors.as_chunks_mut::<UNROLL_COUNT>();
                for (low_group, group) in low_groups.iter().zip(groups) {
                    xor_vectors(&keys, high_state, low_group, group);
                }
                for (low, vector) in low_remainder.iter().zip(remainder) {
                    xor_vectors(&keys, high_state, from_ref(low), from_mut(vector));
                }
            }
        }
    };
}

define_kernel!(
    xor_with_512_bits,
    "aes,avx512f,vaes",
    __m512i,
    4,
    _mm512_broadcast_i32x4,
    _mm512_xor_si512,
    _mm512_aesenc_epi128,
    _mm512_aesenclast_epi128
);
define_kernel!(
    xor_with_256_bits,
    "aes,avx2,vaes",
    __m256i,
    2,
    _mm256_broadcastsi128_si256,
    _mm256_xor_si256,
    _mm256_aesenc_epi128,
    _mm256_aesenclast_epi128
);
