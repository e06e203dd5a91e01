//! Authorization (I2) and input bounds.

use crate::fixture::*;
use crate::harness::*;
use coravel_protocol::command::*;
use coravel_protocol::query::*;
use coravel_types::*;

const OTHER_HOSPITAL_GATEWAY: GatewayId = GatewayId {
    hospital: HospitalId(2),
    index: 0,
};

#[track_caller]
fn assert_denied<T: std::fmt::Debug>(outcome: Result<T, Refusal>) {
    let is_denied = matches!(outcome, Err(Refusal::PermissionDenied { .. }));
    assert!(is_denied, "outcome={outcome:?}");
}

#[test]
fn each_command_and_query_needs_its_role() {
    let harness = Harness::new();
    let node = build_node_id(0, 0);
    let drain = Command::Administer(AdminCommand::DrainNode { node });
    let register = Command::RegisterNode(Box::new(build_registration(node)));
    assert_denied(harness.apply_client(CALLER, drain.clone()));
    assert_denied(harness.apply_client(Identity::Node(node), drain));
    assert_denied(harness.apply_client(CALLER, register));
    for caller in [
        Identity::Node(node),
        Identity::Admin,
        Identity::Catalog(CatalogHostId(0)),
    ] {
        assert_denied(harness.apply_client(caller, harness.writer.build_renewal()));
        assert_denied(harness.run_query(caller, ListBuckets {}));
        assert_denied(harness.run_query(caller, build_lookup("a")));
        harness.run_query(caller, GetPosition {}).unwrap();
    }
    let query = ListGroupChanges {
        incarnation: CatalogIncarnation(0),
        cursors: Vec::new(),
        max_count: 1,
    };
    assert_denied(harness.run_query(CALLER, query));
}

#[test]
fn hospitals_share_no_bucket_lease_or_segment() {
    let mut harness = Harness::new();
    let object = harness.put_object("a");
    let other = Identity::Gateway(OTHER_HOSPITAL_GATEWAY);
    assert_eq!(
        harness.run_query(other, build_lookup("a")),
        Err(Refusal::NoSuchBucket)
    );
    let segments = vec![get_first_segment(&object)];
    assert_denied(harness.run_query(other, GetVerdicts { segments }));
    let sample = SampleSegments {
        seed: 1,
        max_count: 8,
    };
    assert_eq!(harness.run_query(other, sample.clone()), Ok(Vec::new()));
    assert_eq!(harness.run_query(CALLER, sample).unwrap().len(), 1);

    let (start, lease) = (harness.machine.get_position(), harness.writer.lease);
    let delete = harness
        .writer
        .build_mutation(start, build_delete("a", Precondition::None));
    for command in [
        delete,
        harness.writer.build_renewal(),
        Command::CloseLease { lease },
    ] {
        assert_denied(harness.apply_client(other, command));
    }

    let mut writer = harness.catalog.open_lease(OTHER_HOSPITAL_GATEWAY);
    let create = Operation::CreateBucket {
        bucket: BUCKET.into(),
        created_unix_ms: 0,
    };
    harness.apply_operation(&mut writer, create).unwrap();
    assert_eq!(
        harness.run_query(other, build_lookup("a")),
        Err(Refusal::NoSuchKey)
    );
    let foreign_object = harness.build_object(&[0]);
    let put = build_put("a", &foreign_object, Precondition::None);
    assert_denied(harness.apply_operation(&mut writer, put));
    assert_eq!(harness.lookup_object("a"), Ok(object.manifest));
}

#[test]
fn revoked_identities_are_refused() {
    let mut harness = Harness::new();
    harness
        .apply_admin(AdminCommand::Revoke(Revocation::Hospital(GATEWAY.hospital)))
        .unwrap();
    assert_denied(harness.lookup_object("a"));
    assert_denied(harness.mutate_now(build_delete("a", Precondition::None)));
    let revoke_admin = AdminCommand::Revoke(Revocation::Identity(Identity::Admin));
    assert_invalid(harness.apply_admin(revoke_admin), "administrator");
}

#[test]
fn malformed_manifests_are_refused_without_effect() {
    type Edit = fn(&mut StoredManifest);
    let mut harness = Harness::new();
    let edits: [(Edit, &str); 5] = [
        (|object| object.manifest.summary.size += 1, "size is 2001"),
        (|object| object.manifest.segments.clear(), "segment count"),
        (
            |object| object.acknowledgements.truncate(1),
            "acknowledgement lists",
        ),
        (
            |object| object.manifest.segments[1] = object.manifest.segments[0],
            "twice",
        ),
        (
            |object| object.manifest.segments[1].descriptor.id.shard = 1,
            "shard",
        ),
    ];
    for (edit, expected_text) in edits {
        let mut object = harness.build_object(&[0, 1]);
        edit(&mut object);
        let put = build_put("a", &object, Precondition::None);
        assert_invalid(harness.mutate_now(put), expected_text);
    }
    let delete = build_delete(&"k".repeat(1025), Precondition::None);
    assert_invalid(harness.mutate_now(delete), "key size");
    let mut start = harness.machine.get_position();
    start.index.0 += 1;
    assert_invalid(
        harness.mutate_from(start, build_delete("a", Precondition::None)),
        "start",
    );
    assert_eq!(harness.list_index(10), []);
}
