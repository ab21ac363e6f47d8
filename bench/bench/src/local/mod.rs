//! The benchmark on one machine.

mod overload;
mod search;

use crate::{
    arguments::{LocalArguments, format_site_name},
    backend::{Backend, EmbeddedBackend},
    check::Auditor,
    clock::{Clock, MICROSECONDS_PER_SECOND},
    driver::{Driver, Machine, Preload, apply_driver_cpus, load_absent_member_id, validate_phases},
    measure::LogReader,
    phase::Phase,
    report::{AuditSummary, MachineResult, Report, RunDescription, Setup, publish_report},
};
use anyhow::{Result, ensure};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use listcast_workload::{Load, Senders};
use std::{cell::RefCell, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const JOIN_BURST_SECONDS: u32 = 10;
const AUDIT_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The shortest time between the preparation of phases and their start.
const START_MARGIN_US: u64 = 50_000;

/// A running system with its groups.
struct LocalBench {
    driver: Driver,
    description: RunDescription,
    setup: Setup,
    drain_timeout: Duration,
    log_reader: RefCell<LogReader>,
}

pub async fn run_local(arguments: LocalArguments) -> Result<()> {
    let steps = plan_steps(&arguments);
    validate_steps(&arguments, &steps.concat())?;
    let preload = Preload::plan(&arguments.common, &steps.concat(), 1)?;
    let bench = LocalBench::start(&arguments).await?;
    if let Some(preload) = &preload {
        bench.driver.preload_backlog(preload).await?;
        let report = bench.drain_deliveries().await?;
        if !report.is_correct {
            return publish_report(&report, &arguments.output);
        }
    }
    if arguments.common.has_absent_members() {
        bench.driver.record_backlog_before_load().await?;
    }
    let mut report = if arguments.search {
        bench.search_rate(steps.concat()).await?
    } else if arguments.overload.is_empty() {
        bench.run_steps(steps).await?
    } else {
        bench.run_overloads(steps.concat(), &arguments).await?
    };
    if arguments.common.has_absent_members() && report.is_correct {
        let owed_count = bench.driver.record_backlog_after_load().await?;
        bench.driver.return_absent_member(owed_count, bench.drain_timeout).await?;
        let Report { search_result, peak_phase, .. } = report;
        report = Report { search_result, peak_phase, ..bench.drain_deliveries().await? };
    }
    publish_report(&report, &arguments.output)
}

/// Returns lists of phases. The load drains between lists, so that one rate's backlog does not affect the next.
fn plan_steps(arguments: &LocalArguments) -> Vec<Vec<Phase>> {
    if !arguments.phase.is_empty() {
        return vec![arguments.phase.clone()];
    }
    let plan_step = |(index, &rate): (usize, &f64)| {
        let large_group_rate = if arguments.common.large_groups.is_empty() { 0.0 } else { arguments.large_group_rate };
        let LocalArguments { max_group_rate, hot_group_share, churn, restart_share, payload_bytes, window, .. } =
            *arguments;
        let base = Phase {
            load: Load { rate, max_group_rate, hot_group_share, large_group_rate, payload_bytes },
            window,
            ..Phase::default()
        };
        let warm_up = Phase { name: "warm-up".into(), seconds: arguments.warm_up, ..base.clone() };
        let measured = Phase {
            name: "load".into(),
            seconds: arguments.duration,
            churn,
            killed_peers: arguments.kill.clone(),
            terminated_peers: arguments.terminate.clone(),
            restart_share,
            ..base.clone()
        };
        let burst = arguments.join_burst.map(|join_count| Phase {
            name: "join burst".into(),
            seconds: JOIN_BURST_SECONDS,
            churn,
            join_count,
            ..base
        });
        [(index == 0 && arguments.warm_up > 0).then_some(warm_up), Some(measured), burst]
            .into_iter()
            .flatten()
            .collect()
    };
    arguments.rate.iter().enumerate().map(plan_step).collect()
}

fn validate_steps(arguments: &LocalArguments, phases: &[Phase]) -> Result<()> {
    validate_phases(phases, &arguments.common.create_workload(1)?)?;
    let is_nats = arguments.nats_server.is_some();
    let has_faults = phases.iter().any(Phase::has_faults);
    ensure!(
        !(has_faults && (arguments.common.embedded || is_nats)),
        "only node processes can be stopped, not --embedded or --nats-server"
    );
    ensure!(!(is_nats && phases.iter().any(Phase::has_membership_changes)), "--nats-server has no joins and leaves");
    ensure!(
        phases.iter().all(|phase| phase.audit_timeout_seconds.is_none()),
        "only `fleet run` has the phase key audit"
    );
    let has_start_rate = matches!(arguments.rate[..], [rate] if rate >= 1.0);
    ensure!(
        has_start_rate || (!arguments.search && arguments.overload.is_empty()),
        "--search and --overload need one --rate of at least 1, got {:?}",
        arguments.rate
    );
    ensure!(
        arguments.overload.iter().all(|factor| (1.0..=100.0).contains(factor)),
        "each factor of --overload must be 1 to 100, got {:?}",
        arguments.overload
    );
    Ok(())
}

/// Returns the system under test and its name.
async fn start_backend(arguments: &LocalArguments) -> Result<(Arc<dyn Backend>, &'static str)> {
    let options = LocalClusterOptions {
        nodes_per_host: arguments.nodes_per_host as usize,
        base_port: arguments.base_port,
        sites: (0..arguments.common.sites.map_or(1, u32::from)).map(format_site_name).collect(),
        ..arguments.common.create_cluster_options()?
    };
    match &arguments.nats_server {
        #[cfg(feature = "nats")]
        Some(executable) => {
            let options = LocalClusterOptions { executable: executable.clone(), ..options };
            let (workload, should_fsync) =
                (arguments.common.create_workload(1)?, !arguments.nats_no_fsync && !arguments.transient);
            let backend = crate::backend::NatsBackend::start(&options, &workload, should_fsync).await?;
            Ok((
                Arc::new(backend),
                if should_fsync { "NATS JetStream with fsync" } else { "NATS JetStream without fsync" },
            ))
        }
        #[cfg(not(feature = "nats"))]
        Some(_) => anyhow::bail!("--nats-server needs a build with `--features nats`"),
        None if arguments.common.embedded => Ok((Arc::new(EmbeddedBackend::create(options)?), "listcast, embedded")),
        None => Ok((Arc::new(LocalCluster::launch(options).await?), "listcast")),
    }
}

impl LocalBench {
    async fn start(arguments: &LocalArguments) -> Result<Self> {
        let common = &arguments.common;
        eprintln!("starting {} nodes", common.nodes);
        let start = Instant::now();
        let (backend, system) = start_backend(arguments).await?;
        let ready_seconds = start.elapsed().as_secs_f64();
        let thread_count = apply_driver_cpus(common)?;
        let machine = Machine { index: 0, count: 1, node_count: common.nodes };
        let senders = Senders::new(&common.create_workload(1)?, machine.get_peers());
        let driver = Driver::connect(
            backend,
            machine,
            senders,
            Arc::new(Clock::new()),
            common,
            arguments.transient,
            thread_count,
        )
        .await?;
        driver.backend.wait_until_settled(common.nodes as usize).await?;
        let start_seconds = start.elapsed().as_secs_f64();
        if common.get_home_site_count() > 0 {
            driver.create_namespaces(common).await?;
            driver.backend.wait_until_settled(common.nodes as usize).await?;
        }

        eprintln!("creating {} groups", driver.shared.workload.group_count());
        let start = Instant::now();
        let absent_id = load_absent_member_id(&*driver.backend, common)?;
        let peer_ids = driver.list_peer_ids().into_iter().chain(absent_id).map(Some).collect();
        let find_creator = |group| Some(driver.shared.workload.get_roster(group).get_member(0));
        let created_group_count = driver.create_groups(&peer_ids, find_creator, common).await?;
        driver.start_applications().await?;
        let setup = Setup {
            ready_seconds,
            start_seconds,
            is_unsettled: false,
            create_seconds: start.elapsed().as_secs_f64(),
            created_group_count,
        };
        driver.wait_for_joined_events().await;
        driver.backend.wait_until_settled(common.nodes as usize).await?;
        let log_files =
            (0..common.nodes as usize).filter_map(|index| Some(driver.backend.get_cluster()?.get_log_file(index)));
        Ok(Self {
            log_reader: LogReader::new(log_files).into(),
            driver,
            description: RunDescription::new(system, 1, common)?,
            setup,
            drain_timeout: common.drain_timeout,
        })
    }

    /// Runs the steps, up to the first that is not correct.
    async fn run_steps(&self, steps: Vec<Vec<Phase>>) -> Result<Report> {
        let mut report = self.create_report()?;
        for phases in steps {
            if report.is_correct {
                report = self.run_step(phases).await?;
            }
        }
        Ok(report)
    }

    /// Runs `phases`, waits for the remaining deliveries, and returns the report of the whole run so far.
    async fn run_step(&self, phases: Vec<Phase>) -> Result<Report> {
        let prepared = self.driver.prepare_phases(phases)?;
        let start_us = self.driver.shared.clock.get_time_us() + START_MARGIN_US;
        self.driver.run_phases(prepared, start_us.div_ceil(MICROSECONDS_PER_SECOND)).await?;
        self.drain_deliveries().await
    }

    /// Waits for the remaining deliveries, and returns the report of the whole run so far.
    async fn drain_deliveries(&self) -> Result<Report> {
        let deadline = Instant::now() + self.drain_timeout;
        loop {
            self.driver.wait_until_quiet(deadline).await;
            let report = self.create_report()?;
            if report.verdict.undelivered_count == 0 || Instant::now() >= deadline {
                return Ok(report);
            }
            eprintln!("waiting for {} deliveries", report.verdict.undelivered_count);
            sleep(AUDIT_RETRY_INTERVAL).await;
        }
    }

    fn create_report(&self) -> Result<Report> {
        let (evidence, verdict) = self.driver.collect_evidence();
        let auditor = Auditor {
            workload: &self.driver.shared.workload,
            has_consecutive_sequences: self.driver.backend.has_consecutive_sequences(),
            has_all_senders: true,
        };
        let mut audit = auditor.audit_evidence(evidence);
        audit.verdict.merge(&verdict);
        let mut result = MachineResult { setup: self.setup, ..MachineResult::new(self.description.clone(), 0) };
        let take_line = |index, line: &str| self.driver.take_stage_line(index, line);
        self.log_reader.borrow_mut().read_new_lines(&mut Default::default(), take_line);
        result.copy_measurements(&self.driver);
        let covers_backlog = self.driver.has_absent_member_returned();
        let summary = AuditSummary { covers_backlog, ..AuditSummary::new(result.phases.len(), &audit, true, true) };
        result.record_audit(summary, audit.measurements);
        Report::merge_results(&[result])
    }
}
