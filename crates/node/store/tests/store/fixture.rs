//! Generated projections, and stores in a temporary directory and on a simulated disk.

use coravel_disk::{Disk, SimulatedDisk};
use coravel_runtime::Buffer;
use coravel_store::testing::StoredProjection;
use coravel_store::{
    Presence, ProjectionStore, ProjectionWriter, StoreConfig, StoreError, StoreLimits,
    VerifiedRecord,
};
use coravel_types::*;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use tempfile::TempDir;

pub const SLOT: Slot = Slot::ALL[4];
pub const GROUP: GroupId = GroupId(0x1a);
const CLUSTER: ClusterId = ClusterId([1; _]);
const NODE: NodeId = NodeId {
    operator: OperatorId(4),
    index: 1,
};
const CLASS: WorkClass = WorkClass::Read;
const PREFIX_SIZE: usize = 64;

pub struct Fixture {
    pub config: StoreConfig,
    pub store: ProjectionStore,
    pub directory: TempDir,
}

impl Fixture {
    pub async fn new() -> Self {
        Self::create_in(env!("CARGO_TARGET_TMPDIR")).await
    }

    pub async fn create_on_disk_and_tmpfs() -> [Self; 2] {
        [Self::new().await, Self::create_in("/dev/shm").await]
    }

    async fn create_in(parent: &str) -> Self {
        let directory = tempfile::tempdir_in(parent).unwrap();
        let config = StoreConfig::new(directory.path().join("data"), CLUSTER, NODE);
        Self {
            store: ProjectionStore::open(&config).await.unwrap(),
            config,
            directory,
        }
    }

    pub async fn reopen_store(self) -> Self {
        self.store.close().await;
        drop(self.store);
        Self {
            store: ProjectionStore::open(&self.config).await.unwrap(),
            ..self
        }
    }

    pub fn find_stored(&self, projection: &Projection) -> StoredProjection {
        StoredProjection::new(&self.config.data_dir, projection.get_id())
    }
}

/// Its limits are small, so that a few projections fill extents and start compactions.
pub struct SimulatedStore {
    pub device: SimulatedDisk,
    pub config: StoreConfig,
    /// Fails after a crash of the last process that was started.
    process_disk: Disk,
}

impl SimulatedStore {
    pub fn new(seed: u64) -> Self {
        Self::from_device(SimulatedDisk::new(seed, Default::default()))
    }

    fn from_device(device: SimulatedDisk) -> Self {
        let mut config = StoreConfig::new("/simulated", CLUSTER, NODE);
        config.limits = StoreLimits {
            max_extent_size: 256 << 10,
            min_hole_size: 32 << 10,
            step_size: 32 << 10,
            upload_buffer_size: 64 << 10,
            read_ahead_buffer_size: 64 << 10,
            long_run_buffer_size: 64 << 10,
        };
        Self {
            process_disk: device.open_disk(),
            device,
            config,
        }
    }

    /// Returns a durable directory of format 1, or an empty disk if there is no projection.
    pub async fn with_format1(seed: u64, projections: &[Projection]) -> Self {
        let node = Self::new(seed);
        if projections.is_empty() {
            return node;
        }
        let disk = node.device.open_disk();
        let slot = Some(SLOT.to_index() as u8);
        let identity = (CLUSTER.0, NODE.operator.0, NODE.index, 77u64, slot);
        let mut bytes = postcard::to_extend(&identity, b"CORAVELR\0\x01".to_vec()).unwrap();
        bytes.extend(compute_checksum(&[&bytes]));
        disk.create_directory(CLASS, "projections").await.unwrap();
        disk.replace_file(CLASS, "identity", &bytes).await.unwrap();
        for projection in projections {
            let path = get_format1_path(projection);
            drop(
                disk.create_directory(CLASS, Path::new(&path).parent().unwrap())
                    .await,
            );
            disk.replace_file(CLASS, &path, &projection.encode_payload())
                .await
                .unwrap();
        }
        disk.sync_directory(CLASS, "projections").await.unwrap();
        node
    }

    pub fn fork_store(&self, seed: u64) -> Self {
        Self::from_device(self.device.fork_disk(seed))
    }

    /// Kills the previous process, and starts another.
    pub async fn try_reopen_store(&mut self) -> Result<ProjectionStore, StoreError> {
        self.device.crash_process();
        self.process_disk = self.device.open_disk();
        let _mount = self.device.mount(&self.config.data_dir);
        ProjectionStore::open(&self.config).await
    }

    pub async fn reopen_store(&mut self) -> ProjectionStore {
        self.try_reopen_store().await.unwrap()
    }

    pub fn has_crashed(&self) -> bool {
        self.process_disk.get_space().is_err()
    }

    pub fn get_allocated_bytes(&self) -> u64 {
        let space = self.device.open_disk().get_space().unwrap();
        space.total_bytes - space.available_bytes
    }

    /// Returns the extent and the offset of the newest record of `projection`.
    pub async fn locate_record(&self, projection: &Projection) -> (String, u64) {
        let header = projection.header.to_bytes();
        let is_record = |block: &[u8]| block[PREFIX_SIZE + 10..].starts_with(&header);
        let files = read_all_files(&self.device).await.into_iter().rev();
        let mut locations = files
            .filter(|(path, _)| path.ends_with(".extent"))
            .filter_map(|(path, bytes)| {
                Some((
                    path,
                    bytes.chunks_exact(4096).rposition(is_record)? as u64 * 4096,
                ))
            });
        locations.next().expect("the projection has a record")
    }
}

pub fn get_format1_path(projection: &Projection) -> String {
    let segment = projection.get_id();
    format!("projections/{:04x}/{segment}", segment.group.0)
}

