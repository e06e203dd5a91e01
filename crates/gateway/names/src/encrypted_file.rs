//! A file for redb in which every page is encrypted.
//!
//! The header holds a random key, sealed by the keyring. Each page follows as a random nonce and
//! an AES-256-GCM-SIV ciphertext that is bound to its index. A torn write fails authentication.
//!
//! An older copy of a page passes authentication. redb's checksums detect it when the file is
//! opened, which reads every page in use. After that, each page must keep its last known nonce.

use crate::file_operations::FileOperations;
use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use coravel_segment::{Keyring, open_document, seal_document};
use coravel_types::HospitalId;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use redb::{BackendError, StorageBackend};
use std::fs::File;
use std::io::{self, Error};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use zeroize::Zeroizing;

const KEY_LABEL: &str = "name index 1";
/// The size of the sealed key in one byte, the sealed key and padding.
pub(crate) const HEADER_SIZE: usize = 256;
const PAGE_SIZE: usize = 4096;
pub(crate) const BLOCK_SIZE: usize = NONCE_LEN + PAGE_SIZE + 16;

type Block = [u8; BLOCK_SIZE];

#[derive(Debug)]
pub(crate) struct EncryptedFile {
    file: File,
    operations: Arc<FileOperations>,
    key: LessSafeKey,
    /// By page index, from the last write or else the first read. They take 0.2% of the file's size.
    nonce_prefixes: Mutex<Vec<Option<NonZeroU64>>>,
}

fn get_nonce_prefix(block: &Block) -> NonZeroU64 {
    let prefix = u64::from_le_bytes(std::array::from_fn(|index| block[index]));
    NonZeroU64::new(prefix).unwrap_or(NonZeroU64::MIN)
}

fn compute_block_offset(index: u64) -> u64 {
    HEADER_SIZE as u64 + index * BLOCK_SIZE as u64
}

/// Yields the index of each page that `size` bytes at `offset` touch, their range in that page, and
/// their range in those bytes.
fn split_pages(
    offset: u64,
    size: usize,
) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let position = offset + start as u64;
        let page_start = (position % PAGE_SIZE as u64) as usize;
        let count = (PAGE_SIZE - page_start).min(size - start);
        start += count;
        let index = position / PAGE_SIZE as u64;
        (count > 0).then(|| (index, page_start..page_start + count, start - count..start))
    })
}

impl EncryptedFile {
    /// Locks the file until this is dropped. An empty file gets a new key.
    pub fn open(
        path: &Path,
        keyring: &Keyring,
        hospital: HospitalId,
        operations: Arc<FileOperations>,
    ) -> io::Result<Self> {
        let mut options = File::options();
        let file = options
            .read(true)
            .write(true)
            .create(true)
            .mode(0o600)
            .open(path)?;
        file.try_lock()?;
        let mut header = [0; HEADER_SIZE];
        if file.metadata()?.len() == 0 {
            let secret = Zeroizing::new(rand::random::<[u8; 32]>());
            let sealed = seal_document(keyring, KEY_LABEL, &hospital, &*secret);
            header[0] = sealed.len() as u8;
            header[1..=sealed.len()].copy_from_slice(&sealed);
            file.write_all_at(&header, 0)?;
        }
        file.read_exact_at(&mut header, 0)?;
        let sealed = &header[1..=usize::from(header[0])];
        let secret = open_document(keyring, KEY_LABEL, &hospital, sealed).map_err(Error::other)?;
        let key = UnboundKey::new(&AES_256_GCM_SIV, &Zeroizing::new(secret));
        let key = LessSafeKey::new(key.map_err(Error::other)?);
        Ok(Self {
            file,
            operations,
            key,
            nonce_prefixes: Mutex::default(),
        })
    }

    fn access_file<T>(&self, operation: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
        self.operations.run_operation(|| operation(&self.file))
    }

    fn lock_nonce_prefix(&self, index: u64) -> MappedMutexGuard<'_, Option<NonZeroU64>> {
        MutexGuard::map(self.nonce_prefixes.lock(), |prefixes| {
            prefixes.resize(prefixes.len().max(index as usize + 1), None);
            &mut prefixes[index as usize]
        })
    }

    fn read_block(&self, index: u64) -> io::Result<Block> {
        let mut block = [0; BLOCK_SIZE];
        self.access_file(|file| file.read_exact_at(&mut block, compute_block_offset(index)))?;
        Ok(block)
    }

    fn open_block<'a>(&self, index: u64, block: &'a mut Block) -> io::Result<&'a mut [u8]> {
        let prefix = get_nonce_prefix(block);
        if *self.lock_nonce_prefix(index).get_or_insert(prefix) != prefix {
            return Err(Error::other(format!("page {index} has changed on disk")));
        }
        let (nonce, ciphertext) = block.split_at_mut(NONCE_LEN);
        let nonce = Nonce::try_assume_unique_for_key(nonce).map_err(Error::other)?;
        self.key
            .open_in_place(nonce, Aad::from(index.to_le_bytes()), ciphertext)
            .map_err(|_| Error::other(format!("page {index} fails authentication")))
    }
}

impl StorageBackend for EncryptedFile {
    fn len(&self) -> Result<u64, BackendError> {
        let size = self
            .access_file(File::metadata)?
            .len()
            .saturating_sub(HEADER_SIZE as u64);
        Ok(size / BLOCK_SIZE as u64 * PAGE_SIZE as u64)
    }

    /// Fails for a page that has never been written, which redb does not read.
    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), BackendError> {
        for (index, page_range, range) in split_pages(offset, output.len()) {
            let mut block = self.read_block(index)?;
            output[range].copy_from_slice(&self.open_block(index, &mut block)?[page_range]);
        }
        Ok(())
    }

    fn set_len(&self, size: u64) -> Result<(), BackendError> {
        let block_count = size.div_ceil(PAGE_SIZE as u64);
        self.nonce_prefixes.lock().truncate(block_count as usize);
        Ok(self.access_file(|file| file.set_len(compute_block_offset(block_count)))?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.access_file(File::sync_data)?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        for (index, page_range, range) in split_pages(offset, data.len()) {
            let mut block = [0; BLOCK_SIZE];
            if range.len() < PAGE_SIZE {
                block = self.read_block(index)?;
                if block != [0; BLOCK_SIZE] || self.lock_nonce_prefix(index).is_some() {
                    self.open_block(index, &mut block)?;
                }
            }
            let nonce = rand::random::<[u8; NONCE_LEN]>();
            block[..NONCE_LEN].copy_from_slice(&nonce);
            let (page, tag) = block[NONCE_LEN..].split_at_mut(PAGE_SIZE);
            page[page_range].copy_from_slice(&data[range]);
            let associated_data = Aad::from(index.to_le_bytes());
            let result =
                self.key
                    .seal_in_place_separate_tag(Nonce::from(&nonce), associated_data, page);
            tag.copy_from_slice(result.map_err(Error::other)?.as_ref());
            self.access_file(|file| file.write_all_at(&block, compute_block_offset(index)))?;
            *self.lock_nonce_prefix(index) = Some(get_nonce_prefix(&block));
        }
        Ok(())
    }
}
