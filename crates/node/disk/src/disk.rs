//! Directories and names.

use crate::backend::{Dispatcher, FileSystem, Job, Request};
use crate::metrics::{DiskMetrics, RequestCounters};
use crate::real::{Access, RealFileSystem, ThreadPool};
use crate::{DirectoryEntry, DiskFile, Metadata, Space, simulated};
use coravel_runtime::Buffer;
use coravel_types::WorkClass;
use std::io::{self, ErrorKind};
use std::ops::ControlFlow;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;

/// A directory tree. Paths are relative to its root, which is `""`.
#[derive(Clone)]
pub struct Disk {
    pub(crate) file_system: Arc<dyn FileSystem>,
    dispatcher: Arc<dyn Dispatcher>,
    pub(crate) counters: Arc<RequestCounters>,
}

impl Disk {
    /// Creates `root` durably if it is absent, and locks it until this disk and all its files are
    /// dropped. Fails with `ErrorKind::WouldBlock` if it is locked. Blocks. The disk's threads
    /// cannot have a higher CPU class than the caller.
    ///
    /// Opens the simulated disk instead if the calling thread has mounted one at `root`.
    pub fn open(root: &Path) -> io::Result<Self> {
        match simulated::find_mounted_disk(root) {
            Some(disk) => Ok(disk.open_disk()),
            None => Self::open_real(root, Access::ReadWrite),
        }
    }

    /// Opens `root` without a lock. Every change then fails. Blocks.
    pub fn open_read_only(root: &Path) -> io::Result<Self> {
        Self::open_real(root, Access::ReadOnly)
    }

    fn open_real(root: &Path, access: Access) -> io::Result<Self> {
        let file_system = RealFileSystem::open(root, access)?;
        Ok(Self::new(
            Arc::new(file_system),
            Arc::new(ThreadPool::start()?),
        ))
    }

    pub(crate) fn new(file_system: Arc<dyn FileSystem>, dispatcher: Arc<dyn Dispatcher>) -> Self {
        Self {
            file_system,
            dispatcher,
            counters: Arc::default(),
        }
    }

    pub fn get_metrics(&self) -> DiskMetrics {
        DiskMetrics {
            counters: self.counters.clone(),
            dispatcher: Arc::downgrade(&self.dispatcher),
        }
    }

    /// Returns for how long the device has completed none of its requests, or has held one that is
    /// not a read. Time in the scheduler's queue does not count.
    pub fn get_stall_duration(&self) -> Duration {
        self.dispatcher.get_status().stall_duration
    }

    /// Returns whether most recent requests took over 3 ms per `BACKGROUND_REQUEST_SIZE`, as on a
    /// spinning disk. Fewer and longer transfers are then worth their memory.
    pub fn is_slow(&self) -> bool {
        self.dispatcher.get_status().is_slow
    }

    /// Fails with `AlreadyExists` if `path` exists, and with `NotFound` if its parent does not.
    pub async fn create_directory(
        &self,
        class: WorkClass,
        path: impl AsRef<Path>,
    ) -> io::Result<()> {
        self.run_on_path(class, path, FileSystem::create_directory)
            .await
    }

    /// Fails with `DirectoryNotEmpty` if `path` has entries.
    pub async fn remove_directory(
        &self,
        class: WorkClass,
        path: impl AsRef<Path>,
    ) -> io::Result<()> {
        self.run_on_path(class, path, FileSystem::remove_directory)
            .await
    }

    /// Makes the names in `path` durable, but neither its own name nor the contents of its files.
    /// After an error a second call may succeed without doing so.
    pub async fn sync_directory(&self, class: WorkClass, path: impl AsRef<Path>) -> io::Result<()> {
        let (file_system, path) = (self.file_system.clone(), check_path(path)?);
        let sync = move || file_system.sync_directory(&path);
        self.run_request(class, Request::Flush, sync).await
    }

    /// Returns the entries sorted by name.
    pub async fn list_directory(
        &self,
        class: WorkClass,
        path: impl AsRef<Path>,
    ) -> io::Result<Vec<DirectoryEntry>> {
        self.run_on_path(class, path, FileSystem::list_directory)
            .await
    }

    /// Fails with `AlreadyExists` if `path` exists.
    pub async fn create_file(
        &self,
        class: WorkClass,
        path: impl AsRef<Path>,
    ) -> io::Result<DiskFile> {
        let handle = self
            .run_on_path(class, path, FileSystem::create_file)
            .await?;
        Ok(DiskFile::new(self.clone(), handle))
    }

    /// Creates a file whose space is freed when it is dropped or the process exits.
    pub async fn create_unnamed_file(&self, class: WorkClass) -> io::Result<DiskFile> {
        let file_system = self.file_system.clone();
        let create = move || file_system.create_unnamed_file();
        let handle = self.run_request(class, Request::Metadata, create).await?;
        Ok(DiskFile::new(self.clone(), handle))
    }

    pub async fn open_file(
        &self,
        class: WorkClass,
        path: impl AsRef<Path>,
    ) -> io::Result<DiskFile> {
        let handle = self.run_on_path(class, path, FileSystem::open_file).await?;
        Ok(DiskFile::new(self.clone(), handle))
    }

    /// Atomically replaces `destination` if it is a file.
    pub async fn rename(
        &self,
        class: WorkClass,
        source: impl AsRef<Path>,
        destination: impl AsRef<Path>,
    ) -> io::Result<()> {
        let destination = check_path(destination)?;
        self.run_on_path(class, source, move |file_system, source| {
            file_system.rename(source, &destination)
        })
        .await
    }

