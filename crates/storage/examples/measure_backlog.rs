//! Measures writing, reopening, reading, copying and expiring a backlog of 10,000 groups with Zipf traffic.
//!
//! `cargo run --release -p listcast-storage --features file --example measure_backlog -- DIRECTORY MEGABYTES`

use listcast_storage::{
    FileStorage, FileStorageOptions, KeyRange, Partition, Read, ReadResult, Region, Scheduler, Storage,
};
use listcast_wire::Time;
use std::error::Error;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::xxh3_64;

const GROUP_COUNT: usize = 10_000;
/// A sender and a payload of the reference workload's mean size.
const VALUE: [u8; 346] = [7; 346];
const LOOKUP_COUNT: u32 = 2000;

#[derive(Default)]
struct Backlog {
    last_index: u64,
    first_live_index: u64,
}

impl Partition for Backlog {
    fn get_keys(&self) -> KeyRange {
        KeyRange::all()
    }

    fn get_applied_index(&self) -> u64 {
        self.last_index
    }

    fn get_committed_index(&self) -> u64 {
        self.last_index
    }

    fn get_dirty_count(&self) -> usize {
        0
    }

    fn stage_change(&mut self, _: &mut dyn Storage) -> bool {
        false
    }

    fn stage_header(&mut self, _: &mut dyn Storage) {}

    fn mark_all_dirty(&mut self) {}

    /// One message in a hundred never expires, so no segment expires whole.
    fn is_row_live(&self, _: &[u8], index: u64) -> bool {
        index >= self.first_live_index || index.is_multiple_of(100)
    }
}

struct Host {
    storage: FileStorage,
    scheduler: Scheduler,
    start_time: Instant,
}

impl Host {
    fn open(directory: &Path) -> Result<Self, Box<dyn Error>> {
        let main_thread = thread::current();
        let options = FileStorageOptions { quota_bytes: None, on_progress: Box::new(move || main_thread.unpark()) };
        let mut storage = FileStorage::open(directory, options)?;
        storage.replay_log(&mut |_, _| {})?;
        Ok(Self { storage, scheduler: Scheduler::default(), start_time: Instant::now() })
    }

    fn run_scheduler(&mut self, backlog: &mut Backlog) {
        let now = Time(0) + self.start_time.elapsed();
        self.scheduler.run(now, now.0, &mut self.storage, 0, [backlog].into_iter());
    }

    /// Runs a checkpoint, and compactions until the size has been stable for five seconds beyond their delay.
    fn wait_until_compacted(&mut self, backlog: &mut Backlog) -> u64 {
        self.scheduler.request_checkpoint();
        let (mut used_bytes, mut change_time) = (0, Instant::now());
        while change_time.elapsed() < Duration::from_secs(5) {
            self.run_scheduler(backlog);
            if self.scheduler.poll_timeout().is_some() || self.storage.get_space().used_bytes != used_bytes {
                (used_bytes, change_time) = (self.storage.get_space().used_bytes, Instant::now());
            }
            thread::park_timeout(Duration::from_millis(100));
        }
        used_bytes
    }

    fn run_read(&mut self, read: Read, max_bytes: usize) -> ReadResult {
        self.storage.start_read(read, max_bytes);
        loop {
            match self.storage.poll_read() {
                Some((_, result)) => return result,
                None => thread::park(),
            }
        }
    }
}

fn create_key(group: usize, sequence: u64) -> Vec<u8> {
    [&xxh3_64(&group.to_le_bytes()).to_be_bytes()[..], b"m\x0agroup/1234", &sequence.to_be_bytes()].concat()
}

fn read_cpu_seconds() -> Result<f64, Box<dyn Error>> {
    let statistics = std::fs::read_to_string("/proc/self/stat")?;
    Ok(statistics.split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum::<f64>() / 100.0)
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, parent, megabytes] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: measure_backlog DIRECTORY MEGABYTES".into());
    };
    let (parent, message_count) =
        (tempfile::tempdir_in(parent)?, megabytes.parse::<u64>()? * 1_000_000 / VALUE.len() as u64);
    let directory = parent.path().join("storage");
    let (mut host, mut backlog, mut sequences) = (Host::open(&directory)?, Backlog::default(), vec![0; GROUP_COUNT]);
    for index in 1..=message_count {
        let group = (GROUP_COUNT as f64).powf(xxh3_64(&index.to_le_bytes()) as f64 / u64::MAX as f64) as usize - 1;
        sequences[group] += 1;
        host.storage.put_row(&create_key(group, sequences[group]), index, &VALUE);
        backlog.last_index = index;
        if index % 1024 == 0 {
            host.run_scheduler(&mut backlog);
        }
        while host.storage.is_congested() {
            thread::park_timeout(Duration::from_millis(100));
            host.run_scheduler(&mut backlog);
        }
    }
    let write_duration = host.start_time.elapsed();
    let file_bytes = host.wait_until_compacted(&mut backlog);
    let cpu_microseconds = read_cpu_seconds()? * 1e6 / message_count as f64;
    println!(
        "write: {write_duration:.1?}, {cpu_microseconds:.2} µs of CPU per message, {} MB of files",
        file_bytes / 1_000_000
    );

    drop(host);
    let start_time = Instant::now();
    let mut host = Host::open(&directory)?;
    println!("reopen: {:.1?}", start_time.elapsed());

    for (name, first_sequence, last_byte) in [("absent key", 1 << 40, 0), ("first 255 messages", 1, 255)] {
        let start_time = Instant::now();
        for (group, &last_sequence) in sequences.iter().enumerate().take(LOOKUP_COUNT as usize) {
            let read = Read::Lookup { first_key: create_key(group, first_sequence).into(), last_byte };
            assert_eq!(host.run_read(read, usize::MAX).rows.len() as u64, last_sequence.min(last_byte.into()));
        }
        println!("{name}: {:.1?}", start_time.elapsed() / LOOKUP_COUNT);
    }
    for (name, expected_count) in [("copy all", message_count), ("copy the last 1,000", 1000)] {
        let (start_time, mut row_count) = (Instant::now(), 0);
        let mut holes =
            vec![Region { keys: KeyRange::all(), indexes: message_count - expected_count + 1..=message_count }];
        while let Some(hole) = holes.pop() {
            let result = host.run_read(Read::Scan(hole.clone()), 128 << 10);
            holes.extend(hole.subtract(&result.covered).into_iter().rev());
            row_count += result.rows.len() as u64;
        }
        assert_eq!(row_count, expected_count);
        println!("{name}: {:.1?}", start_time.elapsed());
    }
    for expired_count in [message_count / 2, message_count] {
        backlog.first_live_index = expired_count + 1;
        let live_bytes = (message_count - expired_count * 99 / 100) * VALUE.len() as u64;
        println!(
            "{} MB live: {} MB of files",
            live_bytes / 1_000_000,
            host.wait_until_compacted(&mut backlog) / 1_000_000
        );
    }
    Ok(())
}
