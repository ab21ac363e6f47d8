//! Indexes the records by group and by peer, and defines which call precedes which.

use std::collections::{BTreeMap, HashMap};

use crate::history::{Entry, Event, Microseconds, Name, Operation, Outcome, Page, Receipts, Record};

pub const NEVER: Microseconds = Microseconds::MAX / 2;

/// A call with its answer.
pub struct Call<'a> {
    pub peer: &'a str,
    pub id: u64,
    pub connection: Option<u64>,
    pub group: &'a str,
    pub operation: &'a Operation,
    pub outcome: &'a Outcome,
    pub is_retried: bool,
    pub call_time: Microseconds,
    pub return_time: Microseconds,
    /// The latest time at which the call can have taken effect.
    pub effect_deadline: Microseconds,
}

impl Call<'_> {
    pub fn get_result(&self) -> Option<u64> {
        if let Outcome::Acknowledged(sequence) = self.outcome { Some(*sequence) } else { None }
    }

    pub fn is_refused(&self) -> bool {
        matches!(self.outcome, Outcome::Refused(_))
    }

    /// Whether the node has processed the request or lost it, so that it cannot still be in a socket buffer.
    pub fn has_ended(&self) -> bool {
        *self.outcome != Outcome::Abandoned
    }

    pub fn is_pipelined_before(&self, other: &Call) -> bool {
        self.connection.is_some()
            && self.connection == other.connection
            && self.id < other.id
            && self.peer == other.peer
    }
}

/// The events of one group in one subscription.
pub struct Stream<'a> {
    pub subscription_index: usize,
    pub events: Vec<(Microseconds, &'a Event)>,
}

#[derive(Default)]
pub struct Group<'a> {
    pub name: &'a str,
    /// In each peer's call order.
    pub calls: Vec<Call<'a>>,
    pub streams: BTreeMap<&'a str, Vec<Stream<'a>>>,
    /// Each with its reader and the time of its answer.
    pub pages: Vec<(&'a str, Microseconds, &'a Page)>,
    /// Each with the time of its answer.
    pub receipts: Vec<(Microseconds, &'a Receipts)>,
}

impl<'a> Group<'a> {
    /// Returns the purges that were not refused.
    pub fn iter_purges(&self) -> impl Iterator<Item = &Call<'a>> {
        self.calls.iter().filter(|call| *call.operation == Operation::Purge && !call.is_refused())
    }

    /// Returns the creations and the deletions of the group that were not refused.
    pub fn list_creations_and_deletions(&self) -> (Vec<&Call<'a>>, Vec<&Call<'a>>) {
        let is_selected = |call: &&Call| matches!(call.operation, Operation::Create { .. } | Operation::Delete);
        let calls = self.calls.iter().filter(is_selected).filter(|call| !call.is_refused());
        calls.partition(|call| *call.operation != Operation::Delete)
    }

    /// Returns the events of all subscriptions and the messages of all pages.
    pub fn iter_events(&self) -> impl Iterator<Item = (&'a str, Microseconds, &'a Event)> {
        let delivered = self.streams.iter().flat_map(|(peer, streams)| {
            streams.iter().flat_map(|stream| &stream.events).map(|(time, event)| (*peer, *time, *event))
        });
        let pages = self.pages.iter();
        delivered
            .chain(pages.flat_map(|&(peer, time, page)| page.messages.iter().map(move |event| (peer, time, event))))
    }
}

#[derive(Default)]
pub struct Peer<'a> {
    pub subscriptions: Vec<(Microseconds, &'a BTreeMap<Name, u64>)>,
    pub pauses: Vec<(Microseconds, Microseconds)>,
    pub client_start_time: Microseconds,
    pub workload_end_time: Option<Microseconds>,
    pub last_record_time: Microseconds,
    pub is_retired: bool,
    pub is_cluster_healthy: bool,
}

#[derive(Default)]
pub struct Model<'a> {
    pub groups: BTreeMap<&'a str, Group<'a>>,
    pub peers: BTreeMap<&'a str, Peer<'a>>,
    pub clock_error: Microseconds,
    pub retention: Microseconds,
    pub has_upgrade: bool,
    pub marker_loss_times: Vec<Microseconds>,
    pub start_time: Microseconds,
}

impl<'a> Model<'a> {
    pub fn build(records: &'a [Record], clock_error: Microseconds) -> Self {
        let start_time = records.iter().map(|record| record.time).min().unwrap_or(0);
        let mut model = Self { clock_error, start_time, ..Self::default() };
        let mut call_locations = HashMap::new();
        for record in records {
            model.add_record(record, &mut call_locations);
        }
        for group in model.groups.values_mut() {
            group.calls.sort_by_key(|call| (call.peer, call.id));
            bound_unknown_calls(&mut group.calls);
        }
        model
    }

