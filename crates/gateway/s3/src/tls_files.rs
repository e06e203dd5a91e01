//! The HTTPS certificate and key files. Either can contain the key, so no error quotes them.

use crate::reload::create_file_error;
use crate::{GatewayError, TlsConfig};
use rustls::ServerConfig;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use std::path::Path;
use std::sync::Arc;
use zeroize::Zeroizing;

const MISSING_CERTIFICATE: &str =
    "it has no PEM block CERTIFICATE; convert a DER, PKCS#7 or PKCS#12 file to PEM";
const MISSING_KEY: &str = "it has no unencrypted PEM block PRIVATE KEY; decrypt an encrypted key, \
                           and convert a DER or PKCS#12 file to PEM";

/// Makes each PEM block start a line. The parser skips one that follows a byte order mark, or the
/// end of the previous block.
fn read_pem_text(path: &Path) -> Result<Zeroizing<String>, String> {
    let bytes = Zeroizing::new(std::fs::read(path).map_err(|error| error.to_string())?);
    let text = Zeroizing::new(encoding_rs::UTF_8.decode(&bytes).0.replace('\u{feff}', ""));
    Ok(text.replace("----------BEGIN", "-----\n-----BEGIN").into())
}

fn describe_pem_error(error: pem::Error) -> String {
    match error {
        pem::Error::Base64Decode(_) => "a PEM block is encrypted, or is not base64",
        _ => "a PEM block is truncated, or its BEGIN and END markers are not on lines of their own",
    }
    .to_owned()
}

fn read_certificate_chain(path: &Path) -> Result<Vec<CertificateDer<'static>>, String> {
    let text = read_pem_text(path)?;
    let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
    match chain.map_err(describe_pem_error)? {
        chain if chain.is_empty() => Err(MISSING_CERTIFICATE.to_owned()),
        chain => Ok(chain),
    }
}

fn read_private_key(path: &Path) -> Result<PrivateKeyDer<'static>, String> {
    PrivateKeyDer::from_pem_slice(read_pem_text(path)?.as_bytes()).map_err(|error| match error {
        pem::Error::NoItemsFound => MISSING_KEY.to_owned(),
        error => describe_pem_error(error),
    })
}

pub fn load_tls_config(files: &TlsConfig) -> Result<Arc<ServerConfig>, GatewayError> {
    let create_certificate_error =
        |reason| create_file_error("tls.certificate_file", &files.certificate_file, reason);
    let create_key_error =
        |reason| create_file_error("tls.private_key_file", &files.private_key_file, reason);
    let chain =
        read_certificate_chain(&files.certificate_file).map_err(create_certificate_error)?;
    let private_key = read_private_key(&files.private_key_file).map_err(create_key_error)?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .and_then(|builder| {
            builder
                .with_no_client_auth()
                .with_single_cert(chain, private_key)
        })
        .map_err(|error| match error {
            rustls::Error::InconsistentKeys(_) => create_certificate_error(format!(
                "its first certificate is not that of the key in {}",
                files.private_key_file.display()
            )),
            rustls::Error::InvalidCertificate(_) => create_certificate_error(error.to_string()),
            _ => create_key_error(error.to_string()),
        })?;
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(Arc::new(config))
}

#[test]
fn certificate_chain_loads_whole_or_not_at_all() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let (begin, end) = ("-----BEGIN CERTIFICATE-----", "-----END CERTIFICATE-----");
    let block = format!("{begin}\nAAAA\n\nAAAA\n{end}");
    for (text, expected_count) in [
        (format!("{block}{block}"), Some(2)),
        (format!("\u{feff}{block}\u{feff}{block}\n"), Some(2)),
        (format!("{block}\n{begin}\nAAAA\n"), None),
    ] {
        std::fs::write(&file, text).unwrap();
        let expected = expected_count.map(|count| vec![CertificateDer::from(vec![0; 6]); count]);
        assert_eq!(read_certificate_chain(file.path()).ok(), expected);
    }
}

#[test]
fn errors_do_not_depend_on_the_key() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let (begin, end) = ("-----BEGIN PRIVATE KEY-----", "-----END PRIVATE KEY-----");
    for template in [
        format!("{begin} SECRET {end}\n"),
        format!("{begin} SECRET\n{end}\n"),
        format!("{begin}\nSECRET!\n{end}\n"),
        "SECRET".to_owned(),
    ] {
        let [errors, other_errors] = ["AAAA", "BBBBBBBB"].map(|secret| {
            std::fs::write(&file, template.replace("SECRET", secret)).unwrap();
            let key_error = read_private_key(file.path()).unwrap_err();
            (key_error, read_certificate_chain(file.path()).unwrap_err())
        });
        assert_eq!(errors, other_errors);
    }
}
