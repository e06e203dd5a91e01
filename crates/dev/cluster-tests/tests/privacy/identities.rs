//! I2 and I7: real nodes and the real catalog refuse what a caller's identity does not permit.

use crate::fixture::{RelayedCluster, build_lookup, check_error};
use crate::plans::get_sibling;
use anyhow::{Context, Result, ensure};
use coravel_cluster_tests::{BUCKET, STRIPE_SIZE, retry_until_ok};
use coravel_devcluster::Role;
use coravel_pki::{Authority, Credentials, Subject};
use coravel_protocol::catalog::{CatalogReply, CatalogRequest};
use coravel_protocol::command::*;
use coravel_protocol::node::NodeRequest;
use coravel_protocol::query::{GetPosition, GetVerdicts, ListGroupChanges};
use coravel_protocol::ticket::TicketScope;
use coravel_rpc::CatalogClient;
use coravel_transport::StreamOptions;
use coravel_types::*;

/// Returns a gateway of a hospital other than that of `segment`.
fn issue_other_gateway(root: &Authority, segment: SegmentId) -> Result<Credentials> {
    let gateway = GatewayId {
        hospital: HospitalId(segment.hospital.0 ^ 1),
        index: 0,
    };
    let hospital = root.issue_authority(Subject::Hospital(gateway.hospital))?;
    Ok(hospital.issue_credentials(Identity::Gateway(gateway))?)
}

