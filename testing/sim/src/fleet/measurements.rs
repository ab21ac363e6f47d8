//! The counts and latencies of a fleet's history.

use super::peers::Fleet;
use crate::history::{Call, Observation};
use anyhow::{Result, bail};
use listcast_group::{Receipts, Response, Sequence};
use listcast_wire::Time;
use listcast_workload::Workload;
use rustc_hash::{FxHashMap, FxHashSet};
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
    /// The latencies of the members on saturated hosts, which the other fields leave out.
    pub saturated_latencies: Vec<u32>,
}

impl PhaseRecord {
    pub fn take_last_member_latencies(&mut self) -> Vec<u32> {
        std::mem::take(&mut self.last_member_latencies).into_values().collect()
    }
}

pub struct Measurements {
    workload: Workload,
    /// The numbers of the history's calls and records that have been read.
    call_count: usize,
    record_count: usize,
    open_call_indexes: Vec<usize>,
    /// By message.
    send_times: Vec<Time>,
    /// By peer.
    connection_times: Vec<Time>,
    /// The peers on saturated hosts.
    pub saturated_peers: FxHashSet<usize>,
    pub phases: BTreeMap<u8, PhaseRecord>,
    pub delivery_count: u64,
    /// The deliveries of messages that were sent before their member connected, and the time of the last one.
    pub missed_delivery_count: u64,
    pub last_missed_delivery_time: Time,
    pub created_count: u32,
    /// The time that the last group of the workload took to create.
    pub last_creation_duration: Duration,
    /// The latencies of joins and leaves, in microseconds.
    pub membership_latencies: Vec<u32>,
    /// The sequence of the last acknowledged send.
    pub last_sequence: Option<Sequence>,
    /// The last answer to a request for receipts, with its time.
    pub last_receipts: Option<(Time, Receipts)>,
}

fn get_micros(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}

impl Measurements {
    pub fn new(workload: Workload) -> Self {
        Self {
            workload,
            call_count: 0,
            record_count: 0,
            open_call_indexes: Vec::new(),
            send_times: Vec::new(),
            connection_times: Vec::new(),
            saturated_peers: FxHashSet::default(),
            phases: BTreeMap::new(),
            delivery_count: 0,
            missed_delivery_count: 0,
            last_missed_delivery_time: Time(0),
            created_count: 0,
            last_creation_duration: Duration::ZERO,
            membership_latencies: Vec::new(),
            last_sequence: None,
            last_receipts: None,
        }
    }

    /// Reads what the history has gained. Fails if a call other than a send was not acknowledged.
    pub fn read_history(&mut self, fleet: &Fleet) -> Result<()> {
        let history = fleet.simulation.get_history();
        self.send_times.resize(fleet.message_phases.len(), Time(0));
        self.connection_times.resize(history.peer_ids.len(), Time(0));
        let new_indexes = std::mem::replace(&mut self.call_count, history.calls.len())..history.calls.len();
        for index in std::mem::take(&mut self.open_call_indexes).into_iter().chain(new_indexes) {
            let call = &history.calls[index];
            call.get_message().into_iter().for_each(|message| self.send_times[message] = call.get_start().time);
            match &call.attempts[0].end {
                Some((end, _)) => self.record_completion(end.time, call, &fleet.message_phases)?,
                None => self.open_call_indexes.push(index),
            }
        }
        for record in &history.records[std::mem::replace(&mut self.record_count, history.records.len())..] {
            match record.observation {
                Observation::Connected => self.connection_times[record.peer] = record.stamp.time,
                Observation::Message { group, sequence, message: Some(message) } => {
                    self.delivery_count += 1;
                    let (send_time, connection_time) = (self.send_times[message], self.connection_times[record.peer]);
                    if connection_time <= send_time {
                        let (phase, latency) =
                            (fleet.message_phases[message], get_micros(record.stamp.time - send_time));
                        if self.saturated_peers.contains(&record.peer) {
                            self.phases.entry(phase).or_default().saturated_latencies.push(latency);
                            continue;
                        }
                        self.record_latency(
                            phase,
                            (group as u32, sequence),
                            latency,
                            connection_time + ESTABLISHED_AGE <= send_time,
                        );
                    } else {
                        self.missed_delivery_count += 1;
                        self.last_missed_delivery_time = record.stamp.time;
                    }
                }
                _ => {}
            }
        }
        Ok(())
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

    fn record_completion(&mut self, time: Time, call: &Call, message_phases: &[u8]) -> Result<()> {
        let (group, duration) = (call.group as u32, time - call.get_start().time);
        let phase = call.get_message().map(|message| self.phases.entry(message_phases[message]).or_default());
        match (call.get_response(), phase) {
            (Some(&Response::Sent { sequence }), Some(phase)) => {
                phase.acknowledged_count += 1;
                self.last_sequence = Some(sequence);
            }
            (_, Some(phase)) => {
                phase.failed_count += 1;
                phase.latencies.extend((0..self.workload.get_roster(group).size()).map(|_| u32::MAX));
            }
            (Some(Response::Receipts(receipts)), _) => self.last_receipts = Some((time, Receipts::clone(receipts))),
            (Some(Response::Created { .. }), _) => {
                self.created_count += 1;
                if group + 1 == self.workload.group_count() {
                    self.last_creation_duration = duration;
                }
            }
            (Some(_), None) => self.membership_latencies.push(get_micros(duration)),
            (None, None) => bail!("expected an acknowledgment of {call}"),
        }
        Ok(())
    }
}
