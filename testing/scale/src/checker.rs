//! Checks every delivery, and collects latencies.
//!
//! All members and the sender must agree on each sequence's message. A member must receive exactly the sequences of its
//! membership, in order, and none twice in one subscription.

use crate::fleet::{Call, Observation};
use anyhow::{Result, bail, ensure};
use listcast_group::{OperationError, Response, Sequence};
use listcast_wire::Time;
use listcast_workload::Workload;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::time::Duration;

/// A member counts as established this long after its return. By then its groups' primaries know of it.
const ESTABLISHED_AGE: Duration = Duration::from_secs(5);

/// What happened to the sends of one phase. Times are in microseconds.
#[derive(Default)]
pub struct PhaseRecord {
    pub acknowledged_count: u64,
    pub failed_count: u64,
    /// From a send to a regular group to each member that was online throughout. A failed send adds `u32::MAX` for each member.
    pub latencies: Vec<u32>,
    /// For each message of a large group, the latency of its last such member.
    last_member_latencies: FxHashMap<(u32, Sequence), u32>,
    /// The same, among the members that were established at the time of the send.
    pub last_established_latencies: FxHashMap<(u32, Sequence), u32>,
    /// From a send to a large group to each member that was online throughout.
    pub large_latencies: Vec<u32>,
}

impl PhaseRecord {
    pub fn take_last_member_latencies(&mut self) -> Vec<u32> {
        std::mem::take(&mut self.last_member_latencies).into_values().collect()
    }
}

#[derive(Default)]
struct GroupRecord {
    /// By sequence minus 1. Zero if not yet seen.
    checksums: Vec<u64>,
    /// The first sequence of each peer that joined after the creation.
    joins: FxHashMap<u32, Sequence>,
    /// The last sequence of each peer that left.
    leaves: FxHashMap<u32, Sequence>,
}

/// What one peer has received in one group.
#[derive(Clone, Copy)]
struct Receipt {
    first: Sequence,
    highest: Sequence,
    previous: Sequence,
    subscription_time: Time,
}

pub struct Checker {
    workload: Workload,
    groups: FxHashMap<u32, GroupRecord>,
    receipts: FxHashMap<(u32, u32), Receipt>,
    pub phases: BTreeMap<u8, PhaseRecord>,
    pub delivery_count: u64,
    pub created_count: u32,
    /// The time that the last group of the workload took to create.
    pub last_creation_duration: Duration,
    /// The latencies of joins and leaves, in microseconds.
    pub membership_latencies: Vec<u32>,
    /// The last answer to a request for receipts, with its time.
    pub last_receipts: Option<(Time, listcast_group::Receipts)>,
}

fn get_micros(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}

impl Checker {
    pub fn new(workload: Workload) -> Self {
        Self {
            workload,
            groups: FxHashMap::default(),
            receipts: FxHashMap::default(),
            phases: BTreeMap::new(),
            delivery_count: 0,
            created_count: 0,
            last_creation_duration: Duration::ZERO,
            membership_latencies: Vec::new(),
            last_receipts: None,
        }
    }

    pub fn get_last_sequence(&self, group: u32) -> Sequence {
        self.groups.get(&group).map_or(0, |record| record.checksums.len() as Sequence)
    }

    pub fn record_observation(&mut self, now: Time, peer: u32, observation: Observation) -> Result<()> {
        match observation {
            Observation::Violation(message) => bail!("peer {peer} at {now:?}: {message}"),
            Observation::Completion { call, result } => self.record_completion(now, peer, call, result),
            Observation::Delivery { group, sequence, checksum, phase, send_time, subscription_time } => {
                self.record_checksum(group, sequence, checksum)?;
                let previous = sequence - 1;
                let receipt = Receipt { first: sequence, highest: previous, previous, subscription_time };
                let receipt = self.receipts.entry((group, peer)).or_insert(receipt);
                let is_resumed = receipt.subscription_time != subscription_time && previous <= receipt.highest;
                ensure!(
                    previous == receipt.previous || is_resumed,
                    "peer {peer} received sequence {sequence} of group {group} after {}",
                    receipt.previous
                );
                (receipt.previous, receipt.subscription_time) = (sequence, subscription_time);
                receipt.highest = receipt.highest.max(sequence);
                self.delivery_count += 1;
                if subscription_time <= send_time {
                    let is_established = subscription_time + ESTABLISHED_AGE <= send_time;
                    self.record_latency(phase, (group, sequence), get_micros(now - send_time), is_established);
                }
                Ok(())
            }
        }
    }

    fn record_latency(&mut self, phase: u8, message: (u32, Sequence), latency: u32, is_established: bool) {
        let record = self.phases.entry(phase).or_default();
        if self.workload.large_groups().contains(&message.0) {
            let last_latency = record.last_member_latencies.entry(message).or_default();
            *last_latency = latency.max(*last_latency);
            if is_established {
                let last_latency = record.last_established_latencies.entry(message).or_default();
                *last_latency = latency.max(*last_latency);
            }
            record.large_latencies.push(latency);
        } else {
            record.latencies.push(latency);
        }
    }

