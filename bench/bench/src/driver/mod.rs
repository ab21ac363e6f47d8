//! One machine's applications and load.

mod application;
mod backlog;
mod churn;
mod membership;
mod pacer;
mod preload;
mod run;
mod setup;
mod worker;

use crate::{
    arguments::CommonArguments,
    backend::Backend,
    check::{Evidence, Verdict, Violation},
    clock::Clock,
    measure::{BacklogFigures, Measurements, Second, StageEvents, UsageMeter},
    phase::ScheduledPhase,
};
use anyhow::{Context, Result, ensure};
use application::Application;
pub use backlog::load_absent_member_id;
use churn::ChurnOptions;
use listcast_workload::{Senders, Workload};
use membership::MembershipState;
use parking_lot::{Mutex, RwLock};
pub use preload::Preload;
pub use run::validate_phases;
use std::{
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};
use tokio::time::{Instant, sleep};
use worker::Worker;

/// The time without a delivery after which the load counts as drained, until an audit says otherwise.
const QUIET_PERIOD: Duration = Duration::from_millis(200);
/// In a fleet the load goes on while the usage is read, and waking all nodes at once would delay it.
const FLEET_SAMPLE_SPACING: Duration = Duration::from_millis(2);

/// One machine's position in the fleet. The local benchmark is machine 0 of 1.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    pub index: u32,
    pub count: u32,
    pub node_count: u32,
}

impl Machine {
    /// Returns the numbers of the peers that the machine runs.
    pub fn get_peers(&self) -> Range<u32> {
        self.index * self.node_count..(self.index + 1) * self.node_count
    }
}

/// What every application reads.
pub struct Shared {
    pub clock: Arc<Clock>,
    pub workload: Workload,
    first_peer: u32,
    latency_limit_us: u64,
    /// Whether the sends have `durable=false`.
    is_transient: bool,
    pub stage_events: Mutex<StageEvents>,
}

/// The current application of each local node.
type Applications = Arc<[RwLock<Arc<Application>>]>;

pub struct Driver {
    pub shared: Arc<Shared>,
    pub machine: Machine,
    workers: Vec<Worker>,
    /// With `--separate-senders`, the thread that makes the calls of each node's application.
    sender_workers: Vec<Worker>,
    /// The pacer's own thread. Workers that pause do not need its precision.
    pacer_worker: Option<Worker>,
    applications: Applications,
    departed_applications: Mutex<Vec<Arc<Application>>>,
    /// The application of this machine's absent member, once that has returned.
    absent_application: OnceLock<Arc<Application>>,
    backlog_figures: Mutex<BacklogFigures>,
    pub backend: Arc<dyn Backend>,
    senders: Arc<Senders>,
    churn_options: ChurnOptions,
    membership: Mutex<MembershipState>,
    usage_meter: Mutex<UsageMeter>,
    sampling_window: Duration,
    setup_timeout: Duration,
    /// What is not measured by an application.
    measurements: Mutex<Measurements>,
    /// The nodes that did not restart.
    node_failures: Mutex<Verdict>,
    /// The phases that have run.
    phases: Mutex<Vec<ScheduledPhase>>,
}

impl Driver {
    /// Connects an application to each node of `backend`. `senders` are the peers of `machine`.
    pub async fn connect(
        backend: Arc<dyn Backend>,
        machine: Machine,
        senders: Senders,
        clock: Arc<Clock>,
        arguments: &CommonArguments,
        is_transient: bool,
        thread_count: usize,
    ) -> Result<Self> {
        let workload = arguments.create_workload(machine.count)?;
        let fleet_window = (machine.count > 1).then(|| FLEET_SAMPLE_SPACING * machine.node_count);
        let poll_interval = arguments.driver_poll_interval;
        let start_worker = |index| Worker::start(format!("bench-worker-{index}"), poll_interval);
        let mut driver = Self {
            pacer_worker: poll_interval.is_none().then(|| Worker::start("bench-pacer".into(), None)).transpose()?,
            senders: Arc::new(senders),
            membership: Mutex::new(MembershipState::new(workload.seed(), machine)),
            shared: Arc::new(Shared {
                clock,
                workload,
                first_peer: machine.get_peers().start,
                latency_limit_us: arguments.latency_limit.as_micros() as u64,
                is_transient,
                stage_events: Mutex::default(),
            }),
            machine,
            workers: (0..thread_count.min(machine.node_count as usize)).map(start_worker).collect::<Result<_>>()?,
            sender_workers: (0..machine.node_count as usize)
                .filter(|_| arguments.separate_senders)
                .map(|index| Worker::start(format!("bench-sender-{index}"), poll_interval))
                .collect::<Result<_>>()?,
            applications: Arc::new([]),
            departed_applications: Mutex::default(),
            absent_application: OnceLock::new(),
            backlog_figures: Mutex::default(),
            backend,
            churn_options: ChurnOptions::from_arguments(arguments),
            usage_meter: Mutex::default(),
            setup_timeout: arguments.setup_timeout,
            sampling_window: arguments.sampling_window.or(fleet_window).unwrap_or_default(),
            measurements: Mutex::default(),
            node_failures: Mutex::default(),
            phases: Mutex::default(),
        };
        let mut applications = Vec::new();
        for index in 0..machine.node_count as usize {
            applications.push(RwLock::new(driver.connect_application(index, false).await?));
        }
        driver.applications = applications.into();
        Ok(driver)
    }

