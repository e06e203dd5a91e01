//! AES-128 in counter mode, with a 64-bit little-endian counter that is 0 at offset 0.
//!
//! The output equals `ctr::Ctr64LE` with every kernel.

mod portable;
#[cfg(target_arch = "x86_64")]
mod vaes;

use aes::Aes128Enc;
use aes::cipher::KeyInit;
use coravel_types::SYMBOL_SIZE;

const AES_BLOCK_SIZE: usize = 16;

pub(crate) enum Keystream {
    #[cfg(target_arch = "x86_64")]
    Vaes(vaes::Cipher),
    Portable(Box<Aes128Enc>),
}

impl Keystream {
    /// Selects the fastest kernel that the processor supports.
    pub fn new(key: [u8; 16]) -> Self {
        let fastest = Self::list_supported(key).next();
        fastest.expect("the portable kernel is always supported")
    }

    /// Yields the keystream of `key` with each supported kernel, fastest first.
    fn list_supported(key: [u8; 16]) -> impl Iterator<Item = Self> {
        #[cfg(target_arch = "x86_64")]
        let vectorized = vaes::Cipher::list_supported(key).map(Self::Vaes);
        #[cfg(not(target_arch = "x86_64"))]
        let vectorized = std::iter::empty();
        let create_portable = move || Self::Portable(Box::new(Aes128Enc::new(&key.into())));
        vectorized.chain(std::iter::once_with(create_portable))
    }

    /// XORs the keystream from `offset` into `bytes`. Both are whole numbers of symbols. A
    /// kernel may load `prefetched` into the CPU's cache meanwhile.
    #[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
    pub fn apply_keystream(&self, offset: usize, bytes: &mut [u8], prefetched: &[u8]) {
        let size = bytes.len();
        assert!(
            offset.is_multiple_of(SYMBOL_SIZE) && size.is_multiple_of(SYMBOL_SIZE),
            "offset={offset}, size={size}"
        );
        let counter = (offset / AES_BLOCK_SIZE) as u64;
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Vaes(cipher) => cipher.xor_keystream(counter, bytes, prefetched),
            Self::Portable(cipher) => portable::xor_keystream(cipher, counter, bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use aes::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn every_kernel_equals_the_ctr_crate_at_any_offset() {
        let mut rng = StdRng::seed_from_u64(1);
        for case_index in 0..400 {
            let key: [u8; 16] = rng.random();
            // Ranges cross the carries into the second, third and fourth byte of the counter.
            let carry_offset = AES_BLOCK_SIZE << (8 * (1 + case_index % 3));
            let offset =
                carry_offset * rng.random_range(1..3) - SYMBOL_SIZE * rng.random_range(0..=64);
            let input: Vec<u8> = (0..SYMBOL_SIZE * case_index)
                .map(|_| rng.random())
                .collect();
            let mut expected = input.clone();
            let mut reference = ctr::Ctr64LE::<aes::Aes128>::new(&key.into(), &Default::default());
            reference.seek(offset);
            reference.apply_keystream(&mut expected);
            for (kernel_index, keystream) in Keystream::list_supported(key).enumerate() {
                let mut actual = input.clone();
                keystream.apply_keystream(offset, &mut actual, &input[case_index..]);
                assert!(
                    actual == expected,
                    "case_index={case_index}, kernel_index={kernel_index}"
                );
            }
        }
    }

    /// `cargo test --release -p coravel-chain measure_kernels -- --ignored --nocapture`
    #[test]
    #[ignore = "a measurement"]
    fn measure_kernels() {
        let mut bytes = coravel_runtime::Buffer::allocate(16 << 10);
        for (kernel_index, keystream) in Keystream::list_supported([7; 16]).enumerate() {
            let measure_rate = |_| {
                let started_at = std::time::Instant::now();
                for index in 0..1000 {
                    keystream.apply_keystream(
                        index * 16_576,
                        std::hint::black_box(&mut bytes),
                        &[],
                    );
                }
                1000.0 * bytes.len() as f64 / started_at.elapsed().as_nanos() as f64
            };
            let mut rates: Vec<_> = (0..301).map(measure_rate).collect();
            rates.sort_by(f64::total_cmp);
            println!(
                "kernel {kernel_index}: median {:.1}, best {:.1} GB/s",
                rates[150], rates[300]
            );
        }
    }
}
