//! Lets commands share a store without a lock, so that an interrupted one blocks no other. It needs only that a listing
//! shows each earlier write. See `journal/backup-destinations.md`.
//!
//! Each step writes a file and then lists the others, so of two concurrent commands at least one sees the other.
//! - A backup owns its ID if no other file has that ID or a greater one after its claim is written.
//! - A backup succeeds only if no later one is complete after its manifest is written.
//! - Data files are deleted only while no later backup has been claimed.

use crate::format::{
    CHUNK_DIRECTORY, MANIFEST_DIRECTORY, ManifestName, SEGMENT_DIRECTORY, get_claim_name, parse_backup_id,
    remove_temporary_suffix,
};
use crate::{BackupError, BackupId, Manifest, Repository, Source, Store};
use bytes::Bytes;
use futures_util::future::try_join_all;
use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::time::Duration;

/// A command that has lost a claim waits for a random time below this, so that two do not collide again.
const MAX_CLAIM_DELAY_MS: u64 = 251;
/// The data files that are deleted at a time, after each check for a later backup.
const DELETION_BATCH_SIZE: usize = 8;

impl<S: Store> Repository<'_, S> {
    /// Returns the greatest backup ID of any file except `ignored_name`, or 0.
    fn find_last_id(&self, ignored_name: &str) -> BackupId {
        let names = self.list_names(|name| name != ignored_name);
        names.iter().filter_map(|name| parse_backup_id(name)).max().unwrap_or(0)
    }

    /// Returns an ID that is greater than those of all earlier backups, and that no other command gets.
    pub(crate) async fn claim_id(&self, source: &impl Source, writer_id: u64) -> Result<BackupId, BackupError> {
        loop {
            let id = self.find_last_id("") + 1;
            let name = get_claim_name(id, writer_id);
            self.write_file(name.clone(), Bytes::new()).await?;
            self.refresh_files().await?;
            if self.find_last_id(&name) < id {
                return Ok(id);
            }
            source.sleep(Duration::from_millis(writer_id / id % MAX_CLAIM_DELAY_MS)).await;
            self.refresh_directories(&[MANIFEST_DIRECTORY]).await?;
        }
    }

    /// Fails if the listed files show that a later backup is complete, whose command may delete the files of `id`.
    pub(crate) fn check_not_superseded(&self, id: BackupId) -> Result<(), BackupError> {
        let later = self.list_manifests().into_iter().rfind(|name| name.is_complete && name.id > id);
        later.map_or(Ok(()), |later| Err(BackupError::Superseded { id, later_id: later.id }))
    }

    /// Makes the backup `id` complete, unless it is superseded or lacks a file.
    pub(crate) async fn commit_manifest(&self, id: BackupId, manifest: &Manifest) -> Result<(), BackupError> {
        assert!(manifest.iter_files().all(|(name, _)| self.is_verified(&name)), "backup {id} has an unverified file");
        self.refresh_files().await?;
        self.check_not_superseded(id)?;
        let (name, file_check) = (ManifestName { id, is_complete: true }, self.check_files(id, manifest));
        if file_check.is_ok() {
            self.write_manifest(name, manifest).await?;
        }
        self.refresh_directories(&[MANIFEST_DIRECTORY]).await?;
        let result = self.check_not_superseded(id);
        if result.is_err() {
            self.delete_file(&name.format_text()).await?;
        }
        result.and(file_check)
    }

    /// Deletes the backups before the newest `kept_count` that have ended by `own_id`, which the caller has completed, and
    /// then the files that no other one names. Returns the numbers of those backups. It deletes nothing if a kept manifest
    /// is damaged. Once a later backup has started, it leaves the remaining files to the command of that one.
    pub async fn prune_backups(
        &self,
        own_id: BackupId,
        kept_count: NonZeroUsize,
    ) -> Result<Vec<BackupId>, BackupError> {
        let mut deleted = self.list_manifests();
        deleted.retain(|name| name.id <= own_id);
        let first_kept = deleted.iter().filter(|name| name.is_complete).rev().nth(kept_count.get() - 1).copied();
        let kept = deleted.split_off(deleted.partition_point(|&name| Some(name) < first_kept));
        let mut needed_names = BTreeSet::new();
        for name in kept {
            match self.read_manifest(name).await {
                Ok(manifest) => needed_names.extend(manifest.iter_files().map(|(name, _)| name)),
                // Another command is pruning, or has abandoned its backup.
                Err(error) if error.is_not_found() => return Ok(Vec::new()),
                Err(error) => return Err(error),
            }
        }
        for name in &deleted {
            self.delete_file(&name.format_text()).await?;
        }
        for names in
            self.list_names(|name| is_data_file(name) && !needed_names.contains(name)).chunks(DELETION_BATCH_SIZE)
        {
            if self.has_later_backup(own_id).await? {
                break;
            }
            try_join_all(names.iter().map(|name| self.delete_file(name))).await?;
        }
        Ok(deleted.iter().map(|name| name.id).collect())
    }

    async fn has_later_backup(&self, id: BackupId) -> Result<bool, BackupError> {
        let names = self.list_directory(MANIFEST_DIRECTORY).await?;
        Ok(names.iter().any(|(name, _)| parse_backup_id(name) > Some(id)))
    }
}

