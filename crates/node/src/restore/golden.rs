//! A backup from each release, with one line for each of its files, and what a restore makes of it or of a damaged copy.

use super::*;
use crate::data_directory::IDENTITY_FILE;
use crate::{ClusterSettings, Event, GroupName, Namespace, Node, NodeOptions, OperationError, SubscribeOptions};
use listcast_backup::{
    BackupError, BackupOptions, BackupState, ExportRequest, ExportResponse, MemoryStore, Repository, Source,
    create_backup,
};
use listcast_golden::{CURRENT_VERSION, Line, read_files};
use std::time::{Duration, Instant};
use tempfile::TempDir;

const DIRECTORY: &str = "golden";
const IDENTITY_SEED: [u8; 32] = [7; 32];
const RETENTION: Duration = Duration::from_hours(72);
/// All but the last are sealed, and the first is acknowledged.
const PAYLOAD_SIZES: [usize; 5] = [10, 700, 700, 700, 10];
const TIMEOUT: Duration = Duration::from_secs(60);

struct NodeSource(Node, Instant);

impl Source for NodeSource {
    async fn read_export(&self, request: ExportRequest) -> Result<ExportResponse, OperationError> {
        self.0.read_export(request).await
    }

    fn get_elapsed_time(&self) -> Duration {
        self.1.elapsed()
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }
}

fn get_group() -> GroupName {
    "team/room".parse().unwrap()
}

fn get_payload(index: usize) -> Vec<u8> {
    vec![b'a' + index as u8; PAYLOAD_SIZES[index]]
}

/// Returns a directory in which `data` has only the identity.
fn create_directory() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("data")).unwrap();
    fs::write(directory.path().join("data").join(IDENTITY_FILE), hex::encode(IDENTITY_SEED)).unwrap();
    directory
}

async fn start_node(directory: &TempDir) -> Result<Node, NodeError> {
    let [data_directory, secret_file] = ["data", "secret"].map(|name| directory.path().join(name));
    let options = NodeOptions::new(data_directory, secret_file, "127.0.0.1:0".parse().unwrap());
    let node = Node::start(NodeOptions { runtime_directory: directory.path().into(), ..options }).await?;
    node.wait_until_ready().await.map(|()| node)
}

#[tokio::main(flavor = "current_thread")]
async fn take_backup() -> MemoryStore {
    let (directory, group) = (create_directory(), get_group());
    let settings = ClusterSettings {
        replica_count: 1,
        write_quorum: 1,
        initial_shard_count: 2,
        retention: RETENTION,
        seal_bytes: Some(2048),
        ..ClusterSettings::default()
    };
    let mut storage =
        FileStorage::open(directory.path().join("data").join(CONTROLLER_STORE), Default::default()).unwrap();
    listcast_peer::create_cluster(&mut storage, IDENTITY_SEED, [9; 16], settings);
    storage.close().unwrap();
    crate::secret::create_secret_if_absent(&directory.path().join("secret")).unwrap();
    let node = start_node(&directory).await.unwrap();
    let namespace = Namespace { prefix: "team/".parse().unwrap(), max_bytes: Some(1 << 30), ..Default::default() };
    node.create_namespace(namespace).await.unwrap();
    node.create_group(&group, vec![node.peer_id()], true).await.unwrap();
    for index in 0..PAYLOAD_SIZES.len() {
        while index + 1 == PAYLOAD_SIZES.len() && node.get_status().await.unwrap().counters["shard_segments"] == 0 {
            tokio::time::sleep(Duration::from_secs(3)).await;
        }
        node.send_with_key(&group, get_payload(index), &format!("key-{index}")).await.unwrap();
    }
    node.ack_durably(&group, 1).await.unwrap();
    let (source, store) = (NodeSource(node, Instant::now()), MemoryStore::default());
    add_backup(&source, &store).await.unwrap();
    store
}

async fn add_backup(source: &NodeSource, store: &MemoryStore) -> Result<(), BackupError> {
    let wall_time = UNIX_EPOCH.elapsed().unwrap();
    let options = BackupOptions { wall_time, bytes_per_second: None, unavailable_timeout: TIMEOUT, writer_id: 1 };
    create_backup(source, &Repository::open(store).await?, options, &|_| {}).await.map(drop)
}

/// Each backup differs, so an update keeps the file of this version. Delete that file to replace it.
fn load_backups() -> Vec<MemoryStore> {
    let create_lines = || match fs::read_to_string(format!("{DIRECTORY}/{CURRENT_VERSION}.txt")) {
        Ok(text) => text.lines().map(Line::parse).collect(),
        Err(_) => take_backup().files.take().iter().map(|(name, contents)| Line::new(name, &[contents])).collect(),
    };
    let create_store = |(_, lines): (_, Vec<Line>)| MemoryStore {
        files: std::cell::RefCell::new(lines.into_iter().map(|line| (line.name, line.values[0].clone())).collect()),
    };
    read_files(DIRECTORY, create_lines).into_iter().map(create_store).collect()
}

