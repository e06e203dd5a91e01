//! Forged chains, grants and files. Forgeries use real keys and skip only the issuer's own checks.

use crate::certificate::{YEAR, build_parameters, encode_mask_key};
use crate::directory::{self, CERTIFICATE_FILE_NAME, KEY_FILE_NAME};
use crate::*;
use bytes::Bytes;
use coravel_fuzzing::generate_mutants;
use coravel_types::{CertificateChain, ClusterId, Identity, MaskPublicKey, OperatorId, Slot};
use rcgen::{CertificateParams, Issuer};
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, SystemTime};

const HOUR: Duration = Duration::from_secs(3600);

fn parse_subject(text: &str) -> Subject {
    text.parse().unwrap()
}

/// The holder of a certificate, who signs whatever it is asked to.
struct Forger {
    keys: PrivateKeys,
    certificate: Bytes,
    chain: CertificateChain,
}

impl Forger {
    /// Returns a new cluster's root.
    fn generate_root() -> (Self, TrustAnchor) {
        let keys = PrivateKeys::generate().unwrap();
        let parameters = build_parameters(Subject::Root, YEAR).unwrap();
        let certificate = parameters.self_signed(&*keys.signing_key).unwrap();
        let certificate = Bytes::copy_from_slice(certificate.der());
        let anchor = TrustAnchor::from_der(certificate.clone()).unwrap();
        let chain = CertificateChain::default();
        (
            Self {
                keys,
                certificate,
                chain,
            },
            anchor,
        )
    }

    fn sign_subject(&self, subject: &str) -> Self {
        self.sign_modified(subject, |_| {})
    }

    fn sign_modified(&self, subject: &str, modify: fn(&mut CertificateParams)) -> Self {
        let keys = PrivateKeys::generate().unwrap();
        let mut parameters = build_parameters(parse_subject(subject), YEAR).unwrap();
        let mask_key = encode_mask_key(keys.mask_secret.get_public_key());
        parameters.subject_alt_names = vec![mask_key.unwrap()];
        modify(&mut parameters);
        let issuer =
            Issuer::from_ca_cert_der(&self.certificate[..].into(), &*self.keys.signing_key);
        let certificate = parameters.signed_by(&*keys.signing_key, &issuer.unwrap());
        let certificate = Bytes::copy_from_slice(certificate.unwrap().der());
        let mut chain = self.chain.clone();
        chain.0.insert(0, certificate.clone());
        Self {
            keys,
            certificate,
            chain,
        }
    }

    fn is_accepted(&self, anchor: &TrustAnchor) -> bool {
        anchor.verify_chain(&self.chain, SystemTime::now()).is_ok()
    }
}

#[test]
fn only_the_designated_issuer_certifies_each_leaf() {
    let (root, anchor) = Forger::generate_root();
    let valid_paths: [&[&str]; 6] = [
        &["admin"],
        &["catalog 1"],
        &["operator 1", "node 1.0"],
        &["operator 2", "node 2.0"],
        &["hospital 1", "gateway 1.0"],
        &["hospital 2", "gateway 2.0"],
    ];
    let subjects = [&["root"], &valid_paths.concat()[..]].concat();
    for first in &subjects {
        let first_holder = root.sign_subject(first);
        assert_eq!(
            first_holder.is_accepted(&anchor),
            valid_paths.contains(&&[*first][..]),
            "{first}"
        );
        for second in &subjects {
            let second_holder = first_holder.sign_subject(second);
            let expected = valid_paths.contains(&&[*first, *second][..]);
            assert_eq!(
                second_holder.is_accepted(&anchor),
                expected,
                "{first} -> {second}"
            );
        }
    }
}

#[test]
fn operator_cannot_create_an_issuer() {
    let (root, anchor) = Forger::generate_root();
    let operator = root.sign_subject("operator 1");
    for (issuer, leaf) in [
        ("operator 2", "node 2.0"),
        ("root", "admin"),
        ("node 1.0", "node 1.1"),
    ] {
        let mut holder = operator.sign_subject(issuer).sign_subject(leaf);
        let complete_chain = holder.chain.0.clone();
        for indexes in [&[0, 1, 2][..], &[0, 1], &[0, 2], &[0]] {
            holder.chain.0 = indexes
                .iter()
                .map(|&index| complete_chain[index].clone())
                .collect();
            assert!(
                !holder.is_accepted(&anchor),
                "{issuer} -> {leaf}, {indexes:?}"
            );
        }
    }
}

