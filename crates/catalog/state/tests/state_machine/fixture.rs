//! A state machine with six operators, and builders of commands. The benchmark shares this file.

use bytes::Bytes;
use coravel_catalog_controller::Monitor;
use coravel_catalog_controller::{ClusterHealth, is_planned_command, plan_command};
use coravel_catalog_state::validate_command;
use coravel_catalog_state::{Durability, InternalCommand, LogCommand, StateMachine};
use coravel_protocol::command::*;
use coravel_protocol::query::TypedQuery;
use coravel_protocol::status::*;
use coravel_types::*;
use std::path::Path;
use std::time::Instant;

pub const BUCKET: &str = "scans";
pub const GATEWAY: GatewayId = GatewayId {
    hospital: HospitalId(1),
    index: 0,
};
pub const CAPACITY_BYTES: u64 = 4 << 40;

pub type Outcome = Result<(), Refusal>;

pub fn build_node_id(operator: u32, index: u32) -> NodeId {
    let operator = OperatorId(operator);
    NodeId { operator, index }
}

pub fn build_grant(operator: u32, slot: usize) -> SlotGrant {
    SlotGrant {
        cluster: ClusterId([0; 16]),
        operator: OperatorId(operator),
        slot: Slot::ALL[slot],
        signature: Bytes::new(),
    }
}

pub fn build_registration(node: NodeId) -> NodeRegistration {
    NodeRegistration {
        address: format!("node-{node}:7000"),
        host: format!("host-{node}"),
        capacity_bytes: CAPACITY_BYTES,
        disk_incarnation: DiskIncarnation(1),
        mount_point: None,
        unassigned_groups: None,
        certificate_chain: CertificateChain::default(),
    }
}

pub fn build_name(key: &str) -> ObjectName {
    ObjectName {
        bucket: BUCKET.into(),
        key: key.into(),
    }
}

pub fn build_put(key: &str, object: &StoredManifest, precondition: Precondition) -> Operation {
    Operation::PutObject {
        name: build_name(key),
        object: object.clone(),
        sealed_tags: None,
        precondition,
        lock: None,
    }
}

pub fn build_create_upload(key: &str, upload: UploadId) -> Operation {
    Operation::CreateUpload {
        name: build_name(key),
        upload,
        created_unix_ms: 0,
        sealed_attributes: Bytes::new(),
    }
}

pub fn build_put_part(key: &str, upload: UploadId, part: &(u16, StoredManifest)) -> Operation {
    Operation::PutPart {
        name: build_name(key),
        upload,
        part_number: part.0,
        part: part.1.clone(),
    }
}

/// Returns a completion whose manifest is that of `tail`, preceded by the segments of `parts`.
pub fn build_complete(
    key: &str,
    upload: UploadId,
    parts: &[(u16, StoredManifest)],
    tail: &StoredManifest,
) -> Operation {
    let mut object = tail.clone();
    for (_, part) in parts.iter().rev() {
        object.manifest.summary.size += part.manifest.summary.size;
        object
            .manifest
            .segments
            .splice(..0, part.manifest.segments.clone());
        object
            .acknowledgements
            .splice(..0, part.acknowledgements.clone());
    }
    Operation::CompleteUpload {
        name: build_name(key),
        upload,
        parts: parts
            .iter()
            .map(|(number, part)| (*number, part.manifest.summary.version))
            .collect(),
        object,
        sealed_tags: None,
        precondition: Precondition::None,
        lock: None,
    }
}

/// Returns the report of a healthy node that has reconciled no group.
pub fn build_empty_report(map: &ClusterMap, node: NodeId) -> NodeReport {
    NodeReport {
        map_version: map.version,
        disk_incarnation: map.nodes[&node].registration.disk_incarnation,
        disk_health: DiskHealth::Healthy,
        used_bytes: 0,
        free_bytes: CAPACITY_BYTES,
        groups: Vec::new(),
        repair: RepairProgress::default(),
        unrecoverable_segments: Vec::new(),
        unattempted_segments: Vec::new(),
        incomplete_groups: Vec::new(),
        boot_id: 0,
        offered_group_count: 0,
        offered_bytes: Vec::new(),
        moving_groups: Vec::new(),
        gaps: None,
        max_feature_level: FeatureLevel::default(),
        seen_indexes: Vec::new(),
    }
}

