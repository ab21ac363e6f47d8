//! The thread that runs the engine: reads, checkpoints, compactions and the scrub.

use super::capacity::{admit_checkpoint, measure_damaged_segments, remove_damaged_segments, resize_reserve_file};
use super::directory::FileDirectory;
use super::shared::{RETRY_INTERVAL, Shared};
use crate::MaintenanceRequest;
use crate::directory::Directory;
use crate::engine::{Command, Engine, Event, FORMAT_VERSION, MANIFEST_NAMES};
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

/// The interval at which the thread checks that its files exist, reads lost blocks again, and scrubs some blocks.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The scrub reads this much per check, or more if a pass would take longer than `MAX_PASS_DURATION`.
const MIN_SCRUB_BYTES: u64 = 512 << 10;
const MAX_PASS_DURATION: Duration = Duration::from_secs(20 * 3600);
/// A small storage waits for its next pass, unless it has new segments.
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq)]
enum Task {
    Compaction,
    Checkpoint,
    Scrub,
    RewriteManifest,
}

pub(super) struct EngineThread {
    engine: Engine<FileDirectory>,
    shared: Arc<Shared>,
    events: Sender<Event>,
    /// Present while the last attempt to write has failed.
    retry_time: Option<Instant>,
    /// The task whose failure has set `retry_time`.
    failed_task: Option<Task>,
    /// The task whose write is running. No other task runs meanwhile, but reads do.
    blocked_task: Option<Task>,
    check_time: Instant,
    /// The bytes that the scrub may read before the next check.
    scrub_budget: u64,
    pass_start_time: Instant,
    /// The checkpoint count, and since when it has had that value.
    last_checkpoint: (u64, Instant),
}

impl EngineThread {
    pub(super) fn new(engine: Engine<FileDirectory>, shared: Arc<Shared>, events: Sender<Event>) -> Self {
        let now = Instant::now();
        let (check_time, last_checkpoint) = (now + CHECK_INTERVAL, (0, now));
        Self {
            engine,
            shared,
            events,
            retry_time: None,
            failed_task: None,
            blocked_task: None,
            check_time,
            scrub_budget: 0,
            pass_start_time: now,
            last_checkpoint,
        }
    }

    /// Runs until every sender of `commands` is dropped. Returns `None` after it has reported a failure.
    pub(super) fn run(mut self, commands: Receiver<Command>) -> Option<()> {
        let mut timeout = Duration::ZERO;
        loop {
            match commands.recv_timeout(timeout) {
                Ok(command) => self.engine.commands.extend([command].into_iter().chain(commands.try_iter())),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
            let read_result = self.engine.run_commands();
            self.publish_progress();
            let now = Instant::now();
            if self.check_time <= now {
                self.check_files(now)?;
            }
            let has_work = if self.retry_time.is_none_or(|time| time <= now) {
                let result = read_result.and(self.run_steps(now));
                self.record_result(now, result)
            } else if self.failed_task == Some(Task::Checkpoint)
                && self.blocked_task.is_none_or(|task| task == Task::Compaction)
            {
                // The checkpoint waits for the space that the compaction frees.
                self.run_task(Task::Compaction, now).unwrap_or(false)
            } else {
                false
            };
            self.publish_progress();
            timeout = if has_work {
                Duration::ZERO
            } else {
                self.retry_time.filter(|time| *time > now).unwrap_or(self.check_time) - now
            };
        }
        self.finish_checkpoint().map_err(|error| self.shared.report_failure(format!("cannot write: {error}"))).ok()
    }

    fn finish_checkpoint(&mut self) -> io::Result<()> {
        self.engine.directory.on_written = None;
        self.engine.run_commands()?;
        while self.engine.step_checkpoint()? {}
        if self.needs_format_rewrite() { self.engine.rewrite_manifest() } else { Ok(()) }
    }

    fn needs_format_rewrite(&mut self) -> bool {
        let version = self.shared.observed.activated_format_version.load(Ordering::Relaxed);
        version > FORMAT_VERSION && self.shared.log_files.get().is_some() && self.engine.activate_format(version)
    }

    /// Returns whether there was a step to run.
    fn run_steps(&mut self, now: Instant) -> io::Result<bool> {
        if let Some(task) = self.blocked_task.take() {
            return self.run_task(task, now).map(|_| true);
        }
        if self.retry_time.is_none() && self.needs_format_rewrite() {
            return self.run_task(Task::RewriteManifest, now);
        }
        // A compaction goes first while the checkpoint waits for the space that it frees.
        let [first, second] = match self.retry_time {
            Some(_) => [Task::Compaction, Task::Checkpoint],
            None => [Task::Checkpoint, Task::Compaction],
        };
        let has_run = self.run_task(first, now)? || self.run_task(second, now)?;
        Ok((self.scrub_budget > 0 && self.run_task(Task::Scrub, now)?) || has_run)
    }

    fn run_task(&mut self, task: Task, now: Instant) -> io::Result<bool> {
        let result = match task {
            Task::Compaction => self.engine.step_compaction(),
            Task::Checkpoint => (self.engine.get_checkpoint_bytes())
                .map_or(Ok(()), |byte_count| admit_checkpoint(&self.shared, byte_count))
                .and_then(|()| self.engine.step_checkpoint()),
            Task::Scrub => self.scrub_block(now),
            Task::RewriteManifest => self.engine.rewrite_manifest().map(|()| true),
        };
        self.blocked_task =
            result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock).then_some(task);
        if result.is_err() && self.blocked_task.is_none() {
            self.failed_task = Some(task);
        }
        result
    }