#[test]
fn certificate_beside_the_signing_path_confers_nothing() {
    let (root, anchor) = Forger::generate_root();
    let other_operator = root.sign_subject("operator 2").certificate;
    for issuer in [&root.sign_subject("operator 1"), &root] {
        let mut holder = issuer.sign_subject("node 2.0");
        holder.chain.0 = vec![holder.certificate.clone(), other_operator.clone()];
        assert!(!holder.is_accepted(&anchor));
    }
}

#[test]
fn foreign_modified_and_incomplete_certificates_are_refused() {
    let (root, anchor) = Forger::generate_root();
    let operator = root.sign_subject("operator 1");
    let keyless = operator.sign_modified("node 1.0", |parameters| {
        parameters.subject_alt_names.clear()
    });
    assert!(!keyless.is_accepted(&anchor));
    assert!(
        anchor
            .verify_node_chain(&root.sign_subject("admin").chain)
            .is_err()
    );
    assert!(
        anchor
            .verify_node_chain(&CertificateChain::default())
            .is_err()
    );
    let mut node = operator.sign_subject("node 1.0");
    assert!(node.is_accepted(&anchor) && !node.is_accepted(&Forger::generate_root().1));
    for index in 0..node.certificate.len() {
        let mut modified = node.certificate.to_vec();
        modified[index] ^= 1;
        node.chain.0[0] = modified.into();
        assert!(!node.is_accepted(&anchor), "index={index}");
    }
}

#[test]
fn validity_tolerates_a_slow_clock_and_then_ends() {
    let cluster = TestCluster::new();
    let credentials = cluster.issue_credentials(Identity::Admin);
    let (now, expiry) = (SystemTime::now(), credentials.get_expiry());
    for (time, expected) in [
        (now - 25 * HOUR, false),
        (now - 23 * HOUR, true),
        (expiry, true),
        (expiry + HOUR, false),
    ] {
        let result = cluster
            .get_trust_anchor()
            .verify_chain(&credentials.get_chain(), time);
        assert_eq!(result.is_ok(), expected, "{result:?}");
    }
}

#[test]
fn authority_refuses_subjects_and_grants_outside_its_scope() {
    let operator = TestCluster::new().get_authority(parse_subject("operator 1"));
    let request = PrivateKeys::generate()
        .unwrap()
        .create_signing_request()
        .unwrap();
    for subject in [
        "root",
        "admin",
        "catalog 0",
        "operator 1",
        "gateway 1.0",
        "node 2.0",
    ] {
        let result = operator.issue_certificate(&request, parse_subject(subject), YEAR);
        assert!(
            matches!(result, Err(PkiError::WrongIssuer { .. })),
            "{subject}"
        );
    }
    assert!(
        operator
            .sign_slot_grant(OperatorId(1), Slot::ALL[0])
            .is_err()
    );
    let result = operator.issue_certificate(&request, parse_subject("node 1.0"), Duration::MAX);
    assert!(matches!(result, Err(PkiError::InvalidValidity(_))));
    for text in [
        "node 01.0",
        "node 1 0",
        "node 1.+0",
        "admin 1",
        "hospital 65536",
        "",
    ] {
        assert!(text.parse::<Subject>().is_err(), "{text}");
    }
}

#[test]
fn slot_grant_binds_every_field() {
    let cluster = TestCluster::new();
    let anchor = cluster.get_trust_anchor();
    let grant = cluster.sign_slot_grant(OperatorId(1), Slot::ALL[2]);
    anchor.verify_slot_grant(&grant).unwrap();
    let mut forgeries = [(); 4].map(|()| grant.clone());
    forgeries[0].cluster = ClusterId([0; 16]);
    forgeries[1].operator = OperatorId(2);
    forgeries[2].slot = Slot::ALL[3];
    forgeries[3].signature = TestCluster::new()
        .sign_slot_grant(grant.operator, grant.slot)
        .signature;
    for forgery in forgeries {
        assert!(anchor.verify_slot_grant(&forgery).is_err(), "{forgery:?}");
    }
}

#[test]
fn mask_keys_agree_and_low_order_points_are_refused() {
    let [first, second] = [(); 2].map(|()| PrivateKeys::generate().unwrap().mask_secret);
    assert_eq!(
        first
            .compute_shared_secret(&second.get_public_key())
            .unwrap(),
        second
            .compute_shared_secret(&first.get_public_key())
            .unwrap()
    );
    for coordinate in [0, 1] {
        let mut point = [0; 32];
        point[0] = coordinate;
        let result = first.compute_shared_secret(&MaskPublicKey(point));
        assert!(matches!(result, Err(PkiError::LowOrderMaskKey)));
    }
}

