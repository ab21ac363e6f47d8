//! The thread that creates the directory, and syncs the log with group commit.

use super::directory::FileDirectory;
use super::disk::{get_parent, remove_directory_if_present, sync_directory};
use super::log_format::LOG_NAMES;
use super::log_writer::{LogEnd, LogWriter};
use super::shared::{LogBatch, Shared};
use crate::directory::Directory;
use crate::engine::{Command, Engine, MANIFEST_NAMES};
use crate::segment::FILE_PREFIX;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Sender;
use std::time::Instant;

/// The capacity that each of the three circulating batch buffers keeps.
const IDLE_BUFFER_BYTES: usize = 64 << 10;
const MAX_BUSY_BUFFER_BYTES: usize = 1 << 20;

pub(super) struct LogThread {
    pub(super) shared: Arc<Shared>,
    pub(super) commands: Sender<Command>,
}

impl LogThread {
    /// Like the methods below, it returns `None` after it has reported a failure.
    pub(super) fn run(self, mut end: LogEnd, is_new: bool) -> Option<()> {
        let shared = &self.shared;
        if is_new {
            let inner_path;
            (end, inner_path) = shared.retry_write(|| self.create_directory(&end))?;
            inner_path.iter().try_for_each(|path| shared.retry_write(|| self.move_into_mount_point(path)))?;
        }
        let mut writer = shared.retry_write(|| {
            sync_directory(get_parent(&shared.directory))?;
            LogWriter::open(&shared.directory, &shared.disk, &end)
        })?;
        shared.log_files.get_or_init(|| writer.get_identities().map(Clone::clone));
        let mut batch = LogBatch::default();
        loop {
            let is_closing = shared.is_closing.load(Ordering::Acquire);
            let mut queue = shared.queue.lock();
            std::mem::swap(&mut batch, &mut queue.batch);
            let earlier_batch = queue.batch_before_checkpoint.take();
            if earlier_batch.is_some() && std::mem::take(&mut queue.erases_log) {
                writer.unerased_files = [true; 2];
            }
            drop(queue);

            if let Some(mut earlier_batch) = earlier_batch {
                self.start_checkpoint(&mut writer, &mut earlier_batch, &mut batch)?;
            } else if !batch.payload.is_empty() {
                self.write_batch(&mut writer, &mut batch)?;
            } else if !is_closing {
                std::thread::park();
            } else if writer.end.next_number > end.next_number {
                // A frame after the last batch lets the next open tell damage to that batch from a torn write.
                return self.write_batch(&mut writer, &mut batch);
            } else {
                return Some(());
            }
        }
    }

    /// Builds the directory under another name, so that a directory that exists has a manifest and its first frame.
    /// Also returns that name if it is inside a mount point, into which its files have yet to move.
    fn create_directory(&self, end: &LogEnd) -> io::Result<(LogEnd, Option<PathBuf>)> {
        use std::os::unix::fs::DirBuilderExt;
        let (directory, disk) = (&self.shared.directory, self.shared.disk.clone());
        // The open has renamed any other directory without a manifest.
        let is_mount_point = directory.try_exists()?;
        let path = if is_mount_point { directory.join("new") } else { directory.with_added_extension("new") };
        remove_directory_if_present(&path)?;
        // The data directory may have been created by the user, with a mode that lets others read the payloads.
        std::fs::DirBuilder::new().mode(0o700).create(&path)?;
        let mut writer = LogWriter::open(&path, &disk, end)?;
        writer.write_frame(&[])?;
        Engine::new(FileDirectory::new(&path, disk), end.location.storage_id).rewrite_manifest()?;
        if !is_mount_point {
            self.shared.disk.rename_path(&path, directory)?;
        }
        Ok((writer.end, is_mount_point.then_some(path)))
    }

    /// Moves the manifests of `source` last, so that the next open sets an unfinished storage aside. May be repeated
    /// after an error.
    fn move_into_mount_point(&self, source: &Path) -> io::Result<()> {
        let directory = &self.shared.directory;
        let list_names = |path| FileDirectory::new(path, self.shared.disk.clone()).list_names();
        let unmoved_names = list_names(source)?;
        if list_names(directory)?.iter().any(|name| unmoved_names.contains(name) || name.starts_with(FILE_PREFIX)) {
            return Err(io::Error::other(
                "the files of another storage have appeared since the start; restart the node",
            ));
        }
        if let Err(error) = std::fs::set_permissions(directory, PermissionsExt::from_mode(0o700)) {
            tracing::warn!(?directory, %error, "cannot keep other users from reading the storage");
        }
        for names in [LOG_NAMES, MANIFEST_NAMES] {
            for name in unmoved_names.iter().filter(|name| names.contains(&name.as_str())) {
                self.shared.disk.rename_path(&source.join(name), &directory.join(name))?;
            }
            sync_directory(directory)?;
        }
        drop(std::fs::remove_dir(source));
        Ok(())
    }

    fn write_batch(&self, writer: &mut LogWriter, batch: &mut LogBatch) -> Option<()> {
        let (shared, start_time) = (&self.shared, Instant::now());
        shared.retry_write(|| writer.write_frame(&batch.payload))?;
        shared.check_linked(writer.get_identities()[writer.end.location.file_index])?;
        shared.on_frame.get().inspect(|on_frame| on_frame(writer.end.next_number));
        shared.observed.sync_count.fetch_add(1, Ordering::Relaxed);
        shared.observed.sync_microseconds.fetch_add(start_time.elapsed().as_micros() as u64, Ordering::Relaxed);
        shared.observed.written_log_bytes.fetch_add(batch.payload.len() as u64, Ordering::Relaxed);
        if !batch.payload.is_empty() {
            shared.durable_count.store(batch.record_count, Ordering::Release);
            (shared.on_progress)();
        }
        let used_bytes = batch.payload.len();
        batch.payload.clear();
        // Under load the next batch has a similar size, and each growth of the buffer would copy it.
        if batch.payload.capacity() > MAX_BUSY_BUFFER_BYTES.min(8 * used_bytes) {
            batch.payload.shrink_to(IDLE_BUFFER_BYTES);
        }
        Some(())
    }

    fn start_checkpoint(&self, writer: &mut LogWriter, earlier: &mut LogBatch, later: &mut LogBatch) -> Option<()> {
        if !earlier.payload.is_empty() {
            self.write_batch(writer, earlier)?;
        }
        writer.switch_file();
        let first_frame = writer.end.next_number;
        let is_truncated = self.shared.is_log_truncated.swap(false, Ordering::AcqRel);
        // The frame must be durable before a manifest refers to it.
        self.write_batch(writer, later)?;
        if is_truncated {
            self.shared.retry_write(|| writer.restore_files())?;
        }
        self.commands.send(Command::SetFirstFrame(first_frame)).ok()
    }
}
