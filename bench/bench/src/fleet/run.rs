//! One machine's steps, from the start of its nodes to its result file.

use super::{
    audit::audit_fleet,
    backlog::BacklogSteps,
    barrier::Barriers,
    clock_sync::ClockSync,
    mesh::{Mesh, bind_listener},
    result_file::ResultFile,
    setup::{MachineSetup, get_start_second},
};
use crate::{
    arguments::{FleetRunArguments, format_site_name},
    clock::{Clock, MICROSECONDS_PER_SECOND},
    driver::{Driver, Machine, Preload, validate_phases},
    phase::Phase,
    report::{MachineResult, Report, RunDescription},
};
use anyhow::{Context, Result, ensure};
use listcast_local_cluster::LocalClusterOptions;
use std::{
    convert::Infallible,
    net::{SocketAddr, ToSocketAddrs, UdpSocket},
    rc::Rc,
    sync::Arc,
    time::Duration,
};
use tokio::{
    task::{LocalSet, spawn_local},
    time::{sleep, timeout},
};
use xxhash_rust::xxh3::xxh3_64;

/// Changes with the format of the messages between drivers.
const PROTOCOL_VERSION: u32 = 5;
const DEFAULT_SEED_COUNT: usize = 3;
/// Each machine sends each other a datagram at this interval, because tunnels and NATs close silent links.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(8);
/// This many machines record the cluster's status, each at the following interval.
const OBSERVER_COUNT: u32 = 2;
const OBSERVATION_INTERVAL: Duration = Duration::from_secs(2);

pub async fn run_machine(arguments: FleetRunArguments) -> Result<()> {
    let common = &arguments.common;
    let machine =
        Machine { index: arguments.machine_index, count: arguments.machines.len() as u32, node_count: common.nodes };
    ensure!(machine.index < machine.count, "--machine-index must be below {}, got {}", machine.count, machine.index);
    if let Some(site_count) = common.sites {
        ensure!(
            machine.count >= site_count.into(),
            "--sites must be at most {}, the number of --machines, got {site_count}",
            machine.count
        );
    }
    let description = RunDescription::new("listcast", machine.count, common)?;
    validate_phases(&arguments.phase, &description.workload)?;
    let preload = Preload::plan(common, &arguments.phase, machine.count)?;
    ensure!(
        !(common.embedded && arguments.phase.iter().any(|phase| phase.has_faults())),
        "--embedded peers cannot be stopped"
    );
    let secret_file = &arguments.secret_file;
    ensure!(
        secret_file.is_file(),
        "--secret-file {} does not exist: every machine needs a copy",
        secret_file.display()
    );
    let node_count = machine.node_count + u32::from(common.has_absent_members());
    let addresses: Vec<_> =
        arguments.machines.iter().map(|address| resolve_address(address, node_count)).collect::<Result<_>>()?;
    let options = create_cluster_options(&arguments, &addresses)?;

    let schedule = (&arguments.phase, arguments.start_time, arguments.end_time, arguments.baseline_command.is_some());
    let run_id =
        xxh3_64(&listcast_wire::encode(&(PROTOCOL_VERSION, &description, schedule, preload, common.drain_timeout)));
    let planned_phase_count = Some(arguments.phase.len());
    let result = MachineResult { planned_phase_count, ..MachineResult::new(description, machine.index) };
    let result_file = ResultFile::create(arguments.output.clone(), result)?;
    let listen_address = SocketAddr::new(options.listen_ip, addresses[machine.index as usize].port());
    let describe_bind_error = || format!("cannot listen on {listen_address}");
    let (clock, socket) = (Arc::new(Clock::new()), UdpSocket::bind(listen_address).with_context(describe_bind_error)?);
    let reference_address = (machine.index > 0).then_some(addresses[0]);
    let clock_sync = ClockSync::start(socket.try_clone()?, reference_address, run_id, clock.clone())?;
    let (mesh, listener) =
        (Mesh::new(run_id, machine.index, addresses), bind_listener(listen_address).with_context(describe_bind_error)?);
    let mut barriers =
        Barriers::start(mesh.clone(), listener, clock.clone(), arguments.exchange_timeout, common.setup_timeout);

    let (tasks, result_file) = (LocalSet::new(), &result_file);
    let steps = tasks.run_until(async {
        let setup = MachineSetup { arguments: &arguments, machine, clock, barriers: &mut barriers, result_file };
        let (driver, mut ready_us) = setup.prepare_driver(options).await?;
        clock_sync.wait_until_synchronized(common.setup_timeout).await?;
        if machine.index < OBSERVER_COUNT {
            spawn_local(observe_cluster(driver.clone()));
        }
        let backlog_steps =
            common.has_absent_members().then_some(BacklogSteps { arguments: &arguments, driver: &driver, result_file });
        if let Some(steps) = &backlog_steps {
            ready_us = steps.prepare_backlog(preload.as_ref(), &mut barriers).await?;
        }
        run_stages(&arguments, &driver, ready_us, &mut barriers, result_file).await?;
        match &backlog_steps {
            Some(steps) => steps.verify_backlog(&mut barriers).await,
            None => Ok(()),
        }
    });
    let outcome = tokio::select! {
        outcome = steps => outcome,
        never = result_file.write_periodically(&clock_sync) => match never {},
        never = send_keepalives(&socket, &mesh) => match never {},
    };
    result_file.update_result(|result| result.clock_error_us = clock_sync.get_max_error_us());
    result_file.record_step(outcome.as_ref().map_or_else(|error| format!("failed: {error:#}"), |()| "ended".into()));
    // The other machines may still lack this machine's last decision.
    mesh.flush_messages(arguments.exchange_timeout / 4).await;
    outcome?;
    Report::merge_results(&[result_file.get_result()])?.require_correct()
}

