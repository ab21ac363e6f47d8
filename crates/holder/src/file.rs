//! A [`SegmentStore`] on real files: one per copy, named by its ID. One thread reads, and another one writes.

use crate::{CopyId, Operation, OperationId, SegmentStore};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;

const INCOMING_FILE: &str = "incoming";
/// An empty file whose name is that of a copy with this suffix marks the copy as damaged.
const DAMAGE_SUFFIX: &str = ".damaged";
/// The incoming file is synced after this much, so that a sync of the shards' log never waits for a whole segment.
const MAX_UNSYNCED_BYTES: usize = 2 << 20;

type Completion = (OperationId, io::Result<Vec<u8>>);
type Worker = (Sender<(OperationId, Operation)>, JoinHandle<()>);

/// The copies in one directory, which only one instance may use at a time. It has no directory and no thread until its
/// first use. Dropping it waits for the operations that have started.
pub struct FileSegmentStore {
    directory: PathBuf,
    initial_copies: Vec<(CopyId, bool)>,
    /// The reading and the writing thread.
    workers: [Option<Worker>; 2],
    completions: (Sender<Completion>, Receiver<Completion>),
    on_progress: Arc<dyn Fn() + Send + Sync>,
}

impl FileSegmentStore {
    /// Lists the copies in `directory`. `on_progress` is called on another thread whenever an operation has ended.
    pub fn open(directory: PathBuf, on_progress: Arc<dyn Fn() + Send + Sync>) -> io::Result<Self> {
        let (mut truncations, mut marked_ids) = (BTreeMap::new(), BTreeSet::new());
        for entry in ignore_absence(directory.read_dir())?.into_iter().flatten() {
            let (metadata, name) = entry.map(|entry| (entry.metadata(), entry.file_name()))?;
            let name = name.to_string_lossy();
            marked_ids.extend(name.strip_suffix(DAMAGE_SUFFIX).and_then(CopyId::parse_file_name));
            if let Some(id) = CopyId::parse_file_name(&name) {
                truncations.insert(id, metadata.map_or(0, |metadata| metadata.len()) < id.segment.get_file_bytes());
            }
        }
        // The previous process may have ended between a rename and its sync.
        let sync_result = if truncations.is_empty() { Ok(()) } else { sync_directory(&directory) };
        let stale_ids = marked_ids.iter().filter(|id| !truncations.contains_key(id));
        let mut stale_names = stale_ids.map(|id| format!("{id}{DAMAGE_SUFFIX}")).chain([INCOMING_FILE.into()]);
        let remove_file = |name| ignore_absence(fs::remove_file(directory.join(name))).map(drop);
        // The copies on a read-only volume are still served.
        if let Err(error) = sync_result.and(stale_names.try_for_each(remove_file)) {
            tracing::warn!(?directory, %error, "cannot change the files of the sealed segments");
        }
        let copies = truncations.iter().map(|(id, &is_truncated)| (*id, is_truncated || marked_ids.contains(id)));
        let initial_copies = copies.collect();
        Ok(Self { directory, initial_copies, workers: Default::default(), completions: channel(), on_progress })
    }

    /// Durably adds `file` as `copy` to `directory`, which no store has open.
    pub fn write_copy(directory: &Path, copy: CopyId, file: Vec<u8>) -> io::Result<()> {
        let mut files = Files { directory: directory.into(), incoming: None, unsynced_bytes: 0 };
        let operations = [Operation::Write { offset: 0, bytes: file }, Operation::Commit(copy)];
        operations.into_iter().try_for_each(|operation| files.execute_operation(operation).map(drop))
    }

    fn spawn_worker(&self) -> io::Result<Worker> {
        let (sender, operations) = channel();
        let mut files = Files { directory: self.directory.clone(), incoming: None, unsynced_bytes: 0 };
        let (completions, on_progress) = (self.completions.0.clone(), self.on_progress.clone());
        let run_operations = move || {
            for (id, operation) in operations {
                drop(completions.send((id, files.execute_operation(operation))));
                on_progress();
            }
        };
        Ok((sender, std::thread::Builder::new().name("listcast-holder".into()).spawn(run_operations)?))
    }
}

impl Drop for FileSegmentStore {
    fn drop(&mut self) {
        for (sender, thread) in self.workers.iter_mut().filter_map(Option::take) {
            drop(sender);
            drop(thread.join());
        }
    }
}

impl SegmentStore for FileSegmentStore {
    fn take_initial_copies(&mut self) -> Vec<(CopyId, bool)> {
        std::mem::take(&mut self.initial_copies)
    }

    fn start_operation(&mut self, id: OperationId, operation: Operation) {
        let index = usize::from(!matches!(operation, Operation::Read { .. }));
        let result = self.workers[index].take().map_or_else(|| self.spawn_worker(), Ok).and_then(|worker| {
            worker.0.send((id, operation)).map_err(|_| io::Error::other("a thread of the segment store has ended"))?;
            self.workers[index] = Some(worker);
            Ok(())
        });
        if let Err(error) = result {
            drop(self.completions.0.send((id, Err(error))));
            (self.on_progress)();
        }
    }

    fn poll_completion(&mut self) -> Option<Completion> {
        self.completions.1.try_recv().ok()
    }

    fn measure_free_bytes(&self) -> u64 {
        let statistics = self.directory.join(".").ancestors().find_map(|path| rustix::fs::statvfs(path).ok());
        statistics.map_or(u64::MAX, |statistics| statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }
}

/// The state of one thread.
struct Files {
    directory: PathBuf,
    incoming: Option<File>,
    unsynced_bytes: usize,
}

impl Files {
    fn get_path(&self, id: CopyId) -> PathBuf {
        self.directory.join(id.to_string())
    }

