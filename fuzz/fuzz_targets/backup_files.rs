//! The files of a backup with arbitrary changes, under valid checksums, and the restore that reads them.
#![no_main]

use aws_lc_rs::digest::{SHA256, digest};
use futures_util::FutureExt;
use listcast_backup::{MemoryStore, MemoryTarget, Part, Repository, RestoreOptions, SuccessorOptions};
use listcast_fuzz::iter_steps;
use std::time::Duration;

const GOLDEN_BACKUP: &str = include_str!("../../crates/node/golden/0.5.0.txt");
const HASH_BYTES: usize = 32;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let lines = GOLDEN_BACKUP.lines().filter_map(|line| line.split_once(' '));
    let mut files = Vec::from_iter(lines.map(|(name, digits)| (name.to_owned(), hex::decode(digits).unwrap())));
    // The manifest is first, and has the size of each chunk, so an edit overwrites bytes.
    for (action, edit) in iter_steps(input) {
        let file_count = files.len();
        let (Some((&offset, bytes)), (_, contents)) =
            (edit.split_first_chunk(), &mut files[usize::from(action) % file_count])
        else {
            continue;
        };
        let offset = usize::from(u16::from_le_bytes(offset)) % contents.len();
        contents[offset..].iter_mut().zip(bytes).for_each(|(target, byte)| *target = *byte);
    }
    let ((_, manifest), others) = files.split_first_mut().unwrap();
    for (name, contents) in others {
        let Some(old_hash) = name.strip_prefix("chunks/").map(|digits| hex::decode(digits).unwrap()) else { continue };
        let new_hash = digest(&SHA256, contents);
        if let Some(offset) = manifest.windows(HASH_BYTES).position(|window| window == old_hash) {
            manifest[offset..][..HASH_BYTES].copy_from_slice(new_hash.as_ref());
        }
        *name = format!("chunks/{}", hex::encode(new_hash));
    }
    let (checked, hash) = manifest.split_last_chunk_mut::<HASH_BYTES>().unwrap();
    hash.copy_from_slice(digest(&SHA256, checked).as_ref());

    let store = MemoryStore::default();
    store.files.borrow_mut().extend(files.into_iter().map(|(name, contents)| (name, contents.into())));
    let successor =
        SuccessorOptions { final_id: [1; 16], wall_time: Duration::from_secs(1_800_000_000), generation_id: 1 };
    let options = RestoreOptions { part: Part::WHOLE, peer_id: Default::default(), successor };
    let restore = async {
        let repository = Repository::open(&store).await?;
        repository.list_backups().await?;
        let backup = repository.open_backup(None).await?;
        repository.verify_backup(None, &|_| {}).await?;
        backup.restore(&mut MemoryTarget::default(), options, &|_| {}).await
    };
    let mut restore = std::pin::pin!(restore);
    let result = std::iter::repeat_with(|| restore.as_mut().now_or_never()).flatten().next().unwrap();
    assert!(result.is_ok() || iter_steps(input).next().is_some(), "the unchanged backup fails: {result:?}");
    drop(listcast_shard::KnownRecords::default().apply_snapshot(input));
});
