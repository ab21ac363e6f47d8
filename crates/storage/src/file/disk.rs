//! The system calls that a full or failing disk affects, behind a trait so that tests can make them fail.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const MAX_LINK_COUNT: usize = 40;

/// The size of a file system and the part of it that is free for an unprivileged user.
pub(super) struct DiskSpace {
    pub(super) total_bytes: u64,
    pub(super) available_bytes: u64,
}

pub(super) trait Disk: Send + Sync + std::fmt::Debug {
    fn write_at(&self, file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
        file.write_all_at(bytes, offset)
    }

    fn sync_file(&self, file: &File) -> io::Result<()> {
        file.sync_data()
    }

    /// Fails with [`io::ErrorKind::ResourceBusy`] if either path is a mount point.
    fn rename_path(&self, source: &Path, destination: &Path) -> io::Result<()> {
        std::fs::rename(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        std::fs::remove_file(path)
    }

    /// Fails at the process's limit on threads.
    fn spawn_writer(&self, write: Box<dyn FnOnce() + Send>) -> io::Result<()> {
        std::thread::Builder::new().name("listcast-rows".into()).spawn(write).map(drop)
    }

    fn get_space(&self, path: &Path) -> io::Result<DiskSpace> {
        let statistics = rustix::fs::statvfs(path)?;
        Ok(DiskSpace {
            total_bytes: statistics.f_blocks.saturating_mul(statistics.f_frsize),
            available_bytes: statistics.f_bavail.saturating_mul(statistics.f_frsize),
        })
    }
}

#[derive(Debug)]
pub(super) struct SystemDisk;

impl Disk for SystemDisk {}

pub(super) fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

pub(super) fn remove_directory_if_present(path: &Path) -> io::Result<()> {
    match std::fs::remove_dir_all(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

pub(super) fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Returns the target of a symbolic link, so that a storage stays on its disk. The target may be absent.
pub(super) fn follow_links(path: &Path) -> PathBuf {
    let read_link = |link: &PathBuf| Some(get_parent(link).join(link.read_link().ok()?).components().collect());
    std::iter::successors(Some(path.to_owned()), read_link).take(MAX_LINK_COUNT).last().unwrap_or_default()
}
