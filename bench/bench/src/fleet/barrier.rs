//! The points at which the machines wait for each other.
//!
//! Each machine sends a vote to the coordinator, which sends one decision to all machines. It does not wait long for
//! a straggler, which finds the decision in its inbox when it arrives, and takes part in a later barrier again. The
//! coordinator is machine 0, or the next one if that is unreachable. It is a task of its own, so its machine may
//! straggle too.

use super::mesh::{Inbox, Mesh, Topic};
use crate::{check::Audit, clock::Clock};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::{net::TcpListener, task::JoinSet, time::timeout};

#[derive(Serialize, Deserialize)]
struct Vote {
    /// Once most machines have voted, the coordinator decides when no vote has arrived for this time.
    straggler_timeout: Duration,
    /// The machines of the previous decision.
    expected_machines: Vec<u32>,
    audit: Audit,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Decision {
    /// The number of the barrier.
    pub number: u32,
    /// The machines that voted in time, in increasing order.
    pub machines: Vec<u32>,
    /// The machines whose peer IDs the coordinator has.
    pub announced_machines: Vec<u32>,
    pub time_us: u64,
    /// The sum of the votes' audits.
    pub audit: Audit,
}

pub struct Barriers {
    pub mesh: Arc<Mesh>,
    next_number: u32,
    coordinator: u32,
    machines: Vec<u32>,
    /// The time after which a coordinator that refuses or ignores connections is replaced.
    unreachable_timeout: Duration,
    /// The longest wait for a decision.
    decision_timeout: Duration,
    _tasks: JoinSet<()>,
}

impl Barriers {
    pub fn start(
        mesh: Arc<Mesh>,
        listener: TcpListener,
        clock: Arc<Clock>,
        unreachable_timeout: Duration,
        decision_timeout: Duration,
    ) -> Self {
        let mut tasks = JoinSet::new();
        tasks.spawn(mesh.clone().accept_messages(listener));
        tasks.spawn(coordinate_barriers(mesh.clone(), clock));
        let machines = (0..mesh.addresses.len() as u32).collect();
        Self { mesh, next_number: 0, coordinator: 0, machines, unreachable_timeout, decision_timeout, _tasks: tasks }
    }

    pub async fn wait_for_machines(&mut self, straggler_timeout: Duration) -> Result<Decision> {
        self.merge_audits(Audit::default(), straggler_timeout).await
    }

    /// Passes the next barrier, and adds `audit` to its decision unless this machine is late.
    pub async fn merge_audits(&mut self, audit: Audit, straggler_timeout: Duration) -> Result<Decision> {
        let (mesh, number) = (&self.mesh, self.next_number);
        let vote = listcast_wire::encode(&Vote { straggler_timeout, expected_machines: self.machines.clone(), audit });
        let send_votes = async {
            for coordinator in self.coordinator..mesh.addresses.len() as u32 {
                mesh.post_message(Topic::Vote(number), coordinator, vote.clone());
                // At the first barrier, machine 0 may not have started.
                if number == 0 {
                    break;
                }
                mesh.wait_until_unreachable(coordinator, self.unreachable_timeout).await;
                eprintln!("machine {coordinator} coordinates the run, and is unreachable");
            }
            std::future::pending().await
        };
        let arrival = mesh.wait_for_inbox(|inbox| inbox.remove(&Topic::Decision(number))?.pop_first());
        let limit = self.decision_timeout + straggler_timeout;
        let (coordinator, body) = tokio::select! {
            biased;
            message = send_votes => message,
            message = timeout(limit, arrival) => message,
        }
        .with_context(|| format!("most machines did not reach barrier {number} within {limit:?}"))?;
        let decision: Decision = listcast_wire::decode(&body)?;
        self.machines.retain(|machine| !decision.machines.contains(machine));
        if !self.machines.is_empty() {
            eprintln!("barrier {number} ended without the machines {:?}", self.machines);
        }
        (self.next_number, self.coordinator, self.machines) = (number + 1, coordinator, decision.machines.clone());
        Ok(decision)
    }
}

/// The votes for one barrier.
#[derive(Default)]
struct Tally {
    number: u32,
    voters: BTreeSet<u32>,
    /// The machines that have since reached an earlier barrier, and so are awaited again.
    stragglers: BTreeSet<u32>,
    expected_machines: Vec<u32>,
    straggler_timeout: Duration,
    audit: Audit,
}

impl Tally {
    /// Moves the votes in `inbox` to the tally of the latest barrier. Returns whether that has a new vote.
    fn take_votes(&mut self, inbox: &mut Inbox) -> bool {
        let mut has_new_vote = false;
        while let Some((&topic @ Topic::Vote(number), _)) = inbox.range(Topic::Vote(0)..).next() {
            if number > self.number {
                *self = Self { number, ..Self::default() };
            }
            for (machine, body) in inbox.remove(&topic).unwrap_or_default() {
                let Ok(vote) = listcast_wire::decode::<Vote>(&body) else { continue };
                if number < self.number {
                    self.stragglers.insert(machine);
                } else if self.voters.insert(machine) {
                    self.audit.merge(&vote.audit);
                    (self.expected_machines, self.straggler_timeout) = (vote.expected_machines, vote.straggler_timeout);
                    has_new_vote = true;
                }
            }
        }
        has_new_vote
    }

