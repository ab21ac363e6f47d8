//! Keeps a member's [`Spool`] in files of the data directory, from a thread of its own.
//!
//! The files have no name and are never synced, so they vanish with the process. Each block is encrypted and authenticated
//! with a key that exists only in memory: a node without storage leaves no payload on its disk, and a damaged block is lost
//! rather than wrong.

use crate::NodeError;
use crate::secret::generate_random_bytes;
use bytes::Bytes;
use listcast_peer::{BlockId, Spool};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustc_hash::FxHashMap;
use std::cell::Cell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

/// A file is closed with its last block. The spool has about this many when it is full.
const FILE_COUNT: u64 = 64;
const MIN_FILE_BYTES: u64 = 1 << 20;
/// The bound on the blocks that wait for the disk.
const MAX_QUEUED_BYTES: u64 = 32 << 20;
/// The spool grows only while the disk has this many times its size free.
const FREE_SPACE_MULTIPLE: u64 = 8;
/// After a failed write, the spool has no room for this long.
const RETRY_DELAY: Duration = Duration::from_secs(10);

enum Job {
    Write(BlockId, Bytes),
    Read(BlockId),
    Remove(BlockId),
}

type ReadResult = (BlockId, Option<Bytes>);

#[derive(Default)]
struct Usage {
    queued_bytes: AtomicU64,
    file_bytes: AtomicU64,
    /// Whether the disk has failed or is short of space.
    is_refusing: AtomicBool,
}

/// The event loop's side.
pub(crate) struct FileSpool {
    max_bytes: u64,
    usage: Arc<Usage>,
    jobs: Sender<Job>,
    results: Receiver<ReadResult>,
    /// Starts the thread. Most nodes never need it.
    start_thread: Option<Box<dyn FnOnce() + Send>>,
    /// The reads that found no thread.
    failed_reads: Vec<BlockId>,
}

impl FileSpool {
    /// Creates a spool of at most `max_bytes` in `directory`. It calls `on_read` whenever a read has finished.
    pub(crate) fn new(directory: PathBuf, max_bytes: u64, on_read: impl Fn() + Send + 'static) -> Self {
        let (usage, (jobs, job_receiver), (result_sender, results)) = (Arc::<Usage>::default(), channel(), channel());
        let thread_usage = usage.clone();
        let run_thread = move || {
            let file_bytes = MIN_FILE_BYTES.max(max_bytes / FILE_COUNT);
            match SpoolFiles::new(directory, file_bytes, thread_usage) {
                Ok(files) => files.run_jobs(&job_receiver, |result| _ = result_sender.send(result).map(|()| on_read())),
                Err(error) => tracing::warn!(%error, "cannot create the key of the spool"),
            }
        };
        let start_thread = move || {
            if let Err(error) = std::thread::Builder::new().name("listcast-spool".into()).spawn(run_thread) {
                tracing::warn!(%error, "cannot start the thread of the spool, so only memory keeps live messages");
            }
        };
        Self { max_bytes, usage, jobs, results, start_thread: Some(Box::new(start_thread)), failed_reads: Vec::new() }
    }
}

impl Spool for FileSpool {
    fn has_room(&self) -> bool {
        let queued_bytes = self.usage.queued_bytes.load(Relaxed);
        queued_bytes < MAX_QUEUED_BYTES
            && queued_bytes + self.usage.file_bytes.load(Relaxed) < self.max_bytes
            && !self.usage.is_refusing.load(Relaxed)
    }

    fn write_block(&mut self, id: BlockId, bytes: Bytes) {
        self.start_thread.take().into_iter().for_each(|start_thread| start_thread());
        self.usage.queued_bytes.fetch_add(bytes.len() as u64, Relaxed);
        if self.jobs.send(Job::Write(id, bytes)).is_err() {
            self.max_bytes = 0;
        }
    }

    fn start_read(&mut self, id: BlockId) {
        if self.jobs.send(Job::Read(id)).is_err() {
            self.failed_reads.push(id);
        }
    }

    fn poll_read(&mut self) -> Option<ReadResult> {
        self.results.try_recv().ok().or_else(|| Some((self.failed_reads.pop()?, None)))
    }

    fn remove_block(&mut self, id: BlockId) {
        _ = self.jobs.send(Job::Remove(id));
    }
}

struct SpoolFile {
    file: File,
    length: Cell<u64>,
    usage: Arc<Usage>,
}

impl Drop for SpoolFile {
    fn drop(&mut self) {
        self.usage.file_bytes.fetch_sub(self.length.get(), Relaxed);
    }
}

struct StoredBlock {
    file: Rc<SpoolFile>,
    offset: u64,
    length: usize,
}

/// The thread's side.
struct SpoolFiles {
    directory: PathBuf,
    max_file_bytes: u64,
    usage: Arc<Usage>,
    key: LessSafeKey,
    blocks: FxHashMap<BlockId, StoredBlock>,
    last_file: Weak<SpoolFile>,
}

