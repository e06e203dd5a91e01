//! Segments in the order of their last use, with a bound on their total size.

use coravel_types::SegmentId;
use lru::LruCache;

pub(super) struct SegmentLru<V> {
    entries: LruCache<SegmentId, (V, u64)>,
    total_size: u64,
    capacity: u64,
}

impl<V> SegmentLru<V> {
    pub fn new(capacity: u64) -> Self {
        Self {
            entries: LruCache::unbounded(),
            total_size: 0,
            capacity,
        }
    }

    pub fn get_capacity(&self) -> u64 {
        self.capacity
    }

    pub fn get_total_size(&self) -> u64 {
        self.total_size
    }

    pub fn list_segments(&self) -> Vec<SegmentId> {
        self.entries.iter().map(|(&segment, _)| segment).collect()
    }

    pub fn clear_segments(&mut self) {
        *self = Self::new(self.capacity);
    }

    /// Removes the least recently used segments until they have `min_size` bytes or none remains.
    /// Returns them and their size.
    pub fn evict_segments(&mut self, min_size: u64) -> (Vec<SegmentId>, u64) {
        let (mut evicted, mut evicted_size) = (Vec::new(), 0);
        while evicted_size < min_size
            && let Some((segment, (_, size))) = self.entries.pop_lru()
        {
            evicted_size += size;
            evicted.push(segment);
        }
        self.total_size -= evicted_size;
        (evicted, evicted_size)
    }

    pub fn contains_segment(&self, segment: SegmentId) -> bool {
        self.entries.contains(&segment)
    }

    /// Counts as a use.
    pub fn get_segment(&mut self, segment: SegmentId) -> Option<&V> {
        self.entries.get(&segment).map(|(value, _)| value)
    }

    /// Returns the value and its size.
    pub fn remove_segment(&mut self, segment: SegmentId) -> Option<(V, u64)> {
        let entry = self.entries.pop(&segment)?;
        self.total_size -= entry.1;
        Some(entry)
    }

    /// Returns the evicted segments: only `segment` itself if `size` exceeds the capacity.
    pub fn insert_segment(&mut self, segment: SegmentId, value: V, size: u64) -> Vec<SegmentId> {
        self.remove_segment(segment);
        if size > self.capacity {
            return vec![segment];
        }
        let (evicted, _) =
            self.evict_segments(self.total_size.saturating_sub(self.capacity - size));
        self.entries.put(segment, (value, size));
        self.total_size += size;
        evicted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn insertion_evicts_the_least_recently_used_segments() {
        let ids = [0, 1, 2, 3].map(|byte| SegmentId::from_bytes([byte; SegmentId::SIZE]));
        let mut lru = SegmentLru::new(10);
        for id in &ids[..3] {
            assert_eq!(lru.insert_segment(*id, (), 3), []);
        }
        assert_eq!(lru.insert_segment(ids[2], (), 4), []);
        lru.get_segment(ids[0]);
        assert_eq!(lru.insert_segment(ids[3], (), 11), [ids[3]]);
        assert_eq!(lru.insert_segment(ids[3], (), 4), [ids[1], ids[2]]);
        assert_eq!(lru.total_size, 7);
    }
}
