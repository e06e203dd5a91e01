//! Authorization, validation and limits of requests.

use crate::cluster::*;
use coravel_fuzzing::generate_values;
use coravel_protocol::node::*;
use coravel_transport::StreamOptions;
use coravel_types::DiskHealth;
use coravel_types::*;
use tokio::task::JoinSet;

const OTHER_GATEWAY: Identity = Identity::Gateway(GatewayId {
    hospital: HospitalId(4),
    index: 0,
});

#[track_caller]
fn assert_denied<T>(reply: NodeReply<T>) {
    let failure = reply.err();
    assert!(
        matches!(failure, Some(NodeFailure::PermissionDenied { .. })),
        "{failure:?}"
    );
}

#[tokio::test]
async fn ranges_are_served_and_invalid_ones_refused() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let projection = node.store_segment(1).await;
    node.assert_stored(&projection).await;
    let header = projection.header;
    let get_offset = |stripe| header.geometry.get_block_offset(SLOT, stripe);
    let expected = [
        &projection.blocks[..get_offset(1)],
        &projection.blocks[get_offset(3)..get_offset(5)],
    ];
    assert!(
        node.read_ranges(GATEWAY, header, &[0..1, 3..5])
            .await
            .unwrap()
            == expected.concat()
    );
    let reply = node.read_ranges(GATEWAY, header, &[0..1, 3..100]).await;
    assert!(matches!(reply, Err(NodeFailure::InvalidRequest { .. })));

    let absent = Projection::generate(2, SLOT);
    assert_eq!(
        node.read_ranges(GATEWAY, absent.header, &[]).await,
        Err(NodeFailure::NotFound)
    );
    let segments = vec![absent.get_id(), projection.get_id()];
    let reply =
        node.call_node::<StoredProjections>(GATEWAY, NodeRequest::StatProjections { segments });
    assert_eq!(reply.await.unwrap().is_stored, [false, true]);
}

#[tokio::test]
async fn only_the_hospital_writes_and_only_to_the_owner_of_the_slot() {
    let cluster = Cluster::start();
    let (owner, other) = (
        cluster.start_node(0, |_| {}).await,
        cluster.start_node(1, |_| {}).await,
    );
    let projection = Projection::generate(1, SLOT);
    for caller in [OTHER_GATEWAY, Identity::Admin, Identity::Node(other.id)] {
        let mut stream = owner.start_upload(caller, &projection).await;
        assert_denied::<DiskIncarnation>(stream.receive_message().await.unwrap());
    }
    assert_denied(other.put_projection(GATEWAY, &projection).await);

    // A false map makes the node the owner of a second slot.
    cluster.catalog.update_state(|state| {
        state.map.groups[0][2].owner = owner.id;
        state.advance_map_version();
    });
    assert_denied(
        owner
            .put_projection(GATEWAY, &Projection::generate(1, Slot::ALL[2]))
            .await,
    );
    assert!(!owner.find_stored(&projection).exists() && !other.find_stored(&projection).exists());
}

