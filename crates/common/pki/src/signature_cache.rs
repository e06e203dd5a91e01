//! Remembers valid certificate signatures. A node sees an operator's certificate in every
//! handshake, and a helper's in the handshake and again in the cluster map.
//!
//! Only the signature check is skipped. Validity periods and constraints are checked every time.

use aws_lc_rs::digest;
use rustls_pki_types::{AlgorithmIdentifier, InvalidSignature, SignatureVerificationAlgorithm};
use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard, PoisonError};
use webpki::aws_lc_rs::ED25519;

/// Far above the number of certificates in a cluster. The cache is cleared when it is reached.
const MAX_ENTRY_COUNT: usize = 8192;

pub(crate) static CACHED_ED25519: CachedEd25519 = CachedEd25519(Mutex::new(BTreeSet::new()));

/// Holds the SHA-256 hash of each valid triple of public key, message and signature.
#[derive(Debug)]
pub(crate) struct CachedEd25519(Mutex<BTreeSet<[u8; 32]>>);

impl CachedEd25519 {
    fn lock_entries(&self) -> MutexGuard<'_, BTreeSet<[u8; 32]>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl SignatureVerificationAlgorithm for CachedEd25519 {
    fn verify_signature(
        &self,
        public_key: &[u8],
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), InvalidSignature> {
        let mut hasher = digest::Context::new(&digest::SHA256);
        for field in [public_key, message, signature] {
            hasher.update(&field.len().to_be_bytes());
            hasher.update(field);
        }
        let hash = hasher.finish();
        let entry = std::array::from_fn(|index| hash.as_ref()[index]);
        if self.lock_entries().contains(&entry) {
            return Ok(());
        }
        ED25519.verify_signature(public_key, message, signature)?;
        let mut entries = self.lock_entries();
        if entries.len() >= MAX_ENTRY_COUNT {
            entries.clear();
        }
        entries.insert(entry);
        Ok(())
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        ED25519.public_key_alg_id()
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        ED25519.signature_alg_id()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};

    #[test]
    fn cached_signature_is_valid_only_for_its_key_and_message() {
        let [key, other_key] = [(); 2].map(|()| Ed25519KeyPair::generate().unwrap());
        let is_valid = |key: &Ed25519KeyPair, message: &[u8], signature: &[u8]| {
            CACHED_ED25519
                .verify_signature(key.public_key().as_ref(), message, signature)
                .is_ok()
        };
        let signature = key.sign(b"message");
        let signature = signature.as_ref();
        for _ in 0..2 {
            assert!(is_valid(&key, b"message", signature));
            assert!(!is_valid(&other_key, b"message", signature));
            assert!(!is_valid(&key, b"other message", signature));
            assert!(!is_valid(&key, b"message", &[0; 64]));
            assert!(!is_valid(&key, b"messag", &[b"e", signature].concat()));
        }
    }
}
