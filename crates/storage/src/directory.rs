//! The files under the engine, which are real or in memory.

use std::io;

/// Returns whether `error` shows that the process lacks descriptors or memory, which says nothing about a file.
pub(crate) fn is_resource_shortage(error: &io::Error) -> bool {
    // ENFILE and EMFILE have no stable kind, and the same numbers on every Unix.
    matches!(error.raw_os_error(), Some(23 | 24))
        || matches!(error.kind(), io::ErrorKind::OutOfMemory | io::ErrorKind::Interrupted)
}

/// The files of one directory, by name. A write or sync may return [`io::ErrorKind::WouldBlock`] and go on in the
/// background. The next one returns its result if it is the same call.
pub(crate) trait Directory {
    /// Writes `bytes` at `offset` of the file `name`, which is created if it is absent, ends it there, and syncs it.
    fn write_file(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Makes the names of the created files durable.
    fn sync_names(&mut self) -> io::Result<()>;

    /// Returns up to `max_bytes` from `offset`, and fewer if the file ends before them or is absent.
    /// An error says nothing about the data.
    fn read_file(&self, name: &str, offset: u64, max_bytes: usize) -> io::Result<Vec<u8>>;

    /// Makes the next read of these bytes come from the device. A `byte_count` of 0 means the rest of the file.
    fn evict_from_cache(&self, _name: &str, _offset: u64, _byte_count: usize) {}

    /// A failure is retried in the background, and at the next open.
    fn remove_file(&mut self, name: &str);

    fn list_names(&self) -> io::Result<Vec<String>>;
}