    fn scrub_block(&mut self, now: Instant) -> io::Result<bool> {
        let byte_count = self.engine.scrub_block()?;
        self.scrub_budget = byte_count.map_or(0, |byte_count| self.scrub_budget.saturating_sub(byte_count));
        if byte_count.is_none() {
            self.pass_start_time = now.max(self.pass_start_time + MIN_PASS_INTERVAL);
        }
        Ok(true)
    }

    /// Reports the storage as full from an error until no step is left. Returns whether more steps follow at once.
    fn record_result(&mut self, now: Instant, result: io::Result<bool>) -> bool {
        match &result {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => {
                self.shared.report_write_error(error, self.retry_time.replace(now + RETRY_INTERVAL).is_none())
            }
            Ok(false) if self.retry_time.take().is_some() => self.shared.report_write_recovery(),
            Ok(_) => {}
        }
        result.unwrap_or(false)
    }

    fn check_files(&mut self, now: Instant) -> Option<()> {
        self.check_time = now + CHECK_INTERVAL;
        let Some(log_files) = self.shared.log_files.get() else { return Some(()) };
        log_files.iter().try_for_each(|file| self.shared.check_linked(file))?;
        if let Some(file) = log_files.iter().find(|file| file.is_truncated().unwrap_or(false)) {
            tracing::error!(path = ?file.path, "the write-ahead log has been truncated; writing a checkpoint from memory");
            self.shared.is_log_truncated.store(true, Ordering::Release);
            self.engine.events.push_back(Event::Maintenance(MaintenanceRequest::StartCheckpoint));
        }
        if let Ok(names) = self.engine.directory.list_names().map(BTreeSet::from_iter) {
            if let Some(name) = self.engine.iter_intact_names().find(|name| !names.contains(name)) {
                self.shared.report_failure(format!("{name} has been deleted"));
                return None;
            }
            if !MANIFEST_NAMES.iter().all(|name| names.contains(*name)) {
                self.blocked_task.get_or_insert(Task::RewriteManifest);
            }
        }
        self.engine.directory.retry_removals();
        if let Err(error) = self.engine.retry_lost_blocks() {
            tracing::debug!(%error, "cannot read the lost blocks again");
        }
        if self.shared.damaged_bytes.load(Ordering::Relaxed) > 0 {
            measure_damaged_segments(&self.shared);
            remove_damaged_segments(&self.shared, 0);
        }
        if let Err(error) = resize_reserve_file(&self.shared) {
            tracing::debug!(%error, "cannot resize the reserve file");
        }
        let statistics = self.engine.statistics;
        if self.pass_start_time <= now {
            let check_count = MAX_PASS_DURATION.as_secs() / CHECK_INTERVAL.as_secs();
            self.scrub_budget = MIN_SCRUB_BYTES.max(statistics.segment_bytes / check_count);
        }
        let is_log_old = now - self.last_checkpoint.1 >= MAX_PASS_DURATION;
        if is_log_old || self.last_checkpoint.0 != statistics.checkpoint_count {
            self.last_checkpoint = (statistics.checkpoint_count, now);
            self.pass_start_time = self.pass_start_time.min(now);
            self.engine.events.extend(is_log_old.then_some(Event::Maintenance(MaintenanceRequest::StartCheckpoint)));
        }
        Some(())
    }

    fn publish_progress(&mut self) {
        let has_news = self.shared.store_statistics(self.engine.statistics) || !self.engine.events.is_empty();
        self.engine.events.drain(..).for_each(|event| drop(self.events.send(event)));
        if has_news {
            (self.shared.on_progress)();
        }
    }
}
