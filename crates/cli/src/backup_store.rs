//! The directory or the bucket in which backups are kept.

use anyhow::{Context, bail};
use futures_util::TryStreamExt;
use hyper::body::Bytes;
use listcast_backup::Store;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, path::Path as ObjectPath};
use std::path::{Path, PathBuf};
use std::{env, fs, io};

/// The default of 30 s is too short for a segment on a slow link.
const REQUEST_TIMEOUT: &str = "10m";

pub struct BackupStore {
    objects: Box<dyn ObjectStore>,
    /// The local directory. `object_store` neither lists nor deletes the temporary files that it leaves there.
    directory: Option<PathBuf>,
}

impl BackupStore {
    /// Opens `location`, which is a directory or `s3://BUCKET/PREFIX`. With `is_created`, an absent directory is created.
    pub fn open(location: &str, is_created: bool) -> anyhow::Result<Self> {
        match location.split_once("://") {
            Some((scheme, rest)) if scheme.eq_ignore_ascii_case("s3") => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                anyhow::ensure!(!bucket.is_empty(), "expected s3://BUCKET/PREFIX");
                let timeout = env::var("AWS_TIMEOUT").unwrap_or(REQUEST_TIMEOUT.into());
                let builder = AmazonS3Builder::from_env()
                    .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), timeout);
                let bucket = builder.with_bucket_name(bucket).build()?;
                Ok(Self { objects: Box::new(PrefixStore::new(bucket, ObjectPath::parse(prefix)?)), directory: None })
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
                Ok(Self { objects, directory: Some(location.into()) })
            }
        }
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
        let files = self.objects.list(Some(&directory.into())).map_ok(|file| (file.location.into(), file.size));
        Ok(files.try_collect().await?)
    }

    async fn read_file(&self, name: &str) -> io::Result<Bytes> {
        Ok(self.objects.get(&name.into()).await?.bytes().await?)
    }

    async fn write_file(&self, name: &str, contents: Bytes) -> io::Result<()> {
        Ok(self.objects.put(&name.into(), contents.into()).await.map(drop)?)
    }

    async fn delete_file(&self, name: &str) -> io::Result<()> {
        let result = match &self.directory {
            Some(root) => fs::remove_file(root.join(name)),
            None => self.objects.delete(&name.into()).await.map_err(io::Error::from),
        };
        ignore_not_found(result).map(drop)
    }
}
