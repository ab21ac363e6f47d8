//! Measures catch-up, pages, repair and idempotency keys on one shard with a backlog, and checks every answer. All nodes run
//! in this process, each on its own loopback address, so datagrams have at most 1,400 bytes.
//!
//! `cargo run --release -p listcast-node --example measure_tier -- DIRECTORY GROUPS MESSAGES PAYLOAD_BYTES SEAL_MIB STEP...`
//!
//! A `SEAL_MIB` of 0 seals nothing. The steps are `keys`, `catch-up`, `pages` and `repair`.

use listcast_node::{ClusterSettings, Event, GroupName, InitOptions, Node, NodeOptions, Sequence, init_cluster};
use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const STORAGE_NODE_COUNT: usize = 7;
const REPLICA_COUNT: u8 = 3;
const SENDER_INDEX: usize = STORAGE_NODE_COUNT;
const SEND_WINDOW_COUNT: usize = 1024;
const SAMPLE_COUNT: u64 = 1000;
const PAGE_LENGTH: u64 = 50;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const COMPACTION_DURATION: Duration = Duration::from_secs(5);
/// Each absent member's name, and whether it is in the group with a given rank by traffic.
type Reader = (&'static str, fn(usize) -> bool);
const READERS: [Reader; 3] =
    [("the busiest group", |rank| rank == 0), ("every 30th group", |rank| rank % 30 == 29), ("all groups", |_| true)];

struct Cluster {
    directory: PathBuf,
    nodes: BTreeMap<usize, Node>,
    groups: Vec<GroupName>,
    last_sequences: Vec<Sequence>,
    payload_bytes: usize,
}

/// What this process has used.
struct Usage {
    time: Instant,
    cpu_seconds: f64,
    /// The bytes that `read` and `pread` have returned.
    read_bytes: u64,
}

impl Usage {
    fn measure_now() -> Result<Self> {
        let cpu_time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        let counters = std::fs::read_to_string("/proc/self/io")?;
        let read_bytes = counters.split_whitespace().nth(1).ok_or("/proc/self/io has no rchar")?.parse()?;
        Ok(Self { time: Instant::now(), cpu_seconds: Duration::try_from(cpu_time)?.as_secs_f64(), read_bytes })
    }

    /// Returns the seconds, the CPU seconds and the bytes read since `self`.
    fn measure_difference(&self) -> Result<(f64, f64, f64)> {
        let end = Self::measure_now()?;
        let read_bytes = (end.read_bytes - self.read_bytes) as f64;
        Ok(((end.time - self.time).as_secs_f64(), end.cpu_seconds - self.cpu_seconds, read_bytes))
    }
}

fn draw_number(seed: u64, index: u64) -> u64 {
    xxh3_64_with_seed(&index.to_le_bytes(), seed)
}

fn format_percentiles(mut durations: Vec<Duration>) -> String {
    durations.sort();
    format!("p50 {:.2?}, p99 {:.2?}", durations[durations.len() / 2], durations[durations.len() * 99 / 100])
}

impl Cluster {
    fn create_payload(&self, group: &GroupName, sequence: Sequence) -> Vec<u8> {
        let mut payload = draw_number(xxh3_64(group.as_str().as_bytes()), sequence).to_le_bytes().to_vec();
        payload = payload.repeat(self.payload_bytes.div_ceil(8));
        payload.truncate(self.payload_bytes);
        payload
    }

    /// Returns the rank of a group, which has a Zipf distribution.
    fn draw_rank(&self, seed: u64, index: u64) -> usize {
        let rank = (self.groups.len() as f64 + 1.0).powf(draw_number(seed, index) as f64 / u64::MAX as f64) as usize;
        rank.min(self.groups.len()) - 1
    }

    async fn start_node(&mut self, index: usize) -> Result<Node> {
        let (data_directory, listen) = (self.directory.join(index.to_string()), format!("127.0.1.{}:0", index + 1));
        let node = Node::start_on_thread(NodeOptions {
            seeds: self.nodes.values().map(|node| node.local_address().to_string()).collect(),
            host: Some(format!("host-{index}")),
            is_storage: index < STORAGE_NODE_COUNT,
            ..NodeOptions::new(data_directory, self.directory.join("secret"), listen.parse()?)
        })
        .await?;
        node.wait_until_ready().await?;
        self.nodes.insert(index, node.clone());
        Ok(node)
    }

    async fn stop_node(&mut self, index: usize) -> Result<()> {
        Ok(self.nodes.remove(&index).ok_or("the node is not running")?.abort().await?)
    }

    async fn sum_counter(&self, name: &str) -> Result<u64> {
        let mut sum = 0;
        for node in self.nodes.values() {
            sum += node.get_status().await?.counters.get(name).copied().unwrap_or(0);
        }
        Ok(sum)
    }

    /// Returns the size of the files with the shards' state and rows, on all nodes.
    fn measure_row_bytes(&self) -> u64 {
        let mut byte_count = 0;
        for index in 0..STORAGE_NODE_COUNT {
            for entry in self.directory.join(format!("{index}/shards")).read_dir().into_iter().flatten().flatten() {
                let is_segment = entry.file_name().to_string_lossy().starts_with("segment-");
                byte_count += entry.metadata().ok().filter(|_| is_segment).map_or(0, |metadata| metadata.len());
            }
        }
        byte_count
    }

    /// Waits until the counter `name` has not changed for `duration`.
    async fn wait_until_stable(&self, name: &str, duration: Duration) -> Result<u64> {
        let mut value = self.sum_counter(name).await?;
        loop {
            tokio::time::sleep(duration).await;
            if std::mem::replace(&mut value, self.sum_counter(name).await?) == value {
                return Ok(value);
            }
        }
    }

    async fn create_groups(&mut self) -> Result<()> {
        let mut reader_ids = Vec::new();
        for index in SENDER_INDEX + 1..=SENDER_INDEX + READERS.len() {
            reader_ids.push(self.start_node(index).await?.peer_id());
            self.stop_node(index).await?;
        }
        let create_group = |(rank, group)| {
            let members = READERS.iter().zip(&reader_ids).filter(|((_, is_member), _)| is_member(rank));
            self.nodes[&SENDER_INDEX].create_group(group, members.map(|(_, id)| *id).collect(), false)
        };
        for part in self.groups.iter().enumerate().collect::<Vec<_>>().chunks(256) {
            for creation in part.iter().copied().map(create_group).collect::<Vec<_>>() {
                creation.await?;
            }
        }
        Ok(())
    }

    fn start_send(&self, rank: usize, sequence: Sequence, has_key: bool) -> impl Future<Output = Result<()>> + use<> {
        let (node, group) = (&self.nodes[&SENDER_INDEX], &self.groups[rank]);
        let options = listcast_group::SendOptions {
            idempotency_key: has_key.then(|| sequence.to_string()),
            ..Default::default()
        };
        let send = node.send_with_options(group, self.create_payload(group, sequence), options);
        async move {
            assert_eq!(send.await?, sequence, "the sequence of a send to the group with rank {rank}");
            Ok(())
        }
    }

    async fn send_messages(&mut self, seed: u64, message_count: u64, has_keys: bool) -> Result<()> {
        let (mut sends, usage) = (VecDeque::new(), Usage::measure_now()?);
        for index in 0..message_count {
            let rank = self.draw_rank(seed, index);
            self.last_sequences[rank] += 1;
            sends.push_back(self.start_send(rank, self.last_sequences[rank], has_keys));
            let excess_count = if index + 1 < message_count { SEND_WINDOW_COUNT } else { 0 };
            for send in sends.drain(..sends.len().saturating_sub(excess_count)) {
                send.await?;
            }
        }
        let (seconds, cpu_seconds, _) = usage.measure_difference()?;
        println!(
            "{message_count} sends: {seconds:.1} s, {:.1} µs of CPU each",
            cpu_seconds * 1e6 / message_count as f64
        );
        Ok(())
    }

    async fn measure_keys(&mut self) -> Result<()> {
        self.send_messages(1, 100 * SAMPLE_COUNT, true).await?;
        println!("of which waited for a holder: {}", self.sum_counter("shard_sealed_key_read_count").await?);
        let (mut new_durations, mut retry_durations) = (Vec::new(), Vec::new());
        for index in 0..SAMPLE_COUNT {
            let rank = self.draw_rank(2, index);
            self.last_sequences[rank] += 1;
            let (last, old) = (self.last_sequences[rank], 1 + draw_number(3, index) % self.last_sequences[rank]);
            for (sequence, durations) in [(last, &mut new_durations), (old, &mut retry_durations)] {
                let start_time = Instant::now();
                self.start_send(rank, sequence, true).await?;
                durations.push(start_time.elapsed());
            }
        }
        println!("new key: {}; retry: {}", format_percentiles(new_durations), format_percentiles(retry_durations));
        Ok(())
    }

    async fn measure_catch_up(&mut self) -> Result<()> {
        for (index, (name, is_member)) in (SENDER_INDEX + 1..).zip(READERS) {
            let ranks = (0..self.groups.len()).filter(|&rank| is_member(rank));
            let message_count: u64 = ranks.map(|rank| self.last_sequences[rank]).sum();
            if message_count == 0 {
                continue;
            }
            let (node, served_bytes) = (self.start_node(index).await?, self.sum_counter("holder_served_bytes").await?);
            let (usage, mut subscription) = (Usage::measure_now()?, node.subscribe(Default::default()).await?);
            let (mut positions, mut events, mut received_count) = (rustc_hash::FxHashMap::default(), Vec::new(), 0);
            while received_count < message_count {
                subscription.recv_many(&mut events, 4096).await?;
                for event in events.drain(..).filter(|event| !matches!(event, Event::Joined { .. })) {
                    let Event::Message { group, sequence, payload, .. } = event else { panic!("unexpected {event:?}") };
                    assert!(payload == self.create_payload(&group, sequence), "wrong payload {sequence} of {group}");
                    assert_eq!(positions.insert(group, sequence).unwrap_or(0) + 1, sequence);
                    received_count += 1;
                }
            }
            let (seconds, cpu_seconds, read_bytes) = usage.measure_difference()?;
            let served_bytes = (self.sum_counter("holder_served_bytes").await? - served_bytes) as f64;
            let byte_count = message_count as f64 * self.payload_bytes as f64;
            println!(
                "catch-up of {name}: {:.1} MB at {:.0} MB/s, {:.1} ms of CPU per MB, files {:.2} times, holders {:.2} times",
                byte_count / 1e6,
                byte_count / 1e6 / seconds,
                cpu_seconds * 1e9 / byte_count,
                read_bytes / byte_count,
                served_bytes / byte_count
            );
            self.stop_node(index).await?;
        }
        Ok(())
    }

    async fn measure_pages(&self) -> Result<()> {
        let long_count = self.last_sequences.iter().take_while(|&&last| last > PAGE_LENGTH).count();
        for (name, rank) in [("busiest", 0), ("sparsest", long_count.saturating_sub(1))] {
            let (group, mut durations) = (&self.groups[rank], Vec::new());
            for index in 0..SAMPLE_COUNT {
                let after = draw_number(4, index) % (self.last_sequences[rank] - PAGE_LENGTH);
                let start_time = Instant::now();
                let page = self.nodes[&SENDER_INDEX].read_messages(group, after, PAGE_LENGTH as u32).await?;
                durations.push(start_time.elapsed());
                let expected = (after + 1..=after + PAGE_LENGTH).map(|next| (next, self.create_payload(group, next)));
                assert!(page.messages.iter().map(|next| (next.sequence, next.payload.to_vec())).eq(expected));
            }
            println!("page of the {name} group, of {}: {}", self.last_sequences[rank], format_percentiles(durations));
        }
        Ok(())
    }

    /// Stops the holder with the most bytes and no replica, and measures from the first pull to the last.
    async fn measure_repair(&mut self) -> Result<()> {
        let mut holders = Vec::new();
        for (&index, node) in &self.nodes {
            let counters = node.get_status().await?.counters;
            holders.extend((counters["shard_replicas"] == 0).then(|| (counters["holder_stored_bytes"], index)));
        }
        let (lost_bytes, index) = holders.into_iter().max().ok_or("every node has a replica")?;
        let idle_usage = Usage::measure_now()?;
        for _ in 0..12 {
            tokio::time::sleep(POLL_INTERVAL).await;
            self.sum_counter("holder_pulled_bytes").await?;
        }
        let (idle_seconds, idle_cpu_seconds, _) = idle_usage.measure_difference()?;
        self.stop_node(index).await?;
        let pulled_bytes = self.sum_counter("holder_pulled_bytes").await?;
        let mut usage = Usage::measure_now()?;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            match self.sum_counter("holder_pulled_bytes").await? - pulled_bytes {
                0 => usage = Usage::measure_now()?,
                byte_count if byte_count >= lost_bytes => break,
                _ => {}
            }
        }
        let ((seconds, cpu_seconds, _), megabytes) = (usage.measure_difference()?, lost_bytes as f64 / 1e6);
        println!("repair: {megabytes:.0} MB in {seconds:.1} s, {:.2} ms of CPU per MB", cpu_seconds * 1e3 / megabytes);
        println!("the idle nodes take {:.2} ms of that", idle_cpu_seconds / idle_seconds * seconds * 1e3 / megabytes);
        Ok(())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, parent, group_count, message_count, payload_bytes, seal_mebibytes, steps @ ..] = &arguments[..] else {
        return Err("usage: measure_tier DIRECTORY GROUPS MESSAGES PAYLOAD_BYTES SEAL_MIB STEP...".into());
    };
    let (directory, seal_bytes) = (tempfile::tempdir_in(parent)?, seal_mebibytes.parse::<u64>()? << 20);
    let settings = ClusterSettings {
        replica_count: REPLICA_COUNT,
        write_quorum: 2,
        initial_shard_count: 1,
        segment_copy_count: Some(if seal_bytes > 0 { 4 } else { 0 }),
        seal_bytes: (seal_bytes > 0).then_some(seal_bytes),
        ..ClusterSettings::default()
    };
    let (data_directory, secret_file) = (directory.path().join("0"), directory.path().join("secret"));
    init_cluster(InitOptions { data_directory, secret_file, settings })?;
    let groups = (0..group_count.parse()?).map(|rank: usize| format!("room/{rank}").parse());
    let groups = groups.collect::<std::result::Result<Vec<GroupName>, _>>()?;
    let (nodes, last_sequences, payload_bytes) = (BTreeMap::new(), vec![0; groups.len()], payload_bytes.parse()?);
    let mut cluster = Cluster { directory: directory.path().into(), nodes, groups, last_sequences, payload_bytes };
    for index in 0..=SENDER_INDEX {
        cluster.start_node(index).await?;
    }
    cluster.wait_until_stable("shard_replicas", Duration::from_secs(3)).await?;
    cluster.create_groups().await?;
    cluster.send_messages(0, message_count.parse()?, steps.iter().any(|step| step == "keys")).await?;
    cluster.wait_until_stable("holder_pulled_bytes", Duration::from_secs(5)).await?;
    tokio::time::sleep(COMPACTION_DURATION).await;
    let (shard_count, segment_count) =
        (cluster.sum_counter("shard_primaries").await?, cluster.sum_counter("shard_segments").await?);
    let row_megabytes = cluster.measure_row_bytes() as f64 / 1e6 / f64::from(REPLICA_COUNT);
    println!("{shard_count} shards, {segment_count} segments, {row_megabytes:.1} MB of rows per replica");
    for step in steps {
        match step.as_str() {
            "keys" => cluster.measure_keys().await?,
            "catch-up" => cluster.measure_catch_up().await?,
            "pages" => cluster.measure_pages().await?,
            "repair" => cluster.measure_repair().await?,
            _ => return Err(format!("unknown step {step}").into()),
        }
    }
    for node in cluster.nodes.values() {
        node.abort().await?;
    }
    Ok(())
}
