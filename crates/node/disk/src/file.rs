//! The contents of a file.

use crate::backend::{FileHandle, FileSystem, Request, Transfer};
use crate::disk::check_path;
use crate::scheduler::get_max_request_size;
use crate::{BLOCK_SIZE, Disk, Metadata};
use bytes::Bytes;
use coravel_runtime::Buffer;
use coravel_types::WorkClass;
use std::io::{self, ErrorKind};
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The kernel's offsets are signed.
const MAX_OFFSET: u64 = i64::MAX as u64;
/// 128 pages, the fewest that common devices accept in one request (`max_segments`).
const MAX_FRAGMENT_SIZE: usize = 512 << 10;

/// An open file. It is closed when the last clone is dropped.
#[derive(Clone)]
pub struct DiskFile {
    pub(crate) disk: Disk,
    pub(crate) handle: Arc<dyn FileHandle>,
}

impl DiskFile {
    pub(crate) fn new(disk: Disk, handle: Arc<dyn FileHandle>) -> Self {
        Self { disk, handle }
    }

    /// Reads from the medium the bytes of `range` that precede the end of the file. The range needs
    /// no alignment. Memory for the whole range is allocated first.
    pub async fn read_range(&self, class: WorkClass, range: Range<u64>) -> io::Result<Buffer> {
        check_range(&range, 1)?;
        if range.is_empty() {
            return Ok(Buffer::allocate(0));
        }
        let offset = range.start - range.start % BLOCK_SIZE;
        let end = range.end.next_multiple_of(BLOCK_SIZE);
        let mut buffer = Buffer::allocate_page_aligned((end - offset) as usize);
        let (handle, mut position) = (self.handle.clone(), offset);
        let plan_request = move |handle: &dyn FileHandle, position| {
            Request::Read(plan_transfer(handle, class, position..end))
        };
        let first_request = plan_request(&*handle, position);
        let read_part = move |request: Request| {
            let part_size = request
                .get_transfer()
                .map_or(0, |transfer| transfer.size as usize);
            let part = &mut buffer[(position - offset) as usize..][..part_size];
            let read_size = handle.read_blocks(position, part)?;
            position += read_size as u64;
            if read_size == part_size && position < end {
                return Ok(ControlFlow::Continue(plan_request(&*handle, position)));
            }
            buffer.truncate((position.min(range.end) - offset) as usize);
            buffer.remove_prefix((range.start - offset) as usize);
            Ok(ControlFlow::Break(std::mem::replace(
                &mut buffer,
                Buffer::allocate(0),
            )))
        };
        self.disk
            .run_requests(class, first_request, read_part)
            .await
    }

    /// Writes the concatenation of `parts` at `offset`. The offset and the total size must be
    /// multiples of `BLOCK_SIZE`. The parts are copied unless the address and size of each are too.
    /// After an error any of the range's sectors may have been written.
    pub async fn write_blocks(
        &self,
        class: WorkClass,
        offset: u64,
        parts: Vec<Bytes>,
    ) -> io::Result<()> {
        self.run_write(class, offset, parts, None).await
    }

    /// Like `write_blocks` and then `sync_data`, but in one job, which saves their thread wakeups
    /// (journal/small-objects.md). Finally runs `check_name`, because an open file accepts writes
    /// after its name has been deleted or replaced. Does nothing if `parts` has no bytes.
    pub async fn commit_blocks(
        &self,
        class: WorkClass,
        offset: u64,
        parts: Vec<Bytes>,
        path: impl AsRef<Path>,
    ) -> io::Result<()> {
        self.run_write(class, offset, parts, Some(check_path(path)?))
            .await
    }

    /// Fails with `NotFound` if `path` does not exist, or is another file.
    pub async fn check_name(&self, class: WorkClass, path: impl AsRef<Path>) -> io::Result<()> {
        let (file_system, path) = (self.disk.file_system.clone(), check_path(path)?);
        self.run_on_handle(class, Request::Metadata, move |handle| {
            check_inode(&*file_system, &path, handle)
        })
        .await
    }

