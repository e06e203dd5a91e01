//! The Trust's root directory: the root key, and the records of what it has signed.

use crate::records::{ListedOperator, TrustRecords};
use crate::{AdminConfig, CatalogAddresses, DeploymentError, Enrolment};
use crate::{RecordFile, write_private_file};
use coravel_pki::{
    Authority, CertificateBundle, ClusterPurpose, Subject, directory, find_operator_keys,
};
use coravel_pki::{DEFAULT_INTERMEDIATE_VALIDITY, DEFAULT_LEAF_VALIDITY};
use coravel_types::{ClusterMap, HospitalId, Identity, OperatorId, Slot, SlotGrant};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

const ROOT_DIRECTORY_NAME: &str = "root";
const ADMIN_DIRECTORY_NAME: &str = "admin";
const RECORDS_NAME: &str = "records";

/// Creates `root/`, `admin/` and `admin.toml` in `directory`. Returns the path of `admin.toml`.
pub fn initialize_trust(
    directory: &Path,
    catalog_addresses: CatalogAddresses,
    purpose: ClusterPurpose,
) -> Result<PathBuf, DeploymentError> {
    let root_directory = directory.join(ROOT_DIRECTORY_NAME);
    let admin_directory = directory.join(ADMIN_DIRECTORY_NAME);
    let config_path = directory.join("admin.toml");
    if root_directory.exists() || admin_directory.exists() || config_path.exists() {
        let path = directory.to_owned();
        return Err(DeploymentError::TrustExists { path });
    }
    let root = Authority::generate_root_for(purpose)?;
    root.save(&root_directory)?;
    RecordFile::<TrustRecords>::new(&root_directory, RECORDS_NAME).create_files()?;
    issue_into_directory(
        &root,
        Identity::Admin,
        DEFAULT_LEAF_VALIDITY,
        &admin_directory,
    )?;
    let config = AdminConfig {
        credentials_dir: ADMIN_DIRECTORY_NAME.into(),
        root_dir: Some(ROOT_DIRECTORY_NAME.into()),
        catalog_addresses,
    };
    let text = toml::to_string(&config).expect("the configuration is representable in TOML");
    write_private_file(&config_path, text)?;
    Ok(config_path)
}

/// Certifies the keys in `directory` as `identity`. Generates keys if there are none, and
/// otherwise renews their certificate.
pub fn issue_into_directory(
    authority: &Authority,
    identity: Identity,
    validity: Duration,
    directory: &Path,
) -> Result<(), DeploymentError> {
    let request = directory::create_signing_request(directory)?;
    let bundle = authority.issue_certificate(&request, identity.into(), validity)?;
    Ok(directory::install_certificates(directory, &bundle)?)
}

/// Signs with the root key. A signature is returned only after its record is durable.
pub struct Trust {
    root: Authority,
    records: RecordFile<TrustRecords>,
}

impl Trust {
    pub fn open(config: &AdminConfig) -> Result<Self, DeploymentError> {
        let directory = config.root_dir.clone().ok_or(DeploymentError::NoRootKey)?;
        let root = Authority::load(&directory)?;
        let records = RecordFile::new(&directory, RECORDS_NAME);
        Ok(Self { root, records })
    }

    pub fn get_root(&self) -> &Authority {
        &self.root
    }

    /// Certifies an operator, or renews its certificate. `slot` must be vacant or its own.
    pub fn enrol_operator(
        &self,
        enrolment: &Enrolment,
        slot: Option<Slot>,
        map: &ClusterMap,
    ) -> Result<CertificateBundle, DeploymentError> {
        let listed = self.find_listed_operator(map, enrolment.name);
        let key = enrolment.request.get_public_key()?;
        let has_unknown_key =
            listed.is_some_and(|(id, _)| !find_operator_keys(map).contains(&(key, id)));
        let operator = self.records.update_records(|records| {
            // Outdated records have no key to compare, and the listed ID may hold a slot.
            if has_unknown_key
                && !enrolment.allow_new_key
                && records.find_operator(enrolment.name).is_err()
            {
                let name = enrolment.name.to_owned();
                return Err(DeploymentError::UnknownKey { name });
            }
            let operator = records.enrol_operator(enrolment, slot, listed)?;
            match map.membership.operators.get(&operator) {
                Some(other) if other.name != enrolment.name => {
                    let name = other.name.clone();
                    Err(DeploymentError::OutdatedRecords { name })
                }
                _ => Ok(operator),
            }
        })?;
        self.certify_party(enrolment, Subject::Operator(operator))
    }

    /// Certifies a hospital, or renews its certificate.
    pub fn enrol_hospital(
        &self,
        enrolment: &Enrolment,
    ) -> Result<CertificateBundle, DeploymentError> {
        let hospital = self
            .records
            .update_records(|records| records.enrol_hospital(enrolment))?;
        self.certify_party(enrolment, Subject::Hospital(hospital))
    }

    /// Binds operator `name` to `slot` for life, unless it is bound to another.
    pub fn grant_slot(&self, name: &str, slot: Slot) -> Result<SlotGrant, DeploymentError> {
        let (operator, _) = self.records.update_records(|records| {
            records.bind_slot(name, slot)?;
            records.find_operator(name)
        })?;
        Ok(self.root.sign_slot_grant(operator, slot)?)
    }

    /// Returns the operator's ID and the slot that it was granted.
    pub fn find_operator(&self, name: &str) -> Result<(OperatorId, Option<Slot>), DeploymentError> {
        self.records.read_records()?.find_operator(name)
    }

    /// Like `find_operator`, and takes from `map` a grant that outdated records lack.
    pub fn reconcile_operator(
        &self,
        name: &str,
        map: &ClusterMap,
    ) -> Result<(OperatorId, Option<Slot>), DeploymentError> {
        let listed = self.find_listed_operator(map, name);
        self.records
            .update_records(|records| records.adopt_listing(name, listed))?;
        listed
            .filter(|(_, slot)| slot.is_some())
            .map_or_else(|| self.find_operator(name), Ok)
    }

    fn find_listed_operator(&self, map: &ClusterMap, name: &str) -> Option<ListedOperator> {
        let (&id, record) = map
            .membership
            .operators
            .iter()
            .find(|(_, record)| record.name == name)?;
        let anchor = self.root.get_trust_anchor();
        let grant = record
            .grant
            .as_ref()
            .filter(|grant| grant.operator == id && anchor.verify_slot_grant(grant).is_ok());
        Some((id, grant.map(|grant| grant.slot)))
    }

    pub fn find_hospital(&self, name: &str) -> Result<HospitalId, DeploymentError> {
        self.records.read_records()?.find_hospital(name)
    }

    pub fn list_hospital_names(&self) -> Result<BTreeMap<HospitalId, String>, DeploymentError> {
        Ok(self.records.read_records()?.list_hospital_names())
    }

    fn certify_party(
        &self,
        enrolment: &Enrolment,
        subject: Subject,
    ) -> Result<CertificateBundle, DeploymentError> {
        let validity = DEFAULT_INTERMEDIATE_VALIDITY;
        Ok(self
            .root
            .issue_certificate(enrolment.request, subject, validity)?)
    }
}
