//! Pairwise masks (I6).
//!
//! Two parties share a mask if they have no direct link. Both add it, so it cancels, and it hides
//! the links between them from the parties in between. The same secrets authenticate the reports
//! that helpers relay to the target.

use crate::keystream::Keystream;
use crate::plan::{CertifiedPlan, PARTY_COUNT, PlanError, TARGET_POSITION};
use aegis::aegis128x2::Aegis128X2;
use blake3::hazmat::{ContextKey, HasherExt, hash_derive_key_context};
use coravel_pki::Credentials;
use coravel_protocol::node::{DelayReport, MaskCipher, RepairPlan};
use coravel_rpc::CertifiedNode;
use coravel_types::{ClusterId, MaskPublicKey, NodeId, SegmentDescriptor};
use parking_lot::RwLock;
use std::collections::HashMap;
use std::sync::LazyLock;
use zeroize::Zeroizing;

/// Far above the number of nodes. The cache is cleared when it is reached.
const MAX_CACHED_SECRET_COUNT: usize = 8192;
const MAX_LABEL_SIZE: usize = 320;

/// Derives one node's masks, and caches its X25519 shared secrets.
#[derive(Default)]
pub(crate) struct MaskKeys {
    /// Keyed by the local and the peer's public key.
    shared_secrets: RwLock<HashMap<[MaskPublicKey; 2], [u8; 32]>>,
}

impl MaskKeys {
    /// Returns the masks of the party at `position`, which `credentials` belong to.
    pub fn derive_masks(
        &self,
        credentials: &Credentials,
        plan: &CertifiedPlan,
        position: usize,
    ) -> Result<Masks, PlanError> {
        let parties: [_; PARTY_COUNT] = std::array::from_fn(|position| plan.get_party(position));
        let cluster = credentials.get_trust_anchor().get_cluster_id();
        let cipher = plan.get_mask_cipher();
        let derive_key = |peer_position: usize| {
            let pair = [position.min(peer_position), position.max(peer_position)];
            let buffer = &mut [0; _];
            let label = encode_label(cluster, *plan.get_plan(), &parties, pair, buffer);
            let secret = self.compute_shared_secret(credentials, parties[peer_position])?;
            Ok(derive_mask_key(cipher, &secret, label))
        };
        let peer_positions = (0..PARTY_COUNT).filter(|peer| peer.abs_diff(position) > 1);
        let keys = peer_positions.map(derive_key);
        match cipher {
            MaskCipher::Aes128Ctr => {
                let keystreams = keys.map(|key| key.map(Keystream::new));
                keystreams.collect::<Result<_, _>>().map(Masks::Aes128Ctr)
            }
            MaskCipher::Aegis128X2 => {
                let keys = keys.map(|key| key.map(Zeroizing::new));
                keys.collect::<Result<_, _>>().map(Masks::Aegis128X2)
            }
        }
    }

    /// Returns the report of the helper at `position`, which `credentials` belong to.
    pub fn sign_report(
        &self,
        credentials: &Credentials,
        plan: &CertifiedPlan,
        position: usize,
        delay_ms: u32,
    ) -> Result<DelayReport, PlanError> {
        let tag =
            self.compute_report_tag(credentials, plan, [position, TARGET_POSITION], delay_ms)?;
        Ok(DelayReport {
            delay_ms,
            tag: tag.into(),
        })
    }

    /// Returns those of the last helpers' `reports` that no later helper has forged, with their
    /// authors. `credentials` belong to the target.
    pub fn verify_reports(
        &self,
        credentials: &Credentials,
        plan: &CertifiedPlan,
        reports: &[DelayReport],
    ) -> Vec<(NodeId, DelayReport)> {
        let is_authentic = |&(position, report): &(usize, &DelayReport)| {
            let tag = self.compute_report_tag(credentials, plan, [position; 2], report.delay_ms);
            tag.is_ok_and(|tag| tag == report.tag)
        };
        let reports = (0..TARGET_POSITION).rev().zip(reports.iter().rev());
        reports
            .filter(is_authentic)
            .map(|(position, report)| (plan.get_party(position).id, *report))
            .collect()
    }

