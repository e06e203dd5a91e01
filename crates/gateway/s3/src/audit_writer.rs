//! The thread that appends to the audit log, and recovers from failed writes and syncs.
//!
//! The records that arrive during one sync share the next one.

use crate::audit::{AuditEntry, AuditRecord, WriterHealth};
use coravel_runtime::private_file::{ExistingFile, write_owned_file};
use std::fs::{self, File, OpenOptions};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

/// Bounds the rate of attempts after a failure.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A rotation may create the new file before it sets the owner.
const MAX_OPEN_ATTEMPT_COUNT: u32 = 50;
const OPEN_RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// Bounds the writes of one batch on a file system whose inode numbers are not stable.
const MAX_WRITE_COUNT: u32 = 4;
/// Exceeds the record of a DeleteObjects with 1,000 keys.
const MAX_LINE_SIZE: u64 = 8 << 20;

type SyncFunction = fn(&File) -> io::Result<()>;

fn open_file(path: &Path, owner: Option<u32>) -> io::Result<File> {
    open_file_with_sync(path, owner, File::sync_all)
}

/// Opens the log of the user `owner` as root. A new file has that owner before it has its name.
fn open_owned_file(path: &Path, options: &OpenOptions, owner: u32) -> io::Result<File> {
    match fs::symlink_metadata(path) {
        Ok(entry) if entry.is_symlink() && entry.uid() != 0 => {
            let reason = "it is another user's symbolic link, which root does not follow";
            return Err(io::Error::other(reason));
        }
        Ok(_) => {}
        Err(_) => match write_owned_file(path, b"", ExistingFile::Refuse, Some(owner)) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            result => result?,
        },
    }
    options.open(path)
}