    fn record_completion(
        &mut self,
        now: Time,
        peer: u32,
        call: Call,
        result: Option<Result<Response, Box<OperationError>>>,
    ) -> Result<()> {
        match (result, call.send) {
            (Some(Ok(Response::Sent { sequence })), Some((phase, checksum))) => {
                self.phases.entry(phase).or_default().acknowledged_count += 1;
                return self.record_checksum(call.group, sequence, checksum);
            }
            (result, Some((phase, _))) => {
                tracing::debug!(?now, peer, ?call, ?result, "a send failed");
                let record = self.phases.entry(phase).or_default();
                record.failed_count += 1;
                record.latencies.extend((0..self.workload.get_roster(call.group).size()).map(|_| u32::MAX));
                return Ok(());
            }
            (Some(Ok(Response::Receipts(receipts))), _) => {
                self.last_receipts = Some((now, *receipts));
                return Ok(());
            }
            (Some(Ok(Response::Created { .. })), _) => {
                self.created_count += 1;
                if call.group + 1 == self.workload.group_count() {
                    self.last_creation_duration = now - call.start_time;
                }
                return Ok(());
            }
            (Some(Ok(Response::Joined { first_sequence })), _) => {
                self.groups.entry(call.group).or_default().joins.insert(peer, first_sequence);
            }
            (Some(Ok(Response::Left { last_sequence })), _) => {
                self.groups.entry(call.group).or_default().leaves.insert(peer, last_sequence);
            }
            (result, None) => bail!("peer {peer} at {now:?}: {call:?} ended with {result:?}"),
        }
        self.membership_latencies.push(get_micros(now - call.start_time));
        Ok(())
    }

    fn record_checksum(&mut self, group: u32, sequence: Sequence, checksum: u64) -> Result<()> {
        ensure!(sequence > 0, "group {group} has a message with sequence 0");
        let checksums = &mut self.groups.entry(group).or_default().checksums;
        checksums.resize(checksums.len().max(sequence as usize), 0);
        let previous = std::mem::replace(&mut checksums[sequence as usize - 1], checksum);
        ensure!(previous == 0 || previous == checksum, "sequence {sequence} of group {group} names two messages");
        Ok(())
    }

    fn get_owed_range(&self, group: u32, record: &GroupRecord, peer: u32) -> Option<(Sequence, Sequence)> {
        let first = record.joins.get(&peer).copied();
        let first = first.or_else(|| self.workload.get_roster(group).contains(peer).then_some(1))?;
        let last = record.leaves.get(&peer).copied().unwrap_or(record.checksums.len() as u64);
        (first <= last).then_some((first, last))
    }

    /// Checks that each member for which `is_running` holds has received all that it is owed, and nobody anything else.
    pub fn check_completeness(&self, is_running: impl Fn(u32) -> bool) -> Result<()> {
        for (&group, record) in &self.groups {
            let members = self.workload.get_roster(group).iter_members().chain(record.joins.keys().copied());
            for peer in members.filter(|&peer| is_running(peer)) {
                let received = self.receipts.get(&(group, peer)).map(|receipt| (receipt.first, receipt.highest));
                let owed = self.get_owed_range(group, record, peer);
                ensure!(received == owed, "peer {peer} is owed {owed:?} of group {group} and received {received:?}");
            }
        }
        for (&(group, peer), receipt) in &self.receipts {
            let owed = self.get_owed_range(group, &self.groups[&group], peer);
            let is_owed = owed.is_some_and(|(first, last)| first == receipt.first && receipt.highest <= last);
            ensure!(is_owed, "peer {peer} is owed {owed:?} of group {group} and received {} on", receipt.first);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Both peers of a group of two receive `(sequence, checksum)` pairs: the first peer two correct ones.
    fn check_deliveries(second_peer: &[(Sequence, u64)]) -> Result<()> {
        let mut checker = Checker::new(Workload::new(1, 2, 1, Vec::new())?);
        for (peer, messages) in [(0, &[(1, 11), (2, 22)][..]), (1, second_peer)] {
            for &(sequence, checksum) in messages {
                let (send_time, subscription_time) = (Time(0), Time(0));
                let delivery =
                    Observation::Delivery { group: 0, sequence, checksum, phase: 0, send_time, subscription_time };
                checker.record_observation(Time(1), peer, delivery)?;
            }
        }
        checker.check_completeness(|_| true)
    }

    #[test]
    fn detects_lost_repeated_reordered_and_different_messages() {
        check_deliveries(&[(1, 11), (2, 22)]).unwrap();
        let faults: [&[_]; 6] =
            [&[], &[(1, 11)], &[(2, 22)], &[(1, 11), (1, 11), (2, 22)], &[(2, 22), (1, 11)], &[(1, 11), (2, 33)]];
        for messages in faults {
            assert!(check_deliveries(messages).is_err(), "{messages:?}");
        }
    }
}