    fn add_record(&mut self, record: &'a Record, call_locations: &mut HashMap<(&'a str, u64), (&'a str, usize)>) {
        let (time, name) = (record.time, record.peer.as_str());
        match record.entry {
            Entry::Anchor { retention, .. } => self.retention = retention,
            Entry::Upgrade => self.has_upgrade = true,
            Entry::MarkerLoss => self.marker_loss_times.push(time),
            _ => {}
        }
        if name.is_empty() || matches!(record.entry, Entry::Device(_)) {
            return;
        }
        let peer = self.peers.entry(name).or_default();
        peer.last_record_time = peer.last_record_time.max(time);
        match &record.entry {
            Entry::Call { id, connection, group, operation } => {
                let calls = &mut get_group(&mut self.groups, group).calls;
                call_locations.insert((name, *id), (group, calls.len()));
                calls.push(Call {
                    peer: name,
                    id: *id,
                    connection: *connection,
                    group,
                    operation,
                    outcome: &Outcome::Abandoned,
                    is_retried: false,
                    call_time: time,
                    return_time: NEVER,
                    effect_deadline: NEVER,
                });
            }
            Entry::Retry { id } | Entry::Return { id, .. } => {
                let Some(&(group, index)) = call_locations.get(&(name, *id)) else { return };
                let call = &mut get_group(&mut self.groups, group).calls[index];
                match &record.entry {
                    Entry::Return { outcome, .. } => (call.outcome, call.return_time) = (outcome, time),
                    _ => call.is_retried = true,
                }
            }
            Entry::Event { group, event } => {
                let Some(subscription_index) = peer.subscriptions.len().checked_sub(1) else { return };
                let streams = get_group(&mut self.groups, group).streams.entry(name).or_default();
                match streams.last_mut() {
                    Some(stream) if stream.subscription_index == subscription_index => {
                        stream.events.push((time, event))
                    }
                    _ => streams.push(Stream { subscription_index, events: vec![(time, event)] }),
                }
            }
            Entry::Page { group, page } => get_group(&mut self.groups, group).pages.push((name, time, page)),
            Entry::Receipts { group, receipts } => get_group(&mut self.groups, group).receipts.push((time, receipts)),
            Entry::Subscribe { cursors } => peer.subscriptions.push((time, cursors)),
            Entry::Pause { start } => peer.pauses.push((*start, time)),
            Entry::ClientStart => peer.client_start_time = time,
            Entry::WorkloadEnd => peer.workload_end_time = Some(time),
            Entry::Retirement => peer.is_retired = true,
            Entry::Health { unavailable_shard_count, under_replicated_shard_count } => {
                peer.is_cluster_healthy = *unavailable_shard_count == 0 && *under_replicated_shard_count == 0;
            }
            Entry::Anchor { .. } | Entry::Upgrade | Entry::MarkerLoss | Entry::Release => {}
            Entry::HomeCreation { .. } | Entry::Segments { .. } => {}
            Entry::AdminCall { .. } | Entry::AdminReturn { .. } | Entry::AdminRead { .. } => {}
            Entry::TransientCall { .. } | Entry::TransientReturn { .. } | Entry::Transient { .. } => {}
            Entry::Fault { .. } | Entry::PeakMemory { .. } | Entry::Anomaly { .. } | Entry::Device(_) => {}
        }
    }

    /// Whether `first`, if it took effect, did so before `second` in every execution. A pipelined read may see the later
    /// calls of its connection.
    pub fn is_before(&self, first: &Call, second: &Call) -> bool {
        first.effect_deadline + self.clock_error < second.call_time
            || (first.is_pipelined_before(second) && *first.operation != Operation::Show)
    }

    pub fn format_time(&self, time: Microseconds) -> String {
        if time >= NEVER { "never".into() } else { format!("{:.4} s", (time - self.start_time) as f64 / 1e6) }
    }

    pub fn format_call(&self, call: &Call) -> String {
        let Call { peer, id, group, operation, outcome, .. } = call;
        let (call_time, return_time) = (self.format_time(call.call_time), self.format_time(call.return_time));
        let retry = if call.is_retried { ", retried" } else { "" };
        format!("[{peer} call {id} {group:?} {operation:?} at {call_time}{retry}: {outcome:?} at {return_time}]")
    }
}

fn get_group<'a, 'b>(groups: &'b mut BTreeMap<&'a str, Group<'a>>, name: &'a str) -> &'b mut Group<'a> {
    groups.entry(name).or_insert_with(|| Group { name, ..Group::default() })
}

/// Sets each call's `effect_deadline`. A call of unknown outcome cannot follow a later acknowledged one of its caller.
fn bound_unknown_calls(calls: &mut [Call]) {
    for index in 0..calls.len() {
        let call = &calls[index];
        let is_barrier = |later: &&Call| match later.operation {
            _ if later.get_result().is_none() => false,
            Operation::Ack { .. } | Operation::Show | Operation::Send { has_key: true, .. } => false,
            Operation::Send { .. } if call.has_ended() && call.return_time < later.call_time => true,
            _ => call.is_pipelined_before(later),
        };
        calls[index].effect_deadline = match (call.outcome, call.operation) {
            (Outcome::Acknowledged(_) | Outcome::Refused(_), _) => call.return_time,
            (_, Operation::Ack { .. } | Operation::Show | Operation::Send { .. }) => NEVER,
            _ => {
                let mut later_calls = calls[index + 1..].iter().take_while(|later| later.peer == call.peer);
                later_calls.find(is_barrier).map_or(NEVER, |barrier| barrier.return_time)
            }
        };
    }
}

/// Answers "the highest value with a key below this one".
pub struct PrefixMaximum<K, V>(Vec<(K, V)>);

impl<K: Ord + Copy, V: Ord + Copy> PrefixMaximum<K, V> {
    pub fn new(entries: impl IntoIterator<Item = (K, V)>) -> Self {
        let mut entries: Vec<_> = entries.into_iter().collect();
        entries.sort_unstable();
        for index in 1..entries.len() {
            entries[index].1 = entries[index].1.max(entries[index - 1].1);
        }
        Self(entries)
    }

    pub fn find_maximum_below(&self, key: K) -> Option<V> {
        self.0[..self.0.partition_point(|entry| entry.0 < key)].last().map(|entry| entry.1)
    }
}
