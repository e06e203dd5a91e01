//! Enrolment and renewal on files. A party's directory holds its keys and its certificates.
//!
//! Renewal keeps the keys and replaces only the certificate file, in one rename.

use crate::{CertificateBundle, PkiError, PrivateKeys, SigningRequest};
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, fchown};
use std::path::Path;
use zeroize::Zeroizing;

pub const KEY_FILE_NAME: &str = "key.pem";
pub const CERTIFICATE_FILE_NAME: &str = "certificates.pem";

/// Returns a signing request for the keys in `directory`, and generates them if there are none.
pub fn create_signing_request(directory: &Path) -> Result<SigningRequest, PkiError> {
    if !has_file(directory, KEY_FILE_NAME)? {
        save_keys(directory, &PrivateKeys::generate()?)?;
    }
    load_keys(directory)?.create_signing_request()
}

/// Stores the answer to a signing request. A renewal must keep the cluster and the subject.
pub fn install_certificates(directory: &Path, bundle: &CertificateBundle) -> Result<(), PkiError> {
    bundle.verify_keys(&load_keys(directory)?)?;
    if has_file(directory, CERTIFICATE_FILE_NAME)? {
        let current = load_certificates(directory)?;
        let cluster = bundle.get_trust_anchor().get_cluster_id();
        current.get_trust_anchor().check_cluster_id(cluster)?;
        let (expected, actual) = (current.get_subject(), bundle.get_subject());
        if expected != actual {
            return Err(PkiError::new_wrong_subject(expected, actual));
        }
    }
    write_file(directory, CERTIFICATE_FILE_NAME, &bundle.to_pem(), true)
}

/// Reads the certificates in `directory`, expired or not.
pub fn load_certificates(directory: &Path) -> Result<CertificateBundle, PkiError> {
    let path = directory.join(CERTIFICATE_FILE_NAME);
    parse_file(&path, CertificateBundle::from_pem)
}

pub(crate) fn load_party<T>(
    directory: &Path,
    construct: fn(PrivateKeys, CertificateBundle) -> Result<T, PkiError>,
) -> Result<T, PkiError> {
    let keys = load_keys(directory)?;
    parse_file(&directory.join(CERTIFICATE_FILE_NAME), |text| {
        construct(keys, CertificateBundle::from_pem(text)?)
    })
}

pub(crate) fn save_party(
    directory: &Path,
    keys: &PrivateKeys,
    bundle: &CertificateBundle,
) -> Result<(), PkiError> {
    save_keys(directory, keys)?;
    write_file(directory, CERTIFICATE_FILE_NAME, &bundle.to_pem(), true)
}

fn load_keys(directory: &Path) -> Result<PrivateKeys, PkiError> {
    parse_file(&directory.join(KEY_FILE_NAME), PrivateKeys::from_pem)
}

fn save_keys(directory: &Path, keys: &PrivateKeys) -> Result<(), PkiError> {
    write_file(directory, KEY_FILE_NAME, &keys.to_pem(), false)
}

fn has_file(directory: &Path, name: &str) -> Result<bool, PkiError> {
    let path = directory.join(name);
    fs::exists(&path).map_err(|error| PkiError::Io { path, error })
}

fn parse_file<T>(
    path: &Path,
    parse_text: impl FnOnce(&str) -> Result<T, PkiError>,
) -> Result<T, PkiError> {
    let path = path.to_owned();
    match fs::read_to_string(&path).map(Zeroizing::new) {
        Ok(text) => parse_text(&text).map_err(|error| PkiError::File {
            path,
            error: error.into(),
        }),
        Err(error) => Err(PkiError::Io { path, error }),
    }
}

/// Writes a file with mode 0600, atomically and durably. A replaced file keeps its owner, so that a
/// service can still read a certificate that root has renewed.
fn write_file(directory: &Path, name: &str, text: &str, may_replace: bool) -> Result<(), PkiError> {
    let path = directory.join(name);
    let write_and_rename = || -> io::Result<()> {
        (DirBuilder::new().recursive(true).mode(0o700)).create(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        if let Ok(existing) = fs::metadata(&path) {
            fchown(&file, Some(existing.uid()), None)?;
        }
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        if may_replace {
            file.persist(&path)?;
        } else {
            file.persist_noclobber(&path)?;
        }
        File::open(directory)?.sync_all()
    };
    write_and_rename().map_err(|error| PkiError::Io { path, error })
}
