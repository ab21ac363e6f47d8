//! Drives a storage with the scheduler and two small state machines.

use super::*;
use listcast_storage::{CrashOutcome, FileFault, Partition, Scheduler};
use listcast_wire::Time;

/// Each entry writes one row, and changes one of 50 records.
#[derive(Default)]
struct Machine {
    prefix: u8,
    applied_index: u64,
    committed_index: u64,
    first_live_index: u64,
    dirty: std::collections::BTreeSet<u8>,
}

impl Partition for Machine {
    fn get_keys(&self) -> KeyRange {
        KeyRange::from_prefix(&[self.prefix])
    }

    fn get_applied_index(&self) -> u64 {
        self.applied_index
    }

    fn get_committed_index(&self) -> u64 {
        self.committed_index
    }

    fn get_dirty_count(&self) -> usize {
        self.dirty.len()
    }

    fn stage_change(&mut self, storage: &mut dyn Storage) -> bool {
        self.dirty.pop_first().map(|record| storage.put_state(&[self.prefix, record, 0], &[1; 100])).is_some()
    }

    fn stage_header(&mut self, _: &mut dyn Storage) {
        assert!(self.dirty.is_empty());
    }

    fn mark_all_dirty(&mut self) {
        self.dirty.extend(0..50);
    }

    fn is_row_live(&self, _: &[u8], index: u64) -> bool {
        index >= self.first_live_index || index.is_multiple_of(100)
    }
}

struct Host {
    storage: MemoryStorage,
    scheduler: Scheduler,
    machines: [Machine; 2],
    now: Time,
}

impl Host {
    fn new() -> Self {
        let machines = [0, 1].map(|prefix| Machine { prefix, ..Machine::default() });
        Self { storage: create_storage(), scheduler: Scheduler::default(), machines, now: Time(0) }
    }

    fn apply_entries(&mut self, entry_count: u64, is_committed: [bool; 2]) {
        for _ in 0..entry_count {
            for (machine, is_committed) in self.machines.iter_mut().zip(is_committed) {
                machine.applied_index += 1;
                let index = machine.applied_index;
                machine.committed_index = if is_committed { index } else { machine.committed_index };
                machine.dirty.insert((index % 50) as u8);
                self.storage.append_record(&[0; 8]);
                self.storage.put_row(
                    &[&[machine.prefix, (index % 13) as u8][..], &index.to_be_bytes()].concat(),
                    index,
                    &[7; 400],
                );
            }
            self.storage.start_sync();
            self.run_timers(3);
        }
    }

    fn run_timers(&mut self, run_count: usize) {
        for _ in 0..run_count {
            self.scheduler.run(self.now, self.now.0, &mut self.storage, 0, self.machines.iter_mut());
            self.now = self.scheduler.poll_timeout().unwrap_or(self.now);
        }
    }

    fn restart_after_crash(&mut self) {
        let image = self.storage.get_disk().capture_image(CrashOutcome::KEEP_ALL);
        (self.storage, self.scheduler) = (MemoryStorage::open_automatic(image), Scheduler::default());
        self.storage.load_state(&mut |_| {}).and(self.storage.replay_log(&mut |_, _| {})).unwrap();
    }

    fn count_rows(&mut self) -> [usize; 2] {
        let (rows, _) = scan_rows(&mut self.storage, usize::MAX);
        [0, 1].map(|prefix| rows.keys().filter(|(key, _)| key[0] == prefix).count())
    }
}

#[test]
fn files_follow_the_live_data_and_an_idle_storage_has_no_timer() {
    let mut host = Host::new();
    for round in 1..=30 {
        host.machines
            .iter_mut()
            .for_each(|machine| machine.first_live_index = machine.applied_index.saturating_sub(400));
        host.apply_entries(100, [true; 2]);
        let live_bytes = 2 * ((500 + round) * 410 + 50 * 103);
        assert!(host.storage.get_space().used_bytes < live_bytes * 3 / 2, "round {round}");
    }
    host.machines.iter_mut().for_each(|machine| machine.first_live_index = u64::MAX);
    host.apply_entries(1, [true; 2]);
    host.run_timers(20);
    assert!(host.storage.get_space().used_bytes < 2 * (30 * 410 + 50 * 103) * 3 / 2 + (8 << 10));
    assert_eq!(host.scheduler.poll_timeout(), None);
}

#[test]
fn compaction_of_a_large_storage_starts_within_seconds_once_its_space_is_scarce() {
    let mut host = Host::new();
    host.storage.get_disk().set_quota(Some(1000 << 30));
    let compaction_delays = [500 << 30, 800 << 30].map(|unstaged_bytes| {
        host.scheduler.run(host.now, 0, &mut host.storage, unstaged_bytes, host.machines.iter_mut());
        (host.scheduler.poll_timeout().unwrap() - host.now).as_secs()
    });
    assert_eq!(compaction_delays, [501, 9]);
}

#[test]
fn an_uncommitted_entry_drops_no_row_and_blocks_no_other_partition() {
    let mut host = Host::new();
    host.apply_entries(500, [true; 2]);
    host.machines.iter_mut().for_each(|machine| machine.first_live_index = u64::MAX);
    host.apply_entries(1, [false, true]);
    host.run_timers(20);
    assert!(matches!(host.count_rows(), [501, ..100]));
    host.machines[0].committed_index = 501;
    host.run_timers(20);
    assert!(matches!(host.count_rows(), [..30, ..30]));
}

