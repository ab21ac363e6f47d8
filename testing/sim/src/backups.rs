//! `listcast cluster backup` and `cluster restore` on the simulated cluster, and the check of each backup.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use listcast_backup::{
    BackupError, BackupOptions, BackupSummary, ExportRequest, ExportResponse, MemoryStore, MemoryTarget, Part,
    Repository, RestoreOptions, Source, SuccessorOptions, create_backup,
};
use listcast_directory::{FinalId, Release};
use listcast_group::{ErrorCode, OperationError, Response};
use listcast_holder::SegmentId;
use listcast_peer::{ClusterSecret, audit_restored_shards};
use listcast_storage::{CrashOutcome, MemoryStorage};
use listcast_wire::{DirectoryVersion, PeerId, Time};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::sync::oneshot;

use crate::check::{AcceptedLoss, Promise, Violation};
use crate::client::format_group_name;
use crate::convergence::CONVERGENCE_TIMEOUT;
use crate::history::PeerNumber;
use crate::machine::CLUSTER_ID;
use crate::{Random, Simulation, draw_duration};

/// The command learns of a response within this time.
const STEP_INTERVAL: Duration = Duration::from_millis(2);
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(120);

type Reply = oneshot::Sender<Result<ExportResponse, OperationError>>;

/// What the command waits for.
#[derive(Default)]
struct SimulatedSource {
    now: Cell<Time>,
    requests: RefCell<Vec<(ExportRequest, Reply)>>,
    sleeps: RefCell<Vec<(Time, oneshot::Sender<()>)>>,
    /// Shared with [`Backups::restored_versions`].
    restored_versions: Rc<RefCell<BTreeSet<DirectoryVersion>>>,
}

impl Source for SimulatedSource {
    async fn read_export(&self, request: ExportRequest) -> Result<ExportResponse, OperationError> {
        let (reply, result) = oneshot::channel();
        self.requests.borrow_mut().push((request, reply));
        let response = result
            .await
            .unwrap_or_else(|_| Err(OperationError::refused(ErrorCode::Unavailable, "the node does not answer")))?;
        if let ExportResponse::Describe(cluster) = &response {
            self.restored_versions.borrow_mut().insert(cluster.restored_version);
        }
        Ok(response)
    }

    fn get_elapsed_time(&self) -> Duration {
        self.now.get() - Time(0)
    }

    async fn sleep(&self, duration: Duration) {
        let (wake, woken) = oneshot::channel();
        self.sleeps.borrow_mut().push((self.now.get() + duration, wake));
        drop(woken.await);
    }
}

/// A backup that has ended, and the size of its new files.
pub type BackupResult = Result<(BackupSummary, u64), BackupError>;

struct RunningBackup {
    command: Pin<Box<dyn Future<Output = BackupResult>>>,
    source: Rc<SimulatedSource>,
    peer: PeerNumber,
    /// The unanswered reads by their tokens, and the run of the peer that has them.
    replies: (BTreeMap<u64, Reply>, u32),
    start_time: Time,
    /// When the command is killed.
    kill_time: Option<Time>,
}

pub(crate) struct Backups {
    random: Random,
    store: Rc<MemoryStore>,
    /// Identifies each history that a peer has described to a backup since `store` was empty.
    restored_versions: Rc<RefCell<BTreeSet<DirectoryVersion>>>,
    running: Option<RunningBackup>,
    last_result: Option<BackupResult>,
    /// Whether a further backup starts some time after each.
    is_repeating: bool,
    last_token: u64,
    pub next_step_time: Option<Time>,
    pub checked_count: usize,
}

impl Backups {
    pub fn new(seed: u64) -> Self {
        let (store, running, last_result, is_repeating, last_token, next_step_time, checked_count) = Default::default();
        let random = Random::seed_from_u64(seed.rotate_left(17));
        Self {
            random,
            store,
            restored_versions: Rc::default(),
            running,
            last_result,
            is_repeating,
            last_token,
            next_step_time,
            checked_count,
        }
    }
}

/// Returns the result of a future that only uses a [`MemoryStore`].
fn run_to_completion<T>(future: impl Future<Output = T>) -> T {
    let mut future = pin!(future);
    loop {
        if let Poll::Ready(result) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return result;
        }
    }
}

async fn run_backup_command(source: &SimulatedSource, store: &MemoryStore, options: BackupOptions) -> BackupResult {
    let repository = Repository::open(store).await?;
    let summary = create_backup(source, &repository, options, &|progress| tracing::debug!(?progress)).await?;
    repository.prune_backups(summary.id, NonZeroUsize::MIN.saturating_add(1)).await?;
    Ok((summary, repository.get_written_bytes()))
}

impl Simulation {
    /// Returns the destination of all backups.
    pub fn get_backup_store(&self) -> &MemoryStore {
        &self.backups.store
    }