/// Passes the request and the answer as PEM text, as separate machines do.
fn enrol_party(issuer: &Authority, path: &std::path::Path, subject: &str) -> Result<(), PkiError> {
    let request = SigningRequest::from_pem(&directory::create_signing_request(path)?.to_pem())?;
    let bundle = issuer.issue_certificate(&request, parse_subject(subject), YEAR)?;
    directory::install_certificates(path, &CertificateBundle::from_pem(&bundle.to_pem())?)
}

#[test]
fn enrolment_and_renewal_keep_the_keys_in_their_directory() {
    let temporary = tempfile::tempdir().unwrap();
    let [root_path, operator_path, node_path] =
        ["root", "operator", "node"].map(|name| temporary.path().join(name));
    Authority::generate_root()
        .unwrap()
        .save(&root_path)
        .unwrap();
    assert!(
        Authority::generate_root()
            .unwrap()
            .save(&root_path)
            .is_err()
    );
    let root = Authority::load(&root_path).unwrap();
    let [original, renewed] = [(); 2].map(|()| {
        enrol_party(&root, &operator_path, "operator 1").unwrap();
        enrol_party(
            &Authority::load(&operator_path).unwrap(),
            &node_path,
            "node 1.7",
        )
        .unwrap();
        Credentials::load(&node_path).unwrap()
    });
    assert_ne!(original.get_chain(), renewed.get_chain());
    let mask_key = renewed.get_mask_secret().unwrap().get_public_key();
    for credentials in [original, renewed] {
        let (node, actual) = root
            .get_trust_anchor()
            .verify_node_chain(&credentials.get_chain())
            .unwrap();
        assert_eq!((node.index, actual), (7, mask_key));
    }
    let permissions = std::fs::metadata(node_path.join(KEY_FILE_NAME))
        .unwrap()
        .permissions();
    assert_eq!(permissions.mode() & 0o777, 0o600);
    assert!(Authority::load(&node_path).is_err() && Credentials::load(&operator_path).is_err());
}

#[test]
fn wrong_certificates_are_not_installed() {
    let temporary = tempfile::tempdir().unwrap();
    let (path, root) = (temporary.path(), Authority::generate_root().unwrap());
    enrol_party(&root, path, "catalog 1").unwrap();
    let expected = Credentials::load(path).unwrap().get_chain();
    let result = enrol_party(&root, path, "catalog 2");
    assert!(matches!(result, Err(PkiError::WrongSubject { .. })));
    let result = enrol_party(&Authority::generate_root().unwrap(), path, "catalog 1");
    assert!(matches!(result, Err(PkiError::WrongCluster { .. })));
    let other_request = PrivateKeys::generate()
        .unwrap()
        .create_signing_request()
        .unwrap();
    let bundle = root.issue_certificate(&other_request, parse_subject("catalog 1"), YEAR);
    let result = directory::install_certificates(path, &bundle.unwrap());
    assert!(matches!(result, Err(PkiError::KeyMismatch(_))));
    assert_eq!(Credentials::load(path).unwrap().get_chain(), expected);

    std::fs::write(path.join(CERTIFICATE_FILE_NAME), "text").unwrap();
    let message = Credentials::load(path).unwrap_err().to_string();
    assert!(message.contains(CERTIFICATE_FILE_NAME), "{message}");
}

#[test]
fn fuzzed_chain_certifies_no_other_identity_or_mask_key() {
    let cluster = TestCluster::new();
    let identity = parse_subject("node 1.2").to_identity().unwrap();
    let (chain, anchor) = (
        cluster.issue_credentials(identity).get_chain(),
        cluster.get_trust_anchor(),
    );
    let expected = anchor.verify_node_chain(&chain).unwrap();
    for index in 0..chain.0.len() {
        for certificate in generate_mutants(&chain.0[index]) {
            let mut mutant = chain.clone();
            mutant.0[index] = certificate.into();
            // These two parse certificates whose signatures nothing has verified.
            find_chain_expiry(&mutant).ok();
            CertificateBundle::new(mutant.clone(), anchor.clone()).ok();
            if let Ok(certified) = anchor.verify_node_chain(&mutant) {
                assert_eq!(certified, expected);
            }
        }
    }
}

