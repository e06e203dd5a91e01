//! Generated projections, and a store in a temporary directory.

use coravel_runtime::Buffer;
use coravel_store::{ProjectionStore, ProjectionWriter, StoreConfig, StoreError, VerifiedRecord};
use coravel_types::*;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::ops::Range;
use std::path::PathBuf;
use tempfile::TempDir;

pub const SLOT: Slot = Slot::ALL[4];
pub const GROUP: GroupId = GroupId(0x1a);

pub struct Fixture {
    pub config: StoreConfig,
    pub store: ProjectionStore,
    pub directory: TempDir,
}

impl Fixture {
    pub fn new() -> Self {
        Self::create_in(env!("CARGO_TARGET_TMPDIR"))
    }

    /// One store that uses the thread pools, unless the build is on tmpfs, and one that does not.
    pub fn create_on_disk_and_tmpfs() -> [Self; 2] {
        [Self::new(), Self::create_in("/dev/shm")]
    }

    fn create_in(parent: &str) -> Self {
        let directory = tempfile::tempdir_in(parent).unwrap();
        let node = NodeId {
            operator: OperatorId(4),
            index: 1,
        };
        let config = StoreConfig::new(directory.path().join("data"), ClusterId([1; _]), node);
        Self {
            store: ProjectionStore::open(&config).unwrap(),
            config,
            directory,
        }
    }

    pub fn reopen_store(self) -> Self {
        drop(self.store);
        Self {
            store: ProjectionStore::open(&self.config).unwrap(),
            ..self
        }
    }

    pub fn get_path(&self, segment: SegmentId) -> PathBuf {
        self.config
            .data_dir
            .join(format!("projections/001a/{segment}"))
    }
}

#[derive(Clone)]
pub struct Projection {
    pub header: ProjectionHeader,
    pub digests: ProjectionDigests,
    blocks: Vec<u8>,
}

impl Projection {
    pub fn generate(counter: u32, data_size: usize, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let segment = SegmentId {
            group: GROUP,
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
        record.append_blocks(&self.blocks, |_, _| {})?;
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
        self.append_to(store).await?.commit(self.digests).await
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