    /// An open `DiskFile` stays usable, and holds its space.
    pub async fn remove_file(&self, class: WorkClass, path: impl AsRef<Path>) -> io::Result<()> {
        self.run_on_path(class, path, FileSystem::remove_file).await
    }

    /// Resolves the root's path again, so the result shows whether it was replaced or unmounted.
    pub async fn get_metadata(
        &self,
        class: WorkClass,
        path: impl AsRef<Path>,
    ) -> io::Result<Metadata> {
        self.run_on_path(class, path, FileSystem::get_metadata)
            .await
    }

    /// Local file systems answer from memory, so this does not block.
    pub fn get_space(&self) -> io::Result<Space> {
        self.file_system.get_space()
    }

    pub async fn read_file(&self, class: WorkClass, path: impl AsRef<Path>) -> io::Result<Buffer> {
        let file = self.open_file(class, path).await?;
        let size = file.get_metadata(class).await?.size;
        file.read_range(class, 0..size).await
    }

    /// Creates or replaces `path` atomically and durably, through the temporary file `PATH.new`.
    /// Calls for one path must not overlap.
    pub async fn replace_file(
        &self,
        class: WorkClass,
        path: impl AsRef<Path>,
        contents: &[u8],
    ) -> io::Result<()> {
        let path = check_path(path)?;
        let temporary_path = path.with_added_extension("new");
        let file = match self.create_file(class, &temporary_path).await {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                self.remove_file(class, &temporary_path).await?;
                self.create_file(class, &temporary_path).await?
            }
            result => result?,
        };
        file.write_contents(class, contents).await?;
        file.sync_data(class).await?;
        self.rename(class, &temporary_path, &path).await?;
        let directory = path.parent().unwrap_or(Path::new(""));
        self.sync_directory(class, directory).await
    }

    async fn run_on_path<T: Send + 'static>(
        &self,
        class: WorkClass,
        path: impl AsRef<Path>,
        operation: impl FnOnce(&(dyn FileSystem + 'static), &Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (file_system, path) = (self.file_system.clone(), check_path(path)?);
        self.run_request(class, Request::Metadata, move || {
            operation(&*file_system, &path)
        })
        .await
    }

    pub(crate) async fn run_request<T: Send + 'static>(
        &self,
        class: WorkClass,
        request: Request,
        operation: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let mut operation = Some(operation);
        self.run_requests(class, request, move |_| {
            let operation = operation.take().expect("the job has one step");
            operation().map(ControlFlow::Break)
        })
        .await
    }

    /// Calls `step` with `first_request` and then with each request that it returns.
    pub(crate) async fn run_requests<T: Send + 'static>(
        &self,
        class: WorkClass,
        first_request: Request,
        step: impl FnMut(Request) -> io::Result<ControlFlow<T, Request>> + Send + 'static,
    ) -> io::Result<T> {
        let (sender, receiver) = oneshot::channel();
        let (counters, mut state) = (self.counters.clone(), Some((step, sender)));
        let step = Box::new(move |request| {
            let (mut step, sender) = state.take()?;
            if matches!(request, Request::Read(_)) && sender.is_closed() {
                return None;
            }
            counters.record_request(class, request);
            let result = match step(request) {
                Ok(ControlFlow::Continue(next_request)) => {
                    state = Some((step, sender));
                    return Some(next_request);
                }
                Ok(ControlFlow::Break(value)) => Ok(value),
                Err(error) => Err(error),
            };
            // The caller may rely on the file being closed once it has dropped its own handle.
            drop(step);
            let _ = sender.send(result);
            None
        });
        let caller = Arc::new(());
        self.dispatcher.submit_job(
            class,
            Job {
                request: first_request,
                caller: Arc::downgrade(&caller),
                step,
            },
        );
        let describe_abort =
            |_| io::Error::other(format!("disk request {first_request:?} was aborted"));
        receiver.await.map_err(describe_abort)?
    }
}

pub(crate) fn check_path(path: impl AsRef<Path>) -> io::Result<PathBuf> {
    let path = path.as_ref();
    if path
        .components()
        .all(|component| matches!(component, Component::Normal(_)))
    {
        return Ok(path.to_owned());
    }
    let message = format!("path {path:?} must be relative to the disk's root, without . or ..");
    Err(io::Error::new(ErrorKind::InvalidInput, message))
}

#[cfg(test)]
mod tests {
    use crate::{DeviceTiming, SimulatedDisk};
    use coravel_types::WorkClass;
    use std::task::{Context, Waker};

    #[tokio::test(start_paused = true)]
    async fn cancelled_reads_do_not_accumulate_behind_a_stalled_device() {
        let (device, class) = (SimulatedDisk::new(1, Default::default()), WorkClass::Repair);
        let disk = device.open_disk();
        let file = disk.create_file(class, "file").await.unwrap();
        device.set_timing(Some(DeviceTiming::SPINNING_DISK));
        let mut context = Context::from_waker(Waker::noop());
        let mut awaited = Vec::new();
        for index in 0..1000 {
            let mut read = Box::pin(file.read_range(class, 0..4096));
            assert!(read.as_mut().poll(&mut context).is_pending());
            awaited.extend((index % 100 == 0).then_some(read));
        }
        let queued_count = disk.dispatcher.get_status().queued_counts[class as usize];
        assert!(queued_count < 100, "queued_count={queued_count}");
        for read in awaited {
            read.await.unwrap();
        }
    }
}