#[tokio::test]
async fn only_the_hospital_and_the_owner_in_the_same_slot_read() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let projection = node.store_segment(1).await;
    let (header, segment) = (projection.header, projection.get_id());
    let stripes = [projection.get_all_stripes()];
    let (same_slot, other_slot) = (get_node_id(1, 1), get_node_id(2, 0));
    let nodes = [same_slot, other_slot].map(Identity::Node);
    for caller in [
        OTHER_GATEWAY,
        Identity::Admin,
        Identity::Catalog(CatalogHostId(0)),
        nodes[0],
        nodes[1],
    ] {
        assert_denied(node.read_ranges(caller, header, &stripes).await);
        assert_denied(
            node.call_node::<()>(caller, NodeRequest::CheckProjection { segment })
                .await,
        );
        let request = NodeRequest::StatProjections {
            segments: vec![segment],
        };
        assert_denied(node.call_node::<StoredProjections>(caller, request).await);
    }
    assert_denied(node.call_node::<()>(GATEWAY, NodeRequest::Scrub).await);
    let verify_projection =
        |caller| node.call_node::<()>(caller, NodeRequest::VerifyProjection { segment });
    for caller in [GATEWAY, Identity::Admin, nodes[0]] {
        assert_denied(verify_projection(caller).await);
    }
    verify_projection(nodes[1]).await.unwrap();
    let find_projections = |caller| {
        let segments = vec![segment];
        node.call_node::<StoredProjections>(caller, NodeRequest::FindProjections { segments })
    };
    assert_eq!(
        find_projections(Identity::Admin).await.unwrap().is_stored,
        [true]
    );
    for caller in [GATEWAY, nodes[0]] {
        assert_denied(find_projections(caller).await);
    }

    // The owner of another slot names its own slot, or a false map gives it this one.
    let relabelled = ProjectionHeader {
        slot: Slot::ALL[2],
        ..header
    };
    assert_denied(node.read_ranges(nodes[1], relabelled, &stripes).await);
    cluster.assign_group(other_slot, &[node.id]);
    assert_denied(node.read_ranges(nodes[1], header, &stripes).await);

    cluster.assign_group(same_slot, &[node.id]);
    assert!(node.read_ranges(nodes[0], header, &stripes).await.unwrap() == projection.blocks);
}

#[tokio::test]
async fn upload_beyond_the_limit_is_busy_and_an_abandoned_one_stores_nothing() {
    let cluster = Cluster::start();
    let node = cluster
        .start_node(0, |config| config.transfer_memory_bytes = 1 << 20)
        .await;
    let projection = Projection::generate(1, SLOT);
    let mut first = node.start_upload(GATEWAY, &projection).await;
    first.send_bytes(&projection.blocks).await.unwrap();
    let received = format!("received_bytes_total {}", projection.blocks.len());
    wait_until("the blocks arrive", || {
        node.get_metrics_text().contains(&received)
    })
    .await;
    assert_eq!(
        node.put_projection(GATEWAY, &projection).await,
        Err(NodeFailure::Busy)
    );
    drop(first);
    wait_until("the upload ends", || {
        node.get_metrics_text().contains("aborted")
    })
    .await;
    assert!(!node.find_stored(&projection).exists());
    node.put_projection(GATEWAY, &projection).await.unwrap();
}

#[tokio::test]
async fn full_disk_refuses_uploads_and_serves_reads() {
    let cluster = Cluster::start();
    let node = cluster
        .start_node(0, |config| config.capacity_bytes = Some(500_000))
        .await;
    let stored = node.store_segment(1).await;
    let reply = node
        .put_projection(GATEWAY, &Projection::generate(2, SLOT))
        .await;
    assert_eq!(reply, Err(NodeFailure::DiskFull));
    node.assert_stored(&stored).await;
}

#[tokio::test]
async fn deleted_data_directory_is_reported_as_a_failed_disk() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    node.wait_until_complete().await;
    std::fs::remove_dir_all(node.config.data_dir.join("projections")).unwrap();
    node.wait_for_report("the disk has failed", |report| {
        report.disk_health == DiskHealth::Failed && report.groups.is_empty()
    })
    .await;
    let reply = node
        .call_node::<DiskIncarnation>(GATEWAY, NodeRequest::Probe)
        .await;
    assert!(matches!(reply, Err(NodeFailure::Unavailable { .. })));
}

#[tokio::test]
async fn node_that_starts_without_the_catalog_serves_reads() {
    let cluster = Cluster::start();
    let mut node = cluster.start_node(0, |_| {}).await;
    let projection = node.store_segment(1).await;
    node.stop_process().await;
    cluster
        .catalog
        .update_state(|state| state.is_unavailable = true);
    node.start_process();
    let address = node.config.listen_address;
    wait_until("the node listens", || {
        std::net::TcpStream::connect(address).is_ok()
    })
    .await;
    node.assert_stored(&projection).await;
    cluster
        .catalog
        .update_state(|state| state.is_unavailable = false);
    node.wait_until_complete().await;
}

