//! Which blocks of which items each data message holds. No I/O.

use coravel_protocol::node::{BatchRequest, MAX_DATA_MESSAGE_SIZE};
use coravel_types::{BatchItem, Slot};
use std::ops::Range;

/// Returns the size limit on the data messages that the first helper forms.
pub(crate) fn compute_message_size(window_size: u32) -> usize {
    (window_size as usize * 17 / 32).min(MAX_DATA_MESSAGE_SIZE)
}

/// What a request costs on each link, in the blocks of the target's slot.
#[derive(Clone, Copy)]
pub(crate) struct BatchSizes {
    pub total_size: usize,
    pub max_message_size: usize,
}

impl BatchSizes {
    pub fn new(request: &BatchRequest, slot: Slot) -> Self {
        // Stripe 1 is a largest data stripe, and the key stripe is the smallest of all.
        let list_block_sizes = |item: &BatchItem| {
            let geometry = item.segment.geometry;
            [1, geometry.get_record_stripe()].map(|stripe| geometry.get_block_size(slot, stripe))
        };
        let block_sizes = request.items.iter().flat_map(list_block_sizes);
        let message_size = block_sizes.fold(compute_message_size(request.window_size), usize::max);
        let total_size = compute_batch_size(&request.items, slot);
        Self {
            total_size,
            max_message_size: message_size.min(total_size),
        }
    }
}

/// Returns the total size of the blocks of `items` in `slot`.
fn compute_batch_size(items: &[BatchItem], slot: Slot) -> usize {
    let get_size = |item: &BatchItem| {
        item.segment
            .geometry
            .get_range_size(slot, item.get_stripes())
    };
    items.iter().map(get_size).sum()
}

/// The blocks of one item within one data message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Fragment {
    pub item_index: usize,
    pub stripes: Range<usize>,
    /// The range in the message.
    pub bytes: Range<usize>,
    pub starts_item: bool,
    pub ends_item: bool,
}

/// A position in the concatenated blocks of a batch's items, which have passed `check_items`.
pub(crate) struct BatchCursor<'a> {
    items: &'a [BatchItem],
    /// The target's slot, which gives the size of each block.
    slot: Slot,
    item_index: usize,
    /// The stripes of the current item that precede the position.
    passed_stripe_count: usize,
}

impl<'a> BatchCursor<'a> {
    pub fn new(items: &'a [BatchItem], slot: Slot) -> Self {
        Self {
            items,
            slot,
            item_index: 0,
            passed_stripe_count: 0,
        }
    }

    /// Returns the index of the first incomplete item.
    pub fn get_item_index(&self) -> usize {
        self.item_index
    }

    pub fn is_complete(&self) -> bool {
        self.item_index >= self.items.len()
    }

    /// Moves to the start of the item at `item_index`, unless the position is beyond it.
    pub fn skip_to_item(&mut self, item_index: usize) {
        if item_index > self.item_index {
            (self.item_index, self.passed_stripe_count) = (item_index, 0);
        }
    }

    /// Passes as many whole blocks as fit in `max_size` bytes, and at least one if any remains.
    pub fn take_fragments(&mut self, max_size: usize) -> Vec<Fragment> {
        let (mut fragments, mut size) = (Vec::new(), 0);
        while let Some(item) = self.items.get(self.item_index) {
            let Range { start, end } = item.get_stripes();
            let first_stripe = start + self.passed_stripe_count;
            let (mut stripes, first_byte) = (first_stripe..first_stripe, size);
            while stripes.end < end {
                let block_size = item.segment.geometry.get_block_size(self.slot, stripes.end);
                if size > 0 && size + block_size > max_size {
                    break;
                }
                size += block_size;
                stripes.end += 1;
            }
            self.passed_stripe_count += stripes.len();
            let ends_item = stripes.end == end;
            if !stripes.is_empty() {
                fragments.push(Fragment {
                    item_index: self.item_index,
                    stripes,
                    bytes: first_byte..size,
                    starts_item: first_stripe == start,
                    ends_item,
                });
            }
            if !ends_item {
                break;
            }
            self.skip_to_item(self.item_index + 1);
        }
        fragments
    }

