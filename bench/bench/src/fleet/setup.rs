//! One machine's steps before the load: the baseline, the cold start and the creation of the groups.

use super::{
    barrier::{Barriers, Decision},
    mesh::{Mesh, Topic},
    result_file::ResultFile,
};
use crate::{
    arguments::FleetRunArguments,
    backend::{Backend, EmbeddedBackend},
    clock::{Clock, MICROSECONDS_PER_SECOND},
    driver::{Driver, Machine, apply_driver_cpus, load_absent_member_id},
    measure::LogReader,
};
use anyhow::{Result, ensure};
use futures_util::future::select_ok;
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use listcast_wire::PeerId;
use listcast_workload::Senders;
use std::{rc::Rc, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// The machines are started by hand or by a script, so the first barrier waits this many times longer for one.
const FIRST_BARRIER_FACTOR: u32 = 3;
/// The time that a decision takes to reach all machines is assumed to be at most this, plus the next for each.
const DECISION_DELAY_US: u64 = 500_000;
const DECISION_DELAY_PER_MACHINE_US: u64 = 2000;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

pub struct MachineSetup<'a> {
    pub arguments: &'a FleetRunArguments,
    pub machine: Machine,
    pub clock: Arc<Clock>,
    pub barriers: &'a mut Barriers,
    pub result_file: &'a ResultFile,
}

/// Returns the first Unix time at which all machines know a decision of `decision_time_us`.
pub fn get_start_second(decision_time_us: u64, machine: Machine) -> u64 {
    let delay_us = DECISION_DELAY_US + DECISION_DELAY_PER_MACHINE_US * u64::from(machine.count);
    (decision_time_us + delay_us).div_ceil(MICROSECONDS_PER_SECOND)
}