/// Returns the readable files by path.
pub async fn read_all_files(device: &SimulatedDisk) -> BTreeMap<String, Vec<u8>> {
    let (disk, mut files) = (device.open_disk(), BTreeMap::new());
    let mut directories = vec![String::new()];
    while let Some(directory) = directories.pop() {
        for entry in disk.list_directory(CLASS, &directory).await.unwrap() {
            let path = format!("{directory}{}", entry.name);
            if entry.is_directory {
                directories.push(path + "/");
            } else if let Ok(bytes) = disk.read_file(CLASS, &path).await {
                files.insert(path, bytes.to_vec());
            }
        }
    }
    files
}

fn compute_checksum(parts: &[&[u8]]) -> [u8; 8] {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &parts.concat()).to_be_bytes()
}

#[derive(Clone)]
pub struct Projection {
    pub header: ProjectionHeader,
    pub digests: ProjectionDigests,
    blocks: Vec<u8>,
}

impl Projection {
    pub fn generate(counter: u32, data_size: usize, seed: u64) -> Self {
        Self::generate_in(GROUP, counter, data_size, seed)
    }

    pub fn generate_in(group: GroupId, counter: u32, data_size: usize, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let segment = SegmentId {
            group,
            counter,
            ..SegmentId::from_bytes([0; _])
        };
        let geometry = Geometry::from_sizes(16 << 10, data_size, 100).unwrap();
        let header = ProjectionHeader {
            segment,
            slot: SLOT,
            geometry,
        };
        let mut blocks = vec![0; geometry.get_projection_size(SLOT)];
        random.fill(&mut blocks[..]);
        let mut hasher = ProjectionHasher::new(header);
        for (_, range) in geometry.locate_blocks(SLOT, 0..geometry.get_stripe_count()) {
            hasher.add_block(&blocks[range]);
        }
        let mut digests = ProjectionDigests(std::array::from_fn(|_| Digest(random.random())));
        digests.0[SLOT.to_index()] = hasher.compute_digest();
        Self {
            header,
            digests,
            blocks,
        }
    }

    /// Encodes a file of format 1, independently of the store.
    fn encode_payload(&self) -> Vec<u8> {
        let header = self.header.to_bytes();
        let mut bytes = [&b"CORAVELP\0\x01"[..], &header].concat();
        bytes.extend(self.digests.0.iter().flat_map(|digest| digest.0));
        for (index, range) in self.header.geometry.locate_blocks(SLOT, self.get_stripes()) {
            let index = (index as u32).to_be_bytes();
            bytes.extend(compute_checksum(&[&header, &index, &self.blocks[range]]));
        }
        bytes.resize((bytes.len() + 8).next_multiple_of(64) - 8, 0);
        bytes.extend(compute_checksum(&[&bytes]));
        [&bytes[..], &self.blocks].concat()
    }

    /// Changes the blocks so that the record has `bytes` at `offset`. The digest becomes wrong.
    pub fn place_bytes_in_record(&mut self, offset: usize, bytes: &[u8]) {
        let blocks_offset = PREFIX_SIZE + self.encode_payload().len() - self.blocks.len();
        self.blocks[offset - blocks_offset..][..bytes.len()].copy_from_slice(bytes);
    }

    pub async fn get_presence(&self, store: &ProjectionStore) -> Presence {
        store.stat_projections(vec![self.header]).await.unwrap()[0]
    }

    pub fn get_id(&self) -> SegmentId {
        self.header.segment
    }

    pub fn get_stripes(&self) -> Range<usize> {
        0..self.header.geometry.get_stripe_count()
    }

    pub fn get_descriptor(&self) -> SegmentDescriptor {
        SegmentDescriptor {
            id: self.get_id(),
            geometry: self.header.geometry,
            digest_root: self.digests.compute_root(),
        }
    }

    pub fn get_blocks(&self, stripes: Range<usize>) -> Buffer {
        let get_offset = |index| self.header.geometry.get_block_offset(SLOT, index);
        let bytes = &self.blocks[get_offset(stripes.start)..get_offset(stripes.end)];
        let mut buffer = Buffer::allocate(bytes.len());
        buffer.copy_from_slice(bytes);
        buffer
    }

    pub fn build_record(&self, store: &ProjectionStore) -> Result<VerifiedRecord, StoreError> {
        let mut record = store.create_record(self.header)?;
        record.append_blocks(&self.blocks)?;
        record.verify(&self.get_descriptor(), self.digests)
    }

    pub async fn append_to(&self, store: &ProjectionStore) -> Result<ProjectionWriter, StoreError> {
        let mut writer = store.create_projection(self.header).await?;
        for stripes in self
            .header
            .geometry
            .split_into_batches(SLOT, self.get_stripes(), 20_000)
        {
            writer.append_blocks(self.get_blocks(stripes)).await?;
        }
        Ok(writer)
    }

    pub async fn upload_to(&self, store: &ProjectionStore) -> Result<(), StoreError> {
        self.append_to(store)
            .await?
            .commit_if_absent(self.digests)
            .await
    }

    pub async fn restore_to(&self, store: &ProjectionStore) -> Result<(), StoreError> {
        let records = vec![self.build_record(store)?];
        store
            .append_batch(self.get_id().group, records, WorkClass::Repair)
            .await
    }

    /// Reads the whole projection, and panics if a successful read has other bytes.
    pub async fn read_from(&self, store: &ProjectionStore) -> Result<(), StoreError> {
        let reader = store.open_projection(self.get_id()).await?;
        assert_eq!(
            (reader.get_header(), reader.get_digests()),
            (self.header, self.digests)
        );
        assert!(reader.read_blocks(self.get_stripes()).await?[..] == self.blocks[..]);
        Ok(())
    }
}