/// Runs the phases, with a pause for an audit after each that asks for one and after the last.
async fn run_stages(
    arguments: &FleetRunArguments,
    driver: &Rc<Driver>,
    mut ready_us: u64,
    barriers: &mut Barriers,
    result_file: &ResultFile,
) -> Result<()> {
    let (mut phases, clock) = (arguments.phase.clone(), &driver.shared.clock);
    if let Some(end_time) = arguments.end_time {
        shorten_first_phase(&mut phases, end_time.saturating_sub(get_start_second(ready_us, driver.machine)));
    }
    for stage in phases.split_inclusive(|phase| phase.audit_timeout_seconds.is_some()) {
        let start_second = get_start_second(ready_us, driver.machine).max(arguments.start_time.unwrap_or(0));
        let end_us = (start_second + sum_seconds(stage)) * MICROSECONDS_PER_SECOND;
        result_file.record_step(format!("running {} phases from Unix time {start_second}", stage.len()));
        let (prepared, runner) = (driver.prepare_phases(stage.to_vec())?, driver.clone());
        let load = spawn_local(async move { runner.run_phases(prepared, start_second).await });
        // A node whose restart takes longer must not make its whole machine late for the audit.
        if let Ok(outcome) = timeout(clock.get_duration_until(end_us) + arguments.exchange_timeout / 2, load).await {
            outcome??;
        }
        result_file.record_step("auditing".into());
        let drain_timeout = (stage.last().and_then(|phase| phase.audit_timeout_seconds))
            .map_or(arguments.common.drain_timeout, |seconds| Duration::from_secs(seconds.into()));
        ready_us =
            audit_fleet(driver, barriers, result_file, (end_us, drain_timeout), arguments.exchange_timeout).await?;
    }
    Ok(())
}

fn sum_seconds(phases: &[Phase]) -> u64 {
    phases.iter().map(|phase| u64::from(phase.seconds)).sum()
}

/// Shortens the first phase, by at most two thirds, so that `phases` take `available_seconds`.
fn shorten_first_phase(phases: &mut [Phase], available_seconds: u64) {
    let excess_seconds = sum_seconds(phases).saturating_sub(available_seconds);
    if let Some(first) = phases.first_mut() {
        first.seconds -= excess_seconds.min(u64::from(first.seconds) * 2 / 3) as u32;
    }
}

async fn send_keepalives(socket: &UdpSocket, mesh: &Mesh) -> Infallible {
    let (earlier, later) = mesh.addresses.split_at(mesh.index as usize);
    loop {
        for address in later.iter().chain(earlier) {
            // The next one replaces a keepalive that cannot be sent.
            let _ = socket.send_to(&[0], address);
            sleep(KEEPALIVE_INTERVAL / mesh.addresses.len() as u32).await;
        }
    }
}

async fn observe_cluster(driver: Rc<Driver>) {
    sleep(OBSERVATION_INTERVAL * driver.machine.index / OBSERVER_COUNT).await;
    loop {
        tokio::join!(driver.sample_cluster_status(), sleep(OBSERVATION_INTERVAL));
    }
}

fn resolve_address(text: &str, node_count: u32) -> Result<SocketAddr> {
    let addresses = text.trim().to_socket_addrs().with_context(|| format!("cannot resolve {text:?} as HOST:PORT"))?;
    let address = addresses.min().with_context(|| format!("{text:?} has no address"))?;
    ensure!(u32::from(address.port()) + 2 * node_count <= 65_535, "the port of {text:?} leaves too few for the nodes");
    Ok(address)
}

fn create_cluster_options(arguments: &FleetRunArguments, addresses: &[SocketAddr]) -> Result<LocalClusterOptions> {
    let address = addresses[arguments.machine_index as usize];
    let get_first_node = |address: &SocketAddr| SocketAddr::new(address.ip(), address.port() + 1).to_string();
    let default_seeds = addresses.iter().take(DEFAULT_SEED_COUNT).map(get_first_node).collect();
    let numbered_site =
        arguments.common.sites.map(|count| format_site_name(arguments.machine_index % u32::from(count)));
    Ok(LocalClusterOptions {
        nodes_per_host: usize::MAX,
        host_prefix: format!("machine-{}-", arguments.machine_index),
        sites: arguments.site.clone().or(numbered_site).into_iter().collect(),
        listen_ip: arguments.listen_ip.unwrap_or(address.ip()),
        advertised_ip: Some(address.ip()),
        base_port: Some(address.port() + 1),
        seeds: if arguments.seed_address.is_empty() { default_seeds } else { arguments.seed_address.clone() },
        should_create: arguments.machine_index == 0,
        start_concurrency: Some(arguments.start_concurrency),
        secret_file: Some(arguments.secret_file.clone()),
        ..arguments.common.create_cluster_options()?
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_phase_loses_at_most_two_thirds() {
        for (available_seconds, expected) in [(500, 180), (200, 140), (0, 60)] {
            let mut phases = ["duration=3m", "duration=1m"].map(|text| text.parse::<Phase>().unwrap());
            shorten_first_phase(&mut phases, available_seconds);
            assert_eq!(phases.map(|phase| phase.seconds), [expected, 60]);
        }
    }
}