    /// Returns how long to wait for the next vote.
    fn get_timeout(&self) -> Duration {
        match self
            .expected_machines
            .iter()
            .chain(&self.stragglers)
            .filter(|machine| !self.voters.contains(machine))
            .count()
        {
            _ if self.voters.len() * 2 < self.expected_machines.len().max(1) => Duration::MAX,
            0 => Duration::ZERO,
            _ => self.straggler_timeout,
        }
    }
}

async fn coordinate_barriers(mesh: Arc<Mesh>, clock: Arc<Clock>) {
    let mut tally = Tally::default();
    loop {
        let limit = tally.get_timeout();
        if timeout(limit, mesh.wait_for_inbox(|inbox| tally.take_votes(inbox).then_some(()))).await.is_ok() {
            continue;
        }
        let Tally { number, voters, audit, .. } = tally;
        let (machines, announced_machines) = (voters.into_iter().collect(), mesh.list_senders(Topic::PeerIds));
        let decision = Decision { number, machines, announced_machines, time_us: clock.get_time_us(), audit };
        let body = listcast_wire::encode(&decision);
        for machine in 0..mesh.addresses.len() as u32 {
            mesh.post_message(Topic::Decision(number), machine, body.clone());
        }
        tally = Tally { number: number.saturating_add(1), ..Tally::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::{super::mesh::bind_listener, *};
    use futures_util::future::join_all;

    const SHORT_TIMEOUT: Duration = Duration::from_secs(2);
    const LONG_TIMEOUT: Duration = Duration::from_secs(300);

    fn start_machines(run_ids: &[u64]) -> Vec<Barriers> {
        let listeners: Vec<_> =
            run_ids.iter().map(|_| bind_listener("127.0.0.1:0".parse().unwrap()).unwrap()).collect();
        let addresses: Vec<_> = listeners.iter().map(|listener| listener.local_addr().unwrap()).collect();
        let start_machine = |(index, listener)| {
            let mesh = Mesh::new(run_ids[index as usize], index, addresses.clone());
            Barriers::start(mesh, listener, Arc::new(Clock::new()), SHORT_TIMEOUT, LONG_TIMEOUT)
        };
        (0..).zip(listeners).map(start_machine).collect()
    }

    /// Each of `machines` votes with one audited delivery.
    async fn assert_decision(machines: &mut [Barriers], straggler_timeout: Duration, expected: &[u32]) {
        let mut audit = Audit::default();
        audit.verdict.audited_count = 1;
        let votes = machines.iter_mut().map(|barriers| barriers.merge_audits(audit.clone(), straggler_timeout));
        for decision in join_all(votes).await.into_iter().map(Result::unwrap) {
            assert_eq!(decision.machines, expected);
            assert_eq!(decision.audit.verdict.audited_count, expected.len() as u64);
        }
    }

    #[tokio::test]
    async fn straggling_coordinator_learns_the_decision_and_takes_part_again() {
        let mut machines = start_machines(&[0; 3]);
        assert_decision(&mut machines[1..], SHORT_TIMEOUT, &[1, 2]).await;
        assert_decision(&mut machines[..1], SHORT_TIMEOUT, &[1, 2]).await;
        let (straggler, others) = machines.split_at_mut(1);
        let vote_after = async |delay, machines| {
            tokio::time::sleep(delay).await;
            assert_decision(machines, LONG_TIMEOUT, &[0, 1, 2]).await;
        };
        tokio::join!(vote_after(SHORT_TIMEOUT, others), vote_after(SHORT_TIMEOUT * 3 / 2, straggler));
    }

    #[tokio::test]
    async fn lost_coordinator_is_replaced_and_awaited_only_once() {
        let mut machines = start_machines(&[0; 3]);
        assert_decision(&mut machines, LONG_TIMEOUT, &[0, 1, 2]).await;
        machines.remove(0);
        assert_decision(&mut machines, SHORT_TIMEOUT, &[1, 2]).await;
        assert_decision(&mut machines, LONG_TIMEOUT * 1000, &[1, 2]).await;
    }

    #[tokio::test]
    async fn message_of_a_machine_with_other_arguments_is_reported_as_missing() {
        let machines = start_machines(&[0, 1, 0]);
        for Barriers { mesh, .. } in &machines {
            mesh.post_message(Topic::PeerIds, 0, listcast_wire::encode(&mesh.index));
        }
        let collect = |senders, limit| machines[0].mesh.collect_messages::<u32>(Topic::PeerIds, senders, limit);
        assert_eq!(collect(&[0, 2], LONG_TIMEOUT).await.unwrap(), [0, 2]);
        assert!(collect(&[1], SHORT_TIMEOUT).await.unwrap_err().to_string().contains("[1]"));
    }
}