/// Returns the report of a node that is complete through `complete_through` in all its groups.
pub fn build_report(map: &ClusterMap, node: NodeId, complete_through: CommitIndex) -> NodeReport {
    let groups = map.list_groups().filter_map(|(group, assignments)| {
        let epoch = assignments.iter().find(|item| item.owner == node)?.epoch;
        Some(GroupProgress {
            group,
            epoch,
            complete_through,
        })
    });
    NodeReport {
        groups: groups.collect(),
        ..build_empty_report(map, node)
    }
}

pub fn compute_status(
    monitor: &mut Monitor,
    machine: &StateMachine,
    now: Instant,
) -> ClusterStatus {
    let catalog = CatalogStatus {
        backup_age_seconds: None,
        is_full: false,
        leader: CatalogHostId(0),
        commit_index: machine.get_position().index,
        replicas: Vec::new(),
    };
    let wall_clock_ms = machine.get_unix_ms().unwrap_or(0);
    monitor
        .compute_status(machine, catalog, Default::default(), now, wall_clock_ms)
        .unwrap()
}

/// A gateway's state under one lease.
pub struct Writer {
    pub gateway: GatewayId,
    pub lease: LeaseId,
    pub incarnation: CatalogIncarnation,
    counter: u32,
}

impl Writer {
    pub fn build_renewal(&self) -> Command {
        Command::RenewLease {
            lease: self.lease,
            incarnation: self.incarnation,
        }
    }

    pub fn build_mutation(&mut self, start: CatalogPosition, operation: Operation) -> Command {
        self.counter += 1;
        let request_id = RequestId {
            lease: self.lease,
            sequence: self.counter.into(),
        };
        Command::Mutate(Box::new(Mutation {
            name_key_id: None,
            request_id,
            start,
            operation,
            order: MutationOrder::Start,
            tags_index: None,
            signature: None,
            sent_unix_ms: None,
            proposed_unix_ms: None,
        }))
    }

    /// Returns a manifest with a new segment in each group, which all six owners acknowledge.
    pub fn build_manifest(
        &mut self,
        map: &ClusterMap,
        groups: &[u16],
        data_size: u32,
    ) -> StoredManifest {
        let acknowledge = |assignment: Assignment| Acknowledgement {
            node: assignment.owner,
            disk_incarnation: map.nodes[&assignment.owner].registration.disk_incarnation,
        };
        let segments: Vec<_> = groups
            .iter()
            .map(|&group| self.build_segment(GroupId(group), data_size))
            .collect();
        let summary = ManifestSummary {
            version: VersionId(std::array::from_fn(|index| {
                segments[0].descriptor.digest_root.0[index]
            })),
            size: u64::from(data_size) * groups.len() as u64,
            modified_unix_ms: 1_800_000_000_000,
            sealed_attributes: Bytes::from_static(&[7; 160]),
            date_offset_ms: None,
        };
        StoredManifest {
            manifest: Manifest { summary, segments },
            acknowledgements: groups
                .iter()
                .map(|&group| map.groups[usize::from(group)].map(acknowledge).to_vec())
                .collect(),
        }
    }

    fn build_segment(&mut self, group: GroupId, data_size: u32) -> ManifestSegment {
        self.counter += 1;
        let id = SegmentId {
            group,
            shard: 0,
            hospital: self.gateway.hospital,
            lease: self.lease,
            counter: self.counter,
        };
        let descriptor = SegmentDescriptor {
            id,
            geometry: Geometry::from_sizes(256 << 10, data_size as usize, 300).unwrap(),
            digest_root: Digest(blake3::hash(&id.to_bytes()).into()),
        };
        ManifestSegment {
            descriptor,
            data_size,
        }
    }
}

pub struct Catalog {
    pub machine: StateMachine,
    pub unix_ms: u64,
    lease_count: u64,
}

impl Catalog {
    pub fn open(path: &Path, cache_size_bytes: usize) -> Self {
        Self {
            machine: StateMachine::open(path, cache_size_bytes).unwrap(),
            unix_ms: 1_800_000_000_000,
            lease_count: 0,
        }
    }