    /// Passes the blocks of a received message. Returns `None` unless `size` ends at a block's end.
    pub fn parse_message(&mut self, size: usize) -> Option<Vec<Fragment>> {
        let fragments = self.take_fragments(size);
        (fragments.last()?.bytes.end == size).then_some(fragments)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_BATCH_ITEM_COUNT;
    use crate::fixtures::{build_segment, get_node};
    use coravel_protocol::node::{NodeRequest, RepairMethod, get_max_request_size};
    use coravel_types::{Digest, Geometry, Identity, SegmentDescriptor, SegmentId, tagged};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    fn build_item(data_size: usize) -> BatchItem {
        let geometry = Geometry::from_sizes(256 << 10, data_size, 100).unwrap();
        BatchItem::from_segment(SegmentDescriptor {
            geometry,
            ..build_segment()
        })
    }

    #[test]
    fn receiver_finds_the_senders_fragments_and_they_cover_each_stripe_once() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..300 {
            let mut items: Vec<_> = (0..8)
                .map(|_| build_item(rng.random_range(0..2 << 20)))
                .collect();
            for BatchItem { stripes, .. } in items.iter_mut().step_by(2) {
                stripes.start = rng.random_range(stripes.clone());
                stripes.end = rng.random_range(stripes.clone()) + 1;
            }
            let (slot, max_size) = (
                Slot::ALL[rng.random_range(0..6)],
                rng.random_range(0..300_000),
            );
            let [mut sender, mut receiver] = [(); 2].map(|()| BatchCursor::new(&items, slot));
            let (mut stripes, mut total_size) = (vec![Vec::new(); items.len()], 0);
            while !sender.is_complete() {
                let fragments = sender.take_fragments(max_size);
                let size = fragments.last().unwrap().bytes.end;
                assert!(
                    size <= max_size || (fragments.len(), fragments[0].stripes.len()) == (1, 1)
                );
                assert!(BatchCursor { ..receiver }.parse_message(size - 1).is_none());
                assert_eq!(receiver.parse_message(size).as_ref(), Some(&fragments));
                total_size += size;
                for fragment in fragments {
                    stripes[fragment.item_index].extend(fragment.stripes);
                }
            }
            assert_eq!(receiver.parse_message(64), None);
            assert_eq!(total_size, compute_batch_size(&items, slot));
            let expected = items.iter().map(|item| Vec::from_iter(item.get_stripes()));
            assert_eq!(stripes, Vec::from_iter(expected));
        }
    }

    #[test]
    fn small_projections_share_messages() {
        let items = vec![build_item(300_000); 200];
        let mut cursor = BatchCursor::new(&items, Slot::ALL[0]);
        let mut message_count = 0;
        while !cursor.take_fragments(MAX_DATA_MESSAGE_SIZE).is_empty() {
            message_count += 1;
        }
        assert!(
            message_count <= items.len().div_ceil(3),
            "message_count={message_count}"
        );
    }

    #[test]
    fn largest_request_fits_in_one_message() {
        let segment = SegmentDescriptor {
            id: SegmentId::from_bytes([0xff; SegmentId::SIZE]),
            geometry: Geometry::try_from([2048, 1024, 2048, 2048]).unwrap(),
            digest_root: Digest([0xff; 32]),
        };
        let request = NodeRequest::RepairBatch(Box::new(BatchRequest {
            items: vec![
                BatchItem {
                    segment,
                    stripes: 1000..1001
                };
                MAX_BATCH_ITEM_COUNT
            ],
            method: RepairMethod::Chain {
                parties: [get_node(u32::MAX); 5],
                nonce: [0xff; 32],
            },
            map_version: Default::default(),
            window_size: u32::MAX,
            mask_cipher: Some(coravel_protocol::node::MaskCipher::Aegis128X2),
            reports_delays: Some(true),
        }));
        let size = tagged::encode_value(&request).len();
        assert!(
            size + 100 <= get_max_request_size(Identity::Node(get_node(0))),
            "size={size}"
        );
    }

    #[test]
    fn request_of_release_0_9_decodes_despite_its_removed_field() {
        const CBOR_NULL: u8 = 0xf6;
        const CBOR_TRUE: u8 = 0xf5;
        let request = NodeRequest::RepairBatch(Box::new(BatchRequest {
            items: vec![build_item(300_000)],
            method: RepairMethod::Copy,
            map_version: Default::default(),
            window_size: 1 << 20,
            mask_cipher: Some(coravel_protocol::node::MaskCipher::Aegis128X2),
            reports_delays: None,
        }));
        let mut bytes = tagged::encode_value(&request);
        let field_offset = bytes.len() - 2;
        assert_eq!(bytes[field_offset], CBOR_NULL);
        bytes[field_offset] = CBOR_TRUE;
        let decoded: NodeRequest = tagged::decode_value(&bytes).unwrap();
        assert_eq!(
            tagged::encode_value(&decoded),
            tagged::encode_value(&request)
        );
    }
}