    /// Only the helper at `helper_position` and the target can compute it. `peer_position` is the
    /// one of them that `credentials` do not belong to.
    fn compute_report_tag(
        &self,
        credentials: &Credentials,
        plan: &CertifiedPlan,
        [helper_position, peer_position]: [usize; 2],
        delay_ms: u32,
    ) -> Result<blake3::Hash, PlanError> {
        let parties: [_; PARTY_COUNT] = std::array::from_fn(|position| plan.get_party(position));
        let cluster = credentials.get_trust_anchor().get_cluster_id();
        let (pair, buffer) = ([helper_position, TARGET_POSITION], &mut [0; _]);
        let mut hasher = blake3::Hasher::new_derive_key("coravel 1 repair delay report");
        hasher.update(&self.compute_shared_secret(credentials, parties[peer_position])?);
        hasher.update(&delay_ms.to_le_bytes());
        hasher.update(encode_label(
            cluster,
            *plan.get_plan(),
            &parties,
            pair,
            buffer,
        ));
        Ok(hasher.finalize())
    }

    fn compute_shared_secret(
        &self,
        credentials: &Credentials,
        peer: CertifiedNode,
    ) -> Result<[u8; 32], PlanError> {
        let mask_secret = credentials
            .get_mask_secret()
            .ok_or(PlanError::NoMaskSecret)?;
        let public_keys = [mask_secret.get_public_key(), peer.mask_public_key];
        if let Some(secret) = self.shared_secrets.read().get(&public_keys) {
            return Ok(*secret);
        }
        let secret = mask_secret
            .compute_shared_secret(&peer.mask_public_key)
            .map_err(|cause| PlanError::MaskKey {
                peer: peer.id,
                cause,
            })?;
        let mut shared_secrets = self.shared_secrets.write();
        if shared_secrets.len() >= MAX_CACHED_SECRET_COUNT {
            shared_secrets.clear();
        }
        shared_secrets.insert(public_keys, secret);
        Ok(secret)
    }
}

/// Each cipher has its own context, so no key is used with both.
fn derive_mask_key(cipher: MaskCipher, shared_secret: &[u8; 32], label: &[u8]) -> [u8; 16] {
    static CONTEXT_KEYS: LazyLock<[ContextKey; 2]> = LazyLock::new(|| {
        ["coravel 1 repair mask", "coravel 2 repair mask"].map(hash_derive_key_context)
    });
    let mut hasher = blake3::Hasher::new_from_context_key(&CONTEXT_KEYS[cipher as usize]);
    let mut key = [0; 16];
    hasher.update(shared_secret).update(label);
    hasher.finalize_xof().fill(&mut key);
    key
}

/// Returns the public input of one pair's mask key. Every release derives the same bytes, or a
/// chain that mixes releases fails. Integers wider than a byte are LEB128, as in postcard.
fn encode_label<'a>(
    cluster: ClusterId,
    plan: RepairPlan,
    parties: &[CertifiedNode; PARTY_COUNT],
    pair: [usize; 2],
    buffer: &'a mut [u8; MAX_LABEL_SIZE],
) -> &'a [u8] {
    let SegmentDescriptor {
        id,
        geometry,
        digest_root,
    } = plan.segment;
    let fields = (
        cluster.0,
        (id.group.0, id.shard, id.hospital.0, id.lease.0, id.counter),
        <[u16; 4]>::from(geometry),
        digest_root.0,
        plan.parties.map(|node| (node.operator.0, node.index)),
        plan.nonce,
        parties.map(|party| u8::from(party.slot)),
        pair.map(|position| (position as u8, parties[position].mask_public_key.0)),
    );
    postcard::to_slice(&fields, buffer).expect("a label has at most MAX_LABEL_SIZE bytes")
}