#[test]
fn fuzzed_request_has_the_original_keys_or_is_refused() {
    let request = PrivateKeys::generate()
        .unwrap()
        .create_signing_request()
        .unwrap();
    let block = pem::parse(request.to_pem()).unwrap();
    for mutant in generate_mutants(block.contents()) {
        let text = keys::encode_pem([(block.tag(), &mutant[..])]);
        if let Ok(parsed) = SigningRequest::from_pem(&text) {
            assert_eq!(
                (&parsed.public_key, parsed.mask_key),
                (&request.public_key, request.mask_key)
            );
        }
    }
}

#[test]
fn fuzzed_key_file_has_the_certified_keys_or_is_refused() {
    let identity = parse_subject("node 1.2").to_identity().unwrap();
    let original = TestCluster::new().issue_credentials(identity);
    let anchor = original.get_trust_anchor().clone();
    let bundle = CertificateBundle::new(original.get_chain(), anchor).unwrap();
    let get_mask_key = |credentials: &Credentials| {
        credentials
            .get_mask_secret()
            .map(MaskSecret::get_public_key)
    };
    for mutant in generate_mutants(original.get_private_keys().to_pem().as_bytes()) {
        let keys = PrivateKeys::from_pem(&String::from_utf8_lossy(&mutant));
        if let Ok(loaded) = keys.and_then(|keys| Credentials::new(keys, bundle.clone())) {
            assert_eq!(get_mask_key(&loaded), get_mask_key(&original));
        }
    }
}

#[test]
fn revocation_is_valid_only_for_its_target_and_cluster() {
    use coravel_types::{Revocation, SignedRevocation};
    let cluster = TestCluster::new();
    let anchor = cluster.get_trust_anchor();
    let admin_chain = cluster.issue_credentials(Identity::Admin).get_chain();
    let revocation = Revocation::Key(list_public_keys(&admin_chain).unwrap()[0]);
    let signed = cluster.sign_revocation(revocation);
    anchor.verify_revocation(&signed).unwrap();
    let other_target = SignedRevocation {
        revocation: Revocation::Operator(OperatorId(1)),
        ..signed
    };
    for invalid in [other_target, TestCluster::new().sign_revocation(revocation)] {
        assert!(anchor.verify_revocation(&invalid).is_err());
    }
    let operator = cluster.get_authority(Subject::Operator(OperatorId(1)));
    assert!(operator.sign_revocation(revocation).is_err());
    let root = cluster.get_authority(Subject::Root);
    assert!(
        root.sign_revocation(Revocation::Identity(Identity::Admin))
            .is_err()
    );
}

#[test]
fn statement_binds_its_domain_payload_and_signer() {
    let (cluster, other_cluster) = (TestCluster::new(), TestCluster::new());
    let identity = parse_subject("catalog 1").to_identity().unwrap();
    let [signer, renewed] = [(); 2].map(|()| cluster.issue_credentials(identity));
    let signature = signer.sign_statement("head", b"payload").unwrap();
    let verify_statement = |cluster: &TestCluster, domain, payload, holder: &Credentials| {
        let anchor = cluster.get_trust_anchor();
        anchor
            .verify_statement(domain, payload, &holder.get_chain(), &signature)
            .ok()
    };
    let results = [
        verify_statement(&cluster, "head", b"payload", &signer),
        verify_statement(&cluster, "epoch", b"payload", &signer),
        verify_statement(&cluster, "head", b"changed", &signer),
        verify_statement(&cluster, "head", b"payload", &renewed),
        verify_statement(&other_cluster, "head", b"payload", &signer),
    ];
    assert_eq!(results, [Some(identity), None, None, None, None]);
}

#[test]
fn statement_outlasts_its_certificate() {
    let (root, anchor) = Forger::generate_root();
    let signer = root.sign_modified("catalog 1", |parameters| {
        parameters.not_before = (SystemTime::now() - 2 * HOUR).into();
        parameters.not_after = (SystemTime::now() - HOUR).into();
    });
    assert!(!signer.is_accepted(&anchor));
    let message = crate::statement::encode_statement("head", b"payload");
    let signature = rcgen::SigningKey::sign(&*signer.keys.signing_key, &message).unwrap();
    let result = anchor.verify_statement("head", b"payload", &signer.chain, &signature);
    assert_eq!(result.ok(), parse_subject("catalog 1").to_identity().ok());
}
