//! The directory or the bucket in which backups are kept.

use anyhow::{Context, bail};
use futures_util::TryStreamExt;
use hyper::body::Bytes;
use listcast_backup::Store;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, path::Path as ObjectPath};
use std::{env, fs, io, path::Path};

pub struct BackupStore(Box<dyn ObjectStore>);

impl BackupStore {
    /// Opens `location`, which is a directory or `s3://BUCKET/PREFIX`. With `is_created`, an absent directory is created.
    pub fn open(location: &str, is_created: bool) -> anyhow::Result<Self> {
        match location.split_once("://") {
            Some((scheme, rest)) if scheme.eq_ignore_ascii_case("s3") => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                anyhow::ensure!(!bucket.is_empty(), "expected s3://BUCKET/PREFIX");
                // The default of 30 s is too short for a segment on a slow link.
                let timeout = env::var("AWS_TIMEOUT").unwrap_or("10m".into());
                let builder = AmazonS3Builder::from_env()
                    .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), timeout);
                let bucket = builder.with_bucket_name(bucket).build()?;
                Ok(Self(Box::new(PrefixStore::new(bucket, ObjectPath::parse(prefix)?))))
            }
            Some((scheme, _)) => bail!("expected a directory or an s3:// URL, got the scheme {scheme:?}"),
            None => {
                if is_created {
                    // A backup has every message.
                    rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o077));
                    fs::create_dir_all(location).context("cannot create the directory")?;
                }
                anyhow::ensure!(Path::new(location).is_dir(), "it is not a directory");
                Ok(Self(Box::new(LocalFileSystem::new_with_prefix(location)?.with_fsync(true))))
            }
        }
    }
}

impl Store for BackupStore {
    async fn list_files(&self, directory: &str) -> io::Result<Vec<(String, u64)>> {
        let files = self.0.list(Some(&directory.into())).map_ok(|file| (file.location.into(), file.size));
        Ok(files.try_collect().await?)
    }

    async fn read_file(&self, name: &str) -> io::Result<Bytes> {
        Ok(self.0.get(&name.into()).await?.bytes().await?)
    }

    async fn write_file(&self, name: &str, contents: Bytes) -> io::Result<()> {
        Ok(self.0.put(&name.into(), contents.into()).await.map(drop)?)
    }

    async fn delete_file(&self, name: &str) -> io::Result<()> {
        match self.0.delete(&name.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            result => Ok(result?),
        }
    }
}