    /// Starts `listcast cluster backup --keep 2` through `peer`. A running one is killed. A successor gets a new
    /// destination.
    pub fn start_backup(&mut self, peer: PeerNumber, bytes_per_second: Option<u64>) {
        tracing::info!(peer, bytes_per_second, "starting a backup");
        let (restored_versions, store) = (self.backups.restored_versions.clone(), self.backups.store.clone());
        let source = Rc::new(SimulatedSource { restored_versions, ..SimulatedSource::default() });
        let options = BackupOptions {
            wall_time: self.get_wall_time(),
            bytes_per_second,
            unavailable_timeout: UNAVAILABLE_TIMEOUT,
            writer_id: self.backups.last_token,
        };
        let (command_source, may_have_forked) = (source.clone(), self.may_fork_history());
        let command = Box::pin(async move {
            match run_backup_command(&command_source, &store, options).await {
                Err(BackupError::OtherHistory(_))
                    if may_have_forked && command_source.restored_versions.borrow().len() > 1 =>
                {
                    store.files.take();
                    command_source.restored_versions.take();
                    run_backup_command(&command_source, &store, options).await
                }
                result => result,
            }
        });
        let (replies, start_time) = (Default::default(), self.cluster.now);
        self.backups.running = Some(RunningBackup { command, source, peer, replies, start_time, kill_time: None });
        (self.backups.last_result, self.backups.next_step_time) = (None, Some(start_time));
    }

    /// Kills the running backup. Returns whether there was one.
    pub fn kill_backup(&mut self) -> bool {
        self.backups.running.take().is_some()
    }

    /// Returns whether a backup is running.
    pub fn is_backup_running(&self) -> bool {
        self.backups.running.is_some()
    }

    /// Lets time pass until the last backup has ended, and returns its result.
    pub fn finish_backup(&mut self) -> Result<BackupResult, Violation> {
        self.wait_until(CONVERGENCE_TIMEOUT + UNAVAILABLE_TIMEOUT, |simulation| !simulation.is_backup_running())?;
        self.backups.last_result.take().map_or_else(|| Promise::Progress.fail("a backup has not ended"), Ok)
    }

    /// Starts backups at random times, rates and peers, and kills some, if the run has them.
    pub(crate) fn start_random_backups(&mut self) {
        self.backups.is_repeating = self.cluster.configuration.has_backups;
        self.backups.next_step_time = self.backups.is_repeating.then_some(self.cluster.now);
    }

    /// Ends the random backups. If there were any, a healthy cluster must complete a further one.
    pub(crate) fn check_last_backup(&mut self) -> Result<(), Violation> {
        let is_active = self
            .find_newest_directory()
            .is_some_and(|directory| directory.active_version() == Release::CURRENT.protocols.max);
        if !(std::mem::take(&mut self.backups.is_repeating) && is_active) {
            return Ok(());
        }
        let is_storage = |&peer: &PeerNumber| self.cluster.machines[peer].is_storage;
        let peer = self.cluster.list_current_peers().into_iter().find(is_storage).expect("the cluster is healthy");
        self.start_backup(peer, None);
        self.finish_backup()?.map(drop).or_else(|error| Promise::Progress.fail(format!("a backup has failed: {error}")))
    }

    fn start_random_backup(&mut self) {
        let mut peers = self.cluster.list_current_peers();
        peers.retain(|&peer| self.cluster.machines[peer].is_storage);
        let (now, random) = (self.cluster.now, &mut self.backups.random);
        let Some(&peer) = peers.choose(random) else { return };
        // At a low rate, the rows of a snapshot die and are compacted before they are read.
        let bytes_per_second =
            *[None, Some(500), Some(4000), Some(100_000)].choose(random).expect("the list has items");
        let kill_delay = draw_duration(random, Duration::from_millis(10), Duration::from_secs(20));
        let kill_time = now + if random.random_bool(0.3) { kill_delay } else { Duration::from_secs(30) };
        self.start_backup(peer, bytes_per_second);
        self.backups.running.iter_mut().for_each(|running| running.kill_time = Some(kill_time));
    }

