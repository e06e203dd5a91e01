//! AES-128 in counter mode, with a 64-bit little-endian counter that starts at 0.
//!
//! The output equals `ctr::Ctr64LE`. Building the counters and XORing inside the `aes` crate's
//! backend callback compiles them with the backend's vector width, which doubles the speed.

use aes::Aes128Enc;
use aes::cipher::{
    Array, BlockCipherEncBackend, BlockCipherEncClosure, BlockCipherEncrypt, BlockSizeUser,
    KeyInit, ParBlocks, consts::U16,
};

const AES_BLOCK_SIZE: usize = 16;

pub(crate) struct Keystream {
    cipher: Aes128Enc,
    counter: u64,
}

impl Keystream {
    pub fn new(key: [u8; 16]) -> Self {
        Self {
            cipher: Aes128Enc::new(&key.into()),
            counter: 0,
        }
    }

    /// XORs the next bytes of the keystream into `bytes`, a whole number of AES blocks.
    pub fn apply_keystream(&mut self, bytes: &mut [u8]) {
        assert_eq!(
            bytes.len() % AES_BLOCK_SIZE,
            0,
            "bytes.len()={}",
            bytes.len()
        );
        let counter = self.counter;
        self.counter += (bytes.len() / AES_BLOCK_SIZE) as u64;
        self.cipher
            .encrypt_with_backend(XorKeystream { counter, bytes });
    }
}

struct XorKeystream<'a> {
    counter: u64,
    bytes: &'a mut [u8],
}

impl BlockSizeUser for XorKeystream<'_> {
    type BlockSize = U16;
}

impl BlockCipherEncClosure for XorKeystream<'_> {
    #[inline(always)]
    fn call<B: BlockCipherEncBackend<BlockSize = U16>>(mut self, backend: &B) {
        for chunk in self.bytes.chunks_mut(size_of::<ParBlocks<B>>()) {
            let mut blocks = ParBlocks::<B>::default();
            let (words, _) = Array::slice_as_flattened_mut(&mut blocks).as_chunks_mut::<8>();
            for (index, word) in words.iter_mut().enumerate() {
                let value = if index % 2 == 0 {
                    self.counter + (index / 2) as u64
                } else {
                    0
                };
                *word = value.to_le_bytes();
            }
            self.counter += blocks.len() as u64;
            backend.encrypt_par_blocks_inplace(&mut blocks);
            for (byte, key_byte) in chunk.iter_mut().zip(Array::slice_as_flattened(&blocks)) {
                *byte ^= key_byte;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use aes::cipher::{KeyIvInit, StreamCipher};

    #[test]
    fn output_equals_ctr_crate_for_any_chunking() {
        let input: Vec<u8> = (0..70_016_u32).map(|index| (index % 251) as u8).collect();
        let mut expected = input.clone();
        ctr::Ctr64LE::<aes::Aes128>::new(&[7; 16].into(), &Default::default())
            .apply_keystream(&mut expected);
        for chunk_size in [16, 64, 1008, 1024, 1040, 65_600] {
            let (mut keystream, mut actual) = (Keystream::new([7; 16]), input.clone());
            actual
                .chunks_mut(chunk_size)
                .for_each(|chunk| keystream.apply_keystream(chunk));
            assert!(actual == expected, "chunk_size={chunk_size}");
        }
    }
}