    /// Enrols operators 0 to 5, places the groups and creates `BUCKET`.
    pub fn create_cluster(&mut self, nodes_per_operator: u32, group_count: u32) {
        for slot in 0..SLOT_COUNT {
            self.add_operator(slot as u32, Some(slot), nodes_per_operator);
        }
        self.place_groups(group_count).unwrap();
        let mut writer = self.open_lease(GATEWAY);
        let operation = Operation::CreateBucket {
            bucket: BUCKET.into(),
            created_unix_ms: 0,
        };
        self.apply_operation(&mut writer, operation).unwrap();
        self.close_lease(&writer);
    }

    pub fn place_groups(&self, group_count: u32) -> Outcome {
        self.apply_admin(AdminCommand::PlaceGroups {
            group_count,
            allow_shared_hosts: false,
        })
    }

    pub fn add_operator(&self, operator: u32, slot: Option<usize>, node_count: u32) {
        let command = AdminCommand::EnrolOperator {
            operator: OperatorId(operator),
            name: format!("op{operator}"),
            grant: slot.map(|slot| build_grant(operator, slot)),
        };
        self.apply_admin(command).unwrap();
        for node in (0..node_count).map(|index| build_node_id(operator, index)) {
            self.register_node(node, build_registration(node));
        }
    }

    pub fn replace_operator(&self, old: u32, new: u32, slot: usize) -> Outcome {
        self.apply_admin(AdminCommand::ReplaceOperator {
            old: OperatorId(old),
            grant: build_grant(new, slot),
        })
    }

    pub fn register_node(&self, node: NodeId, registration: NodeRegistration) {
        let command = Command::RegisterNode(Box::new(registration));
        self.apply_client(Identity::Node(node), command).unwrap();
    }

    pub fn open_lease(&mut self, gateway: GatewayId) -> Writer {
        self.lease_count += 1;
        let hash = blake3::hash(&self.lease_count.to_be_bytes());
        let writer = Writer {
            gateway,
            lease: LeaseId(std::array::from_fn(|index| hash.as_bytes()[index])),
            incarnation: self.machine.get_position().incarnation,
            counter: 0,
        };
        self.apply_client(Identity::Gateway(gateway), writer.build_renewal())
            .unwrap();
        writer
    }

    pub fn close_lease(&self, writer: &Writer) {
        let command = Command::CloseLease {
            lease: writer.lease,
        };
        self.apply_client(Identity::Gateway(writer.gateway), command)
            .unwrap();
    }

    /// Applies an operation that starts now.
    pub fn apply_operation(&self, writer: &mut Writer, operation: Operation) -> Outcome {
        let command = writer.build_mutation(self.machine.get_position(), operation);
        self.apply_client(Identity::Gateway(writer.gateway), command)
    }

    pub fn apply_admin(&self, command: AdminCommand) -> Outcome {
        self.apply_client(Identity::Admin, Command::Administer(command))
    }

    /// Takes the leader's steps, in a cluster without a fault.
    pub fn apply_client(&self, caller: Identity, command: Command) -> Outcome {
        if is_planned_command(&command) {
            return self.apply_planned(caller, &command, &ClusterHealth::default());
        }
        validate_command(&self.machine.get_map(), caller, &command)?;
        let unix_ms = self.unix_ms;
        self.apply_log_command(LogCommand::Client {
            caller,
            command,
            unix_ms,
        })
    }

    pub fn apply_planned(
        &self,
        caller: Identity,
        command: &Command,
        health: &ClusterHealth,
    ) -> Outcome {
        let plan = plan_command(&self.machine, caller, command, health).unwrap()?;
        if let Some(command) = plan {
            self.apply_internal(command)
                .expect("apply accepts every current plan");
        }
        Ok(())
    }

    pub fn apply_internal(&self, command: InternalCommand) -> Outcome {
        let unix_ms = self.unix_ms;
        self.apply_log_command(LogCommand::Internal { command, unix_ms })
    }

    fn apply_log_command(&self, command: LogCommand) -> Outcome {
        let outcomes = self
            .machine
            .apply_batch(&[command], b"raft", Durability::Deferred);
        outcomes.unwrap().remove(0)
    }

    pub fn run_query<Q: TypedQuery>(
        &self,
        caller: Identity,
        query: Q,
    ) -> Result<Q::Response, Refusal> {
        let bytes = self.machine.run_query(caller, &query.into()).unwrap()?;
        Ok(Q::decode_response(&bytes).unwrap())
    }
}