impl MachineSetup<'_> {
    /// Returns the driver, whose groups exist, and the time at which the fleet was ready.
    pub async fn prepare_driver(mut self, options: LocalClusterOptions) -> Result<(Rc<Driver>, u64)> {
        let backend: Arc<dyn Backend> = if self.arguments.common.embedded {
            Arc::new(EmbeddedBackend::create(options)?)
        } else {
            Arc::new(LocalCluster::prepare(options).await?)
        };
        let absent_id = load_absent_member_id(&*backend, &self.arguments.common)?;
        announce_peer_ids(&*backend, absent_id, self.machine, &self.barriers.mesh)?;
        // This takes seconds for millions of groups, in which the announcements open the links.
        let (workload, peers) = (self.arguments.common.create_workload(self.machine.count)?, self.machine.get_peers());
        let senders = tokio::task::spawn_blocking(move || Senders::new(&workload, peers)).await?;
        self.result_file.record_step("waiting for the other machines".into());
        let present = self.barriers.wait_for_machines(self.arguments.exchange_timeout * FIRST_BARRIER_FACTOR).await?;
        if let Some(command) = &self.arguments.baseline_command {
            self.run_baseline(command, &present.machines).await?;
        }
        let (driver, decision) = self.start_cluster(backend, senders).await?;
        if self.arguments.common.get_home_site_count() > 0 {
            self.create_namespaces(&driver, &decision).await?;
        }
        let ready_us = self.create_groups(&driver, &decision.announced_machines).await?;
        Ok((driver, ready_us))
    }

    async fn run_baseline(&mut self, command: &str, machines: &[u32]) -> Result<()> {
        let (mesh, exchange_timeout) = (&self.barriers.mesh, self.arguments.exchange_timeout);
        // A message from each machine shows that the link to it is open.
        let links = mesh.wait_for_inbox(|inbox| (inbox.get(&Topic::PeerIds)?.len() >= machines.len()).then_some(()));
        drop(timeout(exchange_timeout, links).await);
        let start_second =
            get_start_second(self.barriers.wait_for_machines(exchange_timeout).await?.time_us, self.machine);
        if self.clock.get_time_us() > (start_second + 1) * MICROSECONDS_PER_SECOND {
            eprintln!("this machine is too late for --baseline-command");
            return Ok(());
        }
        self.result_file.record_step("running the baseline".into());
        let mut shell = tokio::process::Command::new("sh");
        let status = shell.args(["-c", command]).env("START_TIME", start_second.to_string()).status().await?;
        eprintln!("--baseline-command ended with {status}");
        Ok(())
    }

    async fn start_cluster(&mut self, backend: Arc<dyn Backend>, senders: Senders) -> Result<(Rc<Driver>, Decision)> {
        let (FleetRunArguments { common, exchange_timeout, settle_timeout, .. }, machine) =
            (self.arguments, self.machine);
        self.result_file.record_step("starting the nodes".into());
        let start = Instant::now();
        if let Some(cluster) = backend.get_cluster() {
            let log_files = (0..cluster.node_count()).map(|index| cluster.get_log_file(index));
            self.result_file.log_reader.replace(LogReader::new(log_files));
            tokio::select! {
                result = cluster.start_nodes() => result?,
                () = print_start_progress(cluster, start) => {}
            }
        }
        let ready_seconds = start.elapsed().as_secs_f64();
        let driver =
            Driver::connect(backend, machine, senders, self.clock.clone(), common, false, apply_driver_cpus(common)?)
                .await?;
        let driver = self.result_file.driver.get_or_init(|| Rc::new(driver)).clone();
        self.result_file.update_result(|result| result.setup.ready_seconds = ready_seconds);
        eprintln!("the nodes are ready after {ready_seconds:.1} s");
        self.result_file.record_step("waiting for the other machines' nodes".into());

        let ready = self.barriers.wait_for_machines(*exchange_timeout).await?;
        // The controllers scan every peer to answer, so only one machine asks.
        if ready.machines.first() == Some(&machine.index) {
            // An absent machine may be late or lost.
            let mut machine_counts = vec![ready.announced_machines.len(), ready.machines.len()];
            machine_counts.dedup();
            let waits = machine_counts
                .iter()
                .map(|count| driver.backend.wait_until_settled(count * machine.node_count as usize));
            let settling = timeout(*settle_timeout, select_ok(waits)).await;
            let outcome = (!matches!(settling, Ok(Ok(_))), start.elapsed().as_secs_f64());
            self.result_file.update_result(|result| (result.setup.is_unsettled, result.setup.start_seconds) = outcome);
            eprintln!("the cluster has {} after {:.1} s", if outcome.0 { "not settled" } else { "settled" }, outcome.1);
        }
        Ok((driver, self.barriers.wait_for_machines(*settle_timeout + *exchange_timeout / 4).await?))
    }

    /// Has the first machine of `ready` create the namespaces, which no group may precede.
    async fn create_namespaces(&mut self, driver: &Driver, ready: &Decision) -> Result<()> {
        let FleetRunArguments { common, settle_timeout, .. } = self.arguments;
        self.result_file.record_step("creating the namespaces".into());
        if ready.machines.first() == Some(&self.machine.index) {
            driver.create_namespaces(common).await?;
            let peer_count = ready.machines.len() * self.machine.node_count as usize;
            let is_settled =
                matches!(timeout(*settle_timeout, driver.backend.wait_until_settled(peer_count)).await, Ok(Ok(())));
            self.result_file.update_result(|result| result.setup.is_unsettled |= !is_settled);
        }
        self.barriers.wait_for_machines(common.setup_timeout + *settle_timeout).await.map(drop)
    }

    /// Creates the groups with the peers of `machines`. Returns the time at which the fleet had finished.
    async fn create_groups(&mut self, driver: &Driver, machines: &[u32]) -> Result<u64> {
        let (FleetRunArguments { common, exchange_timeout, .. }, machine) = (self.arguments, self.machine);
        ensure!(machines.contains(&machine.index), "the groups were created before this machine started");
        let lists: Vec<Vec<PeerId>> =
            self.barriers.mesh.collect_messages(Topic::PeerIds, machines, common.setup_timeout).await?;
        let get_peer_id = |machine_index: u32, node_index: u32| {
            lists[machines.binary_search(&machine_index).ok()?].get(node_index as usize).copied()
        };
        let peer_ids: Arc<[_]> = (0..driver.shared.workload.peer_count())
            .map(|peer| get_peer_id(peer / machine.node_count, peer % machine.node_count))
            .chain((0..machine.count).map(|index| get_peer_id(index, machine.node_count)))
            .collect();
        let find_creator = |group, machines: &[u32]| {
            let mut members = driver.shared.workload.get_roster(group).iter_members();
            members.find(|peer| machines.binary_search(&(peer / machine.node_count)).is_ok())
        };

        self.result_file.record_step("creating groups".into());
        let start = Instant::now();
        driver.start_applications().await?;
        let group_count = driver.create_groups(&peer_ids, |group| find_creator(group, machines), common).await?;
        let outcome = (group_count, start.elapsed().as_secs_f64());
        self.result_file
            .update_result(|result| (result.setup.created_group_count, result.setup.create_seconds) = outcome);
        eprintln!("created {group_count} groups in {:.1} s", outcome.1);
        drop(timeout(*exchange_timeout / 2, driver.wait_for_joined_events()).await);
        self.result_file.record_step("waiting for the other machines' groups".into());
        let created = self.barriers.wait_for_machines(*exchange_timeout).await?;
        if created.machines == machines {
            return Ok(created.time_us);
        }
        // The absent machines may be lost, so the next member creates each of their groups.
        let find_substitute =
            |group| find_creator(group, &created.machines).filter(|&peer| Some(peer) != find_creator(group, machines));
        driver.create_groups(&peer_ids, find_substitute, common).await?;
        Ok(self.barriers.wait_for_machines(*exchange_timeout).await?.time_us)
    }
}

/// Sends the IDs before the nodes start, so that a machine whose nodes are late still has them in the groups.
fn announce_peer_ids(backend: &dyn Backend, absent_id: Option<PeerId>, machine: Machine, mesh: &Mesh) -> Result<()> {
    let directories = (0..machine.node_count as usize).filter_map(|index| backend.get_data_directory(index));
    let mut peer_ids: Vec<_> = directories.map(|path| listcast_node::load_peer_id(&path)).collect::<Result<_, _>>()?;
    peer_ids.extend(absent_id);
    let body = listcast_wire::encode(&peer_ids);
    (0..machine.count).for_each(|other| mesh.post_message(Topic::PeerIds, other, body.clone()));
    Ok(())
}

async fn print_start_progress(cluster: &LocalCluster, start: Instant) {
    loop {
        sleep(PROGRESS_INTERVAL).await;
        eprintln!("started {} nodes in {:.0?}", cluster.list_running_nodes().len(), start.elapsed());
    }
}