async fn restore_backup(store: &MemoryStore, directory: &TempDir) -> Result<(), BackupError> {
    let repository = Repository::open(store).await?;
    let backup = repository.open_backup(None).await?;
    let [data_directory, secret_file] = ["data", "secret"].map(|name| directory.path().join(name));
    let restore_tag = backup.get_restore_tag(Part::WHOLE);
    let mut target = RestoredDirectory::create(&data_directory, &secret_file, Part::WHOLE, &restore_tag).unwrap();
    let options = target.options;
    backup.restore(&mut target, options, &|_| {}).await?;
    target.finish(backup.get_cluster_id(), backup.read_final_id().await.unwrap()).unwrap();
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn check_restored_contents(store: &MemoryStore) {
    let (directory, group) = (create_directory(), get_group());
    restore_backup(store, &directory).await.unwrap();
    let node = start_node(&directory).await.unwrap();
    let mut subscription = node.subscribe(SubscribeOptions::default()).await.unwrap();
    let mut messages = Vec::new();
    loop {
        match tokio::time::timeout(TIMEOUT, subscription.recv()).await.unwrap().unwrap() {
            Event::Message { sequence, payload, .. } => messages.push((sequence, payload.to_vec())),
            Event::Gap { .. } => break,
            _ => {}
        }
    }
    assert_eq!(messages, Vec::from_iter((1..PAYLOAD_SIZES.len()).map(|index| (index as u64 + 1, get_payload(index)))));
    assert_eq!(node.send_with_key(&group, get_payload(1), "key-1").await.unwrap(), 2);
    assert!(node.send(&group, "new").await.unwrap() > 1 << 45);
    let cluster = node.get_directory().await.unwrap();
    assert_eq!(cluster.settings().retention, RETENTION);
    assert_eq!(cluster.tenancy().revision(), cluster.restored_version());
    assert_eq!(cluster.tenancy().find_namespace(group.as_str()).unwrap().max_bytes, Some(1 << 30));
    let is_refused = |result| matches!(result, Err(NodeError::RestoreOverData(_)));
    let source = NodeSource(node, Instant::now());
    assert!(matches!(add_backup(&source, store).await, Err(BackupError::OtherHistory(1))));
    source.0.abort().await.unwrap();
    assert!(is_refused(RestoredDirectory::create(
        &directory.path().join("data"),
        Path::new("secret"),
        Part::WHOLE,
        ""
    )));
}

#[test]
fn backup_of_each_release_is_restored() {
    load_backups().iter().for_each(check_restored_contents);
}

#[tokio::main(flavor = "current_thread")]
async fn check_damaged_copies(original: &MemoryStore) {
    let (directory, files) = (create_directory(), original.files.borrow().clone());
    for kind in ["backups/", "chunks/", "segments/"] {
        assert!(files.keys().any(|name| name.starts_with(kind)), "the backup has no file in {kind}");
    }
    for (name, contents) in &files {
        let inverted = Vec::from_iter(contents.iter().map(|byte| !byte));
        let damaged_contents = [Some(inverted.into()), Some(contents.slice(1..)), None];
        for damaged in damaged_contents.into_iter().filter(|next| next.is_some() || !name.starts_with("backups/")) {
            let (store, is_listed_as_damaged) =
                (original.clone(), damaged.as_ref().is_none_or(|next| next.len() != contents.len()));
            store.files.borrow_mut().remove(name);
            store.files.borrow_mut().extend(damaged.map(|contents| (name.clone(), contents)));
            let repository = Repository::open(&store).await.unwrap();
            let verification = repository.verify_backup(None, &|_| {}).await;
            for error in [verification.unwrap_err(), restore_backup(&store, &directory).await.unwrap_err()] {
                assert!(error.to_string().starts_with(&format!("backup 1 is damaged: {name:?}")), "{error}");
            }
            assert!(!is_listed_as_damaged || repository.list_backups().await.unwrap()[0].state == BackupState::Damaged);
        }
    }
    assert!(matches!(start_node(&directory).await, Err(NodeError::RestoreUnfinished(_))));
    restore_backup(original, &directory).await.unwrap();
    start_node(&directory).await.unwrap();
}

#[test]
fn each_damaged_or_missing_file_is_named_and_no_node_starts_before_a_repeated_restore() {
    check_damaged_copies(load_backups().last().unwrap());
}
