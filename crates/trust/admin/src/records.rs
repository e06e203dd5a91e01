//! The Trust's own list of the parties that it has certified and the slots that it has granted.
//!
//! The catalog is not trusted to prevent a second slot for an operator, so this list does.

use crate::{DeploymentError, Records};
use coravel_pki::SigningRequest;
use coravel_types::{HospitalId, OperatorId, PublicKey, SLOT_COUNT, Slot};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const MAX_NAME_LENGTH: usize = 63;
const HASHED_OPERATOR_ID_COUNT: u32 = 100_000_000;

/// What the catalog lists for an operator's name: its ID, and the slot of its verified grant.
pub(crate) type ListedOperator = (OperatorId, Option<Slot>);

/// A party's request to be certified under `name`.
pub struct Enrolment<'a> {
    pub name: &'a str,
    pub request: &'a SigningRequest,
    /// Accepts a key that differs from the one that `name` enrolled with.
    pub allow_new_key: bool,
}

impl<'a> Enrolment<'a> {
    pub fn new(name: &'a str, request: &'a SigningRequest) -> Self {
        Self {
            name,
            request,
            allow_new_key: false,
        }
    }

    fn compute_request_digest(&self) -> String {
        let request: String = self.request.to_pem().split_whitespace().collect();
        blake3::hash(request.as_bytes()).to_string()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TrustRecords {
    #[serde(default)]
    operators: Vec<PartyRecord>,
    #[serde(default)]
    hospitals: Vec<PartyRecord>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PartyRecord {
    id: u32,
    name: String,
    /// Identifies the key: Ed25519 signing requests for one key are identical.
    request_digest: String,
    slot: Option<Slot>,
    /// Earlier keys are kept, because their certificates stay valid.
    #[serde(default)]
    public_keys: BTreeSet<PublicKey>,
}

/// Restricts names to characters that are safe in file names, logs and terminals.
pub fn check_party_name(name: &str) -> Result<(), DeploymentError> {
    let is_valid = name.len() <= MAX_NAME_LENGTH
        && name.starts_with(|first: char| first.is_ascii_alphabetic())
        && name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    let name = name.to_owned();
    is_valid
        .then_some(())
        .ok_or(DeploymentError::InvalidName { name })
}

impl Records for TrustRecords {
    /// Version 1 lacks `public_keys`, and is rewritten by the next change.
    const FORMAT_VERSION: u32 = 2;
}

impl TrustRecords {
    /// `slot` must be vacant or the operator's own. `listed` supplies what outdated records lack.
    pub fn enrol_operator(
        &mut self,
        enrolment: &Enrolment,
        slot: Option<Slot>,
        listed: Option<ListedOperator>,
    ) -> Result<OperatorId, DeploymentError> {
        self.check_key_is_unused("operator", enrolment)?;
        let preferred_id = listed
            .map(|(id, _)| id.0)
            .or(slot.map(|slot| u8::from(slot).into()));
        let new_id = self.choose_operator_id(enrolment, preferred_id);
        let id = OperatorId(enrol_party(&mut self.operators, enrolment, new_id)?);
        self.adopt_listing(enrolment.name, listed)?;
        if let Some(slot) = slot {
            self.bind_vacant_slot(enrolment.name, slot)?;
        }
        Ok(id)
    }

    /// Returns `preferred_id` if it is unused, or else an ID from a hash of the key. With consecutive
    /// IDs, outdated records would give a forgotten operator's certificate a new operator's slot.
    fn choose_operator_id(&self, enrolment: &Enrolment, preferred_id: Option<u32>) -> u32 {
        let mut hash = [0; 4];
        let digest = enrolment.compute_request_digest();
        blake3::Hasher::new()
            .update(digest.as_bytes())
            .finalize_xof()
            .fill(&mut hash);
        let first_id = SLOT_COUNT as u32 + u32::from_be_bytes(hash) % HASHED_OPERATOR_ID_COUNT;
        let mut ids = preferred_id.into_iter().chain(first_id..);
        ids.find(|&id| self.operators.iter().all(|party| party.id != id))
            .expect("the records have fewer operators than IDs")
    }

    /// Records the slot of `listed`. Fails if operator `name` has another ID or slot in the records.
    pub fn adopt_listing(
        &mut self,
        name: &str,
        listed: Option<ListedOperator>,
    ) -> Result<(), DeploymentError> {
        match (self.find_operator(name), listed) {
            (Ok((id, _)), Some((listed_id, _))) if id != listed_id => {
                let name = name.to_owned();
                Err(DeploymentError::OutdatedRecords { name })
            }
            (Ok(_), Some((_, Some(slot)))) => self.bind_slot(name, slot),
            _ => Ok(()),
        }
    }

    pub fn enrol_hospital(&mut self, enrolment: &Enrolment) -> Result<HospitalId, DeploymentError> {
        self.check_key_is_unused("hospital", enrolment)?;
        let new_id = self.choose_hospital_id(enrolment.name)?;
        let id = u16::try_from(enrol_party(&mut self.hospitals, enrolment, new_id)?);
        id.map(HospitalId)
            .map_err(|_| DeploymentError::TooManyHospitals)
    }

    /// Fails if a party other than the `kind` of `enrolment.name` has ever enrolled the key.
    fn check_key_is_unused(
        &self,
        kind: &str,
        enrolment: &Enrolment,
    ) -> Result<(), DeploymentError> {
        let (key, digest) = (
            enrolment.request.get_public_key()?,
            enrolment.compute_request_digest(),
        );
        for (party_kind, parties) in [("operator", &self.operators), ("hospital", &self.hospitals)]
        {
            for party in parties {
                let has_key = party.public_keys.contains(&key) || party.request_digest == digest;
                if has_key && (party_kind, party.name.as_str()) != (kind, enrolment.name) {
                    let (kind, name) = (party_kind, party.name.clone());
                    return Err(DeploymentError::KeyInUse { kind, name });
                }
            }
        }
        Ok(())
    }

    /// Returns the first unused ID from a hash of `name`. With consecutive IDs, records restored
    /// from an outdated copy would give a new hospital the ID, and the data, of a forgotten one.
    fn choose_hospital_id(&self, name: &str) -> Result<u32, DeploymentError> {
        let [high, low, ..] = *blake3::hash(name.as_bytes()).as_bytes();
        let first_id = u16::from_be_bytes([high, low]);
        let mut ids = (0..=u16::MAX).map(|offset| u32::from(first_id.wrapping_add(offset)));
        ids.find(|&id| self.hospitals.iter().all(|party| party.id != id))
            .ok_or(DeploymentError::TooManyHospitals)
    }

    /// `name` may also be the hospital's number.
    pub fn find_hospital(&self, name: &str) -> Result<HospitalId, DeploymentError> {
        let numbered = self
            .hospitals
            .iter()
            .find(|hospital| name.parse() == Ok(hospital.id));
        let name = numbered.map_or(name, |party| &party.name);
        let id = self.hospitals[find_party(&self.hospitals, "hospital", name)?].id;
        id.try_into()
            .map(HospitalId)
            .map_err(|_| DeploymentError::TooManyHospitals)
    }

    pub fn list_hospital_names(&self) -> BTreeMap<HospitalId, String> {
        let names = self
            .hospitals
            .iter()
            .filter_map(|party| Some((HospitalId(party.id.try_into().ok()?), party.name.clone())));
        names.collect()
    }

    /// Returns the operator's ID and the slot that it was granted.
    pub fn find_operator(&self, name: &str) -> Result<(OperatorId, Option<Slot>), DeploymentError> {
        let record = &self.operators[find_party(&self.operators, "operator", name)?];
        Ok((OperatorId(record.id), record.slot))
    }

    /// Binds the first operator of `slot`. Repeating a binding succeeds.
    pub fn bind_vacant_slot(&mut self, name: &str, slot: Slot) -> Result<(), DeploymentError> {
        let mut holders = self
            .operators
            .iter()
            .filter(|operator| operator.slot == Some(slot));
        match holders.clone().next_back() {
            Some(holder) if holders.all(|holder| holder.name != name) => {
                let holder = holder.name.clone();
                Err(DeploymentError::SlotTaken { slot, holder })
            }
            _ => self.bind_slot(name, slot),
        }
    }

    /// Repeating a binding succeeds.
    pub fn bind_slot(&mut self, name: &str, slot: Slot) -> Result<(), DeploymentError> {
        let index = find_party(&self.operators, "operator", name)?;
        match *self.operators[index].slot.get_or_insert(slot) {
            bound_slot if bound_slot == slot => Ok(()),
            slot => Err(DeploymentError::SecondSlot {
                name: name.to_owned(),
                slot,
            }),
        }
    }
}

fn find_party(
    parties: &[PartyRecord],
    kind: &'static str,
    name: &str,
) -> Result<usize, DeploymentError> {
    let index = parties.iter().position(|party| party.name == name);
    let name = name.to_owned();
    index.ok_or(DeploymentError::UnknownParty { kind, name })
}

fn enrol_party(
    parties: &mut Vec<PartyRecord>,
    enrolment: &Enrolment,
    new_id: u32,
) -> Result<u32, DeploymentError> {
    check_party_name(enrolment.name)?;
    let name = enrolment.name.to_owned();
    let request_digest = enrolment.compute_request_digest();
    let public_key = enrolment.request.get_public_key()?;
    if let Some(party) = parties.iter_mut().find(|party| party.name == name) {
        // A digest from before release 0.10 also covers the text around the request.
        let is_same_key =
            party.request_digest == request_digest || party.public_keys.iter().eq([&public_key]);
        if !is_same_key && !enrolment.allow_new_key {
            return Err(DeploymentError::KeyChanged { name });
        }
        party.request_digest = request_digest;
        party.public_keys.insert(public_key);
        return Ok(party.id);
    }
    parties.push(PartyRecord {
        id: new_id,
        name,
        request_digest,
        slot: None,
        public_keys: [public_key].into(),
    });
    Ok(new_id)
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_pki::PrivateKeys;

    fn enrol_operator(
        records: &mut TrustRecords,
        name: &str,
        keys: &PrivateKeys,
    ) -> Result<OperatorId, DeploymentError> {
        let request = keys.create_signing_request().unwrap();
        records.enrol_operator(&Enrolment::new(name, &request), None, None)
    }

    #[test]
    fn operator_never_gets_a_second_slot() {
        let mut records = TrustRecords::default();
        for name in ["a", "b"] {
            enrol_operator(&mut records, name, &PrivateKeys::generate().unwrap()).unwrap();
        }
        let [slot0, slot1, ..] = Slot::ALL;
        records.bind_vacant_slot("a", slot0).unwrap();
        records.bind_vacant_slot("a", slot0).unwrap();
        let result = records.bind_vacant_slot("b", slot0);
        assert!(matches!(result, Err(DeploymentError::SlotTaken { .. })));
        records.bind_slot("b", slot0).unwrap();
        for name in ["a", "b"] {
            let result = records.bind_slot(name, slot1);
            assert!(matches!(result, Err(DeploymentError::SecondSlot { .. })));
        }
    }

    #[test]
    fn outdated_records_do_not_reuse_a_hospital_id() {
        let enrol_hospital = |records: &mut TrustRecords, name| {
            let keys = PrivateKeys::generate().unwrap();
            let request = keys.create_signing_request().unwrap();
            records
                .enrol_hospital(&Enrolment::new(name, &request))
                .unwrap()
        };
        let forgotten_id = enrol_hospital(&mut TrustRecords::default(), "a");
        let mut outdated = TrustRecords::default();
        assert_ne!(enrol_hospital(&mut outdated, "b"), forgotten_id);
        assert_eq!(enrol_hospital(&mut outdated, "a"), forgotten_id);
        outdated.hospitals[1].name = "same-hash".into();
        assert_ne!(enrol_hospital(&mut outdated, "a"), forgotten_id);
    }

    #[test]
    fn outdated_records_do_not_reuse_an_operator_id() {
        let [keys, other_keys] = [(); 2].map(|()| PrivateKeys::generate().unwrap());
        let enrol = |keys| enrol_operator(&mut TrustRecords::default(), "standby", keys).unwrap();
        assert_ne!(enrol(&keys), enrol(&other_keys));
        assert_eq!(enrol(&keys), enrol(&keys));
    }

    #[test]
    fn key_is_enrolled_under_one_name() {
        let mut records = TrustRecords::default();
        let [old_request, request] = [(); 2].map(|()| {
            let keys = PrivateKeys::generate().unwrap();
            keys.create_signing_request().unwrap()
        });
        let assert_refused = |records: &mut TrustRecords, request| {
            for result in [
                records
                    .enrol_operator(&Enrolment::new("b", request), None, None)
                    .map(drop),
                records
                    .enrol_hospital(&Enrolment::new("a", request))
                    .map(drop),
            ] {
                assert!(matches!(result, Err(DeploymentError::KeyInUse { .. })));
            }
        };
        for request in [&old_request, &request] {
            let enrolment = Enrolment {
                allow_new_key: true,
                ..Enrolment::new("a", request)
            };
            records.enrol_operator(&enrolment, None, None).unwrap();
        }
        let mut records: TrustRecords =
            toml::from_str(&toml::to_string(&records).unwrap()).unwrap();
        assert_refused(&mut records, &old_request);
        // A record of format version 1 has only the digest.
        records.operators[0].public_keys.clear();
        assert_refused(&mut records, &request);
    }

    #[test]
    fn text_around_a_request_does_not_change_its_key() {
        let mut records = TrustRecords::default();
        let request = PrivateKeys::generate().unwrap().create_signing_request();
        let request = request.unwrap();
        let text = format!("Our request:\r\n{}Regards\r\n", request.to_pem());
        let mailed_request = SigningRequest::from_pem(&text).unwrap();
        assert_eq!(mailed_request.to_pem(), request.to_pem());
        let id = records.enrol_hospital(&Enrolment::new("a", &mailed_request));
        records.hospitals[0].request_digest = "of the whole text".into();
        let renewed_id = records.enrol_hospital(&Enrolment::new("a", &request));
        assert_eq!(renewed_id.unwrap(), id.unwrap());
    }

    #[test]
    fn name_is_renewed_only_for_its_key() {
        let mut records = TrustRecords::default();
        let [keys, other_keys] = [(); 2].map(|()| PrivateKeys::generate().unwrap());
        let id = enrol_operator(&mut records, "a", &keys).unwrap();
        assert_eq!(enrol_operator(&mut records, "a", &keys).unwrap(), id);
        let result = enrol_operator(&mut records, "a", &other_keys);
        assert!(matches!(result, Err(DeploymentError::KeyChanged { .. })));
        for name in ["", "../a", "a b", "a\u{1b}[2J", "-a"] {
            let result = enrol_operator(&mut records, name, &other_keys);
            assert!(matches!(result, Err(DeploymentError::InvalidName { .. })));
        }
    }
}