#[tokio::test]
async fn revocation_survives_a_restart_without_the_catalog_and_the_checkpoint() {
    let cluster = Cluster::start();
    let mut node = cluster.start_node(0, |_| {}).await;
    cluster.catalog.update_state(|state| {
        let revocation = coravel_types::Revocation::Identity(GATEWAY);
        state.map.membership.revocations.insert(revocation);
        let signed = cluster.pki.sign_revocation(revocation);
        state.map.membership.signed_revocations.insert(signed);
        state.advance_map_version();
    });
    node.wait_for_report("the new map", |report| {
        report.map_version == cluster.get_map_version()
    })
    .await;
    node.stop_process().await;
    for name in ["checkpoint", "safety.0"] {
        std::fs::write(node.config.data_dir.join(name), "corrupt").unwrap();
    }
    cluster
        .catalog
        .update_state(|state| state.is_unavailable = true);
    node.start_process();
    let address = node.config.listen_address;
    wait_until("the node listens", || {
        std::net::TcpStream::connect(address).is_ok()
    })
    .await;
    assert!(node.accepts_caller(coravel_types::Identity::Admin).await);
    assert!(!node.accepts_caller(GATEWAY).await);
}

struct AnyValue;

impl<C> minicbor::Decode<'_, C> for AnyValue {
    fn decode(decoder: &mut minicbor::Decoder<'_>, _: &mut C) -> Result<Self, tagged::DecodeError> {
        decoder.skip().map(|()| Self)
    }
}

/// A handler that panicked would close its stream without a reply, or before its last block.
#[tokio::test]
async fn fuzzed_requests_get_a_reply_and_change_no_projection() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let projection = node.store_segment(1).await;
    let (header, map_version) = (projection.header, cluster.get_map_version());
    let plan = RepairPlan {
        segment: SegmentDescriptor {
            id: header.segment,
            geometry: header.geometry,
            digest_root: projection.digests.compute_root(),
        },
        parties: [1, 0, 2, 3, 4].map(|operator| get_node_id(operator, 0)),
        nonce: [0; _],
    };
    let batch = BatchRequest {
        items: vec![BatchItem::from_segment(plan.segment)],
        method: RepairMethod::Chain {
            parties: plan.parties,
            nonce: plan.nonce,
        },
        map_version,
        window_size: 1 << 16,
        mask_cipher: None,
        reports_delays: None,
    };
    let (stripes, segments) = (vec![0..1, 3..5], vec![header.segment; 2]);
    let mut replies = JoinSet::new();
    for (caller, request) in [
        (
            GATEWAY,
            NodeRequest::ReadProjection {
                header,
                stripes,
                map_version,
            },
        ),
        (GATEWAY, NodeRequest::StatProjections { segments }),
        (
            Identity::Node(plan.parties[1]),
            NodeRequest::RepairBatch(Box::new(batch)),
        ),
    ] {
        let endpoint = cluster.create_endpoint(caller);
        let (peer, address) = (
            Identity::Node(node.id),
            node.config.listen_address.to_string(),
        );
        // An upload is answered only after its data.
        let is_upload = |request: &_| matches!(request, NodeRequest::PutProjection { .. });
        for mutant in generate_values(&request).filter(|mutant| !is_upload(mutant)) {
            let (endpoint, address) = (endpoint.clone(), address.clone());
            if replies.len() == 256 {
                replies.join_next().await.unwrap().unwrap();
            }
            replies.spawn(async move {
                let stream = endpoint.open_stream(peer, &address, StreamOptions::default());
                let mut stream = stream.await.unwrap();
                stream.send_message(&mutant).await.unwrap();
                let reply = stream.receive_bytes().await.unwrap();
                let reply = minicbor::decode::<NodeReply<AnyValue>>(&reply.expect("no reply"));
                if let (Ok(AnyValue), NodeRequest::ReadProjection { stripes, .. }) =
                    (reply.unwrap(), mutant)
                {
                    let mut size = 0;
                    while let Some(blocks) = stream.receive_bytes().await.unwrap() {
                        size += blocks.len();
                    }
                    let indexes = stripes.into_iter().flatten();
                    let sizes =
                        indexes.map(|index| header.geometry.get_block_size(SLOT, index.into()));
                    assert_eq!(size, sizes.sum::<usize>());
                }
            });
        }
    }
    replies.join_all().await;
    node.assert_stored(&projection).await;
}

