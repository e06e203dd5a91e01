//! The revocations that a process applies, whatever the catalog says later.
//!
//! A revocation that the root key signed is permanent. Format version 1 had unsigned ones, and
//! no later catalog adds any, so those of a process's first map are permanent too. Any other
//! applies only while the map lists it: a corrupt or impersonated replica does no lasting harm.

use crate::Endpoint;
use coravel_types::{
    CatalogIncarnation, Identity, Membership, OperatorId, PublicKey, Revocation, SignedRevocation,
    SlotGrant,
};
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};

/// What a process stores durably. It only grows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct PermanentRevocations {
    /// With verified signatures.
    #[n(0)]
    pub signed: BTreeSet<SignedRevocation>,
    #[n(1)]
    pub unsigned: BTreeSet<Revocation>,
    /// Whether `unsigned` includes the revocations of a map.
    #[n(2)]
    pub has_first_map: bool,
    /// The catalog incarnations whose maps the process has used.
    #[cbor(n(3), default)]
    pub used_incarnations: BTreeSet<CatalogIncarnation>,
    /// The catalog incarnations that a restore has superseded. The process never uses one again.
    #[cbor(n(4), default)]
    pub superseded_incarnations: BTreeSet<CatalogIncarnation>,
    /// The first verified grant to each operator, which excludes it from every other slot.
    #[cbor(n(5), default)]
    pub slot_grants: BTreeMap<OperatorId, SlotGrant>,
}

impl PermanentRevocations {
    pub fn merge_revocations(&mut self, other: &Self) {
        self.signed.extend(other.signed.iter().cloned());
        self.unsigned.extend(&other.unsigned);
        self.has_first_map |= other.has_first_map;
        self.used_incarnations.extend(&other.used_incarnations);
        self.superseded_incarnations
            .extend(&other.superseded_incarnations);
        for (&operator, grant) in &other.slot_grants {
            self.slot_grants
                .entry(operator)
                .or_insert_with(|| grant.clone());
        }
    }
}

#[derive(Default)]
pub(crate) struct RevocationTracker(Mutex<TrackedRevocations>, tokio::sync::watch::Sender<()>);

#[derive(Default)]
struct TrackedRevocations {
    permanent: PermanentRevocations,
    /// Those of the latest map.
    listed: BTreeSet<Revocation>,
}

impl Endpoint {
    pub fn get_permanent_revocations(&self) -> PermanentRevocations {
        self.context.revocations.0.lock().permanent.clone()
    }

    /// Returns a receiver that changes whenever `get_permanent_revocations` may have.
    pub fn subscribe_revocations(&self) -> tokio::sync::watch::Receiver<()> {
        self.context.revocations.1.subscribe()
    }

    /// Applies revocations from the process's own durable record.
    pub fn add_permanent_revocations(&self, revocations: &PermanentRevocations) {
        self.update_revocations(|tracked| tracked.permanent.merge_revocations(revocations));
    }

    pub fn get_superseded_incarnations(&self) -> BTreeSet<CatalogIncarnation> {
        let tracked = self.context.revocations.0.lock();
        tracked.permanent.superseded_incarnations.clone()
    }

    pub fn find_slot_grant(&self, operator: OperatorId) -> Option<SlotGrant> {
        let tracked = self.context.revocations.0.lock();
        tracked.permanent.slot_grants.get(&operator).cloned()
    }

    /// Records that `incarnation` supersedes `ancestors` and every other one that the process has
    /// used. Returns false, and changes nothing, if `incarnation` is itself superseded.
    pub fn adopt_incarnation(
        &self,
        incarnation: CatalogIncarnation,
        ancestors: &BTreeSet<CatalogIncarnation>,
    ) -> bool {
        let permanent = &mut self.context.revocations.0.lock().permanent;
        if permanent.superseded_incarnations.contains(&incarnation) {
            return false;
        }
        let others = permanent.used_incarnations.union(ancestors);
        permanent
            .superseded_incarnations
            .extend(others.filter(|&&other| other != incarnation));
        permanent.used_incarnations.insert(incarnation);
        true
    }

    /// Applies the revocations of a new cluster map.
    pub fn apply_map_revocations(&self, membership: &Membership) {
        let credentials = self.get_credentials();
        let anchor = credentials.get_trust_anchor();
        self.update_revocations(|TrackedRevocations { permanent, listed }| {
            for signed in &membership.signed_revocations {
                if !permanent.signed.contains(signed) && anchor.verify_revocation(signed).is_ok() {
                    permanent.signed.insert(signed.clone());
                }
            }
            for grant in membership
                .operators
                .values()
                .filter_map(|operator| operator.grant.as_ref())
            {
                if !permanent.slot_grants.contains_key(&grant.operator)
                    && anchor.verify_slot_grant(grant).is_ok()
                {
                    permanent.slot_grants.insert(grant.operator, grant.clone());
                }
            }
            listed.clone_from(&membership.revocations);
            if !std::mem::replace(&mut permanent.has_first_map, true) {
                permanent.unsigned.extend(&*listed);
            }
        });
    }

    /// Returns whether `identity` or one of the `keys` of its certificate chain is revoked.
    pub fn is_revoked(&self, identity: Identity, keys: &[PublicKey]) -> bool {
        self.context.registry.is_revoked(identity, keys)
    }

    fn update_revocations(&self, update: impl FnOnce(&mut TrackedRevocations)) {
        let mut tracked = self.context.revocations.0.lock();
        update(&mut tracked);
        let signed = tracked
            .permanent
            .signed
            .iter()
            .map(|signed| &signed.revocation);
        let revocations = signed.chain(tracked.permanent.unsigned.union(&tracked.listed));
        self.set_revocations(revocations.copied().collect());
        self.context.revocations.1.send_replace(());
    }
}

#[tokio::test]
async fn only_signed_revocations_and_those_of_the_first_map_are_permanent() {
    use coravel_pki::TestCluster;
    use coravel_types::CatalogHostId;
    let cluster = TestCluster::new();
    let executors = coravel_runtime::Executors::from_current_runtime();
    let endpoint = Endpoint::new(cluster.issue_credentials(Identity::Admin), executors).unwrap();
    let hosts = [0, 1, 2, 3].map(|host| Identity::Catalog(CatalogHostId(host)));
    let [first, signed, forged, unsigned] = hosts.map(Revocation::Identity);
    let list_revoked = || hosts.map(|host| endpoint.is_revoked(host, &[]));
    endpoint.apply_map_revocations(&Membership {
        revocations: [first].into(),
        ..Membership::default()
    });
    endpoint.apply_map_revocations(&Membership {
        revocations: [signed, forged, unsigned].into(),
        signed_revocations: [
            cluster.sign_revocation(signed),
            TestCluster::new().sign_revocation(forged),
        ]
        .into(),
        ..Membership::default()
    });
    assert_eq!(list_revoked(), [true; 4]);
    endpoint.apply_map_revocations(&Membership::default());
    assert_eq!(list_revoked(), [true, true, false, false]);
}
