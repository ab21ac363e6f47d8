//! The engine's files in a real directory. None stays open, so their number needs no descriptors.

use super::capacity::release_reserve_file;
use super::disk::{Disk, sync_directory};
use crate::directory::Directory;
use std::collections::BTreeSet;
use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError, channel};

/// A write of `bytes` at `offset` of the file `name`. Without a name, it is a sync of the directory.
struct Write {
    name: String,
    offset: u64,
    bytes: Vec<u8>,
}

impl Write {
    fn execute(&self, directory: &Path, disk: &dyn Disk) -> io::Result<()> {
        let Self { name, offset, bytes } = self;
        if name.is_empty() {
            return sync_directory(directory);
        }
        let file = OpenOptions::new().write(true).create(*offset == 0).truncate(false).open(directory.join(name))?;
        disk.write_at(&file, bytes, *offset)?;
        file.set_len(offset + bytes.len() as u64)?;
        disk.sync_file(&file)
    }
}

pub(super) struct FileDirectory {
    pub(super) path: PathBuf,
    pub(super) disk: Arc<dyn Disk>,
    /// Present while the engine thread runs. Each write then has a thread of its own, which calls this at its end.
    pub(super) on_written: Option<Arc<dyn Fn() + Send + Sync>>,
    running_write: Option<Receiver<(Arc<Write>, io::Result<()>)>>,
    /// The files whose removal has failed. They take space, and may have erased rows.
    unremoved_names: BTreeSet<String>,
}

impl FileDirectory {
    pub(super) fn new(path: &Path, disk: Arc<dyn Disk>) -> Self {
        Self { path: path.into(), disk, on_written: None, running_write: None, unremoved_names: BTreeSet::new() }
    }

    pub(super) fn retry_removals(&mut self) {
        self.unremoved_names.clone().iter().for_each(|name| self.remove_file(name));
    }
}

impl Drop for FileDirectory {
    fn drop(&mut self) {
        self.running_write.take().map(|receiver| receiver.recv());
    }
}

impl Directory for FileDirectory {
    fn write_file(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if let Some(receiver) = &self.running_write {
            let finished = match receiver.try_recv() {
                Err(TryRecvError::Empty) if self.on_written.is_some() => return Err(io::ErrorKind::WouldBlock.into()),
                result => result.ok().or_else(|| receiver.recv().ok()),
            };
            self.running_write = None;
            if let Some((write, result)) = finished
                && (&write.name[..], write.offset, &write.bytes[..]) == (name, offset, bytes)
            {
                return result;
            }
        }
        let (write, path, disk) =
            (Arc::new(Write { name: name.into(), offset, bytes: bytes.into() }), self.path.clone(), self.disk.clone());
        let Some(on_written) = self.on_written.clone() else { return write.execute(&path, &*disk) };
        let ((sender, receiver), sent_write) = (channel(), write.clone());
        let spawn_result = self.disk.spawn_writer(Box::new(move || {
            let result = sent_write.execute(&path, &*disk).inspect_err(|error| release_reserve_file(&path, error));
            drop(sender.send((sent_write, result)));
            on_written();
        }));
        if let Err(error) = spawn_result {
            tracing::debug!(%error, "cannot start a thread for a write, so reads wait for it");
            return write.execute(&self.path, &*self.disk).inspect_err(|error| release_reserve_file(&self.path, error));
        }
        self.running_write = Some(receiver);
        Err(io::ErrorKind::WouldBlock.into())
    }

    fn sync_names(&mut self) -> io::Result<()> {
        self.write_file("", 0, &[])
    }

    fn read_file(&self, name: &str, offset: u64, max_bytes: usize) -> io::Result<Vec<u8>> {
        let file = match File::open(self.path.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            result => result?,
        };
        let mut bytes = vec![0; file.metadata()?.len().saturating_sub(offset).min(max_bytes as u64) as usize];
        file.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }

    #[cfg(target_os = "linux")]
    fn evict_from_cache(&self, name: &str, offset: u64, byte_count: usize) {
        if let Ok(file) = File::open(self.path.join(name)) {
            // The kernel keeps a page that the range covers only in part.
            let (start, margin) = (offset & !0xfff, if byte_count > 0 { 0x2000 } else { 0 });
            _ = rustix::fs::fadvise(
                file,
                start,
                (byte_count as u64 + margin).try_into().ok(),
                rustix::fs::Advice::DontNeed,
            );
        }
    }

    fn remove_file(&mut self, name: &str) {
        match self.disk.remove_file(&self.path.join(name)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                if self.unremoved_names.insert(name.into()) {
                    tracing::warn!(directory = ?self.path, name, %error, "cannot remove a file; retrying");
                }
            }
            _ => _ = self.unremoved_names.remove(name),
        }
    }

    fn list_names(&self) -> io::Result<Vec<String>> {
        self.path.read_dir()?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
    }
}
