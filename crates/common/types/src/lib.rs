//! Identifiers, segment geometry, manifests and the cluster map.
//!
//! These types are stored and sent in the encoding of [`tagged`].

mod address;
mod cluster_map;
mod feature_level;
mod geometry;
mod identity;
mod ids;
mod limits;
mod manifest;
mod node_map;
mod projection;
mod segment_format;
pub mod tagged;
mod work;

pub use address::HostAndPort;
pub use cluster_map::*;
pub use coravel_reprojection::{COLUMN_SIZE, ROW_COUNT, SLOT_COUNT, SYMBOL_SIZE, Slot};
pub use feature_level::*;
pub use geometry::*;
pub use identity::*;
pub use ids::*;
pub use limits::*;
pub use manifest::*;
pub use node_map::*;
pub use projection::*;
pub use segment_format::*;
pub use work::*;

/// Durable projections per segment that acknowledge a write.
pub const WRITE_QUORUM: usize = 5;
/// The projections that decode a segment.
pub const READ_QUORUM: usize = 4;
