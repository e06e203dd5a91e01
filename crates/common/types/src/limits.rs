//! Limits of S3, which the gateway and the catalog both enforce.

/// In bytes of UTF-8.
pub const MAX_OBJECT_KEY_SIZE: usize = 1024;
/// The base64 of the longest object key and a 16-byte tag.
pub const MAX_SEALED_KEY_SIZE: usize = (4 * (MAX_OBJECT_KEY_SIZE + 16)).div_ceil(3);
/// The most parts in one multipart upload, and the highest part number.
pub const MAX_PART_COUNT: usize = 10_000;
/// The most keys in one `DeleteObjects` request.
pub const MAX_DELETED_KEY_COUNT: usize = 1000;
