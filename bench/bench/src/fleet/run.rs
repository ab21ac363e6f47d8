//! One machine's steps, from the start of its nodes to its result file.

use super::{audit::audit_fleet, clock_sync::ClockSync, mesh::Mesh};
use crate::{
    arguments::FleetRunArguments,
    backend::{Backend, EmbeddedBackend},
    check::Audit,
    clock::{Clock, MICROSECONDS_PER_SECOND},
    driver::{Driver, Machine, apply_driver_cpus, validate_phases},
    report::{MachineResult, RunDescription, Setup},
};
use anyhow::{Context, Result, ensure};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use listcast_wire::PeerId;
use std::{
    fs,
    net::{SocketAddr, ToSocketAddrs, UdpSocket},
    sync::Arc,
};
use tokio::{
    net::TcpListener,
    time::{Instant, timeout},
};
use xxhash_rust::xxh3::xxh3_64;

/// Changes with the format of the messages between drivers.
const PROTOCOL_VERSION: u32 = 3;
const DEFAULT_SEED_COUNT: usize = 3;

pub async fn run_machine(arguments: FleetRunArguments) -> Result<()> {
    let common = &arguments.common;
    let machine =
        Machine { index: arguments.machine_index, count: arguments.machines.len() as u32, node_count: common.nodes };
    ensure!(machine.index < machine.count, "--machine-index must be below {}, got {}", machine.count, machine.index);
    let description = RunDescription::new("listcast", machine.count, common)?;
    validate_phases(&arguments.phase, &description.workload)?;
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
    let write_output = |bytes: &[u8]| {
        fs::write(&arguments.output, bytes).with_context(|| format!("cannot write {}", arguments.output.display()))
    };
    write_output(&[])?;
    let addresses: Vec<_> =
        arguments.machines.iter().map(|address| resolve_address(address, machine)).collect::<Result<_>>()?;
    let options = create_cluster_options(&arguments, &addresses)?;

    let run_id =
        xxh3_64(&listcast_wire::encode(&(PROTOCOL_VERSION, &description, &arguments.phase, arguments.start_time)));
    let listen_address = SocketAddr::new(options.listen_ip, addresses[machine.index as usize].port());
    let describe_bind_error = || format!("cannot listen on {listen_address}");
    let (clock, socket) = (Arc::new(Clock::new()), UdpSocket::bind(listen_address).with_context(describe_bind_error)?);
    let clock_sync = ClockSync::start(socket, (machine.index > 0).then_some(addresses[0]), run_id, clock.clone())?;
    let listener = TcpListener::bind(listen_address).await.with_context(describe_bind_error)?;
    let mut mesh = Mesh::start(listener, run_id, machine.index, addresses, arguments.exchange_timeout);
    eprintln!("waiting for the other machines");
    mesh.exchange_value(&(), common.setup_timeout).await?;

    let (driver, setup) = set_up_machine(&arguments, options, machine, clock, &mut mesh).await?;
    let prepared = driver.prepare_phases(arguments.phase.clone())?;
    clock_sync.wait_until_synchronized(common.setup_timeout).await?;
    let start_second = agree_on_start(&arguments, &driver.shared.clock, &mut mesh).await?;
    eprintln!("the first phase starts at Unix time {start_second}");
    driver.run_phases(prepared, start_second).await?;
    let clock_error_us = clock_sync.get_max_error_us();

    let collect_result = |audit| MachineResult {
        machine_index: machine.index,
        clock_error_us,
        ..MachineResult::collect(description.clone(), setup, &driver, audit)
    };
    // Without an audit the measurements are still written, and the report shows the deliveries as not audited.
    let create_failed_audit = |cause: &str| {
        let mut audit = Audit { verdict: driver.collect_evidence().1, ..Audit::default() };
        audit.verdict.add_example(format_args!("machine {}: {cause}", machine.index));
        audit
    };
    write_output(&collect_result(create_failed_audit("the audit has not ended")).encode()?)?;

    eprintln!("auditing");
    let audit = audit_fleet(&driver, &mut mesh, machine, common.drain_timeout, arguments.exchange_timeout).await;
    let result = collect_result(audit.unwrap_or_else(|error| create_failed_audit(&format!("{error:#}"))));
    write_output(&result.encode()?)?;
    eprintln!("wrote {}", arguments.output.display());
    ensure!(result.verdict.is_correct(), "the check failed on this machine: {:?}", result.verdict);
    Ok(())
}