#[tokio::test]
async fn node_stores_nothing_while_the_map_lists_it_on_another_host() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    cluster.catalog.update_state(|state| {
        state.is_unavailable = true;
        let record = std::sync::Arc::make_mut(state.map.nodes.get_mut(&node.id).unwrap());
        record.registration.host = "previous-host".into();
        state.advance_map_version();
    });
    let projection = Projection::generate(1, SLOT);
    let error = node.put_projection(GATEWAY, &projection).await.unwrap_err();
    assert!(error.to_string().contains("host"), "{error}");
    cluster
        .catalog
        .update_state(|state| state.is_unavailable = false);
    wait_until("the registration", || {
        cluster.catalog.get_state().registration_count == 2
    })
    .await;
    node.put_projection(GATEWAY, &projection).await.unwrap();
}

#[tokio::test]
async fn administrator_delivers_a_signed_revocation_without_the_catalog() {
    let cluster = Cluster::start();
    let mut node = cluster.start_node(0, |_| {}).await;
    cluster
        .catalog
        .update_state(|state| state.is_unavailable = true);
    let revocation = coravel_types::Revocation::Identity(GATEWAY);
    for (pki, is_valid) in [
        (&coravel_pki::TestCluster::new(), false),
        (&cluster.pki, true),
    ] {
        let request = NodeRequest::Revoke(Box::new(pki.sign_revocation(revocation)));
        let reply = node.call_node::<()>(Identity::Admin, request).await;
        assert_eq!(reply.is_ok(), is_valid, "{reply:?}");
        assert_eq!(node.accepts_caller(GATEWAY).await, !is_valid);
    }
    node.stop_process().await;
    node.start_process();
    let restart = async {
        while !node.accepts_caller(Identity::Admin).await {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), restart)
        .await
        .unwrap();
    assert!(!node.accepts_caller(GATEWAY).await);
}

/// A target chooses its connection, and could otherwise displace the helper's reads.
#[tokio::test]
async fn batch_on_a_read_connection_is_served_as_a_priority_repair() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let projection = node.store_segment(1).await;
    let target = cluster.start_node(1, |_| {}).await.id;
    cluster.assign_group(target, &[node.id]);
    let sum_read_bytes = |class: &str| {
        let prefixes = [
            format!(r#"coravel_disk_bytes_total{{class="{class}",operation="read"}} "#),
            format!(r#"coravel_disk_cached_bytes_total{{class="{class}"}} "#),
        ];
        let text = node.get_metrics_text();
        let find_value = |prefix| text.lines().find_map(|line| line.strip_prefix(prefix));
        let values = prefixes.iter().map(|prefix| find_value(prefix).unwrap());
        values
            .map(|value| value.parse::<u64>().unwrap())
            .sum::<u64>()
    };
    let request = NodeRequest::RepairBatch(Box::new(BatchRequest {
        items: vec![BatchItem::from_segment(projection.get_descriptor())],
        method: RepairMethod::Copy,
        map_version: cluster.get_map_version(),
        window_size: 1 << 16,
        mask_cipher: None,
        reports_delays: None,
    }));
    let mut stream = node.send_request(Identity::Node(target), &request).await;
    let reply: NodeReply<()> = stream.receive_message().await.unwrap();
    reply.unwrap();
    while stream.receive_bytes().await.unwrap().is_some() {}
    assert!(
        sum_read_bytes("priority_repair")
            >= projection.header.geometry.get_projection_size(SLOT) as u64
    );
}
