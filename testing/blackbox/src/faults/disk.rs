//! Faults of one node's data directory.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::slice;
use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};
use serde_json::Value;
use tokio::time::{Instant, sleep};

use super::{Fault, Injector};
use crate::cluster::{Node, run_command};

const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Twice the size of the largest blocks.
const MIN_FLIP_DISTANCE: usize = 64 << 10;
const FLIP_CONTEXT_BYTES: usize = 16;

/// Damage to these makes another peer or another client, not a damaged disk.
const CREDENTIAL_FILES: [&str; 5] = ["identity.key", "dashboard.token", "monitor.token", "api.token", "operator.token"];

/// A flipped bit. It is recognized by its content, because files are renamed, linked and copied.
pub(super) struct BitFlip {
    offset: usize,
    /// The bytes that end with the flipped one.
    context: Vec<u8>,
}

impl BitFlip {
    fn new(content: &[u8], offset: usize) -> Self {
        Self { offset, context: content[offset.saturating_sub(FLIP_CONTEXT_BYTES)..=offset].into() }
    }

    fn is_present(&self, content: &[u8]) -> bool {
        content.get(..=self.offset).is_some_and(|prefix| prefix.ends_with(&self.context))
    }
}

impl Injector<'_> {
    /// Damages a stopped node's disk. Sometimes all nodes are down meanwhile, so that no memory helps the recovery.
    pub(super) async fn damage_disk(&mut self, fault: Fault) -> Result<()> {
        let node = self.choose_node();
        let (directory, copy) = (&node.data_directory, node.data_directory.with_extension("copy"));
        if fault == Fault::Rollback {
            self.stop_nodes(slice::from_ref(&node), false).await;
            copy_directory(directory, &copy)?;
            self.start_nodes(slice::from_ref(&node))?;
            self.sleep_randomly(2_000, 6_000).await;
        }
        let stopped = if self.random.random_bool(0.3) { self.cluster.get_nodes() } else { vec![node.clone()] };
        self.stop_nodes(&stopped, false).await;
        self.report_step(&format!("{fault:?}"), slice::from_ref(&node));
        match fault {
            Fault::EmptyDisk => {
                fs::create_dir(&copy)?;
                fs::copy(directory.join("identity.key"), copy.join("identity.key"))?;
                node.lock_process().address = self.cluster.allocate_address();
                replace_directory(directory, &copy)?;
            }
            Fault::Rollback => replace_directory(directory, &copy)?,
            _ => self.damage_files(directory, fault)?,
        }
        self.sleep_randomly(0, 1_500).await;
        self.node_damaged_in_full_stop = (stopped.len() > 1).then_some(node);
        self.start_nodes(&stopped)
    }

    /// Three hosts have three controllers, which start by themselves only with all three logs (docs/guarantees.md).
    /// If they wait for nothing but the log of `damaged_node`, this runs `listcast cluster recover`, which must succeed
    /// without `--accept-data-loss`. Any other outage has to end by itself.
    pub(super) async fn recover_three_controllers(&self, damaged_node: &Node, deadline: Instant) -> Result<()> {
        while self.cluster.options.hosts.len() == 3 && Instant::now() < deadline {
            if self.cluster.check_health().await.is_ok() {
                break;
            }
            for node in self.cluster.get_nodes() {
                let status = node.client.api.get_json("/v1/cluster").await.unwrap_or_default();
                if is_awaiting_only_lost_log(&status, &damaged_node.client.peer) {
                    self.report_step("cluster recover on", slice::from_ref(&node));
                    let mut command = Command::new(self.cluster.get_binary());
                    return run_command(command.args(["cluster", "recover", "--data-dir"]).arg(&node.data_directory));
                }
            }
            sleep(STATUS_POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn damage_files(&mut self, directory: &Path, fault: Fault) -> Result<()> {
        let mut paths = list_data_files(directory)?;
        paths.shuffle(&mut self.random);
        paths.truncate(self.random.random_range(1..=paths.len().max(1)));
        for path in paths {
            let (content, file) = (fs::read(&path)?, OpenOptions::new().write(true).open(&path)?);
            let count = if fault == Fault::Truncate { 1 } else { self.random.random_range(1..20) };
            let offsets = iter_used_offsets(&content).sample(&mut self.random, count);
            self.cluster
                .history
                .report_fault(format!("{fault:?} {} at {offsets:?}", path.strip_prefix(directory)?.display()));
            for offset in offsets {
                match fault {
                    Fault::Truncate => file.set_len(offset as u64)?,
                    _ => {
                        file.write_all_at(&[content[offset] ^ (1 << self.random.random_range(0..8))], offset as u64)?
                    }
                }
            }
        }
        Ok(())
    }

    /// A block's parity corrects one flip. A second one in that block could destroy all copies of its data at once,
    /// so each flip keeps its distance from those that the node has not repaired yet.
    pub(super) async fn flip_bits_everywhere(&mut self) -> Result<()> {
        let nodes = self.cluster.get_nodes();
        self.report_step("flip a bit in each storage file of", &nodes);
        for (mut content, file) in nodes.iter().flat_map(|node| open_storage_files(&node.data_directory)) {
            let present_flips = Vec::from_iter(self.bit_flips.iter().filter(|flip| flip.is_present(&content)));
            let is_distant =
                |offset: &usize| present_flips.iter().all(|flip| flip.offset.abs_diff(*offset) > MIN_FLIP_DISTANCE);
            let Some(offset) = iter_used_offsets(&content).filter(is_distant).choose(&mut self.random) else {
                continue;
            };
            content[offset] ^= 1 << (offset % 8);
            file.write_all_at(&content[offset..=offset], offset as u64)?;
            self.bit_flips.push(BitFlip::new(&content, offset));
        }
        self.sleep_randomly(500, 3_000).await;
        if self.random.random_bool(0.5) { self.restart_all_nodes().await } else { Ok(()) }
    }

    pub(super) async fn lose_writes(&mut self) -> Result<()> {
        let nodes = self.choose_nodes(1);
        let (directory, removed) = (&nodes[0].data_directory, nodes[0].data_directory.with_extension("removed"));
        if self.random.random_bool(0.3) && fs::rename(directory.join("shards"), &removed).is_ok() {
            self.report_step("delete the shards of", &nodes);
            fs::remove_dir_all(removed)?;
        } else {
            self.report_step("zero a sector in each storage file of", &nodes);
            for (content, file) in open_storage_files(directory) {
                let Some(offset) = iter_used_offsets(&content).choose(&mut self.random) else { continue };
                file.write_all_at(&vec![0; offset % 512 + 1], (offset / 512 * 512) as u64)?;
            }
        }
        self.sleep_randomly(4_000, 6_000).await;
        // Damage to a log shows only at a start, and must not add to that of the next fault.
        self.stop_nodes(&nodes, false).await;
        self.start_nodes(&nodes)
    }

    /// Moves a node to a tmpfs, fills that, restarts the node while it is full, frees it, and moves the node back.
    pub(super) async fn fill_disk(&mut self) -> Result<()> {
        let nodes = self.choose_nodes(1);
        let (directory, copy) = (&nodes[0].data_directory, nodes[0].data_directory.with_extension("copy"));
        self.stop_nodes(&nodes, false).await;
        fs::rename(directory, &copy)?;
        fs::create_dir(directory)?;
        let size = measure_directory_size(&copy)? + (64 << 20);
        run_command(
            Command::new("mount").args(["-t", "tmpfs", "-o", &format!("size={size}"), "tmpfs"]).arg(directory),
        )?;
        copy_directory(&copy, directory)?;
        fs::remove_dir_all(&copy)?;
        nodes[0].lock_process().may_fail = true;
        self.start_nodes(&nodes)?;
        self.sleep_randomly(500, 2_000).await;

        self.report_step("fill the disk of", &nodes);
        let filler_path = directory.join("filler");
        let mut filler = fs::File::create(&filler_path)?;
        while filler.write_all(&[1; 4096]).is_ok() {}
        drop(filler);
        self.sleep_randomly(2_000, 5_000).await;
        self.stop_nodes(&nodes, false).await;
        self.start_nodes(&nodes)?;
        self.sleep_randomly(1_000, 3_000).await;
        self.report_step("free the disk of", &nodes);
        fs::remove_file(filler_path)?;
        self.cluster.wait_until_healthy().await;

        self.stop_nodes(&nodes, false).await;
        nodes[0].lock_process().may_fail = false;
        copy_directory(directory, &copy)?;
        run_command(Command::new("umount").arg("--lazy").arg(directory))?;
        replace_directory(directory, &copy)?;
        self.start_nodes(&nodes)
    }
}

/// Preallocated files are mostly zeros, where damage has no effect.
fn iter_used_offsets(content: &[u8]) -> impl Iterator<Item = usize> {
    (0..content.len()).filter(|offset| content[*offset] != 0)
}

/// Reads each storage file of a running node, and opens it for writing. It skips those that vanish meanwhile.
fn open_storage_files(directory: &Path) -> impl Iterator<Item = (Vec<u8>, fs::File)> {
    let paths = ["shards", "controller", "sealed"].iter().flat_map(|name| list_data_files(&directory.join(name)));
    paths.flatten().filter_map(|path| fs::read(&path).ok().zip(OpenOptions::new().write(true).open(&path).ok()))
}

/// Returns whether `status` shows three controllers that all answer, of which only `peer` has no log.
fn is_awaiting_only_lost_log(status: &Value, peer: &str) -> bool {
    let is_peer = |item: &Value| item["peer_id"].as_str().is_some_and(|peer_id| peer_id.starts_with(peer));
    let list_items = |field: &str| status[field].as_array().map_or(&[][..], Vec::as_slice);
    status["outage"]["reason"] == "only 2 of 3 controllers answer with an intact log"
        && list_items("controllers").iter().all(|controller| controller["is_live"] == true)
        && matches!(list_items("awaited_peers"), [awaited] if is_peer(awaited))
}

pub(super) fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    run_command(Command::new("cp").args(["--archive", "--no-target-directory"]).args([source, destination]))
}

fn measure_directory_size(directory: &Path) -> Result<u64> {
    let measure_entry =
        |path: PathBuf| if path.is_dir() { measure_directory_size(&path) } else { Ok(path.metadata()?.len()) };
    fs::read_dir(directory)?.map(|entry| measure_entry(entry?.path())).sum()
}

fn replace_directory(directory: &Path, replacement: &Path) -> Result<()> {
    fs::remove_dir_all(directory)?;
    Ok(fs::rename(replacement, directory)?)
}

/// Returns the files that the node reads, so not those that it has moved aside as damaged.
fn list_data_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "damaged") {
            continue;
        }
        if path.is_dir() {
            paths.extend(list_data_files(&path)?);
        } else if !CREDENTIAL_FILES.iter().any(|name| path.ends_with(name)) {
            paths.push(path);
        }
    }
    paths.sort();
    Ok(paths)
}
