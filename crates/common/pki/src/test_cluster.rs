//! In-memory issuing for tests. Every function panics on failure.

use crate::{Authority, Credentials, Subject, TrustAnchor};
use coravel_types::{Identity, OperatorId, Revocation, SignedRevocation, Slot, SlotGrant};
use std::{collections::BTreeMap, sync::Mutex};

/// A root that creates operator and hospital intermediates when they are first needed.
#[derive(Debug)]
pub struct TestCluster {
    root: Authority,
    intermediates: Mutex<BTreeMap<Subject, Authority>>,
}

impl TestCluster {
    pub fn new() -> Self {
        Self {
            root: Authority::generate_root().unwrap(),
            intermediates: Mutex::default(),
        }
    }

    pub fn get_trust_anchor(&self) -> &TrustAnchor {
        self.root.get_trust_anchor()
    }

    pub fn get_authority(&self, subject: Subject) -> Authority {
        if subject == Subject::Root {
            return self.root.clone();
        }
        self.intermediates
            .lock()
            .unwrap()
            .entry(subject)
            .or_insert_with(|| self.root.issue_authority(subject).unwrap())
            .clone()
    }

    /// Returns credentials with new keys at each call.
    pub fn issue_credentials(&self, identity: Identity) -> Credentials {
        let issuer = self.get_authority(Subject::Leaf(identity).get_issuer());
        issuer.issue_credentials(identity).unwrap()
    }

    pub fn sign_revocation(&self, revocation: Revocation) -> SignedRevocation {
        self.root.sign_revocation(revocation).unwrap()
    }

    pub fn sign_slot_grant(&self, operator: OperatorId, slot: Slot) -> SlotGrant {
        self.root.sign_slot_grant(operator, slot).unwrap()
    }
}

impl Default for TestCluster {
    fn default() -> Self {
        Self::new()
    }
}