    fn get_mark_path(&self, id: CopyId) -> PathBuf {
        self.directory.join(format!("{id}{DAMAGE_SUFFIX}"))
    }

    fn execute_operation(&mut self, operation: Operation) -> io::Result<Vec<u8>> {
        match operation {
            Operation::Read { copy, offset, byte_count, is_uncached } => {
                let file = File::open(self.get_path(copy))?;
                if is_uncached {
                    evict_from_cache(&file, offset, byte_count as u64);
                }
                let mut bytes = vec![0; file.metadata()?.len().saturating_sub(offset).min(byte_count as u64) as usize];
                return file.read_exact_at(&mut bytes, offset).map(|()| bytes);
            }
            Operation::Write { offset, bytes } => self.write_incoming(offset, &bytes)?,
            Operation::Commit(copy) => {
                self.incoming.take().ok_or(io::ErrorKind::NotFound)?.sync_data()?;
                fs::rename(self.directory.join(INCOMING_FILE), self.get_path(copy))?;
                sync_directory(&self.directory)?;
            }
            Operation::Discard => {
                self.incoming = None;
                ignore_absence(fs::remove_file(self.directory.join(INCOMING_FILE)))?;
            }
            Operation::Link { source, target } => {
                fs::hard_link(self.get_path(source), self.get_path(target))?;
                sync_directory(&self.directory)?;
            }
            Operation::MarkDamaged(copy) => {
                File::create(self.get_mark_path(copy))?;
                sync_directory(&self.directory)?;
            }
            Operation::Remove(copy) => {
                ignore_absence(fs::remove_file(self.get_path(copy)))?;
                ignore_absence(fs::remove_file(self.get_mark_path(copy)))?;
            }
        }
        Ok(Vec::new())
    }

    fn write_incoming(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let file = match &mut self.incoming {
            Some(file) => file,
            None => {
                fs::create_dir_all(&self.directory)?;
                sync_directory(&self.directory.join(".."))?;
                self.incoming.insert(File::create(self.directory.join(INCOMING_FILE))?)
            }
        };
        file.write_all_at(bytes, offset)?;
        self.unsynced_bytes += bytes.len();
        if self.unsynced_bytes >= MAX_UNSYNCED_BYTES {
            self.unsynced_bytes = 0;
            file.sync_data()?;
        }
        Ok(())
    }
}

fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Makes the next read of these bytes come from the device.
#[cfg(target_os = "linux")]
fn evict_from_cache(file: &File, offset: u64, byte_count: u64) {
    // The kernel keeps a page that the range covers only in part.
    _ = rustix::fs::fadvise(file, offset & !0xfff, (byte_count + 0x2000).try_into().ok(), rustix::fs::Advice::DontNeed);
}

#[cfg(not(target_os = "linux"))]
fn evict_from_cache(_file: &File, _offset: u64, _byte_count: u64) {}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_store(directory: &Path) -> FileSegmentStore {
        FileSegmentStore::open(directory.into(), Arc::new(|| {})).unwrap()
    }

    fn run_operation(store: &mut FileSegmentStore, operation: Operation) -> io::Result<Vec<u8>> {
        store.start_operation(7, operation);
        store.completions.1.recv().unwrap().1
    }

    #[test]
    fn committed_and_linked_copies_survive_a_restart_and_the_incoming_file_does_not() {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("segments");
        let [first, second] =
            [5, 6].map(|counter| CopyId::parse_file_name(&format!("1-2-3-4.9.1-2-3-{counter}.required")).unwrap());
        let mut store = open_store(&directory);
        assert!(store.take_initial_copies().is_empty() && store.measure_free_bytes() < u64::MAX && !directory.exists());
        for operation in [
            Operation::Write { offset: 2, bytes: b"cd".into() },
            Operation::Write { offset: 0, bytes: b"ab".into() },
            Operation::Commit(first),
            Operation::Link { source: first, target: second },
            Operation::Remove(first),
            Operation::Write { offset: 0, bytes: b"partial".into() },
        ] {
            run_operation(&mut store, operation).unwrap();
        }
        drop(store);
        fs::write(directory.join("notes.txt"), "not a copy").unwrap();

        let mut store = open_store(&directory);
        assert_eq!(store.take_initial_copies(), [(second, true)], "the file is shorter than its ID says");
        assert!(!directory.join(INCOMING_FILE).exists());
        let create_read = |copy| Operation::Read { copy, offset: 1, byte_count: 9, is_uncached: true };
        assert_eq!(run_operation(&mut store, create_read(second)).unwrap(), b"bcd");
        assert!(run_operation(&mut store, create_read(first)).is_err());
        assert!(run_operation(&mut store, Operation::Commit(first)).is_err());
    }

    #[test]
    fn mark_of_damage_survives_a_restart_and_is_removed_with_its_copy() {
        let directory = tempfile::tempdir().unwrap();
        let copy = CopyId::parse_file_name("1-2-3-4.9.1-2-3-5.required").unwrap();
        FileSegmentStore::write_copy(directory.path(), copy, copy.segment.seal_blocks(&[1; 9], &(0..1))).unwrap();
        for (is_damaged, operation) in [(false, Operation::MarkDamaged(copy)), (true, Operation::Remove(copy))] {
            let mut store = open_store(directory.path());
            assert_eq!(store.take_initial_copies(), [(copy, is_damaged)]);
            run_operation(&mut store, operation).unwrap();
        }
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}