/// Returns whether a backup may have written the chunk or the segment `name`. The directories may hold a user's files too.
fn is_data_file(name: &str) -> bool {
    match remove_temporary_suffix(name).split_once('/') {
        Some((CHUNK_DIRECTORY, digits)) => hex::decode_to_slice(digits, &mut [0; 32]).is_ok(),
        Some((SEGMENT_DIRECTORY, id)) => listcast_holder::SegmentId::parse_text(id).is_some(),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::ShardManifest;
    use crate::{ExportRequest, ExportResponse, MemoryStore};
    use futures_util::FutureExt;
    use listcast_directory::ShardId;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use std::io;
    use std::task::Poll;

    /// Lets another command run before each operation.
    #[derive(Default)]
    struct YieldingStore(MemoryStore);

    async fn yield_once() {
        let mut polls = [Poll::Pending, Poll::Ready(())].into_iter();
        std::future::poll_fn(|_| polls.next().unwrap()).await;
    }

    impl Store for YieldingStore {
        async fn list_files(&self, directory: &str) -> io::Result<Vec<(String, u64)>> {
            yield_once().await;
            self.0.list_files(directory).await
        }

        async fn read_file(&self, name: &str) -> io::Result<Bytes> {
            yield_once().await;
            self.0.read_file(name).await
        }

        async fn write_file(&self, name: &str, contents: Bytes) -> io::Result<()> {
            yield_once().await;
            self.0.write_file(name, contents).await
        }

        async fn delete_file(&self, name: &str) -> io::Result<()> {
            yield_once().await;
            self.0.delete_file(name).await
        }
    }

    struct AbsentSource;

    impl Source for AbsentSource {
        async fn read_export(&self, _: ExportRequest) -> Result<ExportResponse, listcast_group::OperationError> {
            unreachable!("a claim reads nothing from the cluster")
        }

        fn get_elapsed_time(&self) -> Duration {
            Duration::ZERO
        }

        async fn sleep(&self, _: Duration) {}
    }

    /// Stores a backup with a shared chunk and one of its own, and prunes the store.
    async fn run_command(store: &YieldingStore, writer_id: u64, kept_count: usize) -> Result<BackupId, BackupError> {
        let repository = Repository::open(store).await?;
        let id = repository.claim_id(&AbsentSource, writer_id).await?;
        let shard = ShardManifest {
            shard: ShardId::ROOT,
            position: Default::default(),
            header: Bytes::new(),
            records: Vec::new(),
            rows: vec![repository.add_chunk("shared".into()).await?],
            missing_rows: Vec::new(),
            segments: Vec::new(),
        };
        let mut manifest = Manifest {
            cluster_id: [0; 16],
            start_time_ms: 0,
            protocol_version: 5,
            controllers: Vec::new(),
            shards: vec![shard],
            restored_version: Some(0),
        };
        repository.write_manifest(ManifestName { id, is_complete: false }, &manifest).await?;
        manifest.controllers.push(repository.add_chunk(writer_id.to_string().into()).await?);
        repository.commit_manifest(id, &manifest).await?;
        repository.prune_backups(id, NonZeroUsize::new(kept_count).unwrap()).await.map(|_| id)
    }

    fn run_to_completion<T>(future: impl Future<Output = T>) -> T {
        let mut future = std::pin::pin!(future);
        std::iter::repeat_with(|| future.as_mut().now_or_never()).flatten().next().unwrap()
    }

    #[test]
    fn concurrent_and_killed_commands_leave_each_successful_backup_whole_or_a_later_one() {
        for seed in 0..2000 {
            let (store, mut random, kept_count) =
                (YieldingStore::default(), SmallRng::seed_from_u64(seed), 1 + seed as usize % 3);
            let mut successful_ids = BTreeSet::from([run_to_completion(run_command(&store, 0, kept_count)).unwrap()]);
            let mut commands = Vec::from_iter((1..4).map(|id| Box::pin(run_command(&store, id, kept_count))));
            while !commands.is_empty() {
                let index = random.random_range(0..commands.len());
                let result = (0..random.random_range(1..12)).find_map(|_| commands[index].as_mut().now_or_never());
                match &result {
                    Some(Ok(id)) => assert!(successful_ids.insert(*id), "seed {seed}: two backups have ID {id}"),
                    Some(Err(error)) => {
                        assert!(matches!(error, BackupError::Superseded { .. }), "seed {seed}: {error}")
                    }
                    None => {}
                }
                if result.is_some() || random.random_bool(0.03) {
                    drop(commands.remove(index));
                }
            }
            let backups = run_to_completion(async { Repository::open(&store).await?.list_backups().await }).unwrap();
            let newest = backups.iter().rfind(|backup| backup.state != crate::BackupState::Incomplete).unwrap();
            assert!(Some(&newest.id) >= successful_ids.last(), "seed {seed}: {backups:?}");
            for backup in backups.iter().filter(|backup| successful_ids.contains(&backup.id)).chain([newest]) {
                assert_eq!(backup.state, crate::BackupState::Complete, "seed {seed}: {backups:?}");
            }
            run_to_completion(run_command(&store, 4, 1)).unwrap();
            assert_eq!(store.0.files.borrow().len(), 3, "seed {seed}: expected one manifest and its two chunks");
        }
    }
}