#[test]
fn damaged_state_is_written_again_from_memory() {
    let mut host = Host::new();
    host.apply_entries(50, [true; 2]);
    host.scheduler.request_checkpoint();
    host.run_timers(50);
    let expected = load_state(&mut restart_storage(&host.storage));
    for offset in (0..).step_by(3001).take_while(|_| load_state(&mut restart_storage(&host.storage)).1.is_empty()) {
        host.storage.get_disk().inject_fault(FileFault::LostWrite, offset + 5000);
    }
    host.storage.get_disk().scrub_files();
    host.run_timers(100);
    assert_eq!(load_state(&mut restart_storage(&host.storage)), expected);
}

#[test]
fn a_stalled_checkpoint_causes_congestion_until_it_completes() {
    let mut storage = MemoryStorage::open(Default::default());
    storage.start_checkpoint();
    let row_count = (1u64..).find(|index| {
        storage.put_row(&index.to_be_bytes(), *index, &[0; 64 << 10]);
        storage.is_congested()
    });
    assert_eq!(row_count, Some(767));
    storage.get_disk().complete_checkpoint();
    storage.start_checkpoint();
    assert!(storage.is_congested());
    storage.get_disk().complete_checkpoint();
    assert!(!storage.is_congested());
}

#[test]
fn log_that_an_earlier_run_has_filled_congests_no_full_storage() {
    let fill_log = |storage: &mut MemoryStorage| {
        storage.get_disk().set_full(true);
        std::iter::from_fn(|| (!storage.is_congested()).then(|| storage.append_record(&[0; 1 << 20]))).count()
    };
    let mut storage = MemoryStorage::open(Default::default());
    assert_eq!(fill_log(&mut storage), 192);
    let mut storage = MemoryStorage::open(storage.get_disk().capture_image(listcast_storage::CrashOutcome::KEEP_ALL));
    storage.replay_log(&mut |_, _| {}).unwrap();
    assert!(storage.is_congested());
    assert_eq!(fill_log(&mut storage), 192);
}

/// Logs 32 MiB/s for 8 s, of which the last second's is in memory. Returns the number of checkpoints.
fn count_checkpoints_under_load(is_retained: bool) -> u64 {
    const STEP_BYTES: u64 = 2 << 20;
    let mut host = Host { storage: MemoryStorage::new(), ..Host::new() };
    let (record, mut unstaged_bytes) = (vec![0; STEP_BYTES as usize], 0);
    for step in 1..=128 {
        host.storage.append_record(&record);
        host.scheduler.live_bytes = STEP_BYTES * if is_retained { step } else { step.min(16) };
        unstaged_bytes = (unstaged_bytes + STEP_BYTES).min(16 * STEP_BYTES);
        // This seed gives no jitter.
        if host.scheduler.run(Time(step * 62_500), 35, &mut host.storage, unstaged_bytes, host.machines.iter_mut()) {
            unstaged_bytes = 0;
        }
        assert!(!host.storage.is_congested(), "step {step}");
    }
    host.scheduler.get_completed_count(&host.storage)
}

#[test]
fn only_messages_that_are_soon_acknowledged_make_checkpoints_rarer() {
    assert_eq!([true, false].map(count_checkpoints_under_load), [16, 3]);
}

#[test]
fn busy_record_waits_for_the_other_partitions_instead_of_being_staged_in_every_step() {
    let mut host = Host { storage: MemoryStorage::new(), ..Host::new() };
    host.machines.iter_mut().for_each(|machine| machine.dirty.extend(0..=u8::MAX));
    host.scheduler.request_checkpoint();
    let (mut step_count, mut staged_count) = (0, 0);
    while host.scheduler.get_completed_count(&host.storage) == 0 {
        host.machines[0].dirty.insert(u8::MAX);
        host.run_timers(1);
        step_count += 1;
        staged_count += usize::from(!host.machines[0].dirty.contains(&u8::MAX));
    }
    assert_eq!((step_count, staged_count), (8, 1));
}

#[test]
fn erasure_that_a_crash_has_interrupted_is_repeated_once_its_row_is_known_to_be_dead() {
    let mut host = Host::new();
    host.apply_entries(300, [true; 2]);
    host.machines[0].first_live_index = 2;
    host.scheduler.request_erasure(host.now, vec![[&[0, 1][..], &1u64.to_be_bytes()].concat().into()]);
    host.scheduler.request_checkpoint();
    while !host.scheduler.run(host.now, 0, &mut host.storage, 0, host.machines.iter_mut()) {
        host.now = host.scheduler.poll_timeout().unwrap();
    }
    host.restart_after_crash();
    assert_eq!(host.count_rows(), [300, 300]);
    // The first rewrite keeps every row of a partition that has yet to learn its commit index.
    host.machines[0].committed_index = 0;
    host.run_timers(50);
    assert_eq!(host.count_rows(), [300, 300]);
    host.machines[0].committed_index = 300;
    host.run_timers(100);
    assert_eq!(host.count_rows(), [299, 300]);
    host.restart_after_crash();
    assert_eq!(host.storage.poll_maintenance(), None);
}