    async fn run_write(
        &self,
        class: WorkClass,
        offset: u64,
        mut parts: Vec<Bytes>,
        commit_path: Option<PathBuf>,
    ) -> io::Result<()> {
        parts.retain(|part| !part.is_empty());
        let size: usize = parts.iter().map(Bytes::len).sum();
        check_range(&(offset..offset.saturating_add(size as u64)), BLOCK_SIZE)?;
        if size == 0 {
            return Ok(());
        }
        if !parts.iter().all(|part| is_block_aligned(part)) {
            parts = vec![copy_to_blocks(&parts)];
        }
        let (handle, mut range) = (self.handle.clone(), offset..offset + size as u64);
        let first_request = Request::Write(plan_transfer(&*handle, class, range.clone()));
        let mut write_part = move |request: Request| {
            let part_size = request.get_transfer().map_or(0, |transfer| transfer.size);
            let mut request_parts = take_prefix(&mut parts, part_size as usize);
            if is_fragmented(&request_parts) {
                request_parts = vec![copy_to_blocks(&request_parts)];
            }
            handle.write_blocks(range.start, &request_parts)?;
            range.start += part_size;
            if range.is_empty() {
                return Ok(ControlFlow::Break(()));
            }
            Ok(ControlFlow::Continue(Request::Write(plan_transfer(
                &*handle,
                class,
                range.clone(),
            ))))
        };
        let (handle, file_system) = (self.handle.clone(), self.disk.file_system.clone());
        let run_step = move |request| match (request, &commit_path) {
            (_, None) => write_part(request),
            (Request::Flush, _) => {
                handle.sync_data()?;
                Ok(ControlFlow::Continue(Request::Metadata))
            }
            (Request::Metadata, Some(path)) => {
                check_inode(&*file_system, path, &*handle)?;
                Ok(ControlFlow::Break(()))
            }
            _ => {
                let next_write = write_part(request)?.continue_value();
                Ok(ControlFlow::Continue(next_write.unwrap_or(Request::Flush)))
            }
        };
        self.disk.run_requests(class, first_request, run_step).await
    }

    /// Replaces the contents of the file, not atomically. `contents` may have any size.
    pub async fn write_contents(&self, class: WorkClass, contents: &[u8]) -> io::Result<()> {
        self.write_blocks(class, 0, vec![copy_to_blocks(&[contents])])
            .await?;
        self.set_size(class, contents.len() as u64).await
    }

    /// Reserves space for the aligned `range`, and extends the file to its end if it is shorter.
    /// Existing contents stay, and new blocks read as zeros.
    pub async fn preallocate(&self, class: WorkClass, range: Range<u64>) -> io::Result<()> {
        self.change_allocation(class, range, FileHandle::preallocate)
            .await
    }

    /// Frees the space of the aligned `range`, which then reads as zeros. The size stays.
    pub async fn punch_hole(&self, class: WorkClass, range: Range<u64>) -> io::Result<()> {
        self.change_allocation(class, range, FileHandle::punch_hole)
            .await
    }

    /// Truncates the file, or extends it with a hole.
    pub async fn set_size(&self, class: WorkClass, size: u64) -> io::Result<()> {
        check_range(&(0..size), 1)?;
        self.run_on_handle(class, Request::Metadata, move |handle| {
            handle.set_size(size)
        })
        .await
    }

    /// Returns the first range at or after `offset` that is not a hole. Preallocated blocks that
    /// were never written may count as either.
    pub async fn find_data(&self, class: WorkClass, offset: u64) -> io::Result<Option<Range<u64>>> {
        self.run_on_handle(class, Request::Metadata, move |handle| {
            handle.find_data(offset)
        })
        .await
    }

    /// Makes the completed changes of contents and size durable, but not the file's name. After an
    /// error a second call may succeed without doing so, although the changes stay readable.
    pub async fn sync_data(&self, class: WorkClass) -> io::Result<()> {
        self.run_on_handle(class, Request::Flush, FileHandle::sync_data)
            .await
    }

    pub async fn get_metadata(&self, class: WorkClass) -> io::Result<Metadata> {
        self.run_on_handle(class, Request::Metadata, FileHandle::get_metadata)
            .await
    }