    /// Waits until every call has its result and deliveries have stopped, or until `deadline`.
    pub async fn wait_until_quiet(&self, deadline: Instant) {
        let mut last_count = None;
        while Instant::now() < deadline {
            let applications = self.list_all_applications();
            let count: u64 =
                applications.iter().map(|application| application.ledger.lock().verdict.delivery_count).sum();
            if last_count.replace(count) == Some(count) && !self.has_unfinished_calls() {
                return;
            }
            sleep(QUIET_PERIOD).await;
        }
    }

    pub fn has_unfinished_calls(&self) -> bool {
        self.list_all_applications().iter().any(|application| application.has_unfinished_calls())
    }

    /// Returns the findings of the checks that each delivery gets when it arrives, and the failed restarts.
    pub fn collect_verdict(&self) -> Verdict {
        let mut verdict = self.node_failures.lock().clone();
        self.list_all_applications().iter().for_each(|application| verdict.merge(&application.ledger.lock().verdict));
        verdict
    }

    /// Returns the records of the whole run so far, and the findings that need no audit.
    pub fn collect_evidence(&self) -> (Evidence, Verdict) {
        let (mut evidence, mut verdict) = (Evidence::default(), self.node_failures.lock().clone());
        if let Some(cluster) = self.backend.get_cluster() {
            for error in (0..cluster.node_count()).filter_map(|index| cluster.check_process(index).err()) {
                verdict
                    .record_violation(Violation::NodeFailure, format_args!("machine {}: {error}", self.machine.index));
            }
        }
        let mut transients = crate::check::TransientLedger::default();
        for application in self.list_all_applications() {
            let ledger = application.ledger.lock();
            ledger.export_evidence(&self.shared.workload, &mut evidence, &mut verdict);
            transients.add_totals(&ledger.transients);
        }
        transients.audit_totals(&mut verdict);
        let healthy_phases = self.list_healthy_phases();
        for worker in &self.workers {
            evidence.completions.extend(worker.recorder.lock().iter_completions(&healthy_phases));
        }
        (evidence, verdict)
    }

    /// Returns the indexes of the phases in which this machine has had spare CPU time.
    fn list_healthy_phases(&self) -> Vec<u8> {
        let (phases, measurements) = (self.list_phases(), self.measurements.lock());
        let is_healthy =
            |phase: &&ScheduledPhase| measurements.sum_seconds([phase.get_seconds()]).machine_load.is_healthy();
        phases.iter().filter(is_healthy).map(|phase| phase.index).collect()
    }

    /// Returns the measurements of the whole run so far.
    pub fn collect_measurements(&self) -> Measurements {
        let mut total = self.measurements.lock().clone();
        self.workers.iter().for_each(|worker| total.merge(&worker.recorder.lock().measurements));
        total
    }

    /// Keeps a `line` of the log of the node at `index` if it is a stage of a sampled send, and returns whether it is.
    pub fn take_stage_line(&self, index: usize, line: &str) -> bool {
        let offset_us = self.shared.clock.get_wall_clock_offset_us();
        self.shared.stage_events.lock().add_line(index as u32, line, offset_us).is_some()
    }

    pub fn list_phases(&self) -> Vec<ScheduledPhase> {
        self.phases.lock().clone()
    }

    fn collect_second(&self, time_us: u64) -> Second {
        let mut total = Second::default();
        self.workers.iter().for_each(|worker| total.merge(worker.recorder.lock().measurements.get_second(time_us)));
        total
    }

    fn get_application(&self, index: usize) -> Arc<Application> {
        self.applications[index].read().clone()
    }

    fn list_all_applications(&self) -> Vec<Arc<Application>> {
        let mut applications = self.departed_applications.lock().clone();
        applications.extend(self.absent_application.get().cloned());
        applications.extend(self.applications.iter().map(|application| application.read().clone()));
        applications
    }

    fn get_worker(&self, index: usize) -> &Worker {
        &self.workers[index % self.workers.len()]
    }
}

/// Restricts this process to `--driver-cpus`, and returns the number of worker threads.
pub fn apply_driver_cpus(arguments: &CommonArguments) -> Result<usize> {
    if let Some(cpu_list) = &arguments.driver_cpus {
        let mut command = std::process::Command::new("taskset");
        let output = command.args(["-a", "-p", "-c", cpu_list, &std::process::id().to_string()]).output();
        let output = output.context("--driver-cpus needs `taskset`")?;
        ensure!(output.status.success(), "--driver-cpus: {}", String::from_utf8_lossy(&output.stderr).trim());
    }
    let cpu_count = std::thread::available_parallelism()?.get();
    // With embedded peers, the workers run those too.
    let default_count =
        if arguments.driver_cpus.is_some() || arguments.embedded { cpu_count } else { cpu_count.div_ceil(4) };
    Ok(arguments.driver_threads.map_or(default_count, usize::from))
}
