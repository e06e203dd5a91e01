//! Atomic, durable writes of keys, certificates and records, with mode 0600.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{self, Path};
use tempfile::NamedTempFile;

/// What a write does if its destination exists.
#[derive(Clone, Copy)]
pub enum ExistingFile {
    /// The new file keeps the owner, so that a service can still read a file that root has updated.
    Replace,
    /// The write fails with `ErrorKind::AlreadyExists`.
    Refuse,
}

/// Creates `path` and its missing parents with mode 0700.
pub fn create_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Opens a regular file that `path` names directly. A command may run as root in a directory that
/// a service can write, so a symbolic link, a device or a FIFO is refused.
pub fn open_file(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    match options.mode(0o600).custom_flags(flags).open(path) {
        Err(error) if error.raw_os_error() == Some(libc::ELOOP) => Err(io::Error::other(
            "expected a regular file, got a symbolic link",
        )),
        Ok(file) if !file.metadata()?.is_file() => Err(io::Error::other("expected a regular file")),
        result => result,
    }
}

/// Writes `content` to a temporary file, syncs it, renames it to `path` and syncs the directory.
pub fn write_file(path: &Path, content: &[u8], existing_file: ExistingFile) -> io::Result<()> {
    let owner = fs::metadata(path).ok().map(|metadata| metadata.uid());
    write_owned_file(path, content, existing_file, owner)
}

/// As `write_file`, and gives the file to the user `owner`.
pub fn write_owned_file(
    path: &Path,
    content: &[u8],
    existing_file: ExistingFile,
    owner: Option<u32>,
) -> io::Result<()> {
    let path = path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let mut file = NamedTempFile::new_in(directory)?;
    if owner.is_some() {
        fchown(&file, owner, None)?;
    }
    file.write_all(content)?;
    file.as_file().sync_all()?;
    match existing_file {
        ExistingFile::Replace => file.persist(&path)?,
        ExistingFile::Refuse => file.persist_noclobber(&path)?,
    };
    File::open(directory)?.sync_all()
}

#[test]
fn existing_file_is_replaced_or_refused_and_no_temporary_file_remains() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("key");
    write_file(&path, b"first", ExistingFile::Refuse).unwrap();
    let error = write_file(&path, b"second", ExistingFile::Refuse).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::AlreadyExists);
    assert_eq!(fs::read(&path).unwrap(), b"first");
    write_file(&path, b"third", ExistingFile::Replace).unwrap();
    assert_eq!(fs::read(&path).unwrap(), b"third");
    assert_eq!(fs::metadata(&path).unwrap().mode() & 0o777, 0o600);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}
