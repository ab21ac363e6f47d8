//! The directory or the bucket in which backups are kept.

use anyhow::{Context, bail};
use futures_util::TryStreamExt;
use hyper::body::Bytes;
use listcast_backup::Store;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, path::Path as ObjectPath};
use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs, io};

/// An S3 operation that takes this long is repeated with twice the timeout, because it may be stalled or only slow.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);
/// An attempt with this timeout or a longer one is the last.
const LAST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(600);

pub struct BackupStore {
    objects: Box<dyn ObjectStore>,
    /// The local directory. `object_store` neither lists nor deletes the temporary files that it leaves there.
    directory: Option<PathBuf>,
    attempt_timeout: Cell<Duration>,
}

impl BackupStore {
    /// Opens `location`, which is a directory or `s3://BUCKET/PREFIX`. With `is_created`, an absent directory is created.
    pub fn open(location: &str, is_created: bool) -> anyhow::Result<Self> {
        let attempt_timeout = Cell::new(FIRST_ATTEMPT_TIMEOUT);
        match location.split_once("://") {
            Some((scheme, rest)) if scheme.eq_ignore_ascii_case("s3") => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                anyhow::ensure!(!bucket.is_empty(), "expected s3://BUCKET/PREFIX");
                let timeout = env::var("AWS_TIMEOUT").unwrap_or(format!("{}s", LAST_ATTEMPT_TIMEOUT.as_secs()));
                let builder = AmazonS3Builder::from_env()
                    .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), timeout);
                let bucket = builder.with_bucket_name(bucket).build()?;
                Ok(Self {
                    objects: Box::new(PrefixStore::new(bucket, ObjectPath::parse(prefix)?)),
                    directory: None,
                    attempt_timeout,
                })
            }
            Some((scheme, _)) => bail!("expected a directory or an s3:// URL, got the scheme {scheme:?}"),
            None => {
                if is_created {
                    // A backup has every message.
                    rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o077));
                    fs::create_dir_all(location).context("cannot create the directory")?;
                }
                anyhow::ensure!(Path::new(location).is_dir(), "it is not a directory");
                let objects = Box::new(LocalFileSystem::new_with_prefix(location)?.with_fsync(true));
                Ok(Self { objects, directory: Some(location.into()), attempt_timeout })
            }
        }
    }

    /// Runs `operation` until it ends within its timeout. `object_store` repeats no request after three minutes.
    async fn repeat_stalled<T>(&self, operation: impl AsyncFn() -> object_store::Result<T>) -> io::Result<T> {
        while self.directory.is_none() && self.attempt_timeout.get() < LAST_ATTEMPT_TIMEOUT {
            let timeout = self.attempt_timeout.get();
            match tokio::time::timeout(timeout, operation()).await {
                Ok(result) => return Ok(result?),
                Err(_) => self.attempt_timeout.update(|current| current.max(2 * timeout)),
            }
        }
        Ok(operation().await?)
    }
}

/// Returns `None` if `result` has failed because a file is absent.
fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn list_local_files(root: &Path, directory: &str) -> io::Result<Vec<(String, u64)>> {
    let mut files = Vec::new();
    for entry in ignore_not_found(root.join(directory).read_dir())?.into_iter().flatten() {
        let entry = entry?;
        let metadata = ignore_not_found(fs::metadata(entry.path()))?.filter(fs::Metadata::is_file);
        files.extend(metadata.map(|metadata| (format!("{directory}/{}", entry.file_name().display()), metadata.len())));
    }
    Ok(files)
}

impl Store for BackupStore {
    async fn list_files(&self, directory: &str) -> io::Result<Vec<(String, u64)>> {
        if let Some(root) = &self.directory {
            return list_local_files(root, directory);
        }
        let list_files = || self.objects.list(Some(&directory.into())).map_ok(|file| (file.location.into(), file.size));
        self.repeat_stalled(async || list_files().try_collect().await).await
    }

    async fn read_file(&self, name: &str) -> io::Result<Bytes> {
        self.repeat_stalled(async || self.objects.get(&name.into()).await?.bytes().await).await
    }

    async fn write_file(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.repeat_stalled(async || self.objects.put(&name.into(), contents.clone().into()).await.map(drop)).await
    }

    async fn delete_file(&self, name: &str) -> io::Result<()> {
        let result = match &self.directory {
            Some(root) => fs::remove_file(root.join(name)),
            None => self.repeat_stalled(async || self.objects.delete(&name.into()).await).await,
        };
        ignore_not_found(result).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn stalled_operation_is_repeated_with_a_longer_timeout() {
        let (objects, first_timeout) = (Box::new(object_store::memory::InMemory::new()), Duration::from_millis(1));
        let store = BackupStore { objects, directory: None, attempt_timeout: Cell::new(first_timeout) };
        let attempt_count = Cell::new(0);
        let operation = async || match attempt_count.replace(attempt_count.get() + 1) {
            0 | 1 => std::future::pending().await,
            _ => Ok(()),
        };
        store.repeat_stalled(operation).await.unwrap();
        assert_eq!((attempt_count.get(), store.attempt_timeout.get()), (3, 4 * first_timeout));
    }
}