fn resolve_address(text: &str, machine: Machine) -> Result<SocketAddr> {
    let addresses = text.trim().to_socket_addrs().with_context(|| format!("cannot resolve {text:?} as HOST:PORT"))?;
    let address = addresses.min().with_context(|| format!("{text:?} has no address"))?;
    ensure!(
        u32::from(address.port()) + 2 * machine.node_count <= 65_535,
        "the port of {text:?} leaves too few for the nodes"
    );
    Ok(address)
}

fn create_cluster_options(arguments: &FleetRunArguments, addresses: &[SocketAddr]) -> Result<LocalClusterOptions> {
    let address = addresses[arguments.machine_index as usize];
    let get_first_node = |address: &SocketAddr| SocketAddr::new(address.ip(), address.port() + 1).to_string();
    let default_seeds = addresses.iter().take(DEFAULT_SEED_COUNT).map(get_first_node).collect();
    Ok(LocalClusterOptions {
        nodes_per_host: usize::MAX,
        host_prefix: format!("machine-{}-", arguments.machine_index),
        sites: arguments.site.iter().cloned().collect(),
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

async fn set_up_machine(
    arguments: &FleetRunArguments,
    options: LocalClusterOptions,
    machine: Machine,
    clock: Arc<Clock>,
    mesh: &mut Mesh,
) -> Result<(Driver, Setup)> {
    let common = &arguments.common;
    eprintln!("starting {} nodes", machine.node_count);
    let start = Instant::now();
    let backend: Arc<dyn Backend> = if common.embedded {
        Arc::new(EmbeddedBackend::create(options)?)
    } else {
        Arc::new(LocalCluster::launch(options).await?)
    };
    let driver = Driver::connect(backend, machine, clock, common, apply_driver_cpus(common)?).await?;
    eprintln!("the nodes are ready after {:.1?}; waiting for the other machines' nodes", start.elapsed());
    let peer_ids = exchange_peer_ids(&driver, machine, mesh, arguments).await?;
    let settling = driver.backend.wait_until_settled(mesh.live_machines().len() * machine.node_count as usize);
    let is_unsettled = timeout(arguments.settle_timeout, settling).await.ok().transpose()?.is_none();
    let start_seconds = start.elapsed().as_secs_f64();

    eprintln!(
        "the cluster has {} after {start_seconds:.1} s; creating groups",
        if is_unsettled { "not settled" } else { "settled" }
    );
    let start = Instant::now();
    let created_group_count = driver.create_groups(peer_ids, common).await?;
    driver.start_applications().await?;
    let setup =
        Setup { start_seconds, is_unsettled, create_seconds: start.elapsed().as_secs_f64(), created_group_count };
    driver.wait_for_joined_events().await;
    Ok((driver, setup))
}

async fn exchange_peer_ids(
    driver: &Driver,
    machine: Machine,
    mesh: &mut Mesh,
    arguments: &FleetRunArguments,
) -> Result<Arc<[Option<PeerId>]>> {
    let received = mesh.exchange_value(&driver.list_peer_ids(), arguments.common.setup_timeout).await?;
    let get_peer_id =
        |peer: u32| received.get(&(peer / machine.node_count))?.get((peer % machine.node_count) as usize).copied();
    Ok((0..driver.shared.workload.peer_count()).map(get_peer_id).collect())
}

/// Waits until every machine is ready, and returns the same Unix time on each.
async fn agree_on_start(arguments: &FleetRunArguments, clock: &Clock, mesh: &mut Mesh) -> Result<u64> {
    // The first round may end much later than the last machine was ready, if it has waited for a lost one.
    mesh.exchange_value(&(), arguments.common.setup_timeout).await?;
    let ready_times_us = mesh.exchange_value(&clock.get_time_us(), arguments.common.setup_timeout).await?;
    let last_ready_second = ready_times_us.values().max().unwrap_or(&0).div_ceil(MICROSECONDS_PER_SECOND);
    let exchange_seconds = 2 + arguments.machines.len() as u64 / 50;
    Ok((last_ready_second + exchange_seconds).max(arguments.start_time.unwrap_or(0)))
}