/// A block ID is written once, and each spool has its own key.
fn create_nonce(id: BlockId) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&id.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl SpoolFiles {
    fn new(directory: PathBuf, max_file_bytes: u64, usage: Arc<Usage>) -> Result<Self, NodeError> {
        let key = UnboundKey::new(&CHACHA20_POLY1305, &generate_random_bytes::<32>()?).expect("the key has 32 bytes");
        let (key, blocks) = (LessSafeKey::new(key), FxHashMap::default());
        Ok(Self { directory, max_file_bytes, usage, key, blocks, last_file: Weak::new() })
    }

    /// Returns when the [`FileSpool`] has been dropped.
    fn run_jobs(mut self, jobs: &Receiver<Job>, report_read: impl Fn(ReadResult)) {
        let mut retry_time: Option<Instant> = None;
        loop {
            let job = match retry_time {
                Some(time) => jobs.recv_timeout(time.saturating_duration_since(Instant::now())),
                None => jobs.recv().map_err(RecvTimeoutError::from),
            };
            match job {
                Ok(Job::Write(id, bytes)) => {
                    if let Err(error) = self.write_block(id, &bytes)
                        && retry_time.is_none()
                    {
                        tracing::warn!(%error, "cannot write to the spool, so live messages will be fetched instead");
                        retry_time = Some(Instant::now() + RETRY_DELAY);
                    }
                    self.usage.queued_bytes.fetch_sub(bytes.len() as u64, Relaxed);
                }
                Ok(Job::Read(id)) => report_read((id, self.read_block(id))),
                Ok(Job::Remove(id)) => drop(self.blocks.remove(&id)),
                Err(RecvTimeoutError::Timeout) => retry_time = None,
                Err(RecvTimeoutError::Disconnected) => return,
            }
            self.usage.is_refusing.store(retry_time.is_some(), Relaxed);
        }
    }

    fn create_file(&self) -> io::Result<SpoolFile> {
        let statistics = rustix::fs::statvfs(&self.directory)?;
        let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
        if free_bytes / FREE_SPACE_MULTIPLE < self.usage.file_bytes.load(Relaxed) + self.max_file_bytes {
            return Err(io::Error::other(format!("the disk has only {free_bytes} bytes free")));
        }
        Ok(SpoolFile { file: tempfile::tempfile_in(&self.directory)?, length: Cell::new(0), usage: self.usage.clone() })
    }

    fn write_block(&mut self, id: BlockId, bytes: &[u8]) -> io::Result<()> {
        let file = match self.last_file.upgrade().filter(|file| file.length.get() < self.max_file_bytes) {
            Some(file) => file,
            None => Rc::new(self.create_file()?),
        };
        self.last_file = Rc::downgrade(&file);
        let mut sealed = Vec::with_capacity(bytes.len() + CHACHA20_POLY1305.tag_len());
        sealed.extend_from_slice(bytes);
        self.key
            .seal_in_place_append_tag(create_nonce(id), Aad::empty(), &mut sealed)
            .expect("a block is under 256 GB");
        let (offset, length) = (file.length.get(), sealed.len());
        file.file.write_all_at(&sealed, offset)?;
        file.length.set(offset + length as u64);
        self.usage.file_bytes.fetch_add(length as u64, Relaxed);
        self.blocks.insert(id, StoredBlock { file, offset, length });
        Ok(())
    }

    fn read_block(&self, id: BlockId) -> Option<Bytes> {
        let StoredBlock { file, offset, length } = self.blocks.get(&id)?;
        let mut bytes = vec![0; *length];
        file.file.read_exact_at(&mut bytes, *offset).ok()?;
        let plain_length = self.key.open_in_place(create_nonce(id), Aad::empty(), &mut bytes).ok()?.len();
        bytes.truncate(plain_length);
        Some(bytes.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAYLOAD: &[u8] = b"a payload that must not reach the disk";

    /// Returns a spool, and a function that reads one of its blocks.
    fn create_spool(
        directory: PathBuf,
        max_bytes: u64,
    ) -> (FileSpool, impl Fn(&mut FileSpool, BlockId) -> Option<Bytes>) {
        let (sender, receiver) = channel();
        let read_block = move |spool: &mut FileSpool, id| {
            spool.start_read(id);
            receiver.recv().unwrap();
            spool.poll_read().unwrap().1
        };
        (FileSpool::new(directory, max_bytes, move || sender.send(()).unwrap()), read_block)
    }

    #[test]
    fn file_has_no_name_and_no_plain_text_and_a_damaged_block_is_lost() {
        let directory = tempfile::tempdir().unwrap();
        let mut files = SpoolFiles::new(directory.path().into(), 1 << 20, Arc::default()).unwrap();
        (1..=2).for_each(|id| files.write_block(id, PAYLOAD).unwrap());
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
        let (file, mut content) = (&files.blocks[&1].file.file, vec![0; 2 * files.blocks[&1].length]);
        file.read_exact_at(&mut content, 0).unwrap();
        assert!(!content.windows(8).any(|window| PAYLOAD.windows(8).any(|part| part == window)));
        assert_ne!(content[..PAYLOAD.len()], content[content.len() / 2..][..PAYLOAD.len()]);
        file.write_all_at(&[!content[3]], 3).unwrap();
        assert_eq!([1, 2].map(|id| files.read_block(id)), [None, Some(Bytes::from_static(PAYLOAD))]);
    }

    #[test]
    fn spool_is_full_at_its_limit_and_has_room_once_the_blocks_of_a_file_are_removed() {
        let directory = tempfile::tempdir().unwrap();
        let (mut spool, read_block) = create_spool(directory.path().into(), 4 << 20);
        let create_block = |id: BlockId| Bytes::from(vec![id as u8; 64 << 10]);
        for id in 0..64 {
            assert!(spool.has_room(), "block {id}");
            spool.write_block(id, create_block(id));
            assert_eq!(read_block(&mut spool, id), Some(create_block(id)));
        }
        assert!(!spool.has_room());
        (0..16).for_each(|id| spool.remove_block(id));
        assert_eq!([0, 16].map(|id| read_block(&mut spool, id)), [None, Some(create_block(16))]);
        assert!(spool.has_room());
    }

    #[test]
    fn failed_write_loses_its_block_and_closes_the_spool() {
        let directory = tempfile::tempdir().unwrap();
        let (mut spool, read_block) = create_spool(directory.path().join("absent"), 4 << 20);
        spool.write_block(1, Bytes::from_static(PAYLOAD));
        assert_eq!((read_block(&mut spool, 1), spool.has_room()), (None, false));
    }
}
