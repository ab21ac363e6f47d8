//! The receiving side of a simulated application.

use std::collections::BTreeMap;

use listcast_group::{Event, Sequence, SubscribeOptions};
use listcast_wire::Time;

use crate::client::{MessageTable, format_group_name, parse_group_name};
use crate::history::{GroupNumber, History, Observation, PeerNumber};
use crate::machine::Process;

/// Subscribes whenever its node is ready, reads, and acknowledges.
#[derive(Default)]
pub struct Subscriber {
    /// Whether it has stopped reading.
    pub is_stalled: bool,
    /// Whether it acknowledges only when the workload says so, instead of after each read.
    pub delays_acks: bool,
    /// Whether the next subscription passes no cursors, as after a crash of an application that stores none.
    pub loses_cursors: bool,
    is_subscribed: bool,
    /// The highest processed sequence of each group.
    cursors: BTreeMap<GroupNumber, Sequence>,
    /// The highest sequence of each group that was passed to the node as an ack or a cursor.
    declared_sequences: BTreeMap<GroupNumber, Sequence>,
    pending_acks: BTreeMap<GroupNumber, Sequence>,
}

impl Subscriber {
    /// Makes the next [`Subscriber::poll_events`] start a new subscription.
    pub fn end_subscription(&mut self) {
        self.is_subscribed = false;
        self.pending_acks.clear();
    }

    fn start_subscription(&mut self, now: Time, peer: PeerNumber, process: &mut Process, history: &mut History) {
        let cursors = if self.loses_cursors { BTreeMap::new() } else { self.cursors.clone() };
        let named_cursors = cursors.iter().map(|(group, cursor)| (format_group_name(*group), *cursor)).collect();
        let options = SubscribeOptions { cursors: named_cursors, takeover: true };
        if process.peer.add_subscriber(process.read_clock(now), Default::default(), options).is_err() {
            return;
        }
        tracing::debug!(?cursors, "subscribed");
        self.is_subscribed = true;
        process.events.clear();
        self.declared_sequences.extend(&cursors);
        self.cursors = self.declared_sequences.clone();
        self.pending_acks = cursors.clone();
        history.record_observation(now, peer, Observation::Subscribed { cursors: cursors.into_iter().collect() });
    }

    /// Subscribes if needed and reads every event. Returns whether the peer got an input and needs another flush.
    pub fn poll_events(
        &mut self,
        now: Time,
        peer: PeerNumber,
        process: &mut Process,
        history: &mut History,
        messages: &MessageTable,
    ) -> bool {
        if !self.is_subscribed {
            if process.peer.is_ready() {
                self.start_subscription(now, peer, process, history);
            }
            return self.is_subscribed;
        }
        let mut has_input = false;
        for event in if self.is_stalled { Vec::new() } else { std::mem::take(&mut process.events) } {
            if let Some((group, 0, event_id)) = event.get_ack() {
                process.peer.record_ack(process.read_clock(now), Default::default(), group, 0, event_id);
            }
            has_input = true;
            let observation = self.process_event(event, messages);
            tracing::debug!(?observation, "received");
            history.record_observation(now, peer, observation);
        }
        (!self.delays_acks && self.send_acks(now, peer, process, history)) || has_input
    }

    fn process_event(&mut self, event: Event, messages: &MessageTable) -> Observation {
        let (group, sequence, observation) = match event {
            Event::Message { group, sequence, sender, payload, .. } => {
                let (group, message) = (parse_group_name(&group), messages.find_message(sender, &payload));
                (group, sequence, Observation::Message { group, sequence, message })
            }
            Event::Gap { group, first_sequence, last_sequence, reason } => {
                let group = parse_group_name(&group);
                (group, last_sequence, Observation::Gap { group, first_sequence, last_sequence, reason })
            }
            Event::Joined { group, first_sequence, .. } => {
                return Observation::Joined { group: parse_group_name(&group), first_sequence };
            }
            Event::LongAbsence => unreachable!("only a node emits this event"),
            Event::Left { group, last_sequence, .. } => {
                return Observation::Left { group: parse_group_name(&group), last_sequence };
            }
        };
        raise_sequence(&mut self.cursors, group, sequence);
        raise_sequence(&mut self.pending_acks, group, sequence);
        observation
    }

    /// Returns what has been processed and not acknowledged.
    pub fn get_pending_acks(&self) -> &BTreeMap<GroupNumber, Sequence> {
        &self.pending_acks
    }

    /// Notes that the pending ack of `group` has been passed to the node.
    pub fn record_ack(&mut self, group: GroupNumber, sequence: Sequence) {
        raise_sequence(&mut self.declared_sequences, group, sequence);
        self.pending_acks.remove(&group);
    }

    /// Acknowledges everything processed, without confirmation. Returns whether there was anything.
    pub fn send_acks(&mut self, now: Time, peer: PeerNumber, process: &mut Process, history: &mut History) -> bool {
        let acks = std::mem::take(&mut self.pending_acks);
        for (&group, &sequence) in &acks {
            self.record_ack(group, sequence);
            tracing::debug!(group, sequence, "ack");
            history.record_observation(now, peer, Observation::Acked { group, sequence });
            process.peer.record_ack(
                process.read_clock(now),
                Default::default(),
                &format_group_name(group),
                sequence,
                0,
            );
        }
        !acks.is_empty()
    }

    /// Makes the application acknowledge `sequence` again, because a call that acknowledged it has failed.
    pub fn repeat_ack(&mut self, group: GroupNumber, sequence: Sequence) {
        if self.is_subscribed {
            raise_sequence(&mut self.pending_acks, group, sequence);
        }
    }
}

fn raise_sequence(sequences: &mut BTreeMap<GroupNumber, Sequence>, group: GroupNumber, sequence: Sequence) {
    let highest = sequences.entry(group).or_default();
    *highest = sequence.max(*highest);
}
