//! Enrolment and renewal on files. A party's directory holds its keys and its certificates.
//!
//! Renewal keeps the keys and replaces only the certificate file, in one rename.

use crate::{CertificateBundle, PkiError, PrivateKeys, SigningRequest};
use coravel_runtime::private_file::{self as private_file, ExistingFile};
use std::fs;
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
    save_certificates(directory, bundle)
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
    save_certificates(directory, bundle)
}

fn load_keys(directory: &Path) -> Result<PrivateKeys, PkiError> {
    parse_file(&directory.join(KEY_FILE_NAME), PrivateKeys::from_pem)
}

fn save_keys(directory: &Path, keys: &PrivateKeys) -> Result<(), PkiError> {
    write_file(
        directory,
        KEY_FILE_NAME,
        &keys.to_pem(),
        ExistingFile::Refuse,
    )
}

fn save_certificates(directory: &Path, bundle: &CertificateBundle) -> Result<(), PkiError> {
    let text = bundle.to_pem();
    write_file(
        directory,
        CERTIFICATE_FILE_NAME,
        &text,
        ExistingFile::Replace,
    )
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

fn write_file(
    directory: &Path,
    name: &str,
    text: &str,
    existing_file: ExistingFile,
) -> Result<(), PkiError> {
    let path = directory.join(name);
    private_file::create_directory(directory)
        .and_then(|()| private_file::write_file(&path, text.as_bytes(), existing_file))
        .map_err(|error| PkiError::Io { path, error })
}