fn build_read(header: ProjectionHeader, map_version: MapVersion) -> NodeRequest {
    NodeRequest::ReadProjection {
        header,
        stripes: std::iter::once(0..header.geometry.get_stripe_count() as u16).collect(),
        map_version,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_serve_a_projection_only_to_its_hospital_and_its_owner() -> Result<()> {
    let mut fixture = RelayedCluster::start().await?;
    fixture.add_operator("slotless").await?;
    let segment = fixture.put_segment(STRIPE_SIZE).await?.segments[0].descriptor;
    let (owners, header) = (
        fixture.list_owners(segment.id),
        segment.to_header(Slot::ALL[0]),
    );
    let (node, map_version) = (owners[0], fixture.fetch_map_version().await?);
    let read = build_read(header, map_version);
    let gateway = fixture.load_credentials("gateway0")?;
    for caller in [&gateway, &fixture.load_node_credentials(node)?] {
        fixture
            .check_acceptance(caller, node, &read, header)
            .await?;
    }

    let other_owner = fixture.load_node_credentials(owners[1])?;
    let own_slot_read = build_read(segment.to_header(Slot::ALL[1]), map_version);
    for (caller, request, expected) in [
        (&other_owner, &read, "has slot 1, not slot 0"),
        (&other_owner, &own_slot_read, "another slot or geometry"),
        (
            &fixture.load_node_credentials(get_sibling(node))?,
            &read,
            "does not own group",
        ),
        (
            &fixture.load_credentials("slotless-node0")?,
            &read,
            "has no slot grant",
        ),
        (&gateway, &NodeRequest::Scrub, "is not an administrator"),
        (&other_owner, &NodeRequest::Scrub, "is not an administrator"),
    ] {
        fixture
            .check_refusal(caller, node, request, expected)
            .await?;
    }

    let root = fixture
        .cluster
        .get_administrator()
        .open_trust()?
        .get_root()
        .clone();
    let put = |header| NodeRequest::PutProjection {
        header,
        map_version,
        open_upload_count: None,
    };
    let hospital_requests = [
        put(header),
        NodeRequest::StatProjections {
            segments: vec![segment.id],
        },
        NodeRequest::CheckProjection {
            segment: segment.id,
        },
    ];
    let expected = "is not a gateway of hospital";
    for caller in [
        issue_other_gateway(&root, segment.id)?,
        fixture.load_credentials("catalog0")?,
        root.issue_credentials(Identity::Admin)?,
    ] {
        for request in [&read].into_iter().chain(&hospital_requests) {
            fixture
                .check_refusal(&caller, node, request, expected)
                .await?;
        }
    }
    for request in &hospital_requests {
        fixture
            .check_refusal(&other_owner, node, request, expected)
            .await?;
    }
    let other_slot_put = put(segment.to_header(Slot::ALL[1]));
    fixture
        .check_refusal(&gateway, node, &other_slot_put, "has slot 0, not slot 1")
        .await?;
    fixture
        .check_refusal(
            &gateway,
            get_sibling(node),
            &put(header),
            "does not own group",
        )
        .await?;
    fixture.cluster.finish()
}

#[tokio::test(flavor = "multi_thread")]
async fn revoked_gateway_is_refused_also_by_a_node_that_restarts_without_the_catalog() -> Result<()>
{
    let mut fixture = RelayedCluster::start().await?;
    let segment = fixture.put_segment(STRIPE_SIZE).await?.segments[0].descriptor;
    let (node, header) = (
        fixture.list_owners(segment.id)[0],
        segment.to_header(Slot::ALL[0]),
    );
    let identity = Identity::Gateway(GatewayId {
        hospital: segment.id.hospital,
        index: 9,
    });
    let revoked = fixture
        .load_authority("hospitals/hospital0")?
        .issue_credentials(identity)?;
    let read = build_read(header, MapVersion::default());
    fixture
        .check_acceptance(&revoked, node, &read, header)
        .await?;
    fixture.revoke_identity(identity).await?;
    retry_until_ok("the revocation to reach the node", async || {
        let (_, result) = fixture.receive_data(&revoked, node, &read).await;
        check_revocation(result)
    })
    .await?;

    fixture
        .cluster
        .kill_processes(&fixture.cluster.list_names(Role::Catalog))?;
    let name = fixture.find_process(Identity::Node(node))?.name.clone();
    fixture.cluster.stop_processes(&[&name])?;
    fixture.cluster.start_processes(&[&name])?;
    retry_until_ok("the restarted node to answer", async || {
        let (size, result) = fixture.receive_data(&revoked, node, &read).await;
        assert_eq!(size, 0, "a revoked gateway received a projection");
        check_revocation(result)
    })
    .await?;
    fixture.cluster.finish()
}

/// The error is the TLS alert `CertificateRevoked`, or the transport's name for it.
fn check_revocation(result: Result<()>) -> Result<()> {
    let result = result.map_err(|error| format!("{error:#}").to_lowercase());
    check_error(result, "revoked")
}

/// Retries while the catalog is unavailable.
async fn check_command(catalog: &CatalogClient, command: Command, expected: &str) -> Result<()> {
    retry_until_ok("a refusal", async || {
        let result = catalog.run_command(command.clone()).await;
        assert!(result.is_err(), "the catalog accepted {command:?}");
        check_error(result, expected)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn catalog_refuses_other_roles_and_other_hospitals() -> Result<()> {
    let fixture = RelayedCluster::start().await?;
    let manifest = fixture.put_segment(STRIPE_SIZE).await?;
    check_other_hospital(&fixture, manifest).await?;
    check_roles(&fixture).await?;
    check_signatures(&fixture).await?;
    fixture.cluster.finish()
}

async fn check_other_hospital(fixture: &RelayedCluster, manifest: Manifest) -> Result<()> {
    let trust = fixture.cluster.get_administrator().open_trust()?;
    let segment = manifest.segments[0].descriptor.id;
    let catalog = fixture.create_catalog_client(issue_other_gateway(trust.get_root(), segment)?)?;
    check_error(
        catalog.run_query(build_lookup()).await,
        "the bucket does not exist",
    )?;
    let verdicts = catalog.run_query(GetVerdicts {
        segments: vec![segment],
    });
    check_error(verdicts.await, "permission denied")?;

    let mut start = catalog.run_query(GetPosition {}).await?.position;
    let incarnation = start.incarnation;
    let renew_lease = |lease| Command::RenewLease { lease, incarnation };
    let ticket = catalog
        .acquire_ticket(TicketScope::Bucket(BUCKET.to_owned()))
        .await?;
    let order = MutationOrder::Ticket(ticket.build_order(None));
    let build_mutation = |lease, sequence, start, operation| {
        let request_id = RequestId { lease, sequence };
        Command::Mutate(Box::new(Mutation::new(request_id, start, operation, order)))
    };
    let own_lease = LeaseId([1; 16]);
    let create_bucket = Operation::CreateBucket {
        bucket: BUCKET.to_owned(),
        created_unix_ms: 0,
    };
    catalog.run_command(renew_lease(own_lease)).await?;
    catalog
        .run_command(build_mutation(own_lease, 1, start, create_bucket))
        .await?;
    check_error(
        catalog.run_query(build_lookup()).await,
        "the key does not exist",
    )?;

    start = catalog.run_query(GetPosition {}).await?.position;
    let map = fixture.view.get_map();
    let acknowledgements = fixture.list_owners(segment).map(|node| Acknowledgement {
        node,
        disk_incarnation: map.nodes[&node].registration.disk_incarnation,
    });
    let put_object = Operation::PutObject {
        name: build_lookup().name,
        object: StoredManifest {
            manifest,
            acknowledgements: vec![acknowledgements.to_vec()],
        },
        sealed_tags: None,
        precondition: Precondition::None,
        lock: None,
    };
    for command in [
        build_mutation(own_lease, 2, start, put_object.clone()),
        build_mutation(segment.lease, 1000, start, put_object),
        renew_lease(segment.lease),
        Command::CloseLease {
            lease: segment.lease,
        },
    ] {
        check_command(&catalog, command, "permission denied").await?;
    }
    Ok(())
}

async fn check_roles(fixture: &RelayedCluster) -> Result<()> {
    let node = fixture.get_node_id("op1-node0")?;
    let create_client = |name| fixture.create_catalog_client(fixture.load_credentials(name)?);
    let (gateway, node_client) = (create_client("gateway0")?, create_client("op0-node0")?);
    let leader = fixture
        .cluster
        .get_process(&fixture.cluster.find_leader().await?)?;
    for catalog in [&gateway, &node_client] {
        for command in [
            AdminCommand::Revoke(Revocation::Operator(node.operator)),
            AdminCommand::DrainNode { node },
        ] {
            check_command(
                catalog,
                Command::Administer(command),
                "is not an administrator",
            )
            .await?;
        }
        for request in [
            CatalogRequest::ListAffectedObjects(Default::default()),
            CatalogRequest::Internal,
        ] {
            let (endpoint, address) = (catalog.get_endpoint(), leader.listen_address.to_string());
            let mut stream = endpoint
                .open_stream(leader.identity, &address, StreamOptions::default())
                .await?;
            stream.send_message(&request).await?;
            check_error(
                stream.receive_message::<CatalogReply<()>>().await?,
                "permission denied",
            )?;
        }
    }
    check_error(
        node_client.run_query(build_lookup()).await,
        "is not a gateway",
    )?;
    let changes = ListGroupChanges {
        incarnation: fixture.view.get_map().version.incarnation,
        cursors: Vec::new(),
        max_count: 1,
    };
    check_error(gateway.run_query(changes).await, "is not a node")?;
    let registration = fixture.view.get_map().nodes[&node].registration.clone();
    let command = Command::RegisterNode(Box::new(registration));
    check_command(
        &node_client,
        command,
        "the certificate chain is that of node",
    )
    .await
}

/// Not even an administrator can give an operator a second slot, or use another root's grant.
async fn check_signatures(fixture: &RelayedCluster) -> Result<()> {
    let administrator = fixture.cluster.get_administrator();
    let map = fixture.view.get_map();
    let [old, new] =
        [0, 1].map(|index| map.membership.slot_operators[index].context("vacant slot"));
    let (old, new, slot) = (old?, new?, Slot::ALL[0]);
    let relabelled = SlotGrant {
        slot,
        ..map.get_grant(new).context("no grant")?.clone()
    };
    let signed = administrator
        .open_trust()?
        .get_root()
        .sign_slot_grant(new, slot)?;
    let foreign = SlotGrant {
        cluster: signed.cluster,
        ..Authority::generate_root()?.sign_slot_grant(new, slot)?
    };
    for (grant, expected) in [
        (relabelled, "the slot grant is invalid"),
        (foreign, "the slot grant is invalid"),
        (signed, "is bound to slot 1"),
    ] {
        let command = Command::Administer(AdminCommand::ReplaceOperator { old, grant });
        check_command(administrator.get_catalog(), command, expected).await?;
    }
    fixture.fetch_map_version().await?;
    ensure!(
        fixture.view.get_map().membership == map.membership,
        "the membership has changed"
    );
    Ok(())
}
