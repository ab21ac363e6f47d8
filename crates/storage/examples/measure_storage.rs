//! Measures the latency of single-record syncs, without and with checkpoints, and the throughput of large batches.
//!
//! `cargo run --release -p listcast-storage --features file --example measure_storage -- DIRECTORY`

use listcast_storage::{FileStorage, FileStorageOptions, Storage};
use std::error::Error;
use std::path::Path;
use std::thread;
use std::time::Instant;

const RECORD: [u8; 300] = [7; 300];

fn main() -> Result<(), Box<dyn Error>> {
    let parent = std::env::args_os().nth(1).ok_or("usage: measure_storage DIRECTORY")?;
    for (name, sync_count, records_per_sync, rows_per_sync) in
        [("single records", 20_000, 1, 0), ("with checkpoints", 20_000, 1, 10), ("batches of 256", 4_000, 256, 0)]
    {
        let directory = tempfile::tempdir_in(&parent)?;
        print!("{name}: ");
        measure_workload(&directory.path().join("storage"), sync_count, records_per_sync, rows_per_sync)?;
    }
    Ok(())
}

fn measure_workload(
    directory: &Path,
    sync_count: usize,
    records_per_sync: usize,
    rows_per_sync: usize,
) -> Result<(), Box<dyn Error>> {
    let main_thread = thread::current();
    let options = FileStorageOptions { quota_bytes: None, on_progress: Box::new(move || main_thread.unpark()) };
    let mut storage = FileStorage::open(directory, options)?;
    let (start_time, mut latencies) = (Instant::now(), Vec::new());
    for sync_index in 0..sync_count {
        for row_index in sync_index * rows_per_sync..(sync_index + 1) * rows_per_sync {
            // Appends to 1,000 key ranges in turn, as messages of many groups do.
            let key = [(row_index % 1000).to_be_bytes(), row_index.to_be_bytes()].concat();
            storage.put_row(&key, row_index as u64, &RECORD);
        }
        if (storage.get_log_bytes() >= 8 << 20 || storage.get_staged_bytes() >= 1 << 20)
            && !storage.is_checkpoint_running()
        {
            storage.start_checkpoint();
        }
        let sync_start_time = Instant::now();
        let record_count = (0..records_per_sync).fold(0, |_, _| storage.append_record(&RECORD));
        storage.start_sync();
        while storage.get_durable_count() < record_count {
            thread::park();
        }
        latencies.push(sync_start_time.elapsed());
    }
    let records_per_second = (sync_count * records_per_sync) as f64 / start_time.elapsed().as_secs_f64();
    storage.close()?;
    let open_start_time = Instant::now();
    let _storage = FileStorage::open(directory, FileStorageOptions::default())?;
    let open_duration = open_start_time.elapsed();
    let file_bytes: u64 =
        directory.read_dir()?.map(|entry| Ok(entry?.metadata()?.len())).sum::<std::io::Result<_>>()?;
    latencies.sort();
    let [p50, p99, p999] = [500, 990, 999].map(|rank| latencies[sync_count * rank / 1000]);
    println!(
        "p50 {p50:.0?}, p99 {p99:.0?}, p99.9 {p999:.0?}, {records_per_second:.0} records/s, \
         {} KiB of files, reopened in {open_duration:.0?}",
        file_bytes >> 10
    );
    Ok(())
}