/// One party's keystreams for one plan. They run over the target projection's blocks.
pub(crate) enum Masks {
    Aes128Ctr(Vec<Keystream>),
    /// The keys. Each block has its own keystream, whose nonce is the block's offset.
    Aegis128X2(Vec<Zeroizing<[u8; 16]>>),
}

impl Masks {
    /// XORs every keystream into `block`, which is exactly one block of the target's projection
    /// and starts at `offset` in it.
    ///
    /// A target may repeat its nonce. Each keystream byte therefore belongs to one byte of the
    /// projection, whatever range is requested.
    ///
    /// Meanwhile `prefetched` may be loaded into the CPU's cache (journal/repair-data-path.md).
    pub fn apply_masks(&self, offset: usize, block: &mut [u8], prefetched: &[u8]) {
        match self {
            Self::Aes128Ctr(keystreams) => {
                /// Stays in the L1 cache for all keystreams.
                const CHUNK_SIZE: usize = 16 << 10;
                let mut prefetched_parts = prefetched.chunks(CHUNK_SIZE.div_ceil(keystreams.len()));
                for (index, chunk) in block.chunks_mut(CHUNK_SIZE).enumerate() {
                    for keystream in keystreams {
                        let part = prefetched_parts.next().unwrap_or_default();
                        keystream.apply_keystream(offset + index * CHUNK_SIZE, chunk, part);
                    }
                }
            }
            Self::Aegis128X2(keys) => {
                let nonce = (offset as u128).to_le_bytes();
                for key in keys {
                    Aegis128X2::<16>::new(key, &nonce).stream_xor_in_place(block);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{build_map, build_segment, get_node};
    use coravel_pki::TestCluster;
    use coravel_types::{Digest, Geometry, Identity, OperatorId, SegmentId, Slot};
    use std::collections::HashSet;

    const CIPHERS: [MaskCipher; 2] = [MaskCipher::Aes128Ctr, MaskCipher::Aegis128X2];

    struct Parties {
        credentials: Vec<Credentials>,
        public_keys: Vec<MaskPublicKey>,
        cipher: MaskCipher,
    }

    impl Parties {
        fn new() -> Self {
            let cluster = TestCluster::new();
            let issue_credentials =
                |index| cluster.issue_credentials(Identity::Node(get_node(index)));
            let credentials: Vec<_> = (0..6).map(issue_credentials).collect();
            let get_key = |own: &Credentials| own.get_mask_secret().unwrap().get_public_key();
            Self {
                public_keys: credentials.iter().map(get_key).collect(),
                credentials,
                cipher: MaskCipher::Aegis128X2,
            }
        }

        /// Also returns the credentials of the party at `position`.
        fn certify_plan(
            &self,
            plan: RepairPlan,
            position: usize,
        ) -> Result<(&Credentials, CertifiedPlan), PlanError> {
            let certified = CertifiedPlan::certify_plan(plan, &build_map(), |id| {
                let index = id.operator.0 as usize;
                Ok(CertifiedNode {
                    id,
                    slot: Slot::ALL[index],
                    mask_public_key: self.public_keys[index],
                })
            });
            let credentials = &self.credentials[plan.parties[position].operator.0 as usize];
            Ok((credentials, certified?.with_mask_cipher(self.cipher)))
        }

        fn derive_masks(&self, plan: RepairPlan, position: usize) -> Result<Masks, PlanError> {
            let (credentials, certified) = self.certify_plan(plan, position)?;
            MaskKeys::default().derive_masks(credentials, &certified, position)
        }

        fn compute_mask_sum(
            &self,
            plan: RepairPlan,
            positions: std::ops::Range<usize>,
        ) -> [u8; 64] {
            let mut sum = [0; 64];
            for position in positions {
                self.derive_masks(plan, position)
                    .unwrap()
                    .apply_masks(0, &mut sum, &[]);
            }
            sum
        }
    }

    fn build_plan() -> RepairPlan {
        RepairPlan {
            segment: build_segment(),
            parties: [0, 1, 2, 3, 5].map(get_node),
            nonce: [0; 32],
        }
    }

    #[test]
    fn target_accepts_only_the_reports_that_their_own_helpers_made_for_the_plan() {
        let (parties, plan, keys) = (Parties::new(), build_plan(), MaskKeys::default());
        let sign_report = |plan, own_position, position: usize| {
            let (credentials, plan) = parties.certify_plan(plan, own_position).unwrap();
            keys.sign_report(credentials, &plan, position, position as u32)
                .unwrap()
        };
        let list_accepted = |reports: &[DelayReport]| {
            let (credentials, certified) = parties.certify_plan(plan, TARGET_POSITION).unwrap();
            let reports = keys.verify_reports(credentials, &certified, reports);
            Vec::from_iter(reports.into_iter().map(|(node, report)| {
                assert_eq!(node, plan.parties[report.delay_ms as usize]);
                report.delay_ms
            }))
        };
        let reports = [0, 1, 2, 3].map(|position| sign_report(plan, position, position));
        assert_eq!(list_accepted(&reports), [3, 2, 1, 0]);
        assert_eq!(list_accepted(&reports[2..]), [3, 2]);
        let other_plan = RepairPlan {
            nonce: [1; 32],
            ..plan
        };
        for forged in [
            DelayReport {
                delay_ms: 0,
                ..reports[1]
            },
            reports[0],
            sign_report(plan, 2, 1),
            sign_report(other_plan, 1, 1),
        ] {
            assert_eq!(
                list_accepted(&[reports[0], forged, reports[2], reports[3]]),
                [3, 2, 0]
            );
        }
    }

    #[test]
    fn mask_equals_that_of_release_0_2() {
        let parties = [4u8, 0, 3, 1, 5].map(|slot| CertifiedNode {
            id: NodeId {
                operator: OperatorId(70_000 + u32::from(slot)),
                index: 100 * u32::from(slot),
            },
            slot: Slot::ALL[usize::from(slot)],
            mask_public_key: MaskPublicKey([200 + slot; 32]),
        });
        let plan = RepairPlan {
            segment: SegmentDescriptor {
                id: SegmentId::from_bytes(std::array::from_fn(|index| 130 + index as u8)),
                geometry: Geometry::from_sizes(256 << 10, 15_000_000, 3000).unwrap(),
                digest_root: Digest([7; 32]),
            },
            parties: parties.map(|party| party.id),
            nonce: [9; 32],
        };
        let buffer = &mut [0; _];
        let label = encode_label(ClusterId([3; 16]), plan, &parties, [1, 4], buffer);
        let mut mask = [0; 64];
        Keystream::new(derive_mask_key(MaskCipher::Aes128Ctr, &[5; 32], label)).apply_keystream(
            0,
            &mut mask,
            &[],
        );
        assert_eq!(
            u128::from_be_bytes(*mask.first_chunk().unwrap()),
            0x2cab5cb38defe3512fac8211ba9a081a
        );
    }

    /// `cargo test --release -p coravel-chain measure_masks -- --ignored --nocapture`
    #[test]
    #[ignore = "a measurement"]
    fn measure_masks() {
        let mut block = coravel_runtime::Buffer::allocate(64 << 10);
        let keys = [[1; 16], [2; 16]];
        for (name, masks) in [
            ("AES-CTR", Masks::Aes128Ctr(keys.map(Keystream::new).into())),
            ("AEGIS", Masks::Aegis128X2(keys.map(Zeroizing::new).into())),
        ] {
            let measure_rate = |_| {
                let started_at = std::time::Instant::now();
                for _ in 0..100 {
                    masks.apply_masks(0, std::hint::black_box(&mut block), &[]);
                }
                (100 * keys.len() * block.len()) as f64 / started_at.elapsed().as_nanos() as f64
            };
            let mut rates: Vec<_> = (0..301).map(measure_rate).collect();
            rates.sort_by(f64::total_cmp);
            println!("{name}: median {:.1} GB/s per mask", rates[150]);
        }
    }

    #[test]
    fn largest_label_fits_in_its_buffer() {
        let id = NodeId {
            operator: OperatorId(u32::MAX),
            index: u32::MAX,
        };
        let party = CertifiedNode {
            id,
            slot: Slot::ALL[5],
            mask_public_key: MaskPublicKey([0xff; 32]),
        };
        let mut plan = RepairPlan {
            parties: [id; PARTY_COUNT],
            ..build_plan()
        };
        plan.segment.id = SegmentId::from_bytes([0xff; _]);
        plan.segment.geometry = Geometry::try_from([2048, 1024, 2048, 2048]).unwrap();
        let size = encode_label(
            ClusterId([0xff; 16]),
            plan,
            &[party; _],
            [2, 4],
            &mut [0; _],
        )
        .len();
        assert!(size < MAX_LABEL_SIZE, "size={size}");
    }

    #[test]
    fn masks_cancel_at_the_target_and_on_no_link() {
        let mut parties = Parties::new();
        for cipher in CIPHERS {
            parties.cipher = cipher;
            for end in 1..=PARTY_COUNT {
                let is_zero = parties.compute_mask_sum(build_plan(), 0..end) == [0; 64];
                assert_eq!(is_zero, end == PARTY_COUNT, "cipher={cipher:?}, end={end}");
            }
            let count_masks = |position| match parties.derive_masks(build_plan(), position).unwrap()
            {
                Masks::Aes128Ctr(keystreams) => keystreams.len(),
                Masks::Aegis128X2(keys) => keys.len(),
            };
            assert_eq!([0, 1, 2, 3, 4].map(count_masks), [3, 2, 2, 2, 3]);
        }
    }

    #[test]
    fn every_plan_field_changes_the_masks() {
        let mut parties = Parties::new();
        for cipher in CIPHERS {
            parties.cipher = cipher;
            let mut plans = [build_plan(); 5];
            plans[1].nonce[31] = 1;
            plans[2].segment.id.counter = 1;
            plans[3].segment.geometry = Geometry::from_sizes(4096, 11_000, 100).unwrap();
            // Position 1 shares no mask with position 0.
            plans[4].parties[1] = get_node(4);
            let sums: HashSet<_> = plans
                .iter()
                .map(|plan| parties.compute_mask_sum(*plan, 0..1))
                .collect();
            assert_eq!(sums.len(), plans.len());
        }
    }

    #[test]
    fn ciphers_derive_different_keys_from_one_label() {
        let [aes_key, aegis_key] =
            CIPHERS.map(|cipher| derive_mask_key(cipher, &[5; 32], b"label"));
        assert_ne!(aes_key, aegis_key);
    }

    /// AEGIS encryption absorbs its input. Its masks would then depend on their order.
    #[test]
    fn aegis_mask_depends_on_the_offset_and_not_on_the_data() {
        let masks = Masks::Aegis128X2(vec![Zeroizing::new([1; 16])]);
        let compute_mask = |offset, fill_byte| {
            let mut block = [fill_byte; 1000];
            masks.apply_masks(offset, &mut block, &[]);
            block.map(|byte| byte ^ fill_byte)
        };
        assert_eq!(compute_mask(1000, 0), compute_mask(1000, 0xa5));
        assert_ne!(compute_mask(1000, 0), compute_mask(2000, 0));
    }

    #[test]
    fn copied_public_key_does_not_cancel_two_masks() {
        let mut parties = Parties::new();
        parties.public_keys[3] = parties.public_keys[5];
        assert_ne!(parties.compute_mask_sum(build_plan(), 1..2), [0; 64]);
    }

    #[test]
    fn low_order_public_key_is_refused() {
        let mut parties = Parties::new();
        parties.public_keys[5] = MaskPublicKey([0; 32]);
        assert!(matches!(
            parties.derive_masks(build_plan(), 0),
            Err(PlanError::MaskKey { .. })
        ));
    }
}
