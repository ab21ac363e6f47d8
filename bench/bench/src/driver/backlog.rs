//! The machine's absent member: what is retained for it, and its return.
//!
//! It is in the groups whose number is the machine's index, modulo the machine count. Its node has the index after the
//! machine's last one, and first starts after the load.

use super::{
    Driver,
    application::{Application, create_group_name},
    setup::RETRY_INTERVAL,
};
use crate::{
    arguments::CommonArguments,
    backend::Backend,
    check::CallOutcome,
    measure::{BACKLOG_COUNTERS, BacklogFigures, BacklogSample, MessageTotal, Transfer},
};
use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use listcast_group::{ErrorCode, Operation, Response, Sequence};
use listcast_wire::PeerId;
use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::time::{Instant, sleep};

const DESCRIBE_CONCURRENCY: usize = 64;
const SEALING_POLL_INTERVAL: Duration = Duration::from_secs(1);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Creates the identity of the machine's absent member, if the run has one.
pub fn load_absent_member_id(backend: &dyn Backend, arguments: &CommonArguments) -> Result<Option<PeerId>> {
    let directory = backend.get_data_directory(arguments.nodes as usize).filter(|_| arguments.has_absent_members());
    Ok(directory.map(|directory| listcast_node::load_peer_id(&directory)).transpose()?)
}

impl Driver {
    pub fn get_backlog_figures(&self) -> BacklogFigures {
        self.backlog_figures.lock().clone()
    }

    pub fn has_absent_member_returned(&self) -> bool {
        self.absent_application.get().is_some()
    }

    /// Returns once no shard that this machine leads is sealing, so that the load measures a steady state.
    async fn wait_for_sealing(&self) -> Result<()> {
        let (start, mut progress) = (Instant::now(), (0, Instant::now()));
        loop {
            let counters = self.sum_backlog_counters().await?;
            let get_counter = |name: &str| counters.get(name).copied().unwrap_or(0);
            if get_counter("shard_sealing_shards") == 0 {
                eprintln!("sealing has ended after {:.1?}", start.elapsed());
                return Ok(());
            } else if get_counter("shard_sealed_bytes") != progress.0 {
                progress = (get_counter("shard_sealed_bytes"), Instant::now());
            } else if progress.1.elapsed() >= self.setup_timeout {
                bail!("sealing has stayed at {} bytes for --setup-timeout; the disks may lack room", progress.0);
            }
            sleep(SEALING_POLL_INTERVAL).await;
        }
    }

    pub async fn record_backlog_before_load(&self) -> Result<()> {
        self.wait_for_sealing().await?;
        let (sample, _) = self.sample_backlog().await?;
        self.backlog_figures.lock().before_load = Some(sample);
        Ok(())
    }

    /// Returns the number of messages that the absent member is owed, according to the cluster.
    pub async fn record_backlog_after_load(&self) -> Result<u64> {
        let (sample, owed_count) = self.sample_backlog().await?;
        self.backlog_figures.lock().after_load = Some(sample);
        Ok(owed_count)
    }

    /// Starts the absent member, and waits until it has `owed_count` messages, a violation, or no progress for
    /// `stall_timeout`. The next audit compares its messages with the senders' records.
    pub async fn return_absent_member(&self, owed_count: u64, stall_timeout: Duration) -> Result<()> {
        eprintln!("the absent member returns, and is owed {owed_count} messages");
        let (index, backend) = (self.applications.len(), self.backend.clone());
        backend.start_absent_node().await.context("cannot start the node of the absent member")?;
        let connection = self.get_worker(index).runtime.spawn(async move { backend.connect_application(index).await });
        let connection = connection.await?.context("cannot connect to the node of the absent member")?;
        let peer = self.shared.workload.peer_count() + self.machine.index;
        // A recorder of its own keeps its deliveries out of the phases' figures.
        let application = Arc::new(Application::new(peer, true, connection, self.shared.clone(), Arc::default()));
        for group in self.iter_absent_groups() {
            application.ledger.lock().record_join(group, CallOutcome::Acknowledged(1));
        }
        let (application, start) = (self.absent_application.get_or_init(|| application), Instant::now());
        self.subscribe_application(application.clone(), index).await?;

        let (mut message_count, mut progress_time) = (0, Instant::now());
        while message_count < owed_count && progress_time.elapsed() < stall_timeout {
            sleep(CATCH_UP_POLL_INTERVAL).await;
            let verdict = &application.ledger.lock().verdict;
            if verdict.delivery_count > message_count {
                (message_count, progress_time) = (verdict.delivery_count, Instant::now());
            }
            if !verdict.is_correct() {
                break;
            }
        }
        let payloads = MessageTotal { message_count, bytes: application.received_payload_bytes.load(Relaxed) };
        self.backlog_figures.lock().catch_up =
            Some(Transfer { payloads, seconds: (progress_time - start).as_secs_f64() });
        Ok(())
    }

    fn iter_absent_groups(&self) -> impl Iterator<Item = u32> {
        (self.machine.index..self.shared.workload.group_count()).step_by(self.machine.count as usize)
    }

    /// Returns the sample of the absent member's groups and the local nodes, and the number of messages ever saved in
    /// those groups.
    async fn sample_backlog(&self) -> Result<(BacklogSample, u64)> {
        let mut applications = self.list_all_applications();
        applications.retain(|application| application.is_online());
        let (mut sample, mut saved_count) = (BacklogSample::default(), 0);
        let mut descriptions = stream::iter(self.iter_absent_groups().zip(applications.iter().cycle()))
            .map(|(group, application)| describe_group(application, group, Instant::now() + self.setup_timeout))
            .buffer_unordered(DESCRIBE_CONCURRENCY);
        while let Some((retained, last_sequence)) = descriptions.try_next().await? {
            sample.retained.merge(retained);
            saved_count += last_sequence;
        }
        Ok((BacklogSample { counters: self.sum_backlog_counters().await?, ..sample }, saved_count))
    }

    async fn sum_backlog_counters(&self) -> Result<BTreeMap<String, u64>> {
        let mut counters = BTreeMap::new();
        for application in self.list_all_applications().iter().filter(|application| application.is_online()) {
            let status = application.connection.get_status().await;
            let status = status.with_context(|| format!("cannot read the status of peer {}", application.peer))?;
            for (name, _) in BACKLOG_COUNTERS {
                if let Some(value) = status["counters"][name].as_u64() {
                    *counters.entry(name.into()).or_default() += value;
                }
            }
        }
        Ok(counters)
    }
}

/// Returns what `group` retains, and its last sequence.
async fn describe_group(application: &Application, group: u32, deadline: Instant) -> Result<(MessageTotal, Sequence)> {
    loop {
        let error = match application
            .connection
            .submit_operation(create_group_name(&application.shared.workload, group), Operation::Describe)
            .await
        {
            Ok(Response::Group(info)) => {
                let retained = MessageTotal { message_count: info.retained_message_count, bytes: info.retained_bytes };
                return Ok((retained, info.last_sequence));
            }
            Ok(response) => bail!("expected the description of group {group}, got {response:?}"),
            Err(error) => error,
        };
        match error.code {
            // A group is not created if all its members are on lost machines.
            ErrorCode::GroupNotFound => return Ok(Default::default()),
            ErrorCode::Overloaded | ErrorCode::Unavailable | ErrorCode::Superseded if Instant::now() < deadline => {
                sleep(RETRY_INTERVAL).await;
            }
            _ => return Err(error).with_context(|| format!("peer {} cannot describe group {group}", application.peer)),
        }
    }
}