    pub(crate) fn run_backup_step(&mut self) -> Result<(), Violation> {
        let now = self.cluster.now;
        self.backups.next_step_time = None;
        if self.backups.running.is_none() && self.backups.is_repeating {
            self.start_random_backup();
        }
        let Some(mut running) = self.backups.running.take() else { return Ok(()) };
        self.collect_responses(&mut running);
        running.source.now.set(now);
        running.source.sleeps.borrow_mut().retain(|(time, _)| now < *time);
        match running.command.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Pending if running.kill_time.is_none_or(|time| now < time) => {
                self.submit_reads(&mut running);
                (self.backups.running, self.backups.next_step_time) = (Some(running), Some(now + STEP_INTERVAL));
                return Ok(());
            }
            Poll::Pending => tracing::info!("killed a backup"),
            Poll::Ready(result) => {
                tracing::info!(?result, "a backup has ended");
                self.check_backup(&result, running.start_time)?;
                self.backups.last_result = Some(result);
            }
        }
        let delay = draw_duration(&mut self.backups.random, Duration::from_millis(200), Duration::from_secs(8));
        self.backups.next_step_time = self.backups.is_repeating.then_some(now + delay);
        Ok(())
    }

    fn collect_responses(&mut self, running: &mut RunningBackup) {
        let (machine, (replies, run_count)) = (&mut self.cluster.machines[running.peer], &mut running.replies);
        if machine.process.is_none() || std::mem::replace(run_count, machine.run_count) != machine.run_count {
            replies.clear();
        }
        while let Some((token, result)) = machine.get_active_process().and_then(|process| process.peer.poll_export()) {
            if let Some(reply) = replies.remove(&token) {
                drop(reply.send(result));
            }
        }
    }

    fn submit_reads(&mut self, running: &mut RunningBackup) {
        let (now, peer) = (self.cluster.now, running.peer);
        for (request, reply) in running.source.requests.take() {
            let Some(process) = self.cluster.get_active_process(peer) else { continue };
            self.backups.last_token += 1;
            let clock_time = process.read_clock(now);
            process.peer.start_export(clock_time, self.backups.last_token, request);
            running.replies.0.insert(self.backups.last_token, reply);
            self.cluster.request_flush(peer);
        }
    }

    /// Restores the newest backup to memory, which must have each send that was acknowledged before `start_time`, and
    /// each row and segment that its state needs.
    fn check_backup(&mut self, result: &BackupResult, start_time: Time) -> Result<(), Violation> {
        let may_have_forked = self.may_fork_history();
        match result {
            Ok(_) => self.backups.checked_count += 1,
            Err(BackupError::Refused(_) | BackupError::Unavailable { .. } | BackupError::LaterVersion { .. }) => {
                return Ok(());
            }
            Err(BackupError::ClusterReplaced) if may_have_forked => return Ok(()),
            Err(error) => return Promise::BackupIsComplete.fail(error.to_string()),
        }
        let mut target = self.restore_to_memory(Part::WHOLE, PeerId::default(), [0xff; 16])?;
        let sends = self.history.calls.iter().filter_map(|call| match (call.get_response()?, call.get_end()?) {
            (&Response::Sent { sequence }, end) if end.time < start_time => {
                let mut name = format_group_name(call.group);
                let home = self.find_newest_directory()?.homes().find_home(name.as_str());
                name.set_home(home.map(|home| home.index));
                // The directory has the sequences from before a name has got its home.
                home.is_none_or(|home| home.sequence_floor < sequence).then_some((name, sequence))
            }
            _ => None,
        });
        let read_segment = |id: SegmentId| {
            let copy = target.segments.iter_copies().find(|copy| copy.segment == id)?;
            target.segments.read_data(&copy, &(0..id.data_bytes))
        };
        let image = std::mem::take(&mut target.shards).get_disk().capture_image(CrashOutcome::KEEP_ALL);
        audit_restored_shards(
            &|| Box::new(MemoryStorage::open_automatic(image.clone())),
            &read_segment,
            &Vec::from_iter(sends),
        )
        .or_else(|error| Promise::BackupIsComplete.fail(error))
    }

    fn restore_to_memory(&mut self, part: Part, peer_id: PeerId, final_id: FinalId) -> Result<MemoryTarget, Violation> {
        let successor =
            SuccessorOptions { final_id, wall_time: self.get_wall_time(), generation_id: self.backups.random.random() };
        let mut target = MemoryTarget::default();
        run_to_completion(async {
            let repository = Repository::open(&*self.backups.store).await?;
            repository
                .open_backup(None)
                .await?
                .restore(&mut target, RestoreOptions { part, peer_id, successor }, &|_| {})
                .await
        })
        .map(|_| target)
        .or_else(|error| Promise::BackupIsComplete.fail(format!("a restore has failed: {error}")))
    }

    /// Creates a successor secret, and runs `listcast cluster restore` for each of `part_count` new hosts. Returns their
    /// peers, which are stopped.
    pub fn restore_backup(&mut self, part_count: u16) -> Result<Vec<PeerNumber>, Violation> {
        let (start, admitted_peers) = (self.history.create_stamp(self.cluster.now), Default::default());
        self.create_successor_secret(&[])?;
        self.segment_checker.has_restored_image = true;
        let mut peers = Vec::new();
        for part in (1..=part_count).filter_map(|number| Part::new(number, part_count)) {
            let peer = self.add_machine(true, self.cluster.machines.len());
            let machine = &self.cluster.machines[peer];
            let final_id =
                ClusterSecret::from_bytes(&machine.get_secret()).get_successor_id().expect("the secret is new");
            let MemoryTarget { shards, controller, segments } =
                self.restore_to_memory(part, machine.peer_id, final_id)?;
            let machine = &mut self.cluster.machines[peer];
            for (volume, storage) in machine.volumes.iter_mut().zip([shards, controller]) {
                volume.image = storage.get_disk().capture_image(CrashOutcome::KEEP_ALL);
            }
            machine.segment_volume.install_image(segments);
            machine.cluster_file.cluster_id = Some(CLUSTER_ID);
            peers.push(peer);
        }
        self.history.accepted_losses.push(AcceptedLoss {
            start,
            admitted_peers,
            peer_count: self.cluster.machines.len(),
        });
        Ok(peers)
    }
}
