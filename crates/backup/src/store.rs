//! Where the files of backups are kept.

use bytes::Bytes;
use std::io;

/// Named files. A name has the form `DIRECTORY/FILE`.
#[allow(async_fn_in_trait, reason = "a backup runs on one thread")]
pub trait Store {
    /// Returns the name and the size of each file in `directory`, which may be absent. The list shows every write that
    /// has ended. An unfinished write of the file `NAME` may show as `NAME#NUMBER`.
    async fn list_files(&self, directory: &str) -> io::Result<Vec<(String, u64)>>;

    /// Returns the contents of the file `name`.
    async fn read_file(&self, name: &str) -> io::Result<Bytes>;

    /// Creates or replaces the file `name`, atomically and durably.
    async fn write_file(&self, name: &str, contents: Bytes) -> io::Result<()>;

    /// Deletes the file `name`, if it exists.
    async fn delete_file(&self, name: &str) -> io::Result<()>;
}
