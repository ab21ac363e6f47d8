//! Connects the applications, creates the groups and subscribes.

use super::{
    Driver,
    application::{Application, create_group_name},
};
use crate::arguments::{CommonArguments, format_site_name};
use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use listcast_group::{ErrorCode, Operation};
use listcast_wire::PeerId;
use listcast_workload::format_site_prefix;
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const JOINED_POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Driver {
    pub(super) async fn connect_application(&self, index: usize, is_replacement: bool) -> Result<Arc<Application>> {
        let (worker, backend) = (self.get_worker(index), self.backend.clone());
        let connection = worker.runtime.spawn(async move { backend.connect_application(index).await }).await?;
        let connection = connection.with_context(|| format!("cannot connect to node {index}"))?;
        let peer = self.machine.get_peers().start + index as u32;
        let application =
            Arc::new(Application::new(peer, is_replacement, connection, self.shared.clone(), worker.recorder.clone()));
        if let Some(sender) = self.sender_workers.get(index) {
            let backend = self.backend.clone();
            let connection = sender.runtime.spawn(async move { backend.connect_application(index).await }).await?;
            let connection = connection.with_context(|| format!("cannot connect a sender to node {index}"))?;
            application.start_calls(&sender.runtime, connection);
        }
        Ok(application)
    }

    /// Returns the IDs of the local peers.
    pub fn list_peer_ids(&self) -> Vec<PeerId> {
        self.applications.iter().map(|application| application.read().connection.peer_id()).collect()
    }

    /// Creates the namespace of each home site. A site must have started its nodes within the timeout of the set-up.
    pub async fn create_namespaces(&self, arguments: &CommonArguments) -> Result<()> {
        let deadline = Instant::now() + arguments.setup_timeout;
        for site in 0..arguments.get_home_site_count() {
            let (prefix, site_name) = (format_site_prefix(site), format_site_name(site));
            while let Err(error) = self.backend.create_namespace(&prefix, &site_name).await {
                let error = error.context(format!("cannot create the namespace of {site_name}"));
                if Instant::now() >= deadline {
                    return Err(error);
                }
                eprintln!("{error:#}");
                sleep(4 * RETRY_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Creates the groups for which `find_creator` returns a local member, and returns their number. `peer_ids` has
    /// `None` for the peers of a missing machine, which are left out. If there are absent members, each machine's
    /// follows the peers of the workload.
    pub async fn create_groups(
        &self,
        peer_ids: &Arc<[Option<PeerId>]>,
        find_creator: impl Fn(u32) -> Option<u32>,
        arguments: &CommonArguments,
    ) -> Result<u64> {
        let &CommonArguments { create_concurrency: concurrency, setup_timeout: timeout, .. } = arguments;
        let (peers, deadline) = (self.machine.get_peers(), Instant::now() + timeout);
        let mut groups_by_creator = vec![Vec::new(); peers.len()];
        for group in self.senders.iter_groups() {
            if let Some(creator) = find_creator(group).filter(|creator| peers.contains(creator)) {
                groups_by_creator[(creator - peers.start) as usize].push(group);
            }
        }
        let group_count = groups_by_creator.iter().map(|groups| groups.len() as u64).sum();
        let permits = Arc::new(Semaphore::new(concurrency.clamp(1, Semaphore::MAX_PERMITS)));
        let concurrency = (concurrency / peers.len()).max(1);
        let tasks = groups_by_creator.into_iter().enumerate().map(|(index, groups)| {
            let (application, shared, peer_ids) = (self.get_application(index), self.shared.clone(), peer_ids.clone());
            let (permits, machine_count) = (permits.clone(), self.machine.count);
            let creations = stream::iter(groups).map(move |group| {
                let members =
                    shared.workload.get_roster(group).iter_members().filter_map(|peer| peer_ids[peer as usize]);
                let absent_peer = shared.workload.peer_count() + group % machine_count;
                let members = members.chain(peer_ids.get(absent_peer as usize).copied().flatten());
                let (creation, permit) = (
                    create_group(application.clone(), group, members.collect(), deadline),
                    permits.clone().acquire_owned(),
                );
                async {
                    let _permit = permit.await?;
                    creation.await
                }
            });
            let task =
                self.get_worker(index).runtime.spawn(creations.buffer_unordered(concurrency).try_collect::<()>());
            async { task.await? }
        });
        try_join_all(tasks).await?;
        Ok(group_count)
    }

    /// Subscribes every application and starts its tasks.
    pub async fn start_applications(&self) -> Result<()> {
        try_join_all((0..self.applications.len()).map(|index| self.start_application(index))).await.map(drop)
    }

    /// Waits until no `joined` event has arrived for a microsecond per event, in which the shards log their acks.
    pub async fn wait_for_joined_events(&self) {
        let start = Instant::now();
        let (mut previous_count, mut last_time) = (0, start);
        loop {
            sleep(JOINED_POLL_INTERVAL).await;
            let count = self.applications.iter().map(|next| next.read().joined_event_count.load(Relaxed)).sum();
            if count != previous_count {
                (previous_count, last_time) = (count, Instant::now());
            } else if last_time.elapsed() >= Duration::from_micros(count) {
                return eprintln!("received {count} joined events in {:.1?}", last_time - start);
            }
        }
    }

    pub(super) async fn start_application(&self, index: usize) -> Result<()> {
        self.subscribe_application(self.get_application(index), index).await
    }

    pub(super) async fn subscribe_application(&self, application: Arc<Application>, index: usize) -> Result<()> {
        let deadline = Instant::now() + self.setup_timeout;
        let task = self.get_worker(index).runtime.spawn(async move {
            // A node that was marked down during a busy start has to be admitted again first.
            let events = loop {
                match application.connection.start_subscription().await {
                    Err(error) if Instant::now() < deadline => eprintln!("peer {}: {error:#}", application.peer),
                    result => break result?,
                }
                sleep(RETRY_INTERVAL).await;
            };
            tokio::spawn(application.run(events));
            anyhow::Ok(())
        });
        task.await?.with_context(|| format!("cannot subscribe on node {index}"))
    }
}

async fn create_group(creator: Arc<Application>, group: u32, members: Vec<PeerId>, deadline: Instant) -> Result<()> {
    loop {
        let operation = Operation::Create { members: members.clone(), is_open: true };
        let Err(error) =
            creator.connection.submit_operation(create_group_name(&creator.shared.workload, group), operation).await
        else {
            return Ok(());
        };
        match error.code {
            // An earlier attempt with an unknown outcome took effect.
            ErrorCode::GroupExists => return Ok(()),
            ErrorCode::Overloaded | ErrorCode::Unavailable | ErrorCode::Superseded if Instant::now() < deadline => {
                sleep(RETRY_INTERVAL).await;
            }
            _ => return Err(error).with_context(|| format!("peer {} cannot create group {group}", creator.peer)),
        }
    }
}