    async fn change_allocation(
        &self,
        class: WorkClass,
        range: Range<u64>,
        change: fn(&(dyn FileHandle + 'static), Range<u64>) -> io::Result<()>,
    ) -> io::Result<()> {
        check_range(&range, BLOCK_SIZE)?;
        if range.is_empty() {
            return Ok(());
        }
        self.run_on_handle(class, Request::Metadata, move |handle| {
            change(handle, range)
        })
        .await
    }

    pub(crate) async fn run_on_handle<T: Send + 'static>(
        &self,
        class: WorkClass,
        request: Request,
        operation: impl FnOnce(&(dyn FileHandle + 'static)) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let handle = self.handle.clone();
        self.disk
            .run_request(class, request, move || operation(&*handle))
            .await
    }
}

fn check_inode(
    file_system: &dyn FileSystem,
    path: &Path,
    handle: &dyn FileHandle,
) -> io::Result<()> {
    let (inode, expected) = (file_system.get_metadata(path)?.inode, handle.get_inode());
    if inode == expected {
        return Ok(());
    }
    let message = format!("{path:?} was replaced: its inode is {inode}, expected {expected}");
    Err(io::Error::new(ErrorKind::NotFound, message))
}

/// Returns the first request of a transfer of `range`.
fn plan_transfer(handle: &dyn FileHandle, class: WorkClass, range: Range<u64>) -> Transfer {
    Transfer {
        inode: handle.get_inode(),
        offset: range.start,
        size: (range.end - range.start).min(get_max_request_size(class)),
    }
}

/// Removes and returns the first `size` bytes of `parts`.
fn take_prefix(parts: &mut Vec<Bytes>, mut size: usize) -> Vec<Bytes> {
    let mut prefix = Vec::new();
    for part in parts.iter_mut() {
        if size == 0 {
            break;
        }
        let part_size = part.len().min(size);
        prefix.push(part.split_to(part_size));
        size -= part_size;
    }
    parts.retain(|part| !part.is_empty());
    prefix
}

fn check_range(range: &Range<u64>, alignment: u64) -> io::Result<()> {
    let problem = if range.start > range.end || range.end > MAX_OFFSET {
        "is reversed or exceeds the largest file offset".into()
    } else if !range.start.is_multiple_of(alignment) || !range.end.is_multiple_of(alignment) {
        format!("is not aligned to {alignment} bytes")
    } else {
        return Ok(());
    };
    Err(io::Error::new(
        ErrorKind::InvalidInput,
        format!("file range {range:?} {problem}"),
    ))
}

/// Small buffers have 4 KiB pages, and the kernel splits a request that has too many of those.
fn is_fragmented(parts: &[Bytes]) -> bool {
    let sizes = parts.iter().map(Bytes::len);
    let small_size: usize = sizes.filter(|size| *size <= MAX_FRAGMENT_SIZE).sum();
    parts.len() > 2 && small_size > MAX_FRAGMENT_SIZE
}

fn is_block_aligned(bytes: &[u8]) -> bool {
    (bytes.as_ptr().addr() | bytes.len()).is_multiple_of(BLOCK_SIZE as usize)
}

/// Concatenates `parts` in aligned memory, and pads them with zeros to whole blocks.
pub(crate) fn copy_to_blocks(parts: &[impl AsRef<[u8]>]) -> Bytes {
    let size: usize = parts.iter().map(|part| part.as_ref().len()).sum();
    let mut buffer = Buffer::allocate_page_aligned(size.next_multiple_of(BLOCK_SIZE as usize));
    let mut remainder = &mut buffer[..];
    for part in parts {
        let destination;
        (destination, remainder) = remainder.split_at_mut(part.as_ref().len());
        destination.copy_from_slice(part.as_ref());
    }
    remainder.fill(0);
    buffer.into_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_small_parts_are_fragmented() {
        let create_parts = |count, size| vec![Bytes::from(vec![0; size]); count];
        assert!(is_fragmented(&create_parts(16, 80 << 10)));
        assert!(!is_fragmented(&create_parts(6, 80 << 10)));
        assert!(!is_fragmented(&create_parts(2, 512 << 10)));
        assert!(!is_fragmented(&create_parts(3, 1 << 20)));
    }
}