fn open_file_with_sync(
    path: &Path,
    owner: Option<u32>,
    sync_directory: SyncFunction,
) -> io::Result<File> {
    let mut options = OpenOptions::new();
    options.read(true).append(true).mode(0o600);
    let mut file = match owner {
        Some(owner) => open_owned_file(path, &options, owner)?,
        None => options.create(true).open(path)?,
    };
    if file.metadata()?.is_file() {
        sync_directory_entry(path, sync_directory)?;
    }
    // A crash can leave a partial line, which must not corrupt the next record.
    if let Some(offset) = file.metadata()?.len().checked_sub(1) {
        let (mut first_line, mut last_byte) = (Vec::new(), [0]);
        BufReader::new((&file).take(MAX_LINE_SIZE)).read_until(b'\n', &mut first_line)?;
        // A crash or a rotation can leave zeros, or the end of a record, at the start.
        if !matches!(first_line[..], [b'{' | b'\n' | 0, ..] | [.., b'}', b'\n']) {
            let reason = "the file has other content than JSON lines, and was not changed";
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
        file.read_exact_at(&mut last_byte, offset)?;
        if last_byte != *b"\n" {
            file.write_all(b"\n")?;
        }
    }
    Ok(file)
}

/// Makes the name of a new file at `path` durable, which a sync of the file does not.
fn sync_directory_entry(path: &Path, sync_directory: SyncFunction) -> io::Result<()> {
    // A rotation may have renamed the file already.
    let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
    match File::open(path.with_file_name("")) {
        // A process that cannot list the directory cannot sync it either.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        directory => sync_directory(&directory?),
    }
}

pub(crate) struct AuditWriter {
    path: PathBuf,
    owner: Option<u32>,
    file: File,
    health: Arc<WriterHealth>,
    /// Lines that `file` lacks.
    unwritten_lines: Vec<u8>,
    /// Lines that `file` has from `unsynced_offset` on, and that no successful sync has covered.
    unsynced_lines: Vec<u8>,
    unsynced_offset: u64,
    sync_file: SyncFunction,
    open_file: fn(&Path, Option<u32>) -> io::Result<File>,
}

impl AuditWriter {
    pub fn open(path: &Path, owner: Option<u32>, health: Arc<WriterHealth>) -> io::Result<Self> {
        Ok(Self {
            path: path.to_owned(),
            owner,
            file: open_file(path, owner)?,
            health,
            unwritten_lines: Vec::new(),
            unsynced_lines: Vec::new(),
            unsynced_offset: 0,
            sync_file: File::sync_data,
            open_file,
        })
    }

    /// Returns when `receiver` has no sender, and every record is durable.
    pub fn write_entries(mut self, receiver: &Receiver<AuditEntry>) {
        let mut retry_at = Instant::now();
        loop {
            match receiver.recv_timeout(RETRY_INTERVAL) {
                Ok(entry) => self.write_batch([entry].into_iter().chain(receiver.try_iter())),
                Err(RecvTimeoutError::Timeout) => {}
                Err(_) if self.unwritten_lines.is_empty() => return,
                Err(_) => thread::sleep(RETRY_INTERVAL),
            }
            if self.is_failing() && Instant::now() >= retry_at {
                drop(self.recover_from_failure());
                retry_at = Instant::now() + RETRY_INTERVAL;
            }
            self.health.stalled_poll_count.store(0, Ordering::Relaxed);
        }
    }

    fn is_failing(&self) -> bool {
        self.health.is_failing.load(Ordering::Relaxed)
    }

    fn record_failure(&self, result: io::Result<()>) {
        if let Err(error) = result
            && !self.health.is_failing.swap(true, Ordering::Relaxed)
        {
            let path = self.path.display();
            tracing::error!(%path, %error, "cannot write the audit log; refusing requests");
        }
    }

    /// Returns the size of the line.
    fn queue_line(&mut self, record: &AuditRecord) -> usize {
        let start = self.unwritten_lines.len();
        serde_json::to_writer(&mut self.unwritten_lines, record)
            .expect("audit records are serializable");
        self.unwritten_lines.push(b'\n');
        self.unwritten_lines.len() - start
    }

    /// Releases the responses whose lines become durable, and fails the others.
    fn write_batch(&mut self, entries: impl IntoIterator<Item = AuditEntry>) {
        let entries = entries.into_iter().map(|mut entry| {
            entry.record_timeout();
            (self.queue_line(&entry.record), entry)
        });
        let mut entries = Vec::from_iter(entries);
        self.commit_unless_failing();
        let mut failed_records = Vec::new();
        while let Some((size, entry)) = entries.pop_if(|_| !self.unwritten_lines.is_empty()) {
            self.unwritten_lines
                .truncate(self.unwritten_lines.len() - size);
            failed_records.push(entry.fail_response());
        }
        for record in failed_records.iter().rev() {
            self.queue_line(record);
        }
        for (_, entry) in entries {
            if let Some(correction) = entry.release_response() {
                self.queue_line(&correction);
            }
        }
        if !self.unwritten_lines.is_empty() {
            self.commit_unless_failing();
        }
    }

    fn commit_unless_failing(&mut self) {
        if !self.is_failing() {
            let result = self.commit_lines();
            self.record_failure(result);
        }
    }

    /// Leaves exactly the lines that are not durable in `unwritten_lines`, also on failure.
    fn commit_lines(&mut self) -> io::Result<()> {
        let mut write_count = 0;
        loop {
            if self.is_rotated()? {
                self.open_rotated_file()?;
            }
            let append_result = self.append_lines();
            write_count += 1;
            if append_result.is_err()
                || write_count == MAX_WRITE_COUNT
                || self.is_rotated().is_ok_and(|is_rotated| !is_rotated)
            {
                return append_result.and(self.sync_lines());
            }
            // The rotation may have compressed the file before the write.
            self.revert_unsynced_lines();
        }
    }

    /// Returns whether `path` no longer names `file`.
    fn is_rotated(&self) -> io::Result<bool> {
        let get_file_id = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        let file_id = get_file_id(self.file.metadata()?);
        Ok(fs::metadata(&self.path).ok().map(get_file_id) != Some(file_id))
    }

    fn open_rotated_file(&mut self) -> io::Result<()> {
        let mut attempt_count = 1;
        self.file = loop {
            match (self.open_file)(&self.path, self.owner) {
                Err(error)
                    if error.kind() == io::ErrorKind::PermissionDenied
                        && attempt_count < MAX_OPEN_ATTEMPT_COUNT =>
                {
                    attempt_count += 1
                }
                result => break result?,
            }
            thread::sleep(OPEN_RETRY_INTERVAL);
        };
        Ok(())
    }

    /// Moves the lines that it writes completely to `unsynced_lines`, also on failure.
    fn append_lines(&mut self) -> io::Result<()> {
        let metadata = self.file.metadata()?;
        self.unsynced_offset = metadata.len();
        let (mut written_size, mut result) = (0, Ok(()));
        while result.is_ok() && written_size < self.unwritten_lines.len() {
            match self.file.write(&self.unwritten_lines[written_size..]) {
                Ok(0) => result = Err(io::ErrorKind::WriteZero.into()),
                Ok(size) => written_size += size,
                Err(error) => result = Err(error),
            }
        }
        let mut written_bytes = self.unwritten_lines[..written_size].iter();
        let lines_size = written_bytes
            .rposition(|&byte| byte == b'\n')
            .map_or(0, |index| index + 1);
        self.unsynced_lines
            .extend(self.unwritten_lines.drain(..lines_size));
        self.remove_tail(
            metadata.len() + lines_size as u64,
            written_size - lines_size,
        );
        result
    }

    /// Removes `size` bytes at `offset` that will be written again. They remain if the file is
    /// append-only or another process has changed its size: a duplicate is better than a loss.
    fn remove_tail(&self, offset: u64, size: usize) {
        if size > 0
            && self
                .file
                .metadata()
                .is_ok_and(|metadata| metadata.len() == offset + size as u64)
        {
            let _ = self.file.set_len(offset);
        }
    }

    fn recover_from_failure(&mut self) -> io::Result<()> {
        // Reopening also terminates a partial line that could not be removed.
        self.file = open_file(&self.path, self.owner)?;
        self.commit_lines()?;
        self.health.is_failing.store(false, Ordering::Relaxed);
        tracing::info!("the audit log is writable again");
        Ok(())
    }

    /// Empties `unsynced_lines`. On failure, they return to `unwritten_lines`.
    fn sync_lines(&mut self) -> io::Result<()> {
        if !self.unsynced_lines.is_empty()
            && !self
                .file
                .metadata()
                .is_ok_and(|metadata| !metadata.is_file())
        {
            // After a failure the kernel marks the pages as clean, so another sync would prove nothing.
            (self.sync_file)(&self.file).inspect_err(|_| self.revert_unsynced_lines())?;
        }
        self.unsynced_lines.clear();
        Ok(())
    }

    fn revert_unsynced_lines(&mut self) {
        self.remove_tail(self.unsynced_offset, self.unsynced_lines.len());
        self.unwritten_lines
            .splice(..0, self.unsynced_lines.drain(..));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::AtomicU32;
    use std::sync::{Barrier, Once};
    use tempfile::TempDir;

    fn open_writer() -> (TempDir, AuditWriter) {
        let directory = TempDir::new().unwrap();
        let writer = AuditWriter::open(&directory.path().join("log"), None, Arc::default());
        (directory, writer.unwrap())
    }

    fn append_text(writer: &mut AuditWriter, text: &str) {
        writer.unwritten_lines.extend(text.bytes());
        let result = writer.commit_lines();
        writer.record_failure(result);
    }

    #[test]
    fn directory_of_a_new_log_is_synced_after_the_file_exists() {
        let directory = TempDir::new().unwrap();
        let [link, target] = ["link", "logs/audit"].map(|name| directory.path().join(name));
        fs::create_dir(target.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink(target, &link).unwrap();
        let result = open_file_with_sync(&link, None, |directory| {
            let descriptor = std::os::fd::AsRawFd::as_raw_fd(directory);
            assert!(Path::new(&format!("/proc/self/fd/{descriptor}/audit")).is_file());
            Err(io::ErrorKind::StorageFull.into())
        });
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::StorageFull);
    }

    fn list_failures(path: &Path) -> Vec<bool> {
        let text = fs::read_to_string(path).unwrap();
        Vec::from_iter(text.lines().map(|line| line.contains("\"status\":503")))
    }

    #[tokio::test(start_paused = true)]
    async fn response_times_out_during_a_stall_and_its_last_record_says_so() {
        static BARRIER: Barrier = Barrier::new(2);
        let (_directory, mut writer) = open_writer();
        let (path, health) = (writer.path.clone(), writer.health.clone());
        let [(written, first), (queued, second)] =
            [(); 2].map(|()| AuditEntry::create_waiting_entry(&health));
        writer.sync_file = |_| {
            static STALL: Once = Once::new();
            STALL.call_once(|| {
                BARRIER.wait();
                BARRIER.wait();
            });
            Ok(())
        };
        let thread = thread::spawn(move || {
            writer.write_batch([written]);
            writer.write_batch([queued]);
        });
        BARRIER.wait();
        let mut confirmations = Box::pin(async { tokio::join!(first, second) });
        for (poll_count, expected) in [(20, None), (21, Some((false, false)))] {
            health
                .stalled_poll_count
                .store(poll_count, Ordering::Relaxed);
            let result = tokio::time::timeout(Duration::from_mins(1), &mut confirmations).await;
            assert_eq!(result.ok(), expected, "poll_count={poll_count}");
        }
        BARRIER.wait();
        thread.join().unwrap();
        assert_eq!(list_failures(&path), [false, true, true]);
    }

    #[tokio::test]
    async fn response_is_released_only_after_a_successful_sync() {
        let (_directory, mut writer) = open_writer();
        let (entry, confirmation) = AuditEntry::create_waiting_entry(&writer.health);
        writer.write_batch([entry]);
        assert!(confirmation.await);

        writer.sync_file = |_| Err(io::ErrorKind::StorageFull.into());
        let (entry, confirmation) = AuditEntry::create_waiting_entry(&writer.health);
        writer.write_batch([entry]);
        assert!(!confirmation.await && writer.is_failing());

        writer.sync_file = File::sync_data;
        writer.recover_from_failure().unwrap();
        assert_eq!(list_failures(&writer.path), [false, true]);
    }

    #[test]
    fn lines_are_written_again_after_a_failed_sync() {
        let (_directory, mut writer) = open_writer();
        append_text(&mut writer, "{1}\n");
        writer.unwritten_lines.extend(b"{2}\n");
        writer.append_lines().unwrap();
        // What the file holds once the kernel has evicted the pages that it could not write.
        fs::write(&writer.path, "{1}\n\0\0\0\0").unwrap();
        writer.sync_file = |_| Err(io::ErrorKind::StorageFull.into());
        writer.unwritten_lines.extend(b"{3}\n");
        let result = writer.sync_lines();
        writer.record_failure(result);
        assert!(writer.recover_from_failure().is_err() && writer.is_failing());

        writer.sync_file = File::sync_data;
        writer.recover_from_failure().unwrap();
        assert!(!writer.is_failing());
        assert_eq!(fs::read_to_string(&writer.path).unwrap(), "{1}\n{2}\n{3}\n");
    }

    #[test]
    fn rotation_after_a_short_write_splits_no_line() {
        let (_directory, mut writer) = open_writer();
        // Like a file on a full disk, the socket takes a part of the line, and then fails.
        let (socket, _peer) = std::os::unix::net::UnixStream::pair().unwrap();
        socket.set_nonblocking(true).unwrap();
        let target = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&socket));
        writer.file = std::os::fd::OwnedFd::from(socket).into();
        fs::remove_file(&writer.path).unwrap();
        std::os::unix::fs::symlink(target, &writer.path).unwrap();
        let long_line = format!("{{{}}}\n", "2".repeat(16 << 20));
        append_text(&mut writer, &format!("{{1}}\n{long_line}"));
        assert!(writer.is_failing());

        fs::remove_file(&writer.path).unwrap();
        writer.recover_from_failure().unwrap();
        assert!(fs::read_to_string(&writer.path).unwrap() == long_line);
    }

    #[test]
    fn file_after_a_rotation_belongs_to_the_owner() {
        let (_directory, mut writer) = open_writer();
        // Only root can give a file to another user.
        let user_id = rustix::process::geteuid().as_raw();
        let owner = if user_id == 0 { 65_534 } else { user_id };
        writer.owner = Some(owner);
        fs::remove_file(&writer.path).unwrap();
        append_text(&mut writer, "{1}\n");
        assert_eq!(fs::read_to_string(&writer.path).unwrap(), "{1}\n");
        assert_eq!(fs::metadata(&writer.path).unwrap().uid(), owner);
    }

    #[test]
    fn rotation_may_set_the_owner_of_the_new_file_late() {
        static ATTEMPT_COUNT: AtomicU32 = AtomicU32::new(0);
        let (_directory, mut writer) = open_writer();
        writer.open_file = |path, owner| match ATTEMPT_COUNT.fetch_add(1, Ordering::Relaxed) {
            ..3 => Err(io::ErrorKind::PermissionDenied.into()),
            _ => open_file(path, owner),
        };
        fs::remove_file(&writer.path).unwrap();
        append_text(&mut writer, "{1}\n");
        assert!(!writer.is_failing());
        assert_eq!(fs::read_to_string(&writer.path).unwrap(), "{1}\n");
    }

    #[test]
    fn log_may_start_with_the_end_of_a_record() {
        let (_directory, writer) = open_writer();
        for (content, is_log) in [("\"sent_bytes\":4}\n{}\n", true), ("key = 1\n", false)] {
            fs::write(&writer.path, content).unwrap();
            assert_eq!(open_file(&writer.path, None).is_ok(), is_log);
        }
    }
}
