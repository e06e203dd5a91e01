//! Units of work, and the order in which shared resources serve them.

use crate::SegmentDescriptor;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The disk, the CPU and the link serve a lesser class first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(index_only)]
pub enum WorkClass {
    #[n(0)]
    Read,
    #[n(1)]
    Upload,
    /// Repair that is urgent or behind its deadline. It has a larger minimum share than `Repair`.
    #[n(4)]
    PriorityRepair,
    #[n(2)]
    Repair,
    #[n(3)]
    Maintenance,
}

impl WorkClass {
    pub const ALL: [Self; 5] = [
        Self::Read,
        Self::Upload,
        Self::PriorityRepair,
        Self::Repair,
        Self::Maintenance,
    ];

    pub fn is_repair(self) -> bool {
        matches!(self, Self::PriorityRepair | Self::Repair)
    }

    /// Returns the value of the `class` label in metrics.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Upload => "upload",
            Self::PriorityRepair => "priority_repair",
            Self::Repair => "repair",
            Self::Maintenance => "maintenance",
        }
    }
}

/// Consecutive stripes of one segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct BatchItem {
    #[n(0)]
    pub segment: SegmentDescriptor,
    #[n(1)]
    pub stripes: Range<u16>,
}

impl BatchItem {
    /// Returns the item that covers every stripe of `segment`.
    pub fn from_segment(segment: SegmentDescriptor) -> Self {
        let stripes = 0..segment.geometry.get_stripe_count() as u16;
        Self { segment, stripes }
    }

    pub fn get_stripes(&self) -> Range<usize> {
        self.stripes.start.into()..self.stripes.end.into()
    }

    pub fn is_whole_projection(&self) -> bool {
        *self == Self::from_segment(self.segment)
    }
}
